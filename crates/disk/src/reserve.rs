//! What keeps a node going as its disk fills.
//!
//! First, writes are refused while there is still a margin for the log, a checkpoint and compaction.
//! Second, if the disk fills all the same, a ballast file is deleted to make room for deletes and restarts.
//! Last, background writes wait for space instead of failing, which looks to the node like a slow disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::faults;
use crate::worker::Stop;

/// The margin is an eighth of the file system, up to this much.
const MARGIN_MAX_BYTES: u64 = 1 << 30;
/// The ballast is a quarter of the stored data within these bounds, so that an empty node stays small.
const BALLAST_MIN_BYTES: u64 = 1 << 20;
const BALLAST_MAX_BYTES: u64 = 256 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

pub struct Reserve {
    data_dir: PathBuf,
    ballast: PathBuf,
    low: AtomicBool,
}

impl Reserve {
    pub fn new(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into(), ballast: data_dir.join("reserve"), low: AtomicBool::new(false) }
    }

    pub fn is_low(&self) -> bool {
        self.low.load(Ordering::Relaxed)
    }

    /// Measures the free space, and grows the ballast if there is room.
    pub fn refresh(&self, stored_bytes: u64) -> io::Result<()> {
        let disk = statvfs(&self.data_dir)?;
        let margin = (disk.f_blocks.saturating_mul(disk.f_frsize) / 8).min(MARGIN_MAX_BYTES);
        let wanted = (stored_bytes / 4).clamp(BALLAST_MIN_BYTES, BALLAST_MAX_BYTES);
        // Space that the ballast gave up is not free for new writes.
        let missing = wanted.saturating_sub(fs::metadata(&self.ballast).map_or(0, |ballast| ballast.len()));
        let low = disk.f_bavail.saturating_mul(disk.f_frsize) < margin + missing
            || faults::is_set(&self.data_dir, faults::NEARLY_FULL)
            || faults::is_set(&self.data_dir, faults::NO_SPACE);
        if self.low.swap(low, Ordering::Relaxed) != low {
            tracing::warn!(nearly_full = low, "free disk space crossed its margin");
        }
        if !low && missing > 0 {
            // A node without ballast is only less well prepared, and the next refresh tries again.
            self.grow_ballast(wanted).ok();
        }
        Ok(())
    }

    fn grow_ballast(&self, bytes: u64) -> io::Result<()> {
        let ballast = File::options().create(true).append(true).open(&self.ballast)?;
        Ok(fallocate(ballast, FallocateFlags::empty(), 0, bytes)?)
    }

    /// Repeats `write` for as long as it fails for want of space, or until `stop` is raised.
    pub fn persist<T>(&self, stop: &Stop, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_full(&error) => {
                    self.low.store(true, Ordering::Relaxed);
                    if fs::remove_file(&self.ballast).is_ok() {
                        tracing::warn!("the disk is full, so the reserve was given up");
                    } else if stop.is_raised() {
                        return Err(error);
                    } else {
                        thread::sleep(RETRY_PAUSE);
                    }
                }
                result => return result,
            }
        }
    }
}
