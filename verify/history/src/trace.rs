//! The start of a register's history, kept for `porcupine-rs`.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};

use crate::{ABSENT, Outcome};

/// Every event up to some tick. Writes that were still open then count as unknown.
#[derive(Clone, Debug)]
pub struct Trace {
    last_tick: u64,
    /// Beginning and end, by value.
    writes: BTreeMap<u64, (u64, Option<u64>)>,
    /// Value, beginning and end.
    reads: Vec<(u64, u64, u64)>,
}

impl Trace {
    pub(crate) fn through(last_tick: u64) -> Self {
        Self { last_tick, writes: BTreeMap::new(), reads: Vec::new() }
    }

    pub(crate) fn write_began(&mut self, value: u64, now: u64) {
        if now <= self.last_tick {
            self.writes.insert(value, (now, None));
        }
    }

    pub(crate) fn write_ended(&mut self, value: u64, outcome: Outcome, now: u64) {
        match outcome {
            _ if now > self.last_tick => {}
            Outcome::Applied => drop(self.writes.entry(value).and_modify(|(_, end)| *end = Some(now))),
            Outcome::Refused => drop(self.writes.remove(&value)),
            Outcome::Unknown => {}
        }
    }

    pub(crate) fn read(&mut self, value: u64, began: u64, now: u64) {
        if now <= self.last_tick {
            self.reads.push((value, began, now));
        }
    }

    pub fn operations(&self) -> usize {
        self.writes.len() + self.reads.len()
    }

    /// Porcupine's verdict, or `None` if its search did not end within `patience`.
    pub fn is_linearizable(&self, patience: Duration) -> Option<bool> {
        let operation = |op, began: u64, ended: u64| Operation::<Cell> {
            client_id: None,
            call_time: began as i64,
            return_time: ended as i64,
            op,
            metadata: None,
        };
        // An unknown write that no one read can always go last. Each one left in would double the search.
        let writes = self.writes.iter().filter_map(|(&value, &(began, ended))| {
            let was_read = || self.reads.iter().any(|&(read, ..)| read == value);
            let ended = ended.or_else(|| was_read().then_some(self.last_tick + 1))?;
            Some(operation(Access::Write(value), began, ended))
        });
        let reads =
            self.reads.iter().map(|&(value, began, ended)| operation(Access::Read(value), began, ended));
        match porcupine_rs::check_operations_timeout(&writes.chain(reads).collect::<Vec<_>>(), patience) {
            CheckResult::Ok => Some(true),
            CheckResult::Illegal => Some(false),
            CheckResult::Unknown => None,
        }
    }
}

#[derive(Clone, Debug)]
enum Access {
    Read(u64),
    Write(u64),
}

#[derive(Clone)]
struct Cell;

impl Model for Cell {
    type State = u64;
    type Op = Access;
    type Metadata = ();

    fn init() -> u64 {
        ABSENT
    }

    fn step(held: &u64, access: &Access) -> (bool, u64) {
        match *access {
            Access::Read(value) => (value == *held, *held),
            Access::Write(value) => (true, value),
        }
    }
}
