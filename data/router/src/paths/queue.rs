//! Requests of one size class for one node: those that wait, and the window of those that were sent.
//!
//! A request is charged for itself and for the largest reply that it will accept, so the window bounds the
//! traffic both ways. Each node has a queue for small requests and another for large ones, and a small request
//! never waits behind more than one window of large ones.

use std::collections::VecDeque;

use countersign_types::Millis;

use crate::limits::LARGE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    Small,
    Large,
}

impl Size {
    /// For a request and its reply together.
    pub fn of(bytes: usize) -> Self {
        if bytes > LARGE_BYTES { Self::Large } else { Self::Small }
    }
}

#[derive(Default)]
pub struct Queue {
    /// Numbers, and when they were queued. Those that have since left the stage are skipped.
    pub waiting: VecDeque<(u64, Millis)>,
    /// The charge for the requests themselves, waiting or sent.
    pub held_bytes: usize,
    pub window_bytes: usize,
    window_requests: usize,
}

impl Queue {
    pub fn requests(&self) -> usize {
        self.waiting.len() + self.window_requests
    }

    pub fn awaits_answers(&self) -> bool {
        self.window_requests > 0
    }

    pub fn has_stood(&self, for_ms: Millis, now_ms: Millis) -> bool {
        self.waiting.front().is_some_and(|&(_, since_ms)| since_ms + for_ms <= now_ms)
    }

    pub fn enter_window(&mut self, bytes: usize) {
        self.window_bytes += bytes;
        self.window_requests += 1;
    }

    pub fn leave_window(&mut self, bytes: usize) {
        self.window_bytes -= bytes;
        self.window_requests -= 1;
    }
}
