//! Which copies could not take over at once from one that failed, as far as this node can tell.
//!
//! A follower that has just been paused or cut off does not know what it lacks, so its leader speaks for it.

use std::collections::HashMap;

use countersign_raft::{Environment, Index};
use countersign_types::order::Task;
use countersign_types::wire::health::{HEARTBEAT_MS, MAX_COPIES_LISTED, NodeStats};
use countersign_types::{Millis, ProcessId, RangeId};

use crate::env::Env;
use crate::limits::FETCHED_ENTRIES;
use crate::replica::copy::Replica;

/// Load, a handover or a step of a move can keep a copy behind for this long with nothing wrong.
const PASSING_MS: Millis = 3_000;
/// For this long after one of a range's nodes was silent, any lag may be what is left of that fault.
const AFTERMATH_MS: Millis = 10_000;

/// One heartbeat's look at all copies.
#[derive(Default)]
pub struct Survey {
    at: Millis,
    /// Since when this node has been healthy, and has sent its heartbeats on time.
    steady_since: Millis,
    /// A copy that was not ready, or was pulling, has none.
    marks: HashMap<RangeId, Mark, foldhash::fast::FixedState>,
    just_behind: Vec<(RangeId, ProcessId)>,
    /// Whether all of this node's own copies were ready, and had no more than a passing lag.
    pub has_caught_up: bool,
}

#[derive(Clone, Copy)]
struct Mark {
    commit: Index,
    applied: Index,
    /// Since when some voter of the range has been behind at every heartbeat.
    behind_since: Option<Millis>,
}

impl Survey {
    pub fn next(&self, env: &Env) -> Self {
        let at = env.now();
        let is_steady = env.is_healthy() && at - self.at < 2 * HEARTBEAT_MS;
        let marks = HashMap::with_capacity_and_hasher(self.marks.len(), Default::default());
        Self { at, steady_since: if is_steady { self.steady_since } else { at }, marks, ..Self::default() }
    }

    /// A follower is behind if it lacks an entry that was committed by the `last` heartbeat. That is a time, which
    /// means the same whatever the size and rate of the entries. A copy that is new since then must lack none.
    pub fn add(&mut self, replica: &Replica, last: &Self, env: &Env, stats: &mut NodeStats) {
        let (raft, range) = (&replica.state.raft, replica.state.range());
        if !replica.state.shape().has_voter(env.me) {
            return;
        }
        // The map may show the child of a split before the next heartbeat does.
        let child = env.chain.map().order(range).and_then(|order| match order.task {
            Task::Split { child, .. } => Some(child),
            _ => None,
        });
        let ranges = || [range].into_iter().chain(child);
        let copies_on = |node| ranges().map(move |range| (range, node));
        let is_stuck = replica.is_pulling() || raft.is_contradicted();
        // The node exits at any read of a bad sector, whichever range it is in.
        if env.local.isolation.has_bad_sector || (raft.is_ready() && is_stuck) {
            stats.behind.extend(copies_on(env.me));
        }
        if !raft.is_ready() || replica.is_pulling() {
            return stats.unready.extend(ranges().filter(|_| !raft.is_ready()));
        }
        let mark = Mark { commit: raft.commit().index, applied: replica.state.applied(), behind_since: None };
        let before = last.marks.get(&range).copied().unwrap_or(mark);
        // A copy acknowledges entries before it works them out, but can answer for no later one until it has. So it is
        // also behind if it has more left than it has done since the last heartbeat, as after a pause.
        let done = mark.applied.saturating_sub(before.applied).max(FETCHED_ENTRIES as Index);
        // A split that it has yet to apply may bring a child that must recover first.
        let is_slow =
            mark.applied < before.commit || mark.applied + done < mark.commit || !replica.state.is_settled();
        let is_behind = |&node: &ProcessId| match (node == env.me, raft.serves()) {
            // Without a leader, no one knows what the copies lack.
            (true, serves) => is_slow || !(serves || raft.following(env).is_some()),
            (false, serves) => serves && !raft.follower_holds(node, before.commit),
        };
        let voters = || replica.state.latest().voters.iter().map(|seat| seat.node);
        let behind_since = voters().find(is_behind).map(|_| before.behind_since.unwrap_or(self.at));
        if let Some(since) = behind_since {
            let steady_ms = |node| {
                if node == env.me { self.at - self.steady_since } else { env.peers.steady_for(node, self.at) }
            };
            let is_passing =
                self.at - since < PASSING_MS && voters().all(|node| steady_ms(node) >= AFTERMATH_MS);
            let list = if is_passing { &mut self.just_behind } else { &mut stats.behind };
            list.extend(voters().filter(is_behind).flat_map(copies_on));
        }
        self.marks.insert(range, Mark { behind_since, ..mark });
    }

    pub fn finish(&mut self, me: ProcessId, stats: &mut NodeStats) {
        self.has_caught_up = stats.unready.is_empty() && stats.behind.iter().all(|&(_, node)| node != me);
        stats.unready.truncate(MAX_COPIES_LISTED);
        stats.behind.truncate(MAX_COPIES_LISTED);
        self.just_behind.truncate(MAX_COPIES_LISTED - stats.behind.len());
        stats.just_behind = self.just_behind.len() as u32;
        stats.behind.append(&mut self.just_behind);
    }
}
