//! A leader slows its writers while they outrun a copy that takes an image, or that replays the log after one.

use countersign_raft::{Environment, Index};
use countersign_types::wire::image::Hold;
use countersign_types::{Millis, ProcessId};

use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

pub struct Pace {
    node: ProcessId,
    began_at: Millis,
    /// How much of its image the copy has pulled, until it begins to replay.
    pulled_bytes: Option<u64>,
    replayed: Index,
    moved_at: Millis,
    /// Writers get one entry for every two that the copy replays, so the gap closes however fast they are.
    allowed_through: Index,
}

impl Pace {
    /// The copy on `node` still waits for an image, which this voter may be hashing.
    ///
    /// It will have to replay all that is written meanwhile. So writers get as many bytes as a range would keep for an
    /// absent voter, and the time and the space that a repair takes depend on the range's size and not on their rate.
    pub fn note_image(
        pace: &mut Option<Self>,
        copy: &State,
        (node, hold): (ProcessId, Hold),
        is_hashing: bool,
        env: &Env,
    ) {
        let (now, log, Some(at)) = (env.now(), copy.raft.log(), hold.at) else { return };
        pace.take_if(|it| now - it.moved_at >= PACE_MS);
        let (pulled_bytes, allowed_through) = (Some(hold.pulled_bytes), Index::MAX);
        let new = Self { node, began_at: now, pulled_bytes, replayed: at, moved_at: now, allowed_through };
        let pace = pace.get_or_insert(new);
        if pace.node != node || !pace.pulled_bytes.is_some_and(|it| is_hashing || it < hold.pulled_bytes) {
            return;
        }
        (pace.pulled_bytes, pace.moved_at) = (pulled_bytes, now);
        if let Some(entry_bytes) = (log.weight() as u64).checked_div(log.last().index - log.base().index) {
            let bytes = MISSED_RANGE_SIZES.saturating_mul(env.limits().range_bytes).max(MISSED_LEAST_BYTES);
            pace.allowed_through = at.saturating_add(bytes / entry_bytes.max(1));
        }
    }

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
        pace.take_if(|it| it.pulled_bytes.is_some());
        let new =
            Self { node, began_at: now, pulled_bytes: None, replayed, moved_at: now, allowed_through: last };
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
