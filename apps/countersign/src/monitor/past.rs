//! Replays the log from before the checkpoint at which the console began, and then gives the search its history.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use countersign_chain::{Ledger, Prepared};
use countersign_types::Height;

use super::limits::READ_LOG_EVERY;
use super::log::{Replay, SharedReplay};
use crate::inspect::audit::export;
use crate::inspect::{Panel, old_log};

/// An approver that holds more of the log may have been down, and a damaged archive may have been replaced.
/// The first pauses are shorter, since an attempt may have failed only because its links were old.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub struct Past {
    panel: Panel,
    archives: Vec<PathBuf>,
    /// Where the last attempt found no next block. An approver may offer more than it gives, so the next begins later.
    stuck_at: Option<Height>,
}

impl Past {
    pub fn new(panel: Panel, archives: Vec<PathBuf>) -> Result<Self> {
        for path in &archives {
            export::Reader::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        }
        Ok(Self { panel, archives, stuck_at: None })
    }

    pub fn follow(mut self, shown: SharedReplay) {
        std::thread::spawn(move || {
            let (mut tried, mut pause, mut due) = (0, READ_LOG_EVERY, Instant::now());
            loop {
                let after = shown.lock().history.after;
                // After an epoch the history begins anew, and so do the attempts.
                if std::mem::replace(&mut tried, after) != after {
                    (pause, due) = (READ_LOG_EVERY, Instant::now());
                }
                if after == 0 || Instant::now() < due {
                    std::thread::sleep(READ_LOG_EVERY);
                    continue;
                }
                let why = match self.extend(&shown, after) {
                    Ok(true) => continue,
                    Ok(false) => "are archived: give the console --archive FILE".into(),
                    Err(error) => format!("could not be checked: {error:#}"),
                };
                shown.lock().earlier = why;
                (due, pause) = (Instant::now() + pause, TRY_AGAIN_AFTER.min(2 * pause));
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
                let blocks = old_log::prepare(&replay.auditor, &run);
                add(&mut replay, blocks, shown)?;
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
        Ok(self.panel.first_checkpoint(offers))
    }

    fn read_on(&mut self, replay: &mut Replay, through: Height, shown: &SharedReplay) -> Result<()> {
        let (holdings, before) = (self.panel.holdings()?, replay.height());
        // A run ends where another approver's log begins, so that its signatures on the next are seen too.
        let through =
            holdings.values().map(|it| it.after()).filter(|&start| start > before).fold(through, Height::min);
        let holders = holdings.iter().filter(|(_, it)| it.after() <= before);
        let runs = self.panel.runs_of_blocks(before, &holders.map(|(&id, _)| (id, through)).collect());
        for run in runs.iter().filter(|run| run.is_confirmed != Some(false)) {
            // What one approver cannot give, or gives falsely, the next may.
            _ = add(replay, old_log::prepare_run(&replay.auditor, run, &runs), shown);
        }
        self.stuck_at = (replay.height() == before).then_some(before);
        ensure!(self.stuck_at.is_none(), "no approver gave a sound block {}", before + 1);
        Ok(())
    }
}

fn add(replay: &mut Replay, blocks: Vec<Prepared>, shown: &SharedReplay) -> Result<()> {
    blocks.into_iter().try_for_each(|block| replay.add(block).map(drop))?;
    shown.lock().earlier = format!("are being checked, as far as block {} by now", replay.height());
    Ok(())
}
