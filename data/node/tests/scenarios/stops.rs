//! A copy that restarts goes on without a silent voter only on a proof, or on operators' word.

use countersign_types::report::Kind;
use countersign_types::wire::health::HealthMessage::{Heartbeat, HeartbeatAck, Witnessed};
use countersign_types::{Message, ProcessId, Role};

use crate::claims::is_claim;
use crate::cluster::{Cluster, DEAD_AFTER_MS, FIRST, Sent};

pub fn is_ready(cluster: &Cluster, node: ProcessId) -> bool {
    cluster.copy(node, FIRST).unwrap().ready
}

/// Runs until well after the silent voter's death.
#[track_caller]
pub fn assert_waits(cluster: &mut Cluster, node: ProcessId) {
    cluster.run(3 * DEAD_AFTER_MS);
    assert!(!is_ready(cluster, node));
}

/// With no health messages, no one remembers how far a disk has come, and no approver records a start.
/// Claims and deposits say nothing of starts or disks, and no write goes without them beside a silent voter.
pub fn is_health_with(sent: &Sent, node: ProcessId, others: &[ProcessId]) -> bool {
    matches!(sent.message, Message::Health(_))
        && !is_claim(sent)
        && sent.touches(node)
        && others.iter().any(|&id| sent.touches(id))
}

#[test]
fn each_voter_restarts_at_once_beside_one_that_is_down_although_an_approver_is_too() {
    for stopped in [1, 2] {
        let mut cluster = Cluster::new(3, 1);
        let (down, node) = (cluster.voters()[0], cluster.voters()[stopped]);
        cluster.write("a");
        cluster.crash(cluster.with_role(Role::Approver)[3]);
        cluster.stop(node);
        cluster.crash(down);
        let started_ms = cluster.now_ms();
        for _ in 0..2 {
            cluster.start(node);
            cluster.write("b");
            cluster.stop(node);
        }
        assert!(cluster.now_ms() - started_ms < DEAD_AFTER_MS - 1_000);
    }
}

fn restart_together(cluster: &mut Cluster, nodes: [ProcessId; 2]) {
    let all = [&nodes[..], &cluster.with_role(Role::Approver)].concat();
    all.iter().for_each(|&id| cluster.stop(id));
    all.iter().for_each(|&id| cluster.start(id));
}

#[test]
fn a_whole_cluster_restarts_at_once_beside_a_node_that_is_down() {
    let mut cluster = Cluster::new(3, 1);
    let [down, one, other] = cluster.voters();
    cluster.write("a");
    cluster.crash(down);
    for _ in 0..2 {
        let started_ms = cluster.now_ms();
        restart_together(&mut cluster, [one, other]);
        cluster.write("b");
        assert!(cluster.now_ms() - started_ms < 2_000);
    }
}

/// Only the approvers see the start in between. They then crash, or stop cleanly.
#[test]
fn a_stop_is_void_after_a_later_start_however_its_witnesses_have_restarted() {
    for is_clean in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let ([leader, node, behind], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        cluster.stop(node);
        let stopped = cluster.back_up(node);
        approvers.iter().for_each(|&id| cluster.stop(id));
        approvers.iter().for_each(|&id| cluster.start(id));
        cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
        cluster.start(node);
        cluster.write("a");

        [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
        approvers.iter().for_each(|&id| if is_clean { cluster.stop(id) } else { cluster.crash(id) });
        cluster.disk(node).restore(&stopped);
        cluster.heal();
        approvers.iter().chain([&node]).for_each(|&id| cluster.start(id));
        assert_waits(&mut cluster, node);
        cluster.start(leader);
        cluster.settle();
        cluster.assert_holds("a");
    }
}

#[track_caller]
fn assert_serves_after_start(cluster: &mut Cluster, ids: &[ProcessId]) {
    let started_ms = cluster.now_ms();
    ids.iter().for_each(|&id| cluster.start(id));
    cluster.write("b");
    assert!(cluster.now_ms() - started_ms < 2_000);
}

#[test]
fn a_clean_stop_is_proved_to_a_voter_that_has_missed_many_starts() {
    let mut cluster = Cluster::storing_missed(3, 1, 1 << 20);
    let [down, node, away] = cluster.voters();
    cluster.amend(|charter| charter.limits.dead_after_ms = 600_000);
    cluster.write("a");
    cluster.stop(away);
    for _ in 0..36 {
        cluster.stop(node);
        cluster.start(node);
        cluster.write("a");
    }
    cluster.run(2_000);
    cluster.stop(node);
    cluster.start(away);
    cluster.write("c");
    cluster.run(2_000);
    cluster.crash(down);
    assert_serves_after_start(&mut cluster, &[node]);
    cluster.assert_holds("c");
}

#[test]
fn a_process_that_crashes_again_and_again_serves_beside_a_node_that_failed_after_it() {
    for crashes in 0..8 {
        let mut cluster = Cluster::new(3, 1);
        let [down, node, _] = cluster.voters();
        cluster.write("a");
        [node, down].into_iter().for_each(|id| cluster.crash(id));
        for life in 0..crashes {
            cluster.start(node);
            cluster.run(40 * life);
            cluster.crash(node);
        }
        assert_serves_after_start(&mut cluster, &[node]);
        cluster.assert_holds("a");
    }
}

#[test]
fn a_whole_site_loses_power_after_a_node_has_failed_and_serves_without_it() {
    let mut cluster = Cluster::new(3, 1);
    let [down, one, other] = cluster.voters();
    cluster.lose_power(down);
    cluster.write("a");
    let site = [&[one, other][..], &cluster.with_role(Role::Approver)].concat();
    for _ in 0..2 {
        cluster.run(1_000);
        site.iter().for_each(|&id| cluster.lose_power(id));
        assert_serves_after_start(&mut cluster, &site);
    }
    cluster.assert_holds("a");
}

/// The approvers hear of no mark, so that only the record of starts can give the disk away.
#[test]
fn a_disk_that_has_forgotten_letting_a_node_back_is_not_believed() {
    let mut cluster = Cluster::new(3, 1);
    let [back, node, behind] = cluster.voters();
    cluster.crash(back);
    cluster.write("a");
    cluster.run(1_500);
    let backup = cluster.back_up(node);
    cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
    cluster.start(back);
    cluster.write("b");

    [back, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(node).restore(&backup);
    cluster.heal();
    cluster.start(node);
    assert_waits(&mut cluster, node);
    assert!(cluster.reported.contains(&Kind::DiskOld));
    cluster.start(back);
    cluster.settle();
    cluster.assert_holds("b");
}

#[test]
fn a_node_is_let_back_without_approvers_if_all_the_voters_are_there() {
    let mut cluster = Cluster::new(3, 1);
    let [back, _, other] = cluster.voters();
    cluster.crash(back);
    cluster.run(2_000);
    cluster.with_role(Role::Approver).into_iter().for_each(|id| cluster.crash(id));
    cluster.start(back);
    cluster.run(1_000);
    // These record no start.
    cluster.has_rubber_stamps = true;
    cluster.crash(other);
    assert_serves_after_start(&mut cluster, &[]);
}

#[test]
fn operators_vouch_for_one_start_and_never_for_an_empty_disk() {
    let mut cluster = Cluster::new(3, 1);
    let [down, node, _] = cluster.voters();
    cluster.write("a");
    [down, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.start(node);
    assert_waits(&mut cluster, node);
    let earlier = cluster.start_id(node);
    cluster.lose_power(node);
    cluster.start(node);
    cluster.amend(|charter| charter.vouched_starts = [(node, earlier)].into());
    assert_waits(&mut cluster, node);
    cluster.vouch_for(node);
    assert_serves_after_start(&mut cluster, &[]);
    cluster.assert_holds("a");

    cluster.lose_power(node);
    cluster.disk(node).wipe();
    cluster.lose(move |sent| {
        matches!(&sent.message, Message::Health(HeartbeatAck { your_mark: Some(_), .. })) && sent.to == node
    });
    cluster.start(node);
    cluster.vouch_for(node);
    assert_waits(&mut cluster, node);
    cluster.heal();
    assert_waits(&mut cluster, node);
}

/// The second start tells no one how far its log has come, since its test of the disk never ends.
#[test]
fn a_stop_is_void_after_a_start_that_only_the_voters_saw_on_that_disk_or_an_empty_one() {
    for is_emptied in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let ([leader, node, behind], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        cluster.stop(node);
        let stopped = cluster.back_up(node);
        if is_emptied {
            cluster.disk(node).wipe();
        }
        let hidden = approvers.clone();
        cluster.lose(move |sent| is_health_with(sent, node, &hidden));
        cluster.start(node);
        cluster.settle();
        cluster.lose(move |sent| is_health_with(sent, node, &approvers) || sent.touches(behind));
        cluster.write("a");

        [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
        cluster.disk(node).restore(&stopped);
        cluster.heal();
        cluster.start(node);
        assert_waits(&mut cluster, node);
        cluster.start(leader);
        cluster.settle();
        cluster.assert_holds("a");
    }
}

#[test]
fn and_after_one_that_the_remaining_voter_never_saw() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, node, behind] = cluster.voters();
    cluster.stop(node);
    let stopped = cluster.back_up(node);
    // Marks are kept back, so that only the record of starts can give the disk away.
    cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
    cluster.start(node);
    cluster.write("a");

    [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(node).restore(&stopped);
    cluster.heal();
    cluster.start(node);
    assert_waits(&mut cluster, node);
    cluster.start(leader);
    cluster.settle();
    cluster.assert_holds("a");
}

pub fn carries_mark(sent: &Sent) -> bool {
    matches!(&sent.message, Message::Health(Heartbeat(heartbeat)) if heartbeat.mark.is_some())
}

#[test]
fn a_clean_stop_does_not_launder_an_old_disk_whose_copy_had_yet_to_recover() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, node, behind] = cluster.voters();
    let backup = cluster.back_up(node);
    cluster.lose(move |sent| sent.touches(behind) || (sent.from.id == node && carries_mark(sent)));
    cluster.write("a");
    [leader, node].into_iter().for_each(|id| cluster.lose_power(id));
    cluster.disk(node).restore(&backup);
    cluster.heal();
    cluster.start(node);
    cluster.run(700);

    cluster.stop(node);
    cluster.start(node);
    assert_waits(&mut cluster, node);
    assert!(!cluster.reported.contains(&Kind::DiskOld), "the disk was not to be noticed");
    cluster.start(leader);
    cluster.settle();
    cluster.assert_holds("a");
}

#[test]
fn two_approvers_are_never_enough_to_go_on_without_a_voter() {
    for is_clean in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        let ([lost, node, _], approvers) = (cluster.voters(), cluster.with_role(Role::Approver));
        if is_clean {
            cluster.stop(node)
        } else {
            cluster.crash(node)
        }
        [lost, approvers[2], approvers[3]].into_iter().for_each(|id| cluster.crash(id));
        cluster.start(node);
        cluster.run(2 * DEAD_AFTER_MS);
        assert!(!is_ready(&cluster, node));
        cluster.start(approvers[2]);
        cluster.write("a");
    }
}

#[test]
fn a_start_that_loses_its_power_before_its_first_sync_leaves_the_proof_whole() {
    let mut cluster = Cluster::new(3, 1);
    let [_, node, down] = cluster.voters();
    cluster.write("a");
    cluster.crash(down);
    cluster.run(2_000);
    cluster.lose_power(node);
    cluster.slow_logs.insert(node);
    cluster.start(node);
    cluster.run(200);
    cluster.lose_power(node);
    cluster.slow_logs.clear();
    cluster.start(node);
    cluster.run(2_000);
    assert!(is_ready(&cluster, node));
}

#[test]
fn a_new_cluster_serves_without_a_node_that_never_came() {
    let mut cluster = Cluster::new(3, 1);
    let [lost, one, other] = cluster.voters();
    let site = [&[one, other][..], &cluster.with_role(Role::Approver)].concat();
    for &id in site.iter().chain([&lost]) {
        cluster.lose_power(id);
        cluster.disk(id).wipe();
    }
    assert_serves_after_start(&mut cluster, &site);

    // Now the node has run, so its empty disk is no longer a new one, although no mark says so.
    cluster.lose_power(one);
    cluster.lose_power(other);
    cluster.disk(one).wipe();
    cluster.lose(|sent| matches!(&sent.message, Message::Health(HeartbeatAck { your_mark: Some(_), .. })));
    [one, lost].into_iter().for_each(|id| cluster.start(id));
    cluster.vouch_for(one);
    assert_waits(&mut cluster, one);
    cluster.heal();
    cluster.start(other);
    cluster.settle();
    cluster.assert_holds("b");
}

#[test]
fn a_voter_whose_record_begins_after_a_stop_is_no_witness_of_it() {
    let mut cluster = Cluster::new(3, 1);
    let [leader, node, witness] = cluster.voters();
    cluster.stop(node);
    cluster.lose_power(leader);
    cluster.lose(move |sent| {
        (sent.from.id, sent.to) == (witness, node) && matches!(sent.message, Message::Health(Witnessed(_)))
    });
    cluster.start(node);
    for _ in 0..3 * DEAD_AFTER_MS / 100 {
        cluster.run(100);
        let mut answers = std::mem::take(&mut cluster.lost);
        for sent in &mut answers {
            let Message::Health(Witnessed(held)) = &mut sent.message else { unreachable!() };
            held.since = held.since.max(2);
        }
        cluster.deliver_again(&answers);
    }
    assert!(!is_ready(&cluster, node));
    cluster.vouch_for(node);
    cluster.write("a");
}
