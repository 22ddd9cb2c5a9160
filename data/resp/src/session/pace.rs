//! How fast a connection is read, and when its requests' time begins and ends.
//!
//! A session that has much work queued stops reading, and leaves the rest in the socket. That wait does not count toward
//! a request's time while all goes well, so a bulk load is slowed and not refused. [It does](Session::date_backlog) once
//! requests run out of time, and for a client that would resend the pipeline. And if results have stopped coming the
//! session reads on, so that in an outage a pipeline's requests run out of time together and not one lot after another.

use std::hash::BuildHasher;

use countersign_types::Millis;
use countersign_types::rate::Terms;

use super::room::Room;
use super::{Admission, ENTRY_BYTES, Session};
use crate::frame::{BRIEF, OVERLOADED};
use crate::job::Task;
use crate::lanes::{Entry, Outcome, State, Ticket};
use crate::limits::{
    ANSWER_WITHIN_MS, BACKGROUND_KEYS, CLIENT_TIMEOUT_MS, EXPLAINED_BYTES, HELD_BACK_MS, HUNG_CLIENT_MS,
    LATE_TRANSFER_MS, LEAST_REQUEST_BYTES, MAX_KEPT_REQUESTS, MAX_QUEUED_TRIPS, MAX_REQUESTS,
    MAX_UNAUTHENTICATED_BYTES, MAX_WRITING_BYTES, ONE_PIECE_BYTES, OVERDUE_MS, PAUSE_MS, RATED_LOTS_PER_S,
    SHARE_REQUESTS, SHORT_PIPELINE_BYTES, SLOW_LINK_BYTES_PER_MS, SMALL_RESULT_BYTES, STALLED_MS,
};
use crate::login::Lapse;
use crate::request::CommandId;
use crate::service::Service;

/// Whether results are coming.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Moving,
    /// None has come for [`STALLED_MS`].
    Stalled,
    /// The same, and the input that the session has no room for is [about to be late](OVERDUE_MS).
    Overdue,
    /// The session is full of replies that its client will not read until it has written all, and would time out and
    /// resend if the session waited for it. So the rest of its input is refused.
    Jammed,
}

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// A moving average of the size of requests.
    usual_bytes: usize,
    progress: Progress,
    /// Whether no result has come since the last tick, and the last tick that followed one or had no request waiting.
    is_quiet: bool,
    moved_ms: Millis,
    /// Whether a large result has come since the last tick, and until when the latest excuses late reads.
    had_large_reply: bool,
    flowing_until_ms: Millis,
    /// Whether the requests that wait are of a [deep pipeline](crate::limits::MAX_QUEUED_MS), and for how long results
    /// have kept coming so.
    pub(super) was_deep: bool,
    pub(super) paced_ms: Millis,
    /// When input last came, and when output last left.
    pub(super) read_ms: Millis,
    written_ms: Millis,
    /// When the time of the newest request began, with its first byte.
    pub(super) newest_ms: Millis,
    /// The bytes that have come since input last found the session at rest.
    pipeline_bytes: usize,
    /// When the last two requests failed that had used up their time, the earlier first.
    late_ms: [Option<Millis>; 2],
    /// When the oldest request arrived whose reply has not been written.
    pub(super) unwritten_ms: Option<Millis>,
    /// When the request or the transaction began that its client has yet to finish.
    pub(super) unfinished_ms: Option<Millis>,
    /// When the last write arrived that has been answered.
    pub(super) wrote_ms: Option<Millis>,
    pub(super) write_took_ms: Millis,
    /// Whether a write has been answered since its client last paused for longer than any pipeline does. That write may be
    /// of the pipeline that is coming in, however old it is.
    pub(super) has_just_written: bool,
    /// The same since input last found the session at rest.
    pub(super) has_piece_written: bool,
    /// Since when its client has been timing a pipeline that is not all read, and whether the rest is refused for that.
    timer_ms: Option<Millis>,
    is_cut_short: bool,
    /// Whether input lies unread.
    has_backlog: bool,
    /// What its socket holds each way, if it [watches](Session::watches_socket) that.
    unread_bytes: usize,
    unsent_bytes: usize,
    /// These two are the [`Service`]'s.
    pub(super) room: Room,
    pub(super) lag_ms: Millis,
    /// What the session held when it began to refuse input that it had no room for.
    jammed_bytes: usize,
}

impl Pace {
    #[inline]
    pub(super) fn note_request(&mut self, bytes: usize) {
        self.usual_bytes = (7 * self.usual_bytes + bytes) / 8;
    }

    #[inline]
    pub(super) fn note_success(&mut self) {
        self.is_quiet = false;
        if self.progress == Progress::Overdue {
            self.progress = Progress::Stalled;
        }
    }

    #[inline]
    pub(super) fn note_large_reply(&mut self) {
        self.had_large_reply = true;
    }

    #[inline]
    pub(super) fn is_overdue(&self) -> bool {
        self.progress == Progress::Overdue || self.must_read_on()
    }

    /// Whether its client would resend if the session waited for room.
    #[inline]
    fn must_read_on(&self) -> bool {
        self.progress == Progress::Jammed || self.is_cut_short
    }

    /// When this request's time began.
    pub(super) fn began_ms(&self, entry: &Entry) -> Millis {
        self.timer_ms.map_or(entry.arrived_ms, |timer_ms| timer_ms.min(entry.arrived_ms))
    }

    #[inline]
    pub(super) fn note_written(&mut self, now_ms: Millis) {
        self.written_ms = now_ms;
        if self.progress == Progress::Jammed {
            self.progress = Progress::Stalled;
        }
    }

    pub(super) fn note_failure(&mut self, arrived_ms: Millis, now_ms: Millis) {
        if now_ms >= arrived_ms + OVERDUE_MS {
            self.late_ms = [self.late_ms[1], Some(now_ms)];
        }
    }
}

/// Roughly, for an entry that has its result.
fn reply_bytes(entry: &Entry) -> usize {
    (entry.bytes as usize).saturating_sub(ENTRY_BYTES + entry.writing_bytes as usize)
}

fn transfer_ms(bytes: usize) -> Millis {
    (bytes / SLOW_LINK_BYTES_PER_MS) as Millis
}

impl Session {
    /// How much to read next: none while the session is full, or else the connection's fair share.
    pub fn wanted_bytes(&self) -> usize {
        // A client that writes a whole pipeline before it reads is owed its replies, though its login lapses meanwhile.
        let is_trusted = self.login.trusted_ms.is_some() || self.login.lapse != Lapse::Never;
        let max_bytes = if is_trusted { self.most_held_bytes() } else { MAX_UNAUTHENTICATED_BYTES };
        // A run of refusals takes one entry.
        let has_room = match self.pace.is_overdue() {
            true => self.waiting.len() + self.lanes.len() < 4 * MAX_REQUESTS,
            false => !self.is_full(),
        };
        if self.ending || self.is_paced() || !has_room || self.held_bytes() >= max_bytes {
            return 0;
        }
        max_bytes.min(SHARE_REQUESTS * self.pace.usual_bytes.max(LEAST_REQUEST_BYTES))
    }

    #[inline]
    pub(super) fn most_held_bytes(&self) -> usize {
        let Pace { room, jammed_bytes, .. } = self.pace;
        match self.pace.must_read_on() {
            true => room.held_bytes().max(jammed_bytes) + room.refusal_bytes(),
            false => room.held_bytes(),
        }
    }

    /// Whether input whose time began at `since_ms` has too little of it left to be sent.
    #[inline]
    pub fn is_too_late(&self, since_ms: Millis, now_ms: Millis) -> bool {
        self.deadline_clock(now_ms) >= since_ms + OVERDUE_MS
    }

    /// Says since when input has lain unread, and whether that keeps the client from writing more. Call it before each
    /// tick, and when no input is left.
    pub fn time_backlog(&mut self, since_ms: Option<Millis>, is_blocked: bool) {
        let library = self.login.library;
        let is_timed = library.times_whole_pipelines() || (library.times_only_writing() && is_blocked);
        self.pace.timer_ms = since_ms.filter(|_| is_timed || self.pace.is_cut_short);
        self.pace.has_backlog = since_ms.is_some();
        self.pace.is_cut_short &= since_ms.is_some();
    }

    /// Whether it needs [`Session::note_socket`] before each tick and after each write.
    #[inline]
    pub fn watches_socket(&self, now_ms: Millis) -> bool {
        let oldest_ms = || self.lanes.unanswered().next().map(|it| it.arrived_ms);
        self.login.library.times_whole_pipelines()
            && self
                .pace
                .timer_ms
                .into_iter()
                .chain(oldest_ms())
                .any(|since_ms| now_ms >= since_ms + STALLED_MS)
    }

    /// Says how much input waits for it, and how much of its output has yet to reach the client.
    #[inline]
    pub fn note_socket(&mut self, unread_bytes: usize, unsent_bytes: usize) {
        (self.pace.unread_bytes, self.pace.unsent_bytes) = (unread_bytes, unsent_bytes);
    }

    /// Whether its client is about to resend a pipeline, unless the rest of that is read and refused at once.
    pub fn must_read_on(&self) -> bool {
        self.pace.must_read_on()
    }

    /// If its client has never sent a write: since when it has had replies to fetch, or a request or a transaction to finish.
    pub fn reader_behind_since_ms(&self) -> Option<Millis> {
        let since_ms = self.pace.unwritten_ms.into_iter().chain(self.pace.unfinished_ms).min();
        since_ms.filter(|_| !self.has_any_write())
    }

    /// For input that may have lain unread since `since_ms`, with `bytes` of its pipeline come so far. If that wait counts
    /// toward its time, says whether enough is left to send it. Its arrival is then `since_ms`.
    #[inline]
    pub fn date_backlog(
        &self,
        since_ms: Millis,
        now_ms: Millis,
        bytes: impl FnOnce() -> u64,
    ) -> Option<Admission> {
        // One stuck command is no reason to refuse all behind it. With more, each lot would wait out its own time.
        let is_failing =
            self.pace.late_ms[0].is_some_and(|ms| ms >= since_ms && now_ms < ms + 2 * ANSWER_WITHIN_MS);
        let is_slow_log = || self.logging.has_held_up_input(since_ms) && bytes() <= SHORT_PIPELINE_BYTES;
        let is_late = self.is_too_late(since_ms, now_ms);
        (self.login.library.times_whole_pipelines() || is_failing || is_slow_log()).then_some(if is_late {
            Admission::Refuse
        } else {
            Admission::Admit
        })
    }

    /// The time by which requests are judged to be late.
    #[inline]
    pub(super) fn deadline_clock(&self, now_ms: Millis) -> Millis {
        now_ms + self.login.library.earlier_ms() + self.pace.lag_ms
    }

    /// The same for all connections of one user from one host, which together get one share of an overloaded router.
    pub fn client(&self, service: &Service) -> u64 {
        let name = self.login.user.as_ref().map(|user| &user.name);
        service.hasher.hash_one((name, self.login.address.map(|address| address.ip())))
    }

    /// Whether its output has a reply that must not wait any longer.
    pub fn is_output_due(&self, now_ms: Millis) -> bool {
        self.pace.unwritten_ms.is_some_and(|ms| self.deadline_clock(now_ms) >= ms + ANSWER_WITHIN_MS)
    }

    /// Whether its client would send a pipeline again from the start if the connection closed in the middle of it.
    pub fn resends_pipelines(&self) -> bool {
        self.login.library.resends_pipelines()
    }

    /// Whether large replies keep coming, so that a late read waits only for its turn. That excuses no silence toward a
    /// client that would resend for it.
    #[inline]
    pub(super) fn is_flowing(&self, now_ms: Millis) -> bool {
        (self.pace.had_large_reply || now_ms < self.pace.flowing_until_ms)
            && !self.login.library.times_whole_pipelines()
            && !self.pace.is_cut_short
            && (!self.resends_pipelines()
                || self.output.len() > 0
                || self.deadline_clock(now_ms) < self.pace.written_ms + ANSWER_WITHIN_MS)
    }

    #[inline]
    pub(super) fn note_input(&mut self, service: &Service, bytes: usize) {
        self.pace.room = service.room;
        if bytes == 0 {
            return;
        }
        if self.is_at_rest() {
            (self.pace.pipeline_bytes, self.pace.has_piece_written) = (0, false);
            self.pace.has_just_written &= service.now_ms < self.pace.read_ms + OVERDUE_MS;
        }
        self.pace.pipeline_bytes += bytes;
        self.pace.read_ms = service.now_ms;
    }

    #[inline]
    fn is_at_rest(&self) -> bool {
        self.is_idle() && !self.parser.is_midway() && !self.pace.has_backlog
    }

    /// Whether its client is surely not in the middle of a pipeline that has made a write.
    pub fn has_paused(&self, now_ms: Millis) -> bool {
        let pause_ms = if self.may_have_written() { HUNG_CLIENT_MS } else { PAUSE_MS };
        self.is_at_rest() && now_ms >= self.pace.read_ms + pause_ms
    }

    /// Whether the rest of a pipeline may yet come, though its input has stalled. Between two requests that looks the same as
    /// its end, so a pipeline gets all the time that its last reply can wait. That is unknown if its client times
    /// it whole, since it may have begun at any earlier request.
    pub fn may_go_on(&self, now_ms: Millis) -> bool {
        match self.parser.is_midway() {
            true => now_ms < self.pace.read_ms + HUNG_CLIENT_MS,
            false => {
                (self.may_have_written() || !self.looks_whole())
                    && !self.login.library.times_whole_pipelines()
                    && !self.is_too_late(self.pace.newest_ms, now_ms)
            }
        }
    }

    /// Whether what has come is so short that it is nearly always a whole pipeline.
    pub fn looks_whole(&self) -> bool {
        !self.parser.is_midway() && self.pace.pipeline_bytes < ONE_PIECE_BYTES
    }

    fn may_have_written(&self) -> bool {
        self.pace.wrote_ms.is_some() || !self.is_answered()
    }

    #[inline]
    fn has_any_write(&self) -> bool {
        self.pace.wrote_ms.is_some() || self.held.writing_bytes > 0
    }

    pub fn last_write_took_ms(&self) -> Millis {
        self.pace.write_took_ms
    }

    /// Whether the result of a read must give way to an error, in its turn to be answered.
    #[inline]
    pub(super) fn must_shed(&self, entry: &Entry, result: &State, now_ms: Millis) -> bool {
        if entry.writes() || !self.is_held_up(entry, now_ms) {
            return false;
        }
        let own_bytes = match result {
            State::Settled(Ok(reply)) => reply.len(),
            State::Done(frame) if frame.error_text().is_none() => frame.bytes(),
            _ => return false,
        };
        let is_snapshot = entry.job.as_ref().is_some_and(|job| matches!(job.task, Task::Snapshots { .. }));
        let bytes = own_bytes + if entry.part.is_some() { self.parts.joined.text.len() } else { 0 };
        let writes_later = || self.waiting.iter().any(|it| it.command.is_some_and(CommandId::writes));
        let is_whole = self.login.library.times_whole_pipelines();
        let has_written = if is_whole { self.pace.wrote_ms.is_some() } else { self.follows_write() };
        !is_snapshot
            && bytes > OVERLOADED.len()
            && self.would_time_out(entry, bytes, now_ms)
            && (has_written || self.held.writing_bytes > 0 || writes_later())
    }

    /// The same for a large result of writes, which becomes an unknown outcome. That is decided as it comes: later writes to
    /// its tags are about to leave, and must fail with it.
    #[inline]
    pub(super) fn must_shed_writes(&self, Ticket(number): Ticket, result: &Outcome, now_ms: Millis) -> bool {
        let bytes = result.as_ref().map_or(0, |reply| reply.len());
        if bytes < SMALL_RESULT_BYTES {
            return false;
        }
        let place = self.lanes.place(number);
        let entry = &self.lanes[place];
        // With asyncio, the time for a reply behind others has yet to begin.
        let is_timed = place == self.lanes.answered
            || (place > self.lanes.answered && self.login.library.times_whole_pipelines());
        is_timed
            && entry.flight.writes()
            && bytes >= SMALL_RESULT_BYTES * usize::from(entry.flight.commands)
            && self.is_held_up(entry, now_ms)
            && self.would_time_out(entry, bytes, now_ms)
            && !self.lanes.may_bring_only_copy(place)
    }

    /// Whether the cluster has kept a client waiting that would resend its writes if it timed out.
    #[inline]
    fn is_held_up(&self, entry: &Entry, now_ms: Millis) -> bool {
        self.resends_pipelines() && entry.has_left && now_ms >= self.pace.began_ms(entry) + STALLED_MS
    }

    /// Whether a reply of this size could no longer reach that client in time on a slow link.
    fn would_time_out(&self, entry: &Entry, bytes: usize, now_ms: Millis) -> bool {
        let began_ms = self.pace.began_ms(entry);
        if self.login.library.times_whole_pipelines() {
            return self.would_arrive_late(
                self.queued_bytes() + bytes,
                began_ms,
                self.deadline_clock(now_ms),
            );
        }
        // With asyncio, each reply has a timer of its own, which starts once the one before it has arrived.
        let waited_ms = now_ms.saturating_sub(began_ms.max(self.pace.written_ms));
        self.output.len() == 0
            && waited_ms >= STALLED_MS
            && waited_ms + transfer_ms(bytes) + LATE_TRANSFER_MS > CLIENT_TIMEOUT_MS
    }

    /// A short piece of input that comes after the reply to a write has left is nearly always a new pipeline.
    fn follows_write(&self) -> bool {
        self.pace.has_piece_written || (self.pace.has_just_written && !self.looks_whole())
    }

    /// Whether the first write of go-redis would have its reply too late, behind those of reads that had no cause to give way.
    #[inline]
    pub(super) fn is_late_to_write(
        &self,
        command: Option<CommandId>,
        arrived_ms: Millis,
        now_ms: Millis,
    ) -> bool {
        self.login.library.times_whole_pipelines()
            && now_ms >= arrived_ms + STALLED_MS
            && !self.has_any_write()
            && command.is_some_and(|it| it.writes() || it.name() == "exec")
            && self.would_arrive_late(self.queued_bytes(), arrived_ms, self.deadline_clock(now_ms))
    }

    /// Whether replies of this size need all the time that a pipeline of go-redis has left.
    fn would_arrive_late(&self, bytes: usize, began_ms: Millis, clock_ms: Millis) -> bool {
        clock_ms + transfer_ms(bytes) >= began_ms + ANSWER_WITHIN_MS + LATE_TRANSFER_MS
    }

    /// The replies that have been given, and have yet to reach its client.
    fn queued_bytes(&self) -> usize {
        self.output.len() + self.pace.unsent_bytes
    }

    /// Whether the rest of a pipeline must be refused now, since even its refusals need all the time that is left.
    fn has_too_much_left(&self, since_ms: Millis, now_ms: Millis) -> bool {
        let requests = self.pace.unread_bytes / self.pace.usual_bytes.max(LEAST_REQUEST_BYTES);
        self.login.library.times_whole_pipelines()
            && self.has_any_write()
            && now_ms >= since_ms + STALLED_MS
            && self.would_arrive_late(requests * BRIEF.len(), since_ms, self.deadline_clock(now_ms))
    }

    /// Whether refusals leave out their reason. Thousands of them would otherwise take longer to reach go-redis than it waits.
    #[inline]
    pub(super) fn is_brief(&self) -> bool {
        self.login.library.times_whole_pipelines() && self.output.len() >= EXPLAINED_BYTES
    }

    /// Whether the oldest request must end early, since the replies behind it need the rest of its time on a slow link.
    pub(super) fn holds_up_too_much(&self, oldest: &Entry, clock_ms: Millis) -> bool {
        let began_ms = self.pace.began_ms(oldest);
        let behind_bytes =
            || self.lanes.unanswered().filter(|it| !it.is_open()).map(reply_bytes).sum::<usize>();
        self.login.library.times_whole_pipelines()
            && self.has_any_write()
            && clock_ms >= began_ms + STALLED_MS + self.login.library.earlier_ms()
            && self.would_arrive_late(behind_bytes(), began_ms, clock_ms)
    }

    /// Whether its client is only guessed to be go-redis, and that would have given up on a pipeline that it had begun by
    /// `since_ms`. It has one timeout to write, and another to read.
    pub fn is_past_writing(&self, since_ms: Millis, now_ms: Millis) -> bool {
        self.login.library.times_whole_pipelines()
            && !self.parser.is_midway()
            && !self.login.is_known
            && now_ms >= since_ms + 2 * CLIENT_TIMEOUT_MS
    }

    /// Whether its client may send more before it has read the reply to a write.
    pub fn may_send_before_reading(&self) -> bool {
        self.pace.wrote_ms.is_some() && !self.login.library.takes_turns()
    }

    /// When the time of input begins that the caller dates at `arrived_ms`.
    #[inline]
    pub(super) fn input_began_ms(&self, arrived_ms: Millis) -> Millis {
        let is_held_back = self.pace.progress != Progress::Moving && self.is_deep();
        arrived_ms.saturating_sub(if is_held_back { HELD_BACK_MS } else { 0 })
    }

    pub(super) fn tick_pace(&mut self, now_ms: Millis) {
        let is_unfinished = self.parser.is_midway() || self.transaction.buffered_bytes() > 0;
        let pace = &mut self.pace;
        pace.unfinished_ms = is_unfinished.then(|| pace.unfinished_ms.unwrap_or(now_ms));
        if std::mem::take(&mut pace.had_large_reply) {
            pace.flowing_until_ms = now_ms + ANSWER_WITHIN_MS;
        }
        let had_result = !std::mem::replace(&mut pace.is_quiet, true);
        let since_ms = now_ms.saturating_sub(pace.moved_ms);
        if had_result && since_ms < STALLED_MS && pace.was_deep && !self.login.library.times_whole_pipelines()
        {
            pace.paced_ms += since_ms;
        }
        if had_result || self.lanes.unanswered().len() == 0 {
            pace.moved_ms = now_ms;
        }
        let is_unread = self.output.len() > 0 && now_ms >= self.pace.written_ms + STALLED_MS;
        if !self.pace.must_read_on() {
            self.pace.jammed_bytes = self.held_bytes();
        }
        self.pace.is_cut_short |= self.pace.timer_ms.is_some_and(|since_ms| {
            self.is_too_late(since_ms, now_ms) || self.has_too_much_left(since_ms, now_ms)
        });
        let is_old = |oldest: &Entry| self.deadline_clock(now_ms) >= oldest.arrived_ms + OVERDUE_MS;
        self.pace.progress = if is_unread
            && self.resends_pipelines()
            && (self.pace.progress == Progress::Jammed || self.held_bytes() >= self.pace.room.held_bytes())
        {
            Progress::Jammed
        } else if now_ms < self.pace.moved_ms + STALLED_MS {
            Progress::Moving
        } else if !self.is_flowing(now_ms)
            && self.lanes.unanswered().next().is_some_and(is_old)
            && (self.pace.progress == Progress::Overdue || self.is_full() && self.waits_for_cluster())
        {
            Progress::Overdue
        } else {
            Progress::Stalled
        };
    }

    /// How many unanswered entries may have their commands leave.
    #[inline]
    pub(super) fn reach(&self) -> usize {
        // Replies that wait for the oldest request can be freed only by finishing it.
        // And those that are on their way must fit too, so a pipeline runs less far ahead when they are large.
        let most = self.pace.room.held_bytes();
        match self.held_bytes() {
            // What left now would have no time, and keep the session full after its reply.
            _ if self.pace.is_overdue() => 0,
            held if held >= most => usize::from(self.output.len() < most),
            _ => 1 + (most >> (1 + self.lanes.usual_reply_bytes).next_power_of_two().ilog2()),
        }
    }

    /// Whether further requests would use up their time behind those that it has.
    #[inline]
    pub(super) fn is_paced(&self) -> bool {
        (self.is_deep() && self.pace.progress == Progress::Moving) || self.logging.is_behind
    }

    #[inline]
    pub(super) fn is_deep(&self) -> bool {
        self.lanes.is_deep() || self.waiting.len() >= 2 * MAX_QUEUED_TRIPS || self.is_ahead_of_terms()
    }

    /// What a router holds back for its user's terms would use up its time there, so most of a pipeline stays unread.
    #[inline]
    fn is_ahead_of_terms(&self) -> bool {
        self.terms().is_some_and(|terms| {
            let by_rate =
                terms.allowance.map_or(usize::MAX, |it| it.per_s.get().div_ceil(RATED_LOTS_PER_S) as usize);
            self.lanes.unanswered().len()
                >= by_rate.min(if terms.is_background { BACKGROUND_KEYS } else { usize::MAX })
        })
    }

    /// Those on which its commands must be submitted, if its user has any.
    #[inline]
    pub fn terms(&self) -> Option<Terms<'_>> {
        self.login.user.as_ref()?.terms()
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.waiting.len() + self.lanes.unanswered().len() >= MAX_REQUESTS
            || self.lanes.len() >= MAX_KEPT_REQUESTS
            || self.held.writing_bytes >= MAX_WRITING_BYTES
    }

    /// Whether the cluster is what holds up most of its requests, and not its own client, its log or one that is stuck.
    fn waits_for_cluster(&self) -> bool {
        let open = self.lanes.unanswered().filter(|entry| entry.is_open()).count();
        let finished = self.lanes.unanswered().filter(|entry| entry.has_left && !entry.is_open()).count();
        self.lanes.has_flights() && open > finished + self.waiting.len()
    }
}
