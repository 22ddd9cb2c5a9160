//! Where a process gets its map: from a source that is slow to give what it claims to have, or that has a very large one.

use countersign_chain::Ledger;
use countersign_chain::limits::{MAX_PEER_CHECKPOINT_BYTES, PART_BYTES, SKIP_BLOCKS};
use countersign_rules::Entry;
use countersign_types::block::Head;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, Charter, Now, Outbox, ProcessId};

use crate::harness::{Cluster, Process};
use crate::script::{N0, next_block};

const FAR: Head = Head { height: 1_000_000, hash: countersign_types::Hash([0; 32]) };

/// Restarts a process on an empty disk, so that the first that it hears is the liar's far head.
fn restart_behind(cluster: &mut Cluster, liar: ProcessId, victim: ProcessId) {
    cluster.crash(victim);
    cluster.disks.remove(&victim);
    cluster.start(victim);
    cluster.separate(&[victim], &cluster.approvers.clone());
    cluster.cut.remove(&(liar, victim));
    cluster.send(liar, victim, ChainMessage::Poll { nonce: 0, head: FAR, charter: 0, subscribe: false });
    cluster.run(3);
    cluster.cut.clear();
}

#[test]
fn a_standby_that_has_just_restarted_repairs_although_one_approver_trickles_a_checkpoint() {
    let mut cluster = Cluster::running(1);
    cluster.run(100_000);
    let (liar, [active, standby]) = (cluster.approvers[0], [0, 1].map(|seat| cluster.coordinators[seat]));
    cluster.crash(liar);
    cluster.crash(active);
    restart_behind(&mut cluster, liar, standby);
    cluster.lose_node(N0);

    let (started_ms, part) = (cluster.now_ms, Bytes::from(vec![0; PART_BYTES]));
    for offset in (0..6).map(|number| number * PART_BYTES as u64) {
        let part = part.clone();
        cluster.send(
            liar,
            standby,
            ChainMessage::MapPart { height: FAR.height, total_bytes: 128 << 20, offset, part },
        );
        cluster.run(2_000);
        assert!(cluster.chain(standby).is_fresh(cluster.now(standby)));
    }
    cluster.within(started_ms + 15_000 - cluster.now_ms, "repair", |cluster| cluster.is_repaired(N0));
    cluster.expect_alert(Kind::SlowSource, "a0");
    cluster.expect_alert(Kind::RivalHead, "a0");
    assert_eq!(cluster.alert(Kind::CoordinatorIdle, Some("c1")), None);
}

#[test]
fn an_old_checkpoint_does_not_make_an_empty_node_replay_the_log() {
    let mut cluster = Cluster::running(1);
    let (liar, old) = (cluster.approvers[0], cluster.ledger());
    cluster.run(100_000);
    cluster.crash(liar);
    cluster.start(N0);
    restart_behind(&mut cluster, liar, N0);
    let (height, part) = (old.head().height, Bytes::from(old.checkpoint().unwrap()));
    cluster.send(liar, N0, ChainMessage::MapPart { height, total_bytes: part.len() as u64, offset: 0, part });
    cluster.within(2_000, "fresh head", |cluster| cluster.chain(N0).is_fresh(cluster.now(N0)));
    assert!(cluster.chain(N0).skipped_to() > height);
}

#[test]
fn an_approver_that_claims_blocks_and_gives_none_slows_no_replay() {
    let mut cluster = Cluster::running(1);
    let (liar, away) = (cluster.approvers[0], cluster.approvers[3]);
    cluster.crash(away);
    while cluster.map().height() < 1_000 {
        cluster.advance_to(cluster.now_ms + 20);
    }
    cluster.crash(liar);
    cluster.start(away);
    for _ in 0..100 {
        cluster.send(liar, away, ChainMessage::Poll { nonce: 0, head: FAR, charter: 0, subscribe: false });
        cluster.run(10);
    }
    assert!(cluster.height(away) >= 1_000, "it is at {} after a second", cluster.height(away));
}

/// Every amendment changes each of 400 nodes, and long addresses make few enough do.
#[test]
fn a_router_gets_a_map_however_many_amendments_there_have_been() {
    let mut genesis = countersign_testbed::genesis(400, 20, 1);
    // The map alone nearly reaches the limit.
    let keys = (MAX_PEER_CHECKPOINT_BYTES - (16 << 20)) / 4_000;
    genesis.splits = (0..keys).map(|number| format!("{number:08}{}", "x".repeat(3_992)).into()).collect();
    genesis.charter.members.iter_mut().for_each(|it| it.address = format!("{:x>250}", it.address));
    let mut cluster = Cluster::from_genesis(genesis, 1);
    let mut ledger = Ledger::genesis(&cluster.genesis).unwrap();
    for number in 1..=300 {
        let mut next = Charter { number, ..Charter::clone(ledger.map().charter()) };
        next.members[..400].iter_mut().for_each(|node| node.maintenance_until_ms = number.into());
        let block = next_block(&mut ledger, 1, &[Entry::Amendment(cluster.keys.endorse(next))]);
        ledger.extend(cluster.certify(block, &cluster.approvers[..3])).unwrap();
    }
    assert!(give_router_from_a_node(&mut cluster, &ledger) > MAX_PEER_CHECKPOINT_BYTES);
}

#[test]
fn a_router_gets_the_map_of_a_million_ranges_and_a_thousand_nodes() {
    let mut genesis = countersign_testbed::genesis(1_000, 30, 1);
    genesis.splits = (1..1_000_000).map(|number| format!("{{account:{number:040}}}").into()).collect();
    let mut cluster = Cluster::from_genesis(genesis, 1);
    let mut ledger = Ledger::genesis(&cluster.genesis).unwrap();
    for _ in 0..=SKIP_BLOCKS {
        let block = next_block(&mut ledger, 1, &[]);
        ledger.extend(cluster.certify(block, &cluster.approvers[..3])).unwrap();
    }
    assert!(2 * give_router_from_a_node(&mut cluster, &ledger) < MAX_PEER_CHECKPOINT_BYTES);
}

/// No approver runs, and the router has the first charter file. Returns the checkpoint's size.
fn give_router_from_a_node(cluster: &mut Cluster, ledger: &Ledger) -> u64 {
    let (head, checkpoint, router) =
        (ledger.head(), Bytes::from(ledger.checkpoint().unwrap()), cluster.routers[1]);
    cluster.start(router);
    let Some(Process::ChainClient(chain)) = cluster.processes.get_mut(&router) else { unreachable!() };
    let (now, out) = (Now::default(), &mut Outbox::default());
    chain.note_head(now, N0.into(), head, out);
    for (offset, part) in (0..).step_by(PART_BYTES).zip(checkpoint.chunks(PART_BYTES)) {
        let (total_bytes, part) = (checkpoint.len() as u64, checkpoint.slice_ref(part));
        chain.handle_message(
            now,
            N0.into(),
            ChainMessage::MapPart { height: head.height, total_bytes, offset, part },
            out,
        );
    }
    cluster.run(3_000);
    assert_eq!(cluster.height(router), head.height);
    checkpoint.len() as u64
}
