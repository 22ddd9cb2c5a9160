//! Ordered reads of one range.

use countersign_types::command::Reply;
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::{Bytes, Span, codec, keys};

use crate::limits::{MAX_REPLY_BYTES, item_bytes};

const USUAL_PAIRS: usize = 128;

/// Reads the part of `span` that lies within a range's `bounds`. Without `values`, each value is left empty.
///
/// The page ends at `limit` pairs, at the edge of the range, or with the pair that takes it past
/// [`MAX_REPLY_BYTES`], counting values that are read but left out. It also ends, perhaps empty, once it has
/// passed `tombstones_max` deleted keys. With `values` it first finishes the tag that it is in, so that a
/// listing sees each tag at one moment.
pub fn page(
    rows: &mut dyn Rows,
    bounds: &Span,
    span: &Span,
    reverse: bool,
    limit: u32,
    values: bool,
    tombstones_max: usize,
) -> Result<Reply, DiskError> {
    page_of((rows, false), bounds, span, reverse, limit, values, tombstones_max)
}

/// The same. Rows that are still, as a snapshot's are, read alike in every page, so one may end within a tag.
pub(crate) fn page_of(
    (rows, is_still): (&mut dyn Rows, bool),
    bounds: &Span,
    span: &Span,
    reverse: bool,
    limit: u32,
    values: bool,
    tombstones_max: usize,
) -> Result<Reply, DiskError> {
    let here = span.intersection(bounds);
    // The pairs are gathered end to end, which costs a few allocations in place of two for each.
    let mut lengths = Vec::with_capacity(USUAL_PAIRS.min(limit as usize));
    let mut read_bytes = 0;
    let (mut full, mut tombstones) = (false, 0);
    // The group that the page must finish, and then the edge of what it has read.
    let (mut last_group, mut cut) = (None::<Vec<u8>>, None);
    let packed = codec::with_buffer(|packed| {
        if here.is_empty() {
            return Ok(Bytes::new());
        }
        rows.scan(Space::Data, &here, reverse, &mut |key, value| {
            let group = if values && !is_still { keys::group(key) } else { key };
            if let Some(last) = last_group.as_deref().filter(|last| *last != group) {
                cut = Some(Bytes::copy_from_slice(if reverse { last } else { group }));
                return false;
            }
            let Some(value) = value else {
                tombstones += 1;
                if tombstones >= tombstones_max {
                    last_group.get_or_insert_with(|| group.to_vec());
                }
                return true;
            };
            read_bytes += item_bytes(key) + item_bytes(value);
            let value = if values { value } else { &[] };
            packed.extend_from_slice(key);
            packed.extend_from_slice(value);
            lengths.push((key.len(), value.len()));
            full = lengths.len() >= limit as usize || read_bytes > MAX_REPLY_BYTES;
            !full
        })
        .map(|()| Bytes::copy_from_slice(packed))
    })?;
    let mut at = 0;
    let mut next = |length| {
        at += length;
        packed.slice(at - length..at)
    };
    let pairs: Vec<_> = lengths.into_iter().map(|(key, value)| (next(key), next(value))).collect();

    let stopped_at = pairs.last().filter(|_| full).map(|(key, _)| key);
    let unread = if reverse {
        Some(Span {
            start: Bytes::new(),
            end: Some(Bytes::copy_from_slice(stopped_at.or(cut.as_ref()).unwrap_or(&bounds.start))),
        })
    } else {
        let start = stopped_at.map(|key| keys::successor(key)).or(cut).or_else(|| bounds.end.clone());
        start.map(|start| Span { start, end: None })
    };
    let rest = unread.map(|unread| unread.intersection(span)).filter(|rest| !rest.is_empty());
    Ok(Reply::Page { pairs, rest: rest.map(Box::new) })
}
