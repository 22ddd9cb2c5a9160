//! The rows to which remembered replies go when they take too much memory.
//!
//! The halves of a split share theirs, so a row is deleted after the first checkpoint at which no copy has it.

use std::collections::BTreeSet;

use countersign_types::disk::{Space, Store};
use countersign_types::sessions::{Page, Sessions};
use countersign_types::{RangeId, codec};
use serde::{Deserialize, Serialize};

use super::record::PAGES_KEY;

#[derive(Default, Serialize, Deserialize)]
pub struct Pages {
    last_row: u64,
    /// The rows that some copy may have, and those that are yet to be deleted.
    rows: BTreeSet<u64>,
    unused: Vec<u64>,
    /// The copies that are to give up their replies.
    #[serde(skip)]
    pub due: Vec<RangeId>,
}

impl Pages {
    /// At a start. Damage may have taken the node's own list, and a row must not be given out twice.
    pub fn note_used(&mut self, pages: &[Page]) {
        self.rows.extend(pages.iter().map(|page| page.row));
        self.last_row = self.last_row.max(self.rows.last().copied().unwrap_or(0));
    }

    /// Returns how many rows it has written.
    pub fn take_from(&mut self, sessions: &mut Sessions, store: &mut dyn Store) -> usize {
        let before = self.last_row;
        sessions.page_out(|page| {
            self.last_row += 1;
            self.rows.insert(self.last_row);
            store.write(Space::Kept, &Page::key(self.last_row), Some(page));
            self.last_row
        });
        (self.last_row - before) as usize
    }

    pub fn delete_unused(&mut self, most: usize, store: &mut dyn Store) {
        let first = self.unused.len().saturating_sub(most);
        self.unused.drain(first..).for_each(|row| store.write(Space::Kept, &Page::key(row), None));
    }

    /// For a checkpoint, with every page that a copy has.
    pub fn save<'a>(&mut self, pages: impl Iterator<Item = &'a Page>, store: &mut dyn Store) {
        let used: BTreeSet<_> = pages.map(|page| page.row).collect();
        self.unused.extend(self.rows.extract_if(.., |row| !used.contains(row)));
        store.write(Space::Meta, PAGES_KEY, Some(&codec::encode(&*self)));
    }
}
