//! The write-ahead log: one stream of framed records, cut into sectors, kept in reused segment files.
//!
//! A position is an offset in that stream. The event loop frames records into a buffer; a sync thread takes
//! all that has been submitted, writes it and syncs once, so batches grow by themselves as load rises.

mod frame;
mod replay;
mod sector;
mod segments;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use countersign_types::disk::{DiskError, Lsn, Wal};
use countersign_types::rate::Gathering;

use crate::Wake;
use crate::folder::Folder;
use crate::limits::*;
use crate::reserve::Reserve;
use crate::worker::{Stop, Worker, lock};
use segments::Segments;
use writer::Writer;

pub const FOLDER: &str = "wal";

/// Exists from when damage is found until a later record is durable. Without it, a second crash before the
/// node had recorded the damage would leave a shortened log that looks intact.
const DAMAGE_MARK: &str = "not-intact";

/// A sync costs the kernel as much as some twenty writes cost the node. Its sources are the turns that it serves.
const SYNCS: Gathering = Gathering {
    free_sources: 1,
    gap_per_source: Duration::from_micros(500),
    most_gap: Duration::from_millis(1),
};

struct Shared {
    folder: Arc<Folder>,
    reserve: Arc<Reserve>,
    wake: Wake,
    /// What waits for the next sync, and the number of turns that it came from.
    submitted: Mutex<(Vec<u8>, u32)>,
    synced: AtomicU64,
    released: Arc<AtomicU64>,
    failure: OnceLock<DiskError>,
}

impl Shared {
    fn sync_batches(&self, segments: Segments, mut marked: bool, stop: &Stop) -> io::Result<()> {
        let start = self.synced.load(Ordering::Acquire);
        let mut writer = Writer::start(self.folder.clone(), self.reserve.clone(), segments, start, stop)?;
        let (mut batch, mut gap) = (Vec::new(), Duration::ZERO);
        while !stop.is_raised() {
            let turns;
            (batch, turns) = mem::replace(&mut *lock(&self.submitted), (batch, 0));
            if batch.is_empty() {
                thread::park();
                continue;
            }
            let began = Instant::now();
            writer.write_and_sync(&batch, stop)?;
            if mem::take(&mut marked) {
                self.folder.remove(DAMAGE_MARK)?;
                self.folder.sync_names()?;
            }
            self.synced.fetch_add(batch.len() as u64, Ordering::Release);
            (self.wake)();
            batch.clear();
            batch.shrink_to(KEPT_BUFFER_BYTES);
            gap = SYNCS.gap(gap, turns);
            thread::sleep(gap.saturating_sub(began.elapsed()));
        }
        Ok(())
    }
}

/// Visits the records of a log that is not open.
pub fn peek(dir: &Path, folder: &Arc<Folder>, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
    let segments = Segments::list(folder.clone(), Arc::new(Reserve::new(dir)), Arc::default())?;
    replay::replay(folder, segments.live(), from, visit).map(drop)
}

/// The [`Wal`] in `DIR/wal`.
pub struct DirWal {
    /// Started by `replay`, which finds where writing continues.
    syncer: Option<Worker>,
    shared: Arc<Shared>,
    buffer: Vec<u8>,
    end: Lsn,
}

impl DirWal {
    pub(crate) fn open(dir: &Path, reserve: Arc<Reserve>, wake: Wake) -> Result<Self, DiskError> {
        let shared = Shared {
            folder: Arc::new(Folder::open(dir, FOLDER, |_| Ok(()))?),
            reserve,
            wake,
            submitted: Mutex::default(),
            synced: AtomicU64::new(0),
            released: Arc::default(),
            failure: OnceLock::new(),
        };
        Ok(Self { syncer: None, shared: Arc::new(shared), buffer: Vec::new(), end: 0 })
    }

    fn recover(&mut self, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> io::Result<bool> {
        let shared = self.shared.clone();
        let folder = &shared.folder;
        shared.released.store(from, Ordering::Relaxed);
        let mut segments = Segments::list(folder.clone(), shared.reserve.clone(), shared.released.clone())?;
        let outcome = replay::replay(folder, segments.live(), from, visit)?;
        if let Some(lost) = outcome.lost {
            tracing::warn!(position = outcome.end, "the log is damaged, and was cut short");
            shared.reserve.persist(&Stop::raised(), || {
                folder.create(DAMAGE_MARK)?;
                lost.iter().try_for_each(|segment| folder.keep_aside(&segment.name()))
            })?;
            folder.sync_names()?;
        }
        let marked = folder.path(DAMAGE_MARK).try_exists()?;
        self.end = outcome.end;
        shared.synced.store(outcome.end, Ordering::Release);
        // A log with no segment passes for a wiped one once there is a checkpoint. Any other segment is left
        // to the sync thread, which can wait for space.
        if segments.live().is_empty() {
            segments.begin(self.end, &Stop::raised())?;
        }
        self.syncer = Some(Worker::spawn("wal-sync", move |stop| {
            if let Err(error) = shared.sync_batches(segments, marked, stop) {
                shared.failure.get_or_init(|| shared.folder.error(&error));
                (shared.wake)();
            }
        })?);
        Ok(!marked)
    }
}

impl Wal for DirWal {
    fn replay(&mut self, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> Result<bool, DiskError> {
        assert!(self.syncer.is_none(), "the log is replayed only once");
        self.recover(from, visit).map_err(|error| self.shared.folder.error(&error))
    }

    fn append(&mut self, record: &[u8]) -> Lsn {
        self.end = frame::append(&mut self.buffer, self.end, record);
        self.end
    }

    fn end(&self) -> Lsn {
        self.end
    }

    fn submit(&mut self) {
        if self.buffer.is_empty() {
            return;
        }
        let mut submitted = lock(&self.shared.submitted);
        if submitted.1 == 0 {
            mem::swap(&mut submitted.0, &mut self.buffer);
        } else {
            submitted.0.append(&mut self.buffer);
        }
        submitted.1 += 1;
        drop(submitted);
        self.syncer.as_ref().expect("the log is replayed before any append").thread().unpark();
    }

    fn synced(&mut self) -> Result<Lsn, DiskError> {
        match self.shared.failure.get() {
            Some(failure) => Err(failure.clone()),
            None => Ok(self.shared.synced.load(Ordering::Acquire)),
        }
    }

    fn release(&mut self, through: Lsn) {
        self.shared.released.fetch_max(through, Ordering::Relaxed);
    }
}
