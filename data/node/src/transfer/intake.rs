//! Which images this node takes in: a few at a time, the most endangered range first.

use std::collections::BTreeSet;

use countersign_types::{Millis, RangeId};

use crate::limits::*;

#[derive(Default)]
pub struct Intake {
    /// By the number of other voters that work.
    waiting: BTreeSet<(usize, RangeId)>,
    rerank_at: Millis,
    /// The one that has waited longest for a piece comes first.
    running: Vec<RangeId>,
    /// Bytes that have come and have not been charged yet.
    pub received_bytes: u64,
}

impl Intake {
    pub fn add(&mut self, range: RangeId, healthy_voters: usize) {
        self.waiting.insert((healthy_voters, range));
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.waiting.is_empty()
    }

    /// The ranges that may pull. `healthy_voters` is `None` for one that no longer wants to.
    pub fn running(
        &mut self,
        now: Millis,
        healthy_voters: impl Fn(RangeId) -> Option<usize>,
    ) -> Vec<RangeId> {
        if now >= self.rerank_at {
            self.rerank_at = now + RERANK_MS;
            self.waiting =
                self.waiting.iter().filter_map(|&(_, range)| Some((healthy_voters(range)?, range))).collect();
        }
        self.running.retain(|&range| healthy_voters(range).is_some());
        while self.running.len() < CONCURRENT_IMAGES
            && let Some((_, range)) = self.waiting.pop_first()
        {
            if !self.running.contains(&range) {
                self.running.push(range);
            }
        }
        self.running.clone()
    }

    pub fn note_piece(&mut self, range: RangeId, bytes: usize) {
        self.received_bytes += bytes as u64;
        self.running.sort_by_key(|running| *running == range);
    }
}
