//! Changing a map so that it can be changed back. Nobody then needs a copy of it: a proposer tries entries, a planner
//! tries moves, and an approver visits a recent head, all on the one map.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_types::block::Head;
use countersign_types::order::Order;
use countersign_types::{Charter, Height, RangeId};

use crate::dial::Dial;
use crate::map::{Map, State};
use crate::outcome::{Applied, Dismissal, Event};
use crate::ranges::Range;

/// Changes under way. Dropping it returns the map to where it was.
pub(crate) struct Edit<'a> {
    pub map: &'a mut Map,
    pub applied: Applied,
    /// `None` once the changes are kept.
    undo: Option<Undo>,
    degraded_outdated: bool,
    is_hashed: bool,
}

/// What an edit overwrote.
#[derive(Clone)]
pub(crate) struct Undo {
    charter: Arc<Charter>,
    state: State,
    next_range_id: RangeId,
    /// Each changed range's earlier value, oldest first.
    ranges: Vec<(RangeId, Range)>,
    layout_changed: bool,
}

impl<'a> Edit<'a> {
    pub fn new(map: &'a mut Map) -> Self {
        let (charter, state, next_range_id) = (map.charter.clone(), map.state.clone(), map.next_range_id());
        let undo = Some(Undo { charter, state, next_range_id, ranges: Vec::new(), layout_changed: false });
        Self { map, applied: Applied::default(), undo, degraded_outdated: false, is_hashed: false }
    }

    /// Changes a range in a way that a command may be judged by.
    pub fn change(&mut self, id: RangeId, change: impl FnOnce(&mut Range)) {
        let height = self.map.state.height;
        self.map.state.history.changed_at = height;
        self.applied.touched.push(id);
        self.annotate(id, |range| {
            range.changed_at = height;
            change(range);
        });
    }

    /// Changes a range in a way that no command depends on.
    pub fn annotate(&mut self, id: RangeId, change: impl FnOnce(&mut Range)) {
        let mut range = self.map.ranges.slot(id).expect("only ids that the map has given out change").clone();
        change(&mut range);
        range.tidy();
        let old = self.map.ranges.replace(&self.map.layout, id, range);
        if let Some(undo) = &mut self.undo {
            undo.ranges.push((id, old));
        }
    }

    pub fn order(&mut self, order: Order) {
        self.change(order.range, |range| range.activity_mut().order = Some(order.clone()));
        self.applied.orders.push(order);
    }

    /// Growing by doubling would have every process touch fresh memory of each size on the way.
    pub fn expect_orders(&mut self, count: usize) {
        self.applied.orders.reserve(count);
        self.applied.touched.reserve(count);
        self.undo.iter_mut().for_each(|undo| undo.ranges.reserve(count));
    }

    pub fn reserve_range_id(&mut self) -> RangeId {
        let id = self.map.next_range_id();
        self.map.ranges.set_next_id(RangeId(id.0 + 1));
        // The digest covers reserved ids too.
        self.annotate(id, |_| {});
        id
    }

    pub fn reserve_ids_below(&mut self, next: RangeId) {
        while self.map.next_range_id() < next {
            self.reserve_range_id();
        }
    }

    pub fn note(&mut self, event: Event) {
        self.applied.events.push(event);
    }

    pub fn dismiss_coordinator(&mut self, why: Dismissal) {
        let state = &mut self.map.state;
        self.applied.events.push(state.coordinators.dismiss(&self.map.charter, state.time_ms, why));
    }

    /// Must follow any change to the charter or to who is dead.
    pub fn change_layout(&mut self) {
        let State { history, height, .. } = &mut self.map.state;
        (history.layout_changed_at, history.changed_at) = (*height, *height);
        if self.map.follow_layout().has_other_cells_than(&self.map.layout) {
            self.map.state.dial = Some(Dial::default());
        }
        let state = &mut self.map.state;
        state.dial.iter_mut().for_each(|dial| dial.wait_anew(state.time_ms));
        self.degraded_outdated = true;
        self.undo.iter_mut().for_each(|undo| undo.layout_changed = true);
    }

    /// Scans the ranges after a change of layout: once for a rack's deaths, not once for each.
    pub fn find_degraded(&mut self) {
        if std::mem::take(&mut self.degraded_outdated) {
            self.map.ranges.find_degraded(&self.map.layout);
        }
    }

    pub fn is_hashed(&self) -> bool {
        self.is_hashed
    }

    /// Brings the digest up to date, after which nothing may change.
    pub fn hash(&mut self) {
        self.is_hashed = true;
        self.undo.iter().for_each(|undo| undo.rehash(self.map));
        self.applied.touched.sort_unstable();
        self.applied.touched.dedup();
        self.applied.digest = self.map.digest();
    }

    /// Keeps the changes, and the way back in `log` if there is one.
    pub fn keep(mut self, log: Option<&mut UndoLog>) -> Applied {
        let undo = self.undo.take();
        if let Some(UndoLog { undos, .. }) = log {
            undos.extend(undo);
            undos.drain(..undos.len().saturating_sub(self.map.state.history.head_count()));
        }
        std::mem::take(&mut self.applied)
    }
}

impl Drop for Edit<'_> {
    fn drop(&mut self) {
        let Some(mut undo) = self.undo.take() else { return };
        undo.exchange(self.map);
        if self.is_hashed {
            undo.rehash(self.map);
        }
    }
}

impl Undo {
    /// Swaps what this holds with what the map has, apart from the digest. So a second call takes the first back.
    fn exchange(&mut self, map: &mut Map) {
        let next_range_id = map.next_range_id();
        map.ranges.set_next_id(next_range_id.max(self.next_range_id));
        map.ranges.set_members(map.charter.members.len().max(self.charter.members.len()));
        self.ranges.reverse();
        for (id, range) in &mut self.ranges {
            *range = map.ranges.replace(&map.layout, *id, std::mem::take(range));
        }
        map.ranges.set_next_id(std::mem::replace(&mut self.next_range_id, next_range_id));
        std::mem::swap(&mut map.charter, &mut self.charter);
        std::mem::swap(&mut map.state, &mut self.state);
        if self.layout_changed {
            map.follow_layout();
            map.ranges.find_degraded(&map.layout);
        }
    }

    fn rehash(&self, map: &mut Map) {
        map.ranges.rehash(self.ranges.iter().map(|&(id, _)| id));
    }

    /// The work of an exchange, counted in ranges changed. A scan of all ranges is worth a hundredth of them.
    fn size(&self) -> usize {
        self.ranges.len() + usize::from(self.layout_changed) * self.next_range_id.0 as usize / 100
    }
}

/// The way back to each head that a batch may still name. It belongs to one map, and must be given all its blocks.
#[derive(Clone, Default)]
pub struct UndoLog {
    /// Oldest first.
    undos: VecDeque<Undo>,
    /// How many of the newest are undone. Each of those holds what will do its block again.
    undone: usize,
}

impl UndoLog {
    /// If this is a remembered head below the map's own: how many ranges a visit to it must change, and change
    /// back.
    pub fn distance(&self, map: &Map, head: Head) -> Option<usize> {
        let depth = self.depth(map, head.height)?;
        let (hash, _) = map.state.history.head(depth)?;
        (hash == head.hash).then(|| self.undos.iter().rev().take(depth).map(Undo::size).sum())
    }

    /// Takes the map, digest and all, to a remembered height, or from there to the present again.
    pub fn take_to(&mut self, map: &mut Map, height: Height) {
        self.travel(map, height, Undo::rehash);
    }

    /// Looks at the map as it was at a remembered height. That spares the digest, which is wrong meanwhile.
    pub(crate) fn visit<T>(&mut self, map: &mut Map, height: Height, look: impl FnOnce(&mut Map) -> T) -> T {
        let present = map.height();
        self.travel(map, height, |_, _| {});
        let seen = look(map);
        self.travel(map, present, |_, _| {});
        seen
    }

    /// The state at a remembered height below the map's.
    pub(crate) fn state_at(&self, map: &Map, height: Height) -> Option<&State> {
        Some(&self.undos.get(self.undos.len() - self.depth(map, height)?)?.state)
    }

    /// How many blocks lie between a remembered height and the map's.
    fn depth(&self, map: &Map, height: Height) -> Option<usize> {
        let depth = usize::try_from(map.height().checked_sub(height)?).ok()?;
        (depth <= self.undos.len()).then_some(depth)
    }

    fn travel(&mut self, map: &mut Map, height: Height, after_each: impl Fn(&Undo, &mut Map)) {
        while map.height() != height {
            let is_back = height < map.height();
            self.undone += usize::from(is_back);
            let position = self.undos.len() - self.undone;
            self.undos[position].exchange(map);
            after_each(&self.undos[position], map);
            self.undone -= usize::from(!is_back);
        }
    }
}
