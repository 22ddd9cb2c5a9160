//! Three honest copies, with votes, leaders and recovery. With no liar the guards only hold back steps of Raft, so what
//! is checked is progress: that some election would commit, though not that timers would lead to it.

use super::Guard::*;
use super::logs::{Pos, bit, each};
use super::world::{Failures, Setting, State, Step, Steps, World};

impl World {
    pub fn open_first_term(&self, state: &mut State) {
        self.honest().for_each(|it| state.copies[it].own.term = 1);
        self.elect(state, 0, 1, 1);
    }

    fn elect(&self, state: &mut State, me: usize, voter: usize, term: u8) {
        for at in [me, voter] {
            let own = &mut state.copies[at].own;
            (own.term, own.leads, own.synced) = (term, at == me, own.log);
        }
        state.copies[me].own.led |= 1 << term;
    }

    pub fn raft_steps(&self, state: &State, me: usize, add: Steps) {
        let own = state.copies[me].own;
        if own.leads {
            self.leader_steps(state, me, add);
        } else if let Some(leader) = self.others(me).find(|&it| state.copies[it].own.led >> own.term & 1 != 0)
        {
            self.follower_steps(state, me, leader, add);
        }
        for log in each(self.logs.between(own.synced, own.log)) {
            add(Step(me, "restarts with", None, Some(log)), &|it| self.restart(it, me, log, 0));
        }
        for other in self.others(me) {
            let (pair, theirs) = (state.copies[me].pairs[other], state.copies[other].own);
            let mut add =
                |what, pos, change: &dyn Fn(&mut State)| add(Step(me, what, Some(other), pos), change);
            if pair.is_unmet {
                add("goes on without", None, &|it| self.go_on_alone(it, me, other));
            }
            add("meets", None, &|it| self.meet(it, me, other, false));
            if theirs.term > own.term {
                add("learns the term of", None, &|it| {
                    (it.copies[me].own.term, it.copies[me].own.leads) = (theirs.term, false);
                });
            }
            let term = own.term.max(theirs.term) + 1;
            if term <= self.bounds.terms && self.may_elect(state, me, other) {
                add("is elected by", None, &|it| self.elect(it, me, other, term));
            }
        }
    }

    fn leader_steps(&self, state: &State, me: usize, add: Steps) {
        let own = state.copies[me].own;
        let term = usize::from(own.term);
        for log in self
            .logs
            .all()
            .skip(1)
            .filter(|&it| self.logs[it].parent == own.log && self.logs[it].term == own.term)
        {
            add(Step(me, "logs", None, Some(log)), &|it| {
                it.copies[me].own.log = log;
                it.sent[term] = log;
                if self.guards(FollowersBackOnlyWhatTheLeaderSynced) {
                    it.copies[me].own.synced = log;
                }
            });
        }
        add(Step(me, "syncs", None, Some(own.log)), &|it| it.copies[me].own.synced = own.log);
        let is_acknowledged = |pos| {
            let mut followers = self.others(me).map(|it| state.copies[it].own);
            followers.any(|it| it.term == own.term && self.logs.extends(it.synced, pos))
        };
        for pos in self.unpassed(state, me) {
            if is_acknowledged(pos) {
                self.pass(state, me, pos, add);
            }
            if is_acknowledged(pos) || !self.guards(NotesOnlyOfWhatTwoHold) {
                self.ask_for_notes(state, me, None, pos, add);
            }
        }
    }

    fn follower_steps(&self, state: &State, me: usize, leader: usize, add: Steps) {
        let own = state.copies[me].own;
        if own.is_recovering {
            return;
        }
        let sent = state.sent[usize::from(own.term)];
        let promise = |it: &mut State| {
            let own = it.copies[me].own;
            if self.logs[own.log].term == own.term && self.may_promise(it, me) {
                let is_acknowledged =
                    own.synced == own.log || !self.guards(OnlyAcknowledgmentsPromiseTheLeader);
                for other in self.others(me).filter(|&other| other != leader || is_acknowledged) {
                    self.promise(it, me, other, own.log);
                }
            }
        };
        // It promises as soon as it may. A promise that the other does not use is as good as one that is lost.
        for log in each(self.logs[sent].prefixes).filter(|&it| !self.logs.extends(own.log, it)) {
            if self.may_take(state, me, log) {
                add(Step(me, "takes", None, Some(log)), &|it| {
                    self.take(&mut it.copies[me].own, log);
                    promise(it);
                });
            }
        }
        add(Step(me, "syncs and promises", None, Some(own.log)), &|it| {
            it.copies[me].own.synced = own.log;
            promise(it);
        });
        for pos in self.unpassed(state, me) {
            self.pass(state, me, pos, add);
            self.ask_for_notes(state, me, Some(leader), pos, add);
        }
    }

    /// What it has synced of its present term, and not passed.
    fn unpassed(&self, state: &State, me: usize) -> impl Iterator<Item = Pos> {
        let own = state.copies[me].own;
        each(self.logs.between(own.passed, own.synced) & !bit(own.passed))
            .filter(move |&it| self.logs[it].term == own.term)
    }

    /// It may have found any other copy silent, so promises make no difference to what it can pass.
    fn pass(&self, state: &State, me: usize, pos: Pos, add: Steps) {
        if self.may_promise(state, me) {
            add(Step(me, "passes", None, Some(pos)), &|it| it.copies[me].own.passed = pos);
        }
    }

    fn ask_for_notes(&self, state: &State, me: usize, leader: Option<usize>, pos: Pos, add: Steps) {
        for other in self.others(me).filter(|&it| Some(it) != leader && self.may_promise(state, me)) {
            add(Step(me, "asks for a note from", Some(other), Some(pos)), &|it| {
                self.promise(it, me, other, pos);
                self.ask_for_note(it, me, other, pos);
            });
        }
    }

    /// Raft's own recovery: once a copy has heard each voter that is not silent, it takes their best term and log.
    pub fn recover(&self, state: &mut State) {
        for me in self.honest() {
            if !state.copies[me].own.is_recovering || !self.has_met(state, me, NothingBeforeAMeeting) {
                continue;
            }
            for other in self.others(me) {
                let (own, theirs) = (state.copies[me].own, state.copies[other].own);
                if state.copies[me].pairs[other].is_alone {
                    continue;
                }
                if self.logs.rank(theirs.log) > self.logs.rank(own.log)
                    && self.may_take(state, me, theirs.log)
                {
                    self.take(&mut state.copies[me].own, theirs.log);
                }
                let own = &mut state.copies[me].own;
                (own.synced, own.term, own.is_recovering) = (own.log, own.term.max(theirs.term), false);
            }
        }
    }

    /// With no liar, progress is demanded of all three, and of any two. With one, it is demanded once the liar is revoked.
    pub fn is_stuck(&self, state: &State) -> bool {
        match self.bounds.setting {
            Setting::Honest => {
                [None, Some(0), Some(1), Some(2)].into_iter().any(|down| !self.can_commit(state, down))
            }
            Setting::Liar => self.bounds.failures == Failures::AtMost(1) && !self.can_commit(state, None),
            Setting::Move(..) | Setting::Split => false,
        }
    }

    /// Whether the honest copies other than `down`, if they hear each other, can elect one whose log they all may take
    /// and that holds all their debts. They can then all pass the opening of its term.
    fn can_commit(&self, state: &State, down: Option<usize>) -> bool {
        let up = || self.honest().filter(move |&it| Some(it) != down);
        let mut state = *state;
        for me in up() {
            down.into_iter().for_each(|down| state.copies[me].pairs[down].is_alone = true);
        }
        for (me, other) in up().flat_map(|me| up().filter(move |&it| it != me).map(move |it| (me, it))) {
            let pair = state.copies[me].pairs[other];
            // Honest copies must get by with the meetings that failures cause.
            if pair.is_unmet || pair.is_alone || self.has_liar() {
                self.meet(&mut state, me, other, false);
            }
        }
        self.recover(&mut state);
        let is_followed = |log| {
            up().all(|me| {
                let copy = &state.copies[me];
                let is_held = |pos| self.logs.extends(log, pos);
                is_held(copy.own.passed)
                    && copy.pairs.iter().all(|pair| is_held(pair.debt) && is_held(pair.restored))
            })
        };
        let mut winners =
            up().filter(|&me| up().any(|it| it != me && self.may_elect(&state, me, it))).peekable();
        let is_fit = |leader: usize| is_followed(state.copies[leader].own.log);
        // Beside a liar, a copy that lacks a debt may win, and must then give way. With none, that must never happen.
        winners.peek().is_some() && if self.has_liar() { winners.any(is_fit) } else { winners.all(is_fit) }
    }
}
