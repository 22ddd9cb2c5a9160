//! The wait of the unluckiest requests, from the event loop's recent stalls. A mean hides short stalls however regular.

use std::collections::VecDeque;

use countersign_types::Millis;

use crate::limits::*;

#[derive(Default)]
pub struct Tail {
    /// When each ended, and its length.
    stalls: VecDeque<(Millis, Millis)>,
    wait_ms: Millis,
}

impl Tail {
    /// What [`TAIL_PERCENT`] of the requests would wait at least, but for the longest stall. So no single one counts.
    pub fn wait_ms(&self) -> Millis {
        self.wait_ms
    }

    pub fn note_tick(&mut self, now: Millis, stall_ms: Option<Millis>) {
        let count = self.stalls.len();
        while self.stalls.pop_front_if(|(at, _)| now - *at >= COST_WINDOW_MS).is_some() {}
        if self.stalls.len() == count && stall_ms.is_none() {
            return;
        }
        self.stalls.extend(stall_ms.map(|ms| (now, ms)));
        let mut lengths = Vec::from_iter(self.stalls.iter().map(|&(_, ms)| ms));
        lengths.sort_unstable();
        // A request waits for longer than some time if it comes that much before the end of a stall.
        let (mut sum_ms, tail_ms) = (0, COST_WINDOW_MS * TAIL_PERCENT / 100);
        let waits = lengths.iter().rev().skip(1).zip(1..).map(|(ms, count)| {
            sum_ms += ms;
            sum_ms.saturating_sub(tail_ms) / count
        });
        self.wait_ms = waits.max().unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_wait_of_one_request_in_fifty_without_the_longest_stall() {
        let wait_ms = |stalls: &[Millis]| {
            let mut tail = Tail::default();
            stalls.iter().for_each(|&ms| tail.note_tick(0, Some(ms)));
            let wait_ms = tail.wait_ms();
            tail.note_tick(COST_WINDOW_MS, None);
            assert_eq!(tail.wait_ms(), 0);
            wait_ms
        };
        assert_eq!([&[400][..], &[400, 300, 30], &[50; 41], &[100; 5]].map(wait_ms), [0, 100, 45, 50]);
    }
}
