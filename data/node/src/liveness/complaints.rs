//! Routers' complaints that they cannot reach this node, as other nodes pass them on.
//!
//! A node cannot see for itself that its address is unreachable: the links that it dials still work. A router
//! repeats its complaint for as long as it is true, so one that is not repeated lapses.

use std::collections::BTreeMap;

use countersign_types::{Millis, ProcessId};

use crate::limits::*;

#[derive(Default)]
pub struct Complaints {
    /// When each router last complained.
    latest_ms: BTreeMap<ProcessId, Millis>,
    probation_until_ms: Option<Millis>,
    relapses: u32,
}

impl Complaints {
    pub fn note(&mut self, router: ProcessId, now: Millis) {
        if let Some(calm_ms) = self.probation_until_ms.and_then(|until| now.checked_sub(until)) {
            self.relapses = if calm_ms < FORGIVEN_AFTER_MS { self.relapses + 1 } else { 0 };
        }
        self.latest_ms.insert(router, now);
        self.probation_until_ms = Some(now + COMPLAINT_LAPSE_MS + PROBATION.wait_ms(self.relapses));
    }

    /// The routers that cannot reach this node now.
    pub fn routers(&self, now: Millis) -> u16 {
        self.latest_ms.values().filter(|&&at| now - at < COMPLAINT_LAPSE_MS).count() as u16
    }

    pub fn is_on_probation(&self, now: Millis) -> bool {
        self.probation_until_ms.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_doubles_the_probation_until_a_long_calm() {
        let (mut complaints, mut now) = (Complaints::default(), 0);
        let mut probation_after = |calm_ms| {
            now += calm_ms;
            complaints.note(ProcessId(1), now);
            complaints.note(ProcessId(1), now);
            assert_eq!([now, now + COMPLAINT_LAPSE_MS].map(|at| complaints.routers(at)), [1, 0]);
            let lapsed = now + COMPLAINT_LAPSE_MS;
            now = (lapsed..).find(|&at| !complaints.is_on_probation(at)).unwrap();
            now - lapsed
        };
        assert_eq!(
            [0, 1_000, 1_000, FORGIVEN_AFTER_MS].map(&mut probation_after),
            [4_000, 8_000, 16_000, 4_000]
        );
    }
}
