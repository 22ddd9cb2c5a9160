//! Gives up the copies that a rebuild has replaced without using them.
//!
//! Operators name the best whole copy that they can reach, but another may have been silent, or ahead in an image that
//! it never finished. So each such copy asks the survivor what the new range began with. Unless that matches it,
//! its rows are kept for good and reported.

use countersign_rules::Map;
use countersign_types::RangeId;
use countersign_types::command::Route;
use countersign_types::holding::Holding;

use super::leftovers::{self, Leftovers};
use super::{holdings, origins};
use crate::executor::Executor;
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
    // Once a new range has moved or split, the map no longer says who began it.
    let mut is_matched = map.rebuilt_from(first).is_some();
    for range in map.overlapping(&holding.span) {
        let Some((_, survivor)) = map.rebuilt_from(range).filter(|_| is_matched) else { continue };
        is_matched = survivor != env.me
            && !env.is_absent(survivor)
            && holding.is_matched_by(&origins::ask(range, survivor, env, services)?, &map.span(range)?);
    }
    Some(is_matched)
}
