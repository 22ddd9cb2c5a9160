//! Tells how long work is going, on standard error.

use std::sync::Mutex;
use std::time::Instant;

use bytesize::ByteSize;
use countersign_tools::limits::*;
use countersign_tools::output::note;

/// Shared by the parts in progress.
pub struct Progress {
    doing: &'static str,
    all_ranges: u64,
    /// What it calls those.
    unit: &'static str,
    started: Instant,
    /// The ranges and the bytes so far, and when it last told of them.
    done: Mutex<(u64, u64, Instant)>,
}

impl Progress {
    pub fn new(doing: &'static str, all_ranges: u64) -> Self {
        let started = Instant::now();
        Self { doing, all_ranges, unit: "ranges", started, done: Mutex::new((0, 0, started)) }
    }

    pub fn of_feed(doing: &'static str, stretches: usize) -> Self {
        Self { unit: "stretches", ..Self::new(doing, stretches as u64) }
    }

    pub fn add_stretch(&self, bytes: u64) {
        self.add(1, bytes);
    }

    pub fn add_range(&self) {
        self.add(1, 0);
    }

    pub fn add_bytes(&self, count: u64) {
        self.add(0, count);
    }

    fn add(&self, more_ranges: u64, more_bytes: u64) {
        let (ranges, bytes, told) = &mut *self.done.lock().expect("no thread panics with the lock");
        (*ranges, *bytes) = (*ranges + more_ranges, *bytes + more_bytes);
        if told.elapsed() >= REPORT_EVERY {
            *told = Instant::now();
            let rate = ByteSize((*bytes as f64 / self.started.elapsed().as_secs_f64()) as u64);
            let Self { doing, all_ranges, unit, .. } = self;
            note(format_args!("{doing}: {ranges} of {all_ranges} {unit}, {} at {rate}/s", ByteSize(*bytes)));
        }
    }
}
