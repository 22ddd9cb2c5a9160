//! Every way in which this crate starts a thread, waits or reads the clock. They are the operating system's, unless a
//! test has put a [`Scheduler`] in their place.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError, TryLockError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use countersign_types::scheduler::{Scheduler, TaskId};

/// Under a scheduler, how often a task tries a mutex whose holder is waiting.
const LOCK_POLL: Duration = Duration::from_millis(1);

/// How often a thread that waits for work is woken to [tidy](tidy_with).
const TIDY_EVERY: Duration = Duration::from_millis(250);

static TIDY: OnceLock<fn()> = OnceLock::new();

/// Has each of this crate's threads call that between its tasks, and now and then while it has none. An allocator may let
/// only the thread that took some memory give it back, whoever has freed it.
pub fn tidy_with(tidy: fn()) {
    _ = TIDY.set(tidy);
}

fn tidy() {
    TIDY.get().inspect(|tidy| tidy());
}

thread_local! {
    static SCHEDULER: RefCell<Option<Arc<dyn Scheduler>>> = const { RefCell::new(None) };
}

/// From now on, what the calling thread opens runs under this scheduler. It must use and drop that itself.
pub fn use_scheduler(scheduler: Arc<dyn Scheduler>) {
    SCHEDULER.set(Some(scheduler));
}

fn scheduler() -> Option<Arc<dyn Scheduler>> {
    SCHEDULER.with_borrow(Clone::clone)
}

/// Hashes are seeded at random unless this is so.
pub fn is_scheduled() -> bool {
    scheduler().is_some()
}

pub fn now() -> Instant {
    scheduler().map_or_else(Instant::now, |it| it.now())
}

pub fn since(earlier: Instant) -> Duration {
    now() - earlier
}

pub fn sleep(time: Duration) {
    tidy();
    scheduler().map_or_else(|| thread::sleep(time), |it| it.sleep(time));
}

pub fn park() {
    tidy();
    scheduler().map_or_else(thread::park, |it| it.park(None));
}

pub fn park_timeout(time: Duration) {
    tidy();
    scheduler().map_or_else(|| thread::park_timeout(time), |it| it.park(Some(time)));
}

/// Locks a mutex. Release builds abort on a panic, so poison can only be seen by a test that has failed.
#[inline]
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    loop {
        match mutex.try_lock() {
            Ok(guard) => return guard,
            Err(TryLockError::WouldBlock) if is_scheduled() => sleep(LOCK_POLL),
            Err(_) => return mutex.lock().unwrap_or_else(PoisonError::into_inner),
        }
    }
}

#[derive(Clone)]
pub enum Thread {
    Real(thread::Thread),
    Task(Arc<dyn Scheduler>, TaskId),
}

impl Thread {
    /// It costs no system call while the thread is busy.
    pub fn unpark(&self) {
        match self {
            Self::Real(thread) => thread.unpark(),
            Self::Task(scheduler, task) => scheduler.unpark(*task),
        }
    }
}

/// Dropping this waits for the thread to end.
pub struct Spawned {
    pub thread: Thread,
    handle: Option<JoinHandle<()>>,
}

pub fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<Spawned> {
    let Some(scheduler) = scheduler() else {
        let handle = thread::Builder::new().name(name.into()).spawn(run)?;
        return Ok(Spawned { thread: Thread::Real(handle.thread().clone()), handle: Some(handle) });
    };
    let inherited = scheduler.clone();
    let task = scheduler.spawn(Box::new(|| {
        use_scheduler(inherited);
        run();
    }));
    Ok(Spawned { thread: Thread::Task(scheduler, task), handle: None })
}

impl Drop for Spawned {
    fn drop(&mut self) {
        match &self.thread {
            // A panic on the thread has been printed already.
            Thread::Real(_) => drop(self.handle.take().map(JoinHandle::join)),
            Thread::Task(scheduler, task) => scheduler.join(*task),
        }
    }
}

/// A condition variable.
#[derive(Default)]
pub struct Signal {
    real: Condvar,
    waiting_tasks: Mutex<Vec<TaskId>>,
}

impl Signal {
    pub fn wait_while<'a, T>(&self, mutex: &'a Mutex<T>, holds: impl Fn(&T) -> bool) -> MutexGuard<'a, T> {
        let Some(scheduler) = scheduler() else {
            loop {
                tidy();
                let waited = self.real.wait_timeout_while(lock(mutex), TIDY_EVERY, |it| holds(it));
                match waited.unwrap_or_else(PoisonError::into_inner) {
                    (_, waited) if waited.timed_out() => {}
                    (guard, _) => return guard,
                }
            }
        };
        while holds(&lock(mutex)) {
            lock(&self.waiting_tasks).push(scheduler.current());
            scheduler.park(None);
        }
        lock(mutex)
    }

    pub fn notify_one(&self) {
        if is_scheduled() { self.notify_all() } else { self.real.notify_one() }
    }

    pub fn notify_all(&self) {
        match scheduler() {
            Some(scheduler) => lock(&self.waiting_tasks).drain(..).for_each(|task| scheduler.unpark(task)),
            None => self.real.notify_all(),
        }
    }
}

#[test]
fn a_thread_that_waits_for_work_goes_on_tidying() {
    static TIDIED: Mutex<usize> = Mutex::new(0);
    tidy_with(|| *lock(&TIDIED) += usize::from(thread::current().name() == Some("idle")));
    let queue = Arc::new(crate::queue::WorkQueue::<()>::default());
    let (taker, began) = (queue.clone(), Instant::now());
    let _idle = spawn("idle", move || _ = taker.take()).unwrap();
    while *lock(&TIDIED) < 3 && began.elapsed() < Duration::from_secs(30) {
        thread::sleep(LOCK_POLL);
    }
    queue.close();
    assert!(*lock(&TIDIED) >= 3);
}
