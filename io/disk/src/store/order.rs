//! The order of a [`Log`]'s keys, as a stack of sorted arrays for each space.
//!
//! Nothing is sorted until a scan needs it. Without listings, that is done once, by the checkpoint's thread. With
//! many, each finds only a few new rows, and arrays of like size are merged.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::{io, iter, mem};

use countersign_types::Span;
use countersign_types::disk::Space;
use smallvec::SmallVec;

use super::log::{Log, Place};
use crate::threads::lock;

/// The event loop sorts this many chunks at most, which takes about a tenth of a millisecond.
const LOOP_CHUNKS: usize = 16;
/// No merge makes an array longer than this, so none takes more than a millisecond.
const MOST_MERGED: usize = if cfg!(test) { 16 } else { 32 << 10 };
/// After this many rows in a row from one array, a scan looks how many more it may take from there without comparing.
const STREAK_ROWS: usize = 4;
const HEAD_BYTES: usize = 48;

/// The start of a key, padded with zeros, and then its length as far as that fits. Heads sort as their keys do, so
/// comparing usual keys follows no pointer.
#[derive(Clone, Copy)]
struct Head([u64; HEAD_BYTES / 8]);

impl Head {
    fn of(key: &[u8]) -> Self {
        let (mut bytes, length) = ([0; HEAD_BYTES], key.len().min(HEAD_BYTES));
        bytes[..length].copy_from_slice(&key[..length]);
        bytes[HEAD_BYTES - 1] = length as u8;
        let (words, _) = bytes.as_chunks();
        Self(std::array::from_fn(|at| u64::from_be_bytes(words[at])))
    }

    /// `keys` compares the whole keys, and is called only if the heads cannot tell.
    #[inline]
    fn compare(&self, other: &Self, keys: impl FnOnce() -> Ordering) -> Ordering {
        match iter::zip(&self.0, &other.0).find(|(one, other)| one != other) {
            Some((one, other)) => one.cmp(other),
            None if usize::from(self.0[HEAD_BYTES / 8 - 1] as u8) < HEAD_BYTES => Ordering::Equal,
            None => keys(),
        }
    }
}

#[derive(Clone, Copy)]
struct Item {
    head: Head,
    place: Place,
}

impl Item {
    #[inline]
    fn compare(&self, other: &Self, log: &Log) -> Ordering {
        self.head.compare(&other.head, || log.row(self.place).key.cmp(log.row(other.place).key))
    }
}

/// The newest row of each key in some adjoining chunks.
#[derive(Clone)]
struct Array {
    items: Arc<Vec<Item>>,
    /// The chunk after its last.
    end: usize,
}

#[derive(Default)]
pub struct Order {
    /// All clones of a log share these. Each uses the arrays that end within its own chunks.
    shared: Arc<[Mutex<Vec<Array>>; Space::COUNT]>,
    /// Those of clients' keys as they were when this clone was made. Once they have been merged with later rows, it would
    /// otherwise have to search all their chunks row by row.
    inherited: Vec<Array>,
}

impl Clone for Order {
    fn clone(&self) -> Self {
        let inherited = self.shared[Space::Data as usize].try_lock().map(|arrays| arrays.clone());
        Self { shared: self.shared.clone(), inherited: inherited.unwrap_or_default() }
    }
}

impl Order {
    /// Where the newest row of each key lies. The span must not be empty.
    pub fn scan<'a>(
        &self,
        log: &'a Log,
        (space, span, reverse): (Space, &Span, bool),
        may_wait: bool,
    ) -> io::Result<impl Iterator<Item = Place> + use<'a>> {
        let arrays = self.catch_up(log, space, may_wait).ok_or(io::ErrorKind::WouldBlock)?;
        let rest = arrays.last().map_or(0, |array| array.end)..log.chunks() + 1;
        let rest = sorted(log, items(log, space, rest, |key| span.contains(key)).collect());
        let (start, end) = (Head::of(&span.start), span.end.as_ref().map(|end| (Head::of(end), end)));
        let count_before = |items: &[Item], head, key: &[u8]| {
            items.partition_point(|item| item.head.compare(head, || log.row(item.place).key.cmp(key)).is_lt())
        };
        let part = |items: Arc<Vec<Item>>| {
            let first = count_before(&items, &start, &span.start);
            let rest = &items[first..];
            // Most spans are short, and most arrays have nothing in them.
            let count = match &end {
                Some((head, end)) if count_before(&rest[..rest.len().min(1)], head, end) == 0 => 0,
                Some((head, end)) => count_before(rest, head, end),
                None => rest.len(),
            };
            (count > 0).then(|| (items, first..first + count))
        };
        let rest = (!rest.is_empty()).then(|| Arc::new(rest));
        let mut parts: Vec<_> = arrays.into_iter().map(|it| it.items).chain(rest).filter_map(part).collect();
        let step = move |left: &mut Range<usize>| if reverse { left.next_back() } else { left.next() };
        let beyond = if reverse { Ordering::Less } else { Ordering::Greater };
        // Rows that were copied here in bulk leave long stretches in which one array has every row.
        let mut streak: Option<(usize, usize)> = None;
        let (mut last_from, mut repeats) = (0, 0);
        Ok(iter::from_fn(move || {
            if let Some((from, count @ 1..)) = &mut streak {
                let (items, left) = &mut parts[*from];
                *count -= 1;
                return step(left).map(|at| items[at].place);
            }
            let heads = parts.iter().filter_map(|(items, left)| Some(&items[step(&mut left.clone())?]));
            let next =
                *heads.reduce(|best, newer| if newer.compare(best, log) == beyond { best } else { newer })?;
            let mut from = 0;
            for (number, (items, left)) in parts.iter_mut().enumerate() {
                if step(&mut left.clone()).is_some_and(|at| items[at].compare(&next, log).is_eq()) {
                    step(left);
                    from = number;
                }
            }
            repeats = if mem::replace(&mut last_from, from) == from { repeats + 1 } else { 0 };
            if repeats >= STREAK_ROWS && !reverse {
                streak = Some((from, rows_before_the_others(log, &parts, from)));
            }
            Some(next.place)
        }))
    }

    /// Sorts the log's new chunks, unless that would take long and it may not.
    fn catch_up(&self, log: &Log, space: Space, may_wait: bool) -> Option<SmallVec<[Array; 16]>> {
        let arrays = &self.shared[space as usize];
        let mut arrays = if may_wait { lock(arrays) } else { arrays.try_lock().ok()? };
        let new = arrays.last().map_or(0, |array| array.end)..log.chunks();
        if new.len() > LOOP_CHUNKS && !may_wait {
            return None;
        }
        if !new.is_empty() {
            let mut newest = sorted(log, items(log, space, new, |_| true).collect());
            while let Some(older) = arrays.pop_if(|Array { items, .. }| {
                items.len() <= 2 * newest.len() && items.len() + newest.len() <= MOST_MERGED
            }) {
                newest = merge(log, &older.items, &newest);
            }
            // Even if it is empty. Earlier clones could not use an array whose end had moved on.
            arrays.push(Array { items: Arc::new(newest), end: log.chunks() });
        }
        let choices = [&arrays[..], if space == Space::Data { &self.inherited } else { &[] }];
        let usable =
            choices.map(|arrays| &arrays[..arrays.partition_point(|array| array.end <= log.chunks())]);
        usable.into_iter().max_by_key(|arrays| arrays.last().map(|array| array.end)).map(SmallVec::from)
    }
}

/// How many of one part's remaining rows lie below those of all the others.
fn rows_before_the_others(log: &Log, parts: &[(Arc<Vec<Item>>, Range<usize>)], one: usize) -> usize {
    let others = parts.iter().enumerate().filter(|(number, _)| *number != one);
    let heads = others.filter_map(|(_, (items, left))| items[left.clone()].first());
    let (least, (items, left)) = (heads.min_by(|a, b| a.compare(b, log)), &parts[one]);
    items[left.clone()].partition_point(|item| least.is_none_or(|least| item.compare(least, log).is_lt()))
}

fn items(
    log: &Log,
    space: Space,
    chunks: Range<usize>,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> impl Iterator<Item = Item> {
    let rows = log.rows(space, chunks).filter(move |(_, row)| is_wanted(row.key));
    rows.map(|(place, row)| Item { head: Head::of(row.key), place })
}

fn sorted(log: &Log, mut items: Vec<Item>) -> Vec<Item> {
    items.sort_unstable_by(|one, other| one.compare(other, log));
    items.dedup_by(|next, kept| {
        next.compare(kept, log).is_eq().then(|| kept.place = kept.place.max(next.place)).is_some()
    });
    items.shrink_to_fit();
    items
}

fn merge(log: &Log, mut older: &[Item], mut newer: &[Item]) -> Vec<Item> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    while let ([old, after_old @ ..], [new, after_new @ ..]) = (older, newer) {
        let order = old.compare(new, log);
        merged.push(*if order.is_lt() { old } else { new });
        older = if order.is_le() { after_old } else { older };
        newer = if order.is_ge() { after_new } else { newer };
    }
    merged.extend(older.iter().chain(newer));
    merged
}

#[test]
fn heads_and_their_keys_sort_alike() {
    let long = |length: usize, last: &[u8]| [&vec![7; length], last].concat();
    let ends: [&[u8]; 6] = [b"", b"\0", b"\0\0", b"\x07", b"\x08", b"\xff\0"];
    let keys: Vec<_> =
        [0, 45, 46, 47, 48, 60].into_iter().flat_map(|length| ends.map(|end| long(length, end))).collect();
    for first in &keys {
        for second in &keys {
            let order = first.cmp(second);
            assert_eq!(Head::of(first).compare(&Head::of(second), || order), order, "{first:?} {second:?}");
        }
    }
}

#[test]
fn a_clone_keeps_its_arrays_when_later_chunks_hold_only_other_spaces() {
    let put = |log: &mut Log, space| {
        (0..100u8).for_each(|number| log.put(super::key::Key::new(space, &[number]), Some(&[0; 50]), 0))
    };
    let sorted_chunks =
        |log: &Log| log.order.catch_up(log, Space::Once, true).unwrap().last().map(|it| it.end);
    let mut log = Log::default();
    put(&mut log, Space::Once);
    put(&mut log, Space::Data);
    let earlier = log.clone();
    assert_eq!(sorted_chunks(&earlier), Some(earlier.chunks()));
    put(&mut log, Space::Data);
    assert_eq!([&log, &earlier].map(sorted_chunks), [log.chunks(), earlier.chunks()].map(Some));
}
