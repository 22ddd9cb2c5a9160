//! The log's files: their names, their order, and their reuse.
//!
//! A sync is cheapest when it changes no file-system metadata, so a segment is filled with zeros before its
//! first use and renamed for each later one. Every use has a new generation, which overrides all earlier
//! ones from its start position on. Each start of the process begins a segment, and that is how a torn
//! tail is cut off without being touched. It also draws the salt that all its segments bear in their names, so the
//! positions of a torn tail are written again under another key.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use countersign_types::disk::Lsn;
use countersign_types::encryption::DiskKeys;

use super::sector::{PAYLOAD_BYTES, SECTOR_BYTES};
use crate::encryption::Keying;
use crate::file_system::{Access, DIRECT_ALIGNMENT, File, Hint};
use crate::folder::Folder;
use crate::limits::*;
use crate::queue::WorkQueue;
use crate::reserve::{Reserve, is_full};
use crate::threads::{self, Spawned, lock};
use crate::worker::Stop;

/// A new segment is half as large as the log then is, within these bounds. An idle node keeps two of the least.
/// Beginning one holds up a sync for some milliseconds, so a busy node's are as large as they can be.
const SEGMENT_MIN_BYTES: u64 = 256 << 10;
const SEGMENT_MAX_BYTES: u64 = 32 << 20;
/// On a disk with little room, it is at most twice this part of that.
const SEGMENT_ROOM_PART: u64 = 32;
const _: () = assert!(SEGMENT_MAX_BYTES / SECTOR_BYTES as u64 <= 1 << 16, "a sector's index has 16 bits");

const ZEROS_BYTES: usize = 128 << 10;
const SPARE_DRAFT: &str = "spare.draft";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    /// Zero for a file that has never been used.
    pub generation: u64,
    pub start: Lsn,
    /// The size is in the name so that a truncated file is noticed.
    pub bytes: u64,
    pub keying: Option<Keying>,
}

impl Segment {
    pub fn name(&self) -> String {
        let keying = self.keying.map_or(String::new(), |it| format!("-{}-{}", it.key, hex::encode(it.salt)));
        format!("{:010}-{}-{}{keying}.log", self.generation, self.start, self.bytes)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_suffix(".log")?.split('-');
        // Parsing as signed leaves room to add to each number.
        let mut next = || u64::try_from(fields.next()?.parse::<i64>().ok()?).ok();
        let (generation, start, bytes) = (next()?, next()?, next()?);
        let keying =
            hex::FromHex::from_hex(fields.collect::<String>()).ok().map(|it| Keying::from_bytes(&it));
        let segment = Self { generation, start, bytes, keying };
        let sized = segment.bytes.is_power_of_two()
            && (SEGMENT_MIN_BYTES..=SEGMENT_MAX_BYTES).contains(&segment.bytes);
        (sized && segment.name() == name).then_some(segment)
    }

    /// Whether it holds anything that is plain or under an older key. Reusing it would overwrite only some of that.
    pub fn is_outdated(&self, keys: &DiskKeys) -> bool {
        self.generation > 0 && self.keying.map(|it| it.key) != keys.newest_id()
    }

    /// How much of the stream fits.
    pub fn capacity(&self) -> usize {
        self.bytes as usize / SECTOR_BYTES * PAYLOAD_BYTES
    }
}

/// A sync waits for all that its disk has been given, so the zeros go a little at a time, with a `pause` between.
fn create_spare(folder: &Folder, bytes: u64, mut pause: impl FnMut()) -> io::Result<Segment> {
    let spare = Segment { generation: 0, start: 0, bytes, keying: None };
    let (file, zeros) = (folder.create(SPARE_DRAFT)?, vec![0; ZEROS_BYTES + DIRECT_ALIGNMENT]);
    file.hint(Hint::DirectWrites);
    let zeros = &zeros[zeros.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT..][..ZEROS_BYTES];
    let filled = (0..bytes).step_by(ZEROS_BYTES).try_for_each(|at| {
        if at >= SEGMENT_MIN_BYTES {
            pause();
        }
        file.append(zeros)
    });
    match filled {
        Ok(()) => folder.sync(&file).and_then(|()| folder.rename(SPARE_DRAFT, &spare.name())).map(|()| spare),
        Err(error) => folder.remove(SPARE_DRAFT).and(Err(error)),
    }
}

/// A spare that a thread of its own fills in step with the log, so that no sync waits for it.
struct Spare {
    thread: Spawned,
    filled: Arc<Mutex<Option<io::Result<Segment>>>>,
    /// Each item ends one pause, and closing it ends them all.
    steps: Arc<WorkQueue<()>>,
    bytes: u64,
    allowed_bytes: u64,
}

impl Spare {
    fn begin(folder: Arc<Folder>, bytes: u64) -> io::Result<Self> {
        let (steps, filled) = (Arc::<WorkQueue<_>>::default(), Arc::<Mutex<_>>::default());
        let (pauses, outcome) = (steps.clone(), filled.clone());
        let fill = move || *lock(&outcome) = Some(create_spare(&folder, bytes, || _ = pauses.take()));
        Ok(Self {
            thread: threads::spawn("wal-spare", fill)?,
            filled,
            steps,
            bytes,
            allowed_bytes: SEGMENT_MIN_BYTES,
        })
    }

    fn finish(self) -> Option<io::Result<Segment>> {
        self.steps.close();
        drop(self.thread);
        lock(&self.filled).take()
    }
}

pub struct Segments {
    folder: Arc<Folder>,
    reserve: Arc<Reserve>,
    released: Arc<AtomicU64>,
    /// In order of both generation and start.
    live: Vec<Segment>,
    free: VecDeque<Segment>,
    spare: Option<Spare>,
    generation: u64,
    /// Of every segment that this start begins.
    pub keying: Option<Keying>,
}

impl Segments {
    pub fn list(folder: Arc<Folder>, reserve: Arc<Reserve>, released: Arc<AtomicU64>) -> io::Result<Self> {
        let mut found: Vec<_> = folder.names()?.iter().filter_map(|name| Segment::parse(name)).collect();
        found.sort();
        let (live, free) = Default::default();
        let keying = Keying::fresh(&folder.disk.keys);
        let mut segments = Self { folder, reserve, released, live, free, spare: None, generation: 0, keying };
        for segment in found {
            if segment.generation == 0 {
                segments.free.push_back(segment);
            } else {
                segments.push(segment);
            }
        }
        Ok(segments)
    }

    pub fn live(&self) -> &[Segment] {
        &self.live
    }

    fn push(&mut self, segment: Segment) {
        let overridden = self.live.partition_point(|older| older.start < segment.start);
        self.free.extend(self.live.drain(overridden..));
        self.generation = segment.generation;
        self.live.push(segment);
    }

    /// Begins a segment at `start`. Its name is durable before anything is written to it, so a crash leaves
    /// either a released segment or an empty new one.
    pub fn begin(&mut self, start: Lsn, stop: &Stop) -> io::Result<(Segment, File)> {
        let old = self.reserve.clone().persist(stop, || self.take_free())?;
        let segment =
            Segment { generation: self.generation + 1, start, bytes: old.bytes, keying: self.keying };
        self.folder.rename(&old.name(), &segment.name())?;
        self.folder.sync_names()?;
        self.push(segment);
        let (length, room_bytes) = (start - self.live[0].start, self.reserve.room_bytes());
        let released = self.released.load(Ordering::Relaxed);
        let ended = self.live.iter().rev().skip(1).map(|it| it.capacity() as u64);
        if ended.sum::<u64>().saturating_sub(length) >= STRANDED_MAX_BYTES
            || start.saturating_sub(released) >= room_bytes / UNSAVED_ROOM_PART
            || self
                .live
                .windows(2)
                .any(|pair| pair[0].is_outdated(&self.folder.disk.keys) && pair[1].start > released)
        {
            self.reserve.is_log_long.store(true, Ordering::Relaxed);
        }
        if self.free.is_empty() && self.spare.is_none() {
            let bytes = (length / 2).min(room_bytes / SEGMENT_ROOM_PART);
            let bytes = bytes.clamp(SEGMENT_MIN_BYTES, SEGMENT_MAX_BYTES).next_power_of_two();
            self.spare = Some(Spare::begin(self.folder.clone(), bytes)?);
        }
        let file = self.folder.open_file(&segment.name(), Access::Write)?;
        file.hint(Hint::DirectWrites);
        Ok((segment, file))
    }

    /// The spare is to be ready when the last segment is three quarters full.
    pub fn note_filled(&mut self, filled_bytes: usize) {
        let Some((spare, last)) = self.spare.as_mut().zip(self.live.last()) else { return };
        while spare.allowed_bytes < spare.bytes * filled_bytes as u64 * 4 / (3 * last.capacity() as u64) {
            spare.steps.give(());
            spare.allowed_bytes += ZEROS_BYTES as u64;
        }
    }

    /// Sets the segments that are released aside for reuse, and deletes those that are outdated or that the disk cannot spare.
    pub fn collect(&mut self) -> io::Result<()> {
        let released = self.released.load(Ordering::Relaxed);
        let done = self.live.windows(2).take_while(|pair| pair[1].start <= released).count();
        self.free.extend(self.live.drain(..done));
        while let Some(at) = self.free.iter().position(|free| free.is_outdated(&self.folder.disk.keys)) {
            self.folder.remove(&self.free[at].name())?;
            self.free.remove(at);
        }
        let most_bytes = FREE_MAX_BYTES.min(self.reserve.room_bytes() / UNSAVED_ROOM_PART);
        while self.free.iter().map(|free| free.bytes).sum::<u64>() > most_bytes
            && let Some(segment) = self.free.pop_front()
        {
            self.folder.remove(&segment.name())?;
        }
        Ok(())
    }

    fn take_free(&mut self) -> io::Result<Segment> {
        self.collect()?;
        while let Some(segment) = self.free.pop_front() {
            let file = self.folder.metadata(&segment.name())?;
            // A file with a second name has been kept aside, and must not be overwritten.
            if file.links == 1 && file.bytes == segment.bytes {
                return Ok(segment);
            }
            self.folder.remove(&segment.name())?;
        }
        match self.spare.take().and_then(Spare::finish) {
            Some(Ok(spare)) => Ok(spare),
            Some(Err(error)) if !is_full(&error) => Err(error),
            _ => create_spare(&self.folder, SEGMENT_MIN_BYTES, || ()),
        }
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        self.spare.take().map(Spare::finish);
    }
}
