//! RocksDB. A checkpoint is ingested as sorted files, which skips its log and its memtable.
//!
//! `COUNTERSIGN_ROCKSDB` overrides options, in RocksDB's own syntax.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io, iter, thread};

use countersign_types::Span;
use countersign_types::disk::Space;
use lsm_tree::Slice;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, IngestExternalFileOptions, Options,
    ReadOptions, SstFileWriter,
};

use super::super::buffer::Buffer;
use super::super::manifest::SPACES;
use super::super::merge::{Merged, Source};
use super::super::table::Entry;
use super::{Engine, Sizes, Snapshot, stored_bounds, stored_key};

const BLOCK_BYTES: usize = 16 << 10;

pub struct Rocks {
    db: Arc<DB>,
    options: Options,
    dir: PathBuf,
    stretch_bytes: usize,
}

impl Rocks {
    pub fn open(dir: &Path, sizes: &Sizes) -> Result<Self, rocksdb::Error> {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&Cache::new_lru_cache(sizes.cache_bytes));
        table.set_block_size(BLOCK_BYTES);
        table.set_hybrid_ribbon_filter(10.0, 1);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_index_block_restart_interval(16);
        table.set_partition_filters(true);
        table.set_cache_index_and_filter_blocks(true);
        table.set_cache_index_and_filter_blocks_with_high_priority(true);
        table.set_pin_top_level_index_and_filter(true);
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
        options.set_max_background_jobs(3);
        options.set_bytes_per_sync(512 << 10);
        options.set_avoid_unnecessary_blocking_io(true);
        if let Ok(overrides) = env::var("COUNTERSIGN_ROCKSDB") {
            options = options.get_options_from_string(overrides)?;
        }
        options.set_block_based_table_factory(&table);
        options.add_compact_on_deletion_collector_factory(16384, 16000, 0.5);
        let db = Arc::new(DB::open(&options, dir)?);
        Ok(Self { db, options, dir: dir.into(), stretch_bytes: sizes.table_bytes as usize / 16 })
    }

    /// Ingestion is exempt from RocksDB's own write stalls, so its default thresholds are applied here.
    fn wait_for_compaction(&self) -> Result<(), rocksdb::Error> {
        loop {
            let files = self.db.property_int_value("rocksdb.num-files-at-level0")?.unwrap_or(0);
            thread::sleep(Duration::from_millis(8 * files.saturating_sub(20)));
            if files < 36 {
                return Ok(());
            }
        }
    }

    /// A long stretch of copied rows gets a file of its own, which RocksDB puts in the lowest level it can.
    fn ingest(
        &self,
        buffer: &Buffer,
        wrote: &mut dyn FnMut(usize),
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        self.wait_for_compaction()?;
        let (mut paths, mut writing, everything) = (Vec::new(), None::<SstFileWriter>, Span::default());
        for space in SPACES {
            let stretches = buffer.stretches(space, self.stretch_bytes);
            let mut cuts =
                stretches.iter().flat_map(|span| [Some(&span.start), span.end.as_ref()]).flatten().peekable();
            for entry in Merged::new(buffer.scan(space, &everything, false), false)? {
                let entry = entry?;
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
                    Some(value) => writer.put(&entry.stored_key, value)?,
                    None => writer.delete(&entry.stored_key)?,
                }
            }
        }
        if let Some(mut writer) = writing {
            writer.finish()?;
            let mut moving = IngestExternalFileOptions::default();
            moving.set_move_files(true);
            self.db.ingest_external_file_opts(&moving, paths)?;
        }
        Ok(())
    }
}

impl Engine for Rocks {
    fn save(&self, buffer: &Buffer, wrote: &mut dyn FnMut(usize)) -> io::Result<()> {
        self.ingest(buffer, wrote).map_err(io::Error::other)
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
    fn get(&self, space: Space, key: &[u8]) -> io::Result<Option<Slice>> {
        let value = self.borrow_dependent().get_pinned(stored_key(space, key)).map_err(io::Error::other)?;
        Ok(value.map(|value| Slice::from(&*value)))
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
                Some((key, value)) => Some(Ok(Entry { stored_key: key.into(), value: Some(value.into()) })),
                None => cursor.status().err().map(|error| Err(io::Error::other(error))),
            }
        });
        Box::new(entries.fuse())
    }
}
