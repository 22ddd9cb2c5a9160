//! One range's recent entries, in memory.
//!
//! They are kept encoded, in bundles. A bundle is what one turn appended, and so is usually just what one
//! message or one record of the write-ahead log carries, and what one commit applies. Applied entries stay for
//! copies that fall behind and for `WATCH`.

use std::collections::VecDeque;
use std::hint::black_box;

use countersign_types::codec;
use countersign_types::wire::Packed;
use countersign_types::wire::replica::{Entry, EntryView, Index, Position, Slice, Term};
use serde::Deserialize;

/// A slice ends with the bundle that takes it past this size.
pub const SLICE_BYTES: usize = 512 << 10;
/// A bundle ends with the entry that takes it past this size, which bounds the work of finding one inside it.
const BUNDLE_BYTES: usize = 32 << 10;
/// What a bundle takes in memory beyond its bytes, with its place in the node's list of what to trim.
const BUNDLE_OVERHEAD_BYTES: usize = 128;

/// Consecutive entries of one term. Each is well formed.
struct Bundle {
    /// The index just before its first entry.
    after: Index,
    last: Position,
    bytes: Vec<u8>,
}

impl Bundle {
    fn weight(&self) -> usize {
        BUNDLE_OVERHEAD_BYTES + self.bytes.len()
    }

    /// Where the entries after `index` begin.
    fn offset_after(&self, index: Index) -> usize {
        if index >= self.last.index {
            return self.bytes.len();
        }
        let skipped = decode::<EntryView>(&self.bytes).take(index.saturating_sub(self.after) as usize);
        skipped.map(|(_, bytes)| bytes.len()).sum()
    }
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> impl Iterator<Item = (T, &'a [u8])> {
    codec::take_each(bytes, usize::MAX)
}

/// Some or all of a bundle.
pub struct Run<'a> {
    pub after: Index,
    pub last: Index,
    pub bytes: &'a [u8],
}

#[derive(Default)]
pub struct Log {
    /// The position just before the first entry. It is applied, and so committed.
    base: Position,
    last: Position,
    bundles: VecDeque<Bundle>,
    /// Whether the last bundle may take more entries.
    open: bool,
}

impl Log {
    pub fn after(base: Position) -> Self {
        Self { base, last: base, ..Self::default() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn touch(&self) {
        black_box(self.bundles.back().and_then(|bundle| bundle.bytes.first().copied()));
    }

    pub fn last(&self) -> Position {
        self.last
    }

    /// The number of bundles that have no entry after `index`. It is sought from the end, where nearly every
    /// answer lies and the memory is still cached.
    fn bundles_through(&self, index: Index) -> usize {
        const NEAR_BUNDLES: usize = 8;
        let is_through = |bundle: &Bundle| bundle.last.index <= index;
        let near = self.bundles.iter().rev().take(NEAR_BUNDLES).position(is_through);
        near.map_or_else(|| self.bundles.partition_point(is_through), |later| self.bundles.len() - later)
    }

    pub fn term_at(&self, index: Index) -> Option<Term> {
        if index >= self.last.index {
            (index == self.last.index).then_some(self.last.term)
        } else if index <= self.base.index {
            (index == self.base.index).then_some(self.base.term)
        } else if self.base.term == self.last.term {
            Some(self.last.term)
        } else {
            Some(self.bundles[self.bundles_through(index - 1)].last.term)
        }
    }

    pub fn holds(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    pub fn runs_after(&self, index: Index) -> impl Iterator<Item = Run<'_>> {
        self.bundles.range(self.bundles_through(index)..).map(move |bundle| Run {
            after: bundle.after.max(index),
            last: bundle.last.index,
            bytes: &bundle.bytes[bundle.offset_after(index)..],
        })
    }

    pub fn views_after(&self, index: Index) -> impl Iterator<Item = EntryView<'_>> {
        self.runs_after(index).flat_map(|run| decode(run.bytes)).map(|(entry, _)| entry)
    }

    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = Entry> {
        self.runs_after(index).flat_map(|run| decode(run.bytes)).map(|(entry, _)| entry)
    }

    /// The entries after `index`, or after the base if that is later, and the index of the last of them. It
    /// has no bundle that ends after `through`.
    pub fn slice(&self, index: Index, through: Index, max_bytes: usize, commit: Index) -> (Slice, Index) {
        let index = index.clamp(self.base.index, self.last.index);
        let after = Position { index, term: self.term_at(index).unwrap_or(self.base.term) };
        let (mut runs, mut entries, mut last) = (self.runs_after(index), Packed::default(), index);
        while entries.bytes().len() < max_bytes
            && let Some(run) = runs.next().filter(|run| run.last <= through)
        {
            entries.extend_encoded(run.bytes);
            last = run.last;
        }
        (Slice { after, entries, commit, oldest: index == self.base.index }, last)
    }

    /// Adds the encoding of an entry of `term`, and returns the weight that this adds.
    pub fn push(&mut self, term: Term, encoded: &[u8]) -> usize {
        let after = self.last.index;
        self.last = Position { term, index: after + 1 };
        if self.open
            && let Some(bundle) = self.bundles.back_mut()
            && bundle.last.term == term
            && bundle.bytes.len() < BUNDLE_BYTES
        {
            bundle.last = self.last;
            bundle.bytes.extend_from_slice(encoded);
            return encoded.len();
        }
        self.seal();
        self.open = true;
        self.bundles.push_back(Bundle { after, last: self.last, bytes: encoded.to_vec() });
        BUNDLE_OVERHEAD_BYTES + encoded.len()
    }

    /// Ends the last bundle, and gives back the room that it had to grow in.
    pub fn seal(&mut self) {
        if std::mem::take(&mut self.open)
            && let Some(bundle) = self.bundles.back_mut()
            && bundle.bytes.len() < bundle.bytes.capacity()
        {
            // Shrinking in place would leave the allocator's whole block in use.
            bundle.bytes = bundle.bytes.clone();
        }
    }

    /// Drops the entries after `index`, none of which is applied, and returns their weight.
    pub fn truncate(&mut self, index: Index) -> usize {
        let index = index.max(self.base.index);
        if index >= self.last.index {
            return 0;
        }
        let mut freed = 0;
        while let Some(bundle) = self.bundles.pop_back_if(|bundle| bundle.after >= index) {
            freed += bundle.weight();
        }
        if let Some(bundle) = self.bundles.back_mut() {
            freed += bundle.bytes.drain(bundle.offset_after(index)..).len();
            bundle.last.index = index;
        }
        self.last = self.bundles.back().map_or(self.base, |bundle| bundle.last);
        self.open = false;
        freed
    }

    /// Drops every entry, and returns their weight.
    pub fn clear(&mut self) -> usize {
        self.truncate(0)
    }

    /// Drops the entries up to and including `index`, and returns their weight.
    pub fn trim(&mut self, index: Index) -> usize {
        let mut freed = 0;
        while let Some(bundle) = self.bundles.pop_front_if(|bundle| bundle.last.index <= index) {
            self.base = bundle.last;
            freed += bundle.weight();
        }
        if let Some(bundle) = self.bundles.front_mut().filter(|bundle| bundle.after < index) {
            let offset = bundle.offset_after(index);
            (bundle.after, bundle.bytes) = (index, bundle.bytes[offset..].to_vec());
            self.base = Position { term: bundle.last.term, index };
            freed += offset;
        }
        if self.bundles.capacity() > 4 * self.bundles.len() + 32 {
            self.bundles.shrink_to(2 * self.bundles.len());
        }
        freed
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use countersign_types::wire::replica::{Action, Written};

    use super::*;

    fn entry(index: Index) -> Entry {
        let written = Written { client: None, clock_ms: index, effects: Vec::new() };
        Entry { term: 1 + index / 70 + index / 71, action: Action::Write(Arc::new(written)) }
    }

    #[test]
    fn where_bundles_end_changes_no_answer_and_loses_no_weight() {
        for (bundle_entries, base, last) in [(1, 50, 297), (7, 50, 297), (7, 70, 210), (1000, 141, 142)] {
            let (mut log, mut held) = (Log::after(Position { term: 1, index: 10 }), 0);
            for index in 11..=300 {
                held += log.push(entry(index).term, &codec::encode(&entry(index)));
                if index % bundle_entries == 0 {
                    log.seal();
                }
            }
            held -= log.truncate(last) + log.trim(base);

            let position = |index| Position { term: entry(index).term, index };
            assert_eq!((log.base(), log.last()), (position(base), position(last)));
            for index in (0..=300).chain([Index::MAX]) {
                assert_eq!(log.term_at(index), (base..=last).contains(&index).then(|| entry(index).term));
                let following: Vec<_> = (index.clamp(base, last) + 1..=last).map(entry).collect();
                assert_eq!(log.entries_after(index).collect::<Vec<_>>(), following);
                let (slice, end) = log.slice(index, Index::MAX, SLICE_BYTES, 0);
                assert_eq!((slice.after, end), (position(index.clamp(base, last)), last));
                assert_eq!(slice.entries, following.into());
            }
            assert_eq!(log.clear(), held);
        }
    }
}
