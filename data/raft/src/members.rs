//! Who is in the group.
//!
//! A membership takes effect as soon as its entry is appended, and the old one returns if that entry is
//! dropped. This is safe because a leader changes one copy at a time, commits each change before the next, and
//! commits an entry of its own term before the first: so any two majorities in use overlap.
//!
//! A move is three such entries. The new copy joins as a *learner*, which gets entries and does not count.
//! It is promoted once it has caught up. Then the old voter is removed. In between the membership is *joint*: the two
//! share one vote, so a quorum is a majority of the old voters and of the new.

use countersign_types::order::{Seat, Shape, Voters};
use countersign_types::wire::raft::Index;

/// A membership entry that the owner has checked. Raft keeps it until it is committed, and then hands it back.
pub trait Change {
    /// The membership that it leads to.
    fn shape(&self) -> &Shape;
}

impl Change for Shape {
    fn shape(&self) -> &Shape {
        self
    }
}

/// What the owner makes of an entry that is about to be appended.
pub enum Verdict<C> {
    Accept,
    Change(C),
    /// Neither it nor any later entry of its message is appended.
    Refuse,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Members<C> {
    /// The membership before all of `changes`.
    base: Shape,
    changes: Vec<(Index, C)>,
    /// How many of those are committed.
    committed: usize,
    /// [`Self::current`] may have changed since this was last taken.
    has_changed: bool,
}

impl<C: Change> Members<C> {
    pub(crate) fn new(base: Shape) -> Self {
        Self { base, changes: Vec::new(), committed: 0, has_changed: true }
    }

    #[inline]
    pub(crate) fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub(crate) fn set_changed(&mut self, has_changed: bool) {
        self.has_changed = has_changed;
    }

    fn after(&self, changes: usize) -> &Shape {
        self.changes[..changes].last().map_or(&self.base, |(_, change)| change.shape())
    }

    fn changes_through(&self, index: Index) -> usize {
        self.changes.partition_point(|(at, _)| *at <= index)
    }

    /// The membership that decides majorities.
    #[inline]
    pub fn latest(&self) -> &Shape {
        self.changes.last().map_or(&self.base, |(_, change)| change.shape())
    }

    pub fn committed(&self) -> &Shape {
        self.after(self.committed)
    }

    pub fn as_of(&self, index: Index) -> &Shape {
        self.after(self.changes_through(index))
    }

    /// The change that the entry at `index` holds, unless it has been handed back.
    pub fn change_at(&self, index: Index) -> Option<&C> {
        self.changes.iter().find(|(at, _)| *at == index).map(|(_, change)| change)
    }

    /// Whether a change is appended and not committed.
    pub fn is_changing(&self) -> bool {
        self.committed < self.changes.len()
    }

    /// The committed membership, and those that may follow it.
    pub fn current(&self) -> impl Iterator<Item = &Shape> {
        (self.committed..=self.changes.len()).map(|changes| self.after(changes))
    }

    /// The first uncommitted entry after which the seat is no voter.
    pub(crate) fn removal_of(&self, seat: Seat) -> Option<Index> {
        let removes = |(_, change): &&(Index, C)| !change.shape().voters.contains(&seat);
        self.changes[self.committed..].iter().find(removes).map(|(index, _)| *index)
    }

    pub fn includes(&self, seat: Seat) -> bool {
        self.current().any(|shape| shape.voters.contains(&seat) || shape.learner == Some(seat))
    }

    /// Whether the copy is a learner, if only by an entry that it does not know to be committed, and no voter.
    pub(crate) fn is_only_learner(&self, seat: Seat) -> bool {
        self.current().any(|shape| shape.learner == Some(seat))
            && self.current().all(|shape| !shape.voters.contains(&seat))
    }

    /// The voters that only uncommitted entries name, each once. A change is logged only when the one before it is
    /// committed, so the last two memberships are all that can be in force, however many this copy holds.
    pub(crate) fn joining(&self) -> Voters {
        let shapes = [self.after(self.changes.len().saturating_sub(1)), self.latest()];
        let mut voters: Voters = shapes.iter().flat_map(|shape| &shape.voters).copied().collect();
        voters.retain(|seat| self.is_changing() && !self.committed().voters.contains(seat));
        voters.sort_unstable();
        voters.dedup();
        voters
    }

    pub(crate) fn push(&mut self, index: Index, change: C) {
        assert!(change.shape().version > self.latest().version, "a change advances the version");
        self.changes.push((index, change));
        self.has_changed = true;
    }

    /// Forgets the changes after `index`.
    pub(crate) fn truncate(&mut self, index: Index) {
        self.changes.truncate(self.changes_through(index));
        self.has_changed = true;
        assert!(self.committed <= self.changes.len(), "a committed change is never dropped");
    }

    /// Returns whether that commits a change.
    pub(crate) fn commit(&mut self, index: Index) -> bool {
        let committed = self.changes_through(index);
        let is_news = std::mem::replace(&mut self.committed, committed) < committed;
        self.has_changed |= is_news;
        is_news
    }

    pub(crate) fn pop_committed(&mut self) -> Option<(Index, C)> {
        self.committed = self.committed.checked_sub(1)?;
        let (index, change) = self.changes.remove(0);
        self.base = change.shape().clone();
        Some((index, change))
    }

    /// Takes on an image's membership in place of the changes through `index`.
    pub(crate) fn install(&mut self, index: Index, shape: Shape) {
        self.changes.drain(..self.changes_through(index));
        (self.base, self.committed, self.has_changed) = (shape, 0, true);
    }
}
