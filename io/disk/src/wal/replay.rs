//! Reads the log back, and tells a torn tail from damage.
//!
//! The stream ends at the first sector that is not full. That is damage, and not a torn tail, if the sector
//! fails its checksum, if a later sector was written after this place had been synced, or if a later
//! segment begins further on.

use std::fs::File;
use std::io::{self, Read};

use countersign_types::disk::Lsn;

use super::frame;
use super::sector::{self, Contents, PAYLOAD_BYTES, Place, SECTOR_BYTES};
use super::segments::Segment;
use crate::folder::Folder;

pub struct Outcome<'a> {
    /// Where appends continue.
    pub end: Lsn,
    /// If the log is not intact, the segments that could not be read to their ends.
    pub lost: Option<&'a [Segment]>,
}

pub fn replay<'a>(
    folder: &Folder,
    live: &'a [Segment],
    from: Lsn,
    visit: &mut dyn FnMut(&[u8]),
) -> io::Result<Outcome<'a>> {
    let Some(first) = live.iter().rposition(|segment| segment.start <= from) else {
        let is_new = live.is_empty() && from == 0;
        return Ok(Outcome { end: from, lost: (!is_new).then_some(live) });
    };
    let mut reader = frame::Reader { end: from, rest: Vec::new() };
    for (at, segment) in live.iter().enumerate().skip(first) {
        let file = File::open(folder.path(&segment.name()))?;
        // A killed process may have written records without syncing them. Now they will be relied on.
        folder.sync(&file)?;
        let mut bytes = Vec::with_capacity(segment.bytes as usize);
        file.take(segment.bytes).read_to_end(&mut bytes)?;

        let offset = |position: Lsn| position.saturating_sub(segment.start) as usize;
        let until = live.get(at + 1).map(|next| offset(next.start));
        let whole = read_stream(segment, &bytes, offset(from), until, &mut reader.rest);
        if !(reader.drain(visit) && whole) {
            return Ok(Outcome { end: reader.end, lost: Some(&live[at..]) });
        }
    }
    Ok(Outcome { end: reader.end, lost: None })
}

/// Adds a segment's stream to `stream`, from `offset` to its end or to `until`, where the next segment takes
/// over. Returns false if anything that was once synced is missing.
fn read_stream(
    segment: &Segment,
    bytes: &[u8],
    mut offset: usize,
    until: Option<usize>,
    stream: &mut Vec<u8>,
) -> bool {
    let (sectors, _) = bytes.as_chunks::<SECTOR_BYTES>();
    let read = |index: usize| match sectors.get(index) {
        Some(sector) => sector::read(sector, Place { generation: segment.generation, index }),
        None => Contents::Damaged,
    };
    let limit = segment.capacity().min(until.unwrap_or(usize::MAX));
    while offset < limit {
        let fresh = match read(offset / PAYLOAD_BYTES) {
            Contents::Written { payload, .. } => payload.get(offset % PAYLOAD_BYTES..).unwrap_or_default(),
            Contents::Unwritten => break,
            Contents::Damaged => return false,
        };
        if fresh.is_empty() {
            break;
        }
        let fresh = &fresh[..fresh.len().min(limit - offset)];
        stream.extend_from_slice(fresh);
        offset += fresh.len();
    }
    match until {
        Some(until) => offset == until,
        None => !(offset / PAYLOAD_BYTES..sectors.len())
            .any(|index| matches!(read(index), Contents::Written { synced, .. } if synced > offset)),
    }
}
