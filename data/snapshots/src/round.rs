//! One question to every range, and what they have said so far.

use std::collections::BTreeMap;

use countersign_router::Router;
use countersign_types::command::Reply;
use countersign_types::snapshot::{Listed, Phase, RangeReply, Refusal, SnapshotId};
use countersign_types::{Bytes, Failure, Millis, Span};

use crate::limits::{ASK_AGAIN_MS, LINGERING_REQUESTS};
use crate::walk::Walk;

pub struct Round {
    pub phase: Phase,
    /// The ranges that it has not come to yet. They are not among the awaited.
    pub unasked: Option<Walk>,
    pub awaited: usize,
    pub answered: usize,
    /// The ranges that have answered, if they are wanted. Once none is unasked, awaited or silent, they cover every key.
    pub spans: Option<Vec<Span>>,
    pub holding: usize,
    /// The ranges that gave no reply.
    silent: Vec<Span>,
    /// When they are to be asked again, once that is decided.
    again_ms: Option<Millis>,
    /// How many it has asked in [`Round::linger`] since the last that failed.
    asked_since_failure: usize,
    /// Why a range has refused, if asking again would not help.
    refusal: Option<Refusal>,
    has_full_list: bool,
    /// Each snapshot, and how many ranges have it.
    open: BTreeMap<SnapshotId, (Listed, usize)>,
}

impl Round {
    pub fn new(phase: Phase, wants_spans: bool) -> Self {
        let (awaited, answered, holding, silent, again_ms, refusal, has_full_list, open) = Default::default();
        Self {
            phase,
            unasked: Some(Walk::default()),
            awaited,
            answered,
            spans: wants_spans.then(Vec::new),
            holding,
            silent,
            again_ms,
            asked_since_failure: 0,
            refusal,
            has_full_list,
            open,
        }
    }

    /// The next ranges to ask, grouped by node.
    pub fn take_piece(&mut self, router: &mut Router) -> Vec<Vec<Span>> {
        let (groups, rest) = self.unasked.take().map(|it| it.take_piece(router)).unwrap_or_default();
        self.unasked = rest;
        self.awaited += groups.iter().map(Vec::len).sum::<usize>();
        groups
    }

    /// Takes in the result for `span`, and returns the part of it that lies beyond the range that answered.
    pub fn absorb(&mut self, span: Span, result: Result<Reply, Failure>) -> Option<Span> {
        self.awaited -= 1;
        let RangeReply { end, holds, is_full, open } = match result {
            Ok(Reply::Snapshot(reply)) if reply.end.as_ref().is_none_or(|end| *end > span.start) => *reply,
            other => {
                match other {
                    Err(Failure::DiskFull) => self.refusal = Some(Refusal::DiskFull),
                    Err(Failure::Restoring) => self.refusal = Some(Refusal::Restoring),
                    _ => {}
                }
                self.silent.push(span);
                self.asked_since_failure = 0;
                return None;
            }
        };
        self.holding += usize::from(holds);
        self.has_full_list |= is_full && !holds;
        for listed in open {
            let (known, ranges) = self.open.entry(listed.id).or_insert((listed, 0));
            (known.age_ms, known.left_ms) =
                (known.age_ms.max(listed.age_ms), known.left_ms.min(listed.left_ms));
            *ranges += usize::from(listed.is_whole);
        }
        let rest = end.clone().map(|start| Span { start, end: span.end.clone() });
        self.answered += 1;
        if let Some(spans) = &mut self.spans {
            spans.push(span.intersection(&Span { start: Bytes::new(), end }));
        }
        rest.filter(|rest| !rest.is_empty()).inspect(|_| self.awaited += 1)
    }

    /// Among many ranges some are always between leaders or crowded, so one failure does not end the round.
    pub fn is_worth_repeating(&self) -> bool {
        !self.silent.is_empty() && self.refusal.is_none() && !self.is_lost()
    }

    /// Whether a range has said that it lacks the snapshot which this round is to keep.
    pub fn is_lost(&self) -> bool {
        self.phase.keeps() && self.holding < self.answered
    }

    /// Once none is awaited: the silent ranges, when it is time to ask them again.
    pub fn repeat(&mut self, now_ms: Millis) -> Option<Vec<Span>> {
        self.repeat_some(now_ms, usize::MAX)
    }

    /// The same for a few of them in turn, and for more only while all reply. Requests to ranges that are down keep their
    /// places in the driver's window for seconds, and new commands need those.
    pub fn linger(&mut self, now_ms: Millis) -> Option<Vec<Span>> {
        let spans = self.repeat_some(now_ms, self.asked_since_failure.max(LINGERING_REQUESTS))?;
        self.asked_since_failure += spans.len();
        Some(spans)
    }

    fn repeat_some(&mut self, now_ms: Millis, most: usize) -> Option<Vec<Span>> {
        self.again_ms.get_or_insert(now_ms + ASK_AGAIN_MS);
        self.again_ms.take_if(|again_ms| now_ms >= *again_ms)?;
        self.awaited = self.silent.len().min(most);
        Some(self.silent.drain(..self.awaited).collect())
    }

    /// Before the round is over, it needs the first key of a range that it awaits, and the number of all ranges.
    pub fn silence(&self, awaited: Option<(Bytes, usize)>) -> Option<Refusal> {
        let (first_awaited, all) = awaited.unzip();
        let first = self.silent.iter().map(|span| span.start.clone()).chain(first_awaited).min()?;
        let unasked = self.unasked.as_ref().zip(all).map_or(0, |(walk, all)| all.saturating_sub(walk.taken));
        let ranges = (self.silent.len() + self.awaited + unasked) as u64;
        self.refusal.clone().or(Some(Refusal::Unanswered { ranges, first }))
    }

    /// Why not every range has the snapshot.
    pub fn shortfall(&self) -> Option<Refusal> {
        let cause = if self.has_full_list { Refusal::TooMany } else { Refusal::Interrupted };
        self.silence(None).or((self.holding < self.answered).then_some(cause))
    }

    pub fn listed(&self) -> Vec<Listed> {
        let mark =
            |(listed, ranges): &(Listed, usize)| Listed { is_whole: *ranges == self.answered, ..*listed };
        let mut listed: Vec<_> = self.open.values().map(mark).collect();
        listed.sort_by_key(|listed| std::cmp::Reverse(listed.age_ms));
        listed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(end: Option<&'static str>, holds: bool) -> Result<Reply, Failure> {
        let reply = RangeReply { end: end.map(Bytes::from), holds, is_full: false, open: Vec::new() };
        Ok(Reply::Snapshot(Box::new(reply)))
    }

    fn asking(phase: Phase, awaited: usize) -> Round {
        Round { unasked: None, awaited, ..Round::new(phase, false) }
    }

    fn after_one_failure(lower_holds: bool) -> (Round, Span) {
        let (mut round, upper) =
            (asking(Phase::Keep { life_ms: 1 }, 2), Span { start: "m".into(), end: None });
        round.absorb(Span { start: "".into(), end: Some("m".into()) }, answer(Some("m"), lower_holds));
        round.absorb(upper.clone(), Err(Failure::Overloaded));
        (round, upper)
    }

    #[test]
    fn only_the_range_that_failed_is_asked_again_and_not_at_once() {
        let (mut round, upper) = after_one_failure(true);
        assert!(round.is_worth_repeating());
        assert_eq!([round.repeat(0), round.repeat(ASK_AGAIN_MS)], [None, Some(vec![upper.clone()])]);
        round.absorb(upper, answer(None, true));
        assert_eq!((round.awaited, round.shortfall(), round.answered), (0, None, 2));
    }

    #[test]
    fn a_round_that_lingers_asks_few_ranges_in_turn_until_they_reply() {
        let mut round = asking(Phase::Drop, 200);
        for at in 0..200 {
            let span = Span { start: vec![at].into(), end: Some(vec![at + 1].into()) };
            round.absorb(span, Err(Failure::Unavailable));
        }
        let mut lots = Vec::new();
        while round.is_worth_repeating() {
            let spans = round.linger(0).or_else(|| round.linger(ASK_AGAIN_MS)).unwrap();
            lots.push((spans[0].start[0], spans.len()));
            for span in spans {
                round.absorb(
                    span,
                    if lots.len() <= 2 { Err(Failure::Unavailable) } else { answer(None, true) },
                );
            }
        }
        assert_eq!(lots, [(0, 16), (16, 16), (32, 16), (48, 16), (64, 32), (96, 64), (160, 72)]);
        assert_eq!(round.answered, 200);
    }

    #[test]
    fn a_snapshot_that_one_range_lacks_is_not_worth_waiting_for() {
        assert!(!after_one_failure(false).0.is_worth_repeating());
    }
}
