//! Losing whole racks, in clusters with and without room to repair.

use std::fs;
use std::time::{Duration, Instant};

use countersign_faults::Fault;
use countersign_testkit::{Reply, Spec, Status, spread_key};
use rand::RngExt;

use crate::{arguments, endure, start};

#[test]
fn a_killed_rack_is_repaired_through_certified_moves() {
    let mut rig = start(Spec { nodes: 8, racks: 4, ranges: 64, ..Spec::default() });
    let (rack, before) = (rig.cluster.rack("r1"), rig.cluster.status());
    let lost: u64 = rack.iter().map(|node| before.node(node).copies).sum();
    endure(&mut rig, Fault::Kill, &rack, |rig| {
        let repaired = rig.cluster.wait_until_repaired();
        assert!(lost > 0 && repaired.moves_done >= lost, "{lost} copies were lost: {repaired:?}");
        assert!(rig.cluster.audit().commands >= lost);
        rig.load.read_back();
    });
    rig.finish();
}

/// The ranges that both nodes held are down until the second returns, and must then repair themselves.
#[test]
fn a_second_failure_during_repair_loses_nothing() {
    let mut rig = start(Spec { arguments: arguments("--repair-bytes-per-s=20000"), ..Spec::default() });
    let (first, second) = (rig.cluster.rack("r1"), rig.cluster.rack("r2"));
    rig.inject(Fault::Kill, &first);
    rig.cluster.wait_for_status("repair has begun", |status| status.moves_open + status.moves_done > 0);
    rig.inject(Fault::Kill, &second);
    rig.outwait_death();
    rig.heal(Fault::Kill, &second);
    rig.cluster.wait_until_repaired();
    rig.write_everywhere();
    rig.heal(Fault::Kill, &first);
    rig.finish();
}

/// Copying is so slow that the drain fills every node's queue. Ranges that then lose a copy must overtake it,
/// those among them whose own move is waiting in the queue too.
#[test]
fn repair_goes_before_moves_that_were_ordered_earlier() {
    const RANGES: usize = 256;
    let slowly = arguments("--repair-bytes-per-s=30000");
    let mut rig = start(Spec { nodes: 10, racks: 5, ranges: RANGES, arguments: slowly, ..Spec::default() });
    let (mut client, value) =
        (rig.cluster.client(), Vec::from_iter((0..20_000).map(|_| rig.random.random())));
    for key in (0..RANGES).map(|range| spread_key(range, RANGES, "filler")) {
        assert_eq!(client.insist(&[b"SET", key.as_bytes(), &value]), Reply::ok());
    }
    let (drained, victim) = (rig.cluster.rack("r1"), &rig.cluster.rack("r2")[..1]);
    let undrained = |status: &Status| drained.iter().map(|node| status.node(node).copies).sum::<u64>();
    rig.cluster.enact(&format!("drain {}", drained.join(" ")));
    let before = rig.cluster.wait_for_status("copying has begun", |status| status.moves_done > 0);

    rig.inject(Fault::Kill, victim);
    let after = rig.cluster.wait_for_status("repair has ended", |status| status.node(&victim[0]).copies == 0);
    let (before, after) = (undrained(&before), undrained(&after));
    assert!(after > before / 4, "{after} of {before} copies were left to drain when the last repair ended");
    rig.heal(Fault::Kill, victim);
    rig.cluster.enact("limits --repair-bytes-per-s=200000000");
    rig.cluster.enact(&format!("undrain {}", drained.join(" ")));
    rig.finish();
}

/// What the node and its peers had sent arrives only after its copies have been replaced.
#[test]
fn ranges_leave_a_node_and_return_to_it_among_late_messages() {
    let mut rig = start(Spec { arguments: arguments("--delete-after=1s"), ..Spec::default() });
    let node = rig.busiest_leader();
    for fault in [Fault::Isolate, Fault::Pause] {
        endure(&mut rig, fault, &node, |rig| {
            rig.cluster
                .wait_for_status("its copies are replaced", |status| status.node(&node[0]).copies == 0);
        });
        rig.cluster.wait_for_status("copies return", |status| status.node(&node[0]).copies > 0);
    }
    rig.finish();
}

#[test]
fn three_nodes_heal_with_nowhere_to_move_a_copy() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    let node = rig.busiest_leader();
    endure(&mut rig, Fault::Kill, &node, |rig| {
        let status =
            rig.cluster.wait_for_status("it is dead", |status| status.node(&node[0]).state == "dead");
        assert_eq!((status.under_replicated, status.min_voters), (status.ranges, 3));
    });
    for fault in [Fault::EmptyDisk, Fault::OldDisk, Fault::Strand] {
        let node = rig.busiest_leader();
        endure(&mut rig, fault, &node, |_| ());
    }
    rig.finish();
}

#[test]
fn three_racks_repair_a_node_and_then_a_rack() {
    let mut rig = start(Spec { nodes: 6, racks: 3, ..Spec::default() });
    for victims in [rig.busiest_leader(), rig.cluster.rack("r2")] {
        endure(&mut rig, Fault::Kill, &victims, |rig| drop(rig.cluster.wait_until_repaired()));
    }
    rig.finish();
}

/// With as many racks as copies, a copy can move only within its rack, which then holds both ends of the move.
#[test]
fn a_rack_that_dies_amid_moves_within_it_costs_no_range_its_majority() {
    let mut rig = start(Spec { nodes: 6, racks: 3, ranges: 900, ..Spec::default() });
    let rack = rig.cluster.rack("r1");
    let log = rig.cluster.member(&rack[0]).log.clone();
    let times_among_four_voters = || {
        let has_four =
            |rest: &&str| rest.split('"').next().is_some_and(|voters| voters.split(',').count() == 4);
        fs::read_to_string(&log).unwrap().split(r#""voters":""#).filter(has_four).count()
    };
    for _ in 0..2 {
        rig.inject(Fault::Kill, &rack[..1]);
        rig.cluster.wait_for_status("its copies have left", |status| status.node(&rack[0]).copies == 0);
        let (before, started) = (times_among_four_voters(), Instant::now());
        rig.heal(Fault::Kill, &rack[..1]);
        // That stage lasts for milliseconds, so there is no pause between looks.
        while times_among_four_voters() < before + 20 {
            assert!(started.elapsed() < Duration::from_secs(120), "no copies return");
        }
        endure(&mut rig, Fault::Kill, &rack, |_| ());
    }
    rig.finish();
}

#[test]
fn five_copies_survive_two_racks_at_once() {
    let mut rig = start(Spec { nodes: 7, racks: 7, arguments: arguments("--copies=5"), ..Spec::default() });
    let victims = [rig.cluster.rack("r1"), rig.cluster.rack("r2")].concat();
    endure(&mut rig, Fault::Kill, &victims, |rig| {
        assert_eq!(rig.cluster.wait_until_repaired().min_voters, 5)
    });
    for fault in [Fault::Strand, Fault::OldDisk] {
        let leader = rig.busiest_leader();
        endure(&mut rig, fault, &leader, |_| ());
    }
    rig.finish();
}
