//! Finds a key's range.

use std::cmp::Ordering;

use countersign_types::RangeId;

use super::range::Range;

const PREFIX_BYTES: usize = 20;

/// The start of a range's first key, padded with zeros. Most comparisons end here, inside one dense array.
type Prefix = [u8; PREFIX_BYTES];

/// The existing ranges, in the order of their keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct Routes(Vec<(Prefix, RangeId)>);

fn prefix(key: &[u8]) -> Prefix {
    let mut prefix = [0; PREFIX_BYTES];
    let length = key.len().min(PREFIX_BYTES);
    prefix[..length].copy_from_slice(&key[..length]);
    prefix
}

/// Compares like the bytes, without a call to `memcmp`.
fn words(prefix: &Prefix) -> (u128, u32) {
    let [high @ .., a, b, c, d] = *prefix;
    (u128::from_be_bytes(high), u32::from_be_bytes([a, b, c, d]))
}

fn start(ranges: &[Range], id: RangeId) -> &[u8] {
    &ranges[id.0 as usize].start
}

impl Routes {
    pub fn new(ranges: &[Range]) -> Self {
        let existing = (0..).map(RangeId).zip(ranges).filter(|(_, range)| range.exists());
        let mut routes = Vec::with_capacity(ranges.len());
        routes.extend(existing.map(|(id, range)| (prefix(&range.start), id)));
        routes.sort_unstable_by_key(|&(prefix, id)| (words(&prefix), start(ranges, id)));
        Self(routes)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = RangeId> {
        self.0.iter().map(|&(_, id)| id)
    }

    pub fn get(&self, position: usize) -> Option<RangeId> {
        self.0.get(position).map(|&(_, id)| id)
    }

    /// The position of the range that begins at `key`, or else the position at which one would go.
    pub fn search(&self, ranges: &[Range], key: &[u8]) -> Result<usize, usize> {
        let sought = words(&prefix(key));
        self.0.binary_search_by(|(prefix, id)| match words(prefix).cmp(&sought) {
            Ordering::Equal => start(ranges, *id).cmp(key),
            unequal => unequal,
        })
    }

    pub fn insert(&mut self, ranges: &[Range], id: RangeId) {
        let key = start(ranges, id);
        let (Ok(position) | Err(position)) = self.search(ranges, key);
        self.0.insert(position, (prefix(key), id));
    }

    pub fn remove(&mut self, ranges: &[Range], id: RangeId) {
        if let Ok(position) = self.search(ranges, start(ranges, id)) {
            self.0.remove(position);
        }
    }
}
