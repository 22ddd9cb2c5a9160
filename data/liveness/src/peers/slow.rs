//! Keeps a range serving when one voter is lost, and the network of another is full.
//!
//! The sound voter must wait for the slow one's answers. The slow one must not wait long for the lost one, and should let the
//! sound one lead. `journal/decisions/a-slow-voter-beside-a-lost-one.md` has the figures.

use countersign_types::{Millis, ProcessId};

use super::{Peers, State};
use crate::limits::*;

impl Peers {
    /// The round trip of a node whose answers are slow but still come, or else 0. It may be this node.
    pub fn slowness_ms(&self, node: ProcessId, now: Millis) -> Millis {
        if node == self.me {
            return self.own_slowness_ms();
        }
        let answer = self.get(node).and_then(|state| state.slow_answer);
        answer.filter(|it| !it.has_lapsed(now)).map_or(0, |it| it.took_ms)
    }

    /// How long the node's disk may hold up a record, if it is slow: for the sync that is running, and for the next. A peer
    /// tells only its cost, which is at least half a sync. That of one which sits out has another cause.
    pub fn disk_lag_ms(&self, node: ProcessId) -> Millis {
        let told_ms = self.get(node).map_or(0, |state| state.cost_ms.saturating_mul(2));
        let sync_ms = if node == self.me { self.own_sync_ms } else { told_ms };
        if sync_ms < *SLOW_SYNCS_MS.start() || self.alone.sits_out(node) {
            0
        } else {
            2 * sync_ms.min(*SLOW_SYNCS_MS.end())
        }
    }

    /// Whether the node is out, and has more to read than it can keep up with, or is about to since a partner has failed.
    pub fn is_overrun(&self, node: ProcessId, now: Millis) -> bool {
        let has_queue = |state: &State| {
            let (_, least_ms) = state.least_answer;
            let waiting_ms = state.unanswered_since.map_or(0, |since| now - since);
            self.slowness_ms(node, now).max(waiting_ms) >= least_ms + FULL_NETWORK_MS
        };
        self.alone.is_out(node)
            && (self.failed_at.is_some_and(|at| now - at < FAILOVER_MS)
                || self.get(node).is_some_and(has_queue))
    }

    /// How much to take off a wait for a promise, or for a peer that others miss too. That leaves one of this node's slow
    /// round trips in each. Three such waits come before it goes on without a lost peer.
    #[inline]
    pub fn haste_ms(&self) -> Millis {
        (ROUND_TRIPS_OF_PATIENCE - 1) * self.own_slowness_ms()
    }

    /// It is 0 if peers are about as slow. When all are overloaded, haste would only add to that.
    #[inline]
    fn own_slowness_ms(&self) -> Millis {
        let own_ms = self.network_ms().min(self.round_trip_ms);
        if own_ms >= FULL_NETWORK_MS.max(SLOW_COST_FACTOR * self.usual_cost_ms) { own_ms } else { 0 }
    }
}
