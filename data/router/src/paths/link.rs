//! What the router knows of one node: whether it is up, and how much work it has been given.
//!
//! Answers are the usual sign of life, so a busy link and an idle one both cost no pings. Only a node that
//! owes answers and sends none is pinged. Once it is down, only a healthy pong brings it back.
//!
//! Timeouts stretch when answers are slow. Otherwise overload would set off retries, which add to it.

use std::ops::{Index, IndexMut};

use countersign_types::{Millis, ProcessId};

use crate::limits::*;
use crate::paths::queue::{Queue, Size};
use crate::reads::asking::Opinions;
use crate::table::{Pending, Room, Stage, charge};

#[derive(Default)]
pub struct Link {
    pub down: bool,
    /// An opinion from it was late, and it has not been heard since.
    pub is_doubted: bool,
    /// It has been pinged for the sake of [readiness](crate::Router::scout).
    pub is_scouted: bool,
    /// By its own account it is slow, or has lately been.
    pub on_probation: bool,
    pub opinions: Option<Opinions>,
    /// It may have lacked the router's charter, and so its key, for requests with lower numbers.
    pub may_lag_below: u64,
    /// Ticks without a sign of life while one was expected.
    silent_ticks: u32,
    /// These count down from its last sign of life, and from the last failure of one of its ranges.
    fresh_ticks: u32,
    pub wary_ticks: u32,
    /// While it is down: the last node that named it as a leader, and when.
    pub follower: Option<(ProcessId, Millis)>,
    /// When it was first sent a request since it last responded to any.
    pub asked_ms: Option<Millis>,
    queues: [Queue; 2],
    pub share: Share,
    /// A moving average over small requests.
    pub usual_reply_bytes: usize,
    /// Counts down from the last answer to a small command on keys. Backups and restores have none of those.
    shared_ticks: u32,
    rests_until_ms: Millis,
    /// How much of [`SPARE_REPLY_BYTES`] requests in the windows have.
    lent_bytes: usize,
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
        self.queues.iter().map(|queue| queue.held_bytes).sum()
    }

    pub fn has_waiting(&self) -> bool {
        self.queues.iter().any(|queue| !queue.waiting.is_empty())
    }

    /// Whether the first of a queue may be sent.
    pub fn has_room(&self, pending: &Pending, now_ms: Millis) -> bool {
        let (size, queue) = (pending.size, &self[pending.size]);
        // It takes the place that its write has had.
        if pending.is_cancelling() {
            return true;
        }
        if size == Size::Small || self.shared_ticks == 0 || queue.has_stood(YIELD_MS, now_ms) {
            return queue.window_bytes < self.share.of(WINDOW_BYTES);
        }
        queue.window_bytes < self.share.of(SHARED_WINDOW_BYTES)
            && (now_ms >= self.rests_until_ms || !pending.is_heavy_write())
    }

    /// What each request of a batch may borrow of the spare room. Together they leave half for later ones.
    pub fn spare_bytes_each(&self) -> usize {
        (SPARE_REPLY_BYTES - self.lent_bytes) / (2 * self.queues.iter().map(Queue::requests).sum::<usize>())
    }

    /// Moves a waiting request into its window.
    pub fn send(&mut self, pending: &mut Pending, lent: usize) {
        let reply_bytes = pending.trouble().expected_reply_bytes.max(2 * self.usual_reply_bytes);
        let bytes = pending.trouble().cancellation.as_ref().map_or(pending.bytes, |it| charge(&it.command));
        pending.room = Room { charged: bytes + reply_bytes, lent };
        self.lent_bytes += lent;
        self[pending.size].enter_window(pending.room.charged);
    }

    #[inline]
    pub fn note_reply(&mut self, pending: &Pending, bytes: usize, now_ms: Millis) {
        let took_ms = now_ms - pending.sent_ms;
        if pending.is_heavy_write() {
            let rest_ms = MAX_WRITE_REST_MS.min(WRITE_REST_FACTOR * took_ms.saturating_sub(BRISK_WRITE_MS));
            self.rests_until_ms = self.rests_until_ms.max(now_ms + rest_ms);
        }
        if bytes <= LARGE_BYTES {
            if pending.size == Size::Small && pending.command.names_keys() {
                self.shared_ticks = SHARED_TICKS;
            }
            self.usual_reply_bytes = (self.usual_reply_bytes * 15 + bytes) / 16;
        }
        self.slowest_ms = self.slowest_ms.max(took_ms);
        self.recent_replies += 1;
    }

    /// How long to wait for what it answers within `least_ms` while it is quick.
    pub fn timeout_ms(&self, least_ms: Millis) -> Millis {
        least_ms + MAX_STRETCH_MS.min(3 * self.slowest_ms)
    }

    pub fn set_down(&mut self, down: bool) {
        (self.down, self.is_doubted, self.silent_ticks, self.follower) = (down, false, 0, None);
    }

    /// Whether it has lately shown life, to this router or by confirming a write.
    pub fn is_fresh(&self) -> bool {
        self.fresh_ticks > 0 && !self.down
    }

    pub fn refresh(&mut self) {
        self.fresh_ticks = FRESH_TICKS;
    }

    /// 0 while it is up.
    pub fn down_ticks(&self) -> u32 {
        if self.down { self.silent_ticks } else { 0 }
    }

    fn tick(&mut self, tick: u32, down_ticks: u32) -> Check {
        for ticks in [&mut self.shared_ticks, &mut self.fresh_ticks, &mut self.wary_ticks] {
            *ticks = ticks.saturating_sub(1);
        }
        self.slowest_ms = self.slowest_ms * 63 / 64;
        self.recent_replies = self.recent_replies * 7 / 8;
        if !self.down && !self.is_doubted && !self.queues.iter().any(Queue::awaits_answers) {
            self.silent_ticks = 0;
            return if self.on_probation && tick.is_multiple_of(SLOW_PING_TICKS) {
                Check::Ping
            } else {
                Check::Fine
            };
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

impl Index<Size> for Link {
    type Output = Queue;

    fn index(&self, size: Size) -> &Queue {
        &self.queues[size as usize]
    }
}

impl IndexMut<Size> for Link {
    fn index_mut(&mut self, size: Size) -> &mut Queue {
        &mut self.queues[size as usize]
    }
}

/// Links by node. A node that was never used is presumed up.
#[derive(Default)]
pub struct Links {
    all: Vec<Link>,
    /// Tracks the median of the silences that nodes have broken, so that a few slow nodes do not move it.
    usual_silent_ticks: u32,
    /// When it sent the newest ping or request for a lease that any node has answered.
    answered_ms: Millis,
}

impl Links {
    /// Makes room for every member of a charter, and so for every node that its map can name.
    pub fn cover(&mut self, members: usize, share: Share) {
        self.all.resize_with(members.max(self.all.len()), || Link { share, ..Link::default() });
    }

    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> + use<> {
        (0..=u16::MAX).map(ProcessId).take(self.all.len())
    }

    /// Whether another node has answered a far newer question than this one. A node behind a full network is never silent,
    /// since old answers keep coming. Going by other nodes, a router that is itself slow or paused blames no one.
    pub fn is_far_behind(&mut self, sent_ms: Millis, excuse_ms: Millis, now_ms: Millis) -> bool {
        self.answered_ms = self.answered_ms.max(sent_ms.min(now_ms));
        self.answered_ms.saturating_sub(sent_ms) >= FAR_BEHIND_MS + excuse_ms
    }

    /// Notes a sign of life.
    pub fn hear(&mut self, node: ProcessId) {
        if self[node].down {
            return;
        }
        self[node].is_doubted = false;
        self[node].refresh();
        // A tick may fall within the briefest silence, so the first does not count.
        if let Some(ticks) = std::mem::take(&mut self[node].silent_ticks).checked_sub(1) {
            let usual = self.usual_silent_ticks;
            self.usual_silent_ticks = ticks.clamp(usual.saturating_sub(1), usual + 1);
        }
    }

    pub fn tick(&mut self, node: ProcessId, tick: u32, excuse_ms: Millis) -> Check {
        let stretch = if self[node].on_probation { u32::MAX } else { 4 * self.usual_silent_ticks };
        let down_ticks = DOWN_TICKS + MAX_DOWN_STRETCH_TICKS.min(stretch).max(ticks(excuse_ms));
        self[node].tick(tick, down_ticks)
    }

    /// Frees what a request holds at its node.
    #[inline]
    pub fn release(&mut self, pending: &mut Pending) {
        let stage = std::mem::replace(&mut pending.stage, Stage::Parked);
        let (Stage::Queued(node) | Stage::Sent(node) | Stage::Resting(node)) = stage else { return };
        let link = &mut self[node];
        link[pending.size].held_bytes -= pending.bytes;
        if stage != Stage::Queued(node) {
            link.lent_bytes -= pending.room.lent;
            link[pending.size].leave_window(pending.room.charged);
        }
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
