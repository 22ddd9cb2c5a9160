//! Rules R1 to R7 for one range: whether a move may be ordered, and which move the range is owed.
//!
//! These are the rules as the log sees them. The range checks R1 to R4 again at each step of the move,
//! against its own members and what they can see.

use countersign_types::order::{Cause, Seat};
use countersign_types::{CopyId, Millis, ProcessId, RangeId, RulesVersion, Version};
use smallvec::SmallVec;

use crate::bounds::{ENDED_HOLD_MS, MAX_PASSED_OVER, MAX_VOTERS, MIN_VOTERS};
use crate::entry::Move;
use crate::layout::{Condition, Layout, Nodes};
use crate::ranges::Range;
use crate::refusal::{Refusal, require};
use crate::shares::Shares;

/// A move that the rules call for. The planner proposes it, and approvers notice when it does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Due {
    version: Version,
    pub cause: Cause,
    /// `None` when the range is to gain a copy.
    pub remove: Option<ProcessId>,
    /// The legal destinations that do not lean. Empty when the range is to lose a copy.
    pub destinations: Nodes,
    /// Others that a repair may use instead, because the map gives reason to think that all of those are down.
    pub stand_ins: Nodes,
}

/// Why a move that is needed cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    NoMajority,
    NoDestination(Cause),
}

impl Due {
    /// Whether it is better not ordered while these nodes are down. An order would only tie the range up, unless its stall
    /// leads to another node. And a node that has no copy yet will soon either start or be declared dead.
    /// Nor does a stray copy leave a site that has fallen silent, as the rules will forbid once its nodes could be declared dead.
    pub fn waits_for(&self, is_down: impl Fn(ProcessId) -> bool, shares: Shares<'_>) -> bool {
        let is_in_vain = |&node: &ProcessId| {
            is_down(node) && (self.cause == Cause::Stray || shares.load(node).voting == 0)
        };
        let site = self.remove.map_or(&[][..], |from| shares.layout.site_of(from));
        let leaves_silent_site =
            self.cause == Cause::Stray && !site.is_empty() && site.iter().all(|&node| is_down(node));
        self.cause != Cause::Repair
            && !self.destinations.is_empty()
            && (leaves_silent_site || self.destinations.iter().all(is_in_vain))
    }

    /// The command, given one of the destinations if there are any.
    pub fn command(&self, range: RangeId, to: Option<ProcessId>) -> Move {
        let (add, remove) = (to.into_iter().collect(), self.remove.into_iter().collect());
        Move { range, version: self.version, add, remove, cause: self.cause }
    }
}

/// Where one range's copies are, and where they may be.
pub(crate) struct Placement<'a> {
    shares: Shares<'a>,
    pub range: &'a Range,
    window: Nodes,
    healthy: Nodes,
}

impl<'a> Placement<'a> {
    pub fn new(shares: Shares<'a>, range: &'a Range) -> Self {
        Self {
            shares,
            range,
            window: range.window(shares.layout),
            healthy: range.healthy(shares.layout).collect(),
        }
    }

    /// Checks R1 to R7. Returns the range's placement, and whether the move leans.
    pub fn check_move(shares: Shares<'a>, request: &Move, time_ms: Millis) -> Result<(Self, bool), Refusal> {
        // R2: one copy.
        let (added, removed) = (request.add.len(), request.remove.len());
        require(added <= 1 && removed <= 1 && added + removed > 0, Refusal::NotOneCopy)?;
        let (add, remove, cause) =
            (request.add.first().copied(), request.remove.first().copied(), request.cause);

        // R4: this exact membership. R2: one change at a time.
        let (range, layout) = (shares.ranges.idle(request.range, request.version)?, shares.layout);
        require(remove.is_none_or(|node| range.seat_of(node).is_some()), Refusal::NotAVoter)?;
        require(add.is_none_or(|node| range.seat_of(node).is_none()), Refusal::AlreadyAVoter)?;

        // R1: never fewer than three voters. R10: only the charter changes their number.
        let before = range.voters.len();
        let after = before + usize::from(add.is_some()) - usize::from(remove.is_some());
        require(after >= MIN_VOTERS, Refusal::TooFewVoters)?;
        let nearer = after.abs_diff(layout.copies) < before.abs_diff(layout.copies);
        require(after == before || nearer, Refusal::WrongCopyCount)?;

        // R3: a failed copy goes first, and only while a majority is left to carry the move out.
        let placement = Self::new(shares, range);
        require(placement.healthy.len() >= range.majority(), Refusal::NoMajority)?;
        let removes_failed = remove.is_some_and(|node| !placement.healthy.contains(&node));
        require(removes_failed || placement.healthy.len() == before, Refusal::OtherCopyDown)?;

        // R7: the stated cause is true.
        let cause_holds = match (cause, add, remove) {
            (Cause::Resize, ..) => after != before,
            (Cause::Repair, Some(_), Some(_)) => removes_failed,
            (Cause::Drain, Some(_), Some(node)) => layout.condition(node) == Condition::Draining,
            (Cause::Stray, Some(_), Some(node)) => placement.is_stray(node),
            (Cause::Balance, Some(_), Some(_)) => !removes_failed,
            _ => false,
        };
        require(cause_holds, Refusal::FalseCause(cause))?;

        // R5 and R6: the destination is in the window, in a fitting site and rack, and within the caps.
        let Some(to) = add else {
            require(remove.is_none_or(|node| placement.can_spare(node)), Refusal::SharedSite)?;
            return Ok((placement, false));
        };
        require(placement.has_room_in_site(to, remove), Refusal::SharedSite)?;
        let choices =
            placement.destinations(remove, cause, |nodes, refusal| require(nodes.contains(&to), refusal));
        let held_at_ms =
            time_ms.saturating_sub(if layout.rules < RulesVersion::V6 { ENDED_HOLD_MS } else { 0 });
        let is_held = |&node: &ProcessId| placement.may_pass_over(node, cause, held_at_ms);
        let choices = match choices {
            Err(_) if placement.window.iter().any(is_held) => {
                let usual = placement.destinations(remove, cause, |_, _| Ok(()))?;
                let stand_ins = placement.stand_ins(&usual, remove, cause, held_at_ms);
                require(stand_ins.contains(&to), Refusal::NeedlessSkip).map(|()| stand_ins)?
            }
            choices => choices?,
        };
        Ok((placement, shares.leans(remove, to, cause, &choices)))
    }

    /// R5: the node whose copy must come or go with this one, because four equal voters would have two in one site or rack.
    /// The rules choose it, so the coordinator gains no choice.
    pub fn second_copy(
        &self,
        add: Option<ProcessId>,
        remove: Option<ProcessId>,
        time_ms: Millis,
    ) -> Result<Option<ProcessId>, Refusal> {
        let (layout, before) = (self.shares.layout, self.range.voters.len());
        if layout.rules < RulesVersion::V6
            || add.is_some() == remove.is_some()
            || self.healthy.len() < before
            || ![[before, layout.copies], [layout.copies, before]].contains(&[MIN_VOTERS, MIN_VOTERS + 2])
        {
            return Ok(None);
        }
        let mut range = self.range.clone();
        range.voters.retain(|seat| Some(seat.node) != remove);
        range.voters.extend(add.map(|node| Seat { node, copy: CopyId::added_at(range.version) }));
        let four = Placement::new(self.shares, &range);
        let company = |node| company(layout, node, &four.healthy);
        if four.healthy.iter().all(|&node| company(node).0.max(company(node).1) < 2) {
            Ok(None)
        } else if add.is_some() {
            let choices = four.destinations(None, Cause::Resize, |_, _| Ok(()))?;
            let rank = |&to: &ProcessId| (layout.is_held(to, time_ms), self.fullness(to));
            choices.into_iter().min_by_key(rank).map(Some).ok_or(Refusal::SharedSite)
        } else {
            Ok(four.needs().first().and_then(|need| need.1))
        }
    }

    fn fullness(&self, node: ProcessId) -> u64 {
        (u64::from(self.shares.load(node).planned) << 20) / self.shares.layout.weight(node).max(1)
    }

    /// R5 and R6: the nodes that may take the copy. `narrowed` is shown what each rule leaves, with its refusal.
    fn destinations(
        &self,
        remove: Option<ProcessId>,
        cause: Cause,
        narrowed: impl Fn(&Nodes, Refusal) -> Result<(), Refusal>,
    ) -> Result<Nodes, Refusal> {
        let (layout, is_due) = (self.shares.layout, cause != Cause::Balance);
        if cause == Cause::Stray && !remove.is_none_or(|node| self.is_first_to_leave(node)) {
            return narrowed(&Nodes::new(), Refusal::OverPairCap).map(|()| Nodes::new());
        }
        let has_skipped_learner = self.range.skipped().iter().any(|&node| self.range.seat_of(node).is_none());
        let mut nodes;
        if layout.rules >= RulesVersion::V2 && has_skipped_learner {
            nodes = self.despite_skips(remove, cause);
            narrowed(&nodes, Refusal::NeedlessSkip)?;
        } else {
            narrowed(&self.window, Refusal::OutsideWindow)?;
            nodes = self.spread(self.window.clone(), remove);
            narrowed(&nodes, Refusal::SharedRack)?;
            nodes = self.apart_across_cells(nodes, remove);
            narrowed(&nodes, Refusal::OverPairCap)?;
            nodes = self.within_cap(nodes, is_due);
            narrowed(&nodes, Refusal::OverCap)?;
            nodes = self.within_pair_cap(nodes, remove, is_due);
        }
        if layout.rules >= RulesVersion::V2 {
            let relieves =
                |node| cause == Cause::Balance && self.shares.load(node).planned > self.shares.cap(node);
            let target =
                if remove.is_some_and(relieves) { Shares::relief_target } else { Shares::pair_target };
            nodes = least(nodes, is_due, |node| self.excess(target, node, remove));
        }
        narrowed(&nodes, Refusal::OverPairCap).map(|()| nodes)
    }

    /// The destinations once some have stalled. Skipping one gives no new choice while an old one is left, and
    /// lifts no cap: a move that must end rather goes on down the ranking, to the first nodes that have room.
    fn despite_skips(&self, remove: Option<ProcessId>, cause: Cause) -> Nodes {
        let (layout, mut passed) = (self.shares.layout, self.range.skipped());
        let without = |passed: &[ProcessId]| self.spread(layout.window(self.range.seed, passed), remove);
        let capped = |nodes, may_pass| self.within_caps(nodes, remove, may_pass);

        let stalled_voters: Nodes = self.range.nodes().filter(|node| passed.contains(node)).collect();
        let (nearest, mut left) =
            (without(&passed), capped(without(&stalled_voters), cause != Cause::Balance));
        left.retain(|node| nearest.contains(node));
        if !left.is_empty() || cause == Cause::Balance {
            return left;
        }
        // A stalled node keeps its share, so the others may all be at their caps.
        let must_end = cause == Cause::Repair || (cause != Cause::Stray && layout.rules >= RulesVersion::V4);
        if !must_end {
            return capped(nearest, false);
        }
        // With no other node to try, a copy short is worse than another stall.
        if nearest.is_empty() && layout.rules >= RulesVersion::V4 {
            return capped(without(&self.range.barred()), true);
        }
        let crowding = |nodes: &Nodes| nodes.first().map(|&node| company(layout, node, &self.healthy));
        let mut next = nearest.clone();
        while passed.len() < MAX_PASSED_OVER && !next.is_empty() && crowding(&next) == crowding(&nearest) {
            left = capped(next.clone(), false);
            if !left.is_empty() {
                return left;
            }
            passed.extend(next);
            next = without(&passed);
        }
        // The cluster has no room within the caps, and the copy count comes first.
        capped(nearest, true)
    }

    /// R6: a repair need not try the `usual` destinations if each is under a maintenance hold, and so is probably down. It
    /// may go where it would once they had stalled.
    fn stand_ins(&self, usual: &Nodes, remove: Option<ProcessId>, cause: Cause, time_ms: Millis) -> Nodes {
        let layout = self.shares.layout;
        let are_held = |nodes: &Nodes| {
            !nodes.is_empty() && nodes.iter().all(|&node| self.may_pass_over(node, cause, time_ms))
        };
        if !are_held(usual) {
            return Nodes::new();
        }
        let (mut passed, mut next) = (self.range.skipped(), usual.clone());
        while are_held(&next) && passed.len() < MAX_PASSED_OVER {
            passed.extend(next);
            next = self.spread(layout.window(self.range.seed, &passed), remove);
            next = self.within_caps(next, remove, true);
        }
        next
    }

    fn may_pass_over(&self, node: ProcessId, cause: Cause, time_ms: Millis) -> bool {
        let layout = self.shares.layout;
        layout.rules >= RulesVersion::V5 && cause == Cause::Repair && layout.is_held(node, time_ms)
    }

    /// R5.
    fn spread(&self, mut window: Nodes, remove: Option<ProcessId>) -> Nodes {
        window.retain(|node| self.has_room_in_site(*node, remove));
        spread_over_racks(self.shares.layout, &window, &self.healthy, remove)
    }

    /// Failed voters count, since they may come back.
    fn has_room_in_site(&self, node: ProcessId, remove: Option<ProcessId>) -> bool {
        let layout = self.shares.layout;
        !layout.has_sites() || layout.has_room_in_site(node, &Nodes::from_iter(self.range.nodes()), remove)
    }

    /// R5: a range with too many copies gives up a failed one, or one in a site, and then a rack, that has the most. A site's last copy is
    /// repaired instead.
    fn can_spare(&self, node: ProcessId) -> bool {
        let layout = self.shares.layout;
        if !self.healthy.contains(&node) {
            let voters = Nodes::from_iter(self.range.nodes());
            return layout.rules < RulesVersion::V6 || !layout.is_needed_in_site(node, &voters);
        }
        let count = |node| match company(layout, node, &self.healthy) {
            (in_site, _) if layout.rules < RulesVersion::V6 => (in_site, 0),
            both => both,
        };
        self.healthy.iter().all(|&other| count(other) <= count(node))
    }

    fn within_caps(&self, nodes: Nodes, remove: Option<ProcessId>, may_pass: bool) -> Nodes {
        self.within_pair_cap(
            self.within_cap(self.apart_across_cells(nodes, remove), may_pass),
            remove,
            may_pass,
        )
    }

    /// How many ranges two nodes share across cells.
    fn shared_across(&self, a: ProcessId, b: ProcessId) -> u32 {
        let layout = self.shares.layout;
        if layout.cell_of(a) == layout.cell_of(b) { 0 } else { self.shares.in_common(a, b) }
    }

    /// On its way to another cell a range has voters in both, and two liars among them could keep it. So the voter that
    /// already shares most with the new window leaves first.
    fn is_first_to_leave(&self, node: ProcessId) -> bool {
        let shared = |voter| self.window.iter().map(|&to| self.shared_across(voter, to)).sum::<u32>();
        !self.shares.layout.has_cells() || self.strays().all(|other| shared(other) <= shared(node))
    }

    /// For the same reason the copy goes to a node that shares least with the voters that stay. That comes before a node's
    /// cap, since a liar that sheds its own copies leaves every other node of its cell at theirs.
    fn apart_across_cells(&self, nodes: Nodes, remove: Option<ProcessId>) -> Nodes {
        if !self.shares.layout.has_cells() {
            return nodes;
        }
        let staying = || self.healthy.iter().filter(|&&voter| Some(voter) != remove);
        least(nodes, true, |node| staying().map(|&voter| self.shared_across(node, voter)).max().unwrap_or(0))
    }

    fn within_cap(&self, nodes: Nodes, may_pass: bool) -> Nodes {
        least(nodes, may_pass, |node| u32::from(self.shares.load(node).held >= self.shares.cap(node)))
    }

    fn within_pair_cap(&self, nodes: Nodes, remove: Option<ProcessId>, may_pass: bool) -> Nodes {
        least(nodes, may_pass, |node| self.excess(Shares::pair_cap, node, remove).min(1))
    }

    /// By how much a copy on `node` would pass a limit on the ranges that it shares with a voter that stays.
    fn excess(
        &self,
        limit: fn(Shares<'a>, ProcessId, ProcessId) -> u32,
        node: ProcessId,
        remove: Option<ProcessId>,
    ) -> u32 {
        let with = |&voter: &ProcessId| {
            (self.shares.in_common(node, voter) + 1).saturating_sub(limit(self.shares, node, voter))
        };
        self.healthy.iter().filter(|&&voter| Some(voter) != remove).map(with).max().unwrap_or(0)
    }

    /// Whether a healthy copy is outside the window, or shares its site or rack although the window has an emptier one.
    fn is_stray(&self, node: ProcessId) -> bool {
        self.healthy.contains(&node) && (!self.window.contains(&node) || self.has_emptier_place(node))
    }

    fn has_emptier_place(&self, node: ProcessId) -> bool {
        let layout = self.shares.layout;
        let others: Nodes = self.healthy.iter().copied().filter(|&other| other != node).collect();
        let sharing = company(layout, node, &others);
        let is_emptier = |other: &ProcessId| match layout.rules {
            RulesVersion::V1 => layout.on_rack_of(*other, &self.healthy) == 0,
            _ => company(layout, *other, &others) < sharing && !self.healthy.contains(other),
        };
        sharing > (0, 0) && self.window.iter().any(is_emptier)
    }

    pub fn is_crowded(&self) -> bool {
        self.healthy.iter().any(|&node| self.has_emptier_place(node))
    }

    /// The healthy voters that are outside the window.
    pub fn strays(&self) -> impl Iterator<Item = ProcessId> {
        self.healthy.iter().copied().filter(|node| !self.window.contains(node))
    }

    /// The nodes of the window that have no copy.
    pub fn spares(&self) -> impl Iterator<Item = ProcessId> {
        self.window.iter().copied().filter(|&node| self.range.seat_of(node).is_none())
    }

    /// The first of these [needs](Self::needs) that can be met, for a range that has a majority and no open order.
    /// It makes none that `is_barred`, given its two ends.
    pub fn due(
        &self,
        needs: &[(Cause, Option<ProcessId>)],
        time_ms: Millis,
        is_barred: impl Fn(ProcessId, ProcessId) -> bool,
    ) -> Option<Result<Due, Obstacle>> {
        let version = self.range.version;
        let feasible = needs.iter().find_map(|&(cause, remove)| {
            if cause == Cause::Resize && remove.is_some() {
                return Some(Due {
                    version,
                    cause,
                    remove,
                    destinations: Nodes::new(),
                    stand_ins: Nodes::new(),
                });
            }
            let choices =
                self.destinations(remove, cause, |_, _| Ok(())).ok().filter(|nodes| !nodes.is_empty())?;
            let is_open = |&to: &ProcessId| {
                remove.is_none_or(|from| !is_barred(from, to))
                    && self.second_copy(Some(to), remove, time_ms).is_ok()
            };
            let [stand_ins, destinations]: [Nodes; 2] =
                [self.stand_ins(&choices, remove, cause, time_ms), choices].map(|choices| {
                    let open = choices.iter().copied().filter(is_open);
                    open.filter(|&to| !self.shares.leans(remove, to, cause, &choices)).collect()
                });
            (!destinations.is_empty()).then_some(Due { version, cause, remove, destinations, stand_ins })
        });
        needs.first().map(|&(cause, _)| feasible.ok_or(Obstacle::NoDestination(cause)))
    }

    /// Each move of the most urgent kind that the range needs, as its cause and the copy to remove.
    pub fn needs(&self) -> Vec<(Cause, Option<ProcessId>)> {
        let (range, layout) = (self.range, self.shares.layout);
        let mut misplaced = Vec::new();
        for node in range.nodes() {
            if !self.healthy.contains(&node) {
                misplaced.push((Cause::Repair, Some(node)));
            } else if layout.condition(node) == Condition::Draining {
                misplaced.push((Cause::Drain, Some(node)));
            } else if self.is_stray(node) {
                misplaced.push((Cause::Stray, Some(node)));
            }
        }
        misplaced.sort_unstable();

        let mut failed = range.nodes().filter(|node| !self.healthy.contains(node));
        if range.voters.len() > layout.copies
            && (self.healthy.len() == range.voters.len() || failed.any(|node| self.can_spare(node)))
        {
            let fullness = |&node: &ProcessId| self.fullness(node);
            let worst = misplaced.iter().filter_map(|need| need.1).find(|&node| self.can_spare(node));
            let worst =
                worst.or_else(|| range.nodes().filter(|&node| self.can_spare(node)).max_by_key(fullness));
            return vec![(Cause::Resize, worst)];
        }
        if self.healthy.len() < range.voters.len() {
            misplaced.retain(|&(cause, _)| cause == Cause::Repair);
        } else if range.voters.len() < layout.copies {
            misplaced.insert(0, (Cause::Resize, None));
        }
        misplaced
    }
}

/// Those of `nodes` with no excess. For a move that `may_pass` a limit, those with the least.
fn least(mut nodes: Nodes, may_pass: bool, excess: impl Fn(ProcessId) -> u32) -> Nodes {
    let excesses: SmallVec<[u32; 8]> = nodes.iter().map(|&node| excess(node)).collect();
    let (allowed, mut excesses) = (excesses.iter().min().filter(|_| may_pass).unwrap_or(&0), excesses.iter());
    nodes.retain(|_| excesses.next() == Some(allowed));
    nodes
}

/// How many of `nodes` stand in the site of `node`, and how many in its rack.
fn company(layout: &Layout, node: ProcessId, nodes: &[ProcessId]) -> (usize, usize) {
    (layout.in_site_of(node, nodes), layout.on_rack_of(node, nodes))
}

/// R5: the nodes of the window that may take a copy.
///
/// In the sites with the fewest copies that stay, they are those on a rack without a healthy copy. If the window has no such rack, they are those on the
/// rack that the `replaced` copy leaves. If it lacks that too, the copy count comes first: they are those
/// on the racks with the fewest copies, or under the first rules, any.
fn spread_over_racks(
    layout: &Layout,
    window: &[ProcessId],
    healthy: &[ProcessId],
    replaced: Option<ProcessId>,
) -> Nodes {
    let staying: Nodes = healthy.iter().copied().filter(|&voter| Some(voter) != replaced).collect();
    let most = if layout.rules >= RulesVersion::V2 { usize::MAX } else { 1 };
    let crowding = |node| {
        let (in_site, on_rack) = company(layout, node, &staying);
        in_site * 2 * MAX_VOTERS + layout.on_rack_of(node, healthy).min(1) + on_rack.min(most)
    };
    // The replaced copy competes too, so that it never moves to a worse rack than its own.
    let mut nodes =
        least(window.iter().copied().filter(|node| !staying.contains(node)).collect(), true, |node| {
            crowding(node) as u32
        });
    nodes.retain(|node| !healthy.contains(node));
    nodes
}

/// The seats of a new range: the nodes already `chosen`, and the emptiest others that R5 allows. Fewer than the
/// charter's copies only if the window is too small.
pub(crate) fn first_seats(
    layout: &Layout,
    seed: u64,
    mut chosen: Nodes,
    load: impl Fn(ProcessId) -> u32,
) -> SmallVec<[Seat; 3]> {
    let window = layout.window(seed, &[]);
    // Counting half a copy more makes heavier nodes fill first while all are empty.
    let fullness = |a, b| (2 * u64::from(load(a)) + 1) * layout.weight(b);
    while chosen.len() < layout.copies {
        let allowed = spread_over_racks(layout, &window, &chosen, None).into_iter();
        let Some(emptiest) = allowed.min_by(|&a, &b| fullness(a, b).cmp(&fullness(b, a))) else { break };
        chosen.push(emptiest);
    }
    chosen.sort_unstable();
    (0..).zip(chosen).map(|(copy, node)| Seat { node, copy: CopyId(copy) }).collect()
}
