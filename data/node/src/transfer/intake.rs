//! Which images and missed entries this node takes in: a few at a time, the most endangered range first.

use std::collections::BTreeSet;

use countersign_types::{Millis, RangeId};

use crate::limits::*;

/// Entries wait neither for images nor for the rate of repair, since a range may need them to commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Entries,
    Images,
}

#[derive(Default)]
pub struct Intake {
    lanes: [Queue; 2],
    /// Bytes of images that have come and have not been charged yet.
    pub received_bytes: u64,
}

#[derive(Default)]
struct Queue {
    /// By the number of other voters that work.
    waiting: BTreeSet<(usize, RangeId)>,
    rerank_at: Millis,
    /// The one that has waited longest for a piece comes first.
    running: Vec<RangeId>,
}

impl Intake {
    pub fn add(&mut self, lane: Lane, range: RangeId, healthy_voters: usize) {
        let other = &mut self.lanes[1 - lane as usize];
        other.waiting.retain(|&(_, it)| it != range);
        other.running.retain(|&it| it != range);
        self.lanes[lane as usize].waiting.insert((healthy_voters, range));
    }

    /// The ranges that may pull. `healthy_voters` is `None` for one that no longer wants to.
    pub fn running(
        &mut self,
        lane: Lane,
        now: Millis,
        healthy_voters: impl Fn(RangeId) -> Option<usize>,
    ) -> Vec<RangeId> {
        let Queue { waiting, rerank_at, running } = &mut self.lanes[lane as usize];
        if now >= *rerank_at {
            *rerank_at = now + RERANK_MS;
            *waiting =
                waiting.iter().filter_map(|&(_, range)| Some((healthy_voters(range)?, range))).collect();
        }
        running.retain(|&range| healthy_voters(range).is_some());
        while running.len() < CONCURRENT_IMAGES
            && let Some((_, range)) = waiting.pop_first()
        {
            running.extend((!running.contains(&range)).then_some(range));
        }
        running.clone()
    }

    pub fn note_piece(&mut self, range: RangeId, bytes: usize) {
        self.received_bytes += bytes as u64;
        self.lanes[Lane::Images as usize].running.sort_by_key(|running| *running == range);
    }
}
