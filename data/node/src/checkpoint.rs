//! Saves the copies' state together with their data, which lets the write-ahead log be reused.
//!
//! A checkpoint is taken between turns and is atomic, so an applied index is never ahead of its data.

use countersign_types::disk::{DiskError, Lsn, Pressure, Space};
use countersign_types::{Bytes, Millis, ProcessId, RangeId, codec};

use crate::Node;
use crate::record::{NODE_KEY, SavedCopy, SavedNode, copy_key};

/// Bounds the log that a restart replays, when overwrites keep the store's own buffer small.
const MAX_REPLAY_BYTES: Lsn = 128 << 20;
/// Nodes that take the same writes would all slow down for a checkpoint at once, so that no majority is quick.
/// Each takes its first one early, by its own number of steps.
const STAGGER_BYTES: Lsn = 16 << 20;
const STAGGER_STEPS: Lsn = 3;
/// Copies that wait for a checkpoint share one, so a flood of small repairs makes few files.
const SPACING_MS: Millis = 100;

#[derive(Default)]
pub struct Checkpoints {
    /// The store's number for the checkpoint that is running.
    running: Option<u64>,
    started_at: Millis,
    staggered: bool,
    /// Where replay starts from the latest checkpoint.
    pub replay_from: Lsn,
    /// Tombstones, and copies dropped without one, that are not saved yet.
    pub removed: Vec<RangeId>,
}

impl Checkpoints {
    fn log_is_long(&mut self, node: ProcessId, log_end: Lsn) -> bool {
        let replay_bytes = log_end - self.replay_from;
        let first_bytes = STAGGER_BYTES * (1 + Lsn::from(node.0) % STAGGER_STEPS);
        let is_first = replay_bytes >= first_bytes && !std::mem::replace(&mut self.staggered, true);
        is_first || replay_bytes >= MAX_REPLAY_BYTES
    }
}

impl Node {
    pub(crate) fn drive_checkpoints(&mut self) -> Result<(), DiskError> {
        let host = &mut self.host;
        let durable = host.store.checkpointed()?;
        if let Some(running) = self.checkpoints.running {
            if durable < running {
                return Ok(());
            }
            self.checkpoints.running = None;
            host.saves.durable = host.saves.started;
            host.wal.release(self.checkpoints.replay_from);
            // Moves the disk's mark, so that a rollback to before this checkpoint shows.
            host.log_disk_state();
            host.wal.submit();
        }
        let rested = host.time() - self.checkpoints.started_at >= SPACING_MS;
        let wanted = host.saves.urgent || host.store.pressure() > Pressure::Low;
        if rested && host.fault.is_none() && (wanted || self.checkpoints.log_is_long(host.me, host.wal.end()))
        {
            self.checkpoint();
        }
        Ok(())
    }

    fn checkpoint(&mut self) {
        let host = &mut self.host;
        for range in self.checkpoints.removed.drain(..) {
            let tombstone = self.copies.gone.get(&range).cloned().map(SavedCopy::Gone);
            host.store.put(Space::Meta, copy_key(range), tombstone.map(|saved| codec::encode(&saved).into()));
        }
        for range in host.lists.unsaved.drain(..) {
            if let Some(replica) = self.copies.get_mut(range) {
                host.store.put(Space::Meta, copy_key(range), Some(codec::encode(&replica.save()).into()));
            }
        }
        let replay_from = host.wal.end();
        let node = SavedNode { replay_from, disk: host.rollback.state, trash: host.trash.spans() };
        host.store.put(Space::Meta, Bytes::from_static(NODE_KEY), Some(codec::encode(&node).into()));

        self.checkpoints.running = Some(host.store.checkpoint());
        self.checkpoints.started_at = host.time();
        self.checkpoints.replay_from = replay_from;
        host.saves.started += 1;
        host.saves.urgent = false;
    }
}
