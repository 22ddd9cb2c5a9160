//! One client's socket and RESP session, from the first byte to a clean close.

use std::io::Write;

use countersign_net::{LinkError, Stream};
use countersign_resp::{Admission, Service, Session};
use countersign_types::Millis;

use crate::gauges::Counts;
use crate::limits::{
    HANDSHAKE_BYTES, LINGER_MS, LOGIN_WITHIN_MS, MOST_BYTES_OF_ONE_ANONYMOUS, PROMPT_MS, WRITES_PER_VISIT,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// No more input is taken, and the replies that are owed go out.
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
    /// When it was accepted, or last seen logged in.
    trusted_ms: Millis,
    written_ms: Millis,
}

impl Connection {
    pub fn new(stream: Stream, session: Session, now_ms: Millis) -> Self {
        Self { stream, session, phase: Phase::Open, trusted_ms: now_ms, written_ms: now_ms }
    }

    pub fn can_read(&self) -> bool {
        self.stream.is_readable()
            && match self.phase {
                Phase::Open => self.session.wanted_bytes() > 0,
                Phase::Lingering { .. } => true,
                Phase::Finishing | Phase::Closed => false,
            }
    }

    pub fn can_write(&self) -> bool {
        self.stream.is_writable() && !self.session.output().is_empty()
    }

    /// Whether input that comes now was not set off by the last reply: another is owed, or it lay idle in a pool.
    pub fn sends_unprompted(&self, now_ms: Millis) -> bool {
        !self.session.is_idle() || now_ms >= self.written_ms + PROMPT_MS
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// What it may be holding, if it is not logged in. TLS does not tell what it buffers, but neither it nor
    /// the session can hold much more than has passed through.
    /// What a user sent before its login ended does not count, or a new password would close its whole pool.
    pub fn anonymous_bytes(&mut self) -> Option<usize> {
        if self.session.is_authenticated() {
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
    pub fn read(
        &mut self,
        service: &mut Service,
        admission: Admission,
        sent_ms: Millis,
        most_bytes: usize,
    ) -> usize {
        let open = self.phase == Phase::Open;
        let share = if open { self.session.wanted_bytes().min(most_bytes) } else { most_bytes };
        let mut count = 0;
        self.session.prefetch(None);
        let more = self.stream.read(share, |bytes| {
            count += bytes.len();
            if open {
                self.session.handle_bytes(service, admission, sent_ms, bytes);
            }
        });
        match more {
            Ok(true) => {}
            Ok(false) if open => self.phase = Phase::Finishing,
            Ok(false) | Err(_) => self.phase = Phase::Closed,
        }
        count
    }

    pub fn write(&mut self, service: &mut Service, counts: &mut Counts, now_ms: Millis) {
        self.session.advance(service);
        if matches!(self.phase, Phase::Open | Phase::Finishing)
            && self.try_write(service, counts, now_ms).is_err()
        {
            self.phase = Phase::Closed;
        }
    }

    /// Takes no more commands, and closes once those already taken are answered.
    pub fn finish(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Finishing;
        }
    }

    /// Returns whether the connection now needs a visit.
    pub fn tick(&mut self, service: &mut Service, counts: &mut Counts, now_ms: Millis) -> bool {
        let (busy, was_authenticated) = (!self.session.is_idle(), self.session.is_authenticated());
        if was_authenticated {
            self.trusted_ms = now_ms;
        }
        let expired = match self.phase {
            Phase::Lingering { until_ms } => now_ms >= until_ms,
            _ => now_ms >= self.trusted_ms + LOGIN_WITHIN_MS,
        };
        if expired {
            counts.login_timeouts += u64::from(self.phase == Phase::Open);
            self.phase = Phase::Closed;
        }
        self.session.handle_tick(service, now_ms);
        self.session.shrink();
        expired || busy || was_authenticated != self.session.is_authenticated()
    }

    fn try_write(
        &mut self,
        service: &mut Service,
        counts: &mut Counts,
        now_ms: Millis,
    ) -> Result<(), LinkError> {
        for _ in 0..WRITES_PER_VISIT {
            if !self.stream.is_writable() || (!self.stream.has_unsent() && self.session.output().is_empty()) {
                break;
            }
            let count = self.stream.write(self.session.output())?;
            self.session.advance_output(service, count);
            self.written_ms = now_ms;
            counts.socket_writes += 1;
            counts.output_bytes += count as u64;
        }
        let done = self.session.is_closed() || (self.phase == Phase::Finishing && self.session.is_idle());
        if done && !self.stream.has_unsent() {
            self.stream.finish()?;
            self.phase = Phase::Lingering { until_ms: now_ms + LINGER_MS };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_does_not_log_in_is_closed_for_idling() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        for (input, is_closed) in [("AUTH sesame\r\n", false), ("AUTH wrong\r\n", true)] {
            let socket = mio::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut connection =
                Connection::new(Stream::accepted(socket, None).unwrap(), Session::new(&mut service), 0);
            connection.session.handle_bytes(&mut service, Admission::Admit, 0, input.as_bytes());
            let mut counts = Counts::default();
            connection.tick(&mut service, &mut counts, LOGIN_WITHIN_MS - 1);
            assert!(!connection.is_closed());
            connection.tick(&mut service, &mut counts, LOGIN_WITHIN_MS);
            assert_eq!((connection.is_closed(), counts.login_timeouts), (is_closed, is_closed.into()));
        }
    }
}
