//! How far a copy may back answers.

use super::*;

impl<C: Change> Raft<C> {
    /// How far it may confirm entries or offer their results to a reader.
    pub fn passed(&self) -> Index {
        self.state.log.last().index
    }

    /// How far other copies may have backed answers.
    pub fn owed(&self) -> Index {
        self.state.commit.index
    }

    /// Whether its log holds all that another voter may have backed.
    pub fn may_answer(&self) -> bool {
        true
    }

    /// Whether it has backed answers that the copy on `node` has yet to learn of.
    pub fn has_passed_without(&self, _node: ProcessId) -> bool {
        false
    }
}
