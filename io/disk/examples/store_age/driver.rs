//! Calls a store as a node's event loop would, and checks every answer against the [`Ledger`].

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use countersign_disk::{DirStore, Options, open_node};
use countersign_types::Span;
use countersign_types::disk::{Pressure, Queue, Rows, Space, Store};
use hdrhistogram::Histogram;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::ledger::{ACCOUNT_RANGES, Ledger, ROW_BYTES, RowId, STREAMS};

/// A node also checkpoints to keep its log short.
const LOG_BYTES: u64 = 64 << 20;
/// A range is copied in pieces of about this many rows.
const PIECE_ROWS: u64 = 2000;
const WRITES_PER_TURN: u64 = 32;
const PAGE_ROWS: u64 = 100;

pub struct Driver {
    store: DirStore,
    pub ledger: Ledger,
    random: Xoshiro256PlusPlus,
    is_text: bool,
    writes: u64,
    /// Keys and values, and the keys of deletes.
    pub given_bytes: u64,
    /// The last one's number, and the bytes given before it.
    checkpoint: (u64, u64),
    pub reads_in_flight: usize,
    pub latencies_us: Histogram<u64>,
}

fn open(dir: &Path, memory_bytes: usize) -> Result<DirStore> {
    let caller = thread::current();
    Ok(open_node(dir, Options { memory_bytes }, Arc::new(move || caller.unpark()))?.1)
}

impl Driver {
    pub fn new(dir: &Path, memory_bytes: usize, ledger: Ledger, is_text: bool, seed: u64) -> Result<Self> {
        Ok(Self {
            store: open(dir, memory_bytes)?,
            ledger,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            is_text,
            writes: 0,
            given_bytes: 0,
            checkpoint: (0, 0),
            reads_in_flight: 0,
            latencies_us: Histogram::new(2)?,
        })
    }

    /// Collects the reads that have ended, and checkpoints if that is due.
    pub fn turn(&mut self) -> Result<()> {
        for result in self.store.take_finished() {
            let (due, is_right) = *result.downcast::<(Instant, bool)>().expect("only reads are spawned");
            ensure!(is_right, "a read gave a wrong answer");
            self.reads_in_flight -= 1;
            self.note_done(due)?;
        }
        let (number, given_before) = self.checkpoint;
        let is_due = self.store.pressure() > Pressure::Low || self.given_bytes - given_before >= LOG_BYTES;
        if self.store.checkpointed()? == number && is_due {
            self.checkpoint = (self.store.checkpoint(), self.given_bytes);
        }
        Ok(())
    }

    pub fn note_done(&mut self, due: Instant) -> Result<()> {
        Ok(self.latencies_us.record(due.elapsed().as_micros() as u64)?)
    }

    fn wait_for_room(&mut self) -> Result<()> {
        self.turn()?;
        while self.store.pressure() == Pressure::Stalled {
            thread::park_timeout(Duration::from_millis(1));
            self.turn()?;
        }
        Ok(())
    }

    /// Waits until everything is durable.
    pub fn save(&mut self) -> Result<()> {
        self.wait_for_checkpoint()?;
        self.checkpoint = (self.store.checkpoint(), self.given_bytes);
        self.wait_for_checkpoint()
    }

    fn wait_for_checkpoint(&mut self) -> Result<()> {
        while self.store.checkpointed()? != self.checkpoint.0 {
            thread::park_timeout(Duration::from_millis(10));
        }
        Ok(())
    }

    fn write(&mut self, row: RowId, is_delete: bool) -> Result<()> {
        let (key, value) = (row.key(), (!is_delete).then(|| row.value(self.is_text)));
        self.store.write(Space::Data, &key, value.as_deref());
        self.given_bytes += if is_delete { key.len() as u64 } else { ROW_BYTES };
        self.writes += 1;
        if self.writes.is_multiple_of(WRITES_PER_TURN) { self.wait_for_room() } else { Ok(()) }
    }

    fn any_account(&mut self) -> (usize, u64) {
        (self.random.random_range(0..ACCOUNT_RANGES), self.random.random_range(0..self.ledger.range_rows))
    }

    pub fn overwrite(&mut self) -> Result<()> {
        let (range, number) = self.any_account();
        let row = self.ledger.overwrite(range, number);
        self.write(row, false)
    }

    pub fn append(&mut self) -> Result<()> {
        let row = self.ledger.append(self.random.random_range(0..STREAMS));
        self.write(row, false)
    }

    /// Deletes all but the newest `kept` records.
    pub fn purge(&mut self, kept: u64, by_key: bool) -> Result<()> {
        for stream in 0..STREAMS {
            let (live, record) =
                (self.ledger.streams[stream].clone(), |number| Ledger::record(stream, number));
            let first_kept = live.end.saturating_sub(kept / STREAMS as u64).max(live.start);
            self.ledger.streams[stream].start = first_kept;
            if by_key {
                (live.start..first_kept).try_for_each(|number| self.write(record(number), true))?;
            } else {
                self.store.delete_span(Space::Data, &record(live.start).span_to(record(first_kept)));
            }
        }
        Ok(())
    }

    pub fn receive(&mut self, range: usize) -> Result<()> {
        for first in (0..self.ledger.range_rows).step_by(PIECE_ROWS as usize) {
            let (end, account) =
                (self.ledger.range_rows.min(first + PIECE_ROWS), |number| self.ledger.account(range, number));
            let rows: Vec<_> =
                (first..end).map(account).map(|row| (row.key(), row.value(self.is_text))).collect();
            self.store.write_sorted(Space::Data, &countersign_types::disk::lent(&rows));
            self.given_bytes += (end - first) * ROW_BYTES;
            self.wait_for_room()?;
        }
        Ok(())
    }

    /// One range leaves, and another arrives.
    pub fn move_range(&mut self) -> Result<()> {
        let (range, _) = self.any_account();
        let [first, end] = [0, self.ledger.range_rows].map(|number| self.ledger.account(range, number));
        self.store.delete_span(Space::Data, &first.span_to(end));
        self.ledger.replace_range(range);
        self.receive(range)
    }

    /// Begins to read a live row, all of which are equally likely. The row cache is passed over.
    pub fn spawn_read(&mut self, due: Instant) {
        let row = if self.random.random_range(0..self.ledger.rows()) < self.ledger.accounts() {
            let (range, number) = self.any_account();
            self.ledger.account(range, number)
        } else {
            let stream = self.random.random_range(0..STREAMS);
            Ledger::record(stream, self.random.random_range(self.ledger.streams[stream].clone()))
        };
        let (key, expected) = (row.key(), Ok(Some(row.value(self.is_text))));
        self.reads_in_flight += 1;
        let read = move |rows: &mut dyn Rows| Box::new((due, rows.get(Space::Data, &key) == expected)) as _;
        self.store.spawn_read(Queue::Lookup, Box::new(read));
    }

    /// Lists a page of a stream from a record on, which may have been purged.
    pub fn list(&mut self, stream: usize, from: u64) -> Result<Duration> {
        let (began, live) = (Instant::now(), self.ledger.streams[stream].clone());
        let span = Ledger::record(stream, from).span_to(Ledger::record(stream, live.end));
        let expected = (from.max(live.start)..live.end).map(|number| Ledger::record(stream, number));
        check_scan(&mut self.store, &span, expected, PAGE_ROWS, self.is_text)?;
        Ok(began.elapsed())
    }

    /// Opens the store again, and compares all of it with the ledger.
    pub fn verify(mut self, dir: &Path, memory_bytes: usize) -> Result<u64> {
        self.save()?;
        drop(self.store);
        let mut store = open(dir, memory_bytes)?;
        check_scan(&mut store, &Span::default(), self.ledger.in_order(), u64::MAX, self.is_text)
    }
}

fn check_scan(
    store: &mut DirStore,
    span: &Span,
    mut expected: impl Iterator<Item = RowId>,
    limit: u64,
    is_text: bool,
) -> Result<u64> {
    let (mut rows, mut is_right) = (0, true);
    store.scan(Space::Data, span, false, &mut |key, value| {
        if let Some(value) = value {
            is_right = expected.next().is_some_and(|row| row.key() == key && row.value(is_text) == value);
            rows += 1;
        }
        is_right && rows < limit
    })?;
    ensure!(is_right, "row {rows} of a scan is wrong");
    ensure!(rows == limit || expected.next().is_none(), "a scan ended early, after {rows} rows");
    Ok(rows)
}
