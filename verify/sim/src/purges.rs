//! Records that are written and deleted in bulk, and listings that cross their tombstones.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::command::{Command, Write};
use countersign_types::{Bytes, Span};

use crate::Verdict;

/// One command writes or deletes a batch, so a listing has all of it or none.
pub const BATCH_KEYS: usize = 16;
/// The last batch of each tag is kept.
const BATCHES_PER_TAG: usize = 12;

fn keys(batch: usize) -> impl Iterator<Item = Bytes> {
    let tag = batch / BATCHES_PER_TAG;
    (0..BATCH_KEYS).map(move |number| format!("{{log{tag:03}}}{batch:05}-{number:02}").into())
}

fn batch_of(key: &[u8]) -> Option<usize> {
    std::str::from_utf8(key).ok()?.split(['}', '-']).nth(1)?.parse().ok()
}

#[derive(Clone, Default)]
pub struct Purges {
    batches: usize,
    /// The batches that are known to be there for good, and to be gone for good.
    kept: BTreeSet<usize>,
    purged: BTreeSet<usize>,
}

/// A listing of all the batches, page by page.
pub struct Listing {
    before: Purges,
    reverse: bool,
    keys: Vec<Bytes>,
}

impl Purges {
    pub fn fill(&mut self) -> (usize, Command) {
        let batch = self.batches;
        self.batches += 1;
        let pairs = keys(batch).map(|key| (key, Bytes::new())).collect();
        (batch, Command::One(Write::SetMany { pairs }.into()))
    }

    /// Returns the command that deletes the batch, unless it is kept.
    pub fn note_filled(&mut self, batch: usize) -> Option<Command> {
        if (batch + 1).is_multiple_of(BATCHES_PER_TAG) {
            self.kept.insert(batch);
            return None;
        }
        Some(Command::One(Write::Delete { keys: keys(batch).collect() }.into()))
    }

    pub fn note_purged(&mut self, batch: usize) {
        self.purged.insert(batch);
    }

    pub fn list(&self, reverse: bool) -> (Listing, Command) {
        let listing = Listing { before: self.clone(), reverse, keys: Vec::new() };
        let first = listing.page(Span::prefixed(b"{log"));
        (listing, first)
    }
}

impl Listing {
    fn page(&self, span: Span) -> Command {
        Command::Page { span, reverse: self.reverse, limit: u32::MAX, values: true }
    }

    /// Returns the command for the next page. After the last, it checks the whole listing.
    pub fn absorb(&mut self, pairs: Vec<(Bytes, Bytes)>, rest: Option<Span>) -> Verdict<Option<Command>> {
        self.keys.extend(pairs.into_iter().map(|(key, _)| key));
        if let Some(rest) = rest {
            return Ok(Some(self.page(rest)));
        }
        let is_ordered =
            self.keys.is_sorted_by(|one, next| if self.reverse { one > next } else { one < next });
        ensure!(is_ordered, "a listing is out of order: {:?}", self.keys);
        let mut counts = BTreeMap::<_, usize>::new();
        self.keys
            .iter()
            .filter_map(|key| batch_of(key))
            .for_each(|batch| *counts.entry(batch).or_default() += 1);
        for (batch, count) in &counts {
            ensure!(*count == BATCH_KEYS, "a listing has {count} keys of batch {batch}");
            ensure!(!self.before.purged.contains(batch), "a listing has the deleted batch {batch}");
        }
        let missed = self.before.kept.iter().find(|batch| !counts.contains_key(batch));
        ensure!(missed.is_none(), "a listing lacks batch {missed:?}");
        Ok(None)
    }
}
