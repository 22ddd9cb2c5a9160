//! The cluster as one approver sees it.

use serde::{Deserialize, Serialize};

use crate::block::Head;
use crate::wire::health::NodeStats;
use crate::{Height, Millis, RangeId, Role, RulesVersion, Span, Version};

/// The most ranges that [`Status::at_risk`] names, and the length of a page of endangered ranges.
pub const MAX_RANGES_AT_RISK: usize = 2_000;

/// `Keys` is how a span is given: as bytes between processes, and as text to an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status<Keys = Span> {
    /// Whether it has lately confirmed its head with two others.
    pub fresh: bool,
    /// Whether the log has forked, or certified a block that breaks the rules. No move starts meanwhile.
    pub forked: bool,
    pub log_height: Height,
    pub head: Head,
    /// The number of the charter in force.
    pub charter: u32,
    /// The [version of the rules](crate::RulesVersion) in force.
    pub rules: u32,
    pub coordinator: Option<String>,
    pub ranges: u64,
    /// Ranges short of healthy copies.
    pub under_replicated: u64,
    /// Ranges without a majority of healthy copies.
    pub without_majority: u64,
    /// Ranges with two voters in one rack.
    pub short_of_racks: u64,
    pub min_voters: u32,
    pub moves_open: u64,
    pub moves_done: u64,
    /// The pace at which moves have lately finished.
    pub moves_per_minute: u64,
    /// Ranges short of healthy copies, worst first.
    pub at_risk: Vec<RangeAtRisk<Keys>>,
    /// Why repair cannot go on, in words for an operator.
    pub blocked: Vec<String>,
    /// Nodes and pairs of nodes that hold more than chance explains.
    pub drift: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    /// Approvers, coordinators and routers.
    pub others: Vec<ProcessStatus>,
}

impl<Keys> Status<Keys> {
    /// What to tell an operator whose program knows newer rules than the cluster follows.
    pub fn old_rules(&self) -> Option<String> {
        let (rules, RulesVersion(newest)) = (self.rules, RulesVersion::NEWEST);
        (rules < newest).then(|| {
            format!(
                "version {rules} is in force, not {newest}; upgrade every process, then sign `draft upgrade`"
            )
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Live,
    Suspect,
    Dead,
    Draining,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub rack: String,
    pub state: NodeState,
    /// Voting copies, by the map.
    pub copies: u32,
    /// By its own account; 0 while it is not heard.
    pub leaders: u32,
    /// The time since it was last heard healthy.
    pub silent_ms: Millis,
    pub log_height: Height,
    /// From its last heartbeat.
    pub stats: NodeStats,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub name: String,
    pub role: Role,
    /// Whether it was heard in the last few seconds.
    pub live: bool,
    pub log_height: Height,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeAtRisk<Keys = Span> {
    pub range: RangeId,
    pub span: Keys,
    pub has_majority: bool,
    pub healthy: Vec<String>,
    pub unhealthy: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    pub range: RangeId,
    pub version: Version,
    pub span: Span,
    /// The first healthy voter in the range's succession, on which leadership settles.
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// The destination of an open move.
    pub moving_to: Option<String>,
}
