//! What an alert shows when the same thing happens again.

use countersign_chain::{Finding, INCIDENT_MS};
use countersign_rules::Batch;
use countersign_types::block::{Phase, Vote};
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Hash, Height, ProcessId, Signed, codec};

use crate::harness::Cluster;
use crate::script::N0;

/// Tells the first approver alone.
fn report(cluster: &mut Cluster, reporter: ProcessId, report: Report) {
    let last_seen_ms = cluster.now(reporter).unix_ms;
    let notice =
        cluster.keys.identity(reporter).sign(Notice { report, count: 1, first_seen_ms: 0, last_seen_ms });
    cluster.send(reporter, cluster.approvers[0], ChainMessage::Notices(vec![notice]));
    cluster.run(100);
}

fn shown(cluster: &Cluster, kind: Kind) -> Report {
    let alerts = cluster.alerts_at(0);
    alerts.into_iter().find(|alert| alert.kind == kind).unwrap().evidence.value.report
}

#[test]
fn the_newest_proof_is_shown_whoever_brings_it_and_whenever() {
    let mut cluster = Cluster::without_coordinators(1);
    let liar = cluster.keys.identity(cluster.approvers[3]);
    let votes = |height: Height| {
        [None, Some(Hash::default())]
            .map(|block| liar.sign(Vote { charter: 0, height, round: 0, phase: Phase::Prevote, block }))
    };
    let proof = |height| Report {
        evidence: Evidence::Votes(Box::new(votes(height))),
        ..Report::observed(Kind::DoubleVote, liar.id, None, String::new())
    };
    cluster.send(liar.id, cluster.approvers[0], ControlMessage::Votes(votes(1).into()));
    cluster.expect_alert(Kind::DoubleVote, "a3");

    let witness = cluster.approvers[1];
    report(&mut cluster, witness, proof(9));
    assert_eq!(shown(&cluster, Kind::DoubleVote), proof(9));
    cluster.run(2 * INCIDENT_MS);
    report(&mut cluster, liar.id, proof(1));
    assert_eq!(shown(&cluster, Kind::DoubleVote), proof(9));
}

#[test]
fn a_later_incident_replaces_an_approvers_word() {
    let mut cluster = Cluster::without_coordinators(1);
    let culprit = cluster.routers[1];
    cluster.tell_approvers(culprit, ControlMessage::Votes(Vec::new()));
    cluster.expect_alert(Kind::WrongRole, "x1");
    let again = Report::observed(Kind::WrongRole, culprit, None, "sent a node what it may not".into());
    report(&mut cluster, N0, again.clone());
    assert_ne!(shown(&cluster, Kind::WrongRole), again);
    cluster.run(INCIDENT_MS);
    report(&mut cluster, N0, again.clone());
    assert_eq!(shown(&cluster, Kind::WrongRole), again);
}

#[test]
fn signed_evidence_gives_way_only_to_a_later_incident_that_the_approver_saw_itself() {
    let mut cluster = Cluster::without_coordinators(1);
    let (c0, c1, head) = (cluster.coordinators[0], cluster.coordinators[1], cluster.ledger().head());
    let batch = cluster.batch(Vec::new());
    for _ in 0..2 {
        cluster.send_batch(batch.clone());
        cluster.run(500);
    }
    assert_eq!(cluster.expect_alert(Kind::Replay, "c0"), Finding::Signed);
    let first = shown(&cluster, Kind::Replay);

    let mut stolen: Signed<Batch> = codec::decode(&batch).unwrap();
    stolen.signer = c1;
    let stolen = ControlMessage::Batch { batch: codec::encode(&stolen).into(), head };
    cluster.tell_approvers(c0, stolen.clone());
    cluster.run(2 * INCIDENT_MS);
    let liar = cluster.approvers[3];
    report(&mut cluster, liar, Report::observed(Kind::Replay, c0, None, "nothing to see".into()));
    assert_eq!(shown(&cluster, Kind::Replay), first);

    cluster.tell_approvers(c0, stolen);
    cluster.run(1_000);
    assert!(shown(&cluster, Kind::Replay).detail.contains("in the name of c1"));
}
