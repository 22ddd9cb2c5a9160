//! The lease that keeps two rolling restarts apart. Each approver keeps its own in memory, and a roll needs three.
//!
//! It only paces operators' programs. No rule, move or repair heeds it.

use serde::{Deserialize, Serialize};

use crate::{Millis, ProcessId};

/// How long an approver honours a claim. A roll that was killed blocks the next for this long.
pub const ROLL_LEASE_MS: Millis = 15_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// Random, and new for each run of the command.
    pub id: u64,
    /// When the first run began, in Unix time. A run that resumes it restarts whatever is older.
    pub began_ms: Millis,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RollRequest {
    Look,
    /// Takes the lease if it is free, or renews it.
    Claim(Roll),
    Release {
        id: u64,
    },
}

/// The last roll that an approver gave the lease to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRoll {
    pub roll: Roll,
    /// The member whose key it used.
    pub by: ProcessId,
    pub holds_lease: bool,
}

/// A process's own word, by which a roll sees that it has been restarted and may be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    pub uptime_ms: Millis,
    pub is_ready: bool,
}
