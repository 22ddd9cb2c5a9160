//! The store in memory.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Bound, Range};

use countersign_types::disk::{DiskError, Pressure, Space, Store, Usage, Use, Visit};
use countersign_types::{Bytes, Span};
use rand::{Rng, RngExt};

use super::MemoryDisk;

/// The store stalls when this many checkpoints' worth of puts wait behind one that is not yet durable.
const STALL_CHECKPOINTS: usize = 4;

type Spaces = [BTreeMap<Bytes, Bytes>; 3];
type Changes = BTreeMap<(Space, Bytes), Option<Bytes>>;

#[derive(Clone)]
struct Checkpoint {
    changes: Changes,
    settles_damage: bool,
}

#[derive(Clone, Default)]
pub(super) struct State {
    pub live: Spaces,
    pub durable: Spaces,
    changes: Changes,
    changed_bytes: usize,
    pending: Option<Checkpoint>,
    started: u64,
    completed: u64,
    /// The numbers of the fetches under way.
    fetches: Range<u64>,
    unreadable: Vec<(Space, Span)>,
    lost: Vec<(Space, Span)>,
    lost_taken: bool,
}

fn apply(spaces: &mut Spaces, space: Space, key: Bytes, value: Option<Bytes>) {
    match value {
        Some(value) => spaces[space as usize].insert(key, value),
        None => spaces[space as usize].remove(&key),
    };
}

impl State {
    pub fn pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn complete(&mut self) {
        let Some(checkpoint) = self.pending.take() else { return };
        for ((space, key), value) in checkpoint.changes {
            apply(&mut self.durable, space, key, value);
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
            durable[space as usize].retain(|key, _| !span.contains(key));
            lost.push((space, span));
        }
        *self = Self { live: durable.clone(), durable, lost, ..Self::default() };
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

pub struct MemoryStore(pub(super) MemoryDisk);

impl Store for MemoryStore {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let store = &self.0.state().image.store;
        store.check(space, |span| span.contains(key))?;
        Ok(store.live[space as usize].get(key).cloned())
    }

    fn fetch(&mut self, _: &[u8]) -> Option<u64> {
        let mut state = self.0.state();
        state.cold.then(|| {
            state.image.store.fetches.end += 1;
            state.image.store.fetches.end - 1
        })
    }

    fn take_fetched(&mut self) -> Vec<u64> {
        let mut state = self.0.state();
        if state.hung { Vec::new() } else { state.image.store.fetches.by_ref().collect() }
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        if span.is_empty() {
            return Ok(());
        }
        self.0.state().image.store.check(space, |damaged| damaged.overlaps(span))?;
        let mut lower = Bound::Included(span.start.clone());
        let mut upper = span.end.clone().map_or(Bound::Unbounded, Bound::Excluded);
        loop {
            // The visitor may use the same disk, so the lock is held for one row at a time.
            let state = self.0.state();
            let mut rows = state.image.store.live[space as usize].range((lower.clone(), upper.clone()));
            let Some((key, value)) = (if reverse { rows.next_back() } else { rows.next() }) else { break };
            let (key, value) = (key.clone(), value.clone());
            drop(state);
            if !visit(&key, &value) {
                break;
            }
            *(if reverse { &mut upper } else { &mut lower }) = Bound::Excluded(key);
        }
        Ok(())
    }

    fn write(&mut self, space: Space, key: &[u8], value: Option<&[u8]>, _: Use) {
        let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        let store = &mut self.0.state().image.store;
        store.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        store.changes.insert((space, key.clone()), value.clone());
        apply(&mut store.live, space, key, value);
    }

    fn replace(&mut self, space: Space, span: &Span, rows: &[(&[u8], &[u8])]) -> Result<(), DiskError> {
        crate::replace::row_by_row(self, space, span, rows)
    }

    fn checkpoint(&mut self) -> u64 {
        let store = &mut self.0.state().image.store;
        assert!(!store.pending(), "the last checkpoint is not durable yet");
        store.pending =
            Some(Checkpoint { changes: take(&mut store.changes), settles_damage: store.lost_taken });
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
        } else if store.changed_bytes >= state.checkpoint_bytes {
            Pressure::WantsCheckpoint
        } else {
            Pressure::Low
        }
    }

    fn nearly_full(&self) -> bool {
        self.0.state().full
    }

    fn usage(&self) -> Usage {
        let state = self.0.state();
        let live = &state.image.store.live;
        Usage {
            stored_bytes: live.iter().flatten().map(|(key, value)| (key.len() + value.len()) as u64).sum(),
            free_bytes: if state.full { 0 } else { u32::MAX.into() },
            keys: live[Space::Data as usize].len() as u64,
        }
    }

    fn take_damage(&mut self) -> Vec<(Space, Span)> {
        let store = &mut self.0.state().image.store;
        if std::mem::replace(&mut store.lost_taken, true) { Vec::new() } else { store.lost.clone() }
    }
}
