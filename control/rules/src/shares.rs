//! R6's caps: how many copies a node may hold, and how many ranges two nodes may have in common.
//!
//! Both ends of an open move count toward each. Otherwise moves that are ordered and later abandoned could
//! make room for others.

use countersign_types::order::Cause;
use countersign_types::{ProcessId, RulesVersion};

use crate::bounds::{CAP_PERCENT, PAIR_CAP_PERCENT, SLACK_COPIES};
use crate::map::range::Range;
use crate::moves::spread_over_racks;
use crate::{Map, Nodes};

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
        // A move that must happen may pass a cap if every node would.
        let fitting = |mut nodes: Nodes, may_pass: bool| {
            let has_room = |node| self.load(node).held < self.cap(node);
            let caps: [&dyn Fn(ProcessId) -> bool; 2] =
                [&has_room, &|node| self.has_room_in_pairs(node, healthy, remove)];
            for fits in caps {
                if !may_pass || nodes.iter().any(|&node| fits(node)) {
                    nodes.retain(|node| fits(*node));
                }
            }
            nodes
        };
        let is_due = cause != Cause::Balance;
        let (stalled_voters, stalled_learners): (Nodes, Nodes) =
            range.skipped().into_iter().partition(|&node| range.seat_of(node).is_some());
        if stalled_learners.is_empty() || self.layout.rules == RulesVersion::V1 {
            return fitting(spread, is_due);
        }
        // Skipping a destination gives no new choice while an old one is left, and never lifts a cap.
        let unshifted = self.layout.window(range.seed, &stalled_voters);
        let mut left = fitting(spread_over_racks(&self.layout, &unshifted, healthy, remove), is_due);
        left.retain(|node| spread.contains(node));
        if left.is_empty() && is_due { fitting(spread, false) } else { left }
    }

    /// Whether `node` may have one more range in common with each voter that stays.
    pub(crate) fn has_room_in_pairs(
        &self,
        node: ProcessId,
        healthy: &[ProcessId],
        remove: Option<ProcessId>,
    ) -> bool {
        let mut staying = healthy.iter().copied().filter(|&voter| Some(voter) != remove);
        staying.all(|voter| self.in_common(node, voter) < self.pair_cap(node, voter))
    }

    /// The most copies that a node may be given while another has room. Deaths do not raise it, since the node
    /// would keep what it gained when the dead return.
    pub fn cap(&self, node: ProcessId) -> u32 {
        self.share_with_slack(node, CAP_PERCENT, self.layout.total_weight + self.layout.dead_weight)
    }

    pub fn in_common(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.index.in_common(a, b)
    }

    /// A little above what chance gives: each of a node's copies has its fellows spread over the other racks.
    pub fn pair_cap(&self, a: ProcessId, b: ProcessId) -> u32 {
        let fellows = |node| u64::from(self.share(node, 100)) * (self.layout.copies as u64 - 1);
        let limit = |a, b| {
            let weight_elsewhere = self.layout.weight_elsewhere(a).max(self.layout.weight(b)).max(1);
            fellows(a) * self.layout.weight(b) * PAIR_CAP_PERCENT / (100 * weight_elsewhere)
        };
        limit(a, b).max(limit(b, a)) as u32 + SLACK_COPIES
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
