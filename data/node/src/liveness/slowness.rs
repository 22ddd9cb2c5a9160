//! How slow this node has lately been, by the two measures that clients feel: waits for the disk, and time in
//! which the event loop did not run.

use std::collections::VecDeque;

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;

use crate::limits::*;

/// A busy event loop may space its ticks this far apart.
const USUAL_GAP_MS: Millis = 2 * TICK_MS;

/// Counted since the node started.
#[derive(Clone, Copy, Default)]
struct Totals {
    syncs: u64,
    sync_ms: Millis,
    paused_ms: Millis,
}

#[derive(Default)]
pub struct Slowness {
    totals: Totals,
    ticked_at: Option<Millis>,
    /// The first is the latest from before the window, if there is one.
    samples: VecDeque<(Millis, Totals)>,
}

impl Slowness {
    pub fn note_sync(&mut self, took_ms: Millis) {
        self.totals.syncs += 1;
        self.totals.sync_ms += took_ms;
    }

    /// Returns how long the event loop was paused before this tick.
    pub fn note_tick(&mut self, now: Millis) -> Millis {
        let paused_ms = self.ticked_at.replace(now).map_or(0, |at| now - at).saturating_sub(USUAL_GAP_MS);
        self.totals.paused_ms += paused_ms;
        paused_ms
    }

    /// Moves the window on.
    pub fn sample(&mut self, now: Millis) {
        self.samples.push_back((now, self.totals));
        while self.samples.get(1).is_some_and(|(at, _)| now - at >= SLOWNESS_WINDOW_MS) {
            self.samples.pop_front();
        }
    }

    pub fn mean_sync_ms(&self) -> Millis {
        let (_, before) = self.samples.front().copied().unwrap_or_default();
        (self.totals.sync_ms - before.sync_ms).checked_div(self.totals.syncs - before.syncs).unwrap_or(0)
    }

    pub fn paused_percent(&self, now: Millis) -> u8 {
        let Some((since, before)) = self.samples.front() else { return 0 };
        (100 * (self.totals.paused_ms - before.paused_ms) / SLOWNESS_WINDOW_MS.max(now - since)) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_and_slow_syncs_show_until_the_window_has_passed() {
        let mut slowness = Slowness::default();
        let mut run = |from: Millis, gap_ms: Millis, sync_ms: Millis| {
            for now in (from..=from + 20_000).step_by(gap_ms as usize) {
                slowness.note_tick(now);
                slowness.note_sync(sync_ms);
                slowness.sample(now);
            }
            (slowness.paused_percent(from + 20_000), slowness.mean_sync_ms())
        };
        assert_eq!(run(0, 200, 900), (80, 900));
        assert_eq!(run(20_000, TICK_MS, 2), (0, 2));
    }
}
