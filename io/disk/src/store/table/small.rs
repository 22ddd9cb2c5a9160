//! A second, dense copy of the small rows that lie among large ones.
//!
//! An account's balance sorts beside its records, so a table has about one balance in a block, and keeping all balances
//! in the page cache would take as much memory as the records. The copy packs a section's small rows into blocks of their
//! own. Only lookups read it. Scans, merges and salvage read the section itself, which still has every row.

use std::{io, mem};

use countersign_types::codec;

use super::super::key::shared_bytes;
use super::index::{Index, Section};
use super::output::Output;
use super::{Row, block, filter, row_bytes};
use crate::encryption::Cipher;

/// Any 64-bit number fits as text.
const MOST_VALUE_BYTES: usize = 24;
const MOST_KEY_BYTES: usize = 128;
/// The copy is kept if it takes at most this part of its section, and has enough rows to be worth an index.
const MOST_PART: usize = 5;
const LEAST_ROWS: usize = 4;

/// The small rows of one section.
#[derive(Default)]
pub struct SmallRows {
    /// The start and the contents of each block.
    blocks: Vec<(Vec<u8>, Vec<u8>)>,
    last_key: Vec<u8>,
    /// Where each row's hash is among those of the table's filters.
    hashes_at: Vec<usize>,
    bytes: usize,
    section_bytes: usize,
    /// The section began with so many small rows that copying them was given up.
    is_dense: bool,
}

impl SmallRows {
    /// Takes note of the section's next row. A block of the copy has up to `block_rows`.
    #[inline]
    pub fn add(&mut self, row @ (key, value): Row, hash_at: usize, block_rows: usize) {
        let bytes = row_bytes(row);
        self.section_bytes += bytes;
        if self.is_dense
            || value.is_none_or(|value| value.len() > MOST_VALUE_BYTES)
            || key.len() > MOST_KEY_BYTES
        {
            return;
        }
        let mut shared = shared_bytes(&self.last_key, key);
        if self.hashes_at.len().is_multiple_of(block_rows) {
            self.is_dense = !self.blocks.is_empty() && 2 * self.bytes > self.section_bytes;
            self.blocks.push((block::start(key, mem::take(&mut shared)), Vec::new()));
        }
        block::push_row(&mut self.blocks.last_mut().expect("one has begun").1, shared, key, value);
        key.clone_into(&mut self.last_key);
        self.hashes_at.push(hash_at);
        self.bytes += bytes;
    }

    /// Returns the copy if it is worth keeping. The filters then tell its rows from the others.
    pub fn end(self, hashes: &mut [u64]) -> Option<Self> {
        if self.is_dense || self.hashes_at.len() < LEAST_ROWS || self.bytes > self.section_bytes / MOST_PART {
            return None;
        }
        self.hashes_at.iter().for_each(|&at| hashes[at] = filter::of_small_row(hashes[at]));
        Some(Self { hashes_at: Vec::new(), ..self })
    }

    /// It is read as a section with an empty filter.
    pub fn write(self, output: &mut Output, cipher: Option<&Cipher>) -> io::Result<Section> {
        let mut starts = Vec::new();
        for (start, mut contents) in self.blocks {
            starts.push((start, output.end));
            output.add(&mut contents, cipher, false)?;
        }
        let rows_end = output.end;
        output.add(&mut codec::encode(&Index::new(&starts)), cipher, false)?;
        Ok(Section { rows_end, index_at: rows_end, filter_at: output.end, filter_end: output.end })
    }
}
