//! How quickly one forwarder answers an origin.
//!
//! Probes go only with traffic, and mostly in its packets. No wait counts for more than the ticks that it has lasted, so an
//! origin that is paused blames no one.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;

use crate::limits::{DOWN_MS, FADE, STANDBY_PROBE_TICKS};

#[derive(Default)]
pub struct Pace {
    /// When the first unanswered probe was sent, and the ticks since.
    owed: Option<(Millis, u32)>,
    /// Counts down to the time for a probe that is not on an envelope's way, or repeats another.
    rest_ticks: u32,
    slowest_ms: f32,
    has_hung_up: bool,
}

impl Pace {
    /// Whether to send it a probe now, as its cell is being used.
    #[inline]
    pub fn probes(&mut self, is_used: bool, now_ms: Millis) -> bool {
        let is_prompt = is_used && self.owed.is_none() && self.rest_ticks < STANDBY_PROBE_TICKS;
        let is_due = is_prompt || self.rest_ticks == 0;
        if is_due {
            self.rest_ticks = STANDBY_PROBE_TICKS;
            self.owed.get_or_insert((now_ms, 0));
        }
        is_due
    }

    pub fn note_echo(&mut self, sent_ms: Millis, now_ms: Millis) {
        if self.owed.is_some_and(|(since_ms, _)| sent_ms >= since_ms) {
            self.slowest_ms = self.slowest_ms.max(self.wait_ms(now_ms) as f32);
            (self.owed, self.has_hung_up) = (None, false);
        }
    }

    /// It is then slow for some seconds, in case it goes again.
    pub fn note_hangup(&mut self) {
        (self.has_hung_up, self.slowest_ms) = (true, DOWN_MS as f32);
    }

    pub fn tick(&mut self) {
        self.owed.iter_mut().for_each(|(_, ticks)| *ticks = ticks.saturating_add(1));
        self.rest_ticks = self.rest_ticks.saturating_sub(1);
        // Without the floor it would end as a subnormal number, which is slow to multiply.
        self.slowest_ms = (self.slowest_ms * FADE).max(0.1);
    }

    fn wait_ms(&self, now_ms: Millis) -> Millis {
        let wait_ms =
            |(since_ms, ticks): (Millis, u32)| (now_ms - since_ms).min(Millis::from(ticks.max(1)) * TICK_MS);
        self.owed.map_or(0, wait_ms).min(DOWN_MS)
    }

    /// Its slowest recent answer, or the present wait for one. `None` if it is down.
    pub fn lag_ms(&self, now_ms: Millis) -> Option<f32> {
        let wait_ms = self.wait_ms(now_ms);
        (!self.has_hung_up && wait_ms < DOWN_MS).then(|| self.slowest_ms.max(wait_ms as f32))
    }
}
