//! Operators' word that this node's waiting copies may take their data from one source.

use std::collections::BTreeMap;

use countersign_types::order::Seat;
use countersign_types::starts::StartId;
use countersign_types::{Millis, RangeId, vouch};

/// A range has lost a quorum of its disks, of which this node's is one.
#[derive(Clone, Copy)]
pub struct Loss {
    /// The best copy that is left.
    pub source: Seat,
    /// How long the node had been running when its copy began to wait.
    pub since_ms: Millis,
}

#[derive(Default)]
pub struct Permit {
    /// What the charter names for this node.
    vouched: Option<u64>,
    /// It covers the waits that had begun when the node had been running for this long.
    through_ms: Option<Millis>,
    /// As of the last heartbeat.
    pub losses: BTreeMap<RangeId, Loss>,
}

impl Permit {
    /// A ticket is judged once, as it arrives. So one that names a later moment never comes into force.
    pub fn follow(&mut self, vouched: Option<u64>, start: StartId, running_ms: Millis) {
        if std::mem::replace(&mut self.vouched, vouched) != vouched {
            let named_ms = vouched.and_then(|it| vouch::running_ms(it, start));
            self.through_ms = self.through_ms.max(named_ms.filter(|&ms| ms <= running_ms));
        }
    }

    pub fn covers(&self, running_ms: Millis) -> bool {
        Some(running_ms) <= self.through_ms
    }

    /// The copy from which operators have let such a range go on.
    pub fn last_source(&self, range: RangeId) -> Option<Seat> {
        self.losses.get(&range).filter(|it| self.covers(it.since_ms)).map(|it| it.source)
    }

    pub fn unsigned_losses(&self) -> impl Iterator<Item = (RangeId, Loss)> {
        self.losses.iter().map(|(&range, &loss)| (range, loss)).filter(|(_, it)| !self.covers(it.since_ms))
    }
}
