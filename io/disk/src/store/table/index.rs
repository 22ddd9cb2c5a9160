//! Says which part of a table may hold a key.

use countersign_types::prefetch;
use serde::{Deserialize, Serialize};

use super::super::key::{compare, shared_bytes};

/// A search of many parts fetches this many starts at once.
const FETCHED_STARTS: usize = 16;

/// Parts in key order, each with its place in the file. It is searched as it is stored, in a few dense arrays.
#[derive(Default, Serialize, Deserialize)]
pub struct Index<Place> {
    /// What all the parts' starts begin with.
    prefix: Vec<u8>,
    /// The rest of each start, end to end.
    suffixes: Vec<u8>,
    suffix_ends: Vec<u32>,
    pub places: Vec<Place>,
}

impl<Place: Clone> Index<Place> {
    /// Each part holds the keys from its start up to the next part's. The first also takes all lower keys.
    pub fn new(parts: &[(Vec<u8>, Place)]) -> Self {
        let starts = &parts[1..];
        let prefix = match starts.first().zip(starts.last()) {
            Some(((first, _), (last, _))) => first[..shared_bytes(first, last)].to_vec(),
            None => Vec::new(),
        };
        let (mut suffixes, mut suffix_ends) = (Vec::new(), vec![0]);
        for (start, _) in starts {
            suffixes.extend_from_slice(&start[prefix.len()..]);
            suffix_ends.push(suffixes.len() as u32);
        }
        Self { prefix, suffixes, suffix_ends, places: parts.iter().map(|(_, place)| place.clone()).collect() }
    }

    /// The number of the part where a key belongs.
    pub fn find(&self, key: &[u8]) -> usize {
        self.search(key, |_, _| {})
    }

    /// The same for an index that the processor's caches seldom hold. Each step of a search would wait for memory twice.
    /// So this fetches together the starts that the first four steps may need, and then all that are left.
    pub fn find_cold(&self, key: &[u8]) -> usize {
        let (ends, mut steps) = (&self.suffix_ends, 0);
        let spread = (1..FETCHED_STARTS).map(|at| ends[(at * ends.len() / FETCHED_STARTS).saturating_sub(1)]);
        std::hint::black_box(
            spread.filter_map(|at| self.suffixes.get(at as usize)).fold(0, |all, byte| all | byte),
        );
        self.search(key, |low, high| {
            if steps == FETCHED_STARTS.ilog2() {
                prefetch::value(&self.places[low..=high]);
                prefetch::value(&self.suffixes[ends[low] as usize..ends[high] as usize]);
            }
            steps += 1;
        })
    }

    #[inline]
    fn search(&self, key: &[u8], mut before_step: impl FnMut(usize, usize)) -> usize {
        let (shared, suffix) = key.split_at(shared_bytes(key, &self.prefix));
        if shared.len() < self.prefix.len() {
            return if *key < *self.prefix { 0 } else { self.places.len() - 1 };
        }
        let (mut low, mut high) = (0, self.places.len() - 1);
        while low < high {
            before_step(low, high);
            let middle = (low + high).div_ceil(2);
            let start =
                &self.suffixes[self.suffix_ends[middle - 1] as usize..self.suffix_ends[middle] as usize];
            if compare(start, suffix).is_le() { low = middle } else { high = middle - 1 }
        }
        low
    }

    pub fn is_sorted(&self) -> bool {
        self.suffix_ends.windows(2).map(|ends| &self.suffixes[ends[0] as usize..ends[1] as usize]).is_sorted()
    }

    pub fn memory_bytes(&self) -> usize {
        self.prefix.len() + self.suffixes.len() + size_of_val(&*self.suffix_ends) + size_of_val(&*self.places)
    }
}

/// Up to a few hundred blocks of rows, which have an index and a filter of their own. These are offsets.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Section {
    pub rows_end: u32,
    pub index_at: u32,
    pub filter_at: u32,
    pub filter_end: u32,
}
