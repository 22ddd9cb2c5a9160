//! The newest rows of keys that are in use, absent keys included.

use std::hash::{BuildHasher, RandomState};

use countersign_types::disk::Space;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::row::Row;

/// A table that doubles holds up the event loop, so there are many, and each is small.
const SHARDS: usize = 64;
/// Only sizes the eviction policy's memory of recently evicted keys.
const TYPICAL_ROW_BYTES: usize = 512;

#[derive(Clone)]
struct Weigher;

impl quick_cache::Weighter<u64, Row> for Weigher {
    fn weight(&self, _: &u64, row: &Row) -> u64 {
        row.weight() as u64
    }
}

type Shard = Cache<u64, Row, Weigher, foldhash::fast::FixedState>;

/// Rows are filed under a keyed SipHash, so clients cannot pick keys that collide. Two keys that collide by
/// chance only push each other out.
pub struct RowCache {
    hasher: RandomState,
    shards: Vec<Shard>,
}

impl RowCache {
    pub fn new(bytes: usize) -> Self {
        let bytes = bytes / SHARDS;
        let rows = bytes.div_ceil(TYPICAL_ROW_BYTES);
        let shard =
            |_| Shard::with(rows, bytes as u64, Weigher, Default::default(), DefaultLifecycle::default());
        Self { hasher: RandomState::new(), shards: (0..SHARDS).map(shard).collect() }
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
        rows.into_iter().for_each(Row::touch);
    }

    pub fn get(&mut self, space: Space, key: &[u8]) -> Option<&Row> {
        let (shard, hash) = self.locate(space, key);
        shard.get(&hash).filter(|row| row.is_for(space, key))
    }

    /// Keeps a row that was read, evicting others as needed.
    pub fn admit(&mut self, space: Space, key: &[u8], row: Row) {
        let (shard, hash) = self.locate(space, key);
        shard.insert(hash, row);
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
        let (shard, hash) = self.locate(space, row.key());
        if shard.weight() + row.weight() as u64 <= shard.capacity() || shard.contains_key(&hash) {
            shard.insert(hash, row.clone());
        }
    }
}
