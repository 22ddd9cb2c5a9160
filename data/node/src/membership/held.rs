//! Reports whoever keeps a range short of copies once its repair has been ordered.
//!
//! With a voter lost, the range needs both of the others for every step, so either can stop the repair by doing
//! nothing. Only the other one sees that. The time in which a new copy takes in its data is not
//! counted here, since the transfer reports its own lack of progress.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_rules::Map;
use countersign_rules::step::Stage;
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, ProcessId, RangeId};

use super::consent::is_degraded;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::replicas::Replicas;

#[derive(Clone, Copy)]
struct Wait {
    /// Who could have moved the repair on, and at which stage.
    holder: (ProcessId, Stage),
    since: Millis,
    /// The most that the cluster's own pace could account for.
    paced_ms: Millis,
    /// The latest of the range's nodes that was seen to be slow, and when.
    slow: Option<(ProcessId, Millis)>,
}

#[derive(Default)]
pub struct HeldRepairs(BTreeMap<RangeId, Wait>);

impl HeldRepairs {
    pub fn review(&mut self, replicas: &Replicas, env: &Env) -> Vec<Report> {
        let (map, now) = (env.chain.map(), env.clock.steady_ms);
        let (earlier, mut reports) = (std::mem::take(&mut self.0), Vec::new());
        let is_ordered = |copy: &&State| map.order(copy.range()).is_some() && env.chain.is_fresh(env.clock);
        let open = LazyCell::new(|| open_orders(map));
        for copy in map.degraded().filter_map(|range| replicas.state(range)).filter(is_ordered) {
            let Some(holder) = holder(copy, env) else { continue };
            // Voters that wait for a slow one lead in turn.
            let is_same = |it: &Wait| it.holder == holder || (it.holder.1 == holder.1 && it.slow.is_some());
            let wait = earlier.get(&copy.range()).copied().filter(is_same);
            let Wait { since, paced_ms, slow, .. } =
                wait.unwrap_or(Wait { holder, since: now, paced_ms: 0, slow: None });
            let slow = slow_node(copy, env)
                .map(|node| (node, now))
                .or(slow.filter(|(_, at)| now - at < REPAIR_HELD_MS));
            // The leader may lead every range that it votes in, and start this one's move last.
            let leader = copy.leader(env).filter(|_| holder.1 == Stage::Waiting);
            let ahead = leader.and_then(|seat| open.get(usize::from(seat.node.0)).copied()).unwrap_or(0);
            let paced_ms = paced_ms.max(env.peers.scale().time_to_start_ms(ahead));
            if now - since >= REPAIR_HELD_MS + paced_ms {
                let detail =
                    format!("the repair has waited {} s for it to take the next step", (now - since) / 1_000);
                // The holder may itself be waiting for a slow node, and the advice about a sound one is to revoke it.
                reports.push(copy.report(Kind::RepairHeld, slow.map_or(holder.0, |(node, _)| node), detail));
            }
            self.0.insert(copy.range(), Wait { holder, since, paced_ms, slow });
        }
        reports
    }
}

/// How many open orders each node votes on, by its id.
fn open_orders(map: &Map) -> Vec<u64> {
    let mut counts = vec![0; map.charter().members.len()];
    for seat in map.ordered().flat_map(|range| map.voters(range)) {
        counts[usize::from(seat.node.0)] += 1;
    }
    counts
}

/// It may be this node. Probation does not count, since a liar can bring that upon its peers.
fn slow_node(copy: &State, env: &Env) -> Option<ProcessId> {
    let is_slow = |&node: &_| env.slowness_ms(node) > 0;
    copy.shape().members().map(|seat| seat.node).filter(|&node| !env.is_dead(node)).find(is_slow)
}

/// The one other node for which this copy is waiting, if it has no reason of its own to wait.
fn holder(copy: &State, env: &Env) -> Option<(ProcessId, Stage)> {
    let shape = copy.shape();
    let stage = match copy.open_order(env) {
        Some((_, stage)) => stage,
        // The order has ended here, and only its receipt is not in the command log yet.
        None if shape.version > env.chain.map().order(copy.range())?.version && !is_degraded(copy, env) => {
            return None;
        }
        None => Stage::Waiting,
    };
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
