//! Disks that are old, empty or damaged. Caution about one must not make a later failure count as two.

use countersign_node::OpenError;
use countersign_types::command::Write;
use countersign_types::command::{Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::wire::health::HealthMessage::{HeartbeatAck, Pong};
use countersign_types::{Message, ProcessId, RangeId, Role, Span};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes};

/// The node comes back with its disk as it was before the key `a` was written.
fn roll_back(cluster: &mut Cluster, node: ProcessId) {
    let backup = cluster.back_up(node);
    cluster.write("a");
    cluster.run(1_000);
    cluster.lose_power(node);
    cluster.disk(node).restore(&backup);
    cluster.start(node);
}

#[test]
fn a_node_with_an_empty_disk_helps_no_voter_that_lacks_a_write() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [leader, emptied, behind] = cluster.voters();
    cluster.lose(move |sent| sent.touches(behind));
    cluster.write("a");
    cluster.run(1_000);
    cluster.crash(leader);
    cluster.lose_power(emptied);
    cluster.disk(emptied).wipe();
    cluster.start(emptied);
    cluster.heal();

    cluster.run(10_000);
    assert!(cluster.reported.contains(&Kind::DiskOld));
    assert!([emptied, behind].iter().all(|&node| !cluster.copy(node, FIRST).unwrap().leads));

    cluster.start(leader);
    cluster.settle();
    cluster.assert_holds("a");
}

#[test]
fn a_copy_that_has_recovered_from_an_old_disk_is_not_fenced_at_a_restart() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, restored, _] = cluster.voters();
    roll_back(&mut cluster, restored);
    cluster.settle();
    cluster.run(200);

    cluster.crash(lost);
    cluster.restart(restored);
    cluster.write("b");
    cluster.assert_holds("a");
    assert!(cluster.reported.contains(&Kind::DiskOld));
}

#[test]
fn nor_is_one_that_recovered_before_its_disk_was_found_old() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, restored, _] = cluster.voters();
    roll_back(&mut cluster, restored);
    // What others remember of its disk comes with their answers.
    cluster.lose(move |sent| {
        sent.to == restored && matches!(sent.message, Message::Health(Pong { .. } | HeartbeatAck { .. }))
    });
    cluster.run_until("it recovered", |cluster| cluster.copy(restored, FIRST).unwrap().ready);
    cluster.run(200);
    assert!(!cluster.reported.contains(&Kind::DiskOld));
    cluster.heal();
    cluster.run_until("the disk was found old", |cluster| cluster.reported.contains(&Kind::DiskOld));
    cluster.run(200);

    cluster.crash(lost);
    cluster.restart(restored);
    cluster.write("b");
    cluster.assert_holds("a");
}

#[test]
fn the_child_of_a_split_after_recovery_is_not_fenced() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, restored, _] = cluster.voters();
    roll_back(&mut cluster, restored);
    cluster.settle();
    cluster.split("m");
    cluster.run(100);

    cluster.crash(lost);
    cluster.restart(restored);
    cluster.write("z");
}

#[test]
fn nor_is_a_child_whose_split_the_node_missed() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, restored, _] = cluster.voters();
    roll_back(&mut cluster, restored);
    cluster.run(1_500);

    cluster.crash(restored);
    let child = cluster.split("m");
    cluster.outrun_the_logs("b");
    cluster.run_until("the map has the child", |cluster| cluster.map().version(child).is_some());
    cluster.crash(lost);
    cluster.start(restored);
    cluster.run(2 * DEAD_AFTER_MS);
    cluster.sign_for_single_sources(&[restored]);
    cluster.write("z");
}

#[test]
fn damage_to_one_range_fences_no_other_on_its_node() {
    let mut cluster = Cluster::new(3, 2);
    let [lost, damaged, _] = cluster.voters();
    cluster.write("a");
    cluster.write("z");
    cluster.disk(damaged).damage_span(Space::Data, Span { start: bytes("y"), end: None });
    cluster.crash(lost);
    cluster.restart(damaged);

    cluster.write("b");
    cluster.assert_holds("a");
    assert!(cluster.reported.contains(&Kind::DiskDamaged));
    assert!(!cluster.copy(damaged, RangeId(1)).unwrap().ready);
}

#[test]
fn damage_that_a_node_has_recovered_from_fences_nothing_at_its_next_start() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, damaged, _] = cluster.voters();
    cluster.write("a");
    cluster.disk(damaged).damage_span(Space::Meta, Span { start: bytes("~"), end: None });
    // Until a checkpoint, the next start would find the damage again.
    cluster.slow_checkpoints.insert(damaged);
    cluster.restart(damaged);
    cluster.run(2_000);
    assert!(!cluster.copy(damaged, FIRST).unwrap().ready);
    cluster.slow_checkpoints.clear();
    cluster.settle();
    cluster.run(1_000);

    cluster.crash(lost);
    cluster.restart(damaged);
    cluster.write("b");
    cluster.assert_holds("a");
}

#[test]
fn no_mark_leaves_before_the_end_of_a_disks_test_is_durable() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, _] = cluster.voters();
    let approvers = cluster.with_role(Role::Approver);
    // Its log grows past the mark under test, and then stands still as the approvers answer.
    cluster.lose(move |sent| sent.to == node && approvers.contains(&sent.from.id));
    cluster.restart(node);
    cluster.run(1_000);
    let synced = cluster.back_up(node);
    cluster.slow_logs.insert(node);
    cluster.heal();
    cluster.run(3 * HEARTBEAT_MS);
    cluster.crash(node);
    cluster.disk(node).restore(&synced);
    cluster.slow_logs.clear();
    cluster.start(node);

    cluster.run(2_000);
    assert!(!cluster.reported.contains(&Kind::DiskOld));
}

#[test]
fn a_crash_as_the_test_of_a_disk_ends_does_not_make_it_look_old() {
    // The test ends soon after a start, and each of these crashes loses the last 200 ms of the node's log.
    for crash_after_ms in (300..1_500).step_by(100) {
        let mut cluster = Cluster::new(3, 1);
        let [_, node, _] = cluster.voters();
        cluster.restart(node);
        cluster.run(crash_after_ms - 200);
        let synced = cluster.back_up(node);
        cluster.slow_logs.insert(node);
        cluster.run(200);
        cluster.crash(node);
        cluster.disk(node).restore(&synced);
        cluster.slow_logs.clear();
        cluster.start(node);

        cluster.run(2_000);
        assert!(!cluster.reported.contains(&Kind::DiskOld), "after {crash_after_ms} ms");
    }
}

#[test]
fn a_read_waits_for_its_row_and_holds_up_nothing_else() {
    let mut cluster = Cluster::new(3, 1);
    cluster.run(1_000);
    let [leader, ..] = cluster.voters();
    cluster.disk(leader).set_cold(true);
    cluster.slow_reads.insert(leader);

    cluster.submit(1, Op::Get { key: bytes("a") });
    cluster.deliver_all();
    cluster.submit(0, Op::Set { key: bytes("b"), value: bytes("b") });
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(0), Some(Ok(Reply::One(Value::Ok))));
    assert_eq!(cluster.poll_result(1), None);

    cluster.slow_reads.clear();
    assert_eq!(cluster.await_result(1), Ok(Reply::One(Value::Nil)));
}

#[test]
fn damage_that_a_replay_meets_ends_the_start_with_an_error_and_no_panic() {
    let mut cluster = Cluster::new(3, 1);
    let [_, damaged, _] = cluster.voters();
    cluster.write("a");
    cluster.submit(0, Write::Adjust { key: bytes("z"), delta: 1, floor: None, records: Vec::new() }.into());
    cluster.await_result(0).unwrap();
    cluster.write("b");
    cluster.crash(damaged);
    cluster.disk(damaged).damage_span(Space::Data, Span { start: bytes("y"), end: None });
    cluster.disk(damaged).set_cold(true);
    assert!(matches!(cluster.try_start(damaged), Err(OpenError::Disk(_))));
    cluster.restart(damaged);
    cluster.settle();
}

#[test]
fn a_write_is_not_answered_until_a_follower_has_it_on_its_disk() {
    let mut cluster = Cluster::new(3, 1);
    let [_, slow, away] = cluster.voters();
    cluster.write("a");
    cluster.lose(move |sent| sent.touches(away));
    // Otherwise the wait for the third voter would hold the answer back too.
    cluster.write("the two go on without it");
    cluster.slow_logs.insert(slow);
    cluster.submit(0, Op::Set { key: bytes("k"), value: bytes("k") });
    cluster.run(200);
    assert_eq!(cluster.poll_result(0), None);
    cluster.slow_logs.clear();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
}
