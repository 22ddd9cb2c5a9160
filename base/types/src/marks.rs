//! A range's memory of the keys that clients watch.
//!
//! It is part of the replicated state, so every copy works out whether a `WATCH` has failed. A `WATCH` is logged. It
//! lists its keys with the range's count of watches, unless they are listed, and its [`Mark`] is the count after that. A
//! write takes its key off the list. So a key that has been listed since a mark or before has not been written since.
//! Whatever else takes it off only aborts a transaction that could have run.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::command::{Effect, Mark};
use crate::disk::Space;
use crate::{Bytes, RangeId, Span, keys};

/// A range keeps marks for this many keys, in about 300 KB. Past that, the eighth that was watched longest ago goes.
/// The rest are still more than one transaction may watch.
pub const MAX_MARKS: usize = 8192;
/// A hash and two counts, in a tree whose nodes are about two thirds full.
const BYTES_PER_MARK: usize = 40;
/// Past this many purges, the marks from before the oldest go.
const MAX_PURGES: usize = 8;
/// A rebuilt range may have lost its last entries, but not so many.
const LOST_WATCHES: u64 = 1 << 32;
/// In a kept mark, the place of the range holds this bit, and a hash of the keys' group.
const KEPT: u32 = 1 << 31;

impl Mark {
    /// Whether it is one that a range keeps, as all are that a `WATCH` gives. Any other names a point in a range's log.
    pub fn is_kept(self) -> bool {
        self.range.0 & KEPT != 0
    }

    /// Another group may lie in a range that counts otherwise, so a mark is good only for its own.
    fn kept(key: &[u8], count: u64) -> Self {
        Self { range: RangeId(KEPT | xxh3_64(keys::group(key)) as u32), index: count }
    }
}

/// When a key was first and last watched since it was written, by the range's count of watches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Watched {
    first: u64,
    last: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    count: u64,
    /// By the hash of the key. Keys with one hash are listed together, and a write to either takes both off.
    keys: BTreeMap<u64, Watched>,
    /// The spans that have been deleted, each with the count at the time. Hashes do not show which keys lay in them.
    purges: Vec<(u64, Span)>,
}

impl Marks {
    /// What the next `WATCH` replies, if it is of these keys of one group.
    pub fn next(&self, keys: &[Bytes]) -> Mark {
        Mark::kept(keys.first().map_or(&[], |key| key), self.count + keys.len() as u64)
    }

    /// Whether the key is sure not to have been written since this mark.
    pub fn holds(&self, key: &[u8], mark: Mark) -> bool {
        mark == Mark::kept(key, mark.index) && self.first_watch(key).is_some_and(|first| first <= mark.index)
    }

    fn first_watch(&self, key: &[u8]) -> Option<u64> {
        let first = self.keys.get(&xxh3_64(key))?.first;
        self.purges.iter().all(|(count, span)| *count < first || !span.contains(key)).then_some(first)
    }

    pub fn watch(&mut self, keys: &[Bytes]) {
        keys.iter().for_each(|key| self.list(key));
    }

    fn list(&mut self, key: &[u8]) {
        self.count += 1;
        let first = self.first_watch(key).unwrap_or(self.count);
        self.keys.insert(xxh3_64(key), Watched { first, last: self.count });
        if self.keys.len() > MAX_MARKS {
            let mut lasts = Vec::from_iter(self.keys.values().map(|it| it.last));
            let (_, &mut oldest_kept, _) = lasts.select_nth_unstable(MAX_MARKS / 8);
            self.keys.retain(|_, it| it.last >= oldest_kept);
        }
    }

    #[inline]
    pub fn note_effects(&mut self, effects: &[Effect]) {
        if !self.keys.is_empty() {
            for effect in effects.iter().filter(|it| it.space == Space::Data) {
                self.keys.remove(&xxh3_64(&effect.key));
            }
        }
    }

    pub fn note_purge(&mut self, span: &Span) {
        if self.purges.len() >= MAX_PURGES {
            let (count, _) = self.purges.remove(0);
            self.keys.retain(|_, it| it.first > count);
        }
        if self.keys.is_empty() { self.purges.clear() } else { self.purges.push((self.count, span.clone())) }
    }

    /// About what it takes in memory.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.keys.len() * BYTES_PER_MARK
    }

    /// The same with every mark dropped.
    pub fn cleared(&self) -> Self {
        Self { count: self.count, ..Self::default() }
    }

    /// For two ranges that merge. Each half of a split has all the marks from before it, also for the other's keys, and
    /// has not seen those written. So none is kept.
    pub fn joined(&self, other: &Self) -> Self {
        Self { count: self.count.max(other.count), ..Self::default() }
    }

    /// For a range that is rebuilt from these. There may be none, so its id, which is above all earlier ones, puts it
    /// beyond the counts of earlier rebuilds.
    pub fn rebuilt<'a>(range: RangeId, sources: impl Iterator<Item = &'a Self>) -> Self {
        let known = sources.map(|it| it.count).fold(u64::from(range.0) * LOST_WATCHES, u64::max);
        Self { count: known + LOST_WATCHES, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watch(marks: &mut Marks, key: &[u8]) -> Mark {
        let keys = [Bytes::copy_from_slice(key)];
        let mark = marks.next(&keys);
        marks.watch(&keys);
        mark
    }

    fn write(marks: &mut Marks, space: Space, key: &'static str) {
        marks.note_effects(&[Effect { space, key: key.into(), value: None }]);
    }

    #[test]
    fn a_mark_holds_until_its_key_is_written_and_no_later_watch_brings_it_back() {
        let mut marks = Marks::default();
        let (first, other) = (watch(&mut marks, b"a"), watch(&mut marks, b"b"));
        let again = watch(&mut marks, b"a");
        write(&mut marks, Space::Once, "a");
        assert!(marks.holds(b"a", first) && marks.holds(b"a", again));
        assert!(!marks.holds(b"b", again), "it is of another group");
        write(&mut marks, Space::Data, "a");
        let second = watch(&mut marks, b"a");
        assert!(!marks.holds(b"a", first) && marks.holds(b"a", second) && marks.holds(b"b", other));
    }

    #[test]
    fn one_mark_serves_all_the_keys_of_a_watch_whenever_each_was_first_listed() {
        let (mut marks, keys) = (Marks::default(), ["{t}a", "{t}b", "{t}c"].map(Bytes::from));
        watch(&mut marks, b"{t}b");
        let mark = marks.next(&keys);
        marks.watch(&keys);
        assert!(keys.iter().all(|key| marks.holds(key, mark)));
        write(&mut marks, Space::Data, "{t}c");
        watch(&mut marks, b"{t}c");
        assert_eq!(keys.map(|key| marks.holds(&key, mark)), [true, true, false]);
    }

    #[test]
    fn a_purge_ends_the_earlier_marks_in_its_span_even_once_it_is_forgotten() {
        let mut marks = Marks::default();
        let (inside, outside) = (watch(&mut marks, b"a1"), watch(&mut marks, b"b"));
        marks.note_purge(&Span::prefixed(b"a"));
        let later = watch(&mut marks, b"a2");
        assert!(!marks.holds(b"a1", inside) && marks.holds(b"b", outside) && marks.holds(b"a2", later));
        (0..MAX_PURGES).for_each(|_| marks.note_purge(&Span::prefixed(b"c")));
        assert!(!marks.holds(b"a1", inside) && marks.holds(b"a2", later));
    }

    #[test]
    fn a_full_table_drops_the_keys_that_were_watched_longest_ago() {
        let mut marks = Marks::default();
        let (idle, busy) = (watch(&mut marks, b"idle"), watch(&mut marks, b"busy"));
        for number in 0..3 * MAX_MARKS {
            marks.list(&number.to_le_bytes());
            marks.list(b"busy");
            assert!(marks.keys.len() <= MAX_MARKS);
        }
        assert!(!marks.holds(b"idle", idle) && marks.holds(b"busy", busy));
    }

    #[test]
    fn a_merged_range_gives_no_mark_that_either_half_has_given() {
        let (lower, mut upper) = (Marks::default(), Marks::default());
        let mark = watch(&mut upper, b"z");
        let mut joined = lower.joined(&upper);
        watch(&mut joined, b"z");
        assert!(!joined.holds(b"z", mark));
    }
}
