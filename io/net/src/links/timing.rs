//! The one probe at a time by which [rounds](crate::rounds) follow the round trip. It rides on a write that is due anyway.

use std::time::{Duration, Instant};

use super::Slot;
use crate::limits::SLEEP_OVERRUN;
use crate::link::Link;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Timing {
    #[default]
    Idle,
    Wanted(Duration),
    Sent(Slot, Instant),
    Answered,
}

impl Timing {
    /// Has a coming write carry a probe, whose answer is timely if it takes no longer than this.
    pub fn ask(&mut self, within: Duration) {
        if let Self::Idle = self {
            *self = Self::Wanted(within);
        }
    }

    /// Guests are left out: a router's turns are long, and would pass for distance.
    #[inline]
    pub fn note_write(&mut self, slot: Slot, link: &mut Link) {
        if let Self::Wanted(within) = *self
            && link.is_open()
            && link.peer.is_some_and(|peer| peer.guest == 0)
            && link.deadline.is_none()
            && !link.congestion.is_timing()
        {
            (link.wants_probe, *self) = (true, Self::Sent(slot, Instant::now() + within));
        }
    }

    pub fn note_answer(&mut self, from: Slot) {
        if matches!(*self, Self::Sent(slot, _) if slot == from) {
            *self = Self::Answered;
        }
    }

    pub fn due(&self) -> Option<Instant> {
        if let Self::Sent(_, due) = *self { Some(due) } else { None }
    }

    /// Whether the answer was timely, once a turn that `began` then has shown it.
    pub fn take_verdict(&mut self, began: Instant) -> Option<bool> {
        let is_answered = matches!(self, Self::Answered);
        (is_answered || began + SLEEP_OVERRUN >= self.due()?).then(|| {
            *self = Self::Idle;
            is_answered
        })
    }
}
