//! What a node does about its own retirement: it stops serving, and erases its data only if it was drained first.
//!
//! The amendment closes the node's links, and so may never reach it. Then the approvers' refusal of its key shows it.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_forwarding::{Reception, deliver};
use countersign_net::{Network, Refusal, now};
use countersign_node::Node;
use countersign_rules::Map;
use countersign_types::block::QUORUM;
use countersign_types::disk::DiskError;
use countersign_types::order::Shape;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{
    Charter, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role, Standing,
};

use crate::limits::*;

/// How many approvers refuse its key for one of these reasons.
fn refusals(node: &Node, network: &Network, reasons: &[Refusal]) -> usize {
    let is_approver = |id| node.charter().role(id) == Some(Role::Approver);
    network.refusals().filter(|(id, refusal)| is_approver(*id) && reasons.contains(refusal)).count()
}

/// Whether it has been retired after a drain. Any other retired node may hold the last copy of some writes.
pub fn may_erase(node: &Node, network: &Network) -> bool {
    let is_retired = node.chain().map().charter().role(node.chain().identity().id).is_none();
    (is_retired || refusals(node, network, &[Refusal::RetiredKey]) >= QUORUM) && is_drained(node)
}

/// Whether operators had ordered it emptied while it was last a member, and no range can need its disk.
pub fn is_drained(node: &Node) -> bool {
    let (map, me) = (node.chain().map(), node.chain().identity().id);
    let lineage = node.chain().ledger().lineage();
    let mut standings =
        (0..=map.charter().number).rev().filter_map(|it| Some(lineage.as_of(it).member(me)?.standing));
    map.load(me).held == 0
        && node.copies().all(|copy| copy.last.index == 0 || has_left(copy.shape, map))
        && !node.has_disputed_version()
        && standings.find(|&standing| standing != Standing::Retired) == Some(Standing::Draining)
}

/// Whether the range's own receipts show that it has gone on without this copy. An epoch can make the map forget a
/// range, or a move to this node.
fn has_left(&Shape { range, version, ref span, .. }: &Shape, map: &Map) -> bool {
    !map.is_namesake(range, &span.start) && (map.is_merged(range) || map.version(range) >= Some(version))
}

/// Keeps routers from a node that may have been retired. Two such nodes can still be a majority of a range that has been
/// rebuilt, and a router that has missed that too would believe them. So it also opens the envelopes in which routers' messages come.
pub struct Gate {
    pub node: Node,
    reception: Reception,
    is_disowned: bool,
    pause: Pause,
}

impl Gate {
    pub fn new(node: Node) -> Self {
        let reception = Reception::new(node.chain().identity().clone());
        Self { node, reception, is_disowned: false, pause: Pause::new(now().steady_ms) }
    }

    /// An approver that has never heard of the key may only be behind, and any one may lie.
    pub fn heed(&mut self, network: &Network) {
        let refusals = refusals(&self.node, network, &[Refusal::RetiredKey, Refusal::ReplacedKey]);
        let is_disowned = refusals >= ENOUGH_APPROVERS
            || self.node.charter().role(self.node.chain().identity().id).is_none();
        if !std::mem::replace(&mut self.is_disowned, is_disowned) && is_disowned {
            tracing::warn!("its key has been retired or replaced, so it serves no router");
        }
    }

    /// The turn's own time will not do, since a pause can fall within a turn.
    fn is_in_doubt(&mut self) -> bool {
        self.pause.is_in_doubt(now().steady_ms, self.node.charter().limits.dead_after_ms)
    }
}

impl Machine for Gate {
    fn handle_message(&mut self, now: Now, from: Peer, message: Message, out: &mut Outbox) {
        match (self.node.charter().role(from.id), &message) {
            (Some(Role::Router | Role::Reader), _) if self.is_in_doubt() || self.is_disowned => return,
            (Some(Role::Approver), Message::Health(HealthMessage::HeartbeatAck { .. }))
                if self.is_in_doubt() =>
            {
                self.pause.note_answer(from.id)
            }
            _ => {}
        }
        let Message::Forward(message) = message else {
            return self.node.handle_message(now, from, message, out);
        };
        let arrivals = self.reception.open(now, from, message, self.node.charter());
        deliver(arrivals, now, &mut self.node, out);
    }

    fn handle_link_event(&mut self, now: Now, peer: Peer, event: LinkEvent) {
        self.node.handle_link_event(now, peer, event);
    }

    fn handle_link_down(&mut self, now: Now, peer: Peer, out: &mut Outbox) {
        self.node.handle_link_down(now, peer, out);
        let arrivals = self.reception.handle_link_down(peer);
        deliver(arrivals, now, &mut self.node, out);
    }

    fn handle_tick(&mut self, now: Now, out: &mut Outbox) {
        self.is_in_doubt();
        let arrivals = self.reception.handle_tick(now);
        deliver(arrivals, now, &mut self.node, out);
        self.node.handle_tick(now, out);
    }

    fn flush(&mut self, now: Now, out: &mut Outbox) -> Result<(), DiskError> {
        self.node.flush(now, out).inspect(|()| self.reception.wrap(self.node.charter(), out))
    }

    fn charter(&self) -> &Arc<Charter> {
        self.node.charter()
    }
}

/// A process that has stood still for long enough to be declared dead must first hear that it is still a member.
struct Pause {
    ran_at: Millis,
    /// When it woke, and how many heartbeats each approver has answered since.
    doubt: Option<(Millis, BTreeMap<ProcessId, usize>)>,
}

impl Pause {
    fn new(ran_at: Millis) -> Self {
        Self { ran_at, doubt: None }
    }

    /// Ranges must serve while the approvers are down, so their silence ends the doubt too.
    fn is_in_doubt(&mut self, now_ms: Millis, dead_after_ms: Millis) -> bool {
        if now_ms - std::mem::replace(&mut self.ran_at, now_ms) >= dead_after_ms {
            self.doubt = Some((now_ms, BTreeMap::new()));
        }
        self.doubt.take_if(|(woke_at, _)| now_ms - *woke_at >= HEAR_AFTER_PAUSE_MS);
        self.doubt.is_some()
    }

    /// An approver's first answer may have lain in a socket since before the pause.
    fn note_answer(&mut self, approver: ProcessId) {
        self.doubt.take_if(|(_, answers)| {
            *answers.entry(approver).or_default() += 1;
            answers.values().filter(|&&count| count > 1).count() >= QUORUM
        });
    }
}

#[cfg(test)]
mod tests {
    use countersign_testbed::Testbed;
    use countersign_types::RangeId;

    use super::*;

    const DEAD_AFTER_MS: Millis = 60_000;

    #[test]
    fn a_copy_of_a_range_or_a_move_that_the_map_has_forgotten_is_still_needed() {
        let map = &Testbed::new(4, 4, 2).map;
        let known = map.shape(RangeId(1)).unwrap();
        let moved = Shape { version: known.version + 1, ..known.clone() };
        let [forgotten, namesake] = [2, 0].map(|id| Shape { range: RangeId(id), ..known.clone() });
        assert_eq!(
            [known, moved, forgotten, namesake].map(|it| has_left(&it, map)),
            [true, false, false, false]
        );
    }

    #[test]
    fn a_long_pause_is_doubted_until_a_quorum_has_answered_twice() {
        let mut pause = Pause::new(0);
        assert!(!pause.is_in_doubt(DEAD_AFTER_MS - 1, DEAD_AFTER_MS));
        for approver in [0, 1, 2, 3, 0, 0, 1, 2] {
            assert!(pause.is_in_doubt(2 * DEAD_AFTER_MS, DEAD_AFTER_MS));
            pause.note_answer(ProcessId(approver));
        }
        assert!(!pause.is_in_doubt(2 * DEAD_AFTER_MS, DEAD_AFTER_MS));
    }

    #[test]
    fn silent_approvers_end_the_doubt() {
        let mut pause = Pause::new(0);
        let doubts = [0, HEAR_AFTER_PAUSE_MS - 1, HEAR_AFTER_PAUSE_MS];
        assert_eq!(
            doubts.map(|since| pause.is_in_doubt(DEAD_AFTER_MS + since, DEAD_AFTER_MS)),
            [true, true, false]
        );
    }
}
