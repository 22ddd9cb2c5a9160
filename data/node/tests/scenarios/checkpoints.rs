//! The turns in which a node of many copies begins a checkpoint.

use countersign_types::disk::Space;
use countersign_types::{Machine, Outbox, ProcessId, RangeId};

use crate::cluster::Cluster;

const RANGES: usize = 3_000;
const MOST_SAVED_IN_A_TURN: usize = 128;

/// Every copy of the node has changed, and a checkpoint is due at its next turn.
fn due() -> (Cluster, ProcessId) {
    let mut cluster = Cluster::new(3, RANGES);
    let [node, ..] = cluster.voters();
    cluster.write("k");
    cluster.run(1_000);
    cluster.slow_checkpoints.insert(node);
    cluster.disk(node).set_checkpoint_bytes(0);
    (cluster, node)
}

/// The ranges whose copies one turn saves.
fn turn(cluster: &mut Cluster, node: ProcessId) -> Vec<RangeId> {
    let (before, now) = (cluster.disk(node).contents(Space::Meta), cluster.now);
    cluster.node_mut(node).flush(now, &mut Outbox::default()).unwrap();
    let after = cluster.disk(node).contents(Space::Meta);
    let changed = after.iter().filter(|&(key, row)| before.get(key) != Some(row));
    let id = |key: &[u8]| Some(RangeId(u32::from_be_bytes(key.strip_prefix(b"r")?.try_into().ok()?)));
    changed.filter_map(|(key, _)| id(key)).collect()
}

#[test]
fn no_turn_saves_all_the_copies() {
    let (mut cluster, node) = due();
    let mut saved = Vec::new();
    while !cluster.disk(node).checkpoint_pending() {
        assert!(saved.is_empty() || cluster.node(node).unwrap().has_backlog(), "it would wait for a tick");
        saved.push(turn(&mut cluster, node).len());
    }
    assert_eq!((saved.iter().sum(), saved.iter().max()), (RANGES, Some(&MOST_SAVED_IN_A_TURN)));
}

#[test]
fn a_copy_that_changes_after_it_was_saved_is_saved_again() {
    let (mut cluster, node) = due();
    let range = *turn(&mut cluster, node).last().unwrap();
    let key = String::from_utf8(cluster.copy(node, range).unwrap().shape.span.start.to_vec()).unwrap();
    let last = |cluster: &Cluster| cluster.copy(node, range).unwrap().last;
    let saved = last(&cluster);
    cluster.write(&key);
    let written = last(&cluster);
    assert!(written > saved && !cluster.disk(node).checkpoint_pending());

    cluster.run_until("the checkpoint began", |it| it.disk(node).checkpoint_pending());
    cluster.disk(node).set_checkpoint_bytes(usize::MAX);
    cluster.slow_checkpoints.clear();
    cluster.run(100);
    cluster.lose_power(node);
    cluster.lose(move |sent| sent.touches(node));
    cluster.start(node);
    assert_eq!(last(&cluster), written);
}
