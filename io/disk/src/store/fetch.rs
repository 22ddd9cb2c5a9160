//! Brings cold rows into memory on other threads, so that the event loop does not wait for the disk.
//!
//! A thread looks the key up and throws the answer away. That leaves its blocks in the caches, where the
//! loop's own lookup then finds them, so nothing that is read here can be stale.
//!
//! While the tables lie in the kernel's page cache, a lookup takes less than handing it over would. So the
//! threads are used only while the kernel says that this process has been reading from a disk.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use countersign_types::Bytes;
use countersign_types::disk::Space;

use super::shared::Shared;
use crate::faults;
use crate::worker::{Worker, lock};

/// The reads that the disk is given at once.
const THREADS: usize = 16;
const QUEUED_MAX: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(50);
const COLD_FOR: Duration = Duration::from_secs(2);

/// The bytes that this process has caused to be read from disks. Only Linux tells.
fn disk_read_bytes() -> Option<u64> {
    let counters = fs::read_to_string("/proc/self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

struct Pool {
    /// Dropped first, which ends the threads.
    queue: SyncSender<(u64, Bytes)>,
    threads: Vec<Worker>,
    done: Arc<Mutex<Vec<u64>>>,
}

impl Pool {
    fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let (queue, queued) = mpsc::sync_channel(QUEUED_MAX);
        let mut pool = Self { queue, threads: Vec::new(), done: Arc::default() };
        let queued = Arc::new(Mutex::new(queued));
        for _ in 0..THREADS {
            let (shared, queued, done) = (shared.clone(), queued.clone(), pool.done.clone());
            pool.threads.push(Worker::spawn("fetch", move |_| run(&shared, &queued, &done))?);
        }
        Ok(pool)
    }
}

fn run(shared: &Shared, queued: &Mutex<Receiver<(u64, Bytes)>>, done: &Mutex<Vec<u64>>) {
    let next = || lock(queued).recv().ok();
    while let Some((number, key)) = next() {
        // If this fails, so will the loop's own lookup.
        shared.version().get(&shared.tables, Space::Data, &key).ok();
        lock(done).push(number);
        (shared.wake)();
    }
}

pub struct Fetcher {
    /// Started when the disk is first read.
    pool: Option<Pool>,
    started: u64,
    looked_at: Instant,
    read_bytes: Option<u64>,
    /// When the disk was last seen to be read, if that was lately.
    cold_at: Option<Instant>,
}

impl Fetcher {
    pub fn new() -> Self {
        Self {
            pool: None,
            started: 0,
            looked_at: Instant::now(),
            read_bytes: disk_read_bytes(),
            cold_at: None,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.cold_at.is_some()
    }

    /// Called whenever a row was not in the cache.
    pub fn note_miss(&mut self, shared: &Arc<Shared>) {
        if self.looked_at.elapsed() < LOOK_EVERY {
            return;
        }
        self.looked_at = Instant::now();
        self.cold_at.take_if(|at| at.elapsed() >= COLD_FOR);
        let before = mem::replace(&mut self.read_bytes, disk_read_bytes());
        if before != self.read_bytes || faults::is_set(&shared.tables.folder.path(".."), faults::COLD) {
            self.cold_at = Some(self.looked_at);
            // Without threads the loop reads for itself.
            self.pool = self.pool.take().or_else(|| Pool::start(shared).ok());
        }
    }

    pub fn fetch(&mut self, key: &[u8]) -> Option<u64> {
        self.started += 1;
        self.pool.as_ref()?.queue.try_send((self.started, Bytes::copy_from_slice(key))).ok()?;
        Some(self.started)
    }

    pub fn take_fetched(&mut self) -> Vec<u64> {
        self.pool.as_ref().map_or(Vec::new(), |pool| mem::take(&mut lock(&pool.done)))
    }
}
