//! One thread's share of a trial: what to send next, and what to make of each answer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use smallvec::{SmallVec, smallvec};

use crate::args::Workload;
use crate::judge::Judge;
use crate::keys::Key;
use crate::report::{Recorder, Report};
use crate::transfers::Books;
use crate::trial::{Phase, Run};
use crate::values::Stamp;
use crate::{Answer, Args, Kind, Op, accounts};

/// A time on the run's own clock.
pub type Micros = u64;

/// A preload gives up after this long without one acknowledgment.
const PRELOAD_PATIENCE_US: Micros = 30_000_000;
/// The longest that a driver should sleep, so that the end of a trial is noticed.
const MAX_SLEEP_US: Micros = 10_000;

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
    /// The keys of a preload, or the accounts of an audit, that must be sent again.
    retries: Vec<u64>,
    last_success: Micros,
    last_append: Option<u64>,
    recorder: Recorder,
}

impl<'a> Session<'a> {
    pub(crate) fn new(run: &'a Run<'a>, phase: &'a Phase, thread: usize) -> Result<Self> {
        let (now, audited) = (run.now(), (thread as u64..run.books.count()).step_by(run.threads));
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
            retries: audited
                .filter(|&account| matches!(phase, Phase::Audit) && run.books.is_touched(account))
                .collect(),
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
            "the preload or the audit makes no progress; the last error was: {}",
            self.recorder.report.last_error
        );
        Ok(self.now)
    }

    /// Also true while balances are read back. Neither is measured.
    pub fn is_preloading(&self) -> bool {
        matches!(self.phase, Phase::Preload | Phase::Audit)
    }

    /// A driver that keeps no connections from one session to the next has nothing to do in such a one.
    pub fn only_connects(&self) -> bool {
        matches!(self.phase, Phase::Connect(_))
    }

    /// Whether nothing is left to start. A failure during a preload undoes that.
    pub fn is_over(&self) -> bool {
        match self.phase {
            Phase::Preload => self.retries.is_empty() && self.next_to_preload().is_none(),
            Phase::Audit => self.retries.is_empty(),
            Phase::Connect(_) | Phase::Measure { .. } => self.now >= self.phase.window().end,
        }
    }

    /// How long a driver with room for more may sleep. One without room need only wake now and then.
    pub fn sleep(&self, has_room: bool) -> Duration {
        let due = self.release().filter(|_| has_room && !self.is_over());
        Duration::from_micros(due.map_or(MAX_SLEEP_US, |due| due.saturating_sub(self.now).min(MAX_SLEEP_US)))
    }

    pub fn has_due(&self) -> bool {
        self.release().is_none_or(|due| due <= self.now) && !self.is_over() && !self.only_connects()
    }

    /// The next operation, if one is due.
    pub fn start(&mut self) -> Option<Op> {
        if !self.has_due() {
            return None;
        }
        let intended_us = self.due().unwrap_or(self.now);
        let (kind, keys) = match self.retries.pop() {
            Some(account) if matches!(self.phase, Phase::Audit) => (Kind::Audit, smallvec![account]),
            Some(key) => (Kind::Set, smallvec![key]),
            None => {
                let fresh = match self.phase {
                    Phase::Preload => (Kind::Set, smallvec![self.next_to_preload()?]),
                    Phase::Connect(_) | Phase::Audit => return None,
                    Phase::Measure { .. } => self.choose(),
                };
                self.started += 1;
                fresh
            }
        };
        let Run { books, unix_us_at_zero, .. } = self.run;
        let transfer = match kind {
            Kind::Transfer => {
                Some(books.draw(&mut self.random, |it| self.run.keys.draw(it, unix_us_at_zero + self.now)))
            }
            Kind::Audit => Some(books.audit(keys[0])),
            _ => None,
        };
        let sent_ms = milliseconds(self.now);
        if kind.writes() {
            let age = (sent_ms - self.oldest_ms) as usize;
            self.open_writes.resize(self.open_writes.len().max(age + 1), 0);
            self.open_writes[age] += 1;
        }
        let oracle = &self.run.oracle;
        Some(Op {
            kind,
            keys: keys.iter().map(|&key| (key, oracle.floor(key))).collect(),
            intended_us,
            sent_ms,
            next_floor: self.settled_ms.max(1),
            expected: if kind == Kind::SetIfEqual { oracle.last_seen(keys[0]) } else { Stamp::PRELOAD },
            transfer,
        })
    }

    pub fn key(&self, op: &Op) -> Key {
        self.run.keys.name(op.key())
    }

    /// The name of each key, and whether it holds a count.
    pub fn keys(&self, op: &Op) -> impl Iterator<Item = (Key, bool)> {
        op.keys.iter().map(|&(key, _)| (self.run.keys.name(key), self.run.keys.is_counter(key)))
    }

    /// Appends the value that a write is to store, or the record of a posting.
    pub fn write_value(&self, op: &Op, out: &mut Vec<u8>) {
        if op.kind == Kind::Set && self.run.keys.is_counter(op.key()) {
            return out.push(b'0');
        }
        self.write_stamped(op.key(), self.stamp(op), out);
    }

    /// Appends the value that a conditional write expects.
    pub fn write_expected(&self, op: &Op, out: &mut Vec<u8>) {
        self.write_stamped(op.key(), op.expected, out);
    }

    /// An id that no other posting has, and the key of its record.
    pub fn new_record(&mut self, op: &Op) -> (Vec<u8>, Vec<u8>) {
        let id = format!("{:032x}", self.random.random::<u128>()).into_bytes();
        let record = [&self.key(op)[..], b":", &id].concat();
        (id, record)
    }

    pub(crate) fn books(&self) -> &'a Books {
        &self.run.books
    }

    pub fn complete(&mut self, op: Op, answer: Answer<'_>) {
        assert!(self.advance(op, answer).is_none(), "only the RESP driver sends transfers");
    }

    /// Returns the operation if it has another command to send.
    pub(crate) fn advance(&mut self, mut op: Op, answer: Answer<'_>) -> Option<Op> {
        let (books, stamp) = (self.books(), self.stamp(&op));
        let verdict = match (&mut op.transfer, answer) {
            (_, Answer::Failed(_)) => Ok(()),
            (Some(audit), _) if op.kind == Kind::Audit => books.judge_audit(audit, answer),
            (Some(transfer), _) => match books.judge(transfer, answer) {
                Ok(true) => return Some(op),
                last => last.map(drop),
            },
            (None, _) => Judge { run: self.run, recorder: &mut self.recorder, now: self.now }
                .answer(&op, stamp, answer),
        };
        self.record(op, answer, verdict);
        None
    }

    fn record(&mut self, op: Op, answer: Answer<'_>, verdict: Result<(), String>) {
        let (writes, stamp, now) = (op.kind.writes(), self.stamp(&op), self.now);
        if writes {
            self.open_writes[(op.sent_ms - self.oldest_ms) as usize] -= 1;
        }
        if let Answer::Failed(error) = answer {
            if writes {
                self.run.oracle.doubt(stamp.sent_ms);
            }
            self.retries.extend(self.is_preloading().then_some(op.key()));
            return self.recorder.failed(now, error);
        }
        if let Err(fault) = verdict {
            return self.recorder.wrong(fault);
        }
        self.last_success = now;
        if writes && self.args().workload == Workload::Appends {
            self.last_append = Some(op.key());
        }
        self.recorder.served(now, writes, now - op.intended_us);
        if let Phase::Measure { window, allowance: Some(allowance), .. } = self.phase
            && now >= window.start
        {
            allowance.charge(now, now - op.intended_us);
        }
    }

    /// Notes why a connection broke, in case nothing else explains the run's failure.
    pub(crate) fn note_error(&mut self, error: &str) {
        error.clone_into(&mut self.recorder.report.last_error);
    }

    pub(crate) fn into_report(self) -> Report {
        self.run.oracle.settle(self.thread, milliseconds(self.now));
        let unsent = match *self.phase {
            Phase::Measure { load_from, spacing_us: Some(spacing_us), .. } => {
                (((self.phase.window().end - load_from) as f64 / spacing_us) as u64)
                    .saturating_sub(self.started)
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
        Some(if parts == 1 { self.run.keys.all.scramble(rank) } else { rank })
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

    fn choose(&mut self) -> (Kind, SmallVec<[u64; 4]>) {
        let writes = self.random.random_range(..100u8) >= self.args().reads;
        let (run, now) = (self.run, self.now);
        let draw = |random: &mut _| run.keys.draw(random, run.unix_us_at_zero + now);
        let (kind, key) = match (self.args().workload, self.last_append) {
            (Workload::Realistic, _)
                if writes && self.random.random_range(..100u8) < self.args().transfers =>
            {
                (Kind::Transfer, 0)
            }
            (Workload::Transfers, _) if writes => (Kind::Transfer, 0),
            (Workload::Transfers, _) => (Kind::Audit, draw(&mut self.random)),
            (Workload::Realistic, _) => return accounts::choose(writes, &mut self.random, draw),
            (Workload::Appends, Some(key)) if !writes => (Kind::Get, key),
            (Workload::Appends, _) => (Kind::Set, run.next_append()),
            (Workload::Payments, _) => {
                let kinds = if writes { [Kind::Post, Kind::Hold] } else { [Kind::Get, Kind::List] };
                (kinds[usize::from(self.random.random_ratio(1, 3))], draw(&mut self.random))
            }
            _ if !writes => (Kind::Get, draw(&mut self.random)),
            (Workload::Values, _) => (Kind::Set, draw(&mut self.random)),
            (Workload::Counters, _) => (Kind::Increment, draw(&mut self.random)),
            (Workload::Postings, _) => (Kind::Post, draw(&mut self.random)),
        };
        (kind, smallvec![key])
    }

    /// A size follows from the stamp, so that a conditional write can make the value that it expects.
    fn write_stamped(&self, key: u64, stamp: Stamp, out: &mut Vec<u8>) {
        let bytes = match self.args().workload {
            Workload::Realistic => accounts::value_bytes(stamp.hash(key)),
            _ => self.args().value_bytes,
        };
        stamp.write_value(key, bytes, self.args().compressible, out);
    }

    fn stamp(&self, op: &Op) -> Stamp {
        match self.phase {
            Phase::Preload | Phase::Connect(_) | Phase::Audit => Stamp::PRELOAD,
            Phase::Measure { .. } => Stamp { writer: self.run.oracle.writer, sent_ms: op.sent_ms },
        }
    }
}

/// Starts at 1, as 0 is the preload's.
fn milliseconds(time: Micros) -> u32 {
    (time / 1000) as u32 + 1
}
