//! Reading the log from further back: approvers' checkpoints, and long runs of blocks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_chain::limits::MAX_CHECKPOINT_PARTS;
use countersign_chain::volumes::weight;
use countersign_chain::{Auditor, Ledger, Prepared};
use countersign_types::block::{Checkpoint, Head, SealedBlock};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Height, Millis, ProcessId};

use super::Panel;
use crate::limits::*;

/// What one approver says that it holds.
pub struct Holding {
    pub checkpoints: Vec<Checkpoint>,
    pub head: Head,
}

impl Holding {
    /// It has every block after this height.
    pub fn after(&self) -> Height {
        self.checkpoints.first().map_or(self.head.height, |oldest| oldest.head.height)
    }
}

impl Panel {
    pub fn holdings(&mut self) -> Result<BTreeMap<ProcessId, Holding>> {
        let holding = |(approver, answer)| match answer {
            Answer::Checkpoints { held, head } => Some((approver, Holding { checkpoints: held, head })),
            _ => None,
        };
        Ok(self.ask_all(Question::Checkpoints)?.into_iter().filter_map(holding).collect())
    }

    /// The latest checkpoint from before this time that any approver can prove.
    pub fn checkpoint_before(&mut self, time_ms: Millis) -> Result<Option<Ledger>> {
        let holdings = self.holdings()?;
        let latest = holdings.iter().flat_map(|(&approver, held)| {
            let earlier = held.checkpoints.iter().rev().filter(|it| it.time_ms < time_ms);
            earlier.take(2).map(move |&checkpoint| (approver, checkpoint))
        });
        let mut offers: Vec<_> = latest.collect();
        offers.sort_by_key(|(_, checkpoint)| Reverse(checkpoint.head.height));
        Ok(offers.into_iter().find_map(|(approver, checkpoint)| self.checkpoint(approver, checkpoint).ok()))
    }

    /// Fails unless approvers certified a map at just that block and time, and no epoch has made it void.
    pub fn checkpoint(&mut self, approver: ProcessId, wanted: Checkpoint) -> Result<Ledger> {
        if wanted.head.height == 0 {
            return Ok(Ledger::genesis(&self.charters().genesis)?);
        }
        let (below, mut bytes) = (wanted.head.height.saturating_add(1), Vec::new());
        for part in 0..MAX_CHECKPOINT_PARTS {
            let found =
                self.fetch(
                    approver,
                    ChainMessage::FetchCheckpoint { below, part },
                    |message| match message {
                        ChainMessage::Checkpoint(found) if found.part == part => Some(found),
                        _ => None,
                    },
                );
            let found = found.context("its checkpoint did not come in time")?;
            bytes.extend_from_slice(&found.bytes);
            if part + 1 >= found.parts {
                break;
            }
        }
        let lineage = &self.charters().lineage;
        let mut ledger = Ledger::from_snapshot(lineage, &bytes)?;
        ledger.learn_epoch(&lineage.revisions())?;
        let is_wanted = ledger.head() == wanted.head && ledger.map().time_ms() == wanted.time_ms;
        ensure!(is_wanted && !ledger.is_void(), "its checkpoint is not the one that it offered");
        Ok(ledger)
    }

    /// An approver's blocks after one height and through another, or one run's worth of them. They are unchecked.
    /// There are none if it cannot give the first.
    pub fn run_of_blocks(
        &mut self,
        approver: ProcessId,
        after: Height,
        through: Height,
    ) -> Result<Vec<Arc<SealedBlock>>> {
        let (mut run, mut bytes) = (Vec::new(), 0);
        while let read = after + run.len() as Height
            && read < through
            && bytes < RUN_BYTES
        {
            let asked = Instant::now();
            let answer = self.ask_one(approver, Question::Blocks { after: read });
            let blocks = match answer {
                Ok(Answer::Blocks { blocks, .. }) if !blocks.is_empty() => blocks,
                Err(error) if run.is_empty() => return Err(error),
                _ => break,
            };
            bytes += blocks.iter().map(|block| weight(block)).sum::<usize>();
            run.extend(blocks.into_iter().take((through - read) as usize));
            thread::sleep(QUESTION_SPACING.saturating_sub(asked.elapsed()));
        }
        Ok(run)
    }
}

/// Checks the blocks' certificates on every core.
pub fn prepare(auditor: &Auditor, blocks: &[Arc<SealedBlock>]) -> Vec<Prepared> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let prepare_all = |blocks: &[Arc<SealedBlock>]| -> Vec<_> {
        blocks.iter().map(|it| auditor.prepare(it.clone())).collect()
    };
    let mut shares = blocks.chunks(blocks.len().div_ceil(cores).max(BLOCKS_PER_THREAD));
    thread::scope(|scope| {
        let own = shares.next().unwrap_or_default();
        let others: Vec<_> = shares.map(|share| scope.spawn(move || prepare_all(share))).collect();
        let others = others.into_iter().flat_map(|thread| thread.join().expect("a panic ends the program"));
        prepare_all(own).into_iter().chain(others).collect()
    })
}
