//! Whether this node may have been retired without hearing of it.
//!
//! Two retired nodes can still be a majority of a range that has since been rebuilt, and a router that is cut off with them
//! would believe them. But a node that holds copies is retired only once it is dead, which takes `dead_after` in which
//! neither three approvers nor most nodes hear it. So a node that has heard from neither for that long serves no one.
//! Operators may shorten that time without its knowledge, so it stops after half a minute at most.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::{Millis, ProcessId, Role};

use crate::env::Env;
use crate::limits::*;

#[derive(Default)]
pub struct Touch {
    /// When each approver and node last answered.
    answered_at: BTreeMap<ProcessId, Millis>,
}

impl Touch {
    pub fn note_answer(&mut self, from: ProcessId, env: &mut Env) {
        self.answered_at.insert(from, env.now());
        if env.peers.is_out_of_touch {
            self.judge(env);
        }
    }

    /// A start counts as an answer from all, since its copies cannot recover while they are cut off.
    fn silent_for(&self, id: ProcessId, env: &Env) -> Millis {
        if id == env.me { 0 } else { env.now() - self.answered_at.get(&id).unwrap_or(&env.local.started_at) }
    }

    /// How long it is since enough approvers had answered.
    fn approvers_silent_for(&self, env: &Env) -> Millis {
        let approvers = env.chain.charter().with_role(Role::Approver);
        let mut silences: Vec<_> = approvers.map(|id| self.silent_for(id, env)).collect();
        silences.sort_unstable();
        silences.get(ENOUGH_APPROVERS - 1).copied().unwrap_or(Millis::MAX)
    }

    /// To be called regularly. While the approvers are silent, it asks after every node, and not only its partners.
    pub fn tick(&self, env: &mut Env) {
        let ask_after_ms = span_ms(env) / 3;
        if self.approvers_silent_for(env) >= ask_after_ms {
            let due = Vec::from_iter(nodes(env).filter(|&id| self.silent_for(id, env) >= ask_after_ms));
            due.into_iter().for_each(|node| env.peers.probe(node));
        }
        self.judge(env);
    }

    fn judge(&self, env: &mut Env) {
        let span_ms = span_ms(env);
        let hears_most = |counts: &dyn Fn(&ProcessId) -> bool| {
            let heard = nodes(env).filter(counts).filter(|&id| self.silent_for(id, env) < span_ms).count();
            2 * heard > nodes(env).filter(counts).count()
        };
        // Without approvers, the map goes on calling a node dead after it has returned.
        let is_out = self.approvers_silent_for(env) >= span_ms
            && !hears_most(&|&node| node == env.me || !env.is_dead(node))
            && !hears_most(&|_| true);
        if std::mem::replace(&mut env.peers.is_out_of_touch, is_out) != is_out {
            env.peers.has_changed = true;
            match is_out {
                true => {
                    tracing::warn!("it hears neither the approvers nor most nodes, so it serves no router")
                }
                false => tracing::info!("it is in touch with the cluster again"),
            }
        }
    }
}

fn nodes(env: &Env) -> impl Iterator<Item = ProcessId> {
    env.chain.charter().with_role(Role::Node)
}

fn span_ms(env: &Env) -> Millis {
    serves_for_ms(env.chain.charter().members.len(), env.limits().dead_after_ms)
}

/// It leaves time to ping every member, however short `dead_after` is.
pub fn serves_for_ms(members: usize, dead_after_ms: Millis) -> Millis {
    let pinging_ms = members as Millis * 1_000 / PINGS.per_s;
    dead_after_ms.min(MOST_TOUCH_MS).max(LEAST_TOUCH_MS + 3 * pinging_ms)
}
