//! Following the command log, and reporting. Every role speaks this.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Lane;
use crate::block::{CertifiedBlock, CertifiedHeader, Fork, Head};
use crate::report::{Kind, Notice};
use crate::revision::Revision;
use crate::{Bytes, Hash, Height, ProcessId, Signed};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChainMessage {
    /// Asks an approver for its head. With `subscribe` it also pushes new blocks for the next few seconds.
    Poll {
        nonce: u64,
        head: Head,
        charter: u32,
        subscribe: bool,
    },
    /// The answer to a poll. The link authenticates it and the nonce dates it.
    Fresh {
        nonce: u64,
        head: Head,
    },
    /// Asks for the blocks above this height. Whoever no longer has them answers with none.
    Fetch {
        after: Height,
    },
    /// Consecutive blocks, and the sender's head.
    Blocks {
        blocks: Vec<Arc<CertifiedBlock>>,
        head: Head,
    },
    /// Asks for the checkpoint at `height` from `offset` on, or for the start of the newest if that is gone.
    FetchMap {
        height: Height,
        offset: u64,
    },
    MapPart {
        height: Height,
        total_bytes: u64,
        offset: u64,
        part: Bytes,
    },
    /// The sender's certified header at a height where it believes that the receiver's chain differs.
    Compare(Box<CertifiedHeader>),
    Fork(Box<Fork>),
    /// Announces an epoch: every charter after the first, in order.
    Charters(Vec<Arc<Revision>>),
    /// To an approver, or to a node that is asked to pass them on.
    Notices(Vec<Signed<Notice>>),
    /// From an approver: it holds the receiver's notices of these kinds and culprits, up to these counts.
    Noted(Vec<(Kind, Option<ProcessId>, u64)>),
    /// Asks an approver for a part of its latest checkpoint below this height. If it has none, nothing answers.
    FetchCheckpoint {
        below: Height,
        part: u64,
    },
    Checkpoint(CheckpointPart),
    /// Asks an approver whether its own log bears this out.
    Confirm(Assertion),
    /// `None` if it cannot tell.
    Confirmed(Assertion, Option<bool>),
}

/// What the log must hold, if what a process has been shown is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assertion {
    /// A block, with the number of the charter that its header names.
    pub block: Option<(u32, Head)>,
    /// A charter's number, and the digest of the charters up to it.
    pub charters: Option<(u32, Hash)>,
}

/// The parts make up a checkpoint. The genesis has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointPart {
    pub height: Height,
    pub part: u64,
    pub parts: u64,
    pub bytes: Bytes,
}

impl ChainMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Poll { .. } | Self::Fresh { .. } => Lane::Liveness,
            Self::MapPart { .. } | Self::Checkpoint(_) => Lane::Bulk,
            _ => Lane::Normal,
        }
    }
}
