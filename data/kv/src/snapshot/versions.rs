//! Where old values are kept.
//!
//! Each snapshot begins an epoch, and a row's first change in an epoch keeps what it held, or that it was absent.
//! So a write keeps one value at most, however many snapshots are open. A snapshot sees the earliest version from
//! its own epoch on, or else the present row.
//!
//! ```text
//! a client's key:  escaped key   | 00 00 |                      epoch
//! a ONCE id:       escaped group | 00 01 | escaped id | 00 00 | epoch
//! a purge:         escaped start | 00 02 |                      epoch
//! ```
//!
//! Escaping is as for [ids](crate::once), so a range's versions lie in one span, in the order of their rows.

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};
use smallvec::SmallVec;

use crate::once::{END_OF_GROUP, escaped, unescape};

const BEFORE_ID: [u8; 2] = [0x00, 0x01];
const BEFORE_PROGRESS: [u8; 2] = [0x00, 0x02];

/// Every write makes one while a snapshot is open, so usual ones are not allocated.
pub type Key = SmallVec<[u8; 96]>;

/// Most keys have nothing to escape.
pub(crate) fn escape_into(stem: &mut Key, text: &[u8]) {
    if text.contains(&0) { stem.extend(escaped(text)) } else { stem.extend_from_slice(text) }
}

/// What the keys of a row's versions begin with. It keeps the order within a space, and so also maps bounds.
fn stem(space: Space, row: &[u8]) -> Key {
    let mut stem = Key::new();
    if space == Space::Data {
        escape_into(&mut stem, row);
    } else if let Some(id) = unescape(row).1.strip_prefix(&END_OF_GROUP) {
        stem.extend_from_slice(&row[..row.len() - id.len() - END_OF_GROUP.len()]);
        stem.extend_from_slice(&BEFORE_ID);
        escape_into(&mut stem, id);
    } else {
        stem.extend_from_slice(row);
    }
    stem
}

pub(crate) fn key(space: Space, row: &[u8], epoch: u64) -> Key {
    let mut key = stem(space, row);
    key.extend_from_slice(&END_OF_GROUP);
    key.extend_from_slice(&epoch.to_be_bytes());
    key
}

/// Holds the key up to which a [purge](crate::purge) from `start` has kept every old value. It is swept with them.
pub(crate) fn progress_key(start: &[u8], epoch: u64) -> Bytes {
    escaped(start).chain(BEFORE_PROGRESS).chain(epoch.to_be_bytes()).collect()
}

/// Where the versions of a span of rows lie, among those of the other space.
pub(super) fn span(space: Space, rows: &Span) -> Span {
    let bound = |row: &Bytes| Bytes::copy_from_slice(&stem(space, row));
    Span { start: bound(&rows.start), end: rows.end.as_ref().map(bound) }
}

/// What [`key`] joined.
pub(super) fn parts(key: &[u8]) -> Option<(Space, Vec<u8>, u64)> {
    let (first, rest) = unescape(key);
    let (space, row, suffix) = match rest.strip_prefix(&BEFORE_ID) {
        None => (Space::Data, first, rest),
        Some(escaped_id) => {
            let (id, suffix) = unescape(escaped_id);
            (Space::Once, [&key[..key.len() - rest.len()], &END_OF_GROUP, &id].concat(), suffix)
        }
    };
    Some((space, row, u64::from_be_bytes(suffix.strip_prefix(&END_OF_GROUP)?.try_into().ok()?)))
}

/// `None` for the row of [`Space::Past`] that belongs to no epoch.
pub fn epoch_of(key: &[u8]) -> Option<u64> {
    match unescape(key).1.strip_prefix(&BEFORE_PROGRESS) {
        Some(epoch) => Some(u64::from_be_bytes(epoch.try_into().ok()?)),
        None => parts(key).map(|(_, _, epoch)| epoch),
    }
}

/// The row whose old value this is.
pub(crate) fn version_of(key: &[u8]) -> Option<(Space, Vec<u8>)> {
    parts(key).map(|(space, row, _)| (space, row))
}
