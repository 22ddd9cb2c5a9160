//! No move is ordered to a node that is down, where the range has a choice or can wait.

use countersign_types::order::{Order, Task};
use countersign_types::{Member, Millis, ProcessId, Role};

use crate::harness::Cluster;
use crate::old_keys::amend;
use crate::script::N0;

/// Its rack has a third node, which is up.
#[test]
fn a_repair_does_not_wait_for_a_destination_that_is_down() {
    let (mut cluster, held) = (Cluster::new(9, 3, 256, 1), ProcessId(3));
    let processes = [&cluster.approvers[..], &cluster.coordinators, &cluster.routers[..1]].concat();
    processes.into_iter().for_each(|id| cluster.start(id));
    let hold = cluster.keys.amendment(|charter| charter.members[3].maintenance_until_ms = Millis::MAX);
    amend(&mut cluster, hold);
    cluster.carries_out_orders = false;
    [N0, held].into_iter().for_each(|node| cluster.lose_node(node));
    cluster.within(10_000, "death", |cluster| cluster.map().is_dead(N0));
    cluster.run(15_000);
    let waits =
        |order: &&Order| matches!(order.task, Task::Move { add: Some(seat), .. } if seat.node == held);
    assert_eq!(cluster.map().orders().filter(waits).count(), 0, "ranges wait for the node that is down");
    assert!(cluster.map().degraded().all(|range| cluster.map().order(range).is_some()));
    assert_eq!(cluster.map().term(), 0);
}

/// They are in ranges' windows at once, which makes moves to them due.
fn with_unstarted_nodes(held_until_ms: Millis) -> (Cluster, [ProcessId; 2]) {
    let mut cluster = Cluster::running(1);
    let first = cluster.genesis.charter.members.len() as u16;
    let admit = cluster.keys.amendment(|charter| {
        charter.members.extend(["a", "b"].map(|it| Member {
            maintenance_until_ms: held_until_ms,
            ..countersign_testbed::member(format!("new-{it}"), Role::Node, it.into())
        }));
    });
    let new = [first, first + 1].map(ProcessId);
    new.into_iter().for_each(|node| cluster.lose_node(node));
    cluster.carries_out_orders = false;
    amend(&mut cluster, admit);
    (cluster, new)
}

#[test]
fn no_copy_is_sent_to_admitted_nodes_that_have_never_run() {
    let (mut cluster, new) = with_unstarted_nodes(0);
    cluster.within(10_000, "their deaths", |it| new.iter().all(|&node| it.map().is_dead(node)));
    assert_eq!(new.map(|node| cluster.map().load(node).held), [0, 0], "copies were sent to them");
}

#[test]
fn the_coordinator_is_not_blamed_for_waiting_and_sends_them_copies_once_they_run() {
    let (mut cluster, new) = with_unstarted_nodes(Millis::MAX);
    cluster.run(20_000);
    assert_eq!((cluster.map().orders().len(), cluster.map().term()), (0, 0));
    cluster.keys.map = cluster.map().clone();
    cluster.down.clear();
    cluster.within(3_000, "moves to them", |it| new.iter().all(|&node| it.map().load(node).held > 0));
}
