//! Routers' complaints that they cannot reach this node, as other nodes pass them on.
//!
//! A node cannot see for itself that its address is unreachable: the links that it dials still work. A router
//! repeats its complaint for as long as it is true, so one that is not repeated lapses.

use std::collections::BTreeMap;

use countersign_types::{Millis, ProcessId};

use crate::limits::*;

/// When each router last complained.
#[derive(Default)]
pub struct Complaints(BTreeMap<ProcessId, Millis>);

impl Complaints {
    pub fn note(&mut self, router: ProcessId, now: Millis) {
        self.0.insert(router, now);
    }

    /// The routers that cannot reach this node now.
    pub fn routers(&self, now: Millis) -> u16 {
        self.0.values().filter(|&&at| now - at < COMPLAINT_LAPSE_MS).count() as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_router_counts_once_until_its_complaint_lapses() {
        let mut complaints = Complaints::default();
        (0..2).for_each(|_| complaints.note(ProcessId(1), 0));
        assert_eq!([0, COMPLAINT_LAPSE_MS].map(|at| complaints.routers(at)), [1, 0]);
    }
}
