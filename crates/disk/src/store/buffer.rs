//! The rows written since the last checkpoint, in order. An overwrite replaces its row.

use std::collections::BTreeMap;
use std::ops::Bound;

use countersign_types::Span;
use countersign_types::disk::Space;
use smallvec::SmallVec;

use super::merge::Source;
use super::row::Row;

/// Usual keys lie inside the tree's nodes, where comparing them follows no pointer.
type Key = SmallVec<[u8; 40]>;

#[derive(Default)]
pub struct Buffer {
    spaces: [BTreeMap<Key, Row>; 3],
    pub bytes: usize,
}

impl Buffer {
    pub fn put(&mut self, space: Space, row: Row) {
        let key = Key::from_slice(row.key());
        let key_bytes = key.len();
        self.bytes += row.weight() + key_bytes;
        if let Some(old) = self.spaces[space as usize].insert(key, row) {
            self.bytes -= old.weight() + key_bytes;
        }
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Option<&Row> {
        self.spaces[space as usize].get(key)
    }

    /// The span must not be empty.
    pub fn scan(&self, space: Space, span: &Span, reverse: bool) -> Source<'_> {
        let end = span.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let rows = self.spaces[space as usize].range::<[u8], _>((Bound::Included(&*span.start), end));
        let entries = rows.map(|(_, row)| Ok(row.entry()));
        if reverse { Box::new(entries.rev()) } else { Box::new(entries) }
    }
}
