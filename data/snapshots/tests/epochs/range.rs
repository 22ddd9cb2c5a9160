//! A range's replicated state: what every honest copy computes from the same log, whoever wrote that log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::Flaw;

pub type Key = usize;
pub type Epoch = u32;
/// A client's command, by its place in the history.
pub type Op = usize;
/// A value is the set of commands that have changed it, so it shows exactly which of them a snapshot holds.
pub type Ops = u128;
/// Stands for the hash of a log through an entry that changed data. No one can name it before that entry is sealed.
pub type Change = u64;
/// What one node has listed for a key. An honest one names a single change.
pub type Listed = RangeInclusive<Change>;

/// What a router knew when it sent a request. The seal covers it, so no node can alter it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seal {
    Plain,
    /// This was sent before the epoch's moment, for which the router will be asked to pause.
    Marked(Epoch),
    /// The epoch's moment has passed.
    New(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It shares its lock with other additions.
    Add,
    Write,
}

#[derive(Clone, Debug)]
pub enum Ask {
    Read(Op),
    Write(Op, Mode),
    Lock(Op, Mode),
    Decide(Op, Mode),
    Resolve(Op),
    /// With the home's epoch at the commit, if there was one.
    Finish(Op, Option<Epoch>),
    Forget(Op),
    /// With the last unmarked changes that nodes have listed for this key.
    Keep(Epoch, Vec<Listed>),
}

#[derive(Clone, Copy, Debug)]
pub enum Told {
    Saw(Ops),
    Decided(Ops, Epoch),
    Resolved(Option<Epoch>),
    Kept(bool),
    Done,
}

#[derive(Clone, Default)]
pub struct Row {
    value: Ops,
    /// The value before its first change in each epoch.
    old: BTreeMap<Epoch, Ops>,
    locks: BTreeMap<Op, Mode>,
    outcomes: BTreeMap<Op, Epoch>,
    /// Transactions that can no longer lock this key, or commit here.
    ended: BTreeSet<Op>,
}

impl Row {
    fn at(&self, epoch: Epoch) -> Ops {
        self.old.range(epoch..).next().map_or(self.value, |(_, &old)| old)
    }

    fn admits(&self, mode: Mode) -> bool {
        self.locks.values().all(|&held| (held, mode) == (Mode::Add, Mode::Add))
    }

    /// Makes a change as of `epoch`: later snapshots hold it, and the others do not.
    fn change(&mut self, op: Op, epoch: Epoch, flaw: Option<Flaw>) {
        let before = self.at(epoch);
        if flaw != Some(Flaw::FinishCorrectsEarlierSnapshots) || self.old.range(epoch..).next().is_none() {
            self.old.insert(epoch, before);
        }
        if flaw != Some(Flaw::FinishSkipsOldValues) {
            self.old.range_mut(epoch + 1..).for_each(|(_, old)| *old |= 1 << op);
        }
        self.value |= 1 << op;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Snapshot {
    /// With the last change before it that was not marked for it.
    Unproven(Change),
    Kept,
}

#[derive(Clone, Default)]
pub struct Range {
    pub rows: BTreeMap<Key, Row>,
    /// The highest that it has opened.
    pub epoch: Epoch,
    open: BTreeMap<Epoch, Snapshot>,
    last_change: Change,
    /// If the latest changes were all marked for one epoch: that, and the change before them.
    run: Option<(Epoch, Change)>,
}

impl Range {
    pub fn last_unmarked_change(&self, epoch: Epoch) -> Change {
        self.run.filter(|&(of, _)| of == epoch).map_or(self.last_change, |(_, before)| before)
    }

    pub fn read_at(&self, key: Key, epoch: Epoch) -> Option<Ops> {
        (self.open.get(&epoch) == Some(&Snapshot::Kept)).then(|| self.rows[&key].at(epoch))
    }

    fn note_change(&mut self, seal: Seal, change: Change) {
        self.run = match seal {
            Seal::Marked(epoch) => Some((epoch, self.last_unmarked_change(epoch))),
            _ => None,
        };
        self.last_change = change;
    }

    /// Returns nothing if the request has to wait.
    pub fn run(
        &mut self,
        key: Key,
        ask: &Ask,
        seal: Seal,
        entry: Change,
        flaw: Option<Flaw>,
    ) -> Option<Told> {
        if let Seal::New(epoch) = seal
            && epoch > self.epoch
            && !(flaw == Some(Flaw::NewReadsDoNotOpen) && matches!(ask, Ask::Read(_)))
        {
            self.open.insert(epoch, Snapshot::Unproven(self.last_unmarked_change(epoch)));
            self.epoch = epoch;
        }
        let (epoch, row) = (self.epoch, self.rows.get_mut(&key).expect("the range has the key"));
        let before = row.value;
        let told = match *ask {
            Ask::Read(_) => return row.locks.is_empty().then_some(Told::Saw(before)),
            Ask::Lock(op, _) | Ask::Decide(op, _) if row.ended.contains(&op) => Told::Done,
            Ask::Write(_, mode) | Ask::Lock(_, mode) | Ask::Decide(_, mode) if !row.admits(mode) => {
                return None;
            }
            Ask::Write(op, _) => {
                row.change(op, epoch, flaw);
                Told::Saw(before)
            }
            Ask::Lock(op, mode) => {
                row.locks.insert(op, mode);
                Told::Saw(before)
            }
            Ask::Decide(op, _) => {
                row.change(op, epoch, flaw);
                row.outcomes.insert(op, epoch);
                Told::Decided(before, epoch)
            }
            Ask::Resolve(op) => {
                row.ended.insert(op);
                Told::Resolved(row.outcomes.get(&op).copied())
            }
            Ask::Finish(op, committed) => {
                row.ended.insert(op);
                if let (Some(_), Some(homes)) = (row.locks.remove(&op), committed) {
                    let as_of =
                        if flaw == Some(Flaw::FinishCorrectsNothing) { epoch } else { homes.min(epoch) };
                    row.change(op, as_of, flaw);
                }
                Told::Done
            }
            Ask::Forget(op) => {
                row.outcomes.remove(&op);
                Told::Done
            }
            Ask::Keep(epoch, ref listed) => return self.keep(epoch, listed, flaw).map(Told::Kept),
        };
        if self.rows[&key].value != before {
            self.note_change(seal, entry);
        }
        Some(told)
    }

    fn keep(&mut self, epoch: Epoch, listed: &[Listed], flaw: Option<Flaw>) -> Option<bool> {
        let Some(&Snapshot::Unproven(change)) = self.open.get(&epoch) else {
            return Some(self.open.contains_key(&epoch));
        };
        if !listed.iter().any(|it| it.contains(&change)) && flaw != Some(Flaw::KeepNeedsNoProof) {
            return Some(false);
        }
        let is_unfinished = self.rows.values().flat_map(|row| row.outcomes.values()).any(|&of| of < epoch);
        if is_unfinished && flaw != Some(Flaw::KeepIgnoresOutcomes) {
            return None;
        }
        self.open.insert(epoch, Snapshot::Kept);
        Some(true)
    }

    /// As when a backup has read this range, its disks are full, or its time is up.
    pub fn end_snapshots(&mut self, flaw: Option<Flaw>) {
        self.open.clear();
        if flaw == Some(Flaw::EpochEndsWithItsSnapshot) {
            self.epoch = 0;
        }
    }

    pub fn split(&mut self, at: Key) -> Self {
        let rows = self.rows.split_off(&at);
        Self { rows, ..self.clone() }
    }

    pub fn absorb(&mut self, mut upper: Self, entry: Change, flaw: Option<Flaw>) {
        self.open.retain(|epoch, ours| match (*ours, upper.open.get(epoch)) {
            (Snapshot::Kept, Some(Snapshot::Kept)) => true,
            (_, theirs) => theirs.is_some() && flaw == Some(Flaw::MergeKeepsUnproven),
        });
        self.epoch = self.epoch.max(upper.epoch);
        self.rows.append(&mut upper.rows);
        if flaw != Some(Flaw::MergeIsNoChange) {
            self.note_change(Seal::Plain, entry);
        }
    }
}
