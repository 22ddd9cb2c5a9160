//! Noticing an attacker that pairs its nodes up within the caps.
//!
//! The counts prove nothing, since half of all honest pairs are at their cap too. The moves do. An honest planner
//! fills an empty node with whichever ranges come next, so it seldom picks one that lies on another node that it
//! is filling. An attacker picks those above all.
//!
//! These are cumulative-sum tests. Like [`Overfill`](crate::Overfill), they are an approver's own view.

use std::collections::BTreeMap;

use countersign_types::order::{Cause, Order, Task};
use countersign_types::{Millis, ProcessId};

use crate::{Map, Nodes};

/// A node counts as being filled for this long after a balance move to it.
const FILLING_MS: Millis = 3_600_000;
/// A multiple of chance, and the moves beyond it that are reported. Only the excess counts, so that a long run of
/// honest moves adds up to nothing. Luck passes each line about as seldom: the first catches a mild habit, and the
/// last a handful of moves that chance would hardly ever give.
const LINES: [(u64, u64); 3] = [(3, 8), (8, 5), (24, 3)];
/// The score of one move.
const WHOLE: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Pairing {
    /// Each node that is being filled, and until when.
    filling: BTreeMap<ProcessId, Millis>,
    scores: [u64; LINES.len()],
}

impl Pairing {
    /// Takes note of a block's orders. Names the nodes that are being filled, if they are being paired up.
    pub fn note(&mut self, map: &Map, orders: &[Order]) -> Option<Nodes> {
        self.filling.retain(|_, until_ms| *until_ms > map.time_ms());
        let mut is_over = false;
        // Once an order has ended, the map no longer shows which voters its planner saw.
        for order in orders.iter().filter(|order| map.order(order.range) == Some(order)) {
            let Task::Move { add: Some(to), remove, cause: Cause::Balance, .. } = order.task else {
                continue;
            };
            let is_fellow = |node| node != to.node && map.layout.cell_of(node) == map.layout.cell_of(to.node);
            let others = self.filling.keys().filter(|&&node| is_fellow(node));
            let their_copies: u64 = others.map(|&node| u64::from(map.load(node).held)).sum();
            let by_chance = WHOLE * their_copies / map.shares().ranges_in_cell_of(to.node).max(1) as u64;
            let mut staying = map.voters(order.range).into_iter().filter(|&seat| Some(seat) != remove);
            let pairs = staying.any(|seat| self.filling.contains_key(&seat.node));
            for (score, (tolerance, excess)) in self.scores.iter_mut().zip(LINES) {
                *score = (*score + WHOLE * u64::from(pairs)).saturating_sub(tolerance * by_chance);
                is_over |= *score > WHOLE * excess;
            }
            self.filling.insert(to.node, map.time_ms().saturating_add(FILLING_MS));
        }
        is_over.then(|| std::mem::take(self).filling.into_keys().collect())
    }
}
