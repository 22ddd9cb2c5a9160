//! One command for the whole cluster: which stage it is at, and which comes next.

use countersign_router::Router;
use countersign_types::attempt::Epoch;
use countersign_types::command::Reply;
use countersign_types::snapshot::{
    self, CutReply, Manage, Managed, Owner, Phase, RangeReply, RangeStep, Refusal, SnapshotId, UNKEPT_LIFE_MS,
};
use countersign_types::wire::attempts::REST_PER_PAUSE;
use countersign_types::{Bytes, Failure, Feature, Millis, Now, ProcessId, Span};

use crate::attempt::{Attempt, Lost};
use crate::cut::{self, Cut, Ended};
use crate::limits::{LOST_ATTEMPTS, OVERTAKEN_MS};
use crate::listed::Unproved;
use crate::round::Round;

/// The time that a command gets beyond its router's patience, since it has to ask every range.
pub fn extra_ms(router: &Router) -> Millis {
    let map = router.log().map();
    snapshot::extra_ms(map.range_count(), map.serving_members())
}

pub enum Next {
    Wait,
    /// A round has a request for each of these spans. They are grouped by node.
    Ask(Vec<Vec<Span>>),
    Answer(Managed),
    /// It has answered, and has nothing left to clean up.
    End,
}

enum Stage {
    /// Before an attempt, or after the last.
    Idle,
    /// Until the attempt's moment.
    Moment,
    /// UNTIL-SIGNED: the same, with nodes that pause.
    Nodes(Cut),
    Ranges(Round),
    /// These ranges have the snapshot. Nodes have yet to say that they were armed until then.
    Proved(Vec<Span>),
    /// Some ranges may have opened a snapshot that others have not.
    Failed,
}

pub struct Operation {
    manage: Manage,
    since_ms: Millis,
    id: SnapshotId,
    attempt: Option<Box<Attempt>>,
    /// The next attempt needs a higher epoch than this, and begins no sooner.
    epoch: Epoch,
    rested_ms: Millis,
    /// An attempt was lost by its pause, or after that.
    has_paused: bool,
    /// UNTIL-SIGNED: what nodes know the latest cut by.
    cut: SnapshotId,
    attempted_ms: Millis,
    /// Nodes have been told to forget that attempt, though its round has not ended.
    is_forgotten: bool,
    stage: Stage,
    /// Why the last attempt failed.
    refusal: Option<Refusal>,
    /// Earlier attempts' snapshots that are still to be dropped.
    lost: Vec<SnapshotId>,
    pub is_answered: bool,
}

impl Operation {
    pub fn new(manage: Manage, since_ms: Millis) -> Self {
        let id = if let Manage::Drop(id) = manage { id } else { SnapshotId::default() };
        Self {
            manage,
            since_ms,
            id,
            attempt: None,
            epoch: 0,
            rested_ms: since_ms,
            has_paused: false,
            cut: id,
            attempted_ms: since_ms,
            is_forgotten: false,
            stage: Stage::Idle,
            refusal: None,
            lost: Vec::new(),
            is_answered: false,
        }
    }

    /// What this round asks of the range at the start of `span`.
    pub fn step(&self, span: Span, router: &Router) -> RangeStep {
        let Stage::Ranges(round) = &self.stage else { unreachable!("only a round asks") };
        let phase = match (round.phase, &self.attempt) {
            (Phase::Keep { life_ms }, Some(attempt)) => attempt.proof(&span.start, life_ms, router),
            (phase, _) => phase,
        };
        RangeStep { span, snapshot: self.id, phase }
    }

    pub fn attempt(&mut self) -> Option<&mut Attempt> {
        self.attempt.as_deref_mut()
    }

    /// As [`Round::absorb`].
    pub fn absorb(&mut self, span: Span, result: Result<Reply, Failure>, router: &Router) -> Option<Span> {
        let Stage::Ranges(round) = &mut self.stage else { unreachable!("a round waits for all its results") };
        let (Ok(Reply::Unproved(after)), Some(attempt)) = (&result, &mut self.attempt) else {
            return round.absorb(span, result);
        };
        // It takes all the lists to find that a change is in none, and one such range decides.
        let why = (!round.is_lost()).then(|| attempt.note_unproved(&span.start, *after, router));
        match why.unwrap_or(Unproved::Unlisted) {
            Unproved::Misguessed => Some(span),
            Unproved::Unfinished => round.absorb(span, Err(Failure::Unavailable)),
            Unproved::Unlisted => {
                let lacks =
                    RangeReply { end: span.end.clone(), holds: false, is_full: false, open: Vec::new() };
                round.absorb(span, Ok(Reply::Snapshot(lacks.into())))
            }
        }
    }

    /// Has a round that is lost ask no more ranges. `withdraw` returns how many were still to be asked.
    pub fn cut_short(&mut self, withdraw: impl FnOnce() -> usize) {
        if let Stage::Ranges(round) = &mut self.stage
            && round.is_lost()
        {
            (round.unasked, round.awaited) = (None, round.awaited - withdraw());
        }
    }

    pub fn absorb_cut(&mut self, node: ProcessId, id: SnapshotId, reply: CutReply, now_ms: Millis) {
        if let Stage::Nodes(cut) = &mut self.stage
            && id == self.cut
        {
            cut.absorb(node, reply, now_ms);
        }
    }

    /// Call it until it says to wait or to end. If it `may_linger`, it goes on after its answer until every range has dropped
    /// what it failed to make. It takes more ranges from the map only once none `is_unsent`.
    pub fn next(
        &mut self,
        router: &mut Router,
        (now, may_linger, is_unsent): (Now, bool, bool),
        mut fresh_id: impl FnMut(Owner) -> SnapshotId,
        first_awaited: impl FnOnce() -> Option<Bytes>,
    ) -> Next {
        let now_ms = now.steady_ms;
        let (taken_ms, extra_ms) = (now_ms - self.since_ms, extra_ms(router));
        let has_time = taken_ms < extra_ms / 2;
        let is_last_attempt = taken_ms > router.patience_ms() / 2 + extra_ms * 3 / 4;
        let is_late = taken_ms >= router.patience_ms().saturating_add(extra_ms);
        // A range that is down can keep a lost round open for seconds, and many others would log their reads meanwhile.
        let is_lost = matches!(&self.stage, Stage::Ranges(round) if round.is_lost() && round.awaited > 0);
        if !std::mem::replace(&mut self.is_forgotten, is_lost) && is_lost {
            self.forget(router, now_ms);
        }
        self.attempt.iter_mut().for_each(|it| it.remind(router, now_ms));
        loop {
            match (&mut self.stage, self.manage) {
                (Stage::Idle, _) if self.is_answered && self.lost.is_empty() => return Next::End,
                (Stage::Idle, _) if self.is_answered => self.drop_lost(),
                (Stage::Idle, Manage::List) => self.ask(Phase::List),
                (Stage::Idle, Manage::Drop(_)) => self.ask(Phase::Drop),
                (Stage::Idle, Manage::Create { owner, .. }) => {
                    if let Some(refusal) = self.refusal.take_if(|it| is_last_attempt || !it.is_transient()) {
                        return self.answer(Managed::Refused(refusal));
                    }
                    if now_ms < self.rested_ms {
                        return Next::Wait;
                    }
                    (self.cut, self.attempted_ms) = (fresh_id(owner), now_ms);
                    if router.log().charter().has(Feature::SnapshotEpochs) {
                        let attempt = Attempt::new(self.cut, (self.epoch, self.has_paused), router, now);
                        (self.epoch, self.attempt, self.stage) =
                            (attempt.id.epoch, Some(attempt.into()), Stage::Moment);
                    } else {
                        self.stage = Stage::Nodes(Cut::new(self.cut, router, now_ms));
                    }
                }
                (Stage::Moment, Manage::Create { life_ms, .. }) => {
                    let attempt = self.attempt.as_mut().expect("it is at that stage");
                    let late = is_late.then_some(Err(Lost::Unarmed));
                    match late.or_else(|| attempt.advance(router, now_ms)) {
                        None => return Next::Wait,
                        Some(Ok(())) => {
                            self.id = attempt.id.snapshot;
                            self.ask(Phase::Keep { life_ms });
                        }
                        Some(Err(lost)) => self.lose(lost, is_last_attempt, router, now_ms),
                    }
                }
                (Stage::Proved(spans), _) => {
                    let attempt = self.attempt.as_mut().expect("it is at that stage");
                    let Some(is_made) = attempt.confirm(router, now_ms).or(is_late.then_some(false)) else {
                        return Next::Wait;
                    };
                    if is_made {
                        attempt.log("made a snapshot", router, now_ms);
                        let spans = std::mem::take(spans);
                        (self.stage, self.attempt) = (Stage::Idle, None);
                        return self.answer(Managed::Created(self.id, spans));
                    }
                    attempt.log("too few nodes stayed armed for a snapshot", router, now_ms);
                    (self.stage, self.refusal) = (Stage::Failed, Some(Refusal::Interrupted));
                    self.has_paused = true;
                }
                (Stage::Nodes(cut), Manage::Create { life_ms, .. }) => {
                    match cut.advance(router, (has_time, is_last_attempt), now_ms) {
                        None => return Next::Wait,
                        Some(Ended::Resumed(id)) => {
                            self.id = id;
                            self.ask(Phase::Keep { life_ms });
                        }
                        Some(Ended::Spoiled(id)) => {
                            self.forget(router, now_ms);
                            (self.id, self.stage, self.refusal) =
                                (id, Stage::Failed, Some(Refusal::Interrupted));
                        }
                        Some(ended @ (Ended::TooSoon | Ended::Lapsed)) => {
                            self.forget(router, now_ms);
                            let refusal =
                                if ended == Ended::TooSoon { Refusal::TooSoon } else { Refusal::Interrupted };
                            (self.stage, self.refusal) = (Stage::Idle, Some(refusal));
                        }
                    }
                }
                (Stage::Moment | Stage::Nodes(_), _) => {
                    unreachable!("only a new snapshot has a moment to fix")
                }
                (Stage::Ranges(round), _)
                    if round.unasked.is_some() && (round.awaited == 0 || !is_unsent) =>
                {
                    return Next::Ask(round.take_piece(router));
                }
                (Stage::Ranges(round), _) if round.awaited > 0 => {
                    let awaited = || Some((first_awaited()?, router.log().map().range_count()));
                    let silence = (is_late && !self.is_answered).then(|| round.silence(awaited()));
                    return silence
                        .flatten()
                        .map_or(Next::Wait, |refusal| self.answer(Managed::Refused(refusal)));
                }
                (Stage::Ranges(round), _) if round.is_worth_repeating() && !is_late => {
                    self.attempt.iter_mut().for_each(|it| it.note_pass(now_ms));
                    return round.repeat(now_ms).map_or(Next::Wait, |spans| Next::Ask(vec![spans]));
                }
                (Stage::Ranges(round), Manage::Create { .. })
                    if round.phase == Phase::Drop
                        && round.is_worth_repeating()
                        && may_linger
                        && self.lost.is_empty() =>
                {
                    return match self.refusal.take_if(|_| !self.is_answered) {
                        Some(refusal) => self.answer(Managed::Refused(refusal)),
                        None => round.linger(now_ms).map_or(Next::Wait, |spans| Next::Ask(vec![spans])),
                    };
                }
                (Stage::Ranges(_), _) => {
                    if let Some(managed) = self.end_round(router, now_ms).filter(|_| !self.is_answered) {
                        return self.answer(managed);
                    }
                }
                (Stage::Failed, _) => match self.refusal.take_if(|_| is_last_attempt && !self.is_answered) {
                    Some(refusal) => return self.answer(Managed::Refused(refusal)),
                    // Asking every range to drop it would use up the time for another attempt.
                    None if cut::is_large(router)
                        && self.refusal == Some(Refusal::Interrupted)
                        && self.lost.len() < LOST_ATTEMPTS =>
                    {
                        self.lost.push(self.id);
                        self.stage = Stage::Idle;
                    }
                    None => {
                        // Its own lost attempts may be what fills the ranges' lists.
                        if self.refusal == Some(Refusal::TooMany) && !self.lost.is_empty() {
                            self.refusal = Some(Refusal::Interrupted);
                        }
                        self.ask(Phase::Drop)
                    }
                },
            }
        }
    }

    fn forget(&mut self, router: &mut Router, now_ms: Millis) {
        match &mut self.attempt {
            Some(attempt) => attempt.end(router, now_ms),
            None => cut::forget(self.cut, router),
        }
    }

    /// No range can have opened anything.
    fn lose(&mut self, lost: Lost, is_last: bool, router: &mut Router, now_ms: Millis) {
        let end = match lost {
            Lost::Behind(epoch) => {
                // Two drivers that overtake each other must not do so again.
                (self.epoch, self.rested_ms) = (epoch, now_ms + self.cut.0 as Millis % OVERTAKEN_MS);
                "another snapshot has overtaken this one"
            }
            Lost::Unarmed => "too few nodes were armed for a snapshot",
            Lost::Unpaused(waited_ms) => {
                (self.rested_ms, self.has_paused) = (now_ms + REST_PER_PAUSE * waited_ms, true);
                "routers paused too late for a snapshot"
            }
        };
        self.attempt.iter().for_each(|it| it.log(end, router, now_ms));
        self.forget(router, now_ms);
        // It goes through all ranges for that, so only if a client will hear it.
        let attempt = self.attempt.as_ref().filter(|_| is_last && lost == Lost::Unarmed);
        let refusal = attempt.map(|it| it.refusal(router));
        (self.stage, self.refusal) = (Stage::Idle, refusal.or(Some(Refusal::Interrupted)));
    }

    fn ask(&mut self, phase: Phase) {
        self.stage = Stage::Ranges(Round::new(phase, phase.keeps() && self.id.is_backups()));
    }

    fn drop_lost(&mut self) {
        if let Some(id) = self.lost.pop() {
            self.id = id;
            self.ask(Phase::Drop);
        }
    }

    fn answer(&mut self, managed: Managed) -> Next {
        self.is_answered = true;
        Next::Answer(managed)
    }

    fn end_round(&mut self, router: &mut Router, now_ms: Millis) -> Option<Managed> {
        let Stage::Ranges(round) = std::mem::replace(&mut self.stage, Stage::Idle) else { return None };
        match (self.manage, round.phase) {
            (Manage::Create { .. }, Phase::Keep { .. }) => {
                // Nodes keep their reads in order with an attempt only for so long.
                let has_lapsed = now_ms >= self.attempted_ms + UNKEPT_LIFE_MS + extra_ms(router);
                self.refusal = round.shortfall().or(has_lapsed.then_some(Refusal::Interrupted));
                if self.refusal.is_some() || self.is_answered {
                    let (answered, lacking) = (round.answered, round.answered - round.holding);
                    tracing::info!(snapshot = %self.id, answered, lacking, "ranges did not keep a snapshot");
                    self.attempt
                        .iter()
                        .for_each(|it| it.log("ranges did not prove a snapshot", router, now_ms));
                    self.forget(router, now_ms);
                    (self.stage, self.has_paused) = (Stage::Failed, true);
                    return None;
                }
                let spans = round.spans.unwrap_or_default();
                if self.attempt.is_some() {
                    self.stage = Stage::Proved(spans);
                    return None;
                }
                self.forget(router, now_ms);
                Some(Managed::Created(self.id, spans))
            }
            (Manage::Create { .. }, _) => {
                self.drop_lost();
                None
            }
            _ if let Some(refusal) = round.silence(None) => Some(Managed::Refused(refusal)),
            (Manage::List, _) => Some(Managed::Listed(round.listed())),
            (Manage::Drop(_), _) => Some(Managed::Dropped(round.holding > 0)),
        }
    }
}
