//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail at that assertion alone.

use countersign_rules::Testimony;
use countersign_types::block::{Phase, Vote};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;

use crate::checkpoints::{aged, assert_whole, start_empty};
use crate::harness::Cluster;
use crate::inventions::{assert_reported, tell_the_others, testify};
use crate::old_keys::{amend, false_past, rotated, start_on_the_first_charter};
use crate::script::N0;

#[test]
#[should_panic(expected = "it took the old keys' log")]
fn known_issue_a_router_with_an_old_charter_file_takes_no_log_from_replaced_keys() {
    let (mut cluster, old_keys) = rotated();
    let (liar, router) = (cluster.approvers[0], cluster.routers[1]);
    start_on_the_first_charter(&mut cluster, router);
    cluster.separate(&[router], &cluster.approvers.clone()[1..]);
    cluster.cut.insert((router, liar));
    let (forged, blocks) = false_past(&cluster, &old_keys, 3, 1);
    cluster.send(liar, router, ChainMessage::Blocks { blocks, head: forged.head() });
    cluster.run(1_000);
    assert_ne!(cluster.chain(router).head(), forged.head(), "it took the old keys' log");
}

#[test]
#[should_panic(expected = "the log has forked")]
fn known_issue_three_approvers_on_old_disks_that_reach_no_one_who_knows_better_do_not_fork_the_log() {
    let mut cluster = Cluster::running(1);
    let restored = cluster.approvers[1..].to_vec();
    let images: Vec<_> = restored.iter().map(|id| cluster.disks[id].image()).collect();
    cluster.run(20_000);
    cluster.separate(&restored, &[cluster.approvers[0], cluster.routers[0]]);
    cluster.coordinators.clone().into_iter().for_each(|id| cluster.crash(id));
    for (&id, image) in restored.iter().zip(&images) {
        cluster.crash(id);
        cluster.disks[&id].restore(image);
    }
    restored.iter().for_each(|&id| cluster.start(id));
    cluster.run(15_000);
    cluster.cut.clear();
    cluster.run(10_000);
    assert!(cluster.processes.keys().all(|&id| !cluster.chain(id).forked()), "the log has forked");
}

#[test]
#[should_panic(expected = "nothing is repaired")]
fn known_issue_two_approvers_cannot_stop_the_log() {
    let mut cluster = Cluster::running(1);
    (0..2).for_each(|seat| cluster.crash(cluster.approvers[seat]));
    cluster.lose_node(N0);
    cluster.run(30_000);
    assert!(cluster.is_repaired(N0), "nothing is repaired");
}

#[test]
#[should_panic(expected = "one approver slowed the replay")]
fn known_issue_an_approver_that_gives_nothing_does_not_slow_a_newcomers_replay() {
    let replay_ms = |is_silent| {
        let mut cluster = aged();
        let (liar, new) = (cluster.approvers[0], cluster.approvers[3]);
        start_empty(&mut cluster, new);
        cluster.within(100, "checkpoint", |cluster| cluster.chain(new).skipped_to() > 0);
        if is_silent {
            cluster.cut.insert((liar, new));
        }
        let began_ms = cluster.now_ms;
        assert_whole(&mut cluster, new);
        cluster.now_ms - began_ms
    };
    let [usual_ms, slowed_ms] = [false, true].map(replay_ms);
    assert!(slowed_ms < 2 * usual_ms, "one approver slowed the replay from {usual_ms} ms to {slowed_ms}");
}

#[test]
#[should_panic(expected = "no alert names the sender")]
fn known_issue_the_use_of_a_key_that_was_just_replaced_is_reported() {
    let mut cluster = Cluster::running(1);
    let (liar, old) = (cluster.approvers[0], cluster.keys.identity(cluster.approvers[3]));
    let rotation = cluster.keys.rotation(old.id);
    amend(&mut cluster, rotation);
    cluster.crash(old.id);
    cluster.start(old.id);
    cluster.run(3_000);
    let (charter, height) = (0, cluster.map().height());
    let vote = old.sign(Vote { charter, height, round: 7, phase: Phase::Prevote, block: None });
    tell_the_others(&mut cluster, ControlMessage::Votes(vec![vote]).into());
    assert_reported(&mut cluster, liar);
}

/// The first approver gives it to the others.
fn assert_testimony_is_reported(mut cluster: Cluster, testimony: Testimony) {
    let liar = cluster.keys.identity(cluster.approvers[0]);
    cluster.run(15_000);
    let message = testify(&cluster, &liar, testimony);
    tell_the_others(&mut cluster, message);
    assert_reported(&mut cluster, liar.id);
}

#[test]
#[should_panic(expected = "no alert names the sender")]
fn known_issue_false_testimony_that_a_dead_node_is_heard_is_reported() {
    let mut cluster = Cluster::running(1);
    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    let heard = vec![cluster.map().incarnation(N0)];
    assert_testimony_is_reported(cluster, Testimony { heard, ..Testimony::default() });
}

#[test]
#[should_panic(expected = "no alert names the sender")]
fn known_issue_false_testimony_that_the_coordinator_is_idle_is_reported() {
    let cluster = Cluster::running(1);
    let idle = Some(cluster.map().term());
    assert_testimony_is_reported(cluster, Testimony { idle, ..Testimony::default() });
}
