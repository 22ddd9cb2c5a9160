//! Processes that run on while another has, or has had, their node's place.

use countersign_types::command::Op;
use countersign_types::machine::TICK_MS;
use countersign_types::report::Kind;
use countersign_types::wire::health::{HealthMessage, Lease};
use countersign_types::{Message, ProcessId, Role};

use super::assert_awaits;
use crate::cluster::{Cluster, Host, Sent, bytes, found};

/// The `other` host comes back, and reaches only the second router. So does one more voter, and not the `third`.
/// The router is handed leases in the third's name that list no one, since it would believe no read without them.
#[track_caller]
fn assert_no_old_read(cluster: &mut Cluster, (node, other): (ProcessId, &mut Host), third: ProcessId) {
    let stale = cluster.with_role(Role::Router)[1];
    cluster.swap_host(node, other);
    cluster.lose(move |sent| !sent.touches(stale) || sent.touches(third));
    cluster.submit(1, Op::Get { key: bytes("a") });
    let result = loop {
        for sent in std::mem::take(&mut cluster.lost).into_iter().filter(|sent| sent.to == third) {
            if let Message::Health(HealthMessage::AskLease { session, asked_ms, .. }) = sent.message {
                let lease = Lease { asked_ms, listed: Vec::new() };
                let message = HealthMessage::Lease { session, lease }.into();
                cluster.deliver_again(&[Sent { from: third.into(), to: stale, message }]);
            }
        }
        match cluster.poll_result(1) {
            Some(result) => break result,
            None => cluster.run(TICK_MS),
        }
    };
    assert!(result != found("a"), "an old value was read");
}

#[test]
fn a_displaced_process_confirms_no_read_with_a_voter_that_has_recorded_the_other() {
    for (displaced, behind) in [(1, 0), (0, 1)] {
        let (mut cluster, mut other) = (Cluster::new(3, 1), Host::default());
        let (voters, stale) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
        let (node, behind) = (voters[displaced], voters[behind]);
        cluster.write("a");
        cluster.run(2_000);
        cluster.swap_host(node, &mut other);
        cluster.start(node);
        cluster.run_until("it had every voter's answer", |it| {
            !it.copy(node, crate::cluster::FIRST).unwrap().is_asking
        });
        cluster.lose(move |sent| sent.touches(behind) || sent.touches(stale));
        cluster.set("a", "new");
        assert_no_old_read(&mut cluster, (node, &mut other), voters[2]);
    }
}

#[test]
fn nor_with_one_that_it_has_shut_out_and_that_never_met_its_clone() {
    let (mut cluster, mut other) = (Cluster::new(3, 1), Host::default());
    let ([node, behind, third], stale) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.write("a");
    cluster.run(2_000);
    cluster.paused.extend([behind, stale]);
    cluster.run(2_000);
    other.disk.restore(&cluster.back_up(node));
    cluster.swap_host(node, &mut other);
    cluster.start(node);
    cluster.set("a", "new");
    cluster.paused.clear();
    assert_no_old_read(&mut cluster, (node, &mut other), third);
}

#[test]
fn a_process_that_is_put_back_with_its_memory_makes_no_majority_once_an_approver_has_answered() {
    // Nothing in a run is random, so the second cluster's machine is a snapshot of the first's.
    let [mut cluster, mut earlier] = [(); 2].map(|()| Cluster::new(3, 1));
    let ([leader, node, behind], mut snapshot) = (cluster.voters(), Host::default());
    earlier.swap_host(node, &mut snapshot);
    cluster.lose(move |sent| sent.touches(behind) && matches!(sent.message, Message::Replica(_)));
    cluster.write("a");
    cluster.run(600);

    cluster.lose_power(leader);
    cluster.swap_host(node, &mut snapshot);
    cluster.run_until("the disk was found old", |it| it.reported.contains(&Kind::DiskOld));
    cluster.heal();
    assert_awaits(&mut cluster, leader, "a");
}

/// A follower's disk is cloned while it is cut off with the leader and a router, and operators vouch for the clone.
fn vouch_for_a_clone_among(nodes: usize) {
    let (mut cluster, mut other) = (Cluster::new(nodes, 1), Host::default());
    let ([leader, node, _], stale) = (cluster.voters(), cluster.with_role(Role::Router)[1]);
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.write("a");
    other.disk.restore(&cluster.back_up(node));
    cluster.swap_host(node, &mut other);
    cluster.paused.extend([leader, stale]);
    cluster.start_on_operators_word(node);
    cluster.set("a", "new");

    cluster.swap_host(node, &mut other);
    cluster.paused.clear();
    let apart = [leader, node, stale];
    cluster.lose(move |sent| apart.contains(&sent.from.id) != apart.contains(&sent.to));
    cluster.run(31_000);
    cluster.submit(1, Op::Get { key: bytes("a") });
    assert!(cluster.await_result(1) != found("a"), "an old value was read");
}

#[test]
fn a_process_that_is_cut_off_stops_within_half_a_minute_beside_a_clone_that_operators_vouch_for() {
    vouch_for_a_clone_among(5);
}

#[test]
fn so_it_does_if_most_nodes_are_cut_off_with_it() {
    vouch_for_a_clone_among(3);
}
