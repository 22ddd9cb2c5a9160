//! What has been written since the last checkpoint. Spans that were deleted whole hide all that is older.
//!
//! Once its rows are [filed](Log::file), a clone takes constant time, and later writes do not change it.

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::{Bytes, Millis, Span};

use super::batches::{Batch, Batches};
use super::cutoffs::Cutoffs;
use super::deferred::Deferred;
use super::erased::{Erased, Stamp};
use super::key::Key;
use super::linked::{Linked, StagedTables};
use super::log::Log;
use super::merge::{Source, merged, or_failed};
use super::table::Entry;

/// What a span weighs besides its bounds.
const SPAN_BYTES: usize = 256;
/// A deleted span cuts a piece in several runs, and the manifest lists each new piece with twice a span's bounds.
const CUT_PER_SPAN: usize = 8;

#[derive(Clone, Default)]
pub struct Buffer {
    pub rows: Log,
    pub batches: Batches,
    pub erased: Erased,
    pub cutoffs: Cutoffs,
    pub deferred: Deferred,
    pub linked: Linked,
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
        self.rows.bytes + self.batches.bytes() + self.deferred.notes.bytes + self.span_bytes
    }

    /// About what its checkpoint has to write.
    pub fn unsaved_bytes(&self) -> usize {
        self.bytes() + self.owed_bytes
    }

    /// A buffer that reads alike within these spans, and has few other rows. No span may be empty.
    pub fn within(&self, spans: &[(Space, Span)]) -> Self {
        let [rows, notes] = [&self.rows, &self.deferred.notes].map(|log| log.within(spans.iter()));
        Self {
            rows,
            batches: self.batches.within(spans),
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

    /// The rows, with their keys, must ascend within one space. All earlier ones must be filed.
    pub fn put_sorted(&mut self, keys: &[Key<'_>], rows: &[(&[u8], &[u8])]) {
        let Some(&Key { space, .. }) = keys.first() else { return };
        let is_new = |key: &Key| self.rows.get(*key).is_none() && !self.deferred.holds(*key);
        let is_apart = |batch: &Batch| {
            self.batches.overlapping(space, &batch.span()).is_empty() && keys.iter().all(is_new)
        };
        if let Some(batch) = Batch::new(rows, self.erased.now()).filter(is_apart) {
            return self.batches.add(space, batch.into());
        }
        for (key, (_, value)) in keys.iter().zip(rows) {
            if self.rows.push(*key, Some(value), self.erased.now()) {
                self.rows.file();
            }
        }
        self.rows.file();
    }

    /// The key's value or its deletion, if the buffer has either.
    #[inline]
    pub fn get(&self, key: Key<'_>) -> Option<Option<ByteView>> {
        let found = self.rows.get(key).map(|place| self.rows.entry(place)).or_else(|| {
            self.batches.get(key.space, key.bytes).map(|(value, stamp)| entry((key.bytes, value, stamp)))
        });
        match self.erased.hides(key.space, key.bytes, found.as_ref().map_or(0, |(_, stamp)| *stamp)) {
            true => Some(None),
            false => found.map(|row| self.spare(key.space, row).value),
        }
    }

    /// Rows in deleted spans show as tombstones. The span must not be empty.
    pub fn scan(&self, what @ (space, _, reverse): (Space, &Span, bool), may_wait: bool) -> Source<'_> {
        let single = self.scan_log(what, may_wait);
        let Some(batched) = self.batches.scan(what) else { return single };
        merged(
            [Box::new(batched.map(move |row| Ok(self.unless_deleted(space, entry(row))))), single],
            reverse,
        )
    }

    /// The same without the batches.
    pub fn scan_log(&self, what @ (space, ..): (Space, &Span, bool), may_wait: bool) -> Source<'_> {
        let row = move |place| Ok(self.unless_deleted(space, self.rows.entry(place)));
        or_failed(self.rows.scan(what, may_wait).map(|places| places.map(row)))
    }

    #[inline]
    fn unless_deleted(&self, space: Space, row: (Entry, Stamp)) -> Entry {
        match row {
            (entry, stamp) if self.erased.hides(space, entry.key(), stamp) => Entry { value: None, ..entry },
            row => self.spare(space, row),
        }
    }
}

fn entry((key, value, stamp): (&[u8], &[u8], Stamp)) -> (Entry, Stamp) {
    (Entry { key: key.into(), value: Some(ByteView::new(value)) }, stamp)
}

fn weight(span: &Span) -> usize {
    SPAN_BYTES + span.start.len() + span.end.as_ref().map_or(0, Bytes::len)
}
