//! Sorted, immutable files. Their format, with its checksummed blocks, index and Bloom filter, is
//! `lsm-tree`'s, and this module holds all calls into it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::{Bound, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};
use lsm_tree::checksum::ChecksummedWriter;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::table::{Scanner, Writer};
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, SeqNo, Slice, ValueType};
use serde::{Deserialize, Serialize};

use super::merge::Source;
use super::sample::Sample;
use crate::folder::{Folder, damaged, is_damage};

/// Table files that are kept open for reads.
const OPEN_FILES: usize = 256;
/// With the largest blocks, an index takes a 400th of its table, so the block cache holds the indexes of data
/// forty times the memory. Small tables get smaller blocks, so that a damaged one is still a small part.
const BLOCK_BYTES: RangeInclusive<u64> = 4 << 10..=16 << 10;
const BLOCKS_PER_TABLE_MIN: u64 = 64;
/// What `lsm-tree` gives each key in a Bloom filter.
const FILTER_BITS_PER_KEY: u64 = 10;
/// `lsm-tree` allocates by a count in a file's footer before it verifies the footer, so the end of the file
/// is verified first. The footer takes about 200 bytes.
const TAIL_BYTES: u64 = 512;
/// A table is synced as it is written, since one large sync would hold up the log's.
const SYNC_EVERY_BYTES: u64 = 512 << 10;
/// Writing this much takes about a tenth of a millisecond. Without a yield, an event loop that wakes on the
/// same core would wait out the scheduler's whole slice of several milliseconds.
const YIELD_EVERY_BYTES: u64 = 16 << 10;
/// A yield gives up the rest of a slice. On a core that is never idle, a writer that always yielded would get
/// almost none of it, and no checkpoint would end. So after a yield this long, it keeps its slices for a while.
const SATURATED_YIELD: Duration = Duration::from_millis(5);
const SLICES_KEPT_FOR: Duration = Duration::from_millis(500);

/// A key and its value, or the news that it was deleted.
pub struct Entry {
    /// The space and then the key, as a table cannot hold an empty key.
    pub stored_key: Slice,
    pub value: Option<Slice>,
}

impl Entry {
    pub fn key(&self) -> &[u8] {
        &self.stored_key[1..]
    }

    pub fn bytes(&self) -> usize {
        self.stored_key.len() + self.value.as_ref().map_or(0, |value| value.len())
    }
}

impl From<InternalValue> for Entry {
    fn from(stored: InternalValue) -> Self {
        Self { value: (!stored.is_tombstone()).then_some(stored.value), stored_key: stored.key.user_key }
    }
}

fn stored_key(space: Space, key: &[u8]) -> Slice {
    ByteView::fused(&[space as u8], key).into()
}

/// A key prepared for looking up in many tables.
pub struct Probe {
    stored_key: Slice,
    filter_hash: u64,
}

impl Probe {
    pub fn new(space: Space, key: &[u8]) -> Self {
        let stored_key = stored_key(space, key);
        Self { filter_hash: standard_bloom::Builder::get_hash(&stored_key), stored_key }
    }
}

/// What the manifest says of a table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Facts {
    pub id: u64,
    pub space: Space,
    pub first: Bytes,
    pub last: Bytes,
    pub bytes: u64,
    pub rows: u64,
    pub deletes: u64,
    blocks: u64,
    checksum: u128,
    tail_checksum: u32,
}

impl Facts {
    pub fn span(&self) -> Span {
        Span { start: self.first.clone(), end: Some(successor(&self.last)) }
    }
}

pub fn file_name(id: u64) -> String {
    format!("{id}.table")
}

/// An empty file that tells the next opening of the store to salvage a table.
pub fn suspect_mark(id: u64) -> String {
    format!("{id}.suspect")
}

/// Anything but a failure of the disk itself means that a table is not what was written.
fn read_error(id: u64, error: impl Into<lsm_tree::Error>) -> io::Error {
    use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match error.into() {
        lsm_tree::Error::Io(error) if !matches!(error.kind(), NotFound | UnexpectedEof | InvalidData) => {
            error
        }
        error => damaged(format!("{}: {error:?}", file_name(id))),
    }
}

fn write_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}

fn tail_checksum(file: &File, bytes: u64) -> io::Result<u32> {
    let mut tail = vec![0; bytes.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, bytes.saturating_sub(TAIL_BYTES))?;
    Ok(crc32fast::hash(&tail))
}

/// The tables of one folder, read through one cache of blocks.
pub struct Tables {
    pub folder: Arc<Folder>,
    blocks: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    next_id: Arc<AtomicU64>,
    block_bytes: u32,
}

impl Tables {
    pub fn new(folder: Arc<Folder>, cache_bytes: usize, table_bytes: u64) -> io::Result<Self> {
        let names = folder.names()?;
        let ids = names.iter().filter_map(|name| name.split_once('.')?.0.parse::<u64>().ok());
        let next_id = Arc::new(AtomicU64::new(ids.max().unwrap_or(0) + 1));
        let blocks = Arc::new(Cache::with_capacity_bytes(cache_bytes as u64));
        let descriptors = Arc::new(DescriptorTable::new(OPEN_FILES));
        let block_bytes =
            (table_bytes / BLOCKS_PER_TABLE_MIN).clamp(*BLOCK_BYTES.start(), *BLOCK_BYTES.end());
        Ok(Self { folder, blocks, descriptors, next_id, block_bytes: block_bytes as u32 })
    }

    /// The same tables without the cache, for reading each block once.
    pub fn uncached(&self) -> Self {
        Self {
            folder: self.folder.clone(),
            blocks: Arc::new(Cache::with_capacity_bytes(0)),
            descriptors: self.descriptors.clone(),
            next_id: self.next_id.clone(),
            block_bytes: self.block_bytes,
        }
    }

    /// Keeps an id from being given to a new table, even though its file may be missing.
    pub fn claim(&self, id: u64) {
        self.next_id.fetch_max(id + 1, Ordering::Relaxed);
    }

    pub fn create(&self, space: Space) -> io::Result<Builder<'_>> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let path = self.folder.new_path(&file_name(id))?;
        let writer = Writer::new(path.clone(), id, 0).map_err(write_error)?;
        // Partitions are read through the cache, so memory does not grow with the number of keys.
        let writer =
            writer.use_partitioned_index().use_partitioned_filter().use_data_block_size(self.block_bytes);
        let lz4 = std::env::var_os("COUNTERSIGN_LZ4").is_some();
        let writer = if lz4 { writer.use_data_block_compression(CompressionType::Lz4) } else { writer };
        Ok(Builder {
            tables: self,
            id,
            space,
            writer,
            file: File::open(path)?,
            bytes: 0,
            tombstones: Sample::default(),
            yields_from: Instant::now(),
        })
    }

    pub fn open(&self, facts: &Facts) -> io::Result<Table> {
        self.open_file(facts)
            .map(|file| Table { facts: facts.clone(), file, tombstones: Sample::default() })
            .map_err(|error| self.suspect(facts.id, error))
    }

    fn open_file(&self, facts: &Facts) -> lsm_tree::Result<lsm_tree::Table> {
        let file = File::open(self.folder.path(&file_name(facts.id)))?;
        if file.metadata()?.len() != facts.bytes || tail_checksum(&file, facts.bytes)? != facts.tail_checksum
        {
            return Err(lsm_tree::Error::InvalidTrailer);
        }
        self.recover(facts.id, Checksum::from_raw(facts.checksum))
    }

    fn recover(&self, id: u64, checksum: Checksum) -> lsm_tree::Result<lsm_tree::Table> {
        let (path, descriptors) = (self.folder.path(&file_name(id)), Some(self.descriptors.clone()));
        lsm_tree::Table::recover(path, checksum, 0, 0, self.blocks.clone(), descriptors, false, false)
    }

    /// Classifies an error in reading a table, and marks the table if it is damaged.
    fn suspect(&self, id: u64, error: lsm_tree::Error) -> io::Error {
        let error = read_error(id, error);
        // If the mark is lost, the damage is merely found again.
        if is_damage(&error)
            && let Err(failure) = File::create(self.folder.path(&suspect_mark(id)))
        {
            return failure;
        }
        error
    }

    /// Whether the Bloom filters of this many rows would leave most of the cache to the indexes.
    pub fn can_cache_filters(&self, rows: u64) -> bool {
        rows * FILTER_BITS_PER_KEY / 8 <= self.blocks.capacity() / 3
    }

    pub fn get(&self, table: &Table, probe: &Probe, use_filter: bool) -> io::Result<Option<Entry>> {
        let key = &probe.stored_key;
        let found = match use_filter {
            true => table.file.get(key, SeqNo::MAX, probe.filter_hash),
            false => table.file.range(key.clone()..=key.clone()).next().transpose(),
        };
        Ok(found.map_err(|error| self.suspect(table.facts.id, error))?.map(Entry::from))
    }

    pub fn scan(&self, table: &Table, span: &Span, reverse: bool) -> Source<'_> {
        let Facts { id, space, .. } = table.facts;
        // `lsm-tree` seeks to both bounds in every block, so one that excludes nothing is left out.
        let start = Some(&span.start).filter(|start| **start > table.facts.first);
        let end = span.end.as_ref().filter(|end| **end <= table.facts.last);
        let start = start.map_or(Bound::Unbounded, |key| Bound::Included(stored_key(space, key)));
        let end = end.map_or(Bound::Unbounded, |key| Bound::Excluded(stored_key(space, key)));
        let entries = table.file.range((start, end));
        let entries =
            entries.map(move |stored| stored.map(Entry::from).map_err(|error| self.suspect(id, error)));
        if reverse { Box::new(entries.rev()) } else { Box::new(entries) }
    }

    /// Reads from the start of the file, relying on neither its index nor its footer.
    pub fn scan_blocks(&self, facts: &Facts) -> Source<'_> {
        let (id, path) = (facts.id, self.folder.path(&file_name(facts.id)));
        match Scanner::new(&path, facts.blocks as usize, CompressionType::None, 0) {
            Ok(scanner) => {
                Box::new(scanner.map(move |stored| Ok(stored.map_err(|error| read_error(id, error))?.into())))
            }
            Err(error) => Box::new(std::iter::once(Err(read_error(id, error)))),
        }
    }

    /// Reads a whole file, and fails if any byte of it has changed.
    pub fn verify(&self, facts: &Facts) -> io::Result<()> {
        let verify = || {
            let mut sum = ChecksummedWriter::new(io::sink());
            io::copy(&mut File::open(self.folder.path(&file_name(facts.id)))?, &mut sum)?;
            let (got, expected) = (sum.checksum(), Checksum::from_raw(facts.checksum));
            if got == expected { Ok(()) } else { Err(lsm_tree::Error::ChecksumMismatch { got, expected }) }
        };
        verify().map_err(|error| read_error(facts.id, error))
    }
}

pub struct Table {
    pub facts: Facts,
    /// Empty unless this process wrote the table.
    pub tombstones: Sample,
    file: lsm_tree::Table,
}

impl Table {
    /// Deletes the file, and closes it.
    pub fn delete(self) {
        self.file.is_deleted.store(true, Ordering::Release);
    }
}

/// A table being written. Until a manifest names it, it is an orphan that the next opening deletes.
pub struct Builder<'a> {
    tables: &'a Tables,
    pub id: u64,
    space: Space,
    writer: Writer,
    file: File,
    pub bytes: u64,
    tombstones: Sample,
    yields_from: Instant,
}

impl Builder<'_> {
    /// Keys must ascend.
    pub fn add(&mut self, entry: Entry) -> io::Result<()> {
        let kind = if entry.value.is_some() { ValueType::Value } else { ValueType::Tombstone };
        if entry.value.is_none() {
            self.tombstones.add(entry.key(), 1);
        }
        let before = self.bytes;
        self.bytes += entry.bytes() as u64;
        let value = entry.value.unwrap_or_else(Slice::empty);
        // A table holds a key once, and the order of runs says which is newest, so no entry needs a number.
        self.writer
            .write(InternalValue::from_components(entry.stored_key, value, 0, kind))
            .map_err(write_error)?;
        let passed = |step: u64| before / step != self.bytes / step;
        if passed(SYNC_EVERY_BYTES) {
            self.tables.folder.sync(&self.file)?;
        } else if passed(YIELD_EVERY_BYTES) {
            self.give_way();
        }
        Ok(())
    }

    fn give_way(&mut self) {
        let began = Instant::now();
        if began >= self.yields_from {
            std::thread::yield_now();
            if began.elapsed() >= SATURATED_YIELD {
                self.yields_from = Instant::now() + SLICES_KEPT_FOR;
            }
        }
    }

    /// Makes the file and its name durable. It must have an entry.
    pub fn finish(self) -> io::Result<Table> {
        let (id, checksum) = self.writer.finish().map_err(write_error)?.expect("a table has an entry");
        let file = self.tables.recover(id, checksum).map_err(write_error)?;
        let (written, bytes) = (&file.metadata, self.file.metadata()?.len());
        let facts = Facts {
            id,
            space: self.space,
            first: Bytes::copy_from_slice(&written.key_range.min()[1..]),
            last: Bytes::copy_from_slice(&written.key_range.max()[1..]),
            bytes,
            rows: written.item_count,
            deletes: written.tombstone_count,
            blocks: written.data_block_count,
            checksum: checksum.into_u128(),
            tail_checksum: tail_checksum(&self.file, bytes)?,
        };
        Ok(Table { facts, file, tombstones: self.tombstones })
    }
}
