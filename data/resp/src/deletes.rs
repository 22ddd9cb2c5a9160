//! The unanswered requests that delete across tags.
//!
//! One may fail in one tag after it has succeeded in another, and is then sent again whole. So a later write to any
//! of its tags waits for its reply, and fails with it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

#[derive(Debug, Default)]
pub(crate) struct Deletes {
    /// The lanes of each, oldest request first.
    requests: VecDeque<Vec<u32>>,
    /// How many of them each lane has.
    counts: HashMap<u32, u32>,
}

impl Deletes {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.counts.capacity() * 3 * size_of::<u32>()
    }

    pub(crate) fn touch(&self, lane: u32) -> bool {
        self.counts.contains_key(&lane)
    }

    pub(crate) fn push(&mut self, mut lanes: Vec<u32>) {
        lanes.sort_unstable();
        lanes.dedup();
        lanes.shrink_to_fit();
        lanes.iter().for_each(|&lane| *self.counts.entry(lane).or_default() += 1);
        self.requests.push_back(lanes);
    }

    /// Takes the oldest, and returns its lanes in order.
    pub(crate) fn pop(&mut self) -> Vec<u32> {
        let lanes = self.requests.pop_front().expect("each is kept until it is answered");
        for &lane in &lanes {
            match self.counts.entry(lane) {
                Entry::Occupied(count) if *count.get() == 1 => _ = count.remove(),
                count => _ = count.and_modify(|count| *count -= 1),
            }
        }
        if self.is_empty() {
            *self = Self::default();
        }
        lanes
    }
}
