//! The leader carries out the range's open order, a step at a time: it chooses the step, gathers consents,
//! and proposes it. Any later leader picks up from the committed shape.

use countersign_chain::{PendingStep, VerifiedStep};
use countersign_raft::{Environment, Index};
use countersign_rules::SplitReason;
use countersign_rules::step::Stage;
use countersign_types::order::{Consent, Order, Seat, Step, Task};
use countersign_types::wire::replica::Body;
use countersign_types::{Bytes, Millis, ProcessId, Signature, Signed, Version};

use super::consent::{
    is_degraded, is_free, is_given_up, is_overtaken, is_starved, is_unfit, lost_voter, may_give_back,
    must_be_undone, promotion,
};
use super::resize;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::merge;
use crate::range::state::State;
use crate::trust::signers;
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Driver {
    /// The scheduler has given a new move its turn.
    may_start: bool,
    /// Until then its move takes up room among those that the node is starting.
    starting_until: Millis,
    /// A merge now would leave every snapshot open.
    pub keeps_snapshots: bool,
    work: Option<Box<Work>>,
    /// The nodes whose copies have been found wrong in this term, each with the latest entry that showed it.
    diverged: Vec<(ProcessId, Index)>,
}

/// The work on the step out of one version.
#[derive(Default)]
struct Work {
    version: Version,
    since: Millis,
    /// Extra time that the learner has earned.
    credit_ms: Millis,
    /// Whether the learner has been given time for the other copies that are queued on its node.
    has_queue_credit: bool,
    /// What it has pulled of its latest image, once it has asked for one.
    pulled_bytes: Option<u64>,
    /// The step that it asks consent for, and since when.
    pending: Option<(PendingStep, Millis)>,
    /// What it had applied then. A voter that trails by a steady time would never reach its latest entry.
    through: Index,
    ask_at: Millis,
    merge: merge::steps::Attempt,
}

pub enum Next {
    Wait,
    /// It has asked for consents, which voters give only if they know what is committed.
    Asked(Step),
    Propose(Box<VerifiedStep>),
}

impl Driver {
    pub fn allow_start(&mut self, env: &Env) {
        (self.may_start, self.starting_until) = (true, env.now() + STARTING_MS);
    }

    /// `split_at` is where this leader itself finds that the range should split.
    pub fn drive(&mut self, copy: &State, split_at: Option<&Bytes>, env: &Env, out: &mut Actions) -> Next {
        let Some((order, stage)) = copy.open_order(env) else {
            self.work = None;
            return Next::Wait;
        };
        let (version, now) = (copy.shape().version, env.now());
        self.work.take_if(|work| work.version != version);
        let is_new_move = stage == Stage::Waiting && !order.task.arriving().is_empty();
        if is_new_move && self.work.is_none() && !self.may_start {
            out.need(queue_for(copy, env));
            return Next::Wait;
        }
        let is_starting = now < self.starting_until
            && (stage != Stage::Learning || copy.estimated_bytes() < SLOW_TO_COPY_BYTES);
        out.need(if is_starting { Duty::PollStart } else { Duty::PollOrder });
        if !copy.is_steady() {
            return Next::Wait;
        }
        self.may_start = false;
        let work = self.work.get_or_insert_with(|| Box::new(Work { version, since: now, ..Work::default() }));
        if !copy.raft.hears_majority(env) {
            // Nothing can go on, and that is no fault of the learner.
            work.since = now;
        }
        let step = work.choose(copy, (order, stage), (split_at, self.keeps_snapshots), env, out);
        if step != work.pending.as_ref().map(|(pending, _)| pending.step()) {
            let pending = step.and_then(|step| env.chain.begin_step(copy.shape(), step));
            (work.pending, work.ask_at) = (pending.map(|pending| (pending, now)), 0);
            work.through = copy.applied();
        }
        work.gather(copy, env, out)
    }

    /// `own` is the last consent that this copy signed, which need not be verified.
    pub fn add_consent(
        &mut self,
        (from, version, step): (ProcessId, Version, Step),
        signature: Signature,
        own: Option<&Signed<Consent>>,
        env: &Env,
    ) {
        let pending =
            self.work.as_mut().filter(|work| work.version == version).and_then(|w| w.pending.as_mut());
        match (pending.filter(|(pending, _)| pending.step() == step), own.filter(|own| own.signer == from)) {
            (Some((pending, _)), Some(own)) => pending.add_own(own),
            (Some((pending, _)), None) => pending.add(&env.chain, from, signature),
            (None, _) => {}
        }
    }

    /// The node's copy is about to give up its data, so its consent no longer shows that it has caught up.
    pub fn void_consent(&mut self, node: ProcessId, index: Index) {
        let earlier = self.diverged.extract_if(.., |(other, _)| *other == node).map(|(_, index)| index);
        let latest = earlier.fold(index, Index::max);
        self.diverged.push((node, latest));
        self.work.iter_mut().for_each(|work| _ = work.pending.take_if(|(pending, _)| pending.has(node)));
    }

    /// The entry that has shown the node's copy to be wrong, unless it has been rebuilt since.
    pub fn verdict_against(&self, node: ProcessId, rebuilt_at: Index) -> Option<Index> {
        self.diverged.iter().find(|&&(other, index)| other == node && index > rebuilt_at).map(|it| it.1)
    }

    /// The learner's image has come further. Each such step earns it time, up to what twice the range could take.
    pub fn credit(&mut self, copy: &State, seat: Seat, env: &Env) {
        // The charter's rate is shared by the images that a node takes at once, and halved on a busy one.
        let share_per_s = env.limits().repair_bytes_per_s / (2 * CONCURRENT_IMAGES as u64);
        let step_bytes = env.options.piece_bytes as u64;
        let step_ms = (step_bytes.max(WALK_BYTES as u64) / SLOWEST_BYTES_PER_MS)
            .max(step_bytes * 1000 / share_per_s.max(1));
        let most_ms = copy.estimated_bytes().div_ceil(step_bytes).saturating_mul(2 * step_ms);
        if let Some(work) = self.learner_work(copy, seat).filter(|work| work.credit_ms < most_ms) {
            work.credit_ms += step_ms;
        }
    }

    /// The learner has pulled this much of its image, from any holder.
    pub fn note_pulled(&mut self, copy: &State, seat: Seat, bytes: u64, env: &Env) {
        if self
            .learner_work(copy, seat)
            .is_some_and(|work| work.pulled_bytes.replace(bytes).unwrap_or(0) < bytes)
        {
            self.credit(copy, seat, env);
        }
    }

    fn learner_work(&mut self, copy: &State, seat: Seat) -> Option<&mut Work> {
        self.work.as_deref_mut().filter(|_| copy.shape().learner == Some(seat))
    }

    /// What the destination of the open move has yet to pull, at most.
    pub fn bytes_to_copy(&self, copy: &State, env: &Env) -> u64 {
        let Some((order, Stage::Waiting | Stage::Learning)) = copy.open_order(env) else { return 0 };
        let unready = order.task.arriving().iter().filter(|seat| !copy.raft.is_follower_ready(seat.node));
        let pulled_bytes = self.work.as_ref().and_then(|work| work.pulled_bytes).unwrap_or(0);
        (unready.count() as u64 * copy.estimated_bytes()).saturating_sub(pulled_bytes)
    }

    /// Whether the open order would fare better under another leader than `node`: its next step removes `node`,
    /// or `node` blames a copy that the other voters will have to try for themselves.
    pub fn should_not_lead(&self, copy: &State, node: ProcessId, env: &Env) -> bool {
        let Some((order, stage)) = copy.open_order(env) else { return false };
        let is_leaving = match order.task {
            Task::Move { add, remove, .. } => {
                let is_undone = must_be_undone(copy, order, env, &mut Actions::default());
                let leaving =
                    if is_undone { add } else { copy.shape().joint.map(|joint| joint.leaving).or(remove) };
                leaving.is_some_and(|seat| seat.node == node) && (add.is_none() || stage >= Stage::Joint)
            }
            // Even one that is joining leaves again if the second stalls.
            Task::Resize { .. } => copy.shape().minors.contains(&Some(node)),
            _ => return false,
        };
        let blames_alone = |(pending, since): &(PendingStep, Millis)| {
            pending.step() == Step::Abandon { stalled: true }
                && pending.has(node)
                && env.now() - since >= UNCONFIRMED_MS
        };
        is_leaving || self.work.as_ref().is_some_and(|work| work.pending.as_ref().is_some_and(blames_alone))
    }
}

/// Where a new move waits for its turn. The ranges with the fewest copies to spare go first.
fn queue_for(copy: &State, env: &Env) -> Duty {
    let voters = &copy.shape().voters;
    let working = voters.iter().filter(|seat| !env.is_dead(seat.node) && !env.has_failed(seat.node)).count();
    match is_degraded(copy, env) {
        true if working <= voters.len() / 2 + 1 => Duty::StartRepair,
        true => Duty::StartMove,
        false => Duty::AdmitMove,
    }
}

impl Work {
    fn choose(
        &mut self,
        copy: &State,
        (order, stage): (&Order, Stage),
        (split_at, keeps_snapshots): (Option<&Bytes>, bool),
        env: &Env,
        out: &mut Actions,
    ) -> Option<Step> {
        let give_up = Some(Step::Abandon { stalled: false });
        let is_refused = stage == Stage::Waiting && env.now() - self.since >= REFUSED_AFTER_MS;
        let (add, remove) = match &order.task {
            &Task::Move { add, remove, .. } => (add, remove),
            Task::Resize { .. } if is_refused && may_give_back(copy, order, env, out) => return give_up,
            Task::Resize { .. } => {
                let is_stalled = |seat| self.is_stalled(copy, seat, env);
                return resize::choose(copy, (order, stage), is_stalled, env, out);
            }
            Task::Freeze { .. } | Task::Absorb { .. } => {
                return self.merge.choose(copy, (order, stage), (is_refused, keeps_snapshots), env);
            }
            // Any one voter can have a split ordered, and each split draws a new window. So the leader goes
            // along only with what operators signed, or what it found necessary itself.
            Task::Split { at, child } if !is_free(copy, *child, at, env) => return give_up,
            Task::Split { at, .. } => {
                let reason = env.chain.map().split_reason(order.range);
                let is_justified = split_at == Some(at) || reason == SplitReason::Operators;
                // Followers take time to measure, but a repair cannot wait for that.
                let is_measuring = reason == SplitReason::Size
                    && env.now() - self.since < CONFIRM_SIZE_MS
                    && !copy.shape().voters.iter().any(|seat| env.is_dead(seat.node));
                return if is_justified && (!is_refused || is_measuring) {
                    Some(Step::Split)
                } else {
                    give_up
                };
            }
        };
        match (stage, add) {
            (Stage::Waiting, _) if is_refused && may_give_back(copy, order, env, out) => give_up,
            (Stage::Waiting | Stage::Learning, _) if is_overtaken(copy, order, env) => give_up,
            (Stage::Waiting, Some(_)) => Some(Step::AddLearner),
            (Stage::Learning, Some(learner))
                if is_unfit(order, env) || self.is_stalled(copy, learner, env) =>
            {
                Some(Step::Abandon { stalled: true })
            }
            (Stage::Learning, Some(Seat { node, .. })) => promotion(copy, order, env, out)
                .filter(|_| copy.raft.follower_keeps_up(node) && env.hears(node)),
            (_, Some(seat)) if must_be_undone(copy, order, env, out) => {
                (seat.node != env.me).then_some(Step::Remove { seat, failed: true })
            }
            _ => {
                let joint = copy.shape().joint;
                let lost = add.filter(|seat| env.silent_for(seat.node) >= UNDO_AFTER_MS);
                let seat = lost_voter(copy, order, env, out)
                    .or(lost)
                    .or(joint.map(|joint| joint.leaving))
                    .or(remove)?;
                if joint.is_some_and(|joint| ![joint.leaving, joint.joining].contains(&seat)) {
                    return Some(Step::Join { leaving: seat });
                }
                // The leader hands over rather than remove itself.
                (seat.node != env.me).then(|| Step::Remove {
                    seat,
                    failed: env.has_failed(seat.node) || is_given_up(copy, seat.node, env),
                })
            }
        }
    }

    fn is_stalled(&mut self, copy: &State, learner: Seat, env: &Env) -> bool {
        let (patience_ms, elapsed_ms) = (env.learner_patience_ms(), env.now() - self.since);
        // Waiting in a queue excuses slowness, but not silence. A range that is a copy short cannot wait for a death.
        let (silence_ms, tried_ms) =
            if is_degraded(copy, env) { (UNDO_AFTER_MS, TRY_SILENT_MS) } else { (patience_ms, patience_ms) };
        if env.silent_for(learner.node) >= silence_ms && elapsed_ms >= tried_ms {
            return true;
        }
        // The copy still waits in the node's queue, so nothing is lost by sending it elsewhere.
        if elapsed_ms >= STARVED_QUEUE_MS
            && self.pulled_bytes.is_none()
            && is_starved(copy, learner.node, env)
        {
            return true;
        }
        // It waits for operators, through no fault of its own.
        if !copy.summary.disputes.is_empty() {
            self.credit_ms = self.credit_ms.max(elapsed_ms);
        }
        if elapsed_ms >= patience_ms + self.credit_ms && !std::mem::replace(&mut self.has_queue_credit, true)
        {
            let (load, limits) = (env.chain.map().load(learner.node), env.limits());
            let queued = u64::from(load.held - load.voting);
            let each_ms = limits.range_bytes.saturating_mul(1000) / limits.repair_bytes_per_s.max(1);
            self.credit_ms += 2 * queued.saturating_sub(1) * each_ms.min(3_600_000);
        }
        elapsed_ms >= patience_ms + self.credit_ms
    }

    /// Asks for the consents that are missing, this copy's own among them, until there are enough.
    fn gather(&mut self, copy: &State, env: &Env, out: &mut Actions) -> Next {
        let Some((pending, since)) = &self.pending else { return Next::Wait };
        if let Ok(verified) = pending.finish() {
            self.pending = None;
            // A key that has consented may have been replaced since. Then it asks again.
            let present = signers::Present { sender: env.me, agrees: false };
            let is_current =
                signers::check_step(copy.shape(), verified.change(), present, (None, false), env).is_ok();
            return if is_current { Next::Propose(verified.into()) } else { Next::Wait };
        }
        if env.now() < self.ask_at {
            return Next::Wait;
        }
        // In a large cluster an answer is more likely late than lost, and asking again makes it later.
        let slowest_ms = copy.shape().members().map(|seat| env.slowness_ms(seat.node)).max().unwrap_or(0);
        let (shape, step) = (copy.shape(), pending.step());
        let waited_ms = if matches!(step, Step::Abandon { .. }) { 0 } else { env.now() - since };
        let least_ms = ASK_CONSENT_MS.start() * env.peers.scale().thinning();
        let wait_ms = (waited_ms / 2).max(least_ms).min(*ASK_CONSENT_MS.end());
        self.ask_at = env.now() + env.peers.patience(wait_ms) + slowest_ms;
        let counts = |seat: &Seat| match step {
            Step::Promote | Step::Join { .. } => true,
            Step::Remove { seat: leaving, .. } => *seat != leaving,
            _ => shape.voters.contains(seat),
        };
        for seat in
            shape.members().filter(counts).filter(|seat| !pending.has(seat.node) && env.hears(seat.node))
        {
            out.send(seat, Body::AskConsent { version: self.version, step, through: self.through });
        }
        Next::Asked(step)
    }
}
