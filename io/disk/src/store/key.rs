//! A key with its hash, which is worked out once for the cache and both buffers.

use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use countersign_types::disk::Space;
use foldhash::quality::SeedableRandomState;

use crate::threads;

/// A key has 16 bits of length, and tables of earlier formats add a byte to it.
pub const KEY_MAX_BYTES: usize = u16::MAX as usize - 1;

/// Its seed is secret, so clients cannot pick keys that crowd one part of a table.
static HASHER: LazyLock<SeedableRandomState> = LazyLock::new(|| {
    if threads::is_scheduled() { SeedableRandomState::fixed() } else { SeedableRandomState::random() }
});

#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub space: Space,
    pub bytes: &'a [u8],
    pub hash: u64,
}

impl<'a> Key<'a> {
    #[inline]
    pub fn new(space: Space, bytes: &'a [u8]) -> Self {
        let mut hasher = HASHER.build_hasher();
        hasher.write(bytes);
        hasher.write_usize(bytes.len() << 8 | space as usize);
        Self { space, bytes, hash: hasher.finish() }
    }
}
