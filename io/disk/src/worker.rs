//! Background threads that end with their owner.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::threads::{self, Spawned, Thread};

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
    spawned: Spawned,
    stop: Stop,
}

impl Worker {
    pub fn spawn(name: &str, run: impl FnOnce(&Stop) + Send + 'static) -> io::Result<Self> {
        let stop = Stop::default();
        let signal = stop.clone();
        Ok(Self { spawned: threads::spawn(name, move || run(&signal))?, stop })
    }

    pub fn thread(&self) -> &Thread {
        &self.spawned.thread
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.stop.0.store(true, Ordering::Release);
        self.thread().unpark();
    }
}
