//! Forged chains, and what stolen approvers' keys can and cannot do.

use std::sync::Arc;

use countersign_chain::{Auditor, Finding, Rejection};
use countersign_rules::Entry;
use countersign_testbed::dated_epoch;
use countersign_testbed::member;
use countersign_types::block::{CertifiedBlock, Head};
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, Charter, Hash, ProcessId, Role, Standing};

use crate::harness::Cluster;
use crate::script::{N0, next_block};

fn show(cluster: &mut Cluster, from: ProcessId, to: ProcessId, block: Arc<CertifiedBlock>) {
    let head = block.certified.header.head();
    cluster.send(from, to, ChainMessage::Blocks { blocks: vec![block], head });
}

/// Shows `victims` a certified block of their own, and waits for the true log to pass it.
fn fork(cluster: &mut Cluster, victims: &[ProcessId]) {
    let block = cluster.certify(next_block(&mut cluster.ledger(), 1, &[]), &cluster.approvers);
    cluster.separate(victims, &cluster.processes.keys().copied().collect::<Vec<_>>());
    victims.iter().for_each(|&victim| show(cluster, cluster.observer, victim, block.clone()));
    cluster.within(8_000, "true block", |cluster| cluster.map().height() >= block.certified.header.height);
    cluster.cut.clear();
    cluster.within(2_000, "halt", |cluster| cluster.processes.keys().all(|&id| cluster.chain(id).forked()));
}

fn epoch(cluster: &Cluster, parent: Head, edit: impl FnOnce(&mut Charter)) -> Entry {
    Entry::Epoch(cluster.keys.endorse(dated_epoch(parent, cluster.keys.amendment(edit).value)))
}

#[test]
fn a_chain_without_a_quorum_of_signatures_is_refused_and_reported() {
    let mut cluster = Cluster::running(1);
    let (x0, before) = (cluster.routers[0], cluster.ledger().head());
    let (a0, a1, c0) = (cluster.approvers[0], cluster.approvers[1], cluster.coordinators[0]);
    for signers in [&[c0][..], &[a0, a1], &[a0, a1, c0], &[a0, a1, a0]] {
        let block = cluster.certify(next_block(&mut cluster.ledger(), 1, &[]), signers);
        show(&mut cluster, c0, x0, block);
    }
    cluster.expect_alert(Kind::UncertifiedChain, "c0");
    assert_eq!(cluster.alert(Kind::UncertifiedChain, Some("c0")).unwrap().count, 4);
    assert_eq!((cluster.ledger().head(), cluster.chain(x0).forked()), (before, false));
}

#[test]
fn whoever_swaps_the_entries_of_a_block_is_blamed_and_not_its_signers() {
    let mut cluster = Cluster::running(1);
    let mut block = next_block(&mut cluster.ledger(), 1, &[]);
    block.entries.push("rubbish".into());
    let (block, x0) = (cluster.certify(block, &cluster.approvers), cluster.routers[0]);
    show(&mut cluster, N0, x0, block);
    cluster.expect_alert(Kind::UncertifiedChain, "n0");
    assert_eq!((cluster.alerts().len(), cluster.chain(x0).forked()), (1, false));
}

#[test]
fn a_certified_block_that_breaks_the_rules_is_refused_by_followers_and_auditors() {
    let mut cluster = Cluster::running(1);
    let (x0, before) = (cluster.routers[0], cluster.map().digest());
    let mut block = next_block(&mut cluster.ledger(), 1, &[]);
    block.header.map_digest = Hash::default();
    let block = cluster.certify(block, &cluster.approvers[1..]);
    show(&mut cluster, N0, x0, block.clone());
    assert_eq!(cluster.expect_alert(Kind::InvalidBlock, "a3"), Finding::Signed);
    assert_eq!((cluster.map().digest(), cluster.chain(x0).forked()), (before, true));

    let mut auditor: Auditor = cluster.audit(cluster.approvers[0]);
    let violation = auditor.replay(block).unwrap_err();
    assert_eq!(
        (violation.rejection, violation.signers),
        (Rejection::OtherOutcome, ["a1", "a2", "a3"].map(String::from).into())
    );
    cluster.within(7_000, "halt at the approvers", |cluster| cluster.approver(0).chain().forked());
}

#[test]
fn a_third_branch_names_the_signer_whom_the_first_proof_left_out() {
    let mut cluster = Cluster::running(1);
    let (x0, x1) = (cluster.routers[0], cluster.routers[1]);
    cluster.start(x1);
    cluster.run(100);
    let rivals = [1, 2].map(|later_ms| {
        cluster.certify(next_block(&mut cluster.ledger(), later_ms, &[]), &cluster.approvers)
    });
    let height = rivals[0].certified.header.height;
    cluster.within(8_000, "true block", |cluster| cluster.height(x0).min(cluster.height(x1)) >= height);

    // The true block has three signatures, so only the two rivals together convict the fourth approver.
    for ((victim, block), named) in [x0, x1].into_iter().zip(rivals).zip([3, 4]) {
        show(&mut cluster, N0, victim, block);
        cluster.run(1_000);
        assert_eq!(cluster.alerts().iter().filter(|alert| alert.kind == Kind::Fork).count(), named);
    }
    for culprit in ["a0", "a1", "a2", "a3"] {
        assert_eq!(cluster.expect_alert(Kind::Fork, culprit), Finding::Proven);
    }
}

#[test]
fn a_fork_is_proven_stops_the_log_and_outlives_restarts() {
    let mut cluster = Cluster::running(1);
    let x1 = cluster.routers[1];
    cluster.start(x1);
    cluster.run(100);
    fork(&mut cluster, &[x1]);
    cluster.run(1_000);
    let alerts = cluster.alerts().into_iter().filter(|alert| alert.kind == Kind::Fork);
    let culprits: Vec<_> = alerts.map(|alert| alert.culprit.unwrap()).collect();
    assert!(culprits.len() >= 3);
    assert_eq!(cluster.expect_alert(Kind::Fork, &culprits[0]), Finding::Proven);

    for id in cluster.processes.keys().copied().collect::<Vec<_>>() {
        cluster.crash(id);
        cluster.start(id);
    }
    let height = cluster.height(cluster.approvers[0]);
    cluster.lose_node(N0);
    cluster.run(20_000);
    assert_eq!(cluster.height(cluster.approvers[0]), height);
}

#[test]
fn an_epoch_brings_both_branches_back_to_one_log() {
    for branch in 0..3 {
        let mut cluster = Cluster::running(1);
        let (n1, a3, common) = (ProcessId(1), cluster.approvers[3], cluster.ledger().head());
        cluster.start(n1);
        cluster.run(100);
        fork(&mut cluster, &[n1, a3]);

        let parent = [common, cluster.ledger().head(), cluster.chain(a3).head()][branch];
        cluster.submit(&epoch(&cluster, parent, |_| {}));
        let is_whole = |cluster: &Cluster| {
            let mut followers = cluster.processes.keys().map(|&id| cluster.chain(id));
            followers.all(|chain| !chain.forked() && chain.map().charter().number == 1)
        };
        cluster.within(8_000, "new epoch", is_whole);
        cluster.lose_node(N0);
        cluster.within(8_000, "repair", |cluster| cluster.is_repaired(N0));
        cluster.run(1_000);
        assert_eq!(cluster.log_of(a3)[parent.height as usize].certified.header.parent, parent.hash);
        assert_eq!(cluster.audit(a3).ledger().head(), cluster.chain(n1).head());
        assert!(cluster.alerts().iter().all(|alert| !alert.accusation || alert.kind == Kind::Fork));
    }
}

/// Three approvers are lost. Returns those that an epoch puts in their place, which have yet to start.
pub fn keep_one_approver(cluster: &mut Cluster) -> Vec<ProcessId> {
    let lost = cluster.approvers[1..].to_vec();
    lost.iter().for_each(|&id| cluster.crash(id));
    let epoch = epoch(cluster, cluster.ledger().head(), |charter| {
        lost.iter().for_each(|id| charter.members[usize::from(id.0)].standing = Standing::Retired);
        charter
            .members
            .extend(["b1", "b2", "b3"].map(|name| member(name.into(), Role::Approver, String::new())));
    });
    cluster.submit(&epoch);
    cluster.keys.block(&[epoch]).unwrap();
    cluster.approvers = cluster.keys.with_role(Role::Approver);
    cluster.approvers[1..].to_vec()
}

#[test]
fn an_epoch_replaces_a_lost_quorum() {
    let mut cluster = Cluster::running(1);
    keep_one_approver(&mut cluster).into_iter().for_each(|id| cluster.start(id));

    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    assert_eq!(cluster.audit(cluster.approvers[3]).ledger().map().charter().number, 1);
    cluster.assert_no_accusation();
}

#[test]
fn a_false_checkpoint_far_ahead_of_the_true_log_is_never_fresh() {
    let mut cluster = Cluster::running(1);
    let (n1, mut forged) = (ProcessId(1), cluster.ledger());
    for _ in 0..100 {
        let block = cluster.certify(next_block(&mut forged, 1, &[]), &cluster.approvers);
        forged.extend(block).unwrap();
    }
    let (head, part) = (forged.head(), Bytes::from(forged.checkpoint().unwrap()));
    cluster.start(n1);
    cluster.send(N0, n1, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
    cluster.run(2);
    let total_bytes = part.len() as u64;
    cluster.send(N0, n1, ChainMessage::MapPart { height: head.height, total_bytes, offset: 0, part });
    cluster.within(10_000, "alert", |cluster| cluster.alert(Kind::StaleHead, None).is_some());
    assert_eq!(cluster.chain(n1).head(), head);
    assert_eq!(cluster.alert(Kind::StaleHead, None).unwrap().reporters, ["n1"]);
}

#[test]
fn an_approver_that_starts_over_for_an_epoch_signs_no_old_height_again() {
    let mut cluster = Cluster::running(1);
    let a3 = cluster.approvers[3];
    fork(&mut cluster, &[a3]);
    let epoch = epoch(&cluster, cluster.ledger().head(), |_| {});
    cluster.separate(&[a3], &cluster.processes.keys().copied().collect::<Vec<_>>());
    cluster.submit(&epoch);
    cluster.run(100);
    assert_eq!(cluster.height(a3), 0);

    // It is heard, and cannot catch up.
    cluster.cut.retain(|&(from, _)| from != a3);
    cluster.run(12_000);
    assert_eq!(cluster.alert(Kind::DoubleVote, Some("a3")), None);
    cluster.cut.clear();
    cluster.within(3_000, "new epoch", |cluster| cluster.chain(a3).map().charter().number == 1);
}
