//! Reads several sorted sources as one, in which the newest entry of each key hides the others.

use std::{io, iter, mem};

use countersign_types::Span;
use smallvec::SmallVec;

use super::key::compare;
use super::table::Entry;

pub type Source<'a> = Box<dyn Iterator<Item = io::Result<Entry>> + 'a>;

/// Reads the parts of `span` that lie between `holes`, which are in order and do not overlap.
pub fn around<'a>(
    span: &Span,
    holes: Vec<Span>,
    reverse: bool,
    mut read: impl FnMut(Span) -> Source<'a> + 'a,
) -> Source<'a> {
    if holes.is_empty() {
        return read(span.clone());
    }
    Box::new(between(span, holes, reverse).into_iter().flat_map(read))
}

/// Those parts, in the order of reading.
pub fn between(span: &Span, holes: Vec<Span>, reverse: bool) -> SmallVec<[Span; 1]> {
    let (mut parts, mut start) = (SmallVec::<[Span; 1]>::new(), Some(span.start.clone()));
    for hole in holes {
        parts.extend(mem::replace(&mut start, hole.end).map(|start| Span { start, end: Some(hole.start) }));
    }
    parts.extend(start.map(|start| Span { start, end: span.end.clone() }));
    parts.retain(|part| !part.is_empty());
    if reverse {
        parts.reverse();
    }
    parts
}

/// [`Merged`] as a source of its own.
pub fn merged<'a>(oldest_first: impl IntoIterator<Item = Source<'a>>, reverse: bool) -> Source<'a> {
    or_failed(Merged::new(oldest_first, reverse))
}

pub fn or_failed<'a>(source: io::Result<impl Iterator<Item = io::Result<Entry>> + 'a>) -> Source<'a> {
    match source {
        Ok(source) => Box::new(source),
        Err(error) => Box::new(iter::once(Err(error))),
    }
}

/// Something sorted that stands at one of its rows, or has ended.
pub trait Sorted {
    fn key(&self) -> Option<&[u8]>;

    fn advance(&mut self) -> io::Result<()>;
}

/// Sorted sources, in the order of their next keys.
pub struct Line<S> {
    /// Oldest first.
    sources: Vec<S>,
    /// The indexes of those that have not ended, the next to be taken last. Most rows come from the same source as the row
    /// before, so keeping this sorted takes fewer comparisons than a search or a heap.
    line: SmallVec<[usize; 16]>,
    reverse: bool,
}

impl<S: Sorted> Line<S> {
    pub fn new(oldest_first: impl Iterator<Item = io::Result<S>>, reverse: bool) -> io::Result<Self> {
        let sources = oldest_first.collect::<io::Result<_>>()?;
        let mut all = Self { sources, line: SmallVec::new(), reverse };
        (0..all.sources.len()).for_each(|index| all.line_up(index));
        Ok(all)
    }

    /// Gives a source that is out of the line its place there, unless it has ended.
    #[inline]
    fn line_up(&mut self, index: usize) {
        let Some(key) = self.sources[index].key() else { return };
        let is_later = |&other: &usize| {
            let order = compare(self.sources[other].key().unwrap_or_default(), key);
            (if self.reverse { order.reverse() } else { order }).then(index.cmp(&other)).is_gt()
        };
        match self.line.iter().rposition(is_later).map_or(0, |later| later + 1) {
            place if place == self.line.len() => self.line.push(index),
            place => self.line.insert(place, index),
        }
    }

    /// The next key of each source that has one, with the source's index.
    pub fn heads(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.sources.iter().enumerate().filter_map(|(index, source)| Some((index, source.key()?)))
    }

    /// The newest source that has the next key, with its index.
    #[inline]
    pub fn first(&self) -> Option<(usize, &S)> {
        self.line.last().map(|&index| (index, &self.sources[index]))
    }

    /// Passes over the rows that the first source's hides, and has `step` move that source on.
    #[inline]
    pub fn pass<T>(&mut self, step: impl FnOnce(&mut S) -> io::Result<T>) -> io::Result<Option<T>> {
        let Some(index) = self.line.pop() else { return Ok(None) };
        while let Some(&older) = self.line.last()
            && older < index
            && self.sources[older]
                .key()
                .zip(self.sources[index].key())
                .is_some_and(|(a, b)| compare(a, b).is_eq())
        {
            self.line.pop();
            self.sources[older].advance()?;
            self.line_up(older);
        }
        let result = step(&mut self.sources[index])?;
        self.line_up(index);
        Ok(Some(result))
    }
}

/// A source with its next entry.
pub struct Peeked<'a>(Source<'a>, pub Option<Entry>);

impl<'a> Peeked<'a> {
    pub fn new(mut source: Source<'a>) -> io::Result<Self> {
        source.next().transpose().map(|head| Self(source, head))
    }

    #[inline]
    fn take(&mut self) -> io::Result<Option<Entry>> {
        Ok(mem::replace(&mut self.1, self.0.next().transpose()?))
    }
}

impl Sorted for Peeked<'_> {
    #[inline]
    fn key(&self) -> Option<&[u8]> {
        self.1.as_ref().map(Entry::key)
    }

    fn advance(&mut self) -> io::Result<()> {
        self.take().map(drop)
    }
}

pub struct Merged<'a>(Line<Peeked<'a>>);

impl<'a> Merged<'a> {
    pub fn new(oldest_first: impl IntoIterator<Item = Source<'a>>, reverse: bool) -> io::Result<Self> {
        Line::new(oldest_first.into_iter().map(Peeked::new), reverse).map(Self)
    }
}

impl Iterator for Merged<'_> {
    type Item = io::Result<Entry>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.0.pass(Peeked::take).map(Option::flatten).transpose()
    }
}
