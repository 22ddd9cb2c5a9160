//! Drops the copies of ranges that have been merged into others.
//!
//! One goes when its partner absorbs it, or when the log has the receipt, which its own range's voters have signed.

use countersign_types::RangeId;
use countersign_types::order::Step;
use countersign_types::wire::replica::Summary;

use crate::executor::Executor;
use crate::membership::verify;
use crate::range::state::State;

/// Whether the lower range's copy here could still absorb this one, which would spare it an image.
pub fn is_awaited(executor: &Executor, range: RangeId) -> bool {
    let lower = executor.env.local.partners.freeze_of(range).and_then(|order| order.partner());
    let is_behind = |copy: &State, version| copy.is_whole() && copy.shape().version <= version;
    lower.is_some_and(|lower| {
        executor.replicas.state(lower.range).is_some_and(|copy| is_behind(copy, lower.version))
    })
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
    let overlapping = overlapping.filter(|&other| !env.local.partners.is_namesake(other, env.chain.map()));
    let merged = overlapping.filter(|&other| env.chain.map().is_merged(other) || Some(other) == absorbed);
    merged.collect::<Vec<_>>().into_iter().for_each(|other| executor.bury(other));
}
