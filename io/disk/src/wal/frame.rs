//! Records in the log's stream: a length, a checksum of the position and length, a checksum of the contents
//! (4 bytes each), then the contents.
//!
//! Sectors already guard against damage. These checksums catch a stream that is put together wrongly, as
//! when a store is paired with another log and the replay starts inside a record. The length has its own,
//! because a wrong length would otherwise pass for a torn tail.

use countersign_types::disk::Lsn;

const HEADER_BYTES: usize = 12;

fn length_checksum(position: Lsn, length: u32) -> u32 {
    crc32fast::hash(&(u128::from(position) << 32 | u128::from(length)).to_le_bytes())
}

/// Frames a record that begins at `position`, and returns the position after it.
pub fn append(stream: &mut Vec<u8>, position: Lsn, record: &[u8]) -> Lsn {
    let length = u32::try_from(record.len()).expect("records are far smaller than 4 GiB");
    let header = [length, length_checksum(position, length), crc32fast::hash(record)];
    stream.extend_from_slice(header.map(u32::to_le_bytes).as_flattened());
    stream.extend_from_slice(record);
    position + (HEADER_BYTES + record.len()) as u64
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
    pub fn drain(&mut self, visit: &mut dyn FnMut(&[u8])) -> bool {
        let mut stream = &self.rest[..];
        while let Some((header, body)) = stream.split_first_chunk::<HEADER_BYTES>() {
            let [length, length_sum, sum] =
                std::array::from_fn(|field| u32::from_le_bytes(header.as_chunks().0[field]));
            if length_sum != length_checksum(self.end, length) {
                return false;
            }
            let Some((record, after)) = body.split_at_checked(length as usize) else { break };
            if sum != crc32fast::hash(record) {
                return false;
            }
            visit(record);
            self.end += (HEADER_BYTES + record.len()) as u64;
            stream = after;
        }
        self.rest.drain(..self.rest.len() - stream.len());
        true
    }
}
