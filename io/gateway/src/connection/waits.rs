//! Since when a connection's input has waited, which [counts toward its time](countersign_resp::Session::date_backlog).

use countersign_resp::Admission;
use countersign_types::Millis;

use super::{Connection, Phase};
use crate::limits::{READ_AHEAD_AFTER_MS, READ_BYTES, READS_AHEAD_PER_VISIT};

#[derive(Default)]
pub(super) struct Waits {
    /// Since when there has been input that the session has not taken, and how many bytes had been read by then. Its client
    /// may have begun a pipeline then.
    backlog: Option<(Millis, u64)>,
    /// Since when the session has had room for that input, so that only the router has kept it waiting.
    pub(super) ready_ms: Option<Millis>,
    /// The turn whose event began that wait. The input may have come while the loop slept, or just then.
    seen_ms: Millis,
    /// How many bytes had come when that wait was last found to have left them no time.
    late_bytes: u64,
}

impl Connection {
    /// Notes input that may have come as early as `since_ms`, or that there is none.
    ///
    /// The socket may be empty while the rest of a pipeline still waits in the client. So a backlog lasts until the
    /// session could take more, and has no part of a request.
    pub fn note_input(&mut self, since_ms: Millis) {
        if self.has_input() {
            self.waits.backlog.get_or_insert((since_ms, self.stream.delivered_bytes()));
        } else if self
            .waits
            .backlog
            .take_if(|_| self.session.wanted_bytes() > 0 && !self.session.is_midway())
            .is_some()
        {
            self.session.time_backlog(None, false);
        }
        self.waits.ready_ms = self.has_room_for_input().then(|| self.waits.ready_ms.unwrap_or(since_ms));
    }

    /// The same for an event of this turn.
    pub fn note_event(&mut self, since_ms: Millis, now_ms: Millis) {
        if self.waits.ready_ms.is_none() {
            self.waits.seen_ms = now_ms;
        }
        self.note_input(since_ms);
    }

    /// What becomes of the next input, and when its time began.
    pub(super) fn date_input(&mut self, offered: Admission, now_ms: Millis) -> (Admission, Millis) {
        let ready_ms = self.waits.ready_ms.take().unwrap_or(now_ms);
        self.session.note_seen(ready_ms.max(self.waits.seen_ms));
        let (since_ms, before) = *self.waits.backlog.get_or_insert((now_ms, self.stream.delivered_bytes()));
        if self.session.is_too_late(ready_ms, now_ms) {
            self.waits.late_bytes = self.stream.arrived_bytes().unwrap_or(u64::MAX);
        }
        let bytes = || self.stream.arrived_bytes().map_or(u64::MAX, |arrived| arrived - before);
        let dated = self.session.date_backlog(since_ms, now_ms, bytes);
        let is_too_late =
            self.has_late_bytes() || dated == Some(Admission::Refuse) || self.has_stopped_serving(now_ms);
        (if is_too_late { Admission::Refuse } else { offered }, dated.map_or(ready_ms, |_| since_ms))
    }

    fn has_late_bytes(&self) -> bool {
        self.stream.delivered_bytes().saturating_sub(self.left_over.len() as u64) < self.waits.late_bytes
    }

    /// Whether its client is about to resend a pipeline, unless the rest of that is read and refused at once.
    pub fn must_read_on(&self, now_ms: Millis) -> bool {
        let is_late = |since_ms| self.session.is_too_late(since_ms, now_ms) || self.has_late_bytes();
        let is_silent = self.session.resends_pipelines() && self.waits.ready_ms.is_some_and(is_late);
        (is_silent || self.session.must_read_on()) && self.can_read()
    }

    /// Tells the session how long its backlog has lasted, and whether the router keeps the client from writing the rest.
    pub(super) fn time_backlog(&mut self) {
        let is_full =
            self.left_over.len() + READS_AHEAD_PER_VISIT * READ_BYTES >= self.session.read_ahead_bytes();
        let is_blocked = is_full && self.stream.is_readable() && !self.has_ended;
        self.session.time_backlog(self.waits.backlog.map(|(since_ms, _)| since_ms), is_blocked);
    }

    /// Tells the session what lies in the socket, if its client's timer is running down.
    #[inline]
    pub(super) fn note_socket(&mut self, now_ms: Millis) {
        let (unread_bytes, unsent_bytes) = match self.session.watches_socket(now_ms) {
            true => (self.waiting_bytes() as usize, self.stream.unacknowledged_bytes()),
            false => (0, 0),
        };
        self.session.note_socket(unread_bytes, unsent_bytes);
    }

    /// The input that has come, and that the session has not had.
    pub(super) fn waiting_bytes(&mut self) -> u64 {
        let unread = self.stream.arrived_bytes().map_or(0, |arrived| arrived - self.stream.delivered_bytes());
        unread + self.left_over.len() as u64
    }

    pub fn can_read_ahead(&self, now_ms: Millis) -> bool {
        self.left_over.len() < self.session.read_ahead_bytes()
            && self.takes_input()
            && self.stream.is_readable()
            && !self.has_ended
            && self.waits.backlog.is_some_and(|(since_ms, _)| now_ms >= since_ms + READ_AHEAD_AFTER_MS)
    }

    /// Takes input off the socket that the session has no room for yet. Returns how many bytes came.
    pub fn read_ahead(&mut self, now_ms: Millis) -> usize {
        let before = self.left_over.len();
        for _ in 0..READS_AHEAD_PER_VISIT {
            if !self.can_read_ahead(now_ms) {
                break;
            }
            self.read_ms = now_ms;
            self.put_aside(READ_BYTES);
        }
        self.left_over.len() - before
    }

    pub(super) fn put_aside(&mut self, most_bytes: usize) {
        match self.stream.read(most_bytes, |bytes| self.left_over.extend(bytes)) {
            Ok(is_open) => self.has_ended = !is_open,
            Err(_) => self.phase = Phase::Closed,
        }
    }
}
