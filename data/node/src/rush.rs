//! When the moves of a flood start. In a small cluster they start at once.
//!
//! A move takes dozens of messages, and repeats those that go unanswered. Thousands that start in one instant
//! swamp the network, and their repeats then keep it swamped. So a large cluster spreads them over a few seconds.
//!
//! A machine that is crowded with nodes needs longer, above all for its one disk. There each move has its
//! destination's turn, so that the copies which one node is to get share the checkpoints that make them durable.
//! The turns come more slowly while neighbours answer slowly, since they have no network to cross.

use countersign_chain::Follower;
use countersign_types::{Millis, ProcessId, RangeId};

/// Fewer open orders are no flood, and may be stuck ones that are left from the last.
const LEAST_ORDERS: usize = 256;
const MOST_MEMBERS_UNPACED: u64 = 64;
/// For each member. Copies of a real size arrive more slowly anyway.
const MOVES_PER_SECOND: u64 = 10;
/// For the whole cluster. Every member replays each move, and in a larger cluster fewer messages share a packet.
const MAX_MOVES_PER_SECOND: u64 = 1_500;
/// Where no crowd has a say, a range's turn is one of this many.
const TURNS: u64 = 997;

/// About what a move costs a crowd, apart from copying: signatures, messages and syncs.
const MOVE_US: u64 = 9_000;
/// A crowd first replays the orders. They have all come once there is a gap this long, or after the longest wait.
const ORDERS_GAP_MS: Millis = 800;
const MAX_ORDERS_WAIT_MS: Millis = 5_000;
/// Round trips up to this long slow nothing. Twice as long, and the turns come half as fast.
const EASY_ROUND_TRIP_MS: Millis = 4;
/// Repair must end however busy the machine is.
const MAX_SLOWDOWN: u64 = 8;

#[derive(Default)]
pub struct Rush(Option<Flood>);

struct Flood {
    /// The most orders that have been open since it began, and when that last grew.
    orders: usize,
    grew_at: Millis,
    began_at: Millis,
    ticked_at: Millis,
    /// How far its stretch of time has run.
    elapsed_us: u64,
}

fn members(chain: &Follower) -> u64 {
    chain.map().charter().members.len() as u64
}

fn is_flooded(chain: &Follower) -> bool {
    chain.map().orders().len() >= LEAST_ORDERS
        && (chain.crowd().is_tight() || members(chain) > MOST_MEMBERS_UNPACED)
}

impl Rush {
    /// Whether moves are being spread out.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn tick(&mut self, now: Millis, chain: &Follower, round_trip_ms: Millis) {
        if !is_flooded(chain) {
            self.0 = None;
            return;
        }
        let flood = self.0.get_or_insert(Flood {
            orders: 0,
            grew_at: now,
            began_at: now,
            ticked_at: now,
            elapsed_us: 0,
        });
        if chain.map().orders().len() > flood.orders {
            (flood.orders, flood.grew_at) = (chain.map().orders().len(), now);
        }
        let gap_us = 1_000 * (now - std::mem::replace(&mut flood.ticked_at, now));
        if !chain.crowd().is_tight() {
            flood.elapsed_us += gap_us;
        } else if now >= (flood.grew_at + ORDERS_GAP_MS).min(flood.began_at + MAX_ORDERS_WAIT_MS) {
            let round_trip_ms = round_trip_ms.clamp(EASY_ROUND_TRIP_MS, MAX_SLOWDOWN * EASY_ROUND_TRIP_MS);
            flood.elapsed_us += gap_us * EASY_ROUND_TRIP_MS / round_trip_ms;
        }
    }

    pub fn may_start(&self, chain: &Follower, range: RangeId, destination: ProcessId) -> bool {
        let Some(flood) = &self.0 else { return !is_flooded(chain) };
        let (orders, members) = (flood.orders as u64, members(chain));
        let turn_ms = if chain.crowd().is_tight() {
            chain.crowd().stretch_ms(orders * MOVE_US / members) * u64::from(destination.0) / members
        } else {
            let rate = MAX_MOVES_PER_SECOND.min(members * MOVES_PER_SECOND);
            1_000 * orders / rate * (u64::from(range.0) % TURNS) / TURNS
        };
        flood.elapsed_us > 1_000 * turn_ms
    }
}
