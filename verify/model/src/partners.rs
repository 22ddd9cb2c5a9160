//! What cells trade for giving each node fewer partners.

use countersign_coordinator::{Outlook, Planner};
use countersign_testbed::Testbed;
use countersign_types::{ProcessId, Role};
use rayon::prelude::*;

use crate::Size;
use crate::exposure::{Owned, Pick};

const RANGE_MB: f64 = 222.0;
const REPAIR_MB_PER_S: f64 = 200.0;
/// The numbers of nodes that the attacker takes over.
const OWNED: [usize; 3] = [2, 9, 45];
const RANDOM_SETS: u64 = 1_000;

pub fn run(size: Size) {
    println!(
        "| Nodes in a cell | Partners | Most copies into one node after a node's loss | After a rack's loss | \
         Majorities on {OWNED:?} random nodes: mean (p99) | On chosen nodes |\n|---|---|---|---|---|---|"
    );
    for cell_size in [0, 90, 60, 30, 15] {
        let log = Size { cell_size: Some(cell_size), ..size }.testbed();
        let (map, all) = (&log.map, log.with_role(Role::Node));
        let partners = all[1..].iter().filter(|&&other| map.shares().in_common(all[0], other) > 0).count();
        let rack: Vec<ProcessId> = all.iter().copied().step_by(size.racks).collect();
        let voters = Vec::from_iter(map.ranges().map(|range| map.voters(range)));
        let majorities = |pick, count: usize, seed| {
            let owned = Owned::pick(map, pick, count.min(size.nodes), seed);
            voters
                .iter()
                .filter(|seats| seats.iter().filter(|seat| owned.has(seat.node)).count() >= 2)
                .count()
        };
        let at_random = |count| {
            let sets = (0..RANDOM_SETS).into_par_iter().map(|seed| majorities(Pick::Random, count, seed));
            let mut sets: Vec<usize> = sets.collect();
            sets.sort_unstable();
            format!("{} ({})", sets.iter().sum::<usize>() / sets.len(), sets[sets.len() * 99 / 100])
        };
        println!(
            "| {} | {partners} | {} | {} | {} | {} |",
            size.nodes / map.charter().cells().len().max(1),
            repair(log.clone(), &all[..1]),
            repair(log.clone(), &rack),
            OWNED.map(at_random).join(", "),
            OWNED.map(|count| majorities(Pick::Chosen, count, 0).to_string()).join(", "),
        );
    }
}

/// The busiest receiver's copies, and the time that they would take.
fn repair(mut log: Testbed, lost: &[ProcessId]) -> String {
    log.kill(lost);
    let mut planner = Planner::default();
    while !planner.backlog.refresh(&log.map) {}
    while planner.backlog.due().len() > 0 {
        let commands = planner.plan(log.map.dry_run(), &Outlook::default());
        planner.backlog.note(&log.propose(commands).touched);
        while !planner.backlog.refresh(&log.map) {}
    }
    let incoming = log.with_role(Role::Node).into_iter().map(|node| log.map.load(node));
    let most = incoming.map(|load| load.held - load.voting).max().unwrap_or(0);
    format!("{most} ({:.0} s)", f64::from(most) * RANGE_MB / REPAIR_MB_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_nodes_copies_are_shared_among_the_rest_of_its_cell() {
        let most = repair(Testbed::new(11, 11, 110), &[ProcessId(0)]);
        assert!(["3 (3 s)", "4 (4 s)", "5 (6 s)"].contains(&&*most), "{most}");
    }
}
