//! A range's clock, by which `ONCE` ids and snapshots expire. It stands still until two voters sign that time has passed.

use serde::{Deserialize, Serialize};

use crate::crypto::Signable;
use crate::{Millis, ProcessId, RangeId, Signature, Version};

/// Earlier releases stored a plain time here, and took it from their leaders' entries. Those entries must still give
/// what they gave, so the highest bit says whether the range has had a [`Tick`], after which nothing else moves it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeClock(u64);

const AGREED: u64 = 1 << 63;

impl RangeClock {
    pub fn ms(self) -> Millis {
        self.0 & !AGREED
    }

    pub fn is_agreed(self) -> bool {
        self.0 & AGREED != 0
    }

    /// Takes the time in an entry, if the range has had no tick.
    #[inline]
    pub fn follow(&mut self, stated_ms: Millis) {
        self.0 = self.0.max(stated_ms & !AGREED);
    }

    pub fn advance(&mut self, by_ms: Millis) {
        self.0 = (self.0 | AGREED).saturating_add(by_ms);
    }

    /// The clock of two ranges that become one. By the later one, the other's ids and snapshots would expire early.
    pub fn joined(self, other: Self) -> Self {
        Self(self.ms().min(other.ms()) | (self.0 | other.0) & AGREED)
    }
}

/// The signer's steady clock has run for `by_ms` since its copy's clock came to stand at `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elapsed {
    pub range: RangeId,
    /// A merge can set the clock back, so a time may come twice, but not in one version.
    pub version: Version,
    pub from: RangeClock,
    pub by_ms: Millis,
}

impl Signable for Elapsed {
    const PURPOSE: &'static str = "elapsed";
}

/// The entry that moves the clock. It does nothing unless the clock stands where its signers saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    pub elapsed: Elapsed,
    /// The number of a charter that has the signers' keys.
    pub charter: u32,
    /// A range's first tick moves the clock by nothing, and needs none.
    pub signatures: Option<[(ProcessId, Signature); 2]>,
}

/// By the signer's own clock and charter, the range's `ONCE` ids of any time before `before_ms` have had their life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlived {
    pub range: RangeId,
    pub version: Version,
    pub before_ms: Millis,
}

impl Signable for Outlived {
    const PURPOSE: &'static str = "outlived";
}

/// What a leader needs in order to delete ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    pub outlived: Outlived,
    /// The number of a charter that has the signers' keys.
    pub charter: u32,
    pub signatures: [(ProcessId, Signature); 2],
}
