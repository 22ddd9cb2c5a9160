//! Between routers and nodes.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::Packed;
use super::attempts::{Terms, ToDriver, ToNode, ToSession};
use super::raft::{Index, Term};
use super::write::WriteRequest;
use crate::attempt::Attempt;
use crate::block::Head;
use crate::command::{Command, Effect, Reply, Value};
use crate::dispute::{Disclosure, Inquiry};
use crate::feed::{Pulse, Stamp};
use crate::seal::Confirmations;
use crate::snapshot::{CutReply, CutRequest, SnapshotId};
use crate::spent::AtNode;
use crate::starts::Pairs;
use crate::{ProcessId, RangeId, Version, codec};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientMessage {
    Requests {
        head: Head,
        /// Drawn at random when a router starts.
        session: u64,
        /// No node can foresee it, and a logged read's confirmation covers it. Numbers can be foreseen, so without this a
        /// leader could have a read confirmed before it was sent, and later answer with that old value.
        #[serde(with = "codec::fixed")]
        challenge: u64,
        requests: Packed<Request>,
    },
    Writes {
        head: Head,
        writes: Packed<WriteRequest>,
    },
    Responses {
        head: Head,
        responses: Packed<Response>,
    },
    /// The router gets no answer from this node. The receiver probes it, and holds elections if it agrees.
    Unreachable(ProcessId),
    CutRequest(SnapshotId, CutRequest),
    CutReply(SnapshotId, CutReply),
    /// From an operator's program, with a key that may read. The node echoes `id`.
    Inquiry {
        id: u64,
        inquiry: Box<Inquiry>,
    },
    Disclosure {
        id: u64,
        disclosure: Box<Disclosure>,
    },
    AttemptToNode(Box<(Attempt, ToNode)>),
    AttemptToDriver(Box<(Attempt, ToDriver)>),
    AttemptToSession(Box<(Attempt, ToSession)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request<C = Command> {
    /// It comes first, so that the rest of a read's encoding serves for its opinion too.
    pub wanted: Wanted,
    /// Grows within a session, from the Unix time in microseconds at its start. A retry keeps its number.
    #[serde(with = "codec::fixed")]
    pub number: u64,
    /// Where the router's map puts the command. The node goes by the key if that is out of date.
    pub range: RangeId,
    /// The largest reply that the router has room for. A larger one gives [`Outcome::NeedsRoom`].
    pub reply_room: u32,
    /// For a claim or an opinion: an entry that the answer should wait for, or 0.
    pub after: Index,
    pub command: C,
}

/// No answer rests on one copy's word. For a read, the router asks the leader and enough other voters at once,
/// and compares what they say. For a write, and for a read on which that fails, the leader collects their confirmations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// [`Outcome::Done`], through the range's log.
    Agreed,
    /// The leader's own reply to a read.
    Claim,
    /// A follower's fingerprint of its own reply.
    Opinion,
    /// As `Agreed`, but this follower's confirmation is of no use to the router.
    AgreedWithout(ProcessId),
}

/// What a copy's reply to a read rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Words", into = "Words")]
pub struct Basis {
    pub range: RangeId,
    pub term: Term,
    /// Of its latest membership.
    pub version: Version,
    /// In a claim, the last entry that may have changed the reply. In an opinion, the last that it allows for.
    pub index: Index,
    /// In an opinion, the last entry that went into it and is not known to be committed, or 0.
    pub rests_on: Index,
    /// The last unapplied entry that may change the reply and that another copy may have backed, or 0.
    pub owes: Index,
    pub crew: Crew,
    /// In a claim, the half votes that the leader lacks of a quorum. In an opinion, the follower's own.
    pub votes: u8,
    /// In a claim, the leader's with each follower. In an opinion, the follower's with its leader.
    pub pairs: Pairs,
    /// For a [`Command::Point`] or a [`Command::Look`]: the last entry that the copy would show a reader.
    pub point: Index,
    /// For a `Look`: whether this reply may rest on a write from after the point that was named.
    pub has_changed: bool,
}

/// A [`Basis`] in whole words, which take a fifth of the work of numbers of varying length.
#[derive(Serialize, Deserialize)]
struct Words(
    #[serde(with = "codec::fixed")] u64,
    #[serde(with = "codec::fixed")] Term,
    #[serde(with = "codec::fixed")] Index,
    #[serde(with = "codec::fixed")] Index,
    u8,
    #[serde(with = "codec::fixed")] u64,
    #[serde(with = "codec::raw")] [u8; 16],
    #[serde(with = "codec::fixed")] Index,
    Index,
    bool,
);

/// A leader, and then other nodes of its range. In a [`Basis`], those are the ones that the copy accounts for as voters.
///
/// Each place holds one more than an id, so that 0 is free. A range has six voters at most, and a copy that is behind may
/// count a few more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crew([u16; 8]);

impl Crew {
    #[inline]
    pub fn of(leader: ProcessId) -> Self {
        Self([leader.0.wrapping_add(1), 0, 0, 0, 0, 0, 0, 0])
    }

    /// `None` if they are too many.
    #[inline]
    pub fn new(leader: ProcessId, others: impl Iterator<Item = ProcessId>) -> Option<Self> {
        let mut crew = Self::of(leader);
        for (at, node) in others.filter(|&node| node != leader).enumerate() {
            *crew.0.get_mut(at + 1)? = node.0.wrapping_add(1);
        }
        Some(crew)
    }

    /// `None` if there is no room for it.
    #[inline]
    pub fn with(mut self, node: ProcessId) -> Option<Self> {
        let id = node.0.wrapping_add(1);
        *self.0.iter_mut().find(|place| **place == 0 || **place == id)? = id;
        Some(self)
    }

    #[inline]
    pub fn leader(&self) -> ProcessId {
        ProcessId(self.0[0].wrapping_sub(1))
    }

    #[inline]
    pub fn has(&self, node: ProcessId) -> bool {
        self.0.contains(&node.0.wrapping_add(1))
    }

    #[inline]
    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> {
        self.0.iter().map_while(|place| place.checked_sub(1).map(ProcessId))
    }
}

impl From<Basis> for Words {
    #[inline]
    fn from(
        Basis { range, term, version, index, rests_on, owes, crew, votes, pairs, point, has_changed }: Basis,
    ) -> Self {
        let both = u64::from(range.0) << 32 | u64::from(version);
        let crew = std::array::from_fn(|at| crew.0[at / 2].to_le_bytes()[at % 2]);
        Self(both, term, index, rests_on, votes, pairs.0, crew, owes, point, has_changed)
    }
}

impl From<Words> for Basis {
    #[inline]
    fn from(Words(both, term, index, rests_on, votes, pairs, crew, owes, point, has_changed): Words) -> Self {
        let pairs = Pairs(pairs);
        Self {
            range: RangeId((both >> 32) as u32),
            term,
            version: both as u32,
            index,
            rests_on,
            owes,
            crew: Crew(std::array::from_fn(|at| u16::from_le_bytes([crew[2 * at], crew[2 * at + 1]]))),
            votes,
            pairs,
            point,
            has_changed,
        }
    }
}

/// The versions of a reply that a follower vouches for: one, unless its rows are being written. It has none if the
/// copy is in no position to judge.
pub type Opinion = SmallVec<[(Fingerprint, Basis); 1]>;

/// Stands for a result when two copies compare theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "codec::raw")] pub [u8; 16]);

impl Fingerprint {
    pub fn of(reply: Option<&Reply>, effects: &[Effect]) -> Self {
        let hash = match (reply, effects) {
            (Some(Reply::One(Value::Bytes(value))), []) => xxh3_128_with_seed(value, 1),
            _ => codec::with_encoding(&(reply, effects), |bytes| xxh3_128_with_seed(bytes, 0)),
        };
        Self(hash.to_le_bytes())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    #[serde(with = "codec::fixed")]
    pub number: u64,
    pub outcome: Outcome,
}

/// Apart from `Done`, `Interrupted` and `Forgotten`, an outcome says that this one attempt had no effect. That is only the
/// node's word, so a router goes on to [cancel](Command::Cancel) a sealed write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A quorum of the voters has each worked this out.
    Done(Reply, Confirmations),
    Claim(Reply, Basis),
    Opinion(Opinion),
    NotLeader(Option<ProcessId>),
    /// The node has no copy that holds the key.
    NotHere,
    Overloaded,
    DiskFull,
    TagFull,
    /// The command breaks a limit or spans groups.
    Invalid(String),
    /// The leader lost its place after logging the write, which may yet apply. A retry is safe.
    Interrupted,
    /// The range no longer knows whether it applied numbers up to this one, so the outcome stays unknown.
    /// The session's later requests must have higher numbers.
    Forgotten(u64),
    /// The reply would have been this large.
    NeedsRoom(u32),
    /// The command depends on a row that is in dispute, which this names.
    Disputed(String),
    /// The write's seal has no tag for this node, which holds a copy.
    NeedsTag(ProcessId),
    /// A restore has closed some of the command's keys.
    Restoring,
    /// As `NotLeader(None)`, from a copy that waits for a silent voter because its disk is not proved current.
    Unproved,
    /// As `Forgotten`, with the followers' [disclaimers](crate::seal::Key::disclaimer). The write may take a new number.
    Disclaimed(u64, Confirmations),
    /// The write came with no tags, as an offer, and the leader would take it.
    NeedsSeal,
    /// The leader cannot answer a [`Command::Look`] now, mostly because a key is locked.
    Unseen,
    /// The command has waited for a transaction's lock for as long as one attempt may. The range itself is well.
    Locked,
    /// As `Done`, for a write, once the change feed has begun.
    DoneAt(Reply, Confirmations, Stamped),
    /// The command could change data, and operators have fenced the cluster.
    Fenced,
    /// This is no outcome. It comes just before that of an attempt which has taken the leader a millisecond or more.
    Spent(AtNode),
    /// The node is armed for this attempt at a snapshot, and the request lacks its marking.
    Unmarked(Box<(Attempt, Terms)>),
}

/// A write's stamp, and its leader's pulse if that is of a later beat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamped {
    pub stamp: Stamp,
    pub pulse: Option<Box<Pulse>>,
}
