//! Witnesses that lose their records, and nodes that restart after a witness has given up its evidence.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use countersign_types::command::{Op, Reply, Value};
use countersign_types::report::Kind;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Message, ProcessId, Role};

use super::{assert_awaits, take_checkpoint};
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, bytes};
use crate::stops::{carries_mark, is_health_with, is_ready};

fn empty(cluster: &mut Cluster, id: ProcessId) {
    cluster.lose_power(id);
    cluster.disk(id).wipe();
}

/// One approver and one voter missed the node's first start, and two approvers have lost their records of it.
fn with_an_emptied_disk_that_no_witness_knows() -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(3, 1);
    let ([late, emptied, other], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    approvers.iter().chain(&[late, emptied, other]).for_each(|&id| empty(&mut cluster, id));
    approvers[..3].iter().chain(&[emptied, other]).for_each(|&id| cluster.start(id));
    cluster.write("a");

    cluster.lose_power(other);
    [emptied, approvers[0], approvers[1]].into_iter().for_each(|id| empty(&mut cluster, id));
    [0, 1, 3].into_iter().for_each(|seat| cluster.start(approvers[seat]));
    cluster.run(1_000);
    cluster.crash(approvers[2]);
    [emptied, late].into_iter().for_each(|node| cluster.start(node));
    (cluster, [late, emptied, other])
}

#[test]
fn an_emptied_disk_does_not_pass_for_a_new_one_when_witnesses_lose_their_records() {
    let (mut cluster, [.., other]) = with_an_emptied_disk_that_no_witness_knows();
    assert_awaits(&mut cluster, other, "a");
}

#[test]
#[should_panic(expected = "an acknowledged write is gone")]
fn known_issue_vouching_for_an_emptied_disk_that_no_witness_knows_loses_no_write() {
    let (mut cluster, [late, emptied, _]) = with_an_emptied_disk_that_no_witness_knows();
    cluster.run(3 * DEAD_AFTER_MS);
    [late, emptied].into_iter().for_each(|node| cluster.vouch_for(node));
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.submit(0, Op::Get { key: bytes("a") });
    assert_ne!(cluster.await_result(0), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

/// The disk also fences itself, since they name a start that it does not know. That is a second guard, and hides this one.
#[test]
fn no_witness_that_knows_a_node_records_its_emptied_disk_as_a_new_one() {
    let mut cluster = Cluster::new(3, 1);
    let [_, emptied, _] = cluster.voters();
    cluster.write("a");
    empty(&mut cluster, emptied);
    let since = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = since.clone();
    cluster.lose(move |sent| {
        if let Message::Health(HealthMessage::Witnessed(held)) = &sent.message
            && sent.to == emptied
        {
            seen.borrow_mut().insert(sent.from.id, held.since);
        }
        false
    });
    cluster.start(emptied);
    cluster.settle();
    let since = since.take();
    assert!(since.len() == 6 && since.values().all(|&start| start > 0), "{since:?}");
}

#[test]
fn an_approver_that_came_late_vouches_for_new_disks_once_all_the_others_have_said_that_they_know_none() {
    let mut cluster = Cluster::new(3, 1);
    let (voters, approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    approvers.iter().chain(&voters).for_each(|&id| empty(&mut cluster, id));
    for some in [&approvers[..3], &approvers[3..]] {
        some.iter().for_each(|&id| cluster.start(id));
        cluster.run(2_000);
    }
    cluster.crash(approvers[0]);
    voters[1..].iter().for_each(|&id| cluster.start(id));
    cluster.write("a");
}

/// A new cluster lacks a node and an approver, and another approver has restarted.
fn with_approvers_that_came_too_late() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let (voters, approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    approvers.iter().chain(&voters).for_each(|&id| empty(&mut cluster, id));
    approvers[..3].iter().for_each(|&id| cluster.start(id));
    cluster.run_until("the log began", |it| it.map().height() > 0);
    cluster.restart(approvers[0]);
    voters[1..].iter().for_each(|&id| cluster.start(id));
    cluster
}

#[test]
#[should_panic(expected = "a cannot be written")]
fn known_issue_a_new_cluster_for_which_approvers_came_too_late_needs_no_operator() {
    let mut cluster = with_approvers_that_came_too_late();
    cluster.run(10 * DEAD_AFTER_MS);
    cluster.write("a");
}

#[test]
fn operators_can_vouch_for_a_new_disk_for_which_approvers_came_too_late() {
    let mut cluster = with_approvers_that_came_too_late();
    for node in cluster.voters().into_iter().skip(1) {
        cluster
            .run_until("it waited for operators", |it| it.copy(node, FIRST).is_some_and(|it| it.is_unproved));
        cluster.vouch_for(node);
    }
    cluster.write("a");
}

#[test]
fn so_do_approvers_that_have_restarted_and_come_one_by_one_after_the_nodes() {
    let mut cluster = Cluster::new(3, 1);
    let (voters, approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    approvers.iter().chain(&voters).for_each(|&id| empty(&mut cluster, id));
    approvers.iter().for_each(|&id| cluster.start(id));
    cluster.run_until("there was a block", |it| it.map().height() > 1);
    approvers.iter().for_each(|&id| cluster.stop(id));
    for &id in voters[1..].iter().chain(&approvers) {
        cluster.start(id);
        cluster.run(3_000);
    }
    cluster.write("a");
}

#[test]
fn two_approvers_show_a_disk_old_although_it_restarts_between_their_answers() {
    for is_checkpointed in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let ([leader, node, behind], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        cluster.stop(node);
        let stopped = cluster.back_up(node);
        cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
        cluster.start(node);
        cluster.write("a");

        [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
        cluster.disk(node).restore(&stopped);
        for heard in &approvers {
            let unheard = Vec::from_iter(approvers.iter().copied().filter(|id| id != heard));
            cluster.lose(move |sent| is_health_with(sent, node, &unheard));
            cluster.start(node);
            cluster.run(600);
            if is_checkpointed {
                take_checkpoint(&mut cluster, node);
            }
            cluster.crash(node);
        }
        cluster.heal();
        cluster.start_on_operators_word(node);
        assert_awaits(&mut cluster, leader, "a");
        assert!(cluster.reported.contains(&Kind::DiskOld));
    }
}

/// A new approver has no records, like one whose disk is empty.
fn restart_beside_a_down_voter_after_replacing(count: usize) {
    let mut cluster = Cluster::new(3, 1);
    let ([failing, node, _], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.stop(node);
    approvers[..count].iter().for_each(|&id| empty(&mut cluster, id));
    approvers[..count].iter().for_each(|&id| cluster.start(id));
    cluster.run(10_000);
    cluster.crash(failing);
    cluster.start(node);
    cluster.run_until("it recovered", |it| is_ready(it, node));
}

#[test]
fn a_clean_stop_is_proved_after_one_approver_is_replaced() {
    restart_beside_a_down_voter_after_replacing(1);
}

#[test]
#[should_panic(expected = "it never happened that it recovered")]
fn known_issue_a_clean_stop_is_proved_after_two_approvers_are_replaced_at_once() {
    restart_beside_a_down_voter_after_replacing(2);
}

#[test]
fn a_node_that_waits_for_witnesses_to_let_a_voter_back_says_so() {
    let mut cluster = Cluster::new(3, 1);
    let ([node, down, back], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    let waiting = |cluster: &Cluster| {
        let said = cluster.lost.iter().rev().find_map(|sent| match &sent.message {
            Message::Health(HealthMessage::Heartbeat(it)) if sent.from.id == node => {
                Some(it.stats.short_of_witnesses)
            }
            _ => None,
        });
        said.expect("it sends heartbeats")
    };
    let overheard = approvers[3];
    cluster.lose(move |sent| sent.touches(back) || sent.to == overheard);
    cluster.run(2_000);
    assert_eq!(waiting(&cluster), 0);
    [down, approvers[2], approvers[3]].into_iter().for_each(|id| cluster.crash(id));
    cluster.lose(move |sent| sent.to == overheard);
    cluster.run(5_000);
    assert_eq!(waiting(&cluster), 1, "{}", cluster.describe());
    cluster.start(approvers[2]);
    cluster.run(5_000);
    assert_eq!(waiting(&cluster), 0);
    cluster.write("a");
}

/// An emptied node has recovered and another voter is lost. Then the third's answer to an earlier process may arrive.
fn serve_after_an_emptied_disk_and_a_loss(is_answered_late: bool) {
    let mut cluster = Cluster::new(3, 1);
    let [witness, emptied, lost] = cluster.voters();
    cluster.lose(move |sent| {
        (sent.from.id, sent.to) == (witness, emptied)
            && matches!(sent.message, Message::Health(HealthMessage::Witnessed(it)) if it.id().is_some())
    });
    cluster.restart(emptied);
    cluster.run_until("it was answered", |it| !it.lost.is_empty());
    let late = cluster.lost.remove(0);
    cluster.heal();
    cluster.settle();
    empty(&mut cluster, emptied);
    cluster.start(emptied);
    cluster.settle();
    cluster.lose_power(lost);
    cluster.deliver_again(is_answered_late.then_some(late).as_slice());
    cluster.run(1_000);
    cluster.run_until("it was ready", |it| is_ready(it, emptied));
    cluster.write("a");
}

#[test]
fn an_emptied_disk_that_has_recovered_needs_no_third_voter() {
    serve_after_an_emptied_disk_and_a_loss(false);
}

#[test]
#[should_panic(expected = "it never happened that it was ready")]
fn known_issue_a_witnesss_answer_to_an_earlier_process_fences_no_copy() {
    serve_after_an_emptied_disk_and_a_loss(true);
}
