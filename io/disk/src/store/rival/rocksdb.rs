//! RocksDB. A checkpoint is either one memtable, written with no log and then flushed, or ingested as sorted files.
//!
//! `COUNTERSIGN_ROCKSDB` overrides options, in RocksDB's own syntax.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io, iter, thread};

use byteview::ByteView;
use countersign_types::Span;
use countersign_types::disk::Space;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, CompactOptions, DB, DBCompressionType,
    IngestExternalFileOptions, Options, ReadOptions, SstFileWriter, WriteBatch, WriteOptions,
};

use super::super::buffer::Buffer;
use super::super::manifest::SPACES;
use super::super::merge::Source;
use super::super::table::Entry;
use super::{Engine, Sizes, Snapshot, stored_bounds, stored_key};

/// Checkpoints wait while compaction owes this much. Without a limit, a flat-out writer filled the disk.
const DEBT_BYTES: u64 = 8 << 30;

pub struct Rocks {
    db: Arc<DB>,
    options: Options,
    dir: PathBuf,
    stretch_bytes: usize,
    ingests: bool,
}

impl Rocks {
    pub fn open(dir: &Path, sizes: &Sizes, ingests: bool) -> Result<Self, rocksdb::Error> {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&Cache::new_lru_cache(sizes.cache_bytes));
        table.set_block_size(sizes.block_bytes);
        // With small blocks the data is taken to be small, and all indexes and filters are kept in memory.
        if sizes.block_bytes > 4096 {
            table.set_hybrid_ribbon_filter(10.0, 1);
            table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
            table.set_index_block_restart_interval(16);
            table.set_partition_filters(true);
            table.set_cache_index_and_filter_blocks(true);
            table.set_cache_index_and_filter_blocks_with_high_priority(true);
            table.set_pin_top_level_index_and_filter(true);
        } else {
            table.set_bloom_filter(10.0, false);
        }
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_compression_type(if sizes.compress {
            DBCompressionType::Lz4
        } else {
            DBCompressionType::None
        });
        options.set_level_compaction_dynamic_level_bytes(true);
        options.set_max_bytes_for_level_base(4 * sizes.checkpoint_bytes);
        options.set_target_file_size_base(sizes.table_bytes);
        options.set_write_buffer_size(4 * sizes.checkpoint_bytes as usize);
        options.set_optimize_filters_for_hits(sizes.block_bytes > 4096);
        options.set_max_background_jobs(3);
        options.set_bytes_per_sync(512 << 10);
        options.set_avoid_unnecessary_blocking_io(true);
        if let Ok(overrides) = env::var("COUNTERSIGN_ROCKSDB") {
            options = options.get_options_from_string(overrides)?;
        }
        options.set_block_based_table_factory(&table);
        options.add_compact_on_deletion_collector_factory(16384, 16000, 0.5);
        let db = Arc::new(DB::open(&options, dir)?);
        Ok(Self { ingests, db, options, dir: dir.into(), stretch_bytes: sizes.table_bytes as usize / 16 })
    }

    /// Ingestion is exempt from RocksDB's own write stalls, so its default thresholds are applied here.
    fn wait_for_compaction(&self) -> Result<(), rocksdb::Error> {
        loop {
            let files = self.db.property_int_value("rocksdb.num-files-at-level0")?.unwrap_or(0);
            thread::sleep(Duration::from_millis(8 * files.saturating_sub(20)));
            let debt = self.db.property_int_value("rocksdb.estimate-pending-compaction-bytes")?.unwrap_or(0);
            thread::sleep(Duration::from_millis(if debt < DEBT_BYTES { 0 } else { 10 }));
            if files < 36 && debt < DEBT_BYTES {
                return Ok(());
            }
        }
    }

    /// Deleted spans are compacted at once, on a thread of their own.
    fn erase(&self, buffer: &Buffer) -> Result<(), rocksdb::Error> {
        let spans = |space| {
            buffer
                .erased
                .within(space, &Span::default())
                .into_iter()
                .map(move |span| stored_bounds(space, &span))
        };
        let (spans, mut batch): (Vec<_>, _) =
            (SPACES.into_iter().flat_map(spans).collect(), WriteBatch::default());
        if spans.is_empty() {
            return Ok(());
        }
        spans.iter().for_each(|span| batch.delete_range(&span.start, &span.end));
        self.db.write_opt(batch, &unlogged())?;
        self.db.flush()?;
        let db = Arc::downgrade(&self.db);
        thread::spawn(move || {
            // By then no snapshot holds the old rows.
            thread::sleep(Duration::from_secs(2));
            let mut options = CompactOptions::default();
            options.set_exclusive_manual_compaction(false);
            for span in spans {
                db.upgrade().inspect(|db| db.compact_range_opt(Some(span.start), Some(span.end), &options));
            }
        });
        Ok(())
    }

    fn flush(&self, buffer: &Buffer, wrote: &mut dyn FnMut(usize)) -> Result<(), rocksdb::Error> {
        let mut batch = WriteBatch::default();
        for space in SPACES {
            for entry in super::entries(buffer, space) {
                wrote(entry.bytes());
                match &entry.value {
                    Some(value) => batch.put(stored_key(space, &entry.key), value),
                    None => batch.delete(stored_key(space, &entry.key)),
                }
                if batch.size_in_bytes() >= 64 << 10 {
                    self.db.write_opt(std::mem::take(&mut batch), &unlogged())?;
                }
            }
        }
        self.db.write_opt(batch, &unlogged())?;
        self.db.flush()
    }

    /// A long stretch of copied rows gets a file of its own, which RocksDB puts in the lowest level it can.
    fn ingest(
        &self,
        buffer: &Buffer,
        wrote: &mut dyn FnMut(usize),
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let (mut paths, mut writing) = (Vec::new(), None::<SstFileWriter>);
        for space in SPACES {
            let stretches = buffer.stretches(space, self.stretch_bytes);
            let mut cuts =
                stretches.iter().flat_map(|span| [Some(&span.start), span.end.as_ref()]).flatten().peekable();
            for entry in super::entries(buffer, space) {
                wrote(entry.bytes());
                while cuts.next_if(|cut| ***cut <= *entry.key()).is_some() {
                    writing.take().map(|mut writer| writer.finish()).transpose()?;
                }
                let writer = match &mut writing {
                    Some(writer) => writer,
                    none => {
                        paths.push(self.dir.join(format!("incoming-{}", paths.len())));
                        let writer = none.insert(SstFileWriter::create(&self.options));
                        writer.open(&paths[paths.len() - 1])?;
                        writer
                    }
                };
                match &entry.value {
                    Some(value) => writer.put(stored_key(space, &entry.key), value)?,
                    None => writer.delete(stored_key(space, &entry.key))?,
                }
            }
        }
        if let Some(mut writer) = writing {
            writer.finish()?;
            // Its writer drops the file from the page cache, where the other engines' tables are.
            for path in &paths {
                io::copy(&mut std::fs::File::open(path)?, &mut io::sink())?;
            }
            let mut moving = IngestExternalFileOptions::default();
            moving.set_move_files(true);
            self.db.ingest_external_file_opts(&moving, paths)?;
        }
        Ok(())
    }
}

fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

impl Engine for Rocks {
    fn save(&self, buffer: &Buffer, wrote: &mut dyn FnMut(usize)) -> io::Result<()> {
        self.wait_for_compaction().and_then(|()| self.erase(buffer)).map_err(io::Error::other)?;
        match self.ingests {
            true => self.ingest(buffer, wrote).map_err(io::Error::other),
            false => self.flush(buffer, wrote).map_err(io::Error::other),
        }
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(Held::new(self.db.clone(), |db| db.snapshot()))
    }
}

type Borrowed<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell! {
    struct Held {
        owner: Arc<DB>,
        #[covariant]
        dependent: Borrowed,
    }
}

impl Snapshot for Held {
    fn get(&self, space: Space, key: &[u8]) -> io::Result<Option<ByteView>> {
        let value = self.borrow_dependent().get_pinned(stored_key(space, key)).map_err(io::Error::other)?;
        Ok(value.map(|value| ByteView::from(&*value)))
    }

    fn scan(&self, space: Space, span: &Span, reverse: bool, fill_cache: bool) -> Source<'_> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(stored_bounds(space, span));
        options.fill_cache(fill_cache);
        let (mut cursor, mut started) = (self.borrow_dependent().raw_iterator_opt(options), false);
        let entries = iter::from_fn(move || {
            match (std::mem::replace(&mut started, true), reverse) {
                (false, false) => cursor.seek_to_first(),
                (false, true) => cursor.seek_to_last(),
                (true, false) => cursor.next(),
                (true, true) => cursor.prev(),
            }
            match cursor.item() {
                Some((key, value)) => Some(Ok(Entry { key: key[1..].into(), value: Some(value.into()) })),
                None => cursor.status().err().map(|error| Err(io::Error::other(error))),
            }
        });
        Box::new(entries.fuse())
    }
}
