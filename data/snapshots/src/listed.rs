//! The last unmarked changes that nodes have listed before a snapshot's moment.

use std::collections::BTreeMap;

use countersign_types::attempt::LastChange;
use countersign_types::{Bytes, RangeId};
use foldhash::{HashSet, HashSetExt};

pub enum Unproved {
    /// It should be asked again at once.
    Misguessed,
    /// It waits for a transaction.
    Unfinished,
    /// It may hold a write from after the moment.
    Unlisted,
}

pub struct Listed {
    /// Any of them will do for any range, since a hash names its whole log.
    all: HashSet<LastChange>,
    /// For each range, the likeliest. Its copies nearly always agree.
    likeliest: Vec<Option<LastChange>>,
    /// For the ranges that have said which they need, by their first keys.
    corrected: BTreeMap<Bytes, LastChange>,
}

impl Listed {
    pub fn new(RangeId(ranges): RangeId) -> Self {
        let ranges = ranges as usize;
        Self {
            all: HashSet::with_capacity(ranges),
            likeliest: vec![None; ranges],
            corrected: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, changes: Vec<(RangeId, LastChange)>) {
        // A node lists a copy's newest first, and a later list is likelier to have the last write.
        for (RangeId(range), change) in changes.into_iter().rev() {
            if self.likeliest.get_mut(range as usize).is_none_or(|it| it.replace(change) != Some(change)) {
                self.all.insert(change);
            }
        }
    }

    /// It is always a listed one, or else that of a range which has never changed.
    pub fn guess(&self, start: &Bytes, RangeId(range): RangeId) -> LastChange {
        self.corrected
            .get(start)
            .copied()
            .or_else(|| *self.likeliest.get(range as usize)?)
            .unwrap_or_default()
    }

    /// The range at `start` has opened the snapshot after this change, and has not taken its proof.
    pub fn correct(&mut self, start: &Bytes, change: LastChange) -> Unproved {
        if !self.all.contains(&change) {
            Unproved::Unlisted
        } else if self.corrected.insert(start.clone(), change) == Some(change) {
            Unproved::Unfinished
        } else {
            Unproved::Misguessed
        }
    }

    pub fn corrections(&self) -> usize {
        self.corrected.len()
    }
}
