//! Replays the command log for the page. A block is shown only once its certificate and every rule have been
//! checked here, so the signers that are named did sign it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use countersign_chain::{Auditor, Replayed};
use countersign_types::block::SealedBlock;
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Hash, Height, Millis};
use serde::Serialize;
use tokio::sync::watch;

use super::trend::push_bounded;
use crate::inspect::Panel;
use crate::inspect::audit::records::{self, Record};

const ASK_EVERY: Duration = Duration::from_millis(500);
const BLOCKS_KEPT: usize = 30;
/// A repair logs several blocks of receipts a second, which must not push out the decisions behind it.
const RECEIPT_BLOCKS_KEPT: usize = 5;
/// So that a refusal shows even in a block of a thousand moves, this many records are kept of each kind.
const RECORDS_PER_HEADLINE: u64 = 4;

#[derive(Clone, Default, Serialize)]
pub struct Log {
    /// How far the log has been checked.
    height: Height,
    /// Why the block after that was refused.
    violation: Option<String>,
    /// The latest blocks in which anything was asked or happened, oldest first.
    blocks: VecDeque<Arc<Block>>,
}

#[derive(Serialize)]
struct Block {
    height: Height,
    time_ms: Millis,
    hash: Hash,
    signed_by: Vec<String>,
    /// How many records have each headline.
    tally: BTreeMap<String, u64>,
    records: Vec<Record>,
}

impl Log {
    fn keep(&mut self, block: Block) {
        if !block.records.is_empty() {
            push_bounded(&mut self.blocks, Arc::new(block), BLOCKS_KEPT);
        }
        let is_receipts = |at: &usize| self.blocks[*at].tally.keys().eq(["moved"]);
        if let Some(excess) = (0..self.blocks.len()).rev().filter(is_receipts).nth(RECEIPT_BLOCKS_KEPT) {
            self.blocks.remove(excess);
        }
    }
}

pub fn follow(panel: Panel) -> Result<watch::Receiver<Log>> {
    let (sender, receiver) = watch::channel(Log::default());
    let auditor = Auditor::new(&panel.charters().genesis)?;
    let mut reader = Reader { panel, auditor, epochs: 0, log: Log::default() };
    std::thread::spawn(move || {
        while sender.send(reader.log.clone()).is_ok() {
            let before = reader.log.height;
            // If no approver answers, the other thread finds that too, and says so.
            if reader.read_on().is_err() || reader.log.height == before {
                std::thread::sleep(ASK_EVERY);
            }
        }
    });
    Ok(receiver)
}

struct Reader {
    panel: Panel,
    auditor: Auditor,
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
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            // An epoch may have made void some blocks that were replayed.
            (self.auditor, self.log) = (Auditor::new(&charters.genesis)?, Log::default());
            return Ok(());
        }
        self.log.violation = None;
        for (approver, answer) in answers {
            let Answer::Blocks { blocks, .. } = answer else { continue };
            if let Err(violation) = blocks.into_iter().try_for_each(|block| self.replay(block)) {
                self.log.violation =
                    Some(format!("{} gave {violation}", self.panel.charter().name(approver)));
            }
        }
        Ok(())
    }

    fn replay(&mut self, block: Arc<SealedBlock>) -> Result<()> {
        if block.seal.header.height > self.log.height {
            let replayed = self.auditor.replay(block)?;
            self.log.height = replayed.block.seal.header.height;
            self.log.keep(self.summarise(&replayed));
        }
        Ok(())
    }

    fn summarise(&self, replayed: &Replayed) -> Block {
        let (header, mut tally) = (&replayed.block.seal.header, BTreeMap::new());
        let is_kept = |record: &Record| {
            let count = tally.entry(record.headline()).or_default();
            *count += 1;
            *count <= RECORDS_PER_HEADLINE
        };
        let records = records::of(&self.auditor, replayed).into_iter().filter(is_kept).collect();
        let signed_by = self.auditor.signers(&replayed.block);
        Block {
            height: header.height,
            time_ms: header.time_ms,
            hash: header.hash(),
            signed_by,
            tally,
            records,
        }
    }
}
