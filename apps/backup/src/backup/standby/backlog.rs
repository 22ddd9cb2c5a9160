//! Reads and folds beats in several threads, ahead of the ranges.
//!
//! Each pass over the ranges takes all that has been read meanwhile. So the further a standby is behind, the more beats each of
//! its commands holds, until they fill its memory.

use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, Scope};

use anyhow::{Context, Error, Result, anyhow};
use countersign_types::{PublicKey, Span};
use futures_util::future::select;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::followed;
use super::moves::Folded;
use crate::backup::fold::{Fold, key_of};
use crate::backup::limits::*;
use crate::backup::sequel::{Stretch, crosses_tags};
use crate::feed::archive::{Archive, Stored};
use crate::feed::limits::LOOK_AT_END_EVERY;
use crate::feed::moment::describe;

/// Why a beat cannot be replayed. No range has been given any of it.
pub enum Obstacle {
    Gap(Arc<Stored>),
    Unreadable(Error),
}

impl Obstacle {
    pub fn into_error(self) -> Error {
        match self {
            Self::Gap(manifest) => anyhow!("the feed has a gap at {}", describe(&manifest)),
            Self::Unreadable(error) => error,
        }
    }
}

/// The beats that one pass takes.
#[derive(Default)]
pub struct Window {
    /// Those that have any records, in order.
    pub stretches: Vec<Folded>,
    /// The last manifest that ends here.
    pub reached: Option<Arc<Stored>>,
    /// If it is set, nothing follows.
    pub end: Option<Result<Option<Obstacle>>>,
    rooms: Vec<Arc<OwnedSemaphorePermit>>,
}

/// Freeing a fold takes a third as long as making it did, which the next pass must not wait for.
impl Drop for Window {
    fn drop(&mut self) {
        let rooms = Arc::new(std::mem::take(&mut self.rooms));
        let each = self.stretches.len().div_ceil(FREEING_THREADS);
        while !self.stretches.is_empty() {
            let freed = (self.stretches.split_off(self.stretches.len().saturating_sub(each)), rooms.clone());
            _ = thread::Builder::new().spawn(move || drop(freed));
        }
    }
}

enum Read {
    /// With the beat's manifest, if they are its last.
    Stretches(Vec<Folded>, Option<Arc<Stored>>),
    Stopped(Result<Obstacle>),
}

/// A beat that is being read, and its part of the memory.
type Queued = (mpsc::Receiver<Read>, Option<Arc<OwnedSemaphorePermit>>);

pub struct Reader<'a> {
    pub archive: &'a Archive,
    pub signers: &'a [PublicKey],
    /// The keys whose changes are kept, in order. `None` stands for all.
    pub own: Option<Vec<Span>>,
    /// How many the standby has.
    pub ranges: usize,
    pub threads: usize,
}

pub struct Backlog {
    queue: mpsc::UnboundedReceiver<Queued>,
    open: Option<Queued>,
    window_bytes: u64,
}

impl Backlog {
    /// It is empty if no beat has come for a while.
    pub async fn take(&mut self) -> Window {
        let (mut window, mut bytes) = (Window::default(), 0);
        if self.open.is_none() {
            let Ok(next) = tokio::time::timeout(SWEEP_EVERY, self.queue.recv()).await else { return window };
            window.end = next.is_none().then_some(Ok(None));
            self.open = next;
        }
        while bytes < self.window_bytes
            && let Some((mut beat, room)) = self.open.take().or_else(|| self.queue.try_recv().ok())
        {
            let stop = Read::Stopped(Err(anyhow!("a thread that read the feed has failed")));
            let (stretches, ended) = match beat.recv().await.unwrap_or(stop) {
                Read::Stretches(stretches, ended) => (stretches, ended),
                Read::Stopped(stop) => {
                    window.end = Some(stop.map(Some));
                    break;
                }
            };
            // Restores in the first cluster divide the spans, which are joined again only between passes.
            let divides = stretches.iter().any(|it| it.fold.divides());
            bytes += room.as_ref().map_or(0, |it| it.num_permits() as u64 * ROOM_UNIT);
            window.stretches.extend(stretches);
            window.rooms.extend(room.clone());
            match ended {
                Some(manifest) => window.reached = Some(manifest),
                None => self.open = Some((beat, room)),
            }
            if divides {
                break;
            }
        }
        window
    }
}

impl Reader<'_> {
    /// Lets `work` take the beats after `start`, and that one if it `is_due`. With no `end` it waits for new ones.
    /// It needs [`countersign_tools::http::run_with_threads`].
    pub fn read<T: Send>(
        &self,
        (start, is_due): (Arc<Stored>, bool),
        end: Option<u64>,
        work: impl AsyncFnOnce(Backlog) -> T + Send,
    ) -> T {
        let (runtime, (queue, receiver)) = (&Handle::current(), mpsc::unbounded_channel());
        let backlog = Backlog { queue: receiver, open: None, window_bytes: self.window_bytes() };
        thread::scope(|scope| {
            scope.spawn(move || {
                let reading = self.queue_beats(scope, (start, is_due), end, &queue);
                runtime.block_on(select(pin!(queue.closed()), pin!(reading)));
            });
            let worker = scope.spawn(|| runtime.block_on(work(backlog)));
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn window_bytes(&self) -> u64 {
        (WINDOW_BYTES_PER_RANGE * self.ranges as u64).max(LEAST_WINDOW_BYTES)
    }

    async fn queue_beats<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        (mut reached, mut is_due): (Arc<Stored>, bool),
        end: Option<u64>,
        queue: &mpsc::UnboundedSender<Queued>,
    ) -> Result<()> {
        // One window is being sent while the next is read.
        let memory = Arc::new(Semaphore::new((2 * self.window_bytes() / ROOM_UNIT) as usize));
        let threads = Arc::new(Semaphore::new(self.threads));
        loop {
            let (beat, receiver) = mpsc::channel(1);
            if !std::mem::take(&mut is_due) {
                if end.is_some_and(|end| reached.number >= end) {
                    return Ok(());
                }
                reached = match self.next(&reached, end.is_none()).await {
                    Ok(next) => next,
                    Err(obstacle) => {
                        _ = beat.try_send(Read::Stopped(Ok(obstacle)));
                        return Ok(_ = queue.send((receiver, None)));
                    }
                };
            }
            // However small a beat is, a pass looks for each range's part of it.
            let bytes =
                reached.plain_bytes().clamp(self.window_bytes() / BEATS_IN_WINDOW, self.window_bytes());
            let room = memory.clone().acquire_many_owned((bytes / ROOM_UNIT) as u32).await?;
            let (thread, runtime) = (threads.clone().acquire_owned().await?, Handle::current());
            _ = queue.send((receiver, Some(Arc::new(room))));
            let manifest = reached.clone();
            scope.spawn(move || {
                let reading = async {
                    if let Some(stop) = self.read_beat(&manifest, &beat).await.transpose() {
                        _ = beat.send(Read::Stopped(stop)).await;
                    }
                };
                runtime.block_on(select(pin!(beat.closed()), pin!(reading)));
                drop(thread);
            });
        }
    }

    async fn next(&self, reached: &Stored, may_wait: bool) -> Result<Arc<Stored>, Obstacle> {
        let next = loop {
            match self.archive.next(reached).await.map_err(Obstacle::Unreadable)? {
                Some(next) => break next,
                None if may_wait => tokio::time::sleep(LOOK_AT_END_EVERY).await,
                None => {
                    let missing = anyhow!("{} is damaged: a manifest is missing", self.archive.vault);
                    return Err(Obstacle::Unreadable(missing));
                }
            }
        };
        self.archive.check_signer(&next, self.signers).map_err(Obstacle::Unreadable)?;
        if next.gap().is_some() { Err(Obstacle::Gap(next)) } else { Ok(next) }
    }

    /// No promotion can leave out a beat that has been begun. So it hands over none of a beat until it has seen all its pieces.
    async fn read_beat(&self, manifest: &Arc<Stored>, beat: &mpsc::Sender<Read>) -> Result<Option<Obstacle>> {
        let stretches = Stretch::all_of(manifest);
        let check = async || self.archive.check_pieces(manifest).await.err().map(Obstacle::Unreadable);
        let is_long = stretches.len() > STRETCHES_HELD_BACK;
        if is_long && let Some(obstacle) = check().await {
            return Ok(Some(obstacle));
        }
        let (mut records, mut after) = (self.archive.records(manifest, &[]).reading_ahead(), 0);
        let mut fold = async |stretch: &Stretch| {
            let (mut fold, from) = (Fold::default(), std::mem::replace(&mut after, stretch.through));
            for _ in from..stretch.through {
                let record = records.next().await?.context("a record is missing")?;
                fold.has_transacted |= crosses_tags(record);
                for change in record.changes.iter().filter(|it| key_of(it).is_none_or(|it| self.owns(it))) {
                    fold.apply(change.clone())
                        .with_context(|| format!("cannot replay {}", describe(manifest)))?;
                }
            }
            let [from, to] = [from, stretch.through].map(|records| followed(0, manifest, records));
            anyhow::Ok(Folded { fold, from, to })
        };
        let mut groups = stretches.chunks(STRETCHES_HELD_BACK).peekable();
        while let Some(group) = groups.next() {
            let mut folded = Vec::new();
            for stretch in group.iter().filter(|it| it.through > 0) {
                match fold(stretch).await {
                    Ok(stretch) => folded.push(stretch),
                    Err(error) if is_long => return Err(error),
                    Err(error) => return check().await.map(Some).ok_or(error),
                }
            }
            _ = beat.send(Read::Stretches(folded, groups.peek().is_none().then(|| manifest.clone()))).await;
        }
        Ok(None)
    }

    fn owns(&self, key: &[u8]) -> bool {
        self.own.as_ref().is_none_or(|own| {
            own[..own.partition_point(|it| *it.start <= *key)].last().is_some_and(|it| it.ends_after(key))
        })
    }
}
