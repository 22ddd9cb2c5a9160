//! A copy waits for good for what another voter says that it has passed. Only operators can end that wait: they revoke a
//! node that lies, or vouch for a copy whose range has lost the entries along with a silent voter or a disk.

use std::collections::BTreeMap;

use countersign_raft::{Environment, Index};
use countersign_types::vouch::Ticket;
use countersign_types::{Millis, ProcessId, RangeId};

use super::signers;
use crate::env::Env;
use crate::executor::Executor;
use crate::limits::OWING_MS;
use crate::replica::copy::Replica;
use crate::transfer::single_source;

pub struct Pardons {
    /// What operators had vouched for, as of the last amendment.
    vouched: BTreeMap<ProcessId, u64>,
    /// The node has read the command log to its end since it started. An emptied one first reads decisions of long ago.
    has_caught_up: bool,
}

impl Pardons {
    pub fn new(env: &Env) -> Self {
        Self { vouched: env.chain.charter().vouched_starts.clone(), has_caught_up: false }
    }

    pub fn tick(&mut self, env: &Env) {
        self.has_caught_up = self.has_caught_up || env.chain.is_fresh(env.clock);
    }

    /// The charter has been amended since the one with the number `earlier`.
    pub fn follow(&mut self, earlier: u32, executor: &mut Executor) {
        let before = std::mem::replace(&mut self.vouched, Self::new(&executor.env).vouched);
        let is_vouched =
            |node: &ProcessId| self.vouched.get(node).is_some_and(|it| before.get(node) != Some(it));
        executor.call_all(|Replica { state, .. }, turn| {
            let env = turn.env;
            let members = state.latest().members().chain(state.shape().members()).map(|seat| seat.node);
            let nodes = Vec::from_iter(members.chain(state.raft.creditors()).filter(|&node| node != env.me));
            let has_vouched = nodes.iter().chain([&env.me]).any(is_vouched);
            let has_revoked = nodes.iter().any(|&node| signers::is_revoked_since(earlier, node, env));
            if self.has_caught_up && (has_vouched || has_revoked) {
                state.raft.pardon();
            }
            for node in nodes {
                let is_revoked = signers::is_revoked_since(earlier, node, env);
                if is_revoked || (has_vouched && env.is_out(node) && !env.hears(node)) {
                    state.raft.forgive(node, env, &mut turn.out.raft);
                }
                // A copy that is recovering may wait for a log or a voter that a liar has made up.
                if is_revoked {
                    state.raft.ask_anew();
                }
            }
        });
    }
}

/// The copies that owe entries which they cannot get or cannot keep, as of the last heartbeat.
#[derive(Default)]
pub struct Owing(BTreeMap<RangeId, Wait>);

#[derive(Clone, Copy)]
struct Wait {
    commit: Index,
    /// How long the node had been running when the copy got stuck.
    since_ms: Millis,
}

impl Owing {
    pub fn add(&mut self, replica: &Replica, last: &Self, env: &Env) {
        let (raft, range) = (&replica.state.raft, replica.state.range());
        // Any other may still get them from its leader, or in an image.
        if raft.is_yielding() || raft.cannot_take_best_log() {
            let (commit, leader) = (raft.commit().index, raft.known_leader().map(|seat| seat.node));
            // Applying its leader's entries brings it no nearer to a debt that only another copy claims.
            let has_gained = |earlier: &Wait| {
                earlier.commit != commit && raft.creditors().any(|node| Some(node) == leader)
            };
            let since_ms = last
                .0
                .get(&range)
                .filter(|it| !has_gained(it))
                .map_or(env.now() - env.local.started_at, |it| it.since_ms);
            self.0.insert(range, Wait { commit, since_ms });
        }
    }

    pub fn ranges(&self) -> impl Iterator<Item = RangeId> {
        self.0.keys().copied()
    }

    /// What operators sign for those that have waited for long, and how many they are.
    pub fn ticket(&self, env: &Env) -> Option<(Ticket, u32)> {
        let is_long = |since_ms: &Millis| env.now() - env.local.started_at - since_ms >= OWING_MS;
        single_source::ticket(self.0.values().map(|it| it.since_ms).filter(is_long), env)
    }
}
