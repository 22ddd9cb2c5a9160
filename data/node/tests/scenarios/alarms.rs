//! Ordinary repairs, drains and load raise no alarm.

use countersign_types::command::Op;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::wire::raft::{RaftMessage, Slice};
use countersign_types::wire::replica::Body;
use countersign_types::{Message, Peer, ProcessId, Role, Standing};

use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::images::is_piece;
use crate::parting::forge;
use crate::repairs::asks_to_begin;
use crate::stalls::has_note;

fn is_answer(sent: &Sent) -> bool {
    matches!(sent.message, Message::Control(ControlMessage::Answer { .. }))
}

/// What `status` shows as short of healthy copies. The cluster must be losing the approvers' answers.
fn short_ranges(cluster: &mut Cluster) -> u64 {
    let (from, to) =
        (Peer { id: cluster.with_role(Role::Observer)[0], guest: 1 }, cluster.with_role(Role::Approver)[0]);
    let message = ControlMessage::Query { id: 0, question: Question::Status }.into();
    cluster.deliver_again(&[Sent { from, to, message }]);
    match cluster.lost.iter().rfind(|sent| is_answer(sent)).map(|sent| &sent.message) {
        Some(Message::Control(ControlMessage::Answer { answer, .. })) => match &**answer {
            Answer::Status(status) => status.under_replicated,
            other => panic!("{other:?}"),
        },
        _ => panic!("no answer"),
    }
}

#[test]
fn a_copy_that_waits_for_its_turn_on_its_node_is_not_called_stuck() {
    let mut cluster = Cluster::new(4, 48);
    cluster.amend(|charter| charter.limits.repair_bytes_per_s = 20_000);
    for range in cluster.map().ranges().collect::<Vec<_>>() {
        let key = [&cluster.map().span(range).unwrap().start[..], b"k"].concat().into();
        cluster.submit(0, Op::Set { key, value: vec![0; 100_000].into() });
        cluster.await_result(0).unwrap();
    }
    cluster.crash(ProcessId(0));
    cluster.lose(is_piece);
    let run_with_late_pieces = |cluster: &mut Cluster, ms| {
        for _ in 0..ms / 100 {
            cluster.run(100);
            let late = std::mem::take(&mut cluster.lost);
            cluster.deliver_again(&late);
        }
    };
    run_with_late_pieces(&mut cluster, 40_000);
    assert!(cluster.map().copies_on(ProcessId(0)) > 0, "no copy has waited for long");
    run_with_late_pieces(&mut cluster, 60_000);
    assert_eq!(cluster.map().copies_on(ProcessId(0)), 0);
    assert!(!cluster.reported.contains(&Kind::RepairHeld), "{:?}", cluster.details);
}

/// The voters compare their data meanwhile, and ask the destination too.
#[test]
fn the_destination_of_a_move_that_has_not_begun_takes_no_image_and_is_not_called_stuck() {
    let mut cluster = Cluster::new(4, 1);
    cluster.write("a");
    cluster.lose(asks_to_begin);
    cluster.drain(cluster.voters()[2]);
    cluster.run(120_000);
    assert!(!cluster.reported.contains(&Kind::RepairHeld), "{:?}", cluster.details);
    assert!(!cluster.history.iter().any(is_piece));
}

#[test]
fn a_drain_under_load_leaves_no_range_short_of_copies() {
    let mut cluster = Cluster::new(4, 64);
    cluster.run(20_000);
    cluster.lose(is_answer);
    cluster.drain(ProcessId(0));
    for turn in 0..500 {
        // Each step of a move then lasts long enough for a heartbeat to see it.
        cluster.slow_logs = (0..4).filter(|_| turn % 5 != 0).map(ProcessId).collect();
        cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("a") });
        cluster.run(20);
        assert_eq!(short_ranges(&mut cluster), 0, "in turn {turn}");
    }
    assert_eq!(cluster.map().copies_on(ProcessId(0)), 0);
}

/// The node answers pings, but gets no entries.
fn make_trail(cluster: &mut Cluster, node: ProcessId) {
    cluster.lose(move |sent| {
        is_answer(sent) || (sent.to == node && matches!(sent.message, Message::Replica(_)))
    });
    cluster.write("a");
}

#[test]
fn a_follower_that_trails_with_no_fault_counts_only_once_that_has_lasted() {
    let mut cluster = Cluster::new(3, 1);
    let [.., slow] = cluster.voters();
    cluster.run(20_000);
    cluster.lose(is_answer);
    make_trail(&mut cluster, slow);
    cluster.run(1_200);
    assert_eq!(short_ranges(&mut cluster), 0);
    cluster.run(3_500);
    assert_eq!(short_ranges(&mut cluster), 1);
}

#[test]
fn one_that_trails_after_a_pause_counts_at_once() {
    let mut cluster = Cluster::new(3, 1);
    let [.., slow] = cluster.voters();
    cluster.run(20_000);
    cluster.stall(&[slow], 2_000, |_| {});
    cluster.run(1_000);
    cluster.lose(is_answer);
    assert_eq!(short_ranges(&mut cluster), 0);
    make_trail(&mut cluster, slow);
    cluster.run(1_200);
    assert_eq!(short_ranges(&mut cluster), 1);
}

/// The leader gives a write to a move's learner alone, and says that it is committed. No voter has passed it.
#[test]
fn a_lying_leader_cannot_have_a_learner_report_dropped_writes() {
    let mut cluster = Cluster::new(5, 1);
    let [liar, honest @ ..] = cluster.voters();
    let is_consent = |sent: &Sent| has_note(sent, |it| matches!(it, Body::Consent { version: 1.., .. }));
    cluster.write("a");
    cluster.lose(is_consent);
    cluster.drain(honest[1]);
    let learner = |it: &Cluster| it.copy(liar, FIRST).unwrap().shape.learner;
    cluster.run_until("the move had begun", |it| learner(it).is_some());
    let learner = learner(&cluster).unwrap().node;
    cluster.run_until("it had its image", |it| it.copy(learner, FIRST).is_some_and(|copy| copy.ready));
    cluster.run(100);
    cluster.lose(move |sent| is_consent(sent) || (sent.from.id == liar && honest.contains(&sent.to)));
    cluster.submit(1, Op::Set { key: bytes("a"), value: bytes("unanswered") });
    cluster.run(60);
    let after = cluster.copy(learner, FIRST).unwrap().last;
    let lie = Slice { after, entries: Default::default(), commit: after.index, held: 0, oldest: false };
    forge(&mut cluster, [liar, learner], FIRST, after.term, RaftMessage::Append(lie));
    cluster.run(200);
    assert!(cluster.copy(learner, FIRST).unwrap().applied < after, "it applied what no voter had passed");
    assert_eq!(cluster.poll_result(1), None);

    [cluster.with_role(Role::Router)[1], liar].into_iter().for_each(|id| cluster.crash(id));
    cluster.heal();
    cluster.run_until("it died", |it| it.map().is_dead(liar));
    cluster.amend(|charter| charter.members[usize::from(liar.0)].standing = Standing::Retired);
    cluster.run(10_000);
    cluster.assert_holds("a");
    assert!(!cluster.reported.contains(&Kind::WritesDropped), "a false alarm: {:?}", cluster.details);
}

/// A source hashes the stored entries that the asker already has, and does not check their seals. No one lies, and no log differs.
#[test]
fn an_altered_entry_that_a_source_skips_is_not_reported_as_a_fork() {
    let mut cluster = Cluster::storing_missed(3, 1, u64::MAX);
    let [_, source, away] = cluster.voters();
    // It then stores in one row what the leader stores in several.
    cluster.log_bytes = 1 << 20;
    cluster.restart(source);
    cluster.settle();
    cluster.crash(away);
    cluster.write("a");
    // It takes two slices to catch up, and the leader's ends within one of those rows.
    for _ in 0..250 {
        let applied = |it: &Cluster| it.copy(source, FIRST).unwrap().applied.index;
        let before = applied(&cluster);
        cluster.set("filler", &"x".repeat(1_500));
        for index in before + 1..=applied(&cluster) {
            *cluster.node_mut(source).entry_mut(FIRST, index).unwrap().last_mut().unwrap() ^= 1;
        }
    }
    cluster.write("b");
    cluster.stop(source);
    cluster.start(source);
    cluster.run(2_000);
    cluster.start(away);
    cluster.run(5_000);
    cluster.settle();
    ["a", "b"].into_iter().for_each(|key| cluster.assert_holds(key));
    assert!(!cluster.reported.contains(&Kind::WritesDropped));
    assert!(!cluster.reported.contains(&Kind::ForkedRange), "honest copies were said to have forked");
}
