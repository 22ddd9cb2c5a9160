//! The access log: who logged in, who was refused, and on request who wrote which key and what came of it.
//!
//! A change is in the log before its command leaves, whatever then becomes of its client or its router. If the log is
//! slow, the command waits and its thread goes on. If the log does not take it in time, the command is refused.
//! A command with many lines gives them in lots, between which its thread serves others.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::sync::Arc;
use std::vec;

pub use countersign_kv::Change;
use countersign_types::command::Fault;
use countersign_types::rate::Bucket;
use countersign_types::{Bytes, Millis};

use crate::frame::Frame;
use crate::limits::{
    ANONYMOUS_RECORDS, LOT_KEY_BYTES, LOT_LINES, LOTS_PER_TURN, MAX_QUOTED_BYTES, REFUSED_KEY_BYTES,
    USER_RECORDS, WHOLE_LINES,
};
use crate::turns::{Turn, Turns};
use crate::{Outcome, Service};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    LoggedIn,
    WrongPassword,
    /// The user was changed or removed.
    LoggedOut,
    NotLoggedIn,
    /// With the reason.
    Denied(&'static str),
    /// The write is about to be sent. A condition or a failure may yet stop it.
    Write(Change),
    /// What has come of a write: `OK`, `UNCHANGED`, or the first word of its error.
    Outcome(&'static str),
    /// The two ends of a `DELRANGE` that is about to be sent. They are recorded whether or not writes are.
    PurgeFrom,
    PurgeUntil,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub event: Event,
    /// After a wrong password this is the name that the client gave, if a user has it.
    pub user: Option<Bytes>,
    /// As `CLIENT ID` gives it.
    pub client: i64,
    pub address: Option<SocketAddr>,
    pub command: Option<&'static str>,
    pub key: Option<Bytes>,
    /// Numbers the connection's logged writes, so that an outcome can be matched with its keys. Only a write's
    /// first key has it, since a slow log passes fewer lines the longer they are.
    pub write: Option<u64>,
    /// The write's `ONCE` id.
    pub id: Option<Bytes>,
}

pub(crate) fn changes_write_once_key(result: &Outcome) -> bool {
    result.as_ref().is_ok_and(|reply| reply.fault() == Some(Fault::WriteOnce))
}

/// A place among a [`Sink`]'s records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position(pub u64);

/// What a held write waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Awaited {
    /// The log has yet to be given some of its [`Lines`].
    Lots,
    Written(Position),
    /// Only that the router [saves who asked](crate::Purgers) for the session's last purge, which the others wait for too.
    Purger,
}

/// What tells one of a command's lines from the others.
#[derive(Debug)]
pub(crate) struct Line {
    pub(crate) event: Event,
    pub(crate) key: Option<Bytes>,
    pub(crate) write: Option<u64>,
    pub(crate) id: Option<Bytes>,
}

impl Line {
    fn text_bytes(&self) -> usize {
        self.key.iter().chain(&self.id).map(Bytes::len).sum()
    }
}

/// The lines of one command that the log has yet to be given.
#[derive(Debug)]
pub(crate) struct Lines {
    common: Record,
    changes: vec::IntoIter<Line>,
    /// What the log had lost before the first.
    lost: u64,
    /// A long command's place in the line for room, and how many lots it has given.
    turn: Option<Turn>,
    lots: usize,
    /// How many lines of the present write it has given.
    of_write: usize,
}

impl Lines {
    pub(crate) fn new(log: &AccessLog, common: Record, changes: Vec<Line>) -> Self {
        let key_bytes = || changes.iter().map(Line::text_bytes).sum::<usize>();
        let is_short = changes.len() <= LOT_LINES && key_bytes() <= LOT_KEY_BYTES;
        let turn = (!is_short).then(|| log.turns.join());
        Self { common, changes: changes.into_iter(), lost: log.lost(), turn, lots: 0, of_write: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.changes.len() == 0
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(self.changes.as_slice())
    }

    /// Returns whether there was one to give, and room for it.
    pub(crate) fn give_lot(&mut self, service: &mut Service) -> bool {
        let has_room = |sink: &Arc<dyn Sink>| match &self.turn {
            None => sink.has_spare_room(),
            // A log that has run dry does not wait for a busy thread to take its turn.
            Some(turn) => sink.has_room() && (!sink.is_behind() || turn.is_first()),
        };
        if self.is_empty() || !service.access.sink.as_ref().is_none_or(has_room) {
            return false;
        }
        self.lots += 1;
        if self.lots.is_multiple_of(LOTS_PER_TURN) {
            self.turn = Some(service.access.turns.join());
        }
        let mut key_bytes = 0;
        for line in self.changes.by_ref().take(LOT_LINES) {
            key_bytes += line.text_bytes();
            let Line { event, key, write, id } = line;
            self.of_write = if write.is_some() { 1 } else { self.of_write + 1 };
            let address = self.common.address.filter(|_| self.of_write <= WHOLE_LINES);
            service.log(Record { event, key, write, id, address, ..self.common.clone() });
            if key_bytes >= LOT_KEY_BYTES {
                break;
            }
        }
        self.turn.take_if(|_| self.changes.len() == 0);
        true
    }

    /// For after the last lot: what is left to wait for. It fails if the log does, or may have lost one of them.
    pub(crate) fn flush(&self, log: &AccessLog) -> Result<Option<Awaited>, Frame> {
        let end = log.flush().ok().filter(|_| log.lost() == self.lost).ok_or_else(Frame::unlogged)?;
        Ok(end.map(Awaited::Written))
    }
}

/// Where records go. All of a router's threads share one.
pub trait Sink: Debug + Send + Sync {
    fn write(&self, record: Record);

    /// Has every record so far leave the process, or says why they cannot. If that would take long, it does not wait, and
    /// gives their end.
    fn flush(&self) -> Result<Option<Position>, String>;

    /// Whether all records up to there have left the process, and are synced if they went to a file.
    fn has_written(&self, _: Position) -> bool {
        true
    }

    /// How far that is so. It changes for as long as records are taken.
    fn progress(&self) -> Position {
        Position(0)
    }

    /// Whether it takes records, but so many wait that further writes would use up their time behind them.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether it can hold another lot of a command's records.
    fn has_room(&self) -> bool {
        true
    }

    /// The same for a command that has just one lot. Those should wait in the sink, which keeps them in the order of their
    /// deadlines, and ahead of longer commands' later lots.
    fn has_spare_room(&self) -> bool {
        self.has_room()
    }

    /// How many records it has had to leave out, ever.
    fn lost(&self) -> u64 {
        0
    }

    /// Why records cannot be written just now, if that is known without waiting.
    fn failure(&self) -> Option<String> {
        self.flush().err()
    }
}

#[derive(Clone, Debug, Default)]
pub struct AccessLog {
    /// Whether to record [`Event::Write`] and [`Event::Outcome`].
    pub(crate) with_writes: bool,
    pub(crate) sink: Option<Arc<dyn Sink>>,
    turns: Turns,
    /// Apart, so that no one without a password can crowd users' records out.
    anonymous: Bucket,
    users: Bucket,
    /// Apart too, so that long keys cannot crowd logins out.
    refused_keys: Bucket,
    skipped: u64,
}

impl AccessLog {
    pub fn new(sink: Arc<dyn Sink>, with_writes: bool) -> Self {
        Self { with_writes, sink: Some(sink), ..Self::default() }
    }

    /// How many records were left out since the last call, so that a flood cannot fill the disk.
    pub fn take_skipped(&mut self) -> u64 {
        std::mem::take(&mut self.skipped)
    }

    pub(crate) fn push(&mut self, now_ms: Millis, mut record: Record) {
        if let (Event::Denied(_), Some(key)) = (record.event, &mut record.key)
            && key.len() > MAX_QUOTED_BYTES
            && self.is_behind()
        {
            // Any user can cause refusals, and their lines must not hold up others' writes.
            *key = key[..MAX_QUOTED_BYTES].into();
        }
        let has_room = match record.event {
            Event::Write(_) | Event::Outcome(_) | Event::PurgeFrom | Event::PurgeUntil => true,
            Event::WrongPassword | Event::NotLoggedIn => self.anonymous.take(now_ms, ANONYMOUS_RECORDS, 1),
            Event::LoggedIn | Event::LoggedOut | Event::Denied(_) => {
                let key_bytes = record.key.as_ref().map_or(0, |key| key.len() as u64);
                self.refused_keys.take(now_ms, REFUSED_KEY_BYTES, key_bytes)
                    && self.users.take(now_ms, USER_RECORDS, 1)
            }
        };
        match &self.sink {
            Some(sink) if has_room => sink.write(record),
            _ => self.skipped += 1,
        }
    }

    pub fn failure(&self) -> Option<String> {
        self.sink.as_ref()?.failure()
    }

    fn lost(&self) -> u64 {
        self.sink.as_ref().map_or(0, |sink| sink.lost())
    }

    pub(crate) fn flush(&self) -> Result<Option<Position>, String> {
        self.sink.as_ref().map_or(Ok(None), |sink| sink.flush())
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.sink.as_ref().is_some_and(|sink| sink.is_behind())
    }

    pub(crate) fn progress(&self) -> Position {
        self.sink.as_ref().map(|sink| sink.progress()).unwrap_or_default()
    }

    pub(crate) fn has_written(&self, awaited: Awaited) -> bool {
        matches!(awaited, Awaited::Written(end) if self.sink.as_ref().is_none_or(|sink| sink.has_written(end)))
    }
}
