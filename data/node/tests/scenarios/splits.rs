//! Splits that the map, or one of the voters, is slow to learn of.

use countersign_types::Message;
use countersign_types::wire::replica::ReplicaMessage;

use crate::cluster::{Cluster, FIRST, Sent};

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
    let mut cluster = Cluster::new(3, 1);
    let nodes = cluster.voters();
    cluster.slow_files.extend(nodes);
    let child = cluster.split("b");
    cluster.settle();
    cluster.lost_receipts = Some(child);
    let grandchild = cluster.split("c");
    cluster.run(1_000);

    cluster.lose(move |sent| nodes.contains(&sent.to) && matches!(sent.message, Message::Chain(_)));
    nodes.into_iter().for_each(|node| cluster.restart(node));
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
