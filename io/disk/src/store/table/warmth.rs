//! Reads that mind the kernel's page cache, and whether the event loop should ask it for a block at all.
//!
//! A read that finds its block missing still starts the disk, and may have to reclaim memory first. That costs more
//! than handing the read to another thread. So while most blocks are missing the loop does not ask, and those
//! threads keep count in its place.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// It takes this many more misses than hits to stop asking, so one evicted table changes nothing.
const COLD_FROM: u32 = 64;

/// Recent misses less recent hits. Threads may lose each other's updates.
#[derive(Default)]
pub struct Warmth(AtomicU32);

impl Warmth {
    pub fn is_cold(&self) -> bool {
        self.0.load(Relaxed) >= COLD_FROM
    }

    /// Fails with [`ErrorKind::WouldBlock`] unless all the bytes are in the kernel's cache.
    pub fn try_read(&self, file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let result = read_warm(file, bytes, offset);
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

/// Leaves nothing in the page cache that was not there, if the kernel knows how.
pub fn read_once(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        const DONTCACHE: rustix::io::ReadWriteFlags = rustix::io::ReadWriteFlags::from_bits_retain(0x80);
        if rustix::io::preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, DONTCACHE) == Ok(bytes.len())
        {
            return Ok(());
        }
    }
    file.read_exact_at(bytes, offset)
}

/// Where the kernel cannot tell, as on a file system in memory, it just reads.
fn read_warm(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    match rustix::io::preadv2(
        file,
        &mut [io::IoSliceMut::new(bytes)],
        offset,
        rustix::io::ReadWriteFlags::NOWAIT,
    ) {
        Ok(read) if read == bytes.len() => return Ok(()),
        Ok(_) | Err(rustix::io::Errno::AGAIN) => return Err(ErrorKind::WouldBlock.into()),
        Err(_) => {}
    }
    file.read_exact_at(bytes, offset)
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
