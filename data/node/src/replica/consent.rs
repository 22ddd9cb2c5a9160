//! Where the range decides. A copy consents to a step only if its own map and its own senses agree, and
//! accepts a membership, from an entry or a snapshot, only with proof that a majority did.

use countersign_chain::{Claim, Denial, Excuse, WarrantError};
use countersign_rules::step::{self, Advance, Stage};
use countersign_types::order::{Change, Consent, Order, Seat, Shape, Step, Task};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Body, Index, Summary};
use countersign_types::{Millis, ProcessId, Signature, Signed, Version};

use super::Replica;
use crate::host::Host;

/// A node that answered a ping this recently is not dead.
const HEARD_WITHIN_MS: Millis = 1000;

/// Why a claimed membership is not accepted.
enum Objection {
    /// It rests on something that this node's chain does not hold, or not yet.
    Ahead(Claim),
    /// The map has moved on, as it does while a deposed leader still sends.
    Outdated,
    Forged(String),
}

fn verify(
    host: &mut Host,
    shape: &Shape,
    change: &Change,
    own: Option<&Signed<Consent>>,
) -> Result<Advance, Objection> {
    match host.chain.verify_warrant(&change.warrant) {
        Ok(order) => {
            let (cluster, charter) = (&host.chain.identity().cluster, host.chain.charter());
            step::check(cluster, charter, shape, &order, change, own)
                .map_err(|why| Objection::Forged(why.to_string()))
        }
        Err(WarrantError::Unknown) => Err(Objection::Ahead(Claim::Charter(change.warrant.header.charter))),
        Err(forged) => Err(Objection::Forged(format!("R4: {forged}"))),
    }
}

impl Replica {
    /// Checks a membership entry before it is appended.
    pub(super) fn verify_change(&self, host: &mut Host, from: Seat, change: &Change) -> bool {
        let Err(objection) = verify(host, self.latest(), change, self.consented.as_deref()) else {
            return true;
        };
        let report = |detail| Report {
            evidence: Evidence::Change { shape: self.latest().clone(), change: Box::new(change.clone()) },
            ..Report::observed(Kind::ForgedMembership, from.node, Some(self.range()), detail)
        };
        match objection {
            Objection::Ahead(claim) => {
                let report = report(format!("R4: the warrant names {claim}, which does not exist"));
                host.chain.refuse(host.now, from.node, Denial::unless(claim, report));
            }
            Objection::Outdated => host.chain.refuse(host.now, from.node, Excuse::Late.into()),
            Objection::Forged(detail) => {
                host.chain.report(host.now, report(detail));
                host.shun(from.node);
            }
        }
        false
    }

    /// Checks that a snapshot's shape is the map's, or follows from it by certified steps.
    pub(super) fn verify_summary(&self, host: &mut Host, from: Seat, summary: &Summary) -> bool {
        if summary.shape.range != self.range() {
            return false;
        }
        match Self::derive_shape(host, summary) {
            Ok(()) => true,
            Err(_) if planted("skip-snapshot-check") => summary.shape.span.start == self.shape().span.start,
            Err(Objection::Ahead(claim)) => {
                let detail = format!("its snapshot rests on {claim}, which the log does not hold");
                let report = Report::observed(Kind::ForgedSnapshot, from.node, Some(self.range()), detail);
                host.chain.refuse(host.now, from.node, Denial::unless(claim, report));
                false
            }
            Err(Objection::Outdated) => {
                host.chain.refuse(host.now, from.node, Excuse::Late.into());
                false
            }
            Err(Objection::Forged(detail)) => {
                host.report(Kind::ForgedSnapshot, from.node, Some(self.range()), detail);
                host.shun(from.node);
                false
            }
        }
    }

    fn derive_shape(host: &mut Host, summary: &Summary) -> Result<(), Objection> {
        let ahead = |version| Objection::Ahead(Claim::Version(summary.shape.range, version));
        let mut shape = host.chain.map().shape(summary.shape.range).ok_or(ahead(0))?;
        let first_step = summary.steps.first().map_or(shape.version, |change| change.version);
        if summary.shape.version < shape.version || first_step > shape.version || host.chain.forked() {
            let objection = if first_step > shape.version { ahead(first_step) } else { Objection::Outdated };
            return if summary.shape == shape { Ok(()) } else { Err(objection) };
        }
        for change in &summary.steps {
            if change.version >= shape.version {
                shape = verify(host, &shape, change, None)?.shape;
            }
        }
        if shape == summary.shape {
            Ok(())
        } else {
            Err(Objection::Forged("its snapshot has members or keys that no certified step leads to".into()))
        }
    }

    /// The open order in this node's own map, if it applies to the committed shape.
    pub(super) fn open_order<'a>(&self, host: &'a Host) -> Option<(&'a Order, Stage)> {
        let order = host.chain.map().order(self.range())?;
        Some((order, step::stage(self.shape(), order)?))
    }

    pub(super) fn handle_ask_consent(
        &mut self,
        host: &mut Host,
        from: Seat,
        version: Version,
        step: Step,
        through: Index,
    ) {
        // One change at a time: the step before must be committed, and no other under way.
        let caught_up =
            self.shape().version == version && self.proposed.is_empty() && self.applied() >= through;
        if step == Step::Promote && self.awaits_vetting(host) {
            self.vet(host);
        } else if caught_up
            && self.live_leader(host) == Some(from.node)
            && let Some(signature) = self.consent(host, step)
        {
            self.send_durably(host, from, Body::Consent { version, step, signature });
        }
    }

    pub(super) fn consent(&mut self, host: &mut Host, step: Step) -> Option<Signature> {
        let order = self.open_order(host)?.0.clone();
        step::advance(self.shape(), &order, step).ok()?;
        let consent = Consent::to(&order, self.shape().version, step);
        let willing = self.is_ready() && host.is_healthy() && self.agrees(host, &order, step);
        willing.then(|| {
            self.consented.take_if(|last| last.value != consent);
            self.consented.get_or_insert_with(|| Box::new(host.chain.identity().sign(consent))).signature
        })
    }

    /// The checks that rest on what this copy can see for itself.
    fn agrees(&self, host: &mut Host, order: &Order, step: Step) -> bool {
        let starts = order.version == self.shape().version && !matches!(step, Step::Abandon { .. });
        if starts && host.chain.forked() {
            return false;
        }
        let Task::Move { add, remove, relies_on, .. } = &order.task else { return true };
        if starts && !planted("skip-r7") {
            let heard: Vec<_> =
                relies_on.iter().filter(|&&node| self.can_hear_the_dead(host, node)).collect();
            if !heard.is_empty() {
                return false;
            }
        }
        match step {
            Step::Remove { seat, failed: true } if !planted("skip-r3") => {
                let named = [add, remove].contains(&&Some(seat));
                host.peers.probe(seat.node);
                self.has_failed(host, seat.node) && (named || host.chain.map().is_dead(seat.node))
            }
            _ => true,
        }
    }

    pub(super) fn has_failed(&self, host: &Host, node: ProcessId) -> bool {
        node != host.me && (!host.hears(node) || host.chain.charter().role(node).is_none())
    }

    /// R7. True until a probe of the node has failed.
    fn can_hear_the_dead(&self, host: &mut Host, node: ProcessId) -> bool {
        if self.has_failed(host, node) {
            return false;
        }
        host.peers.probe(node);
        if node == host.me || host.peers.answered_within(node, HEARD_WITHIN_MS, host.time()) {
            let detail =
                format!("a move relies on the death of {}, which answers", host.chain.charter().name(node));
            let report = Report {
                culprit: None,
                ..Report::observed(Kind::DeathDisputed, node, Some(self.range()), detail)
            };
            host.chain.report(host.now, report);
        }
        true
    }
}
