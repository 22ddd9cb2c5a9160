//! Ways into a node's memory, for the checks that alter a copy. No program is built with these.

use countersign_raft::Index;
use countersign_types::disk::{DiskError, Rows, Space, Store};
use countersign_types::sessions::Sessions;
use countersign_types::transaction::Resolved;
use countersign_types::wire::replica::Summary;
use countersign_types::{Bytes, RangeId, codec};

use crate::node::Node;
use crate::storage::record::{SavedCopy, copy_key};
use crate::work::scheduler::Duty;

impl Node {
    pub fn summary(&self, range: RangeId) -> Option<&Summary> {
        Some(&self.executor.replicas.state(range)?.summary)
    }

    /// `rows` are those of the node's store.
    pub fn sessions(&self, range: RangeId, rows: &mut dyn Rows) -> Option<Sessions> {
        self.executor.replicas.state(range)?.summary.sessions.whole(rows).ok()
    }

    /// The locks that belong in its store, and are still only in memory.
    pub fn unstored_locks(&self) -> Vec<(Bytes, Bytes)> {
        self.executor.services.store.unstored_locks()
    }

    /// The copy gives up its data, as when a comparison has found it altered.
    pub fn discard_data(&mut self, range: RangeId) {
        self.executor
            .call(range, |replica, turn| replica.state.raft.discard_data(turn.env, &mut turn.out.raft));
    }

    pub fn resolved_mut(&mut self, range: RangeId) -> Option<&mut Resolved> {
        Some(&mut self.executor.replicas.get_mut(range)?.state.summary.resolved)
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

    /// With the locks that the node keeps in memory.
    pub fn store_mut(&mut self) -> &mut dyn Store {
        &mut *self.executor.services.store
    }

    /// The encoding of an entry that the copy's log still holds.
    pub fn entry_mut(&mut self, range: RangeId, index: Index) -> Option<&mut [u8]> {
        self.executor.replicas.get_mut(range)?.state.raft.entry_mut(index)
    }
}

/// Tells the saved copies of a stopped node how large they are. It must have a copy of every range since the first.
pub fn pretend_sizes(store: &mut dyn Store, bytes: u64) -> Result<(), DiskError> {
    for key in (0..).map(|range| copy_key(RangeId(range))) {
        let Some(row) = store.get(Space::Meta, &key)? else { break };
        let mut saved: SavedCopy =
            codec::decode(&row).map_err(|error| DiskError::Damaged(error.to_string()))?;
        if let SavedCopy::Live(live, ..) = &mut saved {
            live.summary.to_mut().surveyed_bytes = bytes;
        }
        store.write(Space::Meta, &key, Some(&codec::encode(&saved)));
    }
    Ok(())
}
