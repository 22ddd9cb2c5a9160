//! The last unmarked changes that nodes have listed before a snapshot's moment.
//!
//! The lists stay as they came. To index millions of changes would hold the router's clients up, and nearly every range needs
//! the one that its leader has listed for it.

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
    /// Each is in the order of its ranges, with a copy's newest change first.
    lists: BTreeMap<ProcessId, Vec<(RangeId, LastChange)>>,
    /// For the ranges that have said which they need, by their first keys.
    corrected: BTreeMap<Bytes, LastChange>,
}

impl Listed {
    pub fn add(&mut self, node: ProcessId, mut changes: Vec<(RangeId, LastChange)>) {
        changes.sort_by_key(|(range, _)| *range);
        self.lists.insert(node, changes);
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
        let lists = self.of_copies(range, router).chain(self.lists.values().map(Vec::as_slice));
        let is_listed = lists.flatten().any(|it| it.1 == change);
        if !is_listed {
            Unproved::Unlisted
        } else if self.corrected.insert(start.clone(), change) == Some(change) {
            Unproved::Unfinished
        } else {
            Unproved::Misguessed
        }
    }

    /// The lists of the range's nodes, with its leader's first.
    fn of_copies(&self, range: RangeId, router: &Router) -> impl Iterator<Item = &[(RangeId, LastChange)]> {
        let voters = router.log().map().voters(range).into_iter().map(|seat| seat.node);
        router
            .guessed_leader(range)
            .into_iter()
            .chain(voters)
            .filter_map(|node| Some(&self.lists.get(&node)?[..]))
    }

    pub fn corrections(&self) -> usize {
        self.corrected.len()
    }
}
