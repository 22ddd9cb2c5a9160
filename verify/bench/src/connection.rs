//! One RESP connection: turns operations into commands, and matches replies to them in order.

use std::collections::VecDeque;
use std::io;

use crate::args::WaitAof;
use crate::op::LISTED;
use crate::resp::{self, Reply};
use crate::stream::Stream;
use crate::{Answer, Kind, Micros, Op, Session};

const FIRST_BUFFER_BYTES: usize = 16 << 10;
/// Valkey has no `ONCE ... ADJUST`. This too writes the record and the balance in one step, and only once.
const VALKEY_POSTING: &[u8] =
    b"if redis.call('SET', KEYS[2], ARGV[1], 'NX') then return redis.call('INCR', KEYS[1]) end";

enum Awaited {
    Greeting,
    Op(Op),
    /// A `WAITAOF`, which completes the writes answered before it.
    Sync,
}

pub struct Connection {
    stream: Stream,
    output: Vec<u8>,
    input: Vec<u8>,
    input_bytes: usize,
    awaited: VecDeque<Awaited>,
    /// Writes that were answered and await a `WAITAOF`, with their replies.
    unsynced: Vec<(Op, Vec<u8>)>,
    open_ops: u32,
    /// When a reply last came, or none was owed.
    heard_at: Micros,
}

impl Connection {
    pub fn new(stream: Stream, greeting: &[u8], now: Micros) -> Self {
        Self {
            stream,
            output: greeting.to_vec(),
            input: vec![0; FIRST_BUFFER_BYTES],
            input_bytes: 0,
            awaited: VecDeque::from([Awaited::Greeting]),
            unsynced: Vec::new(),
            open_ops: 0,
            heard_at: now,
        }
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.awaited.front(), Some(Awaited::Greeting))
    }

    pub fn is_busy(&self) -> bool {
        self.open_ops > 0
    }

    pub fn has_room(&self, session: &Session<'_>) -> bool {
        self.is_greeted() && self.open_ops < session.args().pipeline
    }

    /// For how long the server has owed a reply and said nothing.
    pub fn silence(&self, now: Micros) -> Micros {
        if self.awaited.is_empty() { 0 } else { now - self.heard_at }
    }

    /// Sends the operations that are due, as far as there is room.
    pub fn fill(&mut self, session: &mut Session<'_>, value: &mut Vec<u8>, now: Micros) -> io::Result<()> {
        if self.awaited.is_empty() {
            self.heard_at = now;
        }
        let mut wrote = false;
        while self.has_room(session)
            && let Some(op) = session.start()
        {
            self.encode(&op, session, value);
            let writes = op.kind.writes();
            self.awaited.push_back(Awaited::Op(op));
            self.open_ops += 1;
            wrote |= writes;
            if writes && session.args().waitaof == Some(WaitAof::Each) {
                self.ask_for_sync();
            }
            if session.args().one_by_one && !session.is_preloading() {
                break;
            }
        }
        if wrote && session.args().waitaof == Some(WaitAof::Batch) {
            self.ask_for_sync();
        }
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.stream.send(&mut self.output)
    }

    /// Completes the operations whose replies have come. If the server `has_closed` the connection, no other event will
    /// say so, and it reads on to the end.
    pub fn receive(&mut self, session: &mut Session<'_>, has_closed: bool, now: Micros) -> io::Result<()> {
        loop {
            let (count, more) = self.stream.receive(&mut self.input[self.input_bytes..])?;
            self.input_bytes += count;
            if count > 0 {
                self.heard_at = now;
            }
            let mut input = std::mem::take(&mut self.input);
            let mut rest = &input[..self.input_bytes];
            while let Some((reply, after)) = resp::parse(rest)? {
                self.handle(&reply, &rest[..rest.len() - after.len()], session)?;
                rest = after;
            }
            let used = self.input_bytes - rest.len();
            input.copy_within(used..self.input_bytes, 0);
            self.input_bytes -= used;
            if self.input_bytes > input.len() / 2 {
                input.resize(input.len() * 2, 0);
            }
            self.input = input;
            if !more && (count == 0 || !has_closed) {
                return Ok(());
            }
        }
    }

    /// Fails every open operation.
    pub fn close(self, session: &mut Session<'_>, error: &str) {
        let sent = self.awaited.into_iter().filter_map(|awaited| match awaited {
            Awaited::Op(op) => Some(op),
            Awaited::Greeting | Awaited::Sync => None,
        });
        let unsynced = self.unsynced.into_iter().map(|(op, _)| op);
        unsynced.chain(sent).for_each(|op| session.complete(op, Answer::Failed(error)));
        session.note_error(error);
    }

    fn encode(&mut self, op: &Op, session: &mut Session<'_>, value: &mut Vec<u8>) {
        let (key, out) = (session.key(op), &mut self.output);
        value.clear();
        if op.kind.writes() {
            session.write_value(op, value);
        }
        match op.kind {
            Kind::Get => resp::command(out, &[b"GET", &key]),
            Kind::GetMany => {
                let keys: Vec<_> = session.keys(op).collect();
                let words = [&b"MGET"[..]].into_iter().chain(keys.iter().map(|(key, _)| &key[..]));
                resp::command(out, &words.collect::<Vec<_>>());
            }
            Kind::Set => resp::command(out, &[b"SET", &key, value]),
            Kind::SetIfEqual => {
                let new_bytes = value.len();
                session.write_expected(op, value);
                let (new, expected) = value.split_at(new_bytes);
                resp::command(out, &[b"SET", &key, new, b"IFEQ", expected, b"GET"]);
            }
            Kind::Transfer => op.transfer.iter().for_each(|it| session.books().encode(it, value, out)),
            Kind::Audit => op.transfer.iter().for_each(|it| session.books().encode_audit(it, out)),
            Kind::Increment => resp::command(out, &[b"INCR", &key]),
            Kind::List => {
                let [start, end] = [b":", b";"].map(|bound| [&key[..], bound].concat());
                resp::command(
                    out,
                    &[b"RANGE", &start, &end, b"LIMIT", LISTED.to_string().as_bytes(), b"REV"],
                );
            }
            Kind::Hold => {
                let (id, record) = session.new_record(op);
                let steps = [&b"ABSENT"[..], &record, b"ADJUST", &key, b"1", b"SET", &record, value];
                resp::command(out, &[&[b"ONCE", &id[..], b"ATOMIC"], &steps[..]].concat());
            }
            Kind::Post => {
                let (id, record) = session.new_record(op);
                if session.args().waitaof.is_some() {
                    resp::command(out, &[b"EVAL", VALKEY_POSTING, b"2", &key, &record, value]);
                } else {
                    resp::command(out, &[b"ONCE", &id, b"ADJUST", &key, b"1", b"SET", &record, value]);
                }
            }
        }
    }

    fn ask_for_sync(&mut self) {
        resp::command(&mut self.output, &[b"WAITAOF", b"1", b"1", b"0"]);
        self.awaited.push_back(Awaited::Sync);
    }

    /// `bytes` is the reply as it came.
    fn handle(&mut self, reply: &Reply<'_>, bytes: &[u8], session: &mut Session<'_>) -> io::Result<()> {
        if let (false, Reply::Error(text)) = (self.is_greeted(), reply) {
            return Err(io::Error::other(text.escape_ascii().to_string()));
        }
        match self.awaited.pop_front() {
            None => return Err(io::Error::new(io::ErrorKind::InvalidData, "a reply came unasked")),
            Some(Awaited::Greeting) => {}
            Some(Awaited::Op(op)) if op.kind.writes() && session.args().waitaof.is_some() => {
                self.unsynced.push((op, bytes.to_vec()));
            }
            Some(Awaited::Op(op)) => self.complete(op, reply, session),
            Some(Awaited::Sync) => {
                let is_synced = matches!(reply, Reply::Array(counts)
                    if matches!(counts[..], [Reply::Integer(1..), Reply::Integer(1..)]));
                for (op, own_bytes) in std::mem::take(&mut self.unsynced) {
                    let (own, _) = resp::parse(&own_bytes)?.expect("it was whole before");
                    self.complete(op, if is_synced { &own } else { reply }, session);
                }
            }
        }
        Ok(())
    }

    fn complete(&mut self, op: Op, reply: &Reply<'_>, session: &mut Session<'_>) {
        let unfinished = match reply {
            Reply::Error(text) => session.advance(op, Answer::Failed(&text.escape_ascii().to_string())),
            Reply::Array(items) => {
                session.advance(op, Answer::Many(&items.iter().map(answer).collect::<Vec<_>>()))
            }
            _ => session.advance(op, answer(reply)),
        };
        match unfinished {
            Some(op) => {
                self.encode(&op, session, &mut Vec::new());
                self.awaited.push_back(Awaited::Op(op));
            }
            None => self.open_ops -= 1,
        }
    }
}

fn answer<'a>(reply: &Reply<'a>) -> Answer<'a> {
    match *reply {
        Reply::Status(b"OK") => Answer::Stored,
        Reply::Bulk(value) => Answer::Value(value),
        Reply::Nil => Answer::Missing,
        Reply::Integer(number) => Answer::Number(number),
        Reply::Status(_) | Reply::Error(_) | Reply::Array(_) => Answer::Nonsense,
    }
}
