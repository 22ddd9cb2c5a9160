//! The real program of any role, on a disk in memory. Every test cluster with real nodes is made of these.
//!
//! Such clusters differ in how they carry messages: the simulator at random, the scenarios in order, and the count of
//! costs in batches. `journal/decisions/what-was-merged.md` says why each keeps its own network.

use std::error::Error;

pub use countersign_approver::Office;
use countersign_chain::{ChainClient, Start};
use countersign_coordinator::Coordinator;
use countersign_dispatcher::Dispatcher;
use countersign_feeder::Feeder;
use countersign_memory::MemoryDisk;
use countersign_node::{Disks, Node, Options};
use countersign_router::Router;
use countersign_types::feed::Share;
use countersign_types::{Charter, Machine, Millis, Now, Peer, ProcessId, Role};

/// Of the change feed.
const BEAT_MS: Millis = 250;

pub enum Program {
    Node(Box<Node>),
    Approver(Box<Office>),
    Coordinator(Box<Coordinator>),
    Router(Box<Dispatcher>),
    Feeder(Box<Feeder>),
}

impl Program {
    /// An observer has none. Only a node uses the `options` or the store.
    pub fn open(
        start: Start,
        disks: Disks,
        options: Options,
        now: Now,
    ) -> Result<Option<Self>, Box<dyn Error>> {
        let (id, seed) = (start.identity.id, start.seed);
        let member = start.charter.member(id).ok_or("the charter does not list it")?;
        Ok(Some(match member.role {
            Role::Node => Self::Node(Node::open(start, disks, options, now)?.into()),
            Role::Approver => Self::Approver(Office::open(start, disks.files, disks.wal, now)?.into()),
            Role::Coordinator => Self::Coordinator(Coordinator::open(start, disks.files)?.into()),
            Role::Router => {
                Self::Router(Dispatcher::new(Router::open(start, disks.files, now)?, seed).into())
            }
            Role::Reader => {
                let share = share(id, &start.genesis.charter);
                Self::Feeder(Feeder::new(Router::open(start, disks.files, now)?, share, None, BEAT_MS).into())
            }
            Role::Observer => return Ok(None),
        }))
    }

    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Node(node) => &mut **node,
            Self::Approver(office) => &mut **office,
            Self::Coordinator(coordinator) => &mut **coordinator,
            Self::Feeder(feeder) => &mut **feeder,
            Self::Router(router) => &mut **router,
        }
    }

    pub fn chain(&self) -> &ChainClient {
        match self {
            Self::Node(node) => node.chain(),
            Self::Approver(office) => office.approver.chain(),
            Self::Coordinator(coordinator) => coordinator.chain(),
            Self::Feeder(feeder) => feeder.router.chain(),
            Self::Router(dispatcher) => dispatcher.router.chain(),
        }
    }
}

pub fn disks(disk: &MemoryDisk) -> Disks {
    Disks {
        wal: Box::new(disk.wal()),
        store: Box::new(disk.store()),
        files: Box::new(disk.files()),
        page: Some(Box::new(disk.page())),
    }
}

/// A process that only dials is a new guest in each `life`, which counts from 1. So replies to the old one go nowhere.
pub fn peer(id: ProcessId, role: Role, life: u32) -> Peer {
    let listens = matches!(role, Role::Node | Role::Approver);
    Peer { id, guest: if listens { 0 } else { life } }
}

/// A feeder's part of the feed.
pub fn share(id: ProcessId, charter: &Charter) -> Share {
    Share { index: charter.feeders.range(..id).count() as u32, count: charter.feeders.len() as u32 }
}
