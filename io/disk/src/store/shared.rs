//! What the event loop, the checkpoint thread and the compaction thread have in common.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use countersign_types::disk::{DiskError, Space};

use super::buffer::Buffer;
use super::linked::{Abandoned, delete_abandoned};
use super::manifest::Version;
use super::table::{Table, Tables};
use crate::Wake;
use crate::limits::*;
use crate::reserve::Reserve;
use crate::threads::lock;
use crate::worker::Stop;

/// A checkpoint that is not yet durable.
pub struct Frozen {
    pub number: u64,
    pub buffer: Buffer,
    pub settles_damage: bool,
}

/// All that lies beneath the buffer. Readers clone it for one call or job, and the lock around it is never held
/// during I/O, so no sync holds up a read.
#[derive(Clone)]
pub struct View {
    pub frozen: Option<Arc<Frozen>>,
    pub version: Arc<Version>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Commit {
    Checkpoint,
    /// Rows that leave the buffer between two checkpoints, and so must not outlast a crash.
    Spill,
    /// The same rows in other tables.
    Reshaping,
}

pub struct Shared {
    pub tables: Tables,
    pub table_bytes: u64,
    pub reserve: Arc<Reserve>,
    pub wake: Wake,
    pub view: Mutex<View>,
    /// Held from reading the runs until a change to them is committed. Adding a run does without it.
    pub reshaping: Mutex<()>,
    /// Held while waiting for `reshaping`, which lets a checkpoint in between two steps of a merge.
    pub next_to_reshape: Mutex<()>,
    /// Held while a manifest is written. From a spill until the next checkpoint none is, and this keeps the tables of
    /// the last one from being deleted.
    pub committing: Mutex<Option<Arc<Version>>>,
    pub retired_tables: Retired<Table>,
    pub abandoned: Abandoned,
    pub checkpointed: AtomicU64,
    /// The steps that compaction must take, if it has any to take, before the next checkpoint is written.
    pub owed_steps: AtomicUsize,
    /// The weight of the buffer that is filling, as of the event loop's last turn.
    pub buffered_bytes: AtomicU64,
    /// A job has crossed many tombstones since the last checkpoint.
    pub met_tombstones: AtomicBool,
    pub failure: OnceLock<DiskError>,
}

impl Shared {
    pub fn view(&self) -> View {
        lock(&self.view).clone()
    }

    pub fn version(&self) -> Arc<Version> {
        lock(&self.view).version.clone()
    }

    /// A smaller table is not worth keeping whole when runs are merged.
    pub fn least_table_bytes(&self) -> u64 {
        self.table_bytes / 16
    }

    /// Freeing less is not worth a merge.
    pub fn floor_bytes(&self) -> u64 {
        self.table_bytes / 32
    }

    pub fn reshape(&self) -> MutexGuard<'_, ()> {
        let _next = lock(&self.next_to_reshape);
        lock(&self.reshaping)
    }

    /// Whether checkpoints have got far ahead of merges or wait for one, or writers wait for space.
    pub fn is_awaited(&self, space: Space) -> bool {
        self.version().spaces[space as usize].len() > RUNS_CROWDED
            || self.owed_steps.load(Ordering::Relaxed) > 0
            || self.next_to_reshape.try_lock().is_err()
            || self.reserve.is_low()
    }

    pub fn fail(&self, error: &io::Error) {
        self.failure.get_or_init(|| self.tables.folder.error(error));
        (self.wake)();
    }

    /// Repeats a write that finds the disk full. The space that it waits for may be in tables that a reader has just let go.
    pub fn persist<T>(&self, stop: &Stop, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.reserve.persist(stop, || write().inspect_err(|_| self.delete_retired_tables()))
    }

    /// Whether rewriting tables has been freeing nothing, since a reader such as an image still has the old ones.
    pub fn keeps_old_tables(&self) -> bool {
        self.delete_retired_tables();
        lock(&self.retired_tables.0).iter().map(|it| it.facts.file_bytes).sum::<u64>() > self.table_bytes
    }

    /// Makes a change to the newest version durable, then visible, then deletes the tables that it dropped.
    pub fn commit(&self, stop: &Stop, change: impl FnOnce(&mut Version)) -> io::Result<()> {
        self.commit_as(Commit::Reshaping, stop, change)
    }

    pub fn commit_as(&self, kind: Commit, stop: &Stop, change: impl FnOnce(&mut Version)) -> io::Result<()> {
        let mut committing = lock(&self.committing);
        let old = self.version();
        let mut new = Version::clone(&old);
        change(&mut new);
        new.add_up(&self.tables);
        let manifest = new.manifest();
        match kind {
            Commit::Spill => _ = committing.get_or_insert_with(|| old.clone()),
            Commit::Reshaping if committing.is_some() => {}
            Commit::Reshaping | Commit::Checkpoint => {
                self.persist(stop, || manifest.write(&self.tables.folder))?;
                *committing = None;
            }
        }
        lock(&self.view).version = Arc::new(new);
        drop(committing);

        let kept: BTreeSet<_> = manifest.tables().map(|facts| facts.id).collect();
        let dropped: Vec<_> = old.tables().filter(|table| !kept.contains(&table.facts.id)).cloned().collect();
        drop(old);
        dropped.into_iter().for_each(|table| self.retired_tables.add(table));
        self.delete_retired_tables();
        Ok(())
    }

    /// Lets readers use the filters that the tables hold now, and frees those that they have let go.
    pub fn renew_screens(&self) {
        let _committing = lock(&self.committing);
        let old = self.version();
        let mut new = Version::clone(&old);
        new.add_up(&self.tables);
        lock(&self.view).version = Arc::new(new);
    }

    pub fn delete_retired_tables(&self) {
        self.retired_tables.take_unshared().into_iter().for_each(|table| self.tables.delete(table));
        delete_abandoned(self);
    }
}

/// What new readers can no longer find. It is held here until the earlier ones have let go, so that the event
/// loop never pays for freeing it, and no writer waits for a long read.
pub struct Retired<T>(Mutex<Vec<Arc<T>>>);

impl<T> Default for Retired<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Retired<T> {
    pub fn add(&self, item: Arc<T>) {
        lock(&self.0).push(item);
    }

    pub fn take_unshared(&self) -> Vec<T> {
        lock(&self.0)
            .extract_if(.., |item| Arc::strong_count(item) == 1)
            .filter_map(Arc::into_inner)
            .collect()
    }
}
