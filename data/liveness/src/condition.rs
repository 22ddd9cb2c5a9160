//! How well this node is, as its peers are to be told.

use std::collections::BTreeMap;

use countersign_types::wire::health::{Fitness, Isolation};
use countersign_types::{Millis, ProcessId};

use crate::cost::Cost;
use crate::limits::*;
use crate::peers::Peers;
use crate::relapses::Relapses;

#[derive(Default)]
pub struct Condition {
    pub cost: Cost,
    /// When each router last said that it cannot reach this node, which the node cannot see for itself: the links
    /// that it dials still work.
    complaints: BTreeMap<ProcessId, Millis>,
    relapses: Relapses,
}

impl Condition {
    pub fn note_complaint(&mut self, router: ProcessId, now: Millis) {
        self.complaints.insert(router, now);
        self.cost.on_probation = true;
    }

    pub fn tick(&mut self, peers: &mut Peers, now: Millis) {
        let unreached_ms = if self.complaints.is_empty() { 0 } else { UNREACHED_COST_MS };
        self.cost.note_tick(
            now,
            [peers.network_ms(), peers.queue_ms(now), unreached_ms],
            peers.usual_cost_ms,
        );
        peers.own_sync_ms = self.cost.steady_sync_ms();
    }

    pub fn judge(&mut self, peers: &Peers, now: Millis) {
        self.complaints.retain(|_, at| now - *at < COMPLAINT_LAPSE_MS);
        if self.complaints.is_empty() {
            self.cost.judge(peers.usual_cost_ms);
        }
        self.cost.judge_promises(peers.usual_cost_ms);
    }

    /// A stalled disk is no cause to sit out. The node can still note what its peers ask, and a liar could bring that about.
    pub fn fitness(&self, is_stopping: bool) -> Fitness {
        match (is_stopping, self.cost.sits_out) {
            (true, _) => Fitness::Unfit,
            (false, true) => Fitness::Slow,
            (false, false) => Fitness::Fit,
        }
    }

    /// Fills in what counts against the node as a leader.
    pub fn describe(&mut self, isolation: &mut Isolation, peers: &Peers, now: Millis) {
        (isolation.routers, isolation.on_probation) = (self.complaints.len() as u16, self.cost.on_probation);
        isolation.is_unsettled =
            self.relapses.is_unsettled(now, isolation.on_probation, peers.scale().crowding());
    }
}
