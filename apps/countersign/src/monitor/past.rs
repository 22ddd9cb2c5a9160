//! Replays the log from before the checkpoint at which the console began, and then gives the search its history.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use countersign_chain::Ledger;
use countersign_types::Height;
use countersign_types::block::SealedBlock;

use super::limits::READ_LOG_EVERY;
use super::log::{Replay, SharedReplay};
use crate::inspect::audit::export;
use crate::inspect::{Panel, old_log};

/// An approver that holds more of the log may have been down, and a damaged archive may have been replaced.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub struct Past {
    panel: Panel,
    archives: Vec<PathBuf>,
    /// Counts through the approvers, so that a slow one sets no pace.
    turn: usize,
    /// Where the last attempt found no next block. An approver may offer more than it gives, so the next begins later.
    stuck_at: Option<Height>,
}

impl Past {
    pub fn new(panel: Panel, archives: Vec<PathBuf>) -> Result<Self> {
        for path in &archives {
            export::Reader::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        }
        Ok(Self { panel, archives, turn: 0, stuck_at: None })
    }

    pub fn follow(mut self, shown: SharedReplay) {
        std::thread::spawn(move || {
            loop {
                let after = shown.lock().history.after;
                if after == 0 {
                    std::thread::sleep(READ_LOG_EVERY);
                    continue;
                }
                let why = match self.extend(&shown, after) {
                    Ok(true) => continue,
                    Ok(false) => "are archived: give the console --archive FILE".into(),
                    Err(error) => format!("could not be checked: {error:#}"),
                };
                shown.lock().earlier = why;
                std::thread::sleep(TRY_AGAIN_AFTER);
            }
        });
    }

    /// Returns whether there were blocks to be had from before `after`.
    fn extend(&mut self, shown: &SharedReplay, after: Height) -> Result<bool> {
        let Some(mut replay) = self.oldest(after)?.map(Replay::after).transpose()? else { return Ok(false) };
        for path in &self.archives {
            let mut reader = export::Reader::open(path)?;
            while let Some(run) =
                reader.next_run(replay.height()).with_context(|| path.display().to_string())?
            {
                add(&mut replay, &run, shown)?;
            }
        }
        loop {
            let mut newest = shown.lock();
            ensure!(newest.history.after == after, "an epoch has changed the log");
            if replay.height() == newest.height() {
                ensure!(
                    replay.auditor.ledger().head() == newest.auditor.ledger().head(),
                    "the log has a fork"
                );
                newest.history = replay.history;
                return Ok(true);
            }
            let through = newest.height();
            drop(newest);
            self.read_on(&mut replay, through, shown)?;
        }
    }

    /// Where the longest history begins.
    fn oldest(&mut self, below: Height) -> Result<Option<Ledger>> {
        if !self.archives.is_empty() {
            return Ok(Some(Ledger::genesis(&self.panel.charters().genesis)?));
        }
        let holdings = self.panel.holdings()?;
        let mut offers: Vec<_> =
            holdings.iter().filter_map(|(&id, held)| Some((id, *held.checkpoints.first()?))).collect();
        offers.retain(|(_, it)| it.head.height < below);
        let stuck_at = self.stuck_at.take();
        offers.sort_by_key(|(_, it)| (Some(it.head.height) <= stuck_at, it.head.height));
        Ok(offers
            .into_iter()
            .find_map(|(approver, checkpoint)| self.panel.checkpoint(approver, checkpoint).ok()))
    }

    fn read_on(&mut self, replay: &mut Replay, through: Height, shown: &SharedReplay) -> Result<()> {
        let (approvers, before) = (self.panel.approvers(), replay.height());
        for _ in &approvers {
            self.turn += 1;
            let run = self.panel.run_of_blocks(approvers[self.turn % approvers.len()], before, through);
            // What one approver cannot give, or gives falsely, the next may.
            _ = run.and_then(|run| add(replay, &run, shown));
            if replay.height() > before {
                return Ok(());
            }
        }
        self.stuck_at = Some(before);
        self.panel.learn_charters()?;
        ensure!(self.panel.approvers() != approvers, "no approver gave a sound block {}", before + 1);
        Ok(())
    }
}

fn add(replay: &mut Replay, blocks: &[Arc<SealedBlock>], shown: &SharedReplay) -> Result<()> {
    old_log::prepare(&replay.auditor, blocks)
        .into_iter()
        .try_for_each(|block| replay.add(block).map(drop))?;
    shown.lock().earlier = format!("are being checked, as far as block {} by now", replay.height());
    Ok(())
}
