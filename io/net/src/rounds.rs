//! Turns a loop in rounds while it is busy with many cold links.
//!
//! Each message then has a link to itself, so no one turn finds several sockets ready, and [`TURNS`] leaves no gap. Yet a
//! wake-up costs more than the message that it brings. So this goes by the rate of reads. A lone client never reaches that
//! rate, and a small cluster does not have the links. journal/decisions/cold-links.md has the figures.

use std::time::Instant;

use crate::limits::*;

pub(crate) struct Rounds {
    since: Instant,
    /// Since then: the reads that would have come however late they were answered, and one bit for each link in use.
    reads: u32,
    links: u64,
    is_on: bool,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        Self { since: now, reads: 0, links: 0, is_on: false }
    }

    pub fn count_reads(&mut self, reads: u32) {
        self.reads += reads;
    }

    pub fn note_link(&mut self, slot: usize) {
        self.links |= 1 << (slot % 64);
    }

    pub fn are_on(&mut self, now: Instant) -> bool {
        let elapsed = now - self.since;
        if elapsed >= ROUNDS_WINDOW {
            let is_on = self.reads * ROUNDS_READ_EVERY >= elapsed && self.links.count_ones() > FEW_LINKS;
            *self = Self { is_on, ..Self::new(now) };
        }
        self.is_on
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn rounds_need_both_a_high_rate_and_many_links_and_end_with_the_load() {
        let mut now = Instant::now();
        let mut rounds = Rounds::new(now);
        let mut after = |(per_s, links): (u32, usize)| {
            for slot in (0..links).cycle().take(per_s as usize) {
                now += Duration::from_secs(1) / per_s;
                rounds.count_reads(1);
                rounds.note_link(slot);
                rounds.are_on(now);
            }
            rounds.are_on(now)
        };
        assert_eq!([(100_000, 6), (5_000, 40), (1_000, 40)].map(&mut after), [false, true, false]);
    }
}
