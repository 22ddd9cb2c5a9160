//! The buffer's single rows, as a stack of sorted arrays.
//!
//! Putting a row into a tree waits for main memory at each level, and then moves half a leaf. Here rows gather in
//! the order of their coming and are sorted a few hundred at a time. Arrays of like size are then merged, which reads
//! and writes memory in order.

use std::cmp::Ordering;
use std::iter;
use std::sync::Arc;

use countersign_types::Span;

use super::erased::Stamp;
use super::row::Row;

/// A lookup goes through this many rows one by one, at most.
pub const MOST_UNSORTED: usize = if cfg!(test) { 3 } else { 256 };
/// No merge makes an array longer than this, so none takes much more than a millisecond.
const MOST_MERGED: usize = if cfg!(test) { 16 } else { 32 << 10 };
const HEAD_BYTES: usize = 48;

/// The start of a key, padded with zeros, and then its length as far as that fits. Heads sort as their keys do, so
/// comparing usual keys follows no pointer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Head([u64; HEAD_BYTES / 8]);

impl Head {
    fn of(key: &[u8]) -> Self {
        let (mut bytes, length) = ([0; HEAD_BYTES], key.len().min(HEAD_BYTES));
        bytes[..length].copy_from_slice(&key[..length]);
        bytes[HEAD_BYTES - 1] = length as u8;
        let (words, _) = bytes.as_chunks();
        Self(std::array::from_fn(|at| u64::from_be_bytes(words[at])))
    }

    fn is_whole(&self) -> bool {
        usize::from(self.0[HEAD_BYTES / 8 - 1] as u8) < HEAD_BYTES
    }
}

#[derive(Clone)]
pub struct Item {
    head: Head,
    pub row: Row,
    pub stamp: Stamp,
}

impl Item {
    pub fn new(row: Row, stamp: Stamp) -> Self {
        Self { head: Head::of(row.key()), row, stamp }
    }

    #[inline]
    fn compare_with<'a>(&self, head: &Head, key: impl FnOnce() -> &'a [u8]) -> Ordering {
        self.head
            .cmp(head)
            .then_with(|| if head.is_whole() { Ordering::Equal } else { self.row.key().cmp(key()) })
    }

    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        self.compare_with(&other.head, || other.row.key())
    }
}

/// A clone takes constant time if all is sorted, and later puts do not change it.
#[derive(Clone, Default)]
pub struct Stack {
    /// Oldest first. No array has a key twice.
    arrays: Arc<Vec<Arc<Vec<Item>>>>,
    pub unsorted: Vec<Item>,
}

impl Stack {
    /// Gives `hidden` each row that it drops for a newer one. Others stay until they are merged with theirs.
    pub fn sort(&mut self, hidden: &mut impl FnMut(&Row)) {
        if self.unsorted.is_empty() {
            return;
        }
        let mut order: Vec<_> = self.unsorted.iter().enumerate().collect();
        order.sort_unstable_by(|(a, first), (b, second)| first.compare(second).then(b.cmp(a)));
        order.dedup_by(|(_, older), (_, newer)| {
            older.compare(newer).is_eq().then(|| hidden(&older.row)).is_some()
        });
        let order: Vec<_> = order.into_iter().map(|(at, _)| at).collect();
        let mut items: Vec<_> = self.unsorted.drain(..).map(Some).collect();
        let mut newest: Vec<_> = order.into_iter().filter_map(|at| items[at].take()).collect();

        let arrays = Arc::make_mut(&mut self.arrays);
        while let Some(older) =
            arrays.pop_if(|older| older.len() < 2 * newest.len() && older.len() + newest.len() <= MOST_MERGED)
        {
            newest = merge(Arc::unwrap_or_clone(older), newest, hidden);
        }
        arrays.push(Arc::new(newest));
    }

    /// The newest rows of these spans, none of which may be empty.
    pub fn within<'a>(&self, spans: impl Iterator<Item = &'a Span>) -> Self {
        let arrays = spans.map(|span| Arc::new(self.scan(span, false).cloned().collect()));
        Self { arrays: Arc::new(arrays.collect()), unsorted: Vec::new() }
    }

    pub fn get_unsorted(&self, key: &[u8]) -> Option<&Item> {
        let head = Head::of(key);
        self.unsorted.iter().rfind(|item| item.compare_with(&head, || key).is_eq())
    }

    pub fn get_sorted(&self, key: &[u8]) -> Option<&Item> {
        let head = Head::of(key);
        self.arrays.iter().rev().find_map(|array| {
            array.binary_search_by(|item| item.compare_with(&head, || key)).ok().map(|at| &array[at])
        })
    }

    /// The newest row of each key. The span must not be empty.
    pub fn scan(&self, span: &Span, reverse: bool) -> impl Iterator<Item = &Item> + use<'_> {
        assert!(self.unsorted.is_empty(), "rows are sorted before a scan");
        let count_before = |items: &[Item], key: &[u8]| {
            let head = Head::of(key);
            items.partition_point(|item| item.compare_with(&head, || key).is_lt())
        };
        let parts = self.arrays.iter().map(|array| {
            let rest = &array[count_before(array, &span.start)..];
            // Most spans are short, and most arrays have nothing in them.
            match &span.end {
                Some(end) if count_before(&rest[..rest.len().min(1)], end) == 0 => &[],
                Some(end) => &rest[..count_before(rest, end)],
                None => rest,
            }
        });
        let mut parts: Vec<_> = parts.filter(|part| !part.is_empty()).collect();
        let beyond = if reverse { Ordering::Less } else { Ordering::Greater };
        iter::from_fn(move || {
            let heads = parts.iter().filter_map(|part| if reverse { part.last() } else { part.first() });
            let next =
                heads.reduce(|best, newer| if newer.compare(best) == beyond { best } else { newer })?;
            for part in &mut parts {
                let split = if reverse { part.split_last() } else { part.split_first() };
                if let Some((_, rest)) = split.filter(|(item, _)| item.compare(next).is_eq()) {
                    *part = rest;
                }
            }
            Some(next)
        })
    }
}

fn merge(older: Vec<Item>, newer: Vec<Item>, hidden: &mut impl FnMut(&Row)) -> Vec<Item> {
    let (mut merged, mut dropped) = (Vec::with_capacity(older.len() + newer.len()), Vec::new());
    let (mut older, mut newer) = (older.into_iter(), newer.into_iter());
    while let ([old, ..], [new, ..]) = (older.as_slice(), newer.as_slice()) {
        match old.compare(new) {
            Ordering::Less => merged.extend(older.next()),
            Ordering::Equal => dropped.extend(older.next().map(|item| item.row)),
            Ordering::Greater => merged.extend(newer.next()),
        }
    }
    merged.extend(older.chain(newer));
    // In a loop of their own, the processor waits for many of these rows at once.
    dropped.iter().for_each(hidden);
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heads_and_their_keys_sort_alike() {
        let long = |length: usize, last: &[u8]| [&vec![7; length], last].concat();
        let ends: [&[u8]; 6] = [b"", b"\0", b"\0\0", b"\x07", b"\x08", b"\xff\0"];
        let keys: Vec<_> = [0, 45, 46, 47, 48, 60]
            .into_iter()
            .flat_map(|length| ends.map(|end| long(length, end)))
            .collect();
        let item = |key: &[u8]| Item::new(Row::new(countersign_types::disk::Space::Data, key, None), 0);
        for first in &keys {
            for second in &keys {
                assert_eq!(item(first).compare(&item(second)), first.cmp(second), "{first:?} {second:?}");
            }
        }
    }
}
