//! Replaying a log offline, with nothing but the genesis or a checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use countersign_rules::{CharterError, Entry};
use countersign_types::block::{Certificate, CertifiedBlock, CertifiedHeader, QUORUM};
use countersign_types::{Genesis, Height, ProcessId};

use crate::{Ledger, Lineage, Rejection, Replayed};

/// A block that is not certified, or that approvers should never have certified. Commands that the log
/// records as refused are not violations: refusing them is its job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {height}, signed by [{}]: {rejection}", signers.join(", "))]
pub struct Violation {
    pub height: Height,
    /// Who its certificate names, truly or not.
    pub signers: Vec<String>,
    pub rejection: Rejection,
}

pub struct Auditor {
    ledger: Ledger,
    filed: Option<Lineage>,
    commands: u64,
    /// Everyone who is proven to have signed the last block, in any round.
    cosigners: BTreeSet<ProcessId>,
}

/// A block on its way into an [`Auditor`].
pub struct Prepared {
    block: Arc<CertifiedBlock>,
    is_authentic: bool,
    /// Other approvers' certificates for it, unchecked.
    others: Vec<Certificate>,
}

impl From<Arc<CertifiedBlock>> for Prepared {
    fn from(block: Arc<CertifiedBlock>) -> Self {
        Self { block, is_authentic: false, others: Vec::new() }
    }
}

impl Prepared {
    /// Any three signatures certify a block, and each approver keeps the first three that it had. So only all their
    /// copies together give one answer to who signed.
    pub fn add_copy(&mut self, copy: &CertifiedHeader) {
        if copy.header == self.block.certified.header && copy.certificate != self.block.certified.certificate
        {
            self.others.push(copy.certificate.clone());
        }
    }

    /// Whether it is known to be certified and whole.
    pub fn is_authentic(&self) -> bool {
        self.is_authentic
    }
}

impl Auditor {
    pub fn new(genesis: &Genesis) -> Result<Self, CharterError> {
        Ledger::genesis(genesis).map(Self::after)
    }

    /// Begins at a checkpoint. What came before rests on the three approvers who certified that.
    pub fn after(mut ledger: Ledger) -> Self {
        ledger.remember();
        Self { ledger, filed: None, commands: 0, cosigners: BTreeSet::new() }
    }

    /// Gives it a charter file's charters. The operators who signed an epoch may come of amendments that it has kept from
    /// discarded blocks, and that no block of the log holds.
    pub fn with_file(self, filed: &Lineage) -> Self {
        Self { filed: Some(filed.clone()), ..self }
    }

    /// Checks a later block's certificate, which is nearly all the work on a quiet log, and needs no order. One
    /// that fails, perhaps for a charter that is yet to come, is checked again in its turn.
    pub fn prepare(&self, block: Arc<CertifiedBlock>) -> Prepared {
        Prepared { is_authentic: self.ledger.authenticate(&block).is_ok(), ..block.into() }
    }

    /// Checks the next block. In the result, each batch names its proposer and has a verdict, in order, and
    /// [`Self::signers`] names who countersigned. Nothing after a violation can be checked.
    pub fn replay(&mut self, block: impl Into<Prepared>) -> Result<Replayed, Violation> {
        let Prepared { block, is_authentic, others } = block.into();
        let number = block.certified.header.charter;
        if let Some(filed) = self.filed.as_ref().filter(|_| !self.ledger.lineage().knows(number))
            && filed
                .epochs_after(0)
                .any(|it| (it.value.charter.number, it.value.parent) == (number, self.ledger.head()))
        {
            // If they do not follow the log's, the epoch in the block must do by itself.
            _ = self.ledger.learn_epoch(&filed.through(number).revisions());
        }
        let extend = if is_authentic { Ledger::extend_certified } else { Ledger::extend };
        let mut replayed = extend(&mut self.ledger, block.clone()).map_err(|rejection| Violation {
            height: block.certified.header.height,
            signers: self.signers(&block),
            rejection,
        })?;
        self.commands += replayed.entries.iter().map(commands_in).sum::<u64>();
        self.add_signers(&mut replayed.block, if replayed.entries.is_empty() { &[] } else { &others });
        Ok(replayed)
    }

    /// Signatures of the block's own round join its certificate, so that an export holds them too.
    fn add_signers(&mut self, block: &mut Arc<CertifiedBlock>, others: &[Certificate]) {
        self.cosigners = block.certified.certificate.signatures.iter().map(|&(id, _)| id).collect();
        for Certificate { round, signatures } in others {
            for signed in signatures.iter().take(QUORUM + 1) {
                if !self.cosigners.contains(&signed.0)
                    && self.ledger.lineage().is_precommit(&block.certified.header, *round, signed)
                {
                    self.cosigners.insert(signed.0);
                    if *round == block.certified.certificate.round {
                        Arc::make_mut(block).certified.certificate.signatures.push(*signed);
                    }
                }
            }
        }
    }

    /// Who signed a block, in the charter's order. For the last one that is everyone whom any copy proves.
    pub fn signers(&self, block: &CertifiedBlock) -> Vec<String> {
        let mut signers: BTreeSet<_> =
            block.certified.certificate.signatures.iter().map(|&(id, _)| id).collect();
        if block.certified.header.height == self.ledger.head().height {
            signers.extend(&self.cosigners);
        }
        signers.into_iter().map(|id| self.ledger.lineage().newest().name(id).to_owned()).collect()
    }

    /// The state after the blocks so far. Its head's height is their number.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Coordinators' commands, granted or not, and operators' decisions.
    pub fn commands(&self) -> u64 {
        self.commands
    }
}

fn commands_in(entry: &Entry) -> u64 {
    match entry {
        Entry::Batch(batch) => batch.value.commands.len() as u64,
        Entry::Amendment(_)
        | Entry::Epoch(_)
        | Entry::Waiver(_)
        | Entry::Rebuild(_)
        | Entry::Split(_)
        | Entry::Merge(_)
        | Entry::Unpin(_) => 1,
        Entry::Statements(_)
        | Entry::DatedStatements(_)
        | Entry::Testimony(_)
        | Entry::Draw { .. }
        | Entry::Report(_) => 0,
    }
}
