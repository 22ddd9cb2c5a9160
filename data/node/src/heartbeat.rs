//! Pings between nodes, and heartbeats to approvers.

use std::collections::BTreeMap;

use countersign_types::wire::health::{HEARTBEAT_MS, HealthMessage, Heartbeat, NodeStats};
use countersign_types::{Millis, Peer, ProcessId, Role};

use crate::Node;

/// Status needs no more than this to show that a node is in trouble.
const MAX_UNREADY_LISTED: usize = 16_384;
/// An approver's list of suspects is disregarded after this time.
const SUSPECTS_MS: Millis = 4 * HEARTBEAT_MS;
/// One of them is honest. A liar alone could have every node probe every other, or shield a stalled node.
const ENOUGH_APPROVERS: usize = 2;

#[derive(Default)]
pub struct Pulse {
    /// Marks this start's pings, so that an answer to an earlier start's proves nothing.
    pub nonce: u64,
    due: Millis,
    /// Each approver's latest suspects, in order, and when they came.
    suspects: BTreeMap<ProcessId, (Millis, Vec<ProcessId>)>,
}

impl Pulse {
    /// Whether an honest approver hears `node`.
    pub fn approvers_hear(&self, node: ProcessId) -> bool {
        self.suspects.len() - self.accusers(node) >= ENOUGH_APPROVERS
    }

    fn accusers(&self, node: ProcessId) -> usize {
        self.suspects.values().filter(|(_, suspects)| suspects.binary_search(&node).is_ok()).count()
    }
}

impl Node {
    pub(crate) fn handle_health(&mut self, from: Peer, role: Role, message: HealthMessage) {
        let host = &mut self.host;
        let now = host.now;
        let head = match (role, message) {
            (_, HealthMessage::Ping { nonce, head, mark }) => {
                let pong = HealthMessage::Pong {
                    nonce,
                    head: host.chain.head(),
                    healthy: host.is_healthy(),
                    disk_full: host.stats.disk_full,
                    your_mark: host.peers.mark(from.id),
                };
                host.post.send(from, pong);
                if let Some(mark) = mark.filter(|_| role == Role::Node) {
                    host.peers.keep_mark(from.id, mark);
                }
                if role == Role::Node && !host.peers.hears(from.id) {
                    host.peers.probe(from.id);
                }
                head
            }
            (Role::Node, HealthMessage::Pong { nonce, head, healthy, disk_full, your_mark }) => {
                if nonce == self.pulse.nonce {
                    host.peers.hear(from.id, healthy, disk_full, now.steady_ms);
                    self.compare_mark(from.id, your_mark);
                }
                head
            }
            (Role::Approver, HealthMessage::HeartbeatAck { nonce, head, your_mark, mut suspects }) => {
                if nonce == self.pulse.nonce {
                    let charter = host.chain.charter();
                    suspects.truncate(charter.members.len());
                    suspects.retain(|&node| node != host.me && charter.role(node) == Some(Role::Node));
                    suspects.sort_unstable();
                    self.pulse.suspects.insert(from.id, (now.steady_ms, suspects));
                    let is_suspect = |node: &&ProcessId| self.pulse.accusers(**node) >= ENOUGH_APPROVERS;
                    self.pulse.suspects[&from.id]
                        .1
                        .iter()
                        .filter(is_suspect)
                        .for_each(|&node| host.peers.probe(node));
                    self.compare_mark(from.id, your_mark);
                }
                head
            }
            _ => return self.refuse_role(from, "a liveness message"),
        };
        self.note_head(from, head);
    }

    pub(crate) fn tick_health(&mut self) {
        let (host, nonce) = (&mut self.host, self.pulse.nonce);
        for node in host.peers.tick(host.now.steady_ms) {
            if node != host.me && host.chain.charter().role(node) == Some(Role::Node) {
                let ping = HealthMessage::Ping { nonce, head: host.chain.head(), mark: host.disk_mark() };
                host.post.send(node, ping);
            }
        }
        host.tick_rollback_test();
        if host.time() >= self.pulse.due {
            self.pulse.due = host.time() + HEARTBEAT_MS;
            self.end_doubt_if_due();
            self.send_heartbeats();
        }
    }

    fn send_heartbeats(&mut self) {
        let stats = self.stats();
        let host = &mut self.host;
        let now = host.time();
        self.pulse.suspects.retain(|_, (at, _)| now - *at < SUSPECTS_MS);
        let (mark, charter) = (host.disk_mark(), host.chain.charter().clone());
        for approver in charter.with_role(Role::Approver) {
            let suspects = self.pulse.suspects.get(&approver).map_or(&[][..], |(_, suspects)| suspects);
            let heartbeat = Heartbeat {
                nonce: self.pulse.nonce,
                head: host.chain.head(),
                healthy: host.is_healthy(),
                mark: mark.clone(),
                silences: suspects.iter().map(|&node| (node, host.peers.silent_for(node, now))).collect(),
                stats: stats.clone(),
            };
            host.post.send(approver, HealthMessage::Heartbeat(Box::new(heartbeat)));
        }
    }

    pub fn stats(&self) -> NodeStats {
        let mut stats = self.host.stats.clone();
        for replica in self.copies.all() {
            stats.copies += 1;
            stats.leaders += u32::from(replica.serves());
            let votes = replica.shape().has_voter(self.host.me);
            if votes && !replica.is_ready() && stats.unready.len() < MAX_UNREADY_LISTED {
                stats.unready.push(replica.range());
            }
        }
        stats
    }
}
