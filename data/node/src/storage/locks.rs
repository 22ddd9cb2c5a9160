//! Keeps all of [`Space::Locks`] in memory too.
//!
//! Every command must know whether its keys are locked, and locks last only milliseconds. In the store's tables they
//! would be a few live rows among millions of tombstones. Here a search never waits for the disk, and costs one test
//! while the node has no locks. All writes pass through, so splits, merges and images need do nothing about it.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use countersign_kv::locks::rows::lock_key;
use countersign_types::disk::{
    AtHand, DiskError, Frozen, Job, Pressure, Queue, Rows, Space, Store, Usage, Visit,
};
use countersign_types::encryption::Encryption;
use countersign_types::{Bytes, Span};

pub struct WithLocks {
    store: Box<dyn Store>,
    rows: BTreeMap<Bytes, Bytes>,
    bytes: usize,
}

/// About the memory that a row takes.
fn weight(key: &[u8], value: &[u8]) -> usize {
    3 * size_of::<Bytes>() + key.len() + value.len()
}

impl WithLocks {
    pub fn open(mut store: Box<dyn Store>) -> Result<Self, DiskError> {
        let mut rows = BTreeMap::new();
        store.scan(Space::Locks, &Span::default(), false, &mut |key, value| {
            rows.extend(value.map(|value| (key.into(), value.into())));
            true
        })?;
        let mut opened = Self { store, rows, bytes: 0 };
        opened.weigh();
        Ok(opened)
    }

    fn weigh(&mut self) {
        self.bytes = self.rows.iter().map(|(key, value)| weight(key, value)).sum();
    }

    fn visit(&self, span: &Span, reverse: bool, visit: Visit<'_>) {
        let mut rows = within(&self.rows, span);
        while let Some((key, value)) = if reverse { rows.next_back() } else { rows.next() }
            && visit(key, Some(value))
        {}
    }

    #[inline(never)]
    fn lock_row(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).cloned()
    }

    #[inline(never)]
    fn write_lock_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let old = match value {
            Some(value) => self.rows.insert(key.into(), value.into()),
            None => self.rows.remove(key),
        };
        self.bytes += value.map_or(0, |value| weight(key, value));
        self.bytes -= old.map_or(0, |old| weight(key, &old));
        self.store.write(Space::Locks, key, value);
    }
}

fn within<'a>(
    rows: &'a BTreeMap<Bytes, Bytes>,
    span: &Span,
) -> impl DoubleEndedIterator<Item = (&'a Bytes, &'a Bytes)> + use<'a> {
    let bounds = (Included(&span.start[..]), span.end.as_deref().map_or(Unbounded, Excluded));
    (!span.is_empty()).then(|| rows.range::<[u8], _>(bounds)).into_iter().flatten()
}

#[deny(clippy::missing_trait_methods)]
impl Rows for WithLocks {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if space == Space::Locks { Ok(self.lock_row(key)) } else { self.store.get(space, key) }
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        if space != Space::Locks {
            return self.store.scan(space, span, reverse, visit);
        }
        self.visit(span, reverse, visit);
        Ok(())
    }

    fn keys_at_hand(
        &mut self,
        space: Space,
        span: &Span,
        most: usize,
    ) -> Result<Option<Vec<Bytes>>, DiskError> {
        self.store.keys_at_hand(space, span, most)
    }

    fn may_have_locks(&self) -> bool {
        !self.rows.is_empty()
    }
}

/// A method that kept its default here would hide the store's own.
#[deny(clippy::missing_trait_methods)]
impl Store for WithLocks {
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        if space == Space::Locks { Some(self.lock_row(key)) } else { self.store.get_cached(space, key) }
    }

    /// It lends no locked key, so that the short path for reads leaves those to the path that checks locks.
    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]) {
        self.store.lend(keys, values);
        if !self.rows.is_empty() {
            let is_locked = |key: &[u8]| self.rows.contains_key(&lock_key(Space::Data, key)[..]);
            keys.iter().zip(values).filter(|(key, _)| is_locked(key)).for_each(|(_, value)| *value = None);
        }
    }

    fn get_warm(&mut self, space: Space, key: &[u8]) -> Result<Option<Option<Bytes>>, DiskError> {
        if space == Space::Locks { Ok(Some(self.lock_row(key))) } else { self.store.get_warm(space, key) }
    }

    fn scan_warm(
        &mut self,
        space: Space,
        span: &Span,
        reverse: bool,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError> {
        match space {
            Space::Locks => self.scan(space, span, reverse, visit).map(|()| true),
            _ => self.store.scan_warm(space, span, reverse, visit),
        }
    }

    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        if space == Space::Locks {
            self.write_lock_row(key, value)
        } else {
            self.store.write(space, key, value)
        }
    }

    fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        self.write(space, &key, value.as_deref());
    }

    fn write_sorted(&mut self, space: Space, span: &Span, rows: &[(Bytes, Bytes)]) {
        if space == Space::Locks {
            self.rows.extend(rows.iter().map(|(key, value)| (key.kept(), value.kept())));
            self.weigh();
        }
        self.store.write_sorted(space, span, rows);
    }

    fn delete_span(&mut self, space: Space, span: &Span) {
        if space == Space::Locks {
            self.rows.retain(|key, _| !span.contains(key));
            self.weigh();
        }
        self.store.delete_span(space, span);
    }

    /// Comparisons read the store. So it gets the locks that commands have seen here, in case those were altered.
    fn forget_cached(&mut self, space: Space, span: &Span) {
        if space == Space::Locks {
            self.store.delete_span(space, span);
            within(&self.rows, span).for_each(|(key, value)| self.store.write(space, key, Some(value)));
        }
        self.store.forget_cached(space, span);
    }

    fn prefetch(&mut self, keys: &mut dyn Iterator<Item = &[u8]>) {
        self.store.prefetch(keys)
    }

    fn spawn_read(&mut self, queue: Queue, job: Job) {
        self.store.spawn_read(queue, job)
    }

    fn freeze(&mut self, spans: &[(Space, Span)]) -> Frozen {
        self.store.freeze(spans)
    }

    fn spawn_read_at(&mut self, view: &Frozen, queue: Queue, job: Job) {
        self.store.spawn_read_at(view, queue, job)
    }

    fn start_reads(&mut self) {
        self.store.start_reads()
    }

    fn take_finished(&mut self) -> Vec<Box<dyn Any + Send>> {
        self.store.take_finished()
    }

    fn read_progress(&mut self) -> u64 {
        self.store.read_progress()
    }

    fn write_progress(&self) -> u64 {
        self.store.write_progress()
    }

    fn keep_old(&mut self, space: Space, key: &[u8], under: &[u8]) {
        self.store.keep_old(space, key, under)
    }

    fn checkpoint(&mut self) -> u64 {
        self.store.checkpoint()
    }

    fn fetch_ahead(&mut self, job: Job) {
        self.store.fetch_ahead(job)
    }

    fn spill(&mut self) -> Result<(), DiskError> {
        self.store.spill()
    }

    fn cede_memory(&mut self, bytes: usize) {
        self.store.cede_memory(bytes)
    }

    fn checkpointed(&mut self) -> Result<u64, DiskError> {
        self.store.checkpointed()
    }

    fn pressure(&self) -> Pressure {
        self.store.pressure()
    }

    fn lock_bytes(&self) -> usize {
        self.bytes
    }

    fn nearly_full(&self) -> bool {
        self.store.nearly_full()
    }

    fn has_bad_sector(&self) -> bool {
        self.store.has_bad_sector()
    }

    fn usage(&self) -> Usage {
        self.store.usage()
    }

    fn encryption(&self) -> Encryption {
        self.store.encryption()
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        self.store.take_damage()
    }
}
