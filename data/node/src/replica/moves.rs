//! The leader carries out the range's open order, a step at a time: it chooses the step, gathers consents,
//! and proposes it. Any later leader picks up from the committed shape.

use countersign_chain::PendingStep;
use countersign_rules::step::Stage;
use countersign_types::order::{Order, Seat, Statement, Step, Task};
use countersign_types::sabotage::planted;
use countersign_types::wire::replica::{Action, Body, Cursor};
use countersign_types::{Limits, Millis, ProcessId, Signature, Version};

use super::Replica;
use crate::host::Host;

const ASK_AGAIN_MS: Millis = 100;
/// In a flood an answer is more likely late than lost, and asking again makes it later.
const ASK_AGAIN_IN_A_RUSH_MS: Millis = 500;
/// An order whose first step finds no majority for this long is given back.
const REFUSED_AFTER_MS: Millis = 5000;
/// A new voter must be silent for this long before its move is undone.
const UNDO_AFTER_MS: Millis = 3000;
/// A leader hands over if the other voters have not confirmed for this long that its learner is stalled.
pub(super) const UNCONFIRMED_MS: Millis = 4000;
/// The least time that a learner gets, however short the charter's time for a death.
const LEAST_PATIENCE_MS: Millis = 10_000;
/// A learner that copies more slowly than this is stalled.
const SLOWEST_BYTES_PER_MS: u64 = 1000;
/// The time allowed for a piece that is mostly tombstones.
const TOMBSTONE_PIECE_MS: Millis = 500;

/// The leader's work on the step out of one version.
pub struct Errand {
    version: Version,
    since: Millis,
    /// Extra time that the learner has earned.
    credit_ms: Millis,
    /// Where the last piece of tombstones that it pulled ended.
    excused_to: Cursor,
    /// Whether the learner has been given time for the other copies that are queued on its node.
    queued: bool,
    /// The step that it asks consent for, and since when.
    pending: Option<(PendingStep, Millis)>,
    ask_at: Millis,
}

impl Replica {
    pub(super) fn poll_order(&mut self, host: &mut Host) -> bool {
        let Some((order, stage)) = self.leader().and_then(|_| self.open_order(host)) else { return false };
        if !self.serves() || !self.proposed.is_empty() || self.is_handing_over() {
            return true;
        }
        if let (Stage::Waiting, Task::Move { add: Some(_), .. }) = (stage, &order.task)
            && self.leader().is_some_and(|leader| leader.errand.is_none())
            && !host.rush.may_start(host.time(), &host.chain, order.range)
        {
            self.doze(host);
            return false;
        }
        let (order, version, now) = (order.clone(), self.shape().version, host.time());
        let previous = self.leader_mut().and_then(|leader| leader.errand.take());
        let mut errand = previous.filter(|errand| errand.version == version).unwrap_or_else(|| {
            Box::new(Errand {
                version,
                since: now,
                credit_ms: 0,
                excused_to: Cursor::START,
                queued: false,
                pending: None,
                ask_at: 0,
            })
        });
        if !self.hears_majority(host) {
            // Nothing can go on, and that is no fault of the learner.
            errand.since = now;
        }
        let step = self.next_step(host, &order, stage, &mut errand);
        if step != errand.pending.as_ref().map(|(pending, _)| pending.step()) {
            let pending = step.and_then(|step| host.chain.begin_step(self.shape(), step));
            (errand.pending, errand.ask_at) = (pending.map(|pending| (pending, now)), 0);
        }
        self.gather(host, &mut errand);
        if let Some(leader) = self.leader_mut() {
            leader.errand = Some(errand);
        }
        self.wake(host);
        true
    }

    fn next_step(
        &mut self,
        host: &mut Host,
        order: &Order,
        stage: Stage,
        errand: &mut Errand,
    ) -> Option<Step> {
        let (now, give_up) = (host.time(), Some(Step::Abandon { stalled: false }));
        let refused = stage == Stage::Waiting && now - errand.since >= REFUSED_AFTER_MS;
        let Task::Move { add, remove, .. } = order.task else {
            // Any one voter can have a split ordered, and each split draws a new window. So the leader goes
            // along only with what operators signed, or what it found necessary itself.
            let wanted = self.leader()?.growth.wanted_split(self.shape());
            let own = matches!(&order.task, Task::Split { at, .. } if wanted.as_ref() == Some(at));
            let justified =
                own || host.chain.map().is_endorsed_split(self.range()) || planted("skip-split-need");
            return if justified && !refused { Some(Step::Split) } else { give_up };
        };
        match (stage, add) {
            (Stage::Waiting, _) if refused => give_up,
            (Stage::Waiting | Stage::Learning, _) if self.is_overtaken(host, order) => give_up,
            (Stage::Waiting, Some(_)) => Some(Step::AddLearner),
            (Stage::Learning, Some(learner)) => {
                if self.is_stalled(host, learner, errand) && !planted("skip-stall") {
                    self.seen.stall = Some(errand.version);
                    return Some(Step::Abandon { stalled: true });
                }
                let keeps_up = self.leader()?.keeps_up(learner.node, self.applied());
                self.promotion(host, order).filter(|_| keeps_up && host.hears(learner.node))
            }
            _ => {
                let joint = self.shape().joint;
                let lost = add.filter(|seat| host.peers.silent_for(seat.node, now) >= UNDO_AFTER_MS);
                let seat =
                    self.dead_voter(host, order).or(lost).or(joint.map(|joint| joint.leaving)).or(remove)?;
                if joint.is_some_and(|joint| ![joint.leaving, joint.joining].contains(&seat)) {
                    return Some(Step::Join { leaving: seat });
                }
                // The leader hands over rather than remove itself.
                (seat.node != host.me)
                    .then(|| Step::Remove { seat, failed: self.has_failed(host, seat.node) })
            }
        }
    }

    /// Whether the range has an order that it has yet to finish.
    pub fn is_moving(&self, host: &Host) -> bool {
        self.open_order(host).is_some()
    }

    /// Whether the open order would fare better under another leader than `node`: its next step removes `node`,
    /// or `node` blames a copy that the other voters will have to try for themselves.
    pub(super) fn should_not_lead(&self, host: &Host, node: ProcessId) -> bool {
        let Some((order, stage)) = self.open_order(host) else { return false };
        let Task::Move { add, remove, .. } = order.task else { return false };
        let leaving = self.shape().joint.map(|joint| joint.leaving).or(remove);
        let is_leaving =
            leaving.is_some_and(|seat| seat.node == node) && (add.is_none() || stage >= Stage::Joint);
        let pending = self.leader().and_then(|leader| leader.errand.as_ref()?.pending.as_ref());
        is_leaving
            || pending.is_some_and(|(pending, since)| {
                pending.step() == Step::Abandon { stalled: true }
                    && pending.has(node)
                    && host.time() - since >= UNCONFIRMED_MS
            })
    }

    pub fn learner_patience_ms(limits: &Limits) -> Millis {
        limits.dead_after_ms.max(LEAST_PATIENCE_MS)
    }

    fn is_stalled(&self, host: &mut Host, learner: Seat, errand: &mut Errand) -> bool {
        let patience = Self::learner_patience_ms(host.limits());
        // Waiting in a queue excuses slowness, but not silence.
        if host.peers.silent_for(learner.node, host.time()).min(host.time() - errand.since) >= patience {
            return true;
        }
        let overdue = |errand: &Errand| host.time() - errand.since >= patience + errand.credit_ms;
        if overdue(errand) && !std::mem::replace(&mut errand.queued, true) {
            let map = host.chain.map();
            let arriving = |range| {
                map.order(range).is_some() && !map.voters(range).iter().any(|s| s.node == learner.node)
            };
            let queued =
                map.ranges_on(learner.node).into_iter().filter(|&range| arriving(range)).count() as u64;
            let each_ms =
                host.limits().range_bytes.saturating_mul(1000) / host.limits().repair_bytes_per_s.max(1);
            errand.credit_ms += 2 * queued.saturating_sub(1) * each_ms.min(3_600_000);
        }
        overdue(errand)
    }

    /// Each piece that the learner pulls or has compared earns it time, up to what twice the range could take.
    pub(super) fn credit_learner(&mut self, host: &Host, puller: Seat) {
        let most = 2 * self.estimated_bytes().min(u64::MAX / 2) / SLOWEST_BYTES_PER_MS;
        if self.shape().learner == Some(puller)
            && let Some(errand) = self.leader_mut().and_then(|leader| leader.errand.as_mut())
            && errand.credit_ms < most
        {
            errand.credit_ms += host.options.piece_bytes as u64 / SLOWEST_BYTES_PER_MS;
        }
    }

    /// A range may hold far more tombstones than data, and that is no fault of the learner. So each piece that
    /// they cut short earns it time beyond that bound, but only once.
    pub(super) fn excuse_tombstones(&mut self, host: &Host, puller: Seat, from: &Cursor, next: &Cursor) {
        if self.shape().learner == Some(puller)
            && let Some(errand) = self.leader_mut().and_then(|leader| leader.errand.as_mut())
            && *from >= errand.excused_to
        {
            errand.excused_to = next.clone();
            errand.since = host.time().min(errand.since + TOMBSTONE_PIECE_MS);
        }
    }

    /// Asks for the consents that are missing, and proposes the step once there are enough.
    fn gather(&mut self, host: &mut Host, errand: &mut Errand) {
        let Some((pending, _)) = &mut errand.pending else { return };
        let step = pending.step();
        if host.time() >= errand.ask_at {
            let wait_ms = if host.rush.is_on() { ASK_AGAIN_IN_A_RUSH_MS } else { ASK_AGAIN_MS };
            errand.ask_at = host.time() + host.peers.patience(wait_ms);
            if !pending.has(host.me)
                && let Some(own) = self.consent(host, step)
            {
                pending.add_own(own);
            }
            let (version, through) = (errand.version, self.applied());
            let counts = |seat: &Seat| match step {
                Step::Promote | Step::Join { .. } => true,
                Step::Remove { seat: leaving, .. } => *seat != leaving,
                _ => self.shape().voters.contains(seat),
            };
            let missing =
                self.shape().members().filter(|seat| seat.node != host.me && !pending.has(seat.node));
            for seat in missing.filter(counts).collect::<Vec<_>>() {
                if host.hears(seat.node) {
                    self.tell_commit(host, seat);
                    self.send(host, seat, Body::AskConsent { version, step, through });
                }
            }
        }
        if let Ok(verified) = pending.finish() {
            errand.pending = None;
            let entry = Action::Change(verified.change().clone());
            self.expect_step(host, verified);
            self.propose(host, entry);
            self.track_members(host);
        }
    }

    pub(super) fn handle_consent(
        &mut self,
        host: &mut Host,
        from: Seat,
        version: Version,
        step: Step,
        signature: Signature,
    ) {
        let errand = self.leader_mut().and_then(|leader| leader.errand.as_mut());
        let pending = errand.filter(|errand| errand.version == version).and_then(|e| e.pending.as_mut());
        if let Some((pending, _)) = pending.filter(|(pending, _)| pending.step() == step) {
            pending.add(&host.chain, from.node, signature);
            self.poll_order(host);
        }
    }

    /// What this copy has to tell the log, if the map does not show it yet.
    pub fn statement(&self, host: &Host) -> Option<Statement> {
        let (shape, map) = (self.shape(), host.chain.map());
        let (range, version) = (shape.range, shape.version);
        if map.version(range)? >= version {
            let at = self.leader()?.growth.wanted_split(shape)?;
            return map.order(range).is_none().then_some(Statement::WantSplit { range, version, at });
        }
        let ending = self.summary.ending.clone().filter(|_| shape.has_voter(host.me))?;
        let ordered = self.summary.steps.last()?.warrant.order.version;
        Some(Statement::Finished { range, ordered, version, voters: shape.voters.clone(), ending })
    }
}
