//! Keeps background work out of the way of requests while nothing waits for it.
//!
//! A checkpoint or a merge that runs flat out takes a whole core and much of the disk for a moment, and on a
//! busy machine requests queue behind it. So both rest for a multiple of the time that they have worked, which
//! is longer when the cores or the disk are in demand, and both use only [idle cores](crate::idle).

use std::time::Instant;

use crate::idle::Idling;
use crate::limits::*;
use crate::threads;

#[derive(Clone, Copy, PartialEq)]
pub enum Haste {
    None,
    /// Writers gain on the work, so it takes no rests.
    Behind,
    /// Something waits for it, or soon will, so it competes for the cores.
    Awaited,
}

impl Haste {
    pub fn of(is_behind: bool, is_awaited: bool) -> Self {
        match (is_behind, is_awaited) {
            (_, true) => Self::Awaited,
            (true, _) => Self::Behind,
            _ => Self::None,
        }
    }
}

pub struct Rest {
    working_since: Instant,
    due_at_bytes: u64,
    idling: Option<Idling>,
}

impl Rest {
    /// Short work ends before it has rested or given way.
    pub fn new() -> Self {
        Self { working_since: threads::now(), due_at_bytes: REST_EVERY_BYTES, idling: None }
    }

    /// For work that takes long before it writes anything.
    pub fn giving_way() -> Self {
        Self { idling: Idling::begin(), ..Self::new() }
    }

    #[inline]
    pub fn take_if_due(&mut self, written_bytes: u64, haste: impl FnOnce() -> Haste) {
        if written_bytes < self.due_at_bytes {
            return;
        }
        // Judging the haste takes a lock that the event loop needs for every read.
        self.idling = None;
        let haste = haste();
        self.idling = (haste != Haste::Awaited).then(Idling::begin).flatten();
        if haste == Haste::None {
            threads::sleep(REST_MAX.min(REST_PER_WORK * threads::since(self.working_since)));
        }
        (self.working_since, self.due_at_bytes) = (threads::now(), written_bytes + REST_EVERY_BYTES);
    }
}
