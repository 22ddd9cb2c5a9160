//! One command for the whole cluster: what its ranges have said in this round, and which round comes next.

use std::collections::BTreeMap;

use countersign_types::command::Reply;
use countersign_types::snapshot::{
    Listed, Manage, Managed, Phase, REST_PER_PAUSE, RangeReply, RangeStep, Refusal, SnapshotId, max_pause_ms,
};
use countersign_types::{Bytes, Failure, Millis, Span};

use crate::limits::{ATTEMPTS_WITHIN_MS, REST_MARGIN_MS};

pub enum Next {
    Wait,
    /// A round has begun, with a request for each of these.
    Ask(Vec<Span>),
    Done(Managed),
}

pub struct Operation {
    manage: Manage,
    last_attempt_ms: Millis,
    id: SnapshotId,
    /// `None` before an attempt.
    phase: Option<Phase>,
    /// When this attempt's freeze began, until its pause is known to be over.
    frozen_ms: Option<Millis>,
    round: Round,
    /// Why the last attempt failed.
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
            id: SnapshotId::default(),
            phase: None,
            frozen_ms: None,
            round: Round::default(),
            refusal: None,
        }
    }

    /// What this round asks of the range that holds `key`.
    pub fn step(&self, key: Bytes) -> RangeStep {
        RangeStep { key, snapshot: self.id, phase: self.phase.expect("only a round asks") }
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
        rest.filter(|rest| !rest.is_empty()).inspect(|_| round.awaited += 1)
    }

    /// No freeze begins before `rested_ms`, which each pause puts off.
    pub fn next(
        &mut self,
        now_ms: Millis,
        rested_ms: &mut Millis,
        all_ranges: impl FnOnce() -> Vec<Span>,
        fresh_id: impl FnOnce() -> SnapshotId,
    ) -> Next {
        if self.round.awaited > 0 {
            return Next::Wait;
        }
        let Some(ended) = self.phase else {
            return match self.manage {
                Manage::Create { .. } if now_ms.max(*rested_ms) > self.last_attempt_ms => {
                    Next::Done(Managed::Refused(self.refusal.take().unwrap_or(Refusal::TooSoon)))
                }
                Manage::Create { .. } if now_ms < *rested_ms => Next::Wait,
                Manage::Create { .. } | Manage::List => self.begin(fresh_id(), Phase::Probe, all_ranges()),
                Manage::Drop(id) => self.begin(id, Phase::Drop, all_ranges()),
            };
        };
        let round = std::mem::take(&mut self.round);
        if let Some(frozen_ms) = self.frozen_ms.take_if(|_| matches!(ended, Phase::Release | Phase::Drop)) {
            let paused_ms = (now_ms - frozen_ms).min(max_pause_ms(round.spans.len()));
            *rested_ms = (now_ms + REST_PER_PAUSE * paused_ms + REST_MARGIN_MS).max(*rested_ms);
        }
        match (self.manage, round.silence()) {
            (Manage::Create { life_ms }, _) => self.create(ended, round, life_ms, now_ms),
            (_, Some(refusal)) => Next::Done(Managed::Refused(refusal)),
            (Manage::List, None) => Next::Done(Managed::Listed(round.listed())),
            (Manage::Drop(_), None) => Next::Done(Managed::Dropped(round.holding > 0)),
        }
    }

    fn begin(&mut self, id: SnapshotId, phase: Phase, spans: Vec<Span>) -> Next {
        (self.id, self.phase, self.round.awaited) = (id, Some(phase), spans.len());
        Next::Ask(spans)
    }

    /// A freeze is never asked for twice under one id. One that went unanswered might yet arrive after a write, and
    /// hide that write from the release.
    fn create(&mut self, ended: Phase, mut round: Round, life_ms: Millis, now_ms: Millis) -> Next {
        let all_hold = round.holding == round.spans.len();
        let phase = match ended {
            Phase::Probe if !all_hold => {
                return Next::Done(Managed::Refused(round.silence().unwrap_or(Refusal::TooMany)));
            }
            Phase::Drop if self.refusal == Some(Refusal::DiskFull) => {
                return Next::Done(Managed::Refused(Refusal::DiskFull));
            }
            Phase::Drop => {
                self.phase = None;
                return Next::Wait;
            }
            _ if !all_hold => {
                self.refusal = round.silence().or(Some(Refusal::Interrupted));
                Phase::Drop
            }
            Phase::Probe => {
                self.frozen_ms = Some(now_ms);
                Phase::Freeze
            }
            Phase::Freeze => Phase::Release,
            Phase::Release => Phase::Keep { life_ms },
            Phase::Keep { .. } => {
                round.spans.sort_unstable_by(|one, other| one.start.cmp(&other.start));
                return Next::Done(Managed::Created(self.id, round.spans));
            }
        };
        self.begin(self.id, phase, round.spans)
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
