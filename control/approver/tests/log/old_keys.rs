//! What keys that have been replaced, and amendments that the log never took, can do to a process.

use std::sync::Arc;

use countersign_chain::{ChainClient, Ledger, Lineage, Start};
use countersign_rules::Entry;
use countersign_rules::OperatorSplit;
use countersign_types::RangeId;
use countersign_types::beacon::Share;
use countersign_types::block::{
    Block, Certificate, CertifiedBlock, CertifiedHeader, Fork, Head, Phase, Succession, Vote,
};
use countersign_types::charter::Endorsed;
use countersign_types::report::{Evidence, Kind, Notice, Report};
use countersign_types::revision::Revision;
use countersign_types::wire::chain::{Assertion, ChainMessage};
use countersign_types::wire::control::ControlMessage;
use countersign_types::{Bytes, Charter, Identity, ProcessId, RulesVersion, codec};

use crate::harness::{Cluster, Process};
use crate::script::{N0, next_block};

pub fn amend(cluster: &mut Cluster, amendment: Endorsed<Charter>) {
    let (number, entry) = (amendment.value.number, Entry::Amendment(amendment));
    cluster.submit(&entry);
    cluster.keys.block(&[entry]).unwrap();
    cluster.within(3_000, "amendment", |cluster| cluster.map().charter().number == number);
}

pub fn rotate(cluster: &mut Cluster, approver: ProcessId) {
    let amendment = cluster.keys.rotation(approver);
    amend(cluster, amendment);
    cluster.run(1_000);
    cluster.crash(approver);
    cluster.start(approver);
    cluster.run(1_000);
}

/// A cluster whose four approvers have new keys, and three of the old ones.
pub fn rotated() -> (Cluster, Vec<Identity>) {
    let mut cluster = Cluster::running(1);
    let old: Vec<_> = cluster.approvers[..3].iter().map(|&id| cluster.keys.identity(id)).collect();
    for approver in cluster.approvers.clone() {
        rotate(&mut cluster, approver);
    }
    cluster.run(6_000);
    (cluster, old)
}

pub fn start_on_the_first_charter(cluster: &mut Cluster, router: ProcessId) {
    let start = Start::at_genesis(cluster.keys.identity(router), &cluster.genesis, 0);
    let files = Box::new(cluster.disks.entry(router).or_default().files());
    cluster.processes.insert(router, Process::ChainClient(ChainClient::open(start, files).unwrap().into()));
}

pub fn certify(Block { header, entries }: Block, keys: &[Identity]) -> Arc<CertifiedBlock> {
    let (charter, height, block) = (header.charter, header.height, Some(header.hash()));
    let vote = Vote { charter, height, round: 0, phase: Phase::Precommit, block };
    let signatures = keys.iter().map(|key| (key.id, key.sign(vote).signature)).collect();
    Arc::new(CertifiedBlock {
        certified: CertifiedHeader { header, certificate: Certificate { round: 0, signatures } },
        entries,
    })
}

/// Another log under the first charter.
pub fn false_past(
    cluster: &Cluster,
    keys: &[Identity],
    length: usize,
    gap_ms: u64,
) -> (Ledger, Vec<Arc<CertifiedBlock>>) {
    let mut ledger = Ledger::genesis(&cluster.genesis).unwrap();
    let extend = |_| {
        let block = certify(next_block(&mut ledger, gap_ms, &[]), keys);
        ledger.extend(block).unwrap().block
    };
    let blocks = (0..length).map(extend).collect();
    (ledger, blocks)
}

/// Starts a process on an empty disk, and has the liar answer its first request before anyone else is heard.
pub fn start_misled(
    cluster: &mut Cluster,
    liar: ProcessId,
    victim: ProcessId,
    head: Head,
    answer: ChainMessage,
) {
    cluster.disks.remove(&victim);
    cluster.start(victim);
    cluster.separate(&[victim], &cluster.approvers.clone());
    cluster.cut.remove(&(liar, victim));
    cluster.send(liar, victim, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
    cluster.run(3);
    cluster.send(liar, victim, answer);
    cluster.run(3);
    cluster.cut.clear();
}

pub fn offer(cluster: &mut Cluster, liar: ProcessId, victim: ProcessId, checkpoint: Vec<u8>) {
    let (head, part) = (Head { height: 1_000, ..Head::default() }, Bytes::from(checkpoint));
    let answer =
        ChainMessage::MapPart { height: head.height, total_bytes: part.len() as u64, offset: 0, part };
    start_misled(cluster, liar, victim, head, answer);
}

/// The true checkpoint with other charters in front of it.
pub fn with_charters(ledger: &Ledger, charters: impl IntoIterator<Item = Succession>) -> Vec<u8> {
    let (checkpoint, lineage) = (ledger.checkpoint().unwrap(), ledger.lineage());
    let heading = checkpoint.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    let rest = &checkpoint[heading + codec::size(&lineage.revisions())..];
    let revisions: Vec<Arc<Revision>> = lineage.revisions_to(charters);
    [&checkpoint[..heading], &codec::encode(&revisions), rest].concat()
}

#[track_caller]
pub fn assert_follows_the_true_log(cluster: &mut Cluster, victim: ProcessId, liar: &str) {
    let charters = |lineage: &Lineage| lineage.successions().collect::<Vec<_>>();
    cluster.within(8_000, "true log", |cluster| {
        let chain = cluster.chain(victim);
        chain.head() == cluster.ledger().head() && chain.is_fresh(cluster.now(victim))
    });
    assert_eq!(cluster.chain(victim).charter(), cluster.map().charter());
    assert_eq!(charters(cluster.chain(victim).ledger().lineage()), charters(cluster.ledger().lineage()));
    cluster.within(10_000, "report", |cluster| cluster.alert(Kind::UncertifiedChain, Some(liar)).is_some());
    assert!(cluster.alerts().iter().all(|it| !it.accusation || it.culprit.as_deref() == Some(liar)));
}

#[test]
fn an_amendment_that_the_log_does_not_hold_is_not_taken_from_a_checkpoint() {
    for (rules, is_garbled) in
        [(RulesVersion::NEWEST, false), (RulesVersion(99), false), (RulesVersion(99), true)]
    {
        let mut cluster = Cluster::running(1);
        let (liar, x1, ledger) = (cluster.approvers[0], cluster.routers[1], cluster.ledger());
        let refused = cluster.keys.amendment(|charter| charter.rules = rules);
        let mut checkpoint = with_charters(&ledger, [Succession::Amendment(refused)]);
        checkpoint.truncate(checkpoint.len() - 10 * usize::from(is_garbled));
        offer(&mut cluster, liar, x1, checkpoint);
        assert_eq!(cluster.chain(x1).charter().number, 0);
        assert_follows_the_true_log(&mut cluster, x1, "a0");
    }
}

#[test]
fn a_node_does_not_take_a_rival_of_an_earlier_charter() {
    let mut cluster = Cluster::running(1);
    let rival = cluster.keys.amendment(|charter| charter.limits.once_ms = 1);
    for once_ms in [2, 3] {
        let amendment = cluster.keys.amendment(|charter| charter.limits.once_ms = once_ms);
        amend(&mut cluster, amendment);
    }
    let (liar, ledger) = (cluster.approvers[0], cluster.ledger());
    let charters = [Succession::Amendment(rival), ledger.lineage().successions().last().unwrap()];
    offer(&mut cluster, liar, N0, with_charters(&ledger, charters));
    assert_follows_the_true_log(&mut cluster, N0, "a0");
}

#[test]
fn a_map_that_replaced_keys_certified_is_refused_and_reported() {
    let (mut cluster, old) = rotated();
    let (liar, x1) = (cluster.approvers[3], cluster.routers[1]);
    let (forged, _) = false_past(&cluster, &old, 200, 1);
    offer(&mut cluster, liar, x1, forged.checkpoint().unwrap());
    assert_eq!(cluster.height(x1), 0);
    assert_follows_the_true_log(&mut cluster, x1, "a3");
}

#[test]
fn blocks_that_replaced_keys_certified_are_refused_and_the_true_ones_still_replay() {
    let (mut cluster, old) = rotated();
    let (liar, x1) = (cluster.approvers[3], cluster.routers[1]);
    let (forged, blocks) = false_past(&cluster, &old, 3, 1);
    start_misled(&mut cluster, liar, x1, forged.head(), ChainMessage::Blocks { blocks, head: forged.head() });
    assert_eq!(cluster.height(x1), 0);
    assert_follows_the_true_log(&mut cluster, x1, "a3");
    assert_eq!(cluster.chain(x1).skipped_to(), 0);
}

#[test]
fn replaced_keys_prove_no_fork_and_get_no_approver_blamed() {
    let (mut cluster, old) = rotated();
    let c0 = cluster.coordinators[0];
    let [one, other] = [1, 2].map(|gap_ms| false_past(&cluster, &old, 1, gap_ms).1[0].certified.clone());
    let fork = Box::new(Fork(one.clone(), other));
    cluster.tell_approvers(c0, ChainMessage::Fork(fork.clone()));
    cluster.tell_approvers(c0, ChainMessage::Compare(Box::new(one.clone())));
    for (kind, evidence) in
        [(Kind::Fork, Evidence::Fork(fork)), (Kind::InvalidBlock, Evidence::Header(Box::new(one)))]
    {
        let report = Report { evidence, ..Report::observed(kind, old[0].id, None, String::new()) };
        let notice =
            cluster.keys.identity(c0).sign(Notice { report, count: 1, first_seen_ms: 1, last_seen_ms: 1 });
        cluster.tell_approvers(c0, ChainMessage::Notices(vec![notice]));
    }
    cluster.lose_node(N0);
    cluster.within(10_000, "repair", |cluster| cluster.is_repaired(N0));
    cluster.assert_no_accusation();
    cluster.expect_alert(Kind::ReplacedKey, "c0");
}

#[test]
fn the_share_of_a_key_that_has_been_replaced_holds_up_no_draw() {
    let mut cluster = Cluster::running(1);
    let revoked = cluster.approvers[0];
    cluster.crash(revoked);
    let (old, rotation) = (cluster.keys.identity(revoked), cluster.keys.rotation(revoked));
    // Its share is for whichever round comes next, and arrives while its key is good.
    let split = OperatorSplit { range: RangeId(0), version: 0, at: "c".into() };
    cluster.carries_out_orders = false;
    cluster.submit(&Entry::Split(cluster.keys.endorse(split)));
    cluster.within(3_000, "order", |cluster| cluster.map().orders().len() == 1);
    let round = cluster.map().height() + 2;
    cluster.tell_approvers(revoked, ControlMessage::Share { round, share: Share::draw(&old, round) });
    cluster.run(10);
    amend(&mut cluster, rotation);
    cluster.carries_out_orders = true;
    cluster.within(3_000, "child", |cluster| cluster.map().draw_due().is_some());
    assert_eq!(cluster.map().draw_due(), Some(round));
    cluster.within(5_000, "draw", |cluster| cluster.map().draw_due().is_none());
}

#[test]
fn three_approvers_keys_give_no_false_map_to_a_router_that_starts() {
    let mut cluster = Cluster::running(1);
    let (liar, router, mut forged) = (cluster.approvers[0], cluster.routers[1], cluster.ledger());
    for _ in 0..100 {
        let block = cluster.certify(next_block(&mut forged, 1, &[]), &cluster.approvers[..3]);
        forged.extend(block).unwrap();
    }
    offer(&mut cluster, liar, router, forged.checkpoint().unwrap());
    cluster.run(1_000);
    assert_ne!(cluster.chain(router).head(), forged.head(), "it took a map that the log never had");
}

#[test]
fn replaced_keys_give_no_false_map_to_a_router_with_an_old_charter_file() {
    let (mut cluster, old) = rotated();
    let (liar, router) = (cluster.approvers[0], cluster.routers[1]);
    let (forged, _) = false_past(&cluster, &old, 200, 1);
    start_on_the_first_charter(&mut cluster, router);
    cluster.separate(&[router], &cluster.approvers.clone());
    cluster.cut.remove(&(liar, router));
    let (head, part) = (forged.head(), Bytes::from(forged.checkpoint().unwrap()));
    cluster.send(liar, router, ChainMessage::Poll { nonce: 0, head, charter: 0, subscribe: false });
    cluster.run(3);
    let total_bytes = part.len() as u64;
    cluster.send(liar, router, ChainMessage::MapPart { height: head.height, total_bytes, offset: 0, part });
    cluster.run(3);
    // Half the nodes are the thief's too.
    let assertion = Assertion { block: Some((0, head)), charters: None };
    (0..3).for_each(|node| {
        cluster.send(ProcessId(node), router, ChainMessage::Confirmed(assertion, Some(true)))
    });
    cluster.run(5_000);
    assert_eq!(cluster.height(router), 0);
}

#[test]
fn a_router_that_hears_too_few_nodes_replays_the_log() {
    let mut cluster = Cluster::running(1);
    cluster.run(200_000);
    let [quick, careful] = [cluster.routers[1], cluster.routers[2]];
    cluster.separate(&[careful], &[0, 1, 2].map(ProcessId));
    [quick, careful].into_iter().for_each(|id| cluster.start(id));
    cluster.within(1_000, "fresh heads", |it| {
        [quick, careful].iter().all(|&id| it.chain(id).is_fresh(it.now(id)))
    });
    assert_eq!([quick, careful].map(|id| cluster.chain(id).skipped_to() > 0), [true, false]);
}

#[test]
fn a_checkpoint_that_nodes_do_not_confirm_keeps_no_router_from_one_that_they_do() {
    let mut cluster = Cluster::running(1);
    let (liar, router, mut forged) = (cluster.approvers[0], cluster.routers[1], cluster.ledger());
    forged.extend(cluster.certify(next_block(&mut forged.clone(), 1, &[]), &cluster.approvers)).unwrap();
    cluster.run(200_000);
    offer(&mut cluster, liar, router, forged.checkpoint().unwrap());
    cluster.within(1_000, "fresh head", |cluster| cluster.chain(router).is_fresh(cluster.now(router)));
    assert!(cluster.chain(router).skipped_to() > forged.head().height);
}
