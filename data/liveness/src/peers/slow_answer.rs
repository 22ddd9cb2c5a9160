//! A peer's last answer, if that was slow and yet soon enough to serve a request.

use countersign_types::Millis;

use crate::limits::*;

#[derive(Clone, Copy)]
pub(super) struct SlowAnswer {
    at: Millis,
    pub took_ms: Millis,
}

impl SlowAnswer {
    pub fn new(took_ms: Millis, at: Millis) -> Option<Self> {
        (FULL_NETWORK_MS..NEEDED_VOTER_MS).contains(&took_ms).then_some(Self { at, took_ms })
    }

    pub fn has_lapsed(&self, now: Millis) -> bool {
        now - self.at >= NEEDED_VOTER_MS
    }
}
