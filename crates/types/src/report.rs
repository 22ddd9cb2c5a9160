//! What a process says when it refuses something or sees something wrong.

use serde::{Deserialize, Serialize};

use crate::order::{Change, Shape};
use crate::{ProcessId, RangeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// A membership entry without a valid certificate or consents, or one that breaks a rule.
    ForgedMembership,
    /// A snapshot whose keys or members the log does not support.
    ForgedSnapshot,
    /// A node touched a range, or keys, that it does not hold.
    Trespass,
    /// A message that the sender's role may not send.
    WrongRole,
    /// A move relies on the death of a node that can be heard.
    DeathDisputed,
    LearnerStalled,
    /// A node's disk is empty or older than it once was.
    DiskOld,
    DiskDamaged,
    DiskFull,
    /// A copy's digest differs from the majority's.
    CopyDiverged,
    /// One tag holds more than a range should, and cannot be split.
    TagTooLarge,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The reporter's signed word is all there is.
    Observed,
    /// A membership entry, and the shape that it was refused against.
    Change { shape: Shape, change: Box<Change> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub kind: Kind,
    pub culprit: Option<ProcessId>,
    pub range: Option<RangeId>,
    pub detail: String,
    pub evidence: Evidence,
}

impl Report {
    pub fn observed(kind: Kind, culprit: ProcessId, range: Option<RangeId>, detail: String) -> Self {
        Self { kind, culprit: Some(culprit), range, detail, evidence: Evidence::Observed }
    }
}
