//! The leader deletes the `ONCE` ids that have been kept for long enough.
//!
//! Ids lie in the order of their keys, so it makes passes over all of them. A pass always runs to the end,
//! and outruns the writers: only the reading of ids that are older than the pass and still live is paced.

use countersign_kv::once::Kept;
use countersign_kv::{self as kv, Clock};
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Queue, Rows, Space};
use countersign_types::wire::replica::{Cursor, Index, Written};
use countersign_types::{Bytes, Millis, Span};

use super::Replica;
use crate::host::Host;
use crate::walk::{self, Size};
use crate::work::{Class, WRITE_WORK};

const PIECE_BYTES: usize = 256 << 10;
/// An id is read about this often in its life, and so outlives its time by about this part of it.
const PASSES_PER_LIFE: Millis = 16;
const LEAST_PASS_SPACING_MS: Millis = 1000;

/// All times are on the range's clock.
#[derive(Default)]
pub struct Expiry {
    pass_began_ms: Option<Millis>,
    /// Where the pass goes on, if one is under way.
    next: Option<Cursor>,
    /// The last entry that changed an id that was already kept. A piece is read after that entry is applied,
    /// and is void if there has been another since: an id that it found expired may be in use again.
    pub changed_at: Index,
}

/// What a job found in one piece.
pub struct Expired {
    ids: Vec<Effect>,
    next: Option<Cursor>,
    /// The bytes that were neither expired nor new.
    pub paced_bytes: usize,
}

fn find_expired(
    rows: &mut dyn Rows,
    (bounds, from): (&Span, &Cursor),
    clock: Clock,
    pass_began_ms: Millis,
    ids_max: usize,
) -> Result<Expired, DiskError> {
    let (mut ids, mut free_bytes) = (Vec::new(), 0);
    let walked = walk::piece(rows, bounds, from, Size::Stored(PIECE_BYTES), |space, key, value| {
        let is_expired = kv::is_expired(space, value, clock);
        if is_expired {
            ids.push(Effect { space, key: Bytes::copy_from_slice(key), value: None });
        }
        if is_expired || Kept::decode(value).is_some_and(|kept| kept.since_ms > pass_began_ms) {
            free_bytes += walk::item_bytes(key, value);
        }
        ids.len() < ids_max
    })?;
    Ok(Expired { ids, next: walked.next, paced_bytes: walked.bytes - free_bytes })
}

impl Replica {
    /// Begins a pass, if one is due.
    pub fn begin_expiry(&mut self, host: &mut Host) {
        let (Clock { now_ms, once_ms }, range) = (self.clock(host), self.range());
        let Some(expiry) = self.leader_mut().map(|leader| &mut leader.expiry) else { return };
        let spacing_ms = (once_ms / PASSES_PER_LIFE).max(LEAST_PASS_SPACING_MS);
        let has_rested = expiry.pass_began_ms.is_none_or(|began| now_ms.saturating_sub(began) >= spacing_ms);
        if expiry.next.is_none() && has_rested && now_ms > once_ms {
            expiry.pass_began_ms = Some(now_ms);
            expiry.next = Some(Cursor { space: Space::Once, key: Bytes::new() });
            host.lists.expiring.push_back(range);
        }
    }

    fn may_expire(&self, host: &Host) -> bool {
        self.serves() && self.proposed.is_empty() && !self.is_handing_over() && self.hears_majority(host)
    }

    /// Has a job look through the next piece, if it can. The range is listed again until its pass ends.
    pub fn expire(&mut self, host: &mut Host) {
        let (range, term, clock) = (self.range(), self.term, self.clock(host));
        let Some(Expiry { pass_began_ms: Some(began_ms), next: Some(from), changed_at }) =
            self.leader().map(|leader| &leader.expiry)
        else {
            return;
        };
        if !self.may_expire(host) || self.applied() < *changed_at {
            return host.lists.expiring.push_back(range);
        }
        let (began_ms, changed_at, ids_max) = (*began_ms, *changed_at, host.budgets.step_rows());
        let (bounds, from) = (self.shape().span.clone(), from.clone());
        let read = move |rows: &mut dyn Rows| find_expired(rows, (&bounds, &from), clock, began_ms, ids_max);
        host.expiry_pace.begin();
        host.read_in_background(Queue::Walk, read, move |node, expired| {
            node.host.expiry_pace.end(node.host.time(), expired.paced_bytes);
            node.with(range, |replica, host| {
                if replica.leads_in(term) {
                    replica.delete_expired(host, expired, changed_at);
                }
            });
        });
    }

    fn delete_expired(&mut self, host: &mut Host, mut expired: Expired, changed_at: Index) {
        let (may_expire, index) = (self.may_expire(host), self.log.last().index + 1);
        let (range, clock_ms) = (self.range(), self.clock(host).now_ms);
        expired.ids.retain(|id| kv::owns(&self.shape().span, id));
        let Some(expiry) = self.leader_mut().map(|leader| &mut leader.expiry) else { return };
        let is_valid = may_expire && expiry.changed_at == changed_at;
        if is_valid {
            expiry.next = expired.next;
        }
        if expiry.next.is_some() {
            host.lists.expiring.push_back(range);
        }
        if is_valid && !expired.ids.is_empty() {
            expiry.changed_at = index;
            host.budgets.charge(Class::Upkeep, expired.ids.len() * WRITE_WORK);
            self.log_write(host, None, Written { client: None, clock_ms, effects: expired.ids });
        }
    }
}
