//! A copy waits for good for what another voter says that it has passed. Only operators can end that wait: they revoke a
//! node that lies, or vouch for a copy whose range has lost the entries along with a silent voter or a disk.
//!
//! What a copy is released from, a liar can take from the range. So a decision reaches no further than what its signers
//! saw. A new key ends no wait, since honest nodes get those too, and a vouch ends only those that had begun when it was drafted.

use std::collections::{BTreeMap, BTreeSet};

use countersign_raft::{Environment, Index, Position, Term};
use countersign_types::vouch::Ticket;
use countersign_types::{Millis, ProcessId, RangeId};

use super::{keeping, signers};
use crate::env::Env;
use crate::executor::Executor;
use crate::limits::{FRUITLESS_TERMS, OWING_MS};
use crate::replica::copy::Replica;
use crate::transfer::single_source;

pub struct Pardons {
    /// The node has read the command log to its end since it started. An emptied one first reads decisions of long ago.
    has_caught_up: bool,
    /// As of the last amendment, or of the start.
    vouched: BTreeMap<ProcessId, u64>,
}

impl Pardons {
    pub fn new(env: &Env) -> Self {
        Self { has_caught_up: false, vouched: env.chain.charter().vouched_starts.clone() }
    }

    pub fn tick(&mut self, env: &Env) {
        self.has_caught_up = self.has_caught_up || env.chain.is_fresh(env.clock);
    }

    /// The charter has been amended since the one with the number `earlier`.
    pub fn follow(&mut self, earlier: u32, owing: &mut Owing, executor: &mut Executor) {
        let before =
            std::mem::replace(&mut self.vouched, executor.env.chain.charter().vouched_starts.clone());
        let is_vouched = |node| self.vouched.get(&node).is_some_and(|it| before.get(&node) != Some(it));
        executor.call_all(|Replica { state, .. }, turn| {
            let env = turn.env;
            let members = state.latest().members().chain(state.shape().members()).map(|seat| seat.node);
            let nodes = members.chain(state.raft.creditors()).filter(|&node| node != env.me);
            let replaced =
                Vec::from_iter(nodes.filter(|&node| signers::is_revoked_since(earlier, node, env)));
            let mut given_up = BTreeSet::from_iter(
                replaced.iter().copied().filter(|&node| env.chain.charter().has_given_up(node)),
            );
            let vouched = owing.take_vouched(state.range(), env);
            // Its range has lost a quorum's disks, and a signature for any of those gives up the same writes.
            let is_written_off = state.raft.last_source().is_some()
                && state.latest().voters.iter().any(|seat| is_vouched(seat.node));
            if vouched.is_some() || (self.has_caught_up && (is_written_off || !given_up.is_empty())) {
                state.raft.pardon();
            }
            if vouched.is_some() {
                state.raft.waive();
                state.raft.give_up_tail(env);
            }
            given_up
                .extend(vouched.into_iter().flat_map(|it| it.silent).filter(|&node| is_silent(node, env)));
            given_up.into_iter().for_each(|node| state.raft.forgive(node, env, &mut turn.out.raft));
            // A copy that is recovering may wait for a log or a voter that a liar has made up.
            if !replaced.is_empty() {
                state.raft.ask_anew();
            }
        });
        keeping::follow_pardons(executor);
    }
}

fn is_silent(node: ProcessId, env: &Env) -> bool {
    env.is_out(node) && !env.hears(node)
}

/// The copies that owe entries which they cannot get or cannot keep, as of the last heartbeat. And for each that lacks
/// a debt at all, how far its range has got, and the term in which it got there.
#[derive(Default)]
pub struct Owing(BTreeMap<RangeId, Wait>, BTreeMap<RangeId, (Progress, Term)>);

/// A copy's commit index, and the latest entry that it lacks. Any term in which the others commit something moves that on.
type Progress = (Index, Position);

struct Wait {
    commit: Index,
    /// How long the node had been running when the copy got stuck.
    since_ms: Millis,
    /// The nodes that a vouch would give up, which have been silent all that time.
    silent: BTreeSet<ProcessId>,
}

impl Owing {
    pub fn add(&mut self, replica: &Replica, last: &Self, env: &Env) {
        let (raft, range) = (&replica.state.raft, replica.state.range());
        let mut is_stranded = false;
        if let Some(lacked) = raft.lacked().map(|(_, link)| link.at).max() {
            let progress = (raft.commit().index, lacked);
            let since = last.1.get(&range).filter(|it| it.0 == progress).map_or(raft.term(), |it| it.1);
            self.1.insert(range, (progress, since));
            is_stranded = raft.term().saturating_sub(since) >= FRUITLESS_TERMS;
        }
        // Any other may still get them from its leader, or in an image.
        if is_stranded || raft.is_yielding() || raft.cannot_take_best_log() {
            let (commit, leader) = (raft.commit().index, raft.known_leader().map(|seat| seat.node));
            // Applying its leader's entries brings it no nearer to a debt that only another copy claims.
            let has_gained = |earlier: &Wait| {
                earlier.commit != commit && raft.creditors().any(|node| Some(node) == leader)
            };
            let nodes = replica.state.latest().members().chain(replica.state.shape().members());
            let nodes = nodes.map(|seat| seat.node).chain(raft.creditors());
            let silent = BTreeSet::from_iter(nodes.filter(|&node| is_silent(node, env)));
            let since_ms = last
                .0
                .get(&range)
                .filter(|it| !has_gained(it) && silent.is_subset(&it.silent))
                .map_or(env.now() - env.local.started_at, |it| it.since_ms);
            self.0.insert(range, Wait { commit, since_ms, silent });
        }
    }

    /// A copy that still waits afterwards needs a new signature.
    fn take_vouched(&mut self, range: RangeId, env: &Env) -> Option<Wait> {
        let is_covered = env.local.permit.covers(self.0.get(&range)?.since_ms);
        if is_covered { self.0.remove(&range) } else { None }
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
