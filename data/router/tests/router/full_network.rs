//! One thread of one of 60 routers, before 1,005 nodes, on a machine that can send only so many packets.
//!
//! All threads of all routers are taken to act alike, so the queue of its machine is that of each forwarder's too. The
//! figures are those of `journal/measurements/1000-nodes-in-cells.md` at 3 million operations a second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_chain::Start;
use countersign_forwarding::{Arrival, Forwarder, Reception};
use countersign_memory::MemoryDisk;
use countersign_router::{LEAST_FORWARDERS, Router};
use countersign_testbed::{Testbed, genesis, member};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::client::{ClientMessage, Outcome, Response};
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::wire::health::{HealthMessage, Lease};
use countersign_types::{Failure, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, Role};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::rig::{get, pong};

const NODES: usize = 1_005;
const LAST: ProcessId = ProcessId(NODES as u16 - 1);
const RANGES: usize = 4 * NODES;
const TURN_MS: Millis = 10;
const THREADS: u64 = 4;
const READS_PER_TURN: usize = 125;
/// What the machine can send in a millisecond, beyond what it sends on the links of forwarders.
const SPARE_PACKETS: u64 = 12;
const PACKETS: u64 = 27;
/// A forwarder's round trip while nothing queues.
const PROBE_MS: Millis = 30;

struct Cluster {
    router: Router,
    origin: Peer,
    now: Now,
    random: Xoshiro256PlusPlus,
    forwarder: Forwarder,
    /// For each node, also when its last answer in an envelope arrives.
    nodes: Vec<(Reception, Millis)>,
    queued_packets: u64,
    /// Every round trip takes this much longer for each machine of a router that it leaves.
    extra_ms: Millis,
    /// What is on its way to the router, by when it arrives.
    coming: BTreeMap<Millis, Vec<(ProcessId, Message)>>,
    /// Nodes and forwarders that do nothing, and a forwarder that answers only probes.
    stopped: BTreeSet<ProcessId>,
    withholding: Option<ProcessId>,
    /// The messages that have gone straight to nodes, and the reads that no node has answered in time.
    direct: u64,
    failed: u64,
}

impl Cluster {
    fn new() -> Self {
        let mut genesis = genesis(NODES, 67, RANGES);
        let routers = (0..60).map(|at| member(format!("router{at}"), Role::Router, format!("rack{at}")));
        genesis.charter.members.extend(routers);
        genesis.charter.deal_cells(15);
        let (bed, charter) = (Testbed::from_genesis(&genesis), Arc::new(genesis.charter.clone()));
        let (id, now) = (bed.with_role(Role::Router)[0], Now { steady_ms: 0, unix_ms: 1_800_000_000_000 });
        let start = Start::at_genesis(bed.identity(id), &genesis.into(), 1);
        let mut router = Router::open(start, Box::new(MemoryDisk::new(0).files()), now).unwrap();
        router.use_forwarders(LEAST_FORWARDERS);
        let (coming, stopped) = Default::default();
        Self {
            router,
            origin: Peer { id, guest: 1 },
            now,
            random: Xoshiro256PlusPlus::seed_from_u64(1),
            forwarder: Forwarder::new(charter),
            nodes: bed
                .with_role(Role::Node)
                .iter()
                .map(|&it| (Reception::new(bed.identity(it)), 0))
                .collect(),
            queued_packets: 0,
            extra_ms: 0,
            coming,
            stopped,
            withholding: None,
            direct: 0,
            failed: 0,
        }
    }

    fn run(&mut self, time_ms: Millis) {
        for _ in 0..time_ms / TURN_MS {
            self.now.steady_ms += TURN_MS;
            let (now, mut out) = (self.now, Outbox::default());
            let arrived = Vec::from_iter(self.coming.extract_if(..=now.steady_ms, |_, _| true));
            for (from, message) in arrived.into_iter().flat_map(|(_, it)| it) {
                let messages = match message {
                    Message::Forward(message) => self.router.open_envelopes(now, from.into(), message),
                    message => vec![(from.into(), message)],
                };
                messages
                    .into_iter()
                    .for_each(|(from, it)| self.router.handle_message(now, from, it, &mut out));
            }
            if now.steady_ms.is_multiple_of(TICK_MS) {
                self.router.handle_tick(now, &mut out);
            }
            for _ in 0..READS_PER_TURN {
                self.router.submit(now, 0, get(&format!("k{:09}", self.random.random_range(0..RANGES))));
            }
            self.router.flush(now, &mut out).unwrap();
            let results = std::iter::from_fn(|| self.router.poll_done());
            self.failed += results.filter(|(_, it)| *it != Err(Failure::Fenced)).count() as u64;
            self.carry(out);
        }
    }

    fn carry(&mut self, out: Outbox) {
        let (now_ms, mut links) = (self.now.steady_ms, BTreeSet::new());
        let queue_ms = self.queued_packets / PACKETS + self.extra_ms;
        for (Peer { id: to, .. }, message) in out.messages {
            if usize::from(to.0) < NODES {
                self.direct += 1;
                links.insert(to);
            }
            match message {
                _ if self.stopped.contains(&to) => {}
                Message::Forward(ForwardMessage::Probe(ms)) => {
                    self.arrive(now_ms + PROBE_MS + 2 * queue_ms, to, ForwardMessage::Echo(ms).into())
                }
                Message::Forward(_) if self.withholding != Some(to) => {
                    self.forward(to, message, now_ms + PROBE_MS + 3 * queue_ms)
                }
                _ => {
                    let due_ms = now_ms + queue_ms + self.node_ms();
                    self.answer(message).into_iter().for_each(|it| self.arrive(due_ms, to, it))
                }
            }
        }
        // Each answer on a cold link is acknowledged in a packet of its own. TCP lets no queue grow without end.
        let packets = self.queued_packets + 2 * THREADS * links.len() as u64;
        self.queued_packets = packets.saturating_sub(SPARE_PACKETS * TURN_MS).min(1_000 * PACKETS);
    }

    /// From a router's machine to a node and back.
    fn node_ms(&mut self) -> Millis {
        self.random.random_range(10..150)
    }

    fn forward(&mut self, via: ProcessId, bag: Message, due_ms: Millis) {
        for (node, passed) in self.pass(self.origin, bag) {
            let Message::Forward(passed) = passed else { unreachable!() };
            if self.stopped.contains(&node.id) {
                continue;
            }
            let (at, charter) = (usize::from(node.id.0), self.forwarder.charter.clone());
            let mut out = Outbox::default();
            for (guest, arrival) in self.nodes[at].0.open(self.now, via.into(), passed, &charter) {
                let Arrival::Message(message) = arrival else { panic!("{arrival:?}") };
                out.send_any(guest, self.answer(message));
            }
            let due_ms = self.nodes[at].1.max(due_ms + self.node_ms());
            self.nodes[at].1 = due_ms;
            self.nodes[at].0.wrap(&charter, &mut out);
            for (_, bag) in out.messages {
                self.pass(node, bag).into_iter().for_each(|(_, passed)| self.arrive(due_ms, via, passed));
            }
        }
    }

    fn pass(&mut self, from: Peer, bag: Message) -> Vec<(Peer, Message)> {
        let mut out = Outbox::default();
        self.forwarder.handle_message(self.now, from, bag, &mut out);
        self.forwarder.flush(self.now, &mut out).unwrap();
        out.messages
    }

    fn arrive(&mut self, due_ms: Millis, from: ProcessId, message: Message) {
        self.coming.entry(due_ms).or_default().push((from, message));
    }

    /// A node's. It ends each read with a refusal that needs no confirmation.
    fn answer(&self, message: Message) -> Option<Message> {
        let head = self.router.chain().head();
        Some(match message {
            Message::Client(ClientMessage::Requests { requests, .. }) => {
                let responses =
                    requests.iter().map(|it| Response { number: it.number, outcome: Outcome::Fenced });
                ClientMessage::Responses { head, responses: Vec::from_iter(responses).into() }.into()
            }
            Message::Health(HealthMessage::Ping { sent_ms, .. }) => pong(sent_ms, head, true).into(),
            Message::Health(HealthMessage::AskLease { session, asked_ms, .. }) => {
                HealthMessage::Lease { session, lease: Lease { asked_ms, listed: Vec::new() } }.into()
            }
            _ => return None,
        })
    }

    /// Failed reads, nodes taken for down, and forwarders left.
    fn harm(&self) -> [u64; 3] {
        [self.failed, self.router.counters().nodes_lost, self.router.counters().forwarders_left]
    }

    /// Whether that comes true within the time.
    fn finds(&mut self, time_ms: Millis, is_found: impl Fn(&Router) -> bool) -> bool {
        (0..time_ms / TURN_MS).any(|_| {
            self.run(TURN_MS);
            is_found(&self.router)
        })
    }
}

#[test]
fn a_slow_moment_does_not_fill_the_network_for_good() {
    let mut cluster = Cluster::new();
    cluster.run(500);
    cluster.queued_packets += 100 * PACKETS;
    cluster.run(1_000);
    assert_eq!((cluster.queued_packets, cluster.harm()), (0, [0; 3]));
    assert!(cluster.direct < 300, "{}", cluster.direct);
}

#[test]
fn a_router_whose_own_network_is_slow_blames_no_one_and_stays_with_its_forwarders() {
    let mut cluster = Cluster::new();
    for (extra_ms, time_ms) in [(0, 500), (200, 500), (400, 1_000), (800, 2_000)] {
        cluster.extra_ms = extra_ms;
        cluster.run(time_ms);
        assert_eq!(cluster.harm(), [0; 3], "{extra_ms}");
    }
    assert!(cluster.direct < 600, "{}", cluster.direct);
}

#[test]
fn among_many_late_nodes_a_stopped_rack_and_a_stopped_forwarder_are_soon_found() {
    let mut cluster = Cluster::new();
    cluster.run(500);
    let rack = BTreeSet::from_iter((66..NODES as u16).step_by(67).map(ProcessId));
    cluster.stopped = rack.clone();
    assert!(cluster.finds(800, |router| router.nodes_down().eq(rack.iter().copied())));
    let first = cluster.router.forwarder_to(LAST).unwrap();
    cluster.stopped.insert(first);
    assert!(cluster.finds(700, |router| router.forwarder_to(LAST).is_some_and(|it| it != first)));
    assert_eq!(cluster.harm(), [0, 15, 30]);
}

#[test]
fn among_many_late_nodes_a_forwarder_that_withholds_is_soon_left() {
    let mut cluster = Cluster::new();
    cluster.run(1_000);
    let liar = cluster.router.forwarder_to(LAST);
    cluster.withholding = liar;
    assert!(cluster.finds(2_000, |router| (0..=LAST.0).all(|it| router.forwarder_to(ProcessId(it)) != liar)));
    assert_eq!((cluster.failed, cluster.router.nodes_down().count()), (0, 0));
}
