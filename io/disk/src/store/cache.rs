//! The newest rows of keys that are in use, absent keys included.
//!
//! A lookup's time is all waits for main memory, so a row's slot holds all that eviction needs to know of it, and the
//! row itself is the only other place to visit. Eviction is by CLOCK: a hand goes round the slots, takes one use off
//! each, and evicts those that have none left.

use std::cell::Cell;

use countersign_types::disk::Space;
use countersign_types::{Span, prefetch};
use hashbrown::HashTable;

use super::erased::{Erased, Stamp};
use super::key::Key;
use super::row::Row;

/// A table that doubles holds up the event loop, so there are many, and each is small.
const SHARDS: usize = 64;
/// A row that was used this often outlasts as many rounds of the hand.
const MOST_USES: u8 = 3;
/// A row's reference count, and its slot in a table that is two thirds full.
const OVERHEAD_BYTES: usize = 8 + size_of::<Slot>() * 3 / 2;
/// The hand jumps after this many slots. If it went round in order, the table would be full just ahead of it.
const SLOTS_IN_A_ROW: usize = 8;
const PREFETCHED_ROWS: usize = 32;
/// Spreads the bits of a number over a whole word.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The cache knows the bounds of at least this many of the latest deleted spans. A row that has not been used
/// since before them is read again.
const ERASURES_KEPT: usize = if cfg!(test) { 2 } else { 1024 };

/// Part of a key's hash. Two keys with the same tag in one shard only push each other out.
#[derive(Clone, Copy, PartialEq)]
struct Tag(u32);

impl Tag {
    fn place(self) -> u64 {
        u64::from(self.0).wrapping_mul(SCATTER)
    }
}

struct Slot {
    tag: Tag,
    uses: Cell<u8>,
    /// When the row was last known to be current.
    stamp: Cell<Stamp>,
    row: Row,
}

/// An eighth is added for the allocator's size classes.
fn weight(row_bytes: usize) -> usize {
    row_bytes + row_bytes / 8 + OVERHEAD_BYTES
}

impl Slot {
    fn weight(&self) -> usize {
        weight(self.row.bytes().len())
    }
}

#[inline]
fn locate(hash: u64) -> (usize, Tag) {
    (hash as usize % SHARDS, Tag((hash >> 32) as u32))
}

#[derive(Default)]
struct Shard {
    slots: HashTable<Slot>,
    bytes: usize,
    hand: usize,
}

impl Shard {
    #[inline]
    fn find(&self, tag: Tag) -> Option<&Slot> {
        self.slots.find(tag.place(), |slot| slot.tag == tag)
    }

    fn remove(&mut self, tag: Tag) {
        if let Ok(entry) = self.slots.find_entry(tag.place(), |slot| slot.tag == tag) {
            self.bytes -= entry.remove().0.weight();
        }
    }

    /// No slot may have its tag.
    fn insert(&mut self, slot: Slot, max_bytes: usize) {
        let Some(others_bytes) = max_bytes.checked_sub(slot.weight()) else { return };
        self.shrink(others_bytes);
        self.bytes += slot.weight();
        self.slots.insert_unique(slot.tag.place(), slot, |slot| slot.tag.place());
    }

    fn shrink(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes {
            self.advance_hand();
        }
    }

    fn advance_hand(&mut self) {
        self.hand = self.hand.wrapping_add(1);
        let first = (self.hand / SLOTS_IN_A_ROW * SLOTS_IN_A_ROW).wrapping_mul(SCATTER as usize);
        let at = (first + self.hand % SLOTS_IN_A_ROW) & (self.slots.num_buckets() - 1);
        let Ok(entry) = self.slots.get_bucket_entry(at) else { return };
        match entry.get().uses.get().checked_sub(1) {
            Some(uses) => entry.get().uses.set(uses),
            None => self.bytes -= entry.remove().0.weight(),
        }
    }
}

pub struct RowCache {
    shards: Vec<Shard>,
    shard_bytes: usize,
    erased: Erased,
}

impl RowCache {
    pub fn new(bytes: usize) -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Shard::default()).collect(),
            shard_bytes: bytes / SHARDS,
            erased: Erased::default(),
        }
    }

    /// Rows beyond this leave as others come.
    pub fn resize(&mut self, bytes: usize) {
        self.shard_bytes = bytes / SHARDS;
    }

    /// In these short loops the processor waits for many keys' memory at once.
    pub fn prefetch(&self, hashes: impl Iterator<Item = u64>) {
        let mut hashes = hashes.peekable();
        while hashes.peek().is_some() {
            let mut some = [0; PREFETCHED_ROWS];
            let count = some.iter_mut().zip(&mut hashes).map(|(to, hash)| *to = hash).count();
            let slots = some[..count]
                .iter()
                .map(|hash| locate(*hash))
                .filter_map(|(shard, tag)| self.shards[shard].find(tag));
            slots.for_each(|slot| prefetch::value(slot.row.bytes()));
        }
    }

    #[inline(always)]
    pub fn get(&self, key: Key<'_>) -> Option<&Row> {
        let (shard, tag) = locate(key.hash);
        let Slot { uses, stamp, row, .. } = self.shards[shard].find(tag)?;
        if !row.is_for(key) || self.erased.hides(key.space, key.bytes, stamp.get()) {
            return None;
        }
        stamp.set(self.erased.now());
        uses.update(|uses| MOST_USES.min(uses + 1));
        Some(row)
    }

    /// A `ONCE` id is seldom read twice.
    pub fn takes(space: Space) -> bool {
        space != Space::Once
    }

    /// Keeps a row that was read, evicting others as needed.
    pub fn admit(&mut self, hash: u64, row: Row) {
        let (shard, tag) = locate(hash);
        self.shards[shard].remove(tag);
        let slot = Slot { tag, uses: 0.into(), stamp: self.erased.now().into(), row };
        self.shards[shard].insert(slot, self.shard_bytes);
    }

    /// The span must not be empty.
    pub fn erase(&mut self, space: Space, span: &Span) {
        self.erased.add(space, span);
        if self.erased.edge_count() > 4 * ERASURES_KEPT {
            self.erased.forget_all_but(ERASURES_KEPT as u64);
        }
    }

    pub fn forget(&mut self, key: Key<'_>) {
        let (shard, tag) = locate(key.hash);
        self.shards[shard].remove(tag);
    }

    /// Takes note of a write. A client's new key gets in only if there is room, so that a stream of writes evicts
    /// nothing.
    pub fn update(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        let ((shard, tag), stamp) = (locate(key.hash), self.erased.now().into());
        let (shard, bytes) = (&mut self.shards[shard], weight(Row::length(key, value)));
        if let Some(slot) = shard.slots.find_mut(tag.place(), |slot| slot.tag == tag) {
            shard.bytes = shard.bytes - slot.weight() + bytes;
            slot.row.set(key, value);
            slot.stamp = stamp;
            shard.shrink(self.shard_bytes);
        } else if key.space == Space::Data && shard.bytes + bytes <= self.shard_bytes {
            shard.insert(Slot { tag, uses: 0.into(), stamp, row: Row::new(key, value) }, self.shard_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_in_use_outlast_a_stream_of_others_and_the_cache_keeps_to_its_size() {
        let mut cache = RowCache::new(4 << 20);
        let mut read = |number: u32| {
            let bytes = number.to_be_bytes();
            let key = Key::new(Space::Data, &bytes);
            let was_cached = cache.get(key).is_some();
            if !was_cached {
                cache.admit(key.hash, Row::new(key, Some(&[0; 200])));
            }
            was_cached
        };
        let mut hits = 0;
        for other in 1_000..200_000 {
            read(other);
            hits += usize::from(read(other % 1_000));
        }
        assert!(hits > 195_000, "{hits}");
        for shard in &cache.shards {
            assert_eq!(shard.bytes, shard.slots.iter().map(Slot::weight).sum());
            assert!(shard.bytes <= cache.shard_bytes);
        }
    }
}
