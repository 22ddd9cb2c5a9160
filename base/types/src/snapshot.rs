//! Snapshots: one moment of the whole cluster, which clients can go on reading.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::attempt::{LastChange, Moment};
use crate::command::{Command, Export, Op};
use crate::moment::{Digest, Proof};
use crate::{Bytes, Hash, Millis, Span};

/// How many snapshots a range keeps open for clients, and how many more for backups. The list is one row.
pub const MAX_OPEN: usize = 16;
/// How long a snapshot lasts unless its maker says otherwise, so that a forgotten one does not pile up old values.
pub const USUAL_LIFE_MS: Millis = 3_600_000;
pub const MAX_LIFE_MS: Millis = 24 * USUAL_LIFE_MS;
/// A snapshot that a range has opened lasts this long, unless its driver lives to keep it.
pub const UNKEPT_LIFE_MS: Millis = 20_000;

/// How much longer than usual a driver may take, and nodes wait for it. It has to ask every range. In a large cluster it also
/// needs time for slow nodes to rest between two attempts.
pub fn extra_ms(ranges: usize, members: u64) -> Millis {
    ranges as Millis / 12 + (slow_pause_factor(members) - 1) * 2_000
}

/// How many times longer than usual a pause may last. It must outlast the round trip to the slowest node, and among hundreds
/// of busy nodes some are always late.
pub fn pause_factor(members: u64) -> u64 {
    (1 + members / 128).min(4)
}

/// How long a driver waits for nodes to be armed. No request waits meanwhile.
pub fn arming_ms(members: u64) -> Millis {
    1_500 * pause_factor(members)
}

/// Whether a cluster is of a size at which some nodes are always slow, and still lead ranges.
pub fn is_large(members: u64) -> bool {
    pause_factor(members) > 1
}

/// As [`pause_factor`], for the pauses that must outlast a node on probation: that node's own, and the pause of commits across tags.
/// Such a node hands over what it can, but a large cluster has ranges in which no voter is better.
pub fn slow_pause_factor(members: u64) -> u64 {
    5 * pause_factor(members) - 4
}

/// The most that a driver may ask for the pause of commits across tags. Earlier commits need about six round trips to end.
pub fn long_drain_factor(members: u64) -> u64 {
    slow_pause_factor(members).max(8)
}

/// A backup's snapshot lasts this long after the backup last renewed it, which is the time in which it can be resumed.
pub const LEASE_MS: Millis = USUAL_LIFE_MS;
/// A backup that has not renewed its lease for this long has stopped.
pub const STOPPED_AFTER_MS: Millis = 120_000;

/// Who made a snapshot: a backup, one of a router's users, or by default an embedded client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner(u64);

impl Owner {
    /// Tokens begin with `bac0`. Those of users begin with a digit from 0 to 7.
    pub const BACKUP: Self = Self(0xbac0 << 32);

    pub fn user(name: &str) -> Self {
        let Hash(hash) = Hash::of("snapshot-owner", &name);
        Self(u64::from_le_bytes(std::array::from_fn(|index| hash[index])) >> 17)
    }
}

/// Names a snapshot. Its text is the token that clients see. The top 48 bits are its [`Owner`], so that a router knows
/// who may drop it without asking any range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u128);

impl SnapshotId {
    const RANDOM_BITS: u32 = 80;

    pub fn new(Owner(owner): Owner, random: u128) -> Self {
        Self(u128::from(owner) << Self::RANDOM_BITS | random >> (u128::BITS - Self::RANDOM_BITS))
    }

    pub fn owner(self) -> Owner {
        Owner((self.0 >> Self::RANDOM_BITS) as u64)
    }

    pub fn is_backups(self) -> bool {
        self.owner() == Owner::BACKUP
    }
}

impl Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a snapshot's token is the 32 hexadecimal digits that SNAPSHOT CREATE gave")]
pub struct NotAToken;

impl FromStr for SnapshotId {
    type Err = NotAToken;

    fn from_str(text: &str) -> Result<Self, NotAToken> {
        let mut bytes = [0; 16];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| NotAToken)?;
        Ok(Self(u128::from_be_bytes(bytes)))
    }
}

/// A read of what a snapshot holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct At {
    pub snapshot: SnapshotId,
    pub read: Read,
}

/// The [`Command`]s of the same names. A command cannot hold another, or a sender could nest them without end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    One(Op),
    Page { span: Span, reverse: bool, limit: u32, values: bool },
    Export(Box<Export>),
}

impl At {
    /// The same read of the present.
    pub fn command(&self) -> Command {
        match self.read.clone() {
            Read::One(op) => Command::One(op),
            Read::Page { span, reverse, limit, values } => Command::Page { span, reverse, limit, values },
            Read::Export(export) => Command::Export(export),
        }
    }
}

impl Command {
    /// The same read, of `snapshot` if there is one.
    ///
    /// # Panics
    /// If no [`Read`] stands for the command.
    pub fn at(self, snapshot: Option<SnapshotId>) -> Self {
        let Some(snapshot) = snapshot else { return self };
        let read = match self {
            Command::One(op) => Read::One(op),
            Command::Page { span, reverse, limit, values } => Read::Page { span, reverse, limit, values },
            Command::Export(export) => Read::Export(export),
            other => panic!("a snapshot cannot be asked {other:?}"),
        };
        Command::At(Box::new(At { snapshot, read }))
    }
}

/// What a driver asks of every node, to fix a snapshot's [moment](crate::moment). Each may be repeated. Each comes
/// with an id for the attempt, which is not the one that the snapshot gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutRequest {
    /// Changes nothing. It brings the link up, so that no write waits for a handshake.
    Prepare,
    /// Let no transaction across tags commit until the hold, and reply once those that have are all finished. A long one may last
    /// for [`long_drain_factor`].
    Drain { is_long: bool },
    /// Pause writes, and note each copy's last change.
    Hold,
    /// The moment has passed. A copy that has not changed since the hold with this root may open the snapshot.
    Resume { root: Digest, proof: Proof },
    /// Has no reply.
    Forget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutReply {
    /// A hold would be refused for so much longer.
    Prepared {
        rest_ms: Millis,
        /// It has lately taken part in a transaction across tags, so all nodes should drain before they hold.
        has_transactions: bool,
        /// Its usual round trip is long, or drains keep proving too short. So a longer one would succeed.
        drains_slowly: bool,
    },
    Drained,
    /// With the root of the tree over its copies' last changes.
    Held {
        root: Digest,
    },
    TooSoon,
    Resumed,
    /// The resume came after the node had given its hold up, so its reads may lack what the snapshot would hold.
    Lapsed,
}

/// One range's part in keeping, listing or dropping snapshots. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeStep {
    /// It is for the whole of the range that holds the first of these keys.
    pub span: Span,
    pub snapshot: SnapshotId,
    pub phase: Phase,
}

/// Each holds if the snapshot was open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    List,
    /// Sets how long the snapshot lasts from now.
    Keep {
        life_ms: Millis,
    },
    Drop,
    /// Drops it, unless the range has keys outside the span.
    Release,
    /// Makes a backup's snapshot last for another [`LEASE_MS`].
    Renew,
    /// As `Keep`, for a snapshot that the range has opened right after this change. Until then no one can read it. The reply is
    /// [`Unproved`](crate::command::Reply::Unproved) if it followed another, or while a transaction that it holds is unfinished.
    /// Only the moment's driver may send this.
    Prove {
        life_ms: Millis,
        moment: Moment,
        after: LastChange,
    },
}

impl Phase {
    /// Whether it is the step by which a range takes a new snapshot on.
    pub fn keeps(&self) -> bool {
        matches!(self, Self::Keep { .. } | Self::Prove { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeReply {
    /// Where the range ends.
    pub end: Option<Bytes>,
    pub holds: bool,
    /// It can open no more.
    pub is_full: bool,
    /// Only for [`Phase::List`].
    pub open: Vec<Listed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub id: SnapshotId,
    pub age_ms: Millis,
    pub left_ms: Millis,
    /// Whether every range has it. A backup drops its snapshot from each range that it has read.
    pub is_whole: bool,
}

impl Listed {
    /// Whether it is a backup's, and that backup is no longer running.
    pub fn is_abandoned(&self) -> bool {
        self.id.is_backups() && self.age_ms > STOPPED_AFTER_MS && self.left_ms < LEASE_MS - STOPPED_AFTER_MS
    }
}

/// One entry for each snapshot that any of these is about, with its greatest age and the least time left. Oldest first.
pub fn gather(listed: impl IntoIterator<Item = Listed>) -> Vec<Listed> {
    let mut known = BTreeMap::new();
    for it in listed {
        let entry = known.entry(it.id).or_insert(it);
        (entry.age_ms, entry.left_ms) = (entry.age_ms.max(it.age_ms), entry.left_ms.min(it.left_ms));
    }
    let mut known: Vec<_> = known.into_values().collect();
    known.sort_by_key(|it| Reverse(it.age_ms));
    known
}

/// A command for the whole cluster, which a driver turns into [`RangeStep`]s. Nodes refuse it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manage {
    Create { life_ms: Millis, owner: Owner },
    List,
    Drop(SnapshotId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Managed {
    /// A backup's comes with the bounds of the ranges, in no order.
    Created(SnapshotId, Vec<Span>),
    /// Oldest first.
    Listed(Vec<Listed>),
    /// Whether any range had it.
    Dropped(bool),
    Refused(Refusal),
}

/// Why a [`Manage`] command was not carried out. A drop may have reached some ranges, and can be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "{ranges} of the ranges did not answer in time, among them the one that begins at \"{}\"; see `countersign status`",
        first.escape_ascii()
    )]
    Unanswered { ranges: u64, first: Bytes },
    #[error("the ranges could not all be paused at once, so no snapshot was made")]
    Interrupted,
    #[error("writes were paused for a snapshot just now, and must run for a while before the next")]
    TooSoon,
    #[error("{MAX_OPEN} snapshots are open already; see SNAPSHOT LIST, and drop one")]
    TooMany,
    #[error("a node's disk is nearly full, so no snapshot was made")]
    DiskFull,
    #[error(
        "a restore is unfinished, so no snapshot was made; wait for it, resume it, or run `countersign restore --give-up`. A standby must be promoted first"
    )]
    Restoring,
}

impl Refusal {
    /// Whether it is useful to send the same command again soon.
    pub fn is_transient(&self) -> bool {
        matches!(self, Refusal::Unanswered { .. } | Refusal::Interrupted | Refusal::TooSoon)
    }
}
