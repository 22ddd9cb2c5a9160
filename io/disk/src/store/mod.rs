//! The ordered store: a log-structured merge tree with no log of its own.
//!
//! ```text
//! event loop          put -> buffer, cache     get <- cache, buffer, frozen buffer, runs (newest first)
//! checkpoint thread   frozen buffer -> a new run of tables in each space -> manifest
//! compaction thread   runs -> fewer runs -> manifest
//! reader threads      jobs <- buffer, frozen buffer and runs, as they were when each job was given
//! ```
//!
//! Rows become durable only through a checkpoint, which freezes the whole buffer at once, with any tables [`linked`] to it. That is why a crash
//! leaves exactly the state at one checkpoint.

mod batches;
mod buffer;
mod cache;
mod checkpoint;
mod compact;
mod convert;
mod cutoffs;
mod dead;
mod deferred;
mod erased;
#[cfg(feature = "grafts")]
pub mod grafts;
mod hollow;
mod key;
mod layers;
mod linked;
mod log;
mod manifest;
mod merge;
mod moment;
mod opening;
mod order;
pub mod peek;
mod plan;
mod readers;
mod recent;
mod rest;
mod run;
mod salvage;
mod sample;
mod screens;
mod shared;
mod sieves;
mod sink;
mod squeeze;
mod strays;
mod table;
mod tails;
mod trim;
mod unreadable;

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Instant;
use std::{io, mem};

use countersign_types::command::Effect;
use countersign_types::disk::{
    self, AtHand, DiskError, Job, Pressure, Queue, Rows, Space, Staged, Store, Usage, Visit, old_value,
};
use countersign_types::encryption::Encryption;
use countersign_types::{Bytes, Millis, Span};
use smallvec::SmallVec;

use crate::folder::Folder;
use crate::limits::*;
use crate::reserve::{Reserve, is_full};
use crate::threads::{self, lock};
use crate::worker::{Stop, Worker};
use crate::{Disk, Options, Wake};
use buffer::Buffer;
use cache::RowCache;
use key::{KEY_MAX_BYTES, Key};
use layers::Layers;
use linked::StagedTables;
use manifest::Manifest;
use moment::{Held, Moment};
use readers::{Found, Readers, Subject, Unwanted};
use shared::{Commit, Frozen, Retired, Shared, View};
use table::Tables;
pub use table::sound_blocks;
use tails::{Gathered, Tails};

pub const FOLDER: &str = "store";

/// So many single deletes may be a span's, and are saved as soon, for compaction to [cut out](hollow).
const MANY_DELETES: u64 = 4 * hollow::LEAST_TOMBSTONES;

/// A node asks for about this many at once.
const USUAL_KEYS: usize = 64;
/// A cached row's header and key.
const USUAL_HEAD_BYTES: usize = 64;

/// The [`Store`] in `DIR/store`.
pub struct DirStore {
    _converter: Option<Worker>,
    readers: Readers,
    checkpointer: Worker,
    compactor: Worker,
    unreadable: unreadable::Watch,
    unwaiting: Tables,
    shared: Arc<Shared>,
    /// Its latest puts are filed, and enter the cache, together and before anything reads either.
    buffer: Buffer,
    /// A turn's jobs share this until something is written.
    last_moment: Weak<Moment>,
    /// Whether the buffer holds a delete of a client's key.
    frees_space: bool,
    deletes: u64,
    /// When the buffer took its first write of a client's key.
    written_at: Option<Instant>,
    cache: RowCache,
    tails: Tails,
    /// The old values that the buffer owes, and how those stand to the disk's room.
    owed: (u64, Pressure),
    share_bytes: usize,
    checkpoints: u64,
    last_checkpoint: Option<Instant>,
    damage_taken: bool,
    has_spilled: bool,
    has_refused_link: bool,
    ceded_bytes: usize,
}

impl DirStore {
    pub(crate) fn open(
        disk: &Disk,
        options: &Options,
        reserve: Arc<Reserve>,
        wake: Wake,
    ) -> Result<Self, DiskError> {
        let initialize = |folder: &Folder| match folder.has(manifest::FILE)? {
            true => Ok(()),
            false => Manifest::default().write(folder),
        };
        let folder = Arc::new(Folder::open(disk, FOLDER, initialize)?);
        Self::start(folder.clone(), options, reserve, wake).map_err(|error| folder.error(&error))
    }

    fn start(folder: Arc<Folder>, options: &Options, reserve: Arc<Reserve>, wake: Wake) -> io::Result<Self> {
        let memory_bytes = options.memory_bytes.max(MEMORY_MIN_BYTES);
        let share_bytes = (memory_bytes - FIXED_BYTES.min(memory_bytes / 4)) / SHARES;
        let table_bytes = reserve.most_table_bytes()?.min((CHECKPOINT_SHARE * share_bytes) as u64);
        let mut tables = Tables::new(folder, BLOCK_CACHE_SHARE * share_bytes)?;
        tables.spare_bytes = reserve.spare_bytes.clone();
        let version = reserve.persist(&Stop::raised(), || salvage::open(&tables))?;
        let unreadable_tables = unreadable::find(&tables, &version)?;
        reserve.refresh(version.bytes, 0)?;
        let shared = Arc::new(Shared {
            tables,
            table_bytes,
            reserve,
            wake,
            view: Mutex::new(View { frozen: None, version: Arc::new(version) }),
            reshaping: Mutex::default(),
            next_to_reshape: Mutex::default(),
            committing: Mutex::default(),
            retired_tables: Retired::default(),
            abandoned: Arc::default(),
            checkpointed: AtomicU64::new(0),
            owed_steps: Default::default(),
            buffered_bytes: AtomicU64::new(0),
            met_tombstones: AtomicBool::new(false),
            failure: OnceLock::new(),
        });
        let converter = convert::spawn(&shared)?;
        let compactor = spawn("compact", &shared, compact::run)?;
        let compactor_thread = compactor.thread().clone();
        let checkpointer = spawn("checkpoint", &shared, move |shared, stop| {
            checkpoint::run(shared, &compactor_thread, stop)
        })?;
        let mut cache = RowCache::new((ROW_CACHE_SHARE + BLOCK_CACHE_SHARE) * share_bytes);
        cache.resize(ROW_CACHE_SHARE * share_bytes);
        Ok(Self {
            _converter: converter,
            checkpointer,
            compactor,
            unreadable: unreadable::Watch::begin(&shared, unreadable_tables)?,
            readers: Readers::new(&shared),
            unwaiting: shared.tables.unwaiting(),
            shared,
            buffer: Buffer::default(),
            last_moment: Weak::new(),
            frees_space: false,
            deletes: 0,
            written_at: None,
            cache,
            tails: Tails::default(),
            owed: (0, Pressure::Low),
            share_bytes,
            checkpoints: 0,
            last_checkpoint: None,
            damage_taken: false,
            has_spilled: false,
            has_refused_link: false,
            ceded_bytes: 0,
        })
    }

    #[cfg(test)]
    pub(crate) fn runs(&self, space: Space) -> usize {
        self.shared.version().spaces[space as usize].len()
    }

    #[cfg(test)]
    pub(crate) fn buffered_bytes(&self) -> usize {
        self.buffer.bytes()
    }

    #[cfg(test)]
    pub(crate) fn sieve_bytes(&self) -> usize {
        self.shared.version().tables().map(|table| table.sieve_bytes()).sum()
    }

    #[cfg(test)]
    pub(crate) fn windows(&self) -> impl Fn() -> usize + Send + use<> {
        let tables = self.shared.tables.clone();
        move || tables.windows()
    }

    #[cfg(test)]
    pub(crate) fn forget_blocks(&self) {
        self.shared.tables.forget_blocks();
    }

    #[cfg(test)]
    pub(crate) fn covers(&self, space: Space, key: &[u8]) -> bool {
        self.shared.version().spaces[space as usize].iter().any(|run| run.start_around(key).is_some())
    }

    /// Before deletes are in a checkpoint they free no space, and cannot be [cut out](hollow).
    fn should_hurry(&self) -> bool {
        let has_waited = |time| self.last_checkpoint.is_none_or(|last| threads::since(last) >= time);
        let is_urgent =
            || self.shared.reserve.is_tight() || self.shared.met_tombstones.load(Ordering::Relaxed);
        // Buffered rows count for more than they will take.
        let is_overstated = || self.nearly_full() && self.buffer.bytes() as u64 >= self.shared.floor_bytes();
        (self.frees_space && is_urgent() || is_overstated()) && has_waited(HURRY_EVERY)
            || (self.buffer.erased.now() > 0 || self.deletes >= MANY_DELETES) && has_waited(ERASED_WAITS)
            || self.written_at.is_some_and(|at| threads::since(at) >= WRITTEN_WAITS)
    }

    /// Whether the buffer has this many shares of the memory, or this part of the disk's room.
    fn has_unsaved(&self, shares: usize, part: u64) -> bool {
        let (bytes, share_bytes) =
            (self.buffer.unsaved_bytes(), self.share_bytes.min(BUFFER_MAX_BYTES / BUFFER_SHARE));
        bytes >= shares * share_bytes || bytes as u64 >= self.shared.reserve.room_bytes() / part
    }

    /// A small store has few indexes and filters, and rows get the room that those leave.
    fn room_for_rows(&self) -> usize {
        ((ROW_CACHE_SHARE + BLOCK_CACHE_SHARE) * self.share_bytes)
            .saturating_sub(self.shared.tables.taken_bytes())
    }

    /// Writes that are under way still enter a full buffer, which in a small store can take it to many times its share.
    fn overrun_bytes(&self) -> usize {
        let frozen_bytes = lock(&self.shared.view).frozen.as_ref().map_or(0, |frozen| frozen.buffer.bytes());
        (self.buffer.bytes() + frozen_bytes).saturating_sub(2 * BUFFER_SHARE * self.share_bytes)
    }

    /// A key that is too long for a table fails the store.
    fn fits(&self, key: &[u8]) -> bool {
        if key.len() > KEY_MAX_BYTES {
            self.shared.fail(&io::Error::other(format!("cannot store a key of {} bytes", key.len())));
        }
        key.len() <= KEY_MAX_BYTES
    }

    #[inline]
    fn file_puts(&mut self) {
        if self.buffer.rows.unfiled().len() > 0 {
            self.file_some_puts();
        }
    }

    fn file_some_puts(&mut self) {
        let puts = self.buffer.rows.unfiled().filter(|(key, _)| RowCache::takes(key.space));
        self.cache.prefetch(puts.clone().map(|(key, _)| key.hash), usize::MAX);
        for (key, value) in puts {
            self.cache.update(key, value);
            self.tails.note_write(&mut self.cache, key, value);
        }
        self.buffer.rows.file();
    }

    fn moment(&mut self) -> Moment {
        self.file_puts();
        Moment { buffer: self.buffer.clone(), view: self.shared.view() }
    }

    /// Caches the rows that a job has read, or what has been written in their place since.
    fn admit(&mut self, Found { checkpoints, rows, tail }: Found) {
        if checkpoints == Some(self.checkpoints) && (!rows.is_empty() || tail.is_some()) {
            self.file_puts();
            if let Some((_, tail)) = tail.filter(|(epoch, _)| *epoch == self.tails.epoch)
                && let Ok(newer) = self
                    .buffer
                    .scan((Space::Data, &tail.span, true), false)
                    .take(TAIL_WRITES_MAX)
                    .collect::<io::Result<Vec<_>>>()
                && newer.len() < TAIL_WRITES_MAX
            {
                self.tails.keep(&mut self.cache, &tail);
                for row in newer {
                    self.tails.note_write(
                        &mut self.cache,
                        Key::new(Space::Data, &row.key),
                        row.value.as_deref(),
                    );
                }
            }
            for Effect { space, key, value } in rows {
                let key = Key::new(space, &key);
                if !self.buffer.deferred.holds(key) && !self.buffer.linked.covers(key) {
                    let newer = self.buffer.get(key);
                    self.cache.admit(key, newer.as_ref().map_or(value.as_deref(), Option::as_deref));
                }
            }
        }
    }

    /// Reads on the caller's thread. Returns nothing if that would wait for the disk, and may not.
    fn read<T>(
        &self,
        may_wait: bool,
        read: impl FnOnce(Layers<'_>) -> io::Result<T>,
    ) -> Result<Option<T>, DiskError> {
        let tables = if may_wait { &self.shared.tables } else { &self.unwaiting };
        match read(Layers { buffer: &self.buffer, view: &lock(&self.shared.view), tables }) {
            Err(error) if !may_wait && error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            result => result.map(Some).map_err(|error| tables.folder.error(&error)),
        }
    }

    fn cached(&mut self, key: Key<'_>) -> Option<Option<Bytes>> {
        match RowCache::takes(key.space).then(|| self.cache.find(key)).flatten() {
            Some(slot) => Some(self.cache.value(slot)?.map(Bytes::copy_from_slice)),
            None => (key.bytes.len() > KEY_MAX_BYTES).then_some(None),
        }
    }

    fn look_up(
        &mut self,
        may_wait: bool,
        space: Space,
        key: &[u8],
    ) -> Result<Option<Option<Bytes>>, DiskError> {
        self.file_puts();
        let key = Key::new(space, key);
        if let Some(value) = self.cached(key) {
            return Ok(Some(value));
        }
        let Some(found) = self.read(may_wait, |layers| layers.get(key))? else {
            if self.unwaiting.expects_to_block() {
                self.readers.expect(key);
            }
            return Ok(None);
        };
        if RowCache::takes(space) {
            self.cache.admit(key, found.as_deref());
        }
        Ok(Some(found.as_deref().map(Bytes::copy_from_slice)))
    }
}

fn spawn(
    name: &str,
    shared: &Arc<Shared>,
    run: impl FnOnce(&Shared, &Stop) -> io::Result<()> + Send + 'static,
) -> io::Result<Worker> {
    let shared = shared.clone();
    Worker::spawn(name, move |stop| {
        lower_priority();
        run(&shared, stop).unwrap_or_else(|error| shared.fail(&error));
    })
}

/// Requests come first when cores are short. Only on Linux does this affect just the calling thread.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(5).ok();
}

impl Rows for DirStore {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.look_up(true, space, key).map(Option::flatten)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        self.file_puts();
        self.read(true, |layers| layers.scan(space, span, reverse, visit)).map(drop)
    }
}

impl Store for DirStore {
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        self.file_puts();
        self.cached(Key::new(space, key))
    }

    fn get_warm(&mut self, space: Space, key: &[u8]) -> Result<Option<Option<Bytes>>, DiskError> {
        self.look_up(false, space, key)
    }

    fn scan_warm(
        &mut self,
        space: Space,
        span: &Span,
        reverse: bool,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError> {
        self.file_puts();
        let Some(mut listing) = Gathered::of(space, span, reverse) else {
            return Ok(self.read(false, |layers| layers.scan(space, span, reverse, visit))?.is_some());
        };
        let Some(rest) = self.tails.list(&mut self.cache, &mut listing, visit) else { return Ok(true) };
        let pass: Visit = &mut |key, value| listing.pass(key, value, visit);
        let is_warm = self.read(false, |layers| layers.scan(space, &rest, reverse, pass))?.is_some();
        if let Some(tail) = listing.finish().filter(|_| is_warm) {
            self.tails.keep(&mut self.cache, &tail);
        }
        Ok(is_warm)
    }

    fn prefetch(&mut self, keys: &mut dyn Iterator<Item = &[u8]>) {
        let hashes: SmallVec<[_; USUAL_KEYS]> = keys.map(|key| Key::new(Space::Data, key).hash).collect();
        self.cache.prefetch(hashes.iter().copied(), usize::MAX);
    }

    fn forget_cached(&mut self, space: Space, span: &Span) {
        if !span.is_empty() {
            self.cache.erase(space, span);
            (space == Space::Data).then(|| self.tails.clear());
        }
    }

    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]) {
        self.file_puts();
        let keys: SmallVec<[_; USUAL_KEYS]> = keys.iter().map(|key| Key::new(Space::Data, key)).collect();
        self.cache.prefetch(keys.iter().map(|key| key.hash), USUAL_HEAD_BYTES);
        let slots: SmallVec<[_; USUAL_KEYS]> = keys.iter().map(|key| self.cache.find(*key)).collect();
        for (value, slot) in values.iter_mut().zip(&slots) {
            *value = slot.and_then(|slot| self.cache.value(slot));
        }
    }

    fn spawn_read(&mut self, queue: Queue, job: Job) {
        // Every change adds to the buffer's weight.
        let shared = self.last_moment.upgrade().filter(|it| it.buffer.bytes() == self.buffer.bytes());
        let moment = shared.unwrap_or_else(|| Arc::new(self.moment()));
        self.last_moment = Arc::downgrade(&moment);
        let subject =
            Subject::Present { moment, checkpoints: self.checkpoints, tails_epoch: self.tails.epoch };
        self.readers.spawn(queue, subject, job);
    }

    fn freeze(&mut self, spans: &[(Space, Span)]) -> disk::Frozen {
        disk::Frozen(Arc::new(Mutex::new(Held::new(self.moment(), spans))))
    }

    fn spawn_read_at(&mut self, view: &disk::Frozen, queue: Queue, job: Job) {
        let held = view.0.clone().downcast().expect("this store made the view");
        self.readers.spawn(queue, Subject::Held(held), job);
    }

    fn start_reads(&mut self) {
        self.last_moment = Weak::new();
        self.readers.start_lookups();
    }

    fn take_finished(&mut self) -> Vec<Box<dyn Any + Send>> {
        let (mut results, found): (Vec<_>, Vec<_>) = self.readers.take_finished().into_iter().unzip();
        results.retain(|result| !result.is::<Unwanted>());
        found.into_iter().for_each(|found| self.admit(found));
        results
    }

    fn read_progress(&mut self) -> u64 {
        self.readers.progress()
    }

    fn write_progress(&self) -> u64 {
        self.shared.tables.folder.progress.load(Ordering::Relaxed)
    }

    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        if !self.fits(key) {
            return;
        }
        self.frees_space |= value.is_none() && space != Space::Meta;
        self.deletes += u64::from(value.is_none() && space == Space::Data);
        if space == Space::Data {
            self.written_at.get_or_insert_with(threads::now);
        }
        let key = Key::new(space, key);
        self.cache.prefetch_ahead(key.hash, self.buffer.rows.unfiled_hash(2));
        if self.buffer.rows.push(key, value, self.buffer.erased.now()) {
            self.file_puts();
        }
    }

    fn keep_old(&mut self, space: Space, key: &[u8], under: &[u8]) {
        if !self.fits(key) || !self.fits(under) {
            return;
        }
        self.file_puts();
        let (row, past) = (Key::new(space, key), Key::new(Space::Past, under));
        match self.buffer.get(past) {
            None if !self.buffer.deferred.holds(past) => {
                self.cache.forget(past);
                // A note is settled from the runs, which know nothing of this buffer's cut-offs. Whoever writes an id
                // has just looked it up, so this does not wait for the disk.
                let is_cut_off = space == Space::Once && self.buffer.cutoffs.latest > 0;
                let buffered = match is_cut_off.then(|| self.read(true, |layers| layers.get(row))) {
                    None => self.buffer.get(row),
                    Some(Ok(value)) => value,
                    Some(Err(error)) => return drop(self.shared.failure.set(error)),
                };
                if buffered.is_none() {
                    let view = &lock(&self.shared.view);
                    let layers = Layers { buffer: &self.buffer, view, tables: &self.unwaiting };
                    self.buffer.owed_bytes += layers.about_saved_bytes(row);
                }
                self.buffer.deferred.add(past, row, buffered);
                self.owed.0 += 1;
                if self.owed.0.is_multiple_of(NOTES_PER_LOOK) {
                    self.owed.1 = deferred::pressure(self.owed.0, self.usage());
                }
            }
            // The deletion would hide a note.
            Some(None) => match self.get(space, key) {
                Ok(old) => self.write(Space::Past, under, Some(&old_value::encode(old.as_deref()))),
                Err(error) => _ = self.shared.failure.set(error),
            },
            _ => {}
        }
    }

    fn write_sorted(&mut self, space: Space, rows: &[(&[u8], &[u8])]) {
        let keys = || rows.iter().map(|(key, _)| *key);
        assert!(keys().is_sorted_by(|lower, upper| lower < upper), "the keys do not ascend");
        if rows.is_empty() || !keys().all(|key| self.fits(key)) {
            return;
        }
        self.file_puts();
        let keys: Vec<_> = keys().map(|key| Key::new(space, key)).collect();
        // The cache may remember an older value, or that a key was absent.
        for some in keys.chunks(USUAL_KEYS) {
            self.cache.prefetch(some.iter().map(|key| key.hash), 0);
            some.iter().for_each(|key| self.cache.forget(*key));
        }
        for (key, (_, value)) in keys.iter().zip(rows) {
            self.tails.note_write(&mut self.cache, *key, Some(value));
        }
        self.buffer.put_sorted(&keys, rows);
    }

    fn stage(&mut self) -> Box<dyn Staged> {
        Box::new(StagedTables::new(&self.shared))
    }

    fn link(&mut self, staged: Box<dyn Staged>, spans: &[(Space, Span)]) -> Result<(), Box<dyn Staged>> {
        // The deletion would hide them, since they lie beneath the buffer.
        if spans.iter().any(|(space, span)| !self.buffer.erased.within(*space, span).is_empty()) {
            self.has_refused_link = true;
            return Err(staged);
        }
        self.file_puts();
        let staged = (staged as Box<dyn Any>).downcast().expect("this store staged them");
        self.buffer.link(*staged, spans);
        // The cache may remember that a key was absent.
        spans.iter().for_each(|(space, span)| self.forget_cached(*space, span));
        Ok(())
    }

    fn delete_span(&mut self, space: Space, span: &Span) {
        if span.is_empty() {
            return;
        }
        self.file_puts();
        self.frees_space = true;
        self.buffer.erase(space, span);
        self.forget_cached(space, span);
    }

    fn delete_older(&mut self, span: &Span, before_ms: Millis) {
        if !span.is_empty() {
            self.frees_space = true;
            self.buffer.cut_off(span, before_ms);
        }
    }

    fn checkpoint(&mut self) -> u64 {
        self.file_puts();
        let next = self.buffer.successor();
        let mut view = lock(&self.shared.view);
        assert!(view.frozen.is_none(), "the last checkpoint is not durable yet");
        self.checkpoints += 1;
        self.last_moment = Weak::new();
        (self.owed, self.written_at, self.has_spilled) = ((0, Pressure::Low), None, false);
        (self.frees_space, self.deletes, self.last_checkpoint) = (false, 0, Some(threads::now()));
        self.has_refused_link = false;
        let buffer = mem::replace(&mut self.buffer, next);
        view.frozen =
            Some(Arc::new(Frozen { number: self.checkpoints, buffer, settles_damage: self.damage_taken }));
        drop(view);
        self.shared.met_tombstones.store(false, Ordering::Relaxed);
        self.shared.buffered_bytes.store(0, Ordering::Relaxed);
        self.shared.reserve.is_log_long.store(false, Ordering::Relaxed);
        self.checkpointer.thread().unpark();
        self.checkpoints
    }

    fn fetch_ahead(&mut self, job: Job) {
        let fetch = move |rows: &mut dyn Rows| -> Box<dyn Any + Send> {
            job(rows);
            Box::new(Unwanted)
        };
        self.spawn_read(Queue::Lookup, Box::new(fetch));
        self.readers.take_unwanted().into_iter().for_each(|found| self.admit(found));
    }

    fn spill(&mut self) -> Result<(), DiskError> {
        // With no checkpoint under way it has the room of both buffers, which is all that the same setting can have logged.
        let most_bytes = (2 * BUFFER_SHARE * self.share_bytes).min(BUFFER_MAX_BYTES);
        if self.buffer.bytes() < most_bytes || self.nearly_full() || self.shared.view().frozen.is_some() {
            return Ok(());
        }
        self.file_puts();
        let frozen = Frozen { number: 0, buffer: self.buffer.clone(), settles_damage: false };
        // The writer takes no rests while it sees so much waiting.
        self.shared.buffered_bytes.store(self.buffer.unsaved_bytes() as u64, Ordering::Relaxed);
        match checkpoint::write(&self.shared, &frozen, Commit::Spill, &Stop::raised()) {
            Err(error) if is_full(&error) => return Ok(()),
            written => written.map_err(|error| self.unwaiting.folder.error(&error))?,
        }
        self.checkpoints += 1;
        (self.buffer, self.last_moment) = (self.buffer.successor(), Weak::new());
        (self.owed, self.has_spilled) = ((0, Pressure::Low), true);
        self.compactor.thread().unpark();
        Ok(())
    }

    fn cede_memory(&mut self, bytes: usize) {
        self.ceded_bytes = bytes;
    }

    fn checkpointed(&mut self) -> Result<u64, DiskError> {
        self.shared.buffered_bytes.store(self.buffer.unsaved_bytes() as u64, Ordering::Relaxed);
        self.cache.resize(self.room_for_rows().saturating_sub(self.ceded_bytes + self.overrun_bytes()));
        match self.shared.failure.get() {
            Some(failure) => Err(failure.clone()),
            None => Ok(self.shared.checkpointed.load(Ordering::Acquire)),
        }
    }

    fn is_stalled(&self) -> bool {
        self.has_unsaved(BUFFER_SHARE, UNSAVED_ROOM_PART) || self.owed.1 == Pressure::Stalled
    }

    fn pressure(&self) -> Pressure {
        if self.is_stalled() {
            Pressure::Stalled
        } else if self.has_unsaved(CHECKPOINT_SHARE, CHECKPOINT_ROOM_PART)
            || self.shared.reserve.is_log_long.load(Ordering::Relaxed)
            || self.has_spilled
            || self.has_refused_link
            || self.should_hurry()
        {
            Pressure::WantsCheckpoint.max(self.owed.1)
        } else {
            self.owed.1
        }
    }

    fn nearly_full(&self) -> bool {
        self.shared.reserve.is_low()
    }

    fn has_bad_sector(&self) -> bool {
        self.unreadable.is_any_used(&self.shared)
    }

    fn usage(&self) -> Usage {
        let view = self.shared.view();
        let buffers = view.frozen.iter().map(|frozen| &frozen.buffer).chain([&self.buffer]);
        let keys = view.version.keys
            + buffers.clone().map(|buffer| buffer.rows.keys + buffer.batches.keys()).sum::<u64>();
        let buffered_bytes = buffers.clone().map(|buffer| buffer.bytes() as u64).sum::<u64>();
        let linked = buffers.flat_map(|buffer| buffer.linked.tables()).map(|table| &table.facts);
        let keys = keys + linked.clone().filter(|it| it.space == Space::Data).map(|it| it.rows).sum::<u64>();
        Usage {
            stored_bytes: view.version.bytes
                + buffered_bytes
                + linked.clone().map(|it| it.file_bytes).sum::<u64>(),
            row_bytes: view.version.row_bytes + buffered_bytes + linked.map(|it| it.bytes).sum::<u64>(),
            free_bytes: self.shared.reserve.free_bytes(),
            keys,
            lacks_memory: self.ceded_bytes > self.room_for_rows() || view.version.lacks_memory,
        }
    }

    fn encryption(&self) -> Encryption {
        let (disk, bytes_left) = (&self.shared.tables.folder.disk, self.shared.version().bytes_to_convert);
        Encryption { key: disk.keys.newest_id(), converting: !disk.converting().is_empty(), bytes_left }
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        if mem::replace(&mut self.damage_taken, true) {
            Vec::new()
        } else {
            self.shared.version().lost.clone()
        }
    }
}
