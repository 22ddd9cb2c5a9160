//! Snapshots: one moment of the whole cluster, which clients can go on reading.

use std::fmt::{self, Display};
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::command::{Command, Export, Op};
use crate::machine::TICK_MS;
use crate::{Millis, Span};

/// How many snapshots a range keeps open. The list is one row, which every write reads.
pub const MAX_OPEN: usize = 16;
/// How long a snapshot lasts unless its maker says otherwise, so that a forgotten one does not pile up old values.
pub const USUAL_LIFE_MS: Millis = 3_600_000;
pub const MAX_LIFE_MS: Millis = 24 * USUAL_LIFE_MS;
/// After a pause, a leader begins no other for this many times as long. So writes run for four fifths of the time.
pub const REST_PER_PAUSE: Millis = 4;
/// With the tick that ends it, a pause is within a quarter of a second.
const USUAL_MAX_PAUSE_MS: Millis = 250 - TICK_MS;
/// The fewest ranges that one driver is taken to freeze and release in a millisecond.
const RANGES_PER_MS: u64 = 150;
/// A write that has waited this long still has time to be answered.
const LONGEST_MAX_PAUSE_MS: Millis = 2_000;

/// How long a freeze may hold back writes in a cluster of this many ranges. With too little, no snapshot of a busy
/// cluster could be made, and so no backup.
pub fn max_pause_ms(ranges: usize) -> Millis {
    (ranges as u64 / RANGES_PER_MS).clamp(USUAL_MAX_PAUSE_MS, LONGEST_MAX_PAUSE_MS)
}

/// Names a snapshot. Its text is the token that clients see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u128);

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

/// One range's part in making, listing or dropping snapshots. Each may be repeated, except a freeze.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeStep {
    /// It is for the whole of the range that holds this key.
    pub key: Bytes,
    pub snapshot: SnapshotId,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Lists what is open, and shows that the range can commit. It holds if there is room for one more.
    Probe,
    /// Asks the leader to pause writes.
    Freeze,
    /// Opens the snapshot for a few seconds. It holds only if nothing has been written since the freeze.
    Release,
    /// Sets how long an open snapshot lasts from now.
    Keep { life_ms: Millis },
    /// It holds if the snapshot was open.
    Drop,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeReply {
    /// Where the range ends.
    pub end: Option<Bytes>,
    /// See each [`Phase`].
    pub holds: bool,
    /// Only for a probe.
    pub open: Vec<Listed>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub id: SnapshotId,
    pub age_ms: Millis,
    pub left_ms: Millis,
    /// Whether every range has it. A backup drops its snapshot from each range that it has read.
    pub is_whole: bool,
}

/// A command for the whole cluster, which a driver turns into [`RangeStep`]s. Nodes refuse it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manage {
    Create { life_ms: Millis },
    List,
    Drop(SnapshotId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Managed {
    /// With the bounds of the ranges, in order.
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
        "{ranges} of the ranges did not answer, among them the one that begins at \"{}\"; see `countersign status`",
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
}

impl Refusal {
    /// Whether it is useful to send the same command again soon.
    pub fn is_transient(&self) -> bool {
        matches!(self, Refusal::Unanswered { .. } | Refusal::Interrupted | Refusal::TooSoon)
    }
}
