//! A few evenly spaced keys from a sequence of unknown length.

use countersign_types::Bytes;

/// A table of a million tombstones then has about ten samples over each table that it empties.
const KEYS_MAX: usize = 128;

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
        if self.seen.is_multiple_of(self.stride()) {
            if self.keys.len() == KEYS_MAX {
                self.keys = self.keys.drain(..).step_by(2).collect();
                self.halvings += 1;
            }
            self.keys.push(Bytes::copy_from_slice(key));
        }
        self.seen += 1;
    }
}
