//! Honest ranges go on when their logs hold entries that some copies can no longer check.

use countersign_router::Failure;
use countersign_rules::Entry;
use countersign_types::command::{Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Message, ProcessId, Role};

use crate::cluster::{Cluster, FIRST, Sent, bytes};

/// Longer than a replaced key goes on counting.
const LAPSED_MS: u64 = 11_000;

/// The process goes on with its old key until it restarts.
pub fn replace_key(cluster: &mut Cluster, id: ProcessId) {
    let amendment = cluster.keys.rotation(id);
    cluster.decide(&Entry::Amendment(amendment.clone()));
    cluster.run_until("the key was replaced", |it| it.map().charter().number == amendment.value.number);
    cluster.keys.map = cluster.map().clone();
    cluster.run(1_000);
}

pub fn is_notes(sent: &Sent, from: ProcessId, to: &[ProcessId]) -> bool {
    sent.from.id == from && to.contains(&sent.to) && matches!(sent.message, Message::Replica(_))
}

/// The second router's write reaches the leader's log, and no other.
fn strand_a_write(cluster: &mut Cluster) {
    let [leader, followers @ ..] = cluster.voters();
    cluster.write("a");
    cluster.lose(move |sent| is_notes(sent, leader, &followers));
    let before = cluster.copy(leader, FIRST).unwrap().last;
    cluster.submit(1, Op::Set { key: bytes("stranded"), value: bytes("stranded") });
    cluster.run_until("the leader logged it", |it| it.copy(leader, FIRST).unwrap().last > before);
    cluster.crash(cluster.with_role(Role::Router)[1]);
}

#[track_caller]
fn assert_goes_on_without_it(cluster: &mut Cluster) {
    cluster.write("b");
    cluster.settle();
    cluster.assert_holds("a");
    cluster.submit(0, Op::Get { key: bytes("stranded") });
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Nil)));
    assert!(!cluster.reported.contains(&Kind::ForgedWrite));
}

fn has_sent_an_image(cluster: &Cluster) -> bool {
    cluster.history.iter().any(|sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_))))
}

#[test]
fn a_node_with_a_new_key_catches_up_from_the_logs_of_two_voters() {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let [.., node] = cluster.voters();
    cluster.lose(move |sent| sent.to == node && matches!(sent.message, Message::Replica(_)));
    cluster.outrun_the_logs("a");
    cluster.write("b");
    replace_key(&mut cluster, node);
    cluster.stop(node);
    cluster.heal();
    cluster.start(node);
    cluster.settle();
    assert!(cluster.disk(node).contents(Space::Data).contains_key(&b"b"[..]));
    assert!(!has_sent_an_image(&cluster));
}

#[test]
fn followers_go_on_without_a_leader_that_alone_holds_a_write_of_a_replaced_key() {
    let mut cluster = Cluster::new(3, 1);
    strand_a_write(&mut cluster);
    let router = cluster.with_role(Role::Router)[1];
    replace_key(&mut cluster, router);
    cluster.run(LAPSED_MS);
    cluster.heal();
    assert_goes_on_without_it(&mut cluster);
}

#[test]
fn two_nodes_that_restart_with_new_keys_recover_without_a_write_that_was_sealed_for_the_old_ones() {
    let mut cluster = Cluster::new(3, 1);
    let [_, followers @ ..] = cluster.voters();
    strand_a_write(&mut cluster);
    followers.into_iter().for_each(|node| replace_key(&mut cluster, node));
    followers.into_iter().for_each(|node| cluster.stop(node));
    cluster.heal();
    followers.into_iter().for_each(|node| cluster.start(node));
    assert_goes_on_without_it(&mut cluster);
}

#[test]
fn a_write_that_was_on_its_way_as_its_routers_key_was_replaced_needs_no_third_voter() {
    let mut cluster = Cluster::new(3, 1);
    let ([.., down], router) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    strand_a_write(&mut cluster);
    cluster.crash(down);
    replace_key(&mut cluster, router);
    cluster.heal();
    cluster.write("b");
}

#[test]
fn an_acknowledged_write_outlasts_its_leader_though_the_third_voter_cannot_check_it() {
    let mut cluster = Cluster::new(3, 1);
    let ([leader, _, behind], router) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.lose(move |sent| sent.to == behind && matches!(sent.message, Message::Replica(_)));
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("k") });
    assert!(cluster.await_result(1).is_ok());
    replace_key(&mut cluster, router);
    cluster.run(LAPSED_MS);
    cluster.crash(leader);
    cluster.heal();
    cluster.run(2_000);
    assert!(cluster.disk(behind).contents(Space::Data).is_empty());
    cluster.start(leader);
    cluster.settle();
    cluster.assert_holds("k");
}

/// The last voter has missed a write, which was sealed for its old key, and the second is down.
fn restart_with_a_new_key_beside_a_down_voter() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(3, 1);
    let [_, lost, node] = cluster.voters();
    cluster.lose(move |sent| sent.to == node && matches!(sent.message, Message::Replica(_)));
    cluster.write("k");
    cluster.crash(lost);
    cluster.submit(1, Op::Set { key: bytes("uncommitted"), value: bytes("") });
    replace_key(&mut cluster, node);
    cluster.stop(node);
    cluster.heal();
    cluster.start(node);
    cluster.run(3 * LAPSED_MS);
    (cluster, node)
}

#[test]
#[should_panic(expected = "b cannot be written")]
fn known_issue_a_node_with_a_new_key_needs_no_operator_beside_a_down_voter() {
    restart_with_a_new_key_beside_a_down_voter().0.write("b");
}

#[test]
fn a_node_with_a_new_key_takes_the_word_of_the_only_voter_left_once_operators_have_signed() {
    let (mut cluster, node) = restart_with_a_new_key_beside_a_down_voter();
    assert!(cluster.disk(node).contents(Space::Data).is_empty());
    cluster.sign_for_single_sources(&[node]);
    cluster.write("b");
    cluster.assert_holds("k");
}

/// The followers cannot prove that their disks never held the write, so they cannot do without it.
#[test]
fn a_range_needs_no_operator_after_a_power_cut_in_which_a_routers_key_was_replaced() {
    let mut cluster = Cluster::new(3, 1);
    let (voters @ [leader, followers @ ..], router) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.keys.map = cluster.map().clone();
    strand_a_write(&mut cluster);
    voters.into_iter().for_each(|node| cluster.lose_power(node));
    cluster.heal();
    followers.into_iter().for_each(|node| cluster.start(node));
    replace_key(&mut cluster, router);
    cluster.run(LAPSED_MS);
    cluster.start(leader);
    cluster.write("b");
    cluster.assert_holds("stranded");
}

/// Either follower may have acknowledged the write and lost it, or the leader may have forged it.
fn two_nodes_return_from_a_power_cut_with_new_keys() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    let voters @ [_, followers @ ..] = cluster.voters();
    strand_a_write(&mut cluster);
    voters.into_iter().for_each(|node| cluster.lose_power(node));
    cluster.heal();
    followers.into_iter().for_each(|node| replace_key(&mut cluster, node));
    voters.into_iter().for_each(|node| cluster.start(node));
    cluster.run_until("operators were told", |it| it.reported.contains(&Kind::RepairHeld));
    cluster
}

#[test]
#[should_panic(expected = "b cannot be written")]
fn known_issue_a_range_needs_no_operator_after_a_power_cut_from_which_two_nodes_return_with_new_keys() {
    two_nodes_return_from_a_power_cut_with_new_keys().write("b");
}

#[test]
fn copies_that_cannot_check_a_running_voters_entry_blame_no_silent_node_and_take_one_signature() {
    let mut cluster = two_nodes_return_from_a_power_cut_with_new_keys();
    let [_, followers @ ..] = cluster.voters();
    cluster.run(LAPSED_MS);
    for node in followers {
        assert!(!cluster.copy(node, FIRST).unwrap().is_unproved, "it says that a node is silent");
    }
    cluster.submit(0, Op::Get { key: bytes("a") });
    assert_eq!(cluster.await_result(0), Err(Failure::Unavailable));
    cluster.sign_for_single_sources(&followers);
    cluster.write("b");
    ["a", "stranded"].into_iter().for_each(|key| cluster.assert_holds(key));
}

/// A move is ordered, some approvers get new keys, and the move ends while a voter hears nothing from its range.
/// Returns whether that voter then takes an image.
fn a_voter_misses_a_move(new_keys: usize) -> bool {
    let mut cluster = Cluster::storing_missed(4, 1, 1 << 20);
    let [_, source, laggard] = cluster.voters();
    let (spare, is_replica) = (cluster.spare(), |sent: &Sent| matches!(sent.message, Message::Replica(_)));
    cluster.write("a");
    cluster.lose(move |sent| sent.touches(spare) && is_replica(sent));
    cluster.drain(source);
    cluster.run_until("the move was ordered", |it| it.map().order(FIRST).is_some());
    for approver in cluster.with_role(Role::Approver).into_iter().take(new_keys) {
        replace_key(&mut cluster, approver);
        cluster.restart(approver);
    }
    cluster.heal();
    cluster.run_until("the new copy votes", |it| it.copy(laggard, FIRST).unwrap().shape.has_voter(spare));
    cluster.lose(move |sent| sent.to == laggard && is_replica(sent));
    cluster.run_until("the move ended", |it| it.map().order(FIRST).is_none());
    cluster.run(500);
    cluster.history.clear();
    cluster.heal();
    cluster.settle();
    assert!(cluster.voters().contains(&laggard));
    has_sent_an_image(&cluster)
}

#[test]
fn a_voter_that_has_missed_a_moves_last_step_takes_no_image() {
    assert!(!a_voter_misses_a_move(0));
}

#[test]
fn a_voter_takes_no_image_for_a_step_that_replaced_approvers_keys_ordered() {
    assert!(!a_voter_misses_a_move(2), "it took an image");
}

/// A router with a new key writes. One follower spoils its confirmations, and the other may have missed the key.
fn is_the_leader_accused(has_missed_the_key: bool) -> bool {
    let mut cluster = Cluster::new(3, 1);
    // The bug needs early entries, which large clusters do not send.
    cluster.sends_early = true;
    let voters @ [first, ..] = cluster.voters();
    voters.into_iter().for_each(|node| cluster.restart(node));
    cluster.run_until("its first voter led", |it| it.copy(first, FIRST).is_some_and(|copy| copy.leads));
    let ([_, liar, other], router) = (cluster.voters(), cluster.with_role(Role::Router)[0]);
    let is_missed = move |sent: &Sent| {
        has_missed_the_key && sent.to == other && matches!(sent.message, Message::Chain(_))
    };
    let is_answer = |sent: &Sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. }));
    let spoil = |mut response: Response| {
        if let Outcome::Done(_, confirmations) = &mut response.outcome {
            confirmations.iter_mut().filter(|(node, _)| *node == liar).for_each(|(_, tag)| tag.0[0] ^= 1);
        }
        response
    };
    cluster.lose(is_missed);
    replace_key(&mut cluster, router);
    cluster.crash(router);
    cluster.start(router);
    cluster.run(200);
    cluster.wake(0);
    cluster.lose(move |sent| is_missed(sent) || is_answer(sent));
    cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("a") });
    for _ in 0..20 {
        let mut answers = Vec::from_iter(cluster.lost.drain(..).filter(is_answer));
        for sent in &mut answers {
            if let Message::Client(ClientMessage::Responses { responses, .. }) = &mut sent.message {
                *responses = responses.iter().map(spoil).collect();
            }
        }
        cluster.deliver_again(&answers);
        cluster.run(20);
    }
    cluster.heal();
    assert_eq!(cluster.await_result(0), Ok(Reply::One(Value::Ok)));
    cluster.run(3_000);
    cluster.reported.contains(&Kind::FalseAnswer)
}

/// That one takes the write because two voters hold it, and confirms it for the old key. So both confirmations are bad.
#[test]
fn a_liar_cannot_have_its_leader_accused_while_a_follower_lacks_a_routers_new_key() {
    assert!(!is_the_leader_accused(false));
    assert!(!is_the_leader_accused(true), "an honest leader is accused");
}
