//! Reads all that a range stores, a bounded piece at a time.

use countersign_kv as kv;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Span};

/// What each item costs beyond its bytes, so that tiny items also bound a piece.
const ITEM_OVERHEAD_BYTES: usize = 16;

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

/// Visits about `budget_bytes` from `from` on, and returns where the next piece begins.
pub fn piece(
    store: &mut dyn Store,
    bounds: &Span,
    from: &Cursor,
    budget_bytes: usize,
    mut visit: impl FnMut(Space, &[u8], &[u8]),
) -> Result<Option<Cursor>, DiskError> {
    let (mut bytes, mut next) = (0, None);
    for (space, span) in spans(bounds, from, None) {
        store.scan(space, &span, false, &mut |key, value| {
            if bytes >= budget_bytes {
                next = Some(Cursor { space, key: Bytes::copy_from_slice(key) });
                return false;
            }
            bytes += item_bytes(key, value);
            visit(space, key, value);
            true
        })?;
        if next.is_some() {
            break;
        }
    }
    Ok(next)
}
