//! RocksDB and `lsm-tree`'s own tree behind the same trait, with the same memory and no log of their own.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::{self, JoinHandle};

use countersign_types::disk::{DiskError, Pressure, Space, Store, Visit};
use countersign_types::{Bytes, Span};
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Guard, SeqNo, SequenceNumberCounter};

fn failed(error: impl ToString) -> DiskError {
    DiskError::Failed(error.to_string())
}

/// Counts checkpoints that each run on a thread.
#[derive(Default)]
struct Flushes {
    started: u64,
    running: Option<JoinHandle<()>>,
}

impl Flushes {
    fn start(&mut self, flush: impl FnOnce() + Send + 'static) -> u64 {
        self.running = Some(thread::spawn(flush));
        self.started += 1;
        self.started
    }

    fn finished(&self) -> u64 {
        self.started - u64::from(self.running.as_ref().is_some_and(|flush| !flush.is_finished()))
    }
}

pub struct Rocks {
    db: Arc<rocksdb::DB>,
    write: rocksdb::WriteOptions,
    read: rocksdb::ReadOptions,
    flushes: Flushes,
}

impl Rocks {
    pub fn open(dir: &Path, memory_bytes: usize) -> anyhow::Result<Self> {
        let mut table = rocksdb::BlockBasedOptions::default();
        table.set_block_cache(&rocksdb::Cache::new_lru_cache(memory_bytes / 16 * 11));
        table.set_bloom_filter(10.0, false);
        let mut options = rocksdb::Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table);
        options.set_compression_type(rocksdb::DBCompressionType::None);
        options.set_write_buffer_size(memory_bytes / 8);
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);
        options.set_max_background_jobs(2);
        let mut write = rocksdb::WriteOptions::default();
        write.disable_wal(true);
        let db = Arc::new(rocksdb::DB::open(&options, dir)?);
        Ok(Self { db, write, read: rocksdb::ReadOptions::default(), flushes: Flushes::default() })
    }
}

impl Store for Rocks {
    fn get(&mut self, _: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self
            .db
            .get_pinned_opt(key, &self.read)
            .map_err(failed)?
            .map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&mut self, _: Space, span: &Span, _: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        let mut rows = self.db.raw_iterator();
        rows.seek(&span.start);
        while rows.item().is_some_and(|(key, value)| span.ends_after(key) && visit(key, value)) {
            rows.next();
        }
        rows.status().map_err(failed)
    }

    fn put(&mut self, _: Space, key: Bytes, value: Option<Bytes>) {
        self.db.put_opt(key, value.unwrap(), &self.write).unwrap();
    }

    fn checkpoint(&mut self) -> u64 {
        let db = self.db.clone();
        self.flushes.start(move || db.flush().unwrap())
    }

    fn checkpointed(&mut self) -> Result<u64, DiskError> {
        Ok(self.flushes.finished())
    }

    /// RocksDB flushes by itself, and holds up `put` when it is behind.
    fn pressure(&self) -> Pressure {
        Pressure::Low
    }

    fn nearly_full(&self) -> bool {
        false
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        Vec::new()
    }
}

pub struct Bare {
    tree: AnyTree,
    seqno: SequenceNumberCounter,
    share_bytes: u64,
    buffered_bytes: u64,
    flushes: Flushes,
    compact: Sender<()>,
}

impl Bare {
    pub fn open(dir: &Path, memory_bytes: usize) -> anyhow::Result<Self> {
        let (seqno, share_bytes) = (SequenceNumberCounter::default(), memory_bytes as u64 / 16);
        let tree = lsm_tree::Config::new(dir, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(share_bytes * 9)))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .open()?;
        let (compact, requests) = channel();
        let (background, watermark) = (tree.clone(), seqno.clone());
        thread::spawn(move || {
            for () in requests {
                let mut version = u64::MAX;
                while version != background.current_version().id() {
                    version = background.current_version().id();
                    let strategy = Arc::new(lsm_tree::compaction::Leveled::default());
                    if background.compact(strategy, watermark.get()).is_err() {
                        return;
                    }
                }
            }
        });
        Ok(Self { tree, seqno, share_bytes, buffered_bytes: 0, flushes: Flushes::default(), compact })
    }
}

impl Store for Bare {
    fn get(&mut self, _: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.tree.get(key, SeqNo::MAX).map_err(failed)?.map(Bytes::from_owner))
    }

    fn scan(&mut self, _: Space, span: &Span, _: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        for row in self.tree.range(&*span.start..span.end.as_deref().unwrap(), SeqNo::MAX, None) {
            let (key, value) = row.into_inner().map_err(failed)?;
            if !visit(&key, &value) {
                break;
            }
        }
        Ok(())
    }

    fn put(&mut self, _: Space, key: Bytes, value: Option<Bytes>) {
        self.buffered_bytes = self.tree.insert(&*key, &*value.unwrap(), self.seqno.next()).1;
    }

    fn checkpoint(&mut self) -> u64 {
        self.tree.rotate_memtable();
        self.buffered_bytes = 0;
        let (tree, watermark, compact) = (self.tree.clone(), self.seqno.get(), self.compact.clone());
        self.flushes.start(move || {
            if tree.flush(&tree.get_flush_lock(), watermark).is_ok() {
                compact.send(()).ok();
            }
        })
    }

    fn checkpointed(&mut self) -> Result<u64, DiskError> {
        Ok(self.flushes.finished())
    }

    fn pressure(&self) -> Pressure {
        match self.buffered_bytes / self.share_bytes {
            0..2 => Pressure::Low,
            2 => Pressure::WantsCheckpoint,
            _ => Pressure::Stalled,
        }
    }

    fn nearly_full(&self) -> bool {
        false
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        Vec::new()
    }
}
