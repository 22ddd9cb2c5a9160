//! Lost writes and wrong answers.

use countersign_router::Failure;
use countersign_types::command::{Command, Fault, Op, Reply, Value, Write};
use countersign_types::disk::{RunPage, Space, Store};
use countersign_types::{ProcessId, Role};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes, found};
use crate::moves::has_entries;
use crate::rebuilds::rebuild;

fn read(cluster: &mut Cluster, key: &str) -> Result<Reply, Failure> {
    cluster.submit(0, Op::Get { key: bytes(key) });
    cluster.await_result(0)
}

/// The range may refuse to answer.
#[track_caller]
fn assert_not_lost(cluster: &mut Cluster, key: &str) {
    cluster.run(3 * DEAD_AFTER_MS);
    assert_ne!(read(cluster, key), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

fn alter(cluster: &Cluster, node: ProcessId) {
    cluster.disk(node).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
}

#[test]
#[should_panic(expected = "a client got a value that no one wrote")]
fn known_issue_two_nodes_cannot_alter_a_range_that_they_share() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    cluster.run(3_000);
    cluster.voters()[..2].iter().for_each(|&node| alter(&cluster, node));
    cluster.run(3 * DEAD_AFTER_MS);
    assert_ne!(read(&mut cluster, "k"), found("altered"), "a client got a value that no one wrote");
}

/// The leader and one follower acknowledge a write to `a`, and lose power at once. The disks of `old` lose the write.
/// Approvers may then fall silent.
fn lose_a_write_from(cluster: &mut Cluster, old: &[ProcessId], hear_approvers: bool) {
    let [leader, follower, behind] = cluster.voters();
    let backups: Vec<_> = old.iter().map(|&node| cluster.back_up(node)).collect();
    let away = if hear_approvers { Vec::new() } else { cluster.with_role(Role::Approver) };
    cluster.lose(move |sent| sent.touches(behind));
    cluster.write("a");
    [leader, follower].into_iter().for_each(|node| cluster.lose_power(node));
    old.iter().zip(&backups).for_each(|(&node, backup)| cluster.disk(node).restore(backup));
    cluster.lose(move |sent| away.iter().any(|&id| sent.touches(id)));
}

fn put_a_machine_back(hear_approvers: bool) {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, _] = cluster.voters();
    let progress = cluster.disk(node).page().read().unwrap();
    lose_a_write_from(&mut cluster, &[node], hear_approvers);
    cluster.disk(node).page().write(progress).unwrap();
    cluster.start(node);
    assert_not_lost(&mut cluster, "a");
}

#[test]
fn a_machine_that_is_put_back_with_its_memory_loses_no_write() {
    [true, false].into_iter().for_each(put_a_machine_back);
}

#[test]
fn nor_does_a_vouch_for_a_disk_that_ignored_flushes() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, _] = cluster.voters();
    lose_a_write_from(&mut cluster, &[node], true);
    cluster.start_on_operators_word(node);
    assert_not_lost(&mut cluster, "a");
}

/// Approvers would know nothing of a write that was acknowledged meanwhile.
#[test]
fn nor_does_such_a_vouch_if_no_approver_answered_during_the_write() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, node, behind] = cluster.voters();
    let (backup, away) = (cluster.back_up(node), cluster.with_role(Role::Approver));
    cluster.lose(move |sent| sent.touches(behind) || away.iter().any(|&id| sent.touches(id)));
    for _ in 0..3 {
        cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("a") });
        assert!(cluster.await_result(0).is_err(), "a write that the vouch could lose was acknowledged");
    }
    [leader, node].into_iter().for_each(|node| cluster.lose_power(node));
    cluster.disk(node).restore(&backup);
    cluster.heal();
    cluster.start_on_operators_word(node);
    cluster.write("b");
}

fn put_two_disks_back(hear_approvers: bool) {
    let mut cluster = Cluster::new(3, 1);
    cluster.deposits_marks = true;
    let [old @ .., _] = cluster.voters();
    lose_a_write_from(&mut cluster, &old, hear_approvers);
    old.into_iter().for_each(|node| cluster.start(node));
    assert_not_lost(&mut cluster, "a");
}

#[test]
fn two_disks_that_lose_their_last_write_are_not_believed() {
    put_two_disks_back(true);
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_nor_are_two_that_return_while_no_approver_answers() {
    put_two_disks_back(false);
}

/// The third voter is not out. It gets no entries, and only notes them.
#[test]
fn nor_are_two_whose_write_the_third_voter_has_noted() {
    let mut cluster = Cluster::new(3, 1);
    let [old @ .., behind] = cluster.voters();
    let backups = old.map(|node| cluster.back_up(node));
    cluster.lose(move |sent| sent.to == behind && has_entries(sent));
    cluster.write("a");
    for (node, backup) in old.into_iter().zip(&backups) {
        cluster.lose_power(node);
        cluster.disk(node).restore(backup);
    }
    cluster.heal();
    old.into_iter().for_each(|node| cluster.start(node));
    assert_not_lost(&mut cluster, "a");
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_a_rebuild_from_the_last_copy_loses_no_write() {
    let mut cluster = Cluster::new(5, 1);
    let [lost @ .., survivor] = cluster.voters();
    lose_a_write_from(&mut cluster, &[], true);
    rebuild(&mut cluster, &lost, survivor);
    assert_not_lost(&mut cluster, "a");
}

#[test]
#[should_panic(expected = "a declined payment was made")]
fn known_issue_a_rebuild_from_a_deposed_leader_makes_no_declined_payment() {
    let mut cluster = Cluster::new(5, 1);
    let [leader, others @ ..] = cluster.voters();
    let pay = |amount: i64| {
        Command::One(
            Write::Adjust { key: bytes("k"), delta: -amount, floor: Some(0), records: Vec::new() }.into(),
        )
    };
    cluster.set("k", "100");
    assert!(cluster.copy(leader, FIRST).unwrap().leads);
    cluster.lose(move |sent| sent.from.id == leader);
    cluster.submit_command(0, pay(80));
    cluster.run(100);
    cluster.paused.extend([leader, cluster.with_role(Role::Router)[0]]);
    assert_eq!(cluster.ask(1, pay(50)), Ok(Reply::One(Value::Integer(50))));
    cluster.paused = [leader].into();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Fault(Fault::BelowFloor { balance: 50 }))));
    others.into_iter().for_each(|node| cluster.crash(node));
    cluster.run(100);
    cluster.paused.clear();
    rebuild(&mut cluster, &others, leader);
    cluster.settle();
    assert_ne!(read(&mut cluster, "k"), found("20"), "a declined payment was made");
}
