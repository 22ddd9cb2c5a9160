//! How a node keeps within its `--memory`.

use std::ffi::c_long;
use std::hint::black_box;
use std::ops::RangeInclusive;
use std::time::Duration;
use std::{fs, io, thread};

use countersign_node::PINNED_LOG_FACTOR;
use mimalloc::{option_set, sys};

/// The part of the memory for log entries. The logs fill it only while applying or storing them is behind, and
/// otherwise keep to a part of it, but to no less than a follower misses in a short pause.
const LOG_SHARE: usize = 8;
const LEAST_LOG_BYTES: usize = 8 << 20;
/// The part of the memory that links may take besides, while peers send or read too slowly.
pub const LINK_SHARE: usize = 4;
/// Large pieces copy a range in fewer round trips, but a node holds a few dozen while it sends and receives.
const PIECE_SHARE: usize = 1024;
const PIECE_BYTES: RangeInclusive<usize> = 256 << 10..=1 << 20;
/// The program itself, its links, and pages that the allocator has only partly filled. A very small setting is
/// passed whatever the caches give up, so they give up nothing from their first part.
const OVERHEAD_BYTES: usize = 48 << 20;
const UNTAXED_BYTES: usize = 32 << 20;

/// Huge pages make a large node faster. They are taken and given back only whole, which wastes tens of MiB.
const HUGE_PAGES_FROM_BYTES: usize = 512 << 20;
const SMALL_PURGE_KIB: c_long = 64;
const SMALL_PURGE_DELAY_MS: c_long = 100;
/// A large node gives memory back when it has too much, and otherwise only after hours.
const LARGE_PURGE_DELAY_MS: c_long = 3_600_000;
/// The allocator grows by pieces of this size, and one is kept ready once the node has shown itself to be busy.
const GROWTH_BYTES: usize = 32 << 20;
const BUSY_BYTES: usize = 96 << 20;
const READY_EVERY: Duration = Duration::from_millis(50);

pub struct Shares {
    pub store_bytes: usize,
    pub log_bytes: usize,
    pub piece_bytes: usize,
}

impl Shares {
    pub fn of(memory_bytes: usize) -> Self {
        let log_share = memory_bytes / LOG_SHARE;
        let log_bytes = (log_share / PINNED_LOG_FACTOR).max(log_share.min(LEAST_LOG_BYTES));
        let overhead_bytes = OVERHEAD_BYTES.min(memory_bytes.saturating_sub(UNTAXED_BYTES) / 2);
        let piece_bytes = (memory_bytes / PIECE_SHARE).clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end());
        Self { store_bytes: memory_bytes - log_share - overhead_bytes, log_bytes, piece_bytes }
    }
}

/// Has a small node give freed memory back soon, and in small pieces, and a large one keep some ready.
pub fn tune_allocator(memory_bytes: usize) -> io::Result<()> {
    if memory_bytes >= HUGE_PAGES_FROM_BYTES {
        option_set(sys::mi_option_purge_delay, LARGE_PURGE_DELAY_MS);
        option_set(sys::mi_option_arena_purge_immediate_size, (memory_bytes >> 10) as c_long);
        thread::Builder::new().name("memory".into()).spawn(move || keep_memory_ready(memory_bytes))?;
    } else {
        // A kernel that refuses this has no huge pages to turn off.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        option_set(sys::mi_option_arena_purge_min_size, SMALL_PURGE_KIB);
        option_set(sys::mi_option_purge_delay, SMALL_PURGE_DELAY_MS);
    }
    Ok(())
}

/// The first use of a huge page can take a virtual machine 6 ms, so this thread uses it before the event loop does.
fn keep_memory_ready(memory_bytes: usize) {
    let page_bytes = rustix::param::page_size();
    while let Some(resident_bytes) = resident_pages().map(|pages| pages * page_bytes) {
        if resident_bytes > memory_bytes {
            mimalloc::collect(true);
        } else if resident_bytes >= BUSY_BYTES && resident_bytes + 2 * GROWTH_BYTES <= memory_bytes {
            // This is the lowest free piece, which the allocator hands out next. Mostly it is ready already.
            let mut piece = Box::<[u8]>::new_uninit_slice(GROWTH_BYTES);
            piece.iter_mut().step_by(page_bytes).for_each(|byte| _ = byte.write(0));
            black_box(piece);
        }
        thread::sleep(READY_EVERY);
    }
}

/// Only Linux tells.
fn resident_pages() -> Option<usize> {
    fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}
