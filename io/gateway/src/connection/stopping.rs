//! Ends a connection so that its client has no cause to repeat a write.
//!
//! A connection that may be owed a reply is closed at once only if its client hangs. Any other gets all its replies first.

use std::collections::VecDeque;

use countersign_resp::{HUNG_CLIENT_MS, ONE_PIECE_BYTES};
use countersign_types::Millis;

use super::{Connection, Phase};
use crate::gauges::Counts;
use crate::limits::{
    DEFER_WHILE_STOPPING_MS, LINGER_MS, LOGIN_WITHIN_MS, READ_BYTES, SERVE_WHILE_STOPPING_MS, SLOW_WRITE_MS,
    STALLED_INPUT_MS, STOP_WITHIN_MS,
};

/// What a stop does with the last byte of the replies. `journal/decisions/ending-a-connection.md` has the reasons.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LastByte {
    Kept,
    /// The pipeline looked whole. What comes now is its rest or the next one, and waits unread. Its `bytes` last
    /// grew at `since_ms`.
    Given {
        bytes: u64,
        since_ms: Millis,
    },
    /// For as long as the pipeline may go on, however short it is.
    KeptAgain,
}

impl Connection {
    /// A client that would resend its pipeline from the start is first read to the end of it. Any other is read to the end
    /// of its transaction, whose rest it might otherwise send to another router, to run by itself.
    pub fn stop(&mut self, now_ms: Millis) {
        self.stopping_ms.get_or_insert(now_ms);
        let reads_on =
            self.session.resends_pipelines() || (!self.is_hurried && self.session.end_after_transaction());
        if !reads_on || self.is_stranger() {
            self.finish();
        }
    }

    /// Takes no more commands, and closes once those already taken are answered.
    pub(super) fn finish(&mut self) {
        if self.phase == Phase::Open {
            (self.phase, self.left_over) = (Phase::Finishing, VecDeque::new());
        }
    }

    /// One that stays open for its transaction is served throughout, since it may be all that its application has.
    pub(super) fn has_stopped_serving(&self, now_ms: Millis) -> bool {
        (self.phase != Phase::Open || self.session.resends_pipelines())
            && self.stopping_ms.is_some_and(|since_ms| now_ms >= since_ms + SERVE_WHILE_STOPPING_MS)
    }

    /// Whether it is stopping, and has read all that has come of the last pipeline.
    fn may_have_all(&self) -> bool {
        self.stopping_ms.is_some()
            && self.session.resends_pipelines()
            && self.takes_input()
            && !self.has_input()
    }

    #[inline]
    pub(super) fn takes_input(&self) -> bool {
        self.phase == Phase::Open && !matches!(self.last_byte, LastByte::Given { .. })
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
        if let (Phase::Open, LastByte::Given { bytes, since_ms }) = (self.phase, self.last_byte) {
            return self.await_rest(bytes, since_ms, now_ms);
        }
        // A client that is taken for go-redis may share its connection among callers, and never pause.
        let is_past_writing =
            |since_ms| self.session.is_past_writing(since_ms + SERVE_WHILE_STOPPING_MS, now_ms);
        if !self.may_have_all()
            || (now_ms < self.read_ms + STALLED_INPUT_MS && !self.stopping_ms.is_some_and(is_past_writing))
        {
            return;
        }
        // The session sees nothing of a TLS record until all of it is there.
        if now_ms < self.read_ms + HUNG_CLIENT_MS && self.stream.has_unread() {
            return;
        }
        if !self.session.may_go_on(now_ms) || (self.is_hurried && self.session.looks_whole()) {
            self.finish();
        } else if self.last_byte == LastByte::Kept && self.session.looks_whole() {
            self.last_byte = LastByte::Given { bytes: 0, since_ms: now_ms };
        }
    }

    /// A short request runs only when its reply need not be kept back for long, since its client may have a short timeout.
    fn await_rest(&mut self, known_bytes: u64, known_ms: Millis, now_ms: Millis) {
        // TLS may hang up with an alert, which shows only once what lies before it has been read.
        if self.waiting_bytes() > self.left_over.len() as u64 && self.stream.is_encrypted() && !self.has_ended
        {
            self.put_aside(READ_BYTES);
        }
        let bytes = self.waiting_bytes();
        let since_ms = if bytes > known_bytes || bytes == 0 { now_ms } else { known_ms };
        // A slow write would end unknown in the time that is left, so it waits until it is refused.
        let is_due = match self.session.last_write_took_ms() < SLOW_WRITE_MS {
            true => now_ms >= since_ms + DEFER_WHILE_STOPPING_MS,
            false => self.session.is_too_late(since_ms, now_ms),
        };
        let has_hung_up = self.stream.has_hung_up() || self.has_ended;
        if has_hung_up || (bytes == 0 && (self.is_hurried || !self.session.may_go_on(now_ms))) {
            self.finish();
        } else if bytes >= ONE_PIECE_BYTES as u64 || self.is_hurried || is_due {
            (self.last_byte, self.waits.ready_ms) = (LastByte::KeptAgain, Some(since_ms));
            // It is served for as long as a pipeline that the stop found under way.
            self.stopping_ms = Some(now_ms);
        } else {
            self.last_byte = LastByte::Given { bytes, since_ms };
        }
    }

    /// A socket holds megabytes, so a slow client can take replies for minutes while none is written.
    pub(super) fn note_fetching(&mut self, now_ms: Millis) {
        let is_lingering = matches!(self.phase, Phase::Lingering { .. });
        let is_watched = is_lingering || !self.stream.is_writable();
        let bytes = if is_watched { self.stream.unacknowledged_bytes() } else { 0 };
        if bytes < std::mem::replace(&mut self.unacknowledged_bytes, bytes) {
            self.fetched_ms = now_ms;
            if is_lingering {
                self.linger(now_ms);
            }
        }
    }

    /// The router's network may end with it, so a reply counts as sent only once the other end has it. Even then a busy
    /// client may have yet to read the reply to a write, and would lose it if its next command met a closed socket.
    pub(super) fn linger(&mut self, now_ms: Millis) {
        let is_at_risk = self.session.may_send_before_reading() && !self.is_hurried;
        let read_by_ms = if is_at_risk { self.written_ms.max(self.fetched_ms) + HUNG_CLIENT_MS } else { 0 };
        self.unacknowledged_bytes = self.stream.unacknowledged_bytes();
        self.phase = match self.unacknowledged_bytes {
            0 if self.has_ended => Phase::Closed,
            0 => Phase::Lingering { until_ms: read_by_ms.max(now_ms + LINGER_MS) },
            _ => Phase::Lingering { until_ms: now_ms + HUNG_CLIENT_MS },
        };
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
        if !self.session.resends_pipelines()
            && self.stopping_ms.is_some_and(|it| now_ms >= it + HUNG_CLIENT_MS)
        {
            self.finish();
        }
        let hangs = !self.stream.is_writable() && now_ms >= self.moved_ms() + HUNG_CLIENT_MS;
        if (lacks_login && self.is_stranger())
            || self.stopping_ms.is_some_and(|since_ms| hangs || now_ms >= since_ms + STOP_WITHIN_MS)
            || matches!(self.phase, Phase::Lingering { until_ms } if now_ms >= until_ms)
        {
            self.phase = Phase::Closed;
        }
    }
}
