//! Following the charters, and leaving a branch that operators have made void.
//!
//! An epoch needs no approver's word, so it spreads from process to process: whoever shows a sign of not
//! knowing it is sent it. Its block is then certified by the new approvers like any other.

use std::sync::Arc;

use countersign_types::report::{Kind, Report};
use countersign_types::revision::Revision;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Now, Outbox, Peer, Role, codec};

use super::rivals::Rivals;
use super::{ChainClient, storage};
use crate::{Ledger, SuccessionError};

impl ChainClient {
    /// Tells a process whose newest charter is `known` of any later epoch.
    pub(super) fn offer_epoch(&mut self, now: Now, to: Peer, known: u32, out: &mut Outbox) {
        if self.ledger.lineage().is_superseded(known) && self.corrections.allow(now, to.id) {
            self.send_epoch(to, out);
        }
    }

    pub(super) fn send_epoch(&self, to: Peer, out: &mut Outbox) {
        out.send(to, ChainMessage::Charters(self.ledger.lineage().revisions()));
    }

    pub(super) fn receive_charters(&mut self, now: Now, from: Peer, steps: &[Arc<Revision>]) {
        if let Err(error @ SuccessionError::Unendorsed(_)) = self.learn_epoch(steps) {
            let detail = format!("announced an epoch, but {error}");
            self.report(now, Report::observed(Kind::UncertifiedChain, from.id, None, detail));
        }
    }

    /// See [`Ledger::learn_epoch`].
    pub fn learn_epoch(&mut self, steps: &[Arc<Revision>]) -> Result<(), SuccessionError> {
        if self.ledger.learn_epoch(steps)? {
            let charters: Vec<_> = self.ledger.lineage().successions().collect();
            self.files.replace_later(storage::CHARTERS, codec::encode(&charters));
            self.follow_lineage();
        }
        Ok(())
    }

    /// Must follow any change to the ledger's charters.
    pub(super) fn follow_lineage(&mut self) {
        let lineage = self.ledger.lineage();
        if lineage.newest().number >= self.charter.number {
            let in_force = Some(self.map().charter()).filter(|charter| ***charter == *lineage.newest());
            self.charter = in_force.cloned().unwrap_or_else(|| Arc::new(lineage.newest().clone()));
        }
        self.approvers =
            self.charter.with_role(Role::Approver).filter(|&id| id != self.identity.id).collect();
        self.freshness.keep_only(&self.approvers);
        self.service.withdraw_snapshot();
        if self.halt.take_if(|halt| lineage.is_superseded(halt.charter())).is_some() {
            self.rivals = Rivals::default();
        }
        let parent = lineage.epochs_after(self.map().charter().number).next_back().map(|e| e.value.parent);
        if let Some(parent) = parent.filter(|_| self.ledger.is_void()) {
            let keep = if self.hash_at(parent.height) == Some(parent.hash) { parent.height } else { 0 };
            self.start_over(keep);
        }
    }

    /// Leaves a void branch. An approver replays the first `keep` blocks of its log from the genesis. Any
    /// other process goes on with its map until a snapshot of the new epoch replaces it.
    pub(super) fn start_over(&mut self, keep: Height) {
        if self.role != Role::Approver {
            self.stranded = true;
            return;
        }
        let mut ledger = Ledger::genesis(&self.genesis).expect("the genesis was valid at the start");
        ledger.lineage = self.ledger.lineage.clone();
        self.ledger = ledger;
        let rewound = self.history.rewind(&mut *self.files, keep);
        self.failure = self.failure.take().or(rewound.err());
        self.resume_archive();
        self.saving.hasten();
    }
}
