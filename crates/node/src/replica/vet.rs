//! A learner's data is compared with the voters' before it is promoted.
//!
//! It came from one copy. If that copy had been altered in a way that no checksum shows, the move would
//! make two bad copies and delete a good one, and the bad ones would then outvote the last good one.
//!
//! A repair is not held up for this. Its range has lost a copy already, so no majority could be found.

use countersign_types::Millis;
use countersign_types::wire::replica::{Cursor, Index};

use super::Replica;
use crate::host::Host;

/// A piece on which no majority has reported by then is compared again.
const RETRY_MS: Millis = 500;

/// The leader's pass over the range, one piece at a time.
pub enum Vetting {
    Due(Cursor),
    /// The entry at `index` compares the piece that begins at `from`. Applying it tells where `next` is.
    Comparing {
        index: Index,
        from: Cursor,
        next: Option<Cursor>,
        retry_at: Millis,
    },
    Passed,
}

impl Default for Vetting {
    fn default() -> Self {
        Self::Due(Cursor::START)
    }
}

impl Vetting {
    /// Returns whether the entry at `applied` is the one that it waits for.
    pub fn note_piece(&mut self, applied: Index, following: Option<&Cursor>) -> bool {
        let Self::Comparing { index, next, .. } = self else { return false };
        (*index == applied).then(|| *next = following.cloned()).is_some()
    }

    /// The learner and a majority of the voters agree at this entry. Returns whether that is progress.
    pub fn note_agreement(&mut self, agreed: Index) -> bool {
        let Self::Comparing { index, next, .. } = self else { return false };
        let is_awaited = *index == agreed;
        if is_awaited {
            *self = next.take().map_or(Self::Passed, Self::Due);
        }
        is_awaited
    }
}

impl Replica {
    /// Compares the next piece if that is due, and returns whether every piece has agreed.
    pub(super) fn vet_learner(&mut self, host: &mut Host) -> bool {
        let (index, now) = (self.log.last().index + 1, host.time());
        let Some(leader) = self.leader_mut() else { return false };
        let from = match &leader.vetting {
            Vetting::Passed => return true,
            Vetting::Comparing { retry_at, .. } if now < *retry_at => return false,
            Vetting::Due(from) | Vetting::Comparing { from, .. } => from.clone(),
        };
        leader.vetting =
            Vetting::Comparing { index, from: from.clone(), next: None, retry_at: now + RETRY_MS };
        self.propose_inspection(host, from);
        false
    }
}
