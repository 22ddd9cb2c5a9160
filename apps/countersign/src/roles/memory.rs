//! How a node keeps within its `--memory`.

use std::cell::Cell;
use std::ffi::c_long;
use std::hint::black_box;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use countersign_node::{Options, PINNED_LOG_FACTOR};
use mimalloc::{option_set, sys};

/// The part of the memory for log entries. The logs fill it only while applying or storing them is behind, and
/// otherwise keep to a part of it, but to no less than a follower misses in a short pause.
const LOG_SHARE: usize = 8;
const LEAST_LOG_BYTES: usize = 8 << 20;
/// The part of the memory that links may take besides, while peers send or read too slowly.
pub const LINK_SHARE: usize = 4;
/// The change feed's records cost little while they fit in this part of the memory, which at 1 GiB is two busy beats.
const FEED_SHARE: usize = 8;
/// Large pieces copy a range in fewer round trips, but a node holds a few dozen while it sends and receives.
const PIECE_SHARE: usize = 1024;
const PIECE_BYTES: RangeInclusive<usize> = 256 << 10..=1 << 20;
/// The program itself, its links, entries that are under way, and pages that the allocator has only partly filled.
const OVERHEAD_BYTES: usize = 80 << 20;
/// The most that those entries may weigh: this part of the memory, up to a size that no network needs more than.
const PENDING_EIGHTHS: usize = 3;
const MOST_PENDING_BYTES: usize = 256 << 20;
/// Freed memory goes back to the kernel at once when the node is this near its setting, or within a quarter of it.
const MARGIN_BYTES: usize = 48 << 20;

/// Huge pages make a large node faster. They are taken and given back only whole, which wastes tens of MiB.
const HUGE_PAGES_FROM_BYTES: usize = 512 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PURGE_KIB: c_long = 64;
const SMALL_PURGE_DELAY_MS: c_long = 100;
/// A large node gives memory back when it has too much, and otherwise only after hours.
const LARGE_PURGE_DELAY_MS: c_long = 3_600_000;
const ROUTER_PURGE_DELAY_MS: c_long = 60_000;
/// The allocator grows by pieces of this size, and one is kept ready once the node has shown itself to be busy.
const GROWTH_BYTES: usize = 32 << 20;
const BUSY_BYTES: usize = 96 << 20;
const BUSY_ROUTER_BYTES: usize = 48 << 20;
/// It keeps blocks of each of these sizes in pieces of their own, of which so much is kept ready.
const BLOCK_BYTES: [usize; 4] = [8 << 10, 64 << 10, 256 << 10, 1 << 20];
const READY_BYTES: usize = 8 << 20;
const WATCH_EVERY: Duration = Duration::from_millis(50);
const NEAR_WATCH_EVERY: Duration = Duration::from_millis(10);

static TIMES_NEAR: AtomicU64 = AtomicU64::new(0);

pub struct Shares {
    pub store_bytes: usize,
    pub node: Options,
}

impl Shares {
    pub fn of(memory_bytes: usize) -> Self {
        let log_share = memory_bytes / LOG_SHARE;
        let log_bytes = (log_share / PINNED_LOG_FACTOR).max(log_share.min(LEAST_LOG_BYTES));
        let piece_bytes = (memory_bytes / PIECE_SHARE).clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end());
        let pending_bytes = (memory_bytes / 8 * PENDING_EIGHTHS).min(MOST_PENDING_BYTES);
        let node = Options {
            log_bytes,
            feed_bytes: memory_bytes / FEED_SHARE,
            pending_bytes,
            piece_bytes,
            ..Options::default()
        };
        Self { store_bytes: memory_bytes - log_share - OVERHEAD_BYTES, node }
    }
}

/// Has a small node give freed memory back soon, and in small pieces, and a large one keep some ready.
pub fn tune_allocator(memory_bytes: usize) -> io::Result<()> {
    if memory_bytes >= HUGE_PAGES_FROM_BYTES {
        option_set(sys::mi_option_purge_delay, LARGE_PURGE_DELAY_MS);
        option_set(sys::mi_option_arena_purge_immediate_size, (memory_bytes >> 10) as c_long);
        option_set(sys::mi_option_arena_purge_min_size, (HUGE_PAGE_BYTES >> 10) as c_long);
        // What has been freed so far is due to go back in seconds, and all that is free then would go with it.
        mimalloc::collect(true);
    } else {
        // A kernel that refuses this has no huge pages to turn off.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        option_set(sys::mi_option_arena_purge_min_size, SMALL_PURGE_KIB);
        option_set(sys::mi_option_purge_delay, SMALL_PURGE_DELAY_MS);
    }
    countersign_disk::tidy_with(tidy);
    thread::Builder::new().name("memory".into()).spawn(move || watch(memory_bytes, resident_pages)).map(drop)
}

/// For a router, whose buffers come and go with its load. By default they would go back to the kernel within seconds.
pub fn keep_memory_ready() -> io::Result<()> {
    option_set(sys::mi_option_purge_delay, ROUTER_PURGE_DELAY_MS);
    mimalloc::collect(true);
    let watch = || loop {
        if resident_pages().unwrap_or(0) * rustix::param::page_size() >= BUSY_ROUTER_BYTES {
            touch_next_blocks();
        }
        thread::sleep(WATCH_EVERY);
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Gives back what the calling thread has freed, or others have for it, if the node has been near its setting since the last
/// call. Each thread has pages of its own for each size, which no other can give back.
pub fn tidy() {
    thread_local!(static SEEN: Cell<u64> = const { Cell::new(0) });
    let times = TIMES_NEAR.load(Ordering::Relaxed);
    if SEEN.replace(times) != times {
        mimalloc::collect(true);
    }
}

fn watch(memory_bytes: usize, resident_pages: impl Fn() -> Option<usize>) {
    let (page_bytes, most_bytes) =
        (rustix::param::page_size(), memory_bytes - MARGIN_BYTES.min(memory_bytes / 4));
    loop {
        // A read fails while the process is out of descriptors, and outside Linux. The next may succeed.
        let resident_bytes = resident_pages().unwrap_or(0) * page_bytes;
        let is_near = resident_bytes > most_bytes;
        if is_near {
            // A large node has many pages to go through, and may well run this near.
            let is_urgent = memory_bytes < HUGE_PAGES_FROM_BYTES || resident_bytes > memory_bytes;
            TIMES_NEAR.fetch_add(is_urgent.into(), Ordering::Relaxed);
            mimalloc::collect(true);
        } else if memory_bytes >= HUGE_PAGES_FROM_BYTES
            && (BUSY_BYTES..most_bytes - 3 * GROWTH_BYTES).contains(&resident_bytes)
        {
            touch_next(GROWTH_BYTES, GROWTH_BYTES);
            touch_next_blocks();
        }
        thread::sleep(if is_near { NEAR_WATCH_EVERY } else { WATCH_EVERY });
    }
}

/// The first use of a huge page can take a virtual machine 7 ms or more, so another thread comes before the event loop.
/// `journal/decisions/first-touches.md` has the figures.
fn touch_next_blocks() {
    BLOCK_BYTES.into_iter().for_each(|block_bytes| touch_next(READY_BYTES, block_bytes));
}

/// Touches the lowest free memory for blocks of this size, which the allocator hands out next. Mostly it is ready already.
fn touch_next(bytes: usize, block_bytes: usize) {
    let touched = |_| {
        let mut block = Box::<[u8]>::new_uninit_slice(block_bytes);
        block.iter_mut().step_by(HUGE_PAGE_BYTES / 2).for_each(|byte| _ = byte.write(0));
        block
    };
    black_box(Vec::from_iter((0..bytes / block_bytes).map(touched)));
}

fn resident_pages() -> Option<usize> {
    fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}

#[test]
fn the_watcher_goes_on_after_a_read_that_fails() {
    let (read, reads) = std::sync::mpsc::channel();
    thread::spawn(move || watch(128 << 20, || read.send(()).ok().and(None)));
    assert_eq!(reads.iter().take(3).count(), 3);
}
