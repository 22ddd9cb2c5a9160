//! Finds keys that were altered before their table's checksums were worked out.
//!
//! A reader trusts the order of rows and the indexes. So one such key would have a merge skip sound rows, of any range.
//! Merges and walks therefore check each block before they take a row of it.

use std::io;
use std::sync::Arc;

use byteview::ByteView;
use countersign_types::Bytes;

use super::super::merge::Source;
use super::block::Cursor;
use super::index::{Index, Section};
use crate::folder::damaged;

pub fn disorder() -> io::Error {
    damaged("its keys are out of order")
}

/// For the earliest formats, whose blocks are out of reach.
pub fn in_order(rows: Source<'_>, reverse: bool) -> Source<'_> {
    let mut rows = rows.peekable();
    Box::new(std::iter::from_fn(move || match (rows.next()?, rows.peek()) {
        (Ok(row), Some(Ok(next))) if next.key == row.key || (next.key < row.key) != reverse => {
            Some(Err(disorder()))
        }
        (row, _) => Some(row),
    }))
}

/// What one section's blocks are checked against.
pub struct Inspection<'a> {
    pub sections: &'a Index<Section>,
    pub section: Section,
    pub blocks: Arc<Index<u32>>,
    /// The keys of its copy of [small](super::small) rows, in order.
    pub small_keys: Vec<Bytes>,
}

impl Inspection<'_> {
    fn block_of(&self, key: &[u8]) -> u32 {
        self.blocks.places[self.blocks.find(key)]
    }

    /// Its keys must ascend, and be where lookups seek them. It must have each small row that belongs in it.
    pub fn check(&self, offset: u32, contents: ByteView) -> io::Result<()> {
        let belongs = |key: &[u8]| {
            self.sections.places[self.sections.find(key)].rows_end == self.section.rows_end
                && self.block_of(key) == offset
        };
        let small = &self.small_keys[self.small_keys.partition_point(|key| self.block_of(key) < offset)..];
        let mut small = small.iter().take_while(|key| self.block_of(key) == offset).peekable();
        let mut cursor = Cursor::new(contents);
        if !cursor.advance()? || !belongs(cursor.key()) {
            return Err(disorder());
        }
        let mut last = Vec::new();
        loop {
            small.next_if(|key| key[..] == *cursor.key());
            cursor.key().clone_into(&mut last);
            match cursor.advance()? {
                true if *cursor.key() > *last => {}
                false if belongs(&last) => break,
                _ => return Err(disorder()),
            }
        }
        small.next().map_or(Ok(()), |_| Err(damaged("its copy of small rows has a key too many")))
    }
}
