//! Whatever a coordinator or an approver sends ends in the log or in an alert, however it is disguised.

use std::sync::Arc;

use countersign_chain::{Claim, Denial, Finding};
use countersign_rules::{Batch, Command};
use countersign_types::block::{Block, CertifiedBlock, Fork, Head, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::report::{Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Charter, Hash, ProcessId, RangeId, codec};

use crate::harness::{Cluster, Process};
use crate::script::{N0, next_block};

fn send(cluster: &mut Cluster, number: u64, head: Head, commands: Vec<Command>) {
    let (signer, cluster_id) = (cluster.coordinators[0], cluster.map().cluster());
    let batch = cluster.keys.identity(signer).sign(Batch { cluster: cluster_id, number, head, commands });
    cluster.tell_approvers(signer, ControlMessage::Batch { batch: codec::encode(&batch).into(), head });
}

fn expect_in_time(cluster: &mut Cluster, kind: Kind, culprit: &str) {
    cluster
        .within(10_000, &format!("{kind:?} alert"), |cluster| cluster.alert(kind, Some(culprit)).is_some());
}

#[test]
fn an_illegal_batch_is_reported_and_costs_the_turn_although_its_head_lapses_at_once() {
    let mut cluster = Cluster::without_coordinators(1);
    let (head, death) = (cluster.ledger().head(), Command::DeclareDead(cluster.map().incarnation(N0)));
    cluster.within(6_000, "a block", |cluster| cluster.map().height() > head.height);
    cluster.run(9_600);
    // The number keeps it out of the log until the empty batch has brought a block, which ends its head's time.
    send(&mut cluster, 2, head, vec![death]);
    cluster.run(450);
    cluster.send_batch(cluster.batch(Vec::new()));
    assert_eq!(cluster.expect_alert(Kind::FalseDeath, "c0"), Finding::Signed);
    cluster.within(1_000, "turn", |cluster| cluster.map().coordinator() == cluster.coordinators[1]);
}

#[test]
fn a_deletion_is_an_accusation_whatever_head_it_names() {
    for (height, is_genuine) in [(1, true), (1, false), (1_000, false)] {
        let mut cluster = Cluster::without_coordinators(1);
        let hash = if is_genuine { cluster.ledger().head().hash } else { Hash::default() };
        cluster.run(30_000);
        send(&mut cluster, 1, Head { height, hash }, vec![Command::DeleteRange(RangeId(3))]);
        assert_eq!(cluster.expect_alert(Kind::IllegalCommand, "c0"), Finding::Signed);
    }
}

#[test]
fn batches_whose_numbers_are_taken_leave_room_for_the_next() {
    let mut cluster = Cluster::without_coordinators(1);
    for number in 1..=80 {
        // Only one of the two can be logged.
        let (head, hash) = (cluster.ledger().head(), Hash::default());
        send(&mut cluster, number, Head { height: head.height + 1_000, hash }, Vec::new());
        send(&mut cluster, number, head, Vec::new());
        cluster.within(500, "block", |it| it.map().last_batch(it.coordinators[0]) == number);
    }
    cluster.expect_alert(Kind::LateBatch, "c0");
    cluster.run(1_000);
    assert!(cluster.alert(Kind::Flood, Some("c0")).unwrap().detail.contains("has no commands"));
}

#[test]
fn a_harmless_batch_that_is_never_logged_is_noticed() {
    let mut cluster = Cluster::without_coordinators(1);
    let head = cluster.ledger().head();
    send(&mut cluster, 3, head, Vec::new());
    expect_in_time(&mut cluster, Kind::LateBatch, "c0");
    cluster.assert_no_accusation();
}

#[test]
fn a_batch_that_is_repeated_before_or_just_after_its_verdict_is_noticed() {
    for gap_ms in [0, 100] {
        let mut cluster = Cluster::without_coordinators(1);
        let (commands, head) = (cluster.harmless(), cluster.ledger().head());
        send(&mut cluster, 1, head, commands.clone());
        cluster.run(gap_ms);
        assert_eq!(cluster.alerts(), []);
        send(&mut cluster, 1, head, commands);
        cluster.expect_alert(Kind::LateBatch, "c0");
    }
}

#[test]
fn a_batch_that_is_held_back_from_one_approver_is_noticed() {
    let mut cluster = Cluster::without_coordinators(1);
    let head = cluster.ledger().head();
    let message = ControlMessage::Batch { batch: cluster.batch(Vec::new()), head };
    (0..3).for_each(|seat| cluster.send(cluster.coordinators[0], cluster.approvers[seat], message.clone()));
    cluster.run(1_000);
    cluster.send(cluster.coordinators[0], cluster.approvers[3], message);
    cluster.expect_alert(Kind::LateBatch, "c0");
}

#[test]
fn a_rival_head_with_no_certificate_behind_it_is_noticed() {
    let mut cluster = Cluster::without_coordinators(1);
    let head = Head { hash: Hash::default(), ..cluster.ledger().head() };
    cluster.tell_approvers(
        cluster.coordinators[0],
        ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false },
    );
    expect_in_time(&mut cluster, Kind::RivalHead, "c0");
}

#[test]
fn an_illegal_batch_is_reported_behind_a_flood() {
    let mut cluster = Cluster::without_coordinators(1);
    let (head, death) = (cluster.ledger().head(), Command::DeclareDead(cluster.map().incarnation(N0)));
    (0..80).for_each(|n| send(&mut cluster, 100 + n, Head { height: 1_000, ..head }, Vec::new()));
    (0..200).for_each(|n| send(&mut cluster, 200 + n, head, Vec::new()));
    cluster.run(10);
    let dear = ChainMessage::Fetch { after: u64::MAX };
    (0..3_000).for_each(|_| cluster.tell_approvers(cluster.coordinators[0], dear.clone()));
    send(&mut cluster, 9, head, vec![death]);
    cluster.expect_alert(Kind::FalseDeath, "c0");
}

#[test]
fn a_batch_that_would_be_dear_to_replay_is_reported_and_never_logged() {
    let mut cluster = Cluster::without_coordinators(1);
    let charter = cluster.map().charter();
    let value = Charter { number: 1, members: Vec::new(), ..Charter::clone(charter) };
    let signatures = cluster.keys.endorse(Charter::clone(charter)).signatures;
    cluster.send_batch(cluster.batch(vec![Command::Amend(Box::new(Endorsed { value, signatures })); 200]));
    cluster.expect_alert(Kind::Malformed, "c0");
    cluster.run(6_000);
    assert_eq!(cluster.map().last_batch(cluster.coordinators[0]), 0);
}

#[test]
fn a_proposal_on_an_unknown_parent_is_noticed() {
    for blocks_ahead in [0, 1, 1_000] {
        let mut cluster = Cluster::without_coordinators(1);
        let mut block = next_block(&mut cluster.ledger(), 1, &[]);
        (block.header.height, block.header.parent) = (block.header.height + blocks_ahead, Hash::default());
        cluster.tell_approvers(
            cluster.approvers[2],
            ControlMessage::Proposal { round: 0, block: Arc::new(block) },
        );
        expect_in_time(&mut cluster, Kind::LateProposal, "a2");
    }
}

#[test]
fn a_block_under_an_invented_charter_and_a_false_proof_of_a_fork_are_reported() {
    let mut cluster = Cluster::without_coordinators(1);
    let Block { mut header, entries } = next_block(&mut cluster.ledger(), 1, &[]);
    let rival = cluster.certify(Block { header: header.clone(), entries: Vec::new() }, &cluster.coordinators);
    (header.height, header.charter) = (1_000_000, 99);
    let head = header.head();
    let block = cluster.certify(Block { header, entries }, &[cluster.coordinators[0]; 3]);
    let fork = ChainMessage::Fork(Box::new(Fork(rival.certified.clone(), rival.certified.clone())));
    cluster.tell_approvers(cluster.coordinators[0], ChainMessage::Blocks { blocks: vec![block], head });
    cluster.tell_approvers(cluster.coordinators[1], fork);
    ["c0", "c1"].into_iter().for_each(|name| expect_in_time(&mut cluster, Kind::UncertifiedChain, name));
}

#[test]
fn a_map_a_charter_and_an_old_block_of_a_coordinators_own_making_are_reported() {
    for forgery in 0..3 {
        let mut cluster = Cluster::without_coordinators(1);
        let (ledger, first) = (cluster.ledger(), cluster.log_of(cluster.approvers[0]).remove(0));
        let value = Charter { number: 1, ..Charter::clone(ledger.map().charter()) };
        let amendment = Succession::Amendment(Endorsed { value, signatures: Vec::new() });
        let swapped = CertifiedBlock { certified: first.certified.clone(), entries: vec!["other".into()] };
        let message = match forgery {
            0 => ChainMessage::MapPart { height: 9, total_bytes: 1, offset: 0, part: "?".into() },
            1 => ChainMessage::Charters(ledger.lineage().revisions_to([amendment])),
            _ => ChainMessage::Blocks { blocks: vec![Arc::new(swapped)], head: ledger.head() },
        };
        cluster.tell_approvers(cluster.coordinators[0], message);
        cluster.expect_alert(Kind::UncertifiedChain, "c0");
    }
}

/// What a node does with a checkpoint whose steps begin beyond its map's version of the range.
#[test]
fn a_checkpoint_that_poses_as_ahead_of_the_log_is_reported_and_one_that_is_ahead_is_not() {
    let mut cluster = Cluster::running(1);
    let (honest, forger, victim) = (ProcessId(2), ProcessId(3), ProcessId(4));
    let range =
        cluster.map().ranges().find(|&range| cluster.map().shape(range).unwrap().has_voter(N0)).unwrap();
    cluster.start(victim);
    cluster.run(1_000);
    cluster.cut = cluster.approvers.iter().map(|&approver| (approver, victim)).collect();
    cluster.lose_node(N0);
    cluster.within(6_000, "repair", |cluster| cluster.is_repaired(N0));

    let (now, version) = (cluster.now(victim), cluster.map().version(range).unwrap());
    let Some(Process::ChainClient(node)) = cluster.processes.get_mut(&victim) else { unreachable!() };
    for (sender, version) in [(honest, version), (forger, version + 1)] {
        let report = Report::observed(Kind::ForgedSnapshot, sender, Some(range), String::new());
        node.refuse(now, sender, Denial::unless(Claim::Version(range, version), report));
    }
    cluster.run(20_000);
    cluster.cut.clear();
    expect_in_time(&mut cluster, Kind::ForgedSnapshot, "n3");
    assert_eq!(cluster.alert(Kind::ForgedSnapshot, Some("n2")), None);
}

#[test]
fn a_batch_on_a_head_ahead_is_noticed_without_a_quorum() {
    let mut cluster = Cluster::without_coordinators(1);
    (2..4).for_each(|seat| cluster.crash(cluster.approvers[seat]));
    let death = Command::DeclareDead(cluster.map().incarnation(N0));
    send(&mut cluster, 1, Head { height: 1_000, hash: Hash::default() }, vec![death]);
    expect_in_time(&mut cluster, Kind::LateBatch, "c0");
}

/// It may answer what the receiver asked before a restart.
#[test]
fn an_approvers_map_that_comes_too_late_is_passed_over() {
    let mut cluster = Cluster::running(1);
    cluster.run(1_000);
    let (sender, receiver) = (cluster.approvers[0], cluster.approvers[1]);
    cluster.start(receiver);
    cluster.send(
        sender,
        receiver,
        ChainMessage::MapPart { height: 9, total_bytes: 1, offset: 0, part: "?".into() },
    );
    cluster.run(10_000);
    cluster.assert_no_accusation();
}
