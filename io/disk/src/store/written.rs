//! Which keys a buffer may have rows for. Most lookups are of others, and would walk its whole tree to find that out.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::FixedState;

/// A word takes four of the smallest rows, so that about one other key in 100 passes a full buffer.
const BUFFER_BYTES_PER_WORD: usize = 1024;

/// A Bloom filter with all of a key's bits in one word. Clones share it, which only makes more keys pass for them.
#[derive(Clone)]
pub struct Written(Arc<[AtomicU64]>);

impl Written {
    pub fn new(buffer_bytes: usize) -> Self {
        Self((0..=buffer_bytes / BUFFER_BYTES_PER_WORD).map(|_| AtomicU64::new(0)).collect())
    }

    fn bits(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = FixedState::default().hash_one(key);
        let word = ((hash >> 32) * self.0.len() as u64) >> 32;
        (&self.0[word as usize], (0..4).fold(0, |bits, number| bits | 1 << ((hash >> (6 * number)) % 64)))
    }

    /// Only one thread adds, and another sees its keys through whatever handed it the buffer.
    pub fn add(&mut self, key: &[u8]) {
        let (word, bits) = self.bits(key);
        word.store(word.load(Relaxed) | bits, Relaxed);
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits(key);
        word.load(Relaxed) & bits == bits
    }
}
