//! The cluster as one approver sees it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::block::Head;
use crate::wire::health::NodeStats;
use crate::wire::routers::{Cause, Serving};
use crate::{Height, Millis, RangeId, Role, RulesVersion, Span, Version};

/// The most ranges that [`Status::at_risk`] names, and the length of a page of endangered ranges.
pub const MAX_RANGES_AT_RISK: usize = 2_000;

/// The longest that an approver answers [`Listening`](crate::wire::control::Answer::Listening) after a start.
pub const LISTEN_MS: Millis = 5_000;

/// `Keys` is how a span is given: as bytes between processes, and as text to an operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status<Keys = Span> {
    /// Whether it has lately confirmed its head with two others.
    pub fresh: bool,
    /// Whether the log has forked, or certified a block that breaks the rules. No move starts meanwhile.
    pub forked: bool,
    /// The time since it last confirmed its head: the age of every figure that comes from the map.
    pub map_age_ms: Option<Millis>,
    /// The age of the oldest heartbeat on which a copy is taken for healthy.
    pub heartbeats_age_ms: Option<Millis>,
    pub log_height: Height,
    /// It holds every block after this one, and whether it has yet to fetch earlier ones.
    pub log_after: Height,
    pub fetches_log: bool,
    pub head: Head,
    /// The number of the charter in force.
    pub charter: u32,
    /// The [version of the rules](crate::RulesVersion) in force.
    pub rules: u32,
    pub coordinator: Option<String>,
    pub ranges: u64,
    /// Ranges that are not whole, and so might stop if they lost a copy.
    pub under_replicated: u64,
    /// Ranges without a majority of healthy copies.
    pub without_majority: u64,
    /// Ranges with two voters in one rack.
    pub short_of_racks: u64,
    /// Ranges that the loss of one site would stop. 0 if nodes have no sites.
    pub short_of_sites: u64,
    pub min_voters: u32,
    pub moves_open: u64,
    pub moves_done: u64,
    /// Pairs of ranges that are coming together, and all that have merged.
    pub merges_open: u64,
    pub merges_done: u64,
    /// Never sent as a part of this. See [`Answer::into_status`](crate::wire::control::Answer::into_status).
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub dial: Option<DialStatus>,
    /// The pace at which moves have lately finished.
    pub moves_per_minute: u64,
    /// Estimates from the nodes' heartbeats. A key counts once, and its bytes once for each copy.
    pub keys: u64,
    pub stored_bytes: u64,
    pub bytes_to_copy: u64,
    /// At least this many ranges have long been failing some router's requests.
    pub ranges_failing: u64,
    pub failing: Vec<Failing>,
    /// Ranges short of healthy copies, worst first.
    pub at_risk: Vec<RangeAtRisk<Keys>>,
    /// Why repair cannot go on, in words for an operator.
    pub blocked: Vec<String>,
    /// Why some small and cold ranges do not merge, in words for an operator.
    pub merges_held: Vec<String>,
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

/// How far ranges have followed the last change of cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DialStatus {
    /// The thousandths of all ranges that the dial has passed.
    pub per_mille: u16,
    pub pause: Option<Pause>,
}

impl std::fmt::Display for DialStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let pause = match self.pause {
            None => "",
            Some(Pause::Repair) => ", and waits for repairs",
            Some(Pause::SilentNode) => ", and waits for a silent node",
            Some(Pause::Held) => ", and operators hold it",
        };
        write!(f, "the dial has passed {}.{}% of the ranges{pause}", self.per_mille / 10, self.per_mille % 10)
    }
}

/// Why the dial takes no step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pause {
    Repair,
    SilentNode,
    /// By operators.
    Held,
}

/// The ranges that have long been failing one router's requests for one reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failing {
    pub router: String,
    pub cause: Cause,
    /// The node at which they fail, if there is one.
    pub node: Option<String>,
    pub count: u64,
    /// The first of them.
    pub ranges: Vec<RangeId>,
    pub for_ms: Millis,
    /// The age of the router's report.
    pub age_ms: Millis,
}

/// The fewest ranges that these entries can be about. Routers name only some, and may mean the same ones.
pub fn count_failing<'a>(failing: impl IntoIterator<Item = &'a Failing>) -> u64 {
    let (mut named, mut by_router) = (BTreeSet::<RangeId>::new(), BTreeMap::<_, u64>::new());
    for entry in failing {
        named.extend(&entry.ranges);
        let count = by_router.entry(&entry.router).or_default();
        *count = count.saturating_add(entry.count);
    }
    by_router.into_values().fold(named.len() as u64, u64::max)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    #[default]
    Live,
    Suspect,
    Dead,
    Draining,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub rack: String,
    pub site: Option<String>,
    /// Never sent. A tool sets it from its own charter: to the number of the node's cell, if it has one.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub cell: Option<Option<u16>>,
    pub state: NodeState,
    /// Voting copies, by the map.
    pub copies: u32,
    /// By its own account; 0 while it is not heard.
    pub leaders: u32,
    /// The time since it was last heard healthy.
    pub silent_ms: Millis,
    pub log_height: Height,
    /// Its program's, once it has had a link to the approver.
    pub version: Option<String>,
    /// Whether it waits for its disk, or is held up, far more than the other nodes.
    pub slow: bool,
    /// The routers and nodes that cannot reach it, although the approver hears it.
    pub unreachable_from: Vec<String>,
    /// The age of its last heartbeat. Without one, `stats` is empty.
    pub age_ms: Option<Millis>,
    /// How long it is since the start that `stats.unproved` names first asked for operators' word.
    pub unproved_ms: Millis,
    /// From that heartbeat.
    pub stats: NodeStats,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub name: String,
    pub role: Role,
    /// Whether it was heard in the last few seconds.
    pub live: bool,
    /// The time since it was last heard on a link that is still open.
    pub age_ms: Option<Millis>,
    pub log_height: Height,
    pub version: Option<String>,
    /// Only a router that has a port for clients has this.
    pub serving: Option<Serving>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeAtRisk<Keys = Span> {
    pub range: RangeId,
    pub span: Keys,
    pub has_majority: bool,
    pub healthy: Vec<String>,
    pub unhealthy: Vec<String>,
    /// Those of the healthy that could not serve at once: they lag, have a full disk, or are cut off from another.
    pub behind: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
