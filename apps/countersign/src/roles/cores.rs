//! Keeps busy loops on separate cores.
//!
//! On a machine that is three quarters busy, Linux often wakes a loop on a core where another is running, and leaves
//! it there for milliseconds while a third core idles. So a loop that is busy, and has had to wait, claims a core and
//! stays on it. A claim is a name in the abstract socket space, which all processes here see and which ends with its
//! owner. A loop lets go when it is no longer busy, or when something else crowds its core.
//!
//! Each network namespace has its own such names, so a loop in a container cannot see others' claims, and makes none.
//!
//! A loop chooses only among the cores that it may use, and a mask that an operator sets meanwhile stays.

use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;
use std::{fs, io, mem, thread};

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// In percent of the time: a loop that runs this much is busy, and stays so until it runs half as much.
const BUSY_PERCENT: u64 = 40;
/// A busy loop that waits less than this is left to the kernel.
const WAITING_PERCENT: u64 = 3;
/// A core is crowded if its loop waits for this much of the time that it runs. Its log's thread takes less.
const CROWDED_PERCENT: u64 = 60;
/// After leaving a crowded core, a loop claims none for this many reviews.
const REVIEWS_WITHOUT_CLAIM: u32 = 8;

/// The kernel shows this setting only in the host's own network namespace.
const HOSTS_SETTING: &str = "/proc/sys/net/core/netdev_max_backlog";

/// A router's loops. A node's is its first thread.
const CLIENTS_THREAD: &str = "clients";

struct Claim {
    core: CpuSet,
    /// What the loop could use before.
    allowed: CpuSet,
    _name: UnixDatagram,
}

impl Claim {
    fn among(allowed: CpuSet, first: usize) -> Option<Self> {
        (first..CpuSet::MAX_CPU).chain(0..first).filter(|&number| allowed.is_set(number)).find_map(|number| {
            let name = SocketAddr::from_abstract_name(format!("countersign/core/{number}")).ok()?;
            let mut core = CpuSet::new();
            core.set(number);
            Some(Self { core, allowed, _name: UnixDatagram::bind_addr(&name).ok()? })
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

/// Starts a thread that watches this process's loops. A system that tells no times, or moves no threads, is left alone.
pub fn watch() -> io::Result<()> {
    if !fs::exists(HOSTS_SETTING).unwrap_or(false) {
        return Ok(());
    }
    let mut known = BTreeMap::new();
    let watch = move || loop {
        thread::sleep(REVIEW_EVERY);
        review(&mut known);
    };
    thread::Builder::new().name("cores".into()).spawn(watch).map(drop)
}

fn review(known: &mut BTreeMap<i32, Loop>) {
    // This thread is never pinned, so its mask is what an operator last gave the whole process.
    let Ok(whole) = sched_getaffinity(None) else { return };
    let claimed: Vec<_> = known.values().filter_map(|it| Some(it.claim.as_ref()?.core)).collect();
    let mut earlier = mem::take(known);
    for (thread, name) in threads() {
        let (pid, before) = (Pid::from_raw(thread), earlier.remove(&thread));
        let Ok(mask) = sched_getaffinity(pid) else { continue };
        // A new thread starts on its parent's core.
        if before.is_none() && claimed.contains(&mask) {
            sched_setaffinity(pid, &whole).ok();
        }
        let it = known.entry(thread).or_insert(before.unwrap_or_default());
        let is_loop = name == CLIENTS_THREAD || thread == getpid().as_raw_pid();
        let Some(times) = is_loop.then(|| times(thread)).flatten() else { continue };
        it.claim.take_if(|claim| claim.core != mask || mask == whole);
        let (allowed, before) =
            (it.claim.as_ref().map_or(mask, |claim| claim.allowed), mem::replace(&mut it.times, times));
        let percent = |now: u64, before| now.saturating_sub(before) / (REVIEW_EVERY.as_nanos() as u64 / 100);
        it.review(percent(times.0, before.0), percent(times.1, before.1), || {
            Claim::among(allowed, last_core(thread)?)
        });
        let wanted = it.claim.as_ref().map_or(allowed, |claim| claim.core);
        if wanted != mask {
            sched_setaffinity(pid, &wanted).ok();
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

fn last_core(thread: i32) -> Option<usize> {
    let text = fs::read_to_string(format!("/proc/self/task/{thread}/stat")).ok()?;
    // It is field 39 of proc(5). The second is the thread's name, which may hold spaces.
    text.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()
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
        let [first, second] = [allowed; 2].map(|allowed| Claim::among(allowed, 0).unwrap());
        assert_ne!(first.core, second.core);
        assert!(Claim::among(allowed, 0).is_none());
        drop(second);
        assert!(Claim::among(allowed, 0).is_some());
    }

    #[test]
    fn a_loop_stays_where_it_last_ran() {
        let claim = Claim::among(only(&[4, 5]), CpuSet::MAX_CPU - 5).unwrap();
        assert_eq!(claim.core, only(&[4]));
        assert!(
            sched_getaffinity(None)
                .unwrap()
                .is_set(last_core(rustix::thread::gettid().as_raw_pid()).unwrap())
        );
    }

    #[test]
    fn a_mask_that_an_operator_sets_ends_the_claim_and_stays() {
        let first = getpid();
        let mask = sched_getaffinity(Some(first)).unwrap();
        let pinned = Loop { claim: Claim::among(only(&[3]), 0), reviews_without_claim: 1, ..Loop::default() };
        let mut known = BTreeMap::from([(first.as_raw_pid(), pinned)]);
        review(&mut known);
        assert!(known[&first.as_raw_pid()].claim.is_none());
        assert_eq!(sched_getaffinity(Some(first)).unwrap(), mask);
    }

    #[test]
    fn a_loop_holds_a_core_while_it_is_busy_and_that_helps() {
        let mut it = Loop::default();
        let mut holds_after = |ran, waited| {
            it.review(ran, waited, || Claim::among(only(&[2]), 0));
            it.claim.is_some()
        };
        let times = [(10, 30), (90, 0), (60, 10), (25, 0), (10, 0), (60, 10), (50, 50)];
        assert_eq!(times.map(|(ran, waited)| u8::from(holds_after(ran, waited))), [0, 0, 1, 1, 0, 1, 0]);
        assert_eq!((0..).position(|_| holds_after(60, 10)), Some(REVIEWS_WITHOUT_CLAIM as usize));
    }
}
