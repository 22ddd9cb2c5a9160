//! Between the copies of a range.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::client::Fingerprint;
use super::feed::BeatNews;
use super::image::{ImageNote, Listing, Piece};
use super::raft::{Appended, Index, Link, Position, RaftMessage, Term, UNCHAINED, opens_after};
use super::write::Logged;
use super::{Lane, Packed};
use crate::block::Head;
use crate::clock::{Elapsed, Outlived, Permit, RangeClock, Tick};
use crate::command::{Command, Effect, Reply};
use crate::disk::Space;
use crate::dispute::{Dispute, DisputeStep, History};
use crate::feed::{Overruling, Stamp};
use crate::marks::Marks;
use crate::order::{Change, Ending, Shape, Step};
use crate::restore::Closed;
use crate::seal::{Seal, Tag};
use crate::sessions::{Sessions, Shedding, Ticket};
use crate::starts::Between;
use crate::transaction::Resolved;
use crate::{Bytes, CopyId, Hash, Millis, ProcessId, RangeId, Signature, Version, codec};

/// The payload of an entry. `W` is how a write is held, and all the ways share one encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every entry is the large one")]
pub enum Action<W = Arc<Written>> {
    /// A leader's first entry.
    Open,
    /// Effects that every copy takes as they are. Releases before 0.3.0 logged every write so.
    Write(W),
    Change(Arc<Change>),
    /// The leader compares the copies at this index. Only earlier releases went by its cursor.
    Inspect(Arc<Inspection>),
    /// Every copy works out the job for itself, and stores its own result. The leader's comes first, for the
    /// others to compare theirs with. Release 0.3.0 logged routers' writes so too.
    Run(W, Run),
    /// Every copy evaluates a long read as it applies this, and tells the leader its digest.
    Query(Arc<LongRead>),
    Dispute(Arc<DisputeStep>),
    /// Adds the terms from this one up to the entry's own to [`History::doubted`].
    Doubt(Term),
    /// The leader has lost its majority. It has answered for no entry after this index, and answers for none without
    /// logging another first.
    Unanswered(Index),
    /// A router's write.
    Sealed(Box<Logged>),
    Tick(Box<Tick>),
    /// A tick that open snapshots do not cut short. None has been opened or renewed since the tick before.
    Leap(Box<Tick>),
    /// Changes nothing. Each follower that can gives its disclaimer, as it would a confirmation.
    Disclaim(Box<ForgottenWrite>),
}

/// A write whose number the range that holds `key` has forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgottenWrite {
    pub sender: ProcessId,
    pub ticket: Ticket,
    pub key: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongRead {
    pub sender: ProcessId,
    pub ticket: Ticket,
    pub command: Command,
}

/// The version of the rules by which an entry is worked out and applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Meaning(pub u8);

impl Meaning {
    /// That of formats 1 to 6.
    pub const FIRST: Self = Self(1);

    /// What an entry of this meaning makes of its stamp. The limit absorbs all that follow, so copies agree however many of
    /// those entries an earlier release has applied on each.
    #[inline]
    pub fn limit(self, stamp: Stamp) -> Stamp {
        if self > Self::FIRST { stamp } else { stamp.min(Stamp::FALSE) }
    }
}

impl Default for Meaning {
    fn default() -> Self {
        Self::FIRST
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Always empty. It is here for the entries that 0.3.0 stored.
    pub authors: SmallVec<[CopyId; 2]>,
    pub meaning: Meaning,
    pub once_ms: Millis,
    pub job: Job,
    /// Empty for the range's own upkeep.
    pub seal: Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    /// A plain `SET` of the first effect's key and value, as 0.3.0 logged it.
    Set,
    Write(Command),
    /// A transaction that the leader stops, judging by its log. It never does so for [kept marks](crate::marks).
    Abort(Command),
    /// A [`Self::RepeatAt`] that names no key, as earlier releases logged it.
    Repeat,
    /// Deletes those of the effects' `ONCE` ids that have expired by the life that it states, as earlier releases logged it.
    Expire,
    /// A short read or a `WATCH`, and the fingerprint of the leader's reply.
    Read(Command, Fingerprint, Ticket),
    /// Deletes those of the effects' old values that no snapshot needs, or drops every snapshot.
    Sweep,
    /// Opens a snapshot of the range as it is now. Earlier releases logged this, on the leader's word.
    Open(crate::snapshot::SnapshotId),
    /// An import of the effects' rows, as 0.3.0 logged it.
    Import,
    Purge(Box<Purge>),
    /// Deletes those of the effects' `ONCE` ids that the permit covers, and dates those that a restore has brought.
    ExpireBy(Box<Permit>),
    /// The ticket's write has run before, and its reply is recalled. The write's key serves only to report a difference.
    RepeatAt(crate::Bytes),
    /// Opens the snapshot that this proof leads to from the range's last change.
    OpenBy(Box<crate::moment::Proof>),
    /// Deletes every `ONCE` id that is older than both the life that it states and what the permit covers.
    EndIds(Box<Permit>),
    /// Opens a snapshot whose moment has passed. It holds only once its driver has [proved](crate::snapshot::Phase::Prove) it.
    OpenAt(Box<crate::attempt::Opening>),
}

impl Job {
    pub fn is_repeat(&self) -> bool {
        matches!(self, Self::Repeat | Self::RepeatAt(_))
    }

    #[inline]
    pub fn declines_snapshot(&self) -> bool {
        matches!(self, Self::OpenAt(opening) if opening.after.is_none())
    }

    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Write(command) | Self::Abort(command) | Self::Read(command, ..) => Some(command),
            _ => None,
        }
    }
}

/// A [`Command::Purge`]. Its effects are the old values that it keeps, and its reply says what it deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub span: crate::Span,
    /// While a snapshot is open: the part in which every copy keeps the old values of the keys that it finds.
    pub piece: Option<crate::Span>,
    /// Everything up to the end of that part is deleted. Only a sealed entry can say so.
    #[serde(skip)]
    pub deletes_piece: bool,
}

impl<W> Action<W> {
    /// This is not for a payload that may be a lie.
    pub fn from_payload<'a>(payload: &'a [u8]) -> Result<Self, codec::DecodeError>
    where
        W: Deserialize<'a>,
    {
        if payload.is_empty() || opens_after(payload).is_some() {
            Ok(Self::Open)
        } else {
            codec::decode(payload)
        }
    }
}

impl<W: Serialize> Action<W> {
    pub fn encode_payload(&self, payload: &mut Vec<u8>) {
        if !matches!(self, Self::Open) {
            codec::encode_into(self, payload);
        }
    }

    pub fn to_payload(&self) -> Vec<u8> {
        let mut payload = Vec::new();
        self.encode_payload(&mut payload);
        payload
    }
}

/// What a command did, as its leader worked out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// `None` for the range's own upkeep.
    #[serde(with = "super::logged_client")]
    pub client: Option<(Ticket, Reply)>,
    pub clock_ms: Millis,
    pub effects: Vec<Effect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    pub from: Cursor,
    pub clock_ms: Millis,
}

/// A place in a walk over all that a range stores.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub space: Space,
    pub key: Bytes,
}

impl Cursor {
    pub const START: Self = Self { space: Space::Data, key: Bytes::new() };
}

/// A range's replicated state, apart from its keys and values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub applied: Position,
    pub shape: Shape,
    /// The committed steps of the latest order, which prove `shape` to a node whose map lacks its receipt.
    pub steps: Vec<Arc<Change>>,
    /// How that order ended, if it has.
    pub ending: Option<Ending>,
    pub clock: RangeClock,
    pub sessions: Sessions,
    /// Bytes at the last survey, and bytes written since. Estimates, on which copies may differ.
    pub surveyed_bytes: u64,
    pub written_bytes: u64,
    pub disputes: Vec<Dispute>,
    pub history: History,
    /// The epoch in which writes keep old values, if a snapshot is open. It repeats what the range's list of snapshots
    /// says.
    pub keeping: Option<u64>,
    /// The keys that unfinished restores have closed to clients, in order.
    pub closed: Vec<Closed>,
    /// The ranges with doubts that were merged into it, for their copies that are still away. The latest have histories.
    pub absorbed: Vec<(RangeId, History)>,
    /// The hash of the log through `applied`.
    pub chain: Hash,
    pub marks: Marks,
    /// The hash of the log through the last applied entry that changed the data, as a [`LastChange`](crate::attempt::LastChange) notes it.
    pub changed: Hash,
    /// The transactions across tags that it will never decide.
    pub resolved: Resolved,
    /// Whether such a transaction has ever changed a key in it. Operators are then asked before they risk tearing one.
    pub has_transacted: bool,
    /// Its latest splits, oldest first. They show a copy that takes this as an image which splits in its own log are true.
    pub splits: Vec<Link>,
    /// Of the last applied entry that has one.
    pub stamp: Stamp,
    /// Oldest first. The change feed has a gap at each.
    pub overruled: Vec<Overruling>,
    /// The highest that an applied entry has stated. A later entry that states a lower one is judged by this.
    pub meaning: Meaning,
}

impl Summary {
    pub fn link(&self) -> Link {
        Link { at: self.applied, hash: self.chain }
    }

    /// For the entry that has just been applied. Only earlier releases logged entries outside the chain.
    #[inline]
    pub fn shedding(&self) -> Shedding {
        match self.meaning {
            Meaning::FIRST if self.chain == UNCHAINED => Shedding::WholeSessions,
            Meaning::FIRST => Shedding::OldestReplies,
            _ => Shedding::ByOwner,
        }
    }

    /// The sessions that count for an entry of this meaning. Those of the first had no owners, so any key could have set their
    /// floors. Their routers have stopped for the upgrade, and no later entry can name one.
    #[inline]
    pub fn sessions_for(&self, meaning: Meaning) -> &Sessions {
        if self.meaning == Meaning::FIRST && meaning > self.meaning { Sessions::NONE } else { &self.sessions }
    }

    pub fn raise_meaning(&mut self, meaning: Meaning) {
        if meaning > self.meaning {
            (self.sessions, self.meaning) = (self.sessions_for(meaning).clone(), meaning);
        }
    }
}

/// A [`Summary`] as format 6 kept it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Format6Summary {
    earlier: Format5Summary,
    chain: Hash,
    marks: Marks,
    changed: Hash,
    resolved: Resolved,
    has_transacted: bool,
    splits: Vec<Link>,
    stamp: Stamp,
    overruled: Vec<Overruling>,
}

impl From<Format6Summary> for Summary {
    fn from(it: Format6Summary) -> Self {
        let Format6Summary {
            earlier,
            chain,
            marks,
            changed,
            resolved,
            has_transacted,
            splits,
            stamp,
            overruled,
        } = it;
        let stamp = Meaning::FIRST.limit(stamp);
        Self { chain, marks, changed, resolved, has_transacted, splits, stamp, overruled, ..earlier.into() }
    }
}

/// A [`Summary`] as format 5 kept it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Format5Summary(Format4Summary, Vec<(RangeId, History)>);

impl From<Format5Summary> for Summary {
    fn from(Format5Summary(earlier, absorbed): Format5Summary) -> Self {
        Self { absorbed, ..earlier.into() }
    }
}

/// A [`Summary`] as format 4 kept it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Format4Summary(Format3Summary, Vec<Closed>);

impl From<Format4Summary> for Summary {
    fn from(Format4Summary(earlier, closed): Format4Summary) -> Self {
        Self { closed, ..earlier.into() }
    }
}

/// A [`Summary`] as format 3 kept it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Format3Summary {
    short: ShortSummary,
    disputes: Vec<Dispute>,
    history: History,
    keeping: Option<u64>,
}

impl From<Format3Summary> for Summary {
    fn from(Format3Summary { short, disputes, history, keeping }: Format3Summary) -> Self {
        Self { disputes, history, keeping, ..short.into() }
    }
}

/// A [`Summary`] as formats 1 and 2 kept it. Later ones begin with the same fields.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShortSummary {
    applied: Position,
    shape: Shape,
    steps: Vec<Arc<Change>>,
    ending: Option<Ending>,
    clock: RangeClock,
    sessions: Sessions,
    surveyed_bytes: u64,
    written_bytes: u64,
}

impl From<ShortSummary> for Summary {
    fn from(short: ShortSummary) -> Self {
        let ShortSummary { applied, shape, steps, ending, clock, sessions, surveyed_bytes, written_bytes } =
            short;
        Self {
            applied,
            shape,
            steps,
            ending,
            clock,
            sessions,
            surveyed_bytes,
            written_bytes,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is the large one")]
pub enum ReplicaMessage {
    Notes { head: Head, starts: Between, beat: BeatNews, notes: Packed<Note> },
    Piece(Box<Piece>),
}

impl ReplicaMessage {
    pub fn lane(&self) -> Lane {
        match self {
            ReplicaMessage::Piece(_) => Lane::Bulk,
            _ => Lane::Normal,
        }
    }
}

/// From one copy to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note<B = Body> {
    pub range: RangeId,
    pub from: CopyId,
    pub to: CopyId,
    pub term: Term,
    pub body: B,
}

/// The sender worked out the same results as the leader for the entries after `after`, through `through`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Matched<B = Bytes> {
    pub after: Index,
    pub through: Index,
    /// An acknowledgment often goes with it.
    pub appended: Option<Appended>,
    /// For the clients' entries among those, unless it has sent them before. Each is an index and a tag, of eight bytes each.
    pub confirmations: B,
}

#[inline]
pub fn spell_confirmation(index: Index, tag: Tag) -> [u8; 16] {
    (u128::from(index) | u128::from(u64::from_le_bytes(tag.0)) << 64).to_le_bytes()
}

#[inline]
pub fn confirmed_index(spelled: &[u8; 16]) -> Index {
    u128::from_le_bytes(*spelled) as Index
}

impl<B: AsRef<[u8]>> Matched<B> {
    #[inline]
    pub fn confirmations(&self) -> impl Iterator<Item = (Index, Tag)> {
        let pairs = self.confirmations.as_ref().as_chunks().0.as_chunks().0.iter();
        pairs.map(|&[index, tag]| (Index::from_le_bytes(index), Tag(tag)))
    }
}

impl Body {
    /// The index through which it acknowledges the log, if it does.
    pub fn appended(&self) -> Option<Index> {
        match self {
            Self::Raft(RaftMessage::Appended(appended)) => Some(appended.index),
            Self::Matched(matched) => matched.appended.map(|appended| appended.index),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Raft(RaftMessage),
    Matched(Matched),
    Image(ImageNote),

    /// `through` is what a voter must hold to count as caught up.
    AskConsent {
        version: Version,
        step: Step,
        through: Index,
    },
    Consent {
        version: Version,
        step: Step,
        signature: Signature,
        /// No verdict on an entry through this one is about the data that the sender has now.
        rebuilt_at: Index,
    },

    Digest(Box<Digest>),
    /// The receiver's manifest of this index is a wrong one. That is only a hint, which the receiver checks.
    Diverged {
        index: Index,
    },
    /// For the piece that begins here, of the image that is held under this nonce.
    AskListing(u64, Box<Cursor>),
    Listing(Box<Listing>),

    /// The sender has recovered without hearing from every voter, and asks the leader to log that. It had committed an
    /// entry of this term.
    Doubt(Term),
    AskHistory,
    /// It also goes ahead of the status that a copy of an earlier term has asked for.
    History(Box<History>),

    /// Asks for the committed entries after `commit`, or after any index up to `last`.
    AskMissed {
        nonce: u64,
        commit: Index,
        last: Index,
        /// The asker will only hash them, and wants those that are not committed too.
        is_preview: bool,
    },
    Missed {
        nonce: u64,
        slice: super::CompressedSlice,
        /// The hash of the sender's log before the slice, if it has itself committed all that it sends.
        hash: Option<Hash>,
    },

    /// The leader has counted this much time. A voter answers with as much of it as it has counted too.
    AskElapsed(Box<Elapsed>),
    Elapsed(Box<(Elapsed, Signature)>),
    /// The leader would delete these ids. A voter signs if it finds them as old.
    AskOutlived(Box<Outlived>),
    Outlived(Box<(Outlived, Signature)>),
    /// From a copy of a range that was merged away, to a copy that holds its first key and has reached this version.
    AskAbsorbed(RangeId, Version),
    /// That range's history. It is empty if the range had no doubts.
    Absorbed(Box<History>),
    /// For the receiver's version of a disputed row.
    AskVersion(Box<Dispute>),
    Version(Box<(Dispute, Option<Bytes>)>),
}

/// What one copy made of a logged read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    pub index: Index,
    pub hash: Hash,
    pub confirmation: Option<Tag>,
}
