//! How quickly one forwarder answers an origin.
//!
//! Probes go only with traffic, and mostly in its packets. No wait counts for more than the ticks that it has lasted, so an
//! origin that is paused blames no one.
//!
//! Every change of way heats more links, and so slows a network that is full. So a forwarder is judged by its mean over
//! seconds, on which all origins agree, and by one answer only if that is very late.

use countersign_types::Millis;
use countersign_types::machine::TICK_MS;

use crate::limits::*;

/// What all forwarders' answers have in common.
#[derive(Clone, Copy, Default)]
pub struct Usual {
    /// A running median.
    pub ms: f32,
    /// As of the last tick. The median does not show this at once, or at all while no answer comes.
    are_most_late: bool,
}

impl Usual {
    fn note(&mut self, took_ms: f32) {
        let step_ms = (self.ms + 4.0) / 64.0;
        self.ms += (took_ms - self.ms).clamp(-step_ms, step_ms);
    }

    pub fn overdue_ms(self) -> f32 {
        OVERDUE_MS + 2.0 * self.ms
    }

    pub fn review(&mut self, paces: &[Pace]) {
        let probed = || paces.iter().filter(|pace| pace.is_probed && !pace.has_hung_up);
        let late = probed().filter(|pace| pace.slowest_ms >= SHARED_LAG_MS).count();
        self.are_most_late = late >= SHARING_FORWARDERS && 2 * late > probed().count();
    }
}

#[derive(Default)]
pub struct Pace {
    /// When the first unanswered probe was sent, and the ticks since.
    owed: Option<(Millis, u32)>,
    /// Counts down to the time for a probe that is not on an envelope's way, or repeats another.
    rest_ticks: u32,
    last_ms: f32,
    mean_ms: f32,
    /// The longest wait of late. It fades by half in about 200 ms.
    slowest_ms: f32,
    is_probed: bool,
    has_hung_up: bool,
}

impl Pace {
    /// Whether to send it a probe now, as its cell is being used.
    #[inline]
    pub fn probes(&mut self, is_used: bool, now_ms: Millis) -> bool {
        let is_prompt = is_used && self.owed.is_none() && self.rest_ticks < STANDBY_PROBE_TICKS;
        let is_due = is_prompt || self.rest_ticks == 0;
        if is_due {
            (self.rest_ticks, self.is_probed) = (STANDBY_PROBE_TICKS, true);
            self.owed.get_or_insert((now_ms, 0));
        }
        is_due
    }

    pub fn note_echo(&mut self, sent_ms: Millis, now_ms: Millis, usual: &mut Usual) {
        if self.owed.is_some_and(|(since_ms, _)| sent_ms >= since_ms) {
            (self.last_ms, self.owed, self.has_hung_up) = (self.wait_ms(now_ms), None, false);
            usual.note(self.last_ms);
        }
    }

    /// It is then slow for some seconds, in case it goes again.
    pub fn note_hangup(&mut self) {
        (self.has_hung_up, self.mean_ms) = (true, self.mean_ms.max(STALL_MS));
    }

    /// It may be no forwarder any more, and so never answer.
    pub fn note_new_deal(&mut self) {
        self.is_probed = false;
    }

    pub fn tick(&mut self, now_ms: Millis, usual: Usual) {
        self.owed.iter_mut().for_each(|(_, ticks)| *ticks = ticks.saturating_add(1));
        self.rest_ticks = self.rest_ticks.saturating_sub(1);
        let wait_ms = self.wait_ms(now_ms);
        // Without the floor it would end as a subnormal number, which is slow to work with.
        let latest_ms = self.last_ms.max(wait_ms).max(0.1);
        self.mean_ms += (latest_ms - self.mean_ms) / MEAN_TICKS;
        self.slowest_ms = latest_ms.max(self.slowest_ms * 15.0 / 16.0);
        if wait_ms >= STALL_MS + STALL_FACTOR * usual.ms {
            self.mean_ms = self.mean_ms.max(wait_ms);
        }
    }

    fn wait_ms(&self, now_ms: Millis) -> f32 {
        let wait_ms = |(since_ms, ticks): (Millis, u32)| {
            now_ms.saturating_sub(since_ms).min(Millis::from(ticks.max(1)) * TICK_MS)
        };
        self.owed.map_or(0, wait_ms).min(DOWN_MS) as f32
    }

    pub fn slowest_ms(&self) -> f32 {
        self.slowest_ms
    }

    pub fn is_down(&self, now_ms: Millis, usual: Usual) -> bool {
        self.has_hung_up || (self.wait_ms(now_ms) >= DOWN_MS as f32 && !usual.are_most_late)
    }

    pub fn is_overdue(&self, now_ms: Millis, usual: Usual) -> bool {
        self.wait_ms(now_ms) >= usual.overdue_ms()
    }

    /// The present wait counts against a forwarder that an origin would change to, and not against the one that it uses.
    pub fn lag_ms(&self, is_used: bool, now_ms: Millis) -> f32 {
        if is_used { self.mean_ms } else { self.mean_ms.max(self.wait_ms(now_ms)) }
    }
}

#[test]
fn forwarders_that_are_gone_excuse_no_other() {
    for leave in [Pace::note_hangup, Pace::note_new_deal] {
        let (mut paces, mut usual) = (<[Pace; 7]>::default(), Usual::default());
        paces.iter_mut().for_each(|pace| _ = pace.probes(true, 0));
        paces[1..].iter_mut().for_each(leave);
        for now_ms in (0..=DOWN_MS).step_by(TICK_MS as usize) {
            paces.iter_mut().for_each(|pace| pace.tick(now_ms, usual));
        }
        usual.review(&paces);
        assert!(paces[0].is_down(DOWN_MS, usual));
    }
}
