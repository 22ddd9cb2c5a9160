//! Fetches the blocks from before the checkpoint at which an approver began, while it already votes.
//!
//! It goes back a checkpoint at a time: it takes another approver's, replays the blocks after it under the rules,
//! and keeps them if they lead to the very block at which its own log begins. So by the genesis it has checked all
//! that an approver which replayed from the start would have.

use std::sync::Arc;

use countersign_types::block::CertifiedBlock;
use countersign_types::rate::Bucket;
use countersign_types::report::Kind;
use countersign_types::wire::chain::{ChainMessage, CheckpointPart};
use countersign_types::{Height, Millis, Outbox, ProcessId, codec};

use super::store::Store;
use crate::limits::*;
use crate::pace::Pace;
use crate::volumes::{Volumes, weight};
use crate::{Denial, Excuse, Handled, Ledger, Rejection};

enum Stage {
    /// The height of the checkpoint, and its parts so far.
    Checkpoint(Height, Vec<u8>),
    Blocks(Box<Ledger>, Volumes),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Checkpoint(0, Vec::new())
    }
}

#[derive(Default)]
pub(super) struct Backfill {
    stage: Stage,
    sources: Pace,
    asked: Option<ProcessId>,
    asked_ms: Millis,
    /// When to ask next, or to give up on the answer.
    due_ms: Millis,
    /// Requests in a row that brought no block.
    failures: u32,
    pace: Bucket,
}

impl Backfill {
    pub fn tick(&mut self, now_ms: Millis, store: &mut Store, out: &mut Outbox) {
        let Some(oldest) = store.history.missing_through() else { return };
        if now_ms < self.due_ms || self.pace.available(now_ms, BACKFILL_BYTES) == 0 {
            return;
        }
        if self.asked.is_some() {
            self.fail(now_ms, store);
        }
        let Some(&source) = store.approvers.iter().min_by_key(|&&id| self.sources.rank(id)) else { return };
        let request = match &self.stage {
            Stage::Checkpoint(_, held) if held.is_empty() => {
                ChainMessage::FetchCheckpoint { below: oldest.height, part: 0 }
            }
            Stage::Checkpoint(height, held) => ChainMessage::FetchCheckpoint {
                below: height + 1,
                part: (held.len() / CHECKPOINT_PART_BYTES) as u64,
            },
            Stage::Blocks(ledger, _) => ChainMessage::Fetch { after: ledger.head().height },
        };
        out.send(source, request);
        self.asked_ms = now_ms;
        (self.asked, self.due_ms) = (Some(source), now_ms + BACKFILL_RETRY.wait_ms(self.failures));
    }

    /// Turns to the next approver. A checkpoint whose blocks none of them gives is dropped.
    fn fail(&mut self, now_ms: Millis, store: &mut Store) {
        self.note_source(now_ms);
        self.failures += 1;
        if matches!(self.stage, Stage::Checkpoint(..)) || self.failures.is_multiple_of(BACKFILL_ATTEMPTS) {
            self.start_over(store);
        }
    }

    fn note_source(&mut self, now_ms: Millis) {
        self.asked.inspect(|&source| self.sources.note(now_ms, source, now_ms - self.asked_ms));
    }

    pub fn start_over(&mut self, store: &mut Store) {
        self.asked = None;
        if let Stage::Blocks(_, older) = std::mem::take(&mut self.stage) {
            let discarded = older.discard(&mut *store.files);
            store.note_write(discarded);
        }
    }

    pub fn receive_part(&mut self, from: ProcessId, part: CheckpointPart, store: &mut Store) -> Handled {
        let CheckpointPart { height, part, parts, bytes } = part;
        let (Stage::Checkpoint(wanted, held), Some(oldest)) =
            (&mut self.stage, store.history.missing_through())
        else {
            return Err(Excuse::Late.into());
        };
        let is_next = part == (held.len() / CHECKPOINT_PART_BYTES) as u64 && (part == 0 || height == *wanted);
        if self.asked != Some(from) || !is_next || height >= oldest.height {
            return Err(Excuse::Late.into());
        }
        let forged = |why: &dyn std::fmt::Display| {
            Denial::of(Kind::UncertifiedChain, from, format!("sent a checkpoint of the map, but {why}"))
        };
        let is_last = part + 1 >= parts;
        // This approver has every charter that an older checkpoint can hold.
        let total_bytes = parts.saturating_mul(CHECKPOINT_PART_BYTES as u64);
        let charters_bytes = || codec::size(&store.lineage().revisions()) as u64;
        let is_bounded =
            total_bytes.checked_sub(MAX_CHECKPOINT_BYTES).is_none_or(|more| more <= charters_bytes());
        if !is_bounded || (!is_last && bytes.len() != CHECKPOINT_PART_BYTES) {
            return Err(forged(&"its parts have the wrong sizes"));
        }
        *wanted = height;
        held.extend_from_slice(&bytes);
        if is_last {
            let opened = match std::mem::take(held) {
                _ if height == 0 => Ok(store.genesis_ledger()),
                // Its charters too are judged by where its blocks lead.
                held => Ledger::from_checkpoint(&store.lineage().origin(), &held),
            };
            let mut ledger = opened.map_err(|error| forged(&error))?;
            let is_current = ledger.learn_epoch(&store.lineage().revisions()).is_ok() && !ledger.is_void();
            if !is_current || ledger.head().height != height {
                return Err(Excuse::Late.into());
            }
            match Volumes::starting_at(&mut *store.files, &ledger) {
                Ok(older) => self.stage = Stage::Blocks(Box::new(ledger), older),
                Err(error) => store.note_write(Err(error)),
            }
        }
        (self.asked, self.due_ms) = (None, 0);
        Ok(())
    }

    /// Whether these are the blocks that it has asked for.
    pub fn awaits(&self, from: ProcessId, blocks: &[Arc<CertifiedBlock>]) -> bool {
        let Stage::Blocks(ledger, _) = &self.stage else { return false };
        self.asked == Some(from)
            && blocks.first().is_some_and(|it| it.certified.header.height == ledger.head().height + 1)
    }

    /// Returns a block that cannot be added, and why.
    pub fn receive_blocks<'a>(
        &mut self,
        now_ms: Millis,
        blocks: &'a [Arc<CertifiedBlock>],
        store: &mut Store,
    ) -> Result<(), (&'a CertifiedBlock, Rejection)> {
        let (Stage::Blocks(ledger, older), Some(oldest)) = (&mut self.stage, store.history.missing_through())
        else {
            return Ok(());
        };
        let (before, mut outcome) = (ledger.head().height, Ok(()));
        for block in blocks.iter().take((oldest.height - before) as usize) {
            self.pace.charge(now_ms, BACKFILL_BYTES, weight(block) as u64);
            if let Err(why) = ledger.extend(block.clone()) {
                outcome = Err((&**block, why));
                break;
            }
        }
        let (head, files) = (ledger.head(), &mut *store.files);
        let added = &blocks[..(head.height - before) as usize];
        let mut written = older.push(files, added);
        if head.height < oldest.height {
            written = written.and_then(|()| older.cut_if_due(files, ledger).map(drop));
        } else if head != oldest {
            outcome = Err((&*added[added.len() - 1], Rejection::Detached));
            self.note_source(now_ms);
            self.start_over(store);
        } else if written.is_ok()
            && let Stage::Blocks(_, older) = std::mem::take(&mut self.stage)
        {
            tracing::info!(from = older.oldest().head.height + 1, "has fetched and checked older blocks");
            written = store.history.prepend(files, older);
        }
        store.note_write(written);
        if outcome.is_ok() {
            self.note_source(now_ms);
            (self.asked, self.due_ms, self.failures) = (None, 0, 0);
        }
        outcome
    }
}
