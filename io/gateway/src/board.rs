//! The little that all of a gateway's threads must see.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use countersign_types::Millis;

/// What one desk has done and holds.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub connected: usize,
    /// The clients that it was dealt, and whose slots are free again.
    pub freed: usize,
    pub buffered_bytes: usize,
    pub in_line: usize,
    pub line_wait_ms: Millis,
    pub refused: u64,
    pub evicted: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub socket_reads: u64,
    pub socket_writes: u64,
}

pub struct Board {
    /// As of the end of each desk's last turn.
    counts: Vec<Mutex<Counts>>,
    is_saturated: AtomicBool,
}

impl Board {
    pub fn new(desks: usize) -> Self {
        Self { counts: (0..desks).map(|_| Mutex::default()).collect(), is_saturated: false.into() }
    }

    pub fn desks(&self) -> usize {
        self.counts.len()
    }

    /// Whether the nodes have all the work that they can take.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated.load(Ordering::Relaxed)
    }

    /// Returns what it was before.
    pub fn set_saturated(&self, is_saturated: bool) -> bool {
        self.is_saturated.swap(is_saturated, Ordering::Relaxed)
    }

    pub fn post(&self, desk: usize, counts: Counts) {
        *self.counts[desk].lock().unwrap_or_else(PoisonError::into_inner) = counts;
    }

    pub fn of(&self, desk: usize) -> Counts {
        *self.counts[desk].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn total(&self) -> Counts {
        (0..self.desks()).map(|desk| self.of(desk)).fold(Counts::default(), |a, b| Counts {
            connected: a.connected + b.connected,
            freed: a.freed + b.freed,
            buffered_bytes: a.buffered_bytes + b.buffered_bytes,
            in_line: a.in_line + b.in_line,
            line_wait_ms: a.line_wait_ms.max(b.line_wait_ms),
            refused: a.refused + b.refused,
            evicted: a.evicted + b.evicted,
            input_bytes: a.input_bytes + b.input_bytes,
            output_bytes: a.output_bytes + b.output_bytes,
            socket_reads: a.socket_reads + b.socket_reads,
            socket_writes: a.socket_writes + b.socket_writes,
        })
    }
}
