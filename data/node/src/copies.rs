//! The node's copies, by range and by key.

use std::collections::BTreeMap;
use std::ops::Bound;

use countersign_types::command::Route;
use countersign_types::order::Shape;
use countersign_types::wire::replica::{Position, Term};
use countersign_types::{Bytes, CopyId, RangeId, Span};
use smallvec::SmallVec;

use crate::record::{Data, Tombstone};
use crate::replica::Replica;
use crate::{Map, Node};

/// Requests and notes are handled this many at a time: enough to overlap their waits for memory, and few
/// enough that what was fetched for them is still cached when their turn comes.
pub const PREFETCHED_ITEMS: usize = 32;

#[derive(Default)]
pub struct Copies {
    live: Map<RangeId, Box<Replica>>,
    /// The copies that own keys, by their first key. No two own the same key.
    owners: BTreeMap<Bytes, RangeId>,
    pub gone: Map<RangeId, Tombstone>,
}

fn holds(span: &Span, route: Route<'_>) -> bool {
    match route {
        Route::At(key) => span.contains(key),
        Route::Below(None) => span.end.is_none(),
        Route::Below(Some(key)) => *key > *span.start && span.end.as_ref().is_none_or(|end| *key <= **end),
    }
}

impl Copies {
    pub fn get(&self, range: RangeId) -> Option<&Replica> {
        self.live.get(&range).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, range: RangeId) -> Option<&mut Replica> {
        self.live.get_mut(&range).map(Box::as_mut)
    }

    /// With thousands of copies, each use of one waits for memory several times in turn. In these short loops the
    /// processor waits for many at once. `true` marks a range that is about to be written.
    pub fn prefetch(&self, ranges: impl Iterator<Item = (RangeId, bool)>) {
        let found = ranges.filter_map(|(range, writes)| Some((self.get(range)?, writes)));
        let replicas: SmallVec<[_; PREFETCHED_ITEMS]> = found.collect();
        replicas.iter().for_each(|(replica, _)| replica.touch());
        replicas.iter().filter(|(_, writes)| *writes).for_each(|(replica, _)| replica.touch_for_writing());
    }

    pub fn all(&self) -> impl Iterator<Item = &Replica> {
        self.live.values().map(Box::as_ref)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.live.values_mut().map(Box::as_mut)
    }

    pub fn insert(&mut self, replica: Replica) {
        let range = replica.range();
        self.gone.remove(&range);
        self.live.insert(range, Box::new(replica));
        self.index(range);
    }

    /// To be called when a copy comes to own its keys. A range's first key never changes.
    pub fn index(&mut self, range: RangeId) {
        if let Some(replica) = self.live.get(&range).filter(|replica| replica.data != Data::Absent) {
            self.owners.insert(replica.shape().span.start.clone(), range);
        }
    }

    pub fn remove(&mut self, range: RangeId) -> Option<Box<Replica>> {
        let replica = self.live.remove(&range)?;
        if replica.data != Data::Absent {
            self.owners.remove(&replica.shape().span.start);
        }
        Some(replica)
    }

    /// The copy for a command. `hint` is right unless the router's map lacks a split.
    pub fn route(&mut self, hint: RangeId, route: Route<'_>) -> Option<&mut Replica> {
        let fits = |replica: &Replica| replica.data != Data::Absent && holds(&replica.shape().span, route);
        if self.get(hint).is_some_and(fits) {
            return self.get_mut(hint);
        }
        let upper = match route {
            Route::At(key) => Bound::Included(key),
            Route::Below(key) => key.map_or(Bound::Unbounded, Bound::Excluded),
        };
        let (_, &range) = self.owners.range::<[u8], _>((Bound::Unbounded, upper)).next_back()?;
        self.get_mut(range).filter(|replica| fits(replica))
    }

    /// The copies that own any key of `span`, last first.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = &Replica> {
        let upper = span.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let below_end = self.owners.range::<[u8], _>((Bound::Unbounded, upper)).rev();
        below_end.filter_map(|(_, &range)| self.get(range)).take_while(|r| r.shape().span.overlaps(span))
    }

    /// The copies that own keys, in key order, starting after the one that begins at `start` and wrapping.
    pub fn in_turn_after<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = &'a Replica> {
        let later = self.owners.range::<[u8], _>((Bound::Excluded(start), Bound::Unbounded));
        let earlier = self.owners.range::<[u8], _>((Bound::Unbounded, Bound::Included(start)));
        later.chain(earlier).filter_map(|(_, &range)| self.get(range))
    }
}

/// One copy as an outside check sees it.
#[derive(Clone, Copy, Debug)]
pub struct CopyView<'a> {
    pub copy: CopyId,
    /// The committed shape.
    pub shape: &'a Shape,
    pub term: Term,
    pub applied: Position,
    pub last: Position,
    pub leads: bool,
    /// It has recovered, and holds all its data.
    pub ready: bool,
    /// The store holds exactly the state at `applied`.
    pub consistent: bool,
    /// None of its data came in a snapshot, or all that did has agreed with the other copies since.
    pub vetted: bool,
}

impl Node {
    pub fn copies(&self) -> impl Iterator<Item = CopyView<'_>> {
        self.copies.all().map(Replica::view)
    }

    pub fn copy(&self, range: RangeId) -> Option<CopyView<'_>> {
        self.copies.get(range).map(Replica::view)
    }
}
