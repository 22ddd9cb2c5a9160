//! What a block can hold, and who signs each part.

use countersign_types::beacon::Share;
use countersign_types::block::{Epoch, Head};
use countersign_types::charter::Endorsed;
use countersign_types::order::{Cause, DatedStatements, Statement, Statements};
use countersign_types::{
    Bytes, Charter, ClusterId, Hash, Millis, ProcessId, RangeId, RulesVersion, Signable, Signed, Version,
};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::bounds::TESTIMONY_LIFETIME_MS;

/// One item of the command log. Only the first depends on a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Batch(Signed<Batch>),
    /// A node's receipts, split requests and complaints about stalled voters, before version 3 of the rules.
    Statements(Signed<Statements>),
    Testimony(Signed<Testimony>),
    /// Approvers' random outputs for the round that [`Map::draw_due`](crate::Map::draw_due) names.
    Draw {
        round: u64,
        shares: Vec<Share>,
    },
    Amendment(Endorsed<Charter>),
    Epoch(Endorsed<Epoch>),
    Waiver(Endorsed<Waiver>),
    Rebuild(Endorsed<Rebuild>),
    Split(Endorsed<OperatorSplit>),
    /// Kept for auditors. The rules do not read it.
    Report(Bytes),
    Unpin(Endorsed<Unpin>),
    DatedStatements(Signed<DatedStatements>),
    Merge(Endorsed<OperatorMerge>),
}

impl Entry {
    /// If it is a node's entry of either form: that node, and what it says.
    pub fn statements(&self) -> Option<(ProcessId, &[Statement])> {
        match self {
            Self::Statements(signed) => Some((signed.signer, &signed.value.0)),
            Self::DatedStatements(signed) => Some((signed.signer, &signed.value.statements)),
            _ => None,
        }
    }
}

/// A coordinator's proposals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub cluster: ClusterId,
    /// One more than the signer's [`last_batch`](crate::Map::last_batch).
    pub number: u64,
    /// The head that it was planned on. A command that was illegal there proves the signer's guilt.
    pub head: Head,
    pub commands: Vec<Command>,
}

impl Signable for Batch {
    const PURPOSE: &'static str = "batch";
}

/// What a coordinator can ask for. Much of it is never granted: it can be said so that the attempt is
/// refused by name, under the signature of whoever made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Move(Move),
    DeclareDead(Incarnation),
    DeleteRange(RangeId),
    CreateRange { start: Bytes, voters: Vec<ProcessId> },
    Amend(Box<Endorsed<Charter>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub range: RangeId,
    /// The membership version that it changes.
    pub version: Version,
    pub add: SmallVec<[ProcessId; 2]>,
    pub remove: SmallVec<[ProcessId; 2]>,
    pub cause: Cause,
}

impl Move {
    /// The usual move: one copy leaves `from` for `to`.
    pub fn new(range: RangeId, version: Version, from: ProcessId, to: ProcessId, cause: Cause) -> Self {
        Self { range, version, add: smallvec![to], remove: smallvec![from], cause }
    }
}

/// A stretch of time in which a node is alive, or one in which it is dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub node: ProcessId,
    /// Each death and each revival advances it, so evidence counts for one of them only.
    pub epoch: u32,
}

/// One approver's first-hand view. It replaces that approver's earlier testimony, and expires within seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    pub time_ms: Millis,
    /// Live nodes that neither it nor most of the peers it asked have heard for the charter's time.
    pub silent: Vec<Incarnation>,
    /// Dead nodes that it hears healthy.
    pub heard: Vec<Incarnation>,
    /// The [`term`](crate::Map::term) of a coordinator that leaves due work undone.
    pub idle: Option<u32>,
}

impl Testimony {
    pub(crate) fn holds_at(&self, time_ms: Millis) -> bool {
        self.time_ms.abs_diff(time_ms) <= TESTIMONY_LIFETIME_MS
    }
}

impl Signable for Testimony {
    const PURPOSE: &'static str = "testimony";
}

/// Operators' leave for these nodes to be declared dead although too many are dead already. Approvers'
/// evidence is still needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiver {
    pub nodes: Vec<Incarnation>,
}

impl Signable for Waiver {
    const PURPOSE: &'static str = "waiver";
}

/// Replaces ranges that have lost their majority with new ones, each made from one surviving copy. The lost
/// nodes must be retired first. Writes that the survivor had not received are lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuild {
    /// Each range, in ascending order, with the node that holds its surviving copy.
    pub ranges: Vec<(RangeId, ProcessId)>,
}

impl Rebuild {
    /// What operators sign it for, in the cluster's place. Since version 4 of the rules that is the one charter under
    /// which it may be logged, for after an epoch the map can show a range as lost that has been whole again for long.
    pub fn scope(cluster: ClusterId, charter: &Charter) -> ClusterId {
        match charter.rules >= RulesVersion::V4 {
            true => Hash::of("rebuild-scope", &(cluster, charter.hash())),
            false => cluster,
        }
    }
}

impl Signable for Rebuild {
    const PURPOSE: &'static str = "rebuild";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorSplit {
    pub range: RangeId,
    pub version: Version,
    pub at: Bytes,
}

impl Signable for OperatorSplit {
    const PURPOSE: &'static str = "operator-split";
}

/// Lets these ranges merge into the ones below them, although operators chose their first keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unpin {
    pub ranges: Vec<RangeId>,
}

impl Signable for Unpin {
    const PURPOSE: &'static str = "unpin";
}

/// As [`Unpin`], and for a time these ranges need neither a draw nor room under the caps to merge. They must still be
/// small and cold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorMerge {
    pub ranges: Vec<RangeId>,
    /// In block time. Since it is signed, a replay prolongs nothing.
    pub until_ms: Millis,
}

impl Signable for OperatorMerge {
    const PURPOSE: &'static str = "operator-merge";
}
