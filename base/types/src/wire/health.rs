//! Liveness: between pairs of processes, and from nodes to approvers.

use serde::{Deserialize, Serialize};

use crate::block::Head;
use crate::disk::Lsn;
use crate::{Millis, ProcessId, RangeId, Signable, Signed};

/// How often a node sends each approver a [`Heartbeat`].
pub const HEARTBEAT_MS: Millis = 500;

/// How far a node's disk once was. Others keep the greatest, so that the node can detect a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskMark {
    /// Advances each time that the disk is found old.
    pub epoch: u32,
    pub synced: Lsn,
}

impl Signable for DiskMark {
    const PURPOSE: &'static str = "disk-mark";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HealthMessage {
    /// To a node, from a node or a router.
    Ping {
        nonce: u64,
        head: Head,
        mark: Option<Signed<DiskMark>>,
    },
    /// `healthy` is false while the node's disk makes no progress or the node is shutting down. `your_mark`
    /// is the greatest mark that it has had from the asker.
    Pong {
        nonce: u64,
        head: Head,
        healthy: bool,
        disk_full: bool,
        your_mark: Option<Signed<DiskMark>>,
    },
    Heartbeat(Box<Heartbeat>),
    /// An approver's answer to a heartbeat. It asks the node to probe `suspects`, dead nodes included.
    HeartbeatAck {
        nonce: u64,
        head: Head,
        your_mark: Option<Signed<DiskMark>>,
        suspects: Vec<ProcessId>,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    pub nonce: u64,
    pub head: Head,
    pub healthy: bool,
    pub mark: Option<Signed<DiskMark>>,
    /// For each suspect, how long this node has gone without hearing it healthy; 0 if it hears it now.
    pub silences: Vec<(ProcessId, Millis)>,
    pub stats: NodeStats,
}

/// A node's own account of itself. It is shown to operators, and no rule relies on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStats {
    pub copies: u32,
    /// Ranges that it leads and can serve.
    pub leaders: u32,
    /// Voting copies that are recovering or being rebuilt.
    pub unready: Vec<RangeId>,
    /// Counters since the process started.
    pub reads: u64,
    pub writes: u64,
    pub refused: u64,
    pub elections: u64,
    pub copied_bytes: u64,
    /// The time from logging a write to committing it, summed over `writes`.
    pub commit_ms: u64,
    /// Its busiest ranges, with operations a second.
    pub hot: Vec<(RangeId, u32)>,
    pub disk_full: bool,
}
