//! How a node keeps within its `--memory`.

use std::ffi::c_long;
use std::ops::RangeInclusive;

use mimalloc::{option_set, sys};

/// The part of the memory that keeps recent log entries for followers.
const LOG_SHARE: usize = 8;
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

pub struct Shares {
    pub store_bytes: usize,
    pub log_bytes: usize,
    pub piece_bytes: usize,
}

impl Shares {
    pub fn of(memory_bytes: usize) -> Self {
        let log_bytes = memory_bytes / LOG_SHARE;
        let overhead_bytes = OVERHEAD_BYTES.min(memory_bytes.saturating_sub(UNTAXED_BYTES) / 2);
        let piece_bytes = (memory_bytes / PIECE_SHARE).clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end());
        Self { store_bytes: memory_bytes - log_bytes - overhead_bytes, log_bytes, piece_bytes }
    }
}

/// Has a small node give freed memory back soon, and in small pieces.
pub fn tune_allocator(memory_bytes: usize) {
    if memory_bytes < HUGE_PAGES_FROM_BYTES {
        // A kernel that refuses this has no huge pages to turn off.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        option_set(sys::mi_option_arena_purge_min_size, SMALL_PURGE_KIB);
        option_set(sys::mi_option_purge_delay, SMALL_PURGE_DELAY_MS);
    }
}
