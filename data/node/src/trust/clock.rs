//! A range's clock moves only by a tick that two voters have signed, so no one node can make anything expire early.
//!
//! Each signs for no more time than it has counted since it applied the tick before. A voter that is away, has just
//! restarted or will not sign only makes things last longer. What is made just before a tick looks older by that whole
//! tick, so a tick has a greatest size, and everything is kept for that much more. See `journal/the-ranges-clock.md`.

use countersign_kv::Clock;
use countersign_raft::Environment;
use countersign_types::clock::{Elapsed, Tick};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Action, Body, Summary};
use countersign_types::{Millis, ProcessId, Signature, Signed};

use super::seals::Flaw;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::scheduler::Duty;

/// The largest tick, if ids are kept for this long.
fn most_ms(once_ms: Millis) -> Millis {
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
    of_entry(&copy.summary, Clock { now_ms, once_ms, slack_ms: 0 })
}

/// The same clock, for the expiry of ids.
pub fn for_ids(clock: Clock) -> Clock {
    Clock { slack_ms: most_ms(clock.once_ms), ..clock }
}

/// The same, for ids that may be older than the present charter. A longer life allowed larger ticks.
pub fn for_older_ids(clock: Clock, env: &Env) -> Clock {
    let lineage = env.chain.ledger().lineage();
    let lives = lineage.revisions().into_iter().map(|it| it.limits().once_ms);
    let longest_ms = lives.fold(clock.once_ms.max(lineage.first().limits.once_ms), Millis::max);
    Clock { slack_ms: most_ms(longest_ms), ..clock }
}

fn is_signed(shape: &Shape, value: Elapsed, (signer, signature): (ProcessId, Signature), env: &Env) -> bool {
    shape.voters.iter().any(|voter| voter.node == signer)
        && env.chain.ledger().lineage().was_signed(&Signed { signer, value, signature })
}

/// It goes by the log and the charters alone, so no delay can make a copy refuse an honest leader's tick.
pub fn check(shape: &Shape, &Tick { elapsed, charter, signatures }: &Tick, env: &Env) -> Result<(), Flaw> {
    let is_valid = match signatures {
        None => elapsed.by_ms == 0 && !elapsed.from.is_agreed(),
        Some(both) => both[0].0 != both[1].0 && both.into_iter().all(|it| is_signed(shape, elapsed, it, env)),
    };
    match is_valid && (elapsed.range, elapsed.version) == (shape.range, shape.version) {
        true => Ok(()),
        // A node may start from a charter file that is newer than its log.
        false if !env.chain.ledger().lineage().knows(charter) => Err(Flaw::Ahead),
        false => Err(Flaw::Forged),
    }
}

pub fn apply(copy: &mut State, Elapsed { from, by_ms, .. }: Elapsed, env: &Env, out: &mut Actions) {
    if copy.summary.clock == from {
        copy.summary.clock.advance(within_snapshots(&copy.summary, by_ms));
        counted_ms(copy, env);
    }
    // The followers count from when they hear of it.
    if copy.raft.leads() {
        copy.raft.announce_commit(env, &mut out.raft);
    }
}

/// For how long the copy has seen its clock stand.
fn counted_ms(copy: &mut State, env: &Env) -> Millis {
    let clock = copy.summary.clock;
    copy.clock_seen.take_if(|(seen, _)| *seen != clock);
    env.now() - copy.clock_seen.get_or_insert((clock, env.now())).1
}

/// What the copy could sign for now.
fn elapsed(copy: &mut State, env: &Env) -> Elapsed {
    let by_ms = counted_ms(copy, env).min(most_ms(env.limits().once_ms));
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
}

impl Ticker {
    pub fn ask_if_due(&mut self, copy: &mut State, env: &Env, out: &mut Actions) {
        if copy.summary.keeping.is_some() {
            out.need(Duty::TickLater);
        }
        let (elapsed, period_ms) = (elapsed(copy, env), period_ms(copy, env));
        // Its first question has those followers begin to count that have not, as after a restart.
        let is_due = |at| elapsed.by_ms >= period_ms && env.now() - at >= period_ms / 4;
        if !self.asked_at.is_none_or(is_due) || !copy.may_log_upkeep(env) {
            return;
        }
        if !elapsed.from.is_agreed() {
            return propose(copy, Elapsed { by_ms: 0, ..elapsed }, None, env, out);
        }
        self.asked_at = Some(env.now());
        for &voter in copy.shape().voters.iter().filter(|voter| voter.node != env.me) {
            out.send(voter, Body::AskElapsed(Box::new(elapsed)));
        }
    }

    /// Logs what a follower has signed, if it has counted as much itself.
    pub fn tick(
        copy: &mut State,
        from: Seat,
        (elapsed, signature): (Elapsed, Signature),
        env: &Env,
        out: &mut Actions,
    ) {
        let theirs = (from.node, signature);
        if copy.may_log_upkeep(env)
            && from.node != env.me
            && common(copy, elapsed, env) == Some(elapsed)
            && is_signed(copy.shape(), elapsed, theirs, env)
        {
            let own = (env.me, env.chain.identity().sign(elapsed).signature);
            propose(copy, elapsed, Some([own, theirs]), env, out);
        }
    }
}

fn propose(
    copy: &mut State,
    elapsed: Elapsed,
    signatures: Option<[(ProcessId, Signature); 2]>,
    env: &Env,
    out: &mut Actions,
) {
    copy.propose(
        &Action::Tick(Tick { elapsed, charter: env.chain.charter().number, signatures }.into()),
        out,
    );
}
