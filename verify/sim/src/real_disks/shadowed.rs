//! The real store, with every change also made to the store in memory, its *shadow*.
//!
//! The node gets only the real store's answers. Those on its event loop must equal the shadow's, and each start must find
//! exactly some checkpoint's rows. The simulator's checks look at the shadow, as in every other mode.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use countersign_disk::DirStore;
use countersign_memory::{MemoryDisk, MemoryStore};
use countersign_types::disk::*;
use countersign_types::{Bytes, Hash, Millis, Span};

/// The hashes of all the checkpoints that a node has begun. An old disk may bring any of them back.
#[derive(Clone, Default)]
pub struct Checkpoints(Arc<Mutex<Begun>>);

#[derive(Default)]
struct Begun {
    hashes: BTreeSet<Hash>,
    /// Salvage leaves out rows.
    may_be_damaged: bool,
}

impl Checkpoints {
    fn begun(&self) -> MutexGuard<'_, Begun> {
        self.0.lock().expect("a panic ends the run")
    }

    pub fn expect_damage(&self) {
        self.begun().may_be_damaged = true;
    }
}

pub struct Shadowed {
    real: DirStore,
    shadow: MemoryStore,
    disk: MemoryDisk,
    checkpoints: Checkpoints,
}

impl Shadowed {
    pub fn new(real: DirStore, disk: &MemoryDisk, checkpoints: &Checkpoints) -> Result<Self, DiskError> {
        let mut store =
            Self { real, shadow: disk.store(), disk: disk.clone(), checkpoints: checkpoints.clone() };
        let mut is_empty = true;
        for space in Space::ALL {
            store.shadow.delete_span(space, &Span::default());
            store.real.scan(space, &Span::default(), false, &mut |key, value| {
                is_empty &= value.is_none();
                store.shadow.write(space, key, value);
                true
            })?;
        }
        let is_known = !store.note_checkpoint() || is_empty;
        assert!(
            is_known || checkpoints.begun().may_be_damaged,
            "a store opens with the rows of no checkpoint"
        );
        Ok(store)
    }

    /// Returns whether no checkpoint had these rows before.
    fn note_checkpoint(&mut self) -> bool {
        self.disk.settle_store();
        let hash = Hash::of("rows", &Space::ALL.map(|space| self.disk.contents(space)));
        self.checkpoints.begun().hashes.insert(hash)
    }

    /// A scan that was stopped must have met the first of the shadow's rows, and any other all of them.
    fn compare_scan(
        &mut self,
        (space, span, reverse): (Space, &Span, bool),
        visit: Visit<'_>,
        scan: impl FnOnce(&mut DirStore, Visit<'_>) -> Result<bool, DiskError>,
    ) -> Result<bool, DiskError> {
        let (mut met, mut expected, mut goes_on) = (Vec::new(), Vec::new(), true);
        let is_whole = scan(&mut self.real, &mut |key, value| {
            met.extend(value.map(|value| (key.to_vec(), value.to_vec())));
            goes_on = visit(key, value);
            goes_on
        })?;
        let most = if is_whole && goes_on { usize::MAX } else { met.len() };
        self.shadow.scan(space, span, reverse, &mut |key, value| {
            expected
                .extend(value.filter(|_| expected.len() < most).map(|value| (key.to_vec(), value.to_vec())));
            expected.len() < most
        })?;
        assert!(met == expected, "the store scans {space:?} {span:?} wrongly");
        Ok(is_whole)
    }
}

fn compare(shadow: &mut MemoryStore, space: Space, key: &[u8], answer: AtHand<'_>) {
    if let Some(value) = answer {
        let expected = shadow.get(space, key).expect("the shadow is never damaged");
        assert!(value == expected.as_deref(), "the store reads {space:?} {} wrongly", key.escape_ascii());
    }
}

impl Rows for Shadowed {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = self.real.get(space, key)?;
        compare(&mut self.shadow, space, key, Some(value.as_deref()));
        Ok(value)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        let scan =
            |real: &mut DirStore, visit: Visit<'_>| real.scan(space, span, reverse, visit).map(|()| true);
        self.compare_scan((space, span, reverse), visit, scan).map(drop)
    }

    fn keys_at_hand(
        &mut self,
        space: Space,
        span: &Span,
        most: usize,
    ) -> Result<Option<Vec<Bytes>>, DiskError> {
        let Some(keys) = self.real.keys_at_hand(space, span, most)? else { return Ok(None) };
        self.shadow.scan(space, span, false, &mut |key, value| {
            assert!(value.is_none() || keys.iter().any(|it| **it == *key), "a key of {span:?} is not listed");
            true
        })?;
        Ok(Some(keys))
    }
}

/// The real store's, and the shadow's.
struct Both(Box<dyn Staged>, Box<dyn Staged>);

impl Staged for Both {
    fn add(&mut self, space: Space, key: &[u8], value: &[u8]) -> Result<bool, DiskError> {
        Ok(self.0.add(space, key, value)? && self.1.add(space, key, value)?)
    }

    fn seal(&mut self) -> Result<bool, DiskError> {
        Ok(self.0.seal()? && self.1.seal()?)
    }
}

macro_rules! forward {
    (to both: $(fn $name:ident($($argument:ident: $type:ty),*);)*) => {$(
        fn $name(&mut self, $($argument: $type),*) {
            self.shadow.$name($($argument),*);
            self.real.$name($($argument),*);
        }
    )*};
    (to the real store: $(fn $name:ident($($argument:ident: $type:ty),*) $(-> $answer:ty)?;)*) => {$(
        fn $name(&mut self, $($argument: $type),*) $(-> $answer)? {
            self.real.$name($($argument),*)
        }
    )*};
}

impl Store for Shadowed {
    fn get_cached(&mut self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        let value = self.real.get_cached(space, key);
        compare(&mut self.shadow, space, key, value.as_ref().map(Option::as_deref));
        value
    }

    fn lend<'a>(&'a mut self, keys: &[&[u8]], values: &mut [AtHand<'a>]) {
        self.real.lend(keys, values);
        keys.iter().zip(values).for_each(|(key, value)| compare(&mut self.shadow, Space::Data, key, *value));
    }

    fn get_warm(&mut self, space: Space, key: &[u8]) -> Result<Option<Option<Bytes>>, DiskError> {
        let value = self.real.get_warm(space, key)?;
        compare(&mut self.shadow, space, key, value.as_ref().map(Option::as_deref));
        Ok(value)
    }

    fn scan_warm(
        &mut self,
        space: Space,
        span: &Span,
        reverse: bool,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError> {
        self.compare_scan((space, span, reverse), visit, |real, visit| {
            real.scan_warm(space, span, reverse, visit)
        })
    }

    fn stage(&mut self) -> Box<dyn Staged> {
        Box::new(Both(self.real.stage(), self.shadow.stage()))
    }

    fn link(&mut self, staged: Box<dyn Staged>, spans: &[(Space, Span)]) -> Result<(), Box<dyn Staged>> {
        let Both(real, shadow) = *(staged as Box<dyn Any>).downcast().expect("this store staged them");
        if let Err(real) = self.real.link(real, spans) {
            return Err(Box::new(Both(real, shadow)));
        }
        // It may hold a deletion that the real store has spilled, or that a start has made in it alone.
        self.disk.settle_store();
        assert!(self.shadow.link(shadow, spans).is_ok(), "the shadow has no deleted span");
        Ok(())
    }

    fn checkpoint(&mut self) -> u64 {
        self.note_checkpoint();
        self.real.checkpoint()
    }

    /// The shadow asks for checkpoints after a few KiB, so that a run makes many tables and merges them.
    fn pressure(&self) -> Pressure {
        self.real.pressure().max(self.shadow.pressure())
    }

    fn nearly_full(&self) -> bool {
        self.shadow.nearly_full()
    }

    fn has_bad_sector(&self) -> bool {
        self.real.has_bad_sector()
    }

    fn usage(&self) -> Usage {
        self.shadow.usage()
    }

    fn write_progress(&self) -> u64 {
        self.real.write_progress()
    }

    forward! { to both:
        fn write(space: Space, key: &[u8], value: Option<&[u8]>);
        fn keep_old(space: Space, key: &[u8], under: &[u8]);
        fn write_sorted(space: Space, rows: &[(&[u8], &[u8])]);
        fn delete_span(space: Space, span: &Span);
        fn delete_older(span: &Span, before_ms: Millis);
    }

    forward! { to the real store:
        fn prefetch(keys: &mut dyn Iterator<Item = &[u8]>);
        fn forget_cached(space: Space, span: &Span);
        fn spawn_read(queue: Queue, job: Job);
        fn freeze(spans: &[(Space, Span)]) -> Frozen;
        fn spawn_read_at(view: &Frozen, queue: Queue, job: Job);
        fn start_reads();
        fn take_finished() -> Vec<Box<dyn Any + Send>>;
        fn read_progress() -> u64;
        fn fetch_ahead(job: Job);
        fn spill() -> Result<(), DiskError>;
        fn cede_memory(bytes: usize);
        fn checkpointed() -> Result<u64, DiskError>;
        fn take_damage() -> Vec<(Space, Span)>;
    }
}
