//! Noticing an attacker that pairs its nodes up within the caps.
//!
//! The counts prove nothing, since half of all honest pairs are at their cap too. The moves do. An honest planner
//! fills an empty node with whichever ranges come next, so it seldom picks one that lies on another node that it
//! is filling. An attacker picks those above all.
//!
//! This is a cumulative-sum test. Like [`Overfill`](crate::Overfill), it is an approver's own view.

use std::collections::BTreeMap;

use countersign_types::order::{Cause, Order, Task};
use countersign_types::{Millis, ProcessId};

use crate::{Map, Nodes};

/// A node counts as being filled for this long after a balance move to it.
const FILLING_MS: Millis = 3_600_000;
/// Only what exceeds this multiple of chance counts, so that a long run of honest moves adds up to nothing.
const TOLERANCE: u64 = 3;
/// This many moves beyond that are reported. Nine nodes of 450 can pair up with hardly more.
const EXCESS_MOVES: u64 = 8;
/// The score of one move.
const WHOLE: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Pairing {
    /// Each node that is being filled, and until when.
    filling: BTreeMap<ProcessId, Millis>,
    score: u64,
}

impl Pairing {
    /// Takes note of a block's orders. Names the nodes that are being filled, if they are being paired up.
    pub fn note(&mut self, map: &Map, orders: &[Order]) -> Option<Nodes> {
        self.filling.retain(|_, until_ms| *until_ms > map.time_ms());
        for order in orders {
            let Task::Move { add: Some(to), remove, cause: Cause::Balance, .. } = order.task else {
                continue;
            };
            let others = self.filling.keys().filter(|&&node| node != to.node);
            let their_copies: u64 = others.map(|&node| u64::from(map.load(node).held)).sum();
            let by_chance = WHOLE * their_copies / map.range_count() as u64;
            let mut staying = map.voters(order.range).into_iter().filter(|&seat| Some(seat) != remove);
            let pairs = staying.any(|seat| self.filling.contains_key(&seat.node));
            self.score = (self.score + WHOLE * u64::from(pairs)).saturating_sub(TOLERANCE * by_chance);
            self.filling.insert(to.node, map.time_ms().saturating_add(FILLING_MS));
        }
        (self.score >= WHOLE * EXCESS_MOVES).then(|| std::mem::take(self).filling.into_keys().collect())
    }
}
