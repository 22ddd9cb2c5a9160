//! What a process says when it refuses something or sees something wrong.

use serde::{Deserialize, Serialize};

use crate::block::{CertifiedHeader, Fork, Vote};
use crate::order::{Change, Shape};
use crate::{Bytes, Millis, ProcessId, RangeId, Signable, Signed};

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
    /// A command that was illegal at the head on which it was planned.
    IllegalCommand,
    /// A batch or an operators' decision that came again after it was settled.
    Replay,
    /// A decision that needs operators' signatures and lacks them.
    Unendorsed,
    /// A message that does not decode, exceeds a limit or bears a bad signature.
    Malformed,
    /// A process sent more than its quota, and the excess was dropped.
    Flood,
    /// A coordinator declared a node dead without approvers' evidence.
    FalseDeath,
    /// The coordinator left due work undone, and lost its turn.
    CoordinatorIdle,
    /// A block or checkpoint without a valid certificate.
    UncertifiedChain,
    /// Two certified blocks conflict.
    Fork,
    /// A certified block breaks the rules.
    InvalidBlock,
    /// An approver proposed a block that breaks the rules.
    InvalidProposal,
    /// An approver signed two votes for one round: its key is misused, or its disk was rolled back.
    DoubleVote,
    /// The reporter has had no fresh head from three approvers.
    StaleHead,
    /// An approver's clock is far from the reporter's.
    ClockSkew,
    /// A report's evidence does not show what the report says.
    FalseReport,
    /// Nodes have more ranges in common than chance explains.
    Drift,
    /// Operators rebuilt a range from a single copy.
    PossibleDataLoss,
    /// A batch came too late to count. It was replayed, or held up by a pause or a partition.
    LateBatch,
    /// An operators' decision came for a charter or a range that had moved on. It was replayed, or lost a race.
    LateDecision,
    /// A range's copies differ, and nothing shows which of them is right.
    CopiesDisputed,
    /// A range's leader blames a move's destination that another copy finds in order.
    StallDisputed,
    /// An approver sent a proposal, a vote or a share of a draw that was not due. It was paused, cut off or lying.
    LateProposal,
    /// A process names another block than the log's at some height, and does not show a certificate for it.
    RivalHead,
    /// A batch needlessly sends a copy to a node that is down, and approvers have kept it out of the log.
    UnreachableDestination,
    /// Two copies worked out different results for one command. No client was given either on that alone.
    AnswersDiffer,
    /// A range answers from copies that all have their data from one of them, because no other is left.
    SingleSource,
    /// A copy holds writes that may have been acknowledged, and that its range has gone on without.
    WritesDropped,
    /// Operators have decided what disputed rows hold.
    DisputeSettled,
    /// A leader logged a write that no router sent.
    ForgedWrite,
    /// A leader gave a router a reply that its followers do not vouch for.
    FalseAnswer,
    /// Only earlier releases raised it, and it may be among the alerts that they stored.
    LeaderDoubted,
    /// A process used a key that has been replaced, or showed a proof that rests on such keys.
    ReplacedKey,
    /// A source of the map or the log was so slow that it was given up for another, or answered unasked.
    SlowSource,
    /// Statements or testimony came again, or too late to count. They were replayed, or long held up.
    LateStatement,
    /// Two processes use one key at once, from different hosts or where the key's role allows only one.
    KeyShared,
    /// A range stays short of copies although its repair has been ordered.
    RepairHeld,
    /// An approver testified to the silence of a node that another approver, and the nodes, can hear.
    TestimonyDisputed,
    /// Two copies of a range hold different histories. One of them lies, or some leader has.
    ForkedRange,
    /// The change feed is on, and its archive has taken no beat for a while.
    FeedStalled,
    /// A node has dropped records of the change feed that were not archived, or a feeder has gone on after a gap.
    FeedGap,
    /// A process has more acts to record than the command log takes from it for now.
    RecordsDelayed,
    /// A feeder goes on with an archive that is not encrypted, and operators have not said that this is meant.
    PlainArchive,
}

impl Kind {
    /// Whether only a process that breaks the protocol can cause this. Crashes, partitions, bad disks and
    /// bad clocks cause the other kinds.
    pub fn is_accusation(self) -> bool {
        use Kind::*;
        match self {
            ForgedMembership | ForgedSnapshot | Trespass | WrongRole | IllegalCommand | Replay
            | Unendorsed | Malformed | FalseDeath | UncertifiedChain | Fork | InvalidBlock
            | InvalidProposal | FalseReport | ForgedWrite | FalseAnswer => true,
            DeathDisputed
            | StallDisputed
            | LearnerStalled
            | DiskOld
            | DiskDamaged
            | DiskFull
            | CopyDiverged
            | TagTooLarge
            | Flood
            | LateBatch
            | LateDecision
            | LateProposal
            | LateStatement
            | KeyShared
            | RepairHeld
            | TestimonyDisputed
            | ForkedRange
            | FeedStalled
            | FeedGap
            | PlainArchive
            | RecordsDelayed
            | RivalHead
            | UnreachableDestination
            | CoordinatorIdle
            | DoubleVote
            | StaleHead
            | ClockSkew
            | Drift
            | PossibleDataLoss
            | CopiesDisputed
            | AnswersDiffer
            | WritesDropped
            | DisputeSettled
            | LeaderDoubted
            | ReplacedKey
            | SlowSource
            | SingleSource => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The reporter's signed word is all there is.
    Observed,
    /// A membership entry, and the shape that it was refused against.
    Change {
        shape: Shape,
        change: Box<Change>,
    },
    /// The culprit's signed batch, encoded.
    Batch(Bytes),
    /// A certified header that is not valid, or a valid one on a block that is not.
    Header(Box<CertifiedHeader>),
    Fork(Box<Fork>),
    Votes(Box<[Signed<Vote>; 2]>),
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

/// What a process signs and sends about all its reports of one kind and culprit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The latest of them, or the latest of that incident to have evidence.
    pub report: Report,
    pub count: u64,
    /// Unix times by the reporter's clock.
    pub first_seen_ms: Millis,
    pub last_seen_ms: Millis,
}

impl Signable for Notice {
    const PURPOSE: &'static str = "notice";
}

/// Every process's reports of one kind and culprit, as an approver has gathered them. An operator is shown
/// what the `Proof` was found to be worth, in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert<Proof = Signed<Notice>> {
    pub kind: Kind,
    pub accusation: bool,
    pub culprit: Option<String>,
    pub count: u64,
    pub first_seen_ms: Millis,
    pub last_seen_ms: Millis,
    /// Another process's text: show it as text only.
    pub detail: String,
    pub reporters: Vec<String>,
    /// The notice that `detail` comes from, which can be checked offline.
    pub evidence: Proof,
}
