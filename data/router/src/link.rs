//! What the router knows of one node: whether it is up, and how much work it has been given.
//!
//! Answers are the usual sign of life, so a busy link and an idle one both cost no pings. Only a node that
//! owes answers and sends none is pinged. Once it is down, only a healthy pong brings it back.
//!
//! Timeouts stretch when answers are slow. Otherwise overload would set off retries, which add to it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use countersign_types::{Millis, ProcessId};

use crate::limits::{
    CROWD_REQUESTS, DOWN_TICKS, EAGER_TICKS, MAX_DOWN_STRETCH_TICKS, MAX_RESEND_STRETCH_MS, PING_TICKS,
    RESEND_MS, SLOW_PING_TICKS, STANDING_QUEUE_MS, WINDOW_BYTES,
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
    /// How long its slowest answer took. This fades by half in about a second.
    slowest_ms: Millis,
    /// A count that fades by half in about 100 ms.
    pub recent_replies: u64,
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

    /// Whether a crowd fills the window, or will at the next flush.
    pub fn is_saturated(&self) -> bool {
        let requests = self.queue.len() + self.window_requests;
        self.is_crowded() && self.held_bytes() + requests * self.reply_bytes > WINDOW_BYTES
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

    pub fn note_reply(&mut self, bytes: usize, took_ms: Millis) {
        self.reply_bytes = (self.reply_bytes * 15 + bytes) / 16;
        self.slowest_ms = self.slowest_ms.max(took_ms);
        self.recent_replies += 1;
    }

    /// How long an attempt may go unanswered, after `timeouts` earlier ones did.
    pub fn resend_ms(&self, timeouts: u8) -> Millis {
        RESEND_MS * (1 + Millis::from(timeouts)) + MAX_RESEND_STRETCH_MS.min(2 * self.slowest_ms)
    }

    pub fn set_down(&mut self, down: bool) {
        (self.down, self.silent_ticks) = (down, 0);
    }

    fn tick(&mut self, down_ticks: u32) -> Check {
        self.slowest_ms = self.slowest_ms * 63 / 64;
        self.recent_replies = self.recent_replies * 7 / 8;
        if !self.down && self.window_requests == 0 {
            self.silent_ticks = 0;
            return Check::Fine;
        }
        self.silent_ticks = self.silent_ticks.wrapping_add(1);
        let period = if self.silent_ticks < EAGER_TICKS { PING_TICKS } else { SLOW_PING_TICKS };
        if !self.down && self.silent_ticks >= down_ticks {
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
pub struct Links {
    all: Vec<Link>,
    /// Tracks the median of the silences that nodes have broken, so that a few slow nodes do not move it.
    usual_silent_ticks: u32,
}

impl Links {
    /// Makes room for every member of a charter, and so for every node that its map can name.
    pub fn cover(&mut self, members: usize) {
        self.all.resize_with(members.max(self.all.len()), Link::default);
    }

    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> + use<> {
        (0..=u16::MAX).map(ProcessId).take(self.all.len())
    }

    /// Notes a sign of life.
    pub fn hear(&mut self, node: ProcessId) {
        if self[node].down {
            return;
        }
        // A tick may fall within the briefest silence, so the first does not count.
        if let Some(ticks) = std::mem::take(&mut self[node].silent_ticks).checked_sub(1) {
            let usual = self.usual_silent_ticks;
            self.usual_silent_ticks = ticks.clamp(usual.saturating_sub(1), usual + 1);
        }
    }

    pub fn tick(&mut self, node: ProcessId) -> Check {
        let down_ticks = DOWN_TICKS + MAX_DOWN_STRETCH_TICKS.min(4 * self.usual_silent_ticks);
        self[node].tick(down_ticks)
    }
}

impl Index<ProcessId> for Links {
    type Output = Link;

    fn index(&self, node: ProcessId) -> &Link {
        &self.all[usize::from(node.0)]
    }
}

impl IndexMut<ProcessId> for Links {
    fn index_mut(&mut self, node: ProcessId) -> &mut Link {
        &mut self.all[usize::from(node.0)]
    }
}
