//! Starts a node from its latest checkpoint and the write-ahead log after it.

use countersign_chain::{ChainClient, Start};
use countersign_kv as kv;
use countersign_types::disk::{DiskError, Files, Space, Store, Wal};
use countersign_types::order::Shape;
use countersign_types::report::Kind;
use countersign_types::{Now, Span, codec};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Node;
use crate::host::Host;
use crate::record::{NODE_KEY, Record, SavedCopy, SavedNode};
use crate::replica::Replica;
use crate::rollback::RollbackTest;
use crate::upkeep::Upkeep;

pub struct Disks {
    pub wal: Box<dyn Wal>,
    pub store: Box<dyn Store>,
    pub files: Box<dyn Files + Send>,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Memory for recent entries. A copy that falls further behind than these reach gets a snapshot.
    pub log_bytes: usize,
    /// The size of one piece of a snapshot or a survey.
    pub piece_bytes: usize,
    /// The units of work, of about half a microsecond, that each kind of work gets in one turn.
    pub turn_work: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { log_bytes: 32 << 20, piece_bytes: 256 << 10, turn_work: 2048 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Chain(#[from] countersign_chain::OpenError),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(
        "the node's records have good checksums but cannot be read; a newer version may have written them"
    )]
    Unreadable(#[from] codec::DecodeError),
}

impl Node {
    pub fn open(start: Start, disks: Disks, options: Options, now: Now) -> Result<Self, OpenError> {
        let Disks { mut wal, mut store, files } = disks;
        let mut records = Vec::new();
        store.scan(Space::Meta, &Span::default(), false, &mut |key, value| {
            records.extend(value.map(|value| (key == NODE_KEY, value.to_vec())));
            true
        })?;
        let saved = records.iter().find(|(is_node, _)| *is_node);
        let saved: SavedNode = saved.map(|(_, bytes)| codec::decode(bytes)).transpose()?.unwrap_or_default();
        let mut logged = Vec::new();
        let intact =
            wal.replay(saved.replay_from, &mut |bytes| logged.push(codec::decode::<Record>(bytes)))?;
        let damage = store.take_damage();

        let genesis_ranges = start.genesis.splits.len() + 1;
        let random = Xoshiro256PlusPlus::seed_from_u64(start.seed);
        let mut node =
            Self::empty(Host::new(ChainClient::open(start, files)?, wal, store, random, options, now));
        node.checkpoints.replay_from = saved.replay_from;
        node.host.rollback.state = saved.disk;
        saved.trash.into_iter().for_each(|span| node.host.trash.add(span, now.steady_ms));
        for (_, bytes) in records.iter().filter(|(is_node, _)| !is_node) {
            node.restore(codec::decode(bytes)?);
        }
        if records.is_empty() && damage.is_empty() {
            node.create_first_copies(genesis_ranges);
        }
        // Before the replay, which must not apply entries on top of a hole.
        for replica in node.copies.all_mut() {
            let bounds = &replica.shape().span;
            if damage.iter().any(|(space, span)| kv::span_in(*space, bounds).overlaps(span)) {
                replica.discard_data(&mut node.host);
                replica.doubt(&mut node.host);
            }
        }

        for record in logged {
            match record? {
                Record::Disk(state) => node.host.rollback.state = state,
                Record::Vetted { range, copy } => node.with(range, |replica, host| {
                    if replica.copy == copy {
                        replica.end_vetting(host);
                    }
                }),
                Record::Copy { range, copy, term, commit, first, entries } => {
                    node.with(range, |replica, host| {
                        if replica.copy == copy {
                            replica.replay(host, term, commit, first, entries);
                        }
                    })
                }
            }
        }

        let host = &mut node.host;
        if node.copies.all().any(|replica| replica.view().last.index > 0) {
            host.chain.insist_on_replay();
        }
        let mut disk = host.rollback.state;
        host.replaying = false;
        // In the first record, since any later one hides the gap from the next start.
        let damaged = !intact || !damage.is_empty();
        // Damage to data alone spares the other copies, but the replay may have missed a split's child.
        disk.doubted |= damaged;
        disk.doubts += u32::from(!intact || damage.iter().any(|(space, _)| *space == Space::Meta));
        host.rollback = RollbackTest::begin(disk, host.wal.end(), now.steady_ms);
        host.log_disk_state();
        if damaged {
            let log = if intact { "is whole" } else { "has a gap" };
            let detail = format!("its log {log}, and {} spans of its store were unreadable", damage.len());
            host.report(Kind::DiskDamaged, host.me, None, detail);
        }
        if disk.doubts != saved.disk.doubts {
            node.doubt_disk();
        }
        node.reconcile_all();
        node.wake_all();
        node.host.fault.clone().map_or(Ok(node), |fault| Err(fault.into()))
    }

    fn empty(mut host: Host) -> Self {
        let mut pulse = crate::heartbeat::Pulse::default();
        pulse.nonce = host.nonce();
        Self {
            host,
            pulse,
            copies: Default::default(),
            reads: Default::default(),
            backlog: Default::default(),
            placement: Default::default(),
            checkpoints: Default::default(),
            upkeep: Upkeep::default(),
        }
    }

    fn restore(&mut self, saved: SavedCopy<'_>) {
        match saved {
            SavedCopy::Gone(tombstone) => _ = self.copies.gone.insert(tombstone.shape.range, tombstone),
            SavedCopy::Live(live) => self.copies.insert(Replica::restore(&mut self.host, live, &[])),
            SavedCopy::Unvetted(live, ancestors) => {
                self.copies.insert(Replica::restore(&mut self.host, live, &ancestors))
            }
        }
    }

    /// A range of the genesis begins empty, so its first copies need no snapshot. If this disk was in fact
    /// wiped, they are copies that are far behind, and recover like any other.
    fn create_first_copies(&mut self, genesis_ranges: usize) {
        for range in self.host.chain.map().ranges_on(self.host.me) {
            let first = |shape: &Shape| (range.0 as usize) < genesis_ranges && shape.version == 0;
            let Some(shape) = self.host.chain.map().shape(range).filter(first) else { continue };
            if let Some(seat) = shape.seat_of(self.host.me) {
                self.copies.insert(Replica::empty(&mut self.host, seat.copy, shape));
            }
        }
    }
}
