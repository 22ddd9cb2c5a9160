//! Comparing copies in the background, and sweeping expired `ONCE` ids on the way.
//!
//! The leader logs an entry that names a piece of the range. Each copy hashes that piece as it applies the
//! entry, so all hash the same state. A copy that differs from a majority is reported and rebuilt.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_kv as kv;
use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::order::Seat;
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Action, Body, Cursor, Index, Inspection, Written};
use countersign_types::{Bytes, Hash, Millis};

use super::Replica;
use crate::host::Host;
use crate::walk;

/// Followers report at their next word from the leader, so a few comparisons are open at once.
const MAX_OPEN: usize = 4;
/// Part of the protocol: every copy must end a piece at the same key.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Comparisons {
    next: Option<Cursor>,
    open: VecDeque<(Index, Vec<(Seat, Hash)>)>,
    /// Where the sweep of expired ids has come to.
    sweep: Option<Cursor>,
}

impl Replica {
    /// A node starts a comparison after one to two times this.
    pub const INSPECTION_REST_MS: Millis = 400;

    pub fn inspect(&mut self, host: &mut Host) {
        if self.proposed.is_empty()
            && !self.is_handing_over()
            && self.hears_majority(host)
            && let Some(leader) = self.leader_mut()
        {
            let from = leader.comparisons.next.take().unwrap_or(Cursor::START);
            self.propose_inspection(host, from);
            self.sweep_expired(host);
        }
    }

    pub(super) fn propose_inspection(&mut self, host: &mut Host, from: Cursor) {
        let clock_ms = self.clock(host).now_ms;
        self.propose(host, Action::Inspect(Arc::new(Inspection { from, clock_ms })));
    }

    pub(super) fn apply_inspection(&mut self, host: &mut Host, inspection: &Inspection) {
        self.summary.clock_ms = self.summary.clock_ms.max(inspection.clock_ms);
        let index = self.applied();
        let leader = self.live_leader(host).and_then(|node| self.latest().seat_of(node));
        if host.replaying || index < self.consistent_at || (leader.is_none() && !self.serves()) {
            return;
        }
        let (mut hasher, span) = (blake3::Hasher::new(), &self.summary.shape.span);
        let next = walk::piece(&mut *host.store, span, &inspection.from, PIECE_BYTES, |space, key, value| {
            let lengths = [space as u32, key.len() as u32, value.len() as u32].map(u32::to_le_bytes);
            hasher.update(lengths.as_flattened()).update(key).update(value);
        });
        let Some(next) = host.checked(next) else { return };
        let (hash, own) = (Hash(hasher.finalize().into()), Seat { node: host.me, copy: self.copy });
        if let Some(leader) = leader {
            self.send(host, leader, Body::Digest { index, hash });
        } else if let Some(leader) = self.leader_mut() {
            let comparisons = &mut leader.comparisons;
            comparisons.open.truncate(MAX_OPEN - 1);
            comparisons.open.push_front((index, vec![(own, hash)]));
            if leader.vetting.note_piece(index, next.as_ref()) {
                // A move is waiting, so followers should not report only at the next write.
                self.spread_commit(host);
            } else {
                comparisons.next = next;
            }
        }
    }

    pub(super) fn handle_digest(&mut self, host: &mut Host, from: Seat, index: Index, hash: Hash) {
        let (shape, range) = (self.latest().clone(), self.range());
        let Some(leader) = self.leader_mut() else { return };
        let open = &mut leader.comparisons.open;
        let Some(at) = open.iter().position(|(inspected, _)| *inspected == index) else { return };
        let digests = &mut open[at].1;
        if digests.iter().any(|(seat, _)| *seat == from) {
            return;
        }
        digests.push((from, hash));
        let backers = |hash| digests.iter().filter(|(s, h)| *h == hash && shape.voters.contains(s)).count();
        let agreed = digests.iter().map(|(_, hash)| *hash).find(|&hash| backers(hash) >= shape.majority());
        let complete = shape.members().all(|member| digests.iter().any(|(seat, _)| *seat == member));
        let odd: Vec<_> =
            digests.extract_if(.., |(_, hash)| agreed.is_some_and(|agreed| *hash != agreed)).collect();
        let learner_agrees =
            digests.iter().any(|&(seat, hash)| (Some(seat), Some(hash)) == (shape.learner, agreed));
        let is_progress = learner_agrees && leader.vetting.note_agreement(index);
        if complete {
            open.remove(at);
            if agreed.is_none() {
                host.report(
                    Kind::CopyDiverged,
                    host.me,
                    Some(range),
                    "no majority of the copies agree".into(),
                );
            }
        }
        for (seat, _) in odd {
            host.report(
                Kind::CopyDiverged,
                seat.node,
                Some(range),
                format!("its data differs at entry {index}"),
            );
            if seat.node == host.me { self.discard_data(host) } else { self.send(host, seat, Body::Diverged) }
        }
        if is_progress && let Some(learner) = shape.learner {
            self.credit_learner(host, learner);
            self.poll_order(host);
        }
    }

    pub(super) fn handle_diverged(&mut self, host: &mut Host, from: Seat) {
        if self.live_leader(host) == Some(from.node) {
            self.discard_data(host);
            self.role = super::Role::Follower { leader: Some(from.node) };
            self.want_snapshot(host, from);
        }
    }

    /// Deletes the expired ids in the next piece. While it finds any, it goes on at the next tick.
    pub fn sweep_expired(&mut self, host: &mut Host) {
        let (clock, span) = (self.clock(host), self.shape().span.clone());
        let may_write = self.serves() && self.proposed.is_empty() && !self.is_handing_over();
        let Some(leader) = self.leader_mut().filter(|_| may_write) else { return };
        let from =
            leader.comparisons.sweep.take().unwrap_or(Cursor { space: Space::Once, key: Bytes::new() });
        let mut effects = Vec::new();
        let next = walk::piece(&mut *host.store, &span, &from, PIECE_BYTES, |space, key, value| {
            if kv::is_expired(space, value, clock) && !leader.writes.touches(space, key) {
                effects.push(Effect { space, key: Bytes::copy_from_slice(key), value: None });
            }
        });
        leader.comparisons.sweep = host.checked(next).flatten();
        if !effects.is_empty() {
            host.lists.expiring.insert(self.range());
            self.log_write(host, None, Written { client: None, clock_ms: clock.now_ms, effects });
        }
    }
}
