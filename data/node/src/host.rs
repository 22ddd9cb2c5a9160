//! What all the copies on a node share.

use std::collections::{BTreeSet, VecDeque};

use countersign_chain::ChainClient;
use countersign_types::disk::{DiskError, Lsn, Store, Wal};
use countersign_types::report::{Kind, Report};
use countersign_types::wire::health::{Isolation, NodeStats};
use countersign_types::wire::replica::{Index, Note, Term};
use countersign_types::{Limits, Millis, Now, ProcessId, RangeId, codec};
use rand::{Rng, RngExt};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Options;
use crate::background::Background;
use crate::intake::Intake;
use crate::peers::Peers;
use crate::post::Post;
use crate::record::{Record, RecordHead};
use crate::replica::Replica;
use crate::rollback::RollbackTest;
use crate::rush::Rush;
use crate::slowness::Slowness;
use crate::trash::Trash;
use crate::walk;
use crate::work::Budgets;

/// A sync or a read that takes longer makes the node unhealthy, so that others take over its ranges.
const DISK_STALL_MS: Millis = 700;

/// Something that may happen only once the log is durable up to a position.
pub enum Gated {
    Send(ProcessId, Note),
    /// The leader's own copy of its entries.
    Logged {
        range: RangeId,
        term: Term,
        index: Index,
    },
}

/// Ranges that need something from the node. Each copy has a flag that keeps it from being listed twice.
#[derive(Default)]
pub struct Lists {
    /// To be polled at the next tick.
    pub awake: Vec<RangeId>,
    /// To be polled at these times, which ascend.
    pub dozing: VecDeque<(Millis, RangeId)>,
    /// Leaders with entries to log and send at the end of this turn.
    pub unsent: Vec<RangeId>,
    /// To be saved at the next checkpoint.
    pub unsaved: Vec<RangeId>,
    /// Leaders that served something in this second.
    pub busy: Vec<RangeId>,
    /// Copies that may have a statement for the log.
    pub telling: Vec<RangeId>,
    /// Leaders that are finding expired `ONCE` ids.
    pub expiring: VecDeque<RangeId>,
    /// Copies with committed entries that an earlier turn had no room to apply.
    pub unapplied: VecDeque<RangeId>,
    /// Copies whose data came in a snapshot, and has yet to be compared.
    pub unvetted: BTreeSet<RangeId>,
    /// Children of splits, which the node has yet to take in.
    pub born: Vec<Replica>,
    /// Log positions in the order of their appending, which is the order in which they are dropped.
    pub retained: VecDeque<(RangeId, Index)>,
}

/// The progress of the store's checkpoints, counted since the node started.
#[derive(Default)]
pub struct Saves {
    pub started: u64,
    pub durable: u64,
    /// A copy is waiting for the next one.
    pub urgent: bool,
}

pub struct Host {
    pub me: ProcessId,
    pub now: Now,
    pub chain: ChainClient,
    pub peers: Peers,
    pub post: Post,
    pub lists: Lists,
    pub budgets: Budgets,
    pub background: Background,
    pub expiry_pace: walk::Pace,
    pub intake: Intake,
    pub rush: Rush,
    pub trash: Trash,
    pub rollback: RollbackTest,
    pub stats: NodeStats,
    pub slowness: Slowness,
    /// This node's own.
    pub isolation: Isolation,
    pub random: Xoshiro256PlusPlus,
    pub options: Options,
    /// The write-ahead log is being replayed, so nothing is added to it.
    pub replaying: bool,
    pub stopping: bool,

    pub store: Box<dyn Store>,
    pub saves: Saves,
    pub wal: Box<dyn Wal>,
    pub synced: Lsn,
    pub gated: VecDeque<(Lsn, Gated)>,
    /// Since when the log has had unsynced records and made no progress.
    pub waiting_since: Option<Millis>,
    /// Room to encode in, which holds nothing between uses.
    pub scratch: Vec<u8>,
    /// The first disk error. Nothing that the node produces after it is sent.
    pub fault: Option<DiskError>,

    /// Bytes of all copies' logs in memory.
    pub log_bytes: usize,
    /// Bytes that leaders here hold for writes that are queued or uncommitted.
    pub held_bytes: usize,
}

impl Host {
    pub fn new(
        chain: ChainClient,
        wal: Box<dyn Wal>,
        store: Box<dyn Store>,
        random: Xoshiro256PlusPlus,
        options: Options,
        now: Now,
    ) -> Self {
        Self {
            me: chain.identity().id,
            now,
            peers: Peers::new(chain.identity().id),
            chain,
            post: Post::default(),
            lists: Lists::default(),
            budgets: Budgets::new(options.turn_work),
            background: Background::default(),
            expiry_pace: walk::Pace::default(),
            intake: Intake::default(),
            rush: Rush::default(),
            trash: Trash::default(),
            rollback: RollbackTest::default(),
            stats: NodeStats::default(),
            slowness: Slowness::default(),
            isolation: Isolation::default(),
            random,
            options,
            replaying: true,
            stopping: false,
            store,
            saves: Saves::default(),
            synced: 0,
            wal,
            gated: VecDeque::new(),
            waiting_since: None,
            scratch: Vec::new(),
            fault: None,
            log_bytes: 0,
            held_bytes: 0,
        }
    }

    pub fn time(&self) -> Millis {
        self.now.steady_ms
    }

    pub fn limits(&self) -> &Limits {
        &self.chain.charter().limits
    }

    pub fn nonce(&mut self) -> u64 {
        self.random.next_u64()
    }

    /// A time between `delay` and twice that from now.
    pub fn after_about(&mut self, delay: Millis) -> Millis {
        self.time() + delay + self.random.random_range(0..=delay)
    }

    /// When to ask again what peers have not answered. It is later while the network seems congested.
    pub fn retry_at(&mut self, delay: Millis) -> Millis {
        self.after_about(self.peers.retry_delay(delay))
    }

    /// Returns the position that must be synced for the record to be durable.
    pub fn append(&mut self, record: &Record) -> Lsn {
        self.wal.append(&codec::encode(record))
    }

    /// The same, for a record whose entries are already encoded.
    pub fn append_entries(&mut self, head: &RecordHead, entries: &[u8]) -> Lsn {
        self.scratch.clear();
        codec::encode_into(head, &mut self.scratch);
        self.scratch.extend_from_slice(entries);
        self.wal.append(&self.scratch)
    }

    /// Returns the checkpoint that will hold the present state, and hastens it.
    pub fn save_soon(&mut self) -> u64 {
        self.saves.urgent = true;
        self.saves.started + 1
    }

    /// Keeps a disk error, which stops the node at the end of this turn.
    pub fn checked<T>(&mut self, result: Result<T, DiskError>) -> Option<T> {
        result.map_err(|error| _ = self.fault.get_or_insert(error)).ok()
    }

    pub fn is_healthy(&self) -> bool {
        let is_recent = |since: Option<Millis>| since.is_none_or(|since| self.time() - since < DISK_STALL_MS);
        !self.stopping && is_recent(self.waiting_since) && is_recent(self.background.stuck_since)
    }

    /// Whether `node` is fit to work with, for all that this node knows.
    pub fn hears(&self, node: ProcessId) -> bool {
        if node == self.me { self.is_healthy() } else { self.peers.hears(node) }
    }

    /// A node that was caught forging counts as silent for the charter's time, so that its ranges replace it
    /// as leader.
    pub fn shun(&mut self, node: ProcessId) {
        let span = self.limits().dead_after_ms;
        self.peers.shun(node, self.time(), span);
    }

    pub fn is_full(&self, node: ProcessId) -> bool {
        if node == self.me { self.stats.disk_full } else { self.peers.is_full(node) }
    }

    pub fn isolation_of(&self, node: ProcessId) -> Option<&Isolation> {
        if node == self.me { Some(&self.isolation) } else { self.peers.isolation(node) }
    }

    pub fn report(&mut self, kind: Kind, culprit: ProcessId, range: Option<RangeId>, detail: String) {
        self.chain.report(self.now, Report::observed(kind, culprit, range, detail));
    }
}
