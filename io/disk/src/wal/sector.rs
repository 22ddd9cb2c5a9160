//! The log's unit on disk.
//!
//! A disk writes each 512-byte sector wholly or not at all. So when every sector has a checksum of its own,
//! a torn write leaves only valid sectors, some new and some old, and an invalid one proves damage, even in
//! the very last batch.
//!
//! ```text
//! 0          4            8        12      14     16          512
//! | checksum | generation | synced | index | used | payload ... |
//! ```

pub const SECTOR_BYTES: usize = 512;
pub const PAYLOAD_BYTES: usize = SECTOR_BYTES - HEADER_BYTES;
const HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;

pub type Sector = [u8; SECTOR_BYTES];

/// Where a sector belongs. The generation tells it from what an earlier use of the file left there.
#[derive(Clone, Copy)]
pub struct Place {
    pub generation: u64,
    pub index: usize,
}

pub enum Contents<'a> {
    /// `synced` bytes of the segment's stream were durable before this sector was written.
    Written {
        payload: &'a [u8],
        synced: usize,
    },
    /// Zeros, or a sector of another generation.
    Unwritten,
    Damaged,
}

/// Adds to a sector that holds `used` bytes, and sets its checksum.
pub fn extend(sector: &mut Sector, place: Place, synced: usize, used: usize, bytes: &[u8]) {
    let end = HEADER_BYTES + used + bytes.len();
    sector[HEADER_BYTES + used..end].copy_from_slice(bytes);
    sector[end..].fill(0);
    sector[4..8].copy_from_slice(&(place.generation as u32).to_le_bytes());
    sector[8..12].copy_from_slice(&(synced as u32).to_le_bytes());
    sector[12..14].copy_from_slice(&(place.index as u16).to_le_bytes());
    sector[14..16].copy_from_slice(&((used + bytes.len()) as u16).to_le_bytes());
    let checksum = crc32fast::hash(&sector[CHECKSUM_BYTES..]);
    sector[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

pub fn read(sector: &Sector, place: Place) -> Contents<'_> {
    let field = |at: usize, bytes: usize| {
        sector[at..at + bytes].iter().rev().fold(0, |value, &byte| value << 8 | usize::from(byte))
    };
    if *sector == [0; SECTOR_BYTES] {
        return Contents::Unwritten;
    }
    if field(0, 4) as u32 != crc32fast::hash(&sector[CHECKSUM_BYTES..]) || field(12, 2) != place.index {
        return Contents::Damaged;
    }
    if field(4, 4) as u32 != place.generation as u32 {
        return Contents::Unwritten;
    }
    match sector[HEADER_BYTES..].get(..field(14, 2)) {
        Some(payload) => Contents::Written { payload, synced: field(8, 4) },
        None => Contents::Damaged,
    }
}
