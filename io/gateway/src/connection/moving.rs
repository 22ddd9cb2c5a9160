//! Lets a connection go to another thread.
//!
//! It goes only while it is owed nothing, so nothing of it is left in the router that it leaves. A client that streams requests
//! is never in that state by itself, so its input is left unread for a moment. That time counts toward its requests' own.

use countersign_types::Millis;

use super::{Connection, Phase};
use crate::limits::LEAVE_WITHIN_MS;

#[derive(Clone, Copy, Default)]
pub(super) enum Stay {
    #[default]
    Free,
    Leaving {
        until_ms: Millis,
    },
    Bound,
}

impl Connection {
    /// It has had a write whose outcome is unknown. Only the same router's later writes keep that from landing after them.
    pub fn bind(&mut self) {
        self.stay = Stay::Bound;
    }

    pub fn may_leave(&self) -> bool {
        !matches!(self.stay, Stay::Bound)
            && self.phase == Phase::Open
            && self.stopping_ms.is_none()
            && self.session.is_authenticated()
            && !self.session.refuses_everything()
            && !self.session.must_read_on()
    }

    /// Only if it [may](Self::may_leave).
    pub fn begin_leaving(&mut self, now_ms: Millis) {
        self.stay = Stay::Leaving { until_ms: now_ms + LEAVE_WITHIN_MS };
    }

    #[inline]
    pub(super) fn is_leaving(&self) -> bool {
        matches!(self.stay, Stay::Leaving { .. }) && self.may_leave()
    }

    /// Whether it is to go now, given that none of its commands is in flight.
    #[inline]
    pub fn leaves(&mut self) -> bool {
        let leaves = self.is_leaving() && self.session.is_idle() && !self.stream.has_unsent();
        if leaves {
            self.stay = Stay::Free;
        }
        leaves
    }

    /// One whose replies take long stays after all. Returns whether that has just been decided.
    pub(super) fn gives_up_leaving(&mut self, now_ms: Millis) -> bool {
        let gives_up = matches!(self.stay, Stay::Leaving { until_ms } if now_ms >= until_ms);
        if gives_up {
            self.stay = Stay::Free;
        }
        gives_up
    }

    pub fn has_sent_since(&self, since_ms: Millis) -> bool {
        self.read_ms >= since_ms
    }
}
