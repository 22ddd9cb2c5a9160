//! Stands in for the operating system's threads and clock, so that a test can run the real log and store the same way
//! every time.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(pub u64);

/// One task runs at a time, until it waits in one of these calls. The thread that made the scheduler is a task too.
pub trait Scheduler: Send + Sync {
    /// The task runs on a thread of its own, once the caller waits.
    fn spawn(&self, run: Box<dyn FnOnce() + Send>) -> TaskId;

    fn current(&self) -> TaskId;

    /// It moves only while every task waits.
    fn now(&self) -> Instant;

    fn sleep(&self, time: Duration);

    /// As [`std::thread::park`] and [`std::thread::park_timeout`].
    fn park(&self, timeout: Option<Duration>);

    fn unpark(&self, task: TaskId);

    /// Waits for a task to end.
    fn join(&self, task: TaskId);
}
