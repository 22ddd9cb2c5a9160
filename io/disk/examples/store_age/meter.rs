//! Reads Linux's counters, and keeps the store's files out of the page cache.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, major, minor};
use rustix::time::{ClockId, clock_gettime};

const EVICT_EVERY: Duration = Duration::from_millis(200);

/// The CPU time that evicting has taken, which is not the store's.
static EVICTING_NS: AtomicU64 = AtomicU64::new(0);

fn cpu_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

pub fn disk_bytes(dir: &Path) -> u64 {
    files(dir).iter().filter_map(|path| path.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

pub fn keep_evicting(dir: PathBuf) {
    thread::spawn(move || {
        loop {
            for file in files(&dir).iter().flat_map(File::open) {
                fadvise(file, 0, None, Advice::DontNeed).ok();
            }
            EVICTING_NS.store(cpu_ns(ClockId::ThreadCPUTime), Ordering::Relaxed);
            thread::sleep(EVICT_EVERY);
        }
    });
}

fn field(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(file).context("this benchmark needs Linux")?;
    let word = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(word.with_context(|| format!("no {name} in {file}"))?.parse()?)
}

pub fn peak_memory_bytes() -> Result<u64> {
    Ok(field("/proc/self/status", "VmHWM:")? << 10)
}

pub fn written_bytes() -> Result<u64> {
    field("/proc/self/io", "wchar:")
}

pub struct Counters {
    pub at: Instant,
    pub cpu_s: f64,
    pub written_bytes: u64,
    /// Each would reach the disk if there were no page cache at all.
    pub read_calls: u64,
    /// Of the whole device. Zero if the file system has none of its own.
    pub disk_reads: u64,
}

impl Counters {
    pub fn read(dir: &Path) -> Result<Self> {
        let device = dir.metadata()?.dev();
        let disk = fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)));
        Ok(Self {
            at: Instant::now(),
            cpu_s: (cpu_ns(ClockId::ProcessCPUTime) - EVICTING_NS.load(Ordering::Relaxed)) as f64 / 1e9,
            written_bytes: written_bytes()?,
            read_calls: field("/proc/self/io", "syscr:")?,
            disk_reads: disk.ok().and_then(|stat| stat.split_whitespace().next()?.parse().ok()).unwrap_or(0),
        })
    }
}
