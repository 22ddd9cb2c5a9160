//! What has been written since the last checkpoint, in order: single rows, and beneath them whole batches
//! that were copied here. Spans that were deleted whole hide all that is older.
//!
//! Once it is [sorted](Buffer::sort), a clone takes constant time, and later writes do not change that.

use std::ops::Bound;
use std::sync::Arc;

use countersign_types::disk::Space;
use countersign_types::{Bytes, Span};
use imbl::OrdMap;
use smallvec::SmallVec;

use super::batch::Batch;
use super::deferred::Deferred;
use super::erased::{Erased, bounds};
use super::merge::Source;
use super::row::Row;
use super::stack::{Item, MOST_UNSORTED, Stack};
use super::table::Entry;
use super::written::Written;

const MOST_TOUCHED: usize = 16;
const TOUCHED_LINES: usize = 6;
/// What a deleted span weighs besides its bounds.
const ERASURE_BYTES: usize = 256;

#[derive(Clone)]
pub struct Buffer {
    rows: [Stack; Space::COUNT],
    /// Of the sorted rows.
    written: Written,
    /// By the starts of their spans, which do not overlap.
    batches: [OrdMap<Bytes, Arc<Batch>>; Space::COUNT],
    pub erased: Erased,
    pub deferred: Deferred,
    pub bytes: usize,
    /// In each space, its rows that have a value. Some may have been overwritten.
    pub keys: [u64; Space::COUNT],
}

impl Buffer {
    /// For about this many bytes.
    pub fn new(full_bytes: usize) -> Self {
        let (rows, batches, erased, bytes, keys) = Default::default();
        let written = Written::new(full_bytes);
        Self { rows, deferred: Deferred::new(written.clone()), written, batches, erased, bytes, keys }
    }

    /// A buffer that reads alike within these spans, and shares no other row. It must be sorted, and no span empty.
    pub fn within(&self, spans: &[(Space, Span)]) -> Self {
        let spans = |space| spans.iter().filter(move |(of, _)| *of == space).map(|(_, span)| span);
        let batches = |space| spans(space).flat_map(move |span| self.batches_in(space, span));
        Self {
            rows: Space::ALL.map(|space| self.rows[space as usize].within(spans(space))),
            batches: Space::ALL
                .map(|space| batches(space).map(|batch| (batch.span.start.clone(), batch.clone())).collect()),
            deferred: self.deferred.within(spans(Space::Past)),
            ..self.clone()
        }
    }

    pub fn put(&mut self, space: Space, row: Row) {
        self.bytes += row.weight();
        self.keys[space as usize] += u64::from(row.has_value());
        let unsorted = &mut self.rows[space as usize].unsorted;
        unsorted.push(Item::new(row, self.erased.now()));
        if unsorted.len() >= MOST_UNSORTED {
            self.sort(space);
        }
    }

    /// To be called before anything but [`get`](Self::get) reads the space.
    pub fn sort(&mut self, space: Space) {
        if space == Space::Past {
            self.deferred.sort();
        }
        let rows = &mut self.rows[space as usize];
        rows.unsorted.iter().for_each(|item| self.written.add(item.row.key()));
        rows.sort(&mut |old| {
            self.keys[space as usize] -= u64::from(old.has_value());
            self.bytes -= old.weight();
        });
    }

    /// The span must not be empty.
    pub fn erase(&mut self, space: Space, span: &Span) {
        self.bytes += ERASURE_BYTES + span.start.len() + span.end.as_ref().map_or(0, Bytes::len);
        self.erased.add(space, span);
    }

    /// Whether a batch of this span would be the buffer's only news of it.
    pub fn has_place_for(&self, space: Space, span: &Span) -> bool {
        self.rows[space as usize].scan(span, false).next().is_none()
            && self.batches_in(space, span).next().is_none()
    }

    /// The buffer must [have a place](Self::has_place_for) for it.
    pub fn put_batch(&mut self, space: Space, span: Span, rows: &[(Bytes, Bytes)]) {
        let batch = Batch::new(span, rows, self.erased.now());
        self.bytes += batch.weight();
        self.keys[space as usize] += batch.rows() as u64;
        self.batches[space as usize].insert(batch.span.start.clone(), Arc::new(batch));
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Option<Row> {
        // The row is copied out, so that the cache does not keep its whole batch alive.
        let batched = || {
            let earlier = (Bound::Unbounded, Bound::Included(key));
            let (_, batch) = self.batches[space as usize].range::<_, [u8]>(earlier).next_back()?;
            Some((Row::new(space, key, Some(batch.get(key)?)), batch.stamp))
        };
        let rows = &self.rows[space as usize];
        let sorted = || self.written.may_hold(key).then(|| rows.get_sorted(key)).flatten();
        let item = rows.get_unsorted(key).or_else(sorted);
        let found = item.map(|item| (item.row.clone(), item.stamp)).or_else(batched);
        match self.erased.hides(space, key, found.as_ref().map_or(0, |(_, stamp)| *stamp)) {
            true => Some(Row::new(space, key, None)),
            false => found.map(|(row, _)| row),
        }
    }

    /// The batches and then the rows. Those in deleted spans show as tombstones. The span must not be empty.
    pub fn scan(&self, space: Space, span: Span, reverse: bool) -> [Source<'_>; 2] {
        let unless_erased = move |entry: Entry, stamp| match self.erased.hides(space, entry.key(), stamp) {
            true => Ok(Entry { value: None, ..entry }),
            false => Ok(entry),
        };
        let rows = touched_ahead(self.rows[space as usize].scan(&span, reverse));
        let rows = Box::new(rows.map(move |item| unless_erased(item.row.entry(), item.stamp)));
        let batches = self
            .batches_in(space, &span)
            .flat_map(move |batch| batch.scan(&span).map(move |entry| unless_erased(entry, batch.stamp)));
        match reverse {
            true => [Box::new(batches.rev()), rows],
            false => [Box::new(batches), rows],
        }
    }

    /// The spans that adjoining batches fill, where those weigh at least `least_bytes`.
    pub fn stretches(&self, space: Space, least_bytes: usize) -> Vec<Span> {
        let batches: Vec<_> = self.batches[space as usize].values().collect();
        batches
            .chunk_by(|lower, upper| lower.span.end.as_ref() == Some(&upper.span.start))
            .filter(|stretch| stretch.iter().map(|batch| batch.weight()).sum::<usize>() >= least_bytes)
            .map(|stretch| Span {
                start: stretch[0].span.start.clone(),
                end: stretch[stretch.len() - 1].span.end.clone(),
            })
            .collect()
    }

    fn batches_in<'a>(
        &'a self,
        space: Space,
        span: &Span,
    ) -> impl DoubleEndedIterator<Item = &'a Arc<Batch>> + use<'a> {
        let batches = &self.batches[space as usize];
        let before = batches.range::<_, [u8]>((Bound::Unbounded, Bound::Excluded(&*span.start))).next_back();
        let reaching_in = before.filter(|(_, batch)| batch.span.ends_after(&span.start));
        reaching_in.into_iter().chain(batches.range::<_, [u8]>(bounds(span))).map(|(_, batch)| batch)
    }
}

/// Rows lie all over memory, so a long scan has the processor wait for several at once.
fn touched_ahead<'a>(mut items: impl Iterator<Item = &'a Item>) -> impl Iterator<Item = &'a Item> {
    let mut count = 0;
    let next_few = move || {
        count = MOST_TOUCHED.min(2 * count + 1);
        let few: SmallVec<[_; MOST_TOUCHED]> = items.by_ref().take(count).collect();
        few.iter().for_each(|item| item.row.touch(TOUCHED_LINES));
        (!few.is_empty()).then_some(few)
    };
    std::iter::from_fn(next_few).flatten()
}
