//! The certified map, for commands that must reason about it. No approver is trusted: the snapshot and every
//! block are checked against the charter file, so the worst that one can do is to hold blocks back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use countersign_chain::{Ledger, Replayed};
use countersign_types::wire::control::{Answer, Question};
use countersign_types::{Height, ProcessId};

use super::Panel;

impl Panel {
    /// The newest ledger that any approver can prove.
    pub fn ledger(&mut self) -> Result<Ledger> {
        let mut heights: Vec<_> = self.heights()?.into_iter().collect();
        heights.sort_by_key(|&(_, height)| Reverse(height));
        let mut failures = Vec::new();
        for (approver, height) in heights {
            match self.ledger_at(approver, height) {
                Ok(mut ledger) => return self.catch_up(&mut ledger).map(|_| ledger),
                Err(error) => failures.push(format!("{}: {error:#}", self.charter().name(approver))),
            }
        }
        bail!("no approver gave a certified map ({}); see `countersign alerts`", failures.join("; "))
    }

    /// The ledger of one approver alone, which after a fork is one of the branches.
    pub fn branch_of(&mut self, approver: ProcessId) -> Result<Ledger> {
        let height = self.heights()?.remove(&approver).context("that approver does not answer")?;
        let mut ledger = self.ledger_at(approver, height)?;
        loop {
            let answer = self.ask_one(approver, Question::Blocks { after: ledger.head().height })?;
            if extend(&mut ledger, answer).is_empty() {
                return Ok(ledger);
            }
        }
    }

    /// Adds every block that any approver has, and returns them.
    pub fn catch_up(&mut self, ledger: &mut Ledger) -> Result<Vec<Replayed>> {
        let mut added = Vec::new();
        loop {
            let before = ledger.head().height;
            let mut highest = before;
            for answer in self.ask_all(Question::Blocks { after: before })?.into_values() {
                highest = highest.max(height_in(&answer).unwrap_or(0));
                added.extend(extend(ledger, answer));
            }
            if ledger.head().height >= highest || ledger.head().height == before {
                return Ok(added);
            }
        }
    }

    fn heights(&mut self) -> Result<BTreeMap<ProcessId, Height>> {
        let answers = self.ask_all(Question::Blocks { after: Height::MAX })?;
        Ok(answers.iter().filter_map(|(&id, answer)| Some((id, height_in(answer)?))).collect())
    }

    fn ledger_at(&mut self, approver: ProcessId, height: Height) -> Result<Ledger> {
        if height == 0 {
            return Ok(Ledger::genesis(&self.charters().genesis)?);
        }
        let snapshot = self.snapshot(approver)?;
        Ok(Ledger::from_snapshot(&self.charters().lineage, &snapshot)?)
    }
}

fn height_in(answer: &Answer) -> Option<Height> {
    if let Answer::Blocks { head, .. } = answer { Some(head.height) } else { None }
}

fn extend(ledger: &mut Ledger, answer: Answer) -> Vec<Replayed> {
    let Answer::Blocks { blocks, .. } = answer else { return Vec::new() };
    let known = ledger.head().height;
    let new = blocks.into_iter().filter(|block| block.seal.header.height > known);
    new.map_while(|block| ledger.extend(block).ok()).collect()
}
