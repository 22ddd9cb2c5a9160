//! A key with its hash, which is worked out once for the cache and both buffers. And how keys compare.

use std::cmp::Ordering;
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

/// How many leading bytes two keys have in common.
#[inline]
pub fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let mut whole = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other) {
            0 => whole += 8,
            differing => return whole + differing.trailing_zeros() as usize / 8,
        }
    }
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

/// The order of slices. Keys mostly differ within a few words, where a call of `memcmp` costs more than the comparing.
#[inline]
pub fn compare(one: &[u8], other: &[u8]) -> Ordering {
    let shared = shared_bytes(one, other);
    one.get(shared).cmp(&other.get(shared))
}

#[test]
fn keys_compare_as_slices_do() {
    let ends: [&[u8]; 6] =
        [b"", b"\0", b"\x07", b"\x08\0", b"\x06\xff\0\0\0\0\0\0\0", b"\x87\0\0\0\0\0\0\0\0"];
    let keys = Vec::from_iter((0..18).flat_map(|length| ends.map(|end| [&vec![7; length], end].concat())));
    for one in &keys {
        keys.iter().for_each(|other| assert_eq!(compare(one, other), one.cmp(other), "{one:?} {other:?}"));
    }
}
