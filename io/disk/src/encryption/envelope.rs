//! A small file or a list's record as it is stored, whether plain or encrypted.
//!
//! ```text
//! plain       contents                                 with a checksum
//! encrypted   key id (8)  salt (16)  tag (16)  contents  with every bit of its checksum inverted
//! ```
//!
//! The checksum covers the key's id, so damage there is not taken for a wrong key.

use std::borrow::Cow;
use std::io;

use countersign_types::encryption::{DiskKeyId, DiskKeys};

use super::{Cipher, Keying, TAG_BYTES};
use crate::file_system::{Caching, File};

pub const HEADER_BYTES: usize = Keying::BYTES + TAG_BYTES;

/// In each method, `place` is covered by the checksum and is not stored.
pub struct Envelope<'a> {
    pub checksum: u32,
    pub bytes: Cow<'a, [u8]>,
}

fn checksum(place: &[u8], bytes: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    [place, bytes].into_iter().for_each(|part| sum.update(part));
    sum.finalize()
}

impl<'a> Envelope<'a> {
    /// Encrypts if there is a key.
    pub fn new(keys: &DiskKeys, place: &[u8], contents: &'a [u8]) -> Self {
        let Some(keying) = Keying::fresh(keys) else {
            return Self { checksum: checksum(place, contents), bytes: contents.into() };
        };
        let mut bytes = [&keying.to_bytes()[..], &[0; TAG_BYTES], contents].concat();
        let cipher = Cipher::new(keying, keys).expect("the newest key is there");
        let tag = cipher.encrypt(0, place, &mut bytes[HEADER_BYTES..]);
        bytes[Keying::BYTES..HEADER_BYTES].copy_from_slice(&tag);
        Self { checksum: !checksum(place, &bytes), bytes: bytes.into() }
    }

    /// One whose checksum fits neither kind.
    pub fn damaged(place: &[u8], bytes: &'a [u8]) -> Self {
        Self { checksum: checksum(place, bytes) ^ 1, bytes: bytes.into() }
    }

    /// The contents, or `None` if it is damaged.
    pub fn open(&self, keys: &DiskKeys, place: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let found = checksum(place, &self.bytes);
        if found == self.checksum {
            return Ok(Some(self.bytes.to_vec()));
        }
        let parts = self.bytes.split_first_chunk().filter(|_| !found == self.checksum);
        let Some((keying, (tag, contents))) =
            parts.and_then(|(it, rest)| Some((it, rest.split_first_chunk()?)))
        else {
            return Ok(None);
        };
        let (cipher, mut contents) = (Cipher::new(Keying::from_bytes(keying), keys)?, contents.to_vec());
        Ok(cipher.decrypt(0, place, *tag, &mut contents).then_some(contents))
    }

    /// The same under the newest key. A damaged one is encrypted as it stands, and still reads as damaged: its owner
    /// must not take it for absent.
    pub fn converted(&self, keys: &DiskKeys, place: &[u8]) -> io::Result<Envelope<'static>> {
        let contents = self.open(keys, place)?;
        let Envelope { checksum, bytes } =
            Envelope::new(keys, place, contents.as_deref().unwrap_or(&self.bytes));
        let checksum = if contents.is_some() { checksum } else { Envelope::damaged(place, &bytes).checksum };
        Ok(Envelope { checksum, bytes: bytes.into_owned().into() })
    }

    /// A file is the checksum, and then the bytes.
    pub fn in_file(file: &'a [u8]) -> Self {
        match file.split_first_chunk() {
            Some((checksum, bytes)) => Self { checksum: u32::from_le_bytes(*checksum), bytes: bytes.into() },
            None => Self::damaged(&[], file),
        }
    }
}

/// Where the key's id lies in a small file.
pub const FILE_KEY_AT: u64 = 4;

/// Whether an envelope that begins at this offset of a file is under this key.
pub fn is_under(key: DiskKeyId, file: &File, offset: u64) -> io::Result<bool> {
    let mut found = DiskKeyId::default();
    match file.read_at(&mut found.0, offset, Caching::Usual) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| found == key),
    }
}
