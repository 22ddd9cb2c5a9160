//! Sorted, immutable files.
//!
//! ```text
//! blocks of rows | each section's index of blocks, and its filter | the index of sections | if encrypted, its keying
//! ```
//!
//! The manifest says where the index of sections begins, and it stays in memory. So finding a row takes two searches and a
//! filter in memory, and one read of a block. The manifest has the keying too, and the file has it only so that it
//! can still be read once it has been set aside.

mod block;
mod builder;
mod filter;
mod index;
mod output;
mod reading;
mod released;
mod warmth;

use std::io::{self, ErrorKind};
use std::iter;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use byteview::ByteView;
use countersign_types::disk::{Space, open_tables};
use countersign_types::{Bytes, Span};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use super::merge::Source;
use super::sample::Sample;
use crate::encryption::{Cipher, Keying};
use crate::file_system::Access;
use crate::folder::{Folder, damaged, is_damage};
pub use block::sound_blocks;
pub use builder::Builder;
use index::{Index, Section};
use reading::Reading;
pub use released::ReleasedFacts;

/// Small blocks are the quickest to read, and large ones have the smallest index.
const BLOCK_BYTES: RangeInclusive<u64> = 4 << 10..=32 << 10;
/// The cache is a quarter of the store's memory.
const COMPRESSED_FROM_CACHES: u64 = 4;
/// About what an index takes for each block.
const INDEX_BYTES_PER_BLOCK: u64 = 16;
/// A row's lengths, and its share of the index and the filter.
const ENTRY_OVERHEAD_BYTES: usize = 4;

/// A key and its value, or the news that it was deleted.
pub struct Entry {
    pub key: Bytes,
    pub value: Option<ByteView>,
}

impl Entry {
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.key.len() + self.value.as_ref().map_or(0, |value| value.len())
    }
}

/// A key prepared for looking up in many tables.
pub struct Probe<'a> {
    pub key: &'a [u8],
    filter_hash: u64,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, filter_hash: filter::hash(key) }
    }
}

/// What the manifest says of a table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Facts {
    pub id: u64,
    pub space: Space,
    pub first: Bytes,
    pub last: Bytes,
    /// Of its entries, before compression. Merges are planned by this.
    pub bytes: u64,
    pub file_bytes: u64,
    pub rows: u64,
    pub deletes: u64,
    format: Format,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Format {
    Released(released::Checks),
    Plain { sections_at: u32 },
    Encrypted { sections_at: u32, keying: Keying },
}

impl Format {
    fn new(sections_at: u32, keying: Option<Keying>) -> Self {
        keying.map_or(Self::Plain { sections_at }, |keying| Self::Encrypted { sections_at, keying })
    }
}

impl Facts {
    pub fn is_outdated(&self) -> bool {
        matches!(self.format, Format::Released(_))
    }

    fn keying(&self) -> Option<Keying> {
        if let Format::Encrypted { keying, .. } = self.format { Some(keying) } else { None }
    }

    /// What follows its last block.
    fn trailer(&self) -> Vec<u8> {
        self.keying().map_or(Vec::new(), |keying| keying.to_bytes().into())
    }
}

pub struct Table {
    pub facts: Facts,
    /// Empty unless this process wrote the table.
    pub tombstones: Sample,
    reader: Reader,
    cipher: Option<Cipher>,
}

enum Reader {
    Released(released::Table),
    Current(Index<Section>),
}

pub fn file_name(id: u64) -> String {
    format!("{id}.table")
}

/// An empty file that tells the next opening of the store to salvage a table.
pub fn suspect_mark(id: u64) -> String {
    format!("{id}.suspect")
}

/// A file that is missing or short is damaged too. An I/O error proves nothing: it may pass, and may strike every copy
/// of a range at once.
fn read_error(id: u64, error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
            damaged(format!("{}: {error}", file_name(id)))
        }
        _ => error,
    }
}

/// A handle on the tables of one folder. All handles share their caches.
#[derive(Clone)]
pub struct Tables {
    pub folder: Arc<Folder>,
    caches: Arc<reading::Caches>,
    released: Arc<released::Caches>,
    next_id: Arc<AtomicU64>,
    /// Of all tables' entries.
    pub stored_bytes: Arc<AtomicU64>,
    stored_rows: Arc<AtomicU64>,
    fills_cache: bool,
    pub may_wait: bool,
    minds_warmth: bool,
}

impl Tables {
    pub fn new(folder: Arc<Folder>, cache_bytes: usize) -> io::Result<Self> {
        let names = folder.names()?;
        let ids = names.iter().filter_map(|name| name.split_once('.')?.0.parse::<u64>().ok());
        Ok(Self {
            next_id: Arc::new(AtomicU64::new(ids.max().unwrap_or(0) + 1)),
            stored_bytes: Arc::default(),
            stored_rows: Arc::default(),
            folder,
            caches: Arc::new(reading::Caches::new(
                cache_bytes,
                open_tables(getrlimit(Resource::Nofile).current),
            )),
            // The two fill in turn, as tables are rewritten.
            released: Arc::new(released::Caches::new(cache_bytes / 4)),
            fills_cache: true,
            may_wait: true,
            minds_warmth: true,
        })
    }

    /// For reading each block once, without pushing out those that clients use.
    pub fn uncached(&self) -> Self {
        Self { fills_cache: false, ..self.clone() }
    }

    /// For the event loop. A read that would wait for the disk fails with [`ErrorKind::WouldBlock`].
    pub fn unwaiting(&self) -> Self {
        Self { may_wait: false, ..self.clone() }
    }

    /// It reads alike whether or not most blocks are missing from the kernel's cache.
    pub fn ignoring_warmth(&self) -> Self {
        Self { minds_warmth: false, ..self.clone() }
    }

    fn is_cold(&self) -> bool {
        self.minds_warmth && self.caches.warmth.is_cold()
    }

    /// Whether this handle reads no blocks for now, since most would have to come from the disk.
    pub fn expects_to_block(&self) -> bool {
        !self.may_wait && self.is_cold()
    }

    /// Keeps an id from being given to a new table, even though its file may be missing.
    pub fn claim(&self, id: u64) {
        self.next_id.fetch_max(id + 1, Ordering::Relaxed);
    }

    /// It bypasses the page cache if it `is_copied` from another node, or if the store does not fit there anyway.
    pub fn create(&self, space: Space, is_copied: bool) -> io::Result<Builder<'_>> {
        Builder::new(self, self.next_id.fetch_add(1, Ordering::Relaxed), space, is_copied)
    }

    pub fn note_stored<'a>(&self, all: impl Iterator<Item = &'a Facts>) {
        let (bytes, rows) = all.fold((0, 0), |(bytes, rows), facts| (bytes + facts.bytes, rows + facts.rows));
        self.stored_bytes.store(bytes, Ordering::Relaxed);
        self.stored_rows.store(rows, Ordering::Relaxed);
    }

    /// The part of the cache that twice all the indexes and filters would leave empty.
    pub fn unused_cache_bytes(&self) -> usize {
        let blocks = self.stored_bytes.load(Ordering::Relaxed) / BLOCK_BYTES.start();
        let filter_bytes = self.stored_rows.load(Ordering::Relaxed) * filter::BITS_PER_KEY as u64 / 8;
        self.caches.bytes().saturating_sub(2 * (blocks * INDEX_BYTES_PER_BLOCK + filter_bytes)) as usize
    }

    /// The least at which all indexes would take a third of the cache. Older tables may have smaller blocks.
    fn block_bytes(&self) -> usize {
        let blocks = (self.caches.bytes() / 3 / INDEX_BYTES_PER_BLOCK).max(1);
        let bytes = self.stored_bytes.load(Ordering::Relaxed) / blocks;
        bytes.clamp(*BLOCK_BYTES.start(), *BLOCK_BYTES.end()) as usize
    }

    /// A store that is smaller than its own memory saves nothing that matters, and would pay at every merge and read.
    fn is_worth_compressing(&self) -> bool {
        self.stored_bytes.load(Ordering::Relaxed) > COMPRESSED_FROM_CACHES * self.caches.bytes()
    }

    /// Whether a table is plain although there is a key, or is under an older one.
    pub fn needs_converting(&self, facts: &Facts) -> bool {
        facts.keying().map(|keying| keying.key) != self.folder.disk.keys.newest_id()
    }

    fn cipher(&self, facts: &Facts) -> io::Result<Option<Cipher>> {
        Cipher::of(facts.keying(), &self.folder.disk.keys)
    }

    fn reading<'a>(&'a self, table: &'a Table) -> Reading<'a> {
        self.reading_as(&table.facts, table.cipher.as_ref())
    }

    fn reading_as<'a>(&'a self, facts: &Facts, cipher: Option<&'a Cipher>) -> Reading<'a> {
        Reading { tables: self, id: facts.id, cipher }
    }

    pub fn open(&self, facts: &Facts) -> io::Result<Table> {
        let (name, cipher) = (file_name(facts.id), self.cipher(facts)?);
        let open = || match facts.format {
            _ if self.folder.metadata(&name)?.bytes != facts.file_bytes => {
                Err(damaged("its length has changed"))
            }
            Format::Released(checks) => {
                released::Table::open(self.folder.path(&name), facts, checks, &self.released)
                    .map(Reader::Released)
            }
            Format::Plain { sections_at } | Format::Encrypted { sections_at, .. } => self
                .reading_as(facts, cipher.as_ref())
                .index(sections_at..facts.file_bytes as u32)
                .map(Reader::Current),
        };
        let reader = open().map_err(|error| self.suspect(facts.id, error))?;
        Ok(Table { facts: facts.clone(), tombstones: Sample::default(), reader, cipher })
    }

    /// Nothing may be reading the table.
    pub fn delete(&self, table: Table) {
        match table.reader {
            Reader::Released(table) => table.delete(),
            Reader::Current(sections) => {
                self.caches.forget(table.facts.id, &sections);
                self.remove_file(table.facts.id);
            }
        }
    }

    /// If it stays, the next opening of the store deletes it.
    pub fn remove_file(&self, id: u64) {
        self.caches.close_file(id);
        self.folder.remove(&file_name(id)).ok();
    }

    pub fn close_files(&self) {
        self.caches.close_files();
    }

    /// Classifies an error in reading a table, and marks the table if it is damaged.
    pub fn suspect(&self, id: u64, error: io::Error) -> io::Error {
        super::unreadable::note(&self.folder, id, &error);
        let error = read_error(id, error);
        // If the mark is lost, the damage is merely found again.
        if is_damage(&error)
            && let Err(failure) = self.folder.open_file(&suspect_mark(id), Access::Create)
        {
            return failure;
        }
        error
    }

    /// Whether the filters of this many rows would leave most of the cache to the indexes.
    pub fn can_cache_filters(&self, rows: u64) -> bool {
        rows * filter::BITS_PER_KEY as u64 / 8 <= self.caches.bytes() / 3
    }

    /// The key's value or its tombstone, if the table has either.
    pub fn get(
        &self,
        table: &Table,
        probe: &Probe,
        use_filter: bool,
    ) -> io::Result<Option<Option<ByteView>>> {
        let found = match &table.reader {
            Reader::Current(sections) => {
                self.reading(table).get(sections, probe.key, use_filter.then_some(probe.filter_hash))
            }
            Reader::Released(_) if !self.may_wait => Err(ErrorKind::WouldBlock.into()),
            Reader::Released(file) => file.get(table.facts.space, probe.key),
        };
        found.map_err(|error| self.suspect(table.facts.id, error))
    }

    /// The span must not be empty.
    pub fn scan<'a>(&'a self, table: &'a Table, span: Span, reverse: bool) -> Source<'a> {
        let entries = match &table.reader {
            Reader::Current(sections) => self.reading(table).scan(sections, span, reverse),
            Reader::Released(_) if !self.may_wait => Box::new(iter::once(Err(ErrorKind::WouldBlock.into()))),
            Reader::Released(file) => file.scan(&table.facts, &span, reverse),
        };
        Box::new(entries.map(|entry| entry.map_err(|error| self.suspect(table.facts.id, error))))
    }

    /// About what part of a table lies from `start` up to `end`. An outdated table cannot tell.
    pub fn part_between(&self, table: &Table, start: &[u8], end: &[u8]) -> io::Result<f64> {
        let Reader::Current(sections) = &table.reader else { return Ok(1.0) };
        let rows_end = sections.places[sections.places.len() - 1].rows_end;
        let offset = |key: &[u8]| match *key > *table.facts.last {
            true => Ok(rows_end),
            false => self.reading(table).locate(sections, key).map(|block| block.start),
        };
        let bytes = offset(end).and_then(|end| Ok(end - offset(start)?));
        Ok(f64::from(bytes.map_err(|error| self.suspect(table.facts.id, error))?) / f64::from(rows_end))
    }

    /// About what a key's row takes, unless the table is known not to have it. It reads no block of rows.
    pub fn about_row_bytes(&self, table: &Table, probe: &Probe) -> Option<usize> {
        let mean_bytes = (table.facts.bytes / table.facts.rows) as usize;
        let Reader::Current(sections) = &table.reader else { return Some(mean_bytes) };
        // A large row has a block to itself. Whoever reads the row meets any error again.
        let row_bytes =
            |block: usize| if block > 2 * self.block_bytes() { block } else { block.min(mean_bytes) };
        let block = self.reading(table).block_bytes(sections, probe.key, probe.filter_hash);
        block.map_or(Some(mean_bytes), |block| block.map(row_bytes))
    }

    /// The key of a row that lies about this far into a table, from 0 up to 1. An outdated table cannot tell.
    pub fn key_at(&self, table: &Table, part: f64) -> io::Result<Option<Bytes>> {
        let Reader::Current(sections) = &table.reader else { return Ok(None) };
        let offset = part * f64::from(sections.places[sections.places.len() - 1].rows_end - 1);
        let rows = self.reading(table).rows_at(sections, offset as u32);
        let rows = rows.map_err(|error| self.suspect(table.facts.id, error))?;
        Ok(rows.get((offset.fract() * rows.len() as f64) as usize).map(|row| row.key.clone()))
    }

    /// Reads from the start of the file, and relies on no index.
    pub fn scan_blocks(&self, facts: &Facts) -> Source<'_> {
        let id = facts.id;
        let entries = match facts.format {
            Format::Released(checks) => released::scan_blocks(&self.folder.path(&file_name(id)), checks),
            Format::Plain { .. } | Format::Encrypted { .. } => reading::scan_blocks(self, facts.clone()),
        };
        Box::new(entries.map(move |entry| entry.map_err(|error| read_error(id, error))))
    }

    /// Reads a whole file, and fails if any byte of it has changed.
    pub fn verify(&self, facts: &Facts) -> io::Result<()> {
        let table = self.open(facts)?;
        let verified = match facts.format {
            Format::Plain { .. } | Format::Encrypted { .. } => self.reading(&table).verify(&facts.trailer()),
            Format::Released(checks) => released::verify(&self.folder.path(&file_name(facts.id)), checks),
        };
        verified.map_err(|error| read_error(facts.id, error))
    }
}
