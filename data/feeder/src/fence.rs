//! Shows that the cuts hold every write that a fenced cluster will ever acknowledge, whatever its nodes have heard.
//!
//! A leader that lags on the command log takes writes, and one that knows of the fence may still commit those that it had
//! logged. So the first feeder closes three beats under the fenced charter, each *thoroughly*: it waits until every range
//! has applied an entry of the next beat.
//!
//! 1. A majority of each range now has a pulse that names the fenced charter. No node reads their notes without that charter.
//! 2. The second entry was committed with such a note, so its leader and all later ones know of the fence.
//! 3. Every write that a leader logged before that is of the third beat at the latest, and the third cut has all of those.

use countersign_types::Charter;
use serde::{Deserialize, Serialize};

const THOROUGH_CUTS: u8 = 3;

/// What a cut says of operators' fence. Archives store this encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    #[default]
    Off,
    /// It has been signed, but later beats may have writes.
    Rising,
    /// No later beat has a write, until operators lift the fence.
    Holds,
}

#[derive(Default)]
pub struct Proof {
    /// The fence may have been lifted between two charters that have it, so each needs a proof of its own.
    charter: u32,
    cuts: u8,
}

impl Proof {
    pub fn fence(&self, charter: &Charter) -> Fence {
        match (charter.seventh.is_fenced, (self.charter, self.cuts) == (charter.number, THOROUGH_CUTS)) {
            (false, _) => Fence::Off,
            (true, false) => Fence::Rising,
            (true, true) => Fence::Holds,
        }
    }

    /// For a cut that was closed under this charter. It counts only if no other feeder has begun a later beat.
    pub fn note_cut(&mut self, charter: &Charter, is_outrun: bool) -> Fence {
        let before = if self.charter == charter.number { self.cuts } else { 0 };
        let cuts = if is_outrun { 0 } else { THOROUGH_CUTS.min(before + 1) };
        *self = Self { charter: charter.number, cuts };
        self.fence(charter)
    }
}
