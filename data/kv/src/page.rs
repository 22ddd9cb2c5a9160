//! Ordered reads of one range.

use countersign_types::command::Reply;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::{Bytes, Span, keys};

use crate::limits::{MAX_REPLY_BYTES, item_bytes};

/// Reads the part of `span` that lies within a range's `bounds`. Without `values`, each value is left empty.
///
/// The page ends at `limit` pairs, at the edge of the range, or with the pair that takes it past
/// [`MAX_REPLY_BYTES`]. So a caller that finds a short page within that bound has read all this range holds.
pub fn page(
    store: &mut dyn Store,
    bounds: &Span,
    span: &Span,
    reverse: bool,
    limit: u32,
    values: bool,
) -> Result<Reply, DiskError> {
    let here = span.intersection(bounds);
    // The pairs are gathered end to end, which costs a few allocations in place of two for each.
    let (mut packed, mut lengths) = (Vec::new(), Vec::new());
    let mut reply_bytes = 0;
    let mut full = false;
    if !here.is_empty() {
        store.scan(Space::Data, &here, reverse, &mut |key, value| {
            let value = if values { value } else { &[] };
            reply_bytes += item_bytes(key) + item_bytes(value);
            packed.extend_from_slice(key);
            packed.extend_from_slice(value);
            lengths.push((key.len(), value.len()));
            full = lengths.len() >= limit as usize || reply_bytes > MAX_REPLY_BYTES;
            !full
        })?;
    }
    let mut packed = Bytes::from(packed);
    let pairs: Vec<_> =
        lengths.into_iter().map(|(key, value)| (packed.split_to(key), packed.split_to(value))).collect();

    let stopped_at = pairs.last().filter(|_| full).map(|(key, _)| key);
    let unread = if reverse {
        Some(Span {
            start: Bytes::new(),
            end: Some(Bytes::copy_from_slice(stopped_at.unwrap_or(&bounds.start))),
        })
    } else {
        let start = stopped_at.map(|key| keys::successor(key)).or_else(|| bounds.end.clone());
        start.map(|start| Span { start, end: None })
    };
    let rest = unread.map(|unread| unread.intersection(span)).filter(|rest| !rest.is_empty());
    Ok(Reply::Page { pairs, rest })
}
