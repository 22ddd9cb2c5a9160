//! Lets messages gather in a busy process. Waking for a message, or carrying its packet, costs more than handling it.
//!
//! A network that is short of capacity shows it in a longer round trip, so a link's writes are kept about one usual
//! round trip apart. And a process that many peers wake, each at its own moment, starts its turns a short time apart,
//! so that they share wake-ups and syncs. Neither holds up a process that is quiet, or a client that waits for each
//! answer.

use std::time::{Duration, Instant};

use crate::limits::*;

#[derive(Default)]
pub(crate) struct Pace {
    /// Tracks the median, so that a few slow peers do not move it.
    round_trip: Duration,
    sampled_at: Option<Instant>,
    unsampled_writes: usize,
    most_gap: Duration,
    /// The least time between two turns, and when the last began.
    turn: Duration,
    turn_began: Option<Instant>,
    /// The events since the last review.
    events: usize,
}

impl Pace {
    /// When the next write is due after one at `last`, unless it is due already.
    pub fn holds_until(&self, last: Option<Instant>, now: Instant) -> Option<Instant> {
        // The pauses at both ends are part of the round trip, and gather messages themselves.
        let gap = self.round_trip.saturating_sub(3 * self.turn).min(self.most_gap);
        Some(last? + gap).filter(|due| gap >= LEAST_GAP && now < *due)
    }

    pub fn pause(&self) {
        self.turn_began
            .iter()
            .for_each(|began| std::thread::sleep(self.turn.saturating_sub(began.elapsed())));
    }

    pub fn begin_turn(&mut self, events: usize) {
        self.turn_began = (!self.turn.is_zero()).then(Instant::now);
        self.events += events;
    }

    /// To be called at each tick, with the number of links that were heard since the last.
    pub fn review(&mut self, busy_links: usize) {
        self.most_gap = GAP_PER_LINK * busy_links as u32;
        let is_busy = std::mem::take(&mut self.events) >= PACED_EVENTS && busy_links >= PACED_LINKS;
        self.turn = if is_busy { PACED_TURN } else { Duration::ZERO };
    }

    /// Whether the write that is about to be made should carry a probe.
    pub fn takes_sample(&mut self, now: Instant) -> bool {
        self.unsampled_writes += 1;
        let is_due = self.unsampled_writes >= WRITES_PER_SAMPLE
            && self.sampled_at.is_none_or(|at| now >= at + SAMPLE_EVERY);
        if is_due {
            (self.sampled_at, self.unsampled_writes) = (Some(now), 0);
        }
        is_due
    }

    pub fn note_round_trip(&mut self, sample: Duration) {
        let (usual, step) = (self.round_trip, LEAST_GAP / 4 + self.round_trip / 16);
        self.round_trip = sample.clamp(usual.saturating_sub(step), usual + step).min(MOST_GAP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap_after(busy_links: usize, samples_us: &[u64]) -> Duration {
        let (mut pace, now) = (Pace::default(), Instant::now());
        pace.review(busy_links);
        samples_us.iter().cycle().take(600).for_each(|&us| pace.note_round_trip(Duration::from_micros(us)));
        pace.holds_until(Some(now), now).map_or(Duration::ZERO, |due| due - now)
    }

    #[test]
    fn the_gap_follows_the_usual_round_trip_within_its_bounds() {
        assert_eq!(gap_after(450, &[50]), Duration::ZERO);
        assert_eq!(gap_after(450, &[900_000, 2_000, 2_000]), Duration::from_millis(2));
        assert_eq!(gap_after(450, &[900_000]), MOST_GAP);
        assert_eq!(gap_after(3, &[900_000]), 3 * GAP_PER_LINK);
    }
}
