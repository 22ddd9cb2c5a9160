//! The newest rows of keys that are in use, absent keys included.
//!
//! A lookup's time is all waits for main memory, so it visits two places, and each can be asked for ahead of time. One
//! line of the index has the key's slot, and the slot gives the row's place and its size.
//!
//! Rows lie in a queue of large chunks, apart from the allocator's short-lived blocks. Eviction drops the oldest
//! chunk, and a slot that points before the queue counts as empty. A row that is read just before its turn moves to
//! the back. A row that changes its size leaves a hole for the next one of the old size.

use std::collections::VecDeque;

use countersign_types::disk::Space;
use countersign_types::{Span, prefetch};

use super::erased::Erased;
use super::key::Key;

/// The slots in one line. A key that finds them all in use takes the one whose row is oldest.
const WAYS: usize = 8;
/// The index has a slot for this much of the most memory that the cache may get.
const BYTES_PER_SLOT: usize = 128;
/// A small cache has about this many chunks, and a large one has chunks that hold a few of the largest rows.
const LEAST_CHUNKS: usize = 64;
const MOST_CHUNK_BYTES: usize = 4 << 20;
/// This part of a full queue is about to be evicted.
const OLD_PART: u64 = 4;
/// New keys leave this part to the rows that grow.
const SPARE_PART: usize = 16;
const UNIT_BYTES: usize = 16;
/// Three numbers: the count of deleted spans when the row was last known to be current, the length of its value plus
/// one or 0, and the length of its key with its space.
const HEADER_BYTES: usize = 12;
/// A slot has 14 bits of a hash, 8 of a [`Size`], and these of a place. Keys with the same bits push each other out.
const PLACE_BITS: u32 = 42;
const TAG_SHIFT: u32 = PLACE_BITS + u8::BITS;
/// The cache knows the bounds of at least this many of the latest deleted spans. A row that has not been used
/// since before them is read again.
const ERASURES_KEPT: usize = if cfg!(test) { 2 } else { 1024 };

/// The room that a row takes. There are 16 sizes to each doubling.
#[derive(Clone, Copy, PartialEq)]
struct Size(u8);

impl Size {
    fn of(key: Key<'_>, value: Option<&[u8]>) -> Self {
        let bytes = HEADER_BYTES + key.bytes.len() + value.map_or(0, <[u8]>::len);
        let last_unit = (bytes - 1) / UNIT_BYTES;
        let shift = (last_unit | 16).ilog2() as usize - 4;
        Self((16 * shift + (last_unit >> shift)).try_into().unwrap_or(u8::MAX))
    }

    #[inline]
    fn bytes(self) -> usize {
        let shift = usize::from(self.0 / 16).saturating_sub(1);
        (usize::from(self.0) - 16 * shift + 1) * (UNIT_BYTES << shift)
    }
}

#[derive(Clone, Copy)]
pub struct Slot(u64);

impl Slot {
    /// Where its row begins, as if no chunk had ever been dropped.
    #[inline]
    fn place(self) -> u64 {
        (self.0 & ((1 << PLACE_BITS) - 1)) * UNIT_BYTES as u64
    }

    #[inline]
    fn size(self) -> Size {
        Size((self.0 >> PLACE_BITS) as u8)
    }
}

#[inline]
fn header(row: &[u8]) -> [u32; 3] {
    let words = row[..HEADER_BYTES].as_chunks().0;
    [0, 1, 2].map(|at| u32::from_le_bytes(words[at]))
}

#[inline]
fn key_word(key: Key<'_>) -> u32 {
    (key.bytes.len() << 8 | key.space as usize) as u32
}

pub struct RowCache {
    /// Zeros take no memory until they are used.
    slots: Vec<u64>,
    chunks: VecDeque<Vec<u8>>,
    chunk_shift: u32,
    most_chunks: usize,
    /// The place of the first chunk, and the first place that is not about to be evicted.
    start: u64,
    young: u64,
    /// By size.
    holes: Vec<Vec<u64>>,
    erased: Erased,
}

impl RowCache {
    /// It holds no rows until it is [given room](Self::resize), which may be up to `most_bytes`.
    pub fn new(most_bytes: usize) -> Self {
        let chunk_shift = (most_bytes / LEAST_CHUNKS).clamp(UNIT_BYTES, MOST_CHUNK_BYTES).ilog2();
        Self {
            slots: vec![0; (most_bytes / BYTES_PER_SLOT + 1).next_multiple_of(WAYS)],
            chunks: VecDeque::new(),
            chunk_shift,
            most_chunks: 1,
            start: 1 << chunk_shift,
            young: 1 << chunk_shift,
            holes: vec![Vec::new(); 1 << u8::BITS],
            erased: Erased::default(),
        }
    }

    /// The oldest rows leave if it has more.
    pub fn resize(&mut self, bytes: usize) {
        // Places run out after 64 TiB of rows.
        if self.start / UNIT_BYTES as u64 >= 7 << (PLACE_BITS - 3) {
            *self = Self::new(self.slots.len() * BYTES_PER_SLOT);
        }
        self.most_chunks = (bytes.saturating_sub(size_of_val(&self.slots[..])) >> self.chunk_shift).max(1);
        self.evict_down_to(self.most_chunks);
    }

    /// Their rows are seldom read twice.
    pub fn takes(space: Space) -> bool {
        !matches!(space, Space::Once | Space::Kept)
    }

    #[inline]
    fn line(&self, hash: u64) -> (usize, &[u64; WAYS]) {
        let lines = self.slots.as_chunks().0;
        let line = ((u64::from(hash as u32) * lines.len() as u64) >> u32::BITS) as usize;
        (line * WAYS, &lines[line])
    }

    /// The first slot with the hash's tag. A tag is only ever replaced, so any later one has never been used.
    #[inline]
    fn position(&self, hash: u64) -> Option<usize> {
        let (first, line) = self.line(hash);
        let matches = (0..WAYS).fold(0, |all, at| all | u32::from((line[at] ^ hash) >> TAG_SHIFT == 0) << at);
        (matches != 0).then(|| first + matches.trailing_zeros() as usize)
    }

    #[inline]
    fn split(&self, place: u64) -> Option<(usize, usize)> {
        let at = place.checked_sub(self.start)? as usize;
        Some((at >> self.chunk_shift, at & ((1 << self.chunk_shift) - 1)))
    }

    #[inline]
    fn row(&self, slot: Slot) -> Option<&[u8]> {
        let (chunk, at) = self.split(slot.place())?;
        Some(&self.chunks[chunk][at..][..slot.size().bytes()])
    }

    fn row_mut(&mut self, slot: Slot) -> &mut [u8] {
        let (chunk, at) = self.split(slot.place()).expect("it is in the queue");
        &mut self.chunks[chunk][at..][..slot.size().bytes()]
    }

    /// Asks for the first `bytes` of each row. In these short loops the processor waits for many keys' memory at once.
    #[inline]
    pub fn prefetch(&self, hashes: impl Iterator<Item = u64> + Clone, bytes: usize) {
        hashes.clone().for_each(|hash| _ = std::hint::black_box(self.line(hash).1[0]));
        let slots = hashes.filter_map(|hash| self.position(hash)).map(|at| Slot(self.slots[at]));
        slots.filter_map(|slot| self.row(slot)).for_each(|row| prefetch::load(&row[..bytes.min(row.len())]));
    }

    /// For a series of writes: asks for the slot of the latest, and for the row of an `earlier` one, whose slot has come.
    #[inline]
    pub fn prefetch_ahead(&self, hash: u64, earlier: Option<u64>) {
        prefetch::value(self.line(hash).1);
        let at = earlier.and_then(|hash| self.position(hash));
        at.and_then(|at| self.row(Slot(self.slots[at]))).into_iter().for_each(prefetch::value);
    }

    /// The key's slot and stamp, even if its span has been deleted since.
    #[inline(always)]
    fn locate(&self, key: Key<'_>) -> Option<(Slot, u32)> {
        let slot = Slot(self.slots[self.position(key.hash)?]);
        let row = self.row(slot)?;
        let [stamp, _, its_key] = header(row);
        (its_key == key_word(key) && row[HEADER_BYTES..][..key.bytes.len()] == *key.bytes)
            .then_some((slot, stamp))
    }

    /// For a space in which no span is [erased](Self::erase). It does not count as a use of the row.
    pub fn peek(&self, key: Key<'_>) -> Option<&[u8]> {
        self.value(self.locate(key)?.0)?
    }

    /// The slot is good until the next write.
    #[inline]
    pub fn find(&mut self, key: Key<'_>) -> Option<Slot> {
        let (slot, stamp) = self.locate(key)?;
        let is_fresh = u64::from(stamp) == self.erased.now() && slot.place() >= self.young;
        if is_fresh { Some(slot) } else { self.renew(key, slot, stamp) }
    }

    #[cold]
    fn renew(&mut self, key: Key<'_>, slot: Slot, stamp: u32) -> Option<Slot> {
        if self.erased.hides(key.space, key.bytes, stamp.into()) {
            return None;
        }
        if slot.place() >= self.young {
            let stamp = (self.erased.now() as u32).to_le_bytes();
            self.row_mut(slot)[..stamp.len()].copy_from_slice(&stamp);
            return Some(slot);
        }
        let value = self.value(slot)?.map(<[u8]>::to_vec);
        self.admit(key, value.as_deref())
    }

    /// `None` if the row has been evicted since it was found.
    #[inline]
    pub fn value(&self, slot: Slot) -> Option<Option<&[u8]>> {
        let row = self.row(slot)?;
        let [_, value, key] = header(row).map(|word| word as usize);
        Some(value.checked_sub(1).map(|length| &row[HEADER_BYTES + (key >> 8)..][..length]))
    }

    /// Keeps a row that was read, evicting others as needed.
    pub fn admit(&mut self, key: Key<'_>, value: Option<&[u8]>) -> Option<Slot> {
        let at = self.position(key.hash).unwrap_or_else(|| {
            let (first, line) = self.line(key.hash);
            first + (0..WAYS).min_by_key(|&at| Slot(line[at]).place()).unwrap_or(0)
        });
        self.vacate(at);
        let (size, stamp) = (Size::of(key, value), self.erased.now() as u32);
        let place = self.allocate(size)? / UNIT_BYTES as u64;
        let slot = Slot(key.hash >> TAG_SHIFT << TAG_SHIFT | u64::from(size.0) << PLACE_BITS | place);
        self.slots[at] = slot.0;
        let header = [stamp, value.map_or(0, |value| value.len() as u32 + 1), key_word(key)];
        let (head, rest) = self.row_mut(slot).split_at_mut(HEADER_BYTES);
        head.copy_from_slice(header.map(u32::to_le_bytes).as_flattened());
        let ((its_key, rest), value) = (rest.split_at_mut(key.bytes.len()), value.unwrap_or_default());
        its_key.copy_from_slice(key.bytes);
        rest[..value.len()].copy_from_slice(value);
        Some(slot)
    }

    /// The hole that this leaves is the next of its size to be filled, so a row that keeps its size keeps its place.
    fn vacate(&mut self, at: usize) {
        let slot = Slot(self.slots[at]);
        self.slots[at] = slot.0 >> TAG_SHIFT << TAG_SHIFT;
        if slot.place() >= self.young {
            self.holes[usize::from(slot.size().0)].push(slot.place());
        }
    }

    fn allocate(&mut self, size: Size) -> Option<u64> {
        let holes = &mut self.holes[usize::from(size.0)];
        if let Some(hole) = std::iter::from_fn(|| holes.pop()).find(|&hole| hole >= self.young) {
            return Some(hole);
        }
        let (bytes, chunk_bytes) = (size.bytes(), 1 << self.chunk_shift);
        if self.chunks.back().is_none_or(|last| last.len() + bytes > chunk_bytes) {
            (bytes <= chunk_bytes).then(|| self.add_chunk())?;
        }
        let (number, last) = (self.chunks.len() - 1, self.chunks.back_mut()?);
        last.resize(last.len() + bytes, 0);
        Some(self.start + (number * chunk_bytes + last.len() - bytes) as u64)
    }

    #[cold]
    fn add_chunk(&mut self) {
        let mut chunk = self.evict_down_to(self.most_chunks - 1).unwrap_or_default();
        chunk.clear();
        chunk.reserve_exact(1 << self.chunk_shift);
        self.chunks.push_back(chunk);
    }

    /// Returns one of the chunks that have left.
    fn evict_down_to(&mut self, chunks: usize) -> Option<Vec<u8>> {
        let evicted = self.chunks.len().saturating_sub(chunks);
        let chunk = self.chunks.drain(..evicted).next()?;
        self.start += (evicted as u64) << self.chunk_shift;
        self.young = self.young.max(self.start + ((self.most_chunks as u64 / OLD_PART) << self.chunk_shift));
        Some(chunk)
    }

    /// The span must not be empty.
    pub fn erase(&mut self, space: Space, span: &Span) {
        Self::takes(space).then(|| self.erased.add(space, span));
        if self.erased.edge_count() > 4 * ERASURES_KEPT {
            self.erased.forget_all_but(ERASURES_KEPT as u64);
        }
    }

    pub fn forget(&mut self, key: Key<'_>) {
        self.position(key.hash).into_iter().for_each(|at| self.vacate(at));
    }

    /// Takes note of a write. A client's new key gets in only if there is room, so that a stream of writes evicts
    /// nothing. That holds too if it was first found to be absent, as a record is that may be written only once.
    pub fn update(&mut self, key: Key<'_>, value: Option<&[u8]>) {
        let held =
            self.position(key.hash).and_then(|at| self.value(Slot(self.slots[at]))).map(|it| it.is_some());
        let has_room = self.chunks.len() < self.most_chunks - self.most_chunks / SPARE_PART;
        match (held, key.space) {
            (Some(false), Space::Data) if !has_room && value.is_some() => self.forget(key),
            (Some(_), _) => _ = self.admit(key, value),
            (None, Space::Data) if has_room => _ = self.admit(key, value),
            (None, _) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the row was cached. It is afterwards.
    fn read(cache: &mut RowCache, number: u32, value: &[u8]) -> bool {
        let bytes = number.to_be_bytes();
        let key = Key::new(Space::Data, &bytes);
        let found = cache.find(key).inspect(|&slot| assert_eq!(cache.value(slot), Some(Some(value))));
        found.map_or_else(|| cache.admit(key, Some(value)).is_none(), |_| true)
    }

    #[test]
    fn rows_in_use_outlast_a_stream_of_others_and_the_cache_keeps_to_its_size() {
        let (mut cache, mut hits) = (RowCache::new(4 << 20), 0);
        cache.resize(4 << 20);
        for other in 1_000..200_000 {
            read(&mut cache, other, &[1; 200]);
            hits += usize::from(read(&mut cache, other % 1_000, &[2; 200]));
        }
        assert!(hits > 195_000, "{hits}");
        assert!(cache.chunks.iter().map(Vec::capacity).sum::<usize>() + 8 * cache.slots.len() <= 4 << 20);
    }

    #[test]
    fn rows_that_keep_changing_their_sizes_evict_nothing() {
        let mut cache = RowCache::new(4 << 20);
        cache.resize(4 << 20);
        let value = |turn: u32| vec![turn as u8; 100 * (turn as usize % 7)];
        for turn in 0..200_000_u32 {
            cache.update(Key::new(Space::Data, &(turn % 5_000).to_be_bytes()), Some(&value(turn)));
        }
        let hits = (195_000..200_000).filter(|&turn| read(&mut cache, turn % 5_000, &value(turn))).count();
        assert!(hits > 4_950, "{hits}");
    }
}
