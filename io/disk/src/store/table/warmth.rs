//! Reads that mind the kernel's page cache, and whether the event loop should ask it for a block at all.
//!
//! A read that finds its block missing still starts the disk, and may have to reclaim memory first. That costs more
//! than handing the read to another thread. So while most blocks are missing the loop does not ask, and those
//! threads keep count in its place.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::file_system::{Caching, File};

/// It takes this many more misses than hits to stop asking, so one evicted table changes nothing.
const COLD_FROM: u32 = 64;

/// Recent misses less recent hits. Threads may lose each other's updates.
#[derive(Default)]
pub struct Warmth(AtomicU32);

impl Warmth {
    pub fn is_cold(&self) -> bool {
        self.0.load(Relaxed) >= COLD_FROM
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] unless all the bytes are in the kernel's cache.
    pub fn try_read(&self, file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let result = file.read_at(bytes, offset, Caching::OnlyIfWarm);
        self.note(result.is_ok());
        result
    }

    fn note(&self, was_warm: bool) {
        let misses = self.0.load(Relaxed);
        self.0.store(
            if was_warm { misses.saturating_sub(1) } else { (misses + 1).min(2 * COLD_FROM) },
            Relaxed,
        );
    }
}

#[test]
fn the_loop_stops_asking_while_most_blocks_are_missing_and_then_asks_again() {
    let warmth = Warmth::default();
    let is_cold_after = |warm_in_five: usize| {
        (0..1000).for_each(|read| warmth.note(read % 5 < warm_in_five));
        warmth.is_cold()
    };
    assert_eq!([3, 2, 0, 3].map(is_cold_after), [false, true, true, false]);
}
