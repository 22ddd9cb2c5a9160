//! The blocks that a process can serve and compare: the latest in memory and, at an approver, all on disk.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use countersign_types::block::SealedBlock;
use countersign_types::disk::{DiskError, Files};
use countersign_types::{Hash, Height, codec};

use crate::limits::{MAX_DAMAGED, RECENT_BYTES, SEAL_BYTES};

/// Record `n` is the block at height `n + 1`.
const LOG: &str = "log";
/// Blocks that an epoch made void, kept as evidence.
const VOID_LOG: &str = "void-log";

pub(super) struct History {
    recent: VecDeque<(Hash, Arc<SealedBlock>)>,
    recent_bytes: usize,
    /// Whether the whole log is kept on disk.
    archived: bool,
    /// The heights whose records have been found unreadable or false, until they are written again.
    pub damaged: BTreeSet<Height>,
}

pub(super) fn weight(block: &SealedBlock) -> usize {
    SEAL_BYTES + block.entries.iter().map(|entry| entry.len()).sum::<usize>()
}

impl History {
    pub fn new(archived: bool) -> Self {
        Self { recent: VecDeque::new(), recent_bytes: 0, archived, damaged: BTreeSet::new() }
    }

    pub fn is_archived(&self) -> bool {
        self.archived
    }

    /// Adds the next block. A crash before this returns loses a block that others still have.
    pub fn push(&mut self, files: &mut dyn Files, block: Arc<SealedBlock>) -> Result<(), DiskError> {
        if self.archived {
            files.push(LOG, &codec::encode(&block))?;
            self.damaged.remove(&block.seal.header.height);
        }
        self.recent_bytes += weight(&block);
        self.recent.push_back((block.seal.header.hash(), block));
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

    pub fn block(&mut self, files: &mut dyn Files, height: Height) -> Option<Arc<SealedBlock>> {
        self.recent(height).map(|(_, block)| block.clone()).or_else(|| self.read(files, height))
    }

    pub fn hash(&mut self, files: &mut dyn Files, height: Height) -> Option<Hash> {
        let recent = self.recent(height).map(|(hash, _)| *hash);
        recent.or_else(|| Some(self.read(files, height)?.seal.header.hash()))
    }

    /// The block as the disk has it. `None` also if it is damaged, which is then noted.
    pub fn read(&mut self, files: &mut dyn Files, height: Height) -> Option<Arc<SealedBlock>> {
        let index = height.checked_sub(1).filter(|_| self.archived && !self.damaged.contains(&height))?;
        let block = files.record(LOG, index).transpose()?.ok().and_then(|record| codec::decode(&record).ok());
        if block.is_none() {
            self.note_damage(height);
        }
        block
    }

    pub fn note_damage(&mut self, height: Height) {
        if self.damaged.len() < MAX_DAMAGED {
            self.damaged.insert(height);
        }
    }

    /// Puts a checked block in the place of its damaged record. After a crash that is damaged still, or sound.
    pub fn rewrite(&mut self, files: &mut dyn Files, block: &SealedBlock) -> Result<(), DiskError> {
        self.damaged.remove(&block.seal.header.height);
        files.rewrite(LOG, block.seal.header.height - 1, &codec::encode(block))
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
