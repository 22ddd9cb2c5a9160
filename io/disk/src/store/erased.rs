//! Remembers which spans were deleted whole, and in what order.
//!
//! Finding a span's rows in the buffer would take time for each row, and the cache has no order at all. So both
//! leave them there. They stamp each row with the count of spans deleted so far, and a row is dead if a later
//! deletion covers it.

use std::ops::Bound;

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};
use imbl::OrdMap;

/// How many spans had been deleted at some moment.
pub type Stamp = u64;

/// A clone takes constant time.
#[derive(Clone, Default)]
pub struct Erased {
    /// From each key up to the next, the number of the last deletion there, or 0.
    edges: [OrdMap<Bytes, Stamp>; Space::COUNT],
    now: Stamp,
    /// Where the deletions up to this one lay has been forgotten.
    forgotten: Stamp,
}

impl Erased {
    pub fn now(&self) -> Stamp {
        self.now
    }

    /// Sets the rows that come from now on apart from the earlier ones.
    pub fn advance(&mut self) -> Stamp {
        self.now += 1;
        self.now
    }

    pub fn edge_count(&self) -> usize {
        self.edges.iter().map(OrdMap::len).sum()
    }

    /// The span must not be empty.
    pub fn add(&mut self, space: Space, span: &Span) {
        self.now += 1;
        let beyond = span.end.as_ref().map(|end| (Bytes::copy_from_slice(end), self.last_at(space, end)));
        let edges = &mut self.edges[space as usize];
        let covered: Vec<_> = edges.range::<_, [u8]>(bounds(span)).map(|(key, _)| key.clone()).collect();
        covered.iter().for_each(|key| _ = edges.remove(key));
        edges.insert(Bytes::copy_from_slice(&span.start), self.now);
        edges.extend(beyond);
    }

    fn last_at(&self, space: Space, key: &[u8]) -> Stamp {
        let earlier = (Bound::Unbounded, Bound::Included(key));
        self.edges[space as usize].range::<_, [u8]>(earlier).next_back().map_or(0, |(_, last)| *last)
    }

    /// Whether a row with this stamp may have been deleted since. That is exact unless some were forgotten.
    pub fn hides(&self, space: Space, key: &[u8], stamp: Stamp) -> bool {
        stamp < self.now && (stamp < self.forgotten || stamp < self.last_at(space, key))
    }

    /// Keeps only the latest deletions. Any row from before them then counts as dead.
    pub fn forget_all_but(&mut self, kept: u64) {
        self.forgotten = self.now.saturating_sub(kept);
        for edges in &mut self.edges {
            let mut before = 0;
            let recent = edges.iter().filter_map(|(key, &last)| {
                let last = if last > self.forgotten { last } else { 0 };
                (std::mem::replace(&mut before, last) != last).then(|| (key.clone(), last))
            });
            *edges = recent.collect();
        }
    }

    /// The parts of `span` that were deleted, in order. The span must not be empty.
    pub fn within(&self, space: Space, span: &Span) -> Vec<Span> {
        let mut start = (self.last_at(space, &span.start) > 0).then(|| span.start.clone());
        let mut parts = Vec::new();
        for (key, &last) in self.edges[space as usize].range::<_, [u8]>(bounds(span)) {
            if last > 0 {
                start.get_or_insert_with(|| key.clone());
            } else if let Some(start) = start.take() {
                parts.push(Span { start, end: Some(key.clone()) });
            }
        }
        parts.extend(start.map(|start| Span { start, end: span.end.clone() }));
        parts
    }
}

pub fn bounds(span: &Span) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Included(&span.start), span.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded))
}
