//! R10: what only operators can decide. Even they cannot take a live copy away from a range.

use std::sync::Arc;

use countersign_types::block::Epoch;
use countersign_types::charter::Endorsed;
use countersign_types::order::Seat;
use countersign_types::{Charter, ProcessId, RangeId, Role, Signable};
use smallvec::{SmallVec, smallvec};

use crate::bounds::{ADOPTION_MS, MIN_VOTERS};
use crate::layout::Condition;
use crate::map::range::Range;
use crate::moves::require;
use crate::{Dismissal, Event, Map, Nodes, Rebuild, Refusal, Stage, check_succession};

impl Map {
    pub(crate) fn check_endorsed<T: Signable>(&self, decision: &Endorsed<T>) -> Result<(), Refusal> {
        require(decision.is_endorsed(&self.state.cluster, &self.charter), Refusal::Unendorsed)
    }

    pub(crate) fn admit_amendment(&self, amendment: &Endorsed<Charter>) -> Result<(), Refusal> {
        let expected = self.charter.number.saturating_add(1);
        require(amendment.value.number >= expected, Refusal::ReplayedAmendment { expected })?;
        self.check_endorsed(amendment)?;
        if amendment.value.number > expected {
            return Err(Refusal::AmendmentTooEarly { expected });
        }
        self.check_amendment(&amendment.value)
    }

    /// Whether `next` could follow the present charter, once it is numbered and signed.
    pub fn check_amendment(&self, next: &Charter) -> Result<(), Refusal> {
        check_succession(&self.charter, next).map_err(Refusal::BadCharter)?;
        for node in self.charter.with_role(Role::Node).filter(|&node| next.role(node).is_none()) {
            let copies = self.load(node).held;
            let refusal = Refusal::StillHoldsCopies { node: self.charter.name(node).to_owned(), copies };
            require(copies == 0 || self.is_dead(node), refusal)?;
        }
        Ok(())
    }

    /// The chain checks an epoch's parent and signatures, since the operators who sign it may be those of a
    /// charter on the discarded branch.
    pub(crate) fn admit_epoch(&self, epoch: &Endorsed<Epoch>) -> Result<(), Refusal> {
        let (charter, expected) = (&epoch.value.charter, self.charter.number.saturating_add(1));
        if charter.number < expected {
            return Err(Refusal::ReplayedAmendment { expected });
        }
        check_succession(&self.charter, charter).map_err(Refusal::BadCharter)
    }

    pub(crate) fn admit_rebuild(&self, rebuild: &Endorsed<Rebuild>) -> Result<(), Refusal> {
        self.check_endorsed(rebuild)?;
        self.check_rebuild(&rebuild.value)
    }

    /// Whether a rebuild would be accepted, once it is signed.
    pub fn check_rebuild(&self, rebuild: &Rebuild) -> Result<(), Refusal> {
        if rebuild.ranges.is_empty() {
            return Err(Refusal::NothingNew);
        }
        if !rebuild.ranges.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Refusal::UnorderedRebuild);
        }
        for &(id, survivor) in &rebuild.ranges {
            let range = self.range(id).ok_or(Refusal::UnknownRange(id))?;
            // Retired keys open nothing, so the old range cannot serve beside the new one if they return.
            if !self.may_lack_majority(id, |node| self.layout.condition(node) == Condition::Absent) {
                return Err(Refusal::RangeNotLost(id));
            }
            if !range.holders().any(|node| node == survivor) || !self.layout.is_live(survivor) {
                return Err(Refusal::NoSurvivor(id));
            }
            if self.rebuilt_seats(range, survivor).len() < MIN_VOTERS {
                return Err(Refusal::NoRoomToRebuild(id));
            }
        }
        Ok(())
    }

    /// Whether the range may be unable to decide anything without these nodes. The destination of an open move
    /// may be a voter already, and the map would not know.
    pub fn may_lack_majority(&self, id: RangeId, is_lost: impl Fn(ProcessId) -> bool) -> bool {
        let is_half_lost =
            |nodes: Nodes| 2 * nodes.iter().filter(|&&node| is_lost(node)).count() >= nodes.len();
        self.range(id).is_some_and(|range| {
            is_half_lost(range.nodes().collect()) || is_half_lost(range.holders().collect())
        })
    }

    fn rebuilt_seats(&self, old: &Range, survivor: ProcessId) -> SmallVec<[Seat; 3]> {
        let window = self.layout.window(old.seed, &[]);
        self.layout.first_seats(&window, smallvec![survivor], |node| self.load(node).planned)
    }
}

impl Stage<'_> {
    pub(crate) fn amend(&mut self, next: &Charter) {
        let before = std::mem::replace(&mut self.map.charter, Arc::new(next.clone()));
        let same_key = |id: &ProcessId| {
            next.role(*id).is_some() && next.member(*id).map(|m| m.key) == before.member(*id).map(|m| m.key)
        };
        let state = &mut self.map.state;
        state.amended_at = state.height;
        state.testimony.retain(|approver, _| same_key(approver));
        state.records.iter_mut().for_each(|(coordinator, record)| record.guilty &= same_key(coordinator));
        // Operators have looked at the cluster, so the drift warning has done its work.
        state.leaning.clear();
        state.drifting.clear();
        self.change_layout();
        self.applied.events.push(Event::Amended(next.number));
        if next.role(self.map.state.coordinator).is_none() {
            self.dismiss_coordinator(Dismissal::Retired);
        }
    }

    pub(crate) fn begin_epoch(&mut self, epoch: &Epoch) {
        let state = &mut self.map.state;
        state.testimony.clear();
        state.adopting_until_ms = state.time_ms.saturating_add(ADOPTION_MS);
        self.amend(&epoch.charter);
    }

    pub(crate) fn rebuild(&mut self, rebuild: &Rebuild) {
        for &(old, survivor) in &rebuild.ranges {
            let new = self.replace_range(old, survivor);
            self.applied.events.push(Event::Rebuilt { old, new, survivor });
        }
    }

    fn replace_range(&mut self, old: RangeId, survivor: ProcessId) -> RangeId {
        let mut lost = Range::default();
        self.change(old, |range| {
            lost = range.clone();
            (range.voters, range.activity) = (SmallVec::new(), None);
        });
        let voters = self.map.rebuilt_seats(&lost, survivor);
        let new = self.reserve_range_id();
        self.change(new, |range| {
            *range = Range { voters, version: 0, changed_at: range.changed_at, activity: None, ..lost };
            range.activity_mut().rebuilt_from = Some((old, survivor));
        });
        new
    }
}
