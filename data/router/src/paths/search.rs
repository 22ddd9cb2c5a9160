//! Ranges whose leader is not known, and the requests that wait for them.
//!
//! If every waiting request retried by itself, an election on a hot range would meet hundreds of
//! thousands of retries a second. Instead the requests take turns, one each tick, and the first reply
//! frees them all. Taking turns also means that no single request can hold up the rest.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::RangeId;

use crate::limits::{EAGER_TICKS, SLOW_SEARCH_TICKS};

#[derive(Default)]
struct Search {
    ticks: u32,
    /// A voter has said that it waits for a proof of its disk.
    is_unproved: bool,
    parked: VecDeque<u64>,
}

#[derive(Default)]
pub struct Searches(BTreeMap<RangeId, Search>);

impl Searches {
    #[inline]
    pub fn covers(&self, range: RangeId) -> bool {
        self.0.contains_key(&range)
    }

    pub fn park(&mut self, range: RangeId, number: u64) {
        self.0.entry(range).or_default().parked.push_back(number);
    }

    pub fn note_unproved(&mut self, range: RangeId) {
        self.0.entry(range).or_default().is_unproved = true;
    }

    pub fn is_unproved(&self, range: RangeId) -> bool {
        self.0.get(&range).is_some_and(|search| search.is_unproved)
    }

    /// Ends the search, and returns its requests. Some may have been settled since they were parked.
    pub fn end(&mut self, range: RangeId) -> Option<VecDeque<u64>> {
        self.0.remove(&range).map(|search| search.parked)
    }

    /// The requests whose turn it is. A search that has run out of requests ends.
    pub fn tick(&mut self, mut is_parked: impl FnMut(u64) -> bool) -> Vec<(RangeId, u64)> {
        let mut scouts = Vec::new();
        self.0.retain(|&range, search| {
            search.ticks = search.ticks.wrapping_add(1);
            if search.ticks > EAGER_TICKS && !search.ticks.is_multiple_of(SLOW_SEARCH_TICKS) {
                return true;
            }
            let scout = std::iter::from_fn(|| search.parked.pop_front()).find(|&number| is_parked(number));
            scouts.extend(scout.map(|number| (range, number)));
            scout.is_some()
        });
        scouts
    }
}
