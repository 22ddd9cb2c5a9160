//! One command for the whole cluster: what its ranges have said in this round, and which round comes next.

use std::collections::BTreeMap;

use countersign_types::command::Reply;
use countersign_types::snapshot::{Listed, Manage, Managed, Phase, RangeReply, Refusal, SnapshotId};
use countersign_types::{Bytes, Failure, Millis, Span};

use crate::limits::{ATTEMPTS_WITHIN_MS, BETWEEN_ATTEMPTS};

pub enum Next {
    Wait,
    /// A round has begun, with a request for each of these.
    Ask(Vec<Span>),
    Done(Managed),
}

pub struct Operation {
    manage: Manage,
    last_attempt_ms: Millis,
    failed_attempts: u32,
    id: SnapshotId,
    /// `None` before an attempt, which begins at `resume_ms`.
    phase: Option<Phase>,
    resume_ms: Millis,
    round: Round,
    /// Why the attempt that is being dropped failed.
    refusal: Option<Refusal>,
}

#[derive(Default)]
struct Round {
    awaited: usize,
    /// The ranges, whatever they said. Once none is awaited, they cover every key.
    spans: Vec<Span>,
    holding: usize,
    /// The first key of each range that gave no reply.
    silent: Vec<Bytes>,
    has_full_disk: bool,
    /// Each snapshot, and how many ranges have it.
    open: BTreeMap<SnapshotId, (Listed, usize)>,
}

impl Operation {
    pub fn new(manage: Manage, now_ms: Millis) -> Self {
        Self {
            manage,
            last_attempt_ms: now_ms + ATTEMPTS_WITHIN_MS,
            failed_attempts: 0,
            id: SnapshotId::default(),
            phase: None,
            resume_ms: now_ms,
            round: Round::default(),
            refusal: None,
        }
    }

    /// Counts one more request of this round, and returns what it must say.
    pub fn note_asked(&mut self) -> (SnapshotId, Phase) {
        self.round.awaited += 1;
        (self.id, self.phase.expect("only a round asks"))
    }

    /// Takes in the result for `span`, and returns the part of it that lies beyond the range that answered.
    pub fn absorb(&mut self, span: Span, result: Result<Reply, Failure>) -> Option<Span> {
        let round = &mut self.round;
        round.awaited -= 1;
        let RangeReply { end, holds, open } = match result {
            Ok(Reply::Snapshot(reply)) if reply.end.as_ref().is_none_or(|end| *end > span.start) => *reply,
            other => {
                round.has_full_disk |= other == Err(Failure::DiskFull);
                round.silent.push(span.start.clone());
                round.spans.push(span);
                return None;
            }
        };
        round.holding += usize::from(holds);
        for listed in open {
            let (known, ranges) = round.open.entry(listed.id).or_insert((listed.clone(), 0));
            (known.age_ms, known.left_ms) =
                (known.age_ms.max(listed.age_ms), known.left_ms.min(listed.left_ms));
            *ranges += 1;
        }
        let rest = end.clone().map(|start| Span { start, end: span.end.clone() });
        round.spans.push(span.intersection(&Span { start: Bytes::new(), end }));
        rest.filter(|rest| !rest.is_empty())
    }

    pub fn next(
        &mut self,
        now_ms: Millis,
        all_ranges: impl FnOnce() -> Vec<Span>,
        fresh_id: impl FnOnce() -> SnapshotId,
    ) -> Next {
        if self.round.awaited > 0 || now_ms < self.resume_ms {
            return Next::Wait;
        }
        let Some(phase) = self.phase else {
            (self.id, self.phase) = match self.manage {
                Manage::Drop(id) => (id, Some(Phase::Drop)),
                Manage::Create { .. } | Manage::List => (fresh_id(), Some(Phase::Probe)),
            };
            return Next::Ask(all_ranges());
        };
        let round = std::mem::take(&mut self.round);
        match (self.manage, round.silence()) {
            (Manage::Create { life_ms }, _) => self.create(phase, round, life_ms, now_ms),
            (_, Some(refusal)) => Next::Done(Managed::Refused(refusal)),
            (Manage::List, None) => Next::Done(Managed::Listed(round.listed())),
            (Manage::Drop(_), None) => Next::Done(Managed::Dropped(round.holding > 0)),
        }
    }

    /// A freeze is never asked for twice under one id. One that went unanswered might yet arrive after a write, and
    /// hide that write from the release.
    fn create(&mut self, ended: Phase, mut round: Round, life_ms: Millis, now_ms: Millis) -> Next {
        let all_hold = round.holding == round.spans.len();
        self.phase = Some(match ended {
            Phase::Probe if !all_hold => {
                return Next::Done(Managed::Refused(round.silence().unwrap_or(Refusal::TooMany)));
            }
            Phase::Drop => return self.try_again(now_ms),
            _ if !all_hold => {
                self.refusal = round.silence();
                Phase::Drop
            }
            Phase::Probe => Phase::Freeze,
            Phase::Freeze => Phase::Release,
            Phase::Release => Phase::Keep { life_ms },
            Phase::Keep { .. } => {
                round.spans.sort_unstable_by(|one, other| one.start.cmp(&other.start));
                return Next::Done(Managed::Created(self.id, round.spans));
            }
        });
        Next::Ask(round.spans)
    }

    fn try_again(&mut self, now_ms: Millis) -> Next {
        let refusal = self.refusal.take().unwrap_or(Refusal::Interrupted);
        (self.phase, self.resume_ms) = (None, now_ms + BETWEEN_ATTEMPTS.wait_ms(self.failed_attempts));
        self.failed_attempts += 1;
        if refusal.is_transient() && self.resume_ms <= self.last_attempt_ms {
            Next::Wait
        } else {
            Next::Done(Managed::Refused(refusal))
        }
    }
}

impl Round {
    fn silence(&self) -> Option<Refusal> {
        let (first, ranges) = (self.silent.iter().min()?.clone(), self.silent.len() as u64);
        Some(if self.has_full_disk { Refusal::DiskFull } else { Refusal::Unanswered { ranges, first } })
    }

    fn listed(self) -> Vec<Listed> {
        let mark = |(listed, ranges)| Listed { is_whole: ranges == self.spans.len(), ..listed };
        let mut listed: Vec<_> = self.open.into_values().map(mark).collect();
        listed.sort_by_key(|listed| std::cmp::Reverse(listed.age_ms));
        listed
    }
}
