//! The fields that the operator's commands promise in their JSON.

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub ranges: u64,
    pub under_replicated: u64,
    pub short_of_racks: u64,
    #[serde(default)]
    pub short_of_sites: u64,
    pub min_voters: u64,
    pub moves_open: u64,
    pub moves_done: u64,
    /// A released program has none to tell of.
    #[serde(default)]
    pub merges_done: u64,
    #[serde(default)]
    pub merges_open: u64,
    #[serde(default)]
    pub dial: Option<Dial>,
    pub log_height: u64,
    pub coordinator: Option<String>,
    pub blocked: Vec<String>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Dial {
    pub per_mille: u16,
    pub pause: Option<String>,
}

impl Status {
    #[track_caller]
    pub fn node(&self, name: &str) -> &NodeStatus {
        self.nodes.iter().find(|node| node.name == name).expect("status lists every node")
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub rack: String,
    #[serde(default)]
    pub cell: Option<u16>,
    pub state: String,
    pub copies: u64,
    pub leaders: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Alert {
    pub kind: String,
    pub accusation: bool,
    pub culprit: Option<String>,
    pub count: u64,
    pub first_seen_ms: u64,
    pub detail: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Location {
    pub range: u64,
    pub leader: Option<String>,
    pub voters: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Audit {
    pub blocks: u64,
    pub commands: u64,
    /// A count or a list.
    pub violations: serde_json::Value,
}
