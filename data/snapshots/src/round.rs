//! One question to every range, and what they have said so far.

use std::collections::BTreeMap;

use countersign_types::command::Reply;
use countersign_types::snapshot::{Listed, Phase, RangeReply, Refusal, SnapshotId};
use countersign_types::{Bytes, Failure, Span};

pub struct Round {
    pub phase: Phase,
    pub awaited: usize,
    /// The ranges, whatever they said. Once none is awaited, they cover every key.
    pub spans: Vec<Span>,
    pub holding: usize,
    /// The first key of each range that gave no reply.
    silent: Vec<Bytes>,
    has_full_disk: bool,
    has_full_list: bool,
    /// Each snapshot, and how many ranges have it.
    open: BTreeMap<SnapshotId, (Listed, usize)>,
}

impl Round {
    pub fn new(phase: Phase, awaited: usize) -> Self {
        let (spans, holding, silent, has_full_disk, has_full_list, open) = Default::default();
        Self { phase, awaited, spans, holding, silent, has_full_disk, has_full_list, open }
    }

    /// Takes in the result for `span`, and returns the part of it that lies beyond the range that answered.
    pub fn absorb(&mut self, span: Span, result: Result<Reply, Failure>) -> Option<Span> {
        self.awaited -= 1;
        let RangeReply { end, holds, is_full, open } = match result {
            Ok(Reply::Snapshot(reply)) if reply.end.as_ref().is_none_or(|end| *end > span.start) => *reply,
            other => {
                self.has_full_disk |= other == Err(Failure::DiskFull);
                self.silent.push(span.start.clone());
                self.spans.push(span);
                return None;
            }
        };
        self.holding += usize::from(holds);
        self.has_full_list |= is_full && !holds;
        for listed in open {
            let (known, ranges) = self.open.entry(listed.id).or_insert((listed.clone(), 0));
            (known.age_ms, known.left_ms) =
                (known.age_ms.max(listed.age_ms), known.left_ms.min(listed.left_ms));
            *ranges += 1;
        }
        let rest = end.clone().map(|start| Span { start, end: span.end.clone() });
        self.spans.push(span.intersection(&Span { start: Bytes::new(), end }));
        rest.filter(|rest| !rest.is_empty()).inspect(|_| self.awaited += 1)
    }

    /// `first_awaited` is needed only before the round is over.
    pub fn silence(&self, first_awaited: Option<Bytes>) -> Option<Refusal> {
        let first = self.silent.iter().cloned().chain(first_awaited).min()?;
        let ranges = (self.silent.len() + self.awaited) as u64;
        Some(if self.has_full_disk { Refusal::DiskFull } else { Refusal::Unanswered { ranges, first } })
    }

    /// Why not every range has the snapshot.
    pub fn shortfall(&self) -> Option<Refusal> {
        let cause = if self.has_full_list { Refusal::TooMany } else { Refusal::Interrupted };
        self.silence(None).or((self.holding < self.spans.len()).then_some(cause))
    }

    pub fn listed(&self) -> Vec<Listed> {
        let mark =
            |(listed, ranges): &(Listed, usize)| Listed { is_whole: *ranges == self.spans.len(), ..*listed };
        let mut listed: Vec<_> = self.open.values().map(mark).collect();
        listed.sort_by_key(|listed| std::cmp::Reverse(listed.age_ms));
        listed
    }
}
