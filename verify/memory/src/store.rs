//! The store in memory. It keeps tombstones as the real one does, and counts what its caller's thread does.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::take;
use std::ops::Bound;
use std::sync::Arc;

use countersign_types::disk::{
    AtHand, DiskError, Frozen, Job, Pressure, Queue, Rows, Space, Staged, Store, Usage, Visit, old_value,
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

#[derive(Clone, Copy, Default)]
struct Size {
    rows: u64,
    bytes: u64,
}

impl Size {
    /// Once the key's value has changed from the first to the second.
    fn after(self, key: &[u8], values: [Option<&[u8]>; 2]) -> Self {
        let [old, new] = values.map(|value| {
            value
                .map_or_else(Self::default, |value| Self { rows: 1, bytes: (key.len() + value.len()) as u64 })
        });
        Self { rows: self.rows + new.rows - old.rows, bytes: self.bytes + new.bytes - old.bytes }
    }
}

#[derive(Clone, Default)]
pub(super) struct State {
    pub live: Spaces,
    pub durable: Spaces,
    /// Of each live space, unless it has to be counted again.
    sizes: [Option<Size>; Space::COUNT],
    /// The fingerprints that have been asked for, which each write keeps up to date.
    prints: [Vec<(Span, u64)>; Space::COUNT],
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
    /// What lookups find in the place of these rows, until they are written again.
    pub misread: Changes,
}

/// What a process has done with its store on its own thread. The node's own records are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Rows and tombstones that were read or written.
    pub rows: usize,
    /// Reads that would have waited for a cold disk.
    pub cold_reads: usize,
    /// Chances to move rows out of memory without a checkpoint.
    pub spills: usize,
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
    fn look_up(&self, spaces: &Spaces, space: Space, key: &[u8]) -> Option<Bytes> {
        let misread = self.misread.iter().find(|(row, _)| (row.0, &row.1[..]) == (space, key));
        misread.map(|(_, value)| value).or(spaces[space as usize].get(key)).cloned().flatten()
    }

    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        self.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        self.changes.insert((space, key.clone()), value.clone());
        self.misread.retain(|row, _| (row.0, &row.1) != (space, &key));
        let old = Arc::make_mut(&mut self.live[space as usize]).insert(key.clone(), value.clone()).flatten();
        let size = &mut self.sizes[space as usize];
        *size = size.map(|size| size.after(&key, [old.as_deref(), value.as_deref()]));
        for (_, print) in self.prints[space as usize].iter_mut().filter(|(span, _)| span.contains(&key)) {
            *print ^= row_print(&key, old.as_deref()) ^ row_print(&key, value.as_deref());
        }
    }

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

    fn size(&mut self, space: Space) -> Size {
        let rows = self.live[space as usize].iter();
        let count =
            || rows.fold(Size::default(), |size, (key, value)| size.after(key, [None, value.as_deref()]));
        *self.sizes[space as usize].get_or_insert_with(count)
    }

    pub fn rows(&self, space: Space, span: &Span) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let rows = (!span.is_empty()).then(|| self.live[space as usize].range(bounds(span)));
        rows.into_iter().flatten().filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    pub fn fingerprint(&mut self, space: Space, span: &Span) -> Result<u64, DiskError> {
        self.check(space, |damaged| !span.is_empty() && damaged.overlaps(span))?;
        if let Some((_, print)) = self.prints[space as usize].iter().find(|(known, _)| known == span) {
            return Ok(*print);
        }
        let print = self.rows(space, span).fold(0, |print, (key, value)| print ^ row_print(key, Some(value)));
        self.prints[space as usize].push((span.clone(), print));
        Ok(print)
    }

    /// After many rows have changed at once.
    fn forget_sums(&mut self, space: Space) {
        self.sizes[space as usize] = None;
        self.prints[space as usize].clear();
    }

    fn check(&self, space: Space, touches: impl Fn(&Span) -> bool) -> Result<(), DiskError> {
        if self.unreadable.iter().any(|(damaged, span)| *damaged == space && touches(span)) {
            return Err(DiskError::Damaged("injected damage".into()));
        }
        Ok(())
    }
}

fn row_print(key: &[u8], value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| BuildHasherDefault::<DefaultHasher>::new().hash_one((key, value)))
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
        Ok(state.image.store.look_up(&state.image.store.live, space, key))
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
        let store = &self.0.state().image.store;
        store.check(space, |span| span.contains(key))?;
        Ok(store.look_up(self.1, space, key))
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

struct StagedRows {
    disk: MemoryDisk,
    rows: Vec<(Space, Bytes, Bytes)>,
    bytes: u64,
    is_sealed: bool,
}

impl Staged for StagedRows {
    fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<bool, DiskError> {
        let last = self.rows.last().filter(|(of, ..)| *of == space);
        assert!(
            last.is_none_or(|(_, last, _)| **last < *key) && !self.is_sealed,
            "this row cannot be staged"
        );
        self.rows.push((space, Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        self.bytes += (key.len() + value.len()) as u64;
        let capacity_bytes = self.disk.state().capacity_bytes;
        Ok(capacity_bytes.is_none_or(|bytes| self.disk.store().usage().stored_bytes + self.bytes <= bytes))
    }

    fn seal(&mut self) -> Result<bool, DiskError> {
        self.is_sealed = !self.disk.state().full;
        Ok(self.is_sealed)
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
        let mut rows = 0;
        let scanned = Background(&self.0).scan(space, span, reverse, &mut |key, value| {
            rows += 1;
            visit(key, value)
        });
        self.count(space, rows, true);
        scanned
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
            Arc::make_mut(&mut rows[*space as usize]).append(&mut within.collect());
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
        self.0.state().image.store.write(space, key, value);
    }

    fn keep_old(&mut self, space: Space, key: &[u8], under: &[u8]) {
        let held =
            |space: Space, key| self.0.state().image.store.live[space as usize].get(key).cloned().flatten();
        if held(Space::Past, under).is_none() {
            let old = old_value::encode(held(space, key).as_deref());
            self.write(Space::Past, under, Some(&old));
        }
    }

    fn write_sorted(&mut self, space: Space, rows: &[(&[u8], &[u8])]) {
        rows.iter().for_each(|(key, value)| self.write(space, key, Some(value)));
    }

    fn stage(&mut self) -> Box<dyn Staged> {
        Box::new(StagedRows { disk: self.0.clone(), rows: Vec::new(), bytes: 0, is_sealed: false })
    }

    fn link(&mut self, staged: Box<dyn Staged>, spans: &[(Space, Span)]) -> Result<(), Box<dyn Staged>> {
        let is_linked =
            |(space, span): &(Space, Span)| spans.iter().any(|it| it.0 == *space && it.1.overlaps(span));
        if self.0.state().image.store.erased.iter().any(is_linked) {
            return Err(staged);
        }
        let staged = (staged as Box<dyn Any>).downcast::<StagedRows>().expect("this store staged them");
        assert!(staged.is_sealed, "only sealed rows can be linked");
        let state = &mut *self.0.state();
        let store = &mut state.image.store;
        for (space, span) in spans {
            assert!(store.rows(*space, span).next().is_none(), "rows are linked among others");
        }
        // They take neither the caller's time nor the buffer's room.
        let changed_bytes = store.changed_bytes;
        for (space, key, value) in staged.rows {
            let is_within = spans.iter().any(|(of, span)| *of == space && span.contains(&key));
            assert!(is_within && space != Space::Locks, "this row cannot be linked");
            store.write(space, &key, Some(&value));
        }
        store.changed_bytes = changed_bytes;
        Ok(())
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
        store.forget_sums(space);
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
        store.forget_sums(Space::Once);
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

    fn spill(&mut self) -> Result<(), DiskError> {
        self.0.state().reading.work.spills += 1;
        Ok(())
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
        let state = &mut *self.0.state();
        let store = &mut state.image.store;
        let stored_bytes = Space::ALL.into_iter().map(|space| store.size(space).bytes).sum();
        let free_bytes = state.capacity_bytes.map_or(u32::MAX.into(), |it| it.saturating_sub(stored_bytes));
        Usage {
            lacks_memory: false,
            stored_bytes,
            row_bytes: stored_bytes - store.size(Space::Kept).bytes,
            free_bytes: if state.full { 0 } else { free_bytes },
            keys: store.size(Space::Data).rows,
        }
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        let store = &mut self.0.state().image.store;
        if std::mem::replace(&mut store.lost_taken, true) { Vec::new() } else { store.lost.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kept_fingerprint_is_that_of_a_fresh_count_and_changes_just_when_the_rows_do() {
        let (disk, space) = (MemoryDisk::default(), Space::Once);
        let span = |start: &str, end: &str| Span {
            start: Bytes::copy_from_slice(start.as_bytes()),
            end: Some(Bytes::copy_from_slice(end.as_bytes())),
        };
        let (watched, mut store) = (span("b", "y"), disk.store());
        let look = || (disk.contents_within(space, &watched), disk.fingerprint(space, &watched).unwrap());
        let mut before = look();
        for step in 0..5_000_u32 {
            let [kind, key, value, ..] = row_print(&step.to_le_bytes(), Some(&[])).to_le_bytes();
            let key = [b'a' + key % 26];
            match kind % 20 {
                0 => store.delete_span(space, &span("a", "k")),
                1 => store.delete_older(&span("h", "z"), u64::MAX),
                2 => disk.crash(step.into()),
                3 => disk.compact(),
                4 => _ = (store.checkpoint(), disk.complete_checkpoint()),
                5..8 => store.write(space, &key, None),
                _ => store.write(space, &key, Some(&[value % 3; 16])),
            }
            let after = look();
            let mut fresh = State { live: disk.state().image.store.live.clone(), ..State::default() };
            assert_eq!(after.1, fresh.fingerprint(space, &watched).unwrap());
            assert_eq!(after.0 == before.0, after.1 == before.1);
            before = after;
        }
    }
}
