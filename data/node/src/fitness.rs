//! Which copies could not take over at once from one that failed, as far as this node can tell.
//!
//! A follower that has just been paused or cut off does not know what it lacks, so its leader speaks for it.

use std::collections::HashMap;

use countersign_raft::Index;
use countersign_types::RangeId;
use countersign_types::order::Task;
use countersign_types::wire::health::{MAX_COPIES_LISTED, NodeStats};

use crate::env::Env;
use crate::limits::FETCHED_ENTRIES;
use crate::replica::copy::Replica;

/// One heartbeat's look at all copies.
#[derive(Default)]
pub struct Survey {
    /// What each copy had committed and applied, unless it was not ready or was pulling.
    marks: HashMap<RangeId, (Index, Index), foldhash::fast::FixedState>,
}

impl Survey {
    /// A follower is behind if it lacks an entry that was committed by the `last` heartbeat. That is a time, which
    /// means the same whatever the size and rate of the entries. A copy that is new since then must lack none.
    pub fn add(&mut self, replica: &Replica, last: &Self, env: &Env, stats: &mut NodeStats) {
        let (raft, range) = (&replica.state.raft, replica.state.range());
        // The map may show the child of a split before the next heartbeat does.
        let child = env.chain.map().order(range).and_then(|order| match order.task {
            Task::Split { child, .. } => Some(child),
            _ => None,
        });
        let mut list_behind = |node| {
            let room = MAX_COPIES_LISTED - stats.behind.len();
            stats.behind.extend([range].into_iter().chain(child).map(|range| (range, node)).take(room));
        };
        if !replica.state.shape().has_voter(env.me) {
            return;
        }
        // The node exits at any read of that sector, whichever range it is in.
        if env.local.isolation.has_bad_sector {
            list_behind(env.me);
        }
        let mark @ (commit, applied) = (raft.commit().index, replica.state.applied());
        let (due, applied_before) = last.marks.get(&range).copied().unwrap_or(mark);
        if raft.is_ready() && !replica.is_pulling() {
            self.marks.insert(range, mark);
        }
        // A copy acknowledges entries before it works them out, but can answer for no later one until it has. So it is
        // also behind if it has more left than it has done since the last heartbeat, as after a pause.
        let done = applied.saturating_sub(applied_before).max(FETCHED_ENTRIES as Index);
        // A split that it has yet to apply may bring a child that must recover first.
        let is_slow = applied < due || applied + done < commit || !replica.state.is_settled();
        let is_slow = is_slow || raft.is_contradicted();
        if raft.serves() {
            let voters = replica.state.latest().voters.iter().map(|seat| seat.node);
            voters
                .filter(|&node| if node == env.me { is_slow } else { !raft.follower_holds(node, due) })
                .for_each(list_behind);
        } else if raft.is_ready() {
            // Without a leader, no one knows what the copies lack.
            if is_slow || replica.is_pulling() || raft.following(env).is_none() {
                list_behind(env.me);
            }
        } else {
            let room = MAX_COPIES_LISTED - stats.unready.len();
            stats.unready.extend([range].into_iter().chain(child).take(room));
        }
    }
}
