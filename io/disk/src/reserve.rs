//! What keeps a node going as its disk fills.
//!
//! First, writes are refused while there is still a margin for the log, a checkpoint and compaction. Rows that wait
//! for a checkpoint count as written, and they and the log are each kept to a part of the free space.
//! Second, if the disk fills all the same, ballast files are deleted to make room for deletes and restarts.
//! Last, background writes wait for space instead of failing, which looks to the node like a slow disk.
//!
//! Compaction has a ballast of its own, which goes whenever a merge that may drop rows lacks the room for a step. If that
//! is not enough it borrows from the other, but never all: it takes space long before it frees any, and it frees none
//! unless deletes can still be logged and saved. Neither grows back into the room that it was given.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::file_system::{Access, Capacity, FileSystem};
use crate::limits::*;
use crate::threads;
use crate::worker::Stop;
use crate::{Disk, faults};

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn most_table_bytes(margin_bytes: u64) -> u64 {
    (margin_bytes / TABLES_PER_MARGIN).min(TABLE_MAX_BYTES as u64)
}

/// The room in which a step of a merge is not cut short.
fn step_bytes(margin_bytes: u64) -> u64 {
    ROOM_PER_STEP * most_table_bytes(margin_bytes) + BALLAST_MIN_BYTES
}

fn ballast_bytes(stored_bytes: u64) -> u64 {
    (stored_bytes / 8).clamp(BALLAST_MIN_BYTES, BALLAST_MAX_BYTES)
}

fn unlent_bytes(stored_bytes: u64) -> u64 {
    (ballast_bytes(stored_bytes) / UNLENT_BALLAST_PART).max(BALLAST_MIN_BYTES)
}

struct Ballast {
    fs: Arc<dyn FileSystem>,
    path: PathBuf,
}

impl Ballast {
    fn held_bytes(&self) -> u64 {
        self.fs.metadata(&self.path).map_or(0, |file| file.bytes)
    }

    fn missing_bytes(&self, wanted_bytes: u64) -> u64 {
        wanted_bytes.saturating_sub(self.held_bytes())
    }

    fn grow(&self, bytes: u64) -> io::Result<()> {
        self.fs.open(&self.path, Access::Update)?.allocate(self.held_bytes(), bytes)
    }

    /// Returns how much of that it has given.
    fn lend(&self, bytes: u64, kept_bytes: u64) -> u64 {
        let held = self.held_bytes();
        let lent = bytes.min(held.saturating_sub(kept_bytes));
        let shrink = || self.fs.open(&self.path, Access::Write)?.set_length(held - lent);
        if lent > 0 && shrink().is_ok() { lent } else { 0 }
    }

    /// Returns whether there was one.
    fn give_up(&self) -> bool {
        self.fs.remove(&self.path).is_ok()
    }
}

pub struct Reserve {
    disk: Disk,
    for_writes: Ballast,
    for_compaction: Ballast,
    low: AtomicBool,
    tight: AtomicBool,
    /// The writes that are being repeated for want of space. Under a quota, the file system may show plenty.
    blocked: AtomicU64,
    free_bytes: AtomicU64,
    room_bytes: AtomicU64,
    /// The free space beyond the margin.
    pub spare_bytes: Arc<AtomicU64>,
    /// The log holds space that only a checkpoint lets it give back.
    pub is_log_long: AtomicBool,
}

impl Reserve {
    pub fn new(disk: &Disk) -> Self {
        let ballast = |name| Ballast { fs: disk.fs.clone(), path: disk.dir.join(name) };
        Self {
            disk: disk.clone(),
            for_writes: ballast("reserve"),
            for_compaction: ballast("reserve-compaction"),
            low: AtomicBool::new(false),
            tight: AtomicBool::new(false),
            blocked: AtomicU64::new(0),
            free_bytes: AtomicU64::new(0),
            room_bytes: AtomicU64::new(u64::MAX),
            spare_bytes: Arc::default(),
            is_log_long: AtomicBool::new(false),
        }
    }

    pub fn is_low(&self) -> bool {
        self.low.load(Ordering::Relaxed)
    }

    /// Whether space is low or soon may be, so that deletes should not wait.
    pub fn is_tight(&self) -> bool {
        self.is_low() || self.tight.load(Ordering::Relaxed)
    }

    /// The most that dead rows should take: no more than is left for live ones.
    pub fn most_dead_bytes(&self) -> u64 {
        if self.is_low() { 0 } else { self.spare_bytes.load(Ordering::Relaxed) }
    }

    /// As of the last refresh.
    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Ordering::Relaxed)
    }

    /// What buffers and the log are measured by: the free space, or the margin if that is more.
    pub fn room_bytes(&self) -> u64 {
        self.room_bytes.load(Ordering::Relaxed)
    }

    pub fn most_table_bytes(&self) -> io::Result<u64> {
        Ok(most_table_bytes(self.measure()?.0))
    }

    /// The margin, and the free space.
    fn measure(&self) -> io::Result<(u64, u64)> {
        if let Some((capacity, used)) = faults::small_disk(&self.disk.dir) {
            return Ok((capacity / 8, capacity.saturating_sub(used)));
        }
        let Capacity { total_bytes, free_bytes } = self.disk.fs.capacity(&self.disk.dir)?;
        if total_bytes == 0 {
            return Ok((MARGIN_MAX_BYTES, UNSIZED_FREE_BYTES));
        }
        let free_bytes = if faults::is_set(&self.disk.dir, faults::NO_SPACE) { 0 } else { free_bytes };
        Ok(((total_bytes / 8).min(MARGIN_MAX_BYTES), free_bytes))
    }

    /// Decides whether space is low, and grows the ballasts if there is room.
    pub fn refresh(&self, stored_bytes: u64, unsaved_bytes: u64) -> io::Result<()> {
        let (margin, free) = self.measure()?;
        let mut free = free.saturating_sub(unsaved_bytes);
        for (ballast, unlent) in [(&self.for_writes, unlent_bytes(stored_bytes)), (&self.for_compaction, 0)] {
            let missing = ballast.missing_bytes(ballast_bytes(stored_bytes));
            let urgent = ballast.missing_bytes(unlent).min(free.saturating_sub(BALLAST_MIN_BYTES) / 2);
            let growth = missing.min(free.saturating_sub(step_bytes(margin)) / 2).max(urgent);
            if growth > 0 {
                // A node without ballast is only less well prepared, and the next refresh tries again.
                ballast.grow(growth).ok();
            }
            // Space that a ballast gave up is not free for new writes.
            free = free.saturating_sub(missing);
        }
        self.free_bytes.store(free, Ordering::Relaxed);
        self.room_bytes.store(free.max(margin), Ordering::Relaxed);
        self.spare_bytes.store(free.saturating_sub(margin), Ordering::Relaxed);
        self.tight.store(free < TIGHT_MARGINS * margin, Ordering::Relaxed);
        let low = free < margin
            || self.blocked.load(Ordering::Relaxed) > 0
            || faults::is_set(&self.disk.dir, faults::NEARLY_FULL);
        if self.low.swap(low, Ordering::Relaxed) != low {
            tracing::warn!(nearly_full = low, "free disk space crossed its margin");
        }
        Ok(())
    }

    /// How many bytes a merge may write now. One that is not known to free any leaves
    /// half the margin to the writes that are already under way.
    pub fn room_for_merge(&self, stored_bytes: u64, frees_space: bool) -> io::Result<u64> {
        let (margin, free) = self.measure()?;
        let room = free.saturating_sub(self.for_writes.missing_bytes(ballast_bytes(stored_bytes)));
        let (step, unlent) = (step_bytes(margin), unlent_bytes(stored_bytes));
        if !frees_space {
            Ok(room.saturating_sub(margin / 2))
        } else if room >= step {
            Ok(room)
        } else if self.for_compaction.give_up() {
            self.room_for_merge(stored_bytes, frees_space)
        } else {
            let free = free + self.for_writes.lend(step.saturating_sub(free), unlent);
            Ok(free.saturating_sub(self.for_writes.missing_bytes(unlent)).min(step))
        }
    }

    /// Converting a file to a new key frees nothing, so it never uses the margin that writes rely on.
    pub fn check_room_to_convert(&self, bytes: u64) -> io::Result<()> {
        if self.room_for_merge(0, false)? < bytes { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// Repeats `write` for as long as it fails for want of space, or until `stop` is raised.
    pub fn persist<T>(&self, stop: &Stop, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.persist_until(|| stop.is_raised(), write)
    }

    pub fn persist_until<T>(
        &self,
        is_stopping: impl Fn() -> bool,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut is_blocked, mut waiting) = (false, false);
        let result = loop {
            match write() {
                Err(error) if is_full(&error) => {
                    self.blocked
                        .fetch_add(u64::from(!std::mem::replace(&mut is_blocked, true)), Ordering::Relaxed);
                    self.low.store(true, Ordering::Relaxed);
                    if self.for_writes.give_up() || self.for_compaction.give_up() {
                        tracing::warn!("the disk is full, so reserved space was given up");
                    } else if is_stopping() {
                        break Err(error);
                    } else {
                        if !std::mem::replace(&mut waiting, true) {
                            tracing::error!(dir = %self.disk.dir.display(), "the disk is full; waiting for space");
                        }
                        threads::sleep(RETRY_PAUSE);
                    }
                }
                result => break result,
            }
        };
        self.blocked.fetch_sub(u64::from(is_blocked), Ordering::Relaxed);
        result
    }
}
