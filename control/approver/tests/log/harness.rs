//! Real approvers, coordinators and followers on a network in memory. Storage nodes are played by a script
//! that sends their heartbeats and, if asked, the receipt for every order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_approver::Office;
use countersign_chain::{ChainClient, Lineage, Start, Touched};
use countersign_coordinator::Coordinator;
use countersign_memory::MemoryDisk;
use countersign_rules::{Entry, Map};
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::disk::Files;
use countersign_types::machine::TICK_MS;
use countersign_types::order::Statement;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::{HEARTBEAT_MS, HealthMessage, Heartbeat};
use countersign_types::{Genesis, Machine, Message, Millis, Now, Outbox, ProcessId, RangeId, Role, codec};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const EPOCH_MS: Millis = 1_800_000_000_000;
/// Scripted nodes repeat receipts that the map does not show after this long.
const REPEAT_MS: Millis = 2_000;

pub enum Process {
    Approver(Box<Office>),
    Coordinator(Box<Coordinator>),
    ChainClient(Box<ChainClient>),
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    /// The charters that processes start with, before the newest.
    pub filed: Lineage,
    /// Holds every key.
    pub keys: Testbed,
    pub approvers: Vec<ProcessId>,
    pub coordinators: Vec<ProcessId>,
    /// The first is started with the cluster, and gives the scripted nodes their map.
    pub routers: Vec<ProcessId>,
    pub observer: ProcessId,
    pub processes: BTreeMap<ProcessId, Process>,
    pub disks: BTreeMap<ProcessId, MemoryDisk>,
    pub now_ms: Millis,
    /// How far each process's date is off.
    pub skews_ms: BTreeMap<ProcessId, i64>,
    pub random: Xoshiro256PlusPlus,

    /// Directions in which nothing arrives.
    pub cut: BTreeSet<(ProcessId, ProcessId)>,
    /// Until when each process does nothing. Its messages wait for it.
    pub stalled: BTreeMap<ProcessId, Millis>,
    pub loss: f64,
    pub max_delay_ms: Millis,
    in_flight: BTreeMap<(Millis, u64), (ProcessId, ProcessId, Vec<u8>)>,
    sent: u64,
    /// What was sent to the observer.
    pub answers: Vec<Message>,

    /// Scripted nodes that are down, and since when.
    pub down: BTreeMap<ProcessId, Millis>,
    pub carries_out_orders: bool,
    receipted_ms: BTreeMap<RangeId, Millis>,
}

impl Cluster {
    /// No process is running yet.
    pub fn new(nodes: usize, racks: usize, ranges: usize, seed: u64) -> Self {
        Self::from_genesis(testbed::genesis(nodes, racks, ranges), seed)
    }

    pub fn from_genesis(mut genesis: Genesis, seed: u64) -> Self {
        genesis.charter.limits.dead_after_ms = 3_000;
        genesis.charter.limits.balance_moves_per_minute = 0;
        let guests =
            [("x0", Role::Router), ("x1", Role::Router), ("x2", Role::Router), ("w", Role::Observer)];
        genesis
            .charter
            .members
            .extend(guests.map(|(name, role)| testbed::member(name.into(), role, String::new())));
        let keys = Testbed::from_genesis(&genesis);
        Self {
            approvers: keys.with_role(Role::Approver),
            coordinators: keys.with_role(Role::Coordinator),
            routers: keys.with_role(Role::Router),
            observer: keys.with_role(Role::Observer)[0],
            filed: Lineage::new(&genesis),
            genesis: Arc::new(genesis),
            keys,
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            now_ms: 0,
            skews_ms: BTreeMap::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            cut: BTreeSet::new(),
            stalled: BTreeMap::new(),
            loss: 0.0,
            max_delay_ms: 1,
            in_flight: BTreeMap::new(),
            sent: 0,
            answers: Vec::new(),
            down: BTreeMap::new(),
            carries_out_orders: true,
            receipted_ms: BTreeMap::new(),
        }
    }

    pub fn now(&self, id: ProcessId) -> Now {
        let skew_ms = self.skews_ms.get(&id).copied().unwrap_or(0);
        Now { steady_ms: self.now_ms, unix_ms: (EPOCH_MS + self.now_ms).saturating_add_signed(skew_ms) }
    }

    pub fn start(&mut self, id: ProcessId) {
        let files = self.disks.entry(id).or_default().files();
        self.start_on(id, Box::new(files));
    }

    /// The process gets the charter that `keys` has.
    pub fn start_on(&mut self, id: ProcessId, files: Box<dyn Files + Send>) {
        let (identity, charter, now) =
            (self.keys.identity(id), self.keys.map.charter().clone(), self.now(id));
        let role = charter.role(id);
        let (genesis, lineage) = (self.genesis.clone(), Arc::new(self.filed.clone()));
        let start = Start { identity, genesis, charter, lineage, seed: self.random.random() };
        let process = match role {
            Some(Role::Approver) => {
                let wal = Box::new(self.disks.entry(id).or_default().wal());
                Process::Approver(Box::new(Office::open(start, files, wal, now).unwrap()))
            }
            Some(Role::Coordinator) => {
                Process::Coordinator(Box::new(Coordinator::open(start, files).unwrap()))
            }
            _ => Process::ChainClient(Box::new(ChainClient::open(start, files).unwrap())),
        };
        self.processes.insert(id, process);
    }

    pub fn chain(&self, id: ProcessId) -> &ChainClient {
        match &self.processes[&id] {
            Process::Approver(office) => office.approver.chain(),
            Process::Coordinator(coordinator) => coordinator.chain(),
            Process::ChainClient(chain) => chain,
        }
    }

    pub fn map(&self) -> &Map {
        self.chain(self.routers[0]).map()
    }

    /// Messages go through their encoding, as on a real link.
    pub fn send(&mut self, from: ProcessId, to: ProcessId, message: impl Into<Message>) {
        if !self.cut.contains(&(from, to)) && !self.random.random_bool(self.loss) {
            self.sent += 1;
            let at_ms = self.now_ms + self.random.random_range(0..=self.max_delay_ms);
            self.in_flight.insert((at_ms, self.sent), (from, to, codec::encode(&message.into())));
        }
    }

    pub fn tell_approvers(&mut self, from: ProcessId, message: impl Into<Message> + Clone) {
        self.approvers.clone().into_iter().for_each(|to| self.send(from, to, message.clone()));
    }

    pub fn submit(&mut self, decision: &Entry) {
        let question = Question::Submit(codec::encode(decision).into());
        self.tell_approvers(self.observer, ControlMessage::Query { id: 0, question });
    }

    /// Gives a process one message, or else a tick.
    fn step(&mut self, id: ProcessId, input: Option<(ProcessId, Message)>) {
        if let Some(&until_ms) = self.stalled.get(&id).filter(|until_ms| self.now_ms < **until_ms) {
            self.sent += 1;
            let waiting = input.map(|(from, it)| ((until_ms, self.sent), (from, id, codec::encode(&it))));
            return self.in_flight.extend(waiting);
        }
        let (now, mut out) = (self.now(id), Outbox::default());
        let machine: Option<&mut dyn Machine> = match self.processes.get_mut(&id) {
            Some(Process::Approver(approver)) => Some(&mut **approver),
            Some(Process::Coordinator(coordinator)) => Some(&mut **coordinator),
            Some(Process::ChainClient(chain)) => {
                match input.clone() {
                    Some((from, Message::Chain(message))) => {
                        chain.handle_message(now, from.into(), message, &mut out)
                    }
                    Some(_) => {}
                    None => chain.handle_tick(now, &mut out),
                }
                None
            }
            None if id == self.observer => return self.answers.extend(input.map(|(_, message)| message)),
            None => {
                return input.into_iter().for_each(|(from, message)| self.answer_as_node(id, from, message));
            }
        };
        if let Some(machine) = machine {
            match input {
                Some((from, message)) => machine.handle_message(now, from.into(), message, &mut out),
                None => machine.handle_tick(now, &mut out),
            }
            machine.flush(now, &mut out).unwrap();
        }
        out.messages.into_iter().for_each(|(to, message)| self.send(id, to.id, message));
    }

    /// A scripted node confirms the blocks that the first router has.
    fn answer_as_node(&mut self, node: ProcessId, asker: ProcessId, message: Message) {
        if let Message::Chain(ChainMessage::Confirm(assertion)) = message
            && self.genesis.charter.role(node) == Some(Role::Node)
            && !self.down.contains_key(&node)
            && let Some(Process::ChainClient(chain)) = self.processes.get_mut(&self.routers[0])
        {
            let is_held = assertion.block.is_some_and(|(_, head)| chain.has_replayed(head));
            self.send(node, asker, ChainMessage::Confirmed(assertion, is_held.then_some(true)));
        }
    }

    /// Moves the clock to `now_ms`, and does what is due by then.
    pub fn advance_to(&mut self, now_ms: Millis) {
        let before_ms = std::mem::replace(&mut self.now_ms, now_ms);
        if before_ms / HEARTBEAT_MS != now_ms / HEARTBEAT_MS {
            self.send_heartbeats();
            self.disks.values().for_each(MemoryDisk::complete_files);
            if self.carries_out_orders {
                self.send_receipts();
            }
        }
        if before_ms / TICK_MS != now_ms / TICK_MS {
            self.processes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.step(id, None));
        }
        let last = self.sent;
        while let Some(next) = self.in_flight.first_entry().filter(|next| *next.key() <= (now_ms, last)) {
            let (from, to, bytes) = next.remove();
            self.step(to, Some((from, codec::decode(&bytes).unwrap())));
        }
    }

    fn send_heartbeats(&mut self) {
        let silences: Vec<_> =
            self.down.iter().map(|(&node, since_ms)| (node, self.now_ms - since_ms)).collect();
        let heartbeat = Heartbeat { healthy: true, silences, ..Heartbeat::default() };
        for node in self.keys.with_role(Role::Node) {
            if !self.down.contains_key(&node) {
                self.tell_approvers(node, HealthMessage::Heartbeat(Box::new(heartbeat.clone())));
            }
        }
    }

    /// Checks each new order's warrant as a copy would, and answers with the receipt.
    fn send_receipts(&mut self) {
        let Some(Process::ChainClient(chain)) = self.processes.get_mut(&self.routers[0]) else { return };
        if let Touched::Ranges(ranges) = chain.take_touched() {
            ranges.iter().for_each(|range| _ = self.receipted_ms.remove(range));
        }
        let is_due =
            |range: &RangeId| self.receipted_ms.get(range).is_none_or(|ms| self.now_ms >= ms + REPEAT_MS);
        let due: Vec<_> = chain.map().orders().map(|order| order.range).filter(is_due).collect();
        if due.is_empty() {
            return;
        }
        (self.keys.map, self.keys.head) = (chain.map().clone(), chain.head());
        let receipt = |&range: &RangeId| {
            let warrant = chain.warrant(range).expect("every open order has a warrant");
            self.keys.done(&chain.verify_warrant(&warrant).unwrap())
        };
        let receipts: Vec<Statement> = due.iter().map(receipt).collect();
        self.receipted_ms.extend(due.into_iter().map(|range| (range, self.now_ms)));
        for entry in self.keys.receipts(receipts) {
            let Entry::DatedStatements(statements) = entry else { unreachable!() };
            self.tell_approvers(statements.signer, ControlMessage::DatedStatements(statements));
        }
    }
}
