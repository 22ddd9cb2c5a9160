//! The write-ahead log: one stream of framed records, cut into sectors, kept in reused segment files.
//!
//! A position is an offset in that stream. The event loop frames records into a buffer; a sync thread takes
//! all that has been submitted, writes it and syncs once, so batches grow by themselves as load rises.

mod frame;
mod replay;
mod sector;
mod segments;
mod writer;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;
use std::{io, mem};

use countersign_types::disk::{DiskError, Lsn, Reread, Wal};
use countersign_types::encryption::DiskKeys;
use countersign_types::rate::Gathering;

use crate::encryption::{Cipher, conversion};
use crate::folder::Folder;
use crate::limits::*;
use crate::reserve::Reserve;
use crate::threads::{self, lock};
use crate::worker::{Stop, Worker};
use crate::{Disk, Wake, aside};
use sector::{PAYLOAD_BYTES, SECTOR_BYTES};
use segments::{Segment, Segments};
use writer::Writer;

pub const FOLDER: &str = "wal";

/// Exists from when damage is found until a later record is durable. Without it, a second crash before the
/// node had recorded the damage would leave a shortened log that looks intact.
const DAMAGE_MARK: &str = "not-intact";

/// A sync costs the kernel as much as some twenty writes cost the node. Its sources are the buffers that it takes.
const SYNCS: Gathering = Gathering {
    free_sources: 1,
    gap_per_source: Duration::from_micros(500),
    most_gap: Duration::from_millis(1),
};

/// A turn's buffer goes to the sync thread as it is, and comes back empty.
#[derive(Default)]
struct Buffers {
    submitted: Vec<Vec<u8>>,
    empty: Vec<Vec<u8>>,
}

struct Shared {
    folder: Arc<Folder>,
    reserve: Arc<Reserve>,
    wake: Wake,
    buffers: Mutex<Buffers>,
    synced: AtomicU64,
    released: Arc<AtomicU64>,
    failure: OnceLock<DiskError>,
}

impl Shared {
    fn sync_batches(&self, segments: Segments, mut marked: bool, stop: &Stop) -> io::Result<()> {
        let start = self.synced.load(Ordering::Acquire);
        let cipher = Cipher::of(segments.keying, &self.folder.disk.keys)?;
        let mut writer = Writer::start(self.folder.clone(), self.reserve.clone(), segments, start, stop)?;
        let (mut batch, mut gap) = (Vec::new(), Duration::ZERO);
        while !stop.is_raised() {
            mem::swap(&mut lock(&self.buffers).submitted, &mut batch);
            if batch.is_empty() {
                writer.segments.collect()?;
                threads::park();
                continue;
            }
            let (began, turns, mut bytes) = (threads::now(), batch.len() as u32, 0);
            for mut buffer in batch.drain(..) {
                if let Some(cipher) = &cipher {
                    frame::encrypt(&mut buffer, self.synced.load(Ordering::Relaxed) + bytes, cipher);
                }
                writer.add(&buffer, stop)?;
                bytes += buffer.len() as u64;
                buffer.clear();
                let mut buffers = lock(&self.buffers);
                if buffer.capacity() <= 2 * LOG_BUFFER_BYTES && buffers.empty.len() < KEPT_LOG_BUFFERS {
                    buffers.empty.push(buffer);
                }
            }
            writer.sync(stop)?;
            if mem::take(&mut marked) {
                self.folder.remove(DAMAGE_MARK)?;
                self.folder.sync_names()?;
            }
            self.synced.fetch_add(bytes, Ordering::Release);
            (self.wake)();
            gap = SYNCS.gap(gap, turns);
            threads::sleep(gap.saturating_sub(threads::since(began)));
        }
        Ok(())
    }
}

/// Visits the records of a log that is not open.
pub fn peek(folder: &Arc<Folder>, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
    let segments = Segments::list(folder.clone(), Arc::new(Reserve::new(&folder.disk)), Arc::default())?;
    replay::replay(folder, segments.live(), from, visit).map(drop)
}

/// The records that can still be decrypted in a segment's file, wherever it is damaged.
pub fn sound_records(keys: &DiskKeys, name: &str, file: Vec<u8>) -> io::Result<Vec<u8>> {
    let Some(Segment { start, keying: Some(keying), .. }) = Segment::parse(name) else { return Ok(file) };
    let payloads =
        file.as_chunks::<SECTOR_BYTES>().0.iter().flat_map(|it| &it[SECTOR_BYTES - PAYLOAD_BYTES..]);
    Ok(frame::sound_records(&payloads.copied().collect::<Vec<_>>(), start, &Cipher::new(keying, keys)?))
}

/// The [`Wal`] in `DIR/wal`.
pub struct DirWal {
    converter: Option<Worker>,
    /// Started by `replay`, which finds where writing continues.
    syncer: Option<Worker>,
    shared: Arc<Shared>,
    /// The segments that `replay` read, and the number of records that it found.
    replayed: (Vec<Segment>, usize),
    unsubmitted: Vec<Vec<u8>>,
    end: Lsn,
    is_encrypted: bool,
}

impl DirWal {
    pub(crate) fn open(disk: &Disk, reserve: Arc<Reserve>, wake: Wake) -> Result<Self, DiskError> {
        let shared = Shared {
            folder: Arc::new(Folder::open(disk, FOLDER, |_| Ok(()))?),
            reserve,
            wake,
            buffers: Mutex::default(),
            synced: AtomicU64::new(0),
            released: Arc::default(),
            failure: OnceLock::new(),
        };
        let (shared, is_encrypted) = (Arc::new(shared), disk.keys.newest().is_some());
        Ok(Self {
            converter: None,
            syncer: None,
            shared,
            replayed: Default::default(),
            unsubmitted: Vec::new(),
            end: 0,
            is_encrypted,
        })
    }

    fn recover(&mut self, from: Lsn, visit: &mut dyn FnMut(&[u8])) -> io::Result<bool> {
        let shared = self.shared.clone();
        let folder = &shared.folder;
        shared.released.store(from, Ordering::Relaxed);
        let mut segments = Segments::list(folder.clone(), shared.reserve.clone(), shared.released.clone())?;
        let mut count = 0;
        let outcome = replay::replay(folder, segments.live(), from, &mut |record| {
            count += 1;
            visit(record)
        })?;
        if let Some(lost) = outcome.lost {
            tracing::warn!(position = outcome.end, "the log is damaged, and was cut short");
            shared.reserve.persist(&Stop::raised(), || {
                folder.create(DAMAGE_MARK)?;
                lost.iter().try_for_each(|segment| aside::keep(folder, &segment.name()))
            })?;
            folder.sync_names()?;
        }
        let marked = folder.has(DAMAGE_MARK)?;
        // The sync thread is about to reuse any that begin later.
        let read = segments.live().iter().copied().filter(|segment| segment.start < outcome.end);
        (self.end, self.replayed) = (outcome.end, (read.collect(), count));
        shared.synced.store(outcome.end, Ordering::Release);
        // A log with no segment passes for a wiped one once there is a checkpoint. Any other segment is left
        // to the sync thread, which can wait for space.
        if segments.live().is_empty() {
            segments.begin(self.end, &Stop::raised())?;
        }
        // The sync thread asks for the checkpoint that releases the outdated segments, and then deletes them.
        let watched = folder.clone();
        self.converter = conversion::spawn(folder.clone(), move |_| {
            let is_outdated =
                |name: &String| Segment::parse(name).is_some_and(|it| it.is_outdated(&watched.disk.keys));
            Ok(!watched.names()?.iter().any(is_outdated))
        })?;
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

    fn reread(&mut self, from: Lsn) -> Reread {
        let (folder, (segments, count)) = (self.shared.folder.clone(), mem::take(&mut self.replayed));
        Box::new(move |visit| {
            let mut seen = 0;
            let mut visit = |record: &[u8]| {
                seen += 1;
                (seen <= count).then(|| visit(record));
            };
            replay::replay(&folder, &segments, from, &mut visit).map_err(|error| folder.error(&error))?;
            if seen < count {
                Err(DiskError::Failed("the log has changed since it was read".into()))
            } else {
                Ok(())
            }
        })
    }

    fn append(&mut self, record: &[u8]) -> Lsn {
        if self.unsubmitted.last().is_none_or(|buffer| buffer.len() >= LOG_BUFFER_BYTES) {
            self.unsubmitted.push(lock(&self.shared.buffers).empty.pop().unwrap_or_default());
        }
        self.end = frame::append(
            self.unsubmitted.last_mut().expect("there is one"),
            self.end,
            record,
            self.is_encrypted,
        );
        self.end
    }

    fn end(&self) -> Lsn {
        self.end
    }

    fn submit(&mut self) {
        if self.unsubmitted.is_empty() {
            return;
        }
        lock(&self.shared.buffers).submitted.append(&mut self.unsubmitted);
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
        self.syncer.iter().for_each(|syncer| syncer.thread().unpark());
    }
}
