//! A cluster in one thread, with no randomness. Messages arrive at once, and disks finish at once, unless a test
//! says otherwise.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use countersign_chain::Start;
use countersign_dispatcher::Dispatcher;
use countersign_memory::{Image, MemoryDisk};
use countersign_node::{CopyView, Node, OpenError, Options};
use countersign_roles::{self as roles, Program};
use countersign_router::{Failure, Router};
use countersign_rules::{Entry, Map, OperatorSplit, Unpin};
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::command::{Command, Op, Reply, Route, Value};
use countersign_types::disk::Space;
use countersign_types::dispute::Inquiry;
use countersign_types::machine::TICK_MS;
use countersign_types::order::Statement;
use countersign_types::report::Kind;
use countersign_types::sessions::Sessions;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::control::{ControlMessage, Question};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::RaftMessage;
use countersign_types::wire::replica::{Body, Note, ReplicaMessage};
use countersign_types::{
    Bytes, Charter, Genesis, Machine, Message, Millis, Now, Outbox, Peer, ProcessId, RangeId, Role,
    RulesVersion, Standing, codec,
};

use crate::rubber_stamps::rubber_stamp;

pub const FIRST: RangeId = RangeId(0);
pub const DEAD_AFTER_MS: Millis = 3_000;
pub const DELETE_AFTER_MS: Millis = 5_000;
/// In simulated time. Nothing that a test waits for takes half of this.
const PATIENCE_MS: Millis = 30_000;
/// Every turn checks all of a node's copies for overlaps, or only a sample in a map of more ranges than this.
const CHECKED_RANGES: usize = 10_000;
const SAMPLED_COPIES: usize = 500;
/// The same where the nodes act as a large cluster's, and each has as many copies.
const SAMPLED_IN_CELL: usize = 10;
/// Small enough that a few writes make a copy that missed them need a snapshot.
pub const LOG_BYTES: usize = 4 << 10;

#[derive(Clone)]
pub struct Sent {
    pub from: Peer,
    pub to: ProcessId,
    pub message: Message,
}

impl Sent {
    pub fn touches(&self, process: ProcessId) -> bool {
        self.from.id == process || self.to == process
    }
}

/// A second machine with a node's key. It stands still while the other has the node's place.
#[derive(Default)]
pub struct Host {
    program: Option<Program>,
    pub disk: MemoryDisk,
}

pub struct Cluster {
    /// For nodes that start from now on. Without it they act as in a large cluster, where only an `Append` has entries.
    pub sends_early: bool,
    /// They also act as if their cluster had at least this many nodes.
    pub least_nodes: u64,
    pub genesis: Arc<Genesis>,
    pub keys: Testbed,
    missed_bytes: u64,
    pub now: Now,
    running: BTreeMap<ProcessId, Program>,
    disks: Vec<MemoryDisk>,
    in_flight: VecDeque<Sent>,
    is_lost: Box<dyn Fn(&Sent) -> bool>,
    /// Every message from one node to another.
    pub history: Vec<Sent>,
    pub lost: Vec<Sent>,
    /// Nodes whose write-ahead log, copy of the command log or checkpoint is not reaching their disk.
    pub slow_logs: BTreeSet<ProcessId>,
    pub slow_files: BTreeSet<ProcessId>,
    pub slow_checkpoints: BTreeSet<ProcessId>,
    /// Nodes whose oldest read in the background does not end.
    pub slow_reads: BTreeSet<ProcessId>,
    /// Processes that take no turns, and lose what is sent to them.
    pub paused: BTreeSet<ProcessId>,
    /// How far processes' steady clocks are ahead, or behind.
    pub ahead_ms: BTreeMap<ProcessId, Millis>,
    pub behind_ms: BTreeMap<ProcessId, Millis>,
    /// The memory for unapplied entries that nodes get at their next start, where that is not the usual.
    pub pending_bytes: BTreeMap<ProcessId, usize>,
    /// The memory for logs that nodes get at their next start.
    pub log_bytes: usize,
    /// Nodes that lie by taking no notice when they are told what was noted for them before they started.
    pub deniers: BTreeSet<ProcessId>,
    /// The range whose receipts reach no approver.
    pub lost_receipts: Option<RangeId>,
    /// Otherwise the deposits of a node that is backed up lack its disk's marks, which would show an old disk before the
    /// proofs are put to the test.
    pub deposits_marks: bool,
    /// Until the network heals, [these](crate::rubber_stamps) answer all claims and deposits.
    pub has_rubber_stamps: bool,
    backed_up: RefCell<BTreeSet<ProcessId>>,
    pub reported: BTreeSet<Kind>,
    pub details: BTreeSet<(Kind, String)>,
}

/// Processes and time.
impl Cluster {
    /// Each node has a rack, and no copy moves without a cause. With a node to spare, every move goes there.
    pub fn new(nodes: usize, ranges: usize) -> Self {
        Self::storing_missed(nodes, ranges, 0)
    }

    /// The same, but each range stores this much of what a voter misses.
    pub fn storing_missed(nodes: usize, ranges: usize, missed_bytes: u64) -> Self {
        Self::found(testbed::genesis(nodes, nodes, ranges), missed_bytes)
    }

    /// The same as a new one, but under earlier rules.
    pub fn under(rules: RulesVersion, nodes: usize, ranges: usize) -> Self {
        let mut genesis = testbed::genesis(nodes, nodes, ranges);
        genesis.charter.rules = rules;
        Self::found(genesis, 0)
    }

    pub fn found(mut genesis: Genesis, missed_bytes: u64) -> Self {
        let others = [("r0", Role::Router), ("r1", Role::Router), ("observer", Role::Observer)];
        let charter = &mut genesis.charter;
        charter.members.extend(others.map(|(name, role)| testbed::member(name.into(), role, String::new())));
        (charter.limits.dead_after_ms, charter.limits.balance_moves_per_minute) = (DEAD_AFTER_MS, 0);
        charter.limits.delete_after_ms = DELETE_AFTER_MS;
        charter.purgers.extend(charter.by_name("r0"));
        let keys = Testbed::from_genesis(&genesis);
        let mut cluster = Self {
            now: Now { steady_ms: 0, unix_ms: keys.time_ms },
            disks: genesis.charter.members.iter().map(|_| MemoryDisk::default()).collect(),
            genesis: Arc::new(genesis),
            keys,
            missed_bytes,
            running: BTreeMap::new(),
            in_flight: VecDeque::new(),
            is_lost: Box::new(|_| false),
            history: Vec::new(),
            lost: Vec::new(),
            slow_logs: BTreeSet::new(),
            // Large clusters send no early entries, so CI runs the scenarios both ways.
            sends_early: std::env::var_os("COUNTERSIGN_LATE").is_none(),
            least_nodes: 0,
            slow_files: BTreeSet::new(),
            slow_checkpoints: BTreeSet::new(),
            slow_reads: BTreeSet::new(),
            paused: BTreeSet::new(),
            ahead_ms: BTreeMap::new(),
            behind_ms: BTreeMap::new(),
            pending_bytes: BTreeMap::new(),
            log_bytes: LOG_BYTES,
            deniers: BTreeSet::new(),
            lost_receipts: None,
            deposits_marks: false,
            has_rubber_stamps: false,
            backed_up: RefCell::default(),
            reported: BTreeSet::new(),
            details: BTreeSet::new(),
        };
        (0..cluster.disks.len() as u16).for_each(|id| cluster.start(ProcessId(id)));
        cluster.run(2_000);
        cluster
    }

    pub fn with_role(&self, role: Role) -> Vec<ProcessId> {
        self.keys.with_role(role)
    }

    pub fn disk(&self, id: ProcessId) -> &MemoryDisk {
        &self.disks[usize::from(id.0)]
    }

    /// For a disk that is to be put back or cloned.
    pub fn back_up(&self, node: ProcessId) -> Image {
        self.backed_up.borrow_mut().insert(node);
        self.disk(node).image()
    }

    pub fn start(&mut self, id: ProcessId) {
        self.try_start(id).unwrap();
    }

    pub fn try_start(&mut self, id: ProcessId) -> Result<(), OpenError> {
        let start = Start::at_genesis(self.keys.identity(id), &self.genesis, self.now_ms() + u64::from(id.0));
        let mut options = Options {
            log_bytes: self.log_bytes,
            missed_bytes: self.missed_bytes,
            early_members: if self.sends_early { u64::MAX } else { 0 },
            least_nodes: self.least_nodes,
            ..Options::default()
        };
        options.pending_bytes = self.pending_bytes.get(&id).copied().unwrap_or(options.pending_bytes);
        let program = Program::open(start, roles::disks(self.disk(id)), options, self.now)
            .map_err(|error| *error.downcast::<OpenError>().expect("only a node refuses to start"))?;
        self.running.extend(program.map(|program| (id, program)));
        Ok(())
    }

    /// The node loses its power, and its peers learn of that only from its silence.
    pub fn lose_power(&mut self, node: ProcessId) {
        self.crash(node);
        self.disk(node).reboot();
    }

    /// The same for its process alone, so that its page is left.
    pub fn crash(&mut self, node: ProcessId) {
        self.running.remove(&node);
        self.disk(node).crash(0);
    }

    /// The node stops as it does when it is told to, but with no time to hand anything over.
    pub fn stop(&mut self, id: ProcessId) {
        match self.running.remove(&id) {
            Some(Program::Approver(_)) => {}
            Some(Program::Node(node)) => {
                let mut stopping = node.stop();
                self.disk(id).complete_sync();
                assert!(stopping.is_durable().unwrap());
            }
            _ => panic!("it is no running node or approver"),
        }
        self.disk(id).crash(0);
    }

    /// From now on the node's messages come from this host and reach it. The one that had them takes its place.
    pub fn swap_host(&mut self, node: ProcessId, host: &mut Host) {
        let parked = std::mem::replace(&mut host.program, self.running.remove(&node));
        self.running.extend(parked.map(|program| (node, program)));
        std::mem::swap(&mut host.disk, &mut self.disks[usize::from(node.0)]);
    }

    pub fn now_ms(&self) -> Millis {
        self.now.steady_ms
    }

    pub fn restart(&mut self, node: ProcessId) {
        self.crash(node);
        self.start(node);
    }

    pub fn begin_shutdown(&mut self, node: ProcessId) {
        let Some(Program::Node(node)) = self.running.get_mut(&node) else { panic!("the node is down") };
        node.begin_shutdown();
    }

    /// The process learns that its link to `peer` has closed, or that a new one has been refused.
    pub fn close_link(&mut self, id: ProcessId, peer: ProcessId) {
        self.turn(id, |machine, now, out| machine.handle_link_down(now, peer.into(), out));
    }

    /// The nodes stand still, and then have one tick in which to read what has come meanwhile.
    pub fn stall(
        &mut self,
        nodes: &[ProcessId],
        length_ms: Millis,
        before_they_wake: impl FnOnce(&mut Self),
    ) {
        self.paused.extend(nodes);
        let stalled = nodes.to_vec();
        self.lose(move |sent| stalled.contains(&sent.to));
        self.run(length_ms);
        before_they_wake(self);
        self.paused.clear();
        self.heal();
        let waiting = std::mem::take(&mut self.lost);
        self.deliver_again(&waiting);
        self.run(TICK_MS);
    }

    /// From now on these messages are lost, and no others.
    pub fn lose(&mut self, is_lost: impl Fn(&Sent) -> bool + 'static) {
        self.is_lost = Box::new(is_lost);
    }

    pub fn heal(&mut self) {
        self.lose(|_| false);
        (self.lost_receipts, self.has_rubber_stamps) = (None, false);
    }

    /// Messages that were sent long ago arrive now, whatever is being lost.
    pub fn deliver_again(&mut self, messages: &[Sent]) {
        messages.iter().for_each(|sent| self.deliver(sent.clone()));
    }

    /// In the turn in which the message arrives, before its flush.
    pub fn rows_touched_by(&mut self, Sent { from, to, message }: Sent) -> usize {
        let (disk, mut rows) = (self.disk(to).clone(), 0);
        disk.take_work();
        self.turn(to, |machine, now, out| {
            machine.handle_message(now, from, message, out);
            rows = disk.take_work().rows;
        });
        rows
    }

    pub fn run(&mut self, duration_ms: Millis) {
        (0..duration_ms / TICK_MS).for_each(|_| self.tick());
    }

    /// Stops after the very message that makes it so.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now.steady_ms + PATIENCE_MS;
        while !is_so(self) {
            assert!(self.now.steady_ms < deadline_ms, "it never happened that {what}:\n{}", self.describe());
            match self.in_flight.pop_front() {
                Some(sent) => self.deliver(sent),
                None => self.advance(),
            }
        }
    }

    fn tick(&mut self) {
        self.advance();
        self.deliver_all();
    }

    /// No time passes.
    pub fn deliver_all(&mut self) {
        while let Some(sent) = self.in_flight.pop_front() {
            self.deliver(sent);
        }
    }

    pub fn pass_millisecond(&mut self) {
        self.now = Now { steady_ms: self.now.steady_ms + 1, unix_ms: self.now.unix_ms + 1 };
        if self.now.steady_ms.is_multiple_of(TICK_MS) {
            self.tick_all();
        }
    }

    fn advance(&mut self) {
        self.now = Now { steady_ms: self.now.steady_ms + TICK_MS, unix_ms: self.now.unix_ms + TICK_MS };
        self.tick_all();
    }

    fn tick_all(&mut self) {
        for id in self.running.keys().copied().collect::<Vec<_>>() {
            self.turn(id, |machine, now, out| machine.handle_tick(now, out));
        }
    }

    pub fn deliver(&mut self, Sent { from, to, mut message }: Sent) {
        if let Message::Replica(ReplicaMessage::Notes { notes, .. }) = &mut message
            && self.deniers.contains(&to)
        {
            let deny = |mut note: Note| {
                if let Body::Raft(RaftMessage::Answer(answer)) = &mut note.body
                    && answer.noted.at.index > answer.claimed
                {
                    answer.noted = Default::default();
                }
                note
            };
            *notes = notes.iter().map(deny).collect();
        }
        self.turn(to, |machine, now, out| machine.handle_message(now, from, message, out));
    }

    fn turn(&mut self, id: ProcessId, input: impl FnOnce(&mut dyn Machine, Now, &mut Outbox)) {
        let Some(program) = self.running.get_mut(&id).filter(|_| !self.paused.contains(&id)) else { return };
        let (disk, mut out) = (&self.disks[usize::from(id.0)], Outbox::default());
        let [ahead, behind] = [&self.ahead_ms, &self.behind_ms].map(|by| *by.get(&id).unwrap_or(&0));
        let now = Now { steady_ms: self.now.steady_ms + ahead - behind, ..self.now };
        input(program.machine(), now, &mut out);
        loop {
            program.machine().flush(now, &mut out).unwrap();
            if !self.slow_files.contains(&id) {
                disk.complete_files();
            }
            let has_synced = !self.slow_logs.contains(&id) && disk.complete_sync();
            let stuck = usize::from(self.slow_reads.contains(&id));
            if !(has_synced
                | (!self.slow_checkpoints.contains(&id) && disk.complete_checkpoint())
                | (disk.reads_pending() > stuck && disk.complete_read(stuck)))
            {
                break;
            }
        }
        if let Program::Node(node) = program {
            let is_huge = node.chain().map().range_count() > CHECKED_RANGES;
            let checked = if is_huge { SAMPLED_COPIES } else { usize::MAX };
            let mut spans: Vec<_> = node
                .copies()
                .take(if self.least_nodes > 0 { SAMPLED_IN_CELL } else { checked })
                .filter(|copy| copy.consistent)
                .map(|copy| &copy.shape.span)
                .collect();
            spans.sort_unstable_by_key(|span| &span.start);
            assert!(
                spans.is_sorted_by(|lower, upper| !lower.overlaps(upper)),
                "two copies on a node own one key: {spans:?}"
            );
        }
        let from = self.peer(id);
        out.messages.into_iter().for_each(|(to, message)| self.send(Sent { from, to: to.id, message }));
    }

    fn peer(&self, id: ProcessId) -> Peer {
        roles::peer(id, self.genesis.charter.members[usize::from(id.0)].role, 1)
    }

    fn send(&mut self, mut sent: Sent) {
        if let Some(answer) = self.has_rubber_stamps.then(|| rubber_stamp(&sent)).flatten() {
            return self.in_flight.push_back(answer);
        }
        match &mut sent.message {
            Message::Chain(ChainMessage::Notices(notices)) => {
                for report in notices.iter().map(|notice| &notice.value.report) {
                    self.reported.insert(report.kind);
                    self.details.insert((report.kind, report.detail.clone()));
                }
            }
            Message::Control(ControlMessage::DatedStatements(signed)) => {
                let mut statements = signed.value.clone();
                statements.statements.retain(|it| !matches!(*it, Statement::Finished { range, .. } if Some(range) == self.lost_receipts));
                *signed = self.keys.identity(sent.from.id).sign(statements);
            }
            Message::Health(HealthMessage::Deposit(_, mark))
                if !self.deposits_marks && self.backed_up.borrow().contains(&sent.from.id) =>
            {
                *mark = None
            }
            Message::Replica(_) => self.history.push(sent.clone()),
            _ => {}
        }
        if (self.is_lost)(&sent) { self.lost.push(sent) } else { self.in_flight.push_back(sent) }
    }
}

/// What a test can see.
impl Cluster {
    /// The first approver's.
    pub fn map(&self) -> &Map {
        let approver = self.running.values().find_map(|program| match program {
            Program::Approver(office) => Some(&office.approver),
            _ => None,
        });
        approver.expect("no test stops the approvers").chain().map()
    }

    pub fn node(&self, node: ProcessId) -> Option<&Node> {
        if let Program::Node(node) = self.running.get(&node)? { Some(node) } else { None }
    }

    pub fn node_mut(&mut self, node: ProcessId) -> &mut Node {
        let Some(Program::Node(node)) = self.running.get_mut(&node) else { panic!("the node is down") };
        node
    }

    pub fn office(&mut self, id: ProcessId) -> &mut roles::Office {
        let Some(Program::Approver(office)) = self.running.get_mut(&id) else { panic!("it is down") };
        office
    }

    pub fn sessions(&mut self, node: ProcessId) -> &mut Sessions {
        self.node_mut(node).sessions_mut(FIRST).expect("it has a copy")
    }

    pub fn copy(&self, node: ProcessId, range: RangeId) -> Option<CopyView<'_>> {
        self.node(node)?.copy(range)
    }

    /// The first range's three voters, from the one that leads while all are well.
    pub fn voters(&self) -> [ProcessId; 3] {
        self.map().shape(FIRST).unwrap().succession().collect::<Vec<_>>().try_into().unwrap()
    }

    /// The node that has no copy of the first range.
    pub fn spare(&self) -> ProcessId {
        self.with_role(Role::Node).into_iter().find(|node| !self.voters().contains(node)).unwrap()
    }

    /// Runs until no order is open, and the copies on running nodes are just the map's: ready, and alike.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until("every range settled", |cluster| {
            let map = cluster.map();
            map.orders().len() == 0 && map.ranges().all(|range| cluster.is_settled(range))
        });
    }

    fn is_settled(&self, range: RangeId) -> bool {
        let shape = self.map().shape(range).unwrap();
        let nodes = || self.running.keys().copied().filter(|&id| self.node(id).is_some());
        let Some(leader) = nodes().filter_map(|node| self.copy(node, range)).find(|copy| copy.leads) else {
            return false;
        };
        let rows = |node| {
            self.disk(node).contents(Space::Data).into_iter().filter(|row| shape.span.contains(&row.0))
        };
        let voters: Vec<_> = nodes().filter(|&node| shape.has_voter(node)).collect();
        nodes().all(|node| match self.copy(node, range) {
            Some(copy) => {
                shape.has_voter(node) && copy.ready && *copy.shape == shape && copy.last == leader.last
            }
            None => !shape.has_voter(node),
        }) && voters.windows(2).all(|pair| rows(pair[0]).eq(rows(pair[1])))
    }

    pub fn describe(&self) -> String {
        let nodes = self.running.keys().filter_map(|&id| Some((id.0, self.node(id)?)));
        let copies = nodes.flat_map(|(id, node)| node.copies().map(move |copy| (id, copy)));
        let copies = copies.map(|(id, CopyView { shape, copy, term, last, leads, ready, .. })| {
            let (range, version) = (shape.range, shape.version);
            format!(
                "n{id}: range {range} v{version} {copy:?} term={term} {last:?} leads={leads} ready={ready}\n"
            )
        });
        copies.chain(self.map().orders().map(|order| format!("{order:?}\n"))).collect()
    }
}

/// Clients and operators.
impl Cluster {
    /// Routers come first, and then readers.
    pub fn client_id(&self, number: usize) -> ProcessId {
        [Role::Router, Role::Reader].map(|role| self.with_role(role)).concat()[number]
    }

    /// Runs an embedded client with this reader's key, in place of a feeder.
    pub fn start_as_client(&mut self, id: ProcessId) {
        let start = Start::at_genesis(self.keys.identity(id), &self.genesis, self.now_ms());
        let router = Router::open(start, Box::new(self.disk(id).files()), self.now).unwrap();
        self.running.insert(id, Program::Router(Dispatcher::new(router, 0).into()));
    }

    pub fn dispatcher(&mut self, number: usize) -> &mut Dispatcher {
        let id = self.client_id(number);
        let Some(Program::Router(router)) = self.running.get_mut(&id) else { panic!("the router is down") };
        router
    }

    pub fn router(&mut self, number: usize) -> &mut Router {
        &mut self.dispatcher(number).router
    }

    /// The router hears from every node. An idle one would send its next write unsealed first, and wait for the answer.
    pub fn wake(&mut self, router: usize) {
        let (to, head) = (self.with_role(Role::Router)[router], self.router(router).chain().head());
        for node in self.with_role(Role::Node) {
            let head = self.node(node).map_or(head, |it| it.chain().head());
            let message = ClientMessage::Responses { head, responses: Vec::new().into() }.into();
            self.deliver(Sent { from: node.into(), to, message });
        }
    }

    pub fn submit(&mut self, router: usize, op: Op) {
        self.submit_command(router, Command::One(op));
    }

    pub fn submit_command(&mut self, router: usize, command: Command) {
        self.submit_tagged(router, 0, command);
    }

    /// Its keys may have several tags.
    pub fn submit_tagged(&mut self, router: usize, tag: u64, command: Command) {
        let now = self.now;
        self.dispatcher(router).submit_across(now, tag, command);
        self.flush_router(router);
    }

    pub fn flush_router(&mut self, router: usize) {
        self.turn(self.client_id(router), |_, _, _| {});
    }

    pub fn is_in_flight(&self, is_such: impl Fn(&Sent) -> bool) -> bool {
        self.in_flight.iter().any(is_such)
    }

    pub fn poll_result(&mut self, router: usize) -> Option<Result<Reply, Failure>> {
        let now = self.now;
        self.dispatcher(router).poll_done(now).map(|(_, result)| result)
    }

    /// A router gives every command a result in the end.
    pub fn await_result(&mut self, router: usize) -> Result<Reply, Failure> {
        loop {
            match self.poll_result(router) {
                Some(result) => return result,
                None => self.tick(),
            }
        }
    }

    pub fn ask(&mut self, router: usize, command: Command) -> Result<Reply, Failure> {
        let now = self.now;
        self.dispatcher(router).submit_across(now, 0, command);
        self.await_result(router)
    }

    /// Sets the key to its own name, and tries again as a client would.
    #[track_caller]
    pub fn write(&mut self, key: &str) {
        self.set(key, key);
    }

    #[track_caller]
    pub fn set(&mut self, key: &str, value: &str) {
        let is_written = (0..3).any(|_| {
            self.submit(0, Op::Set { key: bytes(key), value: bytes(value) });
            self.await_result(0).is_ok()
        });
        assert!(is_written, "{key} cannot be written:\n{}", self.describe());
    }

    /// Writes so much under the key that every leader's log is trimmed.
    pub fn outrun_the_logs(&mut self, key: &str) {
        const SEAL_BYTES: usize = 32;
        (0..8).for_each(|_| self.set(key, &"x".repeat(LOG_BYTES / 2 - SEAL_BYTES)));
    }

    #[track_caller]
    pub fn assert_holds(&mut self, key: &str) {
        self.submit(0, Op::Get { key: bytes(key) });
        assert_eq!(self.await_result(0), found(key), "{}", self.describe());
    }

    pub fn decide(&mut self, entry: &Entry) {
        let from = self.peer(self.with_role(Role::Observer)[0]);
        let question = Question::Submit(codec::encode(entry).into());
        for to in self.with_role(Role::Approver) {
            self.send(Sent {
                from,
                to,
                message: ControlMessage::Query { id: 0, question: question.clone() }.into(),
            });
        }
    }

    /// Puts it to every node, with a router's key.
    pub fn inquire(&mut self, inquiry: &Inquiry) {
        let from = self.peer(self.with_role(Role::Router)[0]);
        for to in self.with_role(Role::Node) {
            let message = ClientMessage::Inquiry { id: 0, inquiry: Box::new(inquiry.clone()) }.into();
            self.send(Sent { from, to, message });
        }
    }

    /// Drains this node, and no other.
    pub fn drain(&mut self, node: ProcessId) {
        self.amend(|charter| {
            charter.members.iter_mut().for_each(|member| member.standing = Standing::Active);
            charter.members[usize::from(node.0)].standing = Standing::Draining;
        });
    }

    pub fn amend(&mut self, change: impl FnOnce(&mut Charter)) {
        let mut charter = (**self.map().charter()).clone();
        charter.number += 1;
        change(&mut charter);
        self.decide(&Entry::Amendment(self.keys.endorse(charter.clone())));
        self.run_until("the amendment was logged", |cluster| {
            cluster.map().charter().number == charter.number
        });
    }

    pub fn start_id(&self, node: ProcessId) -> u64 {
        let Some(Program::Node(node)) = self.running.get(&node) else { panic!("it is no running node") };
        node.start_id()
    }

    pub fn vouch_for(&mut self, node: ProcessId) {
        let start = self.start_id(node);
        self.amend(|charter| _ = charter.vouched_starts.insert(node, start));
    }

    /// What operators would sign for the copies that wait for a second source.
    pub fn tickets(&self) -> Vec<(ProcessId, u64)> {
        let ticket = |&id: &ProcessId| Some((id, self.node(id)?.single_sources()?.0));
        self.running.keys().filter_map(ticket).collect()
    }

    /// Waits until just these nodes have such copies, and signs for them.
    #[track_caller]
    pub fn sign_for_single_sources(&mut self, nodes: &[ProcessId]) {
        self.run_until("they waited for operators", |it| {
            let waiting = it.tickets();
            waiting.len() == nodes.len() && waiting.iter().all(|(node, _)| nodes.contains(node))
        });
        let tickets = self.tickets();
        self.amend(|charter| charter.vouched_starts = tickets.into_iter().collect());
    }

    pub fn start_on_operators_word(&mut self, node: ProcessId) {
        self.start(node);
        self.vouch_for(node);
    }

    /// Moves the first range's copy off this node, to the spare one.
    #[track_caller]
    pub fn move_off(&mut self, node: ProcessId) {
        self.drain(node);
        self.run_until("the copy moved", |cluster| !cluster.voters().contains(&node));
    }

    /// Lets every range merge, and runs until the first is ordered to absorb the next.
    #[track_caller]
    pub fn order_merge(&mut self) {
        self.decide(&Entry::Unpin(
            self.keys.decision(self.map().charter(), Unpin { ranges: self.map().ranges().collect() }),
        ));
        self.run_until("a merge was ordered", |cluster| cluster.map().order(FIRST).is_some());
    }

    /// Runs until some node has the split's child, and returns that.
    #[track_caller]
    pub fn split(&mut self, at: &str) -> RangeId {
        let (range, child) = (self.map().route(Route::At(at.as_bytes())), self.map().next_range_id());
        let split = OperatorSplit { range, version: self.map().version(range).unwrap(), at: bytes(at) };
        self.decide(&Entry::Split(self.keys.decision(self.map().charter(), split)));
        self.run_until("the range split", |it| it.running.keys().any(|&node| it.copy(node, child).is_some()));
        child
    }
}

pub fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

pub fn found(value: &str) -> Result<Reply, Failure> {
    Ok(Reply::One(Value::Bytes(bytes(value))))
}
