//! Reads several sorted sources as one, in which the newest entry of each key hides the others.

use std::cmp::Ordering;
use std::{io, iter, mem};

use countersign_types::Span;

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
    or_failed(Merged::new(oldest_first, reverse).map(|mut merged| {
        // A short span has no row in most sources.
        merged.sources.retain(|(_, head)| head.is_some());
        merged
    }))
}

pub fn or_failed<'a>(source: io::Result<impl Iterator<Item = io::Result<Entry>> + 'a>) -> Source<'a> {
    match source {
        Ok(source) => Box::new(source),
        Err(error) => Box::new(iter::once(Err(error))),
    }
}

pub struct Merged<'a> {
    /// Oldest first, each with its next entry. There are few, so a search beats a heap.
    sources: Vec<(Source<'a>, Option<Entry>)>,
    reverse: bool,
}

impl<'a> Merged<'a> {
    pub fn new(oldest_first: impl IntoIterator<Item = Source<'a>>, reverse: bool) -> io::Result<Self> {
        let begin = |mut source: Source<'a>| source.next().transpose().map(|head| (source, head));
        Ok(Self { sources: oldest_first.into_iter().map(begin).collect::<io::Result<_>>()?, reverse })
    }

    /// The next key of each source that has one, with the source's index.
    pub fn heads(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.sources.iter().enumerate().filter_map(|(index, (_, head))| Some((index, head.as_ref()?.key())))
    }

    /// The next key, and the newest source that has it.
    pub fn peek(&self) -> Option<(usize, &[u8])> {
        let beyond = if self.reverse { Ordering::Less } else { Ordering::Greater };
        self.heads().reduce(|best, newer| if newer.1.cmp(best.1) == beyond { best } else { newer })
    }

    /// Takes the entry of the source that [`peek`](Self::peek) named, and passes over those that it hides.
    pub fn pop(&mut self, index: usize) -> io::Result<Entry> {
        let (older, newer) = self.sources.split_at_mut(index);
        let (source, head) = &mut newer[0];
        let entry = std::mem::replace(head, source.next().transpose()?).expect("`peek` saw this entry");
        for (source, head) in older {
            if head.as_ref().is_some_and(|hidden| hidden.key() == entry.key()) {
                *head = source.next().transpose()?;
            }
        }
        Ok(entry)
    }

    pub fn replace(&mut self, index: usize, mut source: Source<'a>) -> io::Result<()> {
        let head = source.next().transpose()?;
        self.sources[index] = (source, head);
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
