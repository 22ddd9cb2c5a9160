//! A Bloom filter in which all of a key's bits lie in one cache line. About one absent key in 300 passes.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

/// A lookup asks the filters of some ten runs, and each that passes in error costs a read. A filter of any length can be read.
pub const BITS_PER_KEY: usize = 14;
const LINE_BYTES: usize = 64;
const BITS_SET: usize = 6;

pub type LineBytes = [u8; LINE_BYTES];

/// It is part of the format.
pub fn hash(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// A row that has a [dense copy](super::small) is in its filter under this hash instead. That has other bits in the same line.
pub fn of_small_row(hash: u64) -> u64 {
    hash ^ 0x5bd1_e995
}

/// The hash's upper half picks it.
fn line(hash: u64, filter_bytes: usize) -> usize {
    (((hash >> 32) * (filter_bytes / LINE_BYTES) as u64) >> 32) as usize
}

/// The byte and the mask of each of a key's bits.
fn bits(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let line = line(hash, filter_bytes);
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..BITS_SET).map(move |number| {
        let bit = (mixed >> (10 + 9 * number)) as usize % (8 * LINE_BYTES);
        (line * LINE_BYTES + bit / 8, 1 << (bit % 8))
    })
}

/// Which of a table's filters has a hash, where they are shared out by hash. So a lookup need not search for its section
/// before it asks.
#[inline]
pub fn part(hash: u64, parts: usize) -> usize {
    ((hash >> 32) as u32 % parts as u32) as usize
}

/// This many filters of one length, end to end. There must be a key.
pub fn build(hashes: &[u64], parts: usize) -> Vec<u8> {
    let bytes = (hashes.len() * BITS_PER_KEY).div_ceil(8 * parts).next_multiple_of(LINE_BYTES);
    let mut filters = vec![0; parts * bytes];
    for &hash in hashes {
        let filter = &mut filters[part(hash, parts) * bytes..];
        bits(hash, bytes).for_each(|(at, mask)| filter[at] |= mask);
    }
    filters
}

/// It tests all the bits, since the processor cannot guess at which one it could stop.
#[inline]
pub fn may_hold(filter: &[u8], hash: u64) -> bool {
    bits(hash, filter.len()).fold(0, |missing, (at, mask)| missing | !filter[at] & mask) == 0
}

/// All of one table's filters, in memory. Neighbouring lines may be folded into one, which passes every key that either
/// did. That needs neither the keys nor another format, and half a filter still stops 24 absent keys of 25.
#[derive(Clone)]
pub struct Sieve {
    pub fold: usize,
    lines: Arc<[Line]>,
    layout: Layout,
}

#[derive(Clone)]
enum Layout {
    /// For each filter, its first line here, and its length in the file.
    Uneven(Arc<[(u32, u32)]>),
    Even {
        count: u32,
        lines: u32,
        filter_bytes: u32,
    },
}

#[repr(align(64))]
struct Line(LineBytes);

impl Sieve {
    pub fn new(fold: usize, filters: &[impl AsRef<[u8]>]) -> Self {
        let (mut lines, mut places) = (Vec::new(), Vec::new());
        for filter in filters.iter().map(AsRef::as_ref) {
            places.push((lines.len() as u32, filter.len() as u32));
            let join = |all: LineBytes, line: &LineBytes| std::array::from_fn(|at| all[at] | line[at]);
            lines.extend(
                filter.as_chunks().0.chunks(fold).map(|some| Line(some.iter().fold([0; LINE_BYTES], join))),
            );
        }
        let (count, filter_bytes) = (places.len() as u32, places[0].1);
        let layout = match places.iter().all(|place| place.1 == filter_bytes) {
            true => Layout::Even { count, lines: lines.len() as u32 / count, filter_bytes },
            false => Layout::Uneven(places.into()),
        };
        Self { fold, lines: lines.into(), layout }
    }

    #[inline]
    pub fn count(&self) -> usize {
        match &self.layout {
            Layout::Uneven(places) => places.len(),
            Layout::Even { count, .. } => *count as usize,
        }
    }

    #[inline]
    pub fn line(&self, filter: usize, hash: u64) -> &LineBytes {
        let (first, filter_bytes) = match self.layout {
            Layout::Uneven(ref places) => places[filter],
            Layout::Even { lines, filter_bytes, .. } => (filter as u32 * lines, filter_bytes),
        };
        &self.lines[first as usize + line(hash, filter_bytes as usize) / self.fold].0
    }

    #[inline]
    pub fn may_hold(&self, filter: usize, hash: u64) -> bool {
        may_hold(self.line(filter, hash), hash)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.lines[..])
    }
}

#[test]
fn every_key_passes_and_few_others_do() {
    let hashes: Vec<_> = (0..40_000_u32).map(|number| hash(&number.to_be_bytes())).collect();
    let (held, others) = hashes.split_at(2000);
    let filter = build(held, 1);
    assert!(held.iter().all(|&hash| may_hold(&filter, hash)));
    assert!(others.iter().filter(|&&hash| may_hold(&filter, hash)).count() < others.len() / 200);
    for (fold, most_percent) in [(1, 1), (2, 5), (3, 17), (4, 34)] {
        let sieve = Sieve::new(fold, &[&build(others, 1), &filter]);
        assert!(held.iter().all(|&hash| sieve.may_hold(1, hash)));
        assert!(
            others.iter().filter(|&&hash| sieve.may_hold(1, hash)).count()
                < others.len() * most_percent / 100
        );
    }
}
