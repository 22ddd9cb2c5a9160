//! One real node, among peers that tell it deliberate lies. The simulator's random ones would not hit on these.

mod altered;
mod clock;
mod consent;
mod costs;
mod entries;
mod forgeries;
mod images;
mod moments;
mod unchecked;
mod watches;

use std::sync::Arc;

use countersign_chain::{Ledger, Start};
use countersign_memory::MemoryDisk;
use countersign_node::{CopyView, Disks, Node, Options};
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::block::{Certificate, Head, Warrant};
use countersign_types::command::{Effect, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::dispute::{Beginning, Dispute, DisputeStep, Settlement};
use countersign_types::machine::TICK_MS;
use countersign_types::order::{Change, Order, Seat, Shape, Step, Task};
use countersign_types::report::Kind;
use countersign_types::seal::{Key, Seal, Subject};
use countersign_types::sessions::{Ticket, session_of};
use countersign_types::starts::{Between, NewStart, StartNumber, Witnessed};
use countersign_types::wire::Packed;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::history::{Answer, Claim};
use countersign_types::wire::image::{Hold, ImageNote};
use countersign_types::wire::raft::{Entry, Position, RaftMessage, Slice, Status, Term};
use countersign_types::wire::replica::{Action, Body, Cursor, Job, Note, ReplicaMessage, Run, Written};
use countersign_types::{
    CopyId, Genesis, Machine, Message, Now, Outbox, ProcessId, RangeId, Role, RulesVersion, Signature,
};

/// It comes after four nodes, the approvers and the coordinators.
const ROUTER: ProcessId = ProcessId(10);
const RANGE: RangeId = RangeId(0);

/// The first voter of the first range.
struct Rig {
    node: Node,
    genesis: Arc<Genesis>,
    disk: MemoryDisk,
    shape: Shape,
    now: Now,
    /// The other voters promise whatever it does, so that it passes every entry that it takes.
    is_seconded: bool,
    /// They note what it asks them to, once it has found their promises late.
    is_noted: bool,
}

fn open(genesis: &Arc<Genesis>, id: ProcessId, disk: &MemoryDisk, now: Now) -> Node {
    let start = Start::at_genesis(Testbed::from_genesis(genesis).identity(id), genesis, 1);
    Node::open(start, Disks { page: None, ..countersign_roles::disks(disk) }, Options::default(), now)
        .unwrap()
}

fn tick(rig: &mut Rig) -> Vec<Message> {
    let tick = |_| {
        rig.now.steady_ms += TICK_MS;
        let sent = rig.turn(Node::handle_tick);
        for message in &sent {
            let Message::Health(HealthMessage::Ping { nonce, .. }) = *message else { continue };
            rig.shape.voters.clone().iter().skip(1).for_each(|voter| rig.hear(voter.node, nonce));
        }
        sent
    };
    (0..5).flat_map(tick).collect()
}

fn bodies(messages: Vec<Message>) -> Vec<Body> {
    let notes = |message| match message {
        Message::Replica(ReplicaMessage::Notes { notes, .. }) => notes.iter().map(|note| note.body).collect(),
        _ => Vec::new(),
    };
    messages.into_iter().flat_map(notes).collect()
}

/// What a copy replies that has the same history as the sender: it returns each promise, and notes all that it is asked to.
fn agree(message: &Message, promises: bool, takes_notes: bool) -> Option<ReplicaMessage> {
    let Message::Replica(ReplicaMessage::Notes { head, notes, .. }) = message else { return None };
    let reply = |Note { range, from, to, term, body }| {
        let reply = match body {
            Body::Raft(promise @ RaftMessage::Promise(_)) if promises => promise,
            Body::Raft(RaftMessage::Ask(ask)) => {
                let Claim { passed, asked, doubt, .. } = ask.claim;
                let (noted, owed) =
                    (asked.filter(|_| takes_notes).unwrap_or(passed), doubt.unwrap_or_default());
                RaftMessage::Answer(
                    Answer {
                        nonce: ask.nonce,
                        claim: Claim { passed, ..Claim::default() },
                        noted,
                        claimed: noted.at.index,
                        owed,
                        waived: None,
                        promised: None,
                        witness: passed,
                        overruled: None,
                    }
                    .into(),
                )
            }
            _ => return None,
        };
        Some(Note { range, from: to, to: from, term, body: Body::Raft(reply) })
    };
    let notes: Packed<Note> = notes.iter().filter_map(reply).collect();
    (!notes.is_empty()).then(|| ReplicaMessage::Notes {
        head: *head,
        starts: Between::default(),
        notes,
        beat: Default::default(),
    })
}

impl Rig {
    fn new() -> Self {
        Self::among(4, 1)
    }

    fn among(nodes: usize, ranges: usize) -> Self {
        let mut genesis = testbed::genesis(nodes, nodes, ranges);
        genesis.charter.members.push(testbed::member("r0".into(), Role::Router, String::new()));
        Self::on(genesis)
    }

    fn on(genesis: Genesis) -> Self {
        let (genesis, disk, now) = (Arc::new(genesis), MemoryDisk::default(), Now::default());
        let shape = Testbed::from_genesis(&genesis).map.shape(RANGE).unwrap();
        let mut rig = Self {
            node: open(&genesis, shape.voters[0].node, &disk, now),
            genesis,
            disk,
            shape,
            now,
            is_seconded: true,
            is_noted: true,
        };
        // Every other node is in its start 0.
        let start = NewStart { id: 0, replaces: rig.node.start_id(), since: Some(0) };
        for node in rig.genesis.clone().charter.with_role(Role::Node) {
            rig.send(node, HealthMessage::NewStart(start));
        }
        (0..3).for_each(|_| drop(rig.turn(|_, _, _| {})));
        rig
    }

    /// It follows the second voter, and has applied one write.
    fn with_data() -> Self {
        Self::following(Self::new())
    }

    fn founded_under(rules: RulesVersion) -> Self {
        Self::following(Self::under(rules))
    }

    fn under(rules: RulesVersion) -> Self {
        let mut genesis = Genesis::clone(&Self::new().genesis);
        genesis.charter.rules = rules;
        Self::on(genesis)
    }

    fn recover(&mut self) {
        let (nonce, shape) = (self.await_question(), self.shape.clone());
        for &voter in &shape.voters[1..] {
            self.record_start(voter.node);
            self.tell(
                voter,
                0,
                [Body::Raft(RaftMessage::Status {
                    nonce,
                    status: Box::new(Status::of_members(shape.version, shape.voters.clone())),
                })],
            );
        }
    }

    fn following(mut rig: Self) -> Self {
        rig.recover();
        let effects =
            vec![Effect { space: Space::Data, key: "k".into(), value: Some(vec![0; 1 << 20].into()) }];
        let ticket = Ticket {
            session: session_of(rig.genesis.charter.by_name("r0").unwrap(), 99_999),
            number: 1,
            floor: 0,
        };
        let run = rig.run(Job::Set, &Subject::set(ticket, None, b"k", &[0; 1 << 20]), None);
        let action =
            Action::Run(Written { client: Some((ticket, Reply::One(Value::Ok))), clock_ms: 0, effects }, run);
        let entries = vec![Entry::new(Position { term: 1, index: 1 }, action.to_payload().into())].into();
        let slice = Slice { after: Position::default(), entries, commit: 1, held: 0, oldest: true };
        rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
        assert_eq!(rig.copy().applied.index, 1);
        rig
    }

    /// A job as the router has sealed it.
    fn run(&self, job: Job, subject: &Subject, former: Option<(u64, u64)>) -> Run {
        let (charter, me) = (&self.genesis.charter, self.shape.voters[0].node);
        let sender = charter.by_name("r0").unwrap();
        let key = Key::between(self.node.chain().identity(), &charter.member(sender).unwrap().key);
        let seal = Seal { sender, charter: 0, former, tags: [(me, key.tag(subject))][..].into() };
        let (meaning, once_ms) = (countersign_kv::MEANING, charter.limits.once_ms);
        Run { authors: Default::default(), meaning, once_ms, job, seal }
    }

    fn copy(&self) -> CopyView<'_> {
        self.node.copy(RANGE).unwrap()
    }

    fn restart(&mut self) {
        self.disk.crash(0);
        self.node = open(&self.genesis, self.shape.voters[0].node, &self.disk, self.now);
    }

    /// Runs one turn, and returns what the node sent.
    fn turn(&mut self, input: impl FnOnce(&mut Node, Now, &mut Outbox)) -> Vec<Message> {
        let mut out = Outbox::default();
        input(&mut self.node, self.now, &mut out);
        self.node.flush(self.now, &mut out).unwrap();
        self.disk.complete_all();
        let replies = Vec::from_iter(
            out.messages
                .iter()
                .filter_map(|(to, it)| Some((to.id, agree(it, self.is_seconded, self.is_noted)?))),
        );
        let mut sent = Vec::from_iter(out.messages.into_iter().map(|(_, message)| message));
        replies.into_iter().for_each(|(from, reply)| sent.extend(self.send(from, reply)));
        sent
    }

    fn send(&mut self, from: ProcessId, message: impl Into<Message>) -> Vec<Message> {
        self.turn(|node, now, out| node.handle_message(now, from.into(), message.into(), out))
    }

    fn tell(&mut self, from: Seat, term: Term, bodies: impl IntoIterator<Item = Body>) -> Vec<Message> {
        self.send(from.node, self.notes(from, term, bodies))
    }

    fn notes(&self, from: Seat, term: Term, bodies: impl IntoIterator<Item = Body>) -> ReplicaMessage {
        let note = |body| Note { range: RANGE, from: from.copy, to: self.shape.voters[0].copy, term, body };
        let notes = bodies.into_iter().map(note).collect();
        ReplicaMessage::Notes {
            head: self.node.chain().head(),
            starts: Between::default(),
            notes,
            beat: Default::default(),
        }
    }

    fn hear(&mut self, node: ProcessId, nonce: u64) {
        let (head, isolation) = (self.node.chain().head(), Default::default());
        let pong = HealthMessage::Pong {
            sent_ms: None,
            nonce,
            head,
            healthy: true,
            disk_full: false,
            isolation,
            cost_ms: 0,
            pending_bytes: u64::MAX,
            word: Default::default(),
        };
        self.node.handle_message(self.now, node.into(), pong.into(), &mut Outbox::default());
    }

    fn record_start(&mut self, witness: ProcessId) {
        let answer =
            self.send(witness, HealthMessage::Witnessed(Witnessed { latest: 0, since: StartNumber::MAX }));
        let [Message::Health(HealthMessage::NewStart(start))] = answer[..] else { panic!("{answer:?}") };
        self.send(witness, HealthMessage::Witnessed(Witnessed { latest: start.id, since: 1 }));
    }

    /// Runs until the copy asks the other voters what they know, and returns the question's nonce.
    fn await_question(&mut self) -> u64 {
        let nonce = |message| match message {
            Message::Replica(ReplicaMessage::Notes { notes, .. }) => match notes.iter().next()?.body {
                Body::Raft(RaftMessage::AskStatus { nonce }) => Some(nonce),
                _ => None,
            },
            _ => None,
        };
        let tick = |_| {
            self.now.steady_ms += TICK_MS;
            self.turn(Node::handle_tick).into_iter().find_map(nonce)
        };
        (0..100).find_map(tick).expect("a copy that starts asks")
    }

    /// Whether an approver that claims a long log is asked for a snapshot of the map.
    fn would_skip_the_log(&mut self) -> bool {
        let approver = self.genesis.charter.with_role(Role::Approver).next().unwrap();
        let claim = ChainMessage::Fresh { nonce: 0, head: Head { height: 1 << 40, ..Head::default() } };
        match self.send(approver, claim)[..] {
            [Message::Chain(ChainMessage::FetchMap { .. })] => true,
            [Message::Chain(ChainMessage::Fetch { after: 0 })] => false,
            ref other => panic!("it sent {other:?}"),
        }
    }
}

#[test]
fn a_stranger_cannot_answer_for_the_voters_of_a_recovering_copy() {
    let mut rig = Rig::new();
    let nonce = rig.await_question();
    let node = (0..4).map(ProcessId).find(|&node| !rig.shape.has_voter(node)).unwrap();
    let stranger = Seat { node, copy: CopyId(99) };
    let claimed =
        Shape { version: 99, voters: [rig.shape.voters[0], stranger][..].into(), ..Shape::default() };
    rig.tell(
        stranger,
        1 << 40,
        [Body::Raft(RaftMessage::Status {
            nonce,
            status: Box::new(Status::of_members(claimed.version, claimed.voters.clone())),
        })],
    );
    assert_eq!((rig.copy().ready, rig.copy().term), (false, 0));
}

#[test]
fn a_node_with_data_takes_no_map_on_the_word_of_approvers_alone() {
    assert!(Rig::new().would_skip_the_log());
    let mut rig = Rig::with_data();
    rig.restart();
    assert!(!rig.would_skip_the_log());
}

#[test]
fn a_forged_warrant_is_reported_although_it_names_a_charter_yet_to_come() {
    let mut rig = Rig::with_data();
    let approvers: Vec<_> = rig.genesis.charter.with_role(Role::Approver).collect();
    let mut header = Ledger::genesis(&rig.genesis).unwrap().draft(0).unwrap().finish().header;
    header.charter = 7;
    let signatures = approvers.iter().map(|&id| (id, Signature([0; 64]))).collect();
    let order = Order { range: RANGE, version: 0, task: Task::Split { at: "m".into(), child: RangeId(1) } };
    let warrant = Warrant {
        order,
        header,
        certificate: Certificate { round: 0, signatures },
        position: 0,
        path: vec![],
    };
    let change = Change { warrant: warrant.into(), version: 0, step: Step::Split, consents: Vec::new() };
    let entries =
        vec![Entry::new(Position { term: 1, index: 2 }, <Action>::Change(change.into()).to_payload().into())]
            .into();
    let slice = Slice { after: rig.copy().applied, entries, commit: 2, held: 0, oldest: false };
    rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    assert_eq!(rig.copy().applied.index, 1);

    let mut accused = Vec::new();
    for _ in 0..10_000 / TICK_MS {
        rig.now.steady_ms += TICK_MS;
        for message in rig.turn(Node::handle_tick) {
            match message {
                Message::Chain(ChainMessage::Poll { nonce, head, .. }) => {
                    approvers.iter().for_each(|&id| drop(rig.send(id, ChainMessage::Fresh { nonce, head })));
                }
                Message::Chain(ChainMessage::Notices(notices)) => {
                    accused.extend(notices.iter().map(|n| (n.value.report.kind, n.value.report.culprit)));
                }
                _ => {}
            }
        }
    }
    assert!(accused.contains(&(Kind::ForgedMembership, Some(rig.shape.voters[1].node))), "{accused:?}");
}

#[test]
fn a_leader_cannot_settle_a_dispute_without_the_operators() {
    let mut rig = Rig::with_data();
    let dispute = Dispute {
        row: Cursor { space: Space::Data, key: "k".into() },
        since: Beginning::at(RANGE, Position { term: 1, index: 2 }),
    };
    let settlement =
        Settlement { charter: rig.genesis.charter.number, rulings: vec![(dispute.clone(), None)] };
    let mut forged = Testbed::from_genesis(&rig.genesis).endorse(settlement);
    forged.signatures.pop();
    let entry = |(index, step)| {
        Entry::new(Position { term: 1, index }, <Action>::Dispute(Arc::new(step)).to_payload().into())
    };
    let entries =
        (2..).zip([DisputeStep::Begin(vec![dispute.row]), DisputeStep::Settle(forged)]).map(entry).collect();
    let slice = Slice { after: rig.copy().applied, entries, commit: 3, held: 0, oldest: false };
    rig.tell(rig.shape.voters[1], 1, [Body::Raft(RaftMessage::Append(slice))]);
    assert_eq!((rig.copy().last.index, rig.copy().disputes.len()), (2, 1));
    assert!(rig.disk.contents(Space::Data).contains_key(&b"k"[..]));
}

#[test]
fn a_flood_of_small_requests_gets_a_bounded_answer() {
    let (mut rig, pull) = (Rig::with_data(), Body::Image(ImageNote::Pull { nonce: 0, number: 0 }));
    let hold = Hold {
        nonce: 0,
        at: Some(1),
        piece_bytes: 0,
        committed: Position::default(),
        pulled_bytes: 0,
        is_check: false,
        is_thorough: false,
    };
    rig.tell(rig.shape.voters[2], 1, [Body::Image(ImageNote::Hold(hold))]);
    tick(&mut rig);
    for request in [pull, Body::Raft(RaftMessage::Fetch { after: 0 })] {
        // Each answer holds the 1 MiB value.
        let answers = rig.tell(rig.shape.voters[2], 1, vec![request; 200]).len()
            + (0..200).map(|_| rig.turn(|_, _, _| {}).len()).sum::<usize>();
        assert!((1..=64).contains(&answers), "{answers} MiB");
    }
}
