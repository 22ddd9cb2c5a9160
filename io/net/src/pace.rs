//! Lets messages gather on a busy link, for a time that follows the load.
//!
//! Waking for a message, or carrying its packet, costs more than handling it. Whichever of the two is short, cores or
//! network, the shortage shows as a longer round trip. So a link's writes are kept a part of the usual round trip
//! apart. That lengthens no exchange by more than that part, and a link that was idle, or whose sender waits for each
//! answer, never waits at all.

use std::time::{Duration, Instant};

use crate::limits::*;

pub(crate) fn knob(name: &str) -> u32 {
    std::env::var(name).map_or(0, |value| value.parse().unwrap())
}

pub(crate) struct Pace {
    /// Tracks the median, so that a few slow peers do not move it.
    round_trip: Duration,
    probed_at: Instant,
    turn_started: Instant,
    knobs: [u32; 4],
}

impl Pace {
    pub fn new() -> Self {
        let knobs = ["GAP", "TURN", "TURN_US", "FLUSH"].map(knob);
        Self { round_trip: Duration::ZERO, probed_at: Instant::now(), turn_started: Instant::now(), knobs }
    }

    /// The least time between two writes to one link.
    pub fn gap(&self) -> Duration {
        Some((self.round_trip * self.knobs[0] / 100).min(MOST_GAP))
            .filter(|gap| *gap >= LEAST_GAP)
            .unwrap_or_default()
    }

    pub fn flush_gap(&self) -> Duration {
        Some((self.round_trip * self.knobs[3] / 100).min(MOST_GAP))
            .filter(|gap| *gap >= LEAST_GAP)
            .unwrap_or_default()
    }

    pub fn pause(&self) {
        let period = (self.round_trip * self.knobs[1] / 100).min(MOST_GAP)
            + Duration::from_micros(self.knobs[2].into());
        if let Some(rest) = period.checked_sub(self.turn_started.elapsed()).filter(|rest| *rest >= LEAST_GAP)
        {
            std::thread::sleep(rest);
        }
    }

    pub fn start_turn(&mut self) {
        self.turn_started = Instant::now();
    }

    /// Whether the write that is about to be made should carry a probe.
    pub fn takes_sample(&mut self, now: Instant) -> bool {
        let is_due = now >= self.probed_at + SAMPLE_EVERY;
        if is_due {
            self.probed_at = now;
            if knob("SHOW") > 0 && now.duration_since(self.turn_started).subsec_nanos() % 97 == 0 {
                eprintln!("RTT {}", self.round_trip.as_micros());
            }
        }
        is_due
    }

    pub fn note_round_trip(&mut self, sample: Duration) {
        let (usual, step) = (self.round_trip, LEAST_GAP / 4 + self.round_trip / 16);
        self.round_trip = sample.clamp(usual.saturating_sub(step), usual + step).min(4 * MOST_GAP);
    }
}
