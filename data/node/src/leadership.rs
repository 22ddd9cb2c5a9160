//! Which voter should lead. Ranges spread leadership by themselves, and the coordinator names no leader.

use countersign_raft::{Environment, Index};
use countersign_types::order::Seat;
use countersign_types::{Millis, ProcessId};
use smallvec::SmallVec;

use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::scheduler::Duty;

/// What counts against a voter as leader, gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Handicap {
    disk_full: bool,
    routers_cut_off: u16,
    on_probation: bool,
    voters_cut_off: usize,
}

impl Handicap {
    fn of(node: ProcessId, copy: &State, env: &Env) -> Self {
        let isolation = env.isolation(node);
        let is_voter = |node: &&ProcessId| copy.latest().has_voter(**node);
        Self {
            disk_full: env.is_full(node),
            routers_cut_off: isolation.map_or(0, |isolation| isolation.routers),
            on_probation: isolation.is_some_and(|isolation| isolation.on_probation),
            voters_cut_off: isolation.map_or(0, |isolation| isolation.nodes.iter().filter(is_voter).count()),
        }
    }
}

/// Why a leader hands over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// It is stopping, its disk has stalled, the others outvote it, or a move is about to remove it.
    Leaving,
    /// The other voter has a smaller [`Handicap`].
    Handicapped,
    /// The other voter is its equal, comes first in the order of succession, and is likely to stay well.
    Balance,
}

pub struct Leadership {
    elected_at: Millis,
    /// When it last tried to hand over, and how often. It still leads, so all have failed or are under way.
    attempts: Option<(Millis, u32)>,
    /// An entry that has yet to commit, and when it was first seen waiting.
    awaited: Option<(Index, Millis)>,
}

impl Leadership {
    pub fn new(now: Millis) -> Self {
        Self { elected_at: now, attempts: None, awaited: None }
    }

    /// A leader without a quorum steps down. A voter that still hears it would refuse every other candidate.
    pub fn should_resign(copy: &State, env: &Env, out: &mut Actions) -> bool {
        let is_followed =
            || copy.latest().voters.iter().any(|seat| seat.node != env.me && env.hears(seat.node));
        if copy.raft.hears_majority(env) || !is_followed() {
            return false;
        }
        out.need(Duty::Tick);
        !copy.latest().is_quorum(|node| env.silent_for(node) < STEADY_MS)
    }

    /// The voter that should take over at once, because another holds this leader up. To be called at every tick.
    ///
    /// A voter behind a slow link leaves the leader out, and the leader must then wait for it at every entry. An ordinary
    /// handover would wait too. A voter that has the entry is likely to reach them both, unless it says otherwise.
    pub fn rescuer(&mut self, copy: &State, env: &Env, out: &mut Actions) -> Option<Seat> {
        let (raft, shape, now) = (&copy.raft, copy.latest(), env.now());
        self.awaited.take_if(|(index, _)| *index <= raft.commit().index);
        if raft.log().last().index == raft.commit().index || !raft.hears_majority(env) {
            self.awaited = None;
            return None;
        }
        out.need(Duty::TickLater);
        let (index, since) = *self.awaited.get_or_insert((raft.log().last().index, now));
        let holds = |node| node == env.me || raft.follower_holds(node, index);
        // One that is out holds it up too, if approvers take none of this node's deposits. They may take another's.
        if env.lacks_receipts() && shape.voters.iter().any(|seat| env.deposits_for(seat.node)) {
            let is_able = |&node: &ProcessId| {
                node != env.me
                    && holds(node)
                    && env.hears(node)
                    && env.isolation(node).is_some_and(|it| !it.is_unsettled)
            };
            if let Some(able) = shape.succession().find(is_able).filter(|_| now > since) {
                self.awaited = None;
                return shape.seat_of(able);
            }
        }
        let holds_up = |seat: &Seat| !holds(seat.node) && !env.is_out(seat.node);
        if now - since < env.peers.patience(HELD_UP_MS) + 2 * copy.disk_lag_ms(env)
            || !shape.is_quorum(holds)
            || !shape.voters.iter().any(holds_up)
        {
            return None;
        }
        self.awaited = None;
        let able = shape.succession().filter(|&node| node != env.me && holds(node) && env.hears(node));
        shape.seat_of(able.min_by_key(|&node| Handicap::of(node, copy, env).voters_cut_off)?)
    }

    /// The voter that should lead instead of this copy, if there is one that could.
    pub fn better_leader(
        &self,
        copy: &State,
        is_unfit: impl Fn(ProcessId) -> bool,
        env: &Env,
    ) -> Option<(Seat, Reason)> {
        let (shape, handicap) = (copy.latest(), |node| Handicap::of(node, copy, env));
        let is_unwanted = |node| !env.hears(node) || is_unfit(node);
        let mut fit: SmallVec<[_; 6]> = shape.succession().filter(|&node| !is_unwanted(node)).collect();
        // A voter that misses a third one, which this leader hears, may be held up by it and hand the range back. A leader
        // that is merely slow does better.
        let Handicap { disk_full, routers_cut_off, on_probation, .. } = handicap(env.me);
        if on_probation && !disk_full && routers_cut_off == 0 && !is_unwanted(env.me) {
            let is_heard = |&node: &ProcessId| node != env.me && shape.has_voter(node) && env.hears(node);
            let misses_one = |node| env.isolation(node).is_some_and(|it| it.nodes.iter().any(is_heard));
            fit.retain(|node| *node == env.me || !misses_one(*node));
        }
        fit.sort_by_key(|&node| handicap(node));
        let best = fit.first().copied().filter(|&node| node != env.me)?;
        // A voter that is cut off from all the others is missed by one of them first, so only a lasting cut counts.
        let cut_off = shape.voters.iter().filter(|seat| env.peers.is_long_cut_off(seat.node, env.now()));
        let own = Handicap { voters_cut_off: cut_off.count(), ..handicap(env.me) };
        let reason = if is_unwanted(env.me) {
            Reason::Leaving
        } else if handicap(best) < own {
            fit.retain(|node| handicap(*node) < own);
            Reason::Handicapped
        } else {
            let is_settled = |node| env.isolation(node).is_none_or(|it| !it.is_unsettled);
            let is_equal = |node| fit.contains(&node) && handicap(node) == handicap(best);
            let mut earlier = shape.succession().take_while(|&node| node != env.me);
            return Some((
                shape.seat_of(earlier.find(|&node| is_equal(node) && is_settled(node))?)?,
                Reason::Balance,
            ));
        };
        // Anyone who is ready will do, and one that has failed to take over makes way for the next.
        fit.retain(|node| copy.raft.is_follower_ready(*node));
        let failures = self.attempts.map_or(0, |(_, count)| count as usize);
        let node = failures.checked_rem(fit.len()).map_or(best, |turn| fit[turn]);
        Some((shape.seat_of(node)?, reason))
    }

    /// A move would have to start its step again under a new leader. And until the map shows a split, routers take
    /// both halves to have one leader.
    fn is_at_rest(copy: &State, env: &Env) -> bool {
        let (map, range) = (env.chain.map(), copy.range());
        let is_mapped = map.version(range) >= Some(copy.shape().version)
            || map.span(range).as_ref() == Some(&copy.shape().span);
        is_mapped && copy.open_order(env).is_none()
    }

    pub fn may_hand_over(
        &self,
        copy: &State,
        to: ProcessId,
        reason: Reason,
        env: &Env,
        out: &mut Actions,
    ) -> bool {
        let (now, is_balance) = (env.now(), reason == Reason::Balance);
        let rest_ms = |count| if is_balance { BALANCE_RETRY.wait_ms(count - 1) } else { STEADY_MS };
        let has_rested = self.attempts.is_none_or(|(at, count)| now >= at + rest_ms(count));
        let is_calm = Self::is_at_rest(copy, env) && env.peers.steady_for(to, now) >= STEADY_MS;
        if !(has_rested && copy.is_steady() && copy.raft.follower_keeps_up(to) && (is_calm || !is_balance)) {
            return false;
        }
        // On word from before this election, a range would go back to the node that gave it up.
        let word_ms = (now - self.elected_at).checked_sub(1).min(Some(env.peers.patience(STEADY_MS)));
        let is_informed =
            reason == Reason::Leaving || word_ms.is_some_and(|ms| env.peers.answered_within(to, ms, now));
        if !is_informed {
            out.push(Action::Probe(to));
        }
        is_informed
    }

    pub fn note_attempt(&mut self, now: Millis) {
        self.attempts = Some((now, self.attempts.map_or(1, |(_, count)| count + 1)));
    }
}
