//! Versions of the messages' encoding. The two ends of a link use the newest that both know.
//!
//! A release that changes a message raises [`Protocol::NEWEST`], and keeps the encoding of the release before it in
//! the two methods below. Roles see only the newest form of each message.

use std::borrow::Cow;
use std::fmt;

use serde::Serialize;

use super::Message;
use crate::codec::{self, DecodeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Protocol(pub u16);

impl Protocol {
    pub const OLDEST: Self = Self(7);
    pub const NEWEST: Self = Self(7);

    /// The version to use with a program that knows those from `oldest` to `newest`, if there is one.
    pub fn agree(oldest: Self, newest: Self) -> Option<Self> {
        Some(newest.min(Self::NEWEST)).filter(|&common| common >= oldest.max(Self::OLDEST))
    }

    /// What to encode for a peer that speaks this version.
    pub fn spell(self, message: &Message) -> impl Serialize {
        Cow::Borrowed(message)
    }

    pub(super) fn decode(self, bytes: &[u8], memory_bytes: usize) -> Result<Message, DecodeError> {
        codec::decode_within(bytes, memory_bytes)
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_programs_use_the_newest_version_that_both_know() {
        let (before, after) = (Protocol(Protocol::OLDEST.0 - 1), Protocol(Protocol::NEWEST.0 + 1));
        assert_eq!(Protocol::agree(before, after), Some(Protocol::NEWEST));
        assert_eq!(Protocol::agree(before, Protocol::OLDEST), Some(Protocol::OLDEST));
        assert_eq!(Protocol::agree(before, before), None);
        assert_eq!(Protocol::agree(after, after), None);
    }
}
