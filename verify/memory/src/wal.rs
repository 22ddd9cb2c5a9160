//! The log in memory.

use std::collections::VecDeque;

use countersign_types::Bytes;
use countersign_types::disk::{DiskError, Lsn, Reread, Wal};
use rand::{Rng, RngExt};

use super::MemoryDisk;

/// What a record adds to the position besides its contents, as in the real log.
const FRAME_BYTES: u64 = 12;

#[derive(Clone)]
struct Record {
    end: Lsn,
    contents: Bytes,
    damaged: bool,
}

#[derive(Clone, Default)]
pub(super) struct State {
    records: VecDeque<Record>,
    end: Lsn,
    submitted: Lsn,
    synced: Lsn,
    /// Where the running sync ends, if later records must wait for the next.
    syncing: Option<Lsn>,
    /// Where a replay ended at damage. It is reported until a later record is durable.
    cut_at: Option<Lsn>,
}

impl State {
    pub fn pending(&self) -> bool {
        self.synced < self.submitted
    }

    pub fn begin(&mut self) {
        self.syncing = Some(self.submitted);
    }

    pub fn complete(&mut self) {
        self.synced = self.syncing.take().unwrap_or(self.submitted);
    }

    fn count_through(&self, position: Lsn) -> usize {
        self.records.partition_point(|record| record.end <= position)
    }

    fn end_at(&mut self, end: Lsn) {
        self.records.truncate(self.count_through(end));
        (self.end, self.submitted, self.synced, self.syncing) = (end, end, end, None);
    }

    pub fn crash(&mut self, random: &mut impl Rng) {
        let kept = random.random_range(self.count_through(self.synced)..=self.count_through(self.submitted));
        let end = kept.checked_sub(1).map_or(0, |last| self.records[last].end);
        self.end_at(end.max(self.synced));
    }

    pub fn damage(&mut self, random: &mut impl Rng) -> bool {
        let synced = self.count_through(self.synced);
        if synced > 0 {
            self.records[random.random_range(0..synced)].damaged = true;
        }
        synced > 0
    }

    pub fn alter(&mut self, mut alter: impl FnMut(&mut [u8])) {
        for record in &mut self.records {
            let mut contents = record.contents.to_vec();
            alter(&mut contents);
            record.contents = contents.into();
        }
    }

    pub fn durable_records(&self) -> Vec<Bytes> {
        self.records.range(..self.count_through(self.synced)).map(|record| record.contents.clone()).collect()
    }
}

pub struct MemoryWal(pub(super) MemoryDisk);

impl Wal for MemoryWal {
    fn replay(&mut self, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> Result<bool, DiskError> {
        // The visitor may use the same disk, so it runs on a copy, without the lock.
        let log = self.0.state().image.wal.clone();
        let mut end = from;
        for record in log.records.range(log.count_through(from)..) {
            if record.damaged || record.end != end + FRAME_BYTES + record.contents.len() as u64 {
                break;
            }
            visit(&record.contents);
            end = record.end;
        }
        let cut_at =
            if end < log.end { Some(end) } else { log.cut_at.filter(|&cut| log.synced <= cut).map(|_| end) };
        let log = &mut self.0.state().image.wal;
        log.end_at(end);
        log.cut_at = cut_at;
        Ok(cut_at.is_none())
    }

    fn reread(&mut self, from: Lsn) -> Reread {
        let log = self.0.state().image.wal.clone();
        Box::new(move |visit| {
            log.records.range(log.count_through(from)..).for_each(|record| visit(&record.contents));
            Ok(())
        })
    }

    fn append(&mut self, record: &[u8]) -> Lsn {
        let log = &mut self.0.state().image.wal;
        log.end += FRAME_BYTES + record.len() as u64;
        let contents = Bytes::copy_from_slice(record);
        log.records.push_back(Record { end: log.end, contents, damaged: false });
        log.end
    }

    fn end(&self) -> Lsn {
        self.0.state().image.wal.end
    }

    fn submit(&mut self) {
        let log = &mut self.0.state().image.wal;
        log.submitted = log.end;
    }

    fn synced(&mut self) -> Result<Lsn, DiskError> {
        let state = self.0.state();
        state.check().map(|()| state.image.wal.synced)
    }

    fn release(&mut self, through: Lsn) {
        let mut state = self.0.state();
        let (through, log) = (if state.keeps_log { 0 } else { through }, &mut state.image.wal);
        log.records.drain(..log.count_through(through));
    }
}
