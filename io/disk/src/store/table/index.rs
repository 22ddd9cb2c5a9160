//! Says which part of a table may hold a key.

use serde::{Deserialize, Serialize};

use super::super::key::{compare, shared_bytes};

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
        let (shared, suffix) = key.split_at(shared_bytes(key, &self.prefix));
        if shared.len() < self.prefix.len() {
            return if *key < *self.prefix { 0 } else { self.places.len() - 1 };
        }
        let (mut low, mut high) = (0, self.places.len() - 1);
        while low < high {
            let middle = (low + high).div_ceil(2);
            let start =
                &self.suffixes[self.suffix_ends[middle - 1] as usize..self.suffix_ends[middle] as usize];
            if compare(start, suffix).is_le() { low = middle } else { high = middle - 1 }
        }
        low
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
