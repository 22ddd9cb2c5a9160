//! Where the range decides. A copy consents to a step only if its own map and its own senses agree, and
//! accepts a membership, from an entry or a snapshot, only with proof that a majority did.

use std::sync::Arc;

use countersign_chain::{Claim, Denial, Excuse, StepError, VerifiedStep, WarrantError};
use countersign_rules::step::{self, Stage};
use countersign_types::order::{Cause, Change, Consent, Order, Seat, Shape, Step, Task};
use countersign_types::rate::{Bucket, Rate};
use countersign_types::report::{Evidence, Kind, Report};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Body, Index, Summary};
use countersign_types::{Millis, ProcessId, RulesVersion, Signed, Version};

use super::Replica;
use super::moves::UNCONFIRMED_MS;
use crate::host::Host;

/// A node that answered a ping this recently is not dead.
const HEARD_WITHIN_MS: Millis = 1000;
/// A learner that the leader blames must be silent here too, and for this long.
const STALL_SILENCE_MS: Millis = UNCONFIRMED_MS / 2;
/// A follower hears of reads in rounds, which may hold hundreds. So a range counts as busy here at this small
/// part of the load at which it splits.
const BUSY_ONE_IN: u64 = 1000;
/// Time enough for a leader's wish to split to become an order.
const BUSY_FOR_MS: Millis = 60_000;

/// What a copy has seen for itself, beyond its map and which nodes it hears.
#[derive(Default)]
pub(super) struct Seen {
    /// The last consent that it gave, which spares signing it again and verifying it in the entry.
    consent: Option<Box<Signed<Consent>>>,
    /// The version whose learner made no progress while this copy led.
    pub stall: Option<Version>,
    /// The version whose learner the leader blames and this copy does not, and since when.
    disputed: Option<(Version, Millis)>,
    requests: Bucket,
    busy_until: Millis,
}

impl Seen {
    /// Counts a write, or a round of reads, that the leader has brought here.
    pub fn note_request(&mut self, host: &Host) {
        let per_s = host.limits().range_ops_per_s / BUSY_ONE_IN;
        if !self.requests.take(host.time(), Rate { per_s, burst: per_s }, 1) {
            self.busy_until = host.time() + BUSY_FOR_MS;
        }
    }
}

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
    change: &Arc<Change>,
    own: Option<&Signed<Consent>>,
) -> Result<VerifiedStep, Objection> {
    host.chain.verify_step(shape, change, own).map_err(|error| match error {
        StepError::Warrant(WarrantError::Unknown) => {
            Objection::Ahead(Claim::Charter(change.warrant.header.charter))
        }
        forged => Objection::Forged(forged.to_string()),
    })
}

impl Replica {
    /// Checks a membership entry before it is appended.
    pub(super) fn verify_change(
        &self,
        host: &mut Host,
        from: Seat,
        change: &Arc<Change>,
    ) -> Option<VerifiedStep> {
        let objection = match verify(host, self.latest(), change, self.seen.consent.as_deref()) {
            Ok(step) => return Some(step),
            Err(objection) => objection,
        };
        let report = |detail| Report {
            evidence: Evidence::Change {
                shape: self.latest().clone(),
                change: Box::new(Change::clone(change)),
            },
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
        None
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
                shape = verify(host, &shape, change, None)?.next().shape.clone();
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
        if matches!(step, Step::Promote | Step::Join { .. }) && self.awaits_vetting(host) {
            self.vet(host);
        } else if caught_up
            && self.live_leader(host) == Some(from.node)
            && let Some(signature) = self.consent(host, step).map(|own| own.signature)
        {
            self.send_durably(host, from, Body::Consent { version, step, signature });
        }
    }

    pub(super) fn consent(&mut self, host: &mut Host, step: Step) -> Option<&Signed<Consent>> {
        let (order, stage) = self.open_order(host).map(|(order, stage)| (order.clone(), stage))?;
        step::advance(self.shape(), &order, step).ok()?;
        let consent = Consent::to(&order, self.shape().version, step);
        let willing = self.is_ready() && host.is_healthy() && self.agrees(host, &order, stage, step);
        willing.then(|| {
            self.seen.consent.take_if(|last| last.value != consent);
            &**self.seen.consent.get_or_insert_with(|| Box::new(host.chain.identity().sign(consent)))
        })
    }

    /// Whether this copy has seen the reason for the step itself. The leader's word counts for nothing.
    fn agrees(&mut self, host: &mut Host, order: &Order, stage: Stage, step: Step) -> bool {
        let (add, remove, relies_on) = match &order.task {
            Task::Move { add, remove, relies_on, .. } => (*add, *remove, &relies_on[..]),
            Task::Split { .. } => (None, None, &[][..]),
        };
        if stage == Stage::Waiting && !matches!(step, Step::Abandon { .. }) {
            let heard =
                relies_on.iter().filter(|&&node| !planted("skip-r7") && self.can_hear_the_dead(host, node));
            if heard.count() > 0 || host.chain.forked() {
                return false;
            }
        }
        match step {
            Step::AddLearner => true,
            Step::Join { leaving } if stage == Stage::Learning && Some(leaving) == remove => {
                host.chain.map().charter().rules >= RulesVersion::V2
            }
            Step::Promote | Step::Join { .. } => Some(step) == self.promotion(host, order),
            Step::Remove { .. } if planted("skip-r3") => true,
            Step::Remove { seat, failed: true } => {
                host.peers.probe(seat.node);
                let is_named = self.shape().joint.is_some() || [add, remove].contains(&Some(seat));
                self.has_failed(host, seat.node) && (is_named || host.chain.map().is_dead(seat.node))
            }
            Step::Remove { seat, failed: false } => Some(seat) != add,
            Step::Split => self.leader().is_some() || self.sees_need_to_split(host),
            // An order that has not begun can be given back for any reason, since that changes nothing.
            Step::Abandon { stalled: false } => stage == Stage::Waiting || self.is_overtaken(host, order),
            Step::Abandon { stalled: true } => self.sees_stall(host),
        }
    }

    /// The step that seats an order's new copy, against the voter that this copy would have it replace.
    pub(super) fn promotion(&self, host: &mut Host, order: &Order) -> Option<Step> {
        let Task::Move { add, remove, .. } = order.task else { return None };
        let Some(source) = remove.filter(|_| host.chain.map().charter().rules >= RulesVersion::V2) else {
            return Some(Step::Promote);
        };
        let dead = self.dead_voter(host, order).filter(|&seat| Some(seat) != add);
        Some(Step::Join { leaving: dead.unwrap_or(source) })
    }

    /// A voter that the log has declared dead and this copy cannot hear. The order's source comes first.
    pub(super) fn dead_voter(&self, host: &mut Host, order: &Order) -> Option<Seat> {
        let Task::Move { remove, .. } = order.task else { return None };
        remove.into_iter().chain(self.shape().voters.iter().copied()).find(|seat| {
            let is_dead = host.chain.map().is_dead(seat.node);
            is_dead.then(|| host.peers.probe(seat.node));
            is_dead && self.has_failed(host, seat.node)
        })
    }

    /// Whether a death has ended the reason for a move. Repair goes before balance, and cannot be ordered while
    /// another order is open.
    pub(super) fn is_overtaken(&self, host: &Host, order: &Order) -> bool {
        let is_dead = |seat: &Seat| host.chain.map().is_dead(seat.node);
        let is_balance = matches!(order.task, Task::Move { cause: Cause::Balance, .. });
        self.shape().learner.iter().any(is_dead) || (is_balance && self.shape().voters.iter().any(is_dead))
    }

    /// Each split draws a new window, so a leader must not get one for the asking.
    fn sees_need_to_split(&self, host: &Host) -> bool {
        host.chain.map().is_endorsed_split(self.range())
            || self.estimated_bytes() > host.limits().range_bytes / 2
            || host.time() < self.seen.busy_until
            || planted("skip-split-need")
    }

    /// A skipped learner lets another node into the window, and a leader can starve any learner. So one that
    /// answers here, and has room, is to blame only if it also made no progress while this copy led.
    fn sees_stall(&mut self, host: &mut Host) -> bool {
        let (Some(learner), version, now) = (self.shape().learner, self.shape().version, host.time()) else {
            return false;
        };
        host.peers.probe(learner.node);
        let is_silent = host.peers.silent_for(learner.node, now) >= STALL_SILENCE_MS;
        if is_silent || host.is_full(learner.node) || self.seen.stall == Some(version) {
            return true;
        }
        self.seen.disputed.take_if(|(disputed, _)| *disputed != version);
        let (_, since) = *self.seen.disputed.get_or_insert((version, now));
        // By now an honest leader has handed over.
        if let Some(leader) = self.live_leader(host).filter(|_| now - since >= UNCONFIRMED_MS * 3 / 2) {
            let detail =
                format!("it calls {} stalled, which answers", host.chain.charter().name(learner.node));
            host.report(Kind::StallDisputed, leader, Some(self.range()), detail);
            self.seen.disputed = None;
        }
        false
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
