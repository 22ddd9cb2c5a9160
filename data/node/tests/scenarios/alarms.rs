//! Ordinary repairs, drains and load raise no alarm.

use countersign_types::command::Op;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, ControlMessage, Question};
use countersign_types::{Message, Peer, ProcessId, Role};

use crate::cluster::{Cluster, Sent, bytes};
use crate::images::is_piece;
use crate::repairs::asks_to_begin;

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
