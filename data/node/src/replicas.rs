//! The node's copies, by range and by key.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;

use countersign_types::command::Route;
use countersign_types::{Bytes, RangeId, Span, prefetch};
use smallvec::SmallVec;

use crate::limits::*;
use crate::range::state::State;
use crate::replica::copy::Replica;
use crate::replica::prefetch::{DEPTHS, SURVEY_DEPTHS, Use};
use crate::storage::record::Tombstone;

/// Its order does not vary between runs. No client chooses its keys.
type Map<V> = HashMap<RangeId, V, foldhash::fast::FixedState>;

#[derive(Default)]
pub struct Replicas {
    live: Map<Box<Replica>>,
    /// The copies that own keys, by their first key. No two own the same key.
    owners: BTreeMap<Bytes, RangeId>,
    pub gone: Map<Tombstone>,
}

impl Replicas {
    pub fn get(&self, range: RangeId) -> Option<&Replica> {
        self.live.get(&range).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, range: RangeId) -> Option<&mut Replica> {
        self.live.get_mut(&range).map(Box::as_mut)
    }

    pub fn state(&self, range: RangeId) -> Option<&State> {
        self.get(range).map(|replica| &replica.state)
    }

    /// For a batch of reads.
    pub fn prefetch(&self, ranges: impl Iterator<Item = RangeId>) {
        let replicas: SmallVec<[_; PREFETCHED_ITEMS]> = ranges.filter_map(|range| self.get(range)).collect();
        replicas.iter().for_each(|replica| prefetch::value(*replica));
        replicas.iter().for_each(|replica| replica.prefetch_for_read());
    }

    /// To be called before each of a series of calls. `coming` describes the call that is this many places further on.
    #[inline]
    pub fn look_ahead(&self, is_first: bool, coming: impl Fn(usize) -> Option<(RangeId, Use)>) {
        prefetch::rolling(is_first, DEPTHS, |places, depth| {
            if let Some((range, what)) = coming(places)
                && depth < what.depths()
            {
                self.prefetch_one(range, what, depth)
            }
        });
    }

    fn prefetch_one(&self, range: RangeId, what: Use, depth: usize) {
        self.get(range).into_iter().for_each(|replica| replica.prefetch(what, depth));
    }

    pub fn all(&self) -> impl Iterator<Item = &Replica> {
        self.live.values().map(Box::as_ref)
    }

    /// The same, for a pass that looks at much of each.
    pub fn all_prefetched(&self) -> impl Iterator<Item = &Replica> {
        let all = Vec::from_iter(self.all());
        (0..all.len()).map(move |at| {
            prefetch::rolling(at == 0, SURVEY_DEPTHS, |places, depth| {
                all.get(at + places).into_iter().for_each(|replica| replica.prefetch_for_survey(depth))
            });
            all[at]
        })
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.live.values_mut().map(Box::as_mut)
    }

    pub fn ranges(&self) -> Vec<RangeId> {
        self.live.keys().copied().collect()
    }

    pub fn insert(&mut self, replica: Replica) {
        let range = replica.state.range();
        self.gone.remove(&range);
        let replaced = self.live.insert(range, Box::new(replica));
        assert!(replaced.is_none(), "a node holds one copy of range {range}");
        self.index(range);
    }

    /// To be called when a copy comes to own its keys. A range's first key never changes.
    pub fn index(&mut self, range: RangeId) {
        if let Some(copy) = self.state(range).filter(|copy| copy.owns_keys()) {
            self.owners.insert(copy.shape().span.start.clone(), range);
        }
    }

    pub fn remove(&mut self, range: RangeId) -> Option<Box<Replica>> {
        let replica = self.live.remove(&range)?;
        if replica.state.owns_keys() {
            self.owners.remove(&replica.state.shape().span.start);
        }
        Some(replica)
    }

    /// The range for a command. `hint` is right unless the router's map lacks a split.
    pub fn route(&self, hint: RangeId, route: Route<'_>) -> Option<RangeId> {
        let fits = |range: &RangeId| self.state(*range).is_some_and(|it| it.holds(route));
        if fits(&hint) {
            return Some(hint);
        }
        let upper = match route {
            Route::At(key) => Bound::Included(key),
            Route::Below(key) => key.map_or(Bound::Unbounded, Bound::Excluded),
        };
        self.owners
            .range::<[u8], _>((Bound::Unbounded, upper))
            .next_back()
            .map(|(_, &range)| range)
            .filter(fits)
    }

    /// The copies that own any key of `span`, last first.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = &State> {
        let upper = span.end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let below_end = self.owners.range::<[u8], _>((Bound::Unbounded, upper)).rev();
        below_end
            .filter_map(|(_, &range)| self.state(range))
            .take_while(|copy| copy.shape().span.overlaps(span))
    }

    /// The bounds of one of those.
    pub fn owned(&self, span: &Span) -> Option<Span> {
        self.overlapping(span).next().map(|copy| copy.shape().span.clone())
    }
}
