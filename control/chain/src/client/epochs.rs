//! Which announced epochs to take.
//!
//! An epoch needs no approver's word, since approvers may be what it is there to replace. But operators may have signed
//! one and thought better of it, so it names a date at which that ends. From then on a process takes it only from its
//! charter file, in a certified block, or from two others that have taken it.
//!
//! Only approvers announce one for good, and the process may know just one of them. So it asks the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_types::rate::Bucket;
use countersign_types::revision::Revision;
use countersign_types::wire::chain::{Assertion, ChainMessage};
use countersign_types::{Hash, Millis, ProcessId, Role};

use super::forks::Exchange;
use super::store::Store;
use crate::SuccessionError;
use crate::limits::{CORRECTIONS, ENOUGH_APPROVERS, ENOUGH_NODES, WITNESSES_ASKED};

/// An epoch's number and digest.
type EpochId = (u32, Hash);

#[derive(Default)]
pub(super) struct Announcements {
    /// Who has taken each lapsed epoch that has been shown here. Only operators can make more of those.
    witnesses: BTreeMap<EpochId, BTreeSet<ProcessId>>,
    questions: Bucket,
    /// Nodes are asked in turn.
    asked: usize,
}

impl Announcements {
    /// Takes any epoch among a peer's charters. An amendment waits for its block, but must be genuine too.
    /// Returns the number of the newest.
    ///
    /// A coordinator cannot ask nodes. Nothing rests on its view, so once it `is_forsaken` by all but this approver, it has
    /// nothing to lose by that one's word.
    pub fn receive(
        &mut self,
        with: &mut Exchange,
        (date_ms, is_forsaken): (Millis, bool),
        steps: &[Arc<Revision>],
    ) -> Result<u32, SuccessionError> {
        let mut shown = with.store.lineage().clone();
        let admitted = shown.admit_newer(steps);
        let mut lapsed = shown.lapsed_epochs(0, with.store.lineage(), date_ms);
        lapsed.retain(|&epoch| {
            let witnesses = self.witnesses.entry(epoch).or_default();
            witnesses.insert(with.peer.id);
            !is_forsaken && !are_enough(witnesses, with.store)
        });
        match lapsed.first() {
            Some(&epoch) => self.ask_nodes(with, epoch),
            None => with.store.learn_epoch(steps)?,
        }
        admitted.map(|()| shown.newest().number)
    }

    /// The epoch is then taken at its next announcement.
    pub fn note_confirmed(&mut self, from: ProcessId, assertion: Assertion) {
        if let Some(witnesses) = assertion.charters.and_then(|epoch| self.witnesses.get_mut(&epoch)) {
            witnesses.insert(from);
        }
    }

    fn ask_nodes(&mut self, Exchange { now_ms, store, out, .. }: &mut Exchange, epoch: EpochId) {
        // A coordinator's key opens no link to a node.
        if store.role == Role::Coordinator || !self.questions.take(*now_ms, CORRECTIONS, 1) {
            return;
        }
        let nodes = Vec::from_iter(store.charter.with_role(Role::Node).filter(|&id| id != store.me));
        for _ in 0..nodes.len().min(WITNESSES_ASKED) {
            let question = ChainMessage::Confirm(Assertion { block: None, charters: Some(epoch) });
            out.send(nodes[self.asked % nodes.len()], question);
            self.asked += 1;
        }
    }
}

/// A thief may have an approver's key and a node's, so the two must be of one role.
fn are_enough(witnesses: &BTreeSet<ProcessId>, store: &Store) -> bool {
    let count = |role| witnesses.iter().filter(|&&id| store.charter.role(id) == Some(role)).count();
    count(Role::Approver) >= ENOUGH_APPROVERS || count(Role::Node) >= ENOUGH_NODES
}
