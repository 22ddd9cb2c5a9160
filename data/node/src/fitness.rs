//! Which copies could not take over at once from one that failed, as far as this node can tell.
//!
//! A follower that has just been paused or cut off does not know what it lacks, so its leader speaks for it.

use std::collections::HashMap;

use countersign_raft::Index;
use countersign_types::RangeId;
use countersign_types::wire::health::{MAX_COPIES_LISTED, NodeStats};

use crate::env::Env;
use crate::replica::copy::Replica;

/// One heartbeat's look at all copies.
#[derive(Default)]
pub struct Survey {
    /// What each copy had committed. One that was not ready, or was pulling, has none.
    commits: HashMap<RangeId, Index, foldhash::fast::FixedState>,
}

impl Survey {
    /// A follower is behind if it lacks an entry that was committed by the `last` heartbeat. That is a time, which
    /// means the same whatever the size and rate of the entries. A copy that is new since then must lack none.
    pub fn add(&mut self, replica: &Replica, last: &Self, env: &Env, stats: &mut NodeStats) {
        let (raft, range) = (&replica.state.raft, replica.state.range());
        let mut list_behind = |node| {
            if stats.behind.len() < MAX_COPIES_LISTED {
                stats.behind.push((range, node));
            }
        };
        if !replica.state.shape().has_voter(env.me) {
            return;
        }
        let due = last.commits.get(&range).copied().unwrap_or(raft.commit().index);
        if raft.is_ready() && !replica.is_pulling() {
            self.commits.insert(range, raft.commit().index);
        }
        // A copy acknowledges entries before it works them out, but can answer for no later one until it has.
        let is_slow = replica.state.applied() < due;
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
        } else if stats.unready.len() < MAX_COPIES_LISTED {
            stats.unready.push(range);
        }
    }
}
