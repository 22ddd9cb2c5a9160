//! What a node keeps on disk.
//!
//! A checkpoint stores the data together with a [`SavedCopy`] for each copy and the [`SavedNode`]. The
//! write-ahead log holds the [`Record`]s since then. Nothing else is needed to start.

use std::borrow::Cow;

use countersign_raft::{Data, Index, Term};
use countersign_types::disk::Lsn;
use countersign_types::order::Shape;
use countersign_types::wire::health::DiskMark;
use countersign_types::wire::replica::{Action, Summary};
use countersign_types::{Bytes, CopyId, RangeId, Span};
use serde::{Deserialize, Serialize};

pub const NODE_KEY: &[u8] = b"node";

pub fn copy_key(range: RangeId) -> Bytes {
    [&b"r"[..], &range.0.to_be_bytes()].concat().into()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredEntry {
    pub term: Term,
    pub action: Action,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// A copy's term and commit index. Any `entries` replace its log from `first` on. No vote is kept,
    /// since a copy never votes in a term that it knew before it started.
    Copy {
        range: RangeId,
        copy: CopyId,
        term: Term,
        commit: Index,
        first: Index,
        entries: Vec<StoredEntry>,
    },
    Disk(DiskState),
    /// All of the copy's data has been compared since its snapshot.
    Checked {
        range: RangeId,
        copy: CopyId,
    },
}

/// The start of a [`Record::Copy`]. Followed by that many encoded entries, it is the whole record.
#[derive(Serialize)]
pub enum RecordHead {
    Copy { range: RangeId, copy: CopyId, term: Term, commit: Index, first: Index, entries: u64 },
}

/// What is known about the age of this disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskState {
    pub epoch: u32,
    /// Where the disk stood at the earliest start that has not yet been compared with others' memories.
    pub untested: Option<DiskMark>,
    /// The disk was found old or damaged, and may have forgotten whole copies.
    pub is_fenced: bool,
    /// How often that has happened. A checkpoint with the same count has each copy's own fence.
    pub fences: u32,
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
    Live(LiveCopy<'a>),
    Gone(Tombstone),
    /// A live copy whose data came from these others, and has not all been compared since.
    Unchecked(LiveCopy<'a>, Vec<CopyId>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LiveCopy<'a> {
    pub copy: CopyId,
    pub term: Term,
    pub data: Data,
    pub is_fenced: bool,
    pub fenced_through: Index,
    pub consistent_at: Index,
    pub summary: Cow<'a, Summary>,
    /// The entries after the applied one.
    pub tail: Vec<StoredEntry>,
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
        let entries = vec![StoredEntry { term, action: Action::Open }; 200];
        let head = RecordHead::Copy { range, copy, term, commit, first, entries: 200 };
        let written = [&codec::encode(&head), Packed::from(entries.clone()).bytes()].concat();
        assert_eq!(written, codec::encode(&Record::Copy { range, copy, term, commit, first, entries }));
    }
}
