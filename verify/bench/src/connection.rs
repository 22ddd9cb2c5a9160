//! One RESP connection: turns operations into commands, and matches replies to them in order.

use std::collections::VecDeque;
use std::io;

use crate::args::{WaitAof, Workload};
use crate::resp::{self, Reply};
use crate::stream::Stream;
use crate::{Answer, Micros, Op, Session};

const FIRST_BUFFER_BYTES: usize = 16 << 10;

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
    /// Writes that were answered and await a `WAITAOF`.
    unsynced: Vec<Op>,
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
            let writes = op.writes;
            self.awaited.push_back(Awaited::Op(op));
            self.open_ops += 1;
            wrote |= writes;
            if writes && session.args().waitaof == Some(WaitAof::Each) {
                self.ask_for_sync();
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

    /// Completes the operations whose replies have come.
    pub fn receive(&mut self, session: &mut Session<'_>, now: Micros) -> io::Result<()> {
        loop {
            let (count, more) = self.stream.receive(&mut self.input[self.input_bytes..])?;
            self.input_bytes += count;
            if count > 0 {
                self.heard_at = now;
            }
            let mut input = std::mem::take(&mut self.input);
            let mut rest = &input[..self.input_bytes];
            while let Some((reply, after)) = resp::parse(rest)? {
                self.handle(reply, session)?;
                rest = after;
            }
            let used = self.input_bytes - rest.len();
            input.copy_within(used..self.input_bytes, 0);
            self.input_bytes -= used;
            if self.input_bytes > input.len() / 2 {
                input.resize(input.len() * 2, 0);
            }
            self.input = input;
            if !more {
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
        self.unsynced.into_iter().chain(sent).for_each(|op| session.complete(op, Answer::Failed(error)));
        session.note_error(error);
    }

    fn encode(&mut self, op: &Op, session: &mut Session<'_>, value: &mut Vec<u8>) {
        let key = session.key(op);
        if !op.writes {
            return resp::command(&mut self.output, &[b"GET", &key]);
        }
        value.clear();
        session.write_value(op, value);
        match session.args().workload {
            Workload::Values | Workload::Appends => resp::command(&mut self.output, &[b"SET", &key, value]),
            Workload::Counters => resp::command(&mut self.output, &[b"INCR", &key]),
            Workload::Postings => {
                let id = session.unique_id().into_bytes();
                let record = [&key[..], b":", &id].concat();
                resp::command(
                    &mut self.output,
                    &[b"ONCE", &id, b"ADJUST", &key, b"1", b"SET", &record, value],
                );
            }
        }
    }

    fn ask_for_sync(&mut self) {
        resp::command(&mut self.output, &[b"WAITAOF", b"1", b"1", b"0"]);
        self.awaited.push_back(Awaited::Sync);
    }

    fn handle(&mut self, reply: Reply<'_>, session: &mut Session<'_>) -> io::Result<()> {
        let error;
        let answer = match reply {
            Reply::Status(b"OK") | Reply::Pair(1.., 1..) => Answer::Stored,
            Reply::Bulk(value) => Answer::Value(value),
            Reply::Nil => Answer::Missing,
            Reply::Integer(number) => Answer::Number(number),
            Reply::Error(text) => {
                error = text.escape_ascii().to_string();
                Answer::Failed(&error)
            }
            Reply::Status(_) | Reply::Pair(..) => Answer::Nonsense,
        };
        if let (false, Answer::Failed(error)) = (self.is_greeted(), answer) {
            return Err(io::Error::other(error));
        }
        match (self.awaited.pop_front(), answer) {
            (None, _) => return Err(io::Error::new(io::ErrorKind::InvalidData, "a reply came unasked")),
            (Some(Awaited::Greeting), _) => {}
            (Some(Awaited::Op(op)), Answer::Stored) if session.args().waitaof.is_some() => {
                self.unsynced.push(op)
            }
            (Some(Awaited::Op(op)), _) => {
                self.open_ops -= 1;
                session.complete(op, answer);
            }
            (Some(Awaited::Sync), _) => {
                self.open_ops -= self.unsynced.len() as u32;
                self.unsynced.drain(..).for_each(|op| session.complete(op, answer));
            }
        }
        Ok(())
    }
}
