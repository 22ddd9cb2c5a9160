//! How often each command was called, and how it went.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use countersign_types::Millis;

use crate::frame::Frame;
use crate::request::CommandId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommandCount {
    pub calls: u64,
    /// From arrival to reply, over all calls. Each is timed in whole milliseconds, so only the mean is precise.
    pub total_ms: Millis,
    /// The calls that got an error.
    pub failed: u64,
    /// Refused for overload, and not among `calls`.
    pub rejected: u64,
}

/// A clone counts on its own, without a lock, until it [publishes](Self::publish).
#[derive(Clone, Debug)]
pub(crate) struct CommandCounts {
    recent: Vec<CommandCount>,
    published: Arc<Mutex<Vec<CommandCount>>>,
}

impl CommandCounts {
    pub(crate) fn new() -> Self {
        let zeros: Vec<_> = CommandId::all().map(|_| CommandCount::default()).collect();
        Self { recent: zeros.clone(), published: Arc::new(Mutex::new(zeros)) }
    }

    /// A `reply` is `None` if it is a string.
    #[inline]
    pub(crate) fn record(&mut self, command: Option<CommandId>, reply: Option<&Frame>, took_ms: Millis) {
        let Some(command) = command else { return };
        let count = &mut self.recent[command.index()];
        if matches!(reply, Some(Frame::Overloaded)) {
            count.rejected += 1;
        } else {
            count.calls += 1;
            count.total_ms += took_ms;
            count.failed += u64::from(matches!(reply, Some(Frame::Error(_) | Frame::Stopped)));
        }
    }

    pub(crate) fn publish(&mut self) {
        for (total, recent) in lock(&self.published).iter_mut().zip(&mut self.recent) {
            let CommandCount { calls, total_ms, failed, rejected } = std::mem::take(recent);
            total.calls += calls;
            total.total_ms += total_ms;
            total.failed += failed;
            total.rejected += rejected;
        }
    }

    /// The commands that have been used, by name.
    pub(crate) fn published(&self) -> Vec<(&'static str, CommandCount)> {
        let named = CommandId::all().map(CommandId::name).zip(lock(&self.published).clone());
        named.filter(|(_, count)| *count != CommandCount::default()).collect()
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
