//! A driver's attempt at a snapshot:
//!
//! ```text
//! routers:  Enrol ──┐      ┌──> Pause ──> Resume ──┐
//! nodes:            └─ Arm ┘                       │       ┌──> Disarm
//! ranges:                                          └─ Keep ┘
//! ```

use std::collections::BTreeSet;

use rand::RngExt;

use crate::Flaw;
use crate::range::{Ask, Epoch, Key, Listed, Ops, Seal};
use crate::world::{HOP, KEYS, LOAD, NODES, Node, RACKS, ROUTERS, Time, World};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Enrol,
    Arm,
    Pause,
    Keep,
    Disarm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Made,
    RouterDidNotPause,
    RangeLacksIt,
    NodesWereNotArmed,
}

/// Its epoch is one more than its place among the attempts.
pub struct Attempt {
    round: Round,
    /// The routers, nodes or keys that owe an answer in this round.
    awaited: BTreeSet<usize>,
    /// Every router that was asked to mark its seals.
    enrolled: BTreeSet<usize>,
    /// The nodes that may not have been armed from before the moment until every range had opened.
    unarmed: BTreeSet<Node>,
    listed: Vec<(Key, Listed)>,
    pub asked: Time,
    pub ended: Time,
    pub end: Option<End>,
    /// What `AT` has given since.
    pub read: Vec<(Key, Ops)>,
}

impl World {
    fn attempt(&mut self, epoch: Epoch) -> &mut Attempt {
        &mut self.attempts[epoch as usize - 1]
    }

    fn is_in(&mut self, epoch: Epoch, round: Round) -> bool {
        self.attempt(epoch).round == round && self.attempt(epoch).end.is_none()
    }

    pub fn begin_attempt(&mut self) {
        let (awaited, enrolled, unarmed, listed, ended, end, read) = Default::default();
        let (round, asked) = (Round::Enrol, self.now);
        self.attempts.push(Attempt { round, awaited, enrolled, unarmed, listed, asked, ended, end, read });
        let epoch = self.attempts.len() as Epoch;
        // The driver does not know of every router.
        let known = (0..self.rng.random_range(2..=ROUTERS)).collect();
        self.begin_round(epoch, Round::Enrol, known);
    }

    /// A node has turned this router away, which then asks the driver what to do.
    pub fn invite(&mut self, epoch: Epoch, router: usize) {
        let attempt = self.attempt(epoch);
        let seal = match attempt.round {
            Round::Pause => return,
            Round::Keep | Round::Disarm => Seal::New(epoch),
            Round::Enrol | Round::Arm => Seal::Marked(epoch),
        };
        attempt.enrolled.insert(router);
        self.post(move |world| world.turn(router, seal));
    }

    fn begin_round(&mut self, epoch: Epoch, round: Round, awaited: BTreeSet<usize>) {
        (self.attempt(epoch).round, self.attempt(epoch).awaited) = (round, awaited.clone());
        awaited.into_iter().for_each(|to| self.request(epoch, round, to));
        if round != Round::Keep && !self.is_calm() {
            self.after(15 * HOP, move |world| world.end_round(epoch, round));
        }
    }

    fn request(&mut self, epoch: Epoch, round: Round, to: usize) {
        let reply = move |world: &mut Self| world.absorb_reply(epoch, round, to);
        match round {
            Round::Enrol => {
                self.attempt(epoch).enrolled.insert(to);
                let repeat = self.rng.random_range(0..40 * HOP);
                self.after(repeat, move |world| world.turn(to, Seal::Marked(epoch)));
                self.post(move |world| {
                    world.turn(to, Seal::Marked(epoch));
                    world.post(reply);
                });
            }
            Round::Arm => self.post_by(to, move |world| {
                world.armed[to].insert(epoch);
                world.after(10 * LOAD, move |world| _ = world.armed[to].remove(&epoch));
                let listed = world.list(to, epoch);
                world.post_by(to, move |world| {
                    if world.is_in(epoch, round) {
                        world.attempt(epoch).listed.extend(listed);
                        reply(world);
                    }
                });
            }),
            Round::Pause => self.post(move |world| {
                // Its enrolment may still be on its way.
                if world.pause(to, epoch) {
                    world.post(reply);
                } else if world.is_in(epoch, round) {
                    world.request(epoch, round, to);
                }
            }),
            Round::Keep => {
                let listed = self.attempt(epoch).listed.iter().filter(|&&(key, _)| key == to);
                let (ask, delay) = (
                    Ask::Keep(epoch, listed.map(|it| it.1.clone()).collect()),
                    self.rng.random_range(0..20 * HOP),
                );
                self.after(delay, move |world| world.ask(0, to, ask));
            }
            Round::Disarm => self.post_by(to, move |world| {
                if world.armed[to].remove(&epoch)
                    || world.lies(to)
                    || world.flaw == Some(Flaw::RestartsGoUncounted)
                {
                    world.post_by(to, reply);
                }
            }),
        }
    }

    pub fn absorb_keep(&mut self, epoch: Epoch, key: Key, holds: bool) {
        if holds {
            self.absorb_reply(epoch, Round::Keep, key);
        } else if self.is_in(epoch, Round::Keep) {
            self.give_up(epoch, End::RangeLacksIt);
        }
    }

    fn absorb_reply(&mut self, epoch: Epoch, round: Round, from: usize) {
        if self.is_in(epoch, round)
            && self.attempt(epoch).awaited.remove(&from)
            && self.attempt(epoch).awaited.is_empty()
        {
            self.end_round(epoch, round);
        }
    }

    fn end_round(&mut self, epoch: Epoch, round: Round) {
        if !self.is_in(epoch, round) {
            return;
        }
        let attempt = self.attempt(epoch);
        let (silent, enrolled) = (std::mem::take(&mut attempt.awaited), attempt.enrolled.clone());
        if matches!(round, Round::Arm | Round::Disarm) {
            attempt.unarmed.extend(&silent);
        }
        let unarmed_racks = BTreeSet::from_iter(attempt.unarmed.iter().map(|node| node % RACKS)).len();
        match round {
            _ if unarmed_racks > 1 => self.give_up(epoch, End::NodesWereNotArmed),
            Round::Enrol => self.begin_round(epoch, Round::Arm, (0..NODES).collect()),
            Round::Arm => {
                self.stir();
                self.begin_round(epoch, Round::Pause, enrolled);
            }
            Round::Pause if !silent.is_empty() => self.give_up(epoch, End::RouterDidNotPause),
            Round::Pause => {
                for router in enrolled {
                    self.post(move |world| world.turn(router, Seal::New(epoch)));
                }
                self.begin_round(epoch, Round::Keep, (0..KEYS).collect());
            }
            Round::Keep => self.begin_round(epoch, Round::Disarm, (0..NODES).collect()),
            Round::Disarm => self.succeed(epoch),
        }
    }

    fn give_up(&mut self, epoch: Epoch, end: End) {
        self.attempt(epoch).end = Some(end);
        (0..NODES).for_each(|node| self.request(epoch, Round::Disarm, node));
        if self.now < LOAD {
            self.after(2 * HOP, Self::begin_attempt);
        }
    }

    fn succeed(&mut self, epoch: Epoch) {
        (self.attempt(epoch).end, self.attempt(epoch).ended) = (Some(End::Made), self.now);
        for delay in [0, 20 * HOP, 20 * LOAD] {
            self.after(delay, move |world| {
                let read = |key| Some((key, world.ranges[world.place_of(key)].range.read_at(key, epoch)?));
                let read = Vec::from_iter((0..KEYS).filter_map(read));
                world.attempt(epoch).read.extend(read);
            });
        }
    }
}
