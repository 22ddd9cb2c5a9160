//! Lets the locks and finishes that one range gets in one turn share an entry of its log.
//!
//! An entry is sealed, logged, confirmed and remembered by three copies, which costs more than its step does. A second busy account
//! gains at any size of cluster, since all the additions to it are in one range. Customers gain where ranges are few.

use std::collections::BTreeMap;

use countersign_kv as kv;
use countersign_types::command::Command;
use countersign_types::disk::Space;
use countersign_types::transaction::{Ask, Each, Mode, TagStep};
use countersign_types::{Bytes, Millis, RangeId};

use crate::heat::Heat;
use crate::limits::{SHARED_DEADLINES_MS, SHARED_ENTRY_BYTES, SHARED_ENTRY_KEYS};
use crate::plan::step;

/// Only steps of one class go together. An entry is sent back whole if one of its locks would pass an older command, and that
/// must not delay the finish for which such commands mostly wait.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    HotFinish,
    HotLock,
    Cold,
}

impl Class {
    /// `None` for a step that is likely to wait, which it can do only by itself.
    pub fn of(step: &TagStep, heat: &Heat) -> Option<Self> {
        match &step.ask {
            Ask::Lock(lock) if lock.watches.is_empty() => {
                let mut hot = lock.wants.iter().filter(|it| heat.of(it) > 0).peekable();
                let class = if hot.peek().is_some() { Self::HotLock } else { Self::Cold };
                hot.all(|it| matches!(it.mode, Mode::Add { .. })).then_some(class)
            }
            Ask::Finish(finish) => {
                let mut keys = finish.changes.iter().filter(|it| it.space == Space::Data);
                let is_hot = finish.changes.is_empty() || keys.any(|it| heat.is_hot(&it.key));
                Some(if is_hot { Self::HotFinish } else { Self::Cold })
            }
            _ => None,
        }
    }
}

/// `R` stands for what waits for one step.
pub struct Entry<R> {
    steps: Each,
    finishing: Vec<R>,
    locking: Vec<R>,
    pub deadline_ms: Millis,
    keys: usize,
    bytes: usize,
}

impl<R> Entry<R> {
    /// With what waits for each of its replies.
    pub fn into_command(self) -> (Command, Vec<R>) {
        let Self { steps: mut each, mut finishing, mut locking, .. } = self;
        finishing.append(&mut locking);
        let first = each.finishes.first().map(|it| &it.0).or(each.locks.first().map(|it| &it.0));
        let tag: Bytes = first.expect("it has a step").clone();
        let ask = match (each.finishes.len(), each.locks.len()) {
            (1, 0) => Ask::Finish(each.finishes.remove(0).1),
            (0, 1) => Ask::Lock(each.locks.remove(0).1),
            _ => Ask::Each(each),
        };
        (step(&tag, ask), finishing)
    }
}

pub struct Entries<R>(BTreeMap<(Class, RangeId), Vec<Entry<R>>>);

impl<R> Default for Entries<R> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<R> Entries<R> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For a step that has a class. A large one gets an entry to itself.
    pub fn add(&mut self, place: (Class, RangeId), waiter: R, command: Command, deadline_ms: Millis) {
        let (keys, bytes) = (kv::command_keys(&command), kv::command_bytes(&command));
        let fits = |it: &Entry<R>| {
            it.keys + keys <= SHARED_ENTRY_KEYS
                && it.bytes + bytes <= SHARED_ENTRY_BYTES
                && it.deadline_ms.abs_diff(deadline_ms) <= SHARED_DEADLINES_MS
        };
        let entries = self.0.entry(place).or_default();
        if !entries.last().is_some_and(fits) {
            let (steps, finishing, locking) = Default::default();
            entries.push(Entry { steps, finishing, locking, deadline_ms, keys: 0, bytes: 0 });
        }
        let entry = entries.last_mut().expect("it has one now");
        (entry.keys, entry.bytes) = (entry.keys + keys, entry.bytes + bytes);
        entry.deadline_ms = entry.deadline_ms.min(deadline_ms);
        let Command::Across(step) = command else { unreachable!("it has a class") };
        match *step {
            TagStep { tag, ask: Ask::Finish(finish) } => {
                entry.steps.finishes.push((tag, finish));
                entry.finishing.push(waiter);
            }
            TagStep { tag, ask: Ask::Lock(lock) } => {
                entry.steps.locks.push((tag, lock));
                entry.locking.push(waiter);
            }
            _ => unreachable!("it has a class"),
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = Entry<R>> + use<R> {
        std::mem::take(&mut self.0).into_values().flatten()
    }
}
