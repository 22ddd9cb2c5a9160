//! Copies come to a node and leave it: by the map, at a split or a merge, or to begin again.

use countersign_raft::{Data, Environment};
use countersign_types::RangeId;
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::Summary;

use super::Executor;
use crate::memory::Footprint;
use crate::range::state::State;
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::replica::turn::{Child, Spawned};
use crate::storage::record::Tombstone;
use crate::work::scheduler::Duty;

impl Executor {
    /// A copy that `awaits_save` has a state that the write-ahead log cannot explain.
    pub fn insert(&mut self, mut replica: Replica, awaits_save: bool) {
        let range = replica.state.range();
        self.unborn.hand_over(range, &mut replica.state.raft);
        self.env.local.partners.first_keys.insert(range, replica.state.shape().span.start.clone());
        self.replicas.insert(replica);
        self.call(range, |replica, turn| {
            if awaits_save {
                replica.state.raft.request_save(&mut turn.out.raft);
            }
            [Duty::Save, Duty::ConsiderMerge].into_iter().for_each(|duty| turn.out.need(duty));
            replica.follow_map(turn);
        });
    }

    /// The copy's data stays in the store for the charter's grace time.
    pub fn remove(&mut self, range: RangeId) -> Option<Box<Replica>> {
        self.call(range, Replica::close)?;
        let mut replica = self.replicas.remove(range)?;
        self.env.local.untold.replace(range, &replica.books.untold, &[]);
        self.env.local.untold.parted.extend(&replica.books.untold);
        self.env.local.partners.set(range, None);
        self.env.local.partners.first_keys.remove(&range);
        self.env.local.memory.recount(self.env.me, &mut replica.books.counted, Footprint::default());
        if replica.state.owns_keys() {
            let (local, summary) = (&mut self.env.local, &replica.state.summary);
            let has_absorbed =
                |it: &State| it.shape().span.covers(&summary.shape.span) && it.summary.stamp >= summary.stamp;
            if !self.replicas.overlapping(&summary.shape.span).any(has_absorbed) {
                local.records.get_mut().end(local.beats.open(), &summary.shape.span, summary.stamp);
            }
            self.services.trash.add(replica.state.shape().span.clone(), self.env.now());
        }
        self.services.missed.forget(range, &mut *self.services.store);
        self.dropped.push(range);
        Some(replica)
    }

    /// Drops a copy whose keys another range has taken. Until the map shows that, a late message could bring it back.
    pub fn bury(&mut self, range: RangeId) {
        if let Some(state) = self.remove(range).map(|replica| replica.state) {
            let shape = Shape { is_frozen: true, ..state.shape().clone() };
            let tombstone = Tombstone { copy: state.raft.me().copy, shape };
            self.replicas.gone.extend((!self.env.chain.map().is_merged(range)).then_some((range, tombstone)));
        }
    }

    fn adopt(&mut self, Child { mut state, awaits_save }: Child) {
        let (range, me) = (state.range(), state.raft.me());
        if self.replicas.state(range).is_some_and(State::owns_keys) {
            // The parent had the child's keys until now, so this is another range. The child's rows stay too.
            return tracing::error!(%range, "a split has made a range whose id another copy here has");
        }
        let is_it = |shape: &Shape| shape.span.start == state.shape().span.start;
        if self.replicas.state(range).is_some_and(|it| !is_it(it.shape())) {
            self.remove(range);
        }
        if self.replicas.gone.get(&range).is_some_and(|it| is_it(&it.shape))
            || self.replicas.state(range).is_some_and(|it| it.raft.me() != me)
        {
            // The child has left this node in the time that its parent took to catch up.
            return self.services.trash.add(state.shape().span.clone(), self.env.now());
        }
        if let Some(empty) = self.remove(range) {
            state.raft.replace(&empty.state.raft);
        }
        self.insert(Replica::new(state), awaits_save);
    }

    /// Puts an empty copy in the same seat, as after the loss of a disk. Its image keeps the rows that it replaces.
    fn start_over(&mut self, range: RangeId) {
        let Some(shape) = self.env.chain.map().shape(range) else { return };
        let is_seated = self.replicas.state(range).is_some_and(|it| self.env.map_seats(range, it.raft.me()));
        if let Some(old) = is_seated.then(|| self.remove(range)).flatten() {
            let summary = Summary { shape, ..Summary::default() };
            let mut empty = saved::create(old.state.raft.me().copy, summary, Data::Absent, &self.env);
            empty.state.raft.replace(&old.state.raft);
            self.env.starts.fence(range);
            self.insert(empty, true);
        }
    }

    #[cold]
    pub(super) fn take_over(&mut self, range: RangeId) {
        let Spawned { children, absorbed, released, is_overruled } = std::mem::take(&mut self.spawned);
        self.released.extend(released.into_iter().map(|call| (range, call)));
        for upper in absorbed {
            // What the write-ahead log cannot explain of the upper half is now part of this copy.
            if self.replicas.state(upper).is_some_and(|copy| copy.raft.awaits_save()) {
                self.call(range, |replica, turn| replica.state.raft.request_save(&mut turn.out.raft));
            }
            self.bury(upper);
        }
        children.into_iter().for_each(|child| self.adopt(child));
        if is_overruled {
            self.start_over(range);
        }
        while let Some(note) = self.own_notes.pop_front() {
            self.deliver(Seat { node: self.env.me, copy: note.from }, note);
        }
    }
}
