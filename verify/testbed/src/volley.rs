//! Messages that are made to cost their reader as much as they can.

use std::sync::Arc;

use countersign_types::block::{Certificate, CertifiedBlock, CertifiedHeader, Head, Header};
use countersign_types::command::{Command, Write};
use countersign_types::starts::Between;
use countersign_types::wire::Packed;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Bytes, Hash, Message, RangeId, codec};

pub fn zeros<T>(bytes: usize) -> Packed<T> {
    let mut packed = Packed::default();
    packed.extend_encoded(&vec![0; bytes]);
    packed
}

/// The dearest of every family of message, whether or not the sender's role may send it. The small ones come
/// first, and each so many times.
pub fn volley(cluster: Hash, starts: Between, repeats: usize) -> Vec<Message> {
    let (head, hash) = (Head::default(), Hash::default());
    let header = Header {
        cluster,
        height: 1 << 40,
        parent: hash,
        time_ms: 0,
        charter: 0,
        entries_root: hash,
        orders_root: hash,
        map_digest: hash,
    };
    let certified = CertifiedHeader { header, certificate: Certificate { round: 0, signatures: Vec::new() } };
    let block = |entries| ChainMessage::Blocks {
        blocks: vec![Arc::new(CertifiedBlock { certified: certified.clone(), entries })],
        head,
    };
    let tiny_commands = Bytes::from(
        [codec::encode(&(0_u8, 0_u8, cluster, 0_u8, head, 250_000_u32)), vec![0; 1_000_000]].concat(),
    );
    // Far more operations than a transaction may have, each of the kind that swells most when decoded.
    let ops = vec![Write::Take { key: Bytes::new() }.into(); 1_000_000];
    let command = Command::Atomic { watches: Vec::new(), ops };
    let swollen =
        Request { number: 0, range: RangeId(0), reply_room: 0, after: 0, wanted: Wanted::Agreed, command };
    // A decision whose one list has as many items as fit, and no signatures.
    let decision = |tag: u8, items: u32| {
        let bytes = [codec::encode(&(tag, items)), vec![0; 1_000_001]].concat();
        ControlMessage::Query { id: 0, question: Question::Submit(bytes.into()) }.into()
    };
    let (rebuild, unpin) = (decision(7, 500_000), decision(10, 1_000_000));
    let large: [Message; 8] = [
        ClientMessage::Requests { head, session: 0, challenge: 0, requests: vec![swollen].into() }.into(),
        block(vec![tiny_commands.clone()]).into(),
        block(vec![Bytes::new(); 1_000_000]).into(),
        ControlMessage::Query { id: 0, question: Question::Submit(tiny_commands) }.into(),
        ClientMessage::Requests { head, session: 0, challenge: 0, requests: zeros(4 << 20) }.into(),
        ReplicaMessage::Notes { head, starts, notes: zeros(4 << 20), beat: Default::default() }.into(),
        rebuild,
        unpin,
    ];
    let small: [Message; 4] = [
        ChainMessage::FetchMap { height: 0, offset: 0 }.into(),
        ChainMessage::Fetch { after: 0 }.into(),
        ControlMessage::Query { id: 0, question: Question::Status }.into(),
        HealthMessage::Ping { nonce: 0, sent_ms: None, head }.into(),
    ];
    small.iter().cycle().take(repeats * small.len()).cloned().chain(large).collect()
}
