//! The blocks that a chain client can serve and compare: the latest in memory and, at an approver, all on disk.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_types::block::SealedBlock;
use countersign_types::disk::{DiskError, Files};
use countersign_types::{Hash, Height, codec};

/// Ten seconds of the heaviest flood of moves.
const RECENT_BYTES: usize = 4 << 20;
/// What a block weighs beyond its entries.
const SEAL_BYTES: usize = 1 << 10;

/// Record `n` is the block at height `n + 1`.
const LOG: &str = "log";
/// Blocks that an epoch made void, kept as evidence.
const VOID_LOG: &str = "void-log";

pub(super) struct History {
    recent: VecDeque<(Hash, Arc<SealedBlock>)>,
    recent_bytes: usize,
    /// Whether the whole log is kept on disk.
    archived: bool,
}

pub(super) fn weight(block: &SealedBlock) -> usize {
    SEAL_BYTES + block.entries.iter().map(|entry| entry.len()).sum::<usize>()
}

impl History {
    pub fn new(archived: bool) -> Self {
        Self { recent: VecDeque::new(), recent_bytes: 0, archived }
    }

    pub fn is_archived(&self) -> bool {
        self.archived
    }

    /// Adds the next block. A crash before this returns loses a block that others still have.
    pub fn push(
        &mut self,
        files: &mut dyn Files,
        hash: Hash,
        block: Arc<SealedBlock>,
    ) -> Result<(), DiskError> {
        if self.archived {
            files.push(LOG, &codec::encode(&block))?;
        }
        self.recent_bytes += weight(&block);
        self.recent.push_back((hash, block));
        while self.recent_bytes > RECENT_BYTES
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.recent_bytes -= weight(&oldest);
        }
        Ok(())
    }

    fn recent(&self, height: Height) -> Option<&(Hash, Arc<SealedBlock>)> {
        let oldest = self.recent.front()?.1.seal.header.height;
        self.recent.get(usize::try_from(height.checked_sub(oldest)?).ok()?)
    }

    /// `None` also if the record is damaged, since other approvers can serve it.
    pub fn block(&self, files: &mut dyn Files, height: Height) -> Option<Arc<SealedBlock>> {
        match self.recent(height) {
            Some((_, block)) => Some(block.clone()),
            None if self.archived => codec::decode(&files.record(LOG, height.checked_sub(1)?).ok()??).ok(),
            None => None,
        }
    }

    pub fn hash(&self, files: &mut dyn Files, height: Height) -> Option<Hash> {
        let recent = self.recent(height).map(|(hash, _)| *hash);
        recent.or_else(|| Some(self.block(files, height)?.seal.header.hash()))
    }

    pub fn forget_recent(&mut self) {
        self.recent.clear();
        self.recent_bytes = 0;
    }

    /// Forgets what is in memory, and takes the blocks above `height` out of the log on disk. A crash in
    /// between leaves them in both lists, and the next start does this again.
    pub fn rewind(&mut self, files: &mut dyn Files, height: Height) -> Result<(), DiskError> {
        self.forget_recent();
        if !self.archived {
            return Ok(());
        }
        let count = files.count(LOG)?;
        for index in height..count {
            if let Ok(Some(record)) = files.record(LOG, index) {
                files.push(VOID_LOG, &record)?;
            }
        }
        if count > height { files.truncate(LOG, height) } else { Ok(()) }
    }
}
