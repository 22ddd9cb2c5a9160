//! Drops the copies of ranges that have been merged into others.
//!
//! One goes when its partner absorbs it, or when the log has the receipt, which its own range's voters have signed.
//! But a copy that never saw the freeze may hold writes that its range went on without. It first asks the range that
//! has its keys now.

use countersign_raft::Environment;
use countersign_types::command::Route;
use countersign_types::dispute::History;
use countersign_types::order::{Seat, Step};
use countersign_types::wire::replica::{Body, Note, Summary};
use countersign_types::{RangeId, Version};

use crate::executor::Executor;
use crate::limits::*;
use crate::membership::verify;
use crate::range::absorbed::history_of;
use crate::range::state::State;

/// Whether the lower range's copy here could still absorb this one, which would spare it an image.
pub fn is_awaited(executor: &Executor, range: RangeId) -> bool {
    let lower = executor.env.local.partners.freeze_of(range).and_then(|order| order.partner());
    let is_behind = |copy: &State, version| copy.is_whole() && copy.shape().version <= version;
    lower.is_some_and(|lower| {
        executor.replicas.state(lower.range).is_some_and(|copy| is_behind(copy, lower.version))
    })
}

/// The range that has this copy's first key now, if the copy has yet to learn what became of its entries.
fn heir(Executor { env, replicas, .. }: &Executor, range: RangeId) -> Option<RangeId> {
    let (copy, map) = (replicas.state(range)?, env.map_for(range)?);
    // A retired node could ask no one.
    (map.is_merged(range) && copy.owns_keys() && !copy.shape().is_frozen && env.role(env.me).is_some())
        .then(|| map.route(Route::At(&copy.shape().span.start)))
}

/// Returns false if there is nothing to ask.
pub fn ask_heir(executor: &mut Executor, range: RangeId) -> bool {
    let heir = heir(executor, range).and_then(|heir| Some((heir, executor.env.recorded_voters(heir)?)));
    let Executor { env, replicas, services, .. } = executor;
    let Some(((heir, (version, voters)), copy)) = heir.zip(replicas.state(range)) else {
        env.local.partners.ask_at.remove(&range);
        return false;
    };
    let (now, from) = (env.now(), copy.raft.me().copy);
    if env.local.partners.ask_at.get(&range).is_none_or(|&at| now >= at) {
        env.local.partners.ask_at.insert(range, now + ASK_REMOVAL_MS);
        for seat in voters.iter().filter(|seat| seat.node != env.me) {
            let body = Body::AskAbsorbed(range, version);
            services.outgoing.note(seat.node, &Note { range: heir, from, to: seat.copy, term: 0, body });
        }
    }
    env.local.partners.replaced.borrow_mut().insert(range);
    true
}

pub fn tell(executor: &mut Executor, heir: RangeId, asker: Seat, range: RangeId, version: Version) {
    let Some(copy) = executor.replicas.state(heir) else { return };
    if copy.owns_keys() && copy.shape().version >= version {
        let body = Body::Absorbed(history_of(range, &copy.summary.absorbed).into());
        let note = Note { range, from: copy.raft.me().copy, to: asker.copy, term: 0, body };
        executor.services.outgoing.note(asker.node, &note);
    }
}

pub fn handle_answer(executor: &mut Executor, range: RangeId, from: Seat, history: &History) {
    if heir(executor, range).is_some_and(|heir| executor.env.map_seats(heir, from)) {
        bury(executor, range, history);
    }
}

/// A long tail takes several calls.
fn bury(executor: &mut Executor, range: RangeId, history: &History) {
    if executor.call(range, |replica, turn| replica.handle_history(history, turn)) == Some(true) {
        executor.bury(range);
        executor.services.checkpoints.request();
    }
}

/// Clears the way for an image that holds the keys of such copies.
pub fn make_way(executor: &mut Executor, source: countersign_types::ProcessId, summary: &Summary) {
    let (env, range) = (&executor.env, summary.shape.range);
    // Without this copy's signature there may be no receipt, so a step that it can verify must do.
    let unrecorded = summary.steps.last().filter(|change| {
        change.step == Step::Absorb
            && env.chain.map().version(range) == Some(change.version)
            && verify::is_genuine_image(source, summary, env, &mut Vec::new())
    });
    let absorbed = unrecorded.and_then(|change| change.warrant.order.partner()).map(|upper| upper.range);
    let overlapping = executor.replicas.overlapping(&summary.shape.span).map(State::range);
    let merged = overlapping.filter(|&other| {
        env.map_for(other).is_some_and(|map| map.is_merged(other) || Some(other) == absorbed)
    });
    merged
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|other| bury(executor, other, &history_of(other, &summary.absorbed)));
}
