//! Ends a connection so that its client has no cause to repeat a write.
//!
//! A connection that may be owed a reply is closed at once only if its client hangs. Any other gets all its replies first.

use std::collections::VecDeque;

use countersign_resp::HUNG_CLIENT_MS;
use countersign_types::Millis;

use super::{Connection, Phase};
use crate::gauges::Counts;
use crate::limits::{LINGER_MS, LOGIN_WITHIN_MS, SERVE_WHILE_STOPPING_MS, STALLED_INPUT_MS, STOP_WITHIN_MS};

impl Connection {
    /// A client that would resend its pipeline from the start is first read to the end of it.
    pub fn stop(&mut self, now_ms: Millis) {
        self.stopping_ms.get_or_insert(now_ms);
        if !self.session.resends_pipelines() || self.is_stranger() {
            self.finish();
        }
    }

    /// Takes no more commands, and closes once those already taken are answered.
    pub(super) fn finish(&mut self) {
        if self.phase == Phase::Open {
            (self.phase, self.left_over) = (Phase::Finishing, VecDeque::new());
        }
    }

    pub(super) fn has_stopped_serving(&self, now_ms: Millis) -> bool {
        self.stopping_ms.is_some_and(|since_ms| now_ms >= since_ms + SERVE_WHILE_STOPPING_MS)
    }

    /// Whether it is stopping, and has read all that has come of the last pipeline.
    fn may_have_all(&self) -> bool {
        self.stopping_ms.is_some() && self.phase == Phase::Open && !self.has_input()
    }

    /// What may be written now. A client begins its next pipeline once it has the last byte of this one's replies, so a stop
    /// keeps that back until it takes no more input.
    #[inline]
    pub(super) fn output(&self) -> &[u8] {
        match self.session.output() {
            [most @ .., _]
                if self.may_have_all() && self.session.is_output_last() && !self.session.is_midway() =>
            {
                most
            }
            all => all,
        }
    }

    pub(super) fn finish_after_pipeline(&mut self, now_ms: Millis) {
        if self.may_have_all() && now_ms >= self.read_ms + STALLED_INPUT_MS && !self.session.may_go_on(now_ms)
        {
            self.finish();
        }
    }

    /// A busy client may have yet to read the reply to a write, and would lose it if its next command met a closed socket.
    pub(super) fn linger(&mut self, now_ms: Millis) {
        let is_at_risk = self.session.may_send_before_reading() && !self.is_hurried;
        let read_by_ms = if is_at_risk { self.written_ms + HUNG_CLIENT_MS } else { 0 };
        self.phase = Phase::Lingering { until_ms: read_by_ms.max(now_ms + LINGER_MS) };
    }

    /// Acts on the time limits.
    pub(super) fn expire(&mut self, counts: &mut Counts, now_ms: Millis) {
        let lacks_login = now_ms >= self.trusted_ms + LOGIN_WITHIN_MS;
        if lacks_login && self.stopping_ms.is_none() {
            counts.login_timeouts += u64::from(self.phase == Phase::Open);
            self.stop(now_ms);
        }
        if self.has_stopped_serving(now_ms) {
            self.session.refuse_waiting();
        }
        let hangs =
            !self.stream.is_writable() && now_ms >= self.read_ms.max(self.written_ms) + HUNG_CLIENT_MS;
        if (lacks_login && self.is_stranger())
            || self.stopping_ms.is_some_and(|since_ms| hangs || now_ms >= since_ms + STOP_WITHIN_MS)
            || matches!(self.phase, Phase::Lingering { until_ms } if now_ms >= until_ms)
        {
            self.phase = Phase::Closed;
        }
    }
}
