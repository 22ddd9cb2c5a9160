//! A Bloom filter in which all of a key's bits lie in one cache line. About one absent key in 300 passes.

use xxhash_rust::xxh3::xxh3_64;

/// A lookup asks the filters of some ten runs, and each that passes in error costs a read. A filter of any length can be read.
pub const BITS_PER_KEY: usize = 14;
const LINE_BYTES: usize = 64;
const BITS_SET: usize = 6;

/// It is part of the format.
pub fn hash(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// The byte and the mask of each of a key's bits. The hash's upper half picks the line.
fn bits(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let line = ((hash >> 32) * (filter_bytes / LINE_BYTES) as u64) >> 32;
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..BITS_SET).map(move |number| {
        let bit = (mixed >> (10 + 9 * number)) as usize % (8 * LINE_BYTES);
        (line as usize * LINE_BYTES + bit / 8, 1 << (bit % 8))
    })
}

/// There must be a key.
pub fn build(hashes: &[u64]) -> Vec<u8> {
    let bytes = (hashes.len() * BITS_PER_KEY).div_ceil(8).next_multiple_of(LINE_BYTES);
    let mut filter = vec![0; bytes];
    hashes.iter().flat_map(|&hash| bits(hash, bytes)).for_each(|(at, mask)| filter[at] |= mask);
    filter
}

pub fn may_hold(filter: &[u8], hash: u64) -> bool {
    bits(hash, filter.len()).all(|(at, mask)| filter[at] & mask != 0)
}

#[test]
fn every_key_passes_and_few_others_do() {
    let hashes: Vec<_> = (0..40_000_u32).map(|number| hash(&number.to_be_bytes())).collect();
    let (held, others) = hashes.split_at(2000);
    let filter = build(held);
    assert!(held.iter().all(|&hash| may_hold(&filter, hash)));
    assert!(others.iter().filter(|&&hash| may_hold(&filter, hash)).count() < others.len() / 200);
}
