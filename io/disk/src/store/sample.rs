//! A few evenly spaced keys from a sequence of unknown length.

use countersign_types::Bytes;

/// A table of a million tombstones then has about ten samples over each table that it empties.
const KEYS_MAX: usize = 128;

#[derive(Default)]
pub struct Sample {
    /// A heavy key may be here several times.
    pub keys: Vec<Bytes>,
    weight: u64,
    halvings: u32,
}

impl Sample {
    /// How much weight each of the keys stands for.
    pub fn stride(&self) -> u64 {
        1 << self.halvings
    }

    pub fn add(&mut self, key: &[u8], weight: u64) {
        self.weight += weight;
        while self.keys.len() as u64 * self.stride() < self.weight {
            if self.keys.len() == KEYS_MAX {
                self.keys = self.keys.drain(..).step_by(2).collect();
                self.halvings += 1;
            }
            self.keys.push(Bytes::copy_from_slice(key));
        }
    }
}
