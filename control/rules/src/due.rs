//! The move that a range is owed. The planner proposes it, and approvers notice when it does not.

use countersign_types::order::Cause;
use countersign_types::{ProcessId, RangeId};

use crate::layout::{Condition, Nodes};
use crate::map::range::Range;
use crate::moves::spread_over_racks;
use crate::{Map, Move};

/// A move that the rules call for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Due {
    pub cause: Cause,
    /// `None` when the range is to gain a copy.
    pub remove: Option<ProcessId>,
    /// The legal destinations that do not lean. Empty when the range is to lose a copy.
    pub destinations: Nodes,
}

/// Why a move that is needed cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    NoMajority,
    NoDestination(Cause),
}

impl Due {
    /// The command, given one of the destinations if there are any.
    pub fn command(&self, map: &Map, range: RangeId, to: Option<ProcessId>) -> Move {
        let version = map.version(range).unwrap_or_default();
        let (add, remove) = (to.into_iter().collect(), self.remove.into_iter().collect());
        Move { range, version, add, remove, cause: self.cause }
    }
}

impl Map {
    /// The range's most urgent move. `None` if it needs none, or has an open order.
    pub fn due(&self, id: RangeId) -> Option<Result<Due, Obstacle>> {
        let range = self.range(id)?;
        let healthy = self.healthy_voters(range);
        if healthy.len() < range.majority() {
            return Some(Err(Obstacle::NoMajority));
        }
        if range.order().is_some() {
            return None;
        }
        let window = self.window_of(range);
        let mut first_obstacle = None;
        for (cause, remove) in self.needs(range, &window, &healthy) {
            if cause == Cause::Resize && remove.is_some() {
                return Some(Ok(Due { cause, remove, destinations: Nodes::new() }));
            }
            let spread = spread_over_racks(&self.layout, &window, &healthy, remove);
            let choices = self.within_caps(range, spread, &healthy, remove, cause);
            if choices.is_empty() {
                first_obstacle.get_or_insert(Obstacle::NoDestination(cause));
                continue;
            }
            let destinations =
                choices.iter().copied().filter(|&to| !self.leans(remove, to, cause, &choices)).collect();
            return Some(Ok(Due { cause, remove, destinations }));
        }
        first_obstacle.map(Err)
    }

    pub(crate) fn is_repair_due(&self) -> bool {
        self.index.untended.iter().any(|&id| matches!(self.due(id), Some(Ok(_))))
    }

    pub(crate) fn need_of(
        &self,
        range: &Range,
        window: &[ProcessId],
        healthy: &[ProcessId],
    ) -> Option<Cause> {
        self.needs(range, window, healthy).first().map(|&(cause, _)| cause)
    }

    /// Each move of the most urgent kind that the range needs, as its cause and the copy to remove.
    fn needs(
        &self,
        range: &Range,
        window: &[ProcessId],
        healthy: &[ProcessId],
    ) -> Vec<(Cause, Option<ProcessId>)> {
        let mut misplaced = Vec::new();
        for node in range.nodes() {
            if !healthy.contains(&node) {
                misplaced.push((Cause::Repair, Some(node)));
            } else if self.layout.condition(node) == Condition::Draining {
                misplaced.push((Cause::Drain, Some(node)));
            } else if self.is_stray(window, healthy, node) {
                misplaced.push((Cause::Stray, Some(node)));
            }
        }
        misplaced.sort_unstable();

        if range.voters.len() > self.layout.copies {
            let fullness = |&node: &ProcessId| {
                (u64::from(self.load(node).planned) << 20) / self.layout.weight(node).max(1)
            };
            let worst = misplaced.first().map_or_else(|| range.nodes().max_by_key(fullness), |need| need.1);
            return vec![(Cause::Resize, worst)];
        }
        if healthy.len() < range.voters.len() {
            misplaced.retain(|&(cause, _)| cause == Cause::Repair);
        } else if range.voters.len() < self.layout.copies {
            misplaced.insert(0, (Cause::Resize, None));
        }
        misplaced
    }
}
