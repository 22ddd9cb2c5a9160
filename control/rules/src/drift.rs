//! Noticing a patient attacker.
//!
//! The window and the caps leave a coordinator little choice, but it can spend that on filling its own nodes.
//! A full node proves nothing, since failures and growth make those too. The choice that filled it does. A
//! move *leans* when it favours a fuller node although it did not have to, and an honest planner never makes
//! one. So a few of them are enough for a warning, and no amount of bad luck raises it.

use countersign_types::{Millis, ProcessId};
use serde::{Deserialize, Serialize};

use crate::bounds::{DRIFT_MOVES, DRIFT_PAUSE_MS};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Drift {
    /// The destination of each leaning move since the last warning or amendment.
    leaning: Vec<ProcessId>,
    /// The nodes that the warning names, and when it lapses.
    named: Vec<ProcessId>,
    until_ms: Millis,
}

impl Drift {
    /// Empty unless the warning stands.
    pub fn named(&self) -> &[ProcessId] {
        &self.named
    }

    /// Counts a leaning move. Returns whether that raises the warning.
    pub fn note_leaning(&mut self, destination: &[ProcessId], time_ms: Millis) -> bool {
        self.leaning.extend(destination);
        let warns = self.leaning.len() >= DRIFT_MOVES;
        if warns {
            self.named = std::mem::take(&mut self.leaning);
            self.named.sort_unstable();
            self.named.dedup();
            self.until_ms = time_ms.saturating_add(DRIFT_PAUSE_MS);
        }
        warns
    }

    pub fn expire(&mut self, time_ms: Millis) {
        self.named.retain(|_| time_ms < self.until_ms);
    }

    /// Operators have looked at the cluster, so the warning has done its work.
    pub fn acknowledge(&mut self) {
        *self = Self { until_ms: self.until_ms, ..Self::default() };
    }
}
