//! Gives requests their replies, in order: when their results have come, or when their time has run out.

use countersign_types::command::Reply;
use countersign_types::spent::{Phase, Spent};
use countersign_types::{Failure, Millis, encoded, prefetch};

use super::Session;
use super::shown::{Ending, note_reply};
use crate::frame::{Frame, Protocol, TRY_AGAIN};
use crate::job::Task;
use crate::lanes::{Entry, State};
use crate::limits::{ANSWER_WITHIN_MS, MAX_LAG_MS};
use crate::scatter::Joined;
use crate::service::Service;

const PREFETCHED_REPLIES: usize = 16;
const TOO_LONG: &str = "it ran out of time before it had reached all its keys; name fewer at once";
const UNLOGGED: &str = "it ran out of time before its keys were logged; nothing was written";
const BEHIND: &str = "it ran out of time behind this connection's earlier commands; nothing was written";

impl Session {
    /// Answers the requests that are out of time. Call it at least every 100 ms.
    pub fn handle_tick(&mut self, service: &mut Service, now_ms: Millis) {
        (self.pace.room, self.pace.lag_ms) = (service.room, service.lag_ms.min(MAX_LAG_MS));
        self.check_login(service);
        self.login.tick(now_ms, self.has_paused(now_ms));
        self.logging.tick(now_ms);
        self.tick_pace(now_ms);
        self.tick_card(service, now_ms);
        self.advance(service);
        self.logging.note_progress(&service.access, now_ms);
        while self.must_give_up(now_ms) {
            self.give_up(service, now_ms);
        }
    }

    /// Answers the oldest request without its result.
    pub(super) fn give_up(&mut self, service: &mut Service, now_ms: Millis) {
        let (mut has_left, mut is_advancing) = (self.parts.joined.has_left, self.parts.joined.is_advancing);
        for entry in self.lanes.unanswered().take(self.oldest_entries()) {
            (has_left, is_advancing) = (has_left || entry.has_left, is_advancing || entry.is_advancing);
        }
        let oldest = self.lanes.answered;
        let awaits_log = self.logging.holds_first(self.lanes.number(oldest));
        let late = &mut self.lanes[oldest];
        let rest = if has_left { Phase::Other } else { Phase::Queue };
        if let Some(ending) = Ending::of(service, &self.login, late, (Spent::default(), rest)) {
            ending.note(service, &self.login, late, true);
        }
        let own =
            late.job.as_mut().and_then(|job| job.task.when_late(has_left, is_advancing, &service.cursors));
        let frame = own.unwrap_or_else(|| match late.part {
            Some(_) if is_advancing => Frame::error(TRY_AGAIN, TOO_LONG),
            _ if has_left => Frame::failure(&Failure::Unknown, late.writes()),
            // Even a sound log has yet to take the line of a write that has only just started.
            _ if awaits_log && self.logging.is_stalled(now_ms) => Frame::unlogged(),
            _ if awaits_log => Frame::error(TRY_AGAIN, UNLOGGED),
            _ => Frame::error(TRY_AGAIN, BEHIND),
        });
        self.answer(service, frame);
        self.advance(service);
    }

    /// Whether the oldest request is out of time. A read may outlast its own while large replies keep coming, since
    /// it then waits only for its turn. A write must not run after its client may have given up, so its time
    /// also ends that of the reads before it. And a `SNAPSHOT` has its extra time only while that makes no other request late.
    fn must_give_up(&self, now_ms: Millis) -> bool {
        let (is_flowing, now_ms) = (self.is_flowing(now_ms), self.deadline_clock(now_ms));
        let is_late = |entry: &Entry| {
            self.pace.began_ms(entry)
                + entry.job.as_ref().map_or(ANSWER_WITHIN_MS, |job| job.task.patience_ms())
                <= now_ms
        };
        let is_next_late = self
            .waiting
            .front()
            .is_some_and(|it| it.began_ms(self.pace.paced_ms) + ANSWER_WITHIN_MS <= now_ms);
        let is_snapshot =
            |entry: &Entry| entry.job.as_ref().is_some_and(|job| matches!(job.task, Task::Snapshots { .. }));
        self.lanes.unanswered().next().is_some_and(|it| {
            is_late(it) || (is_next_late && is_snapshot(it)) || self.holds_up_too_much(it, now_ms)
        }) && (!is_flowing
            || self.lanes.unanswered().any(|entry| entry.writes() && is_late(entry))
            || is_next_late)
    }

    /// Replies that have waited for an earlier one have left the processor's caches, so several are fetched together.
    pub(super) fn answer_settled(&mut self, service: &mut Service) {
        loop {
            let settled =
                self.lanes.unanswered().take(PREFETCHED_REPLIES).take_while(|entry| !entry.is_open());
            let end = settled.fold(self.lanes.answered, |end, entry| {
                if let State::Settled(Ok(reply)) = &entry.state {
                    prefetch::value::<[u8]>(reply);
                }
                end + 1
            });
            if end == self.lanes.answered {
                return self.lanes.trim();
            }
            while self.lanes.answered < end {
                self.answer_oldest(service);
            }
        }
    }

    #[inline]
    fn answer_oldest(&mut self, service: &mut Service) {
        let oldest = self.lanes.answered;
        let mut state = std::mem::take(&mut self.lanes[oldest].state);
        if self.must_shed(&self.lanes[oldest], &state, service.now_ms) {
            state = match state {
                State::Settled(_) => State::Settled(Err(Failure::Overloaded)),
                _ => State::Done(Frame::Overloaded),
            };
        }
        let entry = &self.lanes[oldest];
        let frame = match (state, entry.part) {
            (State::Settled(result), Some(part)) => {
                self.parts.joined.has_left |= entry.has_left;
                self.parts.joined.is_advancing |= entry.is_advancing;
                let Some(frame) = self.parts.joined.add(part, &result, entry.protocol) else {
                    return self.pass();
                };
                if frame == Frame::OK {
                    self.transaction.mark(&self.parts.joined.marks);
                }
                frame
            }
            (State::Settled(Ok(reply)), None)
                if let Some(length) =
                    encoded::string(&reply).map(<[u8]>::len).filter(|_| !entry.writes()) =>
            {
                note_reply(service, &self.login, entry, None);
                self.output.open(&mut service.spare_buffers).push_string(reply.0, length);
                return self.pass();
            }
            (State::Settled(result), None) => match result.map(|reply| reply.decode()) {
                Ok(Some(Reply::One(value))) => value.into(),
                other => Frame::failure(&other.err().unwrap_or(Failure::Unknown), entry.writes()),
            },
            (State::Done(frame), _) => frame,
            (State::Unread(count), _) => {
                let protocol = entry.protocol;
                (1..count).for_each(|_| self.put(service, Frame::Overloaded, protocol));
                Frame::Overloaded
            }
            _ => unreachable!("it is settled and unanswered"),
        };
        self.answer(service, frame);
    }

    /// Ends the oldest request, whatever becomes of the parts that it has left.
    fn answer(&mut self, service: &mut Service, frame: Frame) {
        let entry = &self.lanes[self.lanes.answered];
        note_reply(service, &self.login, entry, Some(&frame));
        let number = self.lanes.number(self.lanes.answered);
        let (protocol, is_whole, writes) = (entry.protocol, entry.part.is_none(), entry.writes());
        if writes {
            self.pace.write_took_ms = service.now_ms.saturating_sub(entry.arrived_ms);
        }
        if let Some(cause) = frame.cause() {
            self.pace.note_failure(entry.arrived_ms, service.now_ms);
            if writes {
                self.fail_with_dependents(number, cause);
            }
        }
        let frame = self.transaction.note_reply(number, frame);
        self.logging.outcomes.note_reply(number, &frame);
        self.put(service, frame, protocol);
        if is_whole {
            self.pass();
        } else {
            if self.parts.scattering.is_some() && self.is_oldest_scattering() {
                self.stop_scattering();
            }
            self.parts.joined = Joined::default();
            (0..self.oldest_entries()).for_each(|_| self.pass());
        }
    }

    #[inline]
    fn put(&mut self, service: &mut Service, frame: Frame, protocol: Protocol) {
        let is_brief = self.is_brief() && frame.error_text().is_some_and(|text| text.starts_with(TRY_AGAIN));
        let output = self.output.open(&mut service.spare_buffers);
        if is_brief { output.push_brief_refusal() } else { output.push(frame, protocol) }
    }

    #[inline]
    fn pass(&mut self) {
        let entry = &self.lanes[self.lanes.answered];
        self.pace.unwritten_ms.get_or_insert(entry.arrived_ms);
        if entry.writes() {
            self.pace.wrote_ms = Some(entry.arrived_ms);
            (self.pace.has_just_written, self.pace.has_piece_written) = (true, true);
        }
        self.held.pending_bytes -= entry.bytes as usize;
        self.held.writing_bytes -= entry.writing_bytes as usize;
        self.lanes.answered += 1 + usize::from(entry.seats);
    }

    /// How many unanswered entries the oldest request has. It is one too many while it has parts without one.
    fn oldest_entries(&self) -> usize {
        1 + self.lanes.unanswered().take_while(|entry| entry.part.is_some_and(|it| !it.is_last)).count()
    }

    fn is_oldest_scattering(&self) -> bool {
        self.oldest_entries() > self.lanes.unanswered().len()
    }
}
