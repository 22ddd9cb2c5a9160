//! What copies keep when they cannot tell which of them is right, and how operators see it and decide.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::charter::Endorsed;
use crate::command::Command;
use crate::sessions::Floors;
use crate::wire::raft::{Index, Position, Term};
use crate::wire::replica::{Cursor, Written};
use crate::{Bytes, Millis, ProcessId, RangeId, Signable};

/// The most rows that one range has in dispute, or that one settlement decides. Any others wait their turn.
pub const MAX_DISPUTES: usize = 256;
/// The most that a settlement's encoding may take.
pub const MAX_SETTLEMENT_BYTES: usize = 16 << 20;
/// What a node says of a settlement that is void.
pub const WITHDRAWN: &str =
    "an amendment has withdrawn the settlement, unless an earlier `submit` reached its range; draft it again";

/// A row on which a range's copies differ, with nothing to show which is right.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dispute {
    pub row: Cursor,
    pub since: Beginning,
}

/// The entry that began a dispute. It tells that from any other about the same row, so no settlement can be used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Beginning {
    /// The lower half is of the entry's term. The upper names its range, since a row goes on in another log after a
    /// merge or a rebuild. Earlier releases left that zero.
    log: u64,
    pub index: Index,
}

impl Beginning {
    pub fn at(range: RangeId, Position { term, index }: Position) -> Self {
        Self { log: u64::from(!range.0) << 32 | u64::from(term as u32), index }
    }

    /// Whether a copy of the range that has the row today has applied this entry.
    pub fn is_applied(self, range: RangeId, applied: Index) -> bool {
        let named = (self.log >> 32) as u32;
        applied >= self.index || (named != 0 && named != !range.0)
    }
}

/// Operators' decision on what disputed rows hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The number of the charter whose operators sign it.
    pub charter: u32,
    /// `None` deletes the row.
    pub rulings: Vec<(Dispute, Option<Bytes>)>,
}

impl Signable for Settlement {
    const PURPOSE: &'static str = "settlement";
}

/// An entry that begins or ends a dispute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DisputeStep {
    /// As earlier releases logged it. A leader could so name a dispute that has been settled.
    Open(Vec<Dispute>),
    Settle(Endorsed<Settlement>),
    /// The copies differ only in their sessions. That needs no operator, since an unknown outcome is never wrong.
    Forget(Floors),
    Begin(Vec<Cursor>),
    /// They may also differ in which transactions they have resolved. So all with lower numbers must start again.
    StopBelow(u64),
}

/// What a copy that has been away needs, to tell what became of the entries that it holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The first committed entry of each of the latest terms, oldest first.
    pub starts: Vec<Position>,
    /// A voter has restarted, and gone on without hearing from every other. If its disk was old, the range may lack
    /// writes that were acknowledged in these terms.
    pub doubted: Vec<Range<Term>>,
    /// A leader has had the range forget writes with numbers below this.
    pub forgot_below: u64,
}

impl History {
    /// Past `most` stretches, the two oldest become one.
    pub fn doubt(&mut self, terms: Range<Term>, most: usize) {
        self.doubted.push(terms);
        if self.doubted.len() > most {
            let oldest = self.doubted.remove(0);
            self.doubted[0].start = self.doubted[0].start.min(oldest.start);
        }
    }

    pub fn doubts(&self, terms: &Range<Term>) -> bool {
        terms.is_empty() || self.doubted.iter().any(|it| it.start <= terms.start && terms.end <= it.end)
    }

    /// Whether the range is known to have committed this entry, if it has committed any at that index.
    pub fn has_committed(&self, entry: Position) -> bool {
        self.starts
            .iter()
            .rfind(|start| start.index <= entry.index)
            .is_some_and(|start| start.term == entry.term)
    }

    /// Whether the range is known to have committed another entry at this one's index.
    pub fn supersedes(&self, entry: Position) -> bool {
        let (earlier, later) =
            self.starts.split_at(self.starts.partition_point(|start| start.index <= entry.index));
        earlier.last().is_some_and(|start| start.term > entry.term)
            || later.first().is_some_and(|next| {
                next.term <= entry.term || earlier.last().is_some_and(|start| start.term != entry.term)
            })
    }
}

/// The series in which a node keeps what its copies have given up, and other nodes' versions of disputed rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Series {
    Writes,
    Rows,
    Versions,
}

/// Something that a copy has given up on others' word. Its node keeps it for the charter's grace time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub range: RangeId,
    /// By the node's clock, for operators only.
    pub unix_ms: Millis,
    pub what: GivenUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GivenUp {
    /// An entry that the range went on without.
    Write(Position, Written),
    /// What a row held until an image or a settlement replaced it.
    Row(Cursor, Bytes),
    /// A write that the range went on without, and whose result the copy did not have at hand.
    Command(Position, Command),
    /// What another node has given as its version of a disputed row.
    Version(ProcessId, Cursor, Bytes),
}

impl GivenUp {
    pub fn series(&self) -> Series {
        match self {
            Self::Write(..) | Self::Command(..) => Series::Writes,
            Self::Row(..) => Series::Rows,
            Self::Version(..) => Series::Versions,
        }
    }
}

/// From an operator's program to one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// A page of its own versions of disputed rows, from this row on.
    Versions { from: Cursor },
    /// A page of a series, from this number on.
    Kept { series: Series, from: u64 },
    /// The ranges that it leads log the settlement, if it concerns them. Repeat it until the disputes are gone.
    Settle(Endorsed<Settlement>),
    /// Which of these disputes its copies have seen end. It is silent on those of which it cannot be sure.
    Ended(Vec<Dispute>),
}

/// What one node knows of a dispute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shown {
    pub dispute: Dispute,
    /// The range whose copy on this node has it open. A node keeps its version after it has lost the copy.
    pub range: Option<RangeId>,
    /// `Some(None)` if its version is that there is no such row.
    pub version: Option<Option<Bytes>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Disclosure {
    Versions { versions: Vec<Shown>, next: Option<Cursor> },
    Kept { kept: Vec<Kept>, next: Option<u64> },
    Taken,
    Refused(String),
    Ended(Vec<Dispute>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_superseded_only_where_the_starts_of_terms_show_it() {
        let at = |term, index| Position { term, index };
        let history = History { starts: vec![at(2, 10), at(5, 20)], ..History::default() };
        for kept in [at(1, 9), at(2, 10), at(2, 19), at(5, 20), at(5, 99), at(6, 21)] {
            assert!(!history.supersedes(kept), "{kept:?}");
        }
        for superseded in [at(1, 10), at(2, 20), at(2, 9), at(3, 15), at(4, 99), at(5, 19)] {
            assert!(history.supersedes(superseded), "{superseded:?}");
        }
    }
}
