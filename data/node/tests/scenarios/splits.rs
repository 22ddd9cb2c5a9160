//! Splits that the map, or one of the voters, is slow to learn of, and wishes to split that must not be lost.

use countersign_types::command::{Command, Write};
use countersign_types::disk::Files;
use countersign_types::report::Kind;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Message, Millis, Role, Span};

use crate::cluster::{Cluster, FIRST, Sent, bytes};

#[test]
fn a_child_outlasts_a_restart_although_only_a_later_split_has_its_receipt() {
    let mut cluster = Cluster::new(3, 2);
    cluster.write("c");
    cluster.lost_receipts = Some(FIRST);
    let child = cluster.split("b");
    let later = cluster.split("z");
    cluster.run_until("the map has the later child", |cluster| cluster.map().version(later).is_some());
    cluster.run(1_000);
    assert!(child < later && cluster.map().version(child).is_none());

    for node in cluster.voters() {
        cluster.restart(node);
        assert!(cluster.copy(node, child).is_some());
    }
    cluster.heal();
    cluster.settle();
    cluster.assert_holds("c");
}

#[test]
fn a_receipt_is_sent_again_by_nodes_that_restart_with_a_map_that_lacks_its_range() {
    // A node holds its news until its map is younger than its start. To one whose clock gains, the old map soon seems so.
    [0, 10_000].into_iter().for_each(restart_with_a_receipt_owed);
}

fn restart_with_a_receipt_owed(ahead_ms: Millis) {
    let mut cluster = Cluster::new(3, 1);
    let nodes = cluster.voters();
    // The nodes save a recent block, and then no more.
    cluster.amend(|_| {});
    cluster.run(100);
    cluster.slow_files.extend(nodes);
    let child = cluster.split("b");
    cluster.settle();
    cluster.lost_receipts = Some(child);
    let grandchild = cluster.split("c");
    cluster.run(1_000);

    cluster.lose(move |sent| nodes.contains(&sent.to) && matches!(sent.message, Message::Chain(_)));
    nodes.into_iter().for_each(|node| cluster.restart(node));
    cluster.ahead_ms.extend(nodes.map(|node| (node, ahead_ms)));
    cluster.run(2_000);
    assert!(nodes.iter().all(|&node| cluster.node(node).unwrap().chain().map().version(child).is_none()));

    cluster.heal();
    cluster.settle();
    assert!(cluster.map().version(grandchild).is_some());
}

#[test]
fn a_snapshot_of_a_child_waits_until_its_parent_has_let_go_of_the_keys() {
    // The parent catches up from the log, or else by a snapshot of its own.
    for is_trimmed in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let [.., behind] = cluster.voters();
        cluster.write("a");
        cluster.write("y");
        cluster.lose(move |sent| sent.touches(behind));
        let child = cluster.split("m");
        cluster.write("z");
        if is_trimmed {
            cluster.outrun_the_logs("b");
        }

        cluster.lose(move |sent| match &sent.message {
            Message::Replica(ReplicaMessage::Notes { notes, .. }) if sent.to == behind => {
                notes.iter().any(|note| note.range == FIRST)
            }
            _ => false,
        });
        cluster.run(3_000);
        let is_piece = |sent: &Sent| matches!(&sent.message, Message::Replica(ReplicaMessage::Piece(it)) if it.range == child);
        assert!(cluster.history.iter().any(is_piece));
        assert!(!cluster.copy(behind, child).unwrap().ready);

        cluster.heal();
        cluster.settle();
        ["a", "y", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
    }
}

/// A range of 1 MiB that outgrows that while the log is stopped, and then loses its lowest keys.
fn queue_with_an_old_wish() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
    cluster.paused.extend(cluster.with_role(Role::Approver));
    enqueue(&mut cluster, 0..60);
    cluster.run(12_000);
    for keys in (0..55).map(|number| vec![bytes(&format!("q{number:03}"))]) {
        cluster.ask(0, Command::One(Write::Delete { keys }.into())).unwrap();
    }
    cluster
}

fn enqueue(cluster: &mut Cluster, numbers: std::ops::Range<usize>) {
    numbers.for_each(|number| cluster.set(&format!("q{number:03}"), &"x".repeat(20_000)));
}

#[test]
fn a_wish_to_split_follows_the_keys_of_a_queue() {
    let mut cluster = queue_with_an_old_wish();
    enqueue(&mut cluster, 60..130);
    cluster.run(3_000);
    cluster.paused.clear();
    cluster.run(10_000);
    assert_eq!(cluster.map().range_count(), 2);
}

#[test]
fn a_split_that_was_given_up_is_not_asked_for_again_without_a_cause() {
    let mut cluster = queue_with_an_old_wish();
    cluster.paused.clear();
    cluster.run(180_000);
    assert!(cluster.map().version(FIRST) <= Some(cluster.keys.map.version(FIRST).unwrap() + 1));
    assert_eq!(cluster.map().order(FIRST), None);
    enqueue(&mut cluster, 60..130);
    cluster.run_until("the range split", |cluster| cluster.map().range_count() == 2);
}

#[test]
fn restarts_amid_purges_do_not_use_up_what_a_node_may_tell_the_log() {
    restart_amid_purges(|_| ());
}

#[test]
fn nor_does_the_loss_of_its_own_account_of_that() {
    restart_amid_purges(|files| files.replace("log-space", &[]).unwrap());
}

fn restart_amid_purges(spoil: impl Fn(&mut dyn Files)) {
    let mut cluster = Cluster::new(3, 1);
    for round in 0..9 {
        for number in 0..40 {
            let start = format!("{round}:{number}:{}", "x".repeat(4_000));
            let span = Span { start: bytes(&start), end: Some(bytes(&format!("{start}~"))) };
            cluster.ask(0, Command::Purge { span }).unwrap();
        }
        cluster.run(5_000);
        for node in cluster.voters() {
            if round == 4 {
                spoil(&mut cluster.disk(node).files());
            }
            cluster.restart(node);
            cluster.settle();
        }
    }
    assert!(cluster.voters().iter().all(|&node| cluster.map().last_record(node) > 0));
    assert!(!cluster.reported.contains(&Kind::Flood));
}
