//! The little that all of a gateway's threads must see.

use std::sync::atomic::AtomicUsize;
use std::sync::{Mutex, MutexGuard, PoisonError};

use countersign_dispatcher::{Dispatcher, TransactionCounters};
use countersign_router::Counters;
use countersign_types::{Millis, ProcessId};

use crate::spread::Effort;
use crate::stats::Latencies;

/// What one shard has done and holds.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub connected: usize,
    /// Those among them that are not logged in.
    pub anonymous: usize,
    /// The clients that have reached it, ever.
    pub received: usize,
    /// Turned away, or closed to make room.
    pub rejected: u64,
    pub login_timeouts: u64,
    pub access_records_skipped: u64,
    pub buffered_bytes: usize,
    pub queued: usize,
    pub queue_wait_ms: Millis,
    pub refused: u64,
    pub evicted: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub socket_reads: u64,
    pub socket_writes: u64,
    /// Whether its thread has steps of transactions left, which may come after their replies.
    pub has_transactions: bool,
    pub effort: Effort,
}

/// What one thread's router has done and holds.
#[derive(Clone, Default)]
pub struct Routing {
    pub counters: Counters,
    pub transactions: TransactionCounters,
    pub transactions_waiting: usize,
    pub background: (TransactionCounters, usize, u64),
    pub unsettled: usize,
    pub nodes_down: Vec<ProcessId>,
}

pub struct Gauges {
    /// As of the end of each thread's last turn.
    counts: Vec<Mutex<Counts>>,
    /// What all connections hold, as closely as their threads must know it.
    pub buffered_bytes: AtomicUsize,
    /// The threads among which the bounds on requests are divided. Any counts while it has clients.
    pub threads_in_use: AtomicUsize,
    /// As of each thread's last sweep.
    pub routing: Mutex<(Vec<Routing>, Latencies)>,
}

pub fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Gauges {
    pub fn new(shards: usize) -> Self {
        let routing = Mutex::new((vec![Routing::default(); shards], Latencies::default()));
        Self {
            counts: (0..shards).map(|_| Mutex::default()).collect(),
            buffered_bytes: AtomicUsize::new(0),
            threads_in_use: AtomicUsize::new(shards),
            routing,
        }
    }

    pub fn shards(&self) -> usize {
        self.counts.len()
    }

    pub fn post(&self, shard: usize, counts: Counts) {
        *lock(&self.counts[shard]) = counts;
    }

    pub fn post_routing(&self, shard: usize, dispatcher: &Dispatcher, recent: &mut Latencies) {
        let (router, transactions) = (&dispatcher.router, dispatcher.transactions().counters().clone());
        let (counters, unsettled) = (router.counters().clone(), router.unsettled());
        let (background, waiting, yielded) = dispatcher.background();
        let (routing, latencies) = &mut *lock(&self.routing);
        routing[shard] = Routing {
            counters,
            transactions,
            transactions_waiting: dispatcher.transactions().waiting(),
            background: (background.clone(), waiting, yielded),
            unsettled,
            nodes_down: router.nodes_down().collect(),
        };
        latencies.take_from(recent);
    }

    pub fn of(&self, shard: usize) -> Counts {
        *lock(&self.counts[shard])
    }

    pub fn total(&self) -> Counts {
        (0..self.shards()).map(|shard| self.of(shard)).fold(Counts::default(), |a, b| Counts {
            connected: a.connected + b.connected,
            anonymous: a.anonymous + b.anonymous,
            received: a.received + b.received,
            rejected: a.rejected + b.rejected,
            login_timeouts: a.login_timeouts + b.login_timeouts,
            access_records_skipped: a.access_records_skipped + b.access_records_skipped,
            buffered_bytes: a.buffered_bytes + b.buffered_bytes,
            queued: a.queued + b.queued,
            queue_wait_ms: a.queue_wait_ms.max(b.queue_wait_ms),
            refused: a.refused + b.refused,
            evicted: a.evicted + b.evicted,
            input_bytes: a.input_bytes + b.input_bytes,
            output_bytes: a.output_bytes + b.output_bytes,
            socket_reads: a.socket_reads + b.socket_reads,
            socket_writes: a.socket_writes + b.socket_writes,
            has_transactions: a.has_transactions || b.has_transactions,
            effort: Effort::default(),
        })
    }
}
