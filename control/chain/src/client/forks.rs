//! Finding forks, and spreading their proof and the epochs that settle them.
//!
//! A head is a mere claim, so a mismatch accuses no one. The process that sees it sends its own header at that
//! height, and the receiver, which then holds two, has either a fork's proof or a forgery.
//!
//! The first proof halts a process, but need not name every culprit: it may join blocks of different heights, or
//! two of three branches. So a halted process still collects the branches' headers, and pairs each new one with
//! those that it has. An epoch needs no approver's word, so whoever shows a sign of not knowing it is sent it.
//!
//! Only today's keys can prove anything. Those that have been replaced could sign a rival to any old block.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::block::{CertifiedHeader, Fork, Head};
use countersign_types::rate::Bucket;
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Millis, Outbox, Peer, ProcessId, codec};
use serde::{Deserialize, Serialize};

use super::store::Store;
use crate::confirmation::is_signed_by_approvers_of;
use crate::limits::{CORRECTIONS, MAX_BRANCHES};
use crate::{CertificateError, Claim, Denial, Excuse, Handled, Rejection, read_saved};

const HALT: &str = "halt";

/// Proof that a quorum of approvers misbehaved, which only an epoch can settle.
#[derive(Serialize, Deserialize)]
enum Halt {
    Fork(Box<Fork>),
    InvalidBlock(Box<CertifiedHeader>),
}

#[derive(Default)]
pub(super) struct Forks {
    halt: Option<Halt>,
    branches: Vec<CertifiedHeader>,
    /// `None` stands for a proof that names no one.
    accused: BTreeSet<Option<ProcessId>>,
    /// Reports against approvers, for the client to take.
    pub accusations: Vec<Report>,
    corrections: BTreeMap<ProcessId, Bucket>,
}

/// The process whose chain may differ from this one.
pub(super) struct Exchange<'a> {
    pub now_ms: Millis,
    pub peer: Peer,
    pub store: &'a mut Store,
    pub out: &'a mut Outbox,
}

impl Exchange<'_> {
    /// `known` is a charter that the peer has. One that is more than a page behind must first catch up with the log.
    fn send_epoch(&mut self, known: u32) {
        let page = self.store.lineage().page_after(known);
        if page.iter().any(|revision| revision.is_epoch()) {
            self.out.send(self.peer, ChainMessage::Charters(page));
        }
    }

    /// Refuses a proof against approvers unless their present keys signed all of it.
    fn check_keys(&self, headers: &[&CertifiedHeader]) -> Handled {
        let Some(old) =
            headers.iter().find(|certified| !is_signed_by_approvers_of(&self.store.charter, certified))
        else {
            return Ok(());
        };
        if self.store.charter.number > self.store.lineage().newest().number {
            // The charters that this process lacks may include an epoch that settled a true fork.
            return Err(Excuse::CannotJudge.into());
        }
        let detail = format!("showed a rival to block {} that rests on replaced keys", old.header.height);
        Err(Denial::of(Kind::ReplacedKey, self.peer.id, detail))
    }

    /// Checks a certificate that the peer has sent.
    pub fn verify(&self, certified: &CertifiedHeader) -> Handled {
        let Err(error) = self.store.lineage().verify(&certified.header, &certified.certificate) else {
            return Ok(());
        };
        let detail = format!(
            "sent a block at height {} without a valid certificate: {error}",
            certified.header.height
        );
        let evidence = Evidence::Header(Box::new(certified.clone()));
        let report =
            Report { evidence, ..Report::observed(Kind::UncertifiedChain, self.peer.id, None, detail) };
        Err(match error {
            CertificateError::UnknownCharter(number) => Denial::unless(Claim::Charter(number), report),
            _ => report.into(),
        })
    }
}

impl Forks {
    pub fn open(store: &mut Store) -> Self {
        Self { halt: read_saved(&mut *store.files, HALT), ..Self::default() }
    }

    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    /// Forgets a proof that an epoch has settled, or whose keys the log shows to have been replaced.
    pub fn follow_lineage(&mut self, store: &Store) {
        let headers = match &self.halt {
            Some(Halt::Fork(fork)) => vec![&fork.0, &fork.1],
            Some(Halt::InvalidBlock(certified)) => vec![&**certified],
            None => return,
        };
        let lineage = store.lineage();
        let is_replaced = |certified: &&CertifiedHeader| {
            certified.header.charter < lineage.newest().number
                && !is_signed_by_approvers_of(lineage.newest(), certified)
        };
        if lineage.is_superseded(headers[0].header.charter) || headers.iter().any(is_replaced) {
            (self.halt, self.branches, self.accused) = Default::default();
        }
    }

    fn may_correct(&mut self, with: &Exchange) -> bool {
        self.corrections.entry(with.peer.id).or_default().take(with.now_ms, CORRECTIONS, 1)
    }

    /// Tells a process whose newest charter is `known` of any later epoch.
    pub fn offer_epoch(&mut self, with: &mut Exchange, known: u32) {
        if with.store.lineage().is_superseded(known) && self.may_correct(with) {
            with.send_epoch(known);
        }
    }

    /// A peer that really holds another block answers this chain's header with a fork's proof, or with an epoch.
    pub fn compare_head(&mut self, with: &mut Exchange, head: Head) -> Handled {
        if self.halt.is_none() {
            if with.store.hash_at(head.height).is_some_and(|hash| hash != head.hash)
                && self.show_header(with, head.height)
            {
                let detail =
                    format!("names another block {} than the log's, and shows no certificate", head.height);
                let report = Report::observed(Kind::RivalHead, with.peer.id, None, detail);
                return Err(Denial::unless(Claim::Block(head), report));
            }
        } else if self.may_correct(with)
            && let Some(halt) = &self.halt
        {
            let proof = match halt {
                Halt::Fork(fork) => ChainMessage::Fork(fork.clone()),
                // Whoever has the true block of that height can prove a fork with this one.
                Halt::InvalidBlock(certified) => ChainMessage::Compare(certified.clone()),
            };
            with.out.send(with.peer, proof);
        }
        Ok(())
    }

    /// Returns whether it was time to.
    fn show_header(&mut self, with: &mut Exchange, height: Height) -> bool {
        let certified =
            with.store.header_at(height.min(with.store.head().height)).filter(|_| self.may_correct(with));
        certified
            .map(|certified| with.out.send(with.peer, ChainMessage::Compare(Box::new(certified))))
            .is_some()
    }

    /// Looks at a header that may not belong to this chain.
    pub fn compare_header(&mut self, with: &mut Exchange, theirs: &CertifiedHeader) -> Handled {
        let header = &theirs.header;
        if !with.store.lineage().knows(header.charter) {
            // If an epoch lies between the two chains, the sender will answer this header with it.
            self.show_header(with, header.height);
        }
        with.verify(theirs)?;
        let ours = with.store.header_at(header.height.min(with.store.head().height));
        let fork = Fork(ours.ok_or(Excuse::CannotJudge)?, theirs.clone());
        let lineage = with.store.lineage();
        if !lineage.is_superseded(header.charter) {
            return self.receive_fork(with, &fork);
        }
        // The fork is old news, but this process may be catching up from the branch that lost.
        let has_lost = !lineage.is_void(header)
            && with.store.approvers.contains(&with.peer.id)
            && lineage.is_superseded(with.store.ledger.map().charter().number)
            && lineage.verify_fork(&fork).is_some();
        with.send_epoch(header.charter);
        if has_lost {
            with.store.start_over(with.store.well_before(header.height));
        }
        Ok(())
    }

    /// Finds who is to blame for a block that could not be added.
    pub fn examine(
        &mut self,
        with: &mut Exchange,
        certified: &CertifiedHeader,
        rejection: &Rejection,
    ) -> Handled {
        let height = certified.header.height;
        match rejection {
            Rejection::Uncertified(_) | Rejection::Detached | Rejection::Void => {
                self.compare_header(with, certified)
            }
            Rejection::WrongCharter(_) | Rejection::OtherEntries | Rejection::TooLarge => {
                let detail = format!("sent a block at height {height}, but {rejection}");
                Err(Denial::of(Kind::UncertifiedChain, with.peer.id, detail))
            }
            _ if rejection.is_unknown_rules() => Err(Excuse::CannotJudge.into()),
            _ if self.is_halted() => Err(Excuse::Repeated.into()),
            _ => {
                with.check_keys(&[certified])?;
                self.accusations.extend(certified.certificate.signatures.iter().map(|&(signer, _)| {
                    let detail = format!("certified block {height}, but {rejection}");
                    let evidence = Evidence::Header(Box::new(certified.clone()));
                    Report { evidence, ..Report::observed(Kind::InvalidBlock, signer, None, detail) }
                }));
                self.halt(with.store, Halt::InvalidBlock(Box::new(certified.clone())));
                Ok(())
            }
        }
    }

    pub fn receive_fork(&mut self, with: &mut Exchange, fork: &Fork) -> Handled {
        let charter = fork.0.header.charter.min(fork.1.header.charter);
        if with.store.lineage().is_superseded(charter) {
            with.send_epoch(charter);
            return Ok(());
        }
        let own = with.store.header_at(fork.0.header.height);
        let headers: Vec<_> = [&fork.0, &fork.1].into_iter().chain(&own).collect();
        if !headers.iter().any(|certified| self.is_new_branch(certified)) {
            return Err(Excuse::Repeated.into());
        }
        if with.store.lineage().verify_fork(fork).is_none() {
            // Two genuine headers of one chain prove nothing, and ask for nothing.
            with.verify(&fork.0).and(with.verify(&fork.1))?;
            let is_rival = fork.0.header.height == fork.1.header.height && fork.0.header != fork.1.header;
            return if is_rival { with.check_keys(&[&fork.0, &fork.1]) } else { Ok(()) };
        }
        with.check_keys(&[&fork.0, &fork.1])?;
        for certified in headers {
            if self.is_new_branch(certified) && is_signed_by_approvers_of(&with.store.charter, certified) {
                for known in self.branches.clone() {
                    let mut pair = [known, certified.clone()];
                    pair.sort_by_key(|certified| certified.header.height);
                    let [low, high] = pair;
                    self.accuse(Box::new(Fork(low, high)), with.store, with.out);
                }
                self.branches.push(certified.clone());
            }
        }
        if !matches!(self.halt, Some(Halt::Fork(_))) {
            with.out.send(with.peer, ChainMessage::Fork(Box::new(fork.clone())));
            self.halt(with.store, Halt::Fork(Box::new(fork.clone())));
        }
        Ok(())
    }

    fn is_new_branch(&self, certified: &CertifiedHeader) -> bool {
        self.branches.len() < MAX_BRANCHES
            && self.branches.iter().all(|known| known.header != certified.header)
    }

    /// If the two headers conflict, shows them to the approvers, and reports whoever has not been reported yet.
    fn accuse(&mut self, fork: Box<Fork>, store: &Store, out: &mut Outbox) {
        let Some(signers) = store.lineage().verify_fork(&fork) else { return };
        let names: Vec<_> = signers.iter().map(|&id| store.charter.name(id)).collect();
        let height = fork.0.header.height;
        let detail =
            format!("two certified chains differ at block {height}; {} signed both", names.join(", "));
        // An honest approver may precommit another block in a later round, if liars prevote for it.
        let round = |certified: &CertifiedHeader| (certified.header.height, certified.certificate.round);
        let culprits = if round(&fork.0) == round(&fork.1) {
            signers.into_iter().map(Some).collect()
        } else {
            Vec::from_iter(self.accused.is_empty().then_some(None))
        };
        for culprit in culprits.into_iter().filter(|&culprit| self.accused.insert(culprit)) {
            let (detail, evidence) = (detail.clone(), Evidence::Fork(fork.clone()));
            self.accusations.push(Report { kind: Kind::Fork, culprit, range: None, detail, evidence });
        }
        store.approvers.iter().for_each(|&id| out.send(id, ChainMessage::Fork(fork.clone())));
    }

    fn halt(&mut self, store: &mut Store, halt: Halt) {
        store.files.replace_later(HALT, codec::encode(&halt));
        self.halt = Some(halt);
    }
}
