//! An alert stays listed, with its age, whatever happens to the approvers and to anyone's date.

use countersign_chain::INCIDENT_MS;
use countersign_rules::Command;
use countersign_types::report::{Alert, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Millis, ProcessId, RangeId, Standing};

use crate::checkpoints::{aged, start_empty};
use crate::forks::keep_one_approver;
use crate::harness::Cluster;
use crate::old_keys::amend;

const HOUR_MS: Millis = 3_600_000;
const NODE: ProcessId = ProcessId(1);

/// A node says it once, and never again.
fn report(cluster: &mut Cluster, to: &[ProcessId], reporter: ProcessId, (kind, culprit): (Kind, ProcessId)) {
    let (report, seen_ms) =
        (Report::observed(kind, culprit, None, String::new()), cluster.now(reporter).unix_ms);
    let notice = Notice { report, count: 1, first_seen_ms: seen_ms, last_seen_ms: seen_ms };
    let notices = ChainMessage::Notices(vec![cluster.keys.identity(reporter).sign(notice)]);
    to.iter().for_each(|&approver| cluster.send(reporter, approver, notices.clone()));
    cluster.run(20);
}

fn report_to_all(cluster: &mut Cluster, reporter: ProcessId, subject: (Kind, ProcessId)) {
    report(cluster, &cluster.approvers.clone(), reporter, subject);
}

fn listed(cluster: &mut Cluster, approver: ProcessId, kind: Kind) -> Vec<Alert> {
    let date_ms = cluster.now(cluster.observer).unix_ms;
    let Answer::Alerts(mut alerts) = cluster.ask(approver, Question::Alerts { date_ms }) else { panic!() };
    alerts.retain(|alert| alert.kind == kind);
    alerts
}

/// In whole ten seconds, at each approver.
fn ages(cluster: &mut Cluster, kind: Kind) -> Vec<Option<Millis>> {
    let approvers = cluster.approvers.clone();
    let age = |approver| {
        let last_seen_ms = listed(cluster, approver, kind).pop()?.last_seen_ms;
        Some((cluster.now(cluster.observer).unix_ms - last_seen_ms) / 10_000)
    };
    approvers.into_iter().map(age).collect()
}

fn ended(cluster: &mut Cluster, (kind, culprit): (Kind, ProcessId)) -> Vec<Option<bool>> {
    let approvers = cluster.approvers.clone();
    let said = |approver| match cluster.ask(approver, Question::Ended) {
        Answer::Ended(ended) => ended.get(&(kind, Some(culprit))).copied(),
        other => panic!("{other:?}"),
    };
    approvers.into_iter().map(said).collect()
}

fn offend(cluster: &mut Cluster) {
    cluster.send_batch(cluster.batch(vec![Command::DeleteRange(RangeId(0))]));
    cluster.expect_alert(Kind::IllegalCommand, "c0");
    cluster.run(2_000);
}

#[test]
fn an_alert_that_was_just_shown_outlasts_a_power_cut_at_every_approver() {
    let mut cluster = Cluster::running(1);
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    assert_eq!(ages(&mut cluster, Kind::DiskOld), [Some(0); 4]);
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    cluster.approvers.clone().into_iter().for_each(|id| cluster.start(id));
    assert_eq!(ages(&mut cluster, Kind::DiskOld), [Some(0); 4]);
}

#[test]
fn alerts_keep_their_age_and_are_not_logged_again_when_each_approver_gets_an_empty_disk() {
    let mut cluster = aged();
    let coordinator = cluster.coordinators[0];
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    for kind in [Kind::Trespass, Kind::ForgedSnapshot, Kind::ForgedMembership, Kind::WrongRole] {
        (2..6).for_each(|culprit| report_to_all(&mut cluster, NODE, (kind, ProcessId(culprit))));
    }
    report_to_all(&mut cluster, NODE, (Kind::WrongRole, coordinator));
    cluster.run(60_000);
    for approver in cluster.approvers.clone() {
        start_empty(&mut cluster, approver);
        cluster.run(8_000);
    }
    assert_eq!([Kind::DiskOld, Kind::Trespass].map(|kind| ages(&mut cluster, kind)), [[Some(9); 4]; 2]);
    assert_eq!(ages(&mut cluster, Kind::Flood), [None; 4]);
}

#[test]
fn a_new_approver_takes_over_no_alert_and_no_age_on_one_approvers_word() {
    let mut cluster = Cluster::running(1);
    let (liar, new) = (cluster.approvers[0], cluster.approvers[3]);
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    cluster.run(30_000);
    [Kind::DiskOld, Kind::DiskFull]
        .into_iter()
        .for_each(|kind| report(&mut cluster, &[liar], NODE, (kind, NODE)));
    start_empty(&mut cluster, new);
    cluster.run(5_000);
    assert_eq!(ages(&mut cluster, Kind::DiskOld), [Some(0), Some(3), Some(3), Some(3)]);
    assert_eq!(ages(&mut cluster, Kind::DiskFull), [Some(0), None, None, None]);
}

#[test]
fn no_wrong_date_changes_an_alerts_age() {
    let mut cluster = Cluster::running(1);
    let (behind, corrected) = (cluster.approvers[0], cluster.approvers[1]);
    cluster.skews_ms.extend([NODE, behind, corrected].map(|id| (id, -(HOUR_MS as i64))));
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    cluster.skews_ms.remove(&corrected);
    cluster.run(15_000);
    assert_eq!(ages(&mut cluster, Kind::DiskOld), [Some(1); 4]);
}

#[test]
fn an_approver_that_catches_up_does_not_report_old_offences_against_a_new_key() {
    let mut cluster = Cluster::without_coordinators(1);
    let (away, offence) = (cluster.approvers[3], (Kind::IllegalCommand, cluster.coordinators[0]));
    cluster.crash(away);
    offend(&mut cluster);
    let rotation = cluster.keys.rotation(offence.1);
    amend(&mut cluster, rotation);
    cluster.run(2 * INCIDENT_MS);
    cluster.start(away);
    cluster.run(5_000);
    assert_eq!(ended(&mut cluster, offence), [Some(true); 4]);
    assert_eq!(ages(&mut cluster, offence.0), [Some(2); 4]);
    assert_eq!(listed(&mut cluster, away, offence.0)[0].reporters, ["a0", "a1", "a2"]);
}

#[test]
fn an_approver_on_an_empty_disk_does_not_report_the_blocks_that_it_once_signed() {
    let mut cluster = Cluster::without_coordinators(1);
    offend(&mut cluster);
    cluster.run(2 * INCIDENT_MS);
    for approver in cluster.approvers.clone() {
        start_empty(&mut cluster, approver);
        cluster.run(3_000);
    }
    assert_eq!(ages(&mut cluster, Kind::IllegalCommand), [Some(3); 4]);
}

#[test]
fn an_offence_under_a_new_key_is_not_ended_though_the_logs_time_is_ahead() {
    let mut cluster = Cluster::without_coordinators(1);
    let offence = (Kind::WrongRole, cluster.coordinators[0]);
    cluster.skews_ms.extend(cluster.approvers.clone().into_iter().map(|id| (id, 24 * HOUR_MS as i64)));
    cluster.run(7_000);
    cluster.skews_ms.clear();
    report_to_all(&mut cluster, NODE, offence);
    let rotation = cluster.keys.rotation(offence.1);
    amend(&mut cluster, rotation);
    report_to_all(&mut cluster, NODE, offence);
    assert_eq!(ended(&mut cluster, offence), [Some(true); 4]);
    cluster.run(INCIDENT_MS + 1_000);
    report_to_all(&mut cluster, NODE, offence);
    assert_eq!(ended(&mut cluster, offence), [Some(false); 4]);
}

#[test]
fn every_node_of_a_large_cluster_can_have_an_alert_of_one_kind() {
    let mut cluster = Cluster::new(450, 30, 32, 1);
    let approver = cluster.approvers[0];
    cluster.start(approver);
    (0..450).map(ProcessId).for_each(|node| report(&mut cluster, &[approver], node, (Kind::DiskOld, node)));
    assert_eq!(listed(&mut cluster, approver, Kind::DiskOld).len(), 450);
}

#[test]
fn approvers_that_an_epoch_brings_in_take_over_the_alerts_of_the_one_that_it_kept() {
    let mut cluster = Cluster::without_coordinators(1);
    let offence = (Kind::IllegalCommand, cluster.coordinators[0]);
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    offend(&mut cluster);
    let rotation = cluster.keys.rotation(offence.1);
    amend(&mut cluster, rotation);
    cluster.run(2 * INCIDENT_MS);
    keep_one_approver(&mut cluster).into_iter().for_each(|id| cluster.start(id));
    cluster.run(5_000);
    assert_eq!(ages(&mut cluster, Kind::DiskOld), [Some(2); 4]);
    assert_eq!(ended(&mut cluster, offence), [Some(true); 4]);
}

/// `alerts` believes a retired key only if two approvers name it as a reporter.
#[test]
fn new_approvers_name_the_reporter_of_an_alert_although_it_has_been_retired() {
    let mut cluster = Cluster::running(1);
    report_to_all(&mut cluster, NODE, (Kind::DiskOld, NODE));
    cluster.lose_node(NODE);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(NODE));
    cluster.keys.time_ms = cluster.map().time_ms();
    let retirement =
        cluster.keys.amendment(|it| it.members[usize::from(NODE.0)].standing = Standing::Retired);
    amend(&mut cluster, retirement);
    for approver in cluster.approvers.clone() {
        start_empty(&mut cluster, approver);
        cluster.run(5_000);
        let reporters = listed(&mut cluster, approver, Kind::DiskOld).into_iter().map(|it| it.reporters);
        assert_eq!(Vec::from_iter(reporters), [["n1"]]);
    }
}
