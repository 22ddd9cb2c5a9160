//! A command's writes while it runs.

use std::hash::BuildHasher;

use countersign_types::command::{Effect, Fault, Op};
use countersign_types::disk::{DiskError, Rows, Space, Visit};
use countersign_types::feed::Tape;
use countersign_types::{Bytes, Span};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::limits::MAX_READ_BYTES;
use crate::taping;

/// Looking through this many writes is quicker than keeping an index of them.
const FEW_WRITES: usize = 8;

/// Writes laid over the state that they will change. They are made in the caller's list, which is empty at first.
/// After an error of the disk it holds a part of them.
///
/// Only the last write to each key is kept, so a batch of a thousand debits logs the balance once.
pub(crate) struct Draft<'a> {
    source: &'a mut dyn Rows,
    writes: &'a mut Vec<Effect>,
    /// Where each key is among those, once they are many.
    places: Option<(HashTable<usize>, RandomState)>,
    /// How much more it may read. Past that every key seems absent, and the result is thrown away.
    room: Option<usize>,
    /// Where the running operation's writes are among them, and how long the tape was at first, if it has one.
    taped: Option<(SmallVec<[usize; FEW_WRITES]>, usize)>,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(source: &'a mut dyn Rows, writes: &'a mut Vec<Effect>) -> Self {
        debug_assert!(writes.is_empty());
        Self { source, writes, places: None, room: Some(MAX_READ_BYTES), taped: None }
    }

    /// One that notes each operation on its source's [tape](Rows::tape).
    #[inline]
    pub(crate) fn taping(source: &'a mut dyn Rows, writes: &'a mut Vec<Effect>) -> Self {
        let taped = source.tape().map(|tape| (SmallVec::new(), tape.bytes().len()));
        Self { taped, ..Self::new(source, writes) }
    }

    /// The operation has run. `is_last` says that it ends its client's command.
    #[inline]
    pub(crate) fn end_op(&mut self, op: &Op, is_last: bool) {
        if let Some((places, _)) = &mut self.taped
            && let Some(tape) = self.source.tape()
        {
            places.sort_unstable();
            places.dedup();
            taping::op(op, places.drain(..).map(|at| &self.writes[at]), tape);
            if is_last {
                tape.end_record();
            }
        }
    }

    #[inline]
    fn place(&self, space: Space, key: &[u8]) -> Option<usize> {
        let is_it = |write: &Effect| write.space == space && write.key == key;
        match &self.places {
            Some((places, seed)) => places.find(seed.hash_one(key), |&at| is_it(&self.writes[at])).copied(),
            None => self.writes.iter().position(is_it),
        }
    }

    #[inline]
    pub(crate) fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.place(space, key) {
            Some(at) => Ok(self.writes[at].value.clone()),
            None => self.get_stored(space, key),
        }
    }

    #[inline]
    fn get_stored(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let Some(room) = self.room else { return Ok(None) };
        let value = self.source.get(space, key)?;
        self.room = room.checked_sub(value.as_ref().map_or(0, Bytes::len));
        Ok(value)
    }

    pub(crate) fn put(&mut self, space: Space, key: Bytes, value: Option<Bytes>) {
        let place = self.place(space, &key);
        if let Some((places, _)) = &mut self.taped {
            places.push(place.unwrap_or(self.writes.len()));
        }
        if let Some(at) = place {
            self.writes[at].value = value;
            return;
        }
        self.writes.push(Effect { space, key, value });
        if self.writes.len() > FEW_WRITES {
            let (places, seed) = self.places.get_or_insert_default();
            let hash = |at: &usize| seed.hash_one(&self.writes[*at].key[..]);
            for at in places.len()..self.writes.len() {
                places.insert_unique(hash(&at), at, hash);
            }
        }
    }

    /// Runs `attempt` on a draft of its own, whose writes join these only if it gives `Ok`.
    pub(crate) fn all_or_nothing<T, E>(
        &mut self,
        attempt: impl FnOnce(&mut Draft) -> Result<Result<T, E>, DiskError>,
    ) -> Result<Result<T, E>, DiskError> {
        // As a lone command's, they have nothing to join.
        if self.writes.is_empty() {
            return Ok(attempt(self)?.inspect_err(|_| self.undo()));
        }
        let mut writes = Vec::new();
        let result = attempt(&mut Draft { room: Some(usize::MAX), ..Draft::new(self, &mut writes) })?;
        if result.is_ok() {
            writes.into_iter().for_each(|Effect { space, key, value }| self.put(space, key, value));
        }
        Ok(result)
    }

    /// Whether this draft changes or deletes a client's key that existed before it.
    pub(crate) fn overwrites(&mut self, key: &Bytes) -> Result<bool, DiskError> {
        Ok(self.place(Space::Data, key).is_some() && self.get_stored(Space::Data, key)?.is_some())
    }

    fn undo(&mut self) {
        self.writes.clear();
        self.places = None;
        self.taped.iter_mut().for_each(|(places, _)| places.clear());
    }

    /// Leaves the writes in the order of their keys, or else none, and gives the fault that has undone them.
    #[inline]
    pub(crate) fn finish(mut self, fault: Option<Fault>) -> Option<Fault> {
        self.writes.sort_unstable_by(|a, b| (a.space, &a.key).cmp(&(b.space, &b.key)));
        let fault = self.room.map_or(Some(Fault::ReadsTooMuch), |_| fault)?;
        self.undo();
        self.source.tape().zip(self.taped).into_iter().for_each(|(tape, (_, length))| tape.rewind(length));
        Some(fault)
    }
}

impl Rows for Draft<'_> {
    fn scan(&mut self, _: Space, _: &Span, _: bool, _: Visit<'_>) -> Result<(), DiskError> {
        unreachable!("an operation names its keys")
    }

    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Draft::get(self, space, key)
    }

    fn tape(&mut self) -> Option<&mut Tape> {
        self.source.tape()
    }
}
