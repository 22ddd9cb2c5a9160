//! Background threads that end with their owner.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle, Thread};

/// Tells a thread that its owner is being dropped.
#[derive(Clone, Default)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// A signal that is already raised, for work that must fail rather than wait.
    pub fn raised() -> Self {
        Self(Arc::new(AtomicBool::new(true)))
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}

/// A thread that parks when it has nothing to do. Dropping this stops it and waits for it.
pub struct Worker {
    thread: Thread,
    handle: Option<JoinHandle<()>>,
    stop: Stop,
}

impl Worker {
    pub fn spawn(name: &str, run: impl FnOnce(&Stop) + Send + 'static) -> io::Result<Self> {
        let stop = Stop::default();
        let signal = stop.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || run(&signal))?;
        Ok(Self { thread: handle.thread().clone(), handle: Some(handle), stop })
    }

    /// Unparking costs no system call while the thread is busy.
    pub fn thread(&self) -> &Thread {
        &self.thread
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.stop.0.store(true, Ordering::Release);
        self.thread.unpark();
        // A panic on the thread has been printed already.
        self.handle.take().map(JoinHandle::join);
    }
}

/// Locks a mutex. Release builds abort on a panic, so poison can only be seen by a test that has failed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
