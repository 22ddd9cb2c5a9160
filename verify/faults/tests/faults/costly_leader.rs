//! A voter's key, misused to lead another voter of its ranges and make it work or hoard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use countersign_chain::Ledger;
use countersign_credentials::Credentials;
use countersign_net::Network;
use countersign_testkit::{Cluster, Spec};
use countersign_types::block::Head;
use countersign_types::command::Effect;
use countersign_types::disk::Space;
use countersign_types::order::Step;
use countersign_types::starts::Between;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice, Term};
use countersign_types::wire::replica::{Action, Body, Job, Note, ReplicaMessage, Run, Written};
use countersign_types::{Bytes, Charter, Machine, Message, Now, Outbox, Peer, RangeId};

use crate::arguments;

const MEMORY_BYTES: u64 = 256 << 20;
const EACH_TACTIC_FOR: Duration = Duration::from_secs(5);

/// Learns the victim's term, where its log ends, and which start it takes notes from.
pub struct Listener(pub Arc<Charter>, pub Option<(Term, Position)>, pub Between);

impl Machine for Listener {
    fn handle_message(&mut self, _: Now, _: Peer, message: Message, _: &mut Outbox) {
        if let Message::Health(HealthMessage::Witnessed(held)) = message {
            self.2.from = held.latest;
        }
        let Message::Replica(ReplicaMessage::Notes { notes, .. }) = message else { return };
        for note in notes.iter() {
            if let Body::Raft(RaftMessage::Status { status, .. }) = note.body {
                self.1 = Some((note.term, status.last));
            }
        }
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.0
    }
}

/// The range's own upkeep needs no router's seal, whatever effects it claims.
pub fn upkeep(effects: usize, value_bytes: usize) -> Bytes {
    let value = Some(Bytes::from(vec![0; value_bytes]));
    let effect = |at: usize| Effect { space: Space::Data, key: at.to_string().into(), value: value.clone() };
    let written = Written { client: None, clock_ms: 0, effects: (0..effects).map(effect).collect() };
    let (authors, seal) = Default::default();
    let run = Run { authors, meaning: countersign_kv::MEANING, once_ms: 1, job: Job::Expire, seal };
    Action::Run(written, run).to_payload().into()
}

/// So many notes, each with so many entries of one payload.
pub fn appends(
    (term, last): (Term, Position),
    (notes, entries): (u64, u64),
    payload: &Bytes,
    commits: bool,
) -> Vec<Body> {
    let append = |note: u64| {
        let after = if note == 0 { last } else { Position { term, index: last.index + note * entries } };
        let indexes = after.index + 1..=after.index + entries;
        let commit = if commits { *indexes.end() } else { 0 };
        let entries = indexes.map(|index| Entry::new(Position { term, index }, payload.clone())).collect();
        Body::Raft(RaftMessage::Append(Slice { after, entries, commit, held: 0, oldest: false }))
    };
    (0..notes).map(append).collect()
}

/// Returns the victim's long turns, and its peak memory.
fn endure(tactic: impl Fn((Term, Position)) -> Vec<Body>) -> (Vec<String>, u64) {
    let (arguments, dead_after) = (arguments(&format!("--memory {MEMORY_BYTES}")), Duration::from_secs(600));
    let cluster =
        Cluster::start(Spec { nodes: 3, racks: 3, ranges: 1, arguments, dead_after, ..Spec::default() });
    cluster.client().insist(&["SET", "k", "v"]);
    cluster.kill(&["n2", "n3"]);
    let (charter, key) = cluster.credentials("n3");
    let start = Credentials::load(&key, &charter).unwrap().start();
    let shape = Ledger::genesis(&start.genesis).unwrap().map().shape(RangeId(0)).unwrap();
    let [victim, own] = ["n1", "n3"].map(|name| shape.seat_of(start.charter.by_name(name).unwrap()).unwrap());
    let mut link =
        Network::new(start.identity.clone(), start.charter.clone(), Some(([127, 0, 0, 1], 0).into()))
            .unwrap();
    let (mut listener, started, mut bodies, mut term) =
        (Listener(start.charter, None, Between::default()), Instant::now(), Vec::new(), 0);
    let mut volleys = 0;
    link.outbox().send(victim.node, HealthMessage::Ping { nonce: 0, sent_ms: None, head: Head::default() });
    while listener.2.from == 0 && started.elapsed() < EACH_TACTIC_FOR {
        link.turn(&mut listener, Duration::from_millis(1), &mut |_, _| {}).unwrap();
    }
    while started.elapsed() < EACH_TACTIC_FOR {
        bodies.push(Body::Raft(RaftMessage::AskStatus { nonce: 0 }));
        let note = |body| Note { range: shape.range, from: own.copy, to: victim.copy, term, body };
        let notes = bodies.drain(..).map(note).collect();
        link.outbox().send(
            victim.node,
            ReplicaMessage::Notes {
                head: Head::default(),
                starts: listener.2,
                notes,
                beat: Default::default(),
            },
        );
        let sent = Instant::now();
        while listener.1.is_none() && sent.elapsed() < Duration::from_secs(1) {
            link.turn(&mut listener, Duration::from_millis(1), &mut |_, _| {}).unwrap();
        }
        if let Some((theirs, last)) = listener.1.take() {
            term = if theirs == term { term } else { theirs + 1 };
            (bodies, volleys) = (tactic((term, last)), volleys + 1);
        }
    }
    assert!(volleys > 1, "the victim did not answer");
    let log = std::fs::read_to_string(&cluster.member("n1").log).unwrap();
    let long =
        log.lines().filter(|line| line.contains("a turn of the event loop took long")).map(String::from);
    (long.collect(), countersign_faults::memory_bytes(cluster.pid("n1"), "VmHWM:"))
}

/// The node's `liars` tests count the same work. See docs/trust/threat-model.md.
#[test]
#[ignore = "a measurement, for a release build on an idle machine"]
fn no_leader_makes_a_long_turn_or_takes_a_node_past_its_memory() {
    let (huge, many, large, tiny) = (upkeep(300_000, 0), upkeep(10_000, 0), upkeep(7, 1 << 20), upkeep(1, 0));
    let consent = Body::AskConsent { version: 0, step: Step::Split, through: 0 };
    let fetch = Body::Raft(RaftMessage::Fetch { after: 0 });
    let tactics: [(&str, &dyn Fn(_) -> _); 7] = [
        ("an entry of 300,000 effects", &|at| appends(at, (1, 1), &huge, true)),
        ("100 entries of 10,000 effects", &|at| appends(at, (1, 100), &many, true)),
        ("a million empty entries", &|at| appends(at, (40, 25_000), &Bytes::new(), true)),
        ("small entries that are never committed", &|at| appends(at, (10, 10_000), &tiny, false)),
        ("large entries that are never committed", &|at| appends(at, (1, 2), &large, false)),
        ("30,000 requests for consent", &|at| {
            [appends(at, (1, 1), &tiny, true), vec![consent.clone(); 30_000]].concat()
        }),
        ("30,000 requests for the log", &|at| {
            [appends(at, (1, 1), &large, false), vec![fetch.clone(); 30_000]].concat()
        }),
    ];
    let is_harmless = tactics.map(|(name, tactic)| {
        let (long_turns, peak_bytes) = endure(tactic);
        println!(
            "{name}: {} MiB, and {} long turns {:?}",
            peak_bytes >> 20,
            long_turns.len(),
            long_turns.first()
        );
        long_turns.is_empty() && peak_bytes < MEMORY_BYTES
    });
    assert_eq!(is_harmless, [true; 7]);
}
