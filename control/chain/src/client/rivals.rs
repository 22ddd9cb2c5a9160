//! Naming everyone who signed two branches of a fork.
//!
//! The first proof halts a process, but need not name every culprit: it may join blocks of different heights,
//! or two of three branches. So a halted process still collects the branches' seals, and pairs each new one
//! with those that it has.

use std::collections::BTreeSet;

use countersign_types::block::{Fork, Seal};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Now, Outbox, Peer, ProcessId};

use super::ChainClient;

/// Stolen keys can certify any number of branches.
const MAX_RIVALS: usize = 16;

/// What is known of the fork that has halted this process.
#[derive(Default)]
pub(super) struct Rivals {
    seals: Vec<Seal>,
    /// `None` stands for a proof that names no one.
    accused: BTreeSet<Option<ProcessId>>,
}

impl Rivals {
    fn wants(&self, seal: &Seal) -> bool {
        self.seals.len() < MAX_RIVALS && self.seals.iter().all(|known| known.header != seal.header)
    }
}

impl ChainClient {
    /// Takes in a fork's two seals, and this chain's own at that height. Returns whether the fork is proven
    /// and anything was new.
    pub(super) fn collect_rivals(&mut self, now: Now, fork: &Fork, out: &mut Outbox) -> bool {
        let own = self.seal_at(fork.0.header.height);
        let seals: Vec<_> = [&fork.0, &fork.1].into_iter().chain(&own).collect();
        if !seals.iter().any(|seal| self.rivals.wants(seal))
            || self.ledger.lineage().verify_fork(fork).is_none()
        {
            return false;
        }
        for seal in seals {
            if self.rivals.wants(seal) {
                for known in self.rivals.seals.clone() {
                    let mut pair = [known, seal.clone()];
                    pair.sort_by_key(|seal| seal.header.height);
                    let [low, high] = pair;
                    self.denounce(now, Box::new(Fork(low, high)), out);
                }
                self.rivals.seals.push(seal.clone());
            }
        }
        true
    }

    /// If the two seals conflict, shows them to the approvers, and reports whoever has not been reported yet.
    fn denounce(&mut self, now: Now, fork: Box<Fork>, out: &mut Outbox) {
        let Some(signers) = self.ledger.lineage().verify_fork(&fork) else { return };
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
            Vec::from_iter(self.rivals.accused.is_empty().then_some(None))
        };
        for culprit in culprits {
            if self.rivals.accused.insert(culprit) {
                let (detail, evidence) = (detail.clone(), Evidence::Fork(fork.clone()));
                self.report(now, Report { kind: Kind::Fork, culprit, range: None, detail, evidence });
            }
        }
        self.approvers.iter().for_each(|&id| out.send(Peer::from(id), ChainMessage::Fork(fork.clone())));
    }
}
