//! The nodes that share one machine.
//!
//! The log gives every node work in the same instant. If hundreds on one machine all set to it at once, no core
//! is free until the last is done: clients wait, healthy peers seem silent, and the elections that follow make
//! more work still. So a crowd spreads such work over a stretch of time, in which each node has its place.

use countersign_types::{Charter, Millis, ProcessId, Role};

/// Up to this many nodes, the operating system shares the cores out well enough.
const MOST_UNCROWDED: u64 = 32;
/// The share of the cores that one kind of work may take.
const BUSY_PERCENT: u64 = 28;

#[derive(Clone, Copy, Debug, Default)]
pub struct Crowd {
    nodes: u64,
    /// How many of them go before this one.
    place: u64,
    /// Zero in any other role than a node, which never waits.
    cores: u64,
}

impl Crowd {
    /// The nodes whose address in the charter has the same host as that of `me`.
    pub fn around(charter: &Charter, me: ProcessId, cores: u64) -> Self {
        let host = |id| charter.member(id)?.address.rsplit_once(':').map(|(host, _port)| host);
        let nodes: Vec<_> = charter.with_role(Role::Node).filter(|&id| host(id) == host(me)).collect();
        Self { nodes: nodes.len() as u64, place: nodes.partition_point(|&id| id < me) as u64, cores }
    }

    pub fn cores(&self) -> u64 {
        self.cores
    }

    /// Whether there are too many nodes for each to have a core when it wants one.
    pub fn is_tight(&self) -> bool {
        self.cores > 0 && self.nodes > MOST_UNCROWDED.max(self.cores)
    }

    /// The time over which to spread work that takes each node this long. Zero unless the machine is crowded.
    pub fn stretch_ms(&self, each_us: u64) -> Millis {
        if !self.is_tight() {
            return 0;
        }
        (self.nodes * each_us / 1_000) * 100 / (self.cores * BUSY_PERCENT)
    }

    /// When this node's turn comes, from the start of a stretch.
    pub fn turn_ms(&self, stretch_ms: Millis) -> Millis {
        stretch_ms * self.place / self.nodes.max(1)
    }
}
