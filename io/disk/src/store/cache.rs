//! The newest rows of keys that are in use, absent keys included.
//!
//! A lookup's time is all waits for main memory, so a row's slot holds all that eviction needs to know of it, and the
//! row itself is the only other place to visit. Eviction is by CLOCK: a hand goes round the slots, takes one use off
//! each, and evicts those that have none left.

use std::cell::Cell;
use std::hash::BuildHasher;

use countersign_types::Span;
use countersign_types::disk::Space;
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::erased::{Erased, Stamp};
use super::row::Row;

/// A table that doubles holds up the event loop, so there are many, and each is small.
const SHARDS: usize = 64;
/// A row that was used this often outlasts as many rounds of the hand.
const MOST_USES: u8 = 3;
/// A row's reference count, and its slot in a table that is two thirds full.
const OVERHEAD_BYTES: usize = 8 + size_of::<Slot>() * 3 / 2;
/// The hand jumps after this many slots. If it went round in order, the table would be full just ahead of it.
const SLOTS_IN_A_ROW: usize = 8;
const PREFETCHED_ROWS: usize = 64;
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

fn weight(row: &Row) -> usize {
    row.allocated_bytes() + OVERHEAD_BYTES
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

    /// Returns its uses.
    fn remove(&mut self, tag: Tag) -> Option<u8> {
        let (slot, _) = self.slots.find_entry(tag.place(), |slot| slot.tag == tag).ok()?.remove();
        self.bytes -= weight(&slot.row);
        Some(slot.uses.get())
    }

    /// No slot may have its tag.
    fn insert(&mut self, slot: Slot, max_bytes: usize) {
        let Some(others_bytes) = max_bytes.checked_sub(weight(&slot.row)) else { return };
        while self.bytes > others_bytes {
            self.advance_hand();
        }
        self.bytes += weight(&slot.row);
        self.slots.insert_unique(slot.tag.place(), slot, |slot| slot.tag.place());
    }

    fn advance_hand(&mut self) {
        self.hand = self.hand.wrapping_add(1);
        let first = (self.hand / SLOTS_IN_A_ROW * SLOTS_IN_A_ROW).wrapping_mul(SCATTER as usize);
        let at = (first + self.hand % SLOTS_IN_A_ROW) & (self.slots.num_buckets() - 1);
        let Ok(entry) = self.slots.get_bucket_entry(at) else { return };
        match entry.get().uses.get().checked_sub(1) {
            Some(uses) => entry.get().uses.set(uses),
            None => self.bytes -= weight(&entry.remove().0.row),
        }
    }
}

/// Rows are filed under a hash with a secret seed, so clients cannot pick keys that crowd one part of a table.
pub struct RowCache {
    hasher: RandomState,
    shards: Vec<Shard>,
    shard_bytes: usize,
    erased: Erased,
}

impl RowCache {
    pub fn new(bytes: usize) -> Self {
        Self {
            hasher: RandomState::default(),
            shards: (0..SHARDS).map(|_| Shard::default()).collect(),
            shard_bytes: bytes / SHARDS,
            erased: Erased::default(),
        }
    }

    /// Rows beyond this leave as others come.
    pub fn resize(&mut self, bytes: usize) {
        self.shard_bytes = bytes / SHARDS;
    }

    #[inline]
    fn locate(&self, space: Space, key: &[u8]) -> (usize, Tag) {
        let hash = self.hasher.hash_one((space as u8, key));
        (hash as usize % SHARDS, Tag((hash >> 32) as u32))
    }

    /// In these short loops the processor waits for many keys' memory at once.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = (Space, &'a [u8])>, lines: usize) {
        let places: SmallVec<[_; PREFETCHED_ROWS]> =
            keys.map(|(space, key)| self.locate(space, key)).collect();
        let slots: SmallVec<[_; PREFETCHED_ROWS]> =
            places.iter().filter_map(|&(shard, tag)| self.shards[shard].find(tag)).collect();
        slots.iter().for_each(|slot| slot.row.touch(lines));
    }

    #[inline]
    pub fn get(&self, space: Space, key: &[u8]) -> Option<&Row> {
        let (shard, tag) = self.locate(space, key);
        let Slot { uses, stamp, row, .. } = self.shards[shard].find(tag)?;
        if !row.is_for(space, key) || self.erased.hides(space, key, stamp.get()) {
            return None;
        }
        stamp.set(self.erased.now());
        uses.update(|uses| MOST_USES.min(uses + 1));
        Some(row)
    }

    /// Keeps a row that was read, evicting others as needed. A `ONCE` id is seldom read twice.
    pub fn admit(&mut self, space: Space, key: &[u8], row: Row) {
        if space == Space::Once {
            return;
        }
        let (shard, tag) = self.locate(space, key);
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

    /// Hashing comes first, so that the processor waits for many of the lookups at once.
    pub fn forget<'a>(&mut self, space: Space, keys: impl Iterator<Item = &'a [u8]>) {
        let places: SmallVec<[_; 1]> = keys.map(|key| self.locate(space, key)).collect();
        places.into_iter().for_each(|(shard, tag)| _ = self.shards[shard].remove(tag));
    }

    /// Takes note of a write. A client's new key gets in only if there is room, so that a stream of writes evicts
    /// nothing.
    pub fn update(&mut self, space: Space, row: &Row) {
        let (shard, tag) = self.locate(space, row.key());
        let shard = &mut self.shards[shard];
        let has_room = shard.bytes + weight(row) <= self.shard_bytes;
        if let Some(uses) = shard.remove(tag).or((space == Space::Data && has_room).then_some(0)) {
            let slot = Slot { tag, uses: uses.into(), stamp: self.erased.now().into(), row: row.clone() };
            shard.insert(slot, self.shard_bytes);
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
            let key = number.to_be_bytes();
            let was_cached = cache.get(Space::Data, &key).is_some();
            if !was_cached {
                cache.admit(Space::Data, &key, Row::new(Space::Data, &key, Some(&[0; 200])));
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
            assert_eq!(shard.bytes, shard.slots.iter().map(|slot| weight(&slot.row)).sum());
            assert!(shard.bytes <= cache.shard_bytes);
        }
    }
}
