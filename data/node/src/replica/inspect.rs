//! Comparing copies.
//!
//! The leader logs an entry that names a piece of the range. As each copy applies the entry, it has a job
//! hash that piece, so all hash the same state.
//! A copy that the [`verdict`] goes against is reported and rebuilt.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Queue, Rows, Space};
use countersign_types::order::Seat;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::replica::{Action, Body, Cursor, Digest, Index, Inspection};
use countersign_types::{Bytes, Hash, Millis, Span, codec};

use super::Replica;
use super::verdict::{self, Verdict};
use super::vet::MAX_ANCESTORS;
use crate::host::Host;
use crate::walk::{self, Size};

/// Followers report at their next word from the leader, so a few comparisons are open at once.
const MAX_OPEN: usize = 8;
/// The pieces that one copy hashes at once.
const MAX_HASHING: usize = 4;
/// Part of the protocol: every copy must end a piece at the same key, so tombstones do not count.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Comparisons {
    /// The latest entry of the pass that runs in the background, and where that pass goes on.
    background: Index,
    next: Option<Cursor>,
    open: VecDeque<Comparison>,
    repeat_at: Millis,
}

impl Comparisons {
    /// A voter that never lists its rows must not keep the range comparing one piece without rest.
    fn may_repeat(&mut self, now: Millis) -> bool {
        (now >= self.repeat_at).then(|| self.repeat_at = now + Replica::INSPECTION_REST_MS).is_some()
    }
}

struct Comparison {
    index: Index,
    from: Cursor,
    digests: Vec<(Seat, Digest)>,
    /// How many of those copies have been told the verdict.
    judged: usize,
    is_disputed: bool,
    /// The leader lists its own rows.
    is_listing: bool,
}

impl Comparison {
    fn new(index: Index, from: Cursor, is_listing: bool) -> Self {
        Self { index, from, digests: Vec::new(), judged: 0, is_disputed: false, is_listing }
    }

    /// Returns whether the digest is new.
    fn add(&mut self, from: Seat, mut digest: Digest) -> bool {
        if self.has_heard(from) || digest.ancestors.len() > MAX_ANCESTORS {
            return false;
        }
        // Rows are large, and of use only if the leader has listed its own.
        digest.rows = digest.rows.filter(|rows| self.is_listing && fit_a_piece(rows));
        self.digests.push((from, digest));
        true
    }

    fn has_heard(&self, seat: Seat) -> bool {
        self.digests.iter().any(|(from, _)| *from == seat)
    }
}

/// A piece ends with the row that fills it, and a listing also names the row after that.
fn fit_a_piece(rows: &[(Cursor, Hash)]) -> bool {
    let bytes: usize = rows.iter().map(|(place, _)| walk::item_bytes(&place.key, &[])).sum();
    bytes <= PIECE_BYTES + 3 * kv::MAX_STORED_KEY_BYTES
}

/// Fills in a digest's hash, and its rows if it has a list for them. Returns where the next piece begins, too.
fn hash_piece(
    rows: &mut dyn Rows,
    bounds: &Span,
    from: &Cursor,
    mut digest: Digest,
) -> Result<(Digest, Option<Cursor>), DiskError> {
    let mut hasher = blake3::Hasher::new();
    let walked = walk::piece(rows, bounds, from, Size::Live(PIECE_BYTES), |space, key, value| {
        let lengths = [space as u32, key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
        hasher.update(lengths.as_flattened()).update(key).update(value);
        if let Some(rows) = &mut digest.rows {
            rows.push((Cursor { space, key: Bytes::copy_from_slice(key) }, Hash(blake3::hash(value).into())));
        }
        true
    })?;
    // A copy that lacked the row after the piece would otherwise pass over it.
    digest.hash = Hash(hasher.update(&codec::encode(&walked.next)).finalize().into());
    if let Some(rows) = &mut digest.rows {
        rows.extend(walked.next.clone().map(|next| (next, Hash::default())));
    }
    Ok((digest, walked.next))
}

impl Replica {
    /// A node starts a comparison after one to two times this.
    pub const INSPECTION_REST_MS: Millis = 400;

    /// Takes one step of the background pass.
    pub fn inspect(&mut self, host: &mut Host) {
        let index = self.log.last().index + 1;
        if self.may_compare(host)
            && self.hashing.is_empty()
            && let Some(leader) = self.leader_mut()
        {
            leader.comparisons.background = index;
            let from = leader.comparisons.next.take().unwrap_or(Cursor::START);
            self.compare(host, from);
        }
    }

    fn may_compare(&self, host: &Host) -> bool {
        self.serves() && self.proposed.is_empty() && !self.is_handing_over() && self.hears_majority(host)
    }

    /// Has every copy hash the piece that begins at `from`.
    pub(super) fn compare(&mut self, host: &mut Host, from: Cursor) {
        if self.may_compare(host)
            && !self.hashing.contains(&from)
            && from.key.len() <= kv::MAX_STORED_KEY_BYTES
        {
            let clock_ms = self.clock(host).now_ms;
            self.propose(host, Action::Inspect(Arc::new(Inspection { from, clock_ms })));
        }
    }

    pub(super) fn apply_inspection(&mut self, host: &mut Host, inspection: &Inspection) {
        self.summary.clock_ms = self.summary.clock_ms.max(inspection.clock_ms);
        let (index, leader) = (self.applied(), self.leader_seat(host));
        if host.replaying || index < self.consistent_at || (leader.is_none() && !self.serves()) {
            return;
        }
        // A copy with many tombstones is slow, and the others can agree without it.
        if self.hashing.len() >= MAX_HASHING || !host.background.has_room(Queue::Comparison) {
            return;
        }
        let (from, bounds) = (inspection.from.clone(), self.shape().span.clone());
        let (ancestors, is_listing) = (self.ancestors().to_vec(), std::mem::take(&mut self.lists_rows));
        self.note_comparing(&from);
        self.hashing.push(from.clone());
        if let Some(comparisons) = self.leader_mut().map(|leader| &mut leader.comparisons) {
            comparisons.open.truncate(MAX_OPEN - 1);
            comparisons.open.push_front(Comparison::new(index, from.clone(), is_listing));
            if index != comparisons.background {
                // Someone is waiting, so followers should not report only at the next write.
                self.spread_commit(host);
            }
        }
        let blank = Digest { index, hash: Hash::default(), ancestors, rows: is_listing.then(Vec::new) };
        let hash = move |rows: &mut dyn Rows| Ok((hash_piece(rows, &bounds, &from, blank)?, from));
        self.read_in_background(host, Queue::Comparison, hash, |replica, host, ((digest, next), from)| {
            replica.report_digest(host, &from, digest, next);
        });
    }

    fn report_digest(&mut self, host: &mut Host, from: &Cursor, digest: Digest, next: Option<Cursor>) {
        if let Some(at) = self.hashing.iter().position(|hashing| hashing == from) {
            self.hashing.swap_remove(at);
        }
        self.note_compared(digest.index, next.as_ref());
        if let Some(leader) = self.leader_seat(host) {
            self.send(host, leader, Body::Digest(Box::new(digest)));
        } else if let Some(leader) = self.leader_mut() {
            if digest.index == leader.comparisons.background {
                leader.comparisons.next = next;
            }
            self.handle_digest(host, Seat { node: host.me, copy: self.copy }, digest);
        }
    }

    pub(super) fn handle_digest(&mut self, host: &mut Host, from: Seat, digest: Digest) {
        let (shape, index) = (self.latest().clone(), digest.index);
        let Some(open) = self.leader_mut().map(|leader| &mut leader.comparisons.open) else { return };
        let Some(at) = open.iter().position(|comparison| comparison.index == index) else { return };
        if !open[at].add(from, digest) {
            return;
        }
        let is_complete = shape.members().all(|member| open[at].has_heard(member));
        let mut closed = is_complete.then(|| open.remove(at)).flatten();
        let Comparison { digests, judged, is_disputed, from: start, .. } =
            closed.as_mut().unwrap_or_else(|| &mut open[at]);
        match verdict::judge(&shape, digests.iter().map(|(seat, digest)| (*seat, digest))) {
            Verdict::Agreed(hash) => {
                let unjudged = &digests[std::mem::replace(judged, digests.len())..];
                let concerned = unjudged.iter().filter(|(_, d)| d.hash != hash || !d.ancestors.is_empty());
                let results: Vec<_> = concerned.map(|(seat, digest)| (*seat, digest.hash == hash)).collect();
                results.into_iter().for_each(|(seat, agrees)| self.tell_verdict(host, seat, index, agrees));
            }
            Verdict::Disputed if !std::mem::replace(is_disputed, true) => {
                let votes: Vec<_> = digests.iter().filter(|(seat, _)| shape.voters.contains(seat)).collect();
                let row = verdict::first_difference(votes.iter().map(|(_, digest)| digest)).cloned();
                let start = start.clone();
                digests.iter_mut().for_each(|(_, digest)| digest.rows = None);
                self.dispute(host, start, row);
            }
            Verdict::Disputed | Verdict::Open => {}
        }
    }

    fn tell_verdict(&mut self, host: &mut Host, seat: Seat, index: Index, agrees: bool) {
        if agrees {
            self.credit_learner(host, seat);
        } else {
            let detail = format!("its data differs at entry {index}");
            host.report(Kind::CopyDiverged, seat.node, Some(self.range()), detail);
        }
        match (seat.node == host.me, agrees) {
            (true, true) => self.handle_agreed(host, index),
            (true, false) => self.discard_data(host),
            (false, true) => self.send(host, seat, Body::Agreed { index }),
            (false, false) => self.send(host, seat, Body::Diverged),
        }
    }

    /// Tells operators which row is in dispute. To learn that, the piece is first compared again, row by row.
    fn dispute(&mut self, host: &mut Host, from: Cursor, row: Option<Cursor>) {
        let Some(Cursor { space, key }) = row else {
            self.other_voters().for_each(|seat| self.send(host, seat, Body::Disputed));
            self.handle_disputed(host);
            if self.leader_mut().is_some_and(|leader| leader.comparisons.may_repeat(host.time())) {
                self.compare(host, from);
            }
            return;
        };
        let what = if space == Space::Data { "key" } else { "ONCE id" };
        let detail = format!("its copies differ at the {what} \"{}\"", key.escape_ascii());
        let (kind, range) = (Kind::CopiesDisputed, Some(self.range()));
        host.chain
            .report(host.now, Report { kind, culprit: None, range, detail, evidence: Evidence::Observed });
    }

    pub(super) fn handle_diverged(&mut self, host: &mut Host, from: Seat) {
        self.discard_data(host);
        self.role = super::Role::Follower { leader: Some(from.node) };
        self.want_snapshot(host, from);
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::{CopyId, ProcessId};

    use super::*;

    /// How many of a follower's rows the leader keeps.
    fn rows_kept(own: Option<usize>, theirs: usize) -> Option<usize> {
        let seat = |number: u16| Seat { node: ProcessId(number), copy: CopyId(number.into()) };
        let digest = |rows: Option<usize>| {
            let rows = rows.map(|count| vec![(Cursor::START, Hash::default()); count]);
            Digest { index: 1, hash: Hash::default(), ancestors: Vec::new(), rows }
        };
        let mut comparison = Comparison::new(1, Cursor::START, own.is_some());
        assert!(comparison.add(seat(0), digest(own)));
        assert!(comparison.add(seat(1), digest(Some(theirs))));
        comparison.digests[1].1.rows.as_ref().map(Vec::len)
    }

    #[test]
    fn rows_are_kept_only_if_they_were_wanted_and_fit_a_piece() {
        let most = PIECE_BYTES / walk::item_bytes(&[], &[]) + 1;
        assert_eq!(rows_kept(Some(1), most), Some(most));
        assert_eq!(rows_kept(Some(1), 2 * most), None);
        assert_eq!(rows_kept(None, 1), None);
    }
}
