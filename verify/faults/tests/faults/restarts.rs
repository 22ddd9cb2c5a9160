//! Restarts of one process, of all, and of a cluster with many ranges.

use std::thread;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig, damage};
use countersign_testkit::{Cluster, Load, LoadSpec, Reply, Spec, spread_key};

use crate::{endure, start};

#[test]
fn every_process_is_killed_at_once() {
    let mut rig = start(Spec::default());
    let everyone = rig.cluster.names(|_| true);
    for _ in 0..3 {
        rig.inject(Fault::Kill, &everyone);
        rig.heal(Fault::Kill, &everyone);
        rig.write_everywhere();
        rig.load.wait_for_writes(500);
    }
    let alerts = rig.cluster.alerts();
    assert!(
        !alerts.iter().any(|alert| alert.kind.starts_with("disk") || alert.kind.starts_with("copy")),
        "{alerts:#?}"
    );
    rig.finish();
}

/// While a sync is slow, later writes wait in the process's memory, and die with it.
#[test]
fn every_node_is_killed_with_writes_waiting_for_its_disk() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    let nodes = rig.cluster.with_role("node");
    for _ in 0..3 {
        rig.inject(Fault::SlowDisk, &nodes);
        rig.load.wait_for_writes(200);
        rig.inject(Fault::Kill, &nodes);
        rig.heal(Fault::Kill, &nodes);
        rig.load.read_back();
    }
    rig.finish();
}

/// The first router must ask the next leader about writes that the last one has already applied.
#[test]
fn a_leader_dies_with_its_replies_undelivered() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    let (routers, ranges) = (rig.cluster.with_role("router"), rig.cluster.spec().ranges);
    for node in rig.cluster.with_role("node").chunks(1) {
        let keys: Vec<_> = (0..ranges).map(|range| spread_key(range, ranges, &node[0])).collect();
        let [mut sender, mut watcher] = [0, 1].map(|router| rig.cluster.routers().connect(router));
        keys.iter().for_each(|key| sender.queue(&["INCR", key]));
        rig.cut(node, &routers[..1]);
        let replies =
            thread::spawn(move || (0..ranges).map(|_| sender.receive().unwrap()).collect::<Vec<_>>());
        for key in &keys {
            // A router that has given up on the node sends it nothing more, and says so.
            while watcher.insist(&["GET", key]) == Reply::Nil && !replies.is_finished() {}
        }
        rig.inject(Fault::Kill, node);
        let replies = replies.join().unwrap();
        assert!(
            replies.iter().all(|reply| *reply == Reply::Integer(1) || reply.is_unavailable()),
            "{replies:?}"
        );
        rig.heal(Fault::Isolate, node);
        rig.heal(Fault::Kill, node);
        rig.wait_until_healthy();
    }
    rig.finish();
}

/// No leader is left to vouch for the writes that the old disk lacks, and its node cannot tell.
#[test]
fn an_old_disk_takes_part_in_a_restart_of_everything() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    let [old, behind] = ["r1", "r2"].map(|rack| rig.cluster.rack(rack));
    let (data, backup) = (rig.cluster.member(&old[0]).data_dir.clone(), rig.cluster.scratch().join("backup"));
    endure(&mut rig, Fault::Pause, &old, |_| damage::copy(&data, &backup));
    // From here on, only the first and the third node get the writes.
    rig.inject(Fault::Kill, &behind);
    rig.write_everywhere();
    rig.load.wait_for_writes(1000);
    let rest = rig.cluster.names(|member| member.name != behind[0]);
    rig.inject(Fault::Kill, &rest);
    rig.cluster.lose_power(&old);
    damage::copy(&backup, &data);
    // The two that lack those writes are a majority, and have time to act as one.
    let witness = rig.cluster.rack("r3");
    rig.restart(&rig.cluster.names(|member| member.name != witness[0]));
    rig.outwait_death();
    rig.restart(&witness);
    rig.finish();
}

#[test]
fn every_process_is_restarted_in_turn() {
    let mut rig = start(Spec { nodes: 3, racks: 3, ..Spec::default() });
    for name in rig.cluster.names(|_| true).chunks(1) {
        rig.inject(Fault::Terminate, name);
        rig.heal(Fault::Terminate, name);
        rig.wait_until_healthy();
    }
    rig.finish();
}

#[test]
fn thousands_of_idle_ranges_fail_over_and_restart() {
    let spec = Spec { ranges: 4000, ..Spec::default() };
    let mut rig = Rig::start(spec, LoadSpec { keys: 4, ..LoadSpec::default() }, 1);
    let leader = rig.busiest_leader();
    endure(&mut rig, Fault::Pause, &leader, |_| ());
    let nodes = rig.cluster.with_role("node");
    rig.inject(Fault::Kill, &nodes);
    rig.heal(Fault::Kill, &nodes);
    rig.finish();
}

#[test]
fn dev_stops_everything_and_resumes_with_the_data_whole() {
    let mut cluster = Cluster::start(Spec::default());
    let load = Load::start(&cluster, LoadSpec::default());
    load.wait_for_writes(1000);
    cluster.stop_dev();
    assert_eq!(cluster.names(|member| cluster.is_running(&member.name)), [""; 0]);
    cluster.start_dev();
    load.wait_for_writes(1000);
    load.finish();
    cluster.assert_clean();
}

/// Two of three copies have failed, so the ranges must wait. The map alone does not show that.
#[test]
fn status_says_why_both_halves_of_a_split_that_an_old_disk_missed_are_down() {
    let (dead_after, arguments) = (Duration::from_secs(10), crate::arguments("--range-bytes=1MiB"));
    let mut cluster =
        Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, dead_after, arguments, ..Spec::default() });
    let (data, backup) = (cluster.member("n1").data_dir.clone(), cluster.scratch().join("backup"));
    cluster.pause(&["n1"]);
    damage::copy(&data, &backup);
    cluster.resume(&["n1"]);
    let mut client = cluster.client();
    let mut write = |number| {
        assert_eq!(client.insist(&["SET", &format!("k{number:03}"), &"v".repeat(10_000)]), Reply::ok())
    };
    (0..30).for_each(&mut write);
    // Heartbeats tell approvers how far the disk has come.
    thread::sleep(Duration::from_secs(2));
    cluster.kill(&["n1"]);
    damage::copy(&backup, &data);
    (30..130).for_each(&mut write);
    cluster.wait_for_status("the range splits", |status| status.ranges == 2);
    cluster.kill(&["n2"]);
    cluster.restart(&["n1"]);

    cluster.wait_for_status("n2 is dead", |status| status.node("n2").state == "dead");
    let reason = "2 ranges cannot serve while copies on n1 recover without n2";
    cluster.wait_for_status(reason, |status| status.blocked.iter().any(|line| line.starts_with(reason)));
    cluster.restart(&["n2"]);
    cluster.wait_until_repaired();
    for key in ["k000", "k129"] {
        assert_eq!(cluster.client().insist(&["GET", key]), Reply::bulk("v".repeat(10_000)));
    }
    cluster.assert_clean();
}

#[test]
fn a_whole_cluster_restarts_cleanly_beside_a_node_that_is_down() {
    let mut rig = start(Spec { nodes: 3, racks: 3, dead_after: Duration::from_secs(600), ..Spec::default() });
    let [down, first, second] = ["r1", "r2", "r3"].map(|rack| rig.cluster.rack(rack));
    let others = [first, second, rig.cluster.with_role("approver")].concat();
    rig.inject(Fault::Kill, &down);
    rig.write_everywhere();
    rig.inject(Fault::Terminate, &others);
    let started = Instant::now();
    rig.heal(Fault::Terminate, &others);
    rig.write_everywhere();
    rig.note(format_args!("every range took a write {:?} after the start", started.elapsed()));
    rig.load.wait_for_writes(200);
    rig.heal(Fault::Kill, &down);
    rig.finish();
}

/// The other voter is never lost within the test's patience, so only the stop can end the wait.
#[test]
fn nodes_restart_cleanly_beside_one_that_is_down_but_not_on_the_disk_of_an_earlier_stop() {
    let mut rig = start(Spec { nodes: 3, racks: 3, dead_after: Duration::from_secs(600), ..Spec::default() });
    let [down, first, second] = ["r1", "r2", "r3"].map(|rack| rig.cluster.rack(rack));
    let (data, backup) =
        (rig.cluster.member(&first[0]).data_dir.clone(), rig.cluster.scratch().join("backup"));
    rig.inject(Fault::Kill, &down);
    for node in [&first, &second, &first, &second] {
        rig.inject(Fault::Terminate, node);
        if *node == first {
            damage::copy(&data, &backup);
        }
        let started = Instant::now();
        rig.heal(Fault::Terminate, node);
        rig.write_everywhere();
        rig.note(format_args!("every range took a write {:?} after the start", started.elapsed()));
        rig.load.wait_for_writes(200);
    }

    rig.inject(Fault::Terminate, &first);
    damage::copy(&backup, &data);
    rig.heal(Fault::Terminate, &first);
    thread::sleep(Duration::from_secs(3));
    assert!(rig.cluster.client().call(&["SET", "probe", "probe"]).unwrap().is_unavailable());
    rig.heal(Fault::Kill, &down);
    rig.finish();
}
