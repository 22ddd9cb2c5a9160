//! The rows to which remembered replies go when they take too much memory.
//!
//! The halves of a split share theirs, so a row is deleted at the first checkpoint at which no copy has it.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::{Space, Store};
use countersign_types::sessions::{Page, Sessions};
use countersign_types::{RangeId, codec};

use super::record::PAGES_KEY;

pub type SavedPages = BTreeMap<RangeId, Vec<Page>>;

pub struct Pages {
    rows: BTreeSet<u64>,
    next: u64,
}

fn rows(saved: &SavedPages) -> BTreeSet<u64> {
    saved.values().flatten().map(|page| page.row).collect()
}

impl Pages {
    pub fn open(saved: &SavedPages) -> Self {
        let rows = rows(saved);
        Self { next: rows.last().map_or(0, |last| last + 1), rows }
    }

    pub fn take_from(&mut self, sessions: &mut Sessions, store: &mut dyn Store) {
        sessions.page_out(|page| {
            self.next += 1;
            self.rows.insert(self.next);
            store.write(Space::Kept, &Page::key(self.next), Some(page));
            self.next
        });
    }

    /// For a checkpoint, with every page that a copy has.
    pub fn save(&mut self, saved: &SavedPages, store: &mut dyn Store) {
        let earlier = std::mem::replace(&mut self.rows, rows(saved));
        earlier.difference(&self.rows).for_each(|&row| store.write(Space::Kept, &Page::key(row), None));
        store.write(Space::Meta, PAGES_KEY, Some(&codec::encode(saved)));
    }
}
