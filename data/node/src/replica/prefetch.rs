//! Brings a copy into the processor's cache shortly before it is called. A node has too many for them all to stay there.

use countersign_types::prefetch;

use super::copy::Replica;
use crate::work::scheduler::Duty;

/// A copy is fetched in up to this many steps, of which the first two are for the copy itself.
pub const DEPTHS: usize = 4;
pub const SURVEY_DEPTHS: usize = 3;

/// What a copy is about to be called for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    /// A promise or the end of a sync, which concern little more than Raft.
    Progress,
    /// It works out new entries.
    Entries,
    /// It applies entries, and gives their replies.
    Commit,
    /// Both, as a follower does when entries come.
    Append,
}

impl Use {
    #[inline]
    pub fn depths(self) -> usize {
        if self == Self::Progress { 2 } else { DEPTHS }
    }

    pub fn of(duty: Duty) -> Self {
        if matches!(duty, Duty::Flush | Duty::Review) { Self::Progress } else { Self::Commit }
    }
}

impl Replica {
    /// Asks for what a read needs outside the copy itself.
    #[inline]
    pub fn prefetch_for_read(&self) {
        self.leader.as_deref().into_iter().for_each(prefetch::value);
    }

    #[inline]
    pub fn prefetch_for_survey(&self, depth: usize) {
        if depth + 1 < SURVEY_DEPTHS { prefetch::value(self) } else { self.state.raft.prefetch() }
    }

    /// Each `depth` below [`Use::depths`] reads what the one before it has asked for.
    #[inline(always)]
    pub fn prefetch(&self, what: Use, depth: usize) {
        let (copy, leader) = (&self.state, || self.leader.as_deref());
        match (depth, what) {
            (0, _) => {
                prefetch::value(&copy.raft);
                prefetch::value(&self.books);
            }
            (_, Use::Progress) => {
                copy.raft.prefetch();
                prefetch::value(&self.checker);
                prefetch::value(&copy.ahead.through);
                prefetch::value(&self.books);
            }
            (1, _) => prefetch::value(self),
            _ => {
                let is_deep = depth > 2;
                if !is_deep {
                    copy.raft.prefetch();
                    leader().map_or_else(|| self.hoard.prefetch(), prefetch::value);
                } else if let Some(leader) = leader() {
                    leader.writes.prefetch();
                }
                if what != Use::Commit {
                    copy.raft.log().prefetch(is_deep);
                }
                if what != Use::Entries {
                    copy.summary.sessions.prefetch(is_deep);
                    copy.ahead.prefetch_outcome(0, is_deep.into());
                }
                if is_deep {
                    copy.ahead.load_table();
                } else {
                    copy.ahead.prefetch_next();
                    // The processor has dropped some of the first request for it.
                    prefetch::value(self);
                }
            }
        }
    }
}
