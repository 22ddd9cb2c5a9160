//! How fast copies may come in: at the charter's rate, or more slowly while clients keep the node busy.
//!
//! Near its peak a node has little to spare, and a copy at full rate would leave clients queueing for as
//! long as it lasted. Counting requests cannot show that, as machines differ, and nor can counting busy time,
//! which copying itself fills. What shows it is the time spent in turns that had a crowd of requests.

use countersign_types::{Limits, Millis};

/// The most that unused allowance adds up to.
const BURST_MS: Millis = 50;
/// This many requests gather in a turn only when they have had to wait.
const CROWD_REQUESTS: u64 = 64;
const WINDOW_MS: Millis = 100;
/// Rates are counted in this many parts of the charter's. A copy always gets one.
const PARTS: u64 = 8;

#[derive(Default)]
pub struct Pace {
    allowance_bytes: i64,
    refilled_at: Millis,
    /// Requests served by the end of the last turn.
    served: u64,
    window_began: Millis,
    crowded_ms: Millis,
    /// What copies give up, as of the last whole window.
    yielded_parts: u64,
    /// How long copies have been giving way, since there were last none to make.
    yielded_ms: Millis,
}

impl Pace {
    /// `served` counts all the requests that the node has ever served.
    pub fn note_turn(&mut self, began: Millis, now: Millis, served: u64) {
        if served - std::mem::replace(&mut self.served, served) >= CROWD_REQUESTS {
            self.crowded_ms += now - began;
        }
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW_MS {
            // Sending is not counted in a turn, so half the time is nearly all of it.
            let parts = 2 * PARTS * std::mem::take(&mut self.crowded_ms) / elapsed;
            // One calm window is no reason for a rush.
            self.yielded_parts = parts.min(PARTS - 1).max(self.yielded_parts.saturating_sub(1));
            self.window_began = now;
        }
    }

    /// There is nothing to copy.
    pub fn rest(&mut self) {
        self.yielded_ms = 0;
    }

    /// The bytes that may be asked for now.
    pub fn allowance_bytes(&mut self, now: Millis, limits: &Limits) -> usize {
        let elapsed = (now - std::mem::replace(&mut self.refilled_at, now)).min(BURST_MS);
        // A leader gives up on a learner that falls behind half the charter's rate by the time for a death.
        let may_yield = if self.yielded_ms < limits.dead_after_ms / 2 { PARTS } else { PARTS / 2 };
        self.yielded_ms += if self.yielded_parts > PARTS / 2 { elapsed } else { 0 };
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

    /// The eighths of the charter's rate that copies get in each second, among turns of 5 ms.
    fn eighths(seconds: u64, requests_in_turn: impl Fn(u64) -> u64) -> Vec<u64> {
        let limits = Limits { repair_bytes_per_s: 8_000_000, dead_after_ms: 6000, ..Limits::default() };
        let (mut pace, mut served) = (Pace::default(), 0);
        let mut turn = |now: Millis| {
            served += requests_in_turn(now / 1000);
            pace.note_turn(now, now + 5, served);
            let bytes = pace.allowance_bytes(now + 5, &limits);
            pace.spend(bytes);
            bytes as u64
        };
        let second = |second: u64| (0..200).map(|at| turn(second * 1000 + at * 5)).sum::<u64>() / 1_000_000;
        (0..seconds).map(second).collect()
    }

    #[test]
    fn a_loop_that_is_busy_with_few_clients_copies_at_the_full_rate() {
        assert_eq!(eighths(3, |_| 20), [8, 8, 8]);
    }

    #[test]
    fn copies_give_way_to_a_crowd_until_it_has_gone() {
        assert_eq!(eighths(4, |second| if second < 2 { 300 } else { 0 }), [1, 1, 5, 8]);
    }

    #[test]
    fn copies_never_give_way_for_so_long_that_they_look_stalled() {
        assert_eq!(eighths(6, |_| 300), [1, 1, 1, 3, 4, 4]);
    }
}
