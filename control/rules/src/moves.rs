//! Rules R1 to R8: whether a move may be ordered.
//!
//! These are the rules as the log sees them. The range checks R1 to R4 again at each step of the move,
//! against its own members and what they can see.

use countersign_types::order::{Cause, Order, Seat, Task};
use countersign_types::{CopyId, ProcessId, RangeId, RulesVersion, Version};
use smallvec::SmallVec;

use crate::bounds::MIN_VOTERS;
use crate::layout::{Condition, Layout, Nodes};
use crate::map::range::{Range, seconds};
use crate::shares::staying;
use crate::{Map, Move, Refusal};

/// A move that the rules allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Approval {
    pub order: Order,
    /// Whether it is a choice that an honest planner would not make, and counts toward the drift warning.
    pub leans: bool,
}

pub(crate) fn require(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(refusal) }
}

impl Map {
    pub fn check_move(&self, request: &Move) -> Result<Approval, Refusal> {
        // R2: one copy.
        let (added, removed) = (request.add.len(), request.remove.len());
        require(added <= 1 && removed <= 1 && added + removed > 0, Refusal::NotOneCopy)?;
        let (add, remove, cause) =
            (request.add.first().copied(), request.remove.first().copied(), request.cause);

        // R4: this exact membership. R2: one change at a time.
        let range = self.idle_range(request.range, request.version)?;
        let removed_seat = remove.map(|node| range.seat_of(node).ok_or(Refusal::NotAVoter)).transpose()?;
        if add.is_some_and(|node| range.seat_of(node).is_some()) {
            return Err(Refusal::AlreadyAVoter);
        }

        // R1: never fewer than three voters. R10: only the charter changes their number.
        let before = range.voters.len();
        let after = before + usize::from(add.is_some()) - usize::from(remove.is_some());
        require(after >= MIN_VOTERS, Refusal::TooFewVoters)?;
        let nearer = after.abs_diff(self.layout.copies) < before.abs_diff(self.layout.copies);
        require(after == before || nearer, Refusal::WrongCopyCount)?;

        // R3: a failed copy goes first, and only while a majority is left to carry the move out.
        let healthy = self.healthy_voters(range);
        require(healthy.len() >= range.majority(), Refusal::NoMajority)?;
        let removes_failed = remove.is_some_and(|node| !healthy.contains(&node));
        require(removes_failed || healthy.len() == before, Refusal::OtherCopyDown)?;

        // R7: the stated cause is true.
        let window = self.window_of(range);
        let cause_holds = match (cause, add, remove) {
            (Cause::Resize, ..) => after != before,
            (Cause::Repair, Some(_), Some(_)) => removes_failed,
            (Cause::Drain, Some(_), Some(node)) => self.layout.condition(node) == Condition::Draining,
            (Cause::Stray, Some(_), Some(node)) => self.is_stray(&window, &healthy, node),
            (Cause::Balance, Some(_), Some(_)) => !removes_failed,
            _ => false,
        };
        require(cause_holds, Refusal::FalseCause(cause))?;

        let mut leans = false;
        if let Some(to) = add {
            let choices = self.check_destination(range, &window, &healthy, remove, to, cause)?;
            leans = self.leans(remove, to, cause, &choices);
        }
        if cause == Cause::Balance {
            self.check_balance(range, &window, &healthy)?;
        }

        let mut relies_on: SmallVec<_> = remove.filter(|&node| self.is_dead(node)).into_iter().collect();
        if let Some(to) = add {
            relies_on.extend(self.layout.dead_above(range.seed, to).filter(|&dead| Some(dead) != remove));
        }
        let add = add.map(|node| Seat { node, copy: CopyId::added_at(range.version) });
        let task = Task::Move { add, remove: removed_seat, cause, relies_on };
        Ok(Approval { order: Order { range: request.range, version: range.version, task }, leans })
    }

    /// R4 and R2: the range, if it is at this version and has no open order.
    pub(crate) fn idle_range(&self, id: RangeId, version: Version) -> Result<&Range, Refusal> {
        let range = self.range(id).ok_or(Refusal::UnknownRange(id))?;
        let current = range.version;
        require(version >= current, Refusal::OldVersion { current })?;
        require(version <= current, Refusal::FutureVersion { current })?;
        require(range.order().is_none(), Refusal::ChangeUnderWay)?;
        Ok(range)
    }

    /// R5 and R6. Returns every node that the copy could have gone to.
    fn check_destination(
        &self,
        range: &Range,
        window: &[ProcessId],
        healthy: &[ProcessId],
        remove: Option<ProcessId>,
        to: ProcessId,
        cause: Cause,
    ) -> Result<Nodes, Refusal> {
        if self.layout.condition(to) == Condition::Absent {
            return Err(Refusal::OutsideWindow);
        }
        require(window.contains(&to), Refusal::OutsideWindow)?;
        let spread = spread_over_racks(&self.layout, window, healthy, remove);
        require(spread.contains(&to) || !window.contains(&to), Refusal::SharedRack)?;
        let choices = self.within_caps(range, spread, healthy, remove, cause);
        let why = match () {
            () if self.load(to).held >= self.cap(to) => Refusal::OverCap,
            () if self.over(Self::pair_target, to, &staying(healthy, remove)) > 0 => Refusal::OverPairCap,
            () => Refusal::NeedlessSkip,
        };
        require(choices.contains(&to), why)?;
        Ok(choices)
    }

    /// R8, as far as it concerns one range.
    fn check_balance(
        &self,
        range: &Range,
        window: &[ProcessId],
        healthy: &[ProcessId],
    ) -> Result<(), Refusal> {
        let settled = self.need_of(range, window, healthy).is_none();
        require(settled, Refusal::StrayFirst)?;
        require(range.rests_until <= seconds(self.state.time_ms), Refusal::Resting)?;
        self.balance_moves_left().map(drop)
    }

    /// R8, as far as it concerns the cluster: how many balance moves may be made now.
    pub fn balance_moves_left(&self) -> Result<u64, Refusal> {
        require(self.state.drifting.is_empty(), Refusal::Drifting)?;
        let left = self.state.balance.left(self.state.time_ms, self.charter.limits.balance_moves_per_minute);
        require(left > 0, Refusal::OverBudget)?;
        require(!self.is_repair_due(), Refusal::RepairFirst)?;
        Ok(left)
    }

    pub(crate) fn healthy_voters(&self, range: &Range) -> Nodes {
        range.healthy(&self.layout).collect()
    }

    /// Whether a healthy copy is outside the window, or shares its rack although the window has an emptier one.
    pub(crate) fn is_stray(&self, window: &[ProcessId], healthy: &[ProcessId], node: ProcessId) -> bool {
        let sharing = |node| self.layout.on_rack_of(node, healthy);
        let is_emptier = |other: &ProcessId| match self.layout.rules {
            RulesVersion::V1 => sharing(*other) == 0,
            _ => sharing(*other) + 1 < sharing(node) && !healthy.contains(other),
        };
        let crowded = || sharing(node) > 1 && window.iter().any(is_emptier);
        healthy.contains(&node) && (!window.contains(&node) || crowded())
    }
}

/// R5: the nodes of the window that may take a copy.
///
/// They are those on a rack without a healthy copy. If the window has no such rack, they are those on the
/// rack that the `replaced` copy leaves. If it lacks that too, the copy count comes first: they are those
/// on the racks with the fewest copies, or under the first rules, any.
pub(crate) fn spread_over_racks(
    layout: &Layout,
    window: &[ProcessId],
    healthy: &[ProcessId],
    replaced: Option<ProcessId>,
) -> Nodes {
    let apart = |ignored: Option<ProcessId>| -> Nodes {
        let clashes = |node, voter| Some(voter) != ignored && layout.same_rack(node, voter);
        window.iter().copied().filter(|&node| !healthy.iter().any(|&voter| clashes(node, voter))).collect()
    };
    let spread = [None, replaced].into_iter().map(apart).find(|nodes| !nodes.is_empty());
    let mut nodes = spread.unwrap_or_else(|| Nodes::from_slice(window));
    nodes.retain(|node| !healthy.contains(node));
    if layout.rules >= RulesVersion::V2 {
        let staying = staying(healthy, replaced);
        let fewest = nodes.iter().map(|&node| layout.on_rack_of(node, &staying)).min();
        nodes.retain(|node| Some(layout.on_rack_of(*node, &staying)) == fewest);
    }
    nodes
}
