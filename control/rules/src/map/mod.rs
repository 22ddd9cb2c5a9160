//! The placement map, and the questions that it answers.

mod digest;
mod genesis;
mod index;
pub(crate) mod range;
mod routes;
pub(crate) mod snapshot;
pub(crate) mod state;

use std::sync::Arc;

use countersign_types::command::Route;
use countersign_types::order::{Order, Shape, Voters};
use countersign_types::{Bytes, Charter, ClusterId, Hash, Height, Millis, ProcessId, RangeId, Span, Version};

use self::digest::Tree;
use self::index::Index;
pub use self::index::Load;
use self::range::Range;
use self::routes::Routes;
use self::state::State;
use crate::Life;
use crate::layout::{Condition, Layout, Nodes};

/// Everything that the command log has decided up to one block.
///
/// Only the charter, the state and the ranges are stored and sent. The rest is computed from them when a map
/// is decoded, its digest included, so a snapshot is genuine exactly when its digest is the certified one.
#[derive(Clone, Debug)]
pub struct Map {
    pub(crate) charter: Arc<Charter>,
    pub(crate) state: State,
    /// Indexed by [`RangeId`].
    ranges: Vec<Range>,

    pub(crate) layout: Layout,
    pub(crate) index: Index,
    routes: Routes,
    tree: Tree,
    charter_hash: Hash,
}

impl Map {
    fn assemble(charter: Arc<Charter>, state: State, ranges: Vec<Range>) -> Self {
        let layout = Layout::new(&charter, |node| state.is_dead(node));
        Self {
            index: Index::new(charter.members.len(), &layout, &ranges),
            routes: Routes::new(&ranges),
            tree: Tree::new(&ranges),
            charter_hash: Hash::of("map-charter", &charter),
            layout,
            charter,
            state,
            ranges,
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.state.cluster
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    pub fn digest(&self) -> Hash {
        Hash::of("map", &(self.charter_hash, &self.state, self.tree.root()))
    }

    pub fn height(&self) -> Height {
        self.state.height
    }

    /// The last block's time, which is the only time that the rules know.
    pub fn time_ms(&self) -> Millis {
        self.state.time_ms
    }

    /// The last block with a death, a revival or an amendment, any of which can shift every window.
    pub fn layout_changed_at(&self) -> Height {
        self.state.layout_changed_at
    }

    pub fn range_count(&self) -> usize {
        self.routes.len()
    }

    /// Every range, in the order of its keys.
    pub fn ranges(&self) -> impl Iterator<Item = RangeId> {
        self.routes.ids()
    }

    /// Every range's id is below this. Abandoned splits and rebuilds leave gaps.
    pub fn next_range_id(&self) -> RangeId {
        RangeId(self.ranges.len() as u32)
    }

    pub fn route(&self, route: Route<'_>) -> RangeId {
        let after = match route {
            Route::At(key) => self.routes.search(&self.ranges, key).map_or_else(|next| next, |at| at + 1),
            Route::Below(Some(key)) => self.routes.search(&self.ranges, key).unwrap_or_else(|next| next),
            Route::Below(None) => self.routes.len(),
        };
        self.routes.get(after.saturating_sub(1)).expect("a map has at least one range")
    }

    pub fn span(&self, id: RangeId) -> Option<Span> {
        let start = &self.range(id)?.start;
        let next = self.routes.get(self.routes.search(&self.ranges, start).ok()? + 1);
        let end = next.and_then(|next| self.range(next)).map(|next| Bytes::copy_from_slice(&next.start));
        Some(Span { start: Bytes::copy_from_slice(start), end })
    }

    /// The range as of its last receipt. `None` if it does not exist yet, or was replaced by a rebuild.
    pub fn shape(&self, id: RangeId) -> Option<Shape> {
        let (version, span) = (self.version(id)?, self.span(id)?);
        Some(Shape { range: id, version, span, voters: self.voters(id), ..Shape::default() })
    }

    pub fn voters(&self, id: RangeId) -> Voters {
        self.range(id).map_or_else(Voters::new, |range| Voters::from_slice(&range.voters))
    }

    pub fn version(&self, id: RangeId) -> Option<Version> {
        self.range(id).map(|range| range.version)
    }

    /// Whether a rebuild has replaced the range. A child whose split has no receipt yet is unknown too, but
    /// is not replaced.
    pub fn is_replaced(&self, id: RangeId) -> bool {
        self.slot(id).is_some_and(|slot| !slot.exists() && *slot != Range::default())
    }

    /// The order that the range has yet to give a receipt for.
    pub fn order(&self, id: RangeId) -> Option<&Order> {
        self.range(id)?.order()
    }

    /// Whether the range's open order is a split that operators signed, which needs no other reason.
    pub fn is_endorsed_split(&self, id: RangeId) -> bool {
        self.range(id).and_then(|range| range.activity.as_ref()).is_some_and(|activity| activity.endorsed)
    }

    /// Every open order, by range.
    pub fn orders(&self) -> impl ExactSizeIterator<Item = &Order> {
        self.index.ordered.iter().map(|&id| self.order(id).expect("the index lists ranges with an order"))
    }

    /// The nodes that the range may place copies on, best first.
    pub fn window(&self, id: RangeId) -> Nodes {
        self.range(id).map_or_else(Nodes::new, |range| self.window_of(range))
    }

    /// Whether two of the range's voters stand in one rack. A retired one stands nowhere.
    pub fn shares_a_rack(&self, id: RangeId) -> bool {
        let voters = self.range(id).map_or(&[][..], |range| &range.voters);
        let mut pairs =
            voters.iter().enumerate().flat_map(|(at, a)| voters[..at].iter().map(move |b| (a, b)));
        let is_sited = |node| self.layout.condition(node) != Condition::Absent;
        pairs.any(|(a, b)| self.layout.same_rack(a.node, b.node) && is_sited(a.node) && is_sited(b.node))
    }

    /// The ranges in which the node votes or is the destination of an open move. This scans all ranges.
    pub fn ranges_on(&self, node: ProcessId) -> Vec<RangeId> {
        let all = (0..).map(RangeId).zip(&self.ranges);
        all.filter(|(_, range)| range.holders().any(|holder| holder == node)).map(|(id, _)| id).collect()
    }

    /// The ranges with a voter that is dead, retired or attested to be stalled.
    pub fn wounded(&self) -> impl ExactSizeIterator<Item = RangeId> {
        self.index.wounded.iter().copied()
    }

    /// For a range that a rebuild made and that is still at version 0: the range that it replaces, and the
    /// node whose copy of that range it starts from.
    pub fn rebuilt_from(&self, id: RangeId) -> Option<(RangeId, ProcessId)> {
        self.range(id)?.activity.as_ref()?.rebuilt_from
    }

    pub fn load(&self, node: ProcessId) -> Load {
        self.index.load(node)
    }

    /// The node's voting copies.
    pub fn copies_on(&self, node: ProcessId) -> u32 {
        self.load(node).voting
    }

    /// Moves that ended in a receipt since genesis, not counting abandoned ones.
    pub fn moves_done(&self) -> u64 {
        self.state.moves_done
    }

    pub fn is_dead(&self, node: ProcessId) -> bool {
        self.state.is_dead(node)
    }

    pub fn life(&self, node: ProcessId) -> Life {
        Life { node, epoch: self.state.vitals(node).epoch }
    }

    /// The active coordinator.
    pub fn coordinator(&self) -> ProcessId {
        self.state.coordinator
    }

    /// How often the active coordinator has changed.
    pub fn term(&self) -> u32 {
        self.state.term
    }

    /// The number of this coordinator's last logged batch, or 0.
    pub fn last_batch(&self, coordinator: ProcessId) -> u64 {
        self.state.record(coordinator).last_batch
    }

    /// The nodes that the drift warning names. Empty unless the warning stands.
    pub fn drifting(&self) -> &[ProcessId] {
        &self.state.drifting
    }

    /// The round of the beacon that children of splits are waiting for.
    pub fn draw_due(&self) -> Option<u64> {
        self.state.draw
    }

    pub(crate) fn range(&self, id: RangeId) -> Option<&Range> {
        self.slot(id).filter(|range| range.exists())
    }

    /// Like [`Map::range`], but also for an id that is reserved or out of use.
    pub(crate) fn slot(&self, id: RangeId) -> Option<&Range> {
        self.ranges.get(id.0 as usize)
    }

    pub(crate) fn window_of(&self, range: &Range) -> Nodes {
        self.layout.window(range.seed, &range.skipped())
    }

    /// The one way in which a range changes, or changes back. Returns what it was.
    pub(crate) fn replace(&mut self, id: RangeId, new: Range) -> Range {
        let position = id.0 as usize;
        let (existed, exists) = (self.ranges[position].exists(), new.exists());
        if existed && !exists {
            self.routes.remove(&self.ranges, id);
        }
        self.index.replace(&self.layout, id, &self.ranges[position], &new);
        let old = std::mem::replace(&mut self.ranges[position], new);
        if exists && !existed {
            self.routes.insert(&self.ranges, id);
        }
        old
    }

    /// Reserves ids, or releases reserved ones, so that `next` is the next.
    pub(crate) fn set_next_range_id(&mut self, next: RangeId) {
        let length = next.0 as usize;
        if length > self.ranges.capacity() {
            // Doubling would cost every process as much memory again at the first split.
            self.ranges.reserve_exact(length - self.ranges.len() + length / 16);
        }
        self.ranges.resize(length, Range::default());
    }

    /// Must follow any change to the charter or to who is dead.
    pub(crate) fn follow_layout(&mut self) {
        self.charter_hash = Hash::of("map-charter", &self.charter);
        self.layout = Layout::new(&self.charter, |node| self.state.is_dead(node));
        self.index.resize(self.charter.members.len());
    }

    /// Must follow [`Map::follow_layout`] before the wounded ranges are read.
    pub(crate) fn find_wounded(&mut self) {
        self.index.find_wounded(&self.layout, &self.ranges);
    }

    /// Must follow changes to ranges before the digest is read.
    pub(crate) fn rehash(&mut self, changed: impl Iterator<Item = RangeId>) {
        self.tree.update(&self.ranges, changed);
    }
}
