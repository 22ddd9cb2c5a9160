//! Keeps busy loops on separate cores.
//!
//! On a machine that is three quarters busy, Linux often wakes a loop on a core where another is running, and leaves
//! it there for milliseconds while a third core idles. So a loop that is busy, and has had to wait, claims a core and
//! stays on it. A claim is a name in the abstract socket space, which all processes here see and which ends with its
//! owner. A loop lets go when it is no longer busy, or when something else crowds its core.

use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// In percent of the time: a loop that runs this much is busy, and stays so until it runs half as much.
const BUSY_PERCENT: u64 = 40;
/// A busy loop that waits less than this is left to the kernel.
const WAITING_PERCENT: u64 = 3;
/// A core is crowded if its loop waits for this much of the time that it runs. Its log's thread takes less.
const CROWDED_PERCENT: u64 = 60;
/// After leaving a crowded core, a loop claims none for this many reviews.
const REVIEWS_WITHOUT_CLAIM: u32 = 8;

/// The threads of a router that serve clients' sockets.
const WORKER: &str = "worker";
/// The node's loop hands it a batch in every turn. Once all cores are claimed it shares that loop's, and disturbs no other.
const LOG_THREAD: &str = "wal-sync";

struct Claim {
    core: usize,
    _name: UnixDatagram,
}

impl Claim {
    /// Looks from `first` on.
    fn among(allowed: &CpuSet, first: usize) -> Option<Self> {
        let cores = (0..CpuSet::MAX_CPU).map(|step| (first + step) % CpuSet::MAX_CPU);
        cores.filter(|&core| allowed.is_set(core)).find_map(|core| {
            let name = SocketAddr::from_abstract_name(format!("countersign/core/{core}")).ok()?;
            Some(Self { core, _name: UnixDatagram::bind_addr(&name).ok()? })
        })
    }
}

#[derive(Default)]
struct Loop {
    /// The nanoseconds that it had run, and had waited for a core, at the last review.
    times: (u64, u64),
    claim: Option<Claim>,
    reviews_without_claim: u32,
}

impl Loop {
    /// Takes the percentages since the last review.
    fn review(&mut self, ran: u64, waited: u64, claim: impl FnOnce() -> Option<Claim>) {
        let (is_busy, is_crowded) = (2 * ran >= BUSY_PERCENT, 100 * waited > CROWDED_PERCENT * ran);
        if self.claim.take_if(|_| !is_busy || is_crowded).is_some() {
            self.reviews_without_claim = if is_busy { REVIEWS_WITHOUT_CLAIM } else { 0 };
        } else if self.reviews_without_claim > 0 {
            self.reviews_without_claim -= 1;
        } else if self.claim.is_none() && ran >= BUSY_PERCENT && waited >= WAITING_PERCENT {
            self.claim = claim();
        }
    }
}

/// The loops of this process: its first thread, and its workers.
pub struct Cores {
    /// What the process was started with.
    allowed: CpuSet,
    loops: BTreeMap<i32, Loop>,
    reviewed_at: Instant,
}

impl Cores {
    pub fn new() -> io::Result<Self> {
        Ok(Self { allowed: sched_getaffinity(None)?, loops: BTreeMap::new(), reviewed_at: Instant::now() })
    }

    /// To be called in each turn of the first thread. A system that tells no times, or moves no threads, is left alone.
    pub fn review(&mut self) {
        let elapsed = self.reviewed_at.elapsed();
        if elapsed < REVIEW_EVERY || self.allowed.count() as usize <= self.loops.len() {
            return;
        }
        self.reviewed_at += elapsed;
        // A thread names itself once it runs, which it may not have done when this was made.
        if self.loops.is_empty() {
            let workers = threads().into_iter().filter(|(_, name)| name == WORKER).map(|(thread, _)| thread);
            self.loops.extend(workers.chain([getpid().as_raw_pid()]).map(|thread| (thread, Loop::default())));
            return;
        }
        let mut has_claims = false;
        for (&thread, it) in &mut self.loops {
            let Some(times) = times(thread) else { continue };
            let before = mem::replace(&mut it.times, times);
            let percent = |now: u64, before| now.saturating_sub(before) / (elapsed.as_nanos() as u64 / 100);
            has_claims |= it.claim.is_some();
            let claim = || Claim::among(&self.allowed, sched_getcpu());
            it.review(percent(times.0, before.0), percent(times.1, before.1), claim);
            has_claims |= it.claim.is_some();
        }
        if has_claims {
            self.place();
        }
    }

    /// A new thread starts on its parent's core, so this goes through them all.
    fn place(&self) {
        let is_full = Claim::among(&self.allowed, 0).is_none();
        for (thread, name) in threads() {
            let owner = if name == LOG_THREAD && is_full { getpid().as_raw_pid() } else { thread };
            let mut cores = self.allowed;
            if let Some(claim) = self.loops.get(&owner).and_then(|it| it.claim.as_ref()) {
                cores.clear();
                cores.set(claim.core);
            }
            sched_setaffinity(Pid::from_raw(thread), &cores).ok();
        }
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        if mem::take(&mut self.loops).values().any(|it| it.claim.is_some()) {
            self.place();
        }
    }
}

/// With their names.
fn threads() -> Vec<(i32, String)> {
    let named = |entry: fs::DirEntry| {
        let name = fs::read_to_string(entry.path().join("comm")).ok()?;
        Some((entry.file_name().to_str()?.parse().ok()?, name.trim_end().into()))
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(named).collect()
}

fn times(thread: i32) -> Option<(u64, u64)> {
    let text = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    let mut numbers = text.split(' ').map(|number| number.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cores that no machine has, so that no real claim is in the way.
    fn only(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(CpuSet::MAX_CPU - 1 - core));
        set
    }

    #[test]
    fn a_core_has_one_claim_at_a_time() {
        let allowed = only(&[0, 1]);
        let [first, second] = [0, 0].map(|from| Claim::among(&allowed, from).unwrap());
        assert_ne!(first.core, second.core);
        assert!(Claim::among(&allowed, 0).is_none());
        drop(second);
        assert!(Claim::among(&allowed, first.core).is_some());
    }

    #[test]
    fn a_loop_holds_a_core_while_it_is_busy_and_that_helps() {
        let mut it = Loop::default();
        let mut holds_after = |ran, waited| {
            it.review(ran, waited, || Claim::among(&only(&[2]), 0));
            it.claim.is_some()
        };
        let times = [(10, 30), (90, 0), (60, 10), (25, 0), (10, 0), (60, 10), (50, 50)];
        assert_eq!(times.map(|(ran, waited)| u8::from(holds_after(ran, waited))), [0, 0, 1, 1, 0, 1, 0]);
        assert_eq!((0..).position(|_| holds_after(60, 10)), Some(REVIEWS_WITHOUT_CLAIM as usize));
    }
}
