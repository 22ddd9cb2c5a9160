//! How often clients ask for keys that no run has. Only those lookups have a use for the oldest run's filters.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The mean is over about this many lookups, and is kept in parts of its square.
const LOOKUPS: u32 = 1 << 14;
/// It is told in these steps, so that the plan for filters does not waver with it.
const STEPS: u32 = 16;

/// Threads may lose each other's updates.
#[derive(Default)]
pub struct Absences(AtomicU32);

impl Absences {
    /// Of recent lookups, rounded down.
    pub fn part(&self) -> f64 {
        f64::from(self.0.load(Relaxed) / (LOOKUPS * LOOKUPS / STEPS)) / f64::from(STEPS)
    }

    pub fn note(&self, is_absent: bool) {
        let mean = self.0.load(Relaxed);
        let next = mean - mean / LOOKUPS + u32::from(is_absent) * LOOKUPS;
        if next != mean {
            self.0.store(next, Relaxed);
        }
    }
}

#[test]
fn it_follows_the_part_of_recent_lookups_that_found_nothing() {
    let absences = Absences::default();
    let part_after = |absent_in_100: u32| {
        (0..200_000).for_each(|lookup| absences.note(lookup % 100 < absent_in_100));
        absences.part()
    };
    assert_eq!([3, 15, 100, 53, 0].map(part_after), [0.0, 0.125, 1.0, 0.5, 0.0]);
}
