//! Remembers where the runs hold nothing but tombstones, so that only the first scan has to cross them.
//!
//! A purge leaves its tombstones until the oldest run is merged, which may be days away. Merging changes no
//! key's value, so a gap stays true until a checkpoint adds a row inside it. Gaps are not saved.

use std::io;
use std::sync::{Arc, Mutex};

use countersign_types::keys::successor;
use countersign_types::{Bytes, Span};

use super::merge::{Source, around};
use super::table::Entry;
use crate::limits::*;
use crate::worker::lock;

/// A scan records its gap after each this many tombstones in a row, so a checkpoint keeps what it has seen.
const TOMBSTONES_PER_GAP: usize = if cfg!(test) { 8 } else { 1024 };

/// The gaps in one space as of one checkpoint. They do not overlap. Clones share them.
#[derive(Clone, Default)]
pub struct Gaps(Arc<Mutex<Vec<Span>>>);

impl Gaps {
    fn record(&self, mut gap: Span) {
        let mut gaps = lock(&self.0);
        for other in gaps.extract_if(.., |other| other.overlaps(&gap)).collect::<Vec<_>>() {
            gap.start = gap.start.min(other.start);
            gap.end = gap.end.zip(other.end).map(|(one, other)| one.max(other));
        }
        if gaps.len() == GAPS_MAX {
            gaps.remove(0);
        }
        gaps.push(gap);
    }

    /// What is left of them once a newer run is added. `outermost` gives that run's first live key in a span,
    /// or its last if `reverse`.
    pub fn after_adding(&self, outermost: impl Fn(&Span, bool) -> Option<Bytes>) -> Self {
        let (gaps, kept) = (lock(&self.0).clone(), Self::default());
        for gap in gaps {
            let parts = match outermost(&gap, false).zip(outermost(&gap, true)) {
                None => vec![gap],
                Some((first, last)) => {
                    vec![
                        Span { start: gap.start, end: Some(first) },
                        Span { start: successor(&last), end: gap.end },
                    ]
                }
            };
            parts.into_iter().filter(|part| !part.is_empty()).for_each(|part| kept.record(part));
        }
        kept
    }

    /// Reads `span` without its gaps, and records the new ones. `runs` gives the newest entries of any part.
    pub fn scan<'a>(
        &'a self,
        span: &Span,
        reverse: bool,
        runs: impl FnMut(Span) -> Source<'a> + 'a,
    ) -> Source<'a> {
        let mut gaps: Vec<_> = lock(&self.0).iter().filter(|gap| gap.overlaps(span)).cloned().collect();
        gaps.sort_unstable_by(|one, other| one.start.cmp(&other.start));
        let entries = around(span, gaps, reverse, runs);
        let stretch =
            Stretch { gaps: self, reverse, span: span.clone(), after_row: false, count: 0, last: None };
        Box::new(entries.scan(stretch, |stretch, entry: io::Result<Entry>| {
            entry.iter().for_each(|entry| stretch.note(entry));
            Some(entry)
        }))
    }
}

/// The tombstones that a scan has met since its last live row.
struct Stretch<'a> {
    gaps: &'a Gaps,
    reverse: bool,
    /// Begins, in the scan's direction, where the stretch does. The first begins with the scan, so that the
    /// gaps of consecutive pages overlap.
    span: Span,
    after_row: bool,
    count: usize,
    last: Option<Entry>,
}

impl Stretch<'_> {
    fn note(&mut self, entry: &Entry) {
        if entry.value.is_some() {
            self.record();
            (self.after_row, self.count) = (true, 0);
            return;
        }
        if std::mem::take(&mut self.after_row) {
            match self.reverse {
                true => self.span.end = Some(successor(entry.key())),
                false => self.span.start = Bytes::copy_from_slice(entry.key()),
            }
        }
        self.count += 1;
        self.last = Some(Entry { key: entry.key.clone(), value: None });
        if self.count.is_multiple_of(TOMBSTONES_PER_GAP) {
            self.record();
        }
    }

    fn record(&self) {
        let Some(last) = self.last.as_ref().filter(|_| self.count >= TOMBSTONES_PER_GAP) else { return };
        self.gaps.record(match self.reverse {
            true => Span { start: Bytes::copy_from_slice(last.key()), end: self.span.end.clone() },
            false => Span { start: self.span.start.clone(), end: Some(successor(last.key())) },
        });
    }
}

impl Drop for Stretch<'_> {
    fn drop(&mut self) {
        self.record();
    }
}
