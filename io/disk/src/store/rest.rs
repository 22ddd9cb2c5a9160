//! Keeps background work out of the way of requests while nothing waits for it.
//!
//! A checkpoint or a merge that runs flat out takes a whole core and much of the disk for a moment, and on a
//! busy machine requests queue behind it. So both rest for a multiple of the time that they have worked, which
//! is longer when the cores or the disk are in demand.

use std::time::Instant;

use crate::limits::*;
use crate::threads;

pub struct Rest {
    working_since: Instant,
    due_at_bytes: u64,
}

impl Rest {
    /// Short work ends before it has rested.
    pub fn new() -> Self {
        Self { working_since: threads::now(), due_at_bytes: REST_EVERY_BYTES }
    }

    /// Work `is_urgent`, and takes no rest, if writers gain on it or something waits for it.
    #[inline]
    pub fn take_if_due(&mut self, written_bytes: u64, is_urgent: impl FnOnce() -> bool) {
        if written_bytes < self.due_at_bytes {
            return;
        }
        if !is_urgent() {
            threads::sleep(REST_MAX.min(REST_PER_WORK * threads::since(self.working_since)));
        }
        (self.working_since, self.due_at_bytes) = (threads::now(), written_bytes + REST_EVERY_BYTES);
    }
}
