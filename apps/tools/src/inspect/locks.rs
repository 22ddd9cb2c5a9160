//! What nodes report of the locks of transactions across tags.

use std::fmt::{self, Display};

use countersign_types::{Millis, RangeId};
use serde::Serialize;

use super::Overview;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Locks {
    /// The commands that wait for one now.
    pub waiting: u64,
    /// Nodes look for old ones ten times a second, so they miss most that last less long.
    pub oldest_ms: Millis,
    /// The range that has the oldest, and the one that decides its transaction.
    pub oldest_range: Option<RangeId>,
    pub deciding_range: Option<RangeId>,
}

impl Overview {
    pub fn locks(&self) -> Locks {
        let stats = || self.running().map(|node| &node.stats);
        let oldest = stats().filter(|it| it.oldest_lock_ms > 0).max_by_key(|it| it.oldest_lock_ms);
        let (oldest_range, deciding_range) =
            oldest.and_then(|it| it.oldest_lock_ranges).map(Into::into).unzip();
        Locks {
            waiting: stats().map(|it| u64::from(it.lock_waiters)).sum(),
            oldest_ms: oldest.map_or(0, |it| it.oldest_lock_ms),
            oldest_range,
            deciding_range,
        }
    }
}

impl Display for Locks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands wait; ", self.waiting)?;
        if self.oldest_ms == 0 {
            return write!(f, "no lock is old");
        }
        write!(f, "the oldest lock has lasted {:.1} s", self.oldest_ms as f64 / 1e3)?;
        let Some((range, home)) = self.oldest_range.zip(self.deciding_range) else { return Ok(()) };
        write!(f, " in range {range}, and range {home} decides its transaction")
    }
}
