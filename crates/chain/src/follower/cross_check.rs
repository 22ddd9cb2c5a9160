//! Finding forks, and leaving them when operators declare an epoch.
//!
//! A head is a mere claim, so a mismatch accuses no one. The process that sees it sends its own seal at that
//! height, and the receiver, which then holds two, has either a fork's proof or a forgery.

use std::sync::Arc;

use countersign_types::block::{Fork, Head, Seal, Succession};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::sabotage::planted;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Hash, Height, Millis, Now, Outbox, Peer, ProcessId, Role, codec};

use super::{Follower, storage};
use crate::{CertificateError, Ledger, Rejection, SuccessionError};

/// One process is sent a seal, a fork or an epoch at most this often.
const CORRECTION_MS: Millis = 1_000;

impl Follower {
    /// Compares the head that a message carried with this chain. It is cheap when they are equal.
    #[inline]
    pub fn note_head(&mut self, now: Now, from: Peer, head: Head, out: &mut Outbox) {
        if self.relay.is_none() && self.charter.role(from.id) == Some(Role::Node) {
            self.relay = Some(from);
        }
        if head != self.ledger.head() || self.halt.is_some() {
            self.note_other_head(now, from, head, out);
        }
    }

    fn note_other_head(&mut self, now: Now, from: Peer, head: Head, out: &mut Outbox) {
        if head.height > self.head().height || self.stranded {
            self.note_lead(now, from, head.height, out);
        }
        if let Some(Evidence::Fork(fork)) = &self.halt {
            if may_correct(&mut self.corrected_ms, now, from.id) {
                out.send(from, ChainMessage::Fork(fork.clone()));
            }
        } else if self.hash_at(head.height).is_some_and(|hash| hash != head.hash) {
            self.show_seal(now, from, head.height, out);
        }
    }

    /// `None` above the head, and below what this process remembers.
    pub(super) fn hash_at(&mut self, height: Height) -> Option<Hash> {
        match height.cmp(&self.head().height) {
            std::cmp::Ordering::Greater => None,
            std::cmp::Ordering::Equal => Some(self.head().hash),
            std::cmp::Ordering::Less => self.history.hash(&mut *self.files, height),
        }
    }

    fn seal_at(&mut self, height: Height) -> Option<Seal> {
        let at_head = self.ledger.seal.clone().filter(|seal| seal.header.height == height);
        at_head.or_else(|| Some(self.history.block(&mut *self.files, height)?.seal.clone()))
    }

    pub(super) fn show_seal(&mut self, now: Now, to: Peer, height: Height, out: &mut Outbox) {
        if may_correct(&mut self.corrected_ms, now, to.id)
            && let Some(seal) = self.seal_at(height)
        {
            out.send(to, ChainMessage::Compare(Box::new(seal)));
        }
    }

    /// Looks at a seal that may not belong to this chain.
    pub(super) fn compare(&mut self, now: Now, from: Peer, theirs: &Seal, out: &mut Outbox) {
        let lineage = self.ledger.lineage();
        match lineage.verify(&theirs.header, &theirs.certificate) {
            Ok(()) => {}
            // If an epoch lies between the two chains, the sender will answer this seal with it.
            Err(CertificateError::UnknownCharter(_)) => {
                return self.show_seal(now, from, theirs.header.height.min(self.head().height), out);
            }
            Err(error) => return self.report_uncertified(now, from, theirs, &error),
        }
        let (is_settled, is_void) =
            (lineage.is_superseded(theirs.header.charter), lineage.is_void(&theirs.header));
        let Some(ours) = self.seal_at(theirs.header.height.min(self.head().height)) else { return };
        let fork = Box::new(Fork(ours, theirs.clone()));
        if !is_settled {
            return self.receive_fork(now, from, fork, out);
        }
        self.send_epoch(from, theirs.header.charter, out);
        // The fork is old news, but this process may be catching up from the branch that lost.
        let is_from_log = !is_void && self.approvers.contains(&from.id);
        if is_from_log
            && self.ledger.lineage().is_superseded(self.map().charter().number)
            && self.ledger.lineage().verify_fork(&fork).is_some()
        {
            self.start_over(0);
        }
    }

    pub(super) fn report_uncertified(&mut self, now: Now, from: Peer, seal: &Seal, error: &CertificateError) {
        let detail =
            format!("sent a block at height {} without a valid certificate: {error}", seal.header.height);
        let evidence = Evidence::Seal(Box::new(seal.clone()));
        self.report(
            now,
            Report { kind: Kind::UncertifiedChain, culprit: Some(from.id), range: None, detail, evidence },
        );
    }

    pub(super) fn receive_fork(&mut self, now: Now, from: Peer, fork: Box<Fork>, out: &mut Outbox) {
        let (lineage, charter) = (self.ledger.lineage(), fork.0.header.charter.min(fork.1.header.charter));
        if lineage.is_superseded(charter) {
            return self.send_epoch(from, charter, out);
        }
        if matches!(self.halt, Some(Evidence::Fork(_))) || planted("skip-cross-check") {
            return;
        }
        let Some(signers) = lineage.verify_fork(&fork) else { return };
        let names: Vec<_> = signers.iter().map(|&id| self.charter.name(id)).collect();
        let detail = format!(
            "two certified chains differ at block {}; {} signed both",
            fork.0.header.height,
            names.join(", ")
        );
        // An honest approver may precommit another block in a later round, if liars prevote for it.
        let round = |seal: &Seal| (seal.header.height, seal.certificate.round);
        let culprits = if round(&fork.0) == round(&fork.1) {
            signers.into_iter().map(Some).collect()
        } else {
            vec![None]
        };
        for to in self.approvers.iter().map(|&id| Peer::from(id)).chain([from]) {
            out.send(to, ChainMessage::Fork(fork.clone()));
        }
        self.halt(now, Kind::Fork, &culprits, &detail, Evidence::Fork(fork));
    }

    pub(super) fn halt_on_invalid(&mut self, now: Now, seal: &Seal, rejection: &Rejection) {
        if self.halt.is_none() {
            let signers = seal.certificate.signatures.iter().map(|&(id, _)| Some(id));
            let detail = format!("certified block {}, but {rejection}", seal.header.height);
            let evidence = Evidence::Seal(Box::new(seal.clone()));
            self.halt(now, Kind::InvalidBlock, &signers.collect::<Vec<_>>(), &detail, evidence);
        }
    }

    fn halt(
        &mut self,
        now: Now,
        kind: Kind,
        culprits: &[Option<ProcessId>],
        detail: &str,
        evidence: Evidence,
    ) {
        for &culprit in culprits {
            self.report(
                now,
                Report { kind, culprit, range: None, detail: detail.into(), evidence: evidence.clone() },
            );
        }
        self.files.replace_later(storage::HALT, codec::encode(&evidence));
        self.halt = Some(evidence);
    }

    /// Tells a process whose newest charter is `known` of any later epoch.
    pub(super) fn offer_epoch(&mut self, now: Now, to: Peer, known: u32, out: &mut Outbox) {
        if self.ledger.lineage().is_superseded(known) && may_correct(&mut self.corrected_ms, now, to.id) {
            self.send_epoch(to, known, out);
        }
    }

    fn send_epoch(&self, to: Peer, known: u32, out: &mut Outbox) {
        let steps = self.ledger.lineage().successions().filter(|step| step.charter().number > known);
        out.send(to, ChainMessage::Charters(steps.cloned().collect()));
    }

    pub(super) fn receive_charters(&mut self, now: Now, from: Peer, steps: &[Arc<Succession>]) {
        if let Err(error @ SuccessionError::Unendorsed(_)) = self.learn_epoch(steps) {
            let detail = format!("announced an epoch, but {error}");
            self.report(now, Report::observed(Kind::UncertifiedChain, from.id, None, detail));
        }
    }

    /// See [`Ledger::learn_epoch`].
    pub fn learn_epoch(&mut self, steps: &[Arc<Succession>]) -> Result<(), SuccessionError> {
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
        self.halt.take_if(|halt| match halt {
            Evidence::Fork(fork) => lineage.is_superseded(fork.0.header.charter),
            Evidence::Seal(seal) => lineage.is_superseded(seal.header.charter),
            _ => true,
        });
        let parent = lineage.epochs_after(self.map().charter().number).next_back().map(|e| e.value.parent);
        if let Some(parent) = parent.filter(|_| self.ledger.is_void()) {
            let keep = if self.hash_at(parent.height) == Some(parent.hash) { parent.height } else { 0 };
            self.start_over(keep);
        }
    }

    /// Leaves a void branch. An approver replays the first `keep` blocks of its log from the genesis. Any
    /// other process goes on with its map until a snapshot of the new epoch replaces it.
    fn start_over(&mut self, keep: Height) {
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

fn may_correct(last_ms: &mut std::collections::BTreeMap<ProcessId, Millis>, now: Now, id: ProcessId) -> bool {
    let due = last_ms.get(&id).is_none_or(|&ms| now.steady_ms >= ms + CORRECTION_MS);
    if due {
        last_ms.insert(id, now.steady_ms);
    }
    due
}
