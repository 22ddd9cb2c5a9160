//! What nodes report of unfinished restores and open snapshots.

use countersign_types::status::{NodeState, NodeStatus};

use crate::inspect::Overview;

impl Overview {
    fn heard(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|node| matches!(node.state, NodeState::Live | NodeState::Draining))
    }

    /// The ranges in which a restore has closed some keys.
    pub fn restoring(&self) -> u64 {
        self.heard().map(|node| u64::from(node.stats.restoring)).sum()
    }

    /// Each line that `status` shows, with its label.
    pub fn backup_lines(&self) -> Vec<(&'static str, String)> {
        let ranges = self.restoring();
        let restore =
            (ranges > 0).then(|| format!("unfinished in {ranges} ranges, whose keys clients are refused"));
        restore.map(|text| ("RESTORE", text)).into_iter().collect()
    }
}
