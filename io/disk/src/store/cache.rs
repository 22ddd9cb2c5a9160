//! The newest rows of keys that are in use, absent keys included.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};

use countersign_types::Span;
use countersign_types::disk::Space;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::erased::{Erased, Stamp};
use super::row::Row;

/// A table that doubles holds up the event loop, so there are many, and each is small.
const SHARDS: usize = 64;
/// Only sizes the eviction policy's memory of recently evicted keys.
const TYPICAL_ROW_BYTES: usize = 512;
/// The cache knows the bounds of at least this many of the latest deleted spans. A row that has not been used
/// since before them is read again.
const ERASURES_KEPT: usize = if cfg!(test) { 2 } else { 1024 };

/// A row, and when it was last known to be current.
type Cached = (Row, Cell<Stamp>);

#[derive(Clone)]
struct Weigher;

impl quick_cache::Weighter<u64, Cached> for Weigher {
    fn weight(&self, _: &u64, (row, _): &Cached) -> u64 {
        row.weight() as u64
    }
}

type Shard = Cache<u64, Cached, Weigher, foldhash::fast::FixedState>;

/// Rows are filed under a keyed SipHash, so clients cannot pick keys that collide. Two keys that collide by
/// chance only push each other out.
pub struct RowCache {
    hasher: RandomState,
    shards: Vec<Shard>,
    erased: Erased,
}

impl RowCache {
    pub fn new(bytes: usize) -> Self {
        let bytes = bytes / SHARDS;
        let rows = bytes.div_ceil(TYPICAL_ROW_BYTES);
        let shard =
            |_| Shard::with(rows, bytes as u64, Weigher, Default::default(), DefaultLifecycle::default());
        Self {
            hasher: RandomState::new(),
            shards: (0..SHARDS).map(shard).collect(),
            erased: Erased::default(),
        }
    }

    fn hash(&self, space: Space, key: &[u8]) -> u64 {
        self.hasher.hash_one(key).wrapping_add(space as u64)
    }

    fn locate(&mut self, space: Space, key: &[u8]) -> (&mut Shard, u64) {
        let hash = self.hash(space, key);
        (&mut self.shards[hash as usize % SHARDS], hash)
    }

    /// Finding a row waits for main memory four times in turn, and does little else. In these short loops the
    /// processor waits for many keys at once.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = (Space, &'a [u8])>) {
        let hashes: Vec<u64> = keys.map(|(space, key)| self.hash(space, key)).collect();
        let mut rows = Vec::with_capacity(hashes.len());
        rows.extend(hashes.iter().filter_map(|hash| self.shards[*hash as usize % SHARDS].peek(hash)));
        rows.into_iter().for_each(|(row, _)| row.touch());
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Option<&Row> {
        let hash = self.hash(space, key);
        let (row, stamp) = self.shards[hash as usize % SHARDS].get(&hash)?;
        if !row.is_for(space, key) || self.erased.hides(space, key, stamp.get()) {
            return None;
        }
        stamp.set(self.erased.now());
        Some(row)
    }

    /// Keeps a row that was read, evicting others as needed.
    pub fn admit(&mut self, space: Space, key: &[u8], row: Row) {
        let (now, (shard, hash)) = (self.erased.now(), self.locate(space, key));
        shard.insert(hash, (row, now.into()));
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
        let hashes: Vec<u64> = keys.map(|key| self.hash(space, key)).collect();
        for hash in hashes {
            self.shards[hash as usize % SHARDS].remove(&hash);
        }
    }

    /// Takes note of a write. A new key gets in only if there is room, so that a stream of writes evicts
    /// nothing.
    pub fn update(&mut self, space: Space, row: &Row) {
        let (now, (shard, hash)) = (self.erased.now(), self.locate(space, row.key()));
        if shard.weight() + row.weight() as u64 <= shard.capacity() || shard.contains_key(&hash) {
            shard.insert(hash, (row.clone(), now.into()));
        }
    }
}
