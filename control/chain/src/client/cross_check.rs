//! Finding forks, and spreading the proof.
//!
//! A head is a mere claim, so a mismatch accuses no one. The process that sees it sends its own seal at that
//! height, and the receiver, which then holds two, has either a fork's proof or a forgery.

use std::collections::BTreeMap;

use countersign_types::block::{Fork, Head, Seal};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::sabotage::planted;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Hash, Height, Millis, Now, Outbox, Peer, ProcessId, Role, codec};
use serde::{Deserialize, Serialize};

use super::{ChainClient, storage};
use crate::{CertificateError, Rejection};

/// One process is sent a seal, a fork or an epoch at most this often.
const CORRECTION_MS: Millis = 1_000;

/// Proof that a quorum of approvers misbehaved, which only an epoch can settle.
#[derive(Serialize, Deserialize)]
pub(super) enum Halt {
    Fork(Box<Fork>),
    InvalidBlock(Box<Seal>),
}

impl Halt {
    pub fn charter(&self) -> u32 {
        match self {
            Self::Fork(fork) => fork.0.header.charter,
            Self::InvalidBlock(seal) => seal.header.charter,
        }
    }
}

/// When each process was last sent a seal, a fork or an epoch.
#[derive(Default)]
pub(super) struct Corrections(BTreeMap<ProcessId, Millis>);

impl Corrections {
    pub fn allow(&mut self, now: Now, to: ProcessId) -> bool {
        let is_due = self.0.get(&to).is_none_or(|&ms| now.steady_ms >= ms + CORRECTION_MS);
        if is_due {
            self.0.insert(to, now.steady_ms);
        }
        is_due
    }
}

impl ChainClient {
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
        if let Some(halt) = &self.halt {
            if self.corrections.allow(now, from.id) {
                out.send(
                    from,
                    match halt {
                        Halt::Fork(fork) => ChainMessage::Fork(fork.clone()),
                        // Whoever has the true block of that height can prove a fork with this one.
                        Halt::InvalidBlock(seal) => ChainMessage::Compare(seal.clone()),
                    },
                );
            }
        } else if self.hash_at(head.height).is_some_and(|hash| hash != head.hash) {
            self.show_seal(now, from, head.height, out);
        }
    }

    /// Whether this process has replayed that very block, as far as it remembers.
    pub fn has_replayed(&mut self, head: Head) -> bool {
        self.hash_at(head.height) == Some(head.hash)
    }

    /// `None` above the head, and below what this process remembers.
    pub(super) fn hash_at(&mut self, height: Height) -> Option<Hash> {
        match height.cmp(&self.head().height) {
            std::cmp::Ordering::Greater => None,
            std::cmp::Ordering::Equal => Some(self.head().hash),
            std::cmp::Ordering::Less => self.history.hash(&mut *self.files, height),
        }
    }

    pub(super) fn seal_at(&mut self, height: Height) -> Option<Seal> {
        let at_head = self.ledger.seal.clone().filter(|seal| seal.header.height == height);
        at_head.or_else(|| Some(self.history.block(&mut *self.files, height)?.seal.clone()))
    }

    pub(super) fn show_seal(&mut self, now: Now, to: Peer, height: Height, out: &mut Outbox) {
        if self.corrections.allow(now, to.id)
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
        self.send_epoch(from, out);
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
            return self.send_epoch(from, out);
        }
        if planted("skip-cross-check") {
            return;
        }
        if self.collect_rivals(now, &fork, out) && !matches!(self.halt, Some(Halt::Fork(_))) {
            out.send(from, ChainMessage::Fork(fork.clone()));
            self.halt(Halt::Fork(fork));
        }
    }

    pub(super) fn halt_on_invalid(&mut self, now: Now, seal: &Seal, rejection: &Rejection) {
        if self.halt.is_some() {
            return;
        }
        for &(signer, _) in &seal.certificate.signatures {
            let detail = format!("certified block {}, but {rejection}", seal.header.height);
            let (culprit, evidence) = (Some(signer), Evidence::Seal(Box::new(seal.clone())));
            self.report(now, Report { kind: Kind::InvalidBlock, culprit, range: None, detail, evidence });
        }
        self.halt(Halt::InvalidBlock(Box::new(seal.clone())));
    }

    fn halt(&mut self, halt: Halt) {
        self.files.replace_later(storage::HALT, codec::encode(&halt));
        self.halt = Some(halt);
    }
}
