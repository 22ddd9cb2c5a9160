//! Ways into a node's memory, for the checks that alter a copy. No program is built with these.

use countersign_raft::Index;
use countersign_types::RangeId;
use countersign_types::disk::Rows;
use countersign_types::sessions::Sessions;

use crate::node::Node;
use crate::work::scheduler::Duty;

impl Node {
    /// `rows` are those of the node's store.
    pub fn sessions(&self, range: RangeId, rows: &mut dyn Rows) -> Option<Sessions> {
        self.executor.replicas.state(range)?.summary.sessions.whole(rows).ok()
    }

    pub fn sessions_mut(&mut self, range: RangeId) -> Option<&mut Sessions> {
        let whole = self.executor.call(range, |replica, turn| {
            turn.out.need(Duty::Save);
            replica.state.summary.sessions.whole(turn.store)
        });
        let sessions = &mut self.executor.replicas.get_mut(range)?.state.summary.sessions;
        *sessions = whole?.ok()?;
        Some(sessions)
    }

    /// The encoding of an entry that the copy's log still holds.
    pub fn entry_mut(&mut self, range: RangeId, index: Index) -> Option<&mut [u8]> {
        self.executor.replicas.get_mut(range)?.state.raft.entry_mut(index)
    }
}
