//! Lets a thread that waits for a core have it at once.
//!
//! A low priority only sets a thread's share. The kernel still lets it end its slice of some milliseconds, and a request that
//! passes a dozen threads then waits for several of those. So the work on an image offers its core many times in a slice.
//! That costs little while cores are free, and slows it by as much as others want them.

use std::time::Instant;

use crate::limits::*;
use crate::threads;

#[derive(Default)]
pub struct Courtesy {
    /// Since it last read the clock.
    bytes: usize,
    due: Option<Instant>,
}

impl Courtesy {
    #[inline]
    pub fn note_work(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= COURTESY_BYTES {
            self.bytes = 0;
            self.offer_core();
        }
    }

    fn offer_core(&mut self) {
        let began = threads::now();
        if began >= *self.due.get_or_insert(began + OFFER_CORE_EVERY) && !threads::is_scheduled() {
            std::thread::yield_now();
            let now = threads::now();
            self.due = Some(now + OFFER_CORE_EVERY.max((now - began) / MOST_YIELDED_PER_WORK));
        }
    }
}
