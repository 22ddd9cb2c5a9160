//! Keeps the writes that a follower has missed from using up its disk's reserve.
//!
//! Once most voters are full the leader logs only deletes, so a full follower takes entries again. But it must first take
//! all that it has sat out, or has been away for.

use countersign_raft::SliceView;

use crate::limits::LEAST_FULL_LOG_BYTES;

#[derive(Default)]
pub struct Backlog {
    /// It has had all that was committed since it started or last sat out.
    has_caught_up: bool,
    /// What it has taken until then, while its disk had only the reserve left.
    reserve_bytes: u64,
}

impl Backlog {
    /// A follower that is only a little behind still catches up, or the loss of another voter would stop the range.
    pub fn is_long(&self) -> bool {
        self.reserve_bytes > LEAST_FULL_LOG_BYTES
    }

    pub fn sit_out(&mut self) {
        self.has_caught_up = false;
    }

    #[inline]
    pub fn end(&mut self) {
        *self = Self { has_caught_up: true, reserve_bytes: 0 };
    }

    pub fn take_into_reserve(&mut self, slice: &SliceView) {
        if !self.has_caught_up {
            self.reserve_bytes += slice.entries().map(|(_, encoded)| encoded.len() as u64).sum::<u64>();
        }
    }
}
