//! What one run knows about the keys, at four bytes a key, or twelve with conditional writes.
//!
//! Each key has a *floor*. For a counter it is the highest count acknowledged. For a value it is a time:
//! every write that this run sent before it had ended when a write of this key, since acknowledged, was
//! sent. A read that starts later must not return one of those, nor the preloaded value, nor nothing.
//! The check never blames a correct server. It misses staleness shorter than a request's latency, and
//! cannot order other runs' writes; the fault tests keep whole histories for that.

use std::collections::HashSet;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::Args;
use crate::args::Workload;
use crate::values::Stamp;

pub struct Oracle {
    pub writer: u32,
    floors: Vec<AtomicU32>,
    /// The stamp last seen in each key, which a conditional write expects. Empty if the workload has none.
    seen: Vec<AtomicU64>,
    /// For each thread, a time before which all its writes have ended.
    settled_ms: Vec<AtomicU32>,
    /// When writes with an unknown outcome were sent. Those may land at any time.
    doubtful_ms: Mutex<HashSet<u32>>,
}

impl Oracle {
    pub fn new(writer: u32, args: &Args, threads: u32) -> Self {
        let zeros = |count| (0..count).map(|_| AtomicU32::new(0)).collect();
        let watched = if args.workload == Workload::Realistic { args.keys } else { 0 };
        Self {
            writer,
            floors: zeros(args.keys),
            seen: (0..watched).map(|_| AtomicU64::new(Stamp::PRELOAD.packed())).collect(),
            settled_ms: zeros(threads),
            doubtful_ms: Mutex::default(),
        }
    }

    /// An appended key lies past the others, and is read only once its write was acknowledged.
    pub fn floor(&self, key: u64) -> u32 {
        self.floors.get(key as usize).map_or(1, |floor| floor.load(Acquire))
    }

    pub fn raise_floor(&self, key: u64, floor: u32) {
        if let Some(known) = self.floors.get(key as usize) {
            known.fetch_max(floor, Release);
        }
    }

    pub fn last_seen(&self, key: u64) -> Stamp {
        self.seen.get(key as usize).map_or(Stamp::PRELOAD, |seen| Stamp::unpacked(seen.load(Relaxed)))
    }

    pub fn note_seen(&self, key: u64, stamp: Stamp) {
        if let Some(seen) = self.seen.get(key as usize) {
            seen.store(stamp.packed(), Relaxed);
        }
    }

    /// Records one thread's progress, and returns a time before which every thread's writes have ended.
    pub fn settle(&self, thread: usize, settled_ms: u32) -> u32 {
        self.settled_ms[thread].store(settled_ms, Release);
        self.settled_ms.iter().map(|settled| settled.load(Acquire)).fold(settled_ms, u32::min)
    }

    pub fn doubt(&self, sent_ms: u32) {
        self.doubtful_ms.lock().expect("no holder panics").insert(sent_ms);
    }

    /// Whether a value had been replaced by the time its key had this floor.
    pub fn is_stale(&self, stamp: Stamp, floor: u32) -> bool {
        (stamp.writer == self.writer || stamp == Stamp::PRELOAD)
            && stamp.sent_ms < floor
            && !self.doubtful_ms.lock().expect("no holder panics").contains(&stamp.sent_ms)
    }
}
