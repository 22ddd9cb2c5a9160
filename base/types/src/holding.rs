//! What a node has of some keys, so that a rebuild can start from the best copy that survives.

use serde::{Deserialize, Serialize};

use crate::order::Voters;
use crate::wire::raft::Position;
use crate::{RangeId, Span, Version};

/// One copy, by its node's own account. A copy that is behind may hold a range's keys under another range's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub range: RangeId,
    pub span: Span,
    pub version: Version,
    pub voters: Voters,
    /// The end of its log.
    pub last: Position,
    /// Its rows and its log give the range as it was at `last`. Half an image does not, nor does a copy that is
    /// damaged or outvoted.
    pub is_whole: bool,
    /// It has yet to compare its data with other copies'.
    pub is_doubted: bool,
    pub disputes: u32,
    /// Restores have closed all its keys to clients.
    pub is_closed: bool,
    /// Some of them are a standby's.
    pub follows: bool,
}

/// The parts of `span` that no whole copy among `holdings` has.
pub fn gaps(span: &Span, holdings: &[Holding]) -> Vec<Span> {
    let whole = holdings.iter().filter(|it| it.is_whole);
    whole.fold(vec![span.clone()], |gaps, it| gaps.iter().flat_map(|gap| gap.minus(&it.span)).collect())
}

impl Holding {
    /// Whether `others` are known to have every write to `span` that this copy may have helped to save.
    pub fn is_matched_by(&self, others: &[Holding], span: &Span) -> bool {
        let span = self.span.intersection(span);
        let is_no_older = |other: &Holding| match other.range == self.range {
            true => other.last >= self.last,
            // A split or a rebuild has made the other since. Nothing orders the logs of any other two ranges.
            false => other.range > self.range && other.span.start >= self.span.start,
        };
        gaps(&span, others).is_empty() && others.iter().filter(|it| it.span.overlaps(&span)).all(is_no_older)
    }
}
