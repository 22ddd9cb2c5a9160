//! Where a leader's word is not enough, a copy asks the other followers itself.
//!
//! | The leader says | Another must say |
//! |---|---|
//! | Give up your data, for a snapshot or a verdict | That it has data of its own, and is not about to give that up too |
//! | The data that you have from me is sound | That it has the same digest |
//! | Much time has passed | That it has seen as much pass |
//!
//! So a leader that lies can make one follower its kin, whose receipts then count for nothing, but never the other.
//! Only a voter that a copy cannot hear for itself need not be asked.

use std::collections::{BTreeSet, VecDeque};

use countersign_raft::{Environment, Index};
use countersign_types::order::{Seat, Step, Task, Voters};
use countersign_types::report::Kind;
use countersign_types::wire::replica::{Body, Matter};
use countersign_types::{CopyId, Hash, Millis, ProcessId};

use super::clock::{ClockBound, slack_ms};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::scheduler::Duty;

/// Why a copy would give up its data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Snapshot,
    Verdict(Index),
    Overruled,
}

/// What a copy should do next.
pub enum Cleared {
    /// Go on with this, on that copy's word.
    Released(Cause, Seat),
    /// It has been told to keep its data.
    Held,
    /// Believe the leader's verdict on the piece at this entry.
    Agreed(Index),
}

/// A copy's request to give up its data on the word of `origin`.
struct Request {
    cause: Cause,
    origin: Seat,
    nonce: u64,
    ask_at: Millis,
    until: Millis,
    is_granted: bool,
    refusals: Vec<Seat>,
}

#[derive(Default)]
pub struct Witnesses {
    pub clock: ClockBound,
    request: Option<Box<Request>>,
    /// Since when it has been refused, and when it may ask again.
    held: Option<(Millis, Millis)>,
    /// It has given up sound data on others' word since the node started.
    has_yielded: bool,
    /// It lacks data of its own for a reason that no leader could have arranged, so no one is to wait for it.
    pub is_excused: bool,
    /// The voters that it has seen silent or full since it last had data of its own. The range may have gone on without them.
    left_behind: BTreeSet<ProcessId>,
    /// Its latest digests of pieces.
    digests: VecDeque<(Index, Hash)>,
    /// The last of those that each other copy has said that it shares.
    agreeing: Vec<(Index, Seat)>,
}

/// A copy that is far behind knows only voters that may have left.
fn voters(copy: &State, env: &Env) -> Voters {
    let recorded = env.recorded_voters(copy.range()).filter(|(version, _)| *version > copy.latest().version);
    recorded.map_or_else(|| copy.latest().voters.clone(), |(_, voters)| voters)
}

/// The destination of an open move, which may have become a voter in an entry that the copy lacks.
fn arriving(copy: &State, env: &Env) -> Option<Seat> {
    let Task::Move { add, .. } = env.chain.map().order(copy.range())?.task else { return None };
    add.filter(|seat| !voters(copy, env).contains(seat))
}

/// The voters that it can ask about the word of `origin`.
fn others(copy: &State, origin: Seat, env: &Env) -> impl Iterator<Item = Seat> {
    let voters = voters(copy, env).into_iter();
    voters.filter(move |seat| seat.node != origin.node && seat.node != env.me && !env.has_failed(seat.node))
}

impl Witnesses {
    /// For a copy that takes the place of this one, or is split off it.
    pub fn for_successor(&self) -> Self {
        Self {
            clock: self.clock,
            has_yielded: self.has_yielded,
            is_excused: self.is_excused,
            left_behind: self.left_behind.clone(),
            ..Self::default()
        }
    }

    /// Whether the copy may now give up its data on the word of `origin`. If not, it asks.
    pub fn may_yield(
        &mut self,
        (copy, ancestors): (&State, &[CopyId]),
        (cause, origin): (Cause, Seat),
        env: &Env,
        out: &mut Actions,
    ) -> bool {
        if !copy.is_whole() || ancestors.contains(&origin.copy) || !copy.latest().has_voter(env.me) {
            return true;
        }
        let now = env.now();
        self.request.take_if(|request| request.origin != origin || now >= request.until);
        // It may have been away, or its disk may be old, while the other follower became the leader's kin.
        // Not so one that recovers only from a snapshot that it was released to take.
        let is_recovering = !copy.raft.is_ready() && (!self.has_yielded || self.is_excused);
        let is_alone = origin.node == env.me || others(copy, origin, env).next().is_none();
        let is_granted = self.request.as_ref().is_some_and(|request| request.is_granted);
        if is_granted || is_alone || is_recovering {
            // Having asked no one, it may leave a voter that is behind with no other source.
            (self.has_yielded, self.is_excused, self.held) =
                (true, is_recovering || origin.node == env.me, None);
            self.left_behind.clear();
            return true;
        }
        if self.held.is_none_or(|(_, again_at)| now >= again_at) {
            let (nonce, until, refusals) = (env.random(), now + env.peers.patience(RELEASE_MS), Vec::new());
            let request = || Request { cause, origin, nonce, ask_at: 0, until, is_granted, refusals }.into();
            self.request.get_or_insert_with(request).cause = cause;
            self.tick((copy, ancestors), env, out);
        }
        false
    }

    pub fn tick(&mut self, (copy, ancestors): (&State, &[CopyId]), env: &Env, out: &mut Actions) {
        self.request.take_if(|request| !copy.is_whole() || ancestors.contains(&request.origin.copy));
        if !copy.is_whole() || !ancestors.is_empty() {
            let is_young = env.now() - env.local.started_at < env.limits().dead_after_ms;
            self.is_excused |= !self.has_yielded && (is_young || env.local.disk_is_fenced);
            // The leader may give one up sooner than this copy would.
            let away = copy
                .latest()
                .voters
                .iter()
                .map(|seat| seat.node)
                .filter(|&node| env.has_failed(node) || env.is_full(node));
            self.left_behind = away.chain(std::mem::take(&mut self.left_behind)).collect();
        }
        self.request.take_if(|it| {
            env.now() >= it.until || (!it.is_granted && others(copy, it.origin, env).next().is_none())
        });
        let Some(request) = self.request.as_mut().filter(|request| !request.is_granted) else { return };
        out.need(Duty::Tick);
        if env.now() >= request.ask_at {
            request.ask_at = env.now() + ASK_WITNESS_MS;
            let matter = Matter::Release {
                nonce: request.nonce,
                origin: request.origin.copy,
                last: copy.raft.log().last(),
            };
            [request.origin]
                .into_iter()
                .chain(others(copy, request.origin, env))
                .chain(arriving(copy, env))
                .for_each(|seat| out.send(seat, Body::AskWitness(matter)));
        }
    }

    /// Whether it waits to be released. It takes no entries meanwhile, so that it cannot get ahead of the witness.
    pub fn is_asking(&self) -> bool {
        self.request.as_ref().is_some_and(|request| !request.is_granted)
    }

    /// Whether the step would remove the voter that let this copy give up its data, before that has been compared.
    pub fn holds_removal(&self, ancestors: &[CopyId], leader: Seat, step: Step, env: &Env) -> bool {
        let Step::Remove { seat, failed: false } = step else { return false };
        self.has_yielded && ancestors.contains(&leader.copy) && seat != leader && !env.is_full(seat.node)
    }

    pub fn note_digest(&mut self, index: Index, hash: Hash) {
        self.digests.truncate(WITNESSED_DIGESTS - 1);
        self.digests.push_front((index, hash));
    }

    /// Whether the leader's word is enough that the copy's digest at `index` is right. If not, it asks.
    pub fn believes(
        &self,
        (copy, ancestors): (&State, &[CopyId]),
        leader: Seat,
        index: Index,
        out: &mut Actions,
    ) -> bool {
        if leader == copy.raft.me() || !ancestors.contains(&leader.copy) {
            return true;
        }
        if let Some(&(_, hash)) = self.digests.iter().find(|(at, _)| *at == index) {
            let others = copy.latest().members().filter(|&seat| seat != leader && seat != copy.raft.me());
            others.for_each(|seat| {
                out.send(seat, Body::AskWitness(Matter::Digest { index, hash, leader: Some(leader.copy) }))
            });
        }
        false
    }

    /// Follows a message with entries from `sender`.
    pub fn ask_about_clock(&mut self, copy: &State, sender: Seat, env: &Env, out: &mut Actions) {
        let Some(clock_ms) = self.clock.refused.take() else { return };
        let matter = Matter::Clock { clock_ms, sender: sender.node };
        others(copy, sender, env).for_each(|seat| out.send(seat, Body::AskWitness(matter)));
        if others(copy, sender, env).next().is_none() {
            self.clock.grant(env.me, clock_ms.saturating_add(slack_ms(env)));
        }
    }

    pub fn testify(
        &mut self,
        (copy, ancestors): (&State, &[CopyId]),
        (asker, matter): (ProcessId, Matter),
        env: &Env,
    ) -> Option<Body> {
        let is_excused = self.is_excused || self.left_behind.contains(&asker);
        Some(match matter {
            // The voter that would release the asker may be the one that this copy has its data from.
            Matter::Release { origin, .. } if origin == copy.raft.me().copy => {
                let is_kin =
                    copy.latest().voters.iter().any(|seat| {
                        seat.node != asker && seat.copy != origin && ancestors.contains(&seat.copy)
                    });
                Body::Witness(matter, !is_kin || is_excused)
            }
            Matter::Release { origin, last, .. } => {
                // Of two that ask, the one that is further behind goes first.
                self.request.take_if(|request| !request.is_granted && last < copy.raft.log().last());
                let is_asking = self.request.as_ref().is_some_and(|request| env.now() < request.until);
                let has_own = copy.is_whole() && !ancestors.contains(&origin);
                // One that is leaving, or has yet to join, is no use as the copy that stays sound.
                let is_leaving = copy.latest().joint.is_some_and(|joint| joint.leaving == copy.raft.me());
                if (is_leaving && has_own) || !voters(copy, env).contains(&copy.raft.me()) {
                    return None;
                }
                // Once the asker has let go, this copy could get what it lacks only in a snapshot of its own.
                if has_own && !is_asking && copy.raft.log().last() < last {
                    return None;
                }
                Body::Witness(matter, if has_own { !is_asking } else { is_excused })
            }
            Matter::Digest { index, hash, leader } => {
                let leader = leader.filter(|leader| ancestors.contains(leader));
                Body::Witness(Matter::Digest { index, hash, leader }, self.digests.contains(&(index, hash)))
            }
            Matter::Clock { clock_ms, sender } => {
                let latest = self.clock.vouch(copy.summary.clock_ms, env);
                Body::Witness(Matter::Clock { clock_ms: latest, sender }, latest >= clock_ms)
            }
        })
    }

    pub fn hear(
        &mut self,
        copy: &State,
        (from, matter, agrees): (Seat, Matter, bool),
        env: &Env,
        out: &mut Actions,
    ) -> Option<Cleared> {
        let is_voter = voters(copy, env).contains(&from);
        match matter {
            Matter::Release { nonce, .. } => {
                let request = self.request.as_mut().filter(|it| it.nonce == nonce)?;
                let (origin, now) = (request.origin, env.now());
                // The origin's refusal comes ahead of any piece from it, and is the only word of its that counts.
                let is_veto = from == origin && !agrees;
                let is_voter = is_voter || arriving(copy, env) == Some(from);
                if !is_veto && (!is_voter || from.node == origin.node || request.is_granted) {
                    return None;
                }
                if agrees {
                    request.is_granted = true;
                    return Some(Cleared::Released(request.cause, origin));
                }
                request.refusals.extend((!request.refusals.contains(&from)).then_some(from));
                if !is_veto && !others(copy, origin, env).all(|seat| request.refusals.contains(&seat)) {
                    return None;
                }
                let since = self.held.filter(|(_, at)| now < at + RELEASE_MS).map_or(now, |(since, _)| since);
                (self.request, self.held) = (None, Some((since, env.after_about(ASK_WITNESS_MS))));
                if now - since >= HELD_REPORT_MS {
                    let detail = "it would have the range's last independent copy give up its data".into();
                    out.report(copy.report(Kind::LeaderDoubted, origin.node, detail));
                }
                Some(Cleared::Held)
            }
            Matter::Digest { index, hash, leader: kin_of } => {
                let leader = copy.leader(env).filter(|leader| leader.node != from.node)?;
                if !agrees || !self.digests.contains(&(index, hash)) {
                    return None;
                }
                // Kin prove nothing, unless no voter has anything else.
                self.agreeing.retain(|&(at, seat)| at >= index && seat != from);
                self.agreeing.push((index, from));
                let has_agreed = |seat: &Seat| {
                    [leader, copy.raft.me()].contains(seat) || self.agreeing.contains(&(index, *seat))
                };
                (kin_of.is_none() || copy.latest().voters.iter().all(has_agreed))
                    .then_some(Cleared::Agreed(index))
            }
            Matter::Clock { clock_ms, sender } => {
                if is_voter && agrees {
                    self.clock.grant(from.node, clock_ms);
                } else if is_voter && copy.leader(env).is_some_and(|it| it.node == sender && it != from) {
                    let detail = "its clock has run faster than its followers'".into();
                    out.report(copy.report(Kind::LeaderDoubted, sender, detail));
                }
                None
            }
        }
    }
}
