//! Reads several sorted sources as one, in which the newest entry of each key hides the others.

use std::{io, iter, mem};

use countersign_types::Span;
use smallvec::SmallVec;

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
    let (mut parts, mut start) = (Vec::new(), Some(span.start.clone()));
    for hole in holes {
        parts.extend(mem::replace(&mut start, hole.end).map(|start| Span { start, end: Some(hole.start) }));
    }
    parts.extend(start.map(|start| Span { start, end: span.end.clone() }));
    parts.retain(|part| !part.is_empty());
    if reverse {
        parts.reverse();
    }
    Box::new(parts.into_iter().flat_map(read))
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

pub struct Merged<'a> {
    /// Oldest first, each with its next entry.
    sources: Vec<(Source<'a>, Option<Entry>)>,
    /// The indexes of those that have one, the next to be taken last. Most rows come from the same source as the row
    /// before, so keeping this sorted takes fewer comparisons than a search or a heap.
    line: SmallVec<[usize; 16]>,
    reverse: bool,
}

impl<'a> Merged<'a> {
    pub fn new(oldest_first: impl IntoIterator<Item = Source<'a>>, reverse: bool) -> io::Result<Self> {
        let begin = |mut source: Source<'a>| source.next().transpose().map(|head| (source, head));
        let sources = oldest_first.into_iter().map(begin).collect::<io::Result<_>>()?;
        let mut merged = Self { sources, line: SmallVec::new(), reverse };
        (0..merged.sources.len()).for_each(|index| merged.line_up(index));
        Ok(merged)
    }

    fn key(&self, index: usize) -> Option<&[u8]> {
        self.sources[index].1.as_ref().map(Entry::key)
    }

    /// Gives a source that is out of the line its place there, unless it has ended.
    #[inline]
    fn line_up(&mut self, index: usize) {
        let Some(key) = self.key(index) else { return };
        let is_later = |&other: &usize| {
            let order = self.key(other).cmp(&Some(key));
            (if self.reverse { order.reverse() } else { order }).then(index.cmp(&other)).is_gt()
        };
        let place = self.line.iter().rposition(is_later).map_or(0, |later| later + 1);
        self.line.insert(place, index);
    }

    /// Takes the entry of the source that is next in line.
    #[inline]
    fn advance(&mut self) -> io::Result<Option<Entry>> {
        let Some(&index) = self.line.last() else { return Ok(None) };
        let (source, head) = &mut self.sources[index];
        let entry = mem::replace(head, source.next().transpose()?);
        self.line.pop();
        self.line_up(index);
        Ok(entry)
    }

    /// The next key of each source that has one, with the source's index.
    pub fn heads(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.sources.iter().enumerate().filter_map(|(index, (_, head))| Some((index, head.as_ref()?.key())))
    }

    /// The next key, and the newest source that has it.
    pub fn peek(&self) -> Option<(usize, &[u8])> {
        self.line.last().and_then(|&index| Some((index, self.key(index)?)))
    }

    /// Takes the entry of the source that [`peek`](Self::peek) named, and passes over those that it hides.
    pub fn pop(&mut self, index: usize) -> io::Result<Entry> {
        let entry = self.advance()?.expect("`peek` saw this entry");
        while self.peek().is_some_and(|(next, key)| next < index && key == entry.key()) {
            self.advance()?;
        }
        Ok(entry)
    }

    pub fn replace(&mut self, index: usize, mut source: Source<'a>) -> io::Result<()> {
        let head = source.next().transpose()?;
        self.sources[index] = (source, head);
        self.line.retain(|other| *other != index);
        self.line_up(index);
        Ok(())
    }
}

impl Iterator for Merged<'_> {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let (source, _) = self.peek()?;
        Some(self.pop(source))
    }
}
