//! Counts and sets that follow from the ranges, kept up to date so that no rule has to scan them.

use std::collections::BTreeSet;

use countersign_types::{Millis, ProcessId, RangeId};

use super::range::{Range, Tie};
use crate::layout::Layout;

/// One node's copies, counted three ways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// As of the last receipts.
    pub voting: u32,
    /// Those, and the copies on their way to it.
    pub held: u32,
    /// What it will hold once every open move is done.
    pub planned: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Index {
    loads: Vec<Load>,
    /// The ranges that each pair of members has in common, as the lower half of a matrix.
    pairs: Vec<u32>,
    /// The [planned](Load::planned) copies on each cell's nodes, by the cell's position.
    pub in_cells: Vec<u32>,
    pub ordered: BTreeSet<RangeId>,
    /// Ranges with a voter that is dead, retired or stalled.
    pub degraded: BTreeSet<RangeId>,
    /// Those of them that have a majority and no open order.
    pub repairable: BTreeSet<RangeId>,
    pub unseeded: BTreeSet<RangeId>,
    /// The upper range of each merge that is under way.
    pub joining: BTreeSet<RangeId>,
    /// Ranges among whose keys nodes have outlined others.
    pub outlined: BTreeSet<RangeId>,
    pub merged: u64,
    pub expiries: BTreeSet<(Millis, RangeId)>,
}

fn pair_position(a: ProcessId, b: ProcessId) -> usize {
    let (low, high) = (usize::from(a.min(b).0), usize::from(a.max(b).0));
    high * (high + 1) / 2 + low
}

fn is_degraded(layout: &Layout, range: &Range) -> bool {
    range.healthy(layout).count() < range.voters.len()
}

fn is_repairable(layout: &Layout, range: &Range) -> bool {
    range.order().is_none() && (range.majority()..range.voters.len()).contains(&range.healthy(layout).count())
}

/// Replaces one range's item in a set. Most changes to a range leave most sets alone.
fn swap<T: Ord>(set: &mut BTreeSet<T>, [old, new]: [Option<T>; 2]) {
    if old != new {
        old.inspect(|old| _ = set.remove(old));
        set.extend(new);
    }
}

impl Index {
    pub fn new(members: usize, layout: &Layout, ranges: &[Range]) -> Self {
        let mut index = Self::default();
        index.resize(members);
        index.regroup(layout);
        let unused = Range::default();
        for (id, range) in (0..).map(RangeId).zip(ranges) {
            index.replace(layout, id, &unused, range);
        }
        index
    }

    /// Catches up with a new charter, a death or a revival.
    pub fn find_degraded(&mut self, layout: &Layout, ranges: &[Range]) {
        let all = (0..).map(RangeId).zip(ranges);
        self.degraded = all.filter(|(_, range)| is_degraded(layout, range)).map(|(id, _)| id).collect();
        let is_repairable = |id: &RangeId| is_repairable(layout, &ranges[id.0 as usize]);
        self.repairable = self.degraded.iter().copied().filter(is_repairable).collect();
    }

    pub fn resize(&mut self, members: usize) {
        self.loads.resize(members, Load::default());
        self.pairs.resize(members * (members + 1) / 2, 0);
    }

    /// Catches up with a new charter's cells.
    pub fn regroup(&mut self, layout: &Layout) {
        self.in_cells = vec![0; layout.cell_count()];
        for (node, load) in (0..).map(ProcessId).zip(&self.loads) {
            layout.cell_of(node).into_iter().for_each(|cell| self.in_cells[cell] += load.planned);
        }
    }

    pub fn load(&self, node: ProcessId) -> Load {
        self.loads.get(usize::from(node.0)).copied().unwrap_or_default()
    }

    pub fn in_common(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.pairs.get(pair_position(a, b)).copied().unwrap_or_default()
    }

    /// Follows a change of one range.
    pub fn replace(&mut self, layout: &Layout, id: RangeId, old: &Range, new: &Range) {
        if old.voters != new.voters || old.moving() != new.moving() {
            self.count(layout, old, false);
            self.count(layout, new, true);
        }
        let both = [old, new];
        swap(&mut self.ordered, both.map(|range| range.order().map(|_| id)));
        swap(&mut self.unseeded, both.map(|range| range.unseeded_since().map(|_| id)));
        swap(&mut self.joining, both.map(|range| matches!(range.tie(), Tie::Joining(..)).then_some(id)));
        swap(&mut self.outlined, both.map(|range| range.outlines().next().map(|_| id)));
        self.merged = self.merged + u64::from(new.is_merged()) - u64::from(old.is_merged());
        swap(&mut self.expiries, both.map(|range| range.expiry_ms().map(|time_ms| (time_ms, id))));
        // After a change of layout these two are wrong either way, until `find_degraded` makes them anew.
        swap(&mut self.degraded, both.map(|range| is_degraded(layout, range).then_some(id)));
        swap(&mut self.repairable, both.map(|range| is_repairable(layout, range).then_some(id)));
    }

    /// Adds a range to every count, or takes it out of them.
    fn count(&mut self, layout: &Layout, range: &Range, present: bool) {
        let change = |count: &mut u32| *count = if present { *count + 1 } else { *count - 1 };
        range.nodes().for_each(|node| change(&mut self.loads[usize::from(node.0)].voting));
        range.planned().for_each(|node| change(&mut self.loads[usize::from(node.0)].planned));
        range
            .planned()
            .filter_map(|node| layout.cell_of(node))
            .for_each(|cell| change(&mut self.in_cells[cell]));
        for (position, node) in range.holders().enumerate() {
            change(&mut self.loads[usize::from(node.0)].held);
            range
                .holders()
                .take(position)
                .for_each(|other| change(&mut self.pairs[pair_position(node, other)]));
        }
    }
}
