//! Writes a table.

use std::{io, mem};

use countersign_types::disk::Space;
use countersign_types::{Bytes, codec, keys};

use super::super::key::shared_bytes;
use super::super::sample::Sample;
use super::block;
use super::index::{Index, Section};
use super::output::Output;
use super::small::SmallRows;
use super::{Facts, Format, Reader, Row, Sieve, Table, Tables, file_name, filter, row_bytes};
use crate::encryption::{Cipher, Keying};

/// A read of one row steps through half a block's rows, so a smaller row counts as this large.
const ROW_BYTES_MIN: usize = 64;
/// A section's index and its filter each take a few KiB.
const SECTION_BLOCKS: usize = if cfg!(test) { 8 } else { 256 };
/// Long keys end a section sooner, since a lookup that misses the cache decodes the whole index.
const SECTION_STARTS_BYTES: usize = 128 << 10;
/// A block is at least this many times as large as its start, so that indexes stay a small part of a table.
const BLOCK_PER_START: usize = 8;
/// After a block that would not compress, this many are not tried.
const BLOCKS_UNTRIED: usize = 15;

/// A section whose index and filter have yet to be written.
struct Ended {
    start: Vec<u8>,
    rows_end: u32,
    index: Vec<u8>,
}

/// A table being written. Until a manifest names it, it is an orphan that the next opening deletes.
pub struct Builder {
    tables: Tables,
    pub facts: Facts,
    output: Output,
    cipher: Option<Cipher>,
    last_key: Vec<u8>,
    block: Vec<u8>,
    block_bytes: usize,
    block_rows: usize,
    blocks_untried: usize,
    /// The start and the offset of each block in this section.
    blocks: Vec<(Vec<u8>, u32)>,
    starts_bytes: usize,
    /// For the whole table's filters.
    hashes: Vec<u64>,
    small: SmallRows,
    sections: Vec<Ended>,
    smalls: Vec<Option<SmallRows>>,
    tombstones: Sample,
}

impl Builder {
    pub(super) fn new(tables: &Tables, id: u64, space: Space, is_copied: bool) -> io::Result<Self> {
        let keying = Keying::fresh(&tables.folder.disk.keys);
        let (first, last, format) =
            (Bytes::new(), Bytes::new(), Format::Tagged { sections_at: 0, keying, sweep: 0 });
        let cipher = Cipher::of(keying, &tables.folder.disk.keys)?;
        let file = tables.folder.create(&file_name(id))?;
        Ok(Self {
            tables: tables.clone(),
            facts: Facts { id, space, first, last, bytes: 0, file_bytes: 0, rows: 0, deletes: 0, format },
            output: Output::new(
                tables.folder.clone(),
                id,
                file,
                !is_copied && !tables.caches.warmth.is_cold(),
            ),
            cipher,
            last_key: Vec::new(),
            block: Vec::new(),
            block_bytes: tables.block_bytes(),
            block_rows: 0,
            blocks_untried: if tables.is_worth_compressing() { 0 } else { usize::MAX },
            blocks: Vec::new(),
            starts_bytes: 0,
            hashes: Vec::new(),
            small: SmallRows::default(),
            sections: Vec::new(),
            smalls: Vec::new(),
            tombstones: Sample::default(),
        })
    }

    pub fn last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Keys must ascend, and the table must stay far below 4 GiB.
    pub fn add(&mut self, row @ (key, value): Row) -> io::Result<()> {
        // A large row begins a block, so that its small neighbours are read without it.
        let start_bytes = self.blocks.last().map_or(0, |(start, _)| start.len());
        let most_bytes = self.block_bytes.max(BLOCK_PER_START * start_bytes);
        if self.block_rows == self.block_bytes / ROW_BYTES_MIN
            || self.block_rows > 0 && self.block.len() + row_bytes(row) > most_bytes
        {
            self.end_block()?;
        }
        let mut shared = shared_bytes(&self.last_key, key);
        if self.block_rows == 0 {
            self.blocks.push((block::start(key, shared), self.output.end));
            self.starts_bytes += shared;
            shared = 0;
        }
        block::push_row(&mut self.block, shared, key, value);
        self.block_rows += 1;
        // A listing within one tag then opens only the runs that have it.
        let is_new = |tag: &&[u8]| !self.last_key.starts_with(tag);
        if self.facts.space == Space::Data {
            let tag = keys::tag(key).filter(is_new);
            self.hashes.extend(tag.map(filter::hash));
            self.small.add(row, self.hashes.len(), self.block_bytes / ROW_BYTES_MIN);
        }
        self.hashes.push(filter::hash(key));
        key.clone_into(&mut self.last_key);
        if self.facts.rows == 0 {
            self.facts.first = Bytes::copy_from_slice(key);
        }
        if value.is_none() {
            self.facts.deletes += 1;
            self.tombstones.add(key);
        }
        self.facts.rows += 1;
        self.facts.bytes += row_bytes(row) as u64;
        Ok(())
    }

    fn end_block(&mut self) -> io::Result<()> {
        let is_compressed =
            self.output.add(&mut self.block, self.cipher.as_ref(), self.blocks_untried == 0)?;
        self.blocks_untried =
            if is_compressed { 0 } else { self.blocks_untried.checked_sub(1).unwrap_or(BLOCKS_UNTRIED) };
        self.block.clear();
        self.block.shrink_to(2 * self.block_bytes);
        self.block_rows = 0;
        if self.blocks.len() == SECTION_BLOCKS || self.starts_bytes >= SECTION_STARTS_BYTES {
            self.end_section();
        }
        Ok(())
    }

    fn end_section(&mut self) {
        self.smalls.push(mem::take(&mut self.small).end(&mut self.hashes));
        let index = codec::encode(&Index::new(&self.blocks));
        let start = mem::take(&mut self.blocks[0].0);
        self.sections.push(Ended { start, rows_end: self.output.end, index });
        self.blocks.clear();
        self.starts_bytes = 0;
    }

    /// Makes the file's contents durable. It must have an entry.
    pub fn finish(mut self, sweep: u64) -> io::Result<Table> {
        self.end_block()?;
        if !self.blocks.is_empty() {
            self.end_section();
        }
        let filters = filter::build(&mem::take(&mut self.hashes), self.sections.len());
        let filters = Vec::from_iter(filters.chunks(filters.len() / self.sections.len()));
        let sieve = Sieve::new(1, &filters);
        let Self { mut output, mut facts, cipher, .. } = self;
        let write =
            |small: Option<SmallRows>| small.map(|it| it.write(&mut output, cipher.as_ref())).transpose();
        let mut smalls = self.smalls.into_iter().map(write).collect::<io::Result<Vec<_>>>()?;
        smalls.truncate(smalls.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
        smalls.shrink_to_fit();
        let write = |(Ended { start, rows_end, index }, filter): (_, &[u8])| {
            let mut add = |mut contents: Vec<u8>| {
                let at = output.end;
                output.add(&mut contents, cipher.as_ref(), false).map(|_| at)
            };
            let (index_at, filter_at) = (add(index)?, add(filter.to_vec())?);
            Ok((start, Section { rows_end, index_at, filter_at, filter_end: output.end }))
        };
        let sections =
            Index::new(&self.sections.into_iter().zip(filters).map(write).collect::<io::Result<Vec<_>>>()?);
        facts.format = Format::Tagged { sections_at: output.end, keying: facts.keying(), sweep };
        output.add(&mut codec::encode(&(&sections, &smalls)), cipher.as_ref(), false)?;
        output.append(&facts.trailer())?;
        facts.file_bytes = output.finish()?.into();
        self.tables.reading_as(&facts, None).file()?;
        facts.last = self.last_key.into();
        let table = Table::new(facts, self.tombstones, (Reader::Current(sections), smalls), cipher);
        table.hold(Some(sieve));
        Ok(table)
    }
}
