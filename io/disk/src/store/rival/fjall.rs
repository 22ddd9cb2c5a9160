//! Fjall. A checkpoint is one ingestion, which skips its journal and its memtable.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::Space;
use fjall::compaction::Leveled;
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, Readable};

use super::super::buffer::Buffer;
use super::super::manifest::SPACES;
use super::super::merge::{Source, merged};
use super::super::table::Entry;
use super::{Engine, Sizes, Snapshot, stored_bounds, stored_key};
use crate::worker::lock;

pub struct Fjall {
    rows: Keyspace,
    db: Database,
    last_nudge: Mutex<((usize, u64), Instant)>,
}

impl Fjall {
    pub fn open(dir: &Path, sizes: &Sizes) -> fjall::Result<Self> {
        let db = Database::builder(dir).cache_size(sizes.cache_bytes as u64).worker_threads(3).open()?;
        let compression = if sizes.compress { CompressionType::Lz4 } else { CompressionType::None };
        // With small blocks the data is taken to be small, and all indexes and filters are kept in memory.
        let is_large = sizes.block_bytes > 4096;
        let options = || {
            KeyspaceCreateOptions::default()
                .data_block_size_policy(BlockSizePolicy::all(sizes.block_bytes as u32))
                .data_block_compression_policy(CompressionPolicy::all(compression))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, is_large]))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, is_large]))
                .index_block_pinning_policy(PinningPolicy::new([true, !is_large]))
                .filter_block_pinning_policy(PinningPolicy::new([true, !is_large]))
                .expect_point_read_hits(is_large)
                .compaction_strategy(Arc::new(Leveled::default().with_table_target_size(sizes.table_bytes)))
        };
        Ok(Self { rows: db.keyspace("rows", options)?, db, last_nudge: Mutex::new(((0, 0), Instant::now())) })
    }
}

impl Engine for Fjall {
    fn save(&self, buffer: &Buffer, wrote: &mut dyn FnMut(usize)) -> io::Result<()> {
        // Ingestion is exempt from its write stalls, so they are applied here, as for RocksDB.
        loop {
            let tables = self.rows.l0_table_count() as u64;
            thread::sleep(Duration::from_millis(8 * tables.saturating_sub(20)));
            if tables < 36 {
                break;
            }
            self.tend()?;
        }
        let (held, mut ingestion) = (self.snapshot(), self.rows.start_ingestion().map_err(io::Error::other)?);
        for space in SPACES {
            // It cannot delete a span, so each key gets a tombstone.
            let erased = buffer.erased.within(space, &Span::default()).into_iter();
            let erased = erased.flat_map(|span| held.scan(space, &span, false, false));
            let tombstones = erased.map(|entry| entry.map(|entry| Entry { value: None, ..entry }));
            let added = super::entries(buffer, space).map(Ok);
            for entry in merged([Box::new(tombstones) as Source<'_>, Box::new(added)], false) {
                let entry = entry?;
                wrote(entry.bytes());
                let key = ByteView::fused(&[space as u8], &entry.key);
                let written = match entry.value {
                    Some(value) => ingestion.write(key, value),
                    None => ingestion.write_tombstone(key),
                };
                written.map_err(io::Error::other)?;
            }
        }
        ingestion.finish().map_err(io::Error::other)
    }

    /// Fjall takes one step of compaction for each ingestion, so empty ones keep it going while it has work.
    fn tend(&self) -> io::Result<()> {
        let shape = (self.rows.l0_table_count(), self.rows.disk_space());
        let mut last = lock(&self.last_nudge);
        if self.db.active_compactions() < 2 && (last.0 != shape || last.1.elapsed().as_secs() >= 1) {
            *last = (shape, Instant::now());
            self.rows.start_ingestion().and_then(|empty| empty.finish()).map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(Held { snapshot: self.db.snapshot(), rows: self.rows.clone() })
    }
}

struct Held {
    snapshot: fjall::Snapshot,
    rows: Keyspace,
}

impl Snapshot for Held {
    fn get(&self, space: Space, key: &[u8]) -> io::Result<Option<ByteView>> {
        self.snapshot
            .get(&self.rows, stored_key(space, key))
            .map(|value| value.map(Into::into))
            .map_err(io::Error::other)
    }

    fn scan(&self, space: Space, span: &Span, reverse: bool, _: bool) -> Source<'_> {
        let entries = self.snapshot.range(&self.rows, stored_bounds(space, span)).map(|guard| {
            let (stored_key, value) = guard.into_inner().map_err(io::Error::other)?;
            Ok(Entry { key: ByteView::from(stored_key).slice(1..), value: Some(value.into()) })
        });
        if reverse { Box::new(entries.rev()) } else { Box::new(entries) }
    }
}
