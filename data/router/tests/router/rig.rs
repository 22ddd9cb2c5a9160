//! A router on a hand-turned clock, with six nodes in its charter and none behind it.

use std::collections::HashMap;
use std::sync::Arc;

use countersign_chain::Start;
use countersign_memory::MemoryDisk;
use countersign_router::Router;
use countersign_types::block::Head;
use countersign_types::command::{Command, Op, Reply, Route, Value};
use countersign_types::machine::TICK_MS;
use countersign_types::seal::{Confirmations, Key, Tag};
use countersign_types::sessions::Ticket;
use countersign_types::wire::client::{ClientMessage, Outcome, Request, Response, Wanted};
use countersign_types::wire::health::{HealthMessage, Lease, Listing};
use countersign_types::wire::routers::RouterReport;
use countersign_types::wire::write::{SealedWrite, WriteRequest};
use countersign_types::{
    Bytes, Charter, Failure, Genesis, Hash, Identity, Limits, Machine, Member, Message, Millis, Now, Outbox,
    ProcessId, Role, SecretKey,
};

pub const NODES: u16 = 6;
pub const OK: Reply = Reply::One(Value::Ok);

pub fn set(key: &str) -> Command {
    Command::One(Op::Set { key: Bytes::copy_from_slice(key.as_bytes()), value: "value".into() })
}

pub fn get(key: &str) -> Command {
    Command::One(Op::Get { key: Bytes::copy_from_slice(key.as_bytes()) })
}

/// The rig adds the confirmations of all the range's other voters.
pub fn done(reply: Reply) -> Outcome {
    Outcome::Done(reply, Confirmations::new())
}

/// The rig adds their disclaimers.
pub fn disclaimed(through: u64) -> Outcome {
    Outcome::Disclaimed(through, Confirmations::new())
}

pub fn pong(sent_ms: Option<Millis>, head: Head, healthy: bool) -> HealthMessage {
    HealthMessage::Pong {
        sent_ms,
        nonce: 0,
        head,
        healthy,
        disk_full: false,
        isolation: Default::default(),
        cost_ms: 0,
        pending_bytes: u64::MAX,
        word: Default::default(),
    }
}

fn secret(index: usize) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

/// What the router has sent one node at once.
pub struct Batch {
    pub to: ProcessId,
    pub session: u64,
    pub floor: u64,
    pub requests: Vec<Request>,
    /// The writes among those, as they were sealed.
    pub writes: Vec<SealedWrite>,
}

impl Batch {
    /// Whether any copy could run its write with this number.
    pub fn has_sealed(&self, number: u64) -> bool {
        self.writes.iter().any(|write| write.open().unwrap().number == number && !write.tags.is_empty())
    }
}

pub struct Rig {
    pub router: Router,
    pub now: Now,
    /// Nodes that ignore pings. The others answer at once.
    pub silent: Vec<ProcessId>,
    /// Otherwise the router has heard from every node that is not silent whenever it is given a command.
    pub is_idle: bool,
    pub pings: Vec<ProcessId>,
    /// Who was asked for an opinion, and of which request. These are in no batch.
    pub consulted: Vec<(ProcessId, u64)>,
    /// The entry that the last request for a claim or an opinion was to wait for.
    pub awaited: u64,
    /// Who was asked for a lease, with the router's session and time. Those that are not silent give it at once.
    pub lease_requests: Vec<(ProcessId, u64, Millis)>,
    /// What each node's leases list.
    pub listed: HashMap<ProcessId, Vec<(ProcessId, Listing, Millis)>>,
    /// Who was told, and of whom.
    pub hints: Vec<(ProcessId, ProcessId)>,
    pub complaints: Vec<(ProcessId, ProcessId)>,
    /// The latest to an approver.
    pub report: RouterReport,
    /// Each node's key for the router.
    pub keys: Vec<Key>,
    /// The requests that have been sent, by number.
    pub asked: HashMap<u64, (Ticket, Command)>,
    /// The opinions that may be asked for without a claim, once each. Those that have been given are added.
    pub opined: Vec<(ProcessId, u64)>,
    batches: Vec<Batch>,
    out: Outbox,
    next_tag: u64,
    /// That of the latest write.
    floor: u64,
}

impl Rig {
    /// One range for each letter.
    pub fn new() -> Self {
        Self::with_splits((b'b'..=b'z').map(|letter| vec![letter].into()).collect())
    }

    pub fn with_splits(splits: Vec<Bytes>) -> Self {
        let key = secret;
        let roles = [
            [Role::Node; NODES as usize].as_slice(),
            &[Role::Approver; 4],
            &[Role::Coordinator, Role::Router],
        ];
        let member = |(index, role): (usize, Role)| Member {
            address: format!("127.0.0.1:{}", index + 1),
            rack: format!("r{index}"),
            ..Member::new(format!("p{index}"), role, key(index).public())
        };
        let members: Vec<_> = roles.concat().into_iter().enumerate().map(member).collect();
        let (own, operators) = (members.len() - 1, vec![key(members.len()).public()]);
        let charter = Charter::new(operators, 1, members, Limits::default());
        let genesis = Arc::new(Genesis { charter, seed: Hash::default(), splits });
        let identity = Identity { cluster: genesis.cluster(), id: ProcessId(own as u16), key: key(own) };
        let node = |index| Identity { key: secret(index), ..identity.clone() };
        let keys =
            (0..NODES.into()).map(|index| Key::between(&node(index), &identity.key.public())).collect();
        let start = Start::at_genesis(identity, &genesis, 1);
        let now = Now { steady_ms: 0, unix_ms: 1_800_000_000_000 };
        let router = Router::open(start, Box::new(MemoryDisk::new(0).files()), now).unwrap();
        let (silent, pings, consulted, hints, complaints, report, asked, batches, out) = Default::default();
        Self {
            router,
            now,
            silent,
            is_idle: false,
            pings,
            consulted,
            awaited: 0,
            lease_requests: Vec::new(),
            listed: HashMap::new(),
            opined: Vec::new(),
            hints,
            complaints,
            report,
            keys,
            asked,
            batches,
            out,
            next_tag: 0,
            floor: 0,
        }
    }

    /// The voters of the key's range, in their order of succession.
    pub fn voters(&self, key: &str) -> [ProcessId; 3] {
        let map = self.router.chain().map();
        let shape = map.shape(map.route(Route::At(key.as_bytes()))).unwrap();
        shape.succession().collect::<Vec<_>>().try_into().unwrap()
    }

    /// One key from each range whose first voter passes the test.
    pub fn keys_led_by(&self, wanted: impl Fn(ProcessId) -> bool) -> Vec<String> {
        ('a'..='z').map(String::from).filter(|key| wanted(self.voters(key)[0])).collect()
    }

    /// Tags count from 0.
    pub fn submit(&mut self, command: Command) -> u64 {
        for node in (0..NODES).map(ProcessId).filter(|_| command.writes()) {
            if !self.is_idle && !self.silent.contains(&node) {
                self.pong_unless_down(node);
            }
        }
        self.router.submit(self.now, self.next_tag, command);
        self.next_tag += 1;
        self.next_tag - 1
    }

    /// What nodes were sent since the last call.
    pub fn sent(&mut self) -> Vec<Batch> {
        self.flush();
        std::mem::take(&mut self.batches)
    }

    /// The node and number of the only request sent since the last call.
    #[track_caller]
    pub fn only_request(&mut self) -> (ProcessId, u64) {
        let sent = self.sent();
        let all: Vec<_> = sent.iter().flat_map(|b| b.requests.iter().map(|r| (b.to, r.number))).collect();
        assert_eq!(all.len(), 1, "{all:?}");
        all[0]
    }

    pub fn respond(&mut self, from: ProcessId, number: u64, outcome: Outcome) {
        self.respond_all(from, vec![Response { number, outcome }]);
    }

    pub fn confirmation(&self, node: ProcessId, number: u64, reply: &Reply) -> (ProcessId, Tag) {
        let (ticket, command) = &self.asked[&number];
        let read = (!command.writes()).then_some(command);
        (node, self.keys[usize::from(node.0)].confirmation(*ticket, read, reply))
    }

    pub fn disclaimer(&self, node: ProcessId, number: u64) -> (ProcessId, Tag) {
        self.disclaimer_for(Millis::MAX, node, number)
    }

    pub fn disclaimer_for(&self, span_ms: Millis, node: ProcessId, number: u64) -> (ProcessId, Tag) {
        self.disclaimer_through(number, span_ms, node, number)
    }

    fn disclaimer_through(
        &self,
        through: u64,
        span_ms: Millis,
        node: ProcessId,
        number: u64,
    ) -> (ProcessId, Tag) {
        let (ticket, command) = &self.asked[&number];
        let Route::At(key) = command.route() else { panic!("it is no write") };
        (node, self.keys[usize::from(node.0)].disclaimer((ticket.session, number), through, key, span_ms))
    }

    pub fn respond_all(&mut self, from: ProcessId, mut responses: Vec<Response>) {
        for Response { number, outcome } in &mut responses {
            let Some((_, command)) = self.asked.get(number) else { continue };
            let map = self.router.chain().map();
            let others = map.voters(map.route(command.route())).into_iter().filter(|it| it.node != from);
            match outcome {
                Outcome::Done(reply, tags) if tags.is_empty() => {
                    tags.extend(others.map(|it| self.confirmation(it.node, *number, reply)))
                }
                Outcome::Disclaimed(through, tags) if tags.is_empty() => tags.extend(
                    others.map(|it| self.disclaimer_through(*through, Millis::MAX, it.node, *number)),
                ),
                _ => {}
            }
        }
        self.respond_bare(from, responses);
    }

    pub fn respond_bare(&mut self, from: ProcessId, responses: Vec<Response>) {
        let opinions = responses.iter().filter(|it| matches!(it.outcome, Outcome::Opinion(_)));
        self.opined.extend(opinions.map(|it| (from, it.number)));
        let head = self.router.chain().head();
        self.deliver(from, ClientMessage::Responses { head, responses: responses.into() });
    }

    pub fn answer(&mut self, batch: &Batch, outcome: &Outcome) {
        let response = |request: &Request| Response { number: request.number, outcome: outcome.clone() };
        self.respond_all(batch.to, batch.requests.iter().map(response).collect());
    }

    /// As a range that refuses every write, and commits the cancellations.
    pub fn refuse(&mut self, batch: &Batch, refusal: &Outcome) {
        let response = |&Request { number, ref command, .. }: &Request| {
            let is_cancel = matches!(command, Command::Cancel { .. }) && batch.has_sealed(number);
            Response { number, outcome: if is_cancel { done(Reply::Cancelled) } else { refusal.clone() } }
        };
        self.respond_all(batch.to, batch.requests.iter().map(response).collect());
    }

    fn pong_unless_down(&mut self, node: ProcessId) {
        if self.router.nodes_down().all(|down| down != node) {
            self.pong(node, true);
        }
    }

    pub fn pong(&mut self, from: ProcessId, healthy: bool) {
        self.deliver(from, pong(Some(self.now.steady_ms), self.router.chain().head(), healthy));
    }

    pub fn give_lease(&mut self, (from, session, asked_ms): (ProcessId, u64, Millis)) {
        let lease = Lease { asked_ms, listed: self.listed.get(&from).cloned().unwrap_or_default() };
        self.deliver(from, HealthMessage::Lease { session, lease });
    }

    pub fn disconnect(&mut self, node: ProcessId) {
        self.router.handle_link_down(self.now, node.into(), &mut self.out);
    }

    pub fn wait(&mut self, duration: Millis) {
        for _ in 0..duration.div_ceil(TICK_MS) {
            self.flush();
            self.now.steady_ms += TICK_MS;
            self.now.unix_ms += TICK_MS;
            self.router.handle_tick(self.now, &mut self.out);
        }
        self.flush();
    }

    pub fn results(&mut self) -> Vec<(u64, Result<Reply, Failure>)> {
        std::iter::from_fn(|| self.router.poll_done()).collect()
    }

    fn deliver(&mut self, from: ProcessId, message: impl Into<Message>) {
        self.router.handle_message(self.now, from.into(), message.into(), &mut self.out);
    }

    fn flush(&mut self) {
        self.router.flush(self.now, &mut self.out).unwrap();
        let (mut claims, mut asked) = (HashMap::new(), Vec::new());
        let mut has_writes = false;
        for (peer, message) in std::mem::take(&mut self.out.messages) {
            let (to, follows_writes) = (peer.id, std::mem::take(&mut has_writes));
            match message {
                Message::Client(ClientMessage::Writes { writes, .. }) => {
                    let mut batch =
                        Batch { to, session: 0, floor: 0, requests: Vec::new(), writes: Vec::new() };
                    for WriteRequest { range, reply_room, passed_over, write } in writes.iter() {
                        let sealed = write.open().unwrap();
                        let (ticket @ Ticket { session, number, floor }, command) =
                            (sealed.ticket(), sealed.command);
                        (batch.session, batch.floor, self.floor) = (session, floor, floor);
                        self.asked.insert(number, (ticket, command.clone()));
                        let wanted = passed_over.map_or(Wanted::Agreed, Wanted::AgreedWithout);
                        batch.requests.push(Request { number, range, reply_room, after: 0, wanted, command });
                        batch.writes.push(write);
                    }
                    assert!(batch.requests.iter().all(|it| it.command.writes()) && !writes.is_empty());
                    self.batches.push(batch);
                    has_writes = true;
                }
                Message::Client(ClientMessage::Requests { session, challenge, requests, .. }) => {
                    self.awaited = requests.iter().last().map_or(0, |it| it.after);
                    let (opinions, requests): (Vec<_>, Vec<_>) =
                        requests.iter().partition(|it| it.wanted == Wanted::Opinion);
                    self.consulted.extend(opinions.iter().map(|it| (to, it.number)));
                    assert!(
                        opinions.is_empty() || requests.is_empty(),
                        "opinions have messages of their own"
                    );
                    assert!(!opinions.is_empty() || !requests.is_empty(), "no message is empty");
                    assert!(
                        opinions.iter().all(|it| it.number >= self.floor),
                        "a floor has passed an open read"
                    );
                    asked.extend(opinions.into_iter().map(|it| (to, it.number, it.command)));
                    let ticket = |number| Ticket { session, number, floor: challenge };
                    self.asked.extend(
                        requests.iter().map(|it| (it.number, (ticket(it.number), it.command.clone()))),
                    );
                    let reads = requests.iter().filter(|it| it.wanted == Wanted::Claim);
                    claims.extend(reads.map(|it| (it.number, (to, it.command.clone()))));
                    assert!(requests.iter().all(|it| !it.command.writes()), "a write is sealed");
                    match self.batches.last_mut().filter(|batch| follows_writes && batch.to == to) {
                        _ if requests.is_empty() => {}
                        Some(batch) => {
                            batch.requests.extend(requests);
                            batch.requests.sort_by_key(|it| it.number);
                        }
                        None => self.batches.push(Batch {
                            to,
                            session,
                            floor: self.floor,
                            requests,
                            writes: Vec::new(),
                        }),
                    }
                }
                Message::Client(ClientMessage::Unreachable(down)) => self.hints.push((to, down)),
                Message::Health(HealthMessage::Unreached { node, .. }) => self.complaints.push((to, node)),
                Message::Health(HealthMessage::RouterReport(report)) => self.report = *report,
                Message::Health(HealthMessage::AskLease { session, asked_ms, .. }) => {
                    self.lease_requests.push((to, session, asked_ms));
                    if !self.silent.contains(&to) {
                        self.give_lease((to, session, asked_ms));
                    }
                }
                Message::Health(HealthMessage::Ping { .. }) => {
                    self.pings.push(to);
                    if !self.silent.contains(&to) {
                        self.pong(to, true);
                    }
                }
                _ => {}
            }
        }
        // So whatever a test shows of the batches, such as that none is sent, holds for these requests too.
        for (to, number, command) in asked {
            let opined = self.opined.iter().position(|it| *it == (to, number));
            if let Some(at) = opined.filter(|_| !claims.contains_key(&number)) {
                self.opined.remove(at);
                assert_eq!(command, self.asked[&number].1);
                continue;
            }
            let (leader, claimed) =
                claims.remove(&number).expect("one opinion is asked for, beside its claim");
            assert!(leader != to && claimed == command && !command.writes());
        }
    }
}
