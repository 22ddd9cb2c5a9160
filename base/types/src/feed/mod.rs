//! The change feed: its records, their order, and the beats that they come in.
//!
//! Every write gets a [`Stamp`] that is higher than those of its range's earlier writes, and of all that its router has had
//! confirmed. So the order of stamps is one in which the writes could have run one by one. Archives store these encodings.

mod spans;
mod tape;

use serde::{Deserialize, Serialize};

pub use self::spans::BySpan;
pub use self::tape::Tape;
use crate::snapshot::SnapshotId;
use crate::{Bytes, Charter, ClusterId, Hash, RangeId, Role, Signable, Signed, Span};

/// A beat's number. Numbers grow, but a feeder that starts again may skip some.
pub type Beat = u64;

/// Two clusters that each keep a year of beats share some numbers in one case of 35,000.
const FIRST_BEATS: Beat = 1 << 41;

/// Each cluster counts from a number of its own, so that an id from another's feed means nothing in this one.
pub fn first_beat(cluster: &ClusterId) -> Beat {
    let Hash(hash) = Hash::of("first beat", cluster);
    1 + u64::from_le_bytes(hash.as_chunks().0[0]) % FIRST_BEATS
}

/// Each amendment allows 2^32 more beats. So a stolen key cannot use up the numbers of the feeder that replaces it.
#[inline]
pub fn last_beat(charter: u32) -> Beat {
    (Beat::from(charter) << u32::BITS | Beat::from(u32::MAX)).saturating_add(FIRST_BEATS)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The record comes in this beat or a later one.
    pub beat: Beat,
    pub count: u64,
}

impl Stamp {
    /// Stands for every higher stamp that an earlier release took. Those are false, since it counted beats from 0, and no feeder
    /// might reach them. No write has this stamp, and the feed has a gap before it.
    pub const FALSE: Self = Self { beat: FIRST_BEATS, count: 0 };

    /// Below every write's stamp of this beat.
    pub fn start_of(beat: Beat) -> Self {
        Self { beat, count: 0 }
    }

    pub fn end_of(beat: Beat) -> Self {
        Self { beat, count: u64::MAX }
    }

    /// What counts of it in a seal. No beat has so many writes, and a higher count could leave later ones none of their own.
    #[inline]
    pub fn bounded(self) -> Self {
        Self { count: self.count.min(u64::MAX / 2), ..self }
    }

    /// Whether a write may follow it under the charter with this number.
    #[inline]
    pub fn is_possible(self, charter: u32) -> bool {
        self.beat <= last_beat(charter) && self == self.bounded()
    }

    /// For a write that follows both.
    #[inline]
    pub fn after(self, other: Self) -> Self {
        let Self { beat, count } = self.max(other);
        Self { beat, count: count.saturating_add(1) }
    }
}

/// What one command or one transaction changed. Replaying all records in order gives the cluster's data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub stamp: Stamp,
    /// A key of the range whose log has the write. For a transaction across tags that is the home's tag.
    pub home: Bytes,
    /// Commands that shared an entry have the same stamp and home, and count from 0 here.
    pub part: u32,
    /// In order. A transaction of several commands may change a key more than once.
    pub changes: Vec<Change>,
}

impl Record {
    /// A beat's records ascend by this, and no two in a feed have the same.
    pub fn place(&self) -> (Stamp, &[u8], u32) {
        (self.stamp, &self.home, self.part)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change<B = Bytes> {
    Set {
        key: B,
        value: B,
    },
    Delete {
        key: B,
    },
    /// An `ADD`. Transactions add to one key side by side, so none knows the balance that it leaves. An absent key counts as 0.
    Add {
        key: B,
        delta: i64,
    },
    /// Deletes clients' keys, and leaves the `ONCE` ids. Each range that a `DELRANGE` covers gives its own part.
    Purge(Span),
    /// A `ONCE` id, with its value as a backup holds it. Only a restore deletes one here: the expiry of ids makes no record.
    Once {
        group: B,
        id: B,
        kept: Option<B>,
    },
    /// Changes nothing. Of the records whose homes lie in `span`, this backup's snapshot holds just those that came before.
    Snapshot {
        id: SnapshotId,
        span: Span,
    },
    /// Changes nothing. From here on these keys do, or do not, hold part of a restore that clients may not yet see.
    Restoring {
        span: Span,
        is_unfinished: bool,
    },
}

/// Some records whose homes lie in `span` are missing from a beat. Their transactions may have changed keys anywhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub span: Span,
    pub reason: GapReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum GapReason {
    #[error("too few nodes still had the records")]
    NotKept,
    #[error("the copies gave different records, and no version had a majority")]
    Differs,
    #[error("a range went on from copies that may have lacked some of its writes")]
    Overruled,
}

/// Names a time at which a range went on from copies that may have lacked some of its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Overruling {
    /// With the range that it made.
    Rebuild(RangeId),
    /// With the hash of the log through the entry that says so.
    Doubt(Hash),
}

impl Overruling {
    /// A range remembers this many. A feeder needs to find only one that is new to it.
    const REMEMBERED: usize = 8;

    pub fn add_to(self, list: &mut Vec<Self>) {
        list.extend((!list.contains(&self)).then_some(self));
        list.drain(..list.len().saturating_sub(Self::REMEMBERED));
    }
}

/// A feeder's word that a beat has begun, and so that all earlier ones are closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub beat: Beat,
    /// The number of a charter that has the feeder's key.
    pub charter: u32,
    /// Drawn at random when a feeder starts, so that it can tell its own word from that of an earlier run.
    pub feeder: u64,
}

impl Signable for Begun {
    const PURPOSE: &'static str = "beat";
}

/// It is signed, so that nodes can pass it on, and none can push stamps out of the feeders' reach.
pub type Pulse = Signed<Begun>;

impl Pulse {
    #[must_use]
    pub fn is_genuine(&self, cluster: &ClusterId, charter: &Charter) -> bool {
        self.value.charter <= charter.number
            && self.value.beat <= last_beat(self.value.charter)
            && charter.member(self.signer).is_some_and(|it| it.role == Role::Reader)
            && self.was_ever_authentic(cluster, charter)
    }
}

/// One feeder's part of the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// From 0.
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// It goes by the stamp too, so that even one busy tag is shared evenly.
    #[inline]
    pub fn holds(self, stamp: Stamp, home: &[u8]) -> bool {
        self.count <= 1
            || xxhash_rust::xxh3::xxh3_64_with_seed(home, stamp.count) % u64::from(self.count)
                == u64::from(self.index)
    }
}

#[test]
fn two_clusters_count_their_beats_years_apart() {
    let [one, other] = ["one", "other"].map(|it| first_beat(&ClusterId::of("test", &it)));
    assert!(one.abs_diff(other) > 1 << 30 && one.max(other) + (1 << 31) < last_beat(0));
}
