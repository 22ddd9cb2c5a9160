//! The keys of a connection's writes that found no room, lane by lane, in bounded memory.
//!
//! None may be forgotten while its lane is barred, which can be for hours. So past the bound only their beginnings are
//! kept, and each stands for all keys that begin so. That refuses some deletes needlessly, and lets no wrong one pass.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use countersign_types::{Bytes, Span};
use foldhash::HashMap;

use crate::limits::MAX_BARRED_KEY_BYTES;

#[derive(Debug, Default)]
pub(crate) struct RefusedKeys {
    lanes: HashMap<u32, Keys>,
    bytes: usize,
}

impl RefusedKeys {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes + self.lanes.capacity() * size_of::<(u32, Keys)>()
    }

    pub(crate) fn may_have(&self, lane: u32, key: &[u8]) -> bool {
        self.lanes.get(&lane).is_some_and(|keys| keys.may_have(key))
    }

    pub(crate) fn may_have_any_in(&self, span: &Span) -> bool {
        self.lanes.values().any(|keys| keys.may_have_any_in(span))
    }

    pub(crate) fn add(&mut self, lane: u32, key: &[u8]) {
        self.bytes += self.lanes.entry(lane).or_default().add(key);
        if self.bytes > MAX_BARRED_KEY_BYTES {
            // These lanes have at least half of all the bytes.
            let large = self.bytes / self.lanes.len() / 2;
            self.lanes.values_mut().filter(|keys| keys.bytes >= large).for_each(Keys::halve);
            self.count_bytes();
        }
    }

    pub(crate) fn retain(&mut self, is_barred: impl Fn(u32) -> bool) {
        self.lanes.retain(|&lane, _| is_barred(lane));
        self.count_bytes();
    }

    fn count_bytes(&mut self) {
        self.bytes = self.lanes.values().map(|keys| keys.bytes).sum();
    }
}

#[derive(Debug, Default)]
struct Keys {
    starts: BTreeSet<Bytes>,
    /// How much of each key is kept, unless all is.
    length: Option<usize>,
    bytes: usize,
}

impl Keys {
    fn may_have(&self, key: &[u8]) -> bool {
        self.starts.contains(start(key, self.length))
    }

    fn may_have_any_in(&self, span: &Span) -> bool {
        let next = self.starts.range::<[u8], _>((Included(&span.start[..]), Unbounded)).next();
        self.may_have(&span.start) || next.is_some_and(|next| span.contains(next))
    }

    /// Returns by how many bytes it has grown.
    fn add(&mut self, key: &[u8]) -> usize {
        if self.may_have(key) {
            return 0;
        }
        let start = start(key, self.length);
        self.starts.insert(Bytes::copy_from_slice(start));
        self.bytes += kept_bytes(start);
        kept_bytes(start)
    }

    /// Keeps as much of each key as fits in half the memory.
    fn halve(&mut self) {
        let longest = self.starts.iter().map(Bytes::len).max().unwrap_or(0);
        let lengths: Vec<_> = (1..longest).collect();
        let length = lengths.partition_point(|&length| self.bytes_at(length) <= self.bytes / 2);
        let whole = std::mem::replace(self, Self { length: Some(length), ..Self::default() });
        whole.starts.iter().for_each(|key| _ = self.add(key));
    }

    fn bytes_at(&self, length: usize) -> usize {
        let mut previous = None;
        let starts = self.starts.iter().map(|key| start(key, Some(length)));
        starts.filter(|&it| previous.replace(it) != Some(it)).map(kept_bytes).sum()
    }
}

fn start(key: &[u8], length: Option<usize>) -> &[u8] {
    length.and_then(|length| key.get(..length)).unwrap_or(key)
}

fn kept_bytes(key: &[u8]) -> usize {
    key.len() + 2 * size_of::<Bytes>()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_key_is_forgotten_however_often_the_memory_is_halved(
            steps in vec((vec(0..3u8, 0..6), prop::bool::weighted(0.1)), 1..40),
            start in vec(0..3u8, 0..6),
            end in prop::option::of(vec(0..3u8, 0..6)),
        ) {
            let mut keys = Keys::default();
            for (key, halves) in &steps {
                keys.add(key);
                if *halves {
                    keys.halve();
                }
            }
            let span = Span { start: start.into(), end: end.map(Bytes::from) };
            prop_assert!(steps.iter().all(|(key, _)| keys.may_have(key)));
            prop_assert!(keys.may_have_any_in(&span) || !steps.iter().any(|(key, _)| span.contains(key)));
        }
    }
}
