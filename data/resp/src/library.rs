//! The client libraries that send a whole pipeline again by themselves, with the writes in it that have succeeded.
//!
//! A router cannot recognise such a repeat, so it avoids giving cause for one. That has a price, which other clients need
//! not pay, so it goes by what a client says of itself in `CLIENT SETINFO`, or else by how it logs in.
//! journal/decisions/what-clients-resend.md has what each library does.

use countersign_types::Millis;

use crate::limits::EARLIER_FOR_OLD_GO_REDIS_MS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Library {
    #[default]
    Other,
    /// It resends after a closed connection, or 5 s without a byte. With asyncio it also does if writing a pipeline, or any
    /// one reply, takes 5 s.
    RedisPy,
    /// It resends after a closed connection, or if a pipeline's replies take over 5 s together.
    GoRedis,
    /// The same with 3 s, which was its default up to 9.21.
    OldGoRedis,
}

impl Library {
    pub(crate) fn named(name: &[u8]) -> Self {
        match name.split(|&byte| byte == b'(').next() {
            Some(b"redis-py" | b"valkey-py") => Library::RedisPy,
            Some(b"go-redis") => Library::OldGoRedis,
            _ => Library::Other,
        }
    }

    /// go-redis gives no name up to version 9.0, nor if its user has turned that off. But it writes commands in small
    /// letters, which few others do. A client that is mistaken for it gets errors sooner, and no wrong answer.
    pub(crate) fn logging_in_with(self, word: Option<&[u8]>) -> Self {
        if self == Library::Other && matches!(word, Some(b"auth" | b"hello")) {
            Library::OldGoRedis
        } else {
            self
        }
    }

    /// Clients give their version after their name.
    pub(crate) fn of_version(self, version: &[u8]) -> Self {
        let numbers = version.split(|&byte| byte == b'.').map_while(countersign_kv::parse_integer);
        if self == Library::OldGoRedis && numbers.ge([9, 22]) { Library::GoRedis } else { self }
    }

    pub(crate) fn resends_pipelines(self) -> bool {
        self != Library::Other
    }

    /// Whether it is sure to read all replies to a pipeline before it sends more. Others may be mistaken for an old go-redis.
    pub(crate) fn takes_turns(self) -> bool {
        matches!(self, Library::RedisPy | Library::GoRedis)
    }

    /// Whether one timeout covers all replies to a pipeline, so that no wait can be excused, however deep that is.
    pub(crate) fn times_whole_pipelines(self) -> bool {
        matches!(self, Library::GoRedis | Library::OldGoRedis)
    }

    /// Whether a pipeline must be written in time, but its replies may then take as long as they keep coming.
    pub(crate) fn times_only_writing(self) -> bool {
        self == Library::RedisPy
    }

    /// How much sooner than others' its requests run out of time.
    pub(crate) fn earlier_ms(self) -> Millis {
        if self == Library::OldGoRedis { EARLIER_FOR_OLD_GO_REDIS_MS } else { 0 }
    }
}
