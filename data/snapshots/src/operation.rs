//! One command for the whole cluster: which stage it is at, and which comes next.

use countersign_router::Router;
use countersign_types::command::Reply;
use countersign_types::snapshot::{
    self, CutReply, Manage, Managed, Owner, Phase, RangeStep, Refusal, SnapshotId, UNKEPT_LIFE_MS,
};
use countersign_types::{Bytes, Failure, Millis, ProcessId, Span};

use crate::cut::{self, Cut, Ended};
use crate::limits::LOST_ATTEMPTS;
use crate::round::Round;
use crate::sorting::Sorting;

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
    Nodes(Cut),
    /// Before a round of this phase.
    Sorting(Phase, Sorting),
    Ranges(Round),
    /// Some ranges may have opened a snapshot that others have not.
    Failed,
}

pub struct Operation {
    manage: Manage,
    since_ms: Millis,
    id: SnapshotId,
    /// What nodes know the latest attempt by.
    attempt: SnapshotId,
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
            attempt: id,
            attempted_ms: since_ms,
            is_forgotten: false,
            stage: Stage::Idle,
            refusal: None,
            lost: Vec::new(),
            is_answered: false,
        }
    }

    /// What this round asks of the range at the start of `span`.
    pub fn step(&self, span: Span) -> RangeStep {
        let Stage::Ranges(round) = &self.stage else { unreachable!("only a round asks") };
        RangeStep { span, snapshot: self.id, phase: round.phase }
    }

    /// As [`Round::absorb`].
    pub fn absorb(&mut self, span: Span, result: Result<Reply, Failure>) -> Option<Span> {
        let Stage::Ranges(round) = &mut self.stage else { unreachable!("a round waits for all its results") };
        round.absorb(span, result)
    }

    /// Has a round that is lost ask no more ranges. `withdraw` returns how many were still to be asked.
    pub fn cut_short(&mut self, withdraw: impl FnOnce() -> usize) {
        if let Stage::Ranges(round) = &mut self.stage
            && round.is_lost()
        {
            round.awaited -= withdraw();
        }
    }

    pub fn absorb_cut(&mut self, node: ProcessId, id: SnapshotId, reply: CutReply, now_ms: Millis) {
        if let Stage::Nodes(cut) = &mut self.stage
            && id == self.attempt
        {
            cut.absorb(node, reply, now_ms);
        }
    }

    /// Call it until it says to wait or to end. If it `may_linger`, it goes on after its answer until every range has dropped
    /// what it failed to make.
    pub fn next(
        &mut self,
        router: &mut Router,
        (now_ms, may_linger): (Millis, bool),
        mut fresh_id: impl FnMut(Owner) -> SnapshotId,
        first_awaited: impl FnOnce() -> Option<Bytes>,
    ) -> Next {
        let (taken_ms, extra_ms) = (now_ms - self.since_ms, extra_ms(router));
        let has_time = taken_ms < extra_ms / 2;
        let is_last_attempt = taken_ms > router.patience_ms() / 2 + extra_ms * 3 / 4;
        let is_late = taken_ms >= router.patience_ms().saturating_add(extra_ms);
        // A range that is down can keep a lost round open for seconds, and many others would log their reads meanwhile.
        let is_lost = matches!(&self.stage, Stage::Ranges(round) if round.is_lost() && round.awaited > 0);
        if !std::mem::replace(&mut self.is_forgotten, is_lost) && is_lost {
            cut::forget(self.attempt, router);
        }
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
                    (self.attempt, self.attempted_ms) = (fresh_id(owner), now_ms);
                    self.stage = Stage::Nodes(Cut::new(self.attempt, router, now_ms));
                }
                (Stage::Nodes(cut), Manage::Create { life_ms, .. }) => {
                    match cut.advance(router, (has_time, is_last_attempt), now_ms) {
                        None => return Next::Wait,
                        Some(Ended::Resumed(id)) => {
                            self.id = id;
                            self.ask(Phase::Keep { life_ms });
                        }
                        Some(Ended::Spoiled(id)) => {
                            cut::forget(self.attempt, router);
                            (self.id, self.stage, self.refusal) =
                                (id, Stage::Failed, Some(Refusal::Interrupted));
                        }
                        Some(ended @ (Ended::TooSoon | Ended::Lapsed)) => {
                            cut::forget(self.attempt, router);
                            let refusal =
                                if ended == Ended::TooSoon { Refusal::TooSoon } else { Refusal::Interrupted };
                            (self.stage, self.refusal) = (Stage::Idle, Some(refusal));
                        }
                    }
                }
                (Stage::Nodes(_), _) => unreachable!("only a new snapshot has a moment to fix"),
                (Stage::Sorting(phase, sorting), _) => {
                    let Some(groups) = sorting.advance(router, now_ms) else { return Next::Wait };
                    self.stage = Stage::Ranges(Round::new(*phase, groups.iter().map(Vec::len).sum()));
                    return Next::Ask(groups);
                }
                (Stage::Ranges(round), _) if round.awaited > 0 => {
                    let silence = (is_late && !self.is_answered).then(|| round.silence(first_awaited()));
                    return silence
                        .flatten()
                        .map_or(Next::Wait, |refusal| self.answer(Managed::Refused(refusal)));
                }
                (Stage::Ranges(round), _) if round.is_worth_repeating() && !is_late => {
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

    fn ask(&mut self, phase: Phase) {
        self.stage = Stage::Sorting(phase, Sorting::default());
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
                cut::forget(self.attempt, router);
                // Nodes keep their reads in order with an attempt only for so long.
                let has_lapsed = now_ms >= self.attempted_ms + UNKEPT_LIFE_MS + extra_ms(router);
                self.refusal = round.shortfall().or(has_lapsed.then_some(Refusal::Interrupted));
                if self.refusal.is_some() || self.is_answered {
                    let (answered, lacking) = (round.spans.len(), round.spans.len() - round.holding);
                    tracing::info!(snapshot = %self.id, answered, lacking, "ranges did not keep a snapshot");
                    self.stage = Stage::Failed;
                    return None;
                }
                Some(Managed::Created(self.id, if self.id.is_backups() { round.spans } else { Vec::new() }))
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
