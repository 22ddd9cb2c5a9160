//! The access log: who logged in, who was refused, and on request who wrote which key.
//!
//! Sessions only gather the records. Their caller writes them out before it sends their commands on, so a
//! change is in the log before it can take effect, whatever then becomes of its client or its router.

use std::net::SocketAddr;

pub use countersign_kv::Change;
use countersign_types::rate::Bucket;
use countersign_types::{Bytes, Millis};

use crate::limits::{ANONYMOUS_RECORDS, USER_RECORDS};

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
    /// The two ends of a `DELRANGE` that is about to be sent. They are recorded whether or not writes are.
    PurgeFrom,
    PurgeUntil,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub event: Event,
    /// After a wrong password this is the client's own text.
    pub user: Option<Bytes>,
    /// As `CLIENT ID` gives it.
    pub client: i64,
    pub address: Option<SocketAddr>,
    pub command: Option<&'static str>,
    pub key: Option<Bytes>,
}

#[derive(Clone, Debug, Default)]
pub struct AccessLog {
    /// Whether to record [`Event::Write`].
    pub with_writes: bool,
    records: Vec<Record>,
    /// Apart, so that no one without a password can crowd users' records out.
    anonymous: Bucket,
    users: Bucket,
    skipped: u64,
}

impl AccessLog {
    pub fn drain(&mut self) -> impl Iterator<Item = Record> {
        self.records.drain(..)
    }

    /// How many records were left out since the last call, so that a flood cannot fill the disk.
    pub fn take_skipped(&mut self) -> u64 {
        std::mem::take(&mut self.skipped)
    }

    pub(crate) fn push(&mut self, now_ms: Millis, record: Record) {
        let has_room = match record.event {
            Event::Write(_) | Event::PurgeFrom | Event::PurgeUntil => true,
            Event::WrongPassword | Event::NotLoggedIn => self.anonymous.take(now_ms, ANONYMOUS_RECORDS, 1),
            Event::LoggedIn | Event::LoggedOut | Event::Denied(_) => self.users.take(now_ms, USER_RECORDS, 1),
        };
        if has_room { self.records.push(record) } else { self.skipped += 1 }
    }
}
