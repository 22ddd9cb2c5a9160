//! Which node to ask for each range.
//!
//! Every guess is a node that the certified map allows. That is the router's whole defence against being
//! steered elsewhere, and it is checked when a guess is made, not each time that one is used.

use countersign_rules::Map;
use countersign_types::order::Task;
use countersign_types::{ProcessId, RangeId};
use smallvec::SmallVec;

pub type Candidates = SmallVec<[ProcessId; 8]>;

/// The nodes that may lead `range`, likeliest first. The destination of an open move is among them, since
/// it votes before the map says so.
pub fn candidates(map: &Map, range: RangeId) -> Candidates {
    let mut nodes: Candidates =
        map.shape(range).map(|shape| shape.succession().collect()).unwrap_or_default();
    if let Some(Task::Move { add: Some(seat), .. }) = map.order(range).map(|order| &order.task)
        && !nodes.contains(&seat.node)
    {
        nodes.push(seat.node);
    }
    nodes.sort_by_key(|&node| map.is_dead(node));
    nodes
}

/// Guesses, by range.
#[derive(Default)]
pub struct Leaders(Vec<Option<ProcessId>>);

impl Leaders {
    pub fn guess(&self, range: RangeId) -> Option<ProcessId> {
        *self.0.get(range.0 as usize)?
    }

    /// Makes `node` the guess if the map allows it, and returns whether it does.
    pub fn believe(&mut self, map: &Map, range: RangeId, node: ProcessId) -> bool {
        let allowed = self.guess(range) == Some(node) || candidates(map, range).contains(&node);
        if allowed {
            self.set(range, node);
        }
        allowed
    }

    /// Moves the guess to the next candidate that is up, if there is one.
    pub fn rotate(
        &mut self,
        map: &Map,
        range: RangeId,
        is_up: impl Fn(ProcessId) -> bool,
    ) -> Option<ProcessId> {
        let mut nodes = candidates(map, range);
        let passed = nodes.iter().position(|&node| Some(node) == self.guess(range)).map_or(0, |at| at + 1);
        nodes.rotate_left(passed);
        let node = nodes.into_iter().find(|&node| is_up(node))?;
        self.set(range, node);
        Some(node)
    }

    /// Drops the guess for `range` if a changed map no longer allows it.
    pub fn recheck(&mut self, map: &Map, range: RangeId) {
        if self.guess(range).is_some_and(|node| !candidates(map, range).contains(&node)) {
            self.0[range.0 as usize] = None;
        }
    }

    fn set(&mut self, range: RangeId, node: ProcessId) {
        let slot = range.0 as usize;
        self.0.resize(self.0.len().max(slot + 1), None);
        self.0[slot] = Some(node);
    }
}
