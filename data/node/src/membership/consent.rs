//! A copy consents to a step only if the order is in its own map, and it has seen the reason for the step itself.
//! The leader's word counts for nothing.

use countersign_raft::{Environment, Index, Term};
use countersign_rules::SplitReason;
use countersign_rules::step::{self, Stage};
use countersign_types::order::{Cause, Consent, Order, Seat, Step, Task, Voters};
use countersign_types::rate::{Bucket, Rate};
use countersign_types::report::Kind;
use countersign_types::wire::health::Isolation;
use countersign_types::{Bytes, Millis, ProcessId, RangeId, RulesVersion, Signature, Signed, Span, Version};

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::gauge::{Gauge, Gauged};
use crate::limits::*;
use crate::merge;
use crate::range::state::State;
use crate::work::background::Task as Work;
use crate::work::scheduler::Duty;

/// A leader's request for a consent, and when it last came.
pub struct Asked {
    pub leader: Seat,
    pub term: Term,
    pub version: Version,
    pub step: Step,
    pub through: Index,
    pub at: Millis,
}

impl Asked {
    /// A leader that still wants it has repeated it within this time.
    pub fn is_recent(&self, env: &Env) -> bool {
        env.now() - self.at < env.peers.patience(2 * *ASK_CONSENT_MS.end())
    }
}

/// What a copy has seen for itself, beyond its map and which nodes it hears.
#[derive(Default)]
pub struct Consents {
    /// The one that it has yet to answer.
    pub asked: Option<Box<Asked>>,
    /// The last one that it gave, which spares signing it again and verifying it in the entry.
    pub given: Option<Box<Signed<Consent>>>,
    /// The version whose learner made no progress while this copy led.
    pub stall: Option<Version>,
    /// The version whose learner a leader blames and this copy does not, that leader, and since when.
    disputed: Option<((Version, ProcessId), Millis)>,
    requests: Bucket,
    pub busy_until: Millis,
    /// As of the request at hand: the copy is checked, and has not found itself large or busy.
    pub is_fit_to_merge: bool,
    /// The version that is to split by size, and the measure of its lower half.
    lower_half: Option<Box<(Version, Gauge)>>,
}

impl Consents {
    /// Counts a batch of writes, or a read, that has come here.
    pub fn note_request(&mut self, env: &Env) {
        let per_s = env.limits().range_ops_per_s / BUSY_ONE_IN;
        if !self.requests.take(env.now(), Rate { per_s, burst: per_s }, 1) {
            self.busy_until = env.now() + BUSY_FOR_MS;
        }
    }

    /// Whether a consent to the step would be a new one, and take a move forward. Clients wait for splits and merges.
    pub fn is_paced(&self, copy: &State, step: Step, env: &Env) -> bool {
        let Some((order, _)) = copy.open_order(env) else { return false };
        let consent = Consent::to(order, copy.shape().version, step);
        order.task.cause().is_some()
            && !matches!(step, Step::Abandon { .. })
            && self.given.as_ref().is_none_or(|given| given.value != consent)
    }

    pub fn give(&mut self, copy: &State, step: Step, env: &Env, out: &mut Actions) -> Option<Signature> {
        let (order, stage) = copy.open_order(env)?;
        step::advance(copy.shape(), order, step).ok()?;
        let consent = Consent::to(order, copy.shape().version, step);
        (copy.raft.is_ready() && env.is_healthy() && self.agrees(copy, (order, stage), step, env, out)).then(
            || {
                self.given.take_if(|last| last.value != consent);
                self.given.get_or_insert_with(|| Box::new(env.chain.identity().sign(consent))).signature
            },
        )
    }

    fn agrees(
        &mut self,
        copy: &State,
        (order, stage): (&Order, Stage),
        step: Step,
        env: &Env,
        out: &mut Actions,
    ) -> bool {
        let (add, remove) = (order.task.arriving().first().copied(), order.task.leaving().first().copied());
        if stage == Stage::Waiting && !matches!(step, Step::Abandon { .. }) {
            let heard =
                order.task.relies_on().iter().filter(|&&node| can_hear_the_dead(copy, node, env, out));
            if heard.count() > 0 || env.chain.forked() {
                return false;
            }
        }
        match step {
            _ if order.partner().is_some() => {
                merge::steps::agrees(copy, (order, stage), step, self.is_fit_to_merge, env)
            }
            Step::Freeze | Step::Absorb => false,
            Step::AddLearner => true,
            Step::Abandon { .. } if stage == Stage::Undoing => true,
            Step::Reweigh => remove.is_none() || can_shrink(copy),
            Step::Remove { seat, failed: true } if !copy.shape().minors.iter().all(Option::is_none) => {
                cannot_wait(copy, order, seat, env, out)
            }
            Step::Promote | Step::Join { .. } | Step::Remove { failed: false, .. }
                if waits_for_settlement(copy, order, step, env) =>
            {
                false
            }
            Step::Promote | Step::Join { .. } if stage == Stage::Learning && is_unfit(order, env) => false,
            Step::Join { leaving } if stage == Stage::Learning && Some(leaving) == remove => {
                env.chain.map().charter().rules >= RulesVersion::V2
            }
            Step::Promote | Step::Join { .. } => Some(step) == promotion(copy, order, env, out),
            Step::Remove { seat, failed: true } => {
                out.push(Action::Probe(seat.node));
                let is_named = copy.shape().joint.is_some() || [add, remove].contains(&Some(seat));
                (env.has_failed(seat.node) && is_named)
                    || (is_given_up(copy, seat.node, env) && may_leave(order, seat, env))
                    || (Some(seat) == add && must_be_undone(copy, order, env, out))
            }
            Step::Remove { failed: false, .. } if add.is_none() => can_shrink(copy),
            Step::Remove { seat, failed: false } => Some(seat) != add,
            Step::Split => {
                let Task::Split { at, child } = &order.task else { return false };
                is_free(copy, *child, at, env)
                    && (copy.raft.leads() || self.sees_need_to_split(copy, at, env, out))
            }
            Step::Abandon { stalled: false } => {
                is_overtaken(copy, order, env)
                    || (stage == Stage::Waiting && may_give_back(copy, order, env, out))
            }
            Step::Abandon { stalled: true } => self.sees_stall(copy, order, env, out),
        }
    }

    /// Each split draws a new window, so a leader must not get one for the asking.
    fn sees_need_to_split(&mut self, copy: &State, at: &Bytes, env: &Env, out: &mut Actions) -> bool {
        let (shape, range_bytes) = (copy.shape(), env.limits().range_bytes);
        match env.chain.map().split_reason(shape.range) {
            SplitReason::Operators => true,
            SplitReason::Wish => copy.estimated_bytes() > range_bytes / 2 || env.now() < self.busy_until,
            SplitReason::Size => {
                self.lower_half.take_if(|measured| measured.0 != shape.version);
                let span = Span { start: shape.span.start.clone(), end: Some(at.clone()) };
                let begin = || Box::new((shape.version, Gauge::new(span, range_bytes / CONFIRMED_ONE_IN)));
                out.need(Duty::Survey);
                self.lower_half.get_or_insert_with(begin).1.has_enough() == Some(true)
            }
        }
    }

    /// Starts to measure one more piece of a split's lower half.
    pub fn measure(&mut self, env: &Env) -> Option<Work<Gauged>> {
        self.lower_half.as_mut()?.1.read(MAX_SURVEY_BYTES.min(4 * env.options.piece_bytes), env)
    }

    pub fn note_measured(&mut self, gauged: &Gauged, out: &mut Actions) {
        if self.lower_half.as_mut().is_some_and(|measured| measured.1.finish(gauged)) {
            out.need(Duty::Survey);
        }
    }

    /// A skipped learner lets another node into the window, and a leader can starve any learner. So one that
    /// answers here, and has room, is to blame only if it also made no progress while this copy led.
    fn sees_stall(&mut self, copy: &State, order: &Order, env: &Env, out: &mut Actions) -> bool {
        let (Some(Seat { node, .. }), version) = (copy.shape().learner, copy.shape().version) else {
            return false;
        };
        out.push(Action::Probe(node));
        let says_so = env.is_full(node) || is_unfit(order, env) || is_starved(copy, node, env);
        if env.silent_for(node) >= UNCONFIRMED_MS / 2 || says_so || self.stall == Some(version) {
            return true;
        }
        let Some(leader) = copy.raft.following(env) else { return false };
        // A learner that is slow here too may well have stalled, and the advice would be to stop an honest leader.
        if env.is_out(node) || env.slowness_ms(node) > 0 {
            self.disputed = None;
            return false;
        }
        // Honest leaders blame it in turn, and each has its own time to hand over.
        self.disputed.take_if(|(disputed, _)| *disputed != (version, leader.node));
        let (_, since) = *self.disputed.get_or_insert(((version, leader.node), env.now()));
        if env.now() - since >= UNCONFIRMED_MS * 3 / 2 {
            let detail = format!("it calls {} stalled, which answers", env.chain.charter().name(node));
            out.report(copy.report(Kind::StallDisputed, leader.node, detail));
            self.disputed = None;
        }
        false
    }
}

/// Whether the step of a move leads to the leaving of a voter that may hold a version of a disputed row. Its node could
/// then be retired. A repair does not wait, and neither does the leaving of a voter that has been given up.
fn waits_for_settlement(copy: &State, order: &Order, step: Step, env: &Env) -> bool {
    let Task::Move { add: Some(add), remove, cause, .. } = order.task else { return false };
    let (leaving, is_judge) = match step {
        Step::Remove { seat, .. } => (Some(seat), true),
        Step::Join { leaving } => (Some(leaving), copy.shape().learner == Some(copy.raft.me())),
        _ => (remove, copy.shape().learner == Some(copy.raft.me())),
    };
    let is_holder = |seat: Seat| seat != add && !(env.is_dead(seat.node) || env.is_absent(seat.node));
    is_judge && !copy.summary.disputes.is_empty() && cause != Cause::Repair && leaving.is_none_or(is_holder)
}

/// Whether the id of a split's child is its own. A branch of the log that an epoch has discarded may have given out the id of
/// any that was ordered before the epoch, and under the earlier rules after it too.
pub fn is_free(copy: &State, child: RangeId, at: &Bytes, env: &Env) -> bool {
    let lineage = env.chain.ledger().lineage();
    env.chain.warrant(copy.range()).is_none_or(|it| !lineage.is_superseded(it.header.charter))
        && env.local.partners.first_keys.get(&child).is_none_or(|start| start == at)
}

/// The step that seats an order's new copy, against the voter that this copy would have it replace.
pub fn promotion(copy: &State, order: &Order, env: &Env, out: &mut Actions) -> Option<Step> {
    let (add, remove) = (order.task.arriving().first().copied(), order.task.leaving().first().copied());
    let Some(source) = remove.filter(|_| env.chain.map().charter().rules >= RulesVersion::V2) else {
        return Some(Step::Promote);
    };
    let lost = lost_voter(copy, order, env, out).filter(|&seat| Some(seat) != add);
    Some(Step::Join { leaving: lost.unwrap_or(source) })
}

/// A voter that must leave in any case, and whose consent the move cannot wait for, if it may leave by this order.
pub fn lost_voter(copy: &State, order: &Order, env: &Env, out: &mut Actions) -> Option<Seat> {
    order.task.cause()?;
    lost_voters(copy, order, env, out).find(|&seat| may_leave(order, seat, env))
}

/// The dead come before the stalled, and the order's source before others.
fn lost_voters(
    copy: &State,
    order: &Order,
    env: &Env,
    out: &mut Actions,
) -> impl Iterator<Item = Seat> + use<> {
    let seats = order.task.leaving().iter().chain(&copy.shape().voters);
    let stalled = seats.clone().filter(|seat| env.chain.map().is_stalled(order.range, seat.node));
    let named = seats.filter(|seat| env.is_dead(seat.node)).chain(stalled);
    let probed = named.inspect(|seat| out.push(Action::Probe(seat.node)));
    Voters::from_iter(probed.filter(|seat| is_given_up(copy, seat.node, env)).copied()).into_iter()
}

/// Another voter may not leave in the source's place if one site would then have more than its share.
fn may_leave(order: &Order, seat: Seat, env: &Env) -> bool {
    order.task.leaving().contains(&seat)
        || order.task.arriving().contains(&seat)
        || env.chain.map().may_leave_instead(order.range, seat.node)
}

/// A voter that leaves may hold the one right version of a disputed row, or be the last checked copy.
fn can_shrink(copy: &State) -> bool {
    copy.summary.disputes.is_empty() && copy.is_checked()
}

/// Whether a minor may leave without the consent of three that stay: it has failed, or the open order holds up the repair
/// of a voter that is lost.
pub fn cannot_wait(copy: &State, order: &Order, minor: Seat, env: &Env, out: &mut Actions) -> bool {
    out.push(Action::Probe(minor.node));
    env.has_failed(minor.node) || (can_shrink(copy) && lost_voters(copy, order, env, out).next().is_some())
}

/// Whether the log calls the voter dead or stalled, and this copy sees that for itself.
pub fn is_given_up(copy: &State, node: ProcessId, env: &Env) -> bool {
    let is_stalled = env.chain.map().is_stalled(copy.range(), node);
    (env.has_failed(node) && (env.is_dead(node) || is_stalled))
        || (is_stalled && cannot_consent(copy, node, env) && copy.summary.disputes.is_empty())
}

/// Whether a voter says itself that it will give no consent: it has stayed full, applies its entries far too late, or
/// is cut off from more of its fellows than one liar could arrange.
pub fn cannot_consent(copy: &State, node: ProcessId, env: &Env) -> bool {
    let says_so = |word: &Isolation| {
        word.lagging.contains(&copy.range())
            || word.nodes.iter().filter(|&&other| copy.shape().has_voter(other)).count() >= 2
    };
    node != env.me
        && ((env.is_full(node) && env.is_absent(node))
            || (env.hears(node) && env.isolation(node).is_some_and(says_so)))
}

pub fn has_bad_sector(node: ProcessId, env: &Env) -> bool {
    env.isolation(node).is_some_and(|it| it.has_bad_sector)
}

/// Whether a move that the range can do without leads to a node that it would have to leave again.
pub fn is_unfit(order: &Order, env: &Env) -> bool {
    matches!(order.task, Task::Move { add: Some(to), cause: Cause::Balance | Cause::Stray, .. }
        if has_bad_sector(to.node, env))
}

/// Whether a repair's destination has long said that it is slow, while the rules would send the copy to one that is not.
pub fn is_starved(copy: &State, destination: ProcessId, env: &Env) -> bool {
    let slow_ms = |node| env.peers.alone.slow_for(node, env.now());
    let is_prompt = |&node: &ProcessId| env.hears(node) && slow_ms(node).is_none();
    slow_ms(destination) >= Some(STARVED_MS)
        && env.chain.map().other_destinations(copy.range()).iter().any(is_prompt)
}

/// Whether a voter is lost that the move may not name, or has no step left to. Its destination must then leave, so that a repair can
/// be ordered.
pub fn must_be_undone(copy: &State, order: &Order, env: &Env, out: &mut Actions) -> bool {
    let Some(joint) = copy.shape().joint else { return false };
    let Some(seat) = lost_voter(copy, order, env, out) else {
        return lost_voters(copy, order, env, out).next().is_some();
    };
    ![joint.leaving, joint.joining].contains(&seat)
        && step::advance(copy.shape(), order, Step::Join { leaving: seat }).is_err()
}

/// Whether a death has ended the reason for a move. Repair goes before balance, and cannot be ordered while
/// another order is open.
pub fn is_overtaken(copy: &State, order: &Order, env: &Env) -> bool {
    let is_dead = |seat: &Seat| env.is_dead(seat.node);
    let ends_it = |seat: &Seat| match order.task {
        Task::Move { cause: Cause::Balance, .. } => true,
        Task::Move { cause: Cause::Drain | Cause::Stray, remove, .. } => {
            !remove.iter().any(is_dead) && !may_leave(order, *seat, env)
        }
        _ => false,
    };
    copy.shape().learner.iter().any(is_dead)
        || copy.shape().voters.iter().filter(|it| is_dead(it)).any(ends_it)
}

/// Whether an order that has not begun may be given back. A move that is due would be ordered again at once, so a
/// voter that could have it given back at will could fill the log. That takes a reason which this copy sees itself.
pub fn may_give_back(copy: &State, order: &Order, env: &Env, out: &mut Actions) -> bool {
    let Some(cause) = order.task.cause() else { return true };
    // A pair leaves only with every voter's consent, and a site's last copy is repaired first.
    let blocks = |seat| order.task.leaving().len() > 1 || !may_leave(order, seat, env);
    if order.task.arriving().is_empty() && lost_voters(copy, order, env, out).any(blocks) {
        return true;
    }
    let is_back = |&node: &ProcessId| {
        out.push(Action::Probe(node));
        node == env.me || !env.is_dead(node) || env.peers.answered_within(node, HEARD_WITHIN_MS, env.now())
    };
    cause == Cause::Balance
        || env.chain.forked()
        || (order.task.arriving().is_empty() && is_degraded(copy, env))
        || order.task.relies_on().iter().any(is_back)
}

pub fn is_degraded(copy: &State, env: &Env) -> bool {
    copy.shape().voters.iter().any(|seat| env.is_dead(seat.node) || env.role(seat.node).is_none())
}

/// R7. True until a probe of the node has failed.
fn can_hear_the_dead(copy: &State, node: ProcessId, env: &Env, out: &mut Actions) -> bool {
    if env.has_failed(node) {
        return false;
    }
    out.push(Action::Probe(node));
    if env.peers.answered_within(node, HEARD_WITHIN_MS, env.now()) && is_falsely_dead(copy, node, env) {
        let detail =
            format!("a move relies on the death of {}, which answers", env.chain.charter().name(node));
        out.report(copy.report(Kind::DeathDisputed, None, detail));
    }
    true
}

/// Tells a false death from a node that has come back. That one is revived within moments of being heard, and the
/// orders that rely on its death are older than its return. A node that was itself away cannot tell.
fn is_falsely_dead(copy: &State, node: ProcessId, env: &Env) -> bool {
    let Some(warrant) = env.chain.warrant(copy.range()) else { return false };
    let was_away = warrant.order.task.relies_on().contains(&env.me);
    let heard_ms = env.peers.steady_for(node, env.now()).min(env.now() - env.local.started_at);
    let since_known_dead_ms =
        if env.is_dead(node) { 0 } else { env.clock.unix_ms.saturating_sub(warrant.header.time_ms) };
    !was_away && heard_ms >= since_known_dead_ms + REVIVED_WITHIN_MS
}
