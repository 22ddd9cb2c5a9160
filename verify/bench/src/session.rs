//! One thread's share of a trial: what to send next, and what to make of each answer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Args;
use crate::args::Workload;
use crate::keys::Key;
use crate::report::{Recorder, Report};
use crate::trial::{Phase, Run};
use crate::values::Stamp;

/// A time on the run's own clock.
pub type Micros = u64;

/// A preload gives up after this long without one acknowledgment.
const PRELOAD_PATIENCE_US: Micros = 30_000_000;
/// The longest that a driver should sleep, so that the end of a trial is noticed.
const MAX_SLEEP_US: Micros = 10_000;

/// An operation, from [`Session::start`] until [`Session::complete`].
#[derive(Debug)]
pub struct Op {
    pub writes: bool,
    key: u64,
    /// Latency counts from here, so time spent waiting behind a stall is not left out.
    intended_us: Micros,
    sent_ms: u32,
    /// The key's floor when this was sent; for a SET, the floor that its acknowledgment will establish.
    floor: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum Answer<'a> {
    Stored,
    Value(&'a [u8]),
    Missing,
    Number(i64),
    /// An error or no answer. A write may or may not have happened.
    Failed(&'a str),
    /// Something that the command never returns.
    Nonsense,
}

pub struct Session<'a> {
    run: &'a Run<'a>,
    phase: &'a Phase,
    thread: usize,
    random: Xoshiro256PlusPlus,
    now: Micros,
    started: u64,
    /// The open writes sent in each millisecond from `oldest_ms` on.
    open_writes: VecDeque<u32>,
    oldest_ms: u32,
    settled_ms: u32,
    /// Preloaded keys that must be sent again.
    retries: Vec<u64>,
    last_success: Micros,
    last_append: Option<u64>,
    recorder: Recorder,
}

impl<'a> Session<'a> {
    pub(crate) fn new(run: &'a Run<'a>, phase: &'a Phase, thread: usize) -> Result<Self> {
        let now = run.now();
        Ok(Self {
            run,
            phase,
            thread,
            random: Xoshiro256PlusPlus::seed_from_u64(getrandom::u64()?),
            now,
            started: 0,
            open_writes: VecDeque::new(),
            oldest_ms: milliseconds(now),
            settled_ms: 0,
            retries: Vec::new(),
            last_success: now,
            last_append: None,
            recorder: Recorder::new(run.unix_us_at_zero, run.args.interval, phase.window()),
        })
    }

    pub fn args(&self) -> &'a Args {
        self.run.args
    }

    /// The numbers of the connections that this thread is to make.
    pub fn connections(&self) -> Range<usize> {
        let share = self.share_of(self.args().connections.into());
        share.start as usize..share.end as usize
    }

    /// Reads the clock. Call it before each batch of calls to the methods below.
    pub fn tick(&mut self) -> Result<Micros> {
        let before = std::mem::replace(&mut self.now, self.run.now());
        let now_ms = milliseconds(self.now);
        if now_ms != milliseconds(before) {
            while self.oldest_ms < now_ms && self.open_writes.front().is_none_or(|&open| open == 0) {
                self.open_writes.pop_front();
                self.oldest_ms += 1;
            }
            self.settled_ms = self.run.oracle.settle(self.thread, self.oldest_ms);
        }
        let stuck = self.is_preloading() && self.now - self.last_success > PRELOAD_PATIENCE_US;
        ensure!(
            !stuck,
            "the preload makes no progress; the last error was: {}",
            self.recorder.report.last_error
        );
        Ok(self.now)
    }

    pub fn is_preloading(&self) -> bool {
        matches!(self.phase, Phase::Preload)
    }

    /// Whether nothing is left to start. A failure during a preload undoes that.
    pub fn is_over(&self) -> bool {
        match self.phase {
            Phase::Preload => self.retries.is_empty() && self.next_to_preload().is_none(),
            Phase::Measure { window, .. } => self.now >= window.end,
        }
    }

    /// How long a driver with room for more may sleep. One without room need only wake now and then.
    pub fn sleep(&self, has_room: bool) -> Duration {
        let due = self.release().filter(|_| has_room && !self.is_over());
        Duration::from_micros(due.map_or(MAX_SLEEP_US, |due| due.saturating_sub(self.now).min(MAX_SLEEP_US)))
    }

    pub fn has_due(&self) -> bool {
        self.release().is_none_or(|due| due <= self.now) && !self.is_over()
    }

    /// The next operation, if one is due.
    pub fn start(&mut self) -> Option<Op> {
        if !self.has_due() {
            return None;
        }
        let intended_us = self.due().unwrap_or(self.now);
        let (key, writes) = match self.retries.pop() {
            Some(key) => (key, true),
            None => {
                let fresh = match self.phase {
                    Phase::Preload => (self.next_to_preload()?, true),
                    Phase::Measure { .. } => self.choose(),
                };
                self.started += 1;
                fresh
            }
        };
        let sent_ms = milliseconds(self.now);
        if writes {
            let age = (sent_ms - self.oldest_ms) as usize;
            self.open_writes.resize(self.open_writes.len().max(age + 1), 0);
            self.open_writes[age] += 1;
        }
        let floor = match self.args().workload {
            Workload::Appends => 1,
            Workload::Values if writes => self.settled_ms.max(1),
            _ => self.run.oracle.floor(key),
        };
        Some(Op { writes, key, intended_us, sent_ms, floor })
    }

    pub fn key(&self, op: &Op) -> Key {
        self.run.keys.name(op.key)
    }

    /// Appends the value that a write is to store.
    pub fn write_value(&self, op: &Op, out: &mut Vec<u8>) {
        self.stamp(op).write_value(op.key, self.args().value_bytes, out);
    }

    /// A name that no other operation has.
    pub(crate) fn unique_id(&mut self) -> String {
        format!("{:032x}", self.random.random::<u128>())
    }

    pub fn complete(&mut self, op: Op, answer: Answer<'_>) {
        if op.writes {
            self.open_writes[(op.sent_ms - self.oldest_ms) as usize] -= 1;
        }
        if let Answer::Failed(error) = answer {
            if op.writes {
                self.run.oracle.doubt(self.stamp(&op).sent_ms);
                self.retries.extend(matches!(self.phase, Phase::Preload).then_some(op.key));
            }
            return self.recorder.failed(self.now, error);
        }
        match self.judge(&op, answer) {
            Ok(()) => {
                self.last_success = self.now;
                self.recorder.served(self.now, op.writes, self.now - op.intended_us);
            }
            Err(fault) => self.recorder.wrong(format!("{}: {fault}", self.key(&op).escape_ascii())),
        }
    }

    /// Notes why a connection broke, in case nothing else explains the run's failure.
    pub(crate) fn note_error(&mut self, error: &str) {
        error.clone_into(&mut self.recorder.report.last_error);
    }

    pub(crate) fn into_report(self) -> Report {
        self.run.oracle.settle(self.thread, milliseconds(self.now));
        let unsent = match *self.phase {
            Phase::Measure { load_from, ref window, spacing_us: Some(spacing_us) } => {
                (((window.end - load_from) as f64 / spacing_us) as u64).saturating_sub(self.started)
            }
            _ => 0,
        };
        Report { unsent, ..self.recorder.finish() }
    }

    fn share_of(&self, count: u64) -> Range<u64> {
        let boundary = |thread: usize| count * thread as u64 / self.run.threads as u64;
        boundary(self.thread)..boundary(self.thread + 1)
    }

    /// Alone, in scrambled order, which keeps every range busy. Many instances do that between them, and
    /// each writes its part in key order, which lets the writes share messages.
    fn next_to_preload(&self) -> Option<u64> {
        let Args { keys, part, parts, .. } = *self.args();
        let [first, end] = [part - 1, part].map(|done| u64::from(keys) * u64::from(done) / u64::from(parts));
        let share = self.share_of(end - first);
        let rank = first + Some(share.start + self.started).filter(|&offset| offset < share.end)?;
        Some(if parts == 1 { self.run.keys.scramble(rank) } else { rank })
    }

    /// When the next operation of an open loop is meant to be sent.
    fn due(&self) -> Option<Micros> {
        let Phase::Measure { load_from, spacing_us: Some(spacing_us), .. } = *self.phase else { return None };
        let turn = self.started as f64 + self.thread as f64 / self.run.threads as f64;
        Some(load_from + (turn * spacing_us) as Micros)
    }

    /// When it is let go.
    fn release(&self) -> Option<Micros> {
        Some(self.due()?.next_multiple_of((self.args().send_every.as_micros() as Micros).max(1)))
    }

    fn choose(&mut self) -> (u64, bool) {
        let writes = self.random.random_range(..100u8) >= self.args().reads;
        match (self.args().workload, self.last_append) {
            (Workload::Appends, Some(key)) if !writes => (key, false),
            (Workload::Appends, _) => (self.run.next_append(), true),
            _ => (self.run.keys.choose(&mut self.random, self.run.unix_us_at_zero + self.now), writes),
        }
    }

    fn stamp(&self, op: &Op) -> Stamp {
        match self.phase {
            Phase::Preload => Stamp::PRELOAD,
            Phase::Measure { .. } => Stamp { writer: self.run.oracle.writer, sent_ms: op.sent_ms },
        }
    }

    fn judge(&mut self, op: &Op, answer: Answer<'_>) -> Result<(), String> {
        let (args, oracle) = (self.args(), &self.run.oracle);
        match (args.workload, op.writes, answer) {
            (_, false, Answer::Missing) if op.floor > 0 || args.preload || args.loaded => {
                return Err("missing, although it had been written".into());
            }
            (_, false, Answer::Missing) => self.recorder.missed(self.now),
            (Workload::Values, true, Answer::Stored) if matches!(self.phase, Phase::Preload) => {}
            (Workload::Values, true, Answer::Stored) => oracle.raise_floor(op.key, op.floor),
            (Workload::Appends, true, Answer::Stored) => self.last_append = Some(op.key),
            (Workload::Values | Workload::Appends, false, Answer::Value(value)) => {
                let stamp = Stamp::of_value(op.key, value).ok_or("damaged, or another key's value")?;
                if oracle.is_stale(stamp, op.floor) {
                    return Err(format!(
                        "stale: sent at {} ms, replaced, and read at {} ms",
                        stamp.sent_ms, op.sent_ms
                    ));
                }
            }
            (Workload::Counters | Workload::Postings, true, Answer::Number(count)) => {
                self.judge_count(op, count)?
            }
            (Workload::Counters | Workload::Postings, false, Answer::Value(digits)) => {
                let count = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
                self.judge_count(op, count.ok_or("not a number")?)?;
            }
            _ => {
                return Err(format!(
                    "a {} got the wrong kind of reply",
                    if op.writes { "write" } else { "read" }
                ));
            }
        }
        Ok(())
    }

    fn judge_count(&self, op: &Op, count: i64) -> Result<(), String> {
        if count < i64::from(op.floor) + i64::from(op.writes) {
            return Err(format!("counted {count}, although it had reached {} before", op.floor));
        }
        self.run.oracle.raise_floor(op.key, count.try_into().unwrap_or(u32::MAX));
        Ok(())
    }
}

/// Starts at 1, as 0 is the preload's.
fn milliseconds(time: Micros) -> u32 {
    (time / 1000) as u32 + 1
}
