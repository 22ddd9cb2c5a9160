//! Replays blocks from files and from approvers, and collects what is wrong with them.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_chain::{Auditor, Replayed};
use countersign_types::block::SealedBlock;
use countersign_types::{Hash, Height, ProcessId};

use super::export;
use crate::inspect::Panel;
use crate::inspect::old_log::{self, Holding};
use crate::limits::*;
use crate::output::note;

/// Approvers' logs are compared this many blocks at a time, which bounds the hashes that are kept.
const COMPARED_BLOCKS: Height = 1 << 14;

pub type Visit<'a> = &'a mut dyn FnMut(&Auditor, &Replayed) -> Result<()>;

pub struct Replay<'a> {
    pub auditor: Auditor,
    pub violations: Vec<String>,
    /// Those of the latest blocks, up to the head.
    hashes: Vec<Hash>,
    visit: Visit<'a>,
    last_progress: Instant,
}

struct Source {
    approver: ProcessId,
    name: String,
    holding: Holding,
    /// It has fallen silent, or has given what nothing can follow.
    has_failed: bool,
}

impl<'a> Replay<'a> {
    pub fn new(auditor: Auditor, visit: Visit<'a>) -> Self {
        let hashes = vec![auditor.ledger().head().hash];
        Self { auditor, hashes, violations: Vec::new(), visit, last_progress: Instant::now() }
    }

    pub fn height(&self) -> Height {
        self.auditor.ledger().head().height
    }

    fn hash_at(&self, height: Height) -> Option<Hash> {
        self.hashes.iter().rev().nth(self.height().checked_sub(height)? as usize).copied()
    }

    fn forget_hashes(&mut self) {
        self.hashes.drain(..self.hashes.len() - 1);
    }

    /// Returns whether the blocks were good, so that the next can be checked.
    pub fn add(&mut self, source: &str, blocks: &[Arc<SealedBlock>]) -> Result<bool> {
        if self.hashes.len() as Height > 2 * COMPARED_BLOCKS {
            self.forget_hashes();
        }
        for block in old_log::prepare(&self.auditor, blocks) {
            match self.auditor.replay(block) {
                Ok(replayed) => (self.visit)(&self.auditor, &replayed)?,
                Err(violation) => {
                    self.violations.push(format!("{source} gave {violation}"));
                    return Ok(false);
                }
            }
            self.hashes.push(self.auditor.ledger().head().hash);
        }
        if self.last_progress.elapsed() > PROGRESS_EVERY {
            self.last_progress = Instant::now();
            note(format_args!("replayed up to block {}", self.height()));
        }
        Ok(true)
    }

    /// The same, for the new blocks of an archive or an export.
    pub fn read(&mut self, path: &Path) -> Result<bool> {
        let context = || format!("cannot read {}", path.display());
        let mut reader = export::Reader::open(path).with_context(context)?;
        while let Some(run) = reader.next_run(self.height()).with_context(context)? {
            if !self.add(&path.display().to_string(), &run)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads all that each approver holds up to the head that it first named, so that none can end the log early or
    /// have lost a block unnoticed, and checks that all their heads lie on the one chain.
    pub fn fetch(&mut self, panel: &mut Panel) -> Result<()> {
        let holdings = panel.holdings()?;
        let name = |approver| panel.charter().name(approver).into();
        let source =
            |(approver, holding)| Source { approver, name: name(approver), holding, has_failed: false };
        let mut sources: Vec<_> = holdings.into_iter().map(source).collect();
        sources.sort_by_key(|source| source.holding.after());
        let held_after = sources.first().map_or(0, |source| source.holding.after());
        ensure!(
            held_after <= self.height(),
            "no approver that answers holds blocks {} to {held_after}; name the files that `countersign archive` \
             wrote with --archive, or give a later --since",
            self.height() + 1
        );
        for Source { name, holding, .. } in sources.iter().filter(|it| it.holding.after() > self.height()) {
            note(format_args!("{name} holds only the blocks after {}", holding.after()));
        }

        let (heard, mut finished) = (sources.len(), 0);
        while !sources.is_empty() {
            self.forget_hashes();
            let (after, through) = (self.height(), self.height() + COMPARED_BLOCKS);
            for source in sources.iter_mut().filter(|source| !source.has_failed) {
                source.has_failed = !self.fetch_from(panel, source, after, through)?;
            }
            let is_over =
                |source: &mut Source| source.holding.head.height <= through || self.height() < through;
            let over: Vec<_> = sources.extract_if(.., is_over).collect();
            for Source { name, holding: Holding { head, .. }, .. } in over {
                match self.hash_at(head.height) {
                    Some(hash) if hash == head.hash => finished += 1,
                    Some(_) => {
                        self.violations.push(format!("{name} has another block {}: a fork", head.height))
                    }
                    None if head.height < after => {
                        note(format_args!("{name} is still at block {}", head.height))
                    }
                    None => {
                        note(format_args!("{name} did not give the blocks up to its head, {}", head.height))
                    }
                }
            }
        }
        // Of two that finish one is honest, so the log cannot have been cut short by a single liar.
        let complete = finished > 0 && finished >= heard.min(2);
        ensure!(complete || !self.violations.is_empty(), "too few approvers gave their whole log; try again");
        Ok(())
    }

    /// Reads an approver's blocks between two heights, and replays those that are new. Returns whether to go on
    /// reading from it.
    fn fetch_from(
        &mut self,
        panel: &mut Panel,
        source: &Source,
        after: Height,
        through: Height,
    ) -> Result<bool> {
        let (name, mut read) = (&source.name, after.max(source.holding.after()));
        let through = through.min(source.holding.head.height);
        while read < through && read <= self.height() {
            let Ok(run) = panel.run_of_blocks(source.approver, read, through) else { return Ok(false) };
            if run.is_empty() {
                self.violations.push(format!(
                    "{name} cannot read its block {}; it fetches that again unaided, but check its disk",
                    read + 1
                ));
                return Ok(false);
            }
            let (old, new) = run.split_at(run.len().min((self.height() - read) as usize));
            for (height, block) in (read + 1..).zip(old) {
                if self.hash_at(height) == Some(block.seal.header.hash()) {
                    continue;
                }
                // A fork also shows in its head, unless it is longer than the log.
                if block.seal.header.height == height && self.auditor.prepare(block.clone()).is_authentic() {
                    if source.holding.head.height > self.height() {
                        self.violations.push(format!("{name} has another block {height}: a fork"));
                    }
                    return Ok(false);
                }
                self.violations.push(format!("{name} has an altered block {height}"));
            }
            if !self.add(name, new)? {
                return Ok(false);
            }
            read += run.len() as Height;
        }
        Ok(true)
    }
}
