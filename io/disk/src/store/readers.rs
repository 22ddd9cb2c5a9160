//! The threads that run background reads. Each queue has its own, which start when they are first needed.
//!
//! A thread that sleeps for each read of the disk spends more on sleeping than on reading. So a turn's lookups go to
//! one thread, with the keys that the event loop could not read. It starts the disk on all of those, and by the
//! time that it has waited for the first block, it finds most of the others in the kernel's cache.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::{io, mem};

use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Job, Queue, Rows, Space, Visit};
use countersign_types::{Bytes, Span};

use super::cache::RowCache;
use super::key::{KEY_MAX_BYTES, Key};
use super::layers::Layers;
use super::moment::{Held, Moment};
use super::recent::Recent;
use super::shared::Shared;
use super::table::Tables;
use super::tails::Gathered;
use crate::courtesy::Courtesy;
use crate::limits::*;
use crate::queue::WorkQueue;
use crate::threads::lock;
use crate::worker::{Stop, Worker};

/// A scan shows progress after every few blocks.
const PROGRESS_EVERY_BYTES: usize = 16 << 10;
/// Crossing this many takes a millisecond or two.
const MANY_TOMBSTONES: usize = 8192;

/// A thread takes this many lookups at once.
const BATCH_JOBS: usize = 16;
/// A lookup that reads more rows than this leaves the rest of its batch to another thread.
const SHORT_LOOKUP_ROWS: usize = 4;

/// Lookups mostly wait for the disk, which takes many at once. The others mostly need a core.
fn threads_max(queue: Queue) -> usize {
    match queue {
        Queue::Lookup => 16,
        Queue::Listing => 8,
        Queue::Walk | Queue::Export => 4,
        Queue::Image | Queue::Comparison => 2,
    }
}

/// What a job reads.
pub enum Subject {
    /// The store as it was when the job was given.
    Present {
        moment: Arc<Moment>,
        checkpoints: u64,
        tails_epoch: u64,
    },
    Held(Arc<Mutex<Held>>),
}

struct Task {
    job: Job,
    subject: Subject,
}

#[derive(Default)]
struct Batch {
    tasks: VecDeque<Task>,
    missed: Vec<(Space, Bytes)>,
}

/// The rows that a lookup read, so that the event loop need not read them again.
pub struct Found {
    /// How many checkpoints had begun by then. Until the next, the buffer holds every write since.
    /// `None` for a frozen view, whose rows may be of any age.
    pub checkpoints: Option<u64>,
    pub rows: Vec<Effect>,
    /// With the epoch of tails in which the job was given.
    pub tail: Option<(u64, Gathered)>,
}

impl Found {
    fn bytes(&self) -> usize {
        self.rows.iter().map(weight).chain(self.tail.iter().map(|(_, tail)| tail.bytes())).sum()
    }
}

/// The result of a job that only fills the caches.
pub struct Unwanted;

type Finished = (Box<dyn Any + Send>, Found);

#[derive(Default)]
struct Results {
    finished: Mutex<Vec<Finished>>,
    /// The batches in each queue.
    unfinished: [AtomicUsize; Queue::COUNT],
    /// Of the rows that jobs have found, and the event loop has not taken.
    found_bytes: AtomicUsize,
}

fn weight(row: &Effect) -> usize {
    size_of::<Effect>() + row.key.len() + row.value.as_ref().map_or(0, Bytes::len)
}

/// Counts one thread's steps. It is odd while the thread runs a job.
#[derive(Default)]
struct Pulse(AtomicU64);

impl Pulse {
    fn begin_or_end_job(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    fn beat(&self) {
        self.0.fetch_add(2, Ordering::Relaxed);
    }

    fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
struct Pool {
    tasks: Arc<WorkQueue<Batch>>,
    threads: Vec<Worker>,
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.tasks.close();
    }
}

pub struct Readers {
    pools: [Pool; Queue::COUNT],
    lookups: Batch,
    results: Arc<Results>,
    /// Each thread's, with its count when progress was last seen.
    pulses: Vec<(Arc<Pulse>, u64)>,
    shared: Arc<Shared>,
}

impl Readers {
    pub fn new(shared: &Arc<Shared>) -> Self {
        Self {
            pools: Default::default(),
            lookups: Batch::default(),
            results: Arc::default(),
            pulses: Vec::new(),
            shared: shared.clone(),
        }
    }

    /// Says that a lookup is about to want this row, and that nothing has asked the disk for it.
    pub fn expect(&mut self, key: Key<'_>) {
        self.lookups.missed.push((key.space, Bytes::copy_from_slice(key.bytes)));
    }

    pub fn spawn(&mut self, queue: Queue, subject: Subject, job: Job) {
        if queue != Queue::Lookup {
            return self.give(queue, Batch { tasks: [Task { job, subject }].into(), missed: Vec::new() });
        }
        self.lookups.tasks.push_back(Task { job, subject });
        if self.lookups.tasks.len() == BATCH_JOBS {
            self.start_lookups();
        }
    }

    pub fn start_lookups(&mut self) {
        let batch = mem::take(&mut self.lookups);
        if !batch.tasks.is_empty() {
            self.give(Queue::Lookup, batch);
        }
    }

    /// Fails the store if the queue has no thread and none can be started.
    fn give(&mut self, queue: Queue, batch: Batch) {
        let pool = &mut self.pools[queue as usize];
        let ahead = self.results.unfinished[queue as usize].fetch_add(1, Ordering::Relaxed);
        // One more is kept, for a batch to be handed on to.
        if ahead + usize::from(queue == Queue::Lookup) >= pool.threads.len()
            && pool.threads.len() < threads_max(queue)
        {
            let (shared, tasks, results) = (self.shared.clone(), pool.tasks.clone(), self.results.clone());
            let pulse = Arc::<Pulse>::default();
            self.pulses.push((pulse.clone(), 0));
            match Worker::spawn("read", move |stop| run(&shared, queue, &tasks, &results, &pulse, stop)) {
                Ok(thread) => pool.threads.push(thread),
                Err(error) if pool.threads.is_empty() => return self.shared.fail(&error),
                Err(_) => {}
            }
        }
        pool.tasks.give(batch);
    }

    pub fn take_finished(&mut self) -> Vec<Finished> {
        self.start_lookups();
        let finished = mem::take(&mut *lock(&self.results.finished));
        self.hand_over(finished)
    }

    pub fn take_unwanted(&mut self) -> Vec<Found> {
        let unwanted = lock(&self.results.finished).extract_if(.., |(it, _)| it.is::<Unwanted>()).collect();
        self.hand_over(unwanted).into_iter().map(|(_, found)| found).collect()
    }

    fn hand_over(&self, finished: Vec<Finished>) -> Vec<Finished> {
        let bytes = finished.iter().map(|(_, found)| found.bytes()).sum();
        self.results.found_bytes.fetch_sub(bytes, Ordering::Relaxed);
        finished
    }

    /// It moves on only when every thread that was in a job has, so that reads which work hide none that hangs.
    pub fn progress(&mut self) -> u64 {
        if self.pulses.iter().all(|(pulse, seen)| seen % 2 == 0 || pulse.count() != *seen) {
            self.pulses.iter_mut().for_each(|(pulse, seen)| *seen = pulse.count());
        }
        self.pulses.iter().map(|(_, seen)| seen).sum()
    }
}

fn run(
    shared: &Shared,
    queue: Queue,
    tasks: &WorkQueue<Batch>,
    results: &Results,
    pulse: &Pulse,
    stop: &Stop,
) {
    let tables = &match queue {
        Queue::Lookup => shared.tables.ignoring_warmth(),
        Queue::Listing => shared.tables.clone(),
        Queue::Walk => shared.tables.uncached(),
        Queue::Image | Queue::Export => shared.tables.for_images(),
        Queue::Comparison => shared.tables.thorough(),
    };
    if queue != Queue::Lookup {
        super::lower_priority();
    }
    let (unwaiting, unfinished) = (&tables.unwaiting(), &results.unfinished[queue as usize]);
    let recent = &Recent::default();
    while let Some(Batch { tasks: mut rest, mut missed }) = tasks.take() {
        while let Some(Task { job, subject }) = rest.pop_front() {
            pulse.begin_or_end_job();
            let (moment, checkpoints, tails_epoch) = match subject {
                Subject::Present { moment, checkpoints, tails_epoch } => {
                    (moment, Some(checkpoints), tails_epoch)
                }
                Subject::Held(held) => (Arc::new(lock(&held).moment()), None, 0),
            };
            let layers = Layers { buffer: &moment.buffer, view: &moment.view, tables };
            for (space, key) in missed.drain(..) {
                // This finds the row or starts the disk. The job meets any error itself.
                _ = recent.get(Layers { tables: unwaiting, ..layers }, Key::new(space, &key));
            }
            let hand_on = &mut || {
                if !rest.is_empty() {
                    unfinished.fetch_add(1, Ordering::Relaxed);
                    tasks.give(Batch { tasks: mem::take(&mut rest), missed: Vec::new() });
                }
            };
            let (found, room) =
                (Vec::new(), (&results.found_bytes, (shared.table_bytes / FOUND_PART) as usize));
            let mut reader = Reader {
                layers,
                unwaiting,
                recent,
                queue,
                found,
                tail: None,
                room,
                gets: 0,
                tombstones: 0,
                hand_on,
                pulse,
                stop,
            };
            let result = job(&mut reader);
            if reader.tombstones >= MANY_TOMBSTONES {
                shared.met_tombstones.store(true, Ordering::Relaxed);
            }
            let found =
                Found { checkpoints, rows: reader.found, tail: reader.tail.map(|tail| (tails_epoch, tail)) };
            drop(moment);
            pulse.begin_or_end_job();
            let mut finished = lock(&results.finished);
            finished.push((result, found));
            // Whoever takes the first result takes the others too.
            let is_first = finished.len() == 1;
            drop(finished);
            if is_first {
                (shared.wake)();
            }
        }
        unfinished.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Reader<'a> {
    layers: Layers<'a>,
    unwaiting: &'a Tables,
    recent: &'a Recent,
    queue: Queue,
    found: Vec<Effect>,
    tail: Option<Gathered>,
    /// What all jobs have found, and the most that they may.
    room: (&'a AtomicUsize, usize),
    gets: usize,
    tombstones: usize,
    hand_on: &'a mut dyn FnMut(),
    pulse: &'a Pulse,
    stop: &'a Stop,
}

impl Reader<'_> {
    fn takes_room(&self, more_bytes: usize) -> bool {
        let (bytes, most_bytes) = self.room;
        let with_more = |bytes| Some(bytes + more_bytes).filter(|&bytes| bytes <= most_bytes);
        bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, with_more).is_ok()
    }

    fn checked<T>(&self, result: io::Result<T>) -> Result<T, DiskError> {
        if self.stop.is_raised() {
            return Err(DiskError::Failed("the store is closing".into()));
        }
        result.map_err(|error| self.layers.tables.folder.error(&error))
    }
}

impl Rows for Reader<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if key.len() > KEY_MAX_BYTES {
            return Ok(None);
        }
        self.pulse.beat();
        self.gets += 1;
        if self.gets > SHORT_LOOKUP_ROWS {
            (self.hand_on)();
        }
        let value = self
            .checked(self.recent.get(self.layers, Key::new(space, key)))?
            .as_deref()
            .map(Bytes::copy_from_slice);
        if self.queue == Queue::Lookup && RowCache::takes(space) && self.found.len() < FOUND_ROWS_MAX {
            let row = Effect { space, key: key.into(), value: value.clone() };
            if self.takes_room(weight(&row)) {
                self.found.push(row);
            }
        }
        Ok(value)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        (self.hand_on)();
        let (mut bytes, mut courtesy) =
            (0, matches!(self.queue, Queue::Image | Queue::Export).then(Courtesy::default));
        let mut listing =
            Gathered::of(space, span, reverse).filter(|_| self.queue == Queue::Lookup && self.tail.is_none());
        // A short listing needs a block of several runs. This starts the disk on all, so that it sleeps only once.
        if self.queue == Queue::Lookup && !span.is_empty() {
            let runs = self.layers.view.version.runs_with(space, span);
            runs.for_each(|run| run.ask_for_first_block(self.unwaiting, span, reverse));
        }
        let scanned = self.layers.scan(space, span, reverse, &mut |key, value| {
            self.tombstones += usize::from(value.is_none());
            bytes += key.len() + value.map_or(0, <[u8]>::len);
            if bytes >= PROGRESS_EVERY_BYTES {
                courtesy.iter_mut().for_each(|it| it.note_work(bytes));
                bytes = 0;
                self.pulse.beat();
            }
            match &mut listing {
                _ if self.stop.is_raised() => false,
                Some(listing) => listing.pass(key, value, visit),
                None => visit(key, value),
            }
        });
        self.checked(scanned)?;
        if let Some(tail) = listing.and_then(Gathered::finish).filter(|tail| self.takes_room(tail.bytes())) {
            self.tail = Some(tail);
        }
        Ok(())
    }
}
