//! Works on all of a standby's ranges at once, in several threads.

use std::hash::BuildHasher;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use countersign_kv::backup::weight;
use countersign_kv::item_bytes;
use countersign_tools::output::{note, plain};
use countersign_types::command::{Piece, Reply};
use countersign_types::restore::{RestoreId, RestoreStep};
use countersign_types::{Role, Span};
use foldhash::fast::FixedState;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::moves::Mover;
use crate::backup::cluster::{Cluster, DataAccess};
use crate::backup::limits::*;
use crate::backup::threads;
use crate::backup::trail::{Ranges, Staged};

pub struct Crew<'a> {
    cluster: &'a Cluster,
    /// Further routers, once there has been too much work for one.
    others: Option<Vec<Cluster>>,
    restore: RestoreId,
    pub threads: usize,
    /// Bounds the bytes that are on their way, since there is room for very many small commands.
    room: Semaphore,
    /// Each holds a piece of a range in memory.
    listings: Semaphore,
}

impl<'a> Crew<'a> {
    pub fn new(cluster: &'a Cluster, restore: RestoreId, threads: usize) -> Self {
        let batches = threads * REPLAYS_PER_LOAD;
        Self {
            cluster,
            others: None,
            restore,
            threads,
            room: Semaphore::new(batches * BATCH_BYTES),
            listings: Semaphore::new(batches),
        }
    }

    /// A router has one thread, which seals and encrypts all that it sends. So this starts one for every two threads.
    pub fn add_routers(&mut self, access: &DataAccess) {
        self.others.get_or_insert_with(|| {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let (wanted, started) = ((self.threads.min(cores) / 2).min(MAX_ROUTERS), Mutex::new(Vec::new()));
            let ended = threads::for_each(&Vec::from_iter(1..wanted), wanted, async |_| {
                let cluster = access.connect(&[Role::Router]).await?;
                started.lock().expect("no thread panics with the lock").push(cluster);
                Ok(())
            });
            if let Err(error) = ended {
                note(format_args!(
                    "warning: it goes on with fewer routers: {}",
                    plain(&format!("{error:#}"))
                ));
            }
            started.into_inner().expect("no thread panics with the lock")
        });
    }

    /// A range keeps its router, which knows its leader.
    fn router_for(&self, start: &[u8]) -> &Cluster {
        let others = self.others.as_deref().unwrap_or_default();
        let place = FixedState::default().hash_one(start) as usize % (others.len() + 1);
        others.get(place).unwrap_or(self.cluster)
    }

    pub fn mover(&self) -> Mover<'_, Self> {
        Mover { ranges: self, restore: self.restore }
    }

    /// `work` takes a place among the ranges. Returns all that it has returned, in the order of those places.
    pub fn each(
        &self,
        ranges: usize,
        work: impl AsyncFn(Mover<'_, Self>, usize) -> Result<Vec<Staged>> + Sync,
    ) -> Result<Vec<Staged>> {
        let (next, done) = (AtomicUsize::new(0), Mutex::new(Vec::with_capacity(ranges)));
        threads::for_each(&vec![(); self.threads.min(ranges)], self.threads, async |()| {
            let places =
                std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&it| it < ranges));
            let work = async |place| Ok((place, work(self.mover(), place).await?));
            let works = stream::iter(places).map(work).buffer_unordered(MOVES_AT_ONCE);
            let own: Result<Vec<_>> = works.try_collect().await;
            own.map(|own| done.lock().expect("no thread panics with the lock").extend(own))
        })?;
        let mut done = done.into_inner().expect("no thread panics with the lock");
        done.sort_unstable_by_key(|(place, _)| *place);
        Ok(done.into_iter().flat_map(|(_, keys)| keys).collect())
    }
}

impl Ranges for Crew<'_> {
    async fn send(&self, step: RestoreStep) -> Result<Reply> {
        let deltas = if let RestoreStep::Replay(it) = &step { &it.deltas[..] } else { &[] };
        let sizes = step.items().iter().map(weight).chain(deltas.iter().map(|(key, _)| item_bytes(key)));
        let _room = self.room.acquire_many(sizes.sum::<usize>().min(BATCH_BYTES) as u32).await?;
        self.router_for(step.key()).send(step).await
    }

    fn list(&self, span: Span) -> impl Stream<Item = Result<Piece>> {
        stream::once(self.listings.acquire())
            .flat_map(move |turn| self.cluster.list(span.clone()).inspect(move |_| _ = &turn))
    }
}
