//! What one turn of the event loop may do.
//!
//! Work is counted, not timed, so the simulator sees the same turns as production. A unit is about half a
//! microsecond. Each [`Class`] has a budget of its own in every turn, and what does not fit waits for the next
//! turn or goes to the [`background`](super::background).

use std::cell::Cell;

use countersign_types::disk::{DiskError, Rows, Space, Store, Visit};
use countersign_types::{Bytes, Span};

/// Finding a row in tables that are in memory.
pub const LOOKUP_WORK: usize = 8;
/// Finding where a scan begins in every run.
const SEEK_WORK: usize = 32;
pub const WRITE_WORK: usize = 2;
/// Making or verifying one.
pub const SIGNATURE_WORK: usize = 100;
/// Encoding a copy for a checkpoint, with the entries that its followers may lack.
const SAVE_WORK: usize = 16;
/// A light request takes at most this part of a turn's budget.
const LIGHT_REQUEST_SHARE: usize = 8;

/// What moving this many bytes costs, beyond the rows that hold them.
pub fn bytes_work(bytes: usize) -> usize {
    bytes >> 10
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Light,
    /// Reads of a few cached rows, which take less to answer than to put off.
    Plain,
    /// Requests that are too large to be light, and must not delay those that are.
    Heavy,
    /// Requests that have waited for a lock. Their work counts in their own class too.
    Unlocked,
    /// Working out the entries that other copies made.
    Check,
    /// Applying committed entries.
    Apply,
    /// Using what the node has read in the background for its own purposes.
    Upkeep,
}

pub struct Budgets {
    turn_work: usize,
    spent: [Cell<usize>; 7],
    total: Cell<u64>,
}

impl Budgets {
    pub fn new(turn_work: usize) -> Self {
        Self { turn_work, spent: Default::default(), total: Cell::new(0) }
    }

    pub fn end_turn(&mut self) {
        self.spent = Default::default();
    }

    /// Whether more work of this class may begin. The last that begins may go past the budget.
    pub fn allows(&self, class: Class) -> bool {
        // A node follows about twice as many ranges as it leads.
        let shares = if matches!(class, Class::Check | Class::Apply) { 2 } else { 1 };
        self.spent[class as usize].get() < shares * self.turn_work
    }

    pub fn charge(&self, class: Class, work: usize) {
        self.spent[class as usize].update(|spent| spent + work);
        self.total.update(|total| total + work as u64);
    }

    /// All the work of every turn so far.
    pub fn total(&self) -> u64 {
        self.total.get()
    }

    /// The most that one step should do: one request, or one piece of upkeep.
    pub fn step_work(&self, class: Class) -> usize {
        if class == Class::Light { self.turn_work / LIGHT_REQUEST_SHARE } else { self.turn_work }
    }

    /// The most rows that one piece of upkeep should write.
    pub fn step_rows(&self) -> usize {
        self.step_work(Class::Upkeep).div_ceil(WRITE_WORK)
    }

    /// The most copies that it should save.
    pub fn step_saves(&self) -> usize {
        self.step_work(Class::Upkeep).div_ceil(SAVE_WORK)
    }
}

/// Why a read was not finished on the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocked {
    Cold,
    Costly,
}

/// The store, for as long as reading it is quick. After that every read fails.
pub struct Metered<'a> {
    store: &'a mut dyn Store,
    /// A task has just made the same lookups, so they will not wait for the disk.
    is_fetched: bool,
    work_max: usize,
    pub work: usize,
    pub blocked: Option<Blocked>,
}

impl<'a> Metered<'a> {
    pub fn new(store: &'a mut dyn Store, work_max: usize, is_fetched: bool) -> Self {
        Self { store, is_fetched, work_max, work: 0, blocked: None }
    }

    fn block(&mut self, why: Blocked) -> DiskError {
        self.blocked = Some(why);
        DiskError::Failed(String::new())
    }

    fn spend(&mut self, work: usize) -> Result<(), DiskError> {
        if work > self.work_max - self.work {
            return Err(self.block(Blocked::Costly));
        }
        self.work += work;
        Ok(())
    }
}

impl Rows for Metered<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = match self.store.get_cached(space, key) {
            Some(value) => value,
            None if self.is_fetched => {
                self.spend(LOOKUP_WORK)?;
                self.store.get(space, key)?
            }
            None => {
                let Some(value) = self.store.get_warm(space, key)? else {
                    return Err(self.block(Blocked::Cold));
                };
                self.spend(LOOKUP_WORK)?;
                value
            }
        };
        self.spend(1 + bytes_work(value.as_ref().map_or(0, Bytes::len)))?;
        Ok(value)
    }

    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        self.spend(SEEK_WORK)?;
        let (room, mut entries, mut bytes) = (self.work_max - self.work, 0, 0);
        let is_warm = self.store.scan_warm(space, span, reverse, &mut |key, value| {
            (entries, bytes) = (entries + 1, bytes + key.len() + value.map_or(0, <[u8]>::len));
            entries + bytes_work(bytes) <= room && visit(key, value)
        })?;
        self.spend(entries + bytes_work(bytes)).inspect_err(|_| self.work = self.work_max)?;
        if is_warm { Ok(()) } else { Err(self.block(Blocked::Cold)) }
    }

    fn may_have_locks(&self) -> bool {
        self.store.may_have_locks()
    }

    fn keys_at_hand(
        &mut self,
        space: Space,
        span: &Span,
        most: usize,
    ) -> Result<Option<Vec<Bytes>>, DiskError> {
        let mut keys = Vec::new();
        let is_warm = self.store.scan_warm(space, span, false, &mut |key, _| {
            keys.push(Bytes::copy_from_slice(key));
            keys.len() <= most
        })?;
        self.spend(SEEK_WORK + keys.len())?;
        Ok((is_warm && keys.len() <= most).then_some(keys))
    }
}
