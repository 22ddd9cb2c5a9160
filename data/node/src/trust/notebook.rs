//! What copies here owe their peers, beyond what their logs hold. [`super::keeping`] keeps it through a restart.

use std::collections::BTreeMap;

use countersign_types::disk::Lsn;
use countersign_types::wire::history::{Bond, Deposit, Parcel};
use countersign_types::{ProcessId, RangeId, codec};

use crate::storage::record::{Line, Record};
use crate::storage::wal::SharedWal;

#[derive(Default)]
pub struct Notebook {
    /// Each with the number of reviews at which no copy here could make anything of it.
    pub(super) lines: BTreeMap<(RangeId, ProcessId, Bond), (Deposit, u32)>,
    pub(super) is_changed: bool,
    pub(super) logged_at: Lsn,
    /// The parcels that each approver may drop once the disk has the lines.
    pub(super) collected: BTreeMap<ProcessId, Vec<u64>>,
    /// What the page has yet to be given, how much it has, and how much of that it began with.
    pub(super) unjotted: Vec<u8>,
    pub(super) jotted_bytes: (usize, usize),
}

impl Notebook {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn get(&self, range: RangeId, peer: ProcessId, bond: Bond) -> Option<Deposit> {
        self.lines.get(&(range, peer, bond)).map(|(deposit, _)| *deposit)
    }

    pub fn lines(&self) -> Vec<Line> {
        self.lines.iter().map(|(&(_, peer, bond), &(deposit, _))| (peer, bond, deposit)).collect()
    }

    pub(super) fn is_news(&self, (peer, bond, deposit): &Line) -> bool {
        self.get(deposit.range, *peer, *bond).is_none_or(|old| old.rank() < deposit.rank())
    }

    pub(super) fn add(&mut self, line @ (peer, bond, deposit): Line) {
        if self.is_news(&line) {
            self.lines.insert((deposit.range, peer, bond), (deposit, 0));
            self.is_changed = true;
        }
    }

    /// Keeps this node's own deposits. Returns how far the log must be synced for that.
    pub fn add_own(&mut self, Parcel { peer, deposits, .. }: &Parcel, wal: &mut SharedWal) -> Lsn {
        let line = |it: &Deposit| (*peer, Bond::Claim, Deposit { from: it.to, to: it.from, ..*it });
        let (lines, was_changed) = (Vec::from_iter(deposits.iter().map(line)), self.is_changed);
        lines.iter().for_each(|&line| self.add(line));
        self.is_changed = was_changed;
        wal.append(&Record::Lines(lines))
    }

    #[inline]
    pub fn jot(&mut self, line: Line) {
        codec::encode_into(&line, &mut self.unjotted);
    }
}
