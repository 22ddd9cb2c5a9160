//! The heads that a batch may name, and the height at which things last changed.

use std::collections::VecDeque;

use countersign_types::{Hash, Height, Millis, ProcessId};
use serde::{Deserialize, Serialize};

use crate::bounds::{HEAD_LIFETIME_MS, MAX_RECENT_HEADS};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The heads before the map's own, oldest first, each with the time of the block that followed it.
    heads: VecDeque<(Hash, Millis)>,
    /// The last block with a death, a revival or an amendment.
    pub layout_changed_at: Height,
    pub amended_at: Height,
    /// Each death and revival since the oldest of those heads, with its block.
    liveness_changes: VecDeque<(Height, ProcessId)>,
    /// The last block that changed the layout or any range.
    pub changed_at: Height,
}

impl History {
    pub fn begin_block(&mut self, height: Height, time_ms: Millis, parent: Hash) {
        self.heads.push_back((parent, time_ms));
        while self.heads.len() > MAX_RECENT_HEADS
            || self.heads.front().is_some_and(|head| time_ms - head.1 > HEAD_LIFETIME_MS)
        {
            self.heads.pop_front();
        }
        let oldest = height - self.heads.len() as Height;
        self.liveness_changes.retain(|&(height, _)| height > oldest);
    }

    pub fn head_count(&self) -> usize {
        self.heads.len()
    }

    /// The head that lies this many blocks below the map's, and when it ceased to be the newest.
    pub fn head(&self, depth: usize) -> Option<(Hash, Millis)> {
        self.heads.iter().rev().nth(depth.checked_sub(1)?).copied()
    }

    /// Whether a block with this time may still hold an entry that names the head at this depth.
    pub fn is_recent(&self, depth: usize, time_ms: Millis) -> bool {
        let is_alive = |(_, until_ms): (Hash, Millis)| time_ms.saturating_sub(until_ms) <= HEAD_LIFETIME_MS;
        depth == 0 || self.head(depth).is_some_and(is_alive)
    }

    pub fn note_death_or_revival(&mut self, height: Height, node: ProcessId) {
        self.liveness_changes.push_back((height, node));
    }

    /// Whether the node is dead now and was alive at one of the recent heads, or the reverse.
    pub fn has_flipped(&self, node: ProcessId, since: Height) -> bool {
        self.liveness_changes.iter().filter(|&&(at, changed)| at > since && changed == node).count() % 2 == 1
    }
}
