//! Reads a table. Indexes and filters are cached here, and a few blocks of rows for short listings.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::{iter, mem};

use byteview::ByteView;
use countersign_types::disk::OPEN_TABLES_MIN;
use countersign_types::{Bytes, Span, codec};
use foldhash::fast::SeedableRandomState;
use quick_cache::OptionsBuilder;
use quick_cache::sync::Cache;
use serde::de::DeserializeOwned;

use super::super::merge::Source;
use super::block::{Address, Cursor, unpack};
use super::index::{Index, Section};
use super::inspection::{Inspection, disorder};
use super::warmth::Warmth;
use super::windows::{WINDOW_BYTES, Windows};
use super::{Entry, Facts, Tables, file_name};
use crate::encryption::Cipher;
use crate::faults;
use crate::file_system::{Access, Caching, File, Hint};
use crate::folder::damaged;
use crate::limits::*;
use crate::threads;

/// An item's place in the cache, and its allocations' headers.
const CACHED_OVERHEAD_BYTES: usize = 256;
const CACHED_TYPICAL_BYTES: usize = 4 << 10;
/// Blocks of rows have this part of the cache to themselves, so that they push out no index.
const ROWS_PART: usize = 8;
/// The cache turns away whatever outweighs a shard, and an index that an earlier release wrote may take 2 MiB.
const LEAST_SHARD_BYTES: usize = 4 << 20;
const MOST_SHARDS: usize = 64;

#[derive(Clone)]
enum Cached {
    Index(Arc<Index<u32>>),
    /// A filter, or rows.
    Plain(ByteView),
}

#[derive(Clone)]
struct Weigher;

impl quick_cache::Weighter<(u64, u32), Cached> for Weigher {
    fn weight(&self, _: &(u64, u32), cached: &Cached) -> u64 {
        let bytes = match cached {
            Cached::Index(index) => index.memory_bytes(),
            Cached::Plain(contents) => contents.len(),
        };
        (bytes + CACHED_OVERHEAD_BYTES) as u64
    }
}

/// By table and offset.
type Blocks = Cache<(u64, u32), Cached, Weigher, SeedableRandomState>;

pub struct Caches {
    pub most_bytes: usize,
    /// With less, the cache of indexes would turn large ones away.
    least_bytes: usize,
    blocks: Blocks,
    rows: Blocks,
    files: Cache<u64, Arc<File>, quick_cache::UnitWeighter, SeedableRandomState>,
    pub windows: Windows,
    pub warmth: Warmth,
    /// The copies of [small](super::small) rows can fit in the page cache when the other blocks do not.
    pub small_warmth: Warmth,
}

impl Caches {
    pub fn new(bytes: usize, open_files: usize) -> Self {
        let hasher =
            if threads::is_scheduled() { SeedableRandomState::fixed } else { SeedableRandomState::random };
        let blocks = |bytes: usize| {
            let options = OptionsBuilder::new()
                .shards(1 << (bytes / LEAST_SHARD_BYTES).clamp(1, MOST_SHARDS).ilog2())
                .estimated_items_capacity(bytes.div_ceil(CACHED_TYPICAL_BYTES))
                .weight_capacity(bytes as u64)
                .build()
                .expect("both capacities are set");
            Cache::with_options(options, Weigher, hasher(), Default::default())
        };
        Self {
            most_bytes: bytes,
            least_bytes: (bytes / 4).min(MOST_SHARDS * LEAST_SHARD_BYTES),
            blocks: blocks(bytes - bytes / ROWS_PART),
            rows: blocks(bytes / ROWS_PART),
            files: Cache::with(
                OPEN_TABLES_MIN,
                open_files as u64,
                quick_cache::UnitWeighter,
                hasher(),
                Default::default(),
            ),
            windows: Windows::new(bytes / ROWS_PART),
            warmth: Warmth::default(),
            small_warmth: Warmth::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        (self.most_bytes - self.most_bytes / ROWS_PART) as u64
    }

    /// Gives indexes and filters about this much, and returns what the caches may then take in all.
    pub fn resize(&self, bytes: usize) -> usize {
        let bytes = bytes.clamp(self.least_bytes, self.bytes() as usize);
        self.blocks.set_capacity(bytes as u64);
        bytes + self.most_bytes / ROWS_PART
    }

    #[cfg(test)]
    pub fn forget_rows(&self) {
        self.rows.clear();
    }

    pub fn close_files(&self) {
        self.files.clear();
    }

    pub fn close_file(&self, id: u64) {
        self.files.remove(&id);
    }

    pub fn forget(&self, id: u64, sections: impl Iterator<Item = Section>) {
        for at in sections.flat_map(|section| [section.index_at, section.filter_at]) {
            self.blocks.remove(&(id, at));
        }
    }
}

/// One table's file, as some handle reads it.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub tables: &'a Tables,
    pub id: u64,
    pub cipher: Option<&'a Cipher>,
    pub warmth: &'a Warmth,
}

impl<'a> Reading<'a> {
    /// Opening a file may wait for the disk too.
    pub fn file(self) -> io::Result<Arc<File>> {
        let files = &self.tables.caches.files;
        if let Some(file) = files.get(&self.id) {
            return Ok(file);
        }
        if !self.tables.may_wait {
            return Err(ErrorKind::WouldBlock.into());
        }
        let file = Arc::new(self.tables.folder.open_file(&file_name(self.id), Access::Read)?);
        // Scans read ahead by themselves, and the kernel's guesses would only burden the disk.
        file.hint(Hint::RandomReads);
        files.insert(self.id, file.clone());
        Ok(file)
    }

    fn check_warm(self) -> io::Result<()> {
        let would_block = !self.tables.may_wait && self.tables.is_cold(self.warmth);
        if would_block { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
    }

    fn read(self, range: Range<u32>) -> io::Result<ByteView> {
        let (Tables { may_wait, fills_cache, .. }, at) = (self.tables, range.start.into());
        self.check_warm()?;
        let (file, mut bytes) = (self.file()?, ByteView::builder(range.len()));
        faults::before_read(|name| self.tables.folder.path(name), self.id, at)?;
        if !may_wait {
            self.warmth.try_read(&file, &mut bytes, at)?;
        } else if !fills_cache {
            file.read_at(&mut bytes, at, Caching::Once)?;
        } else if !(self.tables.is_cold(self.warmth) && self.warmth.try_read(&file, &mut bytes, at).is_ok()) {
            file.read_at(&mut bytes, at, Caching::Usual)?;
        }
        Ok(bytes.freeze())
    }

    fn unpack(self, bytes: ByteView, offset: u32) -> io::Result<(ByteView, usize)> {
        unpack(bytes, Address { table: self.id, offset, cipher: self.cipher })
    }

    fn block(self, range: Range<u32>) -> io::Result<ByteView> {
        Ok(self.unpack(self.read(range.clone())?, range.start)?.0)
    }

    pub fn decoded<T: DeserializeOwned>(self, range: Range<u32>) -> io::Result<T> {
        codec::decode(&self.block(range)?).map_err(|error| damaged(format!("an index: {error}")))
    }

    fn keep(self, offset: u32, cached: Cached) {
        self.tables.caches.blocks.insert((self.id, offset), cached);
    }

    /// The offsets of a section's blocks.
    fn blocks_of(self, section: Section) -> io::Result<Arc<Index<u32>>> {
        if let Some(Cached::Index(index)) = self.tables.caches.blocks.get(&(self.id, section.index_at)) {
            return Ok(index);
        }
        let index = Arc::<Index<u32>>::new(self.decoded(section.index_at..section.filter_at)?);
        self.keep(section.index_at, Cached::Index(index.clone()));
        Ok(index)
    }

    pub fn filter_of(self, section: Section) -> io::Result<ByteView> {
        if let Some(Cached::Plain(filter)) = self.tables.caches.blocks.get(&(self.id, section.filter_at)) {
            return Ok(filter);
        }
        let filter = self.block(section.filter_at..section.filter_end)?;
        self.keep(section.filter_at, Cached::Plain(filter.clone()));
        Ok(filter)
    }

    /// Those of all sections, in one read.
    pub fn filters(self, sections: &[Section]) -> io::Result<Vec<ByteView>> {
        let start = sections[0].filter_at;
        let all = self.read(start..sections[sections.len() - 1].filter_end)?;
        let filter =
            |it: &Section| Ok(self.unpack(all.slice((it.filter_at - start) as usize..), it.filter_at)?.0);
        sections.iter().map(filter).collect()
    }

    /// Where the block lies that would hold a key.
    pub fn locate(self, sections: &Index<Section>, key: &[u8]) -> io::Result<Range<u32>> {
        self.locate_in(sections.places[sections.find(key)], key)
    }

    fn locate_in(self, section: Section, key: &[u8]) -> io::Result<Range<u32>> {
        let blocks = self.blocks_of(section)?;
        Ok(extent(&blocks, blocks.find_cold(key), section))
    }

    /// The rows of the block that lies at this offset.
    pub fn rows_at(self, sections: &Index<Section>, offset: u32) -> io::Result<Vec<Entry>> {
        let section = sections.places[sections.places.partition_point(|it| it.rows_end <= offset)];
        let blocks = self.blocks_of(section)?;
        let at = blocks.places.partition_point(|&start| start <= offset) - 1;
        decode(self.block(extent(&blocks, at, section))?, &Span::default())
    }

    pub fn get(self, section: Section, key: &[u8]) -> io::Result<Option<Option<ByteView>>> {
        self.check_warm()?;
        let mut cursor = Cursor::new(self.block(self.locate_in(section, key)?)?);
        Ok((cursor.seek(key)? && cursor.key() == key).then(|| cursor.value()))
    }

    /// The span must not be empty.
    pub fn scan(self, layout: Layout<'a>, span: Span, reverse: bool) -> Source<'a> {
        let mut scan = self.blocks(layout, span, reverse);
        rows_of(move || scan.next_block())
    }

    pub fn blocks(self, layout @ (sections, _): Layout<'a>, span: Span, reverse: bool) -> Scan<'a> {
        let last = span.end.as_ref().map_or(sections.places.len() - 1, |end| sections.find(end));
        let sections = &sections.places[sections.find(&span.start)..=last];
        Scan {
            reading: self,
            span,
            reverse,
            sections,
            layout,
            inspection: None,
            edges: Vec::new(),
            read_bytes: if self.tables.fills_cache { 0 } else { READ_AHEAD_BYTES / 16 },
            unread: Vec::new(),
        }
    }

    fn sorted_keys(self, section: Section) -> io::Result<Vec<Bytes>> {
        let blocks = self.blocks_of(section)?;
        let (all, mut keys) = (self.read(blocks.places[0]..section.rows_end)?, Vec::new());
        for &at in &blocks.places {
            let (contents, _) = self.unpack(all.slice((at - blocks.places[0]) as usize..), at)?;
            keys.extend(decode(contents, &Span::default())?.into_iter().map(|row| row.key));
        }
        keys.sort();
        Ok(keys)
    }

    fn whole_file(self) -> io::Result<ByteView> {
        faults::before_read(|name| self.tables.folder.path(name), self.id, 0)?;
        let file = self.tables.folder.open_file(&file_name(self.id), Access::Read)?;
        let mut bytes = ByteView::builder(file.length()? as usize);
        file.read_at(&mut bytes, 0, Caching::Usual)?;
        Ok(bytes.freeze())
    }

    /// Every byte of a file belongs to a block, or to its trailer.
    pub fn verify(self, trailer: &[u8]) -> io::Result<()> {
        let (file, mut at) = (self.whole_file()?, 0);
        while at + trailer.len() < file.len() {
            at += self.unpack(file.slice(at..), at as u32)?.1;
        }
        if file[at..] == *trailer { Ok(()) } else { Err(damaged("its end has changed")) }
    }
}

/// Reads from the start of a file, as far as it can, and relies on no index.
pub fn scan_blocks(tables: &Tables, facts: Facts) -> Source<'_> {
    let (mut rows_left, mut at, mut opened) = (facts.rows, 0, None);
    rows_of(move || {
        if rows_left == 0 {
            return Ok(None);
        }
        let (file, cipher) = match &opened {
            Some(opened) => opened,
            None => opened.insert((tables.reading_as(&facts, None).whole_file()?, tables.cipher(&facts)?)),
        };
        let (contents, bytes) =
            tables.reading_as(&facts, cipher.as_ref()).unpack(file.slice(at..), at as u32)?;
        let rows = decode(contents, &Span::default())?;
        (at, rows_left) = (at + bytes, rows_left.saturating_sub(rows.len() as u64));
        Ok(Some(rows))
    })
}

/// Where one of a section's blocks lies.
fn extent(blocks: &Index<u32>, at: usize, section: Section) -> Range<u32> {
    blocks.places[at]..blocks.places.get(at + 1).copied().unwrap_or(section.rows_end)
}

/// The rows of each block in turn, up to the first error.
fn rows_of<'a>(mut next_block: impl FnMut() -> io::Result<Option<Vec<Entry>>> + 'a) -> Source<'a> {
    let (mut rows, mut has_ended) = (Vec::new().into_iter(), false);
    Box::new(iter::from_fn(move || {
        loop {
            if let Some(row) = rows.next() {
                return Some(Ok(row));
            }
            if mem::replace(&mut has_ended, true) {
                return None;
            }
            match next_block().transpose()? {
                Ok(block) => (rows, has_ended) = (block.into_iter(), false),
                Err(error) => return Some(Err(error)),
            }
        }
    }))
}

fn decode(contents: ByteView, span: &Span) -> io::Result<Vec<Entry>> {
    let (mut cursor, mut rows) = (Cursor::new(contents), Vec::new());
    let mut has_row = cursor.seek(&span.start)?;
    while has_row && span.ends_after(cursor.key()) {
        rows.reserve(if rows.is_empty() { 16 } else { 0 });
        rows.push(Entry { key: Bytes::copy_from_slice(cursor.key()), value: cursor.value() });
        has_row = cursor.advance()?;
    }
    Ok(rows)
}

/// A table's sections, and their copies of small rows.
type Layout<'a> = (&'a Index<Section>, &'a [Option<Section>]);

pub struct Scan<'a> {
    layout: Layout<'a>,
    inspection: Option<Inspection<'a>>,
    reading: Reading<'a>,
    pub span: Span,
    reverse: bool,
    /// Those that have not been begun.
    sections: &'a [Section],
    /// The offsets between this section's remaining blocks, the nearest last.
    edges: Vec<u32>,
    read_bytes: u32,
    /// Blocks that were read ahead, with their offsets, the nearest last.
    unread: Vec<(u32, ByteView)>,
}

impl<'a> Scan<'a> {
    pub fn next_contents(&mut self) -> io::Result<Option<ByteView>> {
        let Reading { tables, id, .. } = self.reading;
        let mut is_alone = false;
        if self.unread.is_empty() && (self.edges.len() > 1 || self.begin_section()?) {
            let offset = self.edges[self.edges.len() - 1].min(self.edges[self.edges.len() - 2]);
            if let Some(Cached::Plain(contents)) =
                tables.fills_cache.then(|| tables.caches.rows.get(&(id, offset))).flatten()
            {
                self.edges.pop();
                return Ok(Some(contents));
            }
            self.read_ahead()?;
            is_alone = self.unread.len() == 1;
        }
        let Some((offset, block)) = self.unread.pop() else { return Ok(None) };
        let (contents, _) = self.reading.unpack(block, offset)?;
        if let Some(inspection) = &self.inspection {
            inspection.check(offset, contents.clone())?;
        }
        // One of several would keep the others alive, and belongs to a long listing.
        if is_alone && tables.fills_cache {
            tables.caches.rows.insert((id, offset), Cached::Plain(contents.clone()));
        }
        Ok(Some(contents))
    }

    /// Moves a cursor on, into the next block if need be. Returns whether there was another row.
    #[inline]
    pub fn step(&mut self, cursor: &mut Cursor) -> io::Result<bool> {
        let Reading { tables, id, .. } = self.reading;
        let suspect = |error| tables.suspect(id, error);
        while !cursor.advance().map_err(suspect)? {
            let Some(contents) = self.next_contents().map_err(suspect)? else { return Ok(false) };
            *cursor = Cursor::new(contents);
        }
        Ok(true)
    }

    fn next_block(&mut self) -> io::Result<Option<Vec<Entry>>> {
        let Some(contents) = self.next_contents()? else { return Ok(None) };
        let mut rows = decode(contents, &self.span)?;
        if self.reverse {
            rows.reverse();
        }
        Ok(Some(rows))
    }

    /// Returns whether there was another.
    fn begin_section(&mut self) -> io::Result<bool> {
        let next =
            if self.reverse { self.sections.split_off_last() } else { self.sections.split_off_first() };
        let Some(&section) = next else { return Ok(false) };
        let blocks = self.reading.blocks_of(section)?;
        if !self.reading.tables.fills_cache {
            self.inspection = Some(self.inspect(section, blocks.clone())?);
        }
        let last = self.span.end.as_ref().map_or(blocks.places.len() - 1, |end| blocks.find_cold(end));
        self.edges = blocks.places[blocks.find(&self.span.start)..=last].to_vec();
        self.edges.push(blocks.places.get(last + 1).copied().unwrap_or(section.rows_end));
        if !self.reverse {
            self.edges.reverse();
        }
        Ok(true)
    }

    fn inspect(&self, section: Section, blocks: Arc<Index<u32>>) -> io::Result<Inspection<'a>> {
        let (sections, smalls) = self.layout;
        if !sections.is_sorted() || !blocks.is_sorted() {
            return Err(disorder());
        }
        let small_keys = match smalls
            .get(sections.places.partition_point(|it| it.rows_end < section.rows_end))
        {
            Some(&Some(small)) if self.reading.tables.checks_small_rows => self.reading.sorted_keys(small)?,
            _ => Vec::new(),
        };
        Ok(Inspection { sections, section, blocks, small_keys })
    }

    fn read_ahead(&mut self) -> io::Result<()> {
        let (near, wanted_bytes) =
            (self.edges[self.edges.len() - 1], (4 * self.read_bytes).min(READ_AHEAD_BYTES));
        let far =
            self.edges.partition_point(|edge| edge.abs_diff(near) > wanted_bytes).min(self.edges.len() - 2);
        let between = |one: u32, other: u32| one.min(other)..one.max(other);
        let range = between(near, self.edges[far]);
        let Reading { tables, id, .. } = self.reading;
        // A small range must not read more than its own blocks.
        let is_long = !self.sections.is_empty() || near.abs_diff(self.edges[0]) >= WINDOW_BYTES / 2;
        let windowed =
            (tables.uses_windows && is_long).then(|| tables.caches.windows.read(&tables.folder, id, &range));
        let bytes = windowed.flatten().map_or_else(|| self.reading.read(range.clone()), Ok)?;
        for block in self.edges[far..].windows(2).map(|pair| between(pair[0], pair[1])) {
            let within = (block.start - range.start) as usize..(block.end - range.start) as usize;
            self.unread.push((block.start, bytes.slice(within)));
        }
        self.edges.truncate(far + 1);
        self.read_bytes = range.len() as u32;
        Ok(())
    }
}
