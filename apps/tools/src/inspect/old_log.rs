//! Reading the log from further back: approvers' checkpoints, and long runs of blocks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use countersign_chain::volumes::weight;
use countersign_chain::{Auditor, Confirmation, Ledger, Prepared};
use countersign_types::block::{CertifiedBlock, Checkpoint, Head};
use countersign_types::report::Kind;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Height, Millis, ProcessId};

use super::{Panel, Wanted};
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

/// One approver's copy of some blocks, which are yet to be checked.
pub struct Run {
    pub approver: ProcessId,
    pub blocks: Vec<Arc<CertifiedBlock>>,
    /// Whether today's approvers stand behind the blocks, if that can be told.
    pub is_confirmed: Option<bool>,
    /// Why it ends before it should.
    pub shortfall: Option<Shortfall>,
    bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// The approver has no next block to give.
    Unreadable,
    /// It fell silent, or far behind the others.
    Slow,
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
        Ok(self.first_checkpoint(offers))
    }

    /// The first of these that approvers certified at just that block and time, and that no epoch has made void.
    pub fn first_checkpoint(&mut self, offers: Vec<(ProcessId, Checkpoint)>) -> Option<Ledger> {
        self.first_map(offers.into_iter().map(|(approver, it)| (approver, Wanted::Checkpoint(it))).collect())
            .ok()
    }

    /// Reads one run of the blocks above a height from each of these approvers at once, each up to a height of its
    /// own. The confirmed runs come first.
    pub fn runs_of_blocks(&mut self, after: Height, sources: &BTreeMap<ProcessId, Height>) -> Vec<Run> {
        let empty =
            |&approver| Run { approver, blocks: Vec::new(), is_confirmed: None, shortfall: None, bytes: 0 };
        let asked = sources.iter().filter(|&(_, &through)| through > after);
        let mut runs: BTreeMap<_, _> = asked.map(|(approver, _)| (*approver, empty(approver))).collect();
        let first = runs.keys().map(|&approver| (approver, Question::Blocks { after })).collect();
        let given_up = self.ask_each(first, |approver, answer| {
            let run = runs.get_mut(&approver)?;
            let blocks = if let Answer::Blocks { blocks, .. } = answer { blocks } else { Vec::new() };
            run.shortfall = blocks.is_empty().then_some(Shortfall::Unreadable);
            for block in blocks {
                run.bytes += weight(&block);
                run.blocks.push(block);
                if run.bytes >= RUN_BYTES || after + run.blocks.len() as Height >= sources[&approver] {
                    return None;
                }
            }
            run.shortfall.is_none().then_some(Question::Blocks { after: after + run.blocks.len() as Height })
        });
        let mut runs: Vec<_> = runs.into_values().collect();
        for run in &mut runs {
            if given_up.contains(&run.approver) {
                run.shortfall = Some(Shortfall::Slow);
            }
            if run.shortfall == Some(Shortfall::Slow) && !run.blocks.is_empty() {
                self.report(
                    Kind::SlowSource,
                    run.approver,
                    format!("was given up at block {}", after + run.blocks.len() as Height),
                );
            }
            run.is_confirmed = self.confirm_blocks(run.approver, &run.blocks);
        }
        runs.sort_by_key(|run| (run.is_confirmed != Some(true), run.is_confirmed.is_some()));
        runs
    }

    /// Whether today's approvers stand behind those of an approver's blocks that a replay could reach. A replay
    /// checks a block under today's charter by itself.
    pub(super) fn confirm_blocks(
        &mut self,
        source: ProcessId,
        blocks: &[Arc<CertifiedBlock>],
    ) -> Option<bool> {
        let today = self.charter().clone();
        if blocks.iter().all(|block| block.certified.header.charter >= today.number) {
            return Some(true);
        }
        let mut linked =
            blocks.chunk_by(|a, b| b.certified.header.parent_head() == a.certified.header.head());
        let headers: Vec<_> = linked.next()?.iter().map(|block| &block.certified).collect();
        let confirmation = Confirmation::for_blocks(&today, &self.charters().lineage, &headers);
        confirmation.map_or(Some(true), |mut confirmation| self.confirm(source, &mut confirmation))
    }
}

/// Prepares the blocks of one of the runs that the auditor has yet to reach, each with the other runs' signatures.
pub fn prepare_run(auditor: &Auditor, run: &Run, all: &[Run]) -> Vec<Prepared> {
    let reached = auditor.ledger().head().height;
    let old = run.blocks.iter().take_while(|block| block.certified.header.height <= reached).count();
    let mut prepared = prepare(auditor, &run.blocks[old..]);
    for other in all {
        prepared
            .iter_mut()
            .zip(other.blocks.iter().skip(old))
            .for_each(|(block, copy)| block.add_copy(&copy.certified));
    }
    prepared
}

/// Checks the blocks' certificates on every core.
pub fn prepare(auditor: &Auditor, blocks: &[Arc<CertifiedBlock>]) -> Vec<Prepared> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let prepare_all = |blocks: &[Arc<CertifiedBlock>]| -> Vec<_> {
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
