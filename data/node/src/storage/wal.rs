//! The write-ahead log that all copies share, and the promises that wait for it. One sync covers every range.
//!
//! The copies' records of one turn go into the log end to end as one, since each costs the log a frame and a call of the cipher.

use std::collections::VecDeque;

use countersign_raft::{Index, Link, Log, Term, Unwritten};
use countersign_types::codec::DecodeError;
use countersign_types::disk::{DiskError, Lsn, Progress, RunPage, Wal};
use countersign_types::wire::replica::Note;
use countersign_types::{CopyId, Millis, ProcessId, RangeId, codec};

use super::record::{LogRecord, Record};
use crate::limits::*;

/// `N` stands for a note's encoding.
pub enum Promise<N> {
    Note(ProcessId, N),
    /// A copy's entries are durable through this one, which it asked for in this term.
    Written(RangeId, CopyId, (Term, Link)),
}

pub struct SharedWal {
    wal: Box<dyn Wal>,
    pub synced: Lsn,
    pub page: Option<(Box<dyn RunPage>, Progress)>,
    /// Since when it has had unsynced records and made no progress.
    pub waiting_since: Option<Millis>,
    promises: VecDeque<(Lsn, Promise<usize>)>,
    /// The encodings of the notes among those, after the bytes of some that are released.
    promised: Vec<u8>,
    released_bytes: usize,
    /// The copies' records that the log has yet to be given.
    gathered: Vec<u8>,
}

/// The records that went into the log as one, each with its size. They end with the first that cannot be read.
pub fn records(mut bytes: &[u8]) -> impl Iterator<Item = (Result<Record, DecodeError>, usize)> {
    std::iter::from_fn(move || {
        let all = Some(std::mem::take(&mut bytes)).filter(|all| !all.is_empty())?;
        let record = codec::decode_first(all, usize::MAX).inspect(|(_, rest)| bytes = rest);
        Some((record.map(|(record, _)| record), all.len() - bytes.len()))
    })
}

impl SharedWal {
    pub fn new(wal: Box<dyn Wal>) -> Self {
        Self {
            wal,
            synced: 0,
            page: None,
            waiting_since: None,
            promises: VecDeque::new(),
            promised: Vec::new(),
            released_bytes: 0,
            gathered: Vec::new(),
        }
    }

    /// All that has been appended is durable once the log is synced this far. It may lie inside a record.
    #[inline]
    pub fn end(&self) -> Lsn {
        self.wal.end() + self.gathered.len() as Lsn
    }

    /// Gives the log what has gathered. Returns its end, from which a replay can start.
    pub fn close(&mut self) -> Lsn {
        if !self.gathered.is_empty() {
            self.wal.append(&self.gathered);
            self.gathered.clear();
            self.gathered.shrink_to(BATCH_BYTES);
        }
        self.wal.end()
    }

    /// Returns the position that must be synced for the record to be durable.
    pub fn append(&mut self, record: &Record) -> Lsn {
        self.close();
        self.wal.append(&codec::encode(record))
    }

    /// The same, for a [`Record::Log`] whose entries are already encoded in `log`.
    pub fn append_copy(&mut self, range: RangeId, copy: CopyId, unwritten: Unwritten, log: &Log) -> Lsn {
        let Unwritten { term, commit, after, through } = unwritten;
        let head = LogRecord { range, copy, term, commit, first: after + 1, entries: through - after };
        codec::encode_into(&Record::Log(head), &mut self.gathered);
        log.encoded(after, through).for_each(|part| self.gathered.extend_from_slice(part));
        if self.gathered.len() < GATHERED_LOG_BYTES { self.end() } else { self.close() }
    }

    /// Keeps a note until all that has been appended is durable.
    #[inline]
    pub fn hold(&mut self, to: ProcessId, note: &Note) {
        let before = self.promised.len();
        codec::encode_into(note, &mut self.promised);
        self.promises.push_back((self.end(), Promise::Note(to, self.promised.len() - before)));
    }

    /// Returns the position that it waits for, and the entry's index.
    pub fn hold_written(&mut self, range: RangeId, copy: CopyId, last: (Term, Link)) -> (Lsn, Index) {
        self.promises.push_back((self.end(), Promise::Written(range, copy, last)));
        (self.end(), last.1.at.index)
    }

    /// Learns what is durable. Returns how long that took, if there is more than before.
    pub fn poll(&mut self, now: Millis) -> Result<Option<Millis>, DiskError> {
        let before = std::mem::replace(&mut self.synced, self.wal.synced()?);
        // Before any promise that rests on it is released.
        if let Some((page, progress)) = self.page.as_mut().filter(|(_, written)| written.synced < self.synced)
        {
            progress.synced = self.synced;
            page.write(*progress)?;
        }
        Ok(self.waiting_since.take_if(|_| self.synced > before).map(|since| now - since))
    }

    /// Writes on the page. One that has no room for that is given up, so that a crash counts as a reboot.
    pub fn jot(
        &mut self,
        write: impl FnOnce(&mut dyn RunPage) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let Some((page, progress)) = &mut self.page else { return Ok(()) };
        if let Err(error) = write(&mut **page) {
            tracing::warn!(%error, "it keeps no page from now on");
            page.write(Progress { start: 0, follows: None, ..*progress })?;
            self.page = None;
        }
        Ok(())
    }

    /// While some is not known to be durable, whether [`Self::poll`] has news.
    pub fn progress(&mut self) -> Option<bool> {
        (self.end() > self.synced).then(|| self.wal.synced().ok() != Some(self.synced))
    }

    pub fn is_durable(&mut self) -> Result<bool, DiskError> {
        Ok(self.wal.synced()? >= self.end())
    }

    /// The range of the promise that is this many places from the front, if it is released and calls a copy.
    #[inline]
    pub fn peek_released(&self, places: usize) -> Option<RangeId> {
        match *self.promises.get(places)? {
            (lsn, Promise::Written(range, ..)) if lsn <= self.synced => Some(range),
            _ => None,
        }
    }

    #[inline]
    pub fn pop_released(&mut self) -> Option<Promise<&[u8]>> {
        match self.promises.pop_front_if(|(lsn, _)| *lsn <= self.synced) {
            Some((_, Promise::Note(to, bytes))) => {
                self.released_bytes += bytes;
                Some(Promise::Note(to, &self.promised[self.released_bytes - bytes..self.released_bytes]))
            }
            Some((_, Promise::Written(range, copy, last))) => Some(Promise::Written(range, copy, last)),
            None => {
                self.promised.drain(..std::mem::take(&mut self.released_bytes));
                self.promised.shrink_to(BATCH_BYTES.max(2 * self.promised.len()));
                None
            }
        }
    }

    /// Starts to sync what has been appended.
    pub fn submit(&mut self, now: Millis) {
        self.close();
        self.wal.submit();
        if self.end() > self.synced {
            self.waiting_since.get_or_insert(now);
        }
    }

    /// The same, but a slow disk gets its next sync only in the turn that learns of the last. What that one releases, such as a
    /// deposit, then does not wait for two.
    pub fn submit_in_turn(&mut self, now: Millis, is_slow: bool) {
        if !(is_slow && self.waiting_since.is_some()) {
            self.submit(now);
        }
    }

    pub fn release(&mut self, through: Lsn) {
        self.wal.release(through);
    }
}
