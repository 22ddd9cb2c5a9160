//! Damage to an approver's old blocks, and dates that were wrong.

use countersign_rules::Entry;
use countersign_types::block::CertifiedBlock;
use countersign_types::disk::Files;
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Charter, Millis, codec};

use crate::harness::Cluster;
use crate::script::N0;

const HOUR_MS: Millis = 3_600_000;

#[test]
fn a_damaged_old_block_is_reported_and_fetched_again() {
    let unreadable = |record: &mut Vec<u8>| record.truncate(9);
    let altered = |record: &mut Vec<u8>| {
        let mut block: CertifiedBlock = codec::decode(record).unwrap();
        block.certified.header.time_ms ^= 1;
        *record = codec::encode(&block);
    };
    for (damage, restarts) in [(unreadable as fn(&mut Vec<u8>), false), (altered, false), (unreadable, true)]
    {
        let mut cluster = Cluster::running(1);
        cluster.lose_node(N0);
        cluster.run(30_000);
        let a1 = cluster.approvers[1];
        let mut files = cluster.disks[&a1].files();
        let records: Vec<_> = (0..).map_while(|index| files.record("log", index).unwrap()).collect();
        files.truncate("log", 0).unwrap();
        for (index, mut record) in records.iter().cloned().enumerate() {
            if index == 0 || index == 2 {
                damage(&mut record);
            }
            files.push("log", &record).unwrap();
        }
        if restarts {
            cluster.crash(a1);
            cluster.start(a1);
        }
        cluster.within(10_000, "report", |cluster| cluster.alert(Kind::DiskDamaged, Some("a1")).is_some());
        cluster.run(1_000);
        cluster.crash(a1);
        cluster.start(a1);
        assert_eq!(cluster.audit(a1).ledger().head(), cluster.chain(a1).head());
        assert_eq!(cluster.alerts().len(), 1);
    }
}

fn set_dates(cluster: &mut Cluster, ahead_ms: Millis) {
    cluster.skews_ms = cluster.approvers.iter().map(|&id| (id, ahead_ms as i64)).collect();
    cluster.run(6_000);
}

/// Operators' clocks are right.
fn hold(cluster: &Cluster, for_ms: Millis) -> Entry {
    let mut charter = Charter { number: 1, ..Charter::clone(cluster.map().charter()) };
    charter.members[0].maintenance_until_ms = cluster.now(cluster.observer).unix_ms + for_ms;
    Entry::Amendment(cluster.keys.endorse(charter))
}

#[test]
fn a_hold_lasts_its_time_although_dates_run_fast_before_or_during_it() {
    for (before_ms, during_ms) in [(8 * HOUR_MS, 0), (0, 8 * HOUR_MS)] {
        let mut cluster = Cluster::running(1);
        set_dates(&mut cluster, before_ms);
        set_dates(&mut cluster, 0);
        cluster.submit(&hold(&cluster, 60_000));
        cluster.run(1_000);
        cluster.lose_node(N0);
        set_dates(&mut cluster, during_ms);
        cluster.run(50_000);
        assert!(!cluster.map().is_dead(N0));
        assert!(
            cluster.approver(0).status(cluster.now(cluster.approvers[0])).blocked[0].contains("maintenance")
        );
        cluster.within(8_000, "repair", |cluster| cluster.is_repaired(N0));
        assert_eq!(cluster.alert(Kind::ClockSkew, Some("a0")).is_some(), before_ms > 0);
    }
}

#[test]
fn a_node_whose_hold_is_ended_gets_the_usual_time_to_be_heard() {
    for returns in [true, false] {
        let mut cluster = Cluster::running(1);
        cluster.submit(&hold(&cluster, HOUR_MS));
        cluster.run(1_000);
        cluster.lose_node(N0);
        cluster.run(20_000);
        let mut released = Charter { number: 2, ..Charter::clone(cluster.map().charter()) };
        released.members[0].maintenance_until_ms = 0;
        cluster.submit(&Entry::Amendment(cluster.keys.endorse(released)));
        let dead_after_ms = cluster.map().charter().limits.dead_after_ms;
        cluster.run(dead_after_ms / 2);
        cluster.down.retain(|_, _| !returns);
        cluster.run(dead_after_ms + 1_000);
        assert_eq!(cluster.map().incarnation(N0).epoch, u32::from(!returns));
    }
}

#[test]
fn a_hold_that_is_over_by_the_approvers_dates_is_refused() {
    let mut cluster = Cluster::running(1);
    set_dates(&mut cluster, 8 * HOUR_MS);
    // The one whose date is right takes it, and must not get it past the others.
    cluster.skews_ms.remove(&cluster.approvers[3]);
    cluster.submit(&hold(&cluster, 2 * HOUR_MS));
    cluster.run(12_000);
    assert_eq!(cluster.map().charter().number, 0);
    let question = Question::Submit(codec::encode(&hold(&cluster, 2 * HOUR_MS)).into());
    let answer = cluster.ask(cluster.approvers[0], question);
    assert!(matches!(&answer, Answer::Refused(why) if why.contains("the hold of n0 ended")), "{answer:?}");
}

fn restart_approvers(cluster: &mut Cluster) {
    for approver in cluster.approvers.clone() {
        cluster.crash(approver);
        cluster.start(approver);
        cluster.run(1_000);
    }
}

#[test]
fn a_hold_outlasts_restarts_with_dates_that_are_ahead() {
    let mut cluster = Cluster::running(1);
    cluster.submit(&hold(&cluster, 60_000));
    cluster.run(3_000);
    cluster.lose_node(N0);
    set_dates(&mut cluster, 8 * HOUR_MS);
    restart_approvers(&mut cluster);
    cluster.run(40_000);
    assert!(!cluster.map().is_dead(N0));
    cluster.within(20_000, "repair", |cluster| cluster.is_repaired(N0));
}

#[test]
fn a_hold_that_is_over_stays_so_after_restarts_with_dates_that_are_behind() {
    let mut cluster = Cluster::running(1);
    cluster.submit(&hold(&cluster, 3_000));
    cluster.run(12_000);
    cluster.skews_ms = cluster.approvers.iter().map(|&id| (id, -24 * (HOUR_MS as i64))).collect();
    restart_approvers(&mut cluster);
    set_dates(&mut cluster, 0);
    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
}

#[test]
fn the_log_goes_on_when_two_approvers_return_from_an_outage_with_dates_that_are_behind() {
    let mut cluster = Cluster::running(1);
    let away = [2, 3].map(|seat| cluster.approvers[seat]);
    away.into_iter().for_each(|approver| cluster.crash(approver));
    cluster.run(600_000);
    cluster.skews_ms = away.into_iter().map(|id| (id, -(HOUR_MS as i64))).collect();
    away.into_iter().for_each(|approver| cluster.start(approver));
    cluster.lose_node(N0);
    cluster.within(30_000, "repair", |cluster| cluster.is_repaired(N0));
}
