//! What a write beside a node that is out waits for, and what it does not.

use countersign_testbed as testbed;
use countersign_types::command::Op;
use countersign_types::disk::{Files, Wal};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::history::Parcel;
use countersign_types::{Charter, Message, ProcessId, Role, RulesVersion, Signed, codec};

use crate::claims::place_approvers;
use crate::cluster::{Cluster, Sent, bytes};
use crate::in_turn::assert_is_not_gone;
use crate::parting::deny_a_write;

/// One of the three voters of every range is out, and is never declared dead.
fn beside_a_lost_node(ranges: usize, change: impl FnOnce(&mut Charter)) -> Cluster {
    let mut genesis = testbed::genesis(3, 3, ranges);
    change(&mut genesis.charter);
    let mut cluster = Cluster::found(genesis, 0);
    cluster.run(5_000);
    // Like most ranges, these are idle when it fails.
    cluster.crash(cluster.voters()[2]);
    cluster.run(2_000);
    cluster.write("c");
    cluster.run(1_000);
    cluster
}

fn submit(cluster: &mut Cluster, key: &str) {
    cluster.submit(0, Op::Set { key: bytes(key), value: bytes(key) });
    cluster.deliver_all();
}

fn is_deposit(sent: &Sent) -> bool {
    matches!(sent.message, Message::Health(HealthMessage::Deposit(..)))
}

fn is_written_at_once(cluster: &mut Cluster) -> bool {
    submit(cluster, "k");
    cluster.poll_result(0).is_some_and(|it| it.is_ok())
}

#[test]
fn no_write_waits_for_its_turn_however_long_the_charter_is() {
    let observer = |number| testbed::member(format!("idle{number}"), Role::Observer, String::new());
    let mut cluster = beside_a_lost_node(1, |charter| charter.members.extend((0..480).map(observer)));
    assert!((0..200).all(|_| is_written_at_once(&mut cluster)));
}

/// Neither copy's deposit waits for the other's, nor for its own record of it.
#[test]
fn a_write_waits_for_one_round_trip_to_the_approvers_and_one_sync() {
    let mut cluster = beside_a_lost_node(1, |_| {});
    let [leader, ..] = cluster.voters();
    // The leader has synced the entry by the time that it hears from its follower.
    cluster.lose(move |it| is_deposit(it) || (it.to == leader && matches!(it.message, Message::Replica(_))));
    cluster.lost.clear();
    submit(&mut cluster, "k");
    cluster.slow_logs.insert(leader);
    cluster.lose(is_deposit);
    let notes = Vec::from_iter(cluster.lost.extract_if(.., |it| !is_deposit(it)));
    cluster.deliver_again(&notes);
    cluster.deliver_all();
    let deposits = std::mem::take(&mut cluster.lost);
    assert_eq!(deposits.len(), 2 * 4);
    cluster.deliver_again(&deposits);
    cluster.deliver_all();
    assert_eq!(cluster.poll_result(0), None, "the leader's disk lacks its deposit");
    cluster.slow_logs.clear();
    cluster.run(TICK_MS);
    assert!(cluster.poll_result(0).is_some_and(|it| it.is_ok()) && cluster.lost.is_empty());
}

#[test]
fn no_write_waits_for_a_vote_or_a_status() {
    let mut cluster = beside_a_lost_node(1, |_| {});
    cluster.with_role(Role::Approver).into_iter().for_each(|id| cluster.office(id).is_held_up = true);
    for _ in 0..20 {
        cluster.run(100);
        assert!(is_written_at_once(&mut cluster));
    }
}

#[test]
fn with_one_approver_down_a_write_needs_two_disks_and_not_the_third() {
    let mut cluster = beside_a_lost_node(1, |_| {});
    let approvers = cluster.with_role(Role::Approver);
    cluster.crash(approvers[3]);
    cluster.slow_logs.insert(approvers[2]);
    cluster.write("k");
    assert!((0..20).all(|_| is_written_at_once(&mut cluster)));
    cluster.slow_logs.insert(approvers[1]);
    assert_waits_for_disks(&mut cluster);
}

/// Otherwise that site's loss and a power cut at the third approver would leave a pair that has heard of nothing.
#[test]
fn two_disks_are_not_enough_if_the_other_two_approvers_may_go_on_without_them() {
    let mut cluster = beside_a_lost_node(1, |charter| place_approvers(charter, "xxyz"));
    cluster.slow_logs.extend(&cluster.with_role(Role::Approver)[2..]);
    assert_waits_for_disks(&mut cluster);
}

fn assert_waits_for_disks(cluster: &mut Cluster) {
    submit(cluster, "k");
    cluster.run(300);
    assert_eq!(cluster.poll_result(0), None);
    cluster.slow_logs.clear();
    cluster.run(TICK_MS);
    assert!(cluster.poll_result(0).is_some_and(|it| it.is_ok()));
}

#[test]
fn deposits_share_messages_once_receipts_are_slower_than_they_were() {
    const RANGES: usize = 40;
    let mut cluster = beside_a_lost_node(RANGES, |_| {});
    let (leader, first) = (cluster.voters()[0], cluster.with_role(Role::Approver)[0]);
    cluster.lose(is_deposit);
    let mut messages = Vec::new();
    for _ in 0..4 {
        (0..RANGES).for_each(|range| submit(&mut cluster, &format!("k{range:09}")));
        let (mut written, mut count) = (0, 0);
        while written < RANGES {
            // The approvers read their links only this often.
            cluster.run(2 * TICK_MS);
            let waiting = std::mem::take(&mut cluster.lost);
            count += waiting.iter().filter(|it| (it.from.id, it.to) == (leader, first)).count();
            cluster.deliver_again(&waiting);
            cluster.deliver_all();
            written += std::iter::from_fn(|| cluster.poll_result(0)).map(Result::unwrap).count();
        }
        messages.push(count);
    }
    assert!(messages[0] >= RANGES / 2 && messages[3] <= RANGES / 8, "{messages:?}");
}

/// The depositor fails and every approver loses its power, all in the moment of the write.
fn assert_a_power_cut_loses_no_write(mut cluster: Cluster) {
    let [liar, second, third] = cluster.voters();
    deny_a_write(&mut cluster, liar, |cluster| {
        cluster.crash(second);
        cluster.with_role(Role::Approver).into_iter().for_each(|it| cluster.restart(it));
        cluster.start(third);
    });
    assert_is_not_gone(&mut cluster, "a");
}

#[test]
fn approvers_that_lose_their_power_at_once_forget_no_deposit() {
    assert_a_power_cut_loses_no_write(beside_a_lost_node(1, |_| {}));
}

/// What the release before would find in the approver's folder, and how long the log is that it would not read.
fn stored(cluster: &Cluster, approver: ProcessId) -> (usize, u64) {
    let file = cluster.disk(approver).files().read("parcels").unwrap().unwrap();
    (codec::decode::<Vec<Signed<Parcel>>>(&file).unwrap().len(), cluster.disk(approver).wal().end())
}

#[test]
fn deposits_move_from_their_file_to_the_log_only_once_the_upgrade_is_signed() {
    let mut cluster = beside_a_lost_node(1, |charter| charter.rules = RulesVersion::V6);
    let approver = cluster.with_role(Role::Approver)[0];
    cluster.run(1_000);
    cluster.restart(approver);
    cluster.run(3_000);
    assert_eq!(stored(&cluster, approver), (2, 0));
    cluster.amend(|charter| charter.rules = RulesVersion::NEWEST);
    cluster.run(1_000);
    assert!(matches!(stored(&cluster, approver), (0, 1..)));
    assert_a_power_cut_loses_no_write(cluster);
}
