//! An approver's log on disk, cut into volumes that each begin at a checkpoint.
//!
//! A [checkpoint](crate::Ledger::checkpoint) is a saved ledger. The certified header of its block names the
//! map's digest, so it needs no signatures of its own, and whoever holds it cannot alter it. Each approver chooses
//! its checkpoints for itself.

use std::sync::Arc;

use countersign_types::block::{CertifiedBlock, Checkpoint};
use countersign_types::disk::{DiskError, Files};
use countersign_types::{Height, codec};
use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::{Ledger, Lineage, read_saved};

/// Nothing else says which lists make up the log, so it is kept twice.
const INDEXES: [&str; 2] = ["volumes", "volumes-spare"];
/// Blocks that an epoch made void, kept as evidence.
const VOID_LOG: &str = "void-log";

/// Record `n` is the block `n + 1` above the checkpoint. Up to 0.2.0 the first volume was the only one.
fn blocks_list(after: Height) -> String {
    if after == 0 { "log".into() } else { format!("log-{after}") }
}

fn checkpoint_list(height: Height) -> String {
    format!("checkpoint-{height}")
}

/// What a block is taken to cost in memory, in a reply and in a replay.
pub fn weight(block: &CertifiedBlock) -> usize {
    HEADER_BYTES + block.entries.iter().map(|entry| entry.len()).sum::<usize>()
}

#[derive(Serialize, Deserialize)]
pub struct Volumes {
    /// Oldest first, and never empty. The log has no gap from the first to the head.
    checkpoints: Vec<Checkpoint>,
    /// Whether an operator has taken the earlier volumes away, so that they are not to be fetched again.
    is_pruned: bool,
    /// How much more the last volume's entries weigh than empty blocks would, as far as this start has seen.
    #[serde(skip)]
    entry_bytes: usize,
}

impl Volumes {
    pub fn open(files: &mut dyn Files, lineage: &Lineage) -> Self {
        let saved = INDEXES.iter().find_map(|name| read_saved::<Self>(files, name));
        saved.unwrap_or_else(|| Self::of(Checkpoint::genesis(lineage.cluster())))
    }

    fn of(first: Checkpoint) -> Self {
        Self { checkpoints: vec![first], is_pruned: false, entry_bytes: 0 }
    }

    /// An empty log that begins at this ledger. It is not the folder's until it is [saved](Self::save).
    pub(crate) fn starting_at(files: &mut dyn Files, ledger: &Ledger) -> Result<Self, DiskError> {
        write_checkpoint(files, ledger).map(Self::of)
    }

    pub fn checkpoints(&self) -> &[Checkpoint] {
        &self.checkpoints
    }

    pub fn oldest(&self) -> Checkpoint {
        self.checkpoints[0]
    }

    /// Whether earlier blocks exist that this approver should hold.
    pub fn lacks_past(&self) -> bool {
        self.oldest().head.height > 0 && !self.is_pruned
    }

    /// The latest checkpoint that the block at this height follows.
    pub fn below(&self, height: Height) -> Option<Checkpoint> {
        self.checkpoints[..self.checkpoints.partition_point(|it| it.head.height < height)].last().copied()
    }

    fn last_start(&self) -> Height {
        self.checkpoints[self.checkpoints.len() - 1].head.height
    }

    /// `Ok(None)` before the first volume and after the last block.
    pub fn record(&self, files: &mut dyn Files, height: Height) -> Result<Option<Vec<u8>>, DiskError> {
        let Some(after) = self.below(height).map(|it| it.head.height) else { return Ok(None) };
        let record = files.record(&blocks_list(after), height - after - 1)?;
        if record.is_none() && height <= self.last_start() {
            return Err(DiskError::Damaged(format!("{} ends early", blocks_list(after))));
        }
        Ok(record)
    }

    /// Adds the blocks that follow the last. A crash may leave any of several unreadable.
    pub fn push(&mut self, files: &mut dyn Files, blocks: &[Arc<CertifiedBlock>]) -> Result<(), DiskError> {
        self.entry_bytes += blocks.iter().map(|block| weight(block) - HEADER_BYTES).sum::<usize>();
        files.push_all(&blocks_list(self.last_start()), &blocks.iter().map(codec::encode).collect::<Vec<_>>())
    }

    /// Puts a block in the place of a damaged one, or of the first that a volume has lost.
    pub(crate) fn rewrite(&self, files: &mut dyn Files, block: &CertifiedBlock) -> Result<(), DiskError> {
        let height = block.certified.header.height;
        let Some(after) = self.below(height).map(|it| it.head.height) else { return Ok(()) };
        let (list, index, record) = (blocks_list(after), height - after - 1, codec::encode(block));
        if files.count(&list)? == index {
            files.push(&list, &record)
        } else {
            files.rewrite(&list, index, &record)
        }
    }

    /// Begins a new volume if the last is long enough, and returns whether it did. `ledger` is at the last block.
    pub fn cut_if_due(&mut self, files: &mut dyn Files, ledger: &Ledger) -> Result<bool, DiskError> {
        let height = ledger.head().height;
        let least = (height / VOLUMES_WHILE_YOUNG).clamp(*VOLUME_BLOCKS.start(), *VOLUME_BLOCKS.end());
        let wanted = least.max(ledger.map().range_count() as u64 / RANGES_PER_VOLUME_BLOCK);
        let is_due = height - self.last_start() + (self.entry_bytes / HEADER_BYTES) as u64 >= wanted;
        if is_due {
            self.checkpoints.push(write_checkpoint(files, ledger)?);
            self.entry_bytes = 0;
        }
        Ok(is_due)
    }

    /// A crash before this leaves the log as it was, and perhaps some lists that nothing reads.
    pub fn save(&self, files: &mut dyn Files) -> Result<(), DiskError> {
        INDEXES.iter().try_for_each(|name| files.replace(name, &codec::encode(self)))
    }

    /// One part of a checkpoint, and how many there are. The genesis has none.
    pub fn part(
        files: &mut dyn Files,
        height: Height,
        part: u64,
    ) -> Result<(Option<Vec<u8>>, u64), DiskError> {
        if height == 0 {
            return Ok((None, 0));
        }
        Ok((files.record(&checkpoint_list(height), part)?, files.count(&checkpoint_list(height))?))
    }

    /// The ledger at a checkpoint after the genesis, unless that is damaged.
    pub fn ledger(files: &mut dyn Files, checkpoint: Checkpoint, known: &Lineage) -> Option<Ledger> {
        let parts = (0..).map_while(|part| Self::part(files, checkpoint.head.height, part).ok()?.0);
        let ledger = Ledger::from_saved(known, &parts.collect::<Vec<_>>().concat()).ok();
        ledger.filter(|ledger| ledger.head() == checkpoint.head)
    }

    /// Puts volumes that end at this log's oldest checkpoint in front of it.
    pub(crate) fn prepend(&mut self, files: &mut dyn Files, older: Self) -> Result<(), DiskError> {
        self.checkpoints.splice(..0, older.checkpoints);
        self.save(files)
    }

    /// Deletes the volumes before the checkpoint at this height.
    pub fn prune(&mut self, files: &mut dyn Files, height: Height) -> Result<(), DiskError> {
        let count = self.checkpoints.partition_point(|it| it.head.height < height);
        let gone: Vec<_> = self.checkpoints.drain(..count.min(self.checkpoints.len() - 1)).collect();
        self.is_pruned = true;
        self.save(files).and_then(|()| remove(files, &gone))
    }

    /// Deletes every block, and begins again at this ledger, which is ahead of them all.
    pub(crate) fn restart_at(&mut self, files: &mut dyn Files, ledger: &Ledger) -> Result<(), DiskError> {
        let gone = std::mem::replace(self, Self::starting_at(files, ledger)?);
        self.save(files).and_then(|()| remove(files, &gone.checkpoints))
    }

    pub(crate) fn discard(self, files: &mut dyn Files) -> Result<(), DiskError> {
        remove(files, &self.checkpoints)
    }

    /// Moves the blocks above `height` to the void list. A crash in between leaves some in both, and the next
    /// start does this again. Below its oldest checkpoint, the log begins again at the `genesis`.
    pub(crate) fn rewind(
        &mut self,
        files: &mut dyn Files,
        height: Height,
        genesis: Checkpoint,
    ) -> Result<(), DiskError> {
        let kept = self.checkpoints.partition_point(|it| it.head.height <= height);
        for after in self.checkpoints[kept.saturating_sub(1)..].iter().map(|it| it.head.height) {
            let (list, first) = (blocks_list(after), height.saturating_sub(after));
            for index in first..files.count(&list)? {
                if let Ok(Some(record)) = files.record(&list, index) {
                    files.push(VOID_LOG, &record)?;
                }
            }
        }
        let gone = self.checkpoints.split_off(kept);
        if kept == 0 {
            *self = Self::of(genesis);
        }
        if !gone.is_empty() {
            self.save(files).and_then(|()| remove(files, &gone))?;
        }
        let (list, count) = (blocks_list(self.last_start()), height.saturating_sub(self.last_start()));
        if files.count(&list)? > count { files.truncate(&list, count) } else { Ok(()) }
    }
}

fn write_checkpoint(files: &mut dyn Files, ledger: &Ledger) -> Result<Checkpoint, DiskError> {
    let start = Checkpoint { head: ledger.head(), time_ms: ledger.map().time_ms() };
    // An earlier attempt may have left either list.
    remove(files, &[start])?;
    if let Some(checkpoint) = ledger.checkpoint() {
        let parts: Vec<_> = checkpoint.chunks(CHECKPOINT_PART_BYTES).map(<[u8]>::to_vec).collect();
        files.push_all(&checkpoint_list(start.head.height), &parts)?;
    }
    Ok(start)
}

fn remove(files: &mut dyn Files, volumes: &[Checkpoint]) -> Result<(), DiskError> {
    let mut lists =
        volumes.iter().flat_map(|it| [blocks_list(it.head.height), checkpoint_list(it.head.height)]);
    lists.try_for_each(|list| files.remove(&list))
}
