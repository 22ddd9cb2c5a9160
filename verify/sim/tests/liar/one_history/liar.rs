//! What may happen beside a liar, and what must hold then.
//!
//! The honest copies have no roles: any log may be offered to any of them at any time, in any term. That covers every
//! leader, vote and claim, honest or not. A short pause is a copy that takes no step. In a long one, or a cut, the
//! others go on without it.

use super::Guard::*;
use super::logs::{Entry, Pos, bit, each};
use super::rules::Own;
use super::world::{CHILD, Failures, LEAVER, Setting, State, Step, Steps, World};

impl World {
    pub fn steps_beside_a_liar(&self, state: &State, me: usize, add: Steps) {
        let own = state.copies[me].own;
        if own.is_gone {
            return;
        }
        if own.is_paused {
            return add(Step(me, "runs again", None, None), &|it| it.copies[me].own.is_paused = false);
        }
        if self.bounds.failures == Failures::Pauses {
            add(Step(me, "is paused", None, None), &|it| it.copies[me].own.is_paused = true);
        }
        for other in self.others(me) {
            for pos in each(state.copies[me].pairs[other].asked) {
                add(Step(me, "notes for", Some(other), Some(pos)), &|it| self.note(it, me, other, pos));
            }
        }
        if self.is_unborn(&own, me) {
            return self.birth(state, me, add);
        }
        self.log_steps(state, me, add);
        self.crashes(state, me, add);
        self.peers(state, me).for_each(|other| self.pair_steps(state, me, other, add));
        // A majority must tell it so, and one of those is honest.
        if me == LEAVER && self.honest().any(|it| !self.votes(me, state.copies[it].own.passed)) {
            add(Step(me, "learns that it is removed", None, None), &|it| {
                it.copies[me] = Default::default();
                it.copies[me].own.is_gone = true;
                // Its node still answers, so it is not silent.
                it.copies.iter_mut().for_each(|copy| copy.pairs[me].is_alone = false);
            });
        }
    }

    /// The parent's log ends at the split, and the child's chain goes on from there.
    fn is_own_log(&self, me: usize, own: &Own, log: Pos) -> bool {
        match self.is_child(me) {
            true => self.logs.holds(self.logs.shared(own.log, log), Entry::Split),
            false => !self.logs.holds(self.logs[log].parent, Entry::Split),
        }
    }

    fn log_steps(&self, state: &State, me: usize, add: Steps) {
        let own = state.copies[me].own;
        for log in self.logs.all().filter(|&log| self.is_own_log(me, &own, log)) {
            if !self.logs.extends(own.log, log) && self.may_take(state, me, log) {
                add(Step(me, "takes", None, Some(log)), &|it| self.take(&mut it.copies[me].own, log));
            }
        }
        add(Step(me, "syncs", None, Some(own.log)), &|it| it.copies[me].own.synced = own.log);
        if self.may_promise(state, me) {
            add(Step(me, "promises", None, Some(own.log)), &|it| {
                self.peers(state, me).for_each(|other| self.promise(it, me, other, own.log));
            });
            if own.synced != own.passed {
                for other in self.peers(state, me) {
                    add(Step(me, "asks for a note from", Some(other), Some(own.synced)), &|it| {
                        self.peers(state, me).for_each(|other| self.promise(it, me, other, own.synced));
                        self.ask_for_note(it, me, other, own.synced);
                    });
                }
            }
            if !self.guards(ReadsShowOnlyWhatPassed) {
                let show = |it: &mut State| it.answered |= self.logs[own.synced].prefixes;
                add(Step(me, "shows a reader", None, Some(own.synced)), &show);
            }
        }
        let has_restarted = state.copies[me].pairs.iter().any(|pair| pair.has_restarted);
        if has_restarted && !self.guards(WhatIsRestoredHasNotPassed) {
            let serve = |it: &mut State| it.answered |= self.logs[own.synced].prefixes;
            add(Step(me, "serves what the liar claims to owe it:", None, Some(own.synced)), &serve);
        }
        let held = if self.guards(PassingNeedsOwnSync) { own.synced } else { own.log };
        for pos in each(self.logs.between(own.passed, held) & !bit(own.passed)) {
            if self.may_pass(state, me, pos) {
                add(Step(me, "passes", None, Some(pos)), &|it| {
                    it.copies[me].own.passed = pos;
                    if self.votes(me, pos) || !self.guards(OnlyVotersConfirm) {
                        it.answered |= self.logs[pos].prefixes;
                    }
                });
            }
        }
    }

    fn crashes(&self, state: &State, me: usize, add: Steps) {
        let may_restart =
            matches!(self.bounds.failures, Failures::AtMost(_) | Failures::OneRestarts | Failures::Restarts);
        if self.is_child(me) || !may_restart {
            return;
        }
        let kept =
            |seat: usize| each(self.logs.between(state.copies[seat].own.synced, state.copies[seat].own.log));
        let own = state.copies[me].own;
        for log in kept(me) {
            if self.bounds.setting != Setting::Split {
                // It may have applied a step of a move for good, and so no longer know of a removed voter.
                let applied = if self.logs.holds(own.passed, Entry::Remove) { own.passed } else { 0 };
                for passed in each(bit(0) | bit(applied)) {
                    add(Step(me, "restarts with", None, Some(log)), &|it| self.restart(it, me, log, passed));
                }
                continue;
            }
            // One disk holds both. A child that outlasts the crash shows that the split has passed.
            for child_log in kept(me + CHILD) {
                let split = self.logs.shared(child_log, log);
                add(Step(me, "restarts with", None, Some(self.logs.later(log, child_log))), &|it| {
                    self.restart(it, me, log, split);
                    self.restart(it, me + CHILD, child_log, split);
                });
            }
        }
    }

    fn birth(&self, state: &State, me: usize, add: Steps) {
        let split = state.copies[me - CHILD].own.passed;
        if self.logs.holds(split, Entry::Split) {
            add(Step(me, "is born", None, None), &|it| {
                let own = &mut it.copies[me].own;
                (own.log, own.synced, own.passed) = (split, split, split);
            });
        }
    }

    fn pair_steps(&self, state: &State, me: usize, other: usize, add: Steps) {
        let (pair, theirs) = (state.copies[me].pairs[other], state.copies[other].own);
        let mut add = |what, change: &dyn Fn(&mut State)| add(Step(me, what, Some(other), None), change);
        if theirs.is_gone {
            return;
        }
        if !self.guards(AppendsAreNoPromises) {
            let log = self.logs[state.copies[me].own.log].prefixes;
            add("sends its log to", &|it| it.copies[other].pairs[me].credit |= log);
        }
        let may_be_silent = match self.bounds.failures {
            Failures::Restarts | Failures::OneRestarts => false,
            Failures::Pauses => theirs.is_paused,
            _ => true,
        };
        if may_be_silent && (!self.has_given_lease(state, me, other) || !self.guards(AloneOnlyAfterTheLease))
        {
            add("goes on without", &|it| self.go_on_alone(it, me, other));
        }
        if !self.guards(AloneOnOwnKnowledge) {
            add("believes its leader, and goes on without", &|it| it.copies[me].pairs[other].is_alone = true);
        }
        if !theirs.is_paused && self.peers(state, other).any(|it| it == me) {
            add("meets", &|it| self.meet_with_children(it, me, other));
            if self.bounds.has_lost_replies {
                add("gets no reply when it meets", &|it| self.meet(it, me, other, true));
            }
        }
        if self.bounds.has_reads && !self.is_child(me) {
            let is_alone = pair.is_alone
                || self
                    .child_pair(me, other)
                    .is_some_and(|(me, other)| state.copies[me].pairs[other].is_alone);
            let what =
                if pair.is_leased { "outlasts its lease about" } else { "gives a router a lease about" };
            add(what, &|it| it.copies[me].pairs[other].is_leased = !pair.is_leased && !is_alone);
            if !self.guards(LeasesCoverTheWholeRead) && self.would_give_old_value(state, me) {
                add("answers a read, unknown to", &|it| it.copies[me].own.has_given_old_value = true);
            }
        }
    }

    fn child_pair(&self, me: usize, other: usize) -> Option<(usize, usize)> {
        (self.bounds.setting == Setting::Split && !self.is_child(me)).then_some((me + CHILD, other + CHILD))
    }

    /// A child need not meet if the two had not passed its split when they met in the parent.
    fn meet_with_children(&self, state: &mut State, me: usize, other: usize) {
        self.meet(state, me, other, false);
        let is_split =
            [me, other].iter().any(|&it| self.logs.holds(state.copies[it].own.passed, Entry::Split));
        let Some((me, other)) = self.child_pair(me, other) else { return };
        if !is_split {
            self.meet(state, me, other, false);
        } else if !self.guards(ChildrenOfPassedSplitsMeet) {
            for (at, peer) in [(me, other), (other, me)] {
                let is_unborn = self.is_unborn(&state.copies[at].own, at);
                state.copies[at].pairs[peer].is_unmet &= !is_unborn;
            }
        }
    }

    /// A lease speaks for all of a node's copies.
    fn has_given_lease(&self, state: &State, me: usize, other: usize) -> bool {
        let parent = |seat| if self.is_child(seat) { seat - CHILD } else { seat };
        state.copies[parent(me)].pairs[parent(other)].is_leased
    }

    /// Whether its answer to a read would now lack an answered write. Every write is to a key that a split hands on.
    fn would_give_old_value(&self, state: &State, me: usize) -> bool {
        let own = &state.copies[me].own;
        let Some(oldest) = self.read_bound(state, me) else { return false };
        let split = if self.guards(SplitsCountAsWrites) { oldest } else { own.passed };
        let has_the_key =
            self.is_child(me) == self.logs.holds(split, Entry::Split) && !self.is_unborn(own, me);
        has_the_key
            && !own.is_gone
            && self.votes(me, own.passed)
            && each(state.answered).any(|it| self.logs.is_write(it) && !self.logs.extends(oldest, it))
    }

    pub fn is_forked(&self, state: &State) -> bool {
        each(state.answered)
            .any(|it| state.answered & !(self.logs[it].prefixes | self.logs[it].extensions) != 0)
    }

    pub fn has_lost_a_write(&self, state: &State) -> bool {
        let is_held = |pos| state.copies.iter().any(|it| self.logs.extends(it.own.synced, pos));
        each(state.answered).any(|pos| self.logs.is_write(pos) && !is_held(pos))
    }

    /// The liar agrees with any answer. A router believes the two if each other voter is out, or has given a lease.
    pub fn allows_an_old_read(&self, state: &State) -> bool {
        let is_believed = |me: usize| {
            let is_covered = |other: usize| {
                state.copies[me].pairs[other].is_alone || self.has_given_lease(state, other, me)
            };
            let Own { passed, log, .. } = state.copies[me].own;
            self.voters_up_to(state, me, log.max(passed)).all(is_covered) || !self.guards(ReadsNeedALease)
        };
        let is_old =
            |me: usize| state.copies[me].own.has_given_old_value || self.would_give_old_value(state, me);
        self.bounds.has_reads && self.honest().any(|me| is_old(me) && is_believed(me))
    }
}
