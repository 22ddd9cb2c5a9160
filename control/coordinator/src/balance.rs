//! Evens out the nodes' shares of copies.
//!
//! Every move leaves its destination no fuller than its source, so each one brings the cluster strictly
//! nearer to even, and balancing always comes to an end.

use std::cmp::Reverse;

use countersign_rules::{DryRun, Map, Move};
use countersign_types::order::Cause;
use countersign_types::{ProcessId, RangeId, Role};

use crate::limits::*;

/// Walks round the ranges, going on from where it last stopped.
#[derive(Clone, Debug, Default)]
pub(crate) struct Balancer {
    next: u32,
}

/// The copies that a node will hold for each unit of its weight, scaled up to keep the fraction.
pub(crate) fn fullness(map: &Map, node: ProcessId) -> u64 {
    let weight = map.charter().member(node).map_or(1, |member| member.weight.max(1));
    (u64::from(map.load(node).planned) << 24) / u64::from(weight)
}

/// With a small share, rounding can make a node full within the tolerance. Approvers would report one that is left so.
fn has_too_many(map: &Map, node: ProcessId) -> bool {
    let shares = map.shares();
    map.load(node).planned >= shares.full_at(node).min(shares.share(node, 100 + TOLERANCE_PERCENT) + 2)
}

fn has_too_few(map: &Map, node: ProcessId) -> bool {
    map.load(node).planned < map.shares().share(node, 100 - TOLERANCE_PERCENT)
}

fn is_uneven(map: &Map) -> bool {
    let mut nodes = map.charter().with_role(Role::Node).filter(|&node| !map.is_dead(node));
    nodes.any(|node| has_too_many(map, node) || has_too_few(map, node))
}

impl Balancer {
    pub fn plan(&mut self, dry_run: &mut DryRun<'_>, most: usize) -> Vec<Move> {
        let mut moves = Vec::new();
        let Ok(allowed) = dry_run.balance_moves_left() else { return moves };
        if !is_uneven(dry_run) {
            return moves;
        }
        let ids = dry_run.next_range_id().0;
        for _ in 0..ids.min(RANGES_PER_PLAN) {
            self.next = (self.next + 1) % ids;
            let request = best_move(dry_run, RangeId(self.next));
            moves.extend(request.filter(|request| dry_run.try_move(request).is_ok()));
            if moves.len() as u64 >= allowed.min(most as u64) {
                break;
            }
        }
        moves
    }
}

/// The legal move of this range that helps most, if any is needed.
fn best_move(map: &Map, range: RangeId) -> Option<Move> {
    let (version, window) = (map.version(range)?, map.window(range));
    let mut voters = map.voters(range);
    voters.sort_unstable_by_key(|seat| Reverse(fullness(map, seat.node)));
    let pairs = voters.iter().flat_map(|seat| window.iter().map(|&to| (seat.node, to)));
    pairs
        .filter(|&(_, to)| voters.iter().all(|seat| seat.node != to))
        .filter(|&(from, to)| {
            map.shares().is_downhill(from, to) && (has_too_many(map, from) || has_too_few(map, to))
        })
        .map(|(from, to)| Move::new(range, version, from, to, Cause::Balance))
        .find(|request| map.check_move(request).is_ok_and(|approval| !approval.leans))
}
