//! A few evenly spaced keys from a sequence of unknown length.

use countersign_types::Bytes;

/// A table of a million tombstones then has about ten samples over each table that it empties.
const KEYS_MAX: usize = 128;
/// Every table keeps its sample in memory. A table of long keys has few, so fewer samples lie as close together.
const BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub struct Sample {
    pub keys: Vec<Bytes>,
    seen: u64,
    halvings: u32,
}

impl Sample {
    /// How many keys each of those kept stands for.
    pub fn stride(&self) -> u64 {
        1 << self.halvings
    }

    pub fn add(&mut self, key: &[u8]) {
        let is_full =
            || self.keys.len() == KEYS_MAX || self.keys.iter().map(Bytes::len).sum::<usize>() >= BYTES_MAX;
        if self.seen.is_multiple_of(self.stride()) && self.keys.len() > 1 && is_full() {
            self.keys = self.keys.drain(..).step_by(2).collect();
            self.halvings += 1;
        }
        if self.seen.is_multiple_of(self.stride()) {
            self.keys.push(Bytes::copy_from_slice(key));
        }
        self.seen += 1;
    }
}

#[test]
fn a_sample_is_evenly_spaced_and_small_however_long_the_keys_are() {
    for (length, least) in [(8, KEYS_MAX / 2), (4000, 3)] {
        let (mut sample, key) = (Sample::default(), |number: u64| number.to_be_bytes().repeat(length / 8));
        (0..1000).for_each(|number| sample.add(&key(number)));
        let spaced = (0..1000).step_by(sample.stride() as usize).map(|number| Bytes::from(key(number)));
        assert!(spaced.eq(sample.keys.iter().cloned()));
        assert!((least..=1 + BYTES_MAX / length).contains(&sample.keys.len()));
    }
}
