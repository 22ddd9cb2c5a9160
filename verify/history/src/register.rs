//! The check itself.
//!
//! Unique values tell which write each read saw, so nothing needs to be searched for. A write and its
//! reads form a *reign*, which is unbroken in any valid order. Reign A must come before reign B if one of
//! A's operations ended before one of B's began, that is, if A's first end precedes B's last beginning.
//! A history is linearizable exactly if no read ends before its write begins, and no two reigns must each
//! come before the other (Gibbons and Korach's zones).
//!
//! Only a read can close such a cycle. So each reign carries the time after which a read of it may no
//! longer begin, and is forgotten once no open read is that old. An operation costs a few binary
//! searches, and memory follows the operations in flight, plus one entry per write whose fate is unknown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::Trace;

/// The value of a key that has never been written.
pub const ABSENT: u64 = 0;

/// Counts a register's events.
type Tick = u64;
const NEVER: Tick = Tick::MAX;

/// A read in flight.
#[derive(Debug)]
#[must_use = "an open read keeps the register from forgetting old values"]
pub struct Read {
    began: Tick,
}

/// A write in flight.
#[derive(Debug)]
#[must_use]
pub struct Write {
    value: u64,
}

/// What a write's answer promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Applied,
    /// It certainly did not happen, and never will.
    Refused,
    /// It may have happened, and may yet happen.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("a read returned value {value}, which had been replaced before it began (newest: {newest})")]
    Stale { value: u64, newest: u64 },
    #[error(
        "a read returned value {value}, which was refused, not sent yet or long replaced (newest: {newest})"
    )]
    Impossible { value: u64, newest: u64 },
    #[error("the write of value {value} was refused, but a read has returned it")]
    RefusedYetRead { value: u64 },
}

#[derive(Clone, Copy, Debug)]
enum Sighting {
    /// Sent, but neither acknowledged nor read.
    Unseen {
        began: Tick,
    },
    Seen {
        first_end: Tick,
    },
}

#[derive(Debug)]
struct Reign {
    value: u64,
    first_end: Tick,
    last_beginning: Tick,
    /// The earliest first end among the younger reigns that must follow this one. It never falls from one
    /// reign to the next, which lets updates stop early.
    younger_follows: Tick,
    /// The same among older reigns.
    older_follows: Tick,
}

impl Reign {
    fn new(value: u64, first_end: Tick) -> Self {
        Self { value, first_end, last_beginning: 0, younger_follows: NEVER, older_follows: NEVER }
    }

    fn is_over_by(&self, tick: Tick) -> bool {
        self.younger_follows.min(self.older_follows) < tick
    }
}

/// One key's history so far.
#[derive(Debug)]
pub struct Register {
    now: Tick,
    values: BTreeMap<u64, Sighting>,
    /// Ordered by first end, and never empty.
    reigns: VecDeque<Reign>,
    open_reads: BTreeSet<Tick>,
    trace: Trace,
}

impl Default for Register {
    fn default() -> Self {
        Self::tracing(0)
    }
}

impl Register {
    /// A register that also records its first `events` beginnings and ends.
    pub fn tracing(events: u64) -> Self {
        Self {
            now: 0,
            values: BTreeMap::from([(ABSENT, Sighting::Seen { first_end: 0 })]),
            reigns: VecDeque::from([Reign::new(ABSENT, 0)]),
            open_reads: BTreeSet::new(),
            trace: Trace::through(events),
        }
    }

    pub fn trace(&self) -> &Trace {
        &self.trace
    }

    /// How many values it still remembers.
    pub fn remembered(&self) -> usize {
        self.values.len()
    }

    pub fn begin_write(&mut self, value: u64) -> Write {
        let began = self.tick();
        let earlier = self.values.insert(value, Sighting::Unseen { began });
        assert!(earlier.is_none() && value != ABSENT, "value {value} is not unique");
        self.trace.write_began(value, began);
        Write { value }
    }

    pub fn end_write(&mut self, Write { value }: Write, outcome: Outcome) -> Result<(), Violation> {
        let now = self.tick();
        self.trace.write_ended(value, outcome, now);
        match (outcome, self.values.get(&value)) {
            (Outcome::Applied, Some(&Sighting::Unseen { began })) => self.start_reign(value, began),
            (Outcome::Applied | Outcome::Unknown, _) => {}
            (Outcome::Refused, Some(Sighting::Unseen { .. })) => drop(self.values.remove(&value)),
            (Outcome::Refused, _) => return Err(Violation::RefusedYetRead { value }),
        }
        self.forget_the_past();
        Ok(())
    }

    pub fn begin_read(&mut self) -> Read {
        let began = self.tick();
        self.open_reads.insert(began);
        Read { began }
    }

    /// Ends a read that got no answer.
    pub fn abandon_read(&mut self, read: Read) {
        self.open_reads.remove(&read.began);
    }

    pub fn end_read(&mut self, Read { began }: Read, value: u64) -> Result<(), Violation> {
        let now = self.tick();
        self.trace.read(value, began, now);
        self.open_reads.remove(&began);
        match self.values.get(&value) {
            None => return Err(Violation::Impossible { value, newest: self.newest() }),
            Some(&Sighting::Unseen { began: write_began }) => self.start_reign(value, began.max(write_began)),
            Some(&Sighting::Seen { first_end }) => {
                let index = self.ended_before(first_end);
                if self.reigns[index].is_over_by(began) {
                    return Err(Violation::Stale { value, newest: self.newest() });
                }
                self.extend_reign(index, began);
            }
        }
        self.forget_the_past();
        Ok(())
    }

    fn tick(&mut self) -> Tick {
        self.now += 1;
        self.now
    }

    fn newest(&self) -> u64 {
        self.reigns.back().map_or(ABSENT, |reign| reign.value)
    }

    /// The number of reigns whose first end precedes `tick`.
    fn ended_before(&self, tick: Tick) -> usize {
        self.reigns.partition_point(|reign| reign.first_end < tick)
    }

    fn start_reign(&mut self, value: u64, last_beginning: Tick) {
        self.values.insert(value, Sighting::Seen { first_end: self.now });
        self.reigns.push_back(Reign::new(value, self.now));
        self.extend_reign(self.reigns.len() - 1, last_beginning);
    }

    /// Notes that an operation of this reign began at `began`, so that the reign follows all that had an
    /// end before then.
    fn extend_reign(&mut self, index: usize, began: Tick) {
        let Reign { first_end, last_beginning, .. } = self.reigns[index];
        if began <= last_beginning {
            return;
        }
        self.reigns[index].last_beginning = began;
        let preceding = self.ended_before(began);
        for older in self.reigns.range_mut(..preceding.min(index)).rev() {
            if older.younger_follows <= first_end {
                break;
            }
            older.younger_follows = first_end;
        }
        let first_unmarked = self.ended_before(last_beginning).max(index + 1);
        for younger in self.reigns.range_mut(first_unmarked.min(preceding)..preceding) {
            younger.older_follows = younger.older_follows.min(first_end);
        }
    }

    fn forget_the_past(&mut self) {
        let oldest_read = self.open_reads.first().copied().unwrap_or(NEVER);
        while self.reigns.len() > 1 && self.reigns[0].is_over_by(oldest_read) {
            self.values.remove(&self.reigns[0].value);
            self.reigns.pop_front();
        }
    }
}
