//! Restores: the keys that one closes to clients, and the steps that it asks of each range.

use serde::{Deserialize, Serialize};

use crate::command::Item;
use crate::{Bytes, Hash, Span};

/// Drawn at random when a restore begins, so that a process left over from an earlier one can change nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreId(pub u128);

/// What is being restored, and where to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub id: RestoreId,
    /// The backup's digest.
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
    /// [`Standing`] instead if the restore is not writing there.
    Load(RestoreId, Vec<Item>),
    /// The same, but it deletes them, and the restore must be clearing or erasing.
    Erase(RestoreId, Vec<Item>),
    /// Takes those keys of `span` that are at one of the stages `from` to the stage `to`, in the range at its start.
    /// `None` stands for keys that are open to clients. It replies with [`Standing`].
    Advance { restore: Box<Restore>, span: Span, from: Vec<Option<Stage>>, to: Option<Stage> },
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
            Self::Load(_, items) | Self::Erase(_, items) => items.first().map_or(&[], |item| &item.key),
        }
    }

    pub fn items(&self) -> &[Item] {
        match self {
            Self::Advance { .. } | Self::ReleasedAdvance { .. } => &[],
            Self::Load(_, items) | Self::Erase(_, items) => items,
        }
    }
}
