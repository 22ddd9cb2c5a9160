//! Raft's messages. Each travels with its sender's term, and what an entry holds means nothing here.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::history::{Affidavit, Answer, Ask, Promise};
use super::write::InPlace;
use super::{MAX_PACKED_ITEMS, Packed};
use crate::order::{Seat, Voters};
use crate::{Bytes, Hash, Signed, Version, codec};

pub type Term = u64;
pub type Index = u64;

/// An entry's place in a range's log. Of two logs, the one whose last position is greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: Index,
}

/// A position, with a hash of all the entries through it. Copies that hold the same link hold the same log so far,
/// whatever a leader has told them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub at: Position,
    pub hash: Hash,
}

/// The hash of a log that earlier releases wrote. Their copies have trimmed it at different points, so none can hash it.
/// The chain begins at the first [`opening`], on every copy alike.
pub const UNCHAINED: Hash = Hash([0; 32]);
/// The hash of an empty log in a cluster that began with chains, and of a rebuilt range's.
pub const CHAIN_START: Hash = Hash([1; 32]);

/// SHA-256 is the quicker hash up to this size, since BLAKE3 gains its speed from working on several KiB at once. Stored
/// hashes depend on it.
const SHORT_ENTRY_BYTES: usize = 4 << 10;

/// Enough for those of six voters.
const MAX_AFFIDAVIT_BYTES: usize = 1 << 10;

/// The payload with which a leader opens its term. It names the hash of the log before it, so that a follower finds out
/// if an earlier leader gave it other entries under the same terms. Earlier releases left the payload empty.
pub fn opening(before: &Hash) -> [u8; 33] {
    std::array::from_fn(|at| at.checked_sub(1).map_or(0, |at| before.0[at]))
}

/// The same, followed by what the leader and its voters have signed.
pub fn opening_with(before: &Hash, affidavits: &[Signed<Affidavit>]) -> Vec<u8> {
    opening(before).into_iter().chain(affidavits.iter().flat_map(codec::encode)).collect()
}

#[inline]
fn split_opening(payload: &[u8]) -> Option<(&[u8; 32], &[u8])> {
    payload.strip_prefix(&[0])?.split_first_chunk().filter(|(_, rest)| rest.len() <= MAX_AFFIDAVIT_BYTES)
}

/// The hash that the payload names, if it is an [`opening`].
#[inline]
pub fn opens_after(payload: &[u8]) -> Option<Hash> {
    split_opening(payload).map(|(hash, _)| Hash(*hash))
}

/// Those that the payload carries, if it is an [`opening`]. No one has checked them.
pub fn affidavits_in(payload: &[u8]) -> impl Iterator<Item = Signed<Affidavit>> {
    codec::take_each(split_opening(payload).map_or(&[][..], |(_, rest)| rest), 0, 0).map(|(it, _)| it)
}

/// The hash of a log, given that of the log without its last entry, and that entry's payload and encoding.
#[inline]
pub fn chain(before: &Hash, payload: &[u8], encoded: &[u8]) -> Hash {
    if *before == UNCHAINED && opens_after(payload).is_none() {
        return UNCHAINED;
    }
    match encoded.len() {
        ..=SHORT_ENTRY_BYTES => {
            Hash(Sha256::new().chain_update(before.0).chain_update(encoded).finalize().into())
        }
        _ => Hash(blake3::keyed_hash(&before.0, encoded).into()),
    }
}

/// `P` is how the payload is held.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry<P = Bytes> {
    pub term: Term,
    pub payload: P,
    /// A checksum that the leader makes once, and that goes wherever the entry does. A disk's or a link's own
    /// checksums are made anew at each hop, and so pass whatever was altered between two of them.
    #[serde(with = "crate::codec::raw")]
    pub seal: [u8; 8],
}

impl<P: AsRef<[u8]>> Entry<P> {
    pub fn new(Position { term, index }: Position, payload: P) -> Self {
        let seal = xxh3_64_with_seed(payload.as_ref(), index ^ term.rotate_left(40)).to_le_bytes();
        Self { term, payload, seal }
    }

    /// Whether this is what its leader made for `index`.
    pub fn is_intact(&self, index: Index) -> bool {
        Entry::new(Position { term: self.term, index }, self.payload.as_ref()).seal == self.seal
    }
}

/// The entries that are encoded in `bytes`, each with its encoding. They end at one that is malformed.
#[inline]
pub fn entries_in(bytes: &[u8]) -> impl Iterator<Item = (Entry<&[u8]>, &[u8])> {
    codec::take_each(bytes, 0, 0)
}

/// A [`Slice`] whose entries lie in a message or in the log.
pub type SliceView<'a> = Slice<InPlace<'a>>;

impl<E> Slice<E> {
    pub fn with<F>(&self, entries: F) -> Slice<F> {
        Slice { after: self.after, entries, commit: self.commit, held: self.held, oldest: self.oldest }
    }
}

impl Slice {
    pub fn view(&self) -> SliceView<'_> {
        self.with(self.entries.bytes().into())
    }
}

impl<'a> SliceView<'a> {
    #[inline]
    pub fn entries(&self) -> impl Iterator<Item = (Entry<&'a [u8]>, &'a [u8])> {
        entries_in(self.entries).take(MAX_PACKED_ITEMS)
    }

    /// The link before the entries, which has this hash, and then that of each.
    pub fn links(&self, hash: Hash) -> impl Iterator<Item = Link> {
        let mut entries = self.entries();
        std::iter::successors(Some(Link { at: self.after, hash }), move |before| {
            let (entry, encoded) = entries.next()?;
            let at = Position { term: entry.term, index: before.at.index.checked_add(1)? };
            Some(Link { at, hash: chain(&before.hash, entry.payload, encoded) })
        })
    }

    /// The part of it after one of its own positions.
    pub fn following(&self, after: Position) -> Self {
        let skipped = self.entries().take(after.index.saturating_sub(self.after.index) as usize);
        let bytes: usize = skipped.map(|(_, encoded)| encoded.len()).sum();
        Slice { after, ..self.with(self.entries[bytes..].into()) }
    }

    pub fn to_slice(&self) -> Slice {
        let mut entries = Packed::default();
        entries.extend_encoded(self.entries);
        self.with(entries)
    }
}

/// A run of a log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice<E = Packed<Entry>> {
    pub after: Position,
    pub entries: E,
    pub commit: Index,
    /// Every voter holds the log through this index. Copies keep what follows, for those that lag.
    pub held: Index,
    /// The sender keeps nothing earlier, so a copy that does not hold `after` needs a snapshot.
    pub oldest: bool,
}

/// The sender's log matches through `index`, durably. For an entry of the present term, that is also a [`Promise`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Appended {
    pub index: Index,
    pub hash: Hash,
    pub commit: Index,
    /// It has recovered.
    pub ready: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RaftMessage {
    Append(Slice),
    Appended(Appended),
    /// From one follower to another.
    Promise(Promise),
    /// Entries that the leader's own disk is still taking. The follower only writes them to its disk too. It takes them as
    /// sent when an `Append` follows them, which then needs no entries.
    Early(Slice),
    Ask(Box<Ask>),
    Answer(Box<Answer>),
    /// In place of an answer: the range has gone on without the sender's copy, which is no longer there.
    Gone,
    /// The sender does not hold `after`. The logs may match at `hint`.
    ///
    /// Or, if `hint` is no less: it had room for the entries after `after` only through `hint`, and has more now.
    Rejected {
        after: Index,
        hint: Index,
    },
    /// The sender cannot take entries yet.
    Busy,
    /// Only the sender's term matters: the receiver's is out of date.
    StaleTerm,

    /// A `pre_vote` asks about the next term and changes nothing, so a copy that is cut off disturbs no one.
    RequestVote {
        last: Position,
        pre_vote: bool,
    },
    Vote {
        pre_vote: bool,
    },
    /// The leader asks the receiver to succeed it.
    TimeoutNow,
    /// The sender does not lead.
    Resign,

    /// Asks what the receiver knows, for recovery or before deleting a copy.
    AskStatus {
        nonce: u64,
    },
    Status {
        nonce: u64,
        status: Box<Status>,
    },
    /// A recovering copy asks for the log after this index.
    Fetch {
        after: Index,
    },
    Fetched {
        slice: Slice,
        last: Position,
    },
    /// The leader's log has this link, and the receiver has acknowledged another hash there.
    Differs(Link),
    /// It comes just before a vote, and is for the term's opening.
    Affidavit(Box<Signed<Affidavit>>),
}

/// What one copy knows of its range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Status {
    pub last: Position,
    /// The committed membership.
    pub version: Version,
    pub voters: Voters,
    /// Voters that only uncommitted entries name.
    pub joining: Voters,
    /// Whether it can supply a snapshot.
    pub whole: bool,
    pub leads: bool,
    pub memory: Memory,
    /// The two ends of a move, while both are committed voters.
    pub ends: Option<[Seat; 2]>,
}

/// What a copy's node knows of whether its disk still has what the copy has acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Memory {
    /// The copy has recovered, or no witness has shown its disk to be old.
    #[default]
    Kept,
    /// Its witnesses have yet to answer.
    Untested,
    /// The disk was emptied, damaged or put back.
    Lost,
}

impl Status {
    /// What can be told without a copy: who holds the range.
    pub fn of_members(version: Version, voters: Voters) -> Self {
        Self { version, voters, ..Self::default() }
    }
}
