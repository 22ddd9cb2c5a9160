//! The rows of records that a node holds. The newest lie in memory, in chunks.
//!
//! Most are archived within a second or two, and never reach the store. A checkpoint writes the chunks that are still there,
//! each as one value. Rows that outgrow the memory go into the store one by one, which keeps hours of them in order.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use countersign_types::disk::{DiskError, Queue, Rows, Space, Store};
use countersign_types::feed::{Beat, Stamp};
use countersign_types::wire::feed::{AskRows, Place, Row};
use countersign_types::wire::write::InPlace;
use countersign_types::wire::{MAX_PACKED_ITEMS, Packed};
use countersign_types::{Bytes, Span, codec, keys};
use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::work::background::Task;

/// Set these apart from the other series of [`Space::Kept`].
pub const ROWS: u8 = 0xf0;
const CHUNKS: u8 = 0xf1;

/// Encoded [`Row`]s that are filed under one beat, in no order.
struct Chunk {
    beat: Beat,
    number: u64,
    least: Stamp,
    /// No row has a higher stamp.
    most: Stamp,
    bytes: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Filed {
    /// The beats that have single rows in the store.
    stored: BTreeSet<Beat>,
    /// The chunks with lower numbers have been written to the store.
    saved: u64,
    next_number: u64,
    /// Oldest first.
    #[serde(skip)]
    chunks: VecDeque<Arc<Chunk>>,
    #[serde(skip)]
    open: Option<Chunk>,
    #[serde(skip)]
    pub memory_bytes: usize,
}

fn write_key(series: u8, beat: Beat, stamp: Stamp, home: &[u8], key: &mut Vec<u8>) {
    key.push(series);
    key.extend_from_slice([beat, stamp.beat, stamp.count].map(u64::to_be_bytes).as_flattened());
    key.extend_from_slice(home);
}

fn key(series: u8, beat: Beat, stamp: Stamp, home: &[u8]) -> Bytes {
    codec::with_buffer(|key| {
        write_key(series, beat, stamp, home, key);
        key[..].into()
    })
}

fn read_key(key: &[u8]) -> Option<(Beat, Stamp, &[u8])> {
    let (numbers, home) = key.get(1..)?.split_first_chunk::<24>()?;
    let [filed, beat, count] = std::array::from_fn(|at| u64::from_be_bytes(numbers.as_chunks().0[at]));
    Some((filed, Stamp { beat, count }, home))
}

fn filed_through(series: u8, first: Beat, last: Beat) -> Span {
    let [start, end] = [first, last + 1].map(|beat| key(series, beat, Stamp::default(), &[]));
    Span { start, end: Some(end) }
}

/// Each with its encoding.
fn rows_in(bytes: &[u8]) -> impl Iterator<Item = (Row<InPlace<'_>>, &[u8])> {
    codec::take_each(bytes, 0, 0)
}

impl Chunk {
    fn key(&self) -> Bytes {
        key(CHUNKS, self.beat, self.least, &self.number.to_be_bytes())
    }
}

impl Filed {
    /// Reads the chunks that were saved with it.
    pub fn load(&mut self, store: &mut dyn Store) -> Result<(), DiskError> {
        store.scan(Space::Kept, &Span::prefixed(&[CHUNKS]), false, &mut |key, bytes| {
            if let Some(((beat, least, number), bytes)) = read_key(key).zip(bytes) {
                let number = number.first_chunk().copied().map_or(0, u64::from_be_bytes);
                self.memory_bytes += bytes.len();
                self.chunks.push_back(
                    Chunk { beat, number, least, most: Stamp::end_of(beat), bytes: bytes.into() }.into(),
                );
            }
            true
        })
    }

    /// For the checkpoint that is about to begin.
    pub fn save(&mut self, store: &mut dyn Store) {
        self.seal();
        for chunk in self.chunks.iter().filter(|it| it.number >= self.saved) {
            store.write(Space::Kept, &chunk.key(), Some(&chunk.bytes));
        }
        self.saved = self.next_number;
    }

    #[inline]
    pub fn add(&mut self, beat: Beat, row: &Row<InPlace>, most_bytes: usize, store: &mut dyn Store) {
        let chunk_bytes = FEED_CHUNK_BYTES.min(most_bytes / 8);
        let room_bytes = row.home.len() + row.tape.len() + 2 * size_of::<Stamp>();
        if self.open.as_ref().is_some_and(|it| it.beat != beat || it.bytes.len() + room_bytes > chunk_bytes) {
            self.seal();
        }
        while let Some(oldest) = self.chunks.pop_front_if(|_| self.memory_bytes > most_bytes) {
            self.store(&oldest, store);
        }
        let new = || Chunk {
            beat,
            number: self.next_number,
            least: row.stamp,
            most: row.stamp,
            bytes: Vec::with_capacity(chunk_bytes),
        };
        let open = self.open.get_or_insert_with(new);
        (open.least, open.most) = (open.least.min(row.stamp), open.most.max(row.stamp));
        codec::encode_into(row, &mut open.bytes);
    }

    fn seal(&mut self) {
        let Some(mut chunk) = self.open.take() else { return };
        if chunk.bytes.len() < chunk.bytes.capacity() / 8 * 7 {
            chunk.bytes = chunk.bytes[..].into();
        }
        (self.next_number, self.memory_bytes) = (self.next_number + 1, self.memory_bytes + chunk.bytes.len());
        self.chunks.push_back(chunk.into());
    }

    #[cold]
    fn store(&mut self, chunk: &Chunk, store: &mut dyn Store) {
        self.memory_bytes -= chunk.bytes.len();
        self.stored.insert(chunk.beat);
        for (Row { stamp, home, tape }, _) in rows_in(&chunk.bytes) {
            codec::with_buffer(|key| {
                write_key(ROWS, chunk.beat, stamp, home, key);
                store.write(Space::Kept, key, Some(tape));
            });
        }
        if chunk.number < self.saved {
            store.write(Space::Kept, &chunk.key(), None);
        }
    }

    /// Drops what is filed under these beats.
    pub fn release(&mut self, first: Beat, last: Beat, store: &mut dyn Store) {
        self.seal();
        let has_rows = self.stored.extract_if(..=last, |_| true).count() > 0;
        if has_rows {
            store.delete_span(Space::Kept, &filed_through(ROWS, first, last));
        }
        if has_rows || self.chunks.iter().any(|it| it.beat <= last && it.number < self.saved) {
            store.delete_span(Space::Kept, &filed_through(CHUNKS, first, last));
        }
        self.chunks.retain(|it| it.beat > last);
        self.memory_bytes = self.chunks.iter().map(|it| it.bytes.len()).sum();
    }

    /// Reads a page, and the last place that it covers if there may be more. An entry that is applied late lies under a
    /// later beat than its stamp's, so the page draws on several.
    pub fn read(&mut self, ask: Box<AskRows>) -> Task<(Packed<Row>, Option<Place>)> {
        self.seal();
        let beats = Vec::from_iter(self.stored.iter().copied().filter(|&beat| beat > ask.filed_after));
        let may_have_some = |it: &&Arc<Chunk>| {
            it.beat > ask.filed_after && it.least.beat <= ask.through && it.most >= ask.after.0
        };
        let chunks = Vec::from_iter(self.chunks.iter().filter(may_have_some).cloned());
        Task::new(Queue::Listing, move |rows| {
            let most_bytes = (ask.page_bytes as usize).min(MAX_FEED_PAGE_BYTES);
            let mut page = Page { ask, most_bytes, rows: Packed::default(), last: None };
            page.add_chunks(chunks);
            beats.into_iter().try_for_each(|beat| page.add_stored(beat, rows))?;
            Ok((page.rows, page.last))
        })
    }
}

/// The lowest rows that a feeder has asked for, among those seen so far. It has all of them through `last`.
struct Page {
    ask: Box<AskRows>,
    most_bytes: usize,
    rows: Packed<Row>,
    last: Option<Place>,
}

/// A row's place and its encoding.
type Placed<'a> = ((Stamp, &'a [u8]), &'a [u8]);

fn placed(bytes: &[u8]) -> impl Iterator<Item = Placed<'_>> {
    rows_in(bytes).map(|(row, bytes)| ((row.stamp, &**row.home), bytes))
}

impl Page {
    fn add_chunks(&mut self, mut chunks: Vec<Arc<Chunk>>) {
        chunks.sort_by_key(|it| it.least);
        let (mut found, mut found_bytes) = (Vec::new(), 0);
        for chunk in &chunks {
            if self.last.as_ref().is_some_and(|(stamp, _)| *stamp < chunk.least) {
                break;
            }
            for row in placed(&chunk.bytes).filter(|(place, _)| self.wants(*place)) {
                found_bytes += found.push_mut(row).1.len();
            }
            if self.last.is_none() && found_bytes >= self.most_bytes {
                self.keep_lowest(&mut found);
            }
        }
        self.fill(found);
    }

    fn add_stored(&mut self, beat: Beat, rows: &mut dyn Rows) -> Result<(), DiskError> {
        let past = |(stamp, home): &Place| keys::successor(&key(ROWS, beat, *stamp, home));
        let beyond = || key(ROWS, beat, Stamp::start_of(self.ask.through.saturating_add(1)), &[]);
        let span =
            Span { start: past(&self.ask.after), end: Some(self.last.as_ref().map_or_else(beyond, past)) };
        let mut more = Packed::<Row>::default();
        if !span.is_empty() {
            rows.scan(Space::Kept, &span, false, &mut |key, tape| {
                let row = read_key(key).zip(tape).filter(|((_, stamp, home), _)| self.wants((*stamp, home)));
                if let Some(((_, stamp, home), tape)) = row {
                    more.push(&Row::<InPlace> { stamp, home: home.into(), tape: tape.into() });
                }
                more.bytes().len() < self.most_bytes.max(1)
            })?;
        }
        if !more.is_empty() {
            let earlier = std::mem::take(&mut self.rows);
            self.fill(placed(earlier.bytes()).chain(placed(more.bytes())).collect());
        }
        Ok(())
    }

    #[inline]
    fn wants(&self, place @ (stamp, home): (Stamp, &[u8])) -> bool {
        let AskRows { after, through, share, .. } = &*self.ask;
        place > (after.0, &after.1)
            && stamp.beat <= *through
            && self.last.as_ref().is_none_or(|last| place <= (last.0, &last.1))
            && share.holds(stamp, home)
    }

    /// Returns their size.
    fn keep_lowest(&mut self, rows: &mut Vec<Placed>) -> usize {
        rows.sort_by_key(|(place, _)| *place);
        let mut bytes = 0;
        let full_at = rows.iter().zip(1..).position(|((_, row), count)| {
            bytes += row.len();
            bytes >= self.most_bytes || count == MAX_PACKED_ITEMS
        });
        if let Some(at) = full_at {
            rows.truncate(at + 1);
            self.last = Some((rows[at].0.0, rows[at].0.1.into()));
        }
        bytes
    }

    fn fill(&mut self, mut rows: Vec<Placed>) {
        self.rows = Packed::with_capacity(self.keep_lowest(&mut rows));
        rows.into_iter().for_each(|(_, row)| self.rows.extend_encoded(row));
    }
}
