//! The rows of [`Space::Locks`](countersign_types::disk::Space::Locks) in memory, by tag.
//!
//! Most searches are for a tag that has no lock, and one hash settles those. Only a tag's first and last row touch the tree
//! that keeps the tags in order for scans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use countersign_kv::locks::rows::stored_tag;
use countersign_types::disk::Visit;
use countersign_types::{Bytes, Span};
use foldhash::HashMap;

pub struct Row {
    pub value: Bytes,
    /// Whether the store has it too.
    pub is_stored: bool,
}

#[derive(Default)]
pub struct Table {
    by_tag: HashMap<Bytes, BTreeMap<Bytes, Row>>,
    tags: BTreeSet<Bytes>,
    /// About the memory that the rows take.
    pub bytes: usize,
}

fn weight(key: &[u8], value: &[u8]) -> usize {
    3 * size_of::<Bytes>() + key.len() + value.len()
}

/// A tag's tree takes this much however few rows it has.
const TAG_BYTES: usize = 1 << 10;

impl Table {
    pub fn tag_count(&self) -> usize {
        self.tags.len()
    }

    /// All rows of the same tag as this one.
    pub fn of_tag(&self, key: &[u8]) -> Option<&BTreeMap<Bytes, Row>> {
        self.by_tag.get(stored_tag(key))
    }

    pub fn get(&self, key: &[u8]) -> Option<&Row> {
        self.of_tag(key)?.get(key)
    }

    pub fn get_mut(&mut self, key: &[u8]) -> Option<&mut Row> {
        self.by_tag.get_mut(stored_tag(key))?.get_mut(key)
    }

    /// Returns the row that it replaces.
    pub fn insert(&mut self, key: Bytes, row: Row) -> Option<Row> {
        let rows = self.by_tag.entry(stored_tag(&key).into()).or_insert_with_key(|tag| {
            self.tags.insert(tag.clone());
            self.bytes += TAG_BYTES;
            BTreeMap::new()
        });
        let bare = weight(&key, &[]);
        self.bytes += bare + row.value.len();
        rows.insert(key, row).inspect(|old| self.bytes -= bare + old.value.len())
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Row> {
        let tag = stored_tag(key);
        let rows = self.by_tag.get_mut(tag)?;
        let old = rows.remove(key).inspect(|old| self.bytes -= weight(key, &old.value));
        if rows.is_empty() {
            self.by_tag.remove(tag);
            self.tags.remove(tag);
            self.bytes -= TAG_BYTES;
        }
        old
    }

    pub fn scan(&self, span: &Span, reverse: bool, visit: Visit<'_>) {
        if span.is_empty() {
            return;
        }
        let end = span.end.as_deref().map_or(Unbounded, Excluded);
        // A tag sorts before its rows, so the span may begin among those of an earlier one.
        let tags = self.tags.range::<[u8], _>((Included(stored_tag(&span.start)), end));
        let mut rows =
            tags.flat_map(|tag| self.by_tag[tag].range::<[u8], _>((Included(&span.start[..]), end)));
        while let Some((key, row)) = if reverse { rows.next_back() } else { rows.next() }
            && visit(key, Some(&row.value))
        {}
    }

    pub fn keys_in(&self, span: &Span) -> Vec<Bytes> {
        let mut keys = Vec::new();
        self.scan(span, false, &mut |key, _| {
            keys.push(key.into());
            true
        });
        keys
    }
}
