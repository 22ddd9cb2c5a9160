//! Tells whether reads are reaching the disk.
//!
//! While the tables lie in the kernel's page cache, a lookup takes less time than handing it to another thread
//! would. A slow read alone does not show that this has ended, since it may have waited for a core. The
//! kernel's count of the bytes that a thread has read from disks does. The count for the whole process would
//! mislead: threads that only write make the file system read its own blocks now and then.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, mem};

use crate::worker::lock;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// After a read this slow the count is looked at at once, so that the next read does not wait too.
const SLOW_READ: Duration = Duration::from_micros(250);
const COLD_FOR: Duration = Duration::from_secs(2);

/// Only Linux tells.
fn disk_read_bytes() -> Option<u64> {
    let counters = fs::read_to_string("/proc/thread-self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

/// When any of a store's reading threads last found that it had waited for the disk.
pub type ColdAt = Arc<Mutex<Option<Instant>>>;

/// Belongs to one thread.
pub struct ColdWatch {
    shared: ColdAt,
    look_at: Instant,
    read_bytes: Option<u64>,
    was_cold: bool,
}

impl ColdWatch {
    pub fn new(shared: ColdAt) -> Self {
        Self { shared, look_at: Instant::now(), read_bytes: disk_read_bytes(), was_cold: false }
    }

    pub fn note_read(&mut self, began: Instant) {
        if began.elapsed() >= SLOW_READ {
            self.look_at = began;
        }
    }

    /// Also tells the other threads what this one has met.
    pub fn look(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            let has_read = mem::replace(&mut self.read_bytes, disk_read_bytes()) != self.read_bytes;
            let mut cold_at = lock(&self.shared);
            if has_read {
                *cold_at = Some(now);
            }
            self.was_cold = cold_at.is_some_and(|at| now < at + COLD_FOR);
        }
        self.was_cold
    }
}
