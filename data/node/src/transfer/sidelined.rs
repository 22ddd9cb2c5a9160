//! What a copy remembers of having had no room on its disk to catch up.

use std::ops::RangeInclusive;

use countersign_raft::Environment;
use countersign_types::Millis;

use crate::env::Env;
use crate::gauge::Gauge;
use crate::range::state::State;

/// A copy that has found an image no smaller than itself asks again after this many times as long as that took, for
/// each of its node's copies, and within these bounds. The voters read the whole range each time.
pub const REST_PER_WEIGHING: Millis = 2;
pub const SMALLER_AGAIN_MS: RangeInclusive<Millis> = 2_000..=300_000;

/// An image waits this long for room before it is given up. Rows take less in a table than they count for before.
pub const FULL_PAUSE_MS: Millis = 10_000;

/// Time enough for the copies of a node that has found room to begin their images.
const LATELY_FULL_MS: Millis = 300_000;

pub struct Sidelined {
    /// When it last began to ask, and when it may again.
    pub asked_at: Millis,
    pub ask_at: Millis,
    /// Whether it holds more than the image that it is about to take.
    pub gauge: Option<Gauge>,
}

/// Whether the image that the copy is about to take is only for want of space: it is the smaller, or the copy is sound
/// and its node has lately been full. Such a copy may have caught up in part, or been split off one that has.
pub fn explains(sidelined: Option<&Sidelined>, copy: &State, env: &Env) -> bool {
    let gauge = sidelined.and_then(|it| it.gauge.as_ref());
    let was_full = env.local.disk_full_at.is_some_and(|at| env.now() - at < LATELY_FULL_MS);
    let is_smaller = gauge.is_some_and(|gauge| gauge.has_enough() == Some(true));
    copy.owns_keys() && (is_smaller || (copy.is_whole() && was_full))
}
