//! What a copy remembers of having had no room on its disk to catch up.

use std::ops::RangeInclusive;

use countersign_raft::Index;
use countersign_types::Millis;

use crate::gauge::Gauge;
use crate::range::state::State;

/// A copy that has found an image no smaller than itself asks again after this many times as long as that took, for
/// each of its node's copies, and within these bounds. The voters read the whole range each time.
pub const REST_PER_WEIGHING: Millis = 2;
pub const SMALLER_AGAIN_MS: RangeInclusive<Millis> = 2_000..=300_000;

/// An image waits this long for room before it is given up. Rows take less in a table than they count for before.
pub const FULL_PAUSE_MS: Millis = 10_000;

pub struct Sidelined {
    /// The copy has caught up in some other way once it has committed more than this.
    pub commit: Index,
    /// When it last began to ask, and when it may again.
    pub asked_at: Millis,
    pub ask_at: Millis,
    /// Whether it holds more than the image that it is about to take.
    pub gauge: Option<Gauge>,
}

impl Sidelined {
    /// Whether the image that it is about to take is only for want of space: it is the smaller, or the copy is sound
    /// and has stood still since its disk was full.
    pub fn explains(&self, copy: &State) -> bool {
        self.gauge.as_ref().is_some_and(|gauge| gauge.has_enough() == Some(true))
            || (copy.is_whole() && copy.raft.commit().index == self.commit)
    }
}
