//! Rows on which copies differ with nothing to show which is right, and what copies give up.

use std::collections::{BTreeMap, BTreeSet};

use countersign_router::Failure;
use countersign_types::command::{Command, Op};
use countersign_types::disk::{Space, Store};
use countersign_types::dispute::{Beginning, Disclosure, Dispute, Inquiry, Settlement};
use countersign_types::report::Kind;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, ReplicaMessage};
use countersign_types::{Bytes, Message, ProcessId, Role};

use crate::cluster::{Cluster, DEAD_AFTER_MS, DELETE_AFTER_MS, FIRST, Sent, bytes, found};
use crate::proofs::deliver_from_start;

fn disputes(cluster: &Cluster, node: ProcessId) -> Vec<Dispute> {
    cluster.node(node).unwrap().copies().flat_map(|copy| copy.disputes.to_vec()).collect()
}

/// Gives every voter but the last a version of its own, so that no two copies agree.
pub fn dispute(cluster: &mut Cluster, space: Space, key: &'static [u8]) -> Dispute {
    let mut altered: Vec<_> = cluster.map().shape(FIRST).unwrap().succession().collect();
    let sound = altered.pop().unwrap();
    // All change after the same entry, or the first would be outvoted.
    let index = cluster.copy(altered[0], FIRST).unwrap().last.index + 1;
    for (node, value) in altered.into_iter().zip(["first", "second", "third", "fourth"]) {
        cluster.run_until("it applied the entry", |it| it.copy(node, FIRST).unwrap().applied.index == index);
        cluster.node_mut(node).store_mut().put(space, Bytes::copy_from_slice(key), Some(bytes(value)));
    }
    cluster.run_until("the row was listed", |cluster| !disputes(cluster, sound).is_empty());
    cluster.run(100);
    let [dispute] = disputes(cluster, sound).try_into().unwrap();
    assert_eq!((dispute.row.space, &dispute.row.key[..]), (space, key));
    dispute
}

pub fn ruling(cluster: &Cluster, dispute: &Dispute, value: Option<&str>) -> Settlement {
    Settlement { charter: cluster.map().charter().number, rulings: vec![(dispute.clone(), value.map(bytes))] }
}

pub fn settle(cluster: &mut Cluster, settlement: Settlement) {
    cluster.inquire(&Inquiry::Settle(cluster.keys.endorse(settlement)));
    cluster.run(100);
}

fn held(cluster: &Cluster, nodes: [ProcessId; 3], space: Space, key: &[u8]) -> [Option<Bytes>; 3] {
    nodes.map(|node| cluster.disk(node).contents(space).remove(key))
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, key: &str) {
    cluster.submit(0, Op::Get { key: bytes(key) });
    assert_eq!(cluster.await_result(0), Err(Failure::Disputed(format!("the key \"{key}\""))));
}

#[test]
fn operators_end_a_dispute_about_a_row_of_any_kind() {
    let mut cluster = Cluster::new(3, 1);
    let old_value = b"k\0\0\0\0\0\0\0\0\0\x01";
    let rows =
        [(Space::Data, &b"k"[..]), (Space::Once, b"k\0\0id"), (Space::Past, old_value), (Space::Past, b"")];
    for (space, key) in rows {
        let dispute = dispute(&mut cluster, space, key);
        let settlement = ruling(&cluster, &dispute, None);
        settle(&mut cluster, settlement);
        assert_eq!(held(&cluster, cluster.voters(), space, key), [None, None, None]);
        cluster.write("k2");
        let copies = cluster.voters().map(|node| cluster.copy(node, FIRST).unwrap());
        assert!(copies.iter().all(|copy| copy.checked && copy.disputes.is_empty()));
        cluster.run(1_000);
    }
    assert!(!cluster.reported.contains(&Kind::CopyDiverged));
}

#[test]
fn a_settlement_needs_the_operators_signatures_and_works_once() {
    let mut cluster = Cluster::new(3, 1);
    cluster.write("k");
    let first = dispute(&mut cluster, Space::Data, b"k");
    let mut forged = cluster.keys.endorse(ruling(&cluster, &first, Some("forged")));
    let coordinator = cluster.keys.identity(cluster.with_role(Role::Coordinator)[0]);
    forged.signatures[1] =
        (coordinator.key.public(), coordinator.key.sign(&coordinator.cluster, &forged.value));
    cluster.inquire(&Inquiry::Settle(forged));
    cluster.run(100);
    assert_refused(&mut cluster, "k");

    let settlement = ruling(&cluster, &first, Some("k"));
    settle(&mut cluster, settlement.clone());
    cluster.assert_holds("k");
    cluster.set("k", "later");
    settle(&mut cluster, settlement.clone());
    cluster.submit(0, Op::Get { key: bytes("k") });
    assert_eq!(cluster.await_result(0), found("later"));

    dispute(&mut cluster, Space::Data, b"k");
    settle(&mut cluster, settlement);
    assert_refused(&mut cluster, "k");
}

#[test]
fn every_version_outlasts_restarts_a_snapshot_a_split_and_a_drain() {
    let mut cluster = Cluster::new(4, 1);
    let (voters @ [_, _, sound], spare) = (cluster.voters(), cluster.spare());
    let dispute = dispute(&mut cluster, Space::Data, b"k");

    cluster.lose(move |sent| sent.touches(sound));
    cluster.outrun_the_logs("a");
    cluster.heal();
    cluster.run_until("it took a snapshot", |cluster| cluster.copy(sound, FIRST).unwrap().imaged_at > 0);
    cluster.run(1_000);
    let child = cluster.split("c");
    cluster.run(1_000);
    // No log holds the alterations.
    for node in voters {
        cluster.disk(node).store().checkpoint();
        cluster.disk(node).complete_all();
    }
    voters.into_iter().for_each(|node| cluster.restart(node));
    cluster.drain(sound);
    cluster.run(60_000);
    assert_refused(&mut cluster, "k");
    assert_eq!(
        held(&cluster, voters, Space::Data, b"k"),
        [Some(bytes("first")), Some(bytes("second")), None]
    );
    assert!(cluster.copy(sound, FIRST).is_none() && cluster.map().shape(child).unwrap().has_voter(sound));
    assert!(!cluster.reported.contains(&Kind::LearnerStalled));

    let settlement = ruling(&cluster, &dispute, Some("k"));
    settle(&mut cluster, settlement);
    cluster.run_until("the drain ended", |cluster| cluster.copy(sound, child).is_none());
    cluster.settle();
    assert!(cluster.map().shape(child).unwrap().has_voter(spare));
    cluster.assert_holds("k");
}

#[test]
fn five_copies_do_not_become_three_during_a_dispute() {
    let mut cluster = Cluster::new(5, 1);
    let voters = |cluster: &Cluster| cluster.map().voters(FIRST).len();
    cluster.amend(|charter| charter.limits.copies = 5);
    cluster.run_until("it had five copies", |cluster| voters(cluster) == 5);
    cluster.settle();

    let dispute = dispute(&mut cluster, Space::Data, b"k");
    cluster.amend(|charter| charter.limits.copies = 3);
    cluster.run(20_000);
    assert_eq!(voters(&cluster), 5);
    let settlement = ruling(&cluster, &dispute, None);
    settle(&mut cluster, settlement);
    cluster.run_until("it had three copies", |cluster| voters(cluster) == 3);
}

#[test]
fn what_a_snapshot_replaces_is_kept_for_the_grace_time_from_the_last_start() {
    let mut cluster = Cluster::new(3, 1);
    let [_, behind, _] = cluster.voters();
    let is_kept = |cluster: &Cluster| {
        cluster.disk(behind).contents(Space::Kept).values().any(|kept| kept.ends_with(b"the old value"))
    };
    cluster.set("k", "the old value");
    cluster.run(1_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.write("k");
    cluster.outrun_the_logs("a");
    cluster.heal();
    cluster.settle();
    cluster.run(DELETE_AFTER_MS - 500);
    cluster.restart(behind);
    cluster.run(DELETE_AFTER_MS - 100);
    assert!(is_kept(&cluster));
    cluster.run(200);
    assert!(cluster.disk(behind).contents(Space::Kept).is_empty());
}

#[test]
fn with_no_grace_time_a_snapshot_does_not_wait_for_a_checkpoint_after_every_few_rows() {
    let mut cluster = Cluster::new(3, 1);
    let [_, behind, _] = cluster.voters();
    cluster.amend(|charter| charter.limits.delete_after_ms = 0);
    cluster.run(1_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    for number in 0..30_000 {
        cluster.disk(behind).store().put(Space::Data, bytes(&format!("stale{number}")), Some(Bytes::new()));
    }
    // From now on a checkpoint takes 100 ms, and rows alone call for none.
    cluster.disk(behind).set_checkpoint_bytes(usize::MAX);
    cluster.slow_checkpoints.insert(behind);
    cluster.heal();
    cluster.run_until("its snapshot began", |cluster| cluster.copy(behind, FIRST).unwrap().imaged_at > 0);
    let began_ms = cluster.now_ms();
    while !cluster.copy(behind, FIRST).unwrap().consistent {
        assert!(cluster.now_ms() - began_ms < 1_000, "the image waits for checkpoints");
        cluster.run(100);
        cluster.disk(behind).complete_checkpoint();
    }
}

/// The leader logs a write that reaches no one, and crashes this much later. Its router never tries again.
pub fn strand_a_write(nodes: usize, outlives_followers_ms: u64) -> (Cluster, [ProcessId; 3]) {
    let mut cluster = Cluster::new(nodes, 1);
    let (voters @ [leader, ..], router) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.write("k");
    cluster.lose(move |sent| sent.touches(leader) && !sent.touches(router));
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("stranded") });
    cluster.deliver_all();
    cluster.lose(move |sent| sent.touches(leader) || sent.touches(router));
    if outlives_followers_ms > 0 {
        voters[1..].iter().for_each(|&node| cluster.crash(node));
        cluster.run(outlives_followers_ms);
    }
    cluster.crash(leader);
    cluster.lose(move |sent| sent.touches(router));
    (cluster, voters)
}

/// Whether the leader reports the write, if the others lose power and go on without it, on a proof or on operators' word.
fn is_reported(mut cluster: Cluster, [leader, followers @ ..]: [ProcessId; 3]) -> bool {
    followers.into_iter().for_each(|node| cluster.lose_power(node));
    followers.into_iter().for_each(|node| cluster.start_on_operators_word(node));
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.assert_holds("k");
    cluster.start(leader);
    cluster.settle();
    cluster.run(1_000);
    assert!(cluster.disk(leader).contents(Space::Kept).values().any(|kept| kept.ends_with(b"stranded")));
    let is_reported = cluster.reported.contains(&Kind::WritesDropped);
    cluster.restart(leader);
    cluster.run(2 * cluster.map().charter().limits.delete_after_ms + 2_000);
    let is_kept = cluster.disk(leader).contents(Space::Kept).values().any(|kept| kept.ends_with(b"stranded"));
    assert_eq!(is_kept, is_reported, "exactly the writes that are reported outlast the grace time");
    is_reported
}

#[test]
fn a_write_is_reported_if_only_a_voter_that_then_restarted_could_tell_whether_it_was_answered() {
    let (cluster, voters) = strand_a_write(3, 0);
    assert!(is_reported(cluster, voters));
}

#[test]
fn also_by_a_replaced_copy_that_late_notes_have_told_the_term() {
    let (mut cluster, [leader, followers @ ..]) = strand_a_write(4, 0);
    let sent_before = cluster.history.len();
    let on_record = BTreeMap::from(followers.map(|node| (node, cluster.start_id(node))));
    followers.into_iter().for_each(|node| cluster.lose_power(node));
    followers.into_iter().for_each(|node| cluster.start_on_operators_word(node));
    cluster.run_until("it was replaced", |it| !it.map().shape(FIRST).unwrap().has_voter(leader));
    cluster.run(1_000);
    let late = Vec::from_iter(cluster.history[sent_before..].iter().filter(|it| it.to == leader).cloned());
    cluster.start(leader);
    deliver_from_start(&mut cluster, late, |node| on_record.get(&node).copied().unwrap_or_default());
    let term = |node| cluster.copy(node, FIRST).unwrap().term;
    assert_eq!(term(leader), term(followers[0]));
    cluster.run_until("its copy was deleted", |it| it.copy(leader, FIRST).is_none());
    cluster.run(1_000);
    assert!(cluster.reported.contains(&Kind::WritesDropped));
    assert!(cluster.disk(leader).contents(Space::Kept).values().any(|kept| kept.ends_with(b"stranded")));
}

/// The two that go on know nothing of that term, and must not use its number again.
#[test]
fn also_if_the_old_disk_has_forgotten_its_leaders_election() {
    let mut cluster = Cluster::new(3, 1);
    let ([down, keeper, restored], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.write("k");
    let backup = cluster.back_up(restored);
    cluster.lose(move |sent| approvers.iter().any(|&id| sent.touches(id)));
    cluster.has_rubber_stamps = true;
    cluster.crash(down);
    cluster.set("k", "stranded");
    [keeper, restored].into_iter().for_each(|node| cluster.lose_power(node));
    cluster.disk(restored).restore(&backup);
    cluster.heal();
    assert!(is_reported(cluster, [keeper, down, restored]));
}

/// Only the doubter's own memory could tell it which terms it has passed over before.
#[test]
fn an_old_disk_that_is_vouched_for_twice_begins_different_terms() {
    let mut cluster = Cluster::new(3, 1);
    let ([restored, one, other], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.write("k");
    cluster.voters().into_iter().for_each(|node| cluster.lose_power(node));
    let put_back = Vec::from_iter(approvers.into_iter().chain([restored]));
    let backups = Vec::from_iter(put_back.iter().map(|&id| cluster.back_up(id)));
    let terms = [one, other].map(|fellow| {
        for (&id, backup) in put_back.iter().zip(&backups) {
            cluster.lose_power(id);
            cluster.disk(id).restore(backup);
            cluster.start(id);
        }
        cluster.start(fellow);
        let starts = [restored, fellow].map(|node| (node, cluster.start_id(node)));
        let others = [Role::Coordinator, Role::Router].map(|role| cluster.with_role(role)).concat();
        others.into_iter().for_each(|id| cluster.crash(id));
        cluster.amend(|charter| charter.vouched_starts = starts.into());
        cluster.settle();
        let term = cluster.copy(fellow, FIRST).unwrap().term;
        cluster.lose_power(fellow);
        cluster.lose(|_| true);
        cluster.run(100);
        cluster.heal();
        term
    });
    assert_ne!(terms[0], terms[1]);
}

#[test]
fn also_if_its_leader_is_back_before_the_doubt_is_logged() {
    return_before_the_doubt(false);
}

#[test]
fn also_if_it_then_restarts() {
    return_before_the_doubt(true);
}

fn return_before_the_doubt(restarts: bool) {
    let (mut cluster, [leader, _, doubter]) = strand_a_write(3, 0);
    let router = cluster.with_role(Role::Router)[1];
    // As a leader it would tell itself.
    let doubts_or_stands = |message: &Message| {
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = message else { return false };
        notes.iter().any(|it| matches!(it.body, Body::Doubt(_) | Body::Raft(RaftMessage::RequestVote { .. })))
    };
    cluster.lose(move |sent| {
        sent.touches(router) || (sent.from.id == doubter && doubts_or_stands(&sent.message))
    });
    cluster.lose_power(doubter);
    cluster.start_on_operators_word(doubter);
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.start(leader);
    cluster.settle();
    cluster.run(1_000);
    if restarts {
        cluster.restart(leader);
        cluster.settle();
    }
    assert!(!cluster.reported.contains(&Kind::WritesDropped));
    cluster.lose(move |sent| sent.touches(router));
    cluster.run_until("it was reported", |it| it.reported.contains(&Kind::WritesDropped));
}

#[test]
fn but_not_if_its_leader_outlived_its_majority() {
    let (cluster, voters) = strand_a_write(3, 1_000);
    assert!(!is_reported(cluster, voters));
}

#[test]
fn nor_if_its_leader_only_stood_still() {
    let mut cluster = Cluster::new(3, 1);
    let ([leader, followers @ ..], router) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.write("k");
    cluster.lose(move |sent| sent.touches(leader) && !sent.touches(router));
    cluster.submit(1, Op::Set { key: bytes("k"), value: bytes("stranded") });
    cluster.deliver_all();
    cluster.lose(move |sent| sent.touches(router));
    cluster.paused.insert(leader);
    followers.into_iter().for_each(|node| cluster.lose_power(node));
    followers.into_iter().for_each(|node| cluster.start_on_operators_word(node));
    cluster.run(3 * DEAD_AFTER_MS);
    cluster.assert_holds("k");
    cluster.paused.clear();
    cluster.deliver_again(&Vec::from_iter(cluster.history.iter().filter(|it| it.to == leader).cloned()));
    cluster.settle();
    cluster.run(1_000);
    assert!(cluster.disk(leader).contents(Space::Kept).values().any(|kept| kept.ends_with(b"stranded")));
    assert!(!cluster.reported.contains(&Kind::WritesDropped));
}

#[test]
fn nor_if_the_range_had_gone_on_without_it_before_that_restart() {
    let (mut cluster, voters) = strand_a_write(3, 0);
    // Approvers would soon hold a proof for the followers' disks, and those would then have nothing to doubt.
    let unheard = [cluster.with_role(Role::Approver), vec![cluster.with_role(Role::Router)[1]]].concat();
    let router = cluster.with_role(Role::Router)[1];
    cluster.lose(move |sent| unheard.iter().any(|&id| sent.touches(id)));
    cluster.has_rubber_stamps = true;
    cluster.write("k");
    cluster.write("k");
    cluster.has_rubber_stamps = false;
    cluster.lose(move |sent| sent.touches(router));
    assert!(!is_reported(cluster, voters));
}

#[test]
fn the_only_two_holders_among_five_voters_can_still_dispute_a_row() {
    for altered in 3..5 {
        let mut cluster = Cluster::new(5, 1);
        cluster.amend(|charter| charter.limits.copies = 5);
        cluster.run_until("it had five voters", |it| it.map().voters(FIRST).len() == 5);
        cluster.settle();
        let nodes = cluster.with_role(Role::Node);
        let (laggards, emptied) = ([nodes[0], nodes[1]], nodes[2]);
        laggards.into_iter().for_each(|node| cluster.crash(node));
        cluster.write("k");
        cluster.outrun_the_logs("bulk");
        cluster.run(1_500);
        cluster.crash(emptied);
        cluster.disk(emptied).wipe();
        cluster.disk(nodes[altered]).store().put(Space::Data, bytes("k"), Some(bytes("altered")));

        nodes[..3].iter().for_each(|&node| cluster.start(node));
        cluster.run_until("the row was listed", |cluster| !disputes(cluster, nodes[3]).is_empty());
        assert_eq!(held(&cluster, [nodes[0], nodes[1], emptied], Space::Data, b"k"), [None, None, None]);
        let settlement = ruling(&cluster, &disputes(&cluster, nodes[3])[0], Some("k"));
        settle(&mut cluster, settlement);
        cluster.settle();
        cluster.assert_holds("k");
        assert!(!cluster.reported.contains(&Kind::SingleSource));
    }
}

#[test]
fn two_holders_that_differ_keep_a_leader_while_the_third_voter_needs_an_image() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, altered, behind] = cluster.voters();
    cluster.write("k");
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.disk(altered).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.submit(1, Op::Get { key: bytes("k") });
    cluster.heal();
    cluster.run(60_000);

    let copy = cluster.copy(leader, FIRST).unwrap();
    assert!(copy.term < 10, "the lead keeps changing:\n{}{:?}", cluster.describe(), cluster.details);
    let settlement = ruling(&cluster, &copy.disputes[0], Some("k"));
    settle(&mut cluster, settlement);
    cluster.settle();
    cluster.assert_holds("k");
}

#[test]
fn a_withdrawn_settlement_deletes_nothing() {
    let mut cluster = Cluster::new(3, 1);
    let dispute = dispute(&mut cluster, Space::Data, b"k");
    let withdrawn = ruling(&cluster, &dispute, None);
    cluster.amend(|_| ());
    cluster.run(100);
    settle(&mut cluster, withdrawn);
    assert_refused(&mut cluster, "k");
    let settlement = ruling(&cluster, &dispute, Some("k"));
    settle(&mut cluster, settlement);
    assert_eq!(cluster.ask(0, Command::One(Op::Get { key: bytes("k") })), found("k"));
}

/// The leader is cut off from its followers as it gets the settlement, and perhaps from the approvers too.
#[test]
fn a_settlement_that_its_range_could_not_take_does_not_outlive_its_withdrawal() {
    for hears_approvers in [true, false] {
        let mut cluster = Cluster::new(3, 1);
        let dispute = dispute(&mut cluster, Space::Data, b"k");
        let mut voters = cluster.voters();
        voters.sort_by_key(|&node| cluster.copy(node, FIRST).unwrap().leads);
        let [down, follower, leader] = voters;
        cluster.crash(down);
        cluster.run(1_000);
        let router = cluster.with_role(Role::Router)[0];
        cluster.lose(move |sent| {
            sent.touches(leader)
                && if hears_approvers { sent.touches(follower) } else { !sent.touches(router) }
        });
        let withdrawn = ruling(&cluster, &dispute, None);
        settle(&mut cluster, withdrawn);
        cluster.run(3_000);
        cluster.amend(|_| ());
        cluster.lose(move |sent| sent.to == leader && matches!(sent.message, Message::Chain(_)));
        cluster.run(2_000);
        cluster.heal();
        cluster.write("a");
        assert_refused(&mut cluster, "k");
    }
}

#[test]
fn a_node_says_that_a_dispute_has_ended_only_if_its_copy_has_seen_that() {
    let mut cluster = Cluster::new(4, 1);
    let [one, other, behind] = cluster.voters();
    let is_answer = |sent: &Sent| matches!(sent.message, Message::Client(ClientMessage::Disclosure { .. }));
    cluster.lose(is_answer);
    let sure = |cluster: &mut Cluster, dispute: &Dispute| {
        cluster.lost.clear();
        cluster.inquire(&Inquiry::Ended(vec![dispute.clone()]));
        cluster.run(100);
        let says_so = |sent: &&Sent| {
            matches!(&sent.message, Message::Client(ClientMessage::Disclosure { disclosure, .. })
                if matches!(&**disclosure, Disclosure::Ended(it) if !it.is_empty()))
        };
        BTreeSet::from_iter(cluster.lost.iter().filter(says_so).map(|sent| sent.from.id))
    };
    let first = dispute(&mut cluster, Space::Data, b"k");
    assert_eq!(sure(&mut cluster, &first), [].into());
    cluster.lose(move |sent| {
        is_answer(sent) || (sent.to == behind && matches!(sent.message, Message::Replica(_)))
    });
    cluster.write("a");
    let settlement = ruling(&cluster, &first, None);
    settle(&mut cluster, settlement);
    assert_eq!(sure(&mut cluster, &first), [one, other].into());
    // The third copy has missed the beginning of each of these.
    let applied = cluster.copy(one, FIRST).unwrap().applied;
    let child = cluster.split("c");
    cluster.run(3_000);
    for range in [FIRST, child] {
        let missed = Dispute { since: Beginning::at(range, applied), ..first.clone() };
        assert_eq!(sure(&mut cluster, &missed), [one, other].into());
    }
}
