//! Tells whether reads are reaching the disk.
//!
//! While the tables lie in the kernel's page cache, a lookup takes less time than handing it to another thread
//! would. A slow read alone does not show that this has ended, since it may have waited for a core. The
//! kernel's count of the bytes that this process has read from disks does.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, mem};

use crate::faults;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// After a read this slow the count is looked at at once, so that the next read does not wait too.
const SLOW_READ: Duration = Duration::from_micros(250);
const COLD_FOR: Duration = Duration::from_secs(2);

/// Only Linux tells.
fn disk_read_bytes() -> Option<u64> {
    let counters = fs::read_to_string("/proc/self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

pub struct ColdWatch {
    data_dir: PathBuf,
    look_at: Instant,
    read_bytes: Option<u64>,
    cold_until: Instant,
}

impl ColdWatch {
    pub fn new(data_dir: PathBuf) -> Self {
        let now = Instant::now();
        Self { data_dir, look_at: now, read_bytes: disk_read_bytes(), cold_until: now }
    }

    pub fn note_read(&mut self, began: Instant) {
        if began.elapsed() >= SLOW_READ {
            self.look_at = began;
        }
    }

    pub fn is_cold(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            let before = mem::replace(&mut self.read_bytes, disk_read_bytes());
            if before != self.read_bytes || faults::is_set(&self.data_dir, faults::COLD) {
                self.cold_until = now + COLD_FOR;
            }
        }
        now < self.cold_until
    }
}
