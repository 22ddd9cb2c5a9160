//! Pings between nodes, and heartbeats to approvers.

use std::collections::BTreeMap;

use countersign_types::disk::Usage;
use countersign_types::wire::health::{HEARTBEAT_MS, HealthMessage, Heartbeat, Isolation, NodeStats};
use countersign_types::{Millis, Peer, ProcessId, Role};

use crate::Node;
use crate::complaints::Complaints;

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
    complaints: Complaints,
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
                    isolation: host.isolation.clone(),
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
            (Role::Node, HealthMessage::Pong { nonce, head, healthy, disk_full, isolation, your_mark }) => {
                if nonce == self.pulse.nonce {
                    host.peers.hear(from.id, healthy, disk_full, now.steady_ms);
                    host.peers.note_isolation(from.id, isolation);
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
            (Role::Router, HealthMessage::Unreached { node, .. }) => {
                if host.chain.charter().role(node) == Some(Role::Node) && node != host.me && host.hears(node)
                {
                    host.post.send(node, HealthMessage::Unreached { router: from.id, node });
                }
                return;
            }
            (Role::Node, HealthMessage::Unreached { router, node }) => {
                if node == host.me && host.chain.charter().role(router) == Some(Role::Router) {
                    self.pulse.complaints.note(router, now.steady_ms);
                    self.set_isolation(self.host.isolation.nodes.clone());
                }
                return;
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
        host.slowness.note_tick(host.now.steady_ms);
        if host.time() >= self.pulse.due {
            self.pulse.due = host.time() + HEARTBEAT_MS;
            let now = host.time();
            host.slowness.sample(now);
            self.pulse.suspects.retain(|_, (at, _)| now - *at < SUSPECTS_MS);
            let is_running =
                |node| host.chain.charter().role(node).is_some() && self.pulse.approvers_hear(node);
            let cut_off = host.peers.find_cut_off(now, is_running);
            self.set_isolation(cut_off);
            self.end_doubt_if_due();
            self.send_heartbeats();
        }
    }

    /// If it changes, the ranges that this node leads may have a better leader.
    fn set_isolation(&mut self, nodes: Vec<ProcessId>) {
        let (complaints, now) = (&self.pulse.complaints, self.host.time());
        let isolation = Isolation {
            routers: complaints.routers(now),
            on_probation: complaints.is_on_probation(now),
            nodes,
        };
        if self.host.isolation != isolation {
            self.host.isolation = isolation;
            self.wake_all();
        }
    }

    fn send_heartbeats(&mut self) {
        let stats = self.stats();
        let host = &mut self.host;
        let now = host.time();
        let (mark, charter) = (host.disk_mark(), host.chain.charter().clone());
        let mut cut_off = host.isolation.nodes.clone();
        cut_off.retain(|&node| host.peers.is_long_cut_off(node, now));
        for approver in charter.with_role(Role::Approver) {
            let suspects = self.pulse.suspects.get(&approver).map_or(&[][..], |(_, suspects)| suspects);
            let heartbeat = Heartbeat {
                nonce: self.pulse.nonce,
                head: host.chain.head(),
                healthy: host.is_healthy(),
                mark: mark.clone(),
                silences: suspects.iter().map(|&node| (node, host.peers.silent_for(node, now))).collect(),
                cut_off: cut_off.clone(),
                stats: stats.clone(),
            };
            host.post.send(approver, HealthMessage::Heartbeat(Box::new(heartbeat)));
        }
    }

    pub fn isolation(&self) -> &Isolation {
        &self.host.isolation
    }

    pub fn stats(&self) -> NodeStats {
        let (host, now) = (&self.host, self.host.time());
        let Usage { stored_bytes, free_bytes, keys } = host.store.usage();
        let mut stats = NodeStats {
            stored_bytes,
            free_bytes,
            keys,
            sync_ms: host.slowness.mean_sync_ms().max(host.waiting_since.map_or(0, |since| now - since)),
            paused_percent: host.slowness.paused_percent(now),
            ..host.stats.clone()
        };
        for replica in self.copies.all() {
            stats.copies += 1;
            stats.leaders += u32::from(replica.serves());
            stats.bytes_to_copy = stats.bytes_to_copy.saturating_add(replica.bytes_to_copy(host));
            let votes = replica.shape().has_voter(self.host.me);
            if votes && !replica.is_ready() && stats.unready.len() < MAX_UNREADY_LISTED {
                stats.unready.push(replica.range());
            }
        }
        stats
    }
}
