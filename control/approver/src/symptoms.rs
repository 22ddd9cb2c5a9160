//! Which running nodes are at fault: those that others cannot reach, and those that are slow.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::ProcessId;
use countersign_types::wire::health::NodeStats;

use crate::limits::{SLOW_FACTOR, SLOW_PAUSED_PERCENT, SLOW_SYNC_MS};

/// Tells whether a node is slow among `all`.
pub fn slowness<'a>(all: impl Iterator<Item = &'a NodeStats> + Clone) -> impl Fn(&NodeStats) -> bool {
    let limit = |figure: fn(&NodeStats) -> u64, least: u64| {
        let mut figures: Vec<_> = all.clone().map(figure).collect();
        figures.sort_unstable();
        let median = figures.get(figures.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        least.max(median.saturating_mul(SLOW_FACTOR))
    };
    let sync_ms = limit(|stats| stats.sync_ms, SLOW_SYNC_MS);
    let paused_percent = limit(|stats| stats.paused_percent.into(), SLOW_PAUSED_PERCENT);
    move |stats| stats.sync_ms >= sync_ms || u64::from(stats.paused_percent) >= paused_percent
}

/// Given the pairs of nodes that say they are cut off, returns the nodes to blame and whom they are cut off from.
///
/// A cut is laid on the end that has more of them, and on both if they have as many. So one isolated node is named
/// and not all its peers, and a node that lies about many names itself.
pub fn blame_cuts(
    cuts: impl Iterator<Item = (ProcessId, ProcessId)>,
) -> BTreeMap<ProcessId, BTreeSet<ProcessId>> {
    let mut ends = BTreeMap::<_, BTreeSet<_>>::new();
    for (one, other) in cuts.filter(|(one, other)| one != other) {
        ends.entry(one).or_default().insert(other);
        ends.entry(other).or_default().insert(one);
    }
    let blamed = |(&node, others): (&ProcessId, &BTreeSet<ProcessId>)| {
        (node, others.iter().copied().filter(|other| ends[other].len() <= others.len()).collect())
    };
    ends.iter().map(blamed).collect()
}

#[cfg(test)]
mod tests {
    use countersign_types::Millis;

    use super::*;

    fn blamed(cuts: &[(u16, u16)]) -> Vec<u16> {
        let blame = blame_cuts(cuts.iter().map(|&(one, other)| (ProcessId(one), ProcessId(other))));
        blame.into_iter().filter(|(_, from)| !from.is_empty()).map(|(node, _)| node.0).collect()
    }

    #[test]
    fn a_cut_is_laid_on_the_more_isolated_end_whichever_end_reports_it() {
        assert_eq!(blamed(&[(1, 0), (2, 0), (0, 3)]), [0]);
        assert_eq!(blamed(&[(1, 2)]), [1, 2]);
    }

    #[test]
    fn a_node_is_slow_only_beside_quicker_ones() {
        let slow = |figures: [(Millis, u8); 3]| {
            let all = figures.map(|(sync_ms, paused_percent)| NodeStats {
                sync_ms,
                paused_percent,
                ..NodeStats::default()
            });
            all.each_ref().map(slowness(all.iter()))
        };
        assert_eq!(slow([(1, 0), (1_000, 0), (2, 33)]), [false, true, true]);
        assert_eq!(slow([(1, 0), (50, 9), (1, 0)]), [false; 3]);
        assert_eq!(slow([(1, 0), (1, 10), (1, 0)]), [false, true, false]);
        assert_eq!(slow([(200, 30), (300, 40), (400, 50)]), [false; 3]);
    }
}
