//! Whether clients ask for keys that no run has. Unless they do, the oldest run has no use for its filters.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Threads may lose each other's updates.
#[derive(Default)]
pub struct Absences(AtomicU32);

impl Absences {
    /// An absent key counts for this many that were found.
    const WEIGHT: u32 = 16;
    const COMMON_FROM: u32 = 1 << 14;

    pub fn are_common(&self) -> bool {
        self.0.load(Relaxed) >= Self::COMMON_FROM
    }

    pub fn note(&self, is_absent: bool) {
        let count = self.0.load(Relaxed);
        let next = if is_absent {
            (count + Self::WEIGHT).min(2 * Self::COMMON_FROM)
        } else {
            count.saturating_sub(1)
        };
        if next != count {
            self.0.store(next, Relaxed);
        }
    }
}
