//! Hands items to a pool of threads, at little cost to the giver.
//!
//! Waking a thread on another core takes a virtual machine some 10 µs. So however many items come at once, the giver
//! wakes one thread, and each that finds more wakes the next. Unlike a channel's receivers, they do not yield their
//! cores before they sleep, which would put them behind every other thread.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use crate::worker::lock;

pub struct WorkQueue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    items: VecDeque<T>,
    sleepers: usize,
    is_waking: bool,
    is_closed: bool,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        let state = State { items: VecDeque::new(), sleepers: 0, is_waking: false, is_closed: false };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }
}

impl<T> WorkQueue<T> {
    pub fn give(&self, item: T) {
        let mut state = lock(&self.state);
        state.items.push_back(item);
        self.wake_next(state);
    }

    /// Waits for an item, or gives `None` once the queue is closed.
    pub fn take(&self) -> Option<T> {
        let mut state = lock(&self.state);
        while state.items.is_empty() && !state.is_closed {
            state.sleepers += 1;
            state = self.changed.wait(state).unwrap_or_else(PoisonError::into_inner);
            (state.sleepers, state.is_waking) = (state.sleepers - 1, false);
        }
        let item = state.items.pop_front();
        self.wake_next(state);
        item
    }

    /// Drops the items that are left.
    pub fn close(&self) {
        let mut state = lock(&self.state);
        state.is_closed = true;
        state.items.clear();
        self.changed.notify_all();
    }

    fn wake_next(&self, mut state: MutexGuard<State<T>>) {
        if !state.items.is_empty() && state.sleepers > 0 && !std::mem::replace(&mut state.is_waking, true) {
            drop(state);
            self.changed.notify_one();
        }
    }
}

#[test]
fn a_burst_reaches_as_many_threads_as_it_has_items() {
    const THREADS: usize = 8;
    let (queue, all_have_one) = (WorkQueue::default(), std::sync::Barrier::new(THREADS + 1));
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| std::iter::from_fn(|| queue.take()).for_each(|()| _ = all_have_one.wait()));
        }
        for _ in 0..200 {
            (0..THREADS).for_each(|_| queue.give(()));
            all_have_one.wait();
        }
        queue.close();
    });
}
