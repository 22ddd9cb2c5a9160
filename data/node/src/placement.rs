//! Keeps the node's set of copies in step with the certified map, and tells the log what its ranges did.
//!
//! The map can make a copy appear, empty, and can make one ask whether it has been removed. Only the range's
//! own members can make one disappear.

use std::collections::BTreeSet;

use countersign_chain::Touched;
use countersign_types::order::{Seat, Shape, Statement, Statements, Task};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{CopyId, Millis, RangeId, Role};

use crate::Node;
use crate::record::{Data, Tombstone};
use crate::replica::Replica;

/// Statements gather for this long, since every process will verify each signed batch.
const STATEMENT_SPACING_MS: Millis = 500;
/// A large cluster spaces them further, so that all its nodes together sign one batch in this time.
const SPACING_MS_PER_MEMBER: Millis = 3;
/// A node with moves under way waits this long, or up to twice that, to tell of them all under one signature.
const GATHER_MS_PER_MEMBER: Millis = 8;
/// What the map still does not show is repeated after this many spacings, or up to twice that.
const SPACINGS_PER_REPEAT: Millis = 4;
const MAX_STATEMENTS_PER_BATCH: usize = 256;

#[derive(Default)]
pub struct Placement {
    /// Ranges with something to say that the map may not show yet.
    unheard: BTreeSet<RangeId>,
    send_at: Millis,
    gather_until: Millis,
    repeat_at: Millis,
}

impl Node {
    pub(crate) fn follow_map(&mut self) {
        self.host.post.head = self.host.chain.head();
        match self.host.chain.take_touched() {
            Touched::All => self.reconcile_all(),
            Touched::Ranges(ranges) => self.reconcile(&ranges),
        }
    }

    pub(crate) fn reconcile_all(&mut self) {
        let mut ranges = self.host.chain.map().ranges_on(self.host.me);
        ranges.extend(self.copies.all().map(Replica::range));
        ranges.sort_unstable();
        ranges.dedup();
        self.reconcile(&ranges);
        self.placement.unheard.extend(ranges);
    }

    fn reconcile(&mut self, ranges: &[RangeId]) {
        self.take_up_rebuilds(ranges);
        for &range in ranges {
            if self.host.chain.map().is_replaced(range) {
                self.drop_copy(range);
            } else if self.copies.get(range).is_some() {
                self.with(range, Replica::handle_map);
                // A map that did not know the range could not show whether its receipt is still owed.
                self.host.lists.telling.push(range);
            } else {
                self.create_if_voter(range);
            }
        }
    }

    fn create_if_voter(&mut self, range: RangeId) {
        let map = self.host.chain.map();
        let voters = map.version(range).map(|_| map.voters(range)).unwrap_or_default();
        if let Some(seat) = voters.iter().find(|seat| seat.node == self.host.me) {
            self.create_if_seated(range, seat.copy);
        }
    }

    /// Creates a copy with no data, if the map says that it belongs here.
    pub(crate) fn create_if_seated(&mut self, range: RangeId, copy: CopyId) {
        let host = &mut self.host;
        let buried = self.copies.gone.get(&range).is_some_and(|tombstone| tombstone.copy >= copy);
        if !buried
            && host.map_seats(range, Seat { node: host.me, copy })
            && let Some(shape) = host.chain.map().shape(range)
        {
            self.copies.insert(Replica::blank(host, copy, shape));
        }
    }

    pub(crate) fn adopt_child(&mut self, mut child: Replica) {
        let range = child.range();
        let known = self.copies.get(range);
        if self.copies.gone.contains_key(&range) || known.is_some_and(|known| known.copy != child.copy) {
            // The child has left this node in the time that its parent took to catch up.
            return self.host.trash.add(child.shape().span.clone(), self.host.time());
        }
        if let Some(blank) = self.copies.remove(range) {
            child.succeed(&blank);
        }
        child.handle_map(&mut self.host);
        self.copies.insert(child);
    }

    /// Buries a copy whose range has confirmed its removal.
    pub(crate) fn retire(&mut self, range: RangeId) {
        let (Some(copy), Some(shape)) = (self.drop_copy(range), self.host.chain.map().shape(range)) else {
            return;
        };
        self.copies.gone.insert(range, Tombstone { copy, shape });
        self.create_if_voter(range);
    }

    /// The copy's data stays in the store for the charter's grace time.
    fn drop_copy(&mut self, range: RangeId) -> Option<CopyId> {
        let mut replica = self.copies.remove(range)?;
        let host = &mut self.host;
        replica.close(host);
        if replica.data != Data::Absent {
            host.trash.add(replica.shape().span.clone(), host.time());
        }
        self.checkpoints.removed.push(range);
        host.save_soon();
        Some(replica.copy)
    }

    /// Makes new ranges out of this node's copies, where operators have named it the survivor.
    fn take_up_rebuilds(&mut self, ranges: &[RangeId]) {
        let mut rebuilt: Vec<(Shape, Vec<RangeId>)> = Vec::new();
        for &range in ranges {
            let map = self.host.chain.map();
            let ours = map.rebuilt_from(range).is_some_and(|(_, survivor)| survivor == self.host.me);
            let done = self.copies.get(range).is_some_and(|replica| replica.data != Data::Absent);
            if let Some(shape) = (ours && !done).then(|| map.shape(range)).flatten() {
                let sources = self.copies.overlapping(&shape.span).filter(|r| r.applied() > 0);
                rebuilt.push((shape.clone(), sources.map(Replica::range).collect()));
            }
        }
        let mut heirs = Vec::new();
        for (shape, sources) in rebuilt.iter().filter(|(_, sources)| !sources.is_empty()) {
            let mut legacy = None;
            for &source in sources {
                self.with(source, |replica, host| legacy = legacy.max(Some(replica.bequeath(host))));
            }
            heirs.extend(legacy.and_then(|legacy| Replica::heir(&mut self.host, shape.clone(), legacy)));
        }
        for &source in rebuilt.iter().flat_map(|(_, sources)| sources) {
            self.drop_copy(source);
            self.create_if_voter(source);
        }
        heirs.into_iter().for_each(|heir| self.copies.insert(heir));
    }

    pub(crate) fn tick_placement(&mut self) {
        self.host.rush.tick(self.host.time(), &self.host.chain);
        let (now, placement) = (self.host.time(), &mut self.placement);
        if now < placement.send_at {
            return;
        }
        let is_moving = |replica: &Replica| replica.is_moving(&self.host);
        if now < placement.gather_until
            && !self.host.lists.telling.is_empty()
            && self.copies.all().any(is_moving)
        {
            placement.send_at = placement.gather_until.min(now + STATEMENT_SPACING_MS);
            return;
        }
        let members = self.host.chain.charter().members.len() as Millis;
        let spacing = STATEMENT_SPACING_MS.max(members * SPACING_MS_PER_MEMBER);
        (placement.send_at, placement.gather_until) =
            (now + spacing, self.host.after_about(members * GATHER_MS_PER_MEMBER));
        let mut due: BTreeSet<_> = self.host.lists.telling.drain(..).collect();
        let mut statements = Vec::new();
        if now >= placement.repeat_at {
            placement.repeat_at = self.host.after_about(SPACINGS_PER_REPEAT * spacing);
            due.append(&mut placement.unheard);
            self.attest_stalled(&mut statements);
        }
        for range in due {
            if let Some(statement) = self.copies.get(range).and_then(|replica| replica.statement(&self.host))
            {
                self.placement.unheard.insert(range);
                statements.push(statement);
            }
        }
        let host = &mut self.host;
        for batch in statements.chunks(MAX_STATEMENTS_PER_BATCH) {
            let signed = host.chain.identity().sign(Statements(batch.to_vec()));
            for approver in host.chain.charter().with_role(Role::Approver) {
                host.post.send(approver, ControlMessage::Statements(signed.clone()));
            }
        }
    }

    /// A node that approvers hear never dies, so only its ranges can say that they cannot work with it.
    fn attest_stalled(&self, statements: &mut Vec<Statement>) {
        let (host, map) = (&self.host, self.host.chain.map());
        let stalled = host.peers.silent().filter(|&node| {
            host.peers.silent_for(node, host.time()) >= 2 * host.limits().dead_after_ms
                && !map.is_dead(node)
                && self.pulse.approvers_hear(node)
        });
        for node in stalled {
            for replica in self.copies.all().filter(|replica| replica.is_ready()) {
                let Shape { range, version, .. } = *replica.shape();
                let moving = map.order(range).is_some_and(|order| matches!(order.task, Task::Move { .. }));
                if let Some(seat) = replica.shape().seat_of(node).filter(|_| !moving) {
                    statements.push(Statement::Stalled { range, version, seat });
                }
            }
        }
    }
}
