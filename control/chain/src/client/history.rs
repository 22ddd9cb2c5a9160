//! The blocks that a process can serve and compare: the latest in memory and, at an approver, the rest on disk.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use countersign_types::block::{CertifiedBlock, Checkpoint, Head};
use countersign_types::disk::{DiskError, Files};
use countersign_types::{Hash, Height, codec};

use crate::Ledger;
use crate::limits::{MAX_DAMAGED, RECENT_BYTES};
use crate::volumes::{Volumes, weight};

pub(super) struct History {
    recent: VecDeque<(Hash, Arc<CertifiedBlock>)>,
    recent_bytes: usize,
    /// Only an approver has these.
    pub volumes: Option<Volumes>,
    /// The heights whose records have been found unreadable or false, until they are written again.
    pub damaged: BTreeSet<Height>,
}

impl History {
    pub fn new(volumes: Option<Volumes>) -> Self {
        Self { recent: VecDeque::new(), recent_bytes: 0, volumes, damaged: BTreeSet::new() }
    }

    pub fn is_on_disk(&self) -> bool {
        self.volumes.is_some()
    }

    pub fn checkpoints(&self) -> &[Checkpoint] {
        self.volumes.as_ref().map_or(&[], Volumes::checkpoints)
    }

    /// The height after which an approver has every block.
    pub fn held_after(&self) -> Height {
        self.checkpoints().first().map_or(0, |oldest| oldest.head.height)
    }

    /// The last of the old blocks that an approver has yet to fetch.
    pub fn missing_through(&self) -> Option<Head> {
        self.volumes.as_ref().filter(|volumes| volumes.lacks_past()).map(|volumes| volumes.oldest().head)
    }

    pub fn prepend(&mut self, files: &mut dyn Files, older: Volumes) -> Result<(), DiskError> {
        self.volumes.as_mut().map_or(Ok(()), |volumes| volumes.prepend(files, older))
    }

    /// Adds the block that `ledger` has just taken. A crash before this returns loses one that others still have.
    pub fn push(
        &mut self,
        files: &mut dyn Files,
        block: Arc<CertifiedBlock>,
        ledger: &Ledger,
    ) -> Result<(), DiskError> {
        if let Some(volumes) = &mut self.volumes {
            volumes.push(files, std::slice::from_ref(&block))?;
            self.damaged.remove(&block.certified.header.height);
            if volumes.cut_if_due(files, ledger)? {
                volumes.save(files)?;
            }
        }
        self.recent_bytes += weight(&block);
        self.recent.push_back((block.certified.header.hash(), block));
        while self.recent_bytes > RECENT_BYTES
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.recent_bytes -= weight(&oldest);
        }
        Ok(())
    }

    fn recent(&self, height: Height) -> Option<&(Hash, Arc<CertifiedBlock>)> {
        let oldest = self.recent.front()?.1.certified.header.height;
        self.recent.get(usize::try_from(height.checked_sub(oldest)?).ok()?)
    }

    pub fn block(&mut self, files: &mut dyn Files, height: Height) -> Option<Arc<CertifiedBlock>> {
        self.recent(height).map(|(_, block)| block.clone()).or_else(|| self.read(files, height))
    }

    pub fn hash(&mut self, files: &mut dyn Files, height: Height) -> Option<Hash> {
        let recent = self.recent(height).map(|(hash, _)| *hash);
        let oldest = self.checkpoints().first().filter(|it| it.head.height == height).map(|it| it.head.hash);
        recent.or(oldest).or_else(|| Some(self.read(files, height)?.certified.header.hash()))
    }

    /// The block as the disk has it. `None` also if it is damaged, which is then noted.
    pub fn read(&mut self, files: &mut dyn Files, height: Height) -> Option<Arc<CertifiedBlock>> {
        let volumes = self.volumes.as_ref().filter(|_| !self.damaged.contains(&height))?;
        let block =
            volumes.record(files, height).transpose()?.ok().and_then(|record| codec::decode(&record).ok());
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
    pub fn rewrite(&mut self, files: &mut dyn Files, block: &CertifiedBlock) -> Result<(), DiskError> {
        self.damaged.remove(&block.certified.header.height);
        self.volumes.as_ref().map_or(Ok(()), |volumes| volumes.rewrite(files, block))
    }

    fn forget_recent(&mut self) {
        self.recent.clear();
        self.recent_bytes = 0;
    }

    /// Forgets every block, since a checkpoint has skipped some.
    pub fn restart_at(&mut self, files: &mut dyn Files, ledger: &Ledger) -> Result<(), DiskError> {
        self.forget_recent();
        self.damaged.clear();
        self.volumes.as_mut().map_or(Ok(()), |volumes| volumes.restart_at(files, ledger))
    }

    /// Forgets what is in memory, and takes the blocks above `height` out of the log on disk.
    pub fn rewind(&mut self, files: &mut dyn Files, height: Height, cluster: Hash) -> Result<(), DiskError> {
        self.forget_recent();
        self.volumes
            .as_mut()
            .map_or(Ok(()), |volumes| volumes.rewind(files, height, Checkpoint::genesis(cluster)))
    }
}
