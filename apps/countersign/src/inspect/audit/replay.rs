//! Replays blocks from files and from approvers, and collects what is wrong with them.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use countersign_chain::{Auditor, Lineage, Prepared, Replayed};
use countersign_types::block::Checkpoint;
use countersign_types::{Hash, Height, ProcessId};

use super::export;
use crate::inspect::Panel;
use crate::inspect::old_log::{self, Holding, Run, Shortfall};
use crate::limits::*;
use crate::output::note;

/// Approvers' logs are compared this many blocks at a time at most, which bounds the hashes that are kept.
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
    pub fn add(&mut self, source: &str, blocks: Vec<Prepared>) -> Result<bool> {
        if self.hashes.len() as Height > 2 * COMPARED_BLOCKS {
            self.forget_hashes();
        }
        for block in blocks {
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
            if !self.add(&path.display().to_string(), old_log::prepare(&self.auditor, &run))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads all that each approver holds up to the head that it first named, so that none can end the log early or
    /// have lost a block unnoticed, and checks that all their heads lie on the one chain.
    pub fn fetch(&mut self, panel: &mut Panel) -> Result<()> {
        let mut sources = panel.holdings()?;
        let (charter, filed) = (panel.charter().clone(), panel.charters().lineage.clone());
        let held_after = sources.values().map(Holding::after).min().unwrap_or(0);
        ensure!(
            held_after <= self.height(),
            "no approver that answers holds blocks {} to {held_after}; name the files that `countersign archive` \
             wrote with --archive, or give a later --since",
            self.height() + 1
        );
        for (&approver, holding) in sources.iter().filter(|(_, it)| it.after() > self.height()) {
            note(format_args!("{} holds only the blocks after {}", charter.name(approver), holding.after()));
        }

        let (heard, mut finished, mut failed) = (sources.len(), 0, Vec::new());
        let mut beyond = Vec::new();
        while !sources.is_empty() {
            self.forget_hashes();
            // A run ends where another approver's log begins, so that its copy of the next is read too.
            let (after, starts) = (self.height(), sources.values().map(Holding::after));
            let through = starts.filter(|&start| start > after).fold(after + COMPARED_BLOCKS, Height::min);
            let asked = sources.iter().filter(|(id, it)| it.after() <= after && !failed.contains(*id));
            let asked: BTreeMap<ProcessId, _> =
                asked.map(|(&id, it)| (id, through.min(it.head.height))).collect();
            let runs = panel.runs_of_blocks(after, &asked);
            for run in &runs {
                let head = sources[&run.approver].head.height;
                if !self.compare(charter.name(run.approver), after, head, run, &runs)? {
                    failed.push(run.approver);
                }
            }
            let reached = self.height();
            let is_over = |_: &_, it: &mut Holding| it.head.height <= reached || reached == after;
            for (approver, Holding { head, checkpoints }) in sources.extract_if(.., is_over) {
                let name = charter.name(approver);
                match self.hash_at(head.height) {
                    Some(hash) if hash == head.hash => finished += 1,
                    Some(_) => {
                        self.violations.push(format!("{name} has another block {}: a fork", head.height))
                    }
                    None if head.height < after => {
                        note(format_args!("{name} is still at block {}", head.height))
                    }
                    None => {
                        let first = checkpoints.first().filter(|it| it.head.height > reached);
                        beyond.extend(first.map(|&checkpoint| (approver, checkpoint)));
                        note(format_args!("{name} did not give the blocks up to its head, {}", head.height))
                    }
                }
            }
        }
        // Of two that finish one is honest, so the log cannot have been cut short by a single liar.
        let complete = finished > 0 && finished >= heard.min(2);
        ensure!(complete || !self.violations.is_empty(), "too few approvers gave their whole log; try again");
        if self.violations.is_empty() {
            self.check_end(panel, &filed, beyond)?;
        }
        Ok(())
    }

    /// Checks that the log which has been read is the one of the charter file, and none that removed operators signed.
    pub fn check_charters(&mut self, filed: &Lineage) {
        if let Err(error) = filed.check_line(self.auditor.ledger().lineage()) {
            self.violations.push(format!("this is not the log of the charter file: {error}"));
        }
    }

    /// Checks that the log goes as far as it is known to have gone. `beyond` has the first checkpoints of approvers
    /// who hold only later blocks than the others.
    fn check_end(
        &mut self,
        panel: &mut Panel,
        filed: &Lineage,
        beyond: Vec<(ProcessId, Checkpoint)>,
    ) -> Result<()> {
        let (height, mut ledger) = (self.height(), self.auditor.ledger().clone());
        // The file's last charter may be an epoch's that still waits for its block.
        _ = ledger.learn_epoch(&filed.revisions());
        let (reached, filed) = (ledger.next_charter().number, filed.newest().number);
        if reached < filed {
            self.violations.push(format!(
                "the log ends at block {height} under charter {reached}, though charter {filed} is in force"
            ));
        } else if let Some(later) = panel.first_checkpoint(beyond).map(|it| it.head().height)
            // The log may just have grown meanwhile.
            && panel.heights()?.values().filter(|&&now| now >= later).count() < ENOUGH_APPROVERS
        {
            self.violations
                .push(format!("the log ends at block {height}, though approvers certified a block {later}"));
        }
        Ok(())
    }

    /// Compares a run with the blocks so far, and replays those that are new. Returns whether to go on reading from
    /// its approver, whose log is `head` blocks long.
    fn compare(&mut self, name: &str, after: Height, head: Height, run: &Run, all: &[Run]) -> Result<bool> {
        if run.is_confirmed == Some(false) {
            self.violations.push(format!("{name} gave blocks after {after} that are not the log's"));
            return Ok(false);
        }
        for (height, block) in (after + 1..=self.height()).zip(&run.blocks) {
            if self.hash_at(height) == Some(block.certified.header.hash()) {
                continue;
            }
            // A fork also shows in its head, unless it is longer than the log.
            if block.certified.header.height == height && self.auditor.prepare(block.clone()).is_authentic() {
                if head > self.height() {
                    self.violations.push(format!("{name} has another block {height}: a fork"));
                }
                return Ok(false);
            }
            self.violations.push(format!("{name} has an altered block {height}"));
        }
        if !self.add(name, old_log::prepare_run(&self.auditor, run, all))? {
            return Ok(false);
        }
        let next = after + run.blocks.len() as Height + 1;
        match run.shortfall {
            Some(Shortfall::Unreadable) => self.violations.push(format!(
                "{name} cannot read its block {next}; it fetches that again unaided, but check its disk"
            )),
            Some(Shortfall::Slow) => {
                note(format_args!("{name} is too slow, so its copy from block {next} on is not read"))
            }
            None => {}
        }
        Ok(run.shortfall.is_none())
    }
}
