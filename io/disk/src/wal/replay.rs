//! Reads the log back, and tells a torn tail from damage.
//!
//! The stream ends at the first sector that is not full. That is damage, and not a torn tail, if the sector
//! fails its checksum, if a later sector was written after this place had been synced, or if a later
//! segment begins further on.

use std::io;

use countersign_types::disk::Lsn;

use super::frame;
use super::sector::{self, Contents, PAYLOAD_BYTES, Place, SECTOR_BYTES};
use super::segments::Segment;
use crate::encryption::Cipher;
use crate::file_system::{Access, Caching, File};
use crate::folder::Folder;

const READ_SECTORS: usize = 512;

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
        let file = folder.open_file(&segment.name(), Access::Read)?;
        // A killed process may have written records without syncing them. Now they will be relied on.
        folder.sync(&file)?;
        let offset = |position: Lsn| position.saturating_sub(segment.start) as usize;
        let until = live.get(at + 1).map(|next| offset(next.start));
        let cipher = Cipher::of(segment.keying, &folder.disk.keys)?;
        let take = |fresh: &[u8]| {
            reader.rest.extend_from_slice(fresh);
            reader.drain(cipher.as_ref(), visit)
        };
        if !read_stream(segment, file, offset(from), until, take)? {
            return Ok(Outcome { end: reader.end, lost: Some(&live[at..]) });
        }
    }
    Ok(Outcome { end: reader.end, lost: None })
}

/// Gives `take` a segment's stream, from `offset` to its end or to `until`, where the next segment takes over.
/// Returns false if `take` does, or if anything that was once synced is missing.
fn read_stream(
    segment: &Segment,
    file: File,
    mut offset: usize,
    until: Option<usize>,
    mut take: impl FnMut(&[u8]) -> bool,
) -> io::Result<bool> {
    let (first, limit) = (offset / PAYLOAD_BYTES, segment.capacity().min(until.unwrap_or(usize::MAX)));
    let sectors = file.length()?.min(segment.bytes) as usize / SECTOR_BYTES;
    let mut buffer = vec![[0; SECTOR_BYTES]; READ_SECTORS];
    let mut has_ended = offset >= limit;
    for index in first..sectors {
        let at = (index - first) % READ_SECTORS;
        if at == 0 {
            let unread = buffer[..READ_SECTORS.min(sectors - index)].as_flattened_mut();
            file.read_at(unread, (index * SECTOR_BYTES) as u64, Caching::Usual)?;
        }
        match sector::read(&buffer[at], Place { generation: segment.generation, index }) {
            _ if has_ended && until.is_some() => break,
            Contents::Written { payload, synced } => {
                let fresh = payload.get(offset % PAYLOAD_BYTES..).filter(|_| !has_ended).unwrap_or_default();
                let fresh = &fresh[..fresh.len().min(limit.saturating_sub(offset))];
                offset += fresh.len();
                has_ended |= offset >= limit || payload.len() < PAYLOAD_BYTES;
                if !take(fresh) || (until.is_none() && has_ended && synced > offset) {
                    return Ok(false);
                }
            }
            Contents::Damaged if !has_ended => return Ok(false),
            Contents::Damaged | Contents::Unwritten => has_ended = true,
        }
    }
    Ok(has_ended && until.is_none_or(|until| offset == until))
}
