//! What follows any call to a copy: its jobs take up Raft's role, and entries are evaluated and then applied.

use countersign_raft::{Environment, NextTick, Output, Raft};
use countersign_types::order::{Ending, Seat, Shape};

use super::copy::Replica;
use super::leader::Leader;
use super::turn::{Child, Finished, Turn};
use crate::action::Action;
use crate::env::Env;
use crate::limits::*;
use crate::merge::absorb;
use crate::range::apply::Applied;
use crate::range::inherit;
use crate::range::state::Verified;
use crate::split::Splits;
use crate::trust::{clock, forks};
use crate::work::scheduler::Duty;

impl Replica {
    /// Brings the jobs into line with Raft, applies what is committed, and asks for the next call. Every write comes
    /// through here several times, so each job is asked only if a field that is at hand says that it has work.
    pub fn settle(&mut self, turn: &mut Turn) {
        while let Some((node, index)) = turn.out.diverged.pop() {
            self.leader.iter_mut().for_each(|leader| leader.driver.void_consent(node, index));
        }
        self.follow_role(turn);
        self.check(turn);
        // Copies that have waited go first.
        if self.state.has_unapplied() && !turn.env.local.has_unapplied {
            self.apply(turn);
        }
        if turn.out.raft.iter().any(|output| !matches!(output, Output::Send { .. } | Output::Sync(..))) {
            self.follow_outputs(turn);
        }
        let env = turn.env;
        if let Some(leader) = &mut self.leader {
            leader.writes.hasten_listing(&mut self.state, env, turn.out);
            leader.writes.answers.release(&self.state, env, turn.out, turn.outgoing);
        }
        if !self.waiting.is_empty() {
            self.review_waiting(turn);
        }
        self.readers.take_if(|readers| readers.review(&self.state, turn));
        self.poster.post(&self.state, env);
        let raft = &self.state.raft;
        // A leader wants no earlier tick than this one, unless it is handing over.
        if !(raft.leads() && self.books.queued.contains(Duty::TickLater)) || raft.is_transferring() {
            match raft.next_tick(env) {
                NextTick::Soon => turn.out.need(Duty::Tick),
                NextTick::Later => turn.out.need(Duty::TickLater),
                NextTick::ForNotice => turn.out.need(Duty::TickForNotice),
                NextTick::Never => {}
            }
        }
        if turn.out.duties.contains(Duty::Tick) && !self.state.latest().has_voter(env.me) {
            turn.out.duties.remove(Duty::Tick);
            turn.out.need(Duty::PollLearner);
        }
        ask_for_review(raft, turn);
        if raft.needs_flush() {
            turn.out.need(Duty::Flush);
        }
        if self.state.has_unapplied() {
            turn.out.need(Duty::Apply);
        }
        self.hoard.release(self.state.applied(), raft.log());
        self.rest.take_if(|rest| rest.ask(&self.state, &self.hoard, turn));
        self.books.is_awaited = !self.waiting.is_empty() || self.readers.is_some() || self.rest.is_some();
    }

    #[cold]
    fn follow_outputs(&mut self, turn: &mut Turn) {
        let (mut has_progressed, mut has_doubt, mut origin) = (false, false, None);
        for output in &turn.out.raft {
            match *output {
                Output::FetchImage(source) => origin = Some(source),
                Output::RecoveredAlone => has_doubt = true,
                Output::Progress => has_progressed = true,
                Output::AtOdds(other) => turn.out.list.push(forks::at_odds(&self.state, other, turn.env)),
                Output::DroppedPassed => turn.out.list.push(forks::dropped(&self.state)),
                _ => {}
            }
        }
        if has_doubt {
            self.tail.doubt(&self.state, turn.out);
            pass_forgotten_terms(&mut self.state.raft, turn.env);
            turn.out.need(Duty::TickLater);
        }
        for output in Vec::from_iter(turn.out.raft.extract_if(.., |it| matches!(it, Output::Parted(_)))) {
            let Output::Parted(slice) = output else { continue };
            self.tail.keep_parted(&self.state, &slice.view(), turn.out);
        }
        if let Some(origin) = origin.filter(|_| !self.images.is_pulling()) {
            self.images.fetch_from(&mut self.state, origin, turn);
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| has_progressed) {
            leader.drive(&mut self.state, &mut self.consents, turn);
            self.check(turn);
        }
    }

    #[inline]
    pub(super) fn follow_role(&mut self, turn: &mut Turn) {
        if self.leader.as_ref().map(|leader| leader.term)
            != self.state.raft.leads().then(|| self.state.raft.term())
        {
            self.change_role(turn);
        }
    }

    #[cold]
    fn change_role(&mut self, turn: &mut Turn) {
        if let Some(deposed) = self.leader.take() {
            self.tail.note_deposed(deposed.term, &deposed.writes.answers);
            deposed.interrupt(turn);
            turn.out.need(Duty::Tick);
        }
        self.leader = self.state.raft.leads().then(|| Box::new(Leader::new(&self.state, turn)));
    }

    #[inline]
    pub(super) fn check(&mut self, turn: &mut Turn) {
        let copy = &mut self.state;
        let is_worked_out =
            copy.ahead.through == copy.raft.log().last() && !self.checker.has_missed_a_cut(copy);
        if is_worked_out && copy.is_whole() && !turn.env.local.is_replaying {
            return;
        }
        match self.checker.check(copy, turn.store, turn.env, turn.out) {
            Ok(fetch) => turn.spawn(fetch, Finished::Fetched),
            Err(error) => turn.out.push(Action::Halt(error)),
        }
        if self.checker.take_untold_dissent() {
            self.comparison.suspect(turn.out);
        }
        self.state.ahead.note_stop();
        turn.out.decoded.clear();
    }

    pub(super) fn apply(&mut self, turn: &mut Turn) {
        while self.state.has_unapplied() {
            turn.out.need(Duty::Save);
            if !self.state.is_settled() && absorb::lacks_partner(&self.state, turn.env) {
                return self.state.raft.discard_data(turn.env, &mut turn.out.raft);
            }
            let stop = self.images.source.next_stop();
            match self.state.apply(stop, turn.store, turn.env, turn.out) {
                Some(Applied::Step(child)) => self.follow_step(child, turn),
                Some(Applied::Failed(error)) => return turn.out.push(Action::Halt(error)),
                Some(Applied::Query(query)) => self.scrubbing().read(query, turn),
                Some(Applied::Dispute(step)) => self.scrubbing().follow_dispute(&step, turn),
                Some(Applied::Tick { elapsed, is_leap }) => {
                    clock::apply(&mut self.state, elapsed, is_leap, turn.env, turn.out)
                }
                Some(Applied::Doubt) => self.tail.follow_doubt(&self.state, turn.out),
                Some(Applied::Purge) => turn.out.acts.extend(crate::acts::last_purge(&self.state)),
                None if self.state.has_unapplied() && self.state.applied() < stop => return,
                None => {}
            }
            self.images.freeze(&mut self.state, turn);
            if self.checker.may_go_on(&self.state) {
                self.check(turn);
            }
        }
    }

    fn follow_step(&mut self, child: Option<Shape>, turn: &mut Turn) {
        let shapes = child.iter().chain([self.state.shape()]);
        shapes.filter(|_| !turn.env.local.is_replaying).for_each(|shape| log_membership(shape, turn.env));
        match absorb::finish(&mut self.state, turn.store, turn.env, turn.out) {
            Ok(Some(upper)) => {
                turn.spawned.absorbed.push(upper);
                self.leader.iter_mut().for_each(|leader| leader.follow_merge(&self.state));
            }
            Ok(None) => {}
            Err(error) => turn.out.push(Action::Halt(error)),
        }
        if let Some(shape) = child {
            let state = inherit::split(&mut self.state, shape, turn.store, turn.env, turn.out);
            turn.spawned.children.push(Child { state, awaits_save: self.state.raft.awaits_save() });
            // The old measurements are of another span.
            self.leader.iter_mut().for_each(|leader| leader.splits = Splits::default());
            turn.out.need(Duty::CountLoad);
        } else if matches!(self.state.summary.ending, Some(Ending::Abandoned { .. })) {
            self.leader.iter_mut().for_each(|leader| leader.splits.forget_wish(turn.out));
        }
        self.follow_map(turn);
    }
}

/// For a copy that goes on without a voter on operators' word. Its disk may have forgotten electing that voter. If the range
/// used such a term again, the voter would take other entries for its own, and drop its writes without keeping them.
fn pass_forgotten_terms(raft: &mut Raft<Verified>, env: &Env) {
    if raft.known_leader().is_none() {
        // The same disk may have been put back and vouched for before, and then it has forgotten that leap too.
        let leap = FORGOTTEN_TERMS * (1 + env.random() % FORGOTTEN_TERMS);
        raft.observe_term(raft.term().saturating_add(leap), env);
    }
}

/// For a copy whose Raft waits for other copies.
#[inline]
pub(super) fn ask_for_review(raft: &Raft<Verified>, turn: &mut Turn) {
    if let Some(at) = raft.review_at() {
        turn.out.need(if at < turn.env.now() + LATER_MS { Duty::Review } else { Duty::TickLater });
    }
}

/// Logs a committed membership, so that its history can be checked from outside.
fn log_membership(shape: &Shape, env: &Env) {
    let describe = |seat: &Seat| format!("{}:{}", env.chain.charter().name(seat.node), seat.copy.0);
    let voters: Vec<_> = shape.voters.iter().map(describe).collect();
    let learner = shape.learner.as_ref().map(describe).unwrap_or_default();
    let (range, version) = (shape.range.0, shape.version);
    tracing::info!(range, version, voters = voters.join(","), learner, "membership committed");
}
