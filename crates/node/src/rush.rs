//! When the moves of a flood start, on a machine that is crowded with nodes. Elsewhere they start at once.
//!
//! Each move has its destination's turn. So the copies that one node is to get arrive together, and share the
//! checkpoints that make them durable.

use countersign_chain::Follower;
use countersign_types::{Millis, ProcessId};

/// About what a move costs its nodes together, apart from copying: signatures, messages and syncs.
const MOVE_US: u64 = 7_000;
/// Fewer open orders are no flood, and may be stuck ones that are left from the last.
const LEAST_ORDERS: usize = 256;

#[derive(Default)]
pub struct Rush {
    /// When this node saw the flood begin, and the most orders that have been open since.
    flood: Option<(Millis, usize)>,
}

impl Rush {
    pub fn note_orders(&mut self, now: Millis, open: usize) {
        let (began, most) = self.flood.unwrap_or((now, 0));
        self.flood = (open >= LEAST_ORDERS).then_some((began, most.max(open)));
    }

    pub fn may_start(&self, now: Millis, chain: &Follower, destination: ProcessId) -> bool {
        let Some((began, orders)) = self.flood else { return true };
        let members = chain.map().charter().members.len() as u64;
        let stretch_ms = chain.crowd().stretch_ms(orders as u64 * MOVE_US / members);
        now >= began + stretch_ms * u64::from(destination.0) / members
    }
}
