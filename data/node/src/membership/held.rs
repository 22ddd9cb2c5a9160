//! Reports whoever keeps a range short of copies once its repair has been ordered.
//!
//! With a voter lost, the range needs both of the others for every step, so either can stop the repair by giving the
//! order back or by doing nothing. Only the other one sees that. The time in which a new copy takes in its data is not
//! counted here, since the transfer reports its own lack of progress.

use std::collections::BTreeMap;

use countersign_rules::step::Stage;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, ProcessId, RangeId, Version};

use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::replicas::Replicas;

struct Wait {
    /// In the map, when the range was first seen to be short of a copy.
    version: Version,
    /// Who could have moved the repair on, at which stage, and since when.
    holder: Option<((ProcessId, Stage), Millis)>,
}

#[derive(Default)]
pub struct HeldRepairs(BTreeMap<RangeId, Wait>);

impl HeldRepairs {
    pub fn review(&mut self, replicas: &Replicas, env: &Env) -> Vec<Report> {
        let (map, now) = (env.chain.map(), env.clock.steady_ms);
        let (mut earlier, mut reports) = (std::mem::take(&mut self.0), Vec::new());
        for copy in map.degraded().filter_map(|range| replicas.state(range)) {
            let (range, version) = (copy.range(), map.version(copy.range()).unwrap_or_default());
            let mut wait = earlier.remove(&range).unwrap_or(Wait { version, holder: None });
            // Between two orders the range waits for the coordinator, but only because it gave the first one back.
            let is_ordered = map.order(range).is_some()
                || (version > wait.version && matches!(map.due(range), Some(Ok(_))));
            let holder = holder(copy, env).filter(|_| is_ordered && env.chain.is_fresh(env.clock));
            let since =
                wait.holder.filter(|(earlier, _)| Some(*earlier) == holder).map_or(now, |(_, since)| since);
            wait.holder = holder.map(|holder| (holder, since));
            if let Some((node, _)) = holder.filter(|_| now - since >= REPAIR_HELD_MS) {
                let how = match version - wait.version {
                    0 => "it has not taken the next step",
                    _ if copy.raft.leads() => "it has not consented to the orders",
                    _ => "it leads, and has given the orders back",
                };
                let detail = format!("the repair has stood still for {} s: {how}", (now - since) / 1_000);
                reports.push(copy.report(Kind::RepairHeld, node, detail));
            }
            self.0.insert(range, wait);
        }
        reports
    }
}

/// The one other node for which this copy is waiting, if it has no reason of its own to wait.
fn holder(copy: &State, env: &Env) -> Option<(ProcessId, Stage)> {
    let (shape, stage) = (copy.shape(), copy.open_order(env).map_or(Stage::Waiting, |(_, stage)| stage));
    let hears_the_dead = shape
        .voters
        .iter()
        .any(|seat| env.is_dead(seat.node) && (seat.node == env.me || env.peers.hears(seat.node)));
    let is_learner = shape.learner.is_some_and(|seat| seat.node == env.me);
    if !copy.raft.is_ready()
        || !env.is_healthy()
        || hears_the_dead
        || !copy.summary.disputes.is_empty()
        || (stage == Stage::Learning && !is_learner)
    {
        return None;
    }
    let mut others =
        shape.voters.iter().map(|seat| seat.node).filter(|&node| node != env.me && env.peers.hears(node));
    let node = match copy.leader(env)?.node {
        leader if leader != env.me => leader,
        _ => others.next().filter(|_| others.next().is_none())?,
    };
    Some((node, stage))
}
