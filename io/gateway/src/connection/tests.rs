use std::io::Read;
use std::ops::RangeInclusive;
use std::sync::Arc;

use countersign_testkit::{PATIENCE, eventually};
use countersign_types::Failure;
use countersign_types::command::{Reply, Value};
use countersign_types::encoded::EncodedCommand;

use super::*;
use crate::limits::{LOGIN_WITHIN_MS, READ_BYTES, SWEEP_EVERY_MS};

/// Two round trips serve 17 pairs of a write and a read, so this makes each pair take 20 ms.
const SLOW_TRIP_MS: Option<Millis> = Some(170);

/// A connection that is logged in, and its client's end.
struct Pair {
    service: Service,
    connection: Connection,
    client: std::net::TcpStream,
    fetched: String,
}

impl Pair {
    fn new() -> Self {
        let mut pair = Self::without_login(None);
        pair.send("AUTH sesame\r\n");
        pair.read();
        pair
    }

    fn without_login(tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = mio::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut service = Service::new(vec![crate::users::create("default", b"sesame")], 0);
        let connection =
            Connection::new(Stream::accepted(socket, tls).unwrap(), Session::new(&mut service), 0);
        let pair = Self { service, connection, client: listener.accept().unwrap().0, fetched: String::new() };
        pair.client.set_read_timeout(Some(PATIENCE)).unwrap();
        pair
    }

    /// Returns once the bytes lie in the router's socket.
    fn send(&mut self, text: &str) {
        self.send_bytes(text.as_bytes());
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        let expected = self.connection.stream.arrived_bytes().unwrap() + bytes.len() as u64;
        self.client.write_all(bytes).unwrap();
        eventually("the input arrives", || match self.connection.stream.arrived_bytes().unwrap() {
            arrived if arrived == expected => Ok(()),
            arrived => Err(arrived.to_string()),
        });
    }

    /// Returns once the router's end has heard of it.
    fn hang_up(&mut self) {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let stream = &mut self.connection.stream;
        poll.registry().register(&mut stream.socket, mio::Token(0), mio::Interest::READABLE).unwrap();
        self.client.shutdown(std::net::Shutdown::Write).unwrap();
        while !stream.has_hung_up() {
            poll.poll(&mut events, Some(PATIENCE)).unwrap();
            stream.note(events.iter().next().expect("the client's end arrives"));
        }
    }

    fn read(&mut self) {
        self.connection.read(&mut self.service, Admission::Admit, READ_BYTES);
    }

    fn write(&mut self) {
        self.connection.write(&mut self.service, &mut Counts::default(), 0);
    }

    /// Lets time pass as a shard does, while the client writes its `input`. Every command is answered `trip_ms` after it
    /// left, or else fails as in an outage. Returns the replies.
    fn run(&mut self, input: &str, times: RangeInclusive<Millis>, trip_ms: Option<Millis>) -> Vec<String> {
        let (mut input, mut in_flight, mut replies) = (input.as_bytes(), VecDeque::new(), Vec::new());
        for now_ms in times.step_by(10) {
            self.service.now_ms = now_ms;
            let is_due = |(left_ms, _): &mut (Millis, _)| *left_ms + trip_ms.unwrap_or(3_500) <= now_ms;
            while let Some((_, (ticket, command))) = in_flight.pop_front_if(is_due) {
                let count = EncodedCommand::decode(&command).ops().len();
                let reply =
                    if count == 1 { Reply::One(Value::Ok) } else { Reply::Each(vec![Value::Ok; count]) };
                let result = trip_ms.map(|_| reply.into()).ok_or(Failure::Unavailable);
                self.connection.session.handle_result(&mut self.service, ticket, result);
            }
            if now_ms.is_multiple_of(SWEEP_EVERY_MS) {
                self.connection.tick(&mut self.service, &mut Counts::default(), now_ms);
            }
            // The socket gets no more than it is sure to take. As on a full link, that ends within a request.
            if self.connection.stream.arrived_bytes().unwrap() == self.connection.stream.delivered_bytes() {
                let end = input.iter().enumerate().skip(16 << 10).find(|(_, byte)| **byte == b' ');
                let piece = input.split_off(..end.map_or(input.len(), |(at, _)| at)).unwrap();
                self.send(str::from_utf8(piece).unwrap());
            }
            self.connection.read_ahead(now_ms);
            if self.connection.can_read() {
                self.connection.read(&mut self.service, Admission::Admit, READ_BYTES);
            }
            in_flight.extend(
                std::iter::from_fn(|| self.connection.session.poll_command(0)).map(|it| (now_ms, it)),
            );
            // Its output is taken here, so that no socket can hold it up.
            self.connection.session.advance(&mut self.service);
            while let piece @ [_, ..] = self.connection.session.output() {
                replies.extend_from_slice(piece);
                let count = piece.len();
                self.connection.session.advance_output(&mut self.service, count);
            }
            self.connection.write(&mut self.service, &mut Counts::default(), now_ms);
        }
        String::from_utf8(replies).unwrap().lines().map(String::from).collect()
    }

    /// Of a client that has given these words to `CLIENT SETINFO`, and has no reply waiting.
    fn of(name: &str, version: &str) -> Self {
        let mut pair = Self::new();
        let words = format!("CLIENT SETINFO LIB-NAME {name}\r\nCLIENT SETINFO LIB-VER {version}\r\n");
        assert_eq!(pair.run(&words, 0..=0, None), ["+OK"; 3]);
        pair
    }

    /// One turn of a shard whose cluster answers at once. Returns how many commands ran.
    fn turn(&mut self, now_ms: Millis) -> usize {
        self.service.now_ms = now_ms;
        self.connection.note_input(now_ms);
        self.connection.tick(&mut self.service, &mut Counts::default(), now_ms);
        while self.connection.can_read() {
            self.read();
        }
        let mut ran = 0;
        while let Some((ticket, _)) = self.connection.session.poll_command(0) {
            self.connection.session.handle_result(
                &mut self.service,
                ticket,
                Ok(Reply::One(Value::Ok).into()),
            );
            ran += 1;
        }
        let (mut counts, is_encrypted) = (Counts::default(), self.connection.stream.is_encrypted());
        self.connection.write(&mut self.service, &mut counts, now_ms);
        if !is_encrypted {
            (&self.client).take(counts.output_bytes).read_to_string(&mut self.fetched).unwrap();
        }
        ran
    }

    /// How many replies the client has had whole in those turns.
    fn replies(&self) -> usize {
        self.fetched.matches('\n').count()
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
    pair.connection.read(&mut pair.service, Admission::Refuse, READ_BYTES);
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
        pair.connection.read(&mut pair.service, Admission::Refuse, READ_BYTES);
        pair.connection.write(&mut pair.service, &mut Counts::default(), now_ms);
        longest_ms = longest_ms.max(now_ms - pair.connection.written_ms);
    }
    longest_ms
}

#[test]
fn a_refusal_that_ended_long_ago_does_not_hold_the_next_ones_replies() {
    let mut pair = Pair::new();
    pair.send("SET a 1\r\n");
    pair.connection.read(&mut pair.service, Admission::Refuse, READ_BYTES);
    pair.write();
    assert!(!pair.connection.session.refuses_everything());
    assert!(longest_hold(&mut pair, 3_600_000, 5_000) < 4_000);
}

#[test]
fn a_stream_that_never_pauses_gets_its_refusals_in_time() {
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

/// Each `WATCH` runs alone, so the session fills with requests that have not started.
#[test]
fn a_deep_pipeline_behind_stuck_commands_is_answered_in_time() {
    const COUNT: usize = 20_000;
    let mut pair = Pair::of("any", "1");
    assert_eq!(pair.run(&"WATCH k\r\n".repeat(COUNT), 0..=4_000, None).len(), COUNT);
    assert_eq!(pair.run("SET a 1\r\n", 4_010..=4_100, Some(10)), ["+OK"]);
}

#[test]
fn a_deep_pipeline_is_slowed_unless_its_client_would_time_out_and_resend_it() {
    const PAIRS: usize = 600;
    for (name, version, within_ms) in [
        ("redis-py", "8.2.1", None),
        ("go-redis(,go1.26)", "9.22.0", Some(4_000)),
        ("go-redis(,go1.26)", "10.0.0", Some(4_000)),
        ("go-redis(,go1.26)", "9.7.3", Some(2_900)),
    ] {
        let mut pair = Pair::of(name, version);
        let replies =
            pair.run(&"INCR a\r\nSTRLEN a\r\n".repeat(PAIRS), 0..=within_ms.unwrap_or(30_000), SLOW_TRIP_MS);
        assert_eq!(replies.len(), 2 * PAIRS, "{name} {version}");
        let served = replies.iter().take_while(|reply| *reply == "+OK").count();
        assert!(served >= within_ms.map_or(2 * PAIRS, |ms| ms as usize / 25), "{name} {version}: {served}");
    }
}

#[test]
fn a_wait_that_has_ended_counts_toward_no_later_pipeline() {
    let mut pair = Pair::of("go-redis(,go1.26)", "9.24.1");
    for began_ms in [0, 3_500, 60_000] {
        assert_eq!(
            pair.run(&"INCR a\r\nSTRLEN a\r\n".repeat(100), began_ms..=began_ms + 3_490, SLOW_TRIP_MS),
            ["+OK"; 200]
        );
    }
}

#[test]
fn a_stop_waits_for_the_end_of_a_pipeline_that_its_client_would_resend() {
    let mut pair = Pair::of("redis-py", "8.2.1");
    pair.connection.stop(0);
    for (now_ms, is_served) in [(0, true), (400, true), (800, true), (1_200, false)] {
        pair.send(&format!("SET k{now_ms} 1\r\n"));
        assert_eq!(pair.turn(now_ms) == 1, is_served, "at {now_ms} ms");
        assert_eq!(
            pair.replies() as u64,
            now_ms / 400,
            "the last reply would set off the client's next pipeline"
        );
    }
    pair.turn(1_200 + STALLED_INPUT_MS);
    assert_eq!(pair.replies(), 4);
    pair.turn(4_500);
    assert_eq!((pair.client.read(&mut [0]).unwrap(), pair.replies()), (0, 4));
    assert!(pair.fetched.starts_with("+OK\r\n+OK\r\n+OK\r\n-TRYAGAINLATER"), "{}", pair.fetched);
}

fn writes(count: usize) -> String {
    (0..count).map(|number| format!("SET k{number:04} 1\r\n")).collect()
}

/// redis-py would send the whole pipeline again after a closed connection, or a plain `NOAUTH`.
#[test]
fn a_pipeline_that_has_begun_to_run_is_answered_to_its_end_wherever_it_pauses() {
    let (input, request) = (writes(200), writes(1).len());
    let events: [fn(&mut Pair, Millis); 2] = [
        |pair, now_ms| pair.connection.stop(now_ms),
        |pair, _| pair.service.set_users(vec![crate::users::create("default", b"other")]),
    ];
    for (cut, event) in (100 * request..=101 * request).flat_map(|cut| events.map(|event| (cut, event))) {
        let pause_ms = if cut % request == 0 { 3_000 } else { 9_000 };
        for event_ms in [100, 1_500, pause_ms] {
            let mut pair = Pair::of("redis-py", "8.2.1");
            pair.send(&input[..cut]);
            for now_ms in (0..=pause_ms + 4_000).step_by(100) {
                if now_ms == event_ms {
                    event(&mut pair, now_ms);
                }
                if now_ms == pause_ms {
                    pair.send(&input[cut..]);
                }
                pair.turn(now_ms);
                assert!(pair.replies() == 200 || pair.connection.anonymous_bytes().is_none());
            }
            assert_eq!(pair.replies(), 200, "cut at byte {cut}, with the event at {event_ms} ms");
            assert!(!pair.fetched.contains("-NOAUTH "), "cut at byte {cut}, with the event at {event_ms} ms");
        }
    }
}

#[test]
fn a_stop_refuses_the_requests_that_still_wait_for_their_turn() {
    let mut pair = Pair::of("redis-py", "8.2.1");
    let first = pair.run(&"SET a 1\r\nSCAN 0\r\n".repeat(300), 0..=990, Some(40));
    pair.connection.stop(1_000);
    assert_eq!(first.len() + pair.run("", 1_000..=2_500, Some(40)).len(), 600);
}

#[test]
fn a_stop_gives_a_busy_client_the_time_to_read_the_reply_to_its_write() {
    for (request, closed_ms) in [("INCR a\r\n", HUNG_CLIENT_MS), ("GET a\r\n", 1_100)] {
        let mut pair = Pair::of("ioredis", "6.2.0");
        pair.send(request);
        pair.turn(0);
        pair.connection.stop(100);
        for now_ms in (100..=closed_ms).step_by(100) {
            pair.turn(now_ms);
            assert_eq!(pair.connection.is_closed(), now_ms == closed_ms, "at {now_ms} ms");
        }
    }
}

#[test]
fn a_client_that_logs_in_and_out_between_ticks_is_no_stranger() {
    let mut pair = Pair::of("redis-py", "8.2.1");
    for now_ms in (0..2 * LOGIN_WITHIN_MS).step_by(500) {
        pair.send("AUTH sesame\r\nSET a 1\r\nRESET\r\n");
        assert_eq!((pair.turn(now_ms), pair.connection.anonymous_bytes()), (1, None), "at {now_ms} ms");
    }
}

#[test]
fn a_removed_user_that_never_pauses_gets_its_replies_and_is_then_closed() {
    let mut pair = Pair::of("any", "1");
    pair.service.set_users(Vec::new());
    for now_ms in (0..LOGIN_WITHIN_MS).step_by(500) {
        pair.send("GET a\r\n");
        pair.turn(now_ms);
    }
    pair.turn(LOGIN_WITHIN_MS);
    assert_eq!((pair.client.read(&mut [0]).unwrap(), pair.replies()), (0, 120));
}

#[test]
fn input_that_has_waited_out_its_time_for_the_router_is_refused_to_its_end() {
    let mut pair = Pair::of("any", "1");
    pair.send(&format!("{}INCR a\r\n", "GET b\r\n".repeat(100)));
    pair.connection.note_input(0);
    pair.service.now_ms = 3_500;
    while pair.connection.can_read() {
        pair.connection.read(&mut pair.service, Admission::Admit, 70);
    }
    assert!(pair.take_keys().is_empty());
    assert_eq!(pair.run("", 3_500..=3_500, None).len(), 101);
}

#[test]
fn a_shorter_wait_for_the_router_comes_off_a_requests_time() {
    let mut pair = Pair::of("any", "1");
    pair.send("INCR a\r\n");
    pair.connection.note_input(0);
    assert!(pair.run("", 3_000..=4_000, None)[0].starts_with("-UNKNOWN"));
}

/// In 4 s the session takes only a few hundred.
#[test]
fn redis_py_can_finish_writing_a_slow_pipeline_in_time() {
    const PAIRS: usize = 2_000;
    let input = format!("INCR {0}\r\nSTRLEN {0}\r\n", "a".repeat(500)).repeat(PAIRS);
    let mut pair = Pair::of("redis-py", "8.2.1");
    let before = pair.connection.stream.delivered_bytes();
    pair.run(&input, 0..=3_990, SLOW_TRIP_MS);
    assert_eq!(pair.connection.stream.delivered_bytes() - before, input.len() as u64);
    let replies = Pair::of("redis-py", "8.2.1").run(&input, 0..=60_000, SLOW_TRIP_MS);
    assert_eq!((replies.len(), replies.iter().position(|reply| reply != "+OK")), (2 * PAIRS, None));

    // With no room to keep the rest, that is refused.
    let mut pair = Pair::of("redis-py", "8.2.1");
    pair.service.set_buffered_bytes(450 << 20);
    let replies = pair.run(&input, 0..=4_900, SLOW_TRIP_MS);
    assert!(replies.len() == 2 * PAIRS && replies[0] == "+OK", "{}", replies.len());
    assert!(replies[2 * PAIRS - 1].starts_with("-TRYAGAIN"), "{}", replies[2 * PAIRS - 1]);
}

#[test]
fn a_client_that_has_written_is_never_evicted_while_it_takes_replies() {
    for (first, is_evicted) in [("INCR a\r\n", false), ("GET a\r\n", true)] {
        let mut pair = Pair::of("any", "1");
        pair.run(first, 0..=100, Some(10));
        pair.send("PING\r\n");
        pair.read();
        pair.connection.written_ms = HUNG_CLIENT_MS;
        assert_eq!(pair.connection.may_be_evicted(2 * HUNG_CLIENT_MS - 1), is_evicted);
        assert!(pair.connection.may_be_evicted(2 * HUNG_CLIENT_MS));
    }
}

#[test]
fn a_reader_cannot_keep_its_memory_by_trickling() {
    for (first, more, is_evicted) in [
        ("MULTI\r\nECHO a\r\n", "PING\r\n", true),
        ("*2\r\n$4\r\nECHO\r\n$999\r\n", "v", true),
        ("MULTI\r\nECHO a\r\n", "EXEC\r\nMULTI\r\nECHO a\r\n", false),
        ("ECHO", " a\r\nECHO", false),
    ] {
        let mut pair = Pair::of("any", "1");
        for now_ms in (0..=HUNG_CLIENT_MS).step_by(1_000) {
            pair.send(if now_ms == 0 { first } else { more });
            (0..2).for_each(|_| _ = pair.turn(now_ms));
        }
        assert_eq!(pair.connection.may_be_evicted(HUNG_CLIENT_MS), is_evicted, "{first:?}");
    }
}

#[test]
fn a_stop_holds_no_reply_past_the_timer_of_a_client_on_a_slow_link() {
    let large = format!("SET a {}\r\n", "v".repeat(5_000));
    for (name, input) in [("go-redis(,go1.26)", writes(400)), ("redis-py", large)] {
        let mut pair = Pair::of(name, "9.22.0");
        let mut packets = input.as_bytes().chunks(input.len().div_ceil(25));
        for now_ms in (0..=4_000).step_by(100) {
            pair.send(str::from_utf8(packets.next().unwrap_or_default()).unwrap());
            if now_ms == 2_000 {
                pair.connection.stop(now_ms);
            }
            pair.turn(now_ms);
        }
        assert_eq!(pair.replies(), input.lines().count(), "{name}");
    }
}

#[test]
fn what_tls_keeps_counts_as_the_connections_memory() {
    #[allow(deprecated, reason = "rustls warns that ring has no post-quantum key exchange")]
    let builder =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = builder.with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new()));
    let mut pair = Pair::new();
    pair.turn(0);
    pair.connection.stream = Stream::accepted(pair.connection.stream.socket, Some(config.into())).unwrap();
    // Half of a record of 8 KiB.
    pair.send(&format!("\x16\x03\x01\x20\x00{}", "x".repeat(4 << 10)));
    pair.read();
    assert!(pair.connection.buffered_bytes() > 4 << 10);
}

/// redis-py writes all that precedes a long command by itself, so a pipeline's first piece can have any length.
#[test]
fn a_pipeline_whose_first_piece_is_short_is_answered_to_its_end() {
    for (stops, event_ms) in [(true, 0), (true, 100), (true, 2_000), (false, 100), (false, 2_000)] {
        let mut pair = Pair::of("redis-py", "8.2.1");
        pair.send("INCR a\r\n");
        for now_ms in (0..=7_000).step_by(100) {
            match (now_ms == event_ms, stops) {
                (true, true) => pair.connection.stop(now_ms),
                (true, false) => pair.service.set_users(vec![crate::users::create("default", b"other")]),
                _ => {}
            }
            if now_ms == 3_000 {
                pair.send("INCR b\r\n");
            }
            pair.turn(now_ms);
        }
        assert!(pair.replies() == 2 && !pair.fetched.contains("-NOAUTH "), "{event_ms}: {}", pair.fetched);
    }
}

/// Its client may have a short timeout, and then resends whatever has no reply.
#[test]
fn a_stop_keeps_back_no_lone_writes_reply_for_long_and_runs_no_write_that_its_client_has_given_up() {
    for timeout_ms in [1_000, 2_000, 3_000, 5_000] {
        let mut pair = Pair::of("redis-py", "8.2.1");
        pair.connection.stop(0);
        pair.send("INCR a\r\n");
        assert_eq!((pair.turn(0), pair.turn(STALLED_INPUT_MS), pair.replies()), (1, 0, 1));
        pair.send("INCR b\r\n");
        let mut ran = 0;
        for now_ms in (0..=4_000).step_by(100) {
            if now_ms == timeout_ms {
                pair.hang_up();
            }
            ran += pair.turn(STALLED_INPUT_MS + now_ms);
        }
        assert_eq!((ran, pair.replies()), if timeout_ms < 4_000 { (0, 1) } else { (1, 2) }, "{timeout_ms}");
        assert_eq!(pair.client.read(&mut [0]).unwrap(), 0);
    }
}

/// The records that carry this text, and whatever else the client has to say.
fn encrypt(tls: &mut rustls::ClientConnection, text: &str) -> Vec<u8> {
    let mut records = Vec::new();
    tls.writer().write_all(text.as_bytes()).unwrap();
    while tls.write_tls(&mut records).unwrap() > 0 {}
    records
}

/// A connection of redis-py through TLS that is stopping, and has made a write.
fn stopping_with_tls() -> (Pair, rustls::ClientConnection) {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let (folder, mut roots) = (tempfile::tempdir().unwrap(), rustls::RootCertStore::empty());
    let files = crate::TlsFiles { certificate: folder.path().join("crt"), key: folder.path().join("key") };
    std::fs::write(&files.certificate, made.cert.pem()).unwrap();
    countersign_credentials::write_private(&files.key, made.signing_key.serialize_pem().as_bytes()).unwrap();
    roots.add(made.cert.der().clone()).unwrap();
    let server = files.load().unwrap().config;
    let config = rustls::ClientConfig::builder_with_provider(server.crypto_provider().clone());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let (config, host) = (config.with_no_client_auth().into(), "localhost".try_into().unwrap());
    let (mut pair, mut tls) =
        (Pair::without_login(Some(server)), rustls::ClientConnection::new(config, host).unwrap());
    pair.send_bytes(&encrypt(&mut tls, ""));
    pair.turn(0);
    while tls.is_handshaking() {
        tls.read_tls(&mut pair.client).unwrap();
        tls.process_new_packets().unwrap();
    }
    pair.send_bytes(&encrypt(&mut tls, "AUTH sesame\r\nCLIENT SETINFO LIB-NAME redis-py\r\n"));
    pair.turn(0);
    pair.connection.stop(0);
    pair.send_bytes(&encrypt(&mut tls, "INCR a\r\n"));
    assert_eq!(pair.turn(0), 1);
    (pair, tls)
}

/// asyncio hangs up with an alert, and keeps its socket open until that is answered.
#[test]
fn nor_one_that_its_client_has_given_up_through_tls() {
    for gives_up in [true, false] {
        let (mut pair, mut tls) = stopping_with_tls();
        assert_eq!(pair.turn(STALLED_INPUT_MS), 0);
        pair.send_bytes(&encrypt(&mut tls, "INCR b\r\n"));
        let mut ran = 0;
        for now_ms in (0..=8_000).step_by(100) {
            if gives_up && now_ms == 2_000 {
                tls.send_close_notify();
                pair.send_bytes(&encrypt(&mut tls, ""));
            }
            ran += pair.turn(STALLED_INPUT_MS + now_ms);
        }
        assert_eq!(ran, usize::from(!gives_up));
    }
}

#[test]
fn a_stop_waits_for_the_rest_of_a_tls_record_as_for_that_of_a_request() {
    let (mut pair, mut tls) = stopping_with_tls();
    pair.send_bytes(&encrypt(&mut tls, "INCR b\r\n")[..10]);
    for now_ms in (0..=HUNG_CLIENT_MS).step_by(100) {
        assert!(pair.connection.phase == Phase::Open, "at {now_ms} ms");
        pair.turn(now_ms);
    }
    (1..=50).for_each(|tick| _ = pair.turn(HUNG_CLIENT_MS + 100 * tick));
    assert!(pair.connection.phase != Phase::Open);
}

/// A connection that is stopping, and has given its socket a reply of this size, or as much as that takes.
fn stopped_amid_reply(bytes: usize) -> Pair {
    let mut pair = Pair::of("redis-py", "8.2.1");
    socket2::SockRef::from(&pair.client).set_recv_buffer_size(64 << 10).unwrap();
    socket2::SockRef::from(&pair.connection.stream.socket).set_send_buffer_size(200 << 10).unwrap();
    let input = format!("*2\r\n$4\r\nECHO\r\n${bytes}\r\n{}\r\n", "v".repeat(bytes));
    pair.connection.session.handle_bytes(&mut pair.service, Admission::Admit, 0, input.as_bytes());
    pair.connection.stop(0);
    pair.connection.finish();
    pair.write();
    pair
}

/// Its network may end with the router, so a reply in the socket has not been sent.
#[test]
fn a_stop_waits_while_a_slow_client_takes_replies_from_the_socket() {
    for (bytes, hangs_up) in [(330_000, false), (330_000, true), (1 << 20, false)] {
        let mut pair = stopped_amid_reply(bytes);
        if hangs_up {
            pair.hang_up();
            pair.read();
        }
        let waiting = |pair: &Pair| pair.connection.stream.unacknowledged_bytes();
        let mut now_ms = 0;
        while let before @ 1.. = waiting(&pair) {
            pair.connection.tick(&mut pair.service, &mut Counts::default(), now_ms);
            now_ms += HUNG_CLIENT_MS - 1;
            pair.connection.tick(&mut pair.service, &mut Counts::default(), now_ms);
            assert!(
                !pair.connection.is_closed() || waiting(&pair) == 0,
                "{before} of {bytes} bytes were left"
            );
            while waiting(&pair) == before {
                assert!(pair.client.read(&mut [0; 8 << 10]).is_ok());
            }
        }
        assert!(now_ms > HUNG_CLIENT_MS);
    }
}

#[test]
fn a_stop_gives_up_on_a_client_that_takes_nothing_from_the_socket() {
    let mut pair = stopped_amid_reply(330_000);
    for now_ms in (0..=3 * HUNG_CLIENT_MS).step_by(100) {
        pair.connection.tick(&mut pair.service, &mut Counts::default(), now_ms);
    }
    assert!(pair.connection.is_closed());
}

/// ioredis 5 is taken for an old go-redis, but its callers share a connection and wait for no one else's reply.
#[test]
fn a_stop_ends_a_connection_that_never_pauses_once_go_redis_would_have_timed_out() {
    for (is_named, is_midway) in [(false, false), (false, true), (true, false)] {
        let mut pair = if is_named { Pair::of("go-redis(,go1.26)", "9.24.1") } else { Pair::new() };
        pair.send("RESET\r\nauth sesame\r\n");
        pair.send(if is_midway { "GET " } else { "" });
        pair.turn(0);
        pair.connection.stop(0);
        for now_ms in (0..=12_000).step_by(100) {
            assert!(pair.connection.takes_input() || now_ms > 11_000, "at {now_ms} ms");
            pair.send(if is_midway { "a\r\nGET " } else { "GET a\r\n" });
            pair.turn(now_ms);
        }
        assert_eq!(pair.connection.takes_input(), is_named || is_midway);
    }
}

#[test]
fn a_stop_measures_each_pause_from_the_last_piece_of_a_deferred_pipeline() {
    for middle in [writes(1), writes(200)] {
        let mut pair = Pair::of("redis-py", "8.2.1");
        pair.send("INCR a\r\n");
        pair.connection.stop(0);
        for now_ms in (0..=9_500).step_by(100) {
            pair.send(match now_ms {
                1_000 | 5_500 => "INCR b\r\n",
                3_000 => &middle,
                _ => "",
            });
            pair.turn(now_ms);
        }
        assert_eq!(pair.replies(), 3 + middle.lines().count());
    }
}

#[test]
fn a_stop_refuses_a_deferred_write_if_the_last_took_too_long_for_the_time_that_is_left() {
    for (trip_ms, reply) in [(10, "+OK"), (900, "-TRYAGAINLATER")] {
        let mut pair = Pair::of("redis-py", "8.2.1");
        pair.run("INCR a\r\n", 0..=990, Some(trip_ms));
        pair.connection.stop(1_000);
        pair.run("", 1_000..=1_490, None);
        let replies = pair.run("INCR a\r\n", 1_500..=5_500, Some(trip_ms));
        assert!(replies[0].starts_with(reply), "{replies:?}");
    }
}

/// Its timeouts may be of any length, and ioredis 5 does not log in so.
#[test]
fn a_stop_never_cuts_the_pipeline_of_a_go_redis_that_gives_no_name() {
    let mut pair = Pair::new();
    pair.send("RESET\r\nhello 2 auth default sesame\r\n");
    pair.turn(0);
    pair.connection.stop(0);
    for now_ms in (0..=30_000).step_by(100) {
        pair.send("GET a\r\n");
        pair.turn(now_ms);
        assert!(pair.connection.takes_input(), "at {now_ms} ms");
    }
}

/// A client that reconnects by itself would run the rest outside the transaction, or without its watches.
#[test]
fn a_stop_closes_no_connection_within_a_transaction() {
    for (before, rest, replies) in [
        ("MULTI\r\nECHO a\r\n", &["PING\r\n", "EXEC\r\nMULTI\r\n"][..], 7),
        ("MULTI\r\nUNWATCH\r\n", &["DISCARD\r\nPING\r\n"], 3),
        ("WATCH a\r\n", &["MULTI\r\n", "DISCARD\r\n"], 3),
        ("WATCH a\r\n", &["UNWATCH\r\nPING\r\n"], 2),
        ("MULTI\r\nEXEC\r\n", &[], 2),
    ] {
        let mut pair = Pair::of("Lettuce", "6");
        pair.send(before);
        pair.turn(0);
        pair.connection.stop(0);
        for requests in rest {
            pair.turn(600);
            assert!(pair.connection.takes_input() && pair.fetched.ends_with('\n'), "{before}");
            pair.send(requests);
            pair.turn(600);
        }
        pair.turn(600);
        assert_eq!((pair.replies(), pair.client.read(&mut [0]).unwrap()), (replies, 0), "{before}");
    }
}

#[test]
fn but_it_waits_for_none_for_good() {
    let mut pair = Pair::of("Lettuce", "6");
    pair.send("MULTI\r\n");
    pair.turn(0);
    pair.connection.stop(0);
    pair.turn(HUNG_CLIENT_MS);
    assert_eq!((pair.replies(), pair.client.read(&mut [0]).unwrap()), (1, 0));
}

/// It writes `hello` in small letters too, but not the rest.
#[test]
fn a_stop_ends_the_connection_of_an_ioredis_6_that_gives_no_name() {
    let mut pair = Pair::new();
    pair.send("RESET\r\nhello 3 AUTH default sesame\r\n");
    pair.turn(0);
    pair.connection.stop(0);
    for now_ms in (0..=12_000).step_by(100) {
        pair.send("GET a\r\n");
        pair.turn(now_ms);
    }
    assert!(!pair.connection.takes_input());
}

#[test]
fn a_connection_that_a_stop_keeps_open_for_its_watch_is_served_meanwhile() {
    let mut pair = Pair::of("ioredis", "6.2");
    pair.send("WATCH a\r\n");
    pair.turn(0);
    pair.connection.stop(0);
    for now_ms in (0..HUNG_CLIENT_MS).step_by(500) {
        pair.send("INCR b\r\n");
        assert_eq!(pair.turn(now_ms), 1, "at {now_ms} ms");
    }
    pair.turn(HUNG_CLIENT_MS);
    assert_eq!(pair.client.read(&mut [0]).unwrap(), 0);
}
