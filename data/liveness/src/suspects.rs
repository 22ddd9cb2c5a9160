//! The nodes that approvers say they miss.

use std::collections::BTreeMap;

use countersign_types::block::QUORUM;
use countersign_types::{Millis, ProcessId};

use crate::limits::*;

/// Each approver's latest suspects, in order, and when they came.
#[derive(Default)]
pub struct Suspects(BTreeMap<ProcessId, (Millis, Vec<ProcessId>)>);

impl Suspects {
    pub fn note(&mut self, approver: ProcessId, mut suspects: Vec<ProcessId>, now: Millis) {
        suspects.sort_unstable();
        self.0.insert(approver, (now, suspects));
    }

    pub fn forget_old(&mut self, now: Millis) {
        self.0.retain(|_, (at, _)| now - *at < SUSPECTS_MS);
    }

    pub fn of(&self, approver: ProcessId) -> &[ProcessId] {
        self.0.get(&approver).map_or(&[], |(_, suspects)| suspects)
    }

    /// When a quorum of approvers had last answered.
    pub fn answered_at(&self) -> Option<Millis> {
        let mut times: Vec<_> = self.0.values().map(|&(at, _)| at).collect();
        times.sort_unstable();
        times.into_iter().nth_back(QUORUM - 1)
    }

    /// Whether an honest approver hears `node`.
    pub fn approvers_hear(&self, node: ProcessId) -> bool {
        self.0.len() - self.accusers(node) >= ENOUGH_APPROVERS
    }

    /// Whether an honest approver does not.
    pub fn approvers_miss(&self, node: ProcessId) -> bool {
        self.accusers(node) >= ENOUGH_APPROVERS
    }

    fn accusers(&self, node: ProcessId) -> usize {
        self.0.values().filter(|(_, suspects)| suspects.binary_search(&node).is_ok()).count()
    }
}
