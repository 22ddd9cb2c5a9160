//! Tells whether this node keeps requests waiting much longer than its peers do.
//!
//! A request that arrives at a random moment falls into a stall in proportion to its length, and then waits for half
//! of it. So stalls count by their squares: one long pause matters more than many short ones, as it does to clients.

use std::collections::VecDeque;

use countersign_types::Millis;

use crate::limits::*;

struct Pong {
    came_ms: Millis,
    round_trip_ms: Millis,
    peers_lag_ms: Option<Millis>,
}

#[derive(Default)]
pub struct Lag {
    /// The pauses of the event loop and the slow syncs within the window: when each ended, and its length.
    stalls: VecDeque<(Millis, Millis)>,
    /// The latest within the window.
    pongs: VecDeque<Pong>,
    /// The latest syncs, however long ago. An idle node's disk is no faster for having nothing to do.
    syncs: VecDeque<Millis>,
    outlier_since: Option<Millis>,
    /// For peers to compare theirs with. It is unknown while the node hears none of them.
    pub told_ms: Option<Millis>,
    /// The middle one of the peers' lags, when they last told any.
    pub usual_ms: Millis,
}

impl Lag {
    pub fn note_stall(&mut self, now: Millis, length_ms: Millis) {
        if length_ms >= SLOW_LAG_MS {
            self.stalls.push_back((now, length_ms.min(LAG_WINDOW_MS)));
        }
    }

    pub fn note_sync(&mut self, now: Millis, length_ms: Millis) {
        self.syncs.truncate(LAG_SYNCS - 1);
        self.syncs.push_front(length_ms);
        self.note_stall(now, length_ms);
    }

    pub fn note_pong(&mut self, came_ms: Millis, round_trip_ms: Millis, peers_lag_ms: Option<Millis>) {
        self.pongs.truncate(LAG_PEERS - 1);
        self.pongs.push_front(Pong { came_ms, round_trip_ms, peers_lag_ms });
    }

    /// To be called regularly.
    pub fn is_slow(&mut self, now: Millis) -> bool {
        self.stalls.retain(|(ended, _)| now - ended < LAG_WINDOW_MS);
        self.pongs.retain(|pong| now - pong.came_ms < LAG_WINDOW_MS);
        let squares: Millis = self.stalls.iter().map(|(_, length)| length * length).sum();
        // If the node's own network is slow, so is every round trip.
        let network_ms = self.pongs.iter().map(|pong| pong.round_trip_ms).min();
        let own_ms = network_ms.unwrap_or(0).max(squares / (2 * LAG_WINDOW_MS));
        // Where all disks are slow, a busy node must not stand out from the idle ones.
        let sync_ms = self.syncs.iter().sum::<Millis>() / self.syncs.len().max(1) as Millis;
        self.told_ms = network_ms.map(|_| own_ms.max(sync_ms / 2));

        let mut of_peers: Vec<_> = self.pongs.iter().filter_map(|pong| pong.peers_lag_ms).collect();
        of_peers.sort_unstable();
        let usual_ms = of_peers.get(of_peers.len() / 2).copied().unwrap_or(Millis::MAX);
        self.usual_ms = if usual_ms == Millis::MAX { self.usual_ms } else { usual_ms };
        let is_outlier = own_ms >= SLOW_LAG_MS.max(usual_ms.saturating_mul(SLOW_LAG_FACTOR));
        self.outlier_since = is_outlier.then(|| self.outlier_since.unwrap_or(now));
        self.outlier_since.is_some_and(|since| now - since >= SLOW_AFTER_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a node that stalls this long in each period is first found slow.
    fn found_slow(stall_ms: Millis, period_ms: Millis, peers_lag_ms: Millis) -> Option<Millis> {
        let mut lag = Lag::default();
        (0..20_000).step_by(20).find(|&now| {
            lag.note_pong(now, 0, Some(peers_lag_ms));
            if now % period_ms == stall_ms {
                lag.note_stall(now, stall_ms);
            }
            now % period_ms >= stall_ms && lag.is_slow(now)
        })
    }

    #[test]
    fn a_node_that_stutters_or_pauses_is_slow_within_three_seconds() {
        assert!(found_slow(200, 220, 1).is_some_and(|at| at <= 3_000));
        assert!(found_slow(1_000, 3_000, 1).is_some_and(|at| at <= 3_000));
    }

    #[test]
    fn an_idle_node_still_tells_how_slow_its_disk_is() {
        let mut lag = Lag::default();
        lag.note_sync(0, 30);
        lag.note_pong(60_000, 0, None);
        assert!(!lag.is_slow(60_000));
        assert_eq!(lag.told_ms, Some(15));
    }

    #[test]
    fn a_rare_hitch_is_not_slow_and_nor_is_a_node_whose_peers_lag_too() {
        assert_eq!(found_slow(100, 2_000, 0), None);
        assert_eq!(found_slow(200, 220, 40), None);
    }
}
