//! How fast copies may come in: at the charter's rate, or more slowly while clients keep the node busy.
//!
//! Near its peak a node has little to spare, and a copy at full rate would leave clients queueing for as
//! long as it lasted. A rate of requests cannot show that, as machines differ, and nor can busy time, which
//! copying itself fills. What shows it is the length of the queue: how many requests gather for one turn.

use countersign_types::{Limits, Millis};

use crate::replica::Replica;

/// The most that unused allowance adds up to.
const BURST_MS: Millis = 50;
/// Copies give up a part of their rate for each step by which the queue is longer than a short one.
const SHORT_QUEUE_REQUESTS: u64 = 24;
const QUEUE_STEP_REQUESTS: u64 = 2;
/// A busy node sends smaller pieces, which hold up its clients for less long, down to this size.
const SMALL_PIECE_BYTES: usize = 256 << 10;
const WINDOW_MS: Millis = 100;
/// Rates are counted in this many parts of the charter's. A copy always gets one.
const PARTS: u64 = 16;

#[derive(Default)]
pub struct Pace {
    allowance_bytes: i64,
    refilled_at: Millis,
    /// When the last turn ended, and the requests served by then.
    turn_ended: Millis,
    served: u64,
    window_began: Millis,
    /// Each of the window's turns' requests, times the time that they had to gather.
    request_ms: u64,
    /// What copies give up, as of the last whole window.
    yielded_parts: u64,
    /// How long copies have been giving way, unless there are none to make.
    yielded_ms: Option<Millis>,
}

impl Pace {
    /// `served` counts all the requests that the node has ever served.
    pub fn note_turn(&mut self, now: Millis, served: u64) {
        let requests = served - std::mem::replace(&mut self.served, served);
        self.request_ms += requests * (now - std::mem::replace(&mut self.turn_ended, now));
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW_MS {
            let queue = std::mem::take(&mut self.request_ms) / elapsed;
            // Copies would lengthen the queue at once, so on a node that has one already they start slowly.
            let starts_slowly = self.yielded_ms.is_none() && queue >= SHORT_QUEUE_REQUESTS / 2;
            let parts = if starts_slowly {
                PARTS
            } else {
                queue.saturating_sub(SHORT_QUEUE_REQUESTS) / QUEUE_STEP_REQUESTS
            };
            // One calm window is no reason for a rush.
            self.yielded_parts = parts.min(PARTS - 1).max(self.yielded_parts.saturating_sub(1));
            self.window_began = now;
        }
    }

    /// The size of the pieces to send to others.
    pub fn piece_bytes(&self, most_bytes: usize) -> usize {
        let share = most_bytes * (PARTS - self.yielded_parts) as usize / PARTS as usize;
        share.max(SMALL_PIECE_BYTES).min(most_bytes)
    }

    /// There is nothing to copy.
    pub fn rest(&mut self) {
        self.yielded_ms = None;
    }

    /// The bytes that may be asked for now.
    pub fn allowance_bytes(&mut self, now: Millis, limits: &Limits) -> usize {
        let elapsed = (now - std::mem::replace(&mut self.refilled_at, now)).min(BURST_MS);
        let yielded_ms = self.yielded_ms.get_or_insert(0);
        // A leader gives up on a learner that falls behind half the charter's rate by more than its patience.
        let may_yield =
            if *yielded_ms < Replica::learner_patience_ms(limits) / 2 { PARTS } else { PARTS / 2 };
        *yielded_ms += if self.yielded_parts > PARTS / 2 { elapsed } else { 0 };
        let parts = PARTS - self.yielded_parts.min(may_yield);
        let rate = (limits.repair_bytes_per_s / 1000 * parts / PARTS).clamp(1, 1 << 40);
        self.allowance_bytes = (self.allowance_bytes + (elapsed * rate) as i64).min((BURST_MS * rate) as i64);
        self.allowance_bytes.max(0) as usize
    }

    pub fn spend(&mut self, bytes: usize) {
        self.allowance_bytes -= bytes as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sixteenths of the charter's rate that copies get in each second, among turns of 5 ms.
    fn sixteenths(seconds: u64, requests_in_turn: impl Fn(u64) -> u64) -> Vec<u64> {
        let limits = Limits { repair_bytes_per_s: 16_000_000, dead_after_ms: 6000, ..Limits::default() };
        let (mut pace, mut served) = (Pace::default(), 0);
        let mut turn = |now: Millis| {
            served += requests_in_turn(now / 1000);
            pace.note_turn(now + 5, served);
            let bytes = pace.allowance_bytes(now + 5, &limits);
            pace.spend(bytes);
            bytes as u64
        };
        let second = |second: u64| (0..200).map(|at| turn(second * 1000 + at * 5)).sum::<u64>() / 1_000_000;
        (0..seconds).map(second).collect()
    }

    #[test]
    fn a_short_queue_leaves_copies_their_full_rate() {
        assert_eq!(sixteenths(3, |_| 20), [16, 16, 16]);
    }

    #[test]
    fn copies_start_slowly_on_a_node_that_is_fairly_busy() {
        let first_allowance = |requests_in_turn: u64| {
            let mut pace = Pace::default();
            (1..=1000).for_each(|turn| pace.note_turn(turn, turn * requests_in_turn));
            pace.allowance_bytes(1000, &Limits { repair_bytes_per_s: 16_000, ..Limits::default() })
        };
        assert_eq!((first_allowance(5), first_allowance(20)), (800, 50));
    }

    #[test]
    fn copies_give_way_to_a_long_queue_until_it_has_gone() {
        assert_eq!(sixteenths(5, |second| if second < 2 { 300 } else { 0 }), [2, 1, 5, 14, 16]);
    }

    #[test]
    fn copies_never_give_way_for_so_long_that_they_look_stalled() {
        assert_eq!(sixteenths(7, |_| 300), [2, 1, 1, 1, 1, 7, 8]);
    }
}
