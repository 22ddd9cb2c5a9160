//! Reads that the event loop does not wait for.
//!
//! A job reads the store on another thread, as it was when the job began, however long it takes. So a listing
//! is still a snapshot, and a digest is still of one index. Its continuation runs on the loop in a later turn,
//! and must allow for whatever has happened to its copy since.

use std::collections::VecDeque;

use countersign_types::Millis;
use countersign_types::disk::{DiskError, Queue, Rows};

use crate::Node;
use crate::host::Host;
use crate::replica::Replica;
use crate::work::Class;

/// A job holds its request, its result and an old state of the store, so others cannot ask for more than this.
fn jobs_max(queue: Queue) -> usize {
    match queue {
        Queue::Lookup => 4096,
        Queue::Listing => 1024,
        Queue::Walk => 128,
        Queue::Comparison => 256,
    }
}

type Continuation = Box<dyn FnOnce(&mut Node) + Send>;

struct Finished {
    queue: Queue,
    continuation: Result<Continuation, DiskError>,
}

#[derive(Default)]
pub struct Background {
    /// Those whose continuations have yet to run, by queue.
    jobs: [usize; Queue::COUNT],
    /// Continuations that wait for a turn with room for upkeep.
    ready: VecDeque<(Queue, Continuation)>,
    /// The store's count of progress, and since when jobs have not advanced it.
    progress: u64,
    pub stuck_since: Option<Millis>,
}

impl Background {
    pub fn has_room(&self, queue: Queue) -> bool {
        self.jobs[queue as usize] < jobs_max(queue)
    }

    pub fn serves_clients(&self) -> bool {
        self.jobs[Queue::Lookup as usize] + self.jobs[Queue::Listing as usize] > 0
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    fn running(&self) -> usize {
        self.jobs.iter().sum::<usize>() - self.ready.len()
    }
}

impl Host {
    /// A disk error stops the node, and `then` never runs.
    pub fn read_in_background<T: Send + 'static>(
        &mut self,
        queue: Queue,
        read: impl FnOnce(&mut dyn Rows) -> Result<T, DiskError> + Send + 'static,
        then: impl FnOnce(&mut Node, T) + Send + 'static,
    ) {
        let continuation = |found| -> Continuation { Box::new(move |node| then(node, found)) };
        self.background.jobs[queue as usize] += 1;
        self.store.spawn_read(
            queue,
            Box::new(move |rows| Box::new(Finished { queue, continuation: read(rows).map(continuation) })),
        );
    }
}

impl Replica {
    /// The same, with a continuation that runs only if this copy is still here.
    pub fn read_in_background<T: Send + 'static>(
        &self,
        host: &mut Host,
        queue: Queue,
        read: impl FnOnce(&mut dyn Rows) -> Result<T, DiskError> + Send + 'static,
        then: impl FnOnce(&mut Replica, &mut Host, T) + Send + 'static,
    ) {
        let (range, copy) = (self.range(), self.copy);
        host.read_in_background(queue, read, move |node, found| {
            node.with(range, |replica, host| {
                if replica.copy == copy {
                    then(replica, host, found);
                }
            });
        });
    }
}

impl Node {
    pub(crate) fn continue_background_reads(&mut self) {
        if self.host.background.running() > 0 {
            self.collect_finished();
        }
        while self.host.budgets.allows(Class::Upkeep)
            && let Some((queue, continuation)) = self.host.background.ready.pop_front()
        {
            self.host.background.jobs[queue as usize] -= 1;
            continuation(self);
        }
    }

    fn collect_finished(&mut self) {
        for finished in self.host.store.take_finished() {
            let Finished { queue, continuation } = *finished.downcast().expect("every job returns this");
            let Some(continuation) = self.host.checked(continuation) else { return };
            if matches!(queue, Queue::Lookup | Queue::Listing) {
                self.host.background.jobs[queue as usize] -= 1;
                continuation(self);
            } else {
                self.host.background.ready.push_back((queue, continuation));
            }
        }
        let (progress, now) = (self.host.store.read_progress(), self.host.time());
        let background = &mut self.host.background;
        let has_advanced = std::mem::replace(&mut background.progress, progress) != progress;
        let since = background.stuck_since.filter(|_| !has_advanced).unwrap_or(now);
        background.stuck_since = (background.running() > 0).then_some(since);
    }
}
