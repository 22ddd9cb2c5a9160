//! A range's rows as they were at a snapshot.

use std::collections::VecDeque;

use countersign_types::disk::{DiskError, Rows, Space, Visit, old_value};
use countersign_types::snapshot::SnapshotId;
use countersign_types::{Bytes, Span, keys};

use super::{List, versions};
use crate::item_bytes;
use crate::limits::VERSIONS_AT_ONCE_BYTES;

pub(crate) struct View<'a> {
    present: &'a mut dyn Rows,
    epoch: u64,
    /// No snapshot has been opened since, so a row has at most one version that matters.
    is_newest: bool,
}

/// What a row that has changed since the snapshot held then.
struct Version {
    row: Bytes,
    epoch: u64,
    value: Option<Bytes>,
}

/// The versions in the first part of a span, in the order of reading.
struct Stretch {
    versions: VecDeque<Version>,
    /// Where that part ends, unless it is the whole span.
    edge: Option<Bytes>,
}

impl<'a> View<'a> {
    /// `None` if the range does not have the snapshot.
    pub(crate) fn open(
        id: SnapshotId,
        bounds: &Span,
        present: &'a mut dyn Rows,
    ) -> Result<Option<Self>, DiskError> {
        let list = List::load(bounds, present)?;
        Ok(list.epoch_of(id).map(|epoch| Self { present, epoch, is_newest: epoch == list.epoch() }))
    }

    fn stretch(
        &mut self,
        (space, span, reverse): (Space, &Span, bool),
        most_bytes: usize,
    ) -> Result<Stretch, DiskError> {
        let (mut found, mut edge, mut bytes) = (VecDeque::<Version>::new(), None, 0);
        let mut last_row = None::<Vec<u8>>;
        self.present.scan(Space::Past, &versions::span(space, span), reverse, &mut |key, stored| {
            // What it passes over counts too, or a short listing would read all that older snapshots keep.
            let was_full = bytes >= most_bytes;
            bytes += item_bytes(key) + stored.map_or(0, item_bytes);
            let is_wanted =
                |(its_space, row, _): &(Space, Vec<u8>, u64)| *its_space == space && span.contains(row);
            let Some((_, row, epoch)) = versions::parts(key).filter(is_wanted) else { return true };
            if let Some(last) = last_row.take_if(|last| was_full && *last != row) {
                edge = Some(if reverse { last.into() } else { row.into() });
                return false;
            }
            if let Some(stored) = stored.filter(|_| epoch >= self.epoch) {
                let version =
                    || Version { row: Bytes::copy_from_slice(&row), epoch, value: old_value::decode(stored) };
                match found.back_mut().filter(|last| last.row == row) {
                    Some(last) if epoch < last.epoch => *last = version(),
                    Some(_) => {}
                    None => found.push_back(version()),
                }
            }
            last_row = Some(row);
            true
        })?;
        Ok(Stretch { versions: found, edge })
    }

    /// Returns whether `visit` wants more.
    fn merge(
        &mut self,
        (space, span, reverse): (Space, &Span, bool),
        mut versions: VecDeque<Version>,
        visit: Visit<'_>,
    ) -> Result<bool, DiskError> {
        let mut wants_more = true;
        self.present.scan(space, span, reverse, &mut |key, value| {
            let is_reached = |old: &mut Version| if reverse { *old.row >= *key } else { *old.row <= *key };
            while let Some(old) = versions.pop_front_if(is_reached) {
                wants_more = visit(&old.row, old.value.as_deref());
                if !wants_more || old.row == key {
                    return wants_more;
                }
            }
            wants_more = visit(key, value);
            wants_more
        })?;
        Ok(wants_more && versions.iter().all(|old| visit(&old.row, old.value.as_deref())))
    }
}

impl Rows for View<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if let Some(stored) = self.present.get(Space::Past, &versions::key(space, key, self.epoch))? {
            return Ok(old_value::decode(&stored));
        }
        if !self.is_newest {
            let row = Span { start: Bytes::copy_from_slice(key), end: Some(keys::successor(key)) };
            if let Some(old) = self.stretch((space, &row, false), usize::MAX)?.versions.pop_front() {
                return Ok(old.value);
            }
        }
        self.present.get(space, key)
    }

    /// A snapshot holds no part of a transaction that was unfinished, so its reads wait for none.
    fn may_have_locks(&self) -> bool {
        false
    }

    /// A row that was made after the snapshot is visited as a tombstone.
    fn scan(&mut self, space: Space, span: &Span, reverse: bool, visit: Visit<'_>) -> Result<(), DiskError> {
        // A scan that ends early has read its last stretch in vain, and an old value can cost a read of the disk.
        let (mut unread, mut most_bytes) = (span.clone(), VERSIONS_AT_ONCE_BYTES / 32);
        loop {
            let Stretch { versions, edge } = self.stretch((space, &unread, reverse), most_bytes)?;
            most_bytes = VERSIONS_AT_ONCE_BYTES.min(2 * most_bytes);
            let Some(edge) = edge else {
                return self.merge((space, &unread, reverse), versions, visit).map(drop);
            };
            let below = Span { start: unread.start, end: Some(edge.clone()) };
            let above = Span { start: edge, end: unread.end };
            let first;
            (first, unread) = if reverse { (above, below) } else { (below, above) };
            if !self.merge((space, &first, reverse), versions, visit)? {
                return Ok(());
            }
        }
    }
}
