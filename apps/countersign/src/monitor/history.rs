//! Every record of the command log, indexed by the ranges and members that it concerns.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use anyhow::{Context, Result};
use countersign_chain::{Auditor, Replayed};
use countersign_rules::{Event, Map};
use countersign_types::order::Ending;
use countersign_types::{Hash, Height, Millis, RangeId, Span};
use serde::{Deserialize, Serialize};

use super::spool::Spool;
use crate::inspect::audit::records::{self, Outcome, Record};
use crate::output::word;

/// What a range's order is approved as, and what its receipt is then called.
const ORDERS: [&str; 3] = ["move", "split", "merge"];
const RECEIPTS: [&str; 4] = ["moved", "divided", "merged", "abandoned"];

/// A record's place among all records, oldest first.
type Position = u32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Block {
    pub height: Height,
    time_ms: Millis,
    hash: Hash,
    signed_by: Vec<String>,
    /// How many records have each headline.
    pub tally: BTreeMap<String, u64>,
    #[serde(rename = "positions")]
    pub records: Range<Position>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Line {
    height: Height,
    time_ms: Millis,
    action: String,
    ranges: Vec<RangeId>,
    nodes: Vec<String>,
    detail: String,
    outcome: String,
    reason: Option<String>,
    proposed_by: Vec<String>,
    /// Who certified its block. They approved a command in it, but only recorded a receipt or a refusal.
    signed_by: Vec<String>,
    /// For a receipt, the approval of the order that it closes.
    approval: Option<Box<Line>>,
}

impl From<Record> for Line {
    fn from(Record { height, time_ms, deed, outcome, reason, proposed_by, signed_by, .. }: Record) -> Self {
        let (action, outcome) = (deed.action.to_owned(), word(&outcome));
        let (ranges, nodes, detail) = (deed.ranges, deed.nodes, deed.detail);
        Self {
            height,
            time_ms,
            action,
            ranges,
            nodes,
            detail,
            outcome,
            reason,
            proposed_by,
            signed_by,
            approval: None,
        }
    }
}

/// The range that took over all of another's keys.
#[derive(Clone, Copy, Serialize)]
pub struct Successor {
    range: RangeId,
    /// Otherwise operators had it rebuilt.
    merged: bool,
}

pub struct History {
    /// The checkpoint at which it begins.
    pub after: Height,
    /// The blocks that have records and the latest of all, with their heights. Years of quiet take no room.
    blocks: Spool<Block>,
    heights: Vec<Height>,
    latest: Option<Block>,
    lines: Spool<Line>,
    /// For each line, the keys that its ranges then held.
    spans: Spool<Vec<Span>>,
    /// A range's list begins with those of the ranges that held its keys before it.
    by_range: HashMap<RangeId, Vec<Position>>,
    by_member: HashMap<String, Vec<Position>>,
    open_orders: HashMap<RangeId, Line>,
    successors: HashMap<RangeId, Successor>,
    /// Why it ends where it does, if that is before the last block that was added.
    pub failure: Option<String>,
}

impl History {
    pub fn new(after: Height) -> Result<Self> {
        Ok(Self {
            after,
            heights: Vec::new(),
            latest: None,
            blocks: Spool::new()?,
            lines: Spool::new()?,
            spans: Spool::new()?,
            by_range: HashMap::new(),
            by_member: HashMap::new(),
            open_orders: HashMap::new(),
            successors: HashMap::new(),
            failure: None,
        })
    }

    /// A full disk ends the history, but must not end the checking of the log or the alarms.
    pub fn add(&mut self, auditor: &Auditor, replayed: &Replayed) -> Block {
        let (header, records) = (&replayed.block.certified.header, records::of(auditor, replayed));
        let mut tally = BTreeMap::new();
        records.iter().for_each(|record| *tally.entry(record.headline()).or_default() += 1);
        let first = self.lines.len() as Position;
        let block = Block {
            height: header.height,
            time_ms: header.time_ms,
            hash: header.hash(),
            signed_by: auditor.signers(&replayed.block),
            tally,
            records: first..first + records.len() as Position,
        };
        self.latest = Some(block.clone());
        if self.failure.is_none()
            && !records.is_empty()
            && let Err(error) = self.store(&block, records, &replayed.applied.events, auditor.ledger().map())
        {
            self.failure = Some(format!("the history ends before block {}: {error:#}", block.height));
        }
        block
    }

    fn store(&mut self, block: &Block, records: Vec<Record>, events: &[Event], map: &Map) -> Result<()> {
        // A block may close a range's order and approve its next, so receipts look only at earlier blocks.
        let mut approved = Vec::new();
        for record in records {
            let is_order =
                matches!(record.outcome, Outcome::Approved) && ORDERS.contains(&record.deed.action);
            let is_receipt = RECEIPTS.contains(&record.deed.action);
            let mut line = Line::from(record);
            if let Some(&range) = line.ranges.first() {
                if is_order {
                    approved.push((range, line.clone()));
                } else if is_receipt && let Some(approval) = self.open_orders.remove(&range) {
                    if line.nodes.is_empty() {
                        line.nodes.clone_from(&approval.nodes);
                    }
                    line.approval = Some(Box::new(approval));
                }
            }
            self.spans.push(&line.ranges.iter().filter_map(|&range| map.span(range)).collect())?;
            self.push(&line)?;
        }
        self.open_orders.extend(approved);
        events.iter().for_each(|event| self.inherit(event));
        self.blocks.push(block).map(|()| self.heights.push(block.height))
    }

    fn push(&mut self, line: &Line) -> Result<()> {
        let position = Position::try_from(self.lines.len()).context("it has too many records")?;
        self.lines.push(line)?;
        for &range in &line.ranges {
            self.by_range.entry(range).or_default().push(position);
        }
        let members: BTreeSet<_> =
            line.nodes.iter().chain(&line.proposed_by).chain(&line.signed_by).collect();
        for name in members {
            self.by_member.entry(name.clone()).or_default().push(position);
        }
        Ok(())
    }

    fn inherit(&mut self, event: &Event) {
        let (Event::Finished { range: old, ending: Ending::Split { child: new, .. }, .. }
        | Event::Finished { range: new, ending: Ending::Merged { upper: old }, .. }
        | Event::Rebuilt { old, new, .. }) = event
        else {
            return;
        };
        if !matches!(event, Event::Finished { ending: Ending::Split { .. }, .. }) {
            let merged = matches!(event, Event::Finished { .. });
            self.successors.insert(*old, Successor { range: *new, merged });
        }
        let inherited = self.of_range(*old).to_vec();
        let positions = self.by_range.entry(*new).or_default();
        positions.extend(inherited);
        positions.sort_unstable();
        positions.dedup();
    }

    pub fn of_range(&self, range: RangeId) -> &[Position] {
        self.by_range.get(&range).map_or(&[], Vec::as_slice)
    }

    /// Leaves out the records from before a merge that concerned only the range's other keys.
    pub fn of_key(&self, range: RangeId, key: &[u8]) -> Result<Vec<Position>> {
        let mut positions = Vec::new();
        for &position in self.of_range(range) {
            let spans = self.spans.get(position as usize)?.unwrap_or_default();
            if spans.is_empty() || spans.iter().any(|span| span.contains(key)) {
                positions.push(position);
            }
        }
        Ok(positions)
    }

    pub fn successor(&self, range: RangeId) -> Option<Successor> {
        self.successors.get(&range).copied()
    }

    pub fn of_member(&self, name: &str) -> &[Position] {
        self.by_member.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn block(&self, height: Height) -> Result<Option<Block>> {
        let latest = self.latest.clone().filter(|block| block.height == height);
        self.heights.binary_search(&height).map_or(Ok(latest), |index| self.blocks.get(index))
    }

    pub fn lines(&self, positions: impl IntoIterator<Item = Position>) -> Result<Vec<Line>> {
        positions.into_iter().filter_map(|position| self.lines.get(position as usize).transpose()).collect()
    }
}
