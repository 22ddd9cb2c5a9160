//! Which announced epochs to take.
//!
//! An epoch needs no approver's word, since approvers may be what it is there to replace. But operators may have signed
//! one and thought better of it, so it names a date at which that ends. From then on a process takes it only from its
//! charter file, in a certified block, or from two others that have taken it.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::revision::Revision;
use countersign_types::{Hash, Now, ProcessId, Role};

use super::store::Store;
use crate::SuccessionError;

/// The lapsed epochs that each approver or node has last shown.
#[derive(Default)]
pub(super) struct Announcements(BTreeMap<ProcessId, Vec<Hash>>);

impl Announcements {
    /// Takes any epoch among a peer's charters. An amendment waits for its block, but must be genuine too.
    /// Returns the number of the newest.
    pub fn receive(
        &mut self,
        now: Now,
        from: ProcessId,
        steps: &[Arc<Revision>],
        store: &mut Store,
    ) -> Result<u32, SuccessionError> {
        let mut shown = store.lineage().clone();
        let admitted = shown.admit_newer(steps);
        let lapsed = shown.lapsed_epochs(0, store.lineage(), now.unix_ms);
        if lapsed.is_empty() || self.is_witnessed(from, lapsed, store) {
            store.learn_epoch(steps)?;
        }
        admitted.map(|()| shown.newest().number)
    }

    /// A thief may have an approver's key and a node's, so the two must be of one role.
    fn is_witnessed(&mut self, from: ProcessId, lapsed: Vec<Hash>, store: &Store) -> bool {
        let role @ Some(Role::Approver | Role::Node) = store.charter.role(from) else { return false };
        let agrees = |(&id, shown): (&ProcessId, &Vec<Hash>)| {
            id != from && store.charter.role(id) == role && *shown == lapsed
        };
        let is_witnessed = self.0.iter().any(agrees);
        self.0.insert(from, lapsed);
        is_witnessed
    }
}
