//! The last unmarked changes that nodes have listed before a snapshot's moment.
//!
//! The lists stay as they came. To index millions of changes would hold the router's clients up, and nearly every range needs
//! one that its own nodes have listed for it.

use std::collections::BTreeMap;

use countersign_router::Router;
use countersign_types::attempt::LastChange;
use countersign_types::command::Route;
use countersign_types::{Bytes, ProcessId, RangeId};

pub enum Unproved {
    /// It should be asked again at once.
    Misguessed,
    /// It waits for a transaction.
    Unfinished,
    /// It may hold a write from after the moment.
    Unlisted,
}

#[derive(Default)]
pub struct Listed {
    /// In the order in which they came. Each is in that of its ranges, with a copy's newest change first.
    lists: Vec<Vec<(RangeId, LastChange)>>,
    places: BTreeMap<ProcessId, usize>,
    /// For the ranges that have said which they need, by their first keys.
    corrected: BTreeMap<Bytes, LastChange>,
}

impl Listed {
    pub fn add(&mut self, node: ProcessId, mut changes: Vec<(RangeId, LastChange)>) {
        changes.sort_by_key(|(range, _)| *range);
        self.places.insert(node, self.lists.len());
        self.lists.push(changes);
    }

    /// It is always a listed one, or else that of a range which has never changed.
    pub fn guess(&self, start: &Bytes, router: &Router) -> LastChange {
        let range = router.log().map().route(Route::At(start));
        let newest = |list: &[(RangeId, LastChange)]| {
            list.get(list.partition_point(|it| it.0 < range)).filter(|it| it.0 == range).map(|it| it.1)
        };
        let listed = || self.of_copies(range, router).find_map(newest);
        self.corrected.get(start).copied().or_else(listed).unwrap_or_default()
    }

    /// The range at `start` has opened the snapshot after this change, and has not taken its proof.
    pub fn correct(&mut self, start: &Bytes, change: LastChange, router: &Router) -> Unproved {
        let range = router.log().map().route(Route::At(start));
        // Any node's word for any range will do, since a hash names its whole log.
        let lists = self.of_copies(range, router).chain(self.lists.iter().map(Vec::as_slice));
        let is_listed = lists.flatten().any(|it| it.1 == change);
        if !is_listed {
            Unproved::Unlisted
        } else if self.corrected.insert(start.clone(), change) == Some(change) {
            Unproved::Unfinished
        } else {
            Unproved::Misguessed
        }
    }

    /// The lists of the range's voters. The latest is first, since it is the likeliest to have the last write.
    fn of_copies(&self, range: RangeId, router: &Router) -> impl Iterator<Item = &[(RangeId, LastChange)]> {
        let mut voters = router.log().map().voters(range);
        voters.sort_by_key(|seat| self.places.get(&seat.node));
        voters.into_iter().rev().filter_map(|seat| Some(&self.lists[*self.places.get(&seat.node)?][..]))
    }

    pub fn corrections(&self) -> usize {
        self.corrected.len()
    }
}
