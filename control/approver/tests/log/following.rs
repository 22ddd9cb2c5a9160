//! Starting, catching up and knowing when the head is stale.

use countersign_chain::WarrantError;
use countersign_types::block::Head;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Message, Outbox, ProcessId, RangeId};

use crate::harness::{Cluster, Process};
use crate::script::{N0, next_block};

const N1: ProcessId = ProcessId(1);

/// A long log, with repairs that are still open.
fn with_open_orders() -> (Cluster, RangeId) {
    let mut cluster = Cluster::running(1);
    cluster.carries_out_orders = false;
    cluster.lose_node(N0);
    cluster.run(100_000);
    let range = cluster.map().orders().next().unwrap().range;
    (cluster, range)
}

/// Tells a chain client of another's head, as a reply on the data path would.
fn show_head(cluster: &mut Cluster, from: ProcessId, to: ProcessId) {
    let (now, head, mut out) = (cluster.now(to), cluster.chain(from).head(), Outbox::default());
    let Some(Process::ChainClient(chain)) = cluster.processes.get_mut(&to) else { unreachable!() };
    chain.note_head(now, from.into(), head, &mut out);
    out.messages.into_iter().for_each(|(peer, message)| cluster.send(to, peer.id, message));
}

#[test]
fn a_newcomer_gets_the_map_and_its_warrants_from_a_checkpoint() {
    let (mut cluster, range) = with_open_orders();
    let x1 = cluster.routers[1];
    cluster.start(x1);
    cluster.within(100, "fresh head", |cluster| cluster.chain(x1).is_fresh(cluster.now(x1)));
    assert_eq!(cluster.chain(x1).map().digest(), cluster.map().digest());
    assert_eq!(cluster.chain(x1).warrant(range).unwrap().order, *cluster.map().order(range).unwrap());
    let Some(Process::ChainClient(newcomer)) = cluster.processes.get_mut(&x1) else { unreachable!() };
    assert_eq!(
        newcomer.blocks_for_audit(Default::default(), Default::default(), 0),
        [],
        "it replayed the log instead"
    );
}

#[test]
fn a_router_starts_from_a_node_while_every_approver_is_down() {
    let (mut cluster, _) = with_open_orders();
    let x1 = cluster.routers[1];
    cluster.start(N1);
    cluster.run(1_000);
    cluster.approvers.clone().into_iter().for_each(|id| cluster.crash(id));
    cluster.start(x1);
    show_head(&mut cluster, N1, x1);
    cluster.within(100, "map", |cluster| cluster.chain(x1).head() == cluster.chain(N1).head());
}

#[test]
fn a_restarted_follower_resumes_from_its_own_disk() {
    let (mut cluster, range) = with_open_orders();
    let (x0, warrant) = (cluster.routers[0], cluster.chain(cluster.routers[0]).warrant(range));
    cluster.crash(x0);
    cluster.start(x0);
    assert!(cluster.map().is_dead(N0));
    assert_eq!(cluster.chain(x0).warrant(range), warrant);
}

#[test]
fn an_altered_warrant_is_forged_even_after_the_true_one_was_seen() {
    let (mut cluster, range) = with_open_orders();
    let Some(Process::ChainClient(chain)) = cluster.processes.get_mut(&cluster.routers[0]) else {
        unreachable!()
    };
    let warrant = chain.warrant(range).unwrap();
    assert_eq!(chain.verify_warrant(&warrant).unwrap().range, range);

    let [mut version, mut few, mut twice, mut round, mut charter] = [(); 5].map(|()| (*warrant).clone());
    version.order.version += 1;
    few.certificate.signatures.pop();
    twice.certificate.signatures[2] = twice.certificate.signatures[0];
    round.certificate.round += 1;
    for forged in [version, few, twice, round] {
        assert!(matches!(chain.verify_warrant(&forged), Err(WarrantError::Forged(_))));
    }
    charter.header.charter = 7;
    assert_eq!(chain.verify_warrant(&charter).err(), Some(WarrantError::Unknown));
}

#[test]
fn a_router_that_is_cut_off_says_so_through_a_node() {
    let mut cluster = Cluster::running(1);
    let x0 = cluster.routers[0];
    cluster.start(N1);
    cluster.separate(&[x0], &cluster.approvers.clone());
    for _ in 0..10 {
        show_head(&mut cluster, N1, x0);
        cluster.run(1_000);
    }
    assert_eq!(cluster.alert(Kind::StaleHead, None).unwrap().reporters, ["x0"]);
    assert!(cluster.height(x0) >= cluster.height(N1) - 1, "it still follows the log through the node");
    cluster.assert_no_accusation();
}

#[test]
fn answers_without_the_nonce_do_not_make_a_head_fresh() {
    let mut cluster = Cluster::running(1);
    let (x0, approvers, head) = (cluster.routers[0], cluster.approvers.clone(), cluster.ledger().head());
    approvers.iter().for_each(|&id| cluster.crash(id));
    for nonce in 0..12 {
        approvers.iter().for_each(|&id| cluster.send(id, x0, ChainMessage::Fresh { nonce, head }));
        cluster.run(500);
    }
    assert!(!cluster.chain(x0).is_fresh(cluster.now(x0)));
}

#[test]
fn a_report_waits_on_disk_until_an_approver_can_be_reached() {
    let mut cluster = Cluster::running(1);
    let x0 = cluster.routers[0];
    cluster.separate(&[x0], &cluster.approvers.clone());
    cluster.run(10_000);
    cluster.crash(x0);
    cluster.cut.clear();
    assert_eq!(cluster.alerts(), []);
    cluster.start(x0);
    cluster.within(1_000, "alert", |cluster| cluster.alert(Kind::StaleHead, None).is_some());
}

#[test]
fn a_flood_of_forgeries_is_not_checked_in_full() {
    let mut cluster = Cluster::running(1);
    let mut forged =
        cluster.certify(next_block(&mut cluster.ledger(), 1, &[]), &cluster.approvers).certified.clone();
    forged.certificate.round += 1;
    (0..1_000)
        .for_each(|_| cluster.send(N0, cluster.routers[0], ChainMessage::Compare(Box::new(forged.clone()))));
    cluster.expect_alert(Kind::UncertifiedChain, "n0");
    cluster.run(2_000);
    assert!(cluster.alert(Kind::UncertifiedChain, Some("n0")).unwrap().count < 100);
}

#[test]
fn a_node_cannot_feed_a_newcomer_a_huge_checkpoint() {
    for (total_bytes, goes_on) in [(8 << 20, true), (200 << 20, false)] {
        let mut cluster = Cluster::running(1);
        let (x1, mut out) = (cluster.routers[1], Outbox::default());
        cluster.start(x1);
        let now = cluster.now(x1);
        let Some(Process::ChainClient(newcomer)) = cluster.processes.get_mut(&x1) else { unreachable!() };
        newcomer.note_head(now, N0.into(), Head { height: 100, ..Head::default() }, &mut out);
        let part =
            ChainMessage::MapPart { height: 100, total_bytes, offset: 0, part: vec![0; 4 << 20].into() };
        newcomer.handle_message(now, N0.into(), part, &mut out);
        let asks_on =
            |(_, sent): &_| matches!(sent, Message::Chain(ChainMessage::FetchMap { offset: 1.., .. }));
        assert_eq!(out.messages.iter().any(asks_on), goes_on);
    }
}

#[test]
fn the_time_that_a_process_takes_to_open_is_not_staleness() {
    let mut cluster = Cluster::running(1);
    let x1 = cluster.routers[1];
    cluster.start(x1);
    let opening = cluster.processes.remove(&x1).unwrap();
    cluster.run(10_000);
    cluster.processes.insert(x1, opening);
    cluster.run(3_000);
    assert_eq!(cluster.alerts(), []);
}
