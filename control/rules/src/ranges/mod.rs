//! The table of ranges. It keeps its counts, routes and hashes in step with every change.

mod digest;
mod encoding;
mod index;
mod range;
mod routes;

use countersign_types::command::Route;
use countersign_types::{Bytes, Hash, RangeId, Span, Version};

use self::digest::Tree;
use self::index::Index;
pub use self::index::Load;
pub use self::range::SplitReason;
pub(crate) use self::range::{Draw, Range, Tie, Vote, seconds};
use self::routes::Routes;
use crate::layout::Layout;
use crate::refusal::{Refusal, require};

#[derive(Clone, Debug)]
pub(crate) struct Ranges {
    /// Indexed by [`RangeId`], so it also has the ids that are reserved or out of use.
    slots: Vec<Range>,
    index: Index,
    routes: Routes,
    tree: Tree,
}

impl crate::Map {
    /// The range that has this key and all later ones, in order. It searches only once.
    pub fn spans_from(&self, key: &[u8]) -> impl Iterator<Item = (RangeId, Span)> + use<'_> {
        let Ranges { routes, slots, .. } = &self.ranges;
        let first = routes.search(slots, key).unwrap_or_else(|next| next.saturating_sub(1));
        let start = |id: RangeId| Bytes::copy_from_slice(&slots[id.0 as usize].start);
        (first..).map_while(move |at| {
            let id = routes.get(at)?;
            Some((id, Span { start: start(id), end: routes.get(at + 1).map(start) }))
        })
    }
}

impl Ranges {
    pub fn new(members: usize, layout: &Layout, slots: Vec<Range>) -> Self {
        Self {
            index: Index::new(members, layout, &slots),
            routes: Routes::new(&slots),
            tree: Tree::new(&slots),
            slots,
        }
    }

    pub fn slots(&self) -> &[Range] {
        &self.slots
    }

    pub fn slot(&self, id: RangeId) -> Option<&Range> {
        self.slots.get(id.0 as usize)
    }

    pub fn get(&self, id: RangeId) -> Option<&Range> {
        self.slot(id).filter(|range| range.exists())
    }

    /// R4 and R2: the range, if it is at this version and has no open order.
    pub fn idle(&self, id: RangeId, version: Version) -> Result<&Range, Refusal> {
        let range = self.get(id).ok_or(Refusal::UnknownRange(id))?;
        let current = range.version;
        require(version >= current, Refusal::OldVersion { current })?;
        require(version <= current, Refusal::FutureVersion { current })?;
        require(range.order().is_none(), Refusal::ChangeUnderWay)?;
        Ok(range)
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    pub fn route(&self, route: Route<'_>) -> RangeId {
        let after = match route {
            Route::At(key) => self.routes.search(&self.slots, key).map_or_else(|next| next, |at| at + 1),
            Route::Below(Some(key)) => self.routes.search(&self.slots, key).unwrap_or_else(|next| next),
            Route::Below(None) => self.routes.len(),
        };
        self.routes.get(after.saturating_sub(1)).expect("a map has at least one range")
    }

    pub fn span(&self, id: RangeId) -> Option<Span> {
        let start = &self.get(id)?.start;
        let next = self.routes.get(self.routes.search(&self.slots, start).ok()? + 1);
        let end = next.and_then(|next| self.get(next)).map(|next| Bytes::copy_from_slice(&next.start));
        Some(Span { start: Bytes::copy_from_slice(start), end })
    }

    pub fn onward_from(&self, key: &[u8]) -> impl Iterator<Item = (RangeId, &[u8])> + use<'_> {
        let first = self.routes.search(&self.slots, key).unwrap_or_else(|next| next.saturating_sub(1));
        (first..).map_while(|at| self.routes.get(at)).map(|id| (id, &*self.slots[id.0 as usize].start))
    }

    /// The ranges just below and just above this one.
    pub fn neighbours(&self, id: RangeId) -> [Option<RangeId>; 2] {
        let position = self.get(id).and_then(|range| self.routes.search(&self.slots, &range.start).ok());
        [-1, 1].map(|step| self.routes.get(position?.checked_add_signed(step)?))
    }

    /// The one way in which a range changes, or changes back. Returns what it was.
    pub fn replace(&mut self, layout: &Layout, id: RangeId, new: Range) -> Range {
        let position = id.0 as usize;
        let (existed, exists) = (self.slots[position].exists(), new.exists());
        if existed && !exists {
            self.routes.remove(&self.slots, id);
        }
        self.index.replace(layout, id, &self.slots[position], &new);
        let old = std::mem::replace(&mut self.slots[position], new);
        if exists && !existed {
            self.routes.insert(&self.slots, id);
        }
        old
    }

    /// Reserves ids, or releases reserved ones, so that `next` is the next.
    pub fn set_next_id(&mut self, next: RangeId) {
        let length = next.0 as usize;
        if length > self.slots.capacity() {
            // Doubling would cost every process as much memory again at the first split.
            self.slots.reserve_exact(length - self.slots.len() + length / 16);
        }
        self.slots.resize(length, Range::default());
    }

    pub fn set_members(&mut self, members: usize) {
        self.index.resize(members);
    }

    /// Must follow a change of layout at once.
    pub fn regroup(&mut self, layout: &Layout) {
        self.index.regroup(layout);
    }

    /// Must follow a change of layout before the degraded ranges are read.
    pub fn find_degraded(&mut self, layout: &Layout) {
        self.index.find_degraded(layout, &self.slots);
    }

    /// Must follow changes to ranges before the root is read.
    pub fn rehash(&mut self, changed: impl Iterator<Item = RangeId>) {
        self.tree.update(&self.slots, changed);
    }
}
