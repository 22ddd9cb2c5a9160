//! Keeps on disk what the next start needs for its proof: which copies have recovered, which are fenced, and which
//! peers are shut out.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::order::{Seat, Shape, Task};
use countersign_types::report::{Kind, Report};
use countersign_types::{Millis, ProcessId, RangeId, Role};

use crate::executor::Executor;
use crate::limits::*;
use crate::liveness::starts::{Finding, Objections, SavedStarts};
use crate::permit::Loss;
use crate::storage::record::Record;
use crate::trust::keeping;

pub fn flush_starts(executor: &mut Executor) {
    if executor.env.starts.is_due(executor.services.wal.synced) {
        keeping::log_all(executor);
    }
    let Executor { env, services, .. } = executor;
    let (wal, sent) = (&mut services.wal, &mut services.outgoing.out);
    let synced = wal.synced;
    let log = |saved: &SavedStarts, objections: Option<&Objections>| {
        let end = wal.append(&Record::Starts(saved.clone()));
        objections.map_or(end, |objections| wal.append(&Record::Objections(objections.clone())))
    };
    env.starts.flush(synced, log, sent);
}

pub fn recover_all_anew(executor: &mut Executor) {
    executor.call_all(|replica, turn| replica.state.raft.recover_anew(turn.env, &mut turn.out.raft));
}

/// Acts on a witness's word that there has been another start: on a disk that has since been put back or emptied, or
/// on another host that may still be running. A witness may lie, so a peer's word fences only the ranges that it votes in.
///
/// Their copies recover anew, and once more when the peer has this start on record. Of two processes that take their
/// peers from each other, only one can then hear from all of them.
pub fn heed(executor: &mut Executor, witness: ProcessId, finding: Finding) {
    let Executor { env, replicas, .. } = executor;
    let map = env.chain.map();
    let is_stranger = finding == Finding::Stranger;
    let is_old = if env.role(witness) == Some(Role::Approver) {
        let is_old = is_stranger && env.starts.is_second_to_object(witness);
        if is_old {
            env.starts.disown();
            // The other start may have gone on without the very voter that this one would make a majority with.
            recover_all_anew(executor);
        }
        is_old
    } else {
        let is_shared = |&range: &RangeId| {
            let copy = replicas.state(range).expect("it is listed");
            let recorded = map.version(range).map(|_| map.voters(range)).unwrap_or_default();
            let voters = || copy.shape().voters.iter().chain(&copy.latest().voters).chain(&recorded);
            [env.me, witness].iter().all(|&node| voters().any(|seat| seat.node == node))
        };
        let (shared, others): (Vec<_>, Vec<_>) = replicas.ranges().into_iter().partition(is_shared);
        let is_listed = env.starts.saved.others_recovered_in == env.starts.saved.history.number;
        let is_old = is_stranger && !(shared.is_empty() && is_listed);
        if is_old {
            let has_recovered =
                |range: &&RangeId| replicas.state(**range).is_some_and(|it| it.raft.has_recovered());
            env.starts.intact.extend(shared.iter().filter(has_recovered));
            env.starts.note_accuser(witness, &shared);
            env.starts.disown_all_but(others);
            env.starts.objections.peers.insert(witness);
        }
        for range in shared {
            executor
                .call(range, |replica, turn| replica.state.raft.recover_anew(turn.env, &mut turn.out.raft));
        }
        is_old
    };
    if is_old {
        let env = &mut executor.env;
        let detail = "a witness holds a start of this node that its disk does not know".into();
        env.chain.report(env.clock, Report::observed(Kind::DiskOld, env.me, None, detail));
    }
}

/// Each copy that the node may have had is listed, by a map that is newer than this start, until it has recovered.
/// Any other is new, and has promised nothing.
pub fn note_recoveries(Executor { env, replicas, .. }: &mut Executor, is_heartbeat: bool) {
    let (map, starts) = (env.chain.map(), &mut env.starts);
    let number = starts.saved.history.number;
    if starts.saved.others_recovered_in < number && starts.is_announced() && env.chain.is_fresh(env.clock) {
        let mut ranges = [map.ranges_on(env.me), replicas.ranges()].concat();
        for order in map.orders() {
            match order.task {
                _ if order.task.arriving().iter().any(|seat| seat.node == env.me) => ranges.push(order.range),
                Task::Split { child, .. } if replicas.get(order.range).is_some() => ranges.push(child),
                _ => {}
            }
        }
        let objectors = std::mem::take(&mut starts.objections.peers);
        let objects = |seat: &Seat| objectors.contains(&seat.node);
        let is_doubted = |range| map.version(range).is_some() && map.voters(range).iter().any(objects);
        let since = |range| if is_doubted(range) { 0 } else { starts.recovered_in(range) };
        let listed: BTreeMap<_, _> = ranges.into_iter().map(|range| (range, since(range))).collect();
        (starts.saved.recovered_in, starts.saved.others_recovered_in, starts.is_changed) =
            (listed, number, true);
    }
    let SavedStarts { recovered_in, others_recovered_in, .. } = &mut starts.saved;
    let is_ready = |range| replicas.state(range).is_some_and(|copy| copy.raft.is_ready());
    if *others_recovered_in == number {
        starts.is_changed |= recovered_in.extract_if(.., |&range, _| is_ready(range)).count() > 0;
        if recovered_in.is_empty() {
            starts.note_all_recovered();
        }
    } else if is_heartbeat {
        for range in replicas.ranges().into_iter().filter(|&range| is_ready(range)) {
            starts.is_changed |= recovered_in.insert(range, number) != Some(number);
        }
    }
}

/// Lists the copies that wait because a quorum of their range's disks are lost. What operators have signed for stays
/// listed until the range has a ready copy here, since a split can put another copy in the place of the one that waited.
pub fn note_losses(Executor { env, replicas, .. }: &mut Executor) {
    let earlier = std::mem::take(&mut env.local.permit.losses);
    let SavedStarts { recovered_in, others_recovered_in, .. } = &env.starts.saved;
    if recovered_in.is_empty() && *others_recovered_in > 0 {
        return;
    }
    for copy in replicas.all().map(|replica| &replica.state).filter(|copy| !copy.raft.is_ready()) {
        let (range, source) = (copy.range(), copy.raft.last_source().filter(|it| env.hears(it.node)));
        let lasts = |it: &Loss| {
            (Some(it.source) == source || env.local.permit.covers(it.since_ms))
                && env.has_heard_since(it.source.node, it.since_ms)
        };
        if let Some(loss) = earlier.get(&range).copied().filter(lasts) {
            env.local.permit.losses.insert(range, loss);
        } else if let Some(source) = source {
            let since_ms = env.now() - env.local.started_at;
            env.local.permit.losses.insert(range, Loss { source, since_ms });
            let detail = format!(
                "most of its disks were emptied, damaged or put back, so {} may lack its last writes; its copy here \
                 waits for `draft vouch`",
                env.chain.charter().name(source.node)
            );
            env.chain.report(env.clock, copy.report(Kind::RepairHeld, None, detail));
        }
    }
}

/// A peer is shut out only if approvers have answered since it fell silent. Otherwise it is this node that is cut off,
/// and it might not reach the witnesses that it needs to let the peer back. One that keeps pausing gets longer if a range
/// needs it, since it would lose each moment in which it runs to being let back.
pub fn shut_out_the_silent(
    Executor { env, replicas, .. }: &mut Executor,
    approvers_answered_at: Option<Millis>,
) {
    let (now, patience) = (env.now(), env.peers.patience(SILENT_AFTER_MS) * env.peers.scale().thinning());
    env.starts.noted_at.retain(|_, at| now - *at < patience);
    for peer in env.peers.silent() {
        let silent_for = env.silent_for(peer);
        let needs_it =
            |shape: &Shape| shape.has_voter(peer) && !shape.is_quorum(|node| node != peer && env.hears(node));
        let has_had_its_time = || {
            silent_for >= FITFUL_SHUT_OUT_MS
                && env.slowness_ms(peer) == 0
                && !env.starts.saved.history.is_shut_out(peer)
                && !replicas.all().any(|it| needs_it(it.state.latest()))
        };
        if silent_for >= patience
            && approvers_answered_at > Some(now - silent_for)
            && (!env.expects(peer) || has_had_its_time())
            && !env.starts.noted_at.contains_key(&peer)
        {
            env.starts.shut_out(peer);
        }
    }
}
