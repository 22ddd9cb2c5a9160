//! A copy's work in the background: the duties that the scheduler allows it, and the results of its tasks.

use countersign_types::ProcessId;
use countersign_types::charter::Endorsed;
use countersign_types::dispute::Settlement;
use countersign_types::wire::replica::{Body, Summary};

use super::copy::Replica;
use super::scrubbing::Scrubbing;
use super::turn::{Finished, Turn};
use crate::action::Action;
use crate::env::Env;
use crate::range::tail::Tail;
use crate::trust::clock;
use crate::work::budget::Class;
use crate::work::scheduler::Duty;

impl Replica {
    /// Does a duty that the copy asked for. Returns false if it no longer applies.
    pub fn perform(&mut self, duty: Duty, turn: &mut Turn) -> bool {
        let (env, copy) = (turn.env, &mut self.state);
        match (duty, &mut self.leader) {
            (Duty::Tick | Duty::TickLater | Duty::TickForNotice, _) => self.tick(turn),
            (Duty::PollOrder | Duty::PollStart | Duty::PollLearner, _) => self.tick(turn),
            (Duty::Consent | Duty::ConsentToStart, _) => self.consent(turn),
            (Duty::Apply, _) => {
                self.check(turn);
                self.apply(turn);
            }
            (Duty::Scrub, Some(_)) => {
                turn.out.need(Duty::Scrub);
                self.comparison.earn(copy, turn.store.usage().row_bytes, env, turn.out);
            }
            (Duty::Survey, Some(leader)) => turn.spawn(leader.splits.survey(copy, env), Finished::Surveyed),
            (Duty::ConsiderMerge, _) => self.candidate.consider(copy, env, turn.out),
            (Duty::Gauge, _) => turn.spawn(self.candidate.read(env), Finished::Gauged),
            (Duty::Survey, None) => turn.spawn(self.consents.measure(env), Finished::Gauged),
            (Duty::CheckExpiry, Some(leader)) => {
                leader.ticker.ask_if_due(copy, true, env, turn.out);
                leader.sweeper.begin_if_due(env, turn.out);
                leader.expiry.begin_if_due(copy, env, turn.out)
            }
            (Duty::SweepPast, Some(leader)) => {
                let task = leader.sweeper.read(copy, clock::now(copy, env), turn.store, env, turn.out);
                let tenure = leader.tenure();
                turn.spawn(task, move |swept| Finished::Swept(tenure, swept));
            }
            (Duty::Expire, Some(leader)) => {
                let (task, tenure) = (leader.expiry.read(copy, env, turn.out), leader.tenure());
                turn.spawn(task, move |expired| Finished::Expired(tenure, expired));
            }
            (Duty::HandOver, Some(leader)) => leader.give_way(copy, true, turn),
            (Duty::AdmitMove, Some(_)) => turn.out.need(Duty::StartMove),
            (Duty::StartRepair | Duty::StartMove, Some(leader)) => {
                leader.driver.allow_start(env);
                leader.drive(copy, &mut self.consents, turn);
            }
            _ => return false,
        }
        true
    }

    pub fn opens_early(&self, env: &Env) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.opener.is_urgent(env))
    }

    pub fn open_early(&mut self, turn: &mut Turn) {
        if let Some(leader) = &mut self.leader {
            leader.is_free_of_cuts(&mut self.state, turn);
        }
    }

    fn tick(&mut self, turn: &mut Turn) {
        let env = turn.env;
        self.seconds.tick(&mut self.state, env, turn.out);
        self.state.raft.tick(env, &mut turn.out.raft);
        self.removal.tick(env, turn.out);
        self.images.tick(&mut self.state, turn);
        self.comparison.tick(&mut self.state, self.images.is_pulling(), env, turn.out);
        self.exchange.tick(&self.state, env, turn.out);
        self.tail.tick(&self.state, env, turn.out);
        if let Some(leader) = &mut self.leader {
            Tail::give_up_answers(&mut self.state, &mut leader.writes.answers, env, turn.out);
            leader.drive(&mut self.state, &mut self.consents, turn);
            leader.is_outvoted = self.comparison.should_give_way(&self.state, env);
            leader.is_comparing = self.comparison.is_suspicious();
            leader.give_way(&mut self.state, false, turn);
            leader.ticker.ask_if_due(&mut self.state, false, env, turn.out);
            leader.writes.answers.tick(&self.state, env, turn.out);
            leader.results.tick(&self.state, env, turn.out);
            leader.disputes.tick(&self.state, self.comparison.is_suspicious(), env, turn.out);
        } else if let Some((order, _)) = self.state.open_order(env) {
            if self.state.raft.following(env).is_none() {
                // Its fellows need to know whether it is cut off from the destination too.
                order.task.arriving().iter().for_each(|seat| turn.out.push(Action::Probe(seat.node)));
            } else if self.consents.asked.as_ref().is_none_or(|it| !it.is_recent(env)) {
                self.state.raft.check_leader(env, &mut turn.out.raft);
            }
            turn.out.need(Duty::TickLater);
        }
    }

    pub fn finish(&mut self, finished: Finished, turn: &mut Turn) {
        let (env, copy) = (turn.env, &mut self.state);
        match (finished, &mut self.leader) {
            (Finished::HashedImage(hashed), leader) => {
                leader
                    .iter_mut()
                    .zip(copy.shape().learner)
                    .for_each(|(it, seat)| it.driver.credit(copy, seat, env));
                self.images.note_hashed(copy, hashed, turn)
            }
            (Finished::Piece(to, given), _) => self.images.send_piece(to, given, turn),
            (Finished::Missed { to, nonce, asked, stored }, _) => {
                self.images.send_missed(copy, to, nonce, asked, stored, turn)
            }
            (Finished::Sunk(sunk), _) => self.images.install(copy, sunk, turn),
            (Finished::Listed(to, listing), _) => {
                self.images.source.finish_reading(to, listing.nonce);
                env.budgets.charge(Class::Upkeep, listing.rows.len());
                turn.out.send(to, Body::Listing(listing));
            }
            (Finished::Surveyed(surveyed), Some(leader)) => {
                if let Some(counts) = leader.splits.finish_piece(copy, surveyed, env, turn.out) {
                    (copy.summary.surveyed_bytes, copy.summary.written_bytes) = counts;
                }
            }
            (Finished::Expired(tenure, expired), Some(leader)) if tenure == leader.tenure() => {
                leader.delete_expired(copy, expired, turn)
            }
            (Finished::Swept(tenure, swept), Some(leader)) if tenure == leader.tenure() => {
                leader.delete_past(copy, swept, turn)
            }
            (Finished::Surveyed(_) | Finished::Expired(..) | Finished::Swept(..), _) => {}
            (Finished::Gauged(gauged), _) => {
                self.consents.note_measured(&gauged, turn.out);
                self.candidate.finish(copy, &gauged, env, turn.out);
                self.images.note_gauged(copy, &gauged, turn);
            }
            (Finished::Fetched(fetched), _) => self.checker.handle_fetched(fetched),
            (Finished::Version(to, version), _) => turn.out.send(to, Body::Version(version)),
            (Finished::TurnedDown(rows), _) => turn.out.given_up.extend(rows),
            (Finished::Queried(queried), _) => self.scrubbing().handle_read(queried, turn),
        }
    }

    pub(super) fn scrubbing(&mut self) -> Scrubbing<'_> {
        let Self { state: copy, comparison, leader, .. } = self;
        Scrubbing { copy, comparison, leader: leader.as_deref_mut() }
    }

    /// Gives a holder and the summary of a streamed image that is ready to [begin](Self::begin_streamed).
    pub fn pull(&mut self, turn: &mut Turn) -> Option<(ProcessId, Box<Summary>)> {
        self.images.pull(&mut self.state, turn)
    }

    /// Gives up its turn to take an image. It asks again in due course.
    pub fn postpone_pull(&mut self, turn: &mut Turn) {
        self.images.abandon(&mut self.state, turn);
    }

    /// Its image has turned out too large for the turn that it has.
    pub fn queue_again(&mut self, turn: &mut Turn) {
        self.images.queue_again(&mut self.state, turn);
    }

    pub fn settle_disputes(&mut self, settlement: &Endorsed<Settlement>, Turn { env, out, .. }: &mut Turn) {
        self.leader
            .iter_mut()
            .for_each(|leader| leader.disputes.settle(&mut self.state, settlement, env, out));
    }
}
