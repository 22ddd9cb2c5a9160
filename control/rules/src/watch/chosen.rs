//! What an attacker reaches who may choose its nodes.

use std::collections::BTreeMap;

use countersign_types::ProcessId;

use crate::Nodes;

/// So many nodes, and the ranges in which they are a majority, given each range's voters. It is a greedy search: a node of the
/// pair that shares most, and then each time the node that comes nearest to most majorities.
pub fn chosen_nodes(ranges: &[Nodes], count: usize) -> (Vec<ProcessId>, usize) {
    let mut shared = BTreeMap::<[ProcessId; 2], u32>::new();
    for voters in ranges {
        let pairs = voters.iter().flat_map(|&a| voters.iter().filter(move |&&b| a < b).map(move |&b| [a, b]));
        pairs.for_each(|pair| *shared.entry(pair).or_default() += 1);
    }
    let mut chosen = Vec::from_iter(shared.into_iter().max_by_key(|it| it.1).map(|([_, node], _)| node));
    let lacking = |chosen: &[ProcessId], voters: &Nodes| {
        (voters.len() / 2 + 1).saturating_sub(voters.iter().filter(|node| chosen.contains(node)).count())
    };
    while chosen.len() < count {
        let mut gains = BTreeMap::<ProcessId, [u32; 2]>::new();
        for voters in ranges {
            let lacking @ (1 | 2) = lacking(&chosen, voters) else { continue };
            let free = voters.iter().filter(|node| !chosen.contains(node));
            free.for_each(|&node| gains.entry(node).or_default()[lacking - 1] += 1);
        }
        let Some((node, _)) = gains.into_iter().max_by_key(|it| it.1) else { break };
        chosen.push(node);
    }
    let majorities = ranges.iter().filter(|voters| lacking(&chosen, voters) == 0).count();
    (chosen, majorities)
}
