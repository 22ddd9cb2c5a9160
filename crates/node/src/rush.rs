//! When the moves of a flood start, on a machine that is crowded with nodes. Elsewhere they start at once.
//!
//! Each move has its destination's turn. So the copies that one node is to get arrive together, and share the
//! checkpoints that make them durable. The turns come more slowly while the machine is short of cores, which a
//! node sees from its neighbours' answers: they have no network to cross.

use countersign_chain::Follower;
use countersign_types::{Millis, ProcessId};

/// About what a move costs its nodes together, apart from copying: signatures, messages and syncs.
const MOVE_US: u64 = 5_000;
/// Fewer open orders are no flood, and may be stuck ones that are left from the last.
const LEAST_ORDERS: usize = 256;
/// Round trips up to this long slow nothing. Twice as long, and the turns come half as fast.
const EASY_ROUND_TRIP_MS: Millis = 20;
/// Repair must end however busy the machine is.
const MAX_SLOWDOWN: u64 = 8;

#[derive(Default)]
pub struct Rush {
    /// The most orders that have been open since the flood began, or zero.
    orders: usize,
    /// How far the flood's stretch of time has run.
    elapsed_us: u64,
    ticked_at: Millis,
}

impl Rush {
    pub fn tick(&mut self, now: Millis, chain: &Follower, round_trip_ms: Millis) {
        let (open, gap_ms) = (chain.map().orders().len(), now - std::mem::replace(&mut self.ticked_at, now));
        let round_trip_ms = round_trip_ms.clamp(EASY_ROUND_TRIP_MS, MAX_SLOWDOWN * EASY_ROUND_TRIP_MS);
        (self.orders, self.elapsed_us) = if open < LEAST_ORDERS {
            (0, 0)
        } else {
            (self.orders.max(open), self.elapsed_us + 1_000 * gap_ms * EASY_ROUND_TRIP_MS / round_trip_ms)
        };
    }

    pub fn may_start(&self, chain: &Follower, destination: ProcessId) -> bool {
        let members = chain.map().charter().members.len() as u64;
        let orders = self.orders.max(chain.map().orders().len());
        let stretch_ms = chain.crowd().stretch_ms(orders as u64 * MOVE_US / members);
        orders < LEAST_ORDERS || self.elapsed_us / 1_000 >= stretch_ms * u64::from(destination.0) / members
    }
}
