//! Which node to ask for each range.
//!
//! Every guess is a node that the certified map allows. That is the router's whole defence against being
//! steered elsewhere, and it is checked when a guess is made, not each time that one is used.

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use countersign_rules::Map;
use countersign_types::order::{Order, Shape, Task};
use countersign_types::{ProcessId, RangeId};
use smallvec::SmallVec;

use crate::limits::SHARED_LEADERS;
use crate::paths::link::Links;
use crate::writes::offers::Welcome;

pub type Candidates = SmallVec<[ProcessId; 8]>;

/// The nodes that may lead `range`, likeliest first. The destination of an open move is among them, since
/// it votes before the map says so.
pub fn candidates(map: &Map, range: RangeId) -> Candidates {
    // The map would have to search for the rest of its shape.
    let mut nodes: Candidates =
        Shape { range, voters: map.voters(range), ..Shape::default() }.succession().collect();
    nodes.extend(map.arriving(range).iter().map(|seat| seat.node));
    nodes.sort_by_key(|&node| map.is_dead(node));
    nodes
}

#[derive(Clone, Default)]
struct Known {
    leader: Option<ProcessId>,
    /// The range's candidates, once a request has needed them, and how many besides the leader a read must ask.
    candidates: Candidates,
    voters: u8,
    needed: u8,
    /// A follower that is not to be asked before this tick.
    passed_over: Option<(ProcessId, u32)>,
    welcome: Welcome,
}

impl Known {
    #[cold]
    fn fill(&mut self, map: &Map, range: RangeId) {
        (self.candidates, self.voters) = (candidates(map, range), map.lasting_voters(range).len() as u8);
        // While a copy moves, the map cannot say who makes a quorum.
        let in_doubt = |order: &Order| if matches!(order.task, Task::Resize { .. }) { 2 } else { 1 };
        self.needed = map.voters(range).len() as u8 / 2 + map.order(range).map_or(0, in_doubt);
    }
}

/// Guesses, by range.
#[derive(Default)]
pub struct Leaders {
    known: Vec<Known>,
    /// Where the process's threads were last redirected, as a node's id plus one. Ranges may share a place.
    shared: Option<Arc<[AtomicU16]>>,
}

impl Leaders {
    /// Those of another thread. Neither is then redirected for a range that it first uses after the other was.
    pub fn sibling(&mut self) -> Self {
        let new = || (0..SHARED_LEADERS).map(|_| AtomicU16::new(0)).collect();
        Self { known: Vec::new(), shared: Some(self.shared.get_or_insert_with(new).clone()) }
    }

    fn shared(&self, range: RangeId) -> Option<&AtomicU16> {
        Some(&self.shared.as_ref()?[range.0 as usize % SHARED_LEADERS])
    }

    pub fn share(&self, range: RangeId, node: ProcessId) {
        self.shared(range).inspect(|place| place.store(node.0.wrapping_add(1), Relaxed));
    }

    /// Takes another thread's guess, if it has none of its own.
    pub fn adopt(&mut self, map: &Map, range: RangeId) -> Option<ProcessId> {
        let place = self.shared(range).filter(|_| self.guess(range).is_none())?;
        Some(ProcessId(place.load(Relaxed).checked_sub(1)?)).filter(|&node| self.believe(map, range, node))
    }

    pub fn guess(&self, range: RangeId) -> Option<ProcessId> {
        self.known.get(range.0 as usize)?.leader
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
        let at = nodes.iter().position(|&node| is_up(node));
        if passed > 0 || at != Some(0) {
            self.set_welcome(range, Welcome::Refused);
        }
        let node = nodes[at?];
        self.set(range, node);
        Some(node)
    }

    /// Drops the guess for `range` if a changed map no longer allows it.
    pub fn recheck(&mut self, map: &Map, range: RangeId) {
        if self.guess(range).is_some_and(|node| !candidates(map, range).contains(&node)) {
            self.known[range.0 as usize].leader = None;
        }
        self.known.get_mut(range.0 as usize).into_iter().for_each(|known| known.candidates.clear());
    }

    /// Lists the followers to ask for their opinions, as far as they are up. They are the next in line to lead, so
    /// the caches that reads keep warm are those that a failover needs.
    #[inline]
    pub fn seconds(
        &mut self,
        map: &Map,
        (range, leader): (RangeId, ProcessId),
        tick: u32,
        links: &Links,
        seconds: &mut Candidates,
    ) {
        let known = self.filled(map, range);
        known.passed_over.take_if(|(_, until)| tick.wrapping_sub(*until) < u32::MAX / 2);
        let is_last_resort = |node| {
            links[node].is_doubted
                || links[node].on_probation
                || known.passed_over.is_some_and(|(it, _)| it == node)
        };
        let after = known.candidates.iter().position(|&node| node == leader).unwrap_or(0);
        let (earlier, later) = known.candidates.split_at(after);
        for (nodes, are_last) in [(later, false), (earlier, false), (later, true), (earlier, true)] {
            for &node in nodes.iter().filter(|&&node| node != leader && !links[node].down) {
                if seconds.len() == known.needed.into() {
                    return;
                } else if is_last_resort(node) == are_last {
                    seconds.push(node);
                }
            }
        }
    }

    /// The range's candidates, and the number of its voters.
    #[inline]
    pub fn members(&mut self, map: &Map, range: RangeId) -> (&[ProcessId], usize) {
        let known = self.filled(map, range);
        (&known.candidates, known.voters.into())
    }

    #[inline]
    fn filled(&mut self, map: &Map, range: RangeId) -> &mut Known {
        let known = self.known(range);
        if known.candidates.is_empty() {
            known.fill(map, range);
        }
        known
    }

    pub fn pass_over_second(&mut self, range: RangeId, node: ProcessId, until_tick: u32) {
        self.known(range).passed_over = Some((node, until_tick));
    }

    #[inline]
    pub fn welcome(&mut self, range: RangeId) -> Welcome {
        self.known(range).welcome
    }

    pub fn set_welcome(&mut self, range: RangeId, welcome: Welcome) {
        self.known(range).welcome = welcome;
    }

    fn set(&mut self, range: RangeId, node: ProcessId) {
        self.known(range).leader = Some(node);
    }

    #[inline]
    fn known(&mut self, range: RangeId) -> &mut Known {
        let slot = range.0 as usize;
        if slot >= self.known.len() {
            self.known.resize(slot + 1, Known::default());
        }
        &mut self.known[slot]
    }
}
