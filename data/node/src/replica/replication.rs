//! A copy's part in replication: it checks the entries that other copies send, and passes them and the answers to Raft.

use countersign_raft::{
    Entry, Environment, Index, Output, Position, Raft, RaftMessage, Slice, SliceView, Term, Verdict,
};
use countersign_types::Hash;
use countersign_types::dispute::History;
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Matched};
use countersign_types::wire::usual::Usual;

use super::copy::Replica;
use super::rest::Rest;
use super::settle::ask_for_review;
use super::turn::Turn;
use crate::limits::*;
use crate::membership::verify::{EntryCheck, Sender};
use crate::range::opening;
use crate::range::state::Verified;
use crate::trust::{clock, lives};
use crate::work::scheduler::Duty;

/// How a message's entries come, as in [`Sender`] and [`EntryCheck`].
#[derive(Default)]
struct Offered {
    is_author: bool,
    is_swamped: bool,
    /// The range has committed them, so they can be applied a few at a time, if need be by a preview.
    are_missed: bool,
}

impl Replica {
    /// The call is a [light](Self::call_lightly) one.
    #[inline]
    pub fn handle_usual(&mut self, sender: (Seat, Term), body: &Usual, turn: &mut Turn) {
        match *body {
            Usual::Append(ref slice)
                if !(self.books.is_awaited && self.rest.is_some())
                    && self.state.raft.is_word_of_sync(sender, slice) =>
            {
                self.state.raft.append(sender, slice, |_, _| Verdict::Refuse, turn.env, &mut turn.out.raft);
            }
            Usual::Append(ref slice) => self.append(sender, slice, turn),
            Usual::Early(ref slice) => self.append_early(sender, slice, turn),
            Usual::Appended(appended) => {
                self.state.raft.appended(sender, appended, turn.env, &mut turn.out.raft)
            }
            Usual::Promise(promise) => {
                self.state.raft.promised(sender, promise, turn.env, &mut turn.out.raft)
            }
            Usual::Matched(ref matched) => self.handle_matched(sender, matched, turn),
        }
    }

    /// For an input that often only makes Raft wait for something else. The copy is settled only if more has come of it.
    #[inline]
    pub fn call_lightly(&mut self, turn: &mut Turn, call: impl FnOnce(&mut Self, &mut Turn)) {
        let standing = |raft: &Raft<Verified>| (raft.term(), raft.commit().index, raft.log().cuts());
        let before = standing(&self.state.raft);
        call(self, turn);
        let has_tick = [self.books.queued, turn.out.duties].iter().any(|it| it.contains(Duty::TickLater));
        turn.out.has_news |= standing(&self.state.raft) != before
            || self.books.is_awaited
            || (self.state.raft.leads() && !has_tick);
        ask_for_review(&self.state.raft, turn);
    }

    /// Whether a light call without outputs may have left the node something to do. It had `passed` this far before.
    #[inline]
    pub fn may_speak(&self, passed: Index) -> bool {
        self.state.raft.passed() != passed
            || self.books.unsent.is_some()
            || !self.books.untold.is_empty()
            || self.state.raft.untold().next().is_some()
    }

    #[inline]
    pub(super) fn handle_matched(
        &mut self,
        (from, term): (Seat, Term),
        matched: &Matched<impl AsRef<[u8]>>,
        turn: &mut Turn,
    ) {
        let (raft, env) = (&mut self.state.raft, turn.env);
        if let Some(appended) = matched.appended {
            raft.appended((from, term), appended, env, &mut turn.out.raft);
        }
        let is_current = raft.observe_term(term, env) && raft.leads();
        if let Some(leader) = self.leader.as_mut().filter(|_| is_current) {
            leader.writes.answers.note(from, matched);
            turn.out.has_news |= !leader.writes.answers.is_agreed(self.state.applied());
        }
    }

    pub(super) fn step(&mut self, from: Seat, term: Term, message: RaftMessage, turn: &mut Turn) {
        let raft = &self.state.raft;
        match &message {
            // A removed copy gets no entries to compare its own with, though a late note may have told it the term.
            RaftMessage::AskStatus { .. } if term < raft.term() || !raft.members().includes(from) => {
                self.tell_history(from, turn)
            }
            RaftMessage::Status { nonce, status } => {
                self.removal.handle_status(self.state.raft.me().copy, from, *nonce, status)
            }
            _ => {}
        }
        // None of these has entries.
        self.state.raft.step((from, term), message, |_, _| Verdict::Refuse, turn.env, &mut turn.out.raft);
    }

    pub(super) fn take_fetched(
        &mut self,
        sender: (Seat, Term),
        slice: &SliceView,
        last: Position,
        turn: &mut Turn,
    ) {
        let env = turn.env;
        self.seconds.note_last(sender.0, last);
        let take = |raft: &mut Raft<_>, slice: &SliceView, check: &mut EntryCheck, out: &mut _| {
            let fetched = RaftMessage::Fetched { slice: slice.to_slice(), last };
            raft.step(sender, fetched, |shape, entry| check.check(shape, entry), env, out)
        };
        if self.take_entries(sender, slice, Offered::default(), turn, take) {
            self.state.raft.fall_behind(sender.0, &mut turn.out.raft);
        }
    }

    pub(super) fn append(&mut self, sender @ (from, term): (Seat, Term), slice: &SliceView, turn: &mut Turn) {
        turn.out.has_news = true;
        if !self.may_take(sender, slice, turn) {
            return;
        }
        let (env, copy) = (turn.env, &self.state);
        if !slice.entries.is_empty() {
            self.consents.note_request(env);
        }
        let (sits_out, is_swamped) = self.pressure(turn);
        let offered = Offered { is_author: slice.after.term == term, is_swamped, are_missed: false };
        let (last, matched, mut rest) = (copy.raft.log().last(), copy.raft.matched(), None);
        let append = |raft: &mut Raft<_>, slice: &SliceView, check: &mut EntryCheck, out: &mut _| {
            let through = raft.append(sender, slice, |shape, entry| check.check(shape, entry), env, out);
            rest = through.zip(check.burden.refused).map(|(through, weight)| {
                let has_grown = raft.log().last() != last;
                Box::new(Rest { term, taken: (slice.after.index, through), weight, has_grown })
            });
        };
        let is_stuck = self.take_entries(sender, slice, offered, turn, append);
        self.rest = rest;
        if self.state.raft.log().last() == last && self.state.raft.matched() == matched {
            self.checker.repeat();
        }
        if sits_out {
            self.backlog.sit_out();
        } else if env.local.disk_full
            && self.state.raft.log().last() != last
            && turn.store.usage().free_bytes == 0
        {
            self.backlog.take_into_reserve(slice);
        }
        if self.state.raft.matched() >= slice.commit && (!sits_out || self.backlog.is_long()) {
            self.backlog.end();
        }
        // The deletes that it waits for may lie behind an entry that it has no room for.
        let is_left_behind = sits_out
            && !slice.entries.is_empty()
            && slice.commit > slice.after.index
            && self.state.raft.log().last() == slice.after;
        if is_stuck || (is_left_behind && self.images.wants_smaller(&self.state, env)) {
            self.state.raft.fall_behind(from, &mut turn.out.raft);
        }
        turn.out.decoded.prefetch(turn.store);
    }

    pub(super) fn append_early(&mut self, sender: (Seat, Term), slice: &SliceView, turn: &mut Turn) {
        if turn.env.sends_early() && self.rest.is_none() && !self.pressure(turn).1 {
            turn.out.has_news = true;
            self.consents.note_request(turn.env);
            let (env, offered) = (turn.env, Offered { is_author: true, ..Offered::default() });
            self.take_entries(sender, slice, offered, turn, |raft, slice, check, out| {
                raft.append_early(sender, slice, |shape, entry| check.check(shape, entry), env, out)
            });
            turn.out.decoded.prefetch(turn.store);
        }
    }

    /// Whether it sits out, and whether it is swamped. A full disk sits out while the others can commit without it. Otherwise
    /// the leader takes only deletes, and it sits out only a [backlog](super::backlog) that it has no room for.
    #[inline]
    fn pressure(&self, Turn { env, store, .. }: &Turn) -> (bool, bool) {
        let copy = &self.state;
        let sits_out = env.local.disk_full
            && if copy.has_room(env) {
                !(copy.needs_full_voters(env) && store.usage().free_bytes > 0)
            } else {
                self.backlog.is_long() && !copy.needs_full_voters(env) && store.usage().free_bytes == 0
            };
        let is_swamped = env.is_swamped(*store)
            || (copy.applied() < copy.raft.commit().index
                && copy.is_whole()
                && env.local.memory.log > PINNED_LOG_FACTOR * env.options.log_bytes);
        (sits_out, is_swamped || sits_out)
    }

    /// `hash` is that of the sender's log before the slice.
    pub(super) fn take_missed(
        &mut self,
        sender: (Seat, Term),
        slice: &Slice,
        hash: Option<Hash>,
        turn: &mut Turn,
    ) {
        let (env, before, view) = (turn.env, self.state.raft.heard_commit(), slice.view());
        if self.images.is_previewing() {
            return self.images.note_missed(&mut self.state, before, slice, turn);
        }
        // A sender that has committed less may have a tail that was overruled itself.
        if slice.after.index <= slice.commit && !self.may_take(sender, &view, turn) {
            return;
        }
        let link_at = |index| view.links(hash?).find(|link| link.at.index == index);
        let log = self.state.raft.log();
        // Otherwise the two logs have parted already, and the slice does not follow from this one.
        if link_at(before).is_none_or(|link| log.holds_link(&link) || !log.holds(link.at)) {
            let offered = Offered { are_missed: true, ..Offered::default() };
            self.take_entries(sender, &view, offered, turn, |raft, slice, check, out| {
                raft.take_committed(
                    sender,
                    &slice.to_slice(),
                    |shape, entry| check.check(shape, entry),
                    env,
                    out,
                )
            });
        }
        if let Some(link) = link_at(self.state.raft.heard_commit()) {
            self.state.raft.witness(sender.0, link, env, &mut turn.out.raft);
        }
        self.images.note_missed(&mut self.state, before, slice, turn);
    }

    /// Has Raft `take` a slice, with the check for its entries. Returns whether the copy is stuck at one.
    #[inline]
    fn take_entries(
        &mut self,
        (from, term): (Seat, Term),
        slice: &SliceView,
        Offered { is_author, is_swamped, are_missed }: Offered,
        Turn { env, store, out, .. }: &mut Turn,
        take: impl FnOnce(&mut Raft<Verified>, &SliceView, &mut EntryCheck, &mut Vec<Output>),
    ) -> bool {
        let seconded = self.seconds.seconded(&self.state, from, slice, env, out);
        let (times, takes_named_opening) =
            (clock::StatedTimes::of(&self.state), opening::takes_named(&self.state, env));
        let could_sign = (self.seconds.is_waiting() || env.oldest_charter().is_some())
            .then(|| (clock::elapsed(&mut self.state, env), lives::outlived(&self.state, env)));
        let (leeway, raft) = (self.seconds.leeway(&self.state, env), &mut self.state.raft);
        let last = raft.log().last();
        // Without a leader nothing is committed before the copy has the whole of the best log, and can vote.
        let may_commit = are_missed || (last.term == term && raft.following(*env).is_some());
        let burden = self.hoard.burden((from.node, slice.commit), may_commit, *store, env);
        let is_new =
            |(index, (entry, _)): &(u64, (Entry<_>, _))| raft.log().term_at(*index) != Some(entry.term);
        let first_new = || (slice.after.index.saturating_add(1)..u64::MAX).zip(slice.entries()).find(is_new);
        let is_heir = !is_author && first_new().is_some_and(|(_, (entry, _))| entry.term < term);
        let mut check = EntryCheck {
            from: Sender { node: from.node, is_author, is_heir, is_seconded: seconded.is_some() },
            own: self.consents.given.as_deref(),
            could_sign: could_sign.as_ref(),
            is_swamped,
            is_stuck: false,
            needs_second: false,
            leeway,
            times,
            takes_named_opening,
            env,
            out: &mut out.list,
            decoded: &mut out.decoded,
            burden,
        };
        take(raft, seconded.as_ref().unwrap_or(slice), &mut check, &mut out.raft);
        self.hoard.add(from.node, raft.log(), &check.burden);
        out.work += check.burden.work;
        check.decoded.end_at(raft.log().last().index);
        let EntryCheck { is_stuck, needs_second, burden, .. } = check;
        // It has no room to reach its debts, and can apply nothing to make some.
        let is_full = burden.refused.is_some() && raft.log().last() == last && raft.awaits_witness();
        is_stuck
            || (is_full && self.state.is_whole() && !self.state.has_unapplied())
            || (needs_second && self.seconds.note_refused(&mut self.state, from, slice, env, out))
    }

    /// Not before it has kept what the slice would replace, and not if it has committed any of that.
    #[inline]
    fn may_take(&mut self, sender: (Seat, Term), slice: &SliceView, turn: &mut Turn) -> bool {
        let is_overruled = self.tail.is_overruled_by(&self.state, sender, slice, turn.out);
        if is_overruled == Some(true) && !self.images.is_past_catching_up() {
            // Only an image on which the voters agree can show that the sender is right.
            self.state.raft.fall_behind(sender.0, &mut Vec::new());
            self.images.want(&mut self.state, turn);
        }
        is_overruled == Some(false)
    }

    /// Sets aside the entries that the range went on without. Returns false if some are left to keep.
    pub fn handle_history(&mut self, history: &History, turn: &mut Turn) -> bool {
        self.tail.handle_history(&self.state, (None, history), turn.out)
    }

    pub(super) fn tell_history(&self, to: Seat, turn: &mut Turn) {
        turn.out.send(to, Body::History(Box::new(self.state.summary.history.clone())));
    }
}
