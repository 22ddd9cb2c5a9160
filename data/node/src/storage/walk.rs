//! Reads all that a range stores, a piece at a time.

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span};

use crate::limits::*;

pub fn item_bytes(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + ITEM_OVERHEAD_BYTES
}

/// The parts of the store that lie within `bounds`, from `from` up to `until`.
pub fn spans(bounds: &Span, from: &Cursor, until: Option<&Cursor>) -> impl Iterator<Item = (Space, Span)> {
    kv::SPACES.into_iter().filter_map(move |space| {
        if space < from.space || until.is_some_and(|until| space > until.space) {
            return None;
        }
        let start = if space == from.space { from.key.clone() } else { Bytes::new() };
        let end = until.filter(|until| until.space == space).map(|until| until.key.clone());
        let span = kv::span_in(space, bounds).intersection(&Span { start, end });
        (!span.is_empty()).then_some((space, span))
    })
}

/// Where a piece ends.
#[derive(Clone, Copy)]
pub enum Size {
    /// After this many bytes of rows and tombstones, which bounds the time that it takes.
    Stored(usize),
    /// After this many bytes of rows, and so at the same key on every copy.
    Live(usize),
}

pub struct Walked {
    /// What counted towards its [`Size`].
    pub bytes: usize,
    /// Where the next piece begins.
    pub next: Option<Cursor>,
}

/// Visits the rows of the piece that begins at `from`. It ends early with a row for which `visit` gives false.
/// This is for background tasks only.
pub fn piece(
    rows: &mut dyn Rows,
    bounds: &Span,
    from: &Cursor,
    size: Size,
    mut visit: impl FnMut(Space, &[u8], &[u8]) -> bool,
) -> Result<Walked, DiskError> {
    let (Size::Stored(bytes_max) | Size::Live(bytes_max)) = size;
    let (mut bytes, mut wants_more, mut next) = (0, true, None);
    for (space, span) in spans(bounds, from, None) {
        rows.scan(space, &span, false, &mut |key, value| {
            if value.is_none() && matches!(size, Size::Live(_)) {
                return true;
            }
            if bytes >= bytes_max || !wants_more {
                next = Some(Cursor { space, key: Bytes::copy_from_slice(key) });
                return false;
            }
            bytes += value.map_or(item_bytes(key, &[]) / TOMBSTONE_DISCOUNT, |value| item_bytes(key, value));
            wants_more = value.is_none_or(|value| visit(space, key, value));
            true
        })?;
        if next.is_some() {
            break;
        }
    }
    Ok(Walked { bytes, next })
}
