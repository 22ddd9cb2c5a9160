//! [`Store::replace`] in terms of a store's other calls.

use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::{Bytes, Span};

/// Writes only what differs, since a copy that fell behind has most of its rows already.
pub fn row_by_row(
    store: &mut dyn Store,
    space: Space,
    span: &Span,
    rows: &[(&[u8], &[u8])],
) -> Result<(), DiskError> {
    let (mut stale, mut unchanged) = (Vec::new(), vec![false; rows.len()]);
    store.scan(space, span, false, &mut |key, value| {
        match rows.binary_search_by_key(&key, |(key, _)| key) {
            Ok(at) => unchanged[at] = rows[at].1 == value,
            Err(_) => stale.push(Bytes::copy_from_slice(key)),
        }
        true
    })?;
    stale.into_iter().for_each(|key| store.put(space, key, None));
    for ((key, value), _) in rows.iter().zip(unchanged).filter(|(_, unchanged)| !unchanged) {
        store.put(space, Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value)));
    }
    Ok(())
}
