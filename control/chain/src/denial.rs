//! How the handling of a message ends.
//!
//! A handler returns [`Handled`], which the compiler does not let its caller ignore, and the only consumer of a
//! [`Denial`] is [`ChainClient::refuse`](crate::ChainClient::refuse). So a message is acted on, or reported, or
//! passed over for one of the reasons in [`Excuse`]. There is no fourth way, and no excuse covers a
//! forgery: `client/screen.rs` has what is checked of a message that has no effect.

use countersign_rules::Incarnation;
use countersign_types::block::Head;
use countersign_types::report::{Kind, Report};
use countersign_types::{Height, ProcessId, RangeId, Version};

pub type Handled<T = ()> = Result<T, Denial>;

#[derive(Debug)]
#[must_use = "a denial must reach `ChainClient::refuse`"]
pub enum Denial {
    Reported(Box<Report>),
    /// An honest sender whose log is ahead sends such a thing, and so could any forger. It is reported within
    /// seconds unless the log bears the claim out.
    Unless(Claim, Box<Report>),
    Excused(Excuse),
}

/// Something that a sender's log is said to hold, and that this process's does not hold yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Charter(u32),
    Block(Head),
    /// Any block of this height.
    Height(Height),
    /// The range has reached this membership version. At 0, its id has been given out.
    Version(RangeId, Version),
    /// The node has reached this epoch of its deaths and revivals.
    Life(Incarnation),
    /// Coordinators' turns have reached this term.
    Term(u32),
    /// Approvers came near this round before they decided the block of this height.
    Round(Height, u32),
    /// A draw of this round is due, or has been since the block of this height.
    Draw {
        round: u64,
        since: Height,
    },
}

impl std::fmt::Display for Claim {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Charter(number) => write!(f, "charter {number}"),
            Self::Block(head) => write!(f, "a block {}", head.height),
            Self::Draw { round, .. } => write!(f, "draw {round}"),
            Self::Life(Incarnation { node, epoch }) => write!(f, "epoch {epoch} of a node {}", node.0),
            Self::Term(term) => write!(f, "term {term}"),
            Self::Round(height, round) => write!(f, "round {round} of block {height}"),
            Self::Height(height) => write!(f, "a block {height}"),
            Self::Version(range, version) => write!(f, "version {version} of range {range}"),
        }
    }
}

/// Why a message that had no effect shows nothing against its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// What it says is already in the log, or was already counted.
    Repeated,
    /// It answers a question, or belongs to a step, that is over. It asks for no change.
    Late,
    /// This process is behind the log, or has no seat, and cannot judge. Those that can will report.
    CannotJudge,
}

impl Denial {
    /// A report that rests on this process's word.
    pub fn of(kind: Kind, culprit: ProcessId, detail: impl Into<String>) -> Self {
        Report::observed(kind, culprit, None, detail.into()).into()
    }

    pub fn unless(claim: Claim, report: Report) -> Self {
        Self::Unless(claim, Box::new(report))
    }
}

impl From<Report> for Denial {
    fn from(report: Report) -> Self {
        Self::Reported(Box::new(report))
    }
}

impl From<Excuse> for Denial {
    fn from(excuse: Excuse) -> Self {
        Self::Excused(excuse)
    }
}
