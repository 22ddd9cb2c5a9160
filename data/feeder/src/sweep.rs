//! Goes through the map and the nodes' lists side by side, in the order of their keys. At 180,000 ranges a search for each
//! item would take seconds.

use std::collections::BTreeMap;

use countersign_rules::Map;
use countersign_types::wire::Packed;
use countersign_types::wire::feed::{Offer, Standing};
use countersign_types::{Bytes, ProcessId, RangeId, Span, codec};
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::limits::{ITEM_MEMORY_BYTES, MAX_WORDS};

pub trait Spanned: DeserializeOwned {
    fn span(&self) -> &Span;
}

impl Spanned for Standing {
    fn span(&self) -> &Span {
        &self.span
    }
}

impl Spanned for Offer {
    fn span(&self) -> &Span {
        &self.stretch.span
    }
}

/// Each node's list, whose items ascend by their first keys.
pub struct Lists<'a, T>(BTreeMap<ProcessId, List<'a, T>>);

struct List<'a, T> {
    unread: &'a [u8],
    /// Those that reach into the present span, and perhaps one that begins beyond it.
    near: SmallVec<[T; 2]>,
}

impl<'a, T: Spanned> Lists<'a, T> {
    pub fn new(lists: impl Iterator<Item = (ProcessId, &'a Packed<T>)>) -> Self
    where
        T: 'a,
    {
        Self(lists.map(|(node, it)| (node, List { unread: it.bytes(), near: SmallVec::new() })).collect())
    }

    pub fn nodes(&self) -> Vec<ProcessId> {
        self.0.keys().copied().collect()
    }

    /// These nodes' items that overlap the span. If they are many it ends the span earlier, and the caller must ask for the
    /// rest. No call's span may begin before that of the call before.
    pub fn at(&mut self, span: &mut Span, nodes: &[ProcessId]) -> SmallVec<[(ProcessId, &T); 6]> {
        for node in nodes {
            self.0.get_mut(node).into_iter().for_each(|list| list.advance(span));
        }
        let mut found = SmallVec::new();
        for (&node, list) in nodes.iter().filter_map(|node| self.0.get_key_value(node)) {
            found
                .extend(list.near.iter().filter(|it| span.ends_after(&it.span().start)).map(|it| (node, it)));
        }
        found
    }
}

impl<T: Spanned> List<'_, T> {
    fn advance(&mut self, span: &mut Span) {
        self.near.retain(|it| it.span().ends_after(&span.start));
        while self.near.last().is_none_or(|it| span.ends_after(&it.span().start)) {
            if let Some(extra) = self.near.get(MAX_WORDS) {
                if extra.span().start > span.start {
                    return span.end = Some(extra.span().start.clone());
                }
                self.near.pop();
            }
            match codec::take_within::<T>(&mut self.unread, &mut { ITEM_MEMORY_BYTES }, usize::MAX) {
                Some(item) if item.span().ends_after(&span.start) => self.near.push(item),
                Some(_) => {}
                None => return self.unread = &[],
            }
        }
    }
}

/// What is left of `span` after its first part.
pub fn rest(span: &Span, first: &Span) -> Option<Span> {
    let start = first.end.clone().filter(|_| first.end != span.end)?;
    Some(Span { start, end: span.end.clone() })
}

/// Divides `span` among the map's ranges.
pub fn ranges(span: &Span, map: &Map) -> impl Iterator<Item = (RangeId, Span)> {
    map.spans_from(&span.start)
        .map(|(range, it)| (range, it.intersection(span)))
        .take_while(|(_, it)| !it.is_empty())
}

/// Divides `span` at the bounds of the items.
pub fn divide<T: Spanned>(span: &Span, items: &[(ProcessId, &T)]) -> SmallVec<[Span; 1]> {
    let others = items.iter().map(|(_, it)| it.span()).filter(|it| *it != span);
    let bounds = others.flat_map(|it| [Some(&it.start), it.end.as_ref()]).flatten();
    let mut inner: Vec<&Bytes> = bounds.filter(|key| **key != span.start && span.contains(key)).collect();
    inner.sort_unstable();
    inner.dedup();
    let starts = [&span.start].into_iter().chain(inner.iter().copied());
    let ends = inner.iter().copied().map(Some).chain([span.end.as_ref()]);
    starts.zip(ends).map(|(start, end)| Span { start: start.clone(), end: end.cloned() }).collect()
}
