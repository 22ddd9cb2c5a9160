//! Reads the tables of formats 1 and 2, which are `lsm-tree`'s. This module holds all calls into that library.
//! Such tables serve as they are until the compaction thread has [rewritten](super::super::trim) them.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};
use lsm_tree::checksum::ChecksummedWriter;
use lsm_tree::table::Scanner;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, SeqNo, Slice};
use serde::{Deserialize, Serialize};

use super::super::merge::Source;
use super::{Entry, Facts, Format};
use crate::folder::damaged;

const OPEN_FILES: usize = 32;
/// `lsm-tree` allocates by a count in a file's footer before it verifies the footer, so the end of the file
/// is verified first. The footer takes about 200 bytes.
const TAIL_BYTES: u64 = 512;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Checks {
    blocks: u64,
    checksum: u128,
    tail_checksum: u32,
}

/// What those formats' manifests say of a table.
#[derive(Deserialize)]
pub struct ReleasedFacts {
    id: u64,
    space: Space,
    first: Bytes,
    last: Bytes,
    bytes: u64,
    rows: u64,
    deletes: u64,
    checks: Checks,
}

impl From<ReleasedFacts> for Facts {
    fn from(ReleasedFacts { id, space, first, last, bytes, rows, deletes, checks }: ReleasedFacts) -> Self {
        Self {
            id,
            space,
            first,
            last,
            bytes,
            file_bytes: bytes,
            rows,
            deletes,
            format: Format::Released(checks),
        }
    }
}

pub struct Caches {
    blocks: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
}

impl Caches {
    pub fn new(bytes: usize) -> Self {
        Self {
            blocks: Arc::new(Cache::with_capacity_bytes(bytes as u64)),
            descriptors: Arc::new(DescriptorTable::new(OPEN_FILES)),
        }
    }
}

fn read_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        error => damaged(format!("{error:?}")),
    }
}

/// Each key is stored behind a byte for its space.
fn stored_key(space: Space, key: &[u8]) -> Slice {
    ByteView::fused(&[space as u8], key).into()
}

fn entry(stored: lsm_tree::Result<InternalValue>) -> io::Result<Entry> {
    let stored = stored.map_err(read_error)?;
    let value = (!stored.is_tombstone()).then(|| stored.value.into());
    Ok(Entry { key: Bytes::copy_from_slice(&stored.key.user_key[1..]), value })
}

pub struct Table(lsm_tree::Table);

impl Table {
    pub fn open(path: PathBuf, facts: &Facts, checks: Checks, caches: &Caches) -> io::Result<Self> {
        let mut tail = vec![0; facts.file_bytes.min(TAIL_BYTES) as usize];
        File::open(&path)?.read_exact_at(&mut tail, facts.file_bytes.saturating_sub(TAIL_BYTES))?;
        if crc32fast::hash(&tail) != checks.tail_checksum {
            return Err(damaged("the footer fails its checksum"));
        }
        let (checksum, descriptors) = (Checksum::from_raw(checks.checksum), Some(caches.descriptors.clone()));
        let table =
            lsm_tree::Table::recover(path, checksum, 0, 0, caches.blocks.clone(), descriptors, false, false);
        table.map(Self).map_err(read_error)
    }

    pub fn get(&self, space: Space, key: &[u8]) -> io::Result<Option<Option<ByteView>>> {
        let key = stored_key(space, key);
        let found = self.0.get(&key, SeqNo::MAX, standard_bloom::Builder::get_hash(&key)).transpose();
        Ok(found.map(entry).transpose()?.map(|entry| entry.value))
    }

    pub fn scan(&self, facts: &Facts, span: &Span, reverse: bool) -> Source<'static> {
        // `lsm-tree` seeks to both bounds in every block, so one that excludes nothing is left out.
        let start = Some(&span.start).filter(|start| **start > facts.first);
        let end = span.end.as_ref().filter(|end| **end <= facts.last);
        let start = start.map_or(Bound::Unbounded, |key| Bound::Included(stored_key(facts.space, key)));
        let end = end.map_or(Bound::Unbounded, |key| Bound::Excluded(stored_key(facts.space, key)));
        let entries = self.0.range((start, end)).map(entry);
        if reverse { Box::new(entries.rev()) } else { Box::new(entries) }
    }

    /// Deletes the file, and closes it.
    pub fn delete(self) {
        self.0.is_deleted.store(true, std::sync::atomic::Ordering::Release);
    }
}

pub fn scan_blocks(path: &Path, checks: Checks) -> Source<'static> {
    match Scanner::new(path, checks.blocks as usize, CompressionType::None, 0) {
        Ok(scanner) => Box::new(scanner.map(entry)),
        Err(error) => Box::new(std::iter::once(Err(read_error(error)))),
    }
}

pub fn verify(path: &Path, checks: Checks) -> io::Result<()> {
    let mut sum = ChecksummedWriter::new(io::sink());
    io::copy(&mut File::open(path)?, &mut sum)?;
    match sum.checksum() == Checksum::from_raw(checks.checksum) {
        true => Ok(()),
        false => Err(damaged("the file fails its checksum")),
    }
}
