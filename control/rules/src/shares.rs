//! R6's caps: how many copies a node may hold, and how many ranges two nodes may have in common.
//!
//! Both ends of an open move count toward each. Otherwise moves that are ordered and later abandoned could
//! make room for others.

use countersign_types::ProcessId;
use countersign_types::order::Cause;

use crate::bounds::{CAP_PERCENT, PAIR_CAP_PERCENT, SLACK_COPIES};
use crate::{Map, Nodes};

/// Those of `nodes` that fit. A move that must happen may use any of them if none does.
fn fitting(nodes: Nodes, cause: Cause, fits: impl Fn(ProcessId) -> bool) -> Nodes {
    let fitting: Nodes = nodes.iter().copied().filter(|&node| fits(node)).collect();
    if fitting.is_empty() && cause != Cause::Balance { nodes } else { fitting }
}

impl Map {
    pub(crate) fn within_cap(&self, nodes: Nodes, cause: Cause) -> Nodes {
        fitting(nodes, cause, |node| self.load(node).held < self.cap(node))
    }

    /// Those of `nodes` that may have one more range in common with each voter that stays.
    pub(crate) fn within_pair_cap(
        &self,
        nodes: Nodes,
        cause: Cause,
        healthy: &[ProcessId],
        remove: Option<ProcessId>,
    ) -> Nodes {
        let staying = || healthy.iter().copied().filter(|&voter| Some(voter) != remove);
        fitting(nodes, cause, |node| {
            staying().all(|voter| self.in_common(node, voter) < self.pair_cap(node, voter))
        })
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
