//! One machine: its disk, its clocks and, while it is up, the program of its role.

use std::sync::Arc;

use countersign_approver::Approver;
use countersign_chain::{ChainClient, Start, ownership};
use countersign_coordinator::Coordinator;
use countersign_dispatcher::Dispatcher;
use countersign_feeder::Feeder;
use countersign_memory::MemoryDisk;
use countersign_node::{Disks, Node, Options};
use countersign_router::Router;
use countersign_types::{Charter, Machine, Message, Now, Outbox, Peer, ProcessId, Role};

use crate::feeders;
use crate::{MS, Micros, Verdict};

/// The date at which every run begins.
pub const FIRST_UNIX_MS: u64 = 1_800_000_000_000;

pub enum Program {
    Node(Box<Node>),
    Approver(Box<Approver>),
    Coordinator(Box<Coordinator>),
    Router(Box<Dispatcher>),
    Feeder(Box<Feeder>),
}

impl Program {
    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Node(node) => &mut **node,
            Self::Approver(approver) => &mut **approver,
            Self::Coordinator(coordinator) => &mut **coordinator,
            Self::Feeder(feeder) => &mut **feeder,
            Self::Router(router) => &mut **router,
        }
    }

    pub fn chain(&self) -> &ChainClient {
        match self {
            Self::Node(node) => node.chain(),
            Self::Approver(approver) => approver.chain(),
            Self::Coordinator(coordinator) => coordinator.chain(),
            Self::Feeder(feeder) => feeder.router.chain(),
            Self::Router(dispatcher) => dispatcher.router.chain(),
        }
    }
}

pub enum Input {
    Message(Peer, Box<Message>),
    LinkDown(Peer),
    Tick,
    /// Nothing but a reason to flush.
    Wake,
}

/// Which background work has an event on its way.
#[derive(Default)]
pub struct Awaited {
    pub sync: bool,
    pub checkpoint: bool,
    pub flush: bool,
    pub reads: usize,
}

pub struct Process {
    pub id: ProcessId,
    pub role: Role,
    pub disk: MemoryDisk,
    /// When its last slow read began, unless that was long before a node was isolated.
    pub read_slowly_at: Option<Micros>,
    pub program: Option<Program>,
    /// Counts its starts.
    pub life: u32,
    /// While it is paused, what has come for it.
    pub backlog: Option<Vec<Input>>,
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
}

impl Process {
    pub fn new(id: ProcessId, role: Role, checkpoint_bytes: usize) -> Self {
        Self {
            id,
            role,
            disk: MemoryDisk::new(checkpoint_bytes),
            read_slowly_at: None,
            program: None,
            life: 0,
            backlog: None,
            refuses: false,
            outbox: Outbox::default(),
            awaited: Awaited::default(),
            steady_origin_ms: 0,
            steady_rate: 1_000,
            date_error_ms: 0,
            skipped_ms: 0,
            charter_file: None,
        }
    }

    pub fn now(&self, time: Micros) -> Now {
        let time = time + self.skipped_ms * MS;
        Now {
            steady_ms: self.steady_origin_ms + time * self.steady_rate / (1_000 * MS),
            unix_ms: (FIRST_UNIX_MS + time / MS).saturating_add_signed(self.date_error_ms),
        }
    }

    /// A process that only dials is a new guest after each start, so replies to the old one go nowhere.
    pub fn peer(&self) -> Peer {
        let listens = matches!(self.role, Role::Node | Role::Approver);
        Peer { id: self.id, guest: if listens { 0 } else { self.life.max(1) } }
    }

    pub fn node(&self) -> Option<&Node> {
        if let Some(Program::Node(node)) = &self.program { Some(node) } else { None }
    }

    pub fn open(&mut self, start: Start, options: Options, time: Micros) -> Verdict {
        let (now, files) = (self.now(time), Box::new(self.disk.files()));
        let refused =
            |error: &dyn std::error::Error| format!("{:?} {} cannot start: {error}", self.role, self.id.0);
        ownership::claim(&mut self.disk, &start).map_err(|e| refused(&e))?;
        self.program = Some(match self.role {
            Role::Node => {
                let disks = Disks {
                    wal: Box::new(self.disk.wal()),
                    store: Box::new(self.disk.store()),
                    files,
                    page: Some(Box::new(self.disk.page())),
                };
                Program::Node(Node::open(start, disks, options, now).map_err(|e| refused(&e))?.into())
            }
            Role::Approver => {
                Program::Approver(Approver::open(start, files, now).map_err(|e| refused(&e))?.into())
            }
            Role::Coordinator => {
                Program::Coordinator(Coordinator::open(start, files).map_err(|e| refused(&e))?.into())
            }
            Role::Router => {
                let seed = start.seed;
                let mut dispatcher =
                    Dispatcher::new(Router::open(start, files, now).map_err(|e| refused(&e))?, seed);
                dispatcher.is_on_call = true;
                Program::Router(dispatcher.into())
            }
            Role::Reader => {
                let share = feeders::share(self.id, &start.genesis.charter);
                let router = Router::open(start, files, now).map_err(|e| refused(&e))?;
                Program::Feeder(Feeder::new(router, share, None, feeders::BEAT_MS).into())
            }
            Role::Observer => return Ok(()),
        });
        self.life += 1;
        Ok(())
    }
}
