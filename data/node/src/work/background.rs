//! Reads that the event loop does not wait for.
//!
//! A task reads the store on another thread, as it was when the task began, however long it takes. So a listing
//! is still a snapshot, and a digest is still of one index. Its result comes back in a later turn, and whoever
//! uses it must allow for whatever has happened since.

use std::collections::VecDeque;

use countersign_types::Millis;
use countersign_types::disk::{DiskError, Frozen, Job, Queue, Rows, Store};

type Read<T> = Box<dyn FnOnce(&mut dyn Rows) -> Result<T, DiskError> + Send>;

pub struct Task<T> {
    queue: Queue,
    read: Read<T>,
    view: Option<Frozen>,
}

impl<T: 'static> Task<T> {
    pub fn new(
        queue: Queue,
        read: impl FnOnce(&mut dyn Rows) -> Result<T, DiskError> + Send + 'static,
    ) -> Self {
        Self { queue, read: Box::new(read), view: None }
    }

    /// Has it read this view instead of the store as it is.
    pub fn at(self, view: &Frozen) -> Self {
        Self { view: Some(view.clone()), ..self }
    }

    pub fn map<U: 'static>(self, wrap: impl FnOnce(T) -> U + Send + 'static) -> Task<U> {
        let Self { queue, read, view } = self;
        Task { view, ..Task::new(queue, move |rows| read(rows).map(wrap)) }
    }
}

/// The tasks whose results have yet to be used.
pub struct Background<T> {
    pub counts: [usize; Queue::COUNT],
    /// Results that clients wait for, and those that wait for a turn with room for upkeep.
    urgent: VecDeque<(Queue, T)>,
    upkeep: VecDeque<(Queue, T)>,
    /// The store's count of progress, and since when running tasks have not advanced it.
    progress: u64,
    pub waiting_since: Option<Millis>,
    /// How many lookups have begun, and how many have ended.
    pub lookups: [u64; 2],
}

impl<T> Default for Background<T> {
    fn default() -> Self {
        let (urgent, upkeep) = Default::default();
        Self { counts: [0; Queue::COUNT], urgent, upkeep, progress: 0, waiting_since: None, lookups: [0; 2] }
    }
}

impl<T: Send + 'static> Background<T> {
    pub fn spawn(&mut self, store: &mut dyn Store, Task { queue, read, view }: Task<T>) {
        self.counts[queue as usize] += 1;
        self.lookups[0] += u64::from(matches!(queue, Queue::Lookup));
        let job: Job = Box::new(move |rows| Box::new((queue, read(rows))));
        match view {
            Some(view) => store.spawn_read_at(&view, queue, job),
            None => store.spawn_read(queue, job),
        }
    }

    pub fn collect(&mut self, store: &mut dyn Store, now: Millis) -> Result<(), DiskError> {
        if self.running() == 0 {
            return Ok(());
        }
        for finished in store.take_finished() {
            let (queue, result): (Queue, Result<T, DiskError>) =
                *finished.downcast().expect("all return this");
            self.lookups[1] += u64::from(matches!(queue, Queue::Lookup));
            let is_urgent = matches!(queue, Queue::Lookup | Queue::Listing);
            if is_urgent { &mut self.urgent } else { &mut self.upkeep }.push_back((queue, result?));
        }
        let has_advanced = std::mem::replace(&mut self.progress, store.read_progress()) != self.progress;
        let since = self.waiting_since.filter(|_| !has_advanced).unwrap_or(now);
        self.waiting_since = (self.running() > 0).then_some(since);
        Ok(())
    }

    pub fn pop(&mut self, has_room_for_upkeep: bool) -> Option<T> {
        let (queue, result) =
            self.urgent.pop_front().or_else(|| self.upkeep.pop_front_if(|_| has_room_for_upkeep))?;
        self.counts[queue as usize] -= 1;
        Some(result)
    }

    pub fn has_results(&self) -> bool {
        !self.upkeep.is_empty()
    }

    pub fn serves_clients(&self) -> bool {
        self.counts[Queue::Lookup as usize] + self.counts[Queue::Listing as usize] > 0
    }

    fn running(&self) -> usize {
        self.counts.iter().sum::<usize>() - self.urgent.len() - self.upkeep.len()
    }
}
