//! Whether this node may have been retired without hearing of it.
//!
//! Two retired nodes can still be a majority of a range that has since been rebuilt, and a router that is cut off with them
//! would believe them. But a node that holds copies is retired only once it is dead, which takes `dead_after` in which
//! neither three approvers nor most nodes hear it. So a node that has heard from neither for that long serves no one.
//! Operators may shorten that time without its knowledge, so it stops after half a minute at most.

use std::collections::BTreeMap;

use countersign_types::{Charter, Millis, ProcessId, Role};

use crate::limits::*;
use crate::peers::Peers;

#[derive(Default)]
pub struct Touch {
    /// When each approver and node last answered.
    answered_at: BTreeMap<ProcessId, Millis>,
}

/// What it needs to know of the node and its cluster.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub me: ProcessId,
    pub now: Millis,
    pub started_at: Millis,
    pub charter: &'a Charter,
    /// By the map.
    pub is_dead: &'a dyn Fn(ProcessId) -> bool,
}

impl Setting<'_> {
    fn nodes(&self) -> impl Iterator<Item = ProcessId> {
        self.charter.with_role(Role::Node)
    }

    fn span_ms(&self) -> Millis {
        serves_for_ms(self.charter.members.len(), self.charter.limits.dead_after_ms)
    }
}

impl Touch {
    pub fn note_answer(&mut self, from: ProcessId, peers: &mut Peers, setting: Setting) {
        self.answered_at.insert(from, setting.now);
        if peers.is_out_of_touch {
            self.judge(peers, setting);
        }
    }

    /// A start counts as an answer from all, since its copies cannot recover while they are cut off.
    fn silent_for(&self, id: ProcessId, Setting { me, now, started_at, .. }: Setting) -> Millis {
        if id == me { 0 } else { now - self.answered_at.get(&id).unwrap_or(&started_at) }
    }

    /// How long it is since enough approvers had answered.
    fn approvers_silent_for(&self, setting: Setting) -> Millis {
        let approvers = setting.charter.with_role(Role::Approver);
        let mut silences: Vec<_> = approvers.map(|id| self.silent_for(id, setting)).collect();
        silences.sort_unstable();
        silences.get(ENOUGH_APPROVERS - 1).copied().unwrap_or(Millis::MAX)
    }

    /// To be called regularly. While the approvers are silent, it asks after every node, and not only its partners.
    pub fn tick(&self, peers: &mut Peers, setting: Setting) {
        let ask_after_ms = setting.span_ms() / 3;
        if self.approvers_silent_for(setting) >= ask_after_ms {
            let due = setting.nodes().filter(|&id| self.silent_for(id, setting) >= ask_after_ms);
            due.for_each(|node| peers.probe(node));
        }
        self.judge(peers, setting);
    }

    fn judge(&self, peers: &mut Peers, setting: Setting) {
        let span_ms = setting.span_ms();
        let hears_most = |counts: &dyn Fn(&ProcessId) -> bool| {
            let heard = setting.nodes().filter(counts).filter(|&id| self.silent_for(id, setting) < span_ms);
            2 * heard.count() > setting.nodes().filter(counts).count()
        };
        // Without approvers, the map goes on calling a node dead after it has returned.
        let is_out = self.approvers_silent_for(setting) >= span_ms
            && !hears_most(&|&node| node == setting.me || !(setting.is_dead)(node))
            && !hears_most(&|_| true);
        if std::mem::replace(&mut peers.is_out_of_touch, is_out) != is_out {
            peers.has_changed = true;
            match is_out {
                true => {
                    tracing::warn!("it hears neither the approvers nor most nodes, so it serves no router")
                }
                false => tracing::info!("it is in touch with the cluster again"),
            }
        }
    }
}

/// It leaves time to ping every member, however short `dead_after` is.
pub fn serves_for_ms(members: usize, dead_after_ms: Millis) -> Millis {
    let pinging_ms = members as Millis * 1_000 / PINGS.per_s;
    dead_after_ms.min(MOST_TOUCH_MS).max(LEAST_TOUCH_MS + 3 * pinging_ms)
}
