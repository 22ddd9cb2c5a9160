//! Runs background work only on cores that would be idle, for as long as there are such cores.
//!
//! Linux wakes a thread on a core of the idle class as if that core were empty, and lets it run at once. A low `nice`
//! value does neither, so an event loop could wait for milliseconds behind a merge.
//!
//! But a thread of that class starves while all cores are busy, and it may hold a lock that the loop needs. So a watcher
//! takes starving threads out again, and none goes back in for a while. Leaving the class takes `CAP_SYS_NICE` or an
//! `RLIMIT_NICE` of 20. A process that has neither never enters it.

use std::fs;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use thread_priority::ThreadId;

use crate::limits::*;
use crate::threads::{self, lock};

/// On, this took 3 to 4 ms off the p99 of writes on data that fits in memory. It is off because Linux also gives such a
/// thread's reads and writes the idle class, so on a busy disk its syncs took seconds, and writers stalled. Turn it on
/// once these threads set an I/O priority of their own. See `journal/decisions/merges-out-of-the-way.md`.
const IS_USED: bool = false;

/// Only threads that are not in the idle class lock this, so the watcher never waits for one that starves.
static WATCHED: Mutex<Watched> = Mutex::new(Watched { threads: Vec::new(), closed: None });
/// `None` if threads cannot leave the class.
static WATCHER: LazyLock<Option<Thread>> = LazyLock::new(|| {
    let try_both = || [Class::Low, Class::Idle, Class::Usual].into_iter().all(Class::take);
    thread::Builder::new().spawn(try_both).ok()?.join().ok()?.then_some(())?;
    Some(thread::Builder::new().name("idle-watch".into()).spawn(watch).ok()?.thread().clone())
});

thread_local! {
    /// The thread's folder under `/proc`.
    static FOLDER: Option<PathBuf> = fs::canonicalize("/proc/thread-self").ok().filter(|it| look(it).is_some());
}

#[derive(Clone, Copy)]
enum Class {
    Idle,
    /// A `nice` value of 5.
    Low,
    Usual,
}

impl Class {
    fn take(self) -> bool {
        self.give(thread_priority::thread_native_id())
    }

    /// The library sets the `nice` value of the calling thread, whichever thread it is given.
    #[cfg(target_os = "linux")]
    fn give(self, thread: ThreadId) -> bool {
        use thread_priority::{NormalThreadSchedulePolicy as Policy, ThreadPriority, ThreadSchedulePolicy};
        let (policy, percent) = match self {
            Self::Idle => (Policy::Idle, None),
            Self::Low => (Policy::Other, 35_u8.try_into().ok()),
            Self::Usual => (Policy::Other, 47_u8.try_into().ok()),
        };
        let priority = percent.map_or(ThreadPriority::Min, ThreadPriority::Crossplatform);
        thread_priority::set_thread_priority_and_policy(
            thread,
            priority,
            ThreadSchedulePolicy::Normal(policy),
        )
        .is_ok()
    }

    #[cfg(not(target_os = "linux"))]
    fn give(self, _: ThreadId) -> bool {
        false
    }
}

struct Watched {
    threads: Vec<Member>,
    /// When a thread last starved, and for how long the class is closed after that.
    closed: Option<(Instant, Duration)>,
}

struct Member {
    id: ThreadId,
    folder: PathBuf,
    /// How long it had run at the watcher's last look, if it wanted a core then.
    had_run: Option<Duration>,
}

impl Watched {
    fn is_closed(&self) -> bool {
        self.closed.is_some_and(|(since, time)| since.elapsed() < time)
    }

    fn review(&mut self) {
        let starves = |member: &mut Member| {
            let has_run =
                look(&member.folder).and_then(|(wants_core, has_run)| wants_core.then_some(has_run));
            let both = has_run.zip(std::mem::replace(&mut member.had_run, has_run));
            both.is_some_and(|(now, before)| now.saturating_sub(before) < IDLE_LEAST_RUN)
        };
        if self.threads.iter_mut().any(starves) && !self.is_closed() {
            let again = self.closed.filter(|(since, time)| since.elapsed() < 2 * *time);
            let time = again.map_or(IDLE_CLOSED_LEAST, |(_, time)| IDLE_CLOSED_MOST.min(2 * time));
            self.closed = Some((Instant::now(), time));
        }
        // This is repeated, since a thread is listed just before it enters.
        if self.is_closed() {
            self.threads.iter().for_each(|member| _ = Class::Usual.give(member.id));
        }
    }
}

/// Whether a thread runs or waits for a core, and how long it has run so far.
fn look(folder: &Path) -> Option<(bool, Duration)> {
    let read = |name| fs::read_to_string(folder.join(name)).ok();
    let has_run = Duration::from_nanos(read("schedstat")?.split(' ').next()?.parse().ok()?);
    Some((read("stat")?.rsplit_once(") ")?.1.starts_with('R'), has_run))
}

fn watch() {
    Class::Usual.take();
    loop {
        while lock(&WATCHED).threads.is_empty() {
            thread::park();
        }
        thread::sleep(IDLE_WATCH_EVERY);
        lock(&WATCHED).review();
    }
}

/// The calling thread is in the idle class until it drops this, or starves. It may hold only one at a time.
pub struct Idling(PhantomData<*const ()>);

impl Idling {
    /// `None` if the class is closed to it.
    pub fn begin() -> Option<Self> {
        IS_USED.then(Self::enter).flatten()
    }

    fn enter() -> Option<Self> {
        let watcher = (!threads::is_scheduled()).then(|| WATCHER.as_ref())??;
        let folder = FOLDER.with(Clone::clone)?;
        let mut watched = Some(lock(&WATCHED)).filter(|it| !it.is_closed())?;
        watched.threads.push(Member { id: thread_priority::thread_native_id(), folder, had_run: None });
        drop(watched);
        watcher.unpark();
        Class::Idle.take();
        Some(Self(PhantomData))
    }
}

impl Drop for Idling {
    fn drop(&mut self) {
        Class::Low.take();
        lock(&WATCHED).threads.retain(|member| member.id != thread_priority::thread_native_id());
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn a_thread_that_starves_in_the_idle_class_is_taken_out() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    // It is field 41 of proc(5).
    let is_idle = || {
        fs::read_to_string("/proc/thread-self/stat").unwrap().rsplit(") ").next().unwrap().split(' ').nth(38)
            == Some("5")
    };
    let mut core = rustix::thread::CpuSet::new();
    core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &core).unwrap();
    if WATCHER.is_none() {
        return assert!(Idling::enter().is_none() && !is_idle());
    }
    let (is_over, began) = (AtomicBool::new(false), Instant::now());
    let has_time = || began.elapsed() < Duration::from_secs(60);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) && has_time() {
                std::hint::spin_loop()
            }
        });
        let entered =
            std::iter::repeat_with(Idling::enter).take_while(|_| has_time()).flatten().find(|_| is_idle());
        while is_idle() && has_time() {}
        is_over.store(true, Relaxed);
        assert!(entered.is_some() && has_time());
    });
}
