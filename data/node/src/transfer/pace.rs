//! A leader slows its writers while a copy that has taken an image cannot catch up with them.

use countersign_raft::{Environment, Index};
use countersign_types::{Millis, ProcessId};

use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

pub struct Pace {
    node: ProcessId,
    began_at: Millis,
    replayed: Index,
    moved_at: Millis,
    /// Writers get one entry for every two that the copy replays, so the gap closes however fast they are.
    allowed_through: Index,
}

impl Pace {
    /// The copy on `node` has replayed the log through `replayed`, or with `None` has caught up. Returns whether it
    /// has come further.
    pub fn note(
        pace: &mut Option<Self>,
        copy: &State,
        node: ProcessId,
        replayed: Option<Index>,
        env: &Env,
    ) -> bool {
        let (now, last) = (env.now(), copy.raft.log().last().index);
        pace.take_if(|it| if it.node == node { replayed.is_none() } else { now - it.moved_at >= PACE_MS });
        let Some(replayed) = replayed else { return false };
        let new = Self { node, began_at: now, replayed, moved_at: now, allowed_through: last };
        let pace = pace.get_or_insert(new);
        if now - pace.began_at < PACE_AFTER_MS {
            pace.allowed_through = last;
        }
        let has_moved = pace.node == node && replayed > pace.replayed;
        if has_moved {
            pace.allowed_through = pace.allowed_through.saturating_add((replayed - pace.replayed) / 2);
            (pace.replayed, pace.moved_at) = (replayed, now);
        }
        has_moved
    }

    /// Whether a write must wait for now. None waits for longer than [`PACE_PERIOD_MS`].
    pub fn holds_writes(&self, copy: &State, env: &Env) -> bool {
        let now = env.now();
        copy.raft.log().last().index >= self.allowed_through
            && (self.began_at + PACE_AFTER_MS..self.moved_at + PACE_MS).contains(&now)
            && now % PACE_PERIOD_MS >= UNPACED_MS
            && !copy.raft.follower_keeps_up(self.node)
    }
}
