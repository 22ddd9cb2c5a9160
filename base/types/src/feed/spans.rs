//! A value for every key, which changes only at a few of them.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use serde::{Deserialize, Serialize};

use crate::{Bytes, Span};

/// It goes by keys and not by ranges, so splits and merges leave it alone. Equal functions have equal encodings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BySpan<T>(BTreeMap<Bytes, T>);

impl<T: Copy + Default + PartialEq> BySpan<T> {
    pub fn at(&self, key: &[u8]) -> T {
        self.0.range::<[u8], _>((Unbounded, Included(key))).next_back().map_or_else(T::default, |(_, it)| *it)
    }

    pub fn set(&mut self, span: &Span, value: T) {
        if span.is_empty() {
            return;
        }
        if let Some(end) = &span.end {
            match self.at(end) {
                beyond if beyond == value => self.0.remove(end),
                beyond => self.0.insert(end.kept(), beyond),
            };
        }
        let inside = (Included(&span.start), span.end.as_ref().map_or(Unbounded, Excluded));
        self.0.extract_if(inside, |_, _| true).for_each(drop);
        if self.at(&span.start) != value {
            self.0.insert(span.start.kept(), value);
        }
    }

    /// Divides `span` where the value changes.
    pub fn parts<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (Span, T)> {
        let later = self.0.range::<[u8], _>((Excluded(&span.start[..]), Unbounded));
        let mut changes = later.take_while(|(key, _)| span.ends_after(key));
        let mut next = (!span.is_empty()).then(|| (&span.start, self.at(&span.start)));
        std::iter::from_fn(move || {
            let (start, value) = next?;
            next = changes.next().map(|(key, value)| (key, *value));
            let end = next.map(|(key, _)| key).or(span.end.as_ref());
            Some((Span { start: start.clone(), end: end.cloned() }, value))
        })
    }
}

#[test]
fn it_agrees_with_a_plain_table_and_keeps_no_needless_bound() {
    let (mut table, mut spans) = ([0_u8; 9], BySpan::default());
    for round in 0..2_000_u32 {
        let crate::Hash([start, end, value, ..]) = crate::Hash::of("test", &round);
        let (start, end, value) = (start % 9, end % 10, value % 3);
        spans.set(&Span { start: vec![start].into(), end: (end < 9).then(|| vec![end].into()) }, value);
        (start..end).for_each(|key| table[usize::from(key)] = value);
        let parts = Vec::from_iter(spans.parts(&Span::default()));
        for (key, value) in (0..).zip(table) {
            let holding = Vec::from_iter(parts.iter().filter(|(it, _)| it.contains(&[key])).map(|it| it.1));
            assert_eq!((spans.at(&[key]), holding), (value, vec![value]));
        }
        assert!(parts.is_sorted_by(|lower, upper| lower.1 != upper.1));
    }
}
