//! A hostile coordinator, node or single approver.

use std::sync::Arc;

use countersign_chain::{Finding, MAX_CULPRITS_PER_KIND};
use countersign_rules::{Batch, Command, Entry, Move, OperatorSplit};
use countersign_types::block::{Head, Phase, Vote};
use countersign_types::order::Cause;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::{Hash, ProcessId, RangeId, Signed, codec};

use crate::harness::Cluster;
use crate::script::{N0, next_block};

fn notice(cluster: &Cluster, reporter: ProcessId, report: Report, count: u64) -> Signed<Notice> {
    cluster.keys.identity(reporter).sign(Notice { report, count, first_seen_ms: 0, last_seen_ms: 0 })
}

#[test]
fn an_illegal_command_is_reported_logged_and_costs_the_turn() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster.send_batch(
        cluster.batch(vec![
            Command::DeleteRange(RangeId(3)),
            Command::DeclareDead(cluster.map().incarnation(N0)),
        ]),
    );
    assert_eq!(cluster.expect_alert(Kind::IllegalCommand, "c0"), Finding::Signed);
    assert_eq!(cluster.expect_alert(Kind::FalseDeath, "c0"), Finding::Signed);
    cluster.run(1_000);
    assert_eq!((cluster.map().coordinator(), cluster.map().range_count()), (cluster.coordinators[1], 32));
    assert_eq!(cluster.alert(Kind::IllegalCommand, Some("c0")).unwrap().count, 1);

    let entries = cluster.log_of(cluster.approvers[0]).into_iter().flat_map(|block| block.entries.clone());
    let reports = entries.filter(|entry| matches!(codec::decode(entry), Ok(Entry::Report(_)))).count();
    assert!((2..=8).contains(&reports), "{reports} reports are in the log");
}

#[test]
fn an_illegal_command_is_reported_without_a_quorum() {
    let mut cluster = Cluster::without_coordinators(1);
    (1..4).for_each(|seat| cluster.crash(cluster.approvers[seat]));
    cluster.send_batch(cluster.batch(vec![Command::DeleteRange(RangeId(3))]));
    cluster.expect_alert(Kind::IllegalCommand, "c0");
}

/// The first coordinator's next batch, with something changed.
fn send_edited(cluster: &mut Cluster, commands: Vec<Command>, edit: impl FnOnce(&mut Batch)) {
    let mut batch: Signed<Batch> = codec::decode(&cluster.batch(commands)).unwrap();
    edit(&mut batch.value);
    cluster.send_batch(codec::encode(&cluster.keys.identity(batch.signer).sign(batch.value)).into());
}

#[test]
fn an_illegal_command_on_a_range_that_has_just_changed_is_reported_and_costs_the_turn() {
    let mut cluster = Cluster::without_coordinators(1);
    let (map, range) = (cluster.map(), RangeId(3));
    let outsider = (0..6).map(ProcessId).find(|node| !map.window(range).contains(node)).unwrap();
    let funnel = Move::new(range, 0, map.voters(range)[0].node, outsider, Cause::Balance);
    let batch = cluster.batch(vec![Command::Move(funnel)]);
    let split = OperatorSplit { range, version: 0, at: "k000000003x".into() };
    cluster.submit(&Entry::Split(cluster.keys.endorse(split)));
    cluster.within(1_000, "split", |cluster| cluster.map().order(range).is_some());

    cluster.send_batch(batch);
    assert_eq!(cluster.expect_alert(Kind::IllegalCommand, "c0"), Finding::Signed);
    assert!(cluster.alerts()[0].detail.contains("outside the range's window"));
    cluster.within(1_000, "turn", |cluster| cluster.map().coordinator() == cluster.coordinators[1]);
    cluster.run(1_000);
    assert_eq!((cluster.alerts().len(), cluster.map().term()), (1, 1));
}

#[test]
fn an_illegal_command_is_reported_although_its_batch_can_never_be_logged() {
    for number in [1, 3, u64::MAX] {
        let mut cluster = Cluster::without_coordinators(1);
        cluster.send_batch(cluster.batch(Vec::new()));
        let head = cluster.ledger().head();
        cluster.run(500);
        let commands = vec![Command::DeleteRange(RangeId(3))];
        let batch = Batch { cluster: cluster.map().cluster(), number, head, commands };
        let batch = codec::encode(&cluster.keys.identity(cluster.coordinators[0]).sign(batch)).into();
        cluster.tell_approvers(cluster.coordinators[0], ControlMessage::Batch { batch, head });
        assert_eq!(cluster.expect_alert(Kind::IllegalCommand, "c0"), Finding::Signed);
        assert_eq!(cluster.map().last_batch(cluster.coordinators[0]), 1);
    }
}

#[test]
fn a_batch_for_another_log_is_noticed() {
    for height in [1, 1_000] {
        let mut cluster = Cluster::without_coordinators(1);
        let head = Head { height, hash: Hash::default() };
        let death = Command::DeclareDead(cluster.map().incarnation(N0));
        send_edited(&mut cluster, vec![death], |batch| batch.head = head);
        cluster.within(10_000, "notice", |cluster| cluster.alert(Kind::LateBatch, Some("c0")).is_some());
        cluster.assert_no_accusation();
    }
}

#[test]
fn a_replay_that_poses_as_a_retransmission_is_noticed_once_it_is_too_late_for_one() {
    let mut cluster = Cluster::without_coordinators(1);
    let (batch, head) = (cluster.batch(Vec::new()), cluster.ledger().head());
    cluster.send_batch(batch.clone());
    cluster.run(4_000);
    cluster.tell_approvers(cluster.coordinators[0], ControlMessage::Batch { batch, head });
    cluster.expect_alert(Kind::LateBatch, "c0");
}

#[test]
fn a_replay_is_an_accusation_and_a_slow_link_is_not() {
    let mut cluster = Cluster::without_coordinators(1);
    let commands = cluster.harmless();
    let (batch, head) = (cluster.batch(commands), cluster.ledger().head());
    for seats in [0..3, 3..4] {
        for seat in seats {
            let message = ControlMessage::Batch { batch: batch.clone(), head };
            cluster.send(cluster.coordinators[0], cluster.approvers[seat], message);
        }
        cluster.run(500);
    }
    assert_eq!(cluster.alerts(), []);

    cluster.run(15_000);
    cluster.tell_approvers(cluster.coordinators[0], ControlMessage::Batch { batch: batch.clone(), head });
    cluster.expect_alert(Kind::LateBatch, "c0");
    cluster.assert_no_accusation();

    cluster.send_batch(batch);
    assert_eq!(cluster.expect_alert(Kind::Replay, "c0"), Finding::Signed);
}

#[test]
fn a_replay_is_an_accusation_although_later_batches_have_been_settled_since() {
    let mut cluster = Cluster::without_coordinators(1);
    let batch = cluster.batch(Vec::new());
    cluster.send_batch(batch.clone());
    cluster.run(500);
    let head = cluster.ledger().head();
    cluster.send_batch(cluster.batch(Vec::new()));
    cluster.run(500);
    cluster.tell_approvers(cluster.coordinators[0], ControlMessage::Batch { batch, head });
    cluster.expect_alert(Kind::Replay, "c0");
}

#[test]
fn no_one_is_framed_with_an_old_batch() {
    let mut cluster = Cluster::without_coordinators(1);
    let (batch, head) = (cluster.batch(Vec::new()), cluster.ledger().head());
    cluster.tell_approvers(cluster.coordinators[1], ControlMessage::Batch { batch: batch.clone(), head });
    cluster.expect_alert(Kind::Replay, "c1");

    let report = Report {
        evidence: Evidence::Batch(batch),
        ..Report::observed(Kind::IllegalCommand, cluster.coordinators[0], None, "lie".into())
    };
    cluster.tell_approvers(N0, ChainMessage::Notices(vec![notice(&cluster, N0, report, 1)]));
    cluster.expect_alert(Kind::FalseReport, "n0");
    assert!(cluster.alerts().iter().all(|alert| alert.culprit.as_deref() != Some("c0")));
}

#[test]
fn each_role_is_held_to_its_own_messages() {
    let mut cluster = Cluster::without_coordinators(1);
    cluster
        .tell_approvers(cluster.coordinators[0], ControlMessage::Query { id: 0, question: Question::Status });
    cluster.tell_approvers(
        N0,
        ControlMessage::Batch { batch: cluster.batch(Vec::new()), head: cluster.ledger().head() },
    );
    cluster.tell_approvers(cluster.routers[1], ControlMessage::Votes(Vec::new()));
    ["c0", "n0", "x1"].into_iter().for_each(|name| _ = cluster.expect_alert(Kind::WrongRole, name));
    assert_eq!(cluster.map().last_batch(cluster.coordinators[0]), 0);
}

#[test]
fn a_flood_of_reports_is_bounded_and_buries_nothing() {
    let mut cluster = Cluster::new(40, 8, 32, 1);
    cluster.approvers.clone().into_iter().chain([cluster.routers[0]]).for_each(|id| cluster.start(id));
    let report = |culprit| Report::observed(Kind::Trespass, ProcessId(culprit), None, "noise".into());
    let flood: Vec<_> = (1..39).map(|culprit| notice(&cluster, N0, report(culprit), 1)).collect();
    for _ in 0..200 {
        cluster.tell_approvers(N0, ChainMessage::Notices(flood.clone()));
        cluster.run(2);
    }
    cluster.tell_approvers(
        ProcessId(1),
        ChainMessage::Notices(vec![notice(&cluster, ProcessId(1), report(39), 1)]),
    );
    cluster.expect_alert(Kind::Trespass, "n39");
    cluster.expect_alert(Kind::Flood, "n0");
    let shown = cluster.alerts_at(0).into_iter().filter(|alert| alert.kind == Kind::Trespass);
    assert_eq!(shown.count(), MAX_CULPRITS_PER_KIND + 1);
}

/// The liar shows each honest approver its own block and its own votes, at every height and round.
#[test]
fn a_two_faced_approver_neither_forks_nor_wedges_the_log() {
    for seed in 0..4 {
        let mut cluster = Cluster::running(seed);
        let liar = cluster.approvers[seed as usize];
        let honest: Vec<_> = cluster.approvers.iter().copied().filter(|&id| id != liar).collect();
        cluster.crash(liar);
        cluster.max_delay_ms = 30;
        cluster.lose_node(N0);
        for _ in 0..150 {
            for (face, &to) in [1, 1, 2].into_iter().zip(&honest) {
                let block = Arc::new(next_block(&mut cluster.chain(to).ledger().clone(), face, &[]));
                let (height, hash) = (block.header.height, Some(block.header.hash()));
                for round in 0..3 {
                    let vote = |phase| {
                        cluster.keys.identity(liar).sign(Vote {
                            charter: 0,
                            height,
                            round,
                            phase,
                            block: hash,
                        })
                    };
                    let votes = vec![vote(Phase::Prevote), vote(Phase::Precommit)];
                    cluster.send(liar, to, ControlMessage::Proposal { round, block: block.clone() });
                    cluster.send(liar, to, ControlMessage::Votes(votes));
                }
            }
            cluster.run(100);
        }
        assert!(cluster.is_repaired(N0));
        assert_eq!(cluster.expect_alert(Kind::DoubleVote, &format!("a{seed}")), Finding::Proven);
        cluster.assert_no_accusation();
    }
}

#[test]
fn a_second_vote_is_reported_although_its_height_has_passed() {
    let mut cluster = Cluster::without_coordinators(1);
    let (liar, header) = (cluster.approvers[0], next_block(&mut cluster.ledger(), 1, &[]).header);
    cluster.within(20_000, "two more blocks", |cluster| cluster.map().height() > header.height);
    let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
    let vote = Vote { charter, height, round: 0, phase: Phase::Prevote, block };

    let framed = Signed { signer: cluster.approvers[1], ..cluster.keys.identity(liar).sign(vote) };
    cluster.tell_approvers(liar, ControlMessage::Votes(vec![framed]));
    cluster.run(1_000);
    assert_eq!(cluster.alerts(), []);

    cluster.tell_approvers(liar, ControlMessage::Votes(vec![cluster.keys.identity(liar).sign(vote)]));
    assert_eq!(cluster.expect_alert(Kind::DoubleVote, "a0"), Finding::Proven);
}

#[test]
fn a_proposal_with_a_false_outcome_is_reported() {
    let mut cluster = Cluster::without_coordinators(1);
    let mut block = next_block(&mut cluster.ledger(), 1, &[]);
    block.header.map_digest = Hash::default();
    let (seat, forged) = (block.header.height as usize % 4, block.header.head());
    cluster.crash(cluster.approvers[seat]);
    cluster.tell_approvers(
        cluster.approvers[seat],
        ControlMessage::Proposal { round: 0, block: Arc::new(block) },
    );
    cluster.expect_alert(Kind::InvalidProposal, &format!("a{seat}"));
    assert_ne!(cluster.ledger().head(), forged);
}

#[test]
fn a_proposal_that_is_late_or_out_of_turn_is_reported_if_it_was_never_legal() {
    for blocks_late in [0, 3] {
        let mut cluster = Cluster::without_coordinators(1);
        let sound = next_block(&mut cluster.ledger(), 1, &[]);
        let mut forged = sound.clone();
        forged.header.orders_root = Hash::of("an order", "that no entry gives");
        for range in 0..blocks_late {
            let split =
                OperatorSplit { range: RangeId(range), version: 0, at: format!("k{range:09}x").into() };
            cluster.submit(&Entry::Split(cluster.keys.endorse(split)));
            cluster.run(100);
        }
        assert!(cluster.map().height() + 1 >= sound.header.height + u64::from(blocks_late));

        let seat = (sound.header.height as usize + 1) % 4;
        let propose = |block| ControlMessage::Proposal { round: 0, block: Arc::new(block) };
        if blocks_late > 0 {
            cluster
                .tell_approvers(cluster.approvers[sound.header.height as usize % 4], propose(sound.clone()));
            cluster.run(100);
            assert_eq!(cluster.alerts(), [], "an honest approver can be late");
        }
        cluster.tell_approvers(cluster.approvers[seat], propose(sound));
        cluster.run(100);
        let raised = Vec::from_iter(cluster.alerts().into_iter().map(|it| (it.kind, it.culprit)));
        assert_eq!(raised, [(Kind::LateProposal, Some(format!("a{seat}")))], "but never out of turn");
        cluster.tell_approvers(cluster.approvers[seat], propose(forged));
        cluster.expect_alert(Kind::InvalidProposal, &format!("a{seat}"));
    }
}

#[test]
fn one_approver_cannot_hurry_the_log() {
    let mut cluster = Cluster::without_coordinators(1);
    let block = Arc::new(next_block(&mut cluster.ledger(), 3_600_000, &[]));
    let seat = block.header.height as usize % 4;
    cluster.crash(cluster.approvers[seat]);
    cluster.tell_approvers(cluster.approvers[seat], ControlMessage::Proposal { round: 0, block });
    cluster.expect_alert(Kind::ClockSkew, &format!("a{seat}"));
    cluster.within(2_000, "next block", |cluster| cluster.map().height() == 2);
    assert!(cluster.map().time_ms() <= cluster.now(N0).unix_ms);
}

#[test]
fn no_flood_of_small_questions_is_answered_in_full() {
    let mut cluster = Cluster::running(1);
    let (a0, c0, head) = (cluster.approvers[0], cluster.coordinators[0], cluster.ledger().head());
    for id in 0..20_000 {
        cluster.send(cluster.coordinators[1], a0, ControlMessage::WantHints(0));
        cluster.send(cluster.observer, a0, ControlMessage::Query { id, question: Question::Status });
        cluster.send(c0, a0, ChainMessage::Poll { nonce: id, head, charter: 0, subscribe: false });
    }
    ["w", "c0", "c1"].into_iter().for_each(|name| _ = cluster.expect_alert(Kind::Flood, name));
    assert!((1..1_000).contains(&cluster.answers.len()));
}
