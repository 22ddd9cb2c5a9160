//! Hands items to a pool of threads. Unlike a channel's receivers, they do not yield their cores before they sleep,
//! which would put them behind every other thread.

use std::collections::VecDeque;
use std::sync::Mutex;

use crate::threads::{Signal, lock};

pub struct WorkQueue<T> {
    /// `None` once it is closed.
    items: Mutex<Option<VecDeque<T>>>,
    changed: Signal,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        Self { items: Mutex::new(Some(VecDeque::new())), changed: Signal::default() }
    }
}

impl<T> WorkQueue<T> {
    pub fn give(&self, item: T) {
        if let Some(items) = &mut *lock(&self.items) {
            items.push_back(item);
        }
        self.changed.notify_one();
    }

    /// Waits for an item, or gives `None` once the queue is closed.
    pub fn take(&self) -> Option<T> {
        self.changed
            .wait_while(&self.items, |items| items.as_ref().is_some_and(VecDeque::is_empty))
            .as_mut()?
            .pop_front()
    }

    /// Drops the items that are left.
    pub fn close(&self) {
        *lock(&self.items) = None;
        self.changed.notify_all();
    }
}
