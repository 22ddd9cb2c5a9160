//! One range's recent entries, in memory.

use std::collections::VecDeque;

use countersign_types::codec;
use countersign_types::wire::replica::{Action, Entry, Index, Position, Slice, Term};

/// A slice ends with the entry that takes it past this size.
pub const SLICE_BYTES: usize = 512 << 10;
/// What an entry or an effect takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 128;

pub fn weight(entry: &Entry) -> usize {
    OVERHEAD_BYTES
        + match &entry.action {
            Action::Write(written) => codec::size(written) + written.effects.len() * OVERHEAD_BYTES,
            other => codec::size(other),
        }
}

#[derive(Default)]
pub struct Log {
    /// The position just before the first entry. It is applied, and so committed.
    base: Position,
    /// Each with its weight.
    entries: VecDeque<(Entry, u32)>,
}

impl Log {
    pub fn after(base: Position) -> Self {
        Self { base, entries: VecDeque::new() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        let term = self.entries.back().map_or(self.base.term, |(entry, _)| entry.term);
        Position { term, index: self.base.index + self.entries.len() as Index }
    }

    /// The number of entries up to and including `index`.
    fn count_through(&self, index: Index) -> usize {
        index.saturating_sub(self.base.index).min(self.entries.len() as Index) as usize
    }

    pub fn get(&self, index: Index) -> Option<&Entry> {
        let offset = index.checked_sub(self.base.index + 1)?;
        self.entries.get(usize::try_from(offset).ok()?).map(|(entry, _)| entry)
    }

    pub fn term_at(&self, index: Index) -> Option<Term> {
        if index == self.base.index { Some(self.base.term) } else { self.get(index).map(|entry| entry.term) }
    }

    pub fn holds(&self, position: Position) -> bool {
        self.term_at(position.index) == Some(position.term)
    }

    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.count_through(index)..).map(|(entry, _)| entry)
    }

    /// The entries after `index`, or after the base if that is later, and their weight.
    pub fn slice(&self, index: Index, max_bytes: usize, commit: Index) -> (Slice, usize) {
        let skipped = self.count_through(index);
        let index = self.base.index + skipped as Index;
        let after = Position { index, term: self.term_at(index).unwrap_or(self.base.term) };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (entry, weight) in self.entries.range(skipped..) {
            if bytes >= max_bytes {
                break;
            }
            bytes += *weight as usize;
            entries.push(entry.clone());
        }
        (Slice { after, entries, commit, oldest: skipped == 0 }, bytes)
    }

    /// Returns the entry's weight.
    pub fn push(&mut self, entry: Entry) -> usize {
        let bytes = weight(&entry);
        self.entries.push_back((entry, bytes as u32));
        bytes
    }

    /// Drops the entries after `index`, and returns their weight.
    pub fn truncate(&mut self, index: Index) -> usize {
        self.entries.drain(self.count_through(index)..).map(|(_, weight)| weight as usize).sum()
    }

    /// Drops the entries up to and including `index`, and returns their weight.
    pub fn trim(&mut self, index: Index) -> usize {
        let mut freed = 0;
        for (entry, weight) in self.entries.drain(..self.count_through(index)) {
            self.base = Position { term: entry.term, index: self.base.index + 1 };
            freed += weight as usize;
        }
        if self.entries.capacity() > 4 * self.entries.len() + 8 {
            self.entries.shrink_to(2 * self.entries.len());
        }
        freed
    }
}
