//! Identifiers and counters.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A time or a duration in milliseconds.
pub type Millis = u64;
/// A block's position in the command log. The genesis is height 0.
pub type Height = u64;
/// Counts a range's membership entries. The child of a split continues its parent's count.
pub type Version = u32;

/// A process's index in the charter's members. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId(pub u16);

/// Ranges are numbered from 0 in the order in which the log creates them. Never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RangeId(pub u32);

/// Names one copy within its range. Never reused, even when a range returns to a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId(pub u32);

impl CopyId {
    /// Ids below this belong to the copies that a range is born with.
    const FIRST_ADDED: u32 = 8;

    /// The id of the copy that an order for this membership version adds. Every order ends by advancing
    /// the version, so no two orders give the same id.
    pub fn added_at(version: Version) -> Self {
        Self(version.saturating_add(Self::FIRST_ADDED))
    }
}

impl fmt::Display for RangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
