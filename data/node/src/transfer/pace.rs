//! A leader slows its writers while they outrun a copy that takes an image, or that replays the log after one.

use countersign_raft::{Environment, Index};
use countersign_types::wire::image::Hold;
use countersign_types::{Millis, ProcessId};

use super::catch_up;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

/// A copy that takes longer than this for half a slice is too slow to wait for, and writers keep their unpaced time.
const STRIDE_MS: Millis = 1000;

#[derive(Default)]
pub struct Pace {
    node: ProcessId,
    began_at: Millis,
    /// How much of its image the copy has pulled, until it begins to replay.
    pulled_bytes: Option<u64>,
    replayed: Index,
    moved_at: Millis,
    /// Writers get one entry for every two that the copy replays, so the gap closes however fast they are.
    allowed_through: Index,
    /// Where its replay last came half a slice further, and until when writers therefore get nothing besides.
    stride: (Index, Millis),
}

/// How many entries of the log's mean size make up these bytes, unless it is empty.
fn entries(copy: &State, bytes: u64) -> Option<u64> {
    let log = copy.raft.log();
    Some(bytes / (log.weight() as u64).checked_div(log.last().index - log.base().index)?.max(1))
}

fn half_a_slice(copy: &State, env: &Env) -> u64 {
    entries(copy, catch_up::slice_bytes(true, env) as u64 / 2).unwrap_or(0)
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
        let (now, pulled_bytes, Some(at)) = (env.now(), Some(hold.pulled_bytes), hold.at) else { return };
        pace.take_if(|it| now - it.moved_at >= PACE_MS);
        let pace = pace.get_or_insert(Self { pulled_bytes, ..Self::new(node, at, Index::MAX, now) });
        if pace.node == node && pace.pulled_bytes.is_some_and(|it| is_hashing || it < hold.pulled_bytes) {
            let bytes = MISSED_RANGE_SIZES.saturating_mul(env.limits().range_bytes).max(MISSED_LEAST_BYTES);
            (pace.pulled_bytes, pace.moved_at) = (pulled_bytes, now);
            pace.allowed_through =
                entries(copy, bytes).map_or(pace.allowed_through, |it| at.saturating_add(it));
        }
    }

    fn new(node: ProcessId, replayed: Index, allowed_through: Index, now: Millis) -> Self {
        Self {
            node,
            began_at: now,
            replayed,
            moved_at: now,
            allowed_through,
            stride: (replayed, 0),
            ..Self::default()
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
        let Some(replayed) = replayed.map(|index| index.min(last)) else { return false };
        pace.take_if(|it| it.pulled_bytes.is_some());
        let pace = pace.get_or_insert(Self::new(node, replayed, last, now));
        let has_moved = pace.node == node && replayed > pace.replayed;
        if has_moved {
            pace.allowed_through = pace.allowed_through.max(last) + (replayed - pace.replayed) / 2;
            (pace.replayed, pace.moved_at) = (replayed, now);
            if replayed - pace.stride.0 > half_a_slice(copy, env) {
                pace.stride = (replayed, now + STRIDE_MS);
            }
        }
        has_moved
    }

    /// Whether a write must wait for now.
    pub fn holds_writes(&self, copy: &State, env: &Env) -> bool {
        let now = env.now();
        copy.raft.log().last().index >= self.allowed_through
            && (self.began_at + PACE_AFTER_MS..self.moved_at + PACE_MS).contains(&now)
            && (now < self.stride.1 || now % PACE_PERIOD_MS >= UNPACED_MS)
            && !(copy.raft.follower_keeps_up(self.node)
                && copy
                    .raft
                    .follower_holds(self.node, copy.applied().saturating_sub(half_a_slice(copy, env))))
    }
}
