//! What a router tells approvers of its clients' service. It is shown to operators, and no rule relies on it.

use serde::{Deserialize, Serialize};

use crate::{Hash, Millis, ProcessId, RangeId};

/// Bounds on one report. An approver cuts a longer one short.
pub const MAX_OUTAGES: usize = 16;
pub const MAX_RANGES_NAMED: usize = 32;
pub const MAX_NODES_NAMED: usize = 128;
pub const MAX_RELOAD_FAILURES: usize = 4;
pub const MAX_SENTENCE_BYTES: usize = 512;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RouterReport {
    pub outages: Vec<Outage>,
    /// The nodes that it takes for down although the map does not, and for how long.
    pub unreachable: Vec<(ProcessId, Millis)>,
    /// A router that is embedded in a client has none.
    pub serving: Option<Serving>,
    /// It is an operator's tool, or is stopping, and so is no sign that its key's router runs.
    pub stands_aside: bool,
}

/// The ranges that have long been failing requests for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub cause: Cause,
    /// The node at which they fail, if there is one.
    pub node: Option<ProcessId>,
    pub count: u32,
    /// The first of them.
    pub ranges: Vec<RangeId>,
    /// How long the worst has been failing.
    pub for_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// Other voters follow a leader that the router cannot reach.
    LeaderUnreachable,
    /// The router reaches no majority of the voters.
    VotersUnreachable,
    /// A node answers pings, but not requests.
    NoAnswer,
    /// The voters answer, and none serves.
    NoLeader,
    /// A voter has restarted with no proof that its disk is current, and waits for a silent one.
    Unproved,
    Overloaded,
    DiskFull,
    TagFull,
}

/// The state of a router's port for clients.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serving {
    /// One sentence for each file that the last reload could not use.
    pub reload_failures: Vec<String>,
    /// Stands for the users that are in force, with their passwords and rights.
    pub users_digest: Hash,
    /// Why its log cannot be written.
    pub log_failure: Option<String>,
    pub certificate_expires_unix_ms: Option<Millis>,
    pub clients: u32,
    pub max_clients: u32,
    /// Since it started.
    pub clients_refused: u64,
}

impl Serving {
    /// A copy that is within the bounds, and so fits in a report.
    pub fn bounded(&self) -> Self {
        let sentence = |text: &String| text[..text.floor_char_boundary(MAX_SENTENCE_BYTES)].to_owned();
        Self {
            reload_failures: self.reload_failures.iter().take(MAX_RELOAD_FAILURES).map(sentence).collect(),
            log_failure: self.log_failure.as_ref().map(sentence),
            ..*self
        }
    }
}
