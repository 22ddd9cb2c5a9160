//! Tells how long work is going, on standard error.

use std::cell::Cell;
use std::time::Instant;

use bytesize::ByteSize;

use crate::limits::*;
use crate::output::note;

/// Shared by the parts in progress, which all run on one thread.
pub struct Progress {
    doing: &'static str,
    all_ranges: u64,
    ranges: Cell<u64>,
    bytes: Cell<u64>,
    started: Instant,
    told: Cell<Instant>,
}

impl Progress {
    pub fn new(doing: &'static str, all_ranges: u64) -> Self {
        let started = Instant::now();
        Self {
            doing,
            all_ranges,
            ranges: Cell::new(0),
            bytes: Cell::new(0),
            started,
            told: Cell::new(started),
        }
    }

    pub fn add_range(&self) {
        self.ranges.update(|ranges| ranges + 1);
        self.add_bytes(0);
    }

    pub fn add_bytes(&self, count: u64) {
        self.bytes.update(|bytes| bytes + count);
        if self.told.get().elapsed() >= REPORT_EVERY {
            self.told.set(Instant::now());
            let (ranges, bytes) = (self.ranges.get(), self.bytes.get());
            let rate = ByteSize((bytes as f64 / self.started.elapsed().as_secs_f64()) as u64);
            let all_ranges = self.all_ranges;
            note(format_args!(
                "{}: {ranges} of {all_ranges} ranges, {} at {rate}/s",
                self.doing,
                ByteSize(bytes)
            ));
        }
    }
}
