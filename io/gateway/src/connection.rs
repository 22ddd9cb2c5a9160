//! One client's socket and RESP session, from the first byte to a clean close.

use std::collections::VecDeque;
use std::io::Write;

use countersign_net::{LinkError, Stream};
use countersign_resp::{Admission, Replied, Service, Session};
use countersign_types::Millis;

use crate::gauges::Counts;
use crate::limits::{
    HANDSHAKE_BYTES, LINGER_MS, LOGIN_WITHIN_MS, MOST_BYTES_OF_ONE_ANONYMOUS, PROMPT_MS, STALLED_INPUT_MS,
    WRITES_PER_VISIT,
};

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
    left_over: Vec<u8>,
    has_ended: bool,
    /// Replies that have left while failures stopped later requests, and how many bytes had come by then.
    horizons: VecDeque<(Replied, u64)>,
    /// When it was accepted, or last seen logged in.
    trusted_ms: Millis,
    written_ms: Millis,
    read_ms: Millis,
    /// Since when the session has refused everything, and whether its replies were held back at the last visit.
    refusing_ms: Option<Millis>,
    holds_replies: bool,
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
            refusing_ms: None,
            holds_replies: false,
        }
    }

    pub fn can_read(&self) -> bool {
        match self.phase {
            Phase::Open => {
                (self.stream.is_readable() || !self.left_over.is_empty()) && self.session.wanted_bytes() > 0
            }
            Phase::Lingering { .. } => self.stream.is_readable(),
            Phase::Finishing => self.stream.is_readable() && !self.has_ended,
            Phase::Closed => false,
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.session.buffered_bytes() + self.left_over.len()
    }

    pub fn can_write(&self) -> bool {
        self.stream.is_writable() && !self.session.output().is_empty() && !self.holds_replies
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
        // A refusal may have ended since the last visit, and one that this input begins is new.
        self.refusing_ms.take_if(|_| !self.session.refuses_everything());
        let open = self.phase == Phase::Open;
        let share = if open { self.session.wanted_bytes().min(most_bytes) } else { most_bytes };
        let mut count = 0;
        self.session.prefetch(None);
        let earlier = std::mem::take(&mut self.left_over);
        let mut deliver = |bytes: &[u8]| {
            count += bytes.len();
            if open {
                let rest = match self.left_over.is_empty() {
                    true => self.session.handle_bytes(service, admission, sent_ms, bytes),
                    false => bytes,
                };
                count -= rest.len();
                self.left_over.extend_from_slice(rest);
            }
        };
        let more = if earlier.is_empty() {
            self.stream.read(share, deliver)
        } else {
            deliver(&earlier);
            Ok(!self.has_ended)
        };
        self.has_ended |= matches!(more, Ok(false));
        if count > 0 {
            self.read_ms = service.now_ms;
        }
        match (more, self.phase) {
            (Err(_), _) | (Ok(false), Phase::Lingering { .. }) => self.phase = Phase::Closed,
            // A user who is still writing has not read the last replies yet.
            (Ok(true), Phase::Lingering { .. }) if count > 0 && self.session.is_authenticated() => {
                self.phase = Phase::Lingering { until_ms: service.now_ms + LINGER_MS };
            }
            _ if self.session.is_ending() || (self.has_ended && self.left_over.is_empty()) => self.finish(),
            _ => {}
        }
        self.pass_horizons(service);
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
        self.holds_replies = self.refusing_ms.is_some_and(|since_ms| self.awaits_pause(since_ms, now_ms));
        if matches!(self.phase, Phase::Open | Phase::Finishing)
            && !self.holds_replies
            && self.try_write(service, counts, now_ms).is_err()
        {
            self.phase = Phase::Closed;
        }
    }

    /// A write that has begun to arrive when a refusal leaves is refused too, and on a full link there always is one. So
    /// refusals wait until the client has sent all that it will without them. Each wait may be twice as long as the last.
    fn awaits_pause(&self, refusing_ms: Millis, now_ms: Millis) -> bool {
        self.phase == Phase::Open
            && self.session.is_midway()
            && self.session.wanted_bytes() > 0
            && now_ms < self.read_ms + STALLED_INPUT_MS
            && now_ms < self.written_ms + self.written_ms.saturating_sub(refusing_ms)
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
        let mut horizon = None;
        for _ in 0..WRITES_PER_VISIT {
            if !self.stream.is_writable() || (!self.stream.has_unsent() && self.session.output().is_empty()) {
                break;
            }
            // Just after the write, the client's answer to it could already be there.
            if let Some(replied) = self.session.replied() {
                horizon = Some((replied, self.stream.arrived_bytes()?));
            }
            let count = self.stream.write(self.session.output())?;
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
            self.phase = Phase::Lingering { until_ms: now_ms + LINGER_MS };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use countersign_testkit::eventually;
    use countersign_types::Failure;

    use super::*;
    use crate::limits::READ_BYTES;

    /// A connection that is logged in, and its client's end.
    struct Pair {
        service: Service,
        connection: Connection,
        client: std::net::TcpStream,
    }

    impl Pair {
        fn new() -> Self {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = mio::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
            let connection =
                Connection::new(Stream::accepted(socket, None).unwrap(), Session::new(&mut service), 0);
            let mut pair = Self { service, connection, client: listener.accept().unwrap().0 };
            pair.send("AUTH sesame\r\n");
            pair.read();
            pair
        }

        /// Returns once the bytes lie in the router's socket.
        fn send(&mut self, text: &str) {
            let expected = self.connection.stream.arrived_bytes().unwrap() + text.len() as u64;
            self.client.write_all(text.as_bytes()).unwrap();
            eventually("the input arrives", || match self.connection.stream.arrived_bytes().unwrap() {
                arrived if arrived == expected => Ok(()),
                arrived => Err(arrived.to_string()),
            });
        }

        fn read(&mut self) {
            self.connection.read(&mut self.service, Admission::Admit, 0, READ_BYTES);
        }

        fn write(&mut self) {
            self.connection.write(&mut self.service, &mut Counts::default(), 0);
        }

        fn take_keys(&mut self) -> Vec<Vec<u8>> {
            let commands = std::iter::from_fn(|| self.connection.session.poll_command(0));
            commands.map(|(_, command)| command.key().to_vec()).collect()
        }
    }

    #[test]
    fn a_write_that_lay_unread_when_a_failures_reply_left_fails_too() {
        let mut pair = Pair::new();
        pair.send("SET a older\r\n");
        pair.read();
        let (ticket, _) = pair.connection.session.poll_command(0).unwrap();
        pair.connection.session.handle_result(&mut pair.service, ticket, Err(Failure::Unavailable));
        pair.send("SET a newer\r\nSET b other\r\n");
        pair.write();
        pair.read();
        assert_eq!(pair.take_keys(), [b"b"]);

        pair.write();
        pair.send("SET a older\r\n");
        pair.read();
        assert_eq!(pair.take_keys(), [b"a"]);
    }

    #[test]
    fn a_client_that_waits_for_replies_is_served_again_though_it_fills_its_link() {
        const WAITING: usize = 8;
        let mut pair = Pair::new();
        pair.write();
        pair.client.read_exact(&mut [0; 5]).unwrap();
        pair.client.set_nonblocking(true).unwrap();
        pair.send("SET a 1\r\n");
        pair.connection.read(&mut pair.service, Admission::Refuse, 0, READ_BYTES);
        // Each reply sets off another write, and the link has always just begun one if any is left to send.
        pair.send("SET a");
        let (mut sent, mut answered) = (1, 0);
        for now_ms in (0..5_000).step_by(10) {
            pair.service.now_ms = now_ms;
            pair.read();
            pair.connection.write(&mut pair.service, &mut Counts::default(), now_ms);
            if !pair.take_keys().is_empty() {
                return;
            }
            let (mut replies, was_dry) = (Vec::new(), sent == answered + WAITING);
            _ = pair.client.read_to_end(&mut replies);
            answered += replies.iter().filter(|&&byte| byte == b'\n').count();
            if was_dry && sent < answered + WAITING {
                pair.send("SET a");
            } else if !was_dry {
                sent += 1;
                pair.send(if sent < answered + WAITING { " 1\r\nSET a" } else { " 1\r\n" });
            }
        }
        panic!("all {sent} writes were refused");
    }

    /// Refuses a write at `since_ms`, and then trickles in more, of which one is always partly there. Returns the longest
    /// time for which no reply left.
    fn longest_hold(pair: &mut Pair, since_ms: Millis, for_ms: Millis) -> Millis {
        pair.send("SET a");
        let mut longest_ms = 0;
        for now_ms in (since_ms..since_ms + for_ms).step_by(100) {
            pair.send(" 1\r\nSET a");
            pair.service.now_ms = now_ms;
            pair.connection.read(&mut pair.service, Admission::Refuse, now_ms, READ_BYTES);
            pair.connection.write(&mut pair.service, &mut Counts::default(), now_ms);
            longest_ms = longest_ms.max(now_ms - pair.connection.written_ms);
        }
        longest_ms
    }

    #[test]
    fn a_refusal_that_ended_long_ago_does_not_hold_the_next_ones_replies() {
        let mut pair = Pair::new();
        pair.send("SET a 1\r\n");
        pair.connection.read(&mut pair.service, Admission::Refuse, 0, READ_BYTES);
        pair.write();
        assert!(!pair.connection.session.refuses_everything());
        assert!(longest_hold(&mut pair, 3_600_000, 5_000) < 4_000);
    }

    #[test]
    #[should_panic(expected = "every command is answered within 4 s")]
    fn known_issue_a_stream_that_never_pauses_gets_its_refusals_ever_later() {
        assert!(longest_hold(&mut Pair::new(), 0, 20_000) < 4_000, "every command is answered within 4 s");
    }

    #[test]
    fn input_is_still_taken_from_the_socket_while_the_last_replies_wait() {
        for (input, stops) in [("GET a\r\n", true), ("GET a\r\nQUIT\r\n", false)] {
            let mut pair = Pair::new();
            pair.send(input);
            pair.read();
            if stops {
                pair.connection.finish();
            }
            pair.send("GET b\r\n");
            assert!(pair.connection.can_read());
            pair.read();
            assert!(!pair.connection.can_read() && !pair.connection.is_closed());
            assert_eq!(pair.take_keys(), [b"a"]);
        }
    }

    #[test]
    fn input_that_finds_the_session_full_is_handled_once_it_has_room() {
        const COUNT: usize = 3_500;
        let mut pair = Pair::new();
        pair.send(&format!("GET a\r\n{}GET b\r\n", "COMMAND\r\n".repeat(COUNT)));
        pair.read();
        let (ticket, _) = pair.connection.session.poll_command(0).unwrap();
        assert!(pair.take_keys().is_empty() && !pair.connection.can_read());

        pair.connection.session.handle_result(&mut pair.service, ticket, Err(Failure::Unavailable));
        pair.connection.session.advance(&mut pair.service);
        assert!(pair.connection.can_read());
        pair.read();
        assert_eq!(pair.take_keys(), [b"b"]);
        pair.write();
        let mut first = [0; 19];
        pair.client.read_exact(&mut first).unwrap();
        assert_eq!(&first, b"+OK\r\n-TRYAGAINLATER");
    }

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
