//! R6's caps: how many copies a node may hold, and how many ranges two nodes may have in common.
//!
//! Both ends of an open move count toward each. Otherwise moves that are ordered and later abandoned could
//! make room for others.

use countersign_types::order::Cause;
use countersign_types::{ProcessId, RulesVersion};

use crate::bounds::{CAP_PERCENT, PAIR_CAP_PERCENT, PAIR_TARGET_PERCENT, SLACK_COPIES};
use crate::map::range::Range;
use crate::moves::spread_over_racks;
use crate::{Map, Nodes};

/// Those of `nodes` with no excess. If the move must happen, those with the least.
fn least(mut nodes: Nodes, may_pass: bool, excess: impl Fn(ProcessId) -> u32) -> Nodes {
    let allowed = nodes.iter().map(|&node| excess(node)).min().filter(|_| may_pass).unwrap_or(0);
    nodes.retain(|node| excess(*node) <= allowed);
    nodes
}

pub(crate) fn staying(healthy: &[ProcessId], remove: Option<ProcessId>) -> Nodes {
    healthy.iter().copied().filter(|&voter| Some(voter) != remove).collect()
}

impl Map {
    /// Those of `spread`, the nodes that R5 allows, that R6 allows too.
    pub(crate) fn within_caps(
        &self,
        range: &Range,
        spread: Nodes,
        healthy: &[ProcessId],
        remove: Option<ProcessId>,
        cause: Cause,
    ) -> Nodes {
        let (is_due, staying) = (cause != Cause::Balance, staying(healthy, remove));
        let capped = |nodes, may_pass| {
            let nodes = least(nodes, may_pass, |node| u32::from(self.load(node).held >= self.cap(node)));
            least(nodes, may_pass, |node| self.over(Self::pair_cap, node, &staying).min(1))
        };
        if self.layout.rules == RulesVersion::V1 {
            return capped(spread, is_due);
        }
        let (stalled_voters, stalled_learners): (Nodes, Nodes) =
            range.skipped().into_iter().partition(|&node| range.seat_of(node).is_some());
        let choices = if stalled_learners.is_empty() {
            capped(spread, is_due)
        } else {
            // Skipping a destination gives no new choice while an old one is left, and never lifts a cap.
            let unshifted = self.layout.window(range.seed, &stalled_voters);
            let mut left = capped(spread_over_racks(&self.layout, &unshifted, healthy, remove), is_due);
            left.retain(|node| spread.contains(node));
            if left.is_empty() && is_due { capped(spread, false) } else { left }
        };
        least(choices, is_due, |node| self.over(Self::pair_target, node, &staying))
    }

    /// By how much one more copy on `node` would pass a limit on the ranges that it shares with one of `others`.
    pub(crate) fn over(
        &self,
        limit: fn(&Self, ProcessId, ProcessId) -> u32,
        node: ProcessId,
        others: &[ProcessId],
    ) -> u32 {
        let excess =
            |&other: &ProcessId| (self.in_common(node, other) + 1).saturating_sub(limit(self, node, other));
        others.iter().map(excess).max().unwrap_or(0)
    }

    /// The most copies that a node may be given while another has room. Deaths do not raise it, since the node
    /// would keep what it gained when the dead return.
    pub fn cap(&self, node: ProcessId) -> u32 {
        self.share_with_slack(node, CAP_PERCENT, self.layout.total_weight + self.layout.dead_weight)
    }

    pub fn in_common(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.index.in_common(a, b)
    }

    pub fn pair_cap(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.pair_share(a, b, PAIR_CAP_PERCENT) + SLACK_COPIES
    }

    /// Balance stays within this, and any other move as near to it as it can.
    pub fn pair_target(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.pair_share(a, b, PAIR_TARGET_PERCENT) + 1
    }

    /// A percentage of what chance gives: each of a node's copies has its fellows spread over the other racks.
    fn pair_share(&self, a: ProcessId, b: ProcessId, percent: u64) -> u32 {
        let fellows = |node| u64::from(self.share(node, 100)) * (self.layout.copies as u64 - 1);
        let limit = |a, b| {
            let weight_elsewhere = self.layout.weight_elsewhere(a).max(self.layout.weight(b)).max(1);
            fellows(a) * self.layout.weight(b) * percent / (100 * weight_elsewhere)
        };
        limit(a, b).max(limit(b, a)) as u32
    }

    /// A percentage of the node's fair share of copies, rounded down. Only active nodes have a share.
    pub fn share(&self, node: ProcessId, percent: u64) -> u32 {
        self.share_among(node, percent, self.layout.total_weight)
    }

    pub(crate) fn share_with_slack(&self, node: ProcessId, percent: u64, total_weight: u64) -> u32 {
        self.share_among(node, percent, total_weight)
            .max(self.share_among(node, 100, total_weight) + SLACK_COPIES)
    }

    fn share_among(&self, node: ProcessId, percent: u64, total_weight: u64) -> u32 {
        let copies = (self.range_count() * self.layout.copies) as u64;
        (copies * self.layout.weight(node) * percent / (100 * total_weight.max(1))) as u32
    }
}
