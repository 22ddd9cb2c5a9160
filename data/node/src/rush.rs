//! When the moves of a flood start. In a small cluster they start at once.
//!
//! A move takes dozens of messages, and repeats those that go unanswered. Thousands that start in one instant
//! swamp the network, and their repeats then keep it swamped. So a large cluster spreads them over a few seconds.

use countersign_chain::ChainClient;
use countersign_types::{Millis, RangeId};

/// Fewer open orders are no flood, and may be stuck ones that are left from the last.
const LEAST_ORDERS: usize = 256;
const MOST_MEMBERS_UNPACED: u64 = 64;
/// For each member. Copies of a real size arrive more slowly anyway.
const MOVES_PER_SECOND: u64 = 10;
/// For the whole cluster. Every member replays each move, and in a larger cluster fewer messages share a packet.
const MAX_MOVES_PER_SECOND: u64 = 1_500;
/// A range's turn is one of this many.
const TURNS: u64 = 997;

#[derive(Default)]
pub struct Rush(Option<Flood>);

struct Flood {
    /// The most orders that have been open since it began.
    orders: usize,
    began_at: Millis,
}

fn members(chain: &ChainClient) -> u64 {
    chain.map().charter().members.len() as u64
}

fn is_flooded(chain: &ChainClient) -> bool {
    chain.map().orders().len() >= LEAST_ORDERS && members(chain) > MOST_MEMBERS_UNPACED
}

impl Rush {
    /// Whether moves are being spread out.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn tick(&mut self, now: Millis, chain: &ChainClient) {
        if !is_flooded(chain) {
            self.0 = None;
            return;
        }
        let flood = self.0.get_or_insert(Flood { orders: 0, began_at: now });
        flood.orders = flood.orders.max(chain.map().orders().len());
    }

    pub fn may_start(&self, now: Millis, chain: &ChainClient, range: RangeId) -> bool {
        let Some(flood) = &self.0 else { return !is_flooded(chain) };
        let rate = MAX_MOVES_PER_SECOND.min(members(chain) * MOVES_PER_SECOND);
        now > flood.began_at + 1_000 * flood.orders as u64 / rate * (u64::from(range.0) % TURNS) / TURNS
    }
}
