//! Keeps all of [`Space::Locks`] in memory, and gives the store only those rows that something else is about to look for.
//!
//! Every command must know whether its keys are locked, and locks last only milliseconds. In the store's tables they
//! would be a few live rows among millions of tombstones. Here a search never waits for the disk, and costs one test
//! while the node has no locks. All writes pass through, so splits, merges and images need do nothing about it.
//!
//! A new row reaches the store at the next checkpoint or background read. Most are gone by then.

mod table;

use std::any::Any;
use std::collections::VecDeque;

use countersign_kv::locks::rows::{lock_key, packed_key};
use countersign_types::disk::{
    AtHand, DiskError, Frozen, Job, Pressure, Queue, Rows, Space, Staged, Store, Usage, Visit,
};
use countersign_types::encryption::Encryption;
use countersign_types::keys::group;
use countersign_types::{Bytes, Span};

use table::{Row, Table};

use crate::limits::{FEW_LOCKED_TAGS, UNSTORED_LOCKS};

pub struct WithLocks {
    store: Box<dyn Store>,
    rows: Table,
    /// The keys of the rows that the store lacks. Many have been deleted since.
    unstored: VecDeque<Bytes>,
}

impl WithLocks {
    pub fn open(mut store: Box<dyn Store>) -> Result<Self, DiskError> {
        let mut rows = Table::default();
        store.scan(Space::Locks, &Span::default(), false, &mut |key, value| {
            value.map(|value| rows.insert(key.into(), Row { value: value.into(), is_stored: true }));
            true
        })?;
        Ok(Self { store, rows, unstored: VecDeque::new() })
    }

    #[inline(never)]
    fn lock_row(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).map(|row| row.value.clone())
    }

    #[inline(never)]
    fn put_lock_row(&mut self, key: Bytes, value: Option<Bytes>) {
        let old = match value {
            Some(value) => self.rows.insert(key.clone(), Row { value, is_stored: false }),
            None => self.rows.remove(&key),
        };
        // The store never holds a row that is out of date.
        if old.as_ref().is_some_and(|old| old.is_stored) || self.rows.tag_count() <= FEW_LOCKED_TAGS {
            self.store_row(&key);
        } else if old.is_none() {
            self.unstored.push_back(key);
            self.store_oldest(self.unstored.len().saturating_sub(UNSTORED_LOCKS));
        }
    }

    fn store_row(&mut self, key: &[u8]) {
        let mut row = self.rows.get_mut(key);
        row.iter_mut().for_each(|row| row.is_stored = true);
        self.store.write(Space::Locks, key, row.map(|row| &row.value[..]));
    }

    fn store_oldest(&mut self, count: usize) {
        for key in self.unstored.drain(..count) {
            if let Some(row) = self.rows.get_mut(&key).filter(|row| !row.is_stored) {
                row.is_stored = true;
                self.store.write(Space::Locks, &key, Some(&row.value));
            }
        }
    }

    fn store_all(&mut self) {
        self.store_oldest(self.unstored.len());
    }
}

#[deny(clippy::missing_trait_methods)]
impl Rows for WithLocks {
    fn tape(&mut self) -> Option<&mut countersign_types::feed::Tape> {
        None
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if space == Space::Locks { Ok(self.lock_row(key)) } else { self.store.get(space, key) }
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        if space != Space::Locks {
            return self.store.scan(space, span, reverse, visit);
        }
        self.rows.scan(span, reverse, visit);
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
        self.rows.tag_count() > 0
    }
}

/// A method that kept its default here would hide the store's own.
#[deny(clippy::missing_trait_methods)]
impl Store for WithLocks {
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        if space == Space::Locks { Some(self.lock_row(key)) } else { self.store.get_cached(space, key) }
    }

    /// It lends no key that may be locked, so that the short path for reads leaves those to the path that checks locks.
    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]) {
        self.store.lend(keys, values);
        if self.rows.tag_count() > 0 {
            let is_locked = |key: &[u8]| {
                let (packed, lock) = (packed_key(group(key)), || lock_key(Space::Data, key));
                self.rows
                    .of_tag(&packed)
                    .is_some_and(|it| it.contains_key(&packed[..]) || it.contains_key(&lock()[..]))
            };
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
            self.put_lock_row(key.into(), value.map(Into::into))
        } else {
            self.store.write(space, key, value)
        }
    }

    fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        if space == Space::Locks {
            self.put_lock_row(key, value)
        } else {
            self.store.write(space, &key, value.as_deref())
        }
    }

    fn write_sorted(&mut self, space: Space, rows: &[(&[u8], &[u8])]) {
        if space == Space::Locks {
            for &(key, value) in rows {
                self.rows.insert(key.into(), Row { value: value.into(), is_stored: true });
            }
        }
        self.store.write_sorted(space, rows);
    }

    fn stage(&mut self) -> Box<dyn Staged> {
        self.store.stage()
    }

    fn link(&mut self, staged: Box<dyn Staged>, spans: &[(Space, Span)]) -> Result<(), Box<dyn Staged>> {
        self.store.link(staged, spans)
    }

    fn delete_span(&mut self, space: Space, span: &Span) {
        if space == Space::Locks {
            self.rows.keys_in(span).iter().for_each(|key| _ = self.rows.remove(key));
        }
        self.store.delete_span(space, span);
    }

    /// Comparisons read the store. So it gets the locks that commands have seen here, in case those were altered.
    fn forget_cached(&mut self, space: Space, span: &Span) {
        if space == Space::Locks {
            self.store.delete_span(space, span);
            self.rows.keys_in(span).iter().for_each(|key| self.store_row(key));
        }
        self.store.forget_cached(space, span);
    }

    fn prefetch(&mut self, keys: &mut dyn Iterator<Item = &[u8]>) {
        self.store.prefetch(keys)
    }

    fn spawn_read(&mut self, queue: Queue, job: Job) {
        self.store_all();
        self.store.spawn_read(queue, job)
    }

    fn freeze(&mut self, spans: &[(Space, Span)]) -> Frozen {
        self.store_all();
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
        self.store_all();
        self.store.checkpoint()
    }

    fn fetch_ahead(&mut self, job: Job) {
        self.store.fetch_ahead(job)
    }

    fn delete_older(&mut self, span: &Span, before_ms: countersign_types::Millis) {
        self.store.delete_older(span, before_ms)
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

    fn is_stalled(&self) -> bool {
        self.store.is_stalled()
    }

    fn pressure(&self) -> Pressure {
        self.store.pressure()
    }

    fn lock_bytes(&self) -> usize {
        self.rows.bytes
    }

    fn unstored_locks(&self) -> Vec<(Bytes, Bytes)> {
        let row =
            |key: &Bytes| Some((key.clone(), self.rows.get(key).filter(|row| !row.is_stored)?.value.clone()));
        self.unstored.iter().filter_map(row).collect()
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use countersign_kv::locks::rows::holder_key;
    use countersign_memory::MemoryDisk;
    use countersign_types::keys;
    use rand::{RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus as Random;

    use super::*;

    /// Of so few letters that keys are prefixes of each other, and have tags, half tags and escaped bytes.
    fn any_key(random: &mut Random) -> Bytes {
        let key = Vec::from_iter((0..random.random_range(0..5)).map(|_| b"{}\0a"[random.random_range(0..4)]));
        let stored = if random.random() {
            lock_key(Space::Data, &key)
        } else {
            holder_key(keys::group(&key), Default::default())
        };
        stored[..].into()
    }

    fn scanned(rows: &mut dyn Rows, span: &Span, reverse: bool) -> Vec<(Bytes, Bytes)> {
        let mut found = Vec::new();
        let scan = rows.scan(Space::Locks, span, reverse, &mut |key, value| {
            found.extend(value.map(|value| (key.into(), value.into())));
            true
        });
        scan.map(|()| found).unwrap()
    }

    #[test]
    fn commands_background_reads_and_checkpoints_all_see_every_lock() {
        let (disk, mut random, mut model) =
            (MemoryDisk::default(), Random::seed_from_u64(1), BTreeMap::new());
        let mut store = WithLocks::open(Box::new(disk.store())).unwrap();
        for step in 0..20_000_u32 {
            let (key, value) =
                (any_key(&mut random), random.random_bool(0.6).then(|| Bytes::from(step.to_string())));
            store.write(Space::Locks, &key, value.as_deref());
            _ = if let Some(value) = value { model.insert(key, value) } else { model.remove(&key) };
            let [start, end] = [(); 2]
                .map(|()| any_key(&mut random))
                .map(|key| key.slice(0..random.random_range(0..=key.len().min(7))));
            let span = Span { start, end: Some(end) };
            if step % 500 == 0 {
                store.delete_span(Space::Locks, &span);
                model.retain(|key, _| !span.contains(key));
            }
            let all = Vec::from_iter(model.clone());
            assert_eq!(
                scanned(&mut store, &span, true),
                Vec::from_iter(all.iter().rev().filter(|it| span.contains(&it.0)).cloned())
            );
            let job: Job = Box::new(|rows| Box::new(scanned(rows, &Span::default(), false)));
            match step % 90 {
                0 => store.spawn_read(Queue::Lookup, job),
                30 => {
                    let view = store.freeze(&[(Space::Locks, Span::default())]);
                    store.spawn_read_at(&view, Queue::Walk, job);
                }
                60 => _ = store.checkpoint(),
                _ => continue,
            }
            disk.complete_all();
            let seen = store.take_finished().pop().map(|found| *found.downcast().unwrap());
            assert_eq!(seen.unwrap_or_else(|| Vec::from_iter(disk.contents(Space::Locks))), all);
        }
    }
}
