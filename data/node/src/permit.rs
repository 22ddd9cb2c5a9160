//! Operators' word that this node's waiting copies may take their data from one source.

use countersign_types::starts::StartId;
use countersign_types::{Millis, vouch};

#[derive(Default)]
pub struct Permit {
    /// What the charter names for this node.
    vouched: Option<u64>,
    /// It covers the waits that had begun when the node had been running for this long.
    through_ms: Option<Millis>,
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
}
