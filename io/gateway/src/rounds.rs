//! Spaces out a busy worker's reads, so that each brings several requests and one write carries their replies.
//!
//! A system call on a client's socket costs more than the request in it. Waiting saves calls only for a client that
//! sends without waiting for its replies, so the gap between rounds of reads follows the number of reads that found
//! their client still owed one. It is nothing while few do, and for clients that wait for each reply or each pipeline.
//! Replies are not held for the gap: they leave once their connection is owed no more, or else with the next round.

use std::time::{Duration, Instant};

use crate::limits::{GAP_PER_OVERLAP, LEAST_GAP, MOST_GAP};

pub struct Rounds {
    began: Instant,
    /// This round's reads from clients that were owed a reply.
    overlaps: u32,
    /// A moving average.
    gap: Duration,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        Self { began: now, overlaps: 0, gap: Duration::ZERO }
    }

    pub fn begin(&mut self, now: Instant) {
        let wanted = (GAP_PER_OVERLAP * std::mem::take(&mut self.overlaps)).min(MOST_GAP);
        (self.began, self.gap) = (now, (3 * self.gap + wanted) / 4);
    }

    pub fn note_overlap(&mut self) {
        self.overlaps += 1;
    }

    /// How long there is until the next round, unless it is too little to wait for.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        (self.began + self.gap).checked_duration_since(now).filter(|left| *left >= LEAST_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_after(rounds: &mut Rounds, overlaps: u32) -> Option<Duration> {
        let now = Instant::now();
        for _ in 0..100 {
            (0..overlaps).for_each(|_| rounds.note_overlap());
            rounds.begin(now);
        }
        rounds.time_left(now)
    }

    #[test]
    fn the_gap_follows_the_clients_that_do_not_wait() {
        let mut rounds = Rounds::new(Instant::now());
        assert_eq!(wait_after(&mut rounds, 1), None);
        let (some, many) = (wait_after(&mut rounds, 10).unwrap(), wait_after(&mut rounds, 5_000).unwrap());
        assert!(some < many && many <= MOST_GAP, "{some:?}, {many:?}");
        assert_eq!(wait_after(&mut rounds, 0), None);
    }
}
