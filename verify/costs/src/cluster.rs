//! The processes, and the turns that carry messages between them.

use std::sync::Arc;

use countersign_chain::Start;
use countersign_dispatcher::Dispatcher;
use countersign_memory::MemoryDisk;
use countersign_node::Disks;
use countersign_resp::{Admission, DEFAULT_USER, Service, Session, Ticket, User};
use countersign_roles::Program;
use countersign_testbed::{self as testbed, Testbed};
use countersign_types::disk::{DiskError, Lsn, Wal};
use countersign_types::encryption::{DiskKey, DiskKeys};
use countersign_types::machine::TICK_MS;
use countersign_types::wire::Protocol;
use countersign_types::wire::policy::Channel;
use countersign_types::{Hash, Machine, Now, Outbox, Peer, ProcessId, Role, codec};
use tempfile::TempDir;

use crate::traffic::{self, Pipeline, Traffic};

/// Turns are as far apart as on a busy machine.
const TURNS_PER_MS: u64 = 4;
const REST_MS: u64 = 4_000;
/// The longest that the thread waits for the store's threads, when there is nothing else to do.
const IDLE_WAIT: std::time::Duration = std::time::Duration::from_micros(200);

/// A log whose syncs take one turn, and that keeps nothing.
#[derive(Default)]
struct Forgetful {
    buffer: Vec<u8>,
    submitted: Lsn,
}

impl Wal for Forgetful {
    fn replay(&mut self, _: Lsn, _: &mut dyn FnMut(&[u8])) -> Result<bool, DiskError> {
        Ok(true)
    }

    fn reread(&mut self, _: Lsn) -> countersign_types::disk::Reread {
        Box::new(|_| Ok(()))
    }

    fn append(&mut self, record: &[u8]) -> Lsn {
        self.buffer.extend_from_slice(record);
        self.end()
    }

    fn end(&self) -> Lsn {
        self.submitted + self.buffer.len() as Lsn
    }

    fn submit(&mut self) {
        self.submitted = self.end();
        self.buffer.clear();
    }

    fn synced(&mut self) -> Result<Lsn, DiskError> {
        Ok(self.submitted)
    }

    fn release(&mut self, _: Lsn) {}
}

/// The bytes for one process, and each message's sender, kind and length.
type Inbox = (Vec<u8>, Vec<(ProcessId, u8, usize)>);

/// Messages on their way, encoded.
#[derive(Default)]
struct Wires {
    roles: Vec<Role>,
    inboxes: Vec<Inbox>,
    out: Outbox,
    bytes: usize,
}

impl Wires {
    fn turn(&mut self, id: usize, machine: &mut dyn Machine, now: Now, ticks: bool) {
        let (bytes, messages) = &mut self.inboxes[id];
        let mut rest = &bytes[..];
        for (from, kind, length) in messages.drain(..) {
            let (role, encoded) =
                (self.roles[usize::from(from.0)], rest.split_off(..length).expect("it was sent"));
            let channel = Channel { from: role, to: self.roles[id], protocol: Protocol::NEWEST };
            let message =
                channel.admit(kind, length).and_then(|it| it.decode(encoded)).expect("it is honest");
            machine.handle_message(
                now,
                Peer { id: from, guest: (role == Role::Router).into() },
                message,
                &mut self.out,
            );
        }
        bytes.clear();
        if ticks {
            machine.handle_tick(now, &mut self.out);
        }
        machine.flush(now, &mut self.out).expect("the disk is sound");
        for (to, message) in self.out.messages.drain(..) {
            let (bytes, messages) = &mut self.inboxes[usize::from(to.id.0)];
            let before = bytes.len();
            codec::encode_into(&Protocol::NEWEST.spell(&message), bytes);
            messages.push((ProcessId(id as u16), message.kind() as u8, bytes.len() - before));
            self.bytes += bytes.len() - before;
        }
    }
}

/// The tag of the commands that go straight to the dispatcher. A session's tickets are shorter.
const PAST_SESSION: u64 = 1 << 32;
const UNSETTLED_STEPS: usize = 256;

pub struct Cluster {
    others: Vec<(usize, Program)>,
    router: (usize, Dispatcher),
    service: Service,
    session: Session,
    wires: Wires,
    turns: u64,
    began_ms: u64,
    _folders: Vec<TempDir>,
}

impl Cluster {
    /// Returns once every account is loaded.
    pub fn new(ranges: u64) -> Self {
        let mut genesis = testbed::genesis(3, 3, 1);
        genesis.splits = traffic::splits(ranges).map(Into::into).collect();
        genesis.charter.members.push(testbed::member("router".into(), Role::Router, String::new()));
        let (keys, genesis) = (Testbed::from_genesis(&genesis), Arc::new(genesis));
        let (charter, now) = (&genesis.charter, Now { steady_ms: 0, unix_ms: keys.time_ms });
        let (mut others, mut router, mut folders) = (Vec::new(), None, Vec::new());
        for (id, member) in charter.members.iter().enumerate().filter(|(_, it)| it.role != Role::Coordinator)
        {
            let start = Start::at_genesis(keys.identity(ProcessId(id as u16)), &genesis, id as u64);
            let mut disks = countersign_roles::disks(&MemoryDisk::default());
            if member.role == Role::Node {
                let folder = folders.push_mut(tempfile::tempdir().expect("there is room for a folder"));
                let keys = DiskKeys { keys: vec![DiskKey::new([1; 32])], source: String::new() };
                let disk = countersign_disk::Disk::from(folder.path()).with_keys(keys);
                let opened = countersign_disk::open_node(disk, Default::default(), Arc::new(|| ()));
                let store = Box::new(opened.expect("the folder is new").1);
                disks = Disks { page: None, wal: Box::<Forgetful>::default(), store, ..disks };
            }
            match Program::open(start, disks, Default::default(), now).expect("it is new") {
                Some(Program::Router(dispatcher)) => router = Some((id, *dispatcher)),
                other => others.extend(other.map(|program| (id, program))),
            }
        }
        let roles: Vec<_> = charter.members.iter().map(|member| member.role).collect();
        let mut service = Service::new(vec![User::new(DEFAULT_USER, b"secret", Hash::default())], 1);
        let mut cluster = Self {
            others,
            router: router.expect("the charter has one"),
            session: Session::new(&mut service),
            service,
            wires: Wires { inboxes: vec![Default::default(); roles.len()], roles, ..Wires::default() },
            turns: 0,
            began_ms: now.unix_ms,
            _folders: folders,
        };
        cluster.rest();
        let mut login = Pipeline::default();
        login.push(&[b"AUTH", b"secret"]);
        cluster.serve(&[login]);
        cluster.serve(&Traffic::preload());
        cluster.rest();
        cluster
    }

    /// Long enough for elections, and for followers to hear what is committed.
    ///
    /// The stores' threads run in real time. A clock that outran them would make nodes take their disks for hung.
    pub fn rest(&mut self) {
        for _ in 0..REST_MS {
            std::thread::sleep(std::time::Duration::from_millis(1));
            (0..TURNS_PER_MS).for_each(|_| self.turn());
        }
    }

    /// All that the processes have sent each other.
    pub fn message_bytes(&self) -> usize {
        self.wires.bytes
    }

    pub fn reads_through_log(&self) -> u64 {
        self.router.1.router.counters().reads_through_log
    }

    /// Sends one pipeline in each turn, and returns when all are answered. No reply may be an error.
    pub fn serve(&mut self, pipelines: &[Pipeline]) {
        for pipeline in pipelines {
            if !pipeline.across.is_empty() {
                // A session would hold its client back too.
                while self.router.1.router.unsettled() > UNSETTLED_STEPS {
                    self.wait();
                }
                let now = self.now();
                pipeline
                    .across
                    .iter()
                    .for_each(|it| self.router.1.submit_across(now, PAST_SESSION, it.clone()));
                self.turn();
            }
            let mut unread = &pipeline.bytes[..];
            while !unread.is_empty() {
                while self.session.wanted_bytes() == 0 {
                    self.wait();
                }
                let now_ms = self.now().steady_ms;
                unread = self.session.handle_bytes(&mut self.service, Admission::Admit, now_ms, unread);
                self.turn();
            }
        }
        while !self.session.is_idle() || !self.router.1.is_idle() {
            self.wait();
        }
    }

    fn now(&self) -> Now {
        let steady_ms = self.turns / TURNS_PER_MS;
        Now { steady_ms, unix_ms: self.began_ms + steady_ms }
    }

    fn wait(&mut self) {
        std::thread::sleep(IDLE_WAIT);
        self.turn();
    }

    fn turn(&mut self) {
        self.turns += 1;
        let (now, ticks) = (self.now(), self.turns.is_multiple_of(TICK_MS * TURNS_PER_MS));
        let (id, router) = &mut self.router;
        self.service.now_ms = now.steady_ms;
        while let Some((ticket, command)) = self.session.poll_command(0) {
            router.submit(now, ticket.0.into(), command);
        }
        self.wires.turn(*id, router, now, ticks);
        while let Some((tag, result)) = router.poll_encoded(now) {
            assert!(result.is_ok(), "{result:?}");
            if tag == PAST_SESSION {
                continue;
            }
            self.session.handle_result(&mut self.service, Ticket(tag as u32), result);
        }
        self.session.advance(&mut self.service);
        while let output @ [first, ..] = self.session.output() {
            assert!(*first != b'-', "{}", output.escape_ascii());
            self.session.advance_output(&mut self.service, output.len());
        }
        self.others.iter_mut().for_each(|(id, program)| self.wires.turn(*id, program.machine(), now, ticks));
    }
}
