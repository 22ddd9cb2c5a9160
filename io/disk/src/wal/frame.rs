//! Records in the log's stream.
//!
//! ```text
//! plain       length (4)  checksum of the position and length (4)  checksum of the contents (4)  contents
//! encrypted   length (4)  checksum of the position and length (4)  tag (16)                      contents
//! ```
//!
//! Records are encrypted, and not sectors, because the last sector is written again as it fills. The nonce is the
//! record's position. The event loop only leaves room for the tag, and the sync thread encrypts.
//!
//! Sectors already guard against damage. These checksums catch a stream that is put together wrongly, as
//! when a store is paired with another log and the replay starts inside a record. The length has its own,
//! because a wrong length would otherwise pass for a torn tail.

use countersign_types::disk::Lsn;

use crate::encryption::{Cipher, TAG_BYTES};

const LENGTH_BYTES: usize = 8;

/// Of the checksum or the tag.
fn check_bytes(is_encrypted: bool) -> usize {
    if is_encrypted { TAG_BYTES } else { 4 }
}

fn length_checksum(position: Lsn, length: u32) -> u32 {
    crc32fast::hash(&(u128::from(position) << 32 | u128::from(length)).to_le_bytes())
}

/// Frames a record that begins at `position`, and returns the position after it.
pub fn append(stream: &mut Vec<u8>, position: Lsn, record: &[u8], will_be_encrypted: bool) -> Lsn {
    let length = u32::try_from(record.len()).expect("records are far smaller than 4 GiB");
    stream
        .extend_from_slice([length, length_checksum(position, length)].map(u32::to_le_bytes).as_flattened());
    if will_be_encrypted {
        stream.extend_from_slice(&[0; TAG_BYTES]);
    } else {
        stream.extend_from_slice(&crc32fast::hash(record).to_le_bytes());
    }
    stream.extend_from_slice(record);
    position + (LENGTH_BYTES + check_bytes(will_be_encrypted) + record.len()) as u64
}

fn length_and_checksum(header: &[u8; LENGTH_BYTES]) -> [u32; 2] {
    std::array::from_fn(|field| u32::from_le_bytes(header.as_chunks().0[field]))
}

/// Encrypts whole records, of which the first begins at `position`.
pub fn encrypt(mut stream: &mut [u8], mut position: Lsn, cipher: &Cipher) {
    while let Some((header, rest)) = stream.split_first_chunk_mut() {
        let (tag, rest) = rest.split_first_chunk_mut().expect("records are whole");
        let (record, rest) = rest.split_at_mut(length_and_checksum(header)[0] as usize);
        *tag = cipher.encrypt(position, &[], record);
        (position, stream) = (position + (LENGTH_BYTES + TAG_BYTES + record.len()) as u64, rest);
    }
}

/// Looks for an encrypted record at every position of a stream, and returns the contents of those that are sound.
pub fn sound_records(stream: &[u8], start: Lsn, cipher: &Cipher) -> Vec<u8> {
    let mut contents = Vec::new();
    for (at, position) in (0..stream.len()).zip(start..) {
        if let Some((header, body)) = stream[at..].split_first_chunk()
            && let [length, length_sum] = length_and_checksum(header)
            && length_sum == length_checksum(position, length)
            && let Some((tag, record)) =
                body.get(..TAG_BYTES + length as usize).and_then(<[u8]>::split_first_chunk)
            && let mut record = record.to_vec()
            && cipher.decrypt(position, &[], *tag, &mut record)
        {
            contents.append(&mut record);
        }
    }
    contents
}

/// Cuts a stream that arrives in pieces back into records.
pub struct Reader {
    /// The position after the last whole record.
    pub end: Lsn,
    /// The bytes that follow it.
    pub rest: Vec<u8>,
}

impl Reader {
    /// Visits the whole records in `rest`. Returns false at one that fails a checksum.
    pub fn drain(&mut self, cipher: Option<&Cipher>, visit: &mut dyn FnMut(&[u8])) -> bool {
        let (mut taken, check_bytes) = (0, check_bytes(cipher.is_some()));
        while let Some((header, body)) = self.rest[taken..].split_first_chunk_mut() {
            let [length, length_sum] = length_and_checksum(header);
            if length_sum != length_checksum(self.end, length) {
                return false;
            }
            let Some(body) = body.get_mut(..check_bytes + length as usize) else { break };
            let (check, record) = body.split_at_mut(check_bytes);
            let is_sound = match cipher {
                Some(cipher) => cipher.decrypt(self.end, &[], check.try_into().expect("it is a tag"), record),
                None => *check == crc32fast::hash(record).to_le_bytes(),
            };
            if !is_sound {
                return false;
            }
            visit(record);
            taken += LENGTH_BYTES + body.len();
            self.end += (LENGTH_BYTES + body.len()) as u64;
        }
        self.rest.drain(..taken);
        true
    }
}
