//! Sorted, immutable files.
//!
//! ```text
//! blocks of rows | copies of small rows | each section's index of blocks, and a filter | the index of sections | if encrypted, its keying
//! ```
//!
//! The manifest says where the index of sections begins, and it stays in memory. So finding a row takes two searches and a
//! filter in memory, and one read of a block. The manifest has the keying too, and the file has it only so that it
//! can still be read once it has been set aside.

mod absences;
mod block;
mod builder;
mod filter;
mod index;
mod inspection;
mod lent;
mod output;
mod reading;
mod released;
mod small;
mod warmth;
mod windows;

use std::io::{self, ErrorKind};
use std::iter;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use byteview::ByteView;
use countersign_types::disk::{Space, open_tables};
use countersign_types::{Bytes, Span, keys};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use super::merge::Source;
use super::sample::Sample;
use crate::encryption::{Cipher, Keying};
use crate::file_system::Access;
use crate::folder::{Folder, damaged, is_damage};
use crate::limits::*;
pub use block::{sound_blocks, start};
pub use builder::Builder;
pub use filter::Sieve;
pub use index::Index;
use index::Section;
pub use lent::Lent;
use reading::Reading;
pub use released::ReleasedFacts;
use warmth::Warmth;

/// Small blocks are the quickest to read, and large ones have the smallest index.
const BLOCK_BYTES: RangeInclusive<u64> = 4 << 10..=32 << 10;
/// The cache is a quarter of the store's memory.
const COMPRESSED_FROM_CACHES: u64 = 4;
/// Rows are also compressed once they come to this part of the spare room, so that more memory never fills a disk.
const UNCOMPRESSED_PART: u64 = 8;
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

    pub fn row(&self) -> Row<'_> {
        (&self.key, self.value.as_deref())
    }

    pub fn bytes(&self) -> usize {
        row_bytes(self.row())
    }
}

/// An [`Entry`] that is borrowed.
pub type Row<'a> = (&'a [u8], Option<&'a [u8]>);

pub fn row_bytes((key, value): Row) -> usize {
    ENTRY_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len)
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

    /// For the tag that all of a span's keys have, if there is one.
    pub fn of_tag(span: &'a Span) -> Option<Self> {
        keys::tag(&span.start)
            .filter(|tag| span.end.as_ref().is_some_and(|end| ends_within(end, tag)))
            .map(Self::new)
    }
}

/// Whether a span's end has the tag, or is the first key after all that do.
fn ends_within(end: &[u8], tag: &[u8]) -> bool {
    end.starts_with(tag) || end.strip_suffix(b"~") == tag.strip_suffix(b"}")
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
    Plain {
        sections_at: u32,
    },
    /// Its filters are shared out [by hash](filter::part), not by section. In [`Space::Data`] they also hold
    /// its keys' tags, and it may have copies of [small] rows. It is encrypted if it has a keying.
    Tagged {
        sections_at: u32,
        keying: Option<Keying>,
        sweep: u64,
    },
}

impl Facts {
    pub fn is_outdated(&self) -> bool {
        matches!(self.format, Format::Released(_))
    }

    /// Only [cut-offs](super::cutoffs) after this one apply to its rows.
    pub fn sweep(&self) -> u64 {
        if let Format::Tagged { sweep, .. } = self.format { sweep } else { 0 }
    }

    fn has_tags(&self) -> bool {
        self.space == Space::Data && matches!(self.format, Format::Tagged { .. })
    }

    fn keying(&self) -> Option<Keying> {
        if let Format::Tagged { keying, .. } = self.format { keying } else { None }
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
    /// The copy of each section's [small] rows, up to the last section that has one.
    smalls: Vec<Option<Section>>,
    cipher: Option<Cipher>,
    /// What its filters and its indexes take in the file.
    pub filter_bytes: usize,
    index_bytes: usize,
    /// Without one, its filters are read as they are needed, through the cache.
    sieve: RwLock<Option<Sieve>>,
}

impl Table {
    fn new(
        facts: Facts,
        tombstones: Sample,
        (reader, smalls): (Reader, Vec<Option<Section>>),
        cipher: Option<Cipher>,
    ) -> Self {
        let sections = if let Reader::Current(sections) = &reader { &sections.places[..] } else { &[] };
        let filter_bytes = sections.iter().map(|it| (it.filter_end - it.filter_at) as usize).sum();
        let index_bytes = sections.iter().map(|it| (it.filter_at - it.index_at) as usize).sum();
        Self {
            facts,
            tombstones,
            reader,
            smalls,
            cipher,
            filter_bytes,
            index_bytes,
            sieve: RwLock::default(),
        }
    }

    fn sieve(&self) -> RwLockReadGuard<'_, Option<Sieve>> {
        self.sieve.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn hold(&self, sieve: Option<Sieve>) {
        if sieve.is_some() || self.fold().is_some() {
            *self.sieve.write().unwrap_or_else(PoisonError::into_inner) = sieve;
        }
    }

    pub fn fold(&self) -> Option<usize> {
        self.sieve().as_ref().map(|sieve| sieve.fold)
    }

    pub fn sieve_bytes(&self) -> usize {
        self.sieve().as_ref().map_or(0, Sieve::memory_bytes)
    }

    /// Its filters, if they are in memory and can be asked without the key.
    pub fn screen(&self) -> Option<Screen> {
        let sieve = self.sieve().clone().filter(|_| matches!(self.facts.format, Format::Tagged { .. }))?;
        Some(Screen { sieve, has_small_rows: !self.smalls.is_empty() })
    }
}

#[derive(Clone)]
pub struct Screen {
    sieve: Sieve,
    has_small_rows: bool,
}

impl Screen {
    /// The one line that tells of a key, or a tag. This does not read it.
    #[inline]
    pub fn line(&self, probe: &Probe) -> &filter::LineBytes {
        self.sieve.line(filter::part(probe.filter_hash, self.sieve.count()), probe.filter_hash)
    }

    #[inline]
    pub fn passes(&self, line: &filter::LineBytes, probe: &Probe) -> bool {
        filter::may_hold(line, probe.filter_hash)
            | (self.has_small_rows && filter::may_hold(line, filter::of_small_row(probe.filter_hash)))
    }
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
    /// What the disk can take before writes are refused.
    pub spare_bytes: Arc<AtomicU64>,
    /// The memory that filters and the caches need.
    taken_bytes: Arc<AtomicU64>,
    pub absences: Arc<absences::Absences>,
    fills_cache: bool,
    checks_small_rows: bool,
    uses_windows: bool,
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
            spare_bytes: Arc::new(u64::MAX.into()),
            taken_bytes: Arc::default(),
            absences: Arc::default(),
            folder,
            caches: Arc::new(reading::Caches::new(
                cache_bytes,
                open_tables(getrlimit(Resource::Nofile).current),
            )),
            // The two fill in turn, as tables are rewritten.
            released: Arc::new(released::Caches::new(cache_bytes / 4)),
            fills_cache: true,
            checks_small_rows: false,
            uses_windows: false,
            may_wait: true,
            minds_warmth: true,
        })
    }

    /// For reading each block once, without pushing out those that clients use. It [inspects](inspection) them.
    pub fn uncached(&self) -> Self {
        Self { fills_cache: false, ..self.clone() }
    }

    /// The same, and its long scans read through [windows](mod@windows).
    pub fn for_images(&self) -> Self {
        Self { uses_windows: true, ..self.uncached() }
    }

    #[cfg(test)]
    pub fn windows(&self) -> usize {
        self.caches.windows.count()
    }

    pub fn age_windows(&self) {
        self.caches.windows.age();
    }

    /// Like [`Self::uncached`], and its scans check the copies of [small] rows too.
    pub fn thorough(&self) -> Self {
        Self { checks_small_rows: true, ..self.uncached() }
    }

    /// For the event loop. A read that would wait for the disk fails with [`ErrorKind::WouldBlock`].
    pub fn unwaiting(&self) -> Self {
        Self { may_wait: false, ..self.clone() }
    }

    /// It reads alike whether or not most blocks are missing from the kernel's cache.
    pub fn ignoring_warmth(&self) -> Self {
        Self { minds_warmth: false, ..self.clone() }
    }

    fn is_cold(&self, warmth: &Warmth) -> bool {
        self.minds_warmth && warmth.is_cold()
    }

    /// Whether this handle reads no blocks for now, since most would have to come from the disk.
    pub fn expects_to_block(&self) -> bool {
        !self.may_wait && self.is_cold(&self.caches.warmth)
    }

    /// Keeps an id from being given to a new table, even though its file may be missing.
    pub fn claim(&self, id: u64) {
        self.next_id.fetch_max(id + 1, Ordering::Relaxed);
    }

    /// It bypasses the page cache if it `is_copied` from another node, or if the store does not fit there anyway.
    pub fn create(&self, space: Space, is_copied: bool) -> io::Result<Builder> {
        Builder::new(self, self.next_id.fetch_add(1, Ordering::Relaxed), space, is_copied)
    }

    pub fn note_stored<'a>(&self, all: impl Iterator<Item = &'a Facts>) {
        self.stored_bytes.store(all.map(|facts| facts.bytes).sum(), Ordering::Relaxed);
    }

    /// Gives the cache of indexes what these tables need, as far as their filters leave room.
    pub fn share_memory<'a>(&self, all: impl Iterator<Item = &'a Table>) {
        let (mut sieve_bytes, mut wanted_bytes) = (0, 0);
        for table in all {
            sieve_bytes += table.sieve_bytes();
            // An index is larger once it is decoded, and the cache needs some slack.
            wanted_bytes +=
                2 * table.index_bytes + if table.fold().is_none() { table.filter_bytes } else { 0 };
        }
        let room_bytes = (MOST_TABLES_SHARE * self.share_bytes()).saturating_sub(sieve_bytes);
        let taken_bytes = sieve_bytes + self.caches.resize(wanted_bytes.min(room_bytes));
        self.taken_bytes.store(taken_bytes as u64, Ordering::Relaxed);
    }

    pub fn share_bytes(&self) -> usize {
        self.caches.most_bytes / BLOCK_CACHE_SHARE
    }

    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes.load(Ordering::Relaxed) as usize
    }

    /// The least at which all indexes would take a third of the cache. Older tables may have smaller blocks.
    fn block_bytes(&self) -> usize {
        let blocks = (self.caches.bytes() / 3 / INDEX_BYTES_PER_BLOCK).max(1);
        let bytes = self.stored_bytes.load(Ordering::Relaxed) / blocks;
        bytes.clamp(*BLOCK_BYTES.start(), *BLOCK_BYTES.end()) as usize
    }

    /// A store that is smaller than its own memory, and far smaller than its disk's spare room, saves nothing that matters.
    /// It would pay at every merge and read.
    fn is_worth_compressing(&self) -> bool {
        let spared_bytes = self.spare_bytes.load(Ordering::Relaxed) / UNCOMPRESSED_PART;
        self.stored_bytes.load(Ordering::Relaxed)
            > spared_bytes.min(COMPRESSED_FROM_CACHES * self.caches.bytes())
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
        Reading { tables: self, id: facts.id, cipher, warmth: &self.caches.warmth }
    }

    pub fn open(&self, facts: &Facts) -> io::Result<Table> {
        let (name, cipher) = (file_name(facts.id), self.cipher(facts)?);
        let (reading, end) = (self.reading_as(facts, cipher.as_ref()), facts.file_bytes as u32);
        let open = || match facts.format {
            _ if self.folder.metadata(&name)?.bytes != facts.file_bytes => {
                Err(damaged("its length has changed"))
            }
            Format::Released(checks) => {
                released::Table::open(self.folder.path(&name), facts, checks, &self.released)
                    .map(|table| (Reader::Released(table), Vec::new()))
            }
            Format::Plain { sections_at } => {
                Ok((Reader::Current(reading.decoded(sections_at..end)?), Vec::new()))
            }
            Format::Tagged { sections_at, .. } => reading
                .decoded(sections_at..end)
                .map(|(sections, smalls)| (Reader::Current(sections), smalls)),
        };
        let reader = open().map_err(|error| self.suspect(facts.id, error))?;
        Ok(Table::new(facts.clone(), Sample::default(), reader, cipher))
    }

    /// It marks no table, whatever the error.
    pub fn read_sieve(&self, table: &Table, fold: usize) -> io::Result<Sieve> {
        let Reader::Current(sections) = &table.reader else { return Err(ErrorKind::Unsupported.into()) };
        Ok(Sieve::new(fold, &self.reading(table).filters(&sections.places)?))
    }

    /// Nothing may be reading the table.
    pub fn delete(&self, table: Table) {
        match table.reader {
            Reader::Released(table) => table.delete(),
            Reader::Current(sections) => {
                self.caches.forget(
                    table.facts.id,
                    sections.places.into_iter().chain(table.smalls.into_iter().flatten()),
                );
                self.remove_file(table.facts.id);
            }
        }
    }

    /// If it stays, the next opening of the store deletes it.
    pub fn remove_file(&self, id: u64) {
        self.caches.close_file(id);
        self.folder.remove_gradually(&file_name(id)).ok();
    }

    #[cfg(test)]
    pub fn forget_blocks(&self) {
        self.caches.forget_rows();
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
            Reader::Current(sections) => self.get_in(table, sections, probe, use_filter),
            Reader::Released(_) if !self.may_wait => Err(ErrorKind::WouldBlock.into()),
            Reader::Released(file) => file.get(table.facts.space, probe.key),
        };
        found.map_err(|error| self.suspect(table.facts.id, error))
    }

    /// Asks the filter for a hash whose key belongs in the section `at`. Without a sieve it reads that filter.
    fn may_hold(
        &self,
        (table, sieve): (&Table, Option<&Sieve>),
        (sections, at): (&Index<Section>, usize),
        hash: u64,
    ) -> io::Result<bool> {
        let is_by_hash = matches!(table.facts.format, Format::Tagged { .. });
        let at = if is_by_hash { filter::part(hash, sections.places.len()) } else { at };
        match sieve {
            Some(sieve) => Ok(sieve.may_hold(at, hash)),
            None => self.reading(table).filter_of(sections.places[at]).map(|it| filter::may_hold(&it, hash)),
        }
    }

    fn get_in(
        &self,
        table: &Table,
        sections: &Index<Section>,
        probe: &Probe,
        use_filter: bool,
    ) -> io::Result<Option<Option<ByteView>>> {
        let (reading, at, hash) = (self.reading(table), sections.find(probe.key), probe.filter_hash);
        let (section, small, sieve) =
            (sections.places[at], table.smalls.get(at).copied().flatten(), table.sieve().clone());
        let may_hold = |hash| self.may_hold((table, sieve.as_ref()), (sections, at), hash);
        let [may_be_small, may_be_other] = match sieve.is_some() || use_filter {
            true => [small.is_some() && may_hold(filter::of_small_row(hash))?, may_hold(hash)?],
            false => [!self.caches.small_warmth.is_cold(), true],
        };
        // A second look, at another line, stops most of the keys that a folded filter passes in error.
        if sieve.as_ref().is_some_and(|it| it.fold > 1)
            && let Some(tag) = keys::tag(probe.key).filter(|_| table.facts.has_tags())
            && !may_hold(filter::hash(tag))?
        {
            return Ok(None);
        }
        if let Some(small) = small.filter(|_| may_be_small)
            && let found @ Some(_) =
                (Reading { warmth: &self.caches.small_warmth, ..reading }).get(small, probe.key)?
        {
            return Ok(found);
        }
        if may_be_other { reading.get(section, probe.key) } else { Ok(None) }
    }

    /// The span must not be empty.
    pub fn scan<'a>(&'a self, table: &'a Table, span: Span, reverse: bool) -> Source<'a> {
        let entries = match &table.reader {
            Reader::Current(sections) => self.reading(table).scan((sections, &table.smalls), span, reverse),
            Reader::Released(_) if !self.may_wait => Box::new(iter::once(Err(ErrorKind::WouldBlock.into()))),
            Reader::Released(file) => inspection::in_order(file.scan(&table.facts, &span, reverse), reverse),
        };
        Box::new(entries.map(|entry| entry.map_err(|error| self.suspect(table.facts.id, error))))
    }

    /// Reads the block with which a scan would begin, and keeps it in the cache. The scan meets any error itself.
    pub fn ask_for_first_block(&self, table: &Table, span: Span, reverse: bool) {
        if let Reader::Current(sections) = &table.reader {
            _ = self.reading(table).blocks((sections, &table.smalls), span, reverse).next_contents();
        }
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

    /// About what a key's row takes, unless the table is known not to have it, or has a copy of it as a [small] row. It reads no block of rows.
    pub fn about_row_bytes(&self, table: &Table, probe: &Probe) -> Option<usize> {
        let mean_bytes = (table.facts.bytes / table.facts.rows) as usize;
        let Reader::Current(sections) = &table.reader else { return Some(mean_bytes) };
        let place = (sections, sections.find(probe.key));
        if !self.may_hold((table, table.sieve().as_ref()), place, probe.filter_hash).unwrap_or(true) {
            return None;
        }
        // A large row has a block to itself. Whoever reads the row meets any error again.
        let row_bytes =
            |block: usize| if block > 2 * self.block_bytes() { block } else { block.min(mean_bytes) };
        Some(
            self.reading(table)
                .locate(sections, probe.key)
                .map_or(mean_bytes, |block| row_bytes(block.len())),
        )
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
            Format::Plain { .. } | Format::Tagged { .. } => reading::scan_blocks(self, facts.clone()),
        };
        Box::new(entries.map(move |entry| entry.map_err(|error| read_error(id, error))))
    }

    /// Reads a whole file, and fails if any byte of it has changed.
    pub fn verify(&self, facts: &Facts) -> io::Result<()> {
        let table = self.open(facts)?;
        let verified = match facts.format {
            Format::Plain { .. } | Format::Tagged { .. } => self.reading(&table).verify(&facts.trailer()),
            Format::Released(checks) => released::verify(&self.folder.path(&file_name(facts.id)), checks),
        };
        verified.map_err(|error| read_error(facts.id, error))
    }
}
