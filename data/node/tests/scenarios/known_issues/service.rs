//! Ranges that stop or are disturbed, although a majority of their voters run and hear each other.

use countersign_types::Role;
use countersign_types::command::Op;
use countersign_types::disk::{Space, Store};

use crate::cluster::{Cluster, DEAD_AFTER_MS, bytes, found};

/// A client tries for about 30 s.
#[track_caller]
fn assert_serves(cluster: &mut Cluster) {
    let deadline_ms = cluster.now_ms() + 10 * DEAD_AFTER_MS;
    loop {
        cluster.submit(0, Op::Set { key: bytes("probe"), value: bytes("probe") });
        if cluster.await_result(0).is_ok() {
            return;
        }
        assert!(cluster.now_ms() < deadline_ms, "the range does not serve");
        cluster.run(100);
    }
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_range_serves_when_one_of_two_machines_that_lost_power_returns() {
    let mut cluster = Cluster::new(3, 1);
    let [dark, node, _] = cluster.voters();
    cluster.write("a");
    [dark, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.start(node);
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_voter_that_needs_an_image_does_not_wait_for_the_death_of_another() {
    let mut cluster = Cluster::new(3, 1);
    let [_, failed, behind] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 60_000);
    cluster.lose(move |sent| sent.touches(behind));
    cluster.outrun_the_logs("a");
    cluster.crash(failed);
    cluster.heal();
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the range does not serve")]
fn known_issue_a_node_is_let_back_while_two_approvers_and_the_third_voter_are_down() {
    let mut cluster = Cluster::new(3, 1);
    let ([_, down, back], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
    cluster.lose(move |sent| sent.touches(back));
    cluster.run(2_000);
    [down, approvers[2], approvers[3]].into_iter().for_each(|id| cluster.crash(id));
    cluster.heal();
    assert_serves(&mut cluster);
}

#[test]
#[should_panic(expected = "the key waits")]
fn known_issue_a_key_that_is_wrong_on_the_leader_is_served_while_both_followers_reads_hang() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, followers @ ..] = cluster.voters();
    ["k", "sound"].into_iter().for_each(|key| cluster.write(key));
    cluster.run(5_000);
    cluster.slow_reads.extend(followers);
    cluster.run(2_000);
    cluster.disk(leader).store().put(Space::Data, bytes("k"), Some(bytes("altered")));
    cluster.submit(0, Op::Get { key: bytes("k") });
    let meanwhile = cluster.await_result(0);
    cluster.assert_holds("sound");
    cluster.slow_reads.clear();
    cluster.assert_holds("k");
    assert_eq!(meanwhile, found("k"), "the key waits");
}
