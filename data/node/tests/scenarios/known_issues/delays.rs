//! Requests and repairs that take longer than they should, and memory past its bound.

use countersign_testbed::genesis;
use countersign_types::command::Command;
use countersign_types::machine::TICK_MS;
use countersign_types::snapshot::{CutRequest, SnapshotId};
use countersign_types::{Bytes, ProcessId, Role};

use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST};
use crate::sessions::with_readers;

#[test]
#[should_panic(expected = "a reader has paused the write")]
fn known_issue_a_readers_key_pauses_no_write() {
    let (mut cluster, [reader, _]) = with_readers();
    cluster.start_as_client(reader);
    cluster.run(1_000);
    for node in cluster.voters() {
        cluster.router(2).send_cut(node, SnapshotId(7), CutRequest::Hold);
    }
    cluster.run(TICK_MS);
    let began_ms = cluster.now_ms();
    cluster.write("k");
    assert!(cluster.now_ms() - began_ms < 100, "a reader has paused the write");
}

/// The first run shows where the repair goes. In the second that node fails before the repair is due, and is not yet dead.
#[test]
#[should_panic(expected = "the repair goes to a node that is down")]
fn known_issue_a_repair_passes_over_its_only_destination_while_that_is_down() {
    let destination = |down: Option<ProcessId>| {
        let mut cluster = Cluster::found(genesis(9, 3, 1), 0);
        cluster.crash(cluster.voters()[2]);
        cluster.run(DEAD_AFTER_MS - 500);
        down.into_iter().for_each(|node| cluster.crash(node));
        cluster.run_until("a repair was ordered", |it| !it.map().arriving(FIRST).is_empty());
        assert!(down.is_none_or(|node| !cluster.map().is_dead(node)));
        cluster.map().arriving(FIRST)[0].node
    };
    let usual = destination(None);
    assert_ne!(destination(Some(usual)), usual, "the repair goes to a node that is down");
}

/// Each copy bounds its own marks, and nothing bounds a node's. These keys are never written.
#[test]
#[should_panic(expected = "the marks grow with the ranges")]
fn known_issue_a_nodes_memory_for_watched_keys_has_a_bound() {
    let marks_bytes = |ranges: usize| {
        let mut cluster = Cluster::new(3, 1);
        let tag = |range: usize| format!("{{{range:02}}}");
        (1..ranges).rev().for_each(|range| _ = (cluster.split(&tag(range)), cluster.settle()));
        for (range, first) in (0..ranges).flat_map(|range| (0..9).map(move |part| (range, part * 1_000))) {
            let keys = (first..first + 1_000).map(|at| Bytes::from(format!("{}{at}", tag(range)))).collect();
            cluster.ask(0, Command::Watch { keys }).unwrap();
        }
        cluster.settle();
        let node = cluster.node(cluster.with_role(Role::Node)[0]).unwrap();
        node.copies().map(|copy| node.summary(copy.shape.range).unwrap().marks.bytes()).sum::<usize>()
    };
    let [one, eight] = [1, 8].map(marks_bytes);
    assert!(one > 0 && eight < 8 * one, "the marks grow with the ranges, from {one} bytes to {eight}");
}
