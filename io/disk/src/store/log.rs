//! Rows in the order of their coming, end to end in chunks, with a hash table over them.
//!
//! A put is one copy and one slot. It allocates nothing, frees nothing and [sorts](super::order) nothing. A clone
//! copies the open chunk and shares the rest. It is only read, and does not see later puts.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, iter};

use byteview::ByteView;
use countersign_types::disk::Space;
use countersign_types::keys::successor;
use countersign_types::{Bytes, Span, prefetch};
use smallvec::SmallVec;

use super::erased::Stamp;
use super::key::Key;
use super::order::Order;
use super::table::Entry;

/// A chunk ends with the row that takes it to this length, which mostly leaves it within 16 KiB.
const CHUNK_BYTES: usize = if cfg!(test) { 512 } else { 15 << 10 };
/// Four numbers: the place of the row that had its slot before or 0, its stamp, the length of its value plus one or
/// 0, and the length of its key with its space.
const HEADER_BYTES: usize = 16;
/// A row's slot, in a table that is at most half full, and its place in the order.
const OVERHEAD_BYTES: usize = 80;
/// A slot has 31 bits of a hash, then this bit, and then the place of the newest row with that hash.
const HAS_VALUE: u64 = 1 << 32;
const TAG_SHIFT: u32 = 33;
const LEAST_SLOTS: usize = 16;
const MOST_PREFETCHED: usize = 16;
const USUAL_ROW_BYTES: usize = 320;

/// Where a row begins, as if all chunks were of one length, plus one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u32);

impl Place {
    fn new(chunk: usize, offset: usize) -> Self {
        Self((chunk * CHUNK_BYTES + offset + 1).try_into().expect("writes are refused long before"))
    }

    fn split(self) -> (usize, usize) {
        let at = self.0 as usize - 1;
        (at / CHUNK_BYTES, at % CHUNK_BYTES)
    }
}

pub struct Logged<'a> {
    pub space: Space,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub stamp: Stamp,
    previous: u32,
}

impl<'a> Logged<'a> {
    #[inline]
    fn at(chunk: &'a [u8], offset: usize) -> Self {
        let (header, rest) = chunk[offset..].split_first_chunk::<HEADER_BYTES>().expect("a row begins here");
        let [previous, stamp, value, key] =
            [0, 1, 2, 3].map(|at| u32::from_le_bytes(header.as_chunks().0[at]));
        let (space, (key, rest)) = (Space::ALL[key as usize & 0xff], rest.split_at(key as usize >> 8));
        let value = value.checked_sub(1).map(|length| &rest[..length as usize]);
        Self { space, key, value, stamp: stamp.into(), previous }
    }

    fn length(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }
}

#[derive(Clone)]
pub struct Log {
    /// The first `closed` are this clone's.
    chunks: Arc<[OnceLock<ByteView>]>,
    closed: usize,
    open: Vec<u8>,
    /// The hashes and offsets of the open chunk's rows that have no slot yet.
    unfiled: Vec<(u64, usize)>,
    /// Only one thread writes these, and another sees its rows' slots through whatever handed it the clone.
    slots: Arc<[AtomicU64]>,
    used_slots: usize,
    pub(super) order: Order,
    /// For each space, the chunks from its first row through its last.
    extents: [Range<usize>; Space::COUNT],
    /// The memory that it takes.
    pub bytes: usize,
    /// The keys of [`Space::Data`] that have a value.
    pub keys: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self::for_keys(0)
    }
}

impl Log {
    fn for_keys(count: usize) -> Self {
        let (chunks, closed, open, unfiled, used_slots, order, extents, bytes, keys) = Default::default();
        Self {
            slots: empty_slots(2 * count),
            chunks,
            closed,
            open,
            unfiled,
            used_slots,
            order,
            extents,
            bytes,
            keys,
        }
    }

    /// An empty log, whose table need not grow until it has more keys than this one.
    pub fn successor(&self) -> Self {
        Self::for_keys(self.used_slots)
    }

    /// Adds a row, which must be [filed](Self::file) before any read. Returns whether that is due before the next push.
    #[inline]
    pub fn push(&mut self, key: Key<'_>, value: Option<&[u8]>, stamp: Stamp) -> bool {
        let lengths = (value.map_or(0, |value| value.len() + 1), key.bytes.len() << 8 | key.space as usize);
        let header = [0, stamp as u32, lengths.0 as u32, lengths.1 as u32].map(u32::to_le_bytes);
        let offset = self.open.len();
        self.unfiled.push((key.hash, offset));
        let extent = &mut self.extents[key.space as usize];
        *extent = if extent.end == 0 { self.closed } else { extent.start }..self.closed + 1;
        self.open.extend_from_slice(header.as_flattened());
        self.open.extend_from_slice(key.bytes);
        self.open.extend_from_slice(value.unwrap_or_default());
        // An eighth is added for the allocator's size classes.
        self.bytes += (self.open.len() - offset) * 9 / 8 + OVERHEAD_BYTES;
        self.open.len() >= CHUNK_BYTES
    }

    pub fn put(&mut self, key: Key<'_>, value: Option<&[u8]>, stamp: Stamp) {
        self.push(key, value, stamp);
        self.file();
    }

    /// The hash of the row that came this many before the last, unless it is filed.
    #[inline]
    pub fn unfiled_hash(&self, before: usize) -> Option<u64> {
        Some(self.unfiled.iter().nth_back(before)?.0)
    }

    pub fn unfiled(&self) -> impl ExactSizeIterator<Item = (Key<'_>, Option<&[u8]>)> + Clone {
        self.unfiled.iter().map(|&(hash, offset)| {
            let Logged { space, key, value, .. } = Logged::at(&self.open, offset);
            (Key { space, bytes: key, hash }, value)
        })
    }

    /// Gives the new rows their slots, in loops that let the processor wait for many at once.
    pub fn file(&mut self) {
        let wanted = 2 * (self.used_slots + self.unfiled.len());
        if wanted > self.slots.len() {
            let larger = empty_slots(wanted);
            for held in self.slots.iter().map(|slot| slot.load(Relaxed)).filter(|held| *held != 0) {
                find(&larger, held).0.store(held, Relaxed);
            }
            self.slots = larger;
        }
        let slots = &*self.slots;
        self.unfiled
            .iter()
            .for_each(|(hash, _)| _ = std::hint::black_box(slots[home(slots, *hash)].load(Relaxed)));
        for (hash, offset) in self.unfiled.drain(..) {
            let (row, (slot, held)) = (Logged::at(&self.open, offset), find(slots, hash));
            let has_value = if row.space == Space::Data && row.value.is_some() { HAS_VALUE } else { 0 };
            slot.store(
                hash >> TAG_SHIFT << TAG_SHIFT | has_value | u64::from(Place::new(self.closed, offset).0),
                Relaxed,
            );
            self.keys = self.keys + has_value / HAS_VALUE - (held & HAS_VALUE) / HAS_VALUE;
            self.used_slots += usize::from(held == 0);
            self.open[offset..][..4].copy_from_slice(&(held as u32).to_le_bytes());
        }
        if self.open.len() >= CHUNK_BYTES {
            if self.closed == self.chunks.len() {
                let more = iter::repeat_n(OnceLock::new(), self.closed + 1);
                self.chunks = self.chunks.iter().cloned().chain(more).collect();
            }
            self.chunks[self.closed].get_or_init(|| ByteView::new(&self.open));
            self.closed += 1;
            self.open.clear();
            self.open.shrink_to(2 * CHUNK_BYTES);
        }
    }

    /// The number of those that are closed. The open one comes next.
    pub fn chunks(&self) -> usize {
        self.closed
    }

    fn closed_chunk(&self, number: usize) -> Option<&ByteView> {
        self.chunks[..self.closed].get(number)?.get()
    }

    fn chunk(&self, number: usize) -> &[u8] {
        self.closed_chunk(number).map_or(&self.open, |chunk| chunk)
    }

    pub fn row(&self, place: Place) -> Logged<'_> {
        let (chunk, offset) = place.split();
        Logged::at(self.chunk(chunk), offset)
    }

    /// Those of one space.
    pub fn rows(&self, space: Space, chunks: Range<usize>) -> impl Iterator<Item = (Place, Logged<'_>)> {
        let extent = &self.extents[space as usize];
        let all = (chunks.start.max(extent.start)..chunks.end.min(extent.end)).flat_map(|number| {
            let (chunk, mut offset) = (self.chunk(number), 0);
            prefetch::value(chunk);
            iter::from_fn(move || {
                let (place, row) = (offset < chunk.len())
                    .then(|| (Place::new(number, offset), Logged::at(chunk, offset)))?;
                offset += row.length();
                Some((place, row))
            })
        });
        all.filter(move |(_, row)| row.space == space)
    }

    /// The value keeps the whole chunk alive.
    pub fn entry(&self, place: Place) -> (Entry, Stamp) {
        let ((chunk, offset), row) = (place.split(), self.row(place));
        let end = offset + row.length();
        let value = row.value.map(|value| match self.closed_chunk(chunk) {
            Some(chunk) => chunk.slice(end - value.len()..end),
            None => ByteView::new(value),
        });
        (Entry { key: Bytes::copy_from_slice(row.key), value }, row.stamp)
    }

    #[inline]
    pub fn get(&self, key: Key<'_>) -> Option<Place> {
        let mut at = find(&self.slots, key.hash).1 as u32;
        // Only a clone finds a row that is later than its own.
        if at >= Place::new(self.closed, self.open.len()).0 {
            let span = Span { start: Bytes::copy_from_slice(key.bytes), end: Some(successor(key.bytes)) };
            return self.scan((key.space, &span, false), true).expect("it may wait").next();
        }
        while at != 0 {
            let row = self.row(Place(at));
            if row.space == key.space && row.key == key.bytes {
                return Some(Place(at));
            }
            at = row.previous;
        }
        None
    }

    /// The newest row of each key. It fails only if it may not wait, and much is unsorted. The span must not be empty.
    pub fn scan<'a>(
        &'a self,
        what: (Space, &Span, bool),
        may_wait: bool,
    ) -> io::Result<impl Iterator<Item = Place> + use<'a>> {
        let (mut places, mut count) = (self.order.scan(self, what, may_wait)?, 0);
        // Rows lie all over memory, so a long scan has the processor wait for several at once.
        let next_few = move || {
            count = MOST_PREFETCHED.min(2 * count + 1);
            let few: SmallVec<[_; MOST_PREFETCHED]> = places.by_ref().take(count).collect();
            let rows = few.iter().map(|place| place.split()).map(|(chunk, at)| &self.chunk(chunk)[at..]);
            rows.for_each(|row| prefetch::value(&row[..row.len().min(USUAL_ROW_BYTES)]));
            (!few.is_empty()).then_some(few)
        };
        Ok(iter::from_fn(next_few).flatten())
    }

    /// A copy of the newest rows in these spans, none of which may be empty.
    pub fn within<'a>(&self, spans: impl Iterator<Item = &'a (Space, Span)>) -> Self {
        let mut copy = Self::default();
        for (space, span) in spans {
            for row in self.scan((*space, span, false), true).expect("it may wait").map(|at| self.row(at)) {
                copy.put(Key::new(*space, row.key), row.value, row.stamp);
            }
        }
        copy
    }
}

fn empty_slots(least: usize) -> Arc<[AtomicU64]> {
    (0..least.max(LEAST_SLOTS).next_power_of_two()).map(|_| AtomicU64::new(0)).collect()
}

/// Slots are in the order of their hashes, so a table that grows is read and written from end to end.
fn home(slots: &[AtomicU64], hash: u64) -> usize {
    (((hash >> TAG_SHIFT) * slots.len() as u64) >> (u64::BITS - TAG_SHIFT)) as usize
}

/// The slot that has a hash, or the empty one where it belongs, and what that holds.
#[inline]
fn find(slots: &[AtomicU64], hash: u64) -> (&AtomicU64, u64) {
    let mut at = home(slots, hash);
    loop {
        let held = slots[at].load(Relaxed);
        if held == 0 || (held ^ hash) >> TAG_SHIFT == 0 {
            return (&slots[at], held);
        }
        at = (at + 1) & (slots.len() - 1);
    }
}

#[test]
fn keys_with_one_hash_are_told_apart_and_a_clone_sees_no_later_row() {
    let key = |bytes| Key { space: Space::Data, bytes, hash: 7 << 40 };
    let get = |log: &Log, bytes| log.get(key(bytes)).map(|place| log.row(place).value.unwrap()[0]);
    let (mut log, mut clones) = (Log::default(), Vec::new());
    for round in 0..100 {
        [b"a", b"b"].into_iter().for_each(|bytes| log.put(key(bytes), Some(&[round; 70]), 0));
        clones.push((round, log.clone()));
    }
    // The last sorts all chunks first, which the others must not use.
    assert_eq!(log.scan((Space::Data, &Span::default(), false), true).unwrap().count(), 2);
    for (round, clone) in clones {
        assert_eq!([b"a", b"b", b"c"].map(|bytes| get(&clone, bytes)), [Some(round), Some(round), None]);
    }
}
