//! What the router knows of one node: whether it is up, and how much work it has been given.
//!
//! Answers are the usual sign of life, so a busy link and an idle one both cost no pings. Only a node that
//! owes answers and sends none is pinged. Once it is down, only a healthy pong brings it back.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use countersign_types::{Millis, ProcessId};

use crate::limits::{
    CROWD_REQUESTS, DOWN_TICKS, EAGER_TICKS, PING_TICKS, SLOW_PING_TICKS, STANDING_QUEUE_MS, WINDOW_BYTES,
};

#[derive(Default)]
pub struct Link {
    pub down: bool,
    /// Ticks without a sign of life while one was expected.
    silent_ticks: u32,
    /// Numbers, and when they were queued. Those that have since left the stage are skipped.
    pub queue: VecDeque<(u64, Millis)>,
    pub queued_bytes: usize,
    window_bytes: usize,
    window_requests: usize,
    /// A moving average. Reads are small to ask for but may be large to receive.
    reply_bytes: usize,
}

pub enum Check {
    Fine,
    Ping,
    Lost,
}

impl Link {
    pub fn held_bytes(&self) -> usize {
        self.queued_bytes + self.window_bytes
    }

    pub fn has_room(&self) -> bool {
        self.window_bytes + self.window_requests * self.reply_bytes < WINDOW_BYTES
    }

    pub fn is_crowded(&self) -> bool {
        self.queue.len() + self.window_requests > CROWD_REQUESTS
    }

    /// A queue that soon drains absorbs a burst. One that stands only adds delay.
    pub fn is_backed_up(&self, now_ms: Millis) -> bool {
        let stands = |&(_, since_ms): &(u64, Millis)| since_ms + STANDING_QUEUE_MS <= now_ms;
        self.queue.front().is_some_and(stands) && self.is_crowded()
    }

    pub fn enter_window(&mut self, bytes: usize) {
        self.window_bytes += bytes;
        self.window_requests += 1;
    }

    pub fn leave_window(&mut self, bytes: usize) {
        self.window_bytes -= bytes;
        self.window_requests -= 1;
    }

    pub fn note_reply(&mut self, bytes: usize) {
        self.reply_bytes = (self.reply_bytes * 15 + bytes) / 16;
    }

    pub fn hear(&mut self) {
        if !self.down {
            self.silent_ticks = 0;
        }
    }

    pub fn set_down(&mut self, down: bool) {
        (self.down, self.silent_ticks) = (down, 0);
    }

    pub fn tick(&mut self) -> Check {
        if !self.down && self.window_requests == 0 {
            self.silent_ticks = 0;
            return Check::Fine;
        }
        self.silent_ticks = self.silent_ticks.wrapping_add(1);
        let period = if self.silent_ticks < EAGER_TICKS { PING_TICKS } else { SLOW_PING_TICKS };
        if !self.down && self.silent_ticks >= DOWN_TICKS {
            Check::Lost
        } else if self.silent_ticks.is_multiple_of(period) {
            Check::Ping
        } else {
            Check::Fine
        }
    }
}

/// Links by node. A node that was never used is presumed up.
#[derive(Default)]
pub struct Links(Vec<Link>);

impl Links {
    /// Makes room for every member of a charter, and so for every node that its map can name.
    pub fn cover(&mut self, members: usize) {
        self.0.resize_with(members.max(self.0.len()), Link::default);
    }

    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> + use<> {
        (0..=u16::MAX).map(ProcessId).take(self.0.len())
    }
}

impl Index<ProcessId> for Links {
    type Output = Link;

    fn index(&self, node: ProcessId) -> &Link {
        &self.0[usize::from(node.0)]
    }
}

impl IndexMut<ProcessId> for Links {
    fn index_mut(&mut self, node: ProcessId) -> &mut Link {
        &mut self.0[usize::from(node.0)]
    }
}
