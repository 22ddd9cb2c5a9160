//! What has been written since the last checkpoint. Spans that were deleted whole hide all that is older.
//!
//! Once its rows are [filed](Log::file), a clone takes constant time, and later writes do not change it.

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::{Bytes, Millis, Span};
use imbl::OrdMap;

use super::cutoffs::Cutoffs;
use super::deferred::Deferred;
use super::erased::{Erased, Stamp};
use super::key::Key;
use super::linked::{Linked, StagedTables};
use super::log::Log;
use super::merge::{Source, or_failed};
use super::table::Entry;

/// What a span weighs besides its bounds.
const SPAN_BYTES: usize = 256;
/// A deleted span cuts a piece in several runs, and the manifest lists each new piece with twice a span's bounds.
const CUT_PER_SPAN: usize = 8;
/// A smaller copy is not worth a look at the gap after it.
const LEAST_BRIDGED_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Buffer {
    pub rows: Log,
    pub erased: Erased,
    pub cutoffs: Cutoffs,
    pub deferred: Deferred,
    pub linked: Linked,
    /// The spans that were copied here in bulk, by their starts, with their ends and their rows' weights.
    copied: OrdMap<(Space, Bytes), (Option<Bytes>, usize)>,
    span_bytes: usize,
    /// About what its checkpoint must write besides: old values that it has only noted, and cuts in the manifest.
    pub owed_bytes: usize,
}

impl Buffer {
    pub fn successor(&self) -> Self {
        Self { rows: self.rows.successor(), ..Self::default() }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.rows.bytes + self.deferred.notes.bytes + self.span_bytes
    }

    /// About what its checkpoint has to write.
    pub fn unsaved_bytes(&self) -> usize {
        self.bytes() + self.owed_bytes
    }

    /// A buffer that reads alike within these spans, and has no other row. No span may be empty.
    pub fn within(&self, spans: &[(Space, Span)]) -> Self {
        let [rows, notes] = [&self.rows, &self.deferred.notes].map(|log| log.within(spans.iter()));
        Self {
            rows,
            deferred: Deferred { notes },
            erased: self.erased.clone(),
            cutoffs: self.cutoffs.clone(),
            linked: self.linked.within(spans),
            ..Self::default()
        }
    }

    /// The span must not be empty.
    pub fn erase(&mut self, space: Space, span: &Span) {
        self.span_bytes += weight(span);
        self.owed_bytes += CUT_PER_SPAN * weight(span);
        self.erased.add(space, span);
    }

    /// The span must not be empty.
    pub fn cut_off(&mut self, span: &Span, before_ms: Millis) {
        self.span_bytes += weight(span);
        self.cutoffs.add(span, self.erased.advance(), before_ms);
    }

    /// It must have neither a row nor a deleted span within these spans. None may be empty.
    pub fn link(&mut self, staged: StagedTables, spans: &[(Space, Span)]) {
        self.span_bytes += spans.iter().map(|(_, span)| weight(span)).sum::<usize>();
        self.cutoffs.lift(spans);
        self.linked.add(staged, spans);
    }

    #[inline]
    fn spare(&self, space: Space, (Entry { key, value }, stamp): (Entry, Stamp)) -> Entry {
        Entry {
            value: if space == Space::Once { self.cutoffs.spare(&key, stamp, value) } else { value },
            key,
        }
    }

    pub fn put_copied<'a>(
        &mut self,
        space: Space,
        span: &Span,
        rows: impl Iterator<Item = (Key<'a>, &'a [u8])>,
    ) {
        let before = self.rows.bytes;
        for (key, value) in rows {
            if self.rows.push(key, Some(value), self.erased.now()) {
                self.rows.file();
            }
        }
        self.rows.file();
        self.span_bytes += weight(span);
        let end = span.end.as_deref().map(Bytes::copy_from_slice);
        self.copied.insert((space, Bytes::copy_from_slice(&span.start)), (end, self.rows.bytes - before));
    }

    /// The key's value or its deletion, if the buffer has either.
    #[inline]
    pub fn get(&self, key: Key<'_>) -> Option<Option<ByteView>> {
        let found = self.rows.get(key).map(|place| self.rows.entry(place));
        match self.erased.hides(key.space, key.bytes, found.as_ref().map_or(0, |(_, stamp)| *stamp)) {
            true => Some(None),
            false => found.map(|row| self.spare(key.space, row).value),
        }
    }

    /// Rows in deleted spans show as tombstones. The span must not be empty.
    pub fn scan(&self, what: (Space, &Span, bool), may_wait: bool) -> Source<'_> {
        let space = what.0;
        let unless_erased = move |place| match self.rows.entry(place) {
            (entry, stamp) if self.erased.hides(space, entry.key(), stamp) => {
                Ok(Entry { value: None, ..entry })
            }
            row => Ok(self.spare(space, row)),
        };
        or_failed(self.rows.scan(what, may_wait).map(|places| places.map(unless_erased)))
    }

    /// The spans that neighbouring copies fill, in order, where those weigh at least `least_bytes`. An image's pieces adjoin.
    /// Between a restore's batches there are gaps, which count for nothing if `is_vacant` says so.
    pub fn stretches(&self, space: Space, least_bytes: usize, is_vacant: impl Fn(Span) -> bool) -> Vec<Span> {
        let copied: Vec<_> = self.copied.iter().filter(|((of, _), _)| *of == space).collect();
        copied
            .chunk_by(|(_, (end, bytes)), ((_, start), _)| {
                let gap = |end: &Bytes| Span { start: end.clone(), end: Some(start.clone()) };
                let is_bridged =
                    |end: &Bytes| end < start && *bytes >= LEAST_BRIDGED_BYTES && is_vacant(gap(end));
                end.as_ref().is_some_and(|end| end == start || is_bridged(end))
            })
            .filter(|stretch| stretch.iter().map(|(_, (_, bytes))| bytes).sum::<usize>() >= least_bytes)
            .map(|stretch| Span {
                start: stretch[0].0.1.clone(),
                end: stretch[stretch.len() - 1].1.0.clone(),
            })
            .collect()
    }
}

fn weight(span: &Span) -> usize {
    SPAN_BYTES + span.start.len() + span.end.as_ref().map_or(0, Bytes::len)
}
