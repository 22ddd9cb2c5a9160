//! Restores: the keys that one closes to clients, and the steps that it asks of each range.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::command::Item;
use crate::items::CompressedItems;
use crate::{Bytes, Hash, Millis, Span};

/// Drawn at random when a restore begins, so that a process left over from an earlier one can change nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreId(pub u128);

/// What is being restored, and where to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub id: RestoreId,
    /// The backup's digest. If the feed is replayed on it, this also covers the beat at which that ends.
    pub backup: Hash,
    /// The keys that are taken from it, and what is put in front of each.
    pub keys: Span,
    pub under: Bytes,
}

/// How far a restore has come in some keys. Clients are refused at every stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing has been changed yet.
    Checking,
    /// There are no keys, and the `ONCE` ids that are left from earlier are being erased.
    Clearing,
    Writing,
    Written,
    /// All of the restore is written, and it can no longer be given up.
    Finishing,
    /// It has been given up, and what it wrote is being erased.
    Erasing,
    /// The keys hold the backup, and the feed up to so many records of this beat. They may also hold some values, but no
    /// deltas, of the records that are being replayed.
    Replaying {
        beat: u64,
        records: u64,
    },
    /// As `Written`, after a replay. A late copy of a `Load` must not bring back a key that the replay has deleted.
    Replayed,
    /// As `Replaying`, in a standby, whose replay has no end yet. Its `ONCE` ids expire as the feed goes on.
    Following(Followed),
    /// Counts as the stage at which it began.
    Underway(Underway),
}

/// Work of several steps on some keys. Each step counts itself here, so the next one fails if operators have meanwhile let
/// the range go on from a copy that was behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Underway {
    began: Began,
    /// Drawn at random by whoever counts.
    pub token: u64,
    pub steps: u64,
    /// What is being written comes from a cluster that ran transactions across tags.
    pub has_transacted: bool,
}

/// The stages at which rows change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Began {
    Clearing,
    Writing,
    Erasing,
    Replaying { beat: u64, records: u64 },
    Following(Followed),
}

/// How far some of a standby's keys have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// Names the one process that may take them on.
    pub run: u64,
    /// Earlier releases noted here, in the first range, a later manifest of whose values any range may hold some. Otherwise 0.
    /// The top bit is [`Self::is_unfinished`].
    pub begun: u64,
    /// They hold the feed up to so many records of the archive's manifest with this number.
    pub manifest: u64,
    pub records: u64,
    /// The start of that manifest's hash.
    pub hash: u64,
    /// They hold every write that was acknowledged before this Unix time.
    pub time_ms: Millis,
}

impl Followed {
    const UNFINISHED: u64 = 1 << 63;

    /// Whether the keys hold part of a restore that had not finished in the first cluster.
    pub fn is_unfinished(&self) -> bool {
        self.begun & Self::UNFINISHED != 0
    }

    pub fn with_unfinished(self, is_unfinished: bool) -> Self {
        Self {
            begun: self.begun & !Self::UNFINISHED | if is_unfinished { Self::UNFINISHED } else { 0 },
            ..self
        }
    }

    pub fn position(&self) -> (u64, u64) {
        (self.manifest, self.records)
    }
}

impl Stage {
    pub fn followed(self) -> Option<Followed> {
        if let Self::Following(followed) = self.at_rest() { Some(followed) } else { None }
    }

    /// Without any work that is [`Underway`].
    pub fn at_rest(self) -> Self {
        let Self::Underway(Underway { began, .. }) = self else { return self };
        match began {
            Began::Clearing => Self::Clearing,
            Began::Writing => Self::Writing,
            Began::Erasing => Self::Erasing,
            Began::Replaying { beat, records } => Self::Replaying { beat, records },
            Began::Following(followed) => Self::Following(followed),
        }
    }

    /// With this work under way instead. A stage at which no rows change stays as it is.
    pub fn underway(self, token: u64, steps: u64, has_transacted: bool) -> Self {
        let began = match self {
            Self::Clearing => Began::Clearing,
            Self::Writing => Began::Writing,
            Self::Erasing => Began::Erasing,
            Self::Replaying { beat, records } => Began::Replaying { beat, records },
            Self::Following(followed) => Began::Following(followed),
            Self::Underway(work) => work.began,
            Self::Checking | Self::Written | Self::Finishing | Self::Replayed => return self,
        };
        Self::Underway(Underway { began, token, steps, has_transacted })
    }

    pub fn work(self) -> Option<Underway> {
        if let Self::Underway(work) = self { Some(work) } else { None }
    }

    /// Whether it is one of these. Any `Replaying` or `Following` among them stands for all, and any `Underway` for the same
    /// work at that step or a later one.
    pub fn is_among(self, stages: impl IntoIterator<Item = Stage>) -> bool {
        stages.into_iter().any(|stage| match stage.work() {
            Some(least) => self
                .work()
                .is_some_and(|it| it.steps >= least.steps && least == Underway { steps: least.steps, ..it }),
            None => discriminant(&stage) == discriminant(&self.at_rest()),
        })
    }
}

/// Keys that a restore has closed to clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    pub span: Span,
    pub restore: Restore,
    pub stage: Stage,
}

/// One range's part in a restore. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// [`Self::Advance`] as earlier releases logged it. They refused to shorten a list that stayed over its limit, and a
    /// copy that replays their entry must do as the others did.
    ReleasedAdvance { restore: Box<Restore>, span: Span, from: Vec<Option<Stage>>, to: Option<Stage> },
    /// Adds the leading items that lie in one range, and replies with how many those were. It replies with
    /// [`Standing`] instead if the restore is not writing there. It leaves no trace in the stage, so restores now send [`Replay`]s.
    Load(RestoreId, Vec<Item>),
    /// The same, but it deletes them, and the restore must be clearing or erasing.
    Erase(RestoreId, Vec<Item>),
    /// Takes those keys of `span` that are at one of the stages `from` to the stage `to`, in the range at its start.
    /// `None` stands for keys that are open to clients. It replies with [`Standing`].
    Advance { restore: Box<Restore>, span: Span, from: Vec<Option<Stage>>, to: Option<Stage> },
    /// Replies with [`Standing`].
    Replay(Replay),
    /// Replies with [`Standing`].
    Fill(Fill),
}

/// As a [`Replay`] with no deltas, of items that all have values. The stages must differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub restore: RestoreId,
    pub span: Span,
    pub from: Stage,
    pub to: Stage,
    pub items: CompressedItems,
}

/// Changes from the feed, for the part of `span` that lies in the range at its start. The range makes them, and takes that
/// part to the stage `to`, only if all of it is at the stage `from`. So a step that is repeated adds no delta twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    pub restore: RestoreId,
    pub span: Span,
    pub from: Stage,
    pub to: Stage,
    /// Each takes the place of whatever is there. One with no value deletes that.
    pub items: Vec<Item>,
    /// Each is added to a key's balance. It is a sum of many, so it wraps around. The stages must differ if there are any.
    pub deltas: Vec<(Bytes, i64)>,
}

/// All that is closed in a range after a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Where the range ends.
    pub end: Option<Bytes>,
    /// In the order of their keys.
    pub closed: Vec<Closed>,
    pub has_changed: bool,
}

impl RestoreStep {
    /// The key that decides its range.
    pub fn key(&self) -> &[u8] {
        match self {
            Self::Advance { span, .. } | Self::ReleasedAdvance { span, .. } => &span.start,
            Self::Replay(Replay { span, .. }) | Self::Fill(Fill { span, .. }) => &span.start,
            Self::Load(_, items) | Self::Erase(_, items) => items.first().map_or(&[], |item| &item.key),
        }
    }

    /// Those that are not compressed.
    pub fn items(&self) -> &[Item] {
        match self {
            Self::Advance { .. } | Self::ReleasedAdvance { .. } | Self::Fill(_) => &[],
            Self::Load(_, items) | Self::Erase(_, items) | Self::Replay(Replay { items, .. }) => items,
        }
    }
}
