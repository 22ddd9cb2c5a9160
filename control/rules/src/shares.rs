//! How many copies a node should hold, and how many ranges two nodes should have in common.
//!
//! With cells, both are counted within the node's own. How many ranges a cell has is up to their seeds.
//!
//! Both ends of an open move count toward each. Otherwise moves that are ordered and later abandoned could
//! make room for others.

use countersign_types::ProcessId;
use countersign_types::order::Cause;

use crate::bounds::{CAP_PERCENT, FULL_PERCENT, PAIR_CAP_PERCENT, PAIR_TARGET_PERCENT, SLACK_COPIES};
use crate::layout::Layout;
use crate::ranges::{Load, Ranges};

/// The ranges, measured against the live nodes.
#[derive(Clone, Copy)]
pub struct Shares<'a> {
    pub(crate) layout: &'a Layout,
    pub(crate) ranges: &'a Ranges,
}

impl Shares<'_> {
    pub(crate) fn load(self, node: ProcessId) -> Load {
        self.ranges.index().load(node)
    }

    /// A percentage of the node's fair share of copies, rounded down. Only active nodes have a share.
    pub fn share(self, node: ProcessId, percent: u64) -> u32 {
        self.share_among(node, percent, false)
    }

    /// The most copies that a node may be given while another has room. Deaths do not raise it, since the node
    /// would keep what it gained when the dead return. But two deaths would put a whole cell over that, and a cap that
    /// all have passed restrains nobody. So there it is never below what makes a node full.
    pub fn cap(self, node: ProcessId) -> u32 {
        let full = self.layout.has_cells().then(|| self.full_at(node));
        self.share_with_slack(node, CAP_PERCENT, true).max(full.unwrap_or(0))
    }

    pub fn in_common(self, a: ProcessId, b: ProcessId) -> u32 {
        self.ranges.index().in_common(a, b)
    }

    pub fn pair_cap(self, a: ProcessId, b: ProcessId) -> u32 {
        self.pair_share(a, b, PAIR_CAP_PERCENT) + SLACK_COPIES
    }

    /// Balance stays within this, and any other move as near to it as it can.
    pub fn pair_target(self, a: ProcessId, b: ProcessId) -> u32 {
        self.pair_share(a, b, PAIR_TARGET_PERCENT) + 1
    }

    /// The same, for balancing a node that is over its cap. With few ranges the target is one, which would leave
    /// that node hardly a move.
    pub(crate) fn relief_target(self, a: ProcessId, b: ProcessId) -> u32 {
        self.pair_target(a, b).max(SLACK_COPIES)
    }

    /// The copies that make a node full.
    pub fn full_at(self, node: ProcessId) -> u32 {
        self.share_with_slack(node, FULL_PERCENT, false)
    }

    pub(crate) fn is_full(self, node: ProcessId) -> bool {
        self.load(node).held >= self.full_at(node)
    }

    /// Whether moving a copy leaves `to` no fuller, for its weight, than `from`.
    pub fn is_downhill(self, from: ProcessId, to: ProcessId) -> bool {
        let (source, destination) = (self.load(from).planned.saturating_sub(1), self.load(to).held + 1);
        u64::from(destination) * self.layout.weight(from) <= u64::from(source) * self.layout.weight(to)
    }

    /// Whether a move favours a fuller node although it need not. `choices` are all its legal destinations.
    pub(crate) fn leans(
        self,
        from: Option<ProcessId>,
        to: ProcessId,
        cause: Cause,
        choices: &[ProcessId],
    ) -> bool {
        match (cause, from) {
            (Cause::Balance, Some(from)) => self.is_full(to) || !self.is_downhill(from, to),
            _ => {
                self.is_full(to)
                    && choices.iter().any(|&other| !self.is_full(other) || self.is_downhill(to, other))
            }
        }
    }

    /// A percentage of what chance gives: each of a node's copies has its fellows spread over the other racks.
    /// Nodes of different cells share only ranges that are on their way from one to the other.
    fn pair_share(self, a: ProcessId, b: ProcessId, percent: u64) -> u32 {
        if self.layout.cell_of(a) != self.layout.cell_of(b) {
            return 0;
        }
        if self.layout.has_sites() {
            return self
                .pair_share_across_sites(a, b, percent)
                .max(self.pair_share_across_sites(b, a, percent));
        }
        let fellows = |node| u64::from(self.share(node, 100)) * (self.layout.copies as u64 - 1);
        let limit = |a, b| {
            let weight_elsewhere = self.layout.weight_elsewhere(a).max(self.layout.weight(b)).max(1);
            fellows(a) * self.layout.weight(b) * percent / (100 * weight_elsewhere)
        };
        limit(a, b).max(limit(b, a)) as u32
    }

    /// The fellows that the copies of `a` have in other sites are spread over all the copies there.
    fn pair_share_across_sites(self, a: ProcessId, b: ProcessId, percent: u64) -> u32 {
        let count = self.ranges_in_cell_of(a).max(1);
        let (ranges, here) = (count as u128, u128::from(self.layout.pool(a, count, false).0));
        let all = ranges * self.layout.copies as u128;
        let fellows = u128::from(self.share(a, 100)) * (all - here.max(ranges)).max(ranges) / ranges;
        (fellows * u128::from(self.share(b, percent)) / (all - here).max(ranges)) as u32
    }

    /// By the copies that its nodes will hold once every open move is done. Without cells, all ranges.
    pub fn ranges_in_cell_of(self, node: ProcessId) -> usize {
        if !self.layout.has_cells() {
            return self.ranges.routes().len();
        }
        let copies = self.layout.cell_of(node).map_or(0, |cell| self.ranges.index().in_cells[cell]);
        (copies as usize).div_ceil(self.layout.copies)
    }

    fn share_with_slack(self, node: ProcessId, percent: u64, with_dead: bool) -> u32 {
        let among = |percent| self.share_among(node, percent, with_dead);
        among(percent).max(among(100) + SLACK_COPIES)
    }

    fn share_among(self, node: ProcessId, percent: u64, with_dead: bool) -> u32 {
        let (copies, total_weight) = self.layout.pool(node, self.ranges_in_cell_of(node), with_dead);
        (copies * self.layout.weight(node) * percent / (100 * total_weight.max(1))) as u32
    }
}
