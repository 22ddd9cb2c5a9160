//! Whatever decodes is survived, and changes nothing that it should not.

use std::sync::{Arc, LazyLock};

use countersign_chain::Ledger;
use countersign_rules::Command;
use countersign_types::block::{CertifiedBlock, Fork, Phase, Vote};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Message, ProcessId, RangeId, codec};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::harness::Cluster;
use crate::script::{N0, next_block};

/// A ledger with open orders, its next block, and one well-formed message of most kinds.
struct Samples {
    ledger: Ledger,
    block: Arc<CertifiedBlock>,
    messages: Vec<Vec<u8>>,
}

/// The same every time, so the samples are of the very log that they are sent to.
fn cluster_in_repair() -> Cluster {
    let mut cluster = Cluster::running(1);
    cluster.carries_out_orders = false;
    cluster.lose_node(N0);
    cluster.within(6_000, "orders", |cluster| cluster.map().orders().len() > 0);
    cluster.send_batch(cluster.batch(vec![Command::DeleteRange(RangeId(1))]));
    cluster.run(500);
    cluster
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let mut cluster = cluster_in_repair();
    let (mut ledger, head) = (cluster.ledger(), cluster.ledger().head());
    (cluster.keys.map, cluster.keys.head) = (ledger.map().clone(), ledger.head());
    let receipts = cluster.keys.receipts(ledger.map().orders().take(2).map(|order| cluster.keys.done(order)));
    let next = next_block(&mut ledger, 1, &receipts);
    let block = cluster.certify(next.clone(), &cluster.approvers[1..]);

    // No message holds `block`. It has a quorum's signatures, so it would be a true fork and rightly stop repair.
    let (logged, forged) =
        (cluster.log_of(cluster.approvers[1]), cluster.certify(next.clone(), &cluster.approvers[..1]));
    let (certified, part) = (logged[logged.len() - 1].certified.clone(), ledger.checkpoint().unwrap().into());
    let proposal = Arc::new(next);
    let vote = Vote { charter: 0, height: 2, round: u32::MAX, phase: Phase::Prevote, block: None };
    let messages: [Message; _] = [
        ChainMessage::Poll { nonce: u64::MAX, head, charter: u32::MAX, subscribe: true }.into(),
        ChainMessage::Fresh { nonce: 0, head }.into(),
        ChainMessage::Fetch { after: u64::MAX }.into(),
        ChainMessage::Blocks { blocks: logged, head }.into(),
        ChainMessage::Blocks { blocks: vec![forged.clone()], head }.into(),
        ChainMessage::FetchMap { height: 1, offset: u64::MAX }.into(),
        ChainMessage::MapPart { height: 9, total_bytes: u64::MAX, offset: 0, part }.into(),
        ChainMessage::Compare(Box::new(certified.clone())).into(),
        ChainMessage::Fork(Box::new(Fork(certified, forged.certified.clone()))).into(),
        ChainMessage::Notices(cluster.alerts().into_iter().map(|alert| alert.evidence).collect()).into(),
        ControlMessage::Batch { batch: cluster.batch(vec![Command::DeleteRange(RangeId(2))]), head }.into(),
        ControlMessage::Proposal { round: 0, block: proposal }.into(),
        ControlMessage::Votes(vec![cluster.keys.identity(cluster.approvers[0]).sign(vote)]).into(),
        ControlMessage::Share { round: 0, share: cluster.keys.shares(0).remove(0) }.into(),
        ControlMessage::Query { id: 0, question: Question::Blocks { after: u64::MAX } }.into(),
        ControlMessage::Query { id: 0, question: Question::Submit(block.entries[0].clone()) }.into(),
        HealthMessage::Heartbeat(Box::default()).into(),
    ];
    Samples { ledger, block, messages: messages.iter().map(codec::encode).collect() }
});

fn damaged(bytes: &[u8], flips: &[(Index, u8)]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    flips.iter().for_each(|(position, mask)| *position.get_mut(&mut bytes) ^= mask);
    bytes
}

fn flips() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), 1..=u8::MAX), 0..3)
}

proptest! {
    #[test]
    fn a_block_joins_the_chain_only_if_it_is_intact(flips in flips()) {
        let mut ledger = SAMPLES.ledger.clone();
        if let Ok(block) = codec::decode(&damaged(&codec::encode(&SAMPLES.block), &flips)) {
            let is_intact = block == SAMPLES.block;
            prop_assert_eq!(ledger.extend(block).is_ok(), is_intact);
            prop_assert_eq!(ledger.map().digest() == SAMPLES.ledger.map().digest(), !is_intact);
        }
    }

    #[test]
    fn a_checkpoint_opens_only_as_the_certified_map(flips in flips()) {
        let (known, bytes) = (&SAMPLES.ledger, SAMPLES.ledger.checkpoint().unwrap());
        match Ledger::from_checkpoint(known.lineage(), &damaged(&bytes, &flips)) {
            Ok(opened) => prop_assert_eq!(opened.checkpoint(), Some(bytes)),
            Err(_) => prop_assert!(!flips.is_empty()),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn damaged_messages_from_any_role_stop_no_repair(
        attempts in prop::collection::vec((any::<[Index; 3]>(), flips()), 300),
    ) {
        let mut cluster = cluster_in_repair();
        let receivers: Vec<_> = cluster.processes.keys().copied().collect();
        let senders = [ProcessId(1), cluster.approvers[0], cluster.coordinators[1], cluster.routers[1], cluster.observer];
        for ([sample, from, to], flips) in attempts {
            if let Ok(message) = codec::decode::<Message>(&damaged(sample.get::<Vec<u8>>(&SAMPLES.messages), &flips)) {
                cluster.send(*from.get(&senders), *to.get(&receivers), message);
                cluster.run(1);
            }
        }
        cluster.carries_out_orders = true;
        cluster.within(10_000, "end of the open repair", |cluster| cluster.is_repaired(N0));
        cluster.lose_node(ProcessId(2));
        cluster.within(10_000, "new repair", |cluster| cluster.is_repaired(ProcessId(2)));
        prop_assert!(receivers.iter().all(|&id| !cluster.chain(id).forked()));
    }
}
