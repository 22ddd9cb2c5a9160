//! Gives up the copies that a rebuild has replaced without using them.
//!
//! Operators name the best whole copy that they can reach, but another may have been silent, or ahead in an image that
//! it never finished. So each such copy asks the survivor what the new range began with. Unless that matches it,
//! its rows are kept for good and reported.

use countersign_raft::Environment;
use countersign_rules::Map;
use countersign_types::command::Route;
use countersign_types::holding::Holding;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Peer, ProcessId, RangeId};

use super::holdings;
use super::leftovers::{self, Leftovers};
use crate::executor::Executor;
use crate::limits::*;
use crate::range::state::State;

/// Adds the copies that can go to `gone`.
pub fn advance(
    executor: &mut Executor,
    ranges: &[RangeId],
    gone: &mut Vec<RangeId>,
    leftovers: &mut Leftovers,
) {
    let (map, replicas) = (executor.env.chain.map(), &executor.replicas);
    let spans = ranges
        .iter()
        .filter(|&&range| map.rebuilt_from(range).is_some())
        .filter_map(|&range| map.span(range));
    let mut old: Vec<_> = ranges.iter().filter_map(|&range| replicas.state(range)).collect();
    spans.for_each(|span| old.extend(replicas.overlapping(&span)));
    old.retain(|copy| is_superseded(copy, map));
    let mut old: Vec<_> = old.into_iter().map(State::range).collect();
    old.retain(|range| !executor.rebuilding.contains(range) && !gone.contains(range));
    old.sort_unstable();
    old.dedup();

    for range in old {
        let holding = executor.replicas.state(range).and_then(holdings::of);
        let Some(holding) = holding else {
            gone.push(range);
            continue;
        };
        let may_go = match is_matched(executor, &holding) {
            Some(true) => true,
            Some(false) => {
                leftovers::apply_tail(executor, range) && leftovers.keep(executor, range, &holding.span)
            }
            None => false,
        };
        if may_go {
            gone.push(range);
        } else {
            // Its log may have ended in a split.
            executor.rebuilding.extend(executor.replicas.overlapping(&holding.span).map(State::range));
        }
    }
    if executor.rebuilding.is_empty() {
        executor.services.keep.aside.origins.clear();
    }
}

/// A split that had no receipt leaves a copy whose range the map has never known.
fn is_superseded(copy: &State, map: &Map) -> bool {
    let (range, successor) = (copy.range(), map.route(Route::At(&copy.shape().span.start)));
    match map.is_replaced(range) {
        true => !map.is_merged(range),
        false => map.version(range).is_none() && range < successor && map.rebuilt_from(successor).is_some(),
    }
}

/// Whether the new ranges have all that the copy has. `None` until their survivors have answered.
fn is_matched(Executor { env, services, .. }: &mut Executor, holding: &Holding) -> Option<bool> {
    // It could report to no one, and stays as it is for whoever recovers its disk.
    env.role(env.me)?;
    let map = env.chain.map();
    let first = map.route(Route::At(&holding.span.start));
    let next = |range: &RangeId| {
        let end = map.span(*range)?.end.filter(|end| holding.span.contains(end))?;
        Some(map.route(Route::At(&end)))
    };
    // Once a new range has moved or split, the map no longer says who began it.
    let mut is_matched = map.rebuilt_from(first).is_some();
    for range in std::iter::successors(Some(first), next) {
        let Some((_, survivor)) = map.rebuilt_from(range).filter(|_| is_matched) else { continue };
        let (ask_at, origin) = services.keep.aside.origins.entry(range).or_default();
        match origin {
            Some(origin) => is_matched = holding.is_matched_by(origin, &map.span(range)?),
            None if survivor == env.me || env.is_absent(survivor) => is_matched = false,
            None if env.now() >= *ask_at => {
                *ask_at = env.now() + env.peers.patience(ASK_HOLD_MS);
                services.outgoing.out.send(survivor, HealthMessage::AskOrigin(range));
                return None;
            }
            None => return None,
        }
    }
    Some(is_matched)
}

/// An earlier release kept no origin. Then the range matches nothing.
pub fn tell_origin(Executor { replicas, services, fault, .. }: &mut Executor, to: Peer, range: RangeId) {
    match holdings::origin(range, &mut *services.store) {
        Ok(None) if !replicas.state(range).is_some_and(State::owns_keys) => {}
        Ok(origin) => {
            services.outgoing.out.send(to, HealthMessage::Origin(range, origin.unwrap_or_default()))
        }
        Err(error) => _ = fault.get_or_insert(error),
    }
}

pub fn handle_origin(executor: &mut Executor, from: ProcessId, range: RangeId, told: Vec<Holding>) {
    let is_survivor =
        executor.env.chain.map().rebuilt_from(range).is_some_and(|(_, survivor)| survivor == from);
    if let Some((_, origin)) = executor.services.keep.aside.origins.get_mut(&range).filter(|_| is_survivor) {
        origin.get_or_insert(told);
    }
}
