//! The unit of reading and of checksums, and the encoding of the rows in it.
//!
//! ```text
//! block      checksum (4)  length (4)  length before compression, or 0 (4)  contents
//! encrypted  tag (16)      the same, and then the contents, compressed and then encrypted
//! row        bytes shared with the key before, other key bytes, value bytes + 1 or 0 (varints)  key  value
//! ```

use std::io;

use byteview::ByteView;
use countersign_types::encryption::{DiskKeyId, DiskKeys};

use super::super::key::compare;
use crate::encryption::{Cipher, Keying, TAG_BYTES};
use crate::folder::damaged;

const CHECKSUM_BYTES: usize = 4;
const LENGTHS_BYTES: usize = 8;
/// Compression must save this part of a block to be worth undoing at every read.
const SAVED_PART_MIN: usize = 8;

/// Where a block belongs. It is part of the checksum or the nonce, so a block that lands elsewhere does not pass.
#[derive(Clone, Copy)]
pub struct Address<'a> {
    pub table: u64,
    pub offset: u32,
    /// The table's own, unless the table is plain.
    pub cipher: Option<&'a Cipher>,
}

impl Address<'_> {
    fn checksum(self, checked: &[&[u8]]) -> [u8; CHECKSUM_BYTES] {
        let mut sum = crc32fast::Hasher::new_with_initial((self.table as u32).rotate_left(24) ^ self.offset);
        checked.iter().for_each(|part| sum.update(part));
        sum.finalize().to_le_bytes()
    }
}

/// Gives `write` a block in parts, and returns whether it was compressed. It may encrypt `contents` where they lie.
pub fn pack(
    contents: &mut [u8],
    address: Address,
    may_compress: bool,
    write: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<bool> {
    let packed = may_compress.then(|| lz4::block::compress(contents, None, false)).transpose()?;
    let mut packed = packed.filter(|packed| packed.len() < contents.len() - contents.len() / SAVED_PART_MIN);
    let unpacked_bytes = packed.as_ref().map_or(0, |_| contents.len());
    let stored = packed.as_deref_mut().unwrap_or(contents);
    let lengths = [stored.len(), unpacked_bytes].map(|length| (length as u32).to_le_bytes());
    let lengths = lengths.as_flattened();
    let check: &[u8] = match address.cipher {
        Some(cipher) => &cipher.encrypt(address.offset.into(), lengths, stored),
        None => &address.checksum(&[lengths, stored]),
    };
    [check, lengths, stored].into_iter().try_for_each(write).map(|()| unpacked_bytes > 0)
}

/// Verifies the block with which `bytes` begin. Returns its contents, and the bytes that it took. It decrypts in
/// place unless something else shares their memory.
pub fn unpack(bytes: ByteView, address: Address) -> io::Result<(ByteView, usize)> {
    let broken = || damaged(format!("the block at {} fails its checksum", address.offset));
    let check_bytes = if address.cipher.is_some() { TAG_BYTES } else { CHECKSUM_BYTES };
    let start = check_bytes + LENGTHS_BYTES;
    let lengths = bytes.get(check_bytes..start).ok_or_else(broken)?;
    let [length, unpacked_bytes] = [0, 1].map(|at| u32::from_le_bytes(lengths.as_chunks().0[at]) as usize);
    let end = Some(start + length).filter(|&end| end <= bytes.len()).ok_or_else(broken)?;
    let block = match address.cipher {
        Some(cipher) => {
            let mut block = if bytes.ref_count() == 1 { bytes } else { ByteView::new(&bytes[..end]) };
            let mut whole = block.get_mut().expect("nothing shares it");
            let (tag, rest) = whole[..end].split_first_chunk_mut().expect("it has a header");
            let (lengths, stored) = rest.split_at_mut(LENGTHS_BYTES);
            let is_sound = cipher.decrypt(address.offset.into(), lengths, *tag, stored);
            drop(whole);
            is_sound.then_some(block)
        }
        None => (address.checksum(&[&bytes[check_bytes..end]]) == bytes[..check_bytes]).then_some(bytes),
    };
    let stored = block.ok_or_else(broken)?.slice(start..end);
    if unpacked_bytes == 0 {
        return Ok((stored, end));
    }
    let mut unpacked = ByteView::builder(unpacked_bytes);
    lz4::block::decompress_to_buffer(&stored, Some(unpacked_bytes as i32), &mut unpacked)
        .map_err(|_| broken())?;
    Ok((unpacked.freeze(), end))
}

/// The contents of the blocks that can still be decrypted in a table's file, wherever it is damaged. Unless its `key`
/// is known, a file that does not end in the keying of one of these keys is given as it is.
pub fn sound_blocks(keys: &DiskKeys, key: Option<DiskKeyId>, file: Vec<u8>) -> io::Result<Vec<u8>> {
    let keying =
        file.last_chunk().map(Keying::from_bytes).map(|it| Keying { key: key.unwrap_or(it.key), ..it });
    let Some(Ok(cipher)) = keying.map(|keying| Cipher::new(keying, keys)) else { return Ok(file) };
    let (file, mut at, mut contents) = (ByteView::from(file), 0, Vec::new());
    while at < file.len() {
        let found = unpack(file.slice(at..), Address { table: 0, offset: at as u32, cipher: Some(&cipher) });
        at += found.map_or(1, |(block, taken)| {
            contents.extend_from_slice(&block);
            taken
        });
    }
    if contents.is_empty() {
        return Err(damaged(
            "none of it can be decrypted, so the salt in its last 16 bytes is damaged or cut off",
        ));
    }
    Ok(contents)
}

/// The shortest start for a block whose first key has `shared` bytes in common with the key before it.
pub fn start(key: &[u8], shared: usize) -> Vec<u8> {
    key[..key.len().min(shared + 1)].to_vec()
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
            if compare(&self.key, key).is_ge() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    #[inline]
    pub fn lent_value(&self) -> Option<&[u8]> {
        self.value_at.map(|at| &self.contents[at..self.next_at])
    }

    /// `None` is a tombstone.
    pub fn value(&self) -> Option<ByteView> {
        self.value_at.map(|at| self.contents.slice(at..self.next_at))
    }
}
