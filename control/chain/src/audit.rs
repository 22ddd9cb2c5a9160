//! Replaying a log offline, with nothing but the genesis or a checkpoint.

use std::sync::Arc;

use countersign_rules::{CharterError, Entry};
use countersign_types::block::SealedBlock;
use countersign_types::{Genesis, Height};

use crate::{Ledger, Rejection, Replayed};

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
    commands: u64,
}

/// A block on its way into an [`Auditor`].
pub struct Prepared {
    block: Arc<SealedBlock>,
    is_authentic: bool,
}

impl From<Arc<SealedBlock>> for Prepared {
    fn from(block: Arc<SealedBlock>) -> Self {
        Self { block, is_authentic: false }
    }
}

impl Prepared {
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
        Self { ledger, commands: 0 }
    }

    /// Checks a later block's certificate, which is nearly all the work on a quiet log, and needs no order. One
    /// that fails, perhaps for a charter that is yet to come, is checked again in its turn.
    pub fn prepare(&self, block: Arc<SealedBlock>) -> Prepared {
        Prepared { is_authentic: self.ledger.authenticate(&block).is_ok(), block }
    }

    /// Checks the next block. In the result, each batch names its proposer and has a verdict, in order, and
    /// [`Self::signers`] names who countersigned. Nothing after a violation can be checked.
    pub fn replay(&mut self, block: impl Into<Prepared>) -> Result<Replayed, Violation> {
        let Prepared { block, is_authentic } = block.into();
        let extend = if is_authentic { Ledger::extend_certified } else { Ledger::extend };
        let replayed = extend(&mut self.ledger, block.clone()).map_err(|rejection| Violation {
            height: block.seal.header.height,
            signers: self.signers(&block),
            rejection,
        })?;
        self.commands += replayed.entries.iter().map(commands_in).sum::<u64>();
        Ok(replayed)
    }

    pub fn signers(&self, block: &SealedBlock) -> Vec<String> {
        let charter = self.ledger.lineage().newest();
        block.seal.certificate.signatures.iter().map(|(id, _)| charter.name(*id).to_owned()).collect()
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
        | Entry::Unpin(_) => 1,
        Entry::Statements(_) | Entry::Testimony(_) | Entry::Draw { .. } | Entry::Report(_) => 0,
    }
}
