//! One machine: its disk, its clocks and, while it is up, the program of its role.

use std::sync::Arc;

use countersign_chain::{Start, ownership};
use countersign_forwarding::{Forwarder, Reception};
use countersign_memory::MemoryDisk;
use countersign_node::{Node, Options};
use countersign_roles as roles;
pub use countersign_roles::Program;
use countersign_types::{Charter, Message, Now, Outbox, Peer, ProcessId, Role};

use crate::real_disks::RealDisk;
use crate::starvation::Starved;
use crate::{MS, Micros, Verdict};

/// The date at which every run begins.
pub const FIRST_UNIX_MS: u64 = 1_800_000_000_000;

pub enum Input {
    Message(Peer, Box<Message>),
    LinkDown(Peer),
    Tick,
    /// Nothing but a reason to flush.
    Wake,
}

impl Input {
    /// Whether it comes in proportion to clients' requests.
    pub fn is_load(&self) -> bool {
        matches!(self, Self::Message(_, message) if matches!(**message, Message::Client(_) | Message::Replica(_)))
    }
}

/// Which background work has an event on its way.
#[derive(Default)]
pub struct Awaited {
    pub sync: bool,
    /// The log's syncs do not end in this life.
    pub is_sync_stuck: bool,
    pub checkpoint: bool,
    pub flush: bool,
    pub reads: usize,
}

pub struct Process {
    pub id: ProcessId,
    pub role: Role,
    pub disk: MemoryDisk,
    pub real_disk: Option<RealDisk>,
    /// When its last slow read began, unless that was long before a node was isolated.
    pub read_slowly_at: Option<Micros>,
    pub program: Option<Program>,
    /// Whether routers forward in its cluster. Then a router and a node each have one of these beside the program.
    pub forwards: bool,
    pub forwarder: Option<(Forwarder, Outbox)>,
    pub reception: Option<Reception>,
    /// Counts its starts.
    pub life: u32,
    /// While it is paused, what has come for it.
    pub backlog: Option<Vec<Input>>,
    pub starved: Option<Starved>,
    /// What each sync takes while its disk is slow.
    pub slow_sync: Option<Micros>,
    pub messages_read: u64,
    /// Whether its machine refuses connections while it is down, rather than ignore them.
    pub refuses: bool,
    pub outbox: Outbox,
    pub awaited: Awaited,
    /// Its steady clock's reading when the run began, and its milliseconds per true second.
    pub steady_origin_ms: u64,
    pub steady_rate: u64,
    pub date_error_ms: i64,
    /// The hours that have been left out of the run.
    pub skipped_ms: u64,
    pub charter_file: Option<Arc<Charter>>,
    /// As a router, it ends the transactions that others have left.
    pub is_on_call: bool,
}

impl Process {
    pub fn new(id: ProcessId, role: Role, checkpoint_bytes: usize) -> Self {
        Self {
            id,
            role,
            disk: MemoryDisk::new(checkpoint_bytes),
            real_disk: None,
            read_slowly_at: None,
            program: None,
            forwards: false,
            forwarder: None,
            reception: None,
            life: 0,
            backlog: None,
            starved: None,
            slow_sync: None,
            messages_read: 0,
            refuses: false,
            outbox: Outbox::default(),
            awaited: Awaited::default(),
            steady_origin_ms: 0,
            steady_rate: 1_000,
            date_error_ms: 0,
            skipped_ms: 0,
            charter_file: None,
            is_on_call: true,
        }
    }

    pub fn now(&self, time: Micros) -> Now {
        let time = time + self.skipped_ms * MS;
        Now {
            steady_ms: self.steady_origin_ms + time * self.steady_rate / (1_000 * MS),
            unix_ms: (FIRST_UNIX_MS + time / MS).saturating_add_signed(self.date_error_ms),
        }
    }

    pub fn peer(&self) -> Peer {
        roles::peer(self.id, self.role, self.life.max(1))
    }

    pub fn node(&self) -> Option<&Node> {
        if let Some(Program::Node(node)) = &self.program { Some(node) } else { None }
    }

    pub fn open(&mut self, start: Start, options: Options, time: Micros) -> Verdict {
        let refused =
            |error: &dyn std::error::Error| format!("{:?} {} cannot start: {error}", self.role, self.id.0);
        ownership::claim(&mut self.disk, &start).map_err(|e| refused(&e))?;
        let mut disks = roles::disks(&self.disk);
        if let Some(real) = &self.real_disk {
            let (wal, store) = real.open(&self.disk, start.seed).map_err(|e| refused(&e))?;
            (disks.wal, disks.store) = (Box::new(wal), Box::new(store));
        }
        self.forwarder = (self.forwards && self.role == Role::Router)
            .then(|| (Forwarder::new(start.charter.clone()), Outbox::default()));
        self.reception =
            (self.forwards && self.role == Role::Node).then(|| Reception::new(start.identity.clone()));
        self.program = Program::open(start, disks, options, self.now(time)).map_err(|e| refused(&*e))?;
        if let Some(Program::Router(dispatcher)) = &mut self.program {
            dispatcher.is_on_call = self.is_on_call;
            dispatcher.router.use_forwarders(if self.forwards { 2 } else { usize::MAX });
        }
        self.life += u32::from(self.program.is_some());
        Ok(())
    }
}
