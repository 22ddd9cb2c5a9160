//! The certified map, for commands that must reason about it. No approver is trusted: the checkpoint and every
//! block are checked against the charter file, so the worst that one can do is to hold blocks back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use countersign_chain::{Ledger, Replayed};
use countersign_types::block::{CertifiedBlock, Checkpoint};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Height, ProcessId};

use super::{Panel, Wanted};
use crate::limits::*;

impl Panel {
    /// The newest ledger that any approver can prove.
    pub fn ledger(&mut self) -> Result<Ledger> {
        let mut heights: Vec<_> = self.heights()?.into_iter().collect();
        heights.sort_by_key(|&(_, height)| Reverse(height));
        // The highest claim may be a lie, but an honest approver has reached the second.
        let least = heights
            .get(ENOUGH_APPROVERS - 1)
            .map_or(0, |(_, height)| height.saturating_sub(MAX_CHECKPOINT_LAG));
        let offers = heights.into_iter().filter(|&(_, height)| height >= least);
        let offers = offers.map(|(approver, height)| (approver, self.map_at(height, Wanted::Newest(least))));
        let mut ledger = self.first_map(offers.collect())?;
        self.catch_up(&mut ledger).map(|_| ledger)
    }

    /// The ledger of one approver alone, which after a fork is one of the branches.
    pub fn branch_of(&mut self, approver: ProcessId) -> Result<Ledger> {
        let height = self.heights()?.remove(&approver).context("that approver does not answer")?;
        let mut ledger = self.first_map(vec![(approver, self.map_at(height, Wanted::Branch))])?;
        loop {
            let answer = self.ask_one(approver, Question::Blocks { after: ledger.head().height })?;
            let blocks = new_blocks(&ledger, answer);
            if extend(&mut ledger, blocks).is_empty() {
                return self.adopt(ledger.lineage()).map(|()| ledger);
            }
        }
    }

    /// Adds every block that any approver has, and returns them.
    pub fn catch_up(&mut self, ledger: &mut Ledger) -> Result<Vec<Replayed>> {
        let mut added = Vec::new();
        loop {
            let before = ledger.head().height;
            let mut highest = before;
            for (approver, answer) in self.ask_all(Question::Blocks { after: before })? {
                highest = highest.max(height_in(&answer).unwrap_or(0));
                let blocks = new_blocks(ledger, answer);
                if self.confirm_blocks(approver, &blocks) == Some(true) {
                    added.extend(extend(ledger, blocks));
                }
            }
            self.adopt(ledger.lineage())?;
            if ledger.head().height >= highest || ledger.head().height == before {
                return Ok(added);
            }
        }
    }

    /// The height that each approver says it has reached.
    pub fn heights(&mut self) -> Result<BTreeMap<ProcessId, Height>> {
        let answers = self.ask_all(Question::Blocks { after: Height::MAX })?;
        Ok(answers.iter().filter_map(|(&id, answer)| Some((id, height_in(answer)?))).collect())
    }

    /// There is no checkpoint before the first block.
    fn map_at(&self, height: Height, wanted: Wanted) -> Wanted {
        if height == 0 {
            Wanted::Checkpoint(Checkpoint::genesis(self.charters().lineage.cluster()))
        } else {
            wanted
        }
    }
}

fn height_in(answer: &Answer) -> Option<Height> {
    if let Answer::Blocks { head, .. } = answer { Some(head.height) } else { None }
}

fn new_blocks(ledger: &Ledger, answer: Answer) -> Vec<Arc<CertifiedBlock>> {
    let Answer::Blocks { mut blocks, .. } = answer else { return Vec::new() };
    blocks.retain(|block| block.certified.header.height > ledger.head().height);
    blocks
}

fn extend(ledger: &mut Ledger, blocks: Vec<Arc<CertifiedBlock>>) -> Vec<Replayed> {
    blocks.into_iter().map_while(|block| ledger.extend(block).ok()).collect()
}
