//! To, from and among approvers. Values that the rules crate defines travel encoded, as `Bytes`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::roll::{LastRoll, RollRequest, Running};
use crate::beacon::Share;
use crate::block::{Block, CertifiedBlock, Checkpoint, Head, Vote};
use crate::order::{DatedStatements, Statements};
use crate::report::{Alert, Kind};
use crate::revision::Revision;
use crate::status::{DialStatus, Location, RangeAtRisk, Status};
use crate::{Bytes, Height, Millis, ProcessId, RangeId, Signed};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// From a node to every approver.
    Statements(Signed<Statements>),
    /// A coordinator's signed batch. It goes to every approver, once.
    /// `head` is the sender's as it sends, which tells a replay from a message that was slow.
    Batch {
        batch: Bytes,
        head: Head,
    },
    /// From a coordinator, a few times a second.
    WantHints(Millis),
    Hints(Hints),
    /// From an observer to one approver, which echoes `id`.
    Query {
        id: u64,
        question: Question,
    },
    Answer {
        id: u64,
        answer: Box<Answer>,
    },
    /// Between approvers: a round's block.
    Proposal {
        round: u32,

        block: Arc<Block>,
    },
    /// Between approvers: votes for the height under decision, the sender's own or others'.
    Votes(Vec<Signed<Vote>>),
    /// Between approvers: the sender's signed testimony, for the next block.
    Testimony(Bytes),
    /// Between approvers: the sender's part of the draw that the map is waiting for.
    Share {
        round: u64,
        share: Share,
    },
    /// In place of `Statements`, once version 3 of the rules is in force.
    DatedStatements(Signed<DatedStatements>),
    /// Between approvers: from one that has caught up with the log, and each other's answer.
    AskAlerts,
    HeldAlerts(Bytes),
}

/// What one approver knows of liveness. The coordinator plans with it, and no rule relies on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hints {
    /// Nodes that it has not heard healthy lately.
    pub suspects: Vec<ProcessId>,
    /// How many members it knows of. It says nothing for a node that has been admitted since.
    pub members: u16,
    /// The time that the coordinator gave when it asked, by its own clock.
    pub asked_ms: Millis,
    /// The number of that coordinator's last batch that is in the log, or waits here for a block.
    pub last_batch: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Status,
    /// The alerts are dated to fit the asker's date.
    Alerts {
        date_ms: Millis,
    },
    Locate(Bytes),
    /// Some blocks above this height; none at the end of the log.
    Blocks {
        after: Height,
    },
    /// Every charter after the first, or none unless there is one newer than `known`.
    Charters {
        known: u32,
    },
    /// An entry that operators have endorsed: an amendment, a rebuild, a split or an epoch. Send it to every
    /// approver, and again until the answer is [`Answer::Logged`] or [`Answer::Refused`].
    Submit(Bytes),
    /// A page of the ranges that have lost two voters or more, by id from this one on. A short page is the last.
    Endangered {
        from: RangeId,
    },
    /// The processes that have not told this approver that they know this version of the rules.
    WithoutRules(crate::RulesVersion),
    Checkpoints,
    Ended,
    Roll(RollRequest),
    Running,
    Waits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<Status>),
    Alerts(Vec<Alert>),
    Location(Location),
    Blocks {
        blocks: Vec<Arc<CertifiedBlock>>,
        head: Head,
    },
    Charters(Vec<Arc<Revision>>),
    /// The submission is valid, and waits for a block.
    Pending,
    /// The submission is in the block at this height.
    Logged(Height),
    Refused(String),
    Endangered(Vec<RangeAtRisk>),
    /// It has just started or resumed, and cannot yet tell who is silent from whom it has not heard.
    Listening,
    Members(Vec<ProcessId>),
    /// Oldest first. The approver holds every block from the first of them to its head.
    Checkpoints {
        held: Vec<Checkpoint>,
        head: Head,
    },
    /// For each alert's kind and culprit, whether nothing has been reported since the culprit got a new key.
    Ended(BTreeMap<(Kind, Option<ProcessId>), bool>),
    Roll(Option<LastRoll>),
    /// The processes that have lately been heard.
    Running(BTreeMap<ProcessId, Running>),
    /// In place of `Status` while the dial turns, which it does only under version 7 of the rules.
    StatusAndDial(Box<Status>, DialStatus),
    /// Of the routers that have lately been heard.
    Waits(BTreeMap<ProcessId, super::waits::Waits>),
}

impl Answer {
    /// Either answer to [`Question::Status`], as one record.
    pub fn into_status(self) -> Option<Status> {
        match self {
            Self::Status(status) => Some(*status),
            Self::StatusAndDial(status, dial) => Some(Status { dial: Some(dial), ..*status }),
            _ => None,
        }
    }
}
