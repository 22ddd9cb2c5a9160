//! The unit of reading and of checksums, and the encoding of the rows in it.
//!
//! ```text
//! block   checksum (4)  length (4)  length before compression, or 0 (4)  contents
//! row     bytes shared with the key before, other key bytes, value bytes + 1 or 0 (varints)  key  value
//! ```

use std::borrow::Cow;
use std::io;

use byteview::ByteView;

use crate::folder::damaged;

const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 12;
/// Compression must save this part of a block to be worth undoing at every read.
const SAVED_PART_MIN: usize = 8;

/// Where a block belongs. It is part of the checksum, so a block that lands elsewhere does not pass.
#[derive(Clone, Copy)]
pub struct Address {
    pub table: u64,
    pub offset: u32,
}

impl Address {
    fn checksum(self, checked: &[&[u8]]) -> [u8; CHECKSUM_BYTES] {
        let mut sum = crc32fast::Hasher::new_with_initial((self.table as u32).rotate_left(24) ^ self.offset);
        checked.iter().for_each(|part| sum.update(part));
        sum.finalize().to_le_bytes()
    }
}

/// A block's header, and its contents as they are stored.
pub fn pack(contents: &[u8], address: Address, may_compress: bool) -> ([[u8; 4]; 3], Cow<'_, [u8]>) {
    let packed = may_compress.then(|| lz4_flex::block::compress(contents));
    let packed = packed.filter(|packed| packed.len() < contents.len() - contents.len() / SAVED_PART_MIN);
    let (stored, unpacked_bytes) =
        packed.map_or((Cow::Borrowed(contents), 0), |it| (it.into(), contents.len()));
    let lengths = [stored.len(), unpacked_bytes].map(|length| (length as u32).to_le_bytes());
    ([address.checksum(&[lengths.as_flattened(), &stored]), lengths[0], lengths[1]], stored)
}

/// Verifies the block at `start` of `bytes`. Returns its contents, and the bytes that it took.
pub fn unpack(bytes: &ByteView, start: usize, address: Address) -> io::Result<(ByteView, usize)> {
    let broken = || damaged(format!("the block at {} fails its checksum", address.offset));
    let header = bytes.get(start..start + HEADER_BYTES).ok_or_else(broken)?;
    let [_, length, unpacked_bytes] =
        [0, 1, 2].map(|at| u32::from_le_bytes(header.as_chunks().0[at]) as usize);
    let end = start + HEADER_BYTES + length;
    if address.checksum(&[bytes.get(start + CHECKSUM_BYTES..end).ok_or_else(broken)?])
        != header[..CHECKSUM_BYTES]
    {
        return Err(broken());
    }
    let stored = bytes.slice(start + HEADER_BYTES..end);
    if unpacked_bytes == 0 {
        return Ok((stored, end - start));
    }
    let mut unpacked = ByteView::builder(unpacked_bytes);
    lz4_flex::block::decompress_into(&stored, &mut unpacked).map_err(|_| broken())?;
    Ok((unpacked.freeze(), end - start))
}

pub fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let words =
        one.as_chunks::<8>().0.iter().zip(other.as_chunks().0).take_while(|(one, other)| one == other);
    let whole = 8 * words.count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

/// `shared` counts the leading bytes that `key` has in common with the one before it in the block.
pub fn push_row(contents: &mut Vec<u8>, shared: usize, key: &[u8], value: Option<&[u8]>) {
    let lengths = (shared, key.len() - shared, value.map_or(0, |value| value.len() + 1));
    contents.extend_from_slice(postcard::to_slice(&lengths, &mut [0; 16]).expect("three short numbers fit"));
    contents.extend_from_slice(&key[shared..]);
    contents.extend_from_slice(value.unwrap_or_default());
}

/// Steps through the rows of one block.
pub struct Cursor {
    contents: ByteView,
    key: Vec<u8>,
    value_at: Option<usize>,
    next_at: usize,
}

impl Cursor {
    /// It begins before the first row.
    pub fn new(contents: ByteView) -> Self {
        Self { contents, key: Vec::with_capacity(128), value_at: None, next_at: 0 }
    }

    /// Returns whether there was another row.
    #[inline]
    pub fn advance(&mut self) -> io::Result<bool> {
        let rest = &self.contents[self.next_at..];
        if rest.is_empty() {
            return Ok(false);
        }
        let malformed = || damaged("a row is malformed");
        let ((shared, key_bytes, value_bytes), rest): ((u32, u32, u32), _) =
            postcard::take_from_bytes(rest).map_err(|_| malformed())?;
        let row =
            rest.get(..key_bytes as usize + value_bytes.saturating_sub(1) as usize).ok_or_else(malformed)?;
        self.key.truncate(shared as usize);
        self.key.extend_from_slice(&row[..key_bytes as usize]);
        let row_at = self.contents.len() - rest.len();
        self.value_at = (value_bytes > 0).then_some(row_at + key_bytes as usize);
        self.next_at = row_at + row.len();
        Ok(true)
    }

    /// Goes on to the first row from `key` on, and returns whether there was one.
    pub fn seek(&mut self, key: &[u8]) -> io::Result<bool> {
        while self.advance()? {
            if *self.key >= *key {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// `None` is a tombstone.
    pub fn value(&self) -> Option<ByteView> {
        self.value_at.map(|at| self.contents.slice(at..self.next_at))
    }
}
