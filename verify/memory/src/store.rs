//! The store in memory. It keeps tombstones as the real one does, and counts what its caller's thread does.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Bound;
use std::sync::Arc;

use countersign_types::disk::{
    AtHand, DiskError, Frozen, Job, Pressure, Queue, Rows, Space, Store, Usage, Visit, old_value,
};
use countersign_types::{Bytes, Span};
use rand::{Rng, RngExt};

use super::MemoryDisk;

/// The store stalls when this many checkpoints' worth of puts wait behind one that is not yet durable.
const STALL_CHECKPOINTS: usize = 4;

/// `None` is a tombstone. A scan shares its space, so that it needs no lock.
type Spaces = [Arc<BTreeMap<Bytes, Option<Bytes>>>; Space::COUNT];
type Changes = BTreeMap<(Space, Bytes), Option<Bytes>>;

#[derive(Clone)]
struct Checkpoint {
    erased: Vec<(Space, Span)>,
    changes: Changes,
    settles_damage: bool,
}

#[derive(Clone, Default)]
pub(super) struct State {
    pub live: Spaces,
    pub durable: Spaces,
    /// Spans that were deleted before all of `changes` that lie within them.
    erased: Vec<(Space, Span)>,
    changes: Changes,
    changed_bytes: usize,
    pending: Option<Checkpoint>,
    started: u64,
    completed: u64,
    unreadable: Vec<(Space, Span)>,
    lost: Vec<(Space, Span)>,
    lost_taken: bool,
}

/// What a process has done with its store on its own thread. The node's own records are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Rows and tombstones that were read or written.
    pub rows: usize,
    /// Reads that would have waited for a cold disk.
    pub cold_reads: usize,
}

/// What ends with a process.
#[derive(Default)]
pub(super) struct Reading {
    /// A job runs as soon as it is given, which shows it the right moment. Only its result waits.
    pub running: Vec<Box<dyn Any + Send>>,
    pub finished: Vec<Box<dyn Any + Send>>,
    pub progress: u64,
    /// The keys that jobs have brought into memory.
    warm: BTreeSet<(Space, Bytes)>,
    pub work: Work,
}

impl State {
    pub fn pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn complete(&mut self) {
        let Some(checkpoint) = self.pending.take() else { return };
        for (space, span) in checkpoint.erased {
            Arc::make_mut(&mut self.durable[space as usize])
                .extract_if(bounds(&span), |_, _| true)
                .for_each(drop);
        }
        for ((space, key), value) in checkpoint.changes {
            Arc::make_mut(&mut self.durable[space as usize]).insert(key, value);
        }
        if checkpoint.settles_damage {
            self.lost.clear();
        }
        self.completed = self.started;
    }

    pub fn crash(&mut self, random: &mut impl Rng) {
        if random.random() {
            self.complete();
        }
        let (mut durable, mut lost) = (take(&mut self.durable), take(&mut self.lost));
        for (space, span) in take(&mut self.unreadable) {
            Arc::make_mut(&mut durable[space as usize]).retain(|key, _| !span.contains(key));
            lost.push((space, span));
        }
        *self = Self { live: durable.clone(), durable, lost, ..Self::default() };
    }

    pub fn drop_tombstones(&mut self) {
        self.live
            .iter_mut()
            .chain(&mut self.durable)
            .for_each(|rows| Arc::make_mut(rows).retain(|_, value| value.is_some()));
    }

    pub fn damage(&mut self, space: Space, span: Span) {
        self.unreadable.push((space, span));
    }

    fn check(&self, space: Space, touches: impl Fn(&Span) -> bool) -> Result<(), DiskError> {
        if self.unreadable.iter().any(|(damaged, span)| *damaged == space && touches(span)) {
            return Err(DiskError::Damaged("injected damage".into()));
        }
        Ok(())
    }
}

fn bounds(span: &Span) -> (Bound<Bytes>, Bound<Bytes>) {
    (Bound::Included(span.start.clone()), span.end.clone().map_or(Bound::Unbounded, Bound::Excluded))
}

/// A job's reads, which count as no work.
struct Background<'a>(&'a MemoryDisk);

impl Rows for Background<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let state = &mut *self.0.state();
        state.image.store.check(space, |span| span.contains(key))?;
        state.reading.warm.insert((space, Bytes::copy_from_slice(key)));
        Ok(state.image.store.live[space as usize].get(key).cloned().flatten())
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        let live = self.0.state().image.store.live.clone();
        Held(self.0, &live).scan(space, span, reverse, visit)
    }
}

/// The rows of one moment. Damage to the disk reaches them too.
struct Held<'a>(&'a MemoryDisk, &'a Spaces);

impl Rows for Held<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.0.state().image.store.check(space, |span| span.contains(key))?;
        Ok(self.1[space as usize].get(key).cloned().flatten())
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        if span.is_empty() {
            return Ok(());
        }
        self.0.state().image.store.check(space, |damaged| damaged.overlaps(span))?;
        let mut rows = self.1[space as usize].range(bounds(span));
        while let Some((key, value)) = if reverse { rows.next_back() } else { rows.next() }
            && visit(key, value.as_deref())
        {}
        Ok(())
    }
}

/// With the values that it has lent last.
pub struct MemoryStore(pub(super) MemoryDisk, pub(super) Vec<Option<Option<Bytes>>>);

impl MemoryStore {
    fn count(&self, space: Space, rows: usize, needs_disk: bool) {
        let mut state = self.0.state();
        if space != Space::Meta {
            state.reading.work.rows += rows;
            state.reading.work.cold_reads += usize::from(needs_disk && state.cold);
        }
    }
}

impl Rows for MemoryStore {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if let Some(value) = self.get_cached(space, key) {
            return Ok(value);
        }
        let is_warm = self.0.state().reading.warm.contains(&(space, Bytes::copy_from_slice(key)));
        // A split must copy its range's list of snapshots at once, and may wait for that one row.
        self.count(space, 1, !is_warm && space != Space::Past);
        Background(&self.0).get(space, key)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        self.count(space, 0, true);
        Background(&self.0).scan(space, span, reverse, &mut |key, value| {
            self.count(space, 1, false);
            visit(key, value)
        })
    }
}

impl Store for MemoryStore {
    /// Only what was written since the last checkpoint is cached.
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        let state = self.0.state();
        state.image.store.check(space, |span| span.contains(key)).ok()?;
        let value = state.image.store.changes.get(&(space, Bytes::copy_from_slice(key)))?.clone();
        drop(state);
        self.count(space, 1, false);
        Some(value)
    }

    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]) {
        self.1 = keys.iter().map(|key| self.get_cached(Space::Data, key)).collect();
        for (value, lent) in values.iter_mut().zip(&self.1) {
            *value = lent.as_ref().map(Option::as_deref);
        }
    }

    fn get_warm(&mut self, space: Space, key: &[u8]) -> Result<Option<Option<Bytes>>, DiskError> {
        let is_cold = self.0.state().cold;
        if is_cold { Ok(self.get_cached(space, key)) } else { self.get(space, key).map(Some) }
    }

    fn scan_warm(
        &mut self,
        space: Space,
        span: &Span,
        reverse: bool,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError> {
        let is_cold = self.0.state().cold;
        if is_cold { Ok(false) } else { self.scan(space, span, reverse, visit).map(|()| true) }
    }

    fn spawn_read(&mut self, _: Queue, job: Job) {
        let result = job(&mut Background(&self.0));
        self.0.state().reading.running.push(result);
    }

    fn freeze(&mut self, spans: &[(Space, Span)]) -> Frozen {
        let mut rows = Spaces::default();
        for (space, span) in spans.iter().filter(|(_, span)| !span.is_empty()) {
            let live = &self.0.state().image.store.live[*space as usize];
            let within = live.range(bounds(span)).map(|(key, value)| (key.clone(), value.clone()));
            Arc::make_mut(&mut rows[*space as usize]).extend(within);
        }
        Frozen(Arc::new(rows))
    }

    fn spawn_read_at(&mut self, view: &Frozen, _: Queue, job: Job) {
        let result = job(&mut Held(&self.0, view.0.downcast_ref().expect("this store made the view")));
        self.0.state().reading.running.push(result);
    }

    fn take_finished(&mut self) -> Vec<Box<dyn Any + Send>> {
        take(&mut self.0.state().reading.finished)
    }

    fn read_progress(&mut self) -> u64 {
        self.0.state().reading.progress
    }

    fn write_progress(&self) -> u64 {
        let mut state = self.0.state();
        state.written += u64::from(!state.hung && !state.is_store_hung);
        state.written
    }

    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        self.count(space, 1, false);
        let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        let store = &mut self.0.state().image.store;
        store.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        store.changes.insert((space, key.clone()), value.clone());
        Arc::make_mut(&mut store.live[space as usize]).insert(key, value);
    }

    fn keep_old(&mut self, space: Space, key: &[u8], under: &[u8]) {
        let held =
            |space: Space, key| self.0.state().image.store.live[space as usize].get(key).cloned().flatten();
        if held(Space::Past, under).is_none() {
            let old = old_value::encode(held(space, key).as_deref());
            self.write(Space::Past, under, Some(&old));
        }
    }

    fn write_sorted(&mut self, space: Space, _: &Span, rows: &[(Bytes, Bytes)]) {
        rows.iter().for_each(|(key, value)| self.write(space, key, Some(value)));
    }

    fn delete_span(&mut self, space: Space, span: &Span) {
        if span.is_empty() {
            return;
        }
        self.count(space, 1, false);
        let store = &mut self.0.state().image.store;
        for (key, _) in Arc::make_mut(&mut store.live[space as usize]).extract_if(bounds(span), |_, _| true) {
            store.changes.remove(&(space, key));
        }
        store.erased.push((space, span.clone()));
    }

    fn delete_older(&mut self, span: &Span, before_ms: countersign_types::Millis) {
        if span.is_empty() {
            return;
        }
        self.count(Space::Once, 1, false);
        let store = &mut self.0.state().image.store;
        let is_old = |_: &Bytes, value: &mut Option<Bytes>| {
            value.as_ref().is_some_and(|value| countersign_types::disk::is_dated_before(value, before_ms))
        };
        for (key, _) in Arc::make_mut(&mut store.live[Space::Once as usize]).extract_if(bounds(span), is_old)
        {
            store.changes.insert((Space::Once, key), None);
        }
    }

    fn checkpoint(&mut self) -> u64 {
        let store = &mut self.0.state().image.store;
        assert!(!store.pending(), "the last checkpoint is not durable yet");
        store.pending = Some(Checkpoint {
            erased: take(&mut store.erased),
            changes: take(&mut store.changes),
            settles_damage: store.lost_taken,
        });
        store.changed_bytes = 0;
        store.started += 1;
        store.started
    }

    fn checkpointed(&mut self) -> Result<u64, DiskError> {
        let state = self.0.state();
        state.check().map(|()| state.image.store.completed)
    }

    fn pressure(&self) -> Pressure {
        let state = self.0.state();
        let store = &state.image.store;
        if store.pending() && store.changed_bytes >= state.checkpoint_bytes.saturating_mul(STALL_CHECKPOINTS)
        {
            Pressure::Stalled
        } else if store.changed_bytes >= state.checkpoint_bytes || !store.erased.is_empty() {
            Pressure::WantsCheckpoint
        } else {
            Pressure::Low
        }
    }

    fn nearly_full(&self) -> bool {
        let super::State { full, capacity_bytes, .. } = *self.0.state();
        full || capacity_bytes.is_some_and(|bytes| self.usage().free_bytes < bytes / 4)
    }

    fn has_bad_sector(&self) -> bool {
        self.0.state().has_bad_sector
    }

    fn usage(&self) -> Usage {
        let state = self.0.state();
        let rows = |space: Space| {
            state.image.store.live[space as usize]
                .iter()
                .filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()))
        };
        let stored_bytes = Space::ALL.into_iter().flat_map(rows).sum::<usize>() as u64;
        let free_bytes = state.capacity_bytes.map_or(u32::MAX.into(), |it| it.saturating_sub(stored_bytes));
        Usage {
            lacks_memory: false,
            stored_bytes,
            row_bytes: stored_bytes - rows(Space::Kept).sum::<usize>() as u64,
            free_bytes: if state.full { 0 } else { free_bytes },
            keys: rows(Space::Data).count() as u64,
        }
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        let store = &mut self.0.state().image.store;
        if std::mem::replace(&mut store.lost_taken, true) { Vec::new() } else { store.lost.clone() }
    }
}
