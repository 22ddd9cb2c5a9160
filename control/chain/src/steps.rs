//! Membership entries that have been verified, as a type. A copy appends and applies nothing else, so a check
//! that is left out does not compile.
//!
//! A leader gathers consents in a [`PendingStep`], and a follower gives [`ChainClient::verify_step`] the entry
//! that it was sent. Both count consents in the same way.

use std::sync::Arc;

use countersign_rules::step::{self, Advance, StepRefusal};
use countersign_types::block::{CertifiedHeader, Warrant};
use countersign_types::order::{Change, Consent, Shape, Step};
use countersign_types::{ProcessId, Signature, Signed};

use crate::confirmation::is_signed_by_approvers_of;
use crate::{ChainClient, WarrantError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StepError {
    #[error("R4: {0}")]
    Warrant(#[from] WarrantError),
    #[error(transparent)]
    Refused(#[from] StepRefusal),
    #[error("R4: it rests on keys that have been replaced, and on an order that the log does not hold")]
    ReplacedKeys,
    /// It may be genuine, but only a map that has reached its block can tell.
    #[error("it rests on keys that have been replaced, and on a block that is not known here yet")]
    Early,
    /// It may be genuine. The copy must do without it, and take an image that the map vouches for.
    #[error("it rests on keys that have been replaced, and on an order that has ended")]
    Outdated,
}

/// A legal step of a certified order, with the genuine consents that it has so far.
#[derive(Debug)]
pub struct PendingStep {
    shape: Shape,
    change: Change,
    consent: Consent,
    next: Advance,
}

/// A legal step of a certified order, to which enough voters have consented.
#[derive(Clone, Debug)]
pub struct VerifiedStep {
    change: Arc<Change>,
    next: Advance,
}

impl ChainClient {
    /// For a leader: starts on a step of the range's open order in this process's own map.
    pub fn begin_step(&self, shape: &Shape, step: Step) -> Option<PendingStep> {
        PendingStep::new(shape, self.warrant(shape.range)?, step).ok()
    }

    /// For a follower: checks an entry by the charters and `shape`, so that a copy whose log lags can take it.
    /// `own` is a consent that this process signed, and so need not verify.
    pub fn verify_step(
        &self,
        shape: &Shape,
        change: &Arc<Change>,
        own: Option<&Signed<Consent>>,
    ) -> Result<VerifiedStep, StepError> {
        let pending = self.verify_in_its_time(shape, change, own)?;
        self.check_replaced_keys(&pending)?;
        Ok(VerifiedStep { change: change.clone(), next: pending.next })
    }

    /// For a step that is [outdated](StepError::Outdated) only because keys were replaced before its order ended. The caller
    /// must know in another way that it is no forgery.
    pub fn verify_past_step(&self, shape: &Shape, change: &Arc<Change>) -> Option<VerifiedStep> {
        let is_of_this_map = self.map().version(shape.range).is_some()
            && !self.ledger().lineage().is_void(&change.warrant.header);
        let pending = self.verify_in_its_time(shape, change, None).ok().filter(|_| is_of_this_map)?;
        Some(VerifiedStep { change: change.clone(), next: pending.next })
    }

    fn verify_in_its_time(
        &self,
        shape: &Shape,
        change: &Change,
        own: Option<&Signed<Consent>>,
    ) -> Result<PendingStep, StepError> {
        self.verify_warrant(&change.warrant)?;
        if change.version != shape.version {
            return Err(StepRefusal::WrongVersion.into());
        }
        let mut pending = PendingStep::new(shape, change.warrant.clone(), change.step)?;
        for seat in shape.members() {
            // Only a node's first signature is tried, so that repeating it cannot multiply the work.
            let Some(&(node, signature)) = change.consents.iter().find(|(node, _)| *node == seat.node) else {
                continue;
            };
            match own.filter(|own| (own.signer, own.signature) == (node, signature)) {
                Some(own) => pending.add_own(own),
                None => pending.add(self, node, signature),
            }
        }
        pending.check_consents()?;
        Ok(pending)
    }

    /// Whoever has keys that were replaced can sign any past. So a step that needs one of them counts only while
    /// this process's own map holds its order open.
    fn check_replaced_keys(
        &self,
        PendingStep { shape, change, consent, .. }: &PendingStep,
    ) -> Result<(), StepError> {
        let (Warrant { order, header, certificate, .. }, today, map) =
            (&*change.warrant, self.charter(), self.map());
        if header.charter >= today.number || map.order(order.range) == Some(order) {
            return Ok(());
        }
        let consents_today = |node| {
            let key = today.role(node).and(today.member(node)).map(|member| member.key);
            let signature = change.consents.iter().find(|(signer, _)| *signer == node);
            key.zip(signature).is_some_and(|(key, (_, it))| key.verifies(&header.cluster, consent, it))
        };
        let certified = CertifiedHeader { header: header.clone(), certificate: certificate.clone() };
        if is_signed_by_approvers_of(today, &certified)
            && step::check_consents(shape, change.step, consents_today).is_ok()
        {
            return Ok(());
        }
        let lineage = self.ledger().lineage();
        if lineage.is_void(header) {
            // A range may have begun an order of the branch that lost, and must end it for the map to adopt that.
            let is_adopting = map.is_adopting() || lineage.is_superseded(map.charter().number);
            return if is_adopting { Ok(()) } else { Err(StepError::Outdated) };
        }
        Err(if header.height > map.height() {
            StepError::Early
        } else if map
            .version(order.range)
            .map_or(map.is_replaced(order.range), |version| version > order.version)
        {
            StepError::Outdated
        } else {
            StepError::ReplacedKeys
        })
    }
}

impl PendingStep {
    fn new(shape: &Shape, warrant: Arc<Warrant>, step: Step) -> Result<Self, StepRefusal> {
        let (next, version) = (step::advance(shape, &warrant.order, step)?, shape.version);
        let consent = Consent::to(&warrant.order, version, step);
        let change = Change { warrant, version, step, consents: Vec::new() };
        Ok(Self { shape: shape.clone(), change, consent, next })
    }

    pub fn step(&self) -> Step {
        self.change.step
    }

    pub fn has(&self, node: ProcessId) -> bool {
        self.change.consents.iter().any(|(signer, _)| *signer == node)
    }

    /// Counts a consent if it is genuine. A key that was replaced or retired still counts for the orders that
    /// were certified before that, whose entries a lagging copy may have yet to check.
    pub fn add(&mut self, chain: &ChainClient, node: ProcessId, signature: Signature) {
        // The charter file may know of a new key before the log has brought it here.
        let newest = chain.charter().serving().find(|(id, _)| *id == node).map(|(_, member)| member.key);
        let logged = chain.ledger().lineage().keys_since(self.change.warrant.header.charter, node);
        let mut keys = newest.into_iter().chain(logged.filter(|key| Some(*key) != newest));
        if !self.has(node)
            && keys.any(|key| key.verifies(&chain.identity().cluster, &self.consent, &signature))
        {
            self.change.consents.push((node, signature));
        }
    }

    /// Counts a consent that this process has just signed.
    pub fn add_own(&mut self, own: &Signed<Consent>) {
        if !self.has(own.signer) && own.value == self.consent {
            self.change.consents.push((own.signer, own.signature));
        }
    }

    fn check_consents(&self) -> Result<(), StepRefusal> {
        step::check_consents(&self.shape, self.change.step, |node| self.has(node))
    }

    pub fn finish(&self) -> Result<VerifiedStep, StepRefusal> {
        self.check_consents()?;
        Ok(VerifiedStep { change: Arc::new(self.change.clone()), next: self.next.clone() })
    }
}

impl VerifiedStep {
    /// For an entry that is read back from this copy's own log, which it entered as a verified step. Its
    /// signatures cannot be checked again at a start, when the charters may not have arrived yet.
    pub fn from_own_log(shape: &Shape, change: Arc<Change>) -> Result<Self, StepRefusal> {
        Ok(Self { next: step::advance(shape, &change.warrant.order, change.step)?, change })
    }

    pub fn change(&self) -> &Arc<Change> {
        &self.change
    }

    /// What the step leads to.
    pub fn next(&self) -> &Advance {
        &self.next
    }
}
