//! A node's key, misused to keep its two peers from hearing each other. A copy that went on without the other honest one
//! would have to take the liar's word.

use std::process::Command;
use std::time::{Duration, Instant};

use countersign_chain::{Ledger, Start};
use countersign_credentials::Credentials;
use countersign_net::Network;
use countersign_testbed::volley::{volley, zeros};
use countersign_testkit::{Cluster, Load, LoadSpec, Spec};
use countersign_types::block::Head;
use countersign_types::order::{Seat, Step};
use countersign_types::starts::{Between, Witnessed};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::{Position, RaftMessage, Term};
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{Message, RangeId};

use crate::costly_leader::{Listener, appends, upkeep};

/// A node that was slowed by a flood would sit out within 5 s.
const FLOOD_FOR: Duration = Duration::from_secs(7);
/// A node's key may have 16 links to each other node.
const GUESTS: usize = 12;

/// What the liar knows of its victim's copy of the first range.
struct Target {
    seats: [Seat; 2],
    starts: Between,
    at: (Term, Position),
    /// Where its log ended before this flood.
    first_end: Position,
    volleys: u64,
}

impl Target {
    fn notes(&self, bodies: Vec<Body>) -> Message {
        let ([own, victim], term) = (self.seats, self.at.0);
        let note = |body| Note { range: RangeId(0), from: own.copy, to: victim.copy, term, body };
        let notes = bodies.into_iter().map(note).collect();
        ReplicaMessage::Notes { head: Head::default(), starts: self.starts, notes, beat: Default::default() }
            .into()
    }
}

type Tactic<'a> = &'a dyn Fn(&Target) -> Vec<Message>;

/// Returns how often the victim said where its log ends, which gives the tactic a new aim.
fn flood(start: &Start, victim: &str, links: usize, tactic: Tactic) -> u64 {
    let shape = Ledger::genesis(&start.genesis).unwrap().map().shape(RangeId(0)).unwrap();
    let seats =
        [start.identity.id, start.charter.by_name(victim).unwrap()].map(|node| shape.seat_of(node).unwrap());
    let link = |at| {
        let listens = (at == 0).then(|| ([127, 0, 0, 1], 0).into());
        Network::new(start.identity.clone(), start.charter.clone(), listens).unwrap()
    };
    let (mut links, node) = (Vec::from_iter((0..links).map(link)), seats[1].node);
    let mut listener = Listener(start.charter.clone(), None, Between::default());
    let mut target = Target {
        seats,
        starts: Between::default(),
        at: Default::default(),
        first_end: Position::default(),
        volleys: 0,
    };
    countersign_testkit::eventually("the victim says where its log ends", || {
        target.starts = listener.2;
        links[0].outbox().send(node, HealthMessage::Ping { nonce: 0, sent_ms: None, head: Head::default() });
        links[0].outbox().send(node, target.notes(vec![Body::Raft(RaftMessage::AskStatus { nonce: 0 })]));
        (0..8).for_each(|_| links[0].turn(&mut listener, Duration::from_millis(10), &mut |_, _| {}).unwrap());
        listener.1.ok_or_else(String::new)
    });
    let (started, mut messages) = (Instant::now(), Vec::new());
    while started.elapsed() < FLOOD_FOR {
        if let Some((term, last)) = listener.1.take() {
            target.at = (if term == target.at.0 { term } else { term + 1 }, last);
            target.first_end = if target.volleys == 0 { last } else { target.first_end };
            target.volleys += 1;
            messages = tactic(&target);
        }
        links[0].outbox().send(node, target.notes(vec![Body::Raft(RaftMessage::AskStatus { nonce: 0 })]));
        for link in &mut links {
            messages.iter().for_each(|message| link.outbox().send(node, message.clone()));
            (0..32).for_each(|_| link.turn(&mut listener, Duration::ZERO, &mut |_, _| {}).unwrap());
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    target.volleys
}

#[test]
fn whatever_a_node_sends_another_the_honest_nodes_never_go_on_without_each_other() {
    let dead_after = Duration::from_secs(600);
    let cluster = Cluster::start(Spec { nodes: 6, racks: 3, ranges: 16, dead_after, ..Spec::default() });
    let start = |name: &str| {
        let (charter, key) = cluster.credentials(name);
        Credentials::load(&key, &charter).unwrap().start()
    };
    let first = start("n1");
    let voters = Ledger::genesis(&first.genesis).unwrap().map().voters(RangeId(0));
    let [liar, victim] = [0, 1].map(|at| first.charter.name(voters[at].node));
    cluster.client().insist(&["SET", "k", "v"]);
    cluster.kill(&[liar]);
    // A crowded machine can keep a node from running for long enough to put it out, with no flood. So the nodes' event loops
    // go first, if this user may ask for that.
    for node in cluster.with_role("node").iter().filter(|node| *node != liar) {
        let _ = Command::new("renice").args(["-n", "-15", "-p", &cluster.pid(node).to_string()]).output();
    }
    // Pings must get through links that clients keep busy.
    let rest = Duration::from_millis(300);
    let spec =
        LoadSpec { keys: 200, value_bytes: 64 << 10, clients: 16, pipeline: 16, rest, ..LoadSpec::default() };
    let load = Load::start(&cluster, spec);
    load.wait_for_writes(200);

    let head = Head::default();
    let (large, many) = (upkeep(7, 1 << 20), upkeep(10_000, 0));
    let consent = Body::AskConsent { version: 0, step: Step::Split, through: 0 };
    let fetch = Body::Raft(RaftMessage::Fetch { after: 0 });
    let other_start = |latest| HealthMessage::Witnessed(Witnessed { latest, since: 0 }).into();
    let tactics: [(&str, usize, Tactic); 9] = [
        ("pings", GUESTS, &|_| vec![HealthMessage::Ping { nonce: 0, sent_ms: None, head }.into(); 5_000]),
        ("requests for the map", GUESTS, &|_| {
            vec![ChainMessage::FetchMap { height: 0, offset: 0 }.into(); 2_000]
        }),
        ("the dearest of each kind", GUESTS, &|it| volley(first.identity.cluster, it.starts, 500)),
        ("huge batches", GUESTS, &|it| {
            vec![
                ReplicaMessage::Notes {
                    head,
                    starts: it.starts,
                    notes: zeros(19 << 20),
                    beat: Default::default(),
                }
                .into(),
            ]
        }),
        ("requests for signatures", GUESTS, &|it| vec![it.notes(vec![consent.clone(); 8_000]); 4]),
        ("requests for the log", 1, &|it| {
            vec![it.notes([appends(it.at, (1, 1), &large, false), vec![fetch.clone(); 8_000]].concat())]
        }),
        ("costly entries", 2, &|it| vec![it.notes(appends(it.at, (1, 100), &many, true))]),
        // Each volley replaces the last, in a new term, so that the victim always has room to log it.
        ("entries that fill the log", 1, &|it| {
            let rewound = Target { at: (it.at.0 + 1, it.first_end), ..*it };
            vec![rewound.notes(appends(rewound.at, (1, 2), &large, false))]
        }),
        ("false starts of the victim", 2, &|_| (1..500).map(other_start).collect()),
    ];
    let misuser = start(liar);
    for (name, links, tactic) in tactics {
        println!("{name}: aimed {} times", flood(&misuser, victim, links, tactic));
        for node in cluster.with_role("node").iter().filter(|node| *node != liar) {
            let log = std::fs::read_to_string(&cluster.member(node).log).unwrap();
            let mut partings = log.lines().filter(|line| line.contains("it goes on without a peer"));
            let names = |line: &str, peer: &str| line.contains(&format!(r#""peer":"{peer}""#));
            let parting =
                partings.find(|line| if node == victim { !names(line, liar) } else { names(line, victim) });
            assert_eq!(parting, None, "{liar} sent {victim} {name}, and {node} logged this");
        }
    }
    load.check().unwrap();
}
