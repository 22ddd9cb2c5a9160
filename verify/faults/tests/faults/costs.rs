//! Members' keys, misused to make nodes and approvers work or hoard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_credentials::Credentials;
use countersign_faults::Rig;
use countersign_net::Network;
use countersign_testkit::Spec;
use countersign_types::block::{Certificate, CertifiedBlock, CertifiedHeader, Head, Header};
use countersign_types::command::{Command, Write};
use countersign_types::starts::{Between, NewStart, StartId};
use countersign_types::wire::Packed;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::client::{ClientMessage, Request, Wanted};
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Bytes, Charter, Hash, Machine, Message, Now, Outbox, Peer, RangeId, Role, codec};

use crate::{arguments, start};

const NODE_MEMORY_BYTES: u64 = 128 << 20;
const LINKS: usize = 12;
const EACH_KEY_FOR: Duration = Duration::from_secs(3);

/// It hears only which start of its node is on record.
struct Deaf(Arc<Charter>, Option<StartId>);

impl Machine for Deaf {
    fn handle_message(&mut self, _: Now, _: Peer, message: Message, _: &mut Outbox) {
        if let Message::Health(HealthMessage::Witnessed(held)) = message {
            self.1 = held.id();
        }
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.0
    }
}

pub fn zeros<T>(bytes: usize) -> Packed<T> {
    let mut packed = Packed::default();
    packed.extend_encoded(&vec![0; bytes]);
    packed
}

/// The dearest of every family of message, whether or not the sender's role may send it.
pub fn volley(cluster: Hash, starts: Between) -> Vec<Message> {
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
    small.iter().cycle().take(2_000).cloned().chain(large).collect()
}

fn misuse(rig: &Rig, name: &str, victims: &[String]) {
    let (charter, key) = rig.cluster.credentials(name);
    let start = Credentials::load(&key, &charter).unwrap().start();
    let link = |_| Network::new(start.identity.clone(), start.charter.clone(), None).unwrap();
    let mut links: Vec<_> = (0..LINKS).map(link).collect();
    let mut deaf = Deaf(start.charter.clone(), None);
    // Notes from any other start would be dropped unread.
    if start.charter.role(start.identity.id) == Some(Role::Node) {
        let question = HealthMessage::NewStart(NewStart { id: 0, replaces: 0, since: None });
        countersign_testkit::eventually("an approver names the node's start", || {
            links[0].outbox().send(start.charter.by_name("a2").unwrap(), question.clone());
            (0..8).for_each(|_| links[0].turn(&mut deaf, Duration::from_millis(10), &mut |_, _| {}).unwrap());
            deaf.1.ok_or_else(String::new)
        });
    }
    let starts = Between { from: deaf.1.unwrap_or_default(), to: None };
    let (volley, started) = (volley(start.identity.cluster, starts), Instant::now());
    while started.elapsed() < EACH_KEY_FOR {
        for link in &mut links {
            for victim in victims.iter().map(|victim| start.charter.by_name(victim).unwrap()) {
                volley.iter().for_each(|message| link.outbox().send(victim, message.clone()));
            }
            (0..8).for_each(|_| link.turn(&mut deaf, Duration::ZERO, &mut |_, _| {}).unwrap());
        }
    }
}

#[test]
fn no_key_makes_a_long_turn_or_takes_a_process_past_its_memory() {
    let memory = arguments(&format!("--memory {NODE_MEMORY_BYTES}"));
    let rig = start(Spec { nodes: 4, racks: 4, arguments: memory, ..Spec::default() });
    let victims = arguments("n1 a1");
    for name in ["observer", "c2", "a4", "router2", "n4"] {
        misuse(&rig, name, &victims);
        rig.write_everywhere();
        for victim in &victims {
            let (peak, log) = (rig.peak_resident_bytes(victim), &rig.cluster.member(victim).log);
            rig.note(format_args!("after {name}: {victim} has had {} MiB", peak >> 20));
            assert!(peak < NODE_MEMORY_BYTES, "{name} took {victim} to {peak} bytes");
            let log = std::fs::read_to_string(log).unwrap();
            let long_turn = log.lines().find(|line| line.contains("a turn of the event loop took long"));
            assert_eq!(long_turn, None, "{name} held {victim} up");
        }
        countersign_testkit::eventually("the key is accused", || {
            let alerts = rig.cluster.alerts();
            let names_it = alerts
                .iter()
                .any(|alert| alert.kind == "wrong-role" && alert.culprit.as_deref() == Some(name));
            if names_it { Ok(()) } else { Err(format!("{alerts:?}")) }
        });
    }
    rig.load.finish();
}
