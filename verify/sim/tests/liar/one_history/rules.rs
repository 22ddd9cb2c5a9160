//! What an honest copy remembers, and what it may do. These rules are the protocol, and are the same in every setting.

use super::Guard::{self, *};
use super::logs::{Pos, Set, each, has};
use super::world::{SEATS, State, World};

/// What a copy keeps about another, all in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pair {
    /// The furthest that the other may have passed. This copy need not hold it.
    pub debt: Pos,
    /// The furthest that this copy may have passed before its restart, by the other's word. It keeps that, but does
    /// not take it for passed.
    pub restored: Pos,
    /// What the other has said that it owes, by a promise or a note.
    pub credit: Set,
    /// What the other has asked it to note.
    pub asked: Set,
    pub is_alone: bool,
    pub is_unmet: bool,
    pub has_restarted: bool,
    /// Some router holds this copy's word that it is not going on without the other.
    pub is_leased: bool,
    /// Only the model knows this: the copy has restarted, or the other has gone on without it, since they met.
    pub has_failed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Replica {
    pub own: Own,
    pub pairs: [Pair; SEATS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Own {
    pub log: Pos,
    pub synced: Pos,
    pub passed: Pos,
    pub is_paused: bool,
    /// It has learned that a move removed it.
    pub is_gone: bool,
    pub has_given_old_value: bool,
    /// The rest is Raft's, and is used only with no liar.
    pub term: u8,
    pub leads: bool,
    pub is_recovering: bool,
    /// A bit for each term that it has led.
    pub led: u8,
}

impl World {
    fn holds_debts(&self, copy: &Replica) -> bool {
        copy.pairs.iter().all(|pair| self.logs.extends(copy.own.log, pair.debt))
    }

    pub fn has_met(&self, state: &State, me: usize, guard: Guard) -> bool {
        let is_ready = |other: usize| {
            let pair = &state.copies[me].pairs[other];
            !pair.is_unmet || pair.is_alone || state.copies[other].own.is_gone
        };
        self.peers(state, me).all(is_ready) || !self.guards(guard)
    }

    pub fn may_promise(&self, state: &State, me: usize) -> bool {
        self.has_met(state, me, NothingBeforeAMeeting)
            && (self.holds_debts(&state.copies[me]) || !self.guards(DebtsStopPromises))
    }

    /// A promise stays usable until the two next meet, so it may be lost, late or repeated.
    pub fn promise(&self, state: &mut State, me: usize, other: usize, pos: Pos) {
        let pair = &mut state.copies[me].pairs[other];
        if !pair.is_unmet {
            pair.debt = if self.logs.extends(pair.debt, pos) { pair.debt } else { pos };
            state.copies[other].pairs[me].credit |= self.logs[pos].prefixes;
        }
    }

    pub fn ask_for_note(&self, state: &mut State, me: usize, other: usize, pos: Pos) {
        if state.copies[me].pairs[other].is_unmet {
            return;
        }
        match self.bounds.has_late_notes {
            true => state.copies[other].pairs[me].asked |= 1 << pos,
            false => self.note(state, other, me, pos),
        }
    }

    pub fn note(&self, state: &mut State, me: usize, asker: usize, pos: Pos) {
        let is_known = !state.copies[me].own.is_gone && self.peers(state, me).any(|it| it == asker);
        let Replica { own, pairs } = &mut state.copies[me];
        let is_forward = self.logs.rank(pos) > self.logs.rank(pairs[asker].debt);
        if is_known && !pairs[asker].is_unmet && (is_forward || !self.guards(NotesGoOnlyForward)) {
            pairs[asker].debt = if self.keeps_notes(own, me) { pos } else { pairs[asker].debt };
            if self.logs.extends(pos, own.passed) || !self.guards(NotesAreChecked) {
                state.copies[asker].pairs[me].credit |= self.logs[pos].prefixes;
            }
        }
    }

    /// Whether it may confirm, commit, apply and serve `pos`, which it has synced.
    pub fn may_pass(&self, state: &State, me: usize, pos: Pos) -> bool {
        let copy = &state.copies[me];
        let is_accounted_for = |other: usize| {
            let Pair { is_alone, credit, .. } = copy.pairs[other];
            let is_alike = || each(credit).any(|it| self.logs.rank(it) == self.logs.rank(pos));
            // The old voters do not account for a joiner until they have passed its promotion.
            let is_joining =
                !self.votes(me, copy.own.passed) && self.votes(me, pos) && self.guards(JoinersFollow);
            let is_admitted = !is_joining || self.votes(me, state.copies[other].own.passed);
            let is_excused = !self.votes(other, pos) || !self.guards(TheRemovedAnswerWithTheirRemoval);
            is_alone
                || (state.copies[other].own.is_gone && is_excused)
                || (is_admitted && has(credit, pos))
                || (!self.guards(PromisesNameTheHash) && is_alike())
        };
        self.has_met(state, me, NothingBeforeAMeeting)
            && (self.holds_debts(copy) || !self.guards(DebtsStopPassing))
            && (self.voters_up_to(state, me, pos).all(is_accounted_for) || !self.guards(PassingNeedsTheThird))
    }

    /// Whether it may put `log` in the place of its own.
    pub fn may_take(&self, state: &State, me: usize, log: Pos) -> bool {
        let Replica { own, pairs } = &state.copies[me];
        let keeps = |pos| self.logs.extends(log, pos) || !self.logs.extends(own.log, pos);
        (keeps(own.passed) || !self.guards(WhatPassedIsKept))
            && pairs.iter().all(|pair| keeps(pair.restored))
            && (keeps(own.log) || self.has_met(state, me, NoDropBeforeAMeeting))
            // That leaves a second honest copy of an answered write. No promise here rests on it, so the search with
            // a liar does without.
            && (self.has_liar() || pairs.iter().all(|pair| keeps(pair.debt)))
    }

    pub fn take(&self, own: &mut Own, log: Pos) {
        own.synced = if self.bounds.has_late_syncs { self.logs.shared(own.synced, log) } else { log };
        own.log = log;
        own.passed = self.logs.shared(own.passed, log);
    }

    /// Only the disk outlasts a crash, and it may have kept any part of what was not synced.
    pub fn restart(&self, state: &mut State, me: usize, log: Pos, passed: Pos) {
        let Replica { own, pairs } = &mut state.copies[me];
        *own = Own { log, synced: log, passed, leads: false, is_recovering: !self.has_liar(), ..*own };
        for other in self.others(me) {
            let Pair { is_leased, .. } = pairs[other];
            pairs[other] =
                Pair { is_unmet: true, has_restarted: true, has_failed: true, is_leased, ..Pair::default() };
        }
    }

    pub fn go_on_alone(&self, state: &mut State, me: usize, other: usize) {
        state.copies[me].pairs[other].is_alone = true;
        state.copies[other].pairs[me].has_failed = true;
    }

    /// The copy `me` asks `other` to meet. If the reply `is_lost`, only the other has acted on it.
    pub fn meet(&self, state: &mut State, me: usize, other: usize, is_lost: bool) {
        let restored = |at: usize, peer: usize| {
            let (Replica { own, pairs }, theirs) = (&state.copies[at], &state.copies[peer]);
            if !pairs[peer].has_restarted || !self.guards(MeetingsRestoreWhatPassed) {
                return pairs[peer].restored;
            }
            // A note raises a debt even if it then turns out to be no promise.
            let owed = self.logs.shared(own.synced, theirs.pairs[at].debt);
            let known = self.logs.later(theirs.own.passed, theirs.pairs[at].restored);
            if self.logs.extends(owed, known) || !self.guards(OnlyWhatCouldPassIsRestored) { owed } else { 0 }
        };
        let (mine, theirs) = (restored(me, other), restored(other, me));
        let passed = |at: usize, restored| self.logs.later(state.copies[at].own.passed, restored);
        let (my_debt, their_debt) = (passed(other, theirs), passed(me, mine));
        for (at, peer, restored, debt) in [(other, me, theirs, their_debt), (me, other, mine, my_debt)] {
            let pair = &mut state.copies[at].pairs[peer];
            if self.guards(MeetingsVoidPromises) {
                (pair.credit, pair.asked) = (0, 0);
            }
            pair.is_alone &= !self.guards(MeetingsEndAloneness);
            pair.is_unmet = is_lost && at == me;
            if !pair.is_unmet {
                let is_lower = self.logs.rank(debt) < self.logs.rank(pair.debt);
                if self.guards(if is_lower { MeetingsLowerDebts } else { MeetingsRaiseDebts }) {
                    pair.debt = debt;
                }
                (pair.has_restarted, pair.has_failed, pair.restored) = (false, false, restored);
            }
        }
    }

    /// Whether `voter` would vote for `me`, by their logs.
    pub fn may_elect(&self, state: &State, me: usize, voter: usize) -> bool {
        let (own, theirs) = (&state.copies[me].own, &state.copies[voter]);
        let debt = theirs.pairs[me].debt;
        let is_owed = !self.logs.extends(theirs.own.log, debt)
            && self.logs.rank(theirs.own.log) >= self.logs.rank(debt);
        let is_as_good = self.logs.rank(own.log) >= self.logs.rank(theirs.own.log);
        (is_as_good || (is_owed && self.guards(ALogThatContradictsADebtIsNoBetter)))
            && !own.is_recovering
            && !theirs.own.is_recovering
    }

    /// The oldest log from which it would answer a read, if it would answer. It holds its answer until that has passed.
    pub fn read_bound(&self, state: &State, me: usize) -> Option<Pos> {
        let copy @ Replica { own, pairs } = &state.copies[me];
        let owed = pairs.iter().map(|pair| self.logs.shared(pair.debt, own.log));
        let owed = owed.filter(|_| self.guards(ReadsRespectPromises));
        let restored =
            pairs.iter().map(|pair| pair.restored).filter(|_| self.guards(ReadsRespectWhatIsRestored));
        ((self.holds_debts(copy) || !self.guards(ReadsRespectNotes))
            && self.has_met(state, me, ReadsWaitForAMeeting)
            && !own.is_paused)
            .then(|| owed.chain(restored).fold(own.passed, |oldest, it| self.logs.later(oldest, it)))
    }
}
