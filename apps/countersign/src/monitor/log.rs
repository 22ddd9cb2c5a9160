//! Replays the command log for the page. A block is shown only once its certificate and every rule have been
//! checked here, so the signers that are named did sign it.
//!
//! It begins at the latest checkpoint, and `past` then brings the history from before that.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use countersign_chain::{Auditor, Ledger, Prepared, Violation};
use countersign_rules::Map;
use countersign_types::{Height, Millis, RangeId};
use serde::Serialize;
use tokio::sync::watch;

use super::history::{Block, History};
use super::limits::{
    BLOCKS_SHOWN, FORECAST_LAG_BLOCKS, RANGES_AT_RISK_SHOWN, READ_LOG_EVERY, RECEIPT_BLOCKS_SHOWN,
};
use super::past::Past;
use super::search::{Place, place};
use super::trend::push_bounded;
use crate::inspect::Panel;
use crate::inspect::old_log::{self, Run};

#[derive(Clone, Default, Serialize)]
pub struct Log {
    /// How far the log has been checked.
    height: Height,
    /// Why the block after that was refused.
    violation: Option<String>,
    /// The latest blocks in which anything was asked or happened, oldest first.
    blocks: VecDeque<Arc<Block>>,
    /// The first ranges that have two copies in one rack.
    crowded: Arc<Vec<(RangeId, Place)>>,
    #[serde(skip)]
    busiest_share: Option<f64>,
}

impl Log {
    /// The share of the open moves that goes to the busiest destination, if the log is checked nearly up to `head`.
    pub fn busiest_share(&self, head: Height) -> Option<f64> {
        self.busiest_share.filter(|_| self.height + FORECAST_LAG_BLOCKS >= head)
    }

    fn survey(&mut self, map: &Map) {
        let crowded = map.ranges().filter(|&range| map.shares_a_rack(range)).take(RANGES_AT_RISK_SHOWN);
        self.crowded = Arc::new(crowded.filter_map(|range| Some((range, place(map, range)?))).collect());
        let mut moves = HashMap::<_, u32>::new();
        for seat in map.orders().flat_map(|order| order.task.arriving()) {
            *moves.entry(seat.node).or_default() += 1;
        }
        let all: u32 = moves.values().sum();
        self.busiest_share = moves.into_values().max().map(|most| f64::from(most) / f64::from(all));
    }

    fn keep(&mut self, block: Block) {
        self.height = block.height;
        if !block.tally.is_empty() {
            push_bounded(&mut self.blocks, Arc::new(block), BLOCKS_SHOWN);
        }
        let is_receipts = |at: &usize| self.blocks[*at].tally.keys().eq(["moved"]);
        if let Some(excess) = (0..self.blocks.len()).rev().filter(is_receipts).nth(RECEIPT_BLOCKS_SHOWN) {
            self.blocks.remove(excess);
        }
    }
}

/// The map as far as the log has been checked, and how it came to be so.
pub struct Replay {
    pub auditor: Auditor,
    pub history: History,
    /// What has become of the blocks before the history's first, if there are any.
    pub earlier: String,
}

impl Replay {
    pub fn after(ledger: Ledger) -> Result<Self> {
        let history = History::new(ledger.head().height)?;
        Ok(Self { auditor: Auditor::after(ledger), history, earlier: "are being checked".into() })
    }

    pub fn height(&self) -> Height {
        self.auditor.ledger().head().height
    }

    pub fn add(&mut self, block: Prepared) -> Result<Block, Violation> {
        let replayed = self.auditor.replay(block)?;
        Ok(self.history.add(&self.auditor, &replayed))
    }
}

/// Locked for one block or one search at a time, and never while an approver is awaited.
#[derive(Clone)]
pub struct SharedReplay(Arc<Mutex<Replay>>);

impl SharedReplay {
    pub fn lock(&self) -> MutexGuard<'_, Replay> {
        self.0.lock().expect("a panic ends the program")
    }
}

pub fn follow(panel: Panel, past: Past) -> Result<(watch::Receiver<Log>, SharedReplay)> {
    let (sender, receiver) = watch::channel(Log::default());
    let replay =
        SharedReplay(Arc::new(Mutex::new(Replay::after(Ledger::genesis(&panel.charters().genesis)?)?)));
    let mut reader = Reader { panel, replay: replay.clone(), epochs: None, highest: 0, log: Log::default() };
    past.follow(replay.clone());
    std::thread::spawn(move || {
        while sender.send(reader.log.clone()).is_ok() {
            let before = (reader.log.height, reader.epochs);
            // If no approver answers, the other thread finds that too, and says so.
            if reader.read_on().is_err() || (reader.log.height, reader.epochs) == before {
                std::thread::sleep(READ_LOG_EVERY);
            }
        }
    });
    Ok((receiver, replay))
}

struct Reader {
    panel: Panel,
    replay: SharedReplay,
    /// How many epochs were known when this replay began.
    epochs: Option<usize>,
    /// The highest head that an approver named last time.
    highest: Height,
    log: Log,
}

impl Reader {
    /// Takes blocks from every approver, so that none can hold the log back.
    fn read_on(&mut self) -> Result<()> {
        let mut heads = self.panel.heights()?;
        let epochs = Some(self.panel.charters().lineage.epochs_after(0).count());
        if epochs != self.epochs {
            // An epoch may have made void some blocks that were replayed.
            let ledger =
                self.panel.checkpoint_before(Millis::MAX)?.context("no approver gave a checkpoint")?;
            let replay = Replay::after(ledger)?;
            (self.epochs, self.log) = (epochs, Log { height: replay.height(), ..Log::default() });
            *self.replay.lock() = replay;
            return Ok(());
        }
        self.log.violation = None;
        // A block that only some have yet waits for the next time, so that every approver's signatures are seen.
        let lowest = heads.values().copied().min().unwrap_or(0);
        let through =
            lowest.max(std::mem::replace(&mut self.highest, heads.values().copied().max().unwrap_or(0)));
        heads.values_mut().for_each(|head| *head = through.min(*head));
        let runs = self.panel.runs_of_blocks(self.log.height, &heads);
        for run in runs.iter().filter(|run| run.is_confirmed == Some(true)) {
            if let Err(violation) = self.check(run, &runs) {
                self.log.violation =
                    Some(format!("{} gave {violation}", self.panel.charter().name(run.approver)));
            }
        }
        self.log.survey(self.replay.lock().auditor.ledger().map());
        Ok(())
    }

    fn check(&mut self, run: &Run, all: &[Run]) -> Result<(), Violation> {
        let prepared = old_log::prepare_run(&self.replay.lock().auditor, run, all);
        for block in prepared {
            let block = self.replay.lock().add(block)?;
            self.log.keep(block);
        }
        Ok(())
    }
}
