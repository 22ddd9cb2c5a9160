//! The leader deletes the `ONCE` ids that have been kept for long enough.
//!
//! Ids lie in the order of their keys, so it makes passes over all of them. A pass always runs to the end,
//! and outruns the writers: only the reading of ids that are older than the pass and still live is paced.

use countersign_kv::once::Kept;
use countersign_kv::{self as kv, Clock};
use countersign_raft::Index;
use countersign_types::command::Effect;
use countersign_types::disk::{Queue, Space};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis};

use super::state::State;
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK};
use crate::work::scheduler::Duty;

/// All times are on the range's clock.
#[derive(Default)]
pub struct Expiry {
    pass_began_ms: Option<Millis>,
    /// Where the pass goes on, if one is under way.
    next: Option<Cursor>,
    /// The last entry that deleted ids. A piece is read after that entry is applied,
    /// and is void if there has been another since: an id that it found expired may be in use again.
    changed_at: Index,
}

/// What one piece holds.
pub struct Expired {
    /// By which the ids had expired.
    pub clock: Clock,
    ids: Vec<Effect>,
    next: Option<Cursor>,
    changed_at: Index,
    /// The bytes that were neither expired nor new.
    paced_bytes: usize,
}

impl Expiry {
    pub fn begin_if_due(&mut self, Clock { now_ms, once_ms, .. }: Clock, out: &mut Actions) {
        let spacing_ms = (once_ms / EXPIRY_PASSES_PER_LIFE).max(LEAST_EXPIRY_SPACING_MS);
        let has_rested = self.pass_began_ms.is_none_or(|began| now_ms.saturating_sub(began) >= spacing_ms);
        if self.next.is_none() && has_rested && now_ms > once_ms {
            self.pass_began_ms = Some(now_ms);
            self.next = Some(Cursor { space: Space::Once, key: Bytes::new() });
            out.need(Duty::Expire);
        }
        out.need(Duty::CheckExpiry);
    }

    /// Starts to look through the next piece, if it can.
    pub fn read(&self, copy: &State, clock: Clock, env: &Env, out: &mut Actions) -> Option<Task<Expired>> {
        let (began_ms, from, changed_at) = (self.pass_began_ms?, self.next.clone()?, self.changed_at);
        if !copy.may_log_upkeep(env) || copy.applied() < changed_at {
            out.push(Action::Refund(Duty::Expire, WALK_BYTES as u64));
            out.need(Duty::Expire);
            return None;
        }
        let (bounds, ids_max) = (copy.shape().span.clone(), env.budgets.step_rows());
        Some(Task::new(Queue::Walk, move |rows| {
            let (mut ids, mut free_bytes) = (Vec::new(), 0);
            let walked = walk::piece(rows, &bounds, &from, Size::Stored(WALK_BYTES), |space, key, value| {
                let is_expired = kv::is_expired(space, value, clock);
                if is_expired {
                    ids.push(Effect { space, key: Bytes::copy_from_slice(key), value: None });
                }
                if is_expired || Kept::decode(value).is_some_and(|kept| kept.since_ms > began_ms) {
                    free_bytes += walk::item_bytes(key, value);
                }
                space == Space::Once && ids.len() < ids_max
            })?;
            let next = walked.next.filter(|next| next.space == Space::Once);
            Ok(Expired { clock, ids, next, changed_at, paced_bytes: walked.bytes - free_bytes })
        }))
    }

    /// Returns the deletions to log as the next entry, if there are any.
    pub fn finish(
        &mut self,
        copy: &State,
        mut expired: Expired,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Vec<Effect>> {
        out.push(Action::Refund(Duty::Expire, WALK_BYTES.saturating_sub(expired.paced_bytes) as u64));
        let is_valid = copy.may_log_upkeep(env) && self.changed_at == expired.changed_at;
        if is_valid {
            self.next = expired.next;
        }
        if self.next.is_some() {
            out.need(Duty::Expire);
        }
        expired.ids.retain(|id| kv::owns(&copy.shape().span, id));
        (is_valid && !expired.ids.is_empty()).then(|| {
            self.changed_at = copy.raft.log().last().index + 1;
            env.budgets.charge(Class::Upkeep, expired.ids.len() * WRITE_WORK);
            expired.ids
        })
    }
}
