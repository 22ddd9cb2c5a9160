//! What it would trade to limit each node's partners.
//!
//! The simplest limit divides the cluster into cells, and keeps each range within one. A cell is then a small
//! cluster, so the real rules and planner can be run on it unchanged.

use std::collections::BTreeSet;

use countersign_coordinator::{Outlook, Planner};
use countersign_testbed::Testbed;
use countersign_types::{ProcessId, Role};

use crate::Size;
use crate::exposure::{Exposure, Owned};

const RANGE_MB: f64 = 222.0;
const REPAIR_MB_PER_S: f64 = 150.0;
/// The number of nodes that the attacker takes over.
const OWNED: usize = 9;

pub fn run(size: Size) {
    println!(
        "| Nodes in a cell | Partners | Most copies into one node after a node's loss | After a rack's loss | \
         Ranges that two nodes share: mean / most | Majorities open to {OWNED} nodes in one cell | \
         Two nodes hold a majority | Three hold a whole range |\n|---|---|---|---|---|---|---|---|"
    );
    let sets_of_three = (size.nodes * (size.nodes - 1) * (size.nodes - 2) / 6) as f64;
    let per_rack = size.nodes / size.racks;
    let wide =
        (1..=per_rack).rev().filter(|&n| per_rack.is_multiple_of(n)).map(|n| (n * size.racks, size.racks));
    let narrow = (OWNED + 1..size.racks).rev().filter(|&n| size.racks.is_multiple_of(n)).map(|n| (n, n));
    for (nodes, racks) in wide.chain(narrow) {
        let cell = Size { nodes, racks, ranges: size.ranges * nodes / size.nodes, ..size }.testbed();
        let all = cell.with_role(Role::Node);
        let shared: Vec<u32> = all[1..]
            .iter()
            .map(|&other| cell.map.shares().in_common(all[0], other))
            .filter(|&n| n > 0)
            .collect();
        let voters = |range| Vec::from_iter(cell.map.voters(range).iter().map(|seat| seat.node));
        let sets_of_voters: BTreeSet<_> = cell.map.ranges().map(voters).collect();
        let rack: Vec<ProcessId> = all.iter().copied().step_by(racks).collect();
        println!(
            "| {nodes} | {} | {} | {} | {:.0} / {} | {:.0} | {:.1}% | {:.2}% |",
            shared.len(),
            repair(cell.clone(), &all[..1]),
            repair(cell.clone(), &rack),
            f64::from(shared.iter().sum::<u32>()) / shared.len() as f64,
            shared.iter().max().unwrap_or(&0),
            Exposure::within_windows(&cell.map, &Owned::first(OWNED as u16)).majorities(),
            100.0 * shared.len() as f64 / (size.nodes - 1) as f64,
            100.0 * (sets_of_voters.len() * size.nodes / nodes) as f64 / sets_of_three,
        );
    }
}

/// The busiest receiver's copies, and the time that they would take.
fn repair(mut cell: Testbed, lost: &[ProcessId]) -> String {
    cell.kill(lost);
    let mut planner = Planner::default();
    while !planner.backlog.refresh(&cell.map) {}
    while planner.backlog.due().len() > 0 {
        let commands = planner.plan(cell.map.dry_run(), &Outlook::default());
        planner.backlog.note(&cell.propose(commands).touched);
        while !planner.backlog.refresh(&cell.map) {}
    }
    let incoming = cell.with_role(Role::Node).into_iter().map(|node| cell.map.load(node));
    let most = incoming.map(|load| load.held - load.voting).max().unwrap_or(0);
    format!("{most} ({:.0} s)", f64::from(most) * RANGE_MB / REPAIR_MB_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_nodes_copies_are_shared_among_the_rest_of_its_cell() {
        let most = repair(Testbed::new(11, 11, 110), &[ProcessId(0)]);
        assert!(["3 (4 s)", "4 (6 s)", "5 (7 s)"].contains(&&*most), "{most}");
    }
}
