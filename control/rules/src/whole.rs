//! The one definition of a range that can lose a copy, for `status`, `health`, `can-stop` and the simulator.
//!
//! It rests on what nodes say of themselves, so it informs operators, and no rule relies on it.

use std::collections::BTreeSet;

use countersign_types::order::Task;
use countersign_types::wire::health::{MAX_COPIES_LISTED, NodeStats};
use countersign_types::{ProcessId, RangeId};

use crate::layout::Nodes;
use crate::map::Map;

/// The latest word of a node that is up.
pub struct Account<'a> {
    pub node: ProcessId,
    pub stats: &'a NodeStats,
    /// The processes that cannot reach it.
    pub unreachable_from: Vec<ProcessId>,
}

/// What is known of every copy.
pub struct Copies<'a> {
    map: &'a Map,
    /// By node.
    accounts: Vec<Option<Account<'a>>>,
    unready: BTreeSet<(RangeId, ProcessId)>,
    behind: BTreeSet<(RangeId, ProcessId)>,
}

impl<'a> Copies<'a> {
    pub fn new(map: &'a Map, heard: impl IntoIterator<Item = Account<'a>>) -> Self {
        Self::overlooking(|_| 0, map, heard)
    }

    /// The same without the copies that are [just behind](NodeStats::just_behind). They are a reason to wait before
    /// stopping a node, but not to alarm anyone.
    pub fn without_passing_lags(map: &'a Map, heard: impl IntoIterator<Item = Account<'a>>) -> Self {
        Self::overlooking(|stats| stats.just_behind as usize, map, heard)
    }

    fn overlooking(
        count: fn(&NodeStats) -> usize,
        map: &'a Map,
        heard: impl IntoIterator<Item = Account<'a>>,
    ) -> Self {
        let mut accounts: Vec<_> = map.charter().members.iter().map(|_| None).collect();
        let (mut unready, mut behind) = (BTreeSet::new(), BTreeSet::new());
        for account @ Account { node, stats, .. } in heard.into_iter().filter(|it| !map.is_dead(it.node)) {
            unready.extend(stats.unready.iter().map(|&range| (range, node)));
            behind.extend(stats.behind.iter().rev().skip(count(stats)));
            if let Some(place) = accounts.get_mut(usize::from(node.0)) {
                *place = Some(account);
            }
        }
        Self { map, accounts, unready, behind }
    }

    fn account(&self, node: ProcessId) -> Option<&Account<'a>> {
        self.accounts.get(usize::from(node.0))?.as_ref()
    }

    /// Whether the copy counts towards a majority: its node is up, and it has recovered and holds its data.
    pub fn is_ready(&self, node: ProcessId, range: RangeId) -> bool {
        self.account(node).is_some() && !self.unready.contains(&(range, node))
    }

    /// Whether the copy could also take a write at once, together with any other that is fit.
    pub fn is_fit(&self, node: ProcessId, range: RangeId) -> bool {
        // The map has the upper half of a split only after the nodes do.
        let child = self.map.order(range).and_then(|order| match order.task {
            Task::Split { child, .. } => Some(child),
            _ => None,
        });
        let keeps_up = |range| self.is_ready(node, range) && !self.behind.contains(&(range, node));
        let is_fellow = |other: &ProcessId| self.map.voters(range).iter().any(|seat| seat.node == *other);
        self.account(node).is_some_and(|Account { stats, unreachable_from, .. }| {
            // A list that is full may have left this copy out.
            let is_told = stats.unready.len().max(stats.behind.len()) < MAX_COPIES_LISTED;
            is_told && !stats.disk_full && !unreachable_from.iter().any(is_fellow)
        }) && keeps_up(range)
            && child.is_none_or(keeps_up)
    }

    /// Whether the range would go on serving at once without these nodes, or has no copy on them.
    pub fn can_lose(&self, range: RangeId, lost: &[ProcessId]) -> bool {
        let memberships = self.memberships(range);
        let is_left = |node: &&ProcessId| !lost.contains(node) && self.is_fit(**node, range);
        !memberships.iter().flatten().any(|node| lost.contains(node))
            || memberships.iter().all(|voters| 2 * voters.iter().filter(is_left).count() > voters.len())
    }

    /// Whether it has all the copies that it should, and each is fit. It can then lose any one.
    pub fn is_whole(&self, range: RangeId) -> bool {
        self.map.voters(range).len() >= usize::from(self.map.charter().limits.copies)
            && self.memberships(range).iter().flatten().all(|&node| self.is_fit(node, range))
    }

    /// The map does not show how far an open move has come, so these are the voters at each of its steps.
    fn memberships(&self, range: RangeId) -> Vec<Nodes> {
        let mut voters: Nodes = self.map.voters(range).iter().map(|seat| seat.node).collect();
        let mut all = vec![voters.clone()];
        if let Some(task) = self.map.order(range).map(|order| &order.task) {
            voters.extend(task.arriving().iter().map(|seat| seat.node));
            all.push(voters.clone());
            voters.retain(|node| task.leaving().iter().all(|seat| seat.node != *node));
            all.push(voters);
        }
        all
    }
}
