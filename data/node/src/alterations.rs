//! Ways into a node's memory, for the checks that alter a copy. No program is built with these.

use countersign_raft::Index;
use countersign_types::RangeId;
use countersign_types::sessions::Sessions;

use crate::node::Node;

impl Node {
    pub fn sessions(&self, range: RangeId) -> Option<&Sessions> {
        Some(&self.executor.replicas.state(range)?.summary.sessions)
    }

    pub fn sessions_mut(&mut self, range: RangeId) -> Option<&mut Sessions> {
        Some(&mut self.executor.replicas.get_mut(range)?.state.summary.sessions)
    }

    /// The encoding of an entry that the copy's log still holds.
    pub fn entry_mut(&mut self, range: RangeId, index: Index) -> Option<&mut [u8]> {
        self.executor.replicas.get_mut(range)?.state.raft.entry_mut(index)
    }
}
