//! A [`Scheduler`] in which a seed decides whose turn it is, and time passes only while every task waits.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use countersign_types::scheduler::{Scheduler, TaskId};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

const FIRST: TaskId = TaskId(0);

/// Clones share it. The thread that makes it is its first task, and lets the others run by [sleeping](Scheduler::sleep).
#[derive(Clone)]
pub struct Turns(Arc<Mutex<State>>);

#[derive(Default)]
struct Task {
    /// `None` while only another task can wake it.
    wakes_at: Option<Instant>,
    is_parked: bool,
    was_unparked: bool,
    joined_by: Option<TaskId>,
    turn: Arc<Condvar>,
}

struct State {
    now: Instant,
    running: TaskId,
    last: TaskId,
    tasks: BTreeMap<TaskId, Task>,
    random: Xoshiro256PlusPlus,
    /// The first task panics with this, since a panic on another thread would not fail a test.
    failure: Option<&'static str>,
}

impl State {
    fn me(&mut self) -> &mut Task {
        self.tasks.get_mut(&self.running).expect("it is running")
    }

    /// Returns what wakes the next task. That must wait until the lock is free, or the task would only block on it.
    fn pass_the_turn(&mut self) -> Arc<Condvar> {
        match self.tasks.values().filter_map(|task| task.wakes_at).min() {
            Some(earliest) => self.now = self.now.max(earliest),
            None => self.failure = Some("every task waits for another"),
        }
        let ready = self.tasks.iter().filter(|(_, task)| task.wakes_at.is_some_and(|at| at <= self.now));
        let chosen = ready.map(|(id, _)| *id).choose(&mut self.random);
        self.running = chosen.filter(|_| self.failure.is_none()).unwrap_or(FIRST);
        self.me().turn.clone()
    }
}

impl Turns {
    pub fn new(seed: u64) -> Self {
        let (tasks, random) = ([(FIRST, Task::default())].into(), Xoshiro256PlusPlus::seed_from_u64(seed));
        let state = State { now: Instant::now(), running: FIRST, last: FIRST, tasks, random, failure: None };
        Self(Arc::new(Mutex::new(state)))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn await_turn(state: MutexGuard<'_, State>, me: TaskId) -> MutexGuard<'_, State> {
        let turn = state.tasks[&me].turn.clone();
        let mut state =
            turn.wait_while(state, |state| state.running != me).unwrap_or_else(PoisonError::into_inner);
        if let Some(failure) = state.failure.take() {
            drop(state);
            panic!("{failure}");
        }
        state
    }

    fn wait<'a>(&'a self, mut state: MutexGuard<'a, State>, time: Option<Duration>) -> MutexGuard<'a, State> {
        let (me, wakes_at) = (state.running, time.map(|time| state.now + time));
        state.me().wakes_at = wakes_at;
        let next = state.pass_the_turn();
        if state.running != me {
            drop(state);
            next.notify_one();
            state = self.state();
        }
        Self::await_turn(state, me)
    }
}

impl Scheduler for Turns {
    fn spawn(&self, run: Box<dyn FnOnce() + Send>) -> TaskId {
        let (mut state, turns) = (self.state(), self.clone());
        let (id, wakes_at) = (TaskId(state.last.0 + 1), Some(state.now));
        state.last = id;
        state.tasks.insert(id, Task { wakes_at, ..Task::default() });
        thread::spawn(move || {
            drop(Self::await_turn(turns.state(), id));
            let failure = catch_unwind(AssertUnwindSafe(run)).err().map(|_| "a background task has panicked");
            let mut guard = turns.state();
            let state = &mut *guard;
            if let Some(joiner) = state.tasks.remove(&id).and_then(|task| task.joined_by) {
                state.tasks.entry(joiner).and_modify(|task| task.wakes_at = Some(state.now));
            }
            state.failure = failure;
            let next = state.pass_the_turn();
            drop(guard);
            next.notify_one();
        });
        id
    }

    fn current(&self) -> TaskId {
        self.state().running
    }

    fn now(&self) -> Instant {
        self.state().now
    }

    fn sleep(&self, time: Duration) {
        drop(self.wait(self.state(), Some(time)));
    }

    fn park(&self, timeout: Option<Duration>) {
        let mut state = self.state();
        if !state.me().was_unparked {
            state.me().is_parked = true;
            state = self.wait(state, timeout);
        }
        (state.me().is_parked, state.me().was_unparked) = (false, false);
    }

    fn unpark(&self, task: TaskId) {
        let state = &mut *self.state();
        if let Some(task) = state.tasks.get_mut(&task) {
            task.was_unparked = true;
            task.wakes_at = if task.is_parked { Some(state.now) } else { task.wakes_at };
        }
    }

    fn join(&self, task: TaskId) {
        let mut state = self.state();
        let me = state.running;
        if let Some(task) = state.tasks.get_mut(&task) {
            task.joined_by = Some(me);
            drop(self.wait(state, None));
        }
    }
}
