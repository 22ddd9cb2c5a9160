//! When signatures are not enough, and today's approvers must confirm what a process has been shown.
//!
//! A certificate stays valid for ever, so keys that were replaced years ago can still sign another past. And
//! operators may have signed two amendments with one number, of which the log holds one. Neither shows in the
//! signatures. So the process asks the approvers of the newest charter that it knows, and believes two of them.
//!
//! Those too may have been replaced since, unknown to it. A map of their making could send a router's clients to any node, so a
//! router also asks the nodes. It believes most of them at once. But they may be down, or have restarted at different blocks,
//! and it must start all the same. So after a wait only those count that have answered.

use std::collections::BTreeSet;

use countersign_types::block::{CertifiedHeader, QUORUM};
use countersign_types::wire::chain::Assertion;
use countersign_types::{Charter, ProcessId, Role};

use crate::limits::{ENOUGH_APPROVERS, ENOUGH_NODES};
use crate::lineage::precommit;
use crate::{Ledger, Lineage};

/// Whether a quorum signed with the keys that this charter gives its approvers, whichever charter the header names.
pub fn is_signed_by_approvers_of(
    charter: &Charter,
    CertifiedHeader { header, certificate }: &CertifiedHeader,
) -> bool {
    let vote = precommit(header, certificate.round);
    let approvers = charter.serving().filter(|(_, member)| member.role == Role::Approver);
    let signers = approvers.filter(|(id, member)| {
        let claimed = certificate.signatures.iter().find(|(signer, _)| signer == id);
        claimed.is_some_and(|(_, signature)| member.key.verifies(&header.cluster, &vote, signature))
    });
    signers.take(QUORUM).count() == QUORUM
}

/// The answers about one assertion.
pub struct Confirmation {
    pub assertion: Assertion,
    /// Approvers or nodes.
    pub(crate) judges: Role,
    needed: usize,
    confirmers: BTreeSet<ProcessId>,
    deniers: BTreeSet<ProcessId>,
    /// Those that could not tell. They are asked again, since they may be a moment behind.
    doubters: BTreeSet<ProcessId>,
}

impl Confirmation {
    fn of(assertion: Assertion, needed: usize) -> Self {
        Self {
            assertion,
            judges: Role::Approver,
            needed,
            confirmers: BTreeSet::new(),
            deniers: BTreeSet::new(),
            doubters: BTreeSet::new(),
        }
    }

    /// For certified headers that follow each other, unless today's keys have signed one of them.
    pub fn for_blocks(today: &Charter, known: &Lineage, headers: &[&CertifiedHeader]) -> Option<Self> {
        let last = &headers.last()?.header;
        let mut by_charter = headers.chunk_by(|a, b| a.header.charter == b.header.charter).rev();
        if by_charter.any(|run| is_signed_by_approvers_of(today, run[run.len() - 1])) {
            return None;
        }
        // One approver may be all that an epoch has left of the old log. False blocks from it are found out at the
        // epoch's parent.
        let is_before_epoch = known.epochs_after(last.charter).any(|it| it.value.charter == *today);
        let assertion = Assertion { block: Some((last.charter, last.head())), charters: None };
        Some(Self::of(assertion, if is_before_epoch { 1 } else { ENOUGH_APPROVERS }))
    }

    /// For a checkpoint's ledger, unless signatures settle it. The map names only the charter in force, so whoever
    /// relies on the earlier ones too asks for `all_charters`.
    pub fn for_checkpoint(today: &Charter, ledger: &Ledger, all_charters: bool) -> Option<Self> {
        let (lineage, certified) = (ledger.lineage(), ledger.certified.as_ref()?);
        let is_current = (certified.header.charter >= today.number && lineage.holds(today))
            || ledger.due_epoch().is_some_and(|epoch| epoch.value.charter.number >= today.number)
            || is_signed_by_approvers_of(today, certified);
        let newest = lineage.newest().number;
        let last_epoch = lineage.epochs_after(0).next_back().map_or(0, |epoch| epoch.value.charter.number);
        let assertion = Assertion {
            block: (!is_current).then(|| (certified.header.charter, certified.header.head())),
            charters: lineage
                .digest(newest)
                .filter(|_| all_charters && newest > last_epoch + 1)
                .map(|it| (newest, it)),
        };
        (assertion != Assertion::default()).then(|| Self::of(assertion, ENOUGH_APPROVERS))
    }

    /// For a checkpoint that is to say where clients' requests go.
    pub(crate) fn by_nodes(today: &Charter, ledger: &Ledger) -> Self {
        let block = ledger.certified.as_ref().map(|it| (it.header.charter, it.header.head()));
        let most = today.with_role(Role::Node).count() / 2 + 1;
        Self { judges: Role::Node, ..Self::of(Assertion { block, charters: None }, most) }
    }

    /// For charters that no certificate backs.
    pub fn for_charters(lineage: &Lineage) -> Self {
        let newest = lineage.newest().number;
        let charters = lineage.digest(newest).map(|digest| (newest, digest));
        Self::of(Assertion { block: None, charters }, ENOUGH_APPROVERS)
    }

    /// Counts the word of one of today's approvers. Whoever of them showed the thing has confirmed it.
    pub fn note(&mut self, approver: ProcessId, is_true: bool) {
        if is_true { &mut self.confirmers } else { &mut self.deniers }.insert(approver);
    }

    pub(crate) fn note_doubt(&mut self, judge: ProcessId) {
        self.doubters.insert(judge);
    }

    /// Whether several have answered without confirming it, and no more have confirmed it. A single one may be lying.
    pub(crate) fn is_opposed(&self) -> bool {
        let against = self.deniers.union(&self.doubters).filter(|id| !self.confirmers.contains(id));
        against.count() >= self.confirmers.len().max(ENOUGH_NODES)
    }

    pub(crate) fn has_heard(&self, judge: ProcessId) -> bool {
        self.confirmers.contains(&judge) || self.deniers.contains(&judge)
    }

    /// `None` until enough of them agree. Nodes convict no one, since it may be they who are on a false branch.
    pub fn verdict(&self) -> Option<bool> {
        if self.confirmers.len() >= self.needed {
            Some(true)
        } else {
            (self.judges == Role::Approver && self.deniers.len() >= ENOUGH_APPROVERS).then_some(false)
        }
    }

    pub fn is_denied(&self) -> bool {
        !self.deniers.is_empty()
    }

    /// What to report of whoever showed it, once it is found false.
    pub fn accusation(&self) -> String {
        match self.assertion {
            Assertion { block: Some((_, head)), .. } => {
                format!(
                    "showed a block {} that the log does not hold, and that today's keys did not sign",
                    head.height
                )
            }
            _ => "showed a charter that the log does not hold".into(),
        }
    }
}
