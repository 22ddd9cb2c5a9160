//! One client's socket and RESP session, from the first byte to a clean close.

mod moving;
mod stopping;
mod waits;

use std::collections::VecDeque;
use std::io::Write;

use countersign_net::{LinkError, Stream};
use countersign_resp::{Admission, HUNG_CLIENT_MS, Replied, Service, Session};
use countersign_types::Millis;

use crate::gauges::Counts;
use crate::limits::{HANDSHAKE_BYTES, MOST_BYTES_OF_ONE_ANONYMOUS, STALLED_INPUT_MS, WRITES_PER_VISIT};
use moving::Stay;
use stopping::LastByte;
use waits::Waits;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// The replies that are owed go out. Input is read and dropped, since a client may read nothing until it has
    /// written all.
    Finishing,
    Lingering {
        until_ms: Millis,
    },
    Closed,
}

/// Tells a client that there is no room for it, unless that would take a handshake.
pub fn say_full(stream: &mut Stream) {
    if !stream.is_encrypted() {
        // Best effort: it is closed either way.
        let _ = stream.socket.write(b"-ERR max number of clients reached\r\n");
    }
}

pub struct Connection {
    pub stream: Stream,
    pub session: Session,
    phase: Phase,
    /// Input that the session had no room for, and whether the stream has ended.
    left_over: VecDeque<u8>,
    has_ended: bool,
    /// Replies that have left while failures stopped later requests, and how many bytes had come by then.
    horizons: VecDeque<(Replied, u64)>,
    /// When it was accepted, or last seen logged in.
    trusted_ms: Millis,
    written_ms: Millis,
    read_ms: Millis,
    /// What its socket had yet to deliver at the last tick, and when that last shrank.
    unacknowledged_bytes: usize,
    fetched_ms: Millis,
    /// Since when the session has refused everything, and whether its replies were held back at the last visit.
    refusing_ms: Option<Millis>,
    holds_replies: bool,
    waits: Waits,
    /// When it was told to [stop](Connection::stop).
    stopping_ms: Option<Millis>,
    last_byte: LastByte,
    stay: Stay,
    /// Whether it is to close soon after its replies have arrived, though its client may not have read them.
    pub is_hurried: bool,
}

impl Connection {
    pub fn new(stream: Stream, session: Session, now_ms: Millis) -> Self {
        let (left_over, has_ended, horizons) = Default::default();
        Self {
            stream,
            session,
            phase: Phase::Open,
            left_over,
            has_ended,
            horizons,
            trusted_ms: now_ms,
            written_ms: now_ms,
            read_ms: now_ms,
            unacknowledged_bytes: 0,
            fetched_ms: now_ms,
            refusing_ms: None,
            holds_replies: false,
            waits: Waits::default(),
            stopping_ms: None,
            last_byte: LastByte::Kept,
            stay: Stay::Free,
            is_hurried: false,
        }
    }

    pub fn can_read(&self) -> bool {
        self.has_room_for_input() && !self.is_leaving()
    }

    fn has_room_for_input(&self) -> bool {
        match self.phase {
            Phase::Open => self.takes_input() && self.has_input() && self.session.wanted_bytes() > 0,
            Phase::Finishing | Phase::Lingering { .. } => self.stream.is_readable() && !self.has_ended,
            Phase::Closed => false,
        }
    }

    fn has_input(&self) -> bool {
        self.stream.is_readable() || !self.left_over.is_empty()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.session.buffered_bytes() + self.left_over.len() + self.stream.held_bytes()
    }

    pub fn can_write(&self) -> bool {
        self.stream.is_writable() && !self.output().is_empty() && !self.holds_replies
    }

    /// Whether closing it would make no stock client repeat a write. Either its client has long since timed out or hangs,
    /// or it only reads, and is slow to fetch its replies or to finish what it has begun.
    pub fn may_be_evicted(&self, now_ms: Millis) -> bool {
        now_ms >= self.session.reader_behind_since_ms().unwrap_or(self.moved_ms()) + HUNG_CLIENT_MS
    }

    /// When its client last showed that it does not hang.
    fn moved_ms(&self) -> Millis {
        self.read_ms.max(self.written_ms).max(self.fetched_ms)
    }

    /// Whether it is between two pipelines.
    pub fn is_at_rest(&self, now_ms: Millis) -> bool {
        let may_resend = self.session.resends_pipelines() && !self.session.has_paused(now_ms);
        self.session.is_idle() && !self.session.is_midway() && !self.has_input() && !may_resend
    }

    /// Whether it has no login, and is not finishing a pipeline that it began with one.
    pub fn is_stranger(&self) -> bool {
        self.session.trusted_ms().is_none()
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// What it may be holding, if it is a stranger's. TLS does not tell what it buffers, but neither it nor
    /// the session can hold much more than has passed through.
    pub fn anonymous_bytes(&mut self) -> Option<usize> {
        if !self.is_stranger() {
            self.stream.traffic_bytes = 0;
            return None;
        }
        Some(match self.stream.traffic_bytes {
            0 => 0,
            traffic => (HANDSHAKE_BYTES + traffic).min(MOST_BYTES_OF_ONE_ANONYMOUS),
        })
    }

    /// Reads once, and no more than its share, so that a busy client cannot keep the others waiting. Returns
    /// how many bytes came.
    pub fn read(&mut self, service: &mut Service, admission: Admission, most_bytes: usize) -> usize {
        // A refusal may have ended since the last visit, and one that this input begins is new.
        self.refusing_ms.take_if(|_| !self.session.refuses_everything());
        let (admission, sent_ms) = self.date_input(admission, service.now_ms);
        let open = self.phase == Phase::Open;
        let share = if open { self.session.wanted_bytes().min(most_bytes) } else { most_bytes };
        let mut count = 0;
        self.session.prefetch(None);
        let more = if self.left_over.is_empty() {
            self.stream.read(share, |bytes| {
                let rest = match open {
                    true if self.left_over.is_empty() => {
                        self.session.handle_bytes(service, admission, sent_ms, bytes)
                    }
                    true => bytes,
                    false => &[],
                };
                count += bytes.len() - rest.len();
                self.left_over.extend(rest);
            })
        } else {
            let (first, _) = self.left_over.as_slices();
            let piece = &first[..first.len().min(share)];
            count = piece.len() - self.session.handle_bytes(service, admission, sent_ms, piece).len();
            self.left_over.drain(..count);
            if self.left_over.len() <= self.left_over.capacity() / 4 {
                self.left_over.shrink_to_fit();
            }
            Ok(!self.has_ended)
        };
        self.has_ended |= matches!(more, Ok(false));
        if count > 0 {
            self.read_ms = service.now_ms;
        }
        match (more, self.phase) {
            (Err(_), _) => self.phase = Phase::Closed,
            (Ok(false), Phase::Lingering { .. }) => self.linger(service.now_ms),
            // A user who is still writing has not read the last replies yet.
            (Ok(true), Phase::Lingering { .. }) if count > 0 && !self.is_stranger() => {
                self.linger(service.now_ms)
            }
            _ if self.session.is_ending() || (self.has_ended && self.left_over.is_empty()) => self.finish(),
            _ => {}
        }
        self.pass_horizons(service);
        self.note_input(service.now_ms);
        count
    }

    /// Tells the session once it has had all that came before the replies to its failures left.
    fn pass_horizons(&mut self, service: &mut Service) {
        while self.left_over.is_empty()
            && let Some((replied, _)) =
                self.horizons.pop_front_if(|(_, arrived)| *arrived <= self.stream.delivered_bytes())
        {
            self.session.forget_failures(service, replied);
        }
    }

    pub fn write(&mut self, service: &mut Service, counts: &mut Counts, now_ms: Millis) {
        self.session.advance(service);
        self.refusing_ms = self.session.refuses_everything().then(|| self.refusing_ms.unwrap_or(now_ms));
        self.finish_after_pipeline(now_ms);
        self.holds_replies = self.phase == Phase::Open
            && self.refusing_ms.is_some_and(|since_ms| self.awaits_pause(since_ms, now_ms))
            && !self.session.is_output_due(now_ms);
        if matches!(self.phase, Phase::Open | Phase::Finishing)
            && !self.holds_replies
            && self.try_write(service, counts, now_ms).is_err()
        {
            self.phase = Phase::Closed;
        }
        self.note_socket(now_ms);
        self.note_input(now_ms);
    }

    /// A write that has begun to arrive when a refusal leaves is refused too, and on a full link there always is one. So
    /// refusals wait until the client has sent all that it will without them. Each wait may be twice as long as the last.
    fn awaits_pause(&self, refusing_ms: Millis, now_ms: Millis) -> bool {
        self.session.is_midway()
            && self.session.wanted_bytes() > 0
            && now_ms < self.read_ms + STALLED_INPUT_MS
            && now_ms < self.written_ms + self.written_ms.saturating_sub(refusing_ms)
    }

    /// Returns whether the connection now needs a visit.
    pub fn tick(&mut self, service: &mut Service, counts: &mut Counts, now_ms: Millis) -> bool {
        let (busy, was_stranger) = (!self.session.is_idle(), self.is_stranger());
        self.time_backlog();
        self.note_socket(now_ms);
        self.session.handle_tick(service, now_ms);
        self.session.shrink();
        self.trusted_ms = self.session.trusted_ms().unwrap_or(self.trusted_ms);
        self.note_fetching(now_ms);
        self.expire(counts, now_ms);
        self.gives_up_leaving(now_ms)
            || self.is_closed()
            || busy
            || self.can_read_ahead(now_ms)
            || self.stopping_ms.is_some()
            || was_stranger != self.is_stranger()
    }

    fn try_write(
        &mut self,
        service: &mut Service,
        counts: &mut Counts,
        now_ms: Millis,
    ) -> Result<(), LinkError> {
        let mut horizon = None;
        for _ in 0..WRITES_PER_VISIT {
            if !self.stream.is_writable() || (!self.stream.has_unsent() && self.output().is_empty()) {
                break;
            }
            // Just after the write, the client's answer to it could already be there.
            if let Some(replied) = self.session.replied() {
                horizon = Some((replied, self.stream.arrived_bytes()?));
            }
            let count = self.stream.write(&self.session.output()[..self.output().len()])?;
            self.session.advance_output(service, count);
            self.written_ms = now_ms;
            counts.socket_writes += 1;
            counts.output_bytes += count as u64;
        }
        if horizon.is_some() && self.session.output().is_empty() && !self.stream.has_unsent() {
            self.horizons.extend(horizon);
            self.pass_horizons(service);
        }
        let done = self.session.is_closed() || (self.phase == Phase::Finishing && self.session.is_idle());
        if done && !self.stream.has_unsent() {
            self.stream.finish()?;
            self.linger(now_ms);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
