//! Replays the command log for the page. A block is shown only once its certificate and every rule have been
//! checked here, so the signers that are named did sign it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use countersign_chain::{Auditor, Violation};
use countersign_rules::Map;
use countersign_types::block::SealedBlock;
use countersign_types::order::Task;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Genesis, Height};
use serde::Serialize;
use tokio::sync::watch;

use super::history::{Block, History};
use super::limits::{BLOCKS_SHOWN, FORECAST_LAG_BLOCKS, READ_LOG_EVERY, RECEIPT_BLOCKS_SHOWN};
use super::trend::push_bounded;
use crate::inspect::Panel;

#[derive(Clone, Default, Serialize)]
pub struct Log {
    /// How far the log has been checked.
    height: Height,
    /// Why the block after that was refused.
    violation: Option<String>,
    /// The latest blocks in which anything was asked or happened, oldest first.
    blocks: VecDeque<Arc<Block>>,
    #[serde(skip)]
    busiest_share: Option<f64>,
}

impl Log {
    /// The share of the open moves that goes to the busiest destination, if the log is checked nearly up to `head`.
    pub fn busiest_share(&self, head: Height) -> Option<f64> {
        self.busiest_share.filter(|_| self.height + FORECAST_LAG_BLOCKS >= head)
    }

    fn weigh_moves(&mut self, map: &Map) {
        let mut moves = HashMap::<_, u32>::new();
        for order in map.orders() {
            if let Task::Move { add: Some(seat), .. } = order.task {
                *moves.entry(seat.node).or_default() += 1;
            }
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
}

impl Replay {
    fn new(genesis: &Genesis) -> Result<Self> {
        Ok(Self { auditor: Auditor::new(genesis)?, history: History::new()? })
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

pub fn follow(panel: Panel) -> Result<(watch::Receiver<Log>, SharedReplay)> {
    let (sender, receiver) = watch::channel(Log::default());
    let replay = SharedReplay(Arc::new(Mutex::new(Replay::new(&panel.charters().genesis)?)));
    let mut reader = Reader { panel, replay: replay.clone(), epochs: 0, log: Log::default() };
    std::thread::spawn(move || {
        while sender.send(reader.log.clone()).is_ok() {
            let before = reader.log.height;
            // If no approver answers, the other thread finds that too, and says so.
            if reader.read_on().is_err() || reader.log.height == before {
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
    epochs: usize,
    log: Log,
}

impl Reader {
    /// Takes blocks from every approver, so that none can hold the log back.
    fn read_on(&mut self) -> Result<()> {
        let answers = self.panel.ask_all(Question::Blocks { after: self.log.height })?;
        let charters = self.panel.charters();
        let epochs = charters.lineage.epochs_after(0).count();
        if epochs != self.epochs {
            // An epoch may have made void some blocks that were replayed.
            *self.replay.lock() = Replay::new(&charters.genesis)?;
            (self.epochs, self.log) = (epochs, Log::default());
            return Ok(());
        }
        self.log.violation = None;
        for (approver, answer) in answers {
            let Answer::Blocks { blocks, .. } = answer else { continue };
            if let Err(violation) = blocks.into_iter().try_for_each(|block| self.check(block)) {
                self.log.violation =
                    Some(format!("{} gave {violation}", self.panel.charter().name(approver)));
            }
        }
        self.log.weigh_moves(self.replay.lock().auditor.ledger().map());
        Ok(())
    }

    fn check(&mut self, block: Arc<SealedBlock>) -> Result<(), Violation> {
        if block.seal.header.height > self.log.height {
            let Replay { auditor, history } = &mut *self.replay.lock();
            let replayed = auditor.replay(block)?;
            self.log.keep(history.add(auditor, &replayed));
        }
        Ok(())
    }
}
