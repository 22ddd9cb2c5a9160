//! Retired nodes that run on, and outages that look the same to them.

use countersign_types::command::{Command, Op};
use countersign_types::{Millis, ProcessId, Role};

use super::rebuild_without;
use crate::cluster::{Cluster, DEAD_AFTER_MS, bytes, found};

/// Two voters, so many other nodes and a router are cut off together, and the range is rebuilt without them. They never hear
/// that operators shorten `dead_after` for that. The router asks `after_ms` from the cut.
fn rebuild_beside(nodes: usize, others: usize, dead_after_ms: Millis, after_ms: Millis) {
    let mut cluster = Cluster::new(nodes, 1);
    cluster.amend(|charter| charter.limits.dead_after_ms = dead_after_ms);
    let voters @ [one, another, survivor] = cluster.voters();
    cluster.set("k", "old");
    cluster.run(1_000);
    let spares = cluster.with_role(Role::Node).into_iter().filter(|node| !voters.contains(node));
    let lost: Vec<ProcessId> = [one, another].into_iter().chain(spares.take(others)).collect();
    let apart = [&lost[..], &[cluster.with_role(Role::Router)[1]]].concat();
    cluster.lose(move |sent| apart.contains(&sent.from.id) != apart.contains(&sent.to));
    let cut_ms = cluster.now_ms();
    cluster.amend(|charter| charter.limits.dead_after_ms = DEAD_AFTER_MS);
    rebuild_without(&mut cluster, &lost, survivor);
    cluster.set("k", "new");
    cluster.run((cut_ms + after_ms).saturating_sub(cluster.now_ms()));
    let reply = cluster.ask(1, Command::One(Op::Get { key: bytes("k") }));
    assert!(reply != found("old"), "a replaced range gave an old value");
    assert!(cluster.ask(1, Command::One(Op::Set { key: bytes("k"), value: bytes("lost") })).is_err());
}

#[test]
fn retired_nodes_serve_no_router_that_is_cut_off_with_them() {
    rebuild_beside(5, 0, DEAD_AFTER_MS, 0);
    rebuild_beside(6, 1, 600_000, 30_500);
}

/// They hear most nodes, but no approver lets them go on without the survivor.
#[test]
fn nor_if_they_are_most_of_the_cluster() {
    rebuild_beside(7, 2, 600_000, 60_000);
}

fn with_four_spares() -> (Cluster, Vec<ProcessId>) {
    let cluster = Cluster::new(7, 1);
    let spares =
        cluster.with_role(Role::Node).into_iter().filter(|it| !cluster.voters().contains(it)).collect();
    (cluster, spares)
}

#[test]
fn without_approvers_a_range_serves_for_as_long_as_its_nodes_hear_most_others() {
    let (mut cluster, spares) = with_four_spares();
    cluster.paused.extend(cluster.with_role(Role::Approver).iter().chain(&spares[..3]));
    for _ in 0..4 * DEAD_AFTER_MS / 100 {
        cluster.run(100);
        let asked_ms = cluster.now_ms();
        cluster.write("k");
        assert!(cluster.now_ms() - asked_ms < 100);
    }

    cluster.paused.insert(spares[3]);
    cluster.run(2 * DEAD_AFTER_MS);
    assert!(cluster.ask(0, Command::One(Op::Get { key: bytes("k") })).is_err());
    cluster.paused.remove(&spares[0]);
    cluster.assert_holds("k");
}

#[test]
fn without_approvers_a_node_that_has_returned_counts_although_the_map_calls_it_dead() {
    let (mut cluster, spares) = with_four_spares();
    let returned = spares[0];
    cluster.paused.insert(returned);
    cluster.run_until("it is dead", |cluster| cluster.map().is_dead(returned));
    cluster.run(1_000);
    cluster.paused.extend(cluster.with_role(Role::Approver));
    cluster.paused.remove(&returned);
    cluster.run(2_000);
    cluster.paused.extend(&spares[1..]);
    cluster.run(4 * DEAD_AFTER_MS);
    cluster.write("k");
}

#[test]
fn with_two_approvers_a_range_serves_however_many_other_nodes_are_down() {
    let (mut cluster, spares) = with_four_spares();
    cluster.paused.extend(spares);
    cluster.paused.extend(&cluster.with_role(Role::Approver)[2..]);
    cluster.run(4 * DEAD_AFTER_MS);
    cluster.write("k");
}
