//! An epoch that operators signed is of no use after its date, unless it took effect before.

use countersign_rules::Entry;
use countersign_types::block::{Epoch, Succession};
use countersign_types::charter::Endorsed;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Millis, ProcessId};

use crate::harness::Cluster;
use crate::old_keys::offer;
use crate::script::{N0, next_block};

const LIFETIME_MS: Millis = 30_000;

fn signed(cluster: &Cluster) -> Endorsed<Epoch> {
    let lapses_ms = Some(cluster.now(cluster.observer).unix_ms + LIFETIME_MS);
    let charter = cluster.keys.amendment(|charter| charter.lapses_ms = lapses_ms).value;
    cluster.keys.endorse(Epoch { parent: cluster.ledger().head(), charter })
}

#[track_caller]
fn assert_all_have_charter(cluster: &Cluster, number: u32) {
    for &id in cluster.processes.keys() {
        let chain = cluster.chain(id);
        let state = (chain.charter().number, chain.map().charter().number, chain.is_fresh(cluster.now(id)));
        assert_eq!(state, (number, number, true), "{id:?}");
    }
}

#[test]
fn an_epoch_that_was_never_submitted_lapses() {
    assert_lapses(signed);
}

/// Earlier releases drafted such epochs.
#[test]
fn an_epoch_with_no_date_has_lapsed() {
    assert_lapses(|cluster| {
        let (parent, charter) = (cluster.ledger().head(), cluster.keys.amendment(|_| {}).value);
        cluster.keys.endorse(Epoch { parent, charter })
    });
}

#[track_caller]
fn assert_lapses(sign: impl Fn(&Cluster) -> Endorsed<Epoch>) {
    let mut cluster = Cluster::running(1);
    let (epoch, mut then, liar) = (sign(&cluster), cluster.ledger(), cluster.approvers[0]);
    cluster.start(ProcessId(1));
    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.run(60_000);
    cluster.submit(&Entry::Epoch(epoch.clone()));
    cluster.expect_alert(Kind::LateDecision, "w");

    // An approver and a node announce it together.
    let revisions = then.lineage().revisions_to([Succession::Epoch(epoch)]);
    then.learn_epoch(&revisions).unwrap();
    for to in Vec::from_iter(cluster.processes.keys().copied()) {
        for from in [liar, liar, N0] {
            cluster.send(from, to, ChainMessage::Charters(revisions.clone()));
        }
    }

    // A coordinator that starts is given it at the end of a true checkpoint.
    let starter = cluster.coordinators[1];
    offer(&mut cluster, liar, starter, then.checkpoint().unwrap());
    cluster.run(10_000);
    assert_all_have_charter(&cluster, 0);
    assert!(cluster.alert(Kind::UncertifiedChain, Some("a0")).is_some());
}

#[test]
#[should_panic(expected = "the unwanted epoch took effect")]
fn known_issue_an_epoch_that_was_never_submitted_lapses_before_its_date_once_the_log_has_gone_on() {
    let mut cluster = Cluster::running(1);
    let epoch = signed(&cluster);
    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.submit(&Entry::Epoch(epoch));
    cluster.run(10_000);
    assert_eq!(cluster.map().charter().number, 0, "the unwanted epoch took effect");
}

#[test]
fn an_uncertified_block_does_not_bring_its_epoch() {
    let cluster = Cluster::running(1);
    let (epoch, mut ledger, mut forged) = (signed(&cluster), cluster.ledger(), cluster.ledger());
    forged.learn_epoch(&ledger.lineage().revisions_to([Succession::Epoch(epoch.clone())])).unwrap();
    let block = next_block(&mut forged, 1, &[Entry::Epoch(epoch)]);
    assert!(ledger.extend(cluster.certify(block.clone(), &cluster.approvers[..2])).is_err());
    assert_eq!(ledger.lineage().newest().number, 0);
    ledger.extend(cluster.certify(block, &cluster.approvers[..3])).unwrap();
    assert_eq!(ledger.map().charter().number, 1);
}

#[test]
fn processes_that_were_away_take_an_epoch_that_came_in_time() {
    let mut cluster = Cluster::running(1);
    let (behind, void) = (cluster.routers[1], [cluster.approvers[3], cluster.coordinators[1], ProcessId(1)]);
    [behind, void[2]].into_iter().for_each(|id| cluster.start(id));
    cluster.run(1_000);
    let epoch = Entry::Epoch(signed(&cluster));
    cluster.crash(behind);
    cluster.run(12_000);
    let everyone = Vec::from_iter(cluster.processes.keys().copied().chain([cluster.observer]));
    cluster.separate(&void, &everyone);
    cluster.submit(&epoch);
    cluster.run(2 * LIFETIME_MS);
    cluster.cut.clear();
    cluster.start(behind);
    cluster.run(10_000);
    assert_all_have_charter(&cluster, 1);
    cluster.assert_no_accusation();
}

#[test]
fn a_process_that_hears_of_a_lapsed_epoch_from_one_approver_asks_the_nodes() {
    let mut cluster = Cluster::running(1);
    let (void, witnesses) = ([ProcessId(1), cluster.approvers[3]], [ProcessId(4), ProcessId(5)]);
    cluster.start(void[0]);
    cluster.run(1_000);
    let epoch = Entry::Epoch(signed(&cluster));
    cluster.run(12_000);
    let everyone = Vec::from_iter(cluster.processes.keys().copied().chain([cluster.observer]));
    cluster.separate(&void, &everyone);
    cluster.submit(&epoch);
    cluster.run(200_000);
    // They remember no block from that time.
    cluster.separate(&void, &witnesses);
    witnesses.into_iter().for_each(|id| cluster.start(id));
    cluster.run(2_000);
    cluster.cut.clear();
    cluster.separate(&void, &cluster.approvers.clone()[1..]);
    cluster.run(5_000);
    assert_eq!(void.map(|id| cluster.chain(id).charter().number), [1, 1]);
}

/// It has no link to a node, and no other approver has answered it for minutes.
#[test]
fn a_coordinator_that_hears_of_a_lapsed_epoch_from_one_approver_takes_it() {
    let mut cluster = Cluster::running(1);
    let (void, witnesses) = ([cluster.coordinators[1]], [ProcessId(4), ProcessId(5)]);
    let epoch = Entry::Epoch(signed(&cluster));
    cluster.run(12_000);
    let everyone = Vec::from_iter(cluster.processes.keys().copied().chain([cluster.observer]));
    cluster.separate(&void, &everyone);
    cluster.submit(&epoch);
    cluster.run(200_000);
    cluster.cut.clear();
    cluster.separate(&void, &witnesses);
    witnesses.into_iter().for_each(|id| cluster.start(id));
    cluster.separate(&void, &cluster.approvers.clone()[1..]);
    cluster.run(10_000);
    assert_eq!(cluster.chain(cluster.approvers[0]).charter().number, 1);
    assert_eq!(cluster.chain(void[0]).charter().number, 1, "it has not taken the epoch");
}
