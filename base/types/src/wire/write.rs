//! A write is encoded once, by its router. Those bytes are what is sealed, sent, logged and checked by every copy.

use serde::{Deserialize, Serialize};

use super::MAX_REQUEST_MEMORY_BYTES;
use super::replica::Meaning;
use crate::attempt::Marking;
use crate::codec::{self, Append, DecodeError};
use crate::command::Command;
use crate::feed::{Beat, Stamp};
use crate::seal::Tag;
use crate::sessions::Ticket;
use crate::{Bytes, Millis, ProcessId, RangeId, Span};

/// Bytes that lie in the message or the entry that is being read. They are encoded as [`Bytes`] are.
pub type InPlace<'a> = &'a serde_bytes::Bytes;

const NAMED_TAG_BYTES: usize = size_of::<ProcessId>() + size_of::<Tag>();
/// Far more than a range has copies.
const MAX_TAGS: usize = 64;

/// What a router seals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed<C = Command> {
    #[serde(with = "codec::fixed")]
    pub session: u64,
    #[serde(with = "codec::fixed")]
    pub number: u64,
    /// The floor lies close below the number, so its distance is shorter to spell.
    pub above_floor: u64,
    /// The first and the last of the numbers that the write has had before.
    pub former: Option<(u64, u64)>,
    pub command: C,
    /// The highest that its router knew. It follows the rest, and entries of earlier releases have none.
    #[serde(skip)]
    pub stamp: Option<Stamp>,
    /// It follows the stamp, while a snapshot is being made.
    #[serde(skip)]
    pub marking: Option<Marking>,
}

impl<C> Sealed<C> {
    pub fn new(Ticket { session, number, floor }: Ticket, former: Option<(u64, u64)>, command: C) -> Self {
        let above_floor = number.wrapping_sub(floor);
        Self { session, number, above_floor, former, command, stamp: None, marking: None }
    }

    pub fn ticket(&self) -> Ticket {
        Ticket {
            session: self.session,
            number: self.number,
            floor: self.number.wrapping_sub(self.above_floor),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedWrite<B = Bytes> {
    /// The number of the charter whose keys the router used.
    pub charter: u32,
    /// One for each copy, as [`push_tag`] spells them.
    pub tags: B,
    /// The encoding of a [`Sealed`].
    pub bytes: B,
}

pub fn push_tag(tags: &mut impl Append, node: ProcessId, tag: Tag) {
    tags.extend(&node.0.to_le_bytes());
    tags.extend(&tag.0);
}

impl<B: AsRef<[u8]>> SealedWrite<B> {
    #[inline]
    pub fn tag_for(&self, node: ProcessId) -> Option<Tag> {
        let mut tags = self.tags.as_ref().as_chunks::<NAMED_TAG_BYTES>().0.iter();
        tags.find_map(|&[low, high, tag @ ..]| ([low, high] == node.0.to_le_bytes()).then_some(Tag(tag)))
    }

    /// The bytes may be a lie.
    #[inline]
    pub fn open(&self) -> Result<Sealed, DecodeError> {
        if self.tags.as_ref().len() > MAX_TAGS * NAMED_TAG_BYTES {
            return Err(DecodeError::Swollen);
        }
        let (sealed, rest) = codec::decode_first(self.bytes.as_ref(), MAX_REQUEST_MEMORY_BYTES)?;
        if rest.is_empty() {
            return Ok(sealed);
        }
        let (stamp, rest) = codec::decode_first(rest, 0)?;
        let marking = if rest.is_empty() { None } else { Some(codec::decode(rest)?) };
        Ok(Sealed { stamp: Some(stamp), marking, ..sealed })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRequest<B = Bytes> {
    /// Where the router's map puts the command. The node goes by the key if that is out of date.
    pub range: RangeId,
    /// The largest reply that the router has room for.
    pub reply_room: u32,
    /// A follower whose confirmation is of no use to the router.
    pub passed_over: Option<ProcessId>,
    pub write: SealedWrite<B>,
}

/// The entry for a router's write. It holds no effects, since every copy works those out for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged<B = Bytes> {
    /// The version of the commands' meaning.
    pub meaning: Meaning,
    pub clock_ms: Millis,
    pub once_ms: Millis,
    pub decision: Decision,
    pub claim: Claim,
    pub sender: ProcessId,
    pub write: SealedWrite<B>,
}

/// What the leader alone decides about a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Run,
    /// A transaction's `WATCH` stops it, or its router has yet to learn that ids count in all tags.
    Abort,
    /// A purge runs while a snapshot is open, and every copy keeps the old values that it finds in this part.
    Piece(Box<Span>),
    /// The same, but the part ends between two tags, and everything up to there is deleted.
    Tags(Box<Span>),
    /// A reader's key has sealed it, so only its command counts. That may run twice, and the range keeps no session for it.
    /// Its stamp follows the start of this beat, unless the seal names an earlier one.
    ForReader(Beat),
    /// As `Run`, for a command within one tag. The id of each `ATOMIC` in it says that it was, so that it is never taken for
    /// another order of one across tags. Only under [`Feature::IdsInAllTags`](crate::Feature::IdsInAllTags).
    RunAndMarkSteps,
    /// As `Run`, for a step that takes locks. A tag's first holder may keep all of its own in one row. Only under
    /// [`Feature::PackedLocks`](crate::Feature::PackedLocks).
    RunAndPackLocks,
}

/// Stands for a copy's result. The leader's is in the entry, and a follower gives a confirmation only if its own is equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Of the reply and the effects. It shows faults and not lies, since a confirmation names the follower's own reply.
    pub hash: u64,
    /// A bit for each of the first keys that the command may write, which is set if it has left that key alone.
    pub unchanged: u64,
    /// The number of effects, and the size of their values and the reply, for a follower to set memory aside.
    pub rows: u32,
    pub bytes: u32,
}

impl<B> Logged<B> {
    /// The first byte of its entry, which names [`Action::Sealed`](super::replica::Action::Sealed).
    pub const KIND: u8 = 9;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::replica::Action;

    #[test]
    fn an_entry_is_read_in_place_after_its_first_byte() {
        let mut tags = Vec::new();
        (3..6).for_each(|node| push_tag(&mut tags, ProcessId(node), Tag([node as u8; 8])));
        let write = SealedWrite { charter: 1, tags: tags.into(), bytes: "sealed".into() };
        let (decision, claim, sender) = (Decision::Abort, Claim::default(), ProcessId(9));
        let logged = Logged { meaning: Meaning(1), clock_ms: 2, once_ms: 3, decision, claim, sender, write };
        let payload = <Action>::Sealed(logged.into()).to_payload();
        let read: Logged<InPlace> = codec::decode(&payload[1..]).unwrap();
        assert_eq!((payload[0], &read.write.bytes[..]), (<Logged>::KIND, &b"sealed"[..]));
        assert_eq!([4, 6].map(|node| read.write.tag_for(ProcessId(node))), [Some(Tag([4; 8])), None]);
    }
}
