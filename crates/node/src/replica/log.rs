//! One range's recent entries, in memory.
//!
//! Applied entries are kept for copies that fall behind and for `WATCH`, but are seldom read again. So they
//! are packed into bundles. That halves their memory, and frees their many small allocations while the
//! processor still has them cached.

use std::collections::VecDeque;

use countersign_types::codec;
use countersign_types::wire::replica::{Action, Entry, Index, Position, Slice, Term};

/// A slice ends with the entry that takes it past this size.
pub const SLICE_BYTES: usize = 512 << 10;
/// What an entry or an effect takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 128;
const BUNDLE_OVERHEAD_BYTES: usize = 96;
/// A bundle ends with the entry that takes it past this weight, or with its term.
const BUNDLE_BYTES: usize = 4 << 10;

pub fn weight(entry: &Entry) -> usize {
    OVERHEAD_BYTES
        + match &entry.action {
            Action::Write(written) => codec::size(written) + written.effects.len() * OVERHEAD_BYTES,
            other => codec::size(other),
        }
}

/// Consecutive applied entries of one term, encoded.
struct Bundle {
    last: Position,
    bytes: Box<[u8]>,
}

impl Bundle {
    /// Never more than its entries weighed.
    fn weight(&self) -> usize {
        BUNDLE_OVERHEAD_BYTES + self.bytes.len()
    }

    fn entries_after(&self, index: Index) -> impl Iterator<Item = Entry> + use<> {
        let entries: Vec<Entry> = codec::decode(&self.bytes).expect("this log encoded the bundle");
        let skipped = (entries.len() as Index).saturating_sub(self.last.index - index);
        entries.into_iter().skip(skipped as usize)
    }
}

#[derive(Default)]
pub struct Log {
    /// The position just before the first entry. It is applied, and so committed.
    base: Position,
    bundles: VecDeque<Bundle>,
    /// The entries after the bundles, each with its weight.
    loose: VecDeque<(Entry, u32)>,
}

impl Log {
    pub fn after(base: Position) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    /// The position just before the first loose entry.
    fn packed(&self) -> Position {
        self.bundles.back().map_or(self.base, |bundle| bundle.last)
    }

    pub fn last(&self) -> Position {
        let packed = self.packed();
        let term = self.loose.back().map_or(packed.term, |(entry, _)| entry.term);
        Position { term, index: packed.index + self.loose.len() as Index }
    }

    /// The number of loose entries up to and including `index`.
    fn loose_through(&self, index: Index) -> usize {
        index.saturating_sub(self.packed().index).min(self.loose.len() as Index) as usize
    }

    /// The number of bundles that have no entry after `index`.
    fn bundles_through(&self, index: Index) -> usize {
        if index >= self.packed().index {
            return self.bundles.len();
        }
        self.bundles.partition_point(|bundle| bundle.last.index <= index)
    }

    /// Finds any entry that is not yet applied.
    pub fn get(&self, index: Index) -> Option<&Entry> {
        let offset = index.checked_sub(self.packed().index + 1)?;
        self.loose.get(usize::try_from(offset).ok()?).map(|(entry, _)| entry)
    }

    pub fn term_at(&self, index: Index) -> Option<Term> {
        if index > self.packed().index {
            self.get(index).map(|entry| entry.term)
        } else if index > self.base.index {
            Some(self.bundles[self.bundles_through(index - 1)].last.term)
        } else {
            (index == self.base.index).then_some(self.base.term)
        }
    }

    pub fn holds(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = Entry> {
        self.weighed_after(index).map(|(entry, _)| entry)
    }

    fn weighed_after(&self, index: Index) -> impl Iterator<Item = (Entry, u32)> {
        let bundles = self.bundles.range(self.bundles_through(index)..);
        let unpacked = bundles.flat_map(move |bundle| bundle.entries_after(index)).map(|entry| {
            let bytes = weight(&entry) as u32;
            (entry, bytes)
        });
        unpacked.chain(self.loose.range(self.loose_through(index)..).cloned())
    }

    /// The entries after `index`, or after the base if that is later, and their weight.
    pub fn slice(&self, index: Index, max_bytes: usize, commit: Index) -> (Slice, usize) {
        let index = index.clamp(self.base.index, self.last().index);
        let after = Position { index, term: self.term_at(index).unwrap_or(self.base.term) };
        let (mut following, mut entries, mut bytes) = (self.weighed_after(index), Vec::new(), 0);
        while bytes < max_bytes
            && let Some((entry, weight)) = following.next()
        {
            bytes += weight as usize;
            entries.push(entry);
        }
        (Slice { after, entries, commit, oldest: index == self.base.index }, bytes)
    }

    /// Returns the entry's weight.
    pub fn push(&mut self, entry: Entry) -> usize {
        let bytes = weight(&entry);
        self.loose.push_back((entry, bytes as u32));
        bytes
    }

    /// Makes what bundles it can of the entries through `applied`, and returns the weight that this saves.
    pub fn pack(&mut self, applied: Index) -> usize {
        let mut saved = 0;
        while let Some((count, loose_weight)) = self.next_bundle(applied) {
            let entries: Vec<_> = self.loose.drain(..count).map(|(entry, _)| entry).collect();
            let last = Position { term: entries[0].term, index: self.packed().index + count as Index };
            let mut bytes = Vec::with_capacity(codec::size(&entries));
            codec::encode_into(&entries, &mut bytes);
            let bundle = Bundle { last, bytes: bytes.into() };
            saved += loose_weight - bundle.weight();
            self.bundles.push_back(bundle);
        }
        saved
    }

    /// How many loose entries make a whole bundle, and their weight.
    fn next_bundle(&self, applied: Index) -> Option<(usize, usize)> {
        let (term, mut bytes) = (self.loose.front()?.0.term, 0);
        for (count, (entry, weight)) in self.loose.range(..self.loose_through(applied)).enumerate() {
            if bytes >= BUNDLE_BYTES || entry.term != term {
                return Some((count, bytes));
            }
            bytes += *weight as usize;
        }
        None
    }

    /// Drops the entries after `index`, none of which is applied, and returns their weight.
    pub fn truncate(&mut self, index: Index) -> usize {
        self.loose.drain(self.loose_through(index)..).map(|(_, weight)| weight as usize).sum()
    }

    /// Drops every entry, and returns their weight.
    pub fn clear(&mut self) -> usize {
        self.truncate(0) + self.bundles.drain(..).map(|bundle| bundle.weight()).sum::<usize>()
    }

    /// Drops the entries up to and including `index`, unless they share a bundle with later ones, and returns
    /// their weight.
    pub fn trim(&mut self, index: Index) -> usize {
        let mut freed = 0;
        while let Some(bundle) = self.bundles.pop_front_if(|bundle| bundle.last.index <= index) {
            self.base = bundle.last;
            freed += bundle.weight();
        }
        for (entry, weight) in self.loose.drain(..self.loose_through(index)) {
            self.base = Position { term: entry.term, index: self.base.index + 1 };
            freed += weight as usize;
        }
        shrink(&mut self.bundles);
        shrink(&mut self.loose);
        freed
    }
}

fn shrink<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 4 * queue.len() + 32 {
        queue.shrink_to(2 * queue.len());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use countersign_types::wire::replica::Written;

    use super::*;

    #[test]
    fn packing_changes_no_answer_and_loses_no_weight() {
        let entry = |number: u64| {
            let written = Written { client: None, clock_ms: number, effects: Vec::new() };
            Entry { term: 1 + number / 70 + number / 71, action: Action::Write(Arc::new(written)) }
        };
        let base = Position { term: 1, index: 10 };
        let (mut packed, mut plain, mut held) = (Log::after(base), Log::after(base), 0);
        for number in 11..=300 {
            plain.push(entry(number));
            held += packed.push(entry(number));
            held -= packed.pack(number - 5);
        }
        held -= packed.truncate(297) + packed.trim(50);
        plain.truncate(297);
        plain.trim(packed.base().index);

        assert!(packed.bundles.len() > 5 && (11..=50).contains(&packed.base().index));
        assert_eq!((packed.base(), packed.last()), (plain.base(), plain.last()));
        assert_eq!(packed.get(296), Some(&entry(296)));
        for index in (0..=300).chain([Index::MAX]) {
            assert_eq!(packed.term_at(index), plain.term_at(index));
            assert!(packed.entries_after(index).eq(plain.entries_after(index)));
            let [ours, theirs] = [&packed, &plain].map(|log| codec::encode(&log.slice(index, 6000, 0)));
            assert_eq!(ours, theirs);
        }
        assert_eq!(packed.clear(), held);
    }
}
