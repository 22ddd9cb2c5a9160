//! Explains the ranges that are down although a majority of their nodes is up.

use std::collections::BTreeSet;

use countersign_rules::Map;
use countersign_types::{ProcessId, RangeId};

/// The nodes named in one sentence.
const NAMES_MAX: usize = 8;

/// Of the ranges `without_majority`, those in which a copy on a node that `is_heard` is not ready, and another
/// voter's node is not heard. The map shows no obstacle there, since only the node knows that it is waiting.
pub fn explain(
    map: &Map,
    without_majority: impl Iterator<Item = RangeId>,
    is_heard: impl Fn(ProcessId) -> bool,
    is_ready: impl Fn(ProcessId, RangeId) -> bool,
) -> Option<String> {
    let (mut count, mut waiting, mut awaited) = (0, BTreeSet::new(), BTreeSet::new());
    for range in without_majority {
        let nodes = map.voters(range).into_iter().map(|seat| seat.node);
        let (unready, silent): (Vec<_>, Vec<_>) =
            nodes.filter(|&node| !is_ready(node, range)).partition(|&node| is_heard(node));
        if !unready.is_empty() && !silent.is_empty() {
            count += 1;
            waiting.extend(unready);
            awaited.extend(silent);
        }
    }
    let names = |nodes: &BTreeSet<ProcessId>| {
        let names: Vec<_> = nodes.iter().take(NAMES_MAX).map(|&node| map.charter().name(node)).collect();
        names.join(", ") + if nodes.len() > NAMES_MAX { " and others" } else { "" }
    };
    let can_return = awaited.iter().any(|&node| map.charter().role(node).is_some());
    let (ranges, waiting, awaited) =
        (if count == 1 { "range" } else { "ranges" }, names(&waiting), names(&awaited));
    let best =
        if can_return { format!("bring {awaited} back, or if that is impossible ") } else { String::new() };
    (count > 0).then(|| {
        format!(
            "{count} {ranges} cannot serve while copies on {waiting} recover without {awaited}; {best}sign `draft vouch` \
             where `status` offers that. As a last resort, stop the node with the waiting copy too, and once it is dead \
             name both in `draft rebuild`"
        )
    })
}
