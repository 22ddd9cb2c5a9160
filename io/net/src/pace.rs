//! Lets input gather in a busy process of a large cluster.
//!
//! With hundreds of peers nearly every message arrives alone, and waking for it costs more than handling it.
//! Such a process starts its turns a fixed time apart instead, so that they share wake-ups and syncs. A small
//! cluster's batches form by themselves, and a quiet process has nothing to gather, so neither is held up.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_micros(500);
const LEAST_LINKS: usize = 24;
/// Pacing is decided anew after each window, and needs two events a period to be worth its delay.
const WINDOW: Duration = Duration::from_millis(20);
const LEAST_EVENTS: usize = 2 * (WINDOW.as_micros() / PERIOD.as_micros()) as usize;

pub(crate) struct Pace {
    turn_started: Instant,
    window_started: Instant,
    events: usize,
    active: bool,
}

impl Pace {
    pub fn new() -> Self {
        Self { turn_started: Instant::now(), window_started: Instant::now(), events: 0, active: false }
    }

    pub fn pause(&self) {
        if self.active {
            std::thread::sleep(PERIOD.saturating_sub(self.turn_started.elapsed()));
        }
    }

    pub fn start_turn(&mut self, events: usize, links: usize) {
        self.turn_started = Instant::now();
        self.events += events;
        if self.turn_started - self.window_started >= WINDOW {
            self.active = links >= LEAST_LINKS && self.events >= LEAST_EVENTS;
            (self.window_started, self.events) = (self.turn_started, 0);
        }
    }
}
