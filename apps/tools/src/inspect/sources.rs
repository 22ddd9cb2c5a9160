//! Fetching a map from whichever approver gives it first, checking it with the others, and naming those that lie
//! or are slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use countersign_chain::limits::{
    CHECKPOINT_HEDGE_MS, CHECKPOINT_PART_BYTES, MAX_CHECKPOINT_BYTES, PART_BYTES,
};
use countersign_chain::{Allowance, CheckpointError, Confirmation, Ledger, Lineage};
use countersign_net::Heard;
use countersign_types::block::Checkpoint;
use countersign_types::charter::UnknownRules;
use countersign_types::report::Kind;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Height, Message, ProcessId};

use super::Panel;
use crate::limits::*;

const HEDGE: Duration = Duration::from_millis(CHECKPOINT_HEDGE_MS);

/// Which map to ask an approver for.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// Its newest, which must be of this height at least.
    Newest(Height),
    /// Its newest, even if no other approver can confirm it. Operators have chosen whom to believe.
    Branch,
    /// A node's newest, from whichever branch of the log. It is only compared with another.
    Unconfirmed,
    Checkpoint(Checkpoint),
}

struct Transfer {
    wanted: Wanted,
    started: Instant,
    until: Instant,
    height: Height,
    bytes: Vec<u8>,
    allowance: Allowance,
}

impl Transfer {
    fn request(&self) -> ChainMessage {
        match self.wanted {
            Wanted::Checkpoint(it) => ChainMessage::FetchCheckpoint {
                below: it.head.height.saturating_add(1),
                part: (self.bytes.len() / CHECKPOINT_PART_BYTES) as u64,
            },
            _ => ChainMessage::FetchMap { height: self.height, offset: self.bytes.len() as u64 },
        }
    }

    /// Returns whether it is whole now, or `None` if the message is not its next part.
    fn add(&mut self, message: ChainMessage, known: &Lineage) -> Option<Result<bool>> {
        let held = self.bytes.len();
        let (part, full_bytes, is_last) = match (self.wanted, message) {
            (Wanted::Checkpoint(_), ChainMessage::Checkpoint(it))
                if it.part == (held / CHECKPOINT_PART_BYTES) as u64 =>
            {
                (it.bytes, CHECKPOINT_PART_BYTES, it.part + 1 >= it.parts)
            }
            (
                Wanted::Newest(_) | Wanted::Branch | Wanted::Unconfirmed,
                ChainMessage::MapPart { height, total_bytes, offset, part },
            ) if offset == if height == self.height { held as u64 } else { 0 } => {
                // A newer checkpoint starts again from its first byte.
                self.height = height;
                self.bytes.truncate(offset as usize);
                let is_last = offset + part.len() as u64 >= total_bytes;
                (part, PART_BYTES, is_last)
            }
            _ => return None,
        };
        self.bytes.extend_from_slice(&part);
        self.until = Instant::now() + ANSWER_WITHIN;
        let is_bounded =
            self.allowance.admits(known, &self.bytes, self.bytes.len() as u64, MAX_CHECKPOINT_BYTES)
                && self.started.elapsed() < MAP_WITHIN;
        Some(if is_last || (part.len() == full_bytes && is_bounded) {
            Ok(is_last)
        } else {
            Err(anyhow!("its map has no end"))
        })
    }
}

impl Panel {
    /// The first of these maps to arrive and to hold. They are asked for in order, each as soon as the one before
    /// has failed or has taken a second.
    pub fn first_map(&mut self, offers: Vec<(ProcessId, Wanted)>) -> Result<Ledger> {
        self.first_map_by(offers, Instant::now() + MAP_WITHIN)
    }

    pub(super) fn first_map_by(
        &mut self,
        mut offers: Vec<(ProcessId, Wanted)>,
        deadline: Instant,
    ) -> Result<Ledger> {
        let (mut transfers, mut failures) = (BTreeMap::<ProcessId, Transfer>::new(), Vec::new());
        self.forget_earlier();
        while !(offers.is_empty() && transfers.is_empty()) && Instant::now() < deadline {
            let now = Instant::now();
            let next_at = transfers.values().map(|it| it.started + HEDGE).max().unwrap_or(now);
            let next = offers.iter().position(|(approver, _)| !transfers.contains_key(approver));
            if let Some((approver, wanted)) = next.filter(|_| now >= next_at).map(|at| offers.remove(at)) {
                if matches!(wanted, Wanted::Checkpoint(it) if it.head.height == 0) {
                    let mut ledger = Ledger::genesis(&self.charters().genesis)?;
                    ledger.learn_epoch(&self.charters().lineage.revisions())?;
                    return Ok(ledger);
                }
                let transfer = Transfer {
                    wanted,
                    started: now,
                    until: now + ANSWER_WITHIN,
                    height: 0,
                    bytes: Vec::new(),
                    allowance: Allowance::default(),
                };
                self.send(approver, transfer.request());
                transfers.insert(approver, transfer);
                continue;
            }
            let wake = transfers
                .values()
                .map(|it| it.until)
                .chain(next.map(|_| next_at))
                .fold(deadline, Instant::min);
            let (approver, outcome) = match self.hear(wake) {
                Some(Heard::Message(from, Message::Chain(message))) => {
                    let Some(outcome) =
                        transfers.get_mut(&from).and_then(|it| it.add(message, &self.charters().lineage))
                    else {
                        continue;
                    };
                    (from, outcome)
                }
                Some(Heard::LinkDown(from, error)) => (from, Err(error.into())),
                Some(Heard::Message(..)) => continue,
                None => match transfers.iter().find(|(_, it)| Instant::now() >= it.until) {
                    Some((&late, _)) => (late, Err(anyhow!("its map did not come in time"))),
                    None => continue,
                },
            };
            let Some(transfer) = transfers.remove(&approver) else { continue };
            if let Ok(false) = outcome {
                self.send(approver, transfer.request());
                transfers.insert(approver, transfer);
                continue;
            }
            match outcome.and_then(|_| self.open(approver, &transfer)) {
                Ok(ledger) => {
                    for (&slow, it) in transfers.iter().filter(|(_, it)| it.started < transfer.started) {
                        let detail =
                            format!("had not given its map after {} ms", it.started.elapsed().as_millis());
                        self.report(Kind::SlowSource, slow, detail);
                    }
                    return Ok(ledger);
                }
                Err(error) if error.is::<UnknownRules>() => return Err(error),
                Err(error) => failures.push(format!("{}: {error:#}", self.charter().name(approver))),
            }
        }
        bail!("no approver gave a certified map ({}); see `countersign alerts`", failures.join("; "))
    }

    fn open(&mut self, source: ProcessId, Transfer { wanted, bytes, .. }: &Transfer) -> Result<Ledger> {
        let mut ledger = match Ledger::from_checkpoint(&self.charters().lineage, bytes) {
            Ok(ledger) => ledger,
            Err(CheckpointError::UnknownRules(lineage)) => {
                let is_true = self.confirm(source, &mut Confirmation::for_charters(&lineage)) == Some(true);
                ensure!(is_true, "no other approver confirms its charter {}", lineage.newest().number);
                return Err(UnknownRules(lineage.newest().rules).into());
            }
            Err(error @ CheckpointError::Superseded) => return Err(error.into()),
            Err(error) => {
                self.report(
                    Kind::UncertifiedChain,
                    source,
                    format!("sent a checkpoint of the map, but {error}"),
                );
                return Err(error.into());
            }
        };
        if matches!(wanted, Wanted::Unconfirmed) {
            return Ok(ledger);
        }
        ensure!(
            matches!(wanted, Wanted::Branch)
                || !ledger.has_lapsed_epoch(&self.charters().lineage, countersign_net::now().unix_ms),
            "its map ends in an epoch that has lapsed, and that the charter file lacks"
        );
        ledger.learn_epoch(&self.charters().lineage.revisions())?;
        match *wanted {
            Wanted::Checkpoint(it) => ensure!(
                ledger.head() == it.head && ledger.map().time_ms() == it.time_ms && !ledger.is_void(),
                "its checkpoint is not the one that it offered"
            ),
            Wanted::Newest(least) if ledger.head().height < least => {
                let detail = format!("gave the map of block {}, long out of date", ledger.head().height);
                self.report(Kind::SlowSource, source, detail.clone());
                bail!("it {detail}");
            }
            _ => {}
        }
        let all_charters = !self.charters().lineage.includes(ledger.lineage());
        if let Some(mut confirmation) = Confirmation::for_checkpoint(self.charter(), &ledger, all_charters) {
            // With the others down, a certificate by today's keys is all that there can be.
            let may_stand_alone = matches!(wanted, Wanted::Branch) || confirmation.assertion.block.is_none();
            let verdict = self.confirm(source, &mut confirmation);
            ensure!(
                verdict.unwrap_or(may_stand_alone && !confirmation.is_denied()),
                "no other approver confirms its map of block {}",
                ledger.head().height
            );
        }
        Ok(ledger)
    }

    /// Asks the other approvers about what one has shown, and reports that one if it is false.
    pub(super) fn confirm(&mut self, source: ProcessId, confirmation: &mut Confirmation) -> Option<bool> {
        confirmation.note(source, true);
        let mut awaited: BTreeSet<_> = self.approvers().into_iter().filter(|&id| id != source).collect();
        if confirmation.verdict().is_none() {
            awaited.iter().for_each(|&id| self.send(id, ChainMessage::Confirm(confirmation.assertion)));
            self.hear_aside(CONFIRM_WITHIN, |heard| {
                match heard {
                    Heard::Message(from, Message::Chain(ChainMessage::Confirmed(assertion, verdict)))
                        if *assertion == confirmation.assertion && awaited.remove(from) =>
                    {
                        verdict.inspect(|&is_true| confirmation.note(*from, is_true));
                    }
                    Heard::LinkDown(from, _) => _ = awaited.remove(from),
                    Heard::Message(..) => {}
                }
                awaited.is_empty() || confirmation.verdict().is_some()
            });
        }
        if confirmation.verdict() == Some(false) {
            self.report(Kind::UncertifiedChain, source, confirmation.accusation());
        }
        confirmation.verdict()
    }
}
