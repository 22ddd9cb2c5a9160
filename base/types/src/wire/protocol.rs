//! Versions of the messages' encoding. The two ends of a link use the newest that both know.
//!
//! A release changes no message. It adds kinds, and raises [`Protocol::NEWEST`]. It speaks the protocol of the release before
//! too, and no older one. `tests/frozen` holds that one's bytes.

use std::fmt;

use serde::Serialize;

use super::Message;
use super::chain::ChainMessage;
use super::control::{Answer, ControlMessage};
use super::policy::MessageKind;
use crate::codec::{self, DecodeError};
use crate::{Charter, Feature};

/// The last kind that [`Protocol::OLDEST`] has.
const LAST_OF_OLDEST: MessageKind = MessageKind::Unanswering;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Protocol(pub u16);

impl Protocol {
    pub const OLDEST: Self = Self(7);
    pub const NEWEST: Self = Self(8);

    /// The version to use with a program that knows those from `oldest` to `newest`, if there is one.
    pub fn agree(oldest: Self, newest: Self) -> Option<Self> {
        Some(newest.min(Self::NEWEST)).filter(|&common| common >= oldest.max(Self::OLDEST))
    }

    /// What to encode for a peer that speaks this version.
    pub fn spell(self, message: &Message) -> impl Serialize {
        message
    }

    pub(super) fn decode(self, bytes: &[u8], memory_bytes: usize) -> Result<Message, DecodeError> {
        codec::decode_within(bytes, memory_bytes)
    }

    pub fn knows(self, kind: MessageKind) -> bool {
        self == Self::NEWEST || kind as u8 <= LAST_OF_OLDEST as u8
    }

    /// Whether a link may carry this from a process that knows this charter. Every link drops what it may not.
    ///
    /// Once the upgrade is signed, any message may have a new thing deep inside it. The release before would hold that against
    /// its sender, so it is then sent only the log and the charters. It learns from those that it must stop.
    pub fn carries(self, message: &Message, charter: &Charter) -> bool {
        let tells_of_rules = || match message {
            Message::Chain(message) => !matches!(message, ChainMessage::Notices(_)),
            Message::Control(ControlMessage::Answer { answer, .. }) => {
                matches!(**answer, Answer::Charters(_))
            }
            _ => false,
        };
        self == Self::NEWEST
            || (self.knows(message.kind()) && (!charter.has(Feature::NewestProtocol) || tells_of_rules()))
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

    #[test]
    fn the_release_before_is_sent_only_the_log_once_the_upgrade_is_signed() {
        let signed = Charter::new(Vec::new(), 1, Vec::new(), crate::Limits::default());
        let unsigned = Charter { rules: crate::RulesVersion::SHARED, ..signed.clone() };
        let messages: [Message; 2] =
            [ChainMessage::Fetch { after: 0 }.into(), ChainMessage::Notices(Vec::new()).into()];
        let carried =
            |protocol: Protocol, charter| messages.each_ref().map(|it| protocol.carries(it, charter));
        assert_eq!(carried(Protocol::OLDEST, &unsigned), [true, true]);
        assert_eq!(carried(Protocol::OLDEST, &signed), [true, false]);
        assert_eq!(carried(Protocol::NEWEST, &signed), [true, true]);
    }
}
