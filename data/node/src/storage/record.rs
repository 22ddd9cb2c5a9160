//! What a node keeps on disk.
//!
//! A checkpoint stores the data together with a [`SavedCopy`] for each copy and the [`SavedNode`]. The
//! write-ahead log holds the [`Record`]s since then. Nothing else is needed to start.

use std::borrow::Cow;

use countersign_raft::{Data, Entry, Index, Position, Term};
use countersign_types::disk::Lsn;
use countersign_types::dispute::Kept;
use countersign_types::order::Shape;
use countersign_types::sessions::Page;
use countersign_types::starts::{Format3Register, StartId};
use countersign_types::wire::health::DiskMark;
use countersign_types::wire::history::{Bond, Deposit};
use countersign_types::wire::replica::{
    Action, Format3Summary, Format4Summary, Format5Summary, Format6Summary, ShortSummary, Summary,
};
use countersign_types::{Bytes, CopyId, ProcessId, RangeId, Span};
use serde::{Deserialize, Serialize};

use crate::liveness::starts::{Objections, SavedStarts};

/// Of the node's notebook. It names the peer, whose copy is always the one that the deposit is `from`.
pub type Line = (ProcessId, Bond, Deposit);

pub const NODE_KEY: &[u8] = b"node";
pub const MISSED_KEY: &[u8] = b"missed";
pub const PAGES_KEY: &[u8] = b"pages";
pub const START_KEY: &[u8] = b"last-start";
pub const STARTS_KEY: &[u8] = b"starts";
pub const BLOCKS_KEY: &[u8] = b"blocks";
pub const NOTEBOOK_KEY: &[u8] = b"notebook";
pub const OBJECTIONS_KEY: &[u8] = b"objections";

pub fn copy_key(range: RangeId) -> Bytes {
    [&b"r"[..], &range.0.to_be_bytes()].concat().into()
}

/// As format 2 kept it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsealedEntry {
    pub term: Term,
    pub action: Action,
}

/// Gives the entries that follow the index `after` their present form.
pub fn upgrade(after: Index, entries: Vec<UnsealedEntry>) -> Vec<Entry> {
    let upgrade = |(index, UnsealedEntry { term, action })| {
        Entry::new(Position { term, index }, action.to_payload().into())
    };
    (after + 1..).zip(entries).map(upgrade).collect()
}

/// A copy's term and commit index. Any `entries` replace its log from `first` on. No vote is kept,
/// since a copy never votes in a term that it knew before it started.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogRecord<E> {
    pub range: RangeId,
    pub copy: CopyId,
    pub term: Term,
    pub commit: Index,
    pub first: Index,
    pub entries: E,
}

/// With a count in place of its entries, and followed by that many encoded ones, a record is the same bytes.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record<E = Vec<Entry>> {
    UnsealedLog(LogRecord<Vec<UnsealedEntry>>),
    Disk(DiskState),
    /// The copy is no longer unchecked.
    Checked {
        range: RangeId,
        copy: CopyId,
    },
    Log(LogRecord<E>),
    Kept(Kept),
    Start(SavedStart),
    /// The clean stop of release 0.3.0, if nothing follows. These copies had recovered by then.
    Format3Stop {
        start: StartId,
        complete: Vec<RangeId>,
        witnessed: Format3Register,
    },
    Starts(SavedStarts),
    /// The store has durably taken the checkpoint from which a replay starts here.
    Checkpointed(Lsn),
    Objections(Objections),
    /// An encoded list of the command log's blocks.
    Blocks(Bytes),
    /// The node has closed the change feed's beats before this one.
    Pulse(countersign_types::feed::Pulse),
    /// It is about to tell a feeder how far its copies are, for the cut of this beat.
    Listed(countersign_types::feed::Beat),
    /// An archive has the records that the node has filed through this beat.
    Released(countersign_types::feed::Beat),
    /// A leader has said that the copy's data is wrong at this entry.
    Accused {
        range: RangeId,
        copy: CopyId,
        index: Index,
    },
    /// The copy has gone on at operators' word with an entry of this term committed. `None` once its range has logged that.
    Doubt {
        range: RangeId,
        copy: CopyId,
        since: Option<Term>,
    },
    /// In place of any earlier one.
    Notebook(Vec<Line>),
    /// More for that.
    Lines(Vec<Line>),
}

/// What is known about the age of this disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskState {
    pub epoch: u32,
    /// Where the disk stood at the earliest start that has not yet been compared with others' memories.
    pub untested: Option<DiskMark>,
    /// Only earlier releases set these: the disk had been found old or damaged, and how often.
    pub is_fenced: bool,
    pub fences: u32,
}

/// What the next start must know of this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedStart {
    /// Only release 0.3.0 used it.
    pub is_unannounced: bool,
    /// It had replayed so much of the command log that it must have saved a map.
    pub had_long_chain: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedNode {
    pub replay_from: Lsn,
    pub disk: DiskState,
    /// Spans whose data belonged to copies that are gone.
    pub trash: Vec<Span>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SavedCopy<'a> {
    Unsealed(UnsealedCopy),
    Gone(Tombstone),
    UnsealedUnchecked(UnsealedCopy, Vec<CopyId>),
    Format3(LiveCopy<Format3Summary>, Vec<CopyId>),
    Format4(LiveCopy<Format4Summary>, Vec<CopyId>, Vec<Page>),
    Format5(LiveCopy<Format5Summary>, Vec<CopyId>, Vec<Page>),
    Format6(LiveCopy<Format6Summary>, Vec<CopyId>, Vec<Page>),
    /// The list is empty unless the copy is unchecked. 0.3.0 named the copies that its data came from.
    /// Its pages of replies are named in the same row, so that no damage can take them and leave the copy.
    /// The index is that of its latest [accusation](Record::Accused), and the term that of its [doubt](Record::Doubt).
    Live(LiveCopy<Cow<'a, Summary>>, Vec<CopyId>, Vec<Page>, Index, Option<Term>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LiveCopy<S, E = Entry> {
    pub copy: CopyId,
    pub term: Term,
    pub data: Data,
    /// Only earlier releases set these.
    pub is_fenced: bool,
    pub fenced_through: Index,
    pub consistent_at: Index,
    pub summary: S,
    /// The entries after the applied one.
    pub tail: Vec<E>,
}

pub type UnsealedCopy = LiveCopy<ShortSummary, UnsealedEntry>;

impl<S: Into<Summary>, E> LiveCopy<S, E> {
    /// The same in today's format. `convert` is given the applied index and the entries after it.
    pub fn upgraded(
        self,
        convert: impl FnOnce(Index, Vec<E>) -> Vec<Entry>,
    ) -> LiveCopy<Cow<'static, Summary>> {
        let Self { copy, term, data, is_fenced, fenced_through, consistent_at, summary, tail } = self;
        let summary: Summary = summary.into();
        let (tail, summary) = (convert(summary.applied.index, tail), Cow::Owned(summary));
        LiveCopy { copy, term, data, is_fenced, fenced_through, consistent_at, summary, tail }
    }
}

/// Stops late messages from reviving a removed copy, and points copies with old disks to the new members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tombstone {
    pub copy: CopyId,
    pub shape: Shape,
}

#[cfg(test)]
mod tests {
    use countersign_types::codec;
    use countersign_types::wire::Packed;

    use super::*;

    #[test]
    fn a_head_and_packed_entries_are_a_whole_record() {
        let (range, copy, term, commit, first) = (RangeId(300), CopyId(2), 5, 1000, 1001);
        let entries =
            vec![Entry::new(Position { term, index: first }, Bytes::copy_from_slice(b"payload")); 200];
        let head = Record::Log(LogRecord { range, copy, term, commit, first, entries: 200_u64 });
        let written = [&codec::encode(&head), Packed::from(entries.clone()).bytes()].concat();
        assert_eq!(
            written,
            codec::encode(&Record::Log(LogRecord { range, copy, term, commit, first, entries }))
        );
    }
}
