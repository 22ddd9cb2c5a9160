//! Remembers the dates before which `ONCE` ids have been [deleted](countersign_types::disk::Store::delete_older).
//!
//! Ids lie in the order of their keys, so the expired ones are scattered, and a tombstone for each would cost as much as
//! its write did. They stay where they are, read as tombstones, and are dropped by the merges that come anyway.
//!
//! A cut-off hides only rows that were written before it. The buffer tells that by its rows' stamps. The runs tell it by
//! each table's *sweep*: the number of the last checkpoint whose cut-offs had been applied to its rows when it was written.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Deref};
use std::sync::Arc;

use countersign_types::disk::{Space, is_dated_before};
use countersign_types::{Bytes, Millis, Span};
use serde::{Deserialize, Serialize};

use super::erased::{Stamp, bounds};
use super::merge::Source;
use super::table::Entry;

/// A clone takes constant time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cutoffs {
    /// From each key up to the next, the cut-offs there. One that a later one covers is dropped, so there is mostly one.
    edges: Option<Arc<Edges>>,
    /// It hides no row with this stamp or a later one.
    pub latest: Stamp,
}

type Edges = BTreeMap<Bytes, Vec<(Stamp, Millis)>>;

fn at<'a>(edges: &'a Edges, key: &[u8]) -> &'a [(Stamp, Millis)] {
    let earlier = (Bound::Unbounded, Bound::Included(key));
    edges.range::<[u8], _>(earlier).next_back().map_or(&[], |(_, cutoffs)| cutoffs)
}

impl Cutoffs {
    /// The span must not be empty.
    fn change(&mut self, span: &Span, change: impl Fn(&mut Vec<(Stamp, Millis)>)) {
        let edges = Arc::make_mut(self.edges.get_or_insert_default());
        for edge in span.end.iter().chain([&span.start]) {
            edges.insert(edge.kept(), at(edges, edge).to_vec());
        }
        edges.range_mut::<[u8], _>(bounds(span)).for_each(|(_, cutoffs)| change(cutoffs));
    }

    /// It hides rows whose stamps are lower. Stamps must not fall, and the span must not be empty.
    pub fn add(&mut self, span: &Span, stamp: Stamp, before_ms: Millis) {
        self.latest = stamp;
        self.change(span, |cutoffs| {
            cutoffs.retain(|&(_, earlier_ms)| earlier_ms > before_ms);
            cutoffs.push((stamp, before_ms));
        });
    }

    /// Forgets those in spans that hold no id, so that they hide none that is [linked](super::linked) there.
    pub fn lift(&mut self, spans: &[(Space, Span)]) {
        if self.edges.is_some() {
            let of_ids = spans.iter().filter(|(space, _)| *space == Space::Once);
            of_ids.for_each(|(_, span)| self.change(span, Vec::clear));
        }
    }

    /// Takes in a buffer's under one `sweep`. No older row is left in the spans that the buffer has `erased`.
    pub fn absorb(&mut self, newer: &Self, sweep: Stamp, erased: &[Span]) {
        if self.edges.is_none() && newer.edges.is_none() {
            return;
        }
        erased.iter().for_each(|span| self.change(span, Vec::clear));
        let mut edges = newer.edges.iter().flat_map(|edges| edges.iter()).peekable();
        while let Some((start, cutoffs)) = edges.next() {
            let span = Span { start: start.clone(), end: edges.peek().map(|(end, _)| (*end).clone()) };
            cutoffs.iter().map(|&(_, ms)| ms).max().into_iter().for_each(|ms| self.add(&span, sweep, ms));
        }
        let mut before = Vec::new();
        Arc::make_mut(self.edges.get_or_insert_default())
            .retain(|_, cutoffs| std::mem::replace(&mut before, cutoffs.clone()) != *cutoffs);
    }

    /// The value of an id, unless it has been deleted since its `stamp`.
    #[inline]
    pub fn spare<V: Deref<Target = [u8]>>(&self, key: &[u8], stamp: Stamp, value: Option<V>) -> Option<V> {
        let Some(edges) = self.edges.as_ref().filter(|_| stamp < self.latest) else { return value };
        value.filter(|value| {
            !at(edges, key).iter().any(|&(its, ms)| stamp < its && is_dated_before(value, ms))
        })
    }

    /// The same for ids that all have one stamp.
    pub fn sift<'a>(&'a self, ids: Source<'a>, stamp: Stamp) -> Source<'a> {
        let sift = move |Entry { key, value }| Entry { value: self.spare(&key, stamp, value), key };
        if stamp < self.latest { Box::new(ids.map(move |entry: io::Result<_>| entry.map(sift))) } else { ids }
    }
}
