//! Keeps on disk what the next start needs for its proof: which copies have recovered, and which peers are shut out.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::Millis;
use countersign_types::order::Task;

use crate::executor::Executor;
use crate::limits::*;
use crate::liveness::starts::SavedStarts;

/// Each copy that the node may have had is listed, by a map that is newer than this start, until it has recovered.
/// Any other is new, and has promised nothing.
pub fn note_recoveries(Executor { env, replicas, .. }: &mut Executor, is_heartbeat: bool) {
    let (map, starts) = (env.chain.map(), &mut env.starts);
    let number = starts.saved.history.number;
    if starts.saved.others_recovered_in < number && starts.is_announced() && env.chain.is_fresh(env.clock) {
        let mut ranges = [map.ranges_on(env.me), replicas.ranges()].concat();
        for order in map.orders() {
            match order.task {
                Task::Move { add: Some(seat), .. } if seat.node == env.me => ranges.push(order.range),
                Task::Split { child, .. } if replicas.get(order.range).is_some() => ranges.push(child),
                _ => {}
            }
        }
        let listed: BTreeMap<_, _> =
            ranges.into_iter().map(|range| (range, starts.recovered_in(range))).collect();
        (starts.saved.recovered_in, starts.saved.others_recovered_in, starts.is_changed) =
            (listed, number, true);
    }
    let SavedStarts { history, recovered_in, others_recovered_in, .. } = &mut starts.saved;
    let is_ready = |range| replicas.state(range).is_some_and(|copy| copy.raft.is_ready());
    if *others_recovered_in == number {
        starts.is_changed |= recovered_in.extract_if(.., |&range, _| is_ready(range)).count() > 0;
        if recovered_in.is_empty() {
            history.forget_blank();
        }
    } else if is_heartbeat {
        for range in replicas.ranges().into_iter().filter(|&range| is_ready(range)) {
            starts.is_changed |= recovered_in.insert(range, number) != Some(number);
        }
    }
}

/// A peer is shut out only if approvers have answered since it fell silent. Otherwise it is this node that is cut off,
/// and it might not reach the witnesses that it needs to let the peer back.
pub fn shut_out_the_silent(Executor { env, .. }: &mut Executor, approvers_answered_at: Option<Millis>) {
    let (now, patience) = (env.now(), env.peers.patience(SILENT_AFTER_MS) * env.peers.thinning());
    env.starts.noted_at.retain(|_, at| now - *at < patience);
    for peer in env.peers.silent() {
        let silent_for = env.silent_for(peer);
        if silent_for >= patience
            && approvers_answered_at > Some(now - silent_for)
            && !env.starts.noted_at.contains_key(&peer)
        {
            env.starts.shut_out(peer);
        }
    }
}
