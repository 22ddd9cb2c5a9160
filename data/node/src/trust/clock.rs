//! A range's clock moves only by a tick that two voters have signed, so no one node can make anything expire early.
//!
//! Each signs for no more time than it has counted since it applied the tick before. A voter that is away, has just
//! restarted or will not sign only makes things last longer. What is made just before a tick looks older by that whole
//! tick, so a tick has a greatest size, and everything is kept for that much more. See `journal/decisions/the-ranges-clock.md`.

use countersign_kv::Clock;
use countersign_raft::{Environment, Index};
use countersign_types::clock::{Elapsed, RangeClock, Tick};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Action, Body, Summary};
use countersign_types::{Millis, ProcessId, Signature};

use super::signers::{self, Flaw, Present};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::{State, Ticks};
use crate::work::scheduler::Duty;

/// The largest tick, if ids are kept for this long.
pub fn most_ms(once_ms: Millis) -> Millis {
    (once_ms / TICKS_PER_LIFE).max(LEAST_TICK_MS)
}

/// The largest that the range's snapshots allow.
fn within_snapshots(summary: &Summary, by_ms: Millis) -> Millis {
    if summary.keeping.is_some() { by_ms.min(SNAPSHOT_TICK_MS) } else { by_ms }
}

/// The clock by which an entry is worked out, given the one that it states.
#[inline]
pub fn of_entry(summary: &Summary, stated: Clock) -> Clock {
    match summary.clock.is_agreed() {
        true => Clock { now_ms: summary.clock.ms(), slack_ms: SNAPSHOT_TICK_MS, ..stated },
        false => stated,
    }
}

/// The clock for the leader's next entry.
#[inline]
pub fn now(copy: &State, env: &Env) -> Clock {
    let (now_ms, once_ms) = (copy.summary.clock.ms(), env.limits().once_ms);
    of_entry(&copy.summary, Clock { now_ms, once_ms, slack_ms: 0, marks_steps: false, packs_locks: false })
}

/// The same clock, for the expiry of ids.
pub fn for_ids(clock: Clock) -> Clock {
    Clock { slack_ms: most_ms(clock.once_ms), ..clock }
}

/// `own` is what the copy could sign now.
pub fn check(
    shape: &Shape,
    &Tick { elapsed, charter, signatures }: &Tick,
    (sender, own): (ProcessId, Option<Elapsed>),
    env: &Env,
) -> Result<(), Flaw> {
    let agrees = own.is_some_and(|own| Elapsed { by_ms: own.by_ms.min(elapsed.by_ms), ..own } == elapsed);
    match signatures {
        _ if (elapsed.range, elapsed.version) != (shape.range, shape.version) => Err(Flaw::Forged),
        None if elapsed.by_ms == 0 && !elapsed.from.is_agreed() => Ok(()),
        None => Err(Flaw::Forged),
        Some(both) => signers::check_two(shape, elapsed, (both, charter), Present { sender, agrees }, env),
    }
}

/// Until its first tick, a range goes by the time that entries state. Only an earlier release stated a time of its own,
/// and these are the bounds within which a copy takes that from one holder.
#[derive(Clone, Copy)]
pub struct StatedTimes {
    applied: RangeClock,
    upgraded_at_ms: Option<Millis>,
}

impl StatedTimes {
    #[inline]
    pub fn of(copy: &State) -> Self {
        Self { applied: copy.summary.clock, upgraded_at_ms: copy.upgraded_at_ms }
    }

    /// In its first start after 0.3.0, the copy lets the clock gain one tick that no one has counted, which ids outlast.
    /// But an entry of that release that `ends_ids` allows them no such tick, so its time must have passed here.
    #[inline]
    pub fn check(self, stated_ms: Millis, ends_ids: bool, env: &Env) -> Result<(), Flaw> {
        if self.applied.is_agreed() {
            return Ok(());
        }
        let counted_ms = if ends_ids { env.now() - env.local.started_at } else { Millis::MAX };
        let gain_ms = counted_ms.min(most_ms(env.limits().once_ms));
        let is_allowed = |at_ms| (self.applied.ms()..=at_ms + gain_ms).contains(&stated_ms);
        let is_taken =
            (stated_ms == self.applied.ms() && !ends_ids) || self.upgraded_at_ms.is_some_and(is_allowed);
        if is_taken { Ok(()) } else { Err(Flaw::Old) }
    }
}

pub fn apply(
    copy: &mut State,
    Elapsed { from, by_ms, .. }: Elapsed,
    is_leap: bool,
    env: &Env,
    out: &mut Actions,
) {
    if copy.summary.clock == from {
        let by_ms = if is_leap { by_ms } else { within_snapshots(&copy.summary, by_ms) };
        let (version, life_ms) = (copy.shape().version, env.limits().once_ms);
        let most_ms = most_ms(life_ms);
        let since_ms = small_ticks_since(copy, env).unwrap_or(from.ms());
        let unspent_ms = (owed_ms(copy) + counted_ms(copy, env)).min(most_ms).saturating_sub(by_ms);
        let owed_ms = if copy.summary.keeping.is_some() { unspent_ms } else { 0 };
        copy.summary.clock.advance(by_ms);
        let reached = copy.summary.clock;
        copy.ticks = (by_ms <= most_ms).then_some(Ticks { version, since_ms, reached, life_ms, owed_ms });
        counted_ms(copy, env);
    }
    // The followers count from when they hear of it.
    if copy.raft.leads() {
        copy.raft.announce_commit(env, &mut out.raft);
    }
}

fn unbroken_ticks(copy: &State) -> Option<Ticks> {
    copy.ticks.filter(|it| (it.version, it.reached) == (copy.shape().version, copy.summary.clock))
}

/// Since when the copy knows that no life was longer, and no tick larger, than the present charter's.
pub fn small_ticks_since(copy: &State, env: &Env) -> Option<Millis> {
    unbroken_ticks(copy).filter(|it| it.life_ms <= env.limits().once_ms).map(|it| it.since_ms)
}

fn owed_ms(copy: &State) -> Millis {
    unbroken_ticks(copy).map_or(0, |it| it.owed_ms)
}

/// For how long the copy has seen its clock stand.
fn counted_ms(copy: &mut State, env: &Env) -> Millis {
    let clock = copy.summary.clock;
    copy.clock_seen.take_if(|(seen, _)| *seen != clock);
    env.now() - copy.clock_seen.get_or_insert((clock, env.now())).1
}

/// What a copy has counted of the clock of two ranges that become one, given each one's clock and
/// [`State::clock_seen`]. That is as far as both would have got with a tick now.
pub fn seen_joined(
    halves: [(RangeClock, Option<(RangeClock, Millis)>); 2],
    env: &Env,
) -> Option<(RangeClock, Millis)> {
    let [lower_ms, upper_ms] = halves.map(|(clock, seen)| {
        let (_, since) = seen.filter(|(seen, _)| *seen == clock && clock.is_agreed())?;
        Some(clock.ms() + (env.now() - since).min(most_ms(env.limits().once_ms)))
    });
    let joined = halves[0].0.joined(halves[1].0);
    Some((joined, env.now() - (lower_ms?.min(upper_ms?) - joined.ms())))
}

/// What the copy could sign for now.
pub fn elapsed(copy: &mut State, env: &Env) -> Elapsed {
    let owed_ms = if copy.summary.keeping.is_some() { 0 } else { owed_ms(copy) };
    let by_ms = (owed_ms + counted_ms(copy, env)).min(most_ms(env.limits().once_ms));
    Elapsed { range: copy.range(), version: copy.shape().version, from: copy.summary.clock, by_ms }
}

/// The leader asks at half of the largest tick, so that no time is lost if the answer is late.
fn period_ms(copy: &State, env: &Env) -> Millis {
    within_snapshots(&copy.summary, most_ms(env.limits().once_ms)) / 2
}

/// What it can sign of the time that another voter has counted, if they count from the same state. That is never a
/// small tick, with which a follower that answers first could hold the clock back.
fn common(copy: &mut State, theirs: Elapsed, env: &Env) -> Option<Elapsed> {
    let own = elapsed(copy, env);
    let by_ms = own.by_ms.min(theirs.by_ms);
    let is_alike = Elapsed { by_ms: own.by_ms, ..theirs } == own;
    (is_alike && by_ms > period_ms(copy, env) / 2).then_some(Elapsed { by_ms, ..own })
}

/// A follower's part.
pub fn sign(copy: &mut State, leader: Seat, asked: Elapsed, env: &Env, out: &mut Actions) {
    if let Some(elapsed) = common(copy, asked, env) {
        out.send(leader, Body::Elapsed(Box::new((elapsed, env.chain.identity().sign(elapsed).signature))));
    }
}

/// The leader's part.
#[derive(Default)]
pub struct Ticker {
    asked_at: Option<Millis>,
    /// The entry of its latest tick.
    ticked_at: Index,
    /// The last entry that may have opened a snapshot, or set how long one lasts.
    renewed_at: Index,
    /// How far a standby's range had the feed at its latest tick, or when this leader first looked.
    followed_ms: Option<Millis>,
}

impl Ticker {
    /// A node's ranges take turns, at a fixed rate. Only in its turn does a range tick as often as snapshots want, so
    /// that one snapshot of very many ranges makes their ticks larger, and not more.
    pub fn ask_if_due(&mut self, copy: &mut State, has_turn: bool, env: &Env, out: &mut Actions) {
        let most_ms = most_ms(env.limits().once_ms);
        // Ticks are then too small to make up for a long wait.
        let is_urgent = most_ms < LONGEST_TURN_MS;
        if copy.summary.keeping.is_some() && is_urgent {
            out.need(Duty::TickLater);
        }
        let period_ms = if has_turn || is_urgent { period_ms(copy, env) } else { most_ms / 2 };
        let elapsed = elapsed(copy, env);
        // Its first question has those followers begin to count that have not, as after a restart.
        let is_due = |at| elapsed.by_ms >= period_ms && env.now() - at >= period_ms / 4;
        if !self.asked_at.is_none_or(is_due)
            || !copy.may_log_upkeep(env)
            // Writes wait for a tick to be applied, which doubles their time.
            || (elapsed.by_ms < LONGEST_TURN_MS && copy.is_crawling(env))
            || env.local.attempts.holds_clocks(env.now())
            || env.local.cuts.holds_clocks(env.now())
        {
            return;
        }
        if !elapsed.from.is_agreed() {
            copy.propose(&Action::Tick(entry(Elapsed { by_ms: 0, ..elapsed }, None, env)), out);
            return;
        }
        // A standby's clock stands with the feed, so that its ids do not age through an outage of the first cluster.
        if copy.followed_ms().is_some_and(|ms| *self.followed_ms.get_or_insert(ms) == ms) {
            return;
        }
        self.asked_at = Some(env.now());
        let by_ms = elapsed.by_ms.min(self.largest_ms(copy));
        signers::ask(copy.shape(), &Body::AskElapsed(Elapsed { by_ms, ..elapsed }.into()), env, out);
    }

    /// It logs no tick that snapshots would cut short, since copies whose lists of them differ would then differ in
    /// their clocks for good.
    fn largest_ms(&self, copy: &State) -> Millis {
        let has_none = copy.summary.keeping.is_none() && self.renewed_at <= copy.applied();
        if has_none || self.renewed_at < self.ticked_at { Millis::MAX } else { SNAPSHOT_TICK_MS }
    }

    /// For the entry that has just been logged.
    pub fn note_renewal(&mut self, copy: &State) {
        self.renewed_at = copy.raft.log().last().index;
    }

    /// Logs what a follower has signed, if it has counted as much itself.
    pub fn tick(
        &mut self,
        copy: &mut State,
        from: Seat,
        (elapsed, signature): (Elapsed, Signature),
        env: &Env,
        out: &mut Actions,
    ) {
        if copy.may_log_upkeep(env)
            && common(copy, elapsed, env) == Some(elapsed)
            && elapsed.by_ms <= self.largest_ms(copy)
            && let Some(both) = signers::countersign(copy.shape(), elapsed, (from.node, signature), env)
        {
            let tick = entry(elapsed, Some(both), env);
            self.followed_ms = copy.followed_ms();
            let may_leap = elapsed.by_ms > SNAPSHOT_TICK_MS;
            self.ticked_at =
                copy.propose(&if may_leap { Action::Leap(tick) } else { Action::Tick(tick) }, out).0;
        }
    }
}

fn entry(elapsed: Elapsed, signatures: Option<[(ProcessId, Signature); 2]>, env: &Env) -> Box<Tick> {
    Tick { elapsed, charter: env.chain.charter().number, signatures }.into()
}
