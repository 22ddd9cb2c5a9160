//! The placement map: what it is made of, and the questions that it answers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use countersign_types::charter::Cell;
use countersign_types::command::Route;
use countersign_types::order::{Cause, Order, Seat, Shape, Task, Voters};
use countersign_types::{
    Charter, ClusterId, CopyId, Feature, Genesis, Hash, Height, Millis, ProcessId, RangeId, Role,
    RulesVersion, Signable, Signed, Span, Standing, Version,
};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::bounds::{MAX_SKIPS, MAX_VOTERS, REST_FACTOR};
use crate::charter::{CharterError, check_charter, check_genesis};
use crate::coordinators::Coordinators;
use crate::dial::Dial;
use crate::drift::Drift;
use crate::entry::{Incarnation, Move, Testimony};
use crate::history::History;
use crate::layout::{Condition, Layout, Nodes, mix, seed_from};
use crate::liveness::Liveness;
use crate::placement::{Due, Obstacle, Placement, first_seats};
use crate::ranges::{Load, Range, Ranges, SplitReason, Tie, seconds};
use crate::refusal::{Refusal, require};
use crate::shares::Shares;

/// Everything that the command log has decided up to one block.
///
/// Only the charter, the state and the ranges are stored and sent. The rest is computed from them when a map
/// is decoded, its digest included, so a checkpoint is genuine exactly when its digest is the certified one.
#[derive(Clone, Debug)]
pub struct Map {
    pub(crate) charter: Arc<Charter>,
    pub(crate) state: State,
    pub(crate) ranges: Ranges,
    pub(crate) layout: Layout,
    charter_hash: Hash,
}

/// What the map knows about the cluster as a whole. It is small, and is hashed afresh for each block. The order of
/// all its fields, however they are grouped, is fixed by old blocks' digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub cluster: ClusterId,
    pub height: Height,
    pub time_ms: Millis,
    pub history: History,
    pub liveness: Liveness,
    pub coordinators: Coordinators,
    pub balance: Budget,
    pub splits: Budget,
    pub drift: Drift,
    /// The beacon's open round, which seeds the children whose receipts are at or below that height.
    pub draw: Option<Height>,
    pub adopting_until_ms: Millis,
    pub moves_done: u64,
    /// It is encoded after the ranges, and only under the rules that have it.
    #[serde(skip)]
    pub since_v3: SinceV3,
    /// Likewise, and last. It is there only while ranges follow a change of cells.
    #[serde(skip)]
    pub dial: Option<Dial>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SinceV3 {
    /// The date of each node's last statements, for as long as their head is remembered.
    pub stated: BTreeMap<ProcessId, (Height, u32)>,
    /// The number of each node's last record, by its id.
    pub recorded: Vec<u32>,
}

/// Allows events at a rate per minute, and a minute's worth at once. It is in the digest, and so cannot follow
/// changes to the rate limit that the rest of the program shares.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Budget {
    repaid_ms: Millis,
}

impl Budget {
    const MINUTE_MS: Millis = 60_000;

    pub fn left(self, time_ms: Millis, per_minute: u32) -> u64 {
        let unspent_ms = Self::MINUTE_MS.saturating_sub(self.repaid_ms.saturating_sub(time_ms));
        if per_minute == 0 { 0 } else { unspent_ms / Self::cost_ms(per_minute) }
    }

    pub fn spend(&mut self, time_ms: Millis, per_minute: u32) {
        self.repaid_ms = self.repaid_ms.max(time_ms).saturating_add(Self::cost_ms(per_minute));
    }

    fn cost_ms(per_minute: u32) -> Millis {
        Self::MINUTE_MS.div_ceil(per_minute.max(1).into())
    }
}

/// A move that the rules allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Approval {
    pub order: Order,
    /// Whether it is a choice that an honest planner would not make, and counts toward the drift warning.
    pub leans: bool,
}

impl Map {
    /// The first map, which every process computes for itself. Each range is on the emptiest nodes of its window.
    pub fn genesis(genesis: &Genesis) -> Result<Self, CharterError> {
        check_genesis(genesis)?;
        let charter = Arc::new(genesis.charter.clone());
        let layout = Layout::new(&charter, |_| false);
        let first_seed = seed_from(Hash::of("genesis-seed", &genesis.seed));
        let mut loads = vec![0; charter.members.len()];

        let mut ranges = Vec::with_capacity(genesis.splits.len() + 1);
        for start in [&[][..]].into_iter().chain(genesis.splits.iter().map(|split| &split[..])) {
            let seed = mix(first_seed.wrapping_add(ranges.len() as u64));
            let voters = first_seats(&layout, seed, Nodes::new(), |node| loads[usize::from(node.0)]);
            voters.iter().for_each(|seat| loads[usize::from(seat.node.0)] += 1);
            ranges.push(Range { start: start.into(), voters, seed, ..Range::default() });
        }

        let first = charter.with_role(Role::Coordinator).next().ok_or(CharterError::NoCoordinator)?;
        let state =
            State { cluster: genesis.cluster(), coordinators: Coordinators::new(first), ..State::default() };
        Ok(Self::assemble(charter, state, ranges))
    }

    fn assemble(charter: Arc<Charter>, state: State, ranges: Vec<Range>) -> Self {
        let layout = Layout::new(&charter, |node| state.liveness.is_dead(node));
        let ranges = Ranges::new(charter.members.len(), &layout, ranges);
        Self { charter_hash: Hash::of("map-charter", &charter), charter, state, ranges, layout }
    }

    /// Must follow any change to the charter or to who is dead. Returns the layout before.
    pub(crate) fn follow_layout(&mut self) -> Layout {
        self.charter_hash = Hash::of("map-charter", &self.charter);
        let layout = Layout::new(&self.charter, |node| self.state.liveness.is_dead(node));
        self.ranges.set_members(self.charter.members.len());
        self.ranges.regroup(&layout);
        std::mem::replace(&mut self.layout, layout)
    }

    pub fn cluster(&self) -> ClusterId {
        self.state.cluster
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    pub fn digest(&self) -> Hash {
        let first = (self.charter_hash, &self.state, self.ranges.root());
        match (self.since_v3(), &self.state.dial) {
            (None, _) => Hash::of("map", &first),
            (Some(more), None) => Hash::of("map", &(&first, more)),
            (Some(more), Some(dial)) => Hash::of("map", &(&first, more, dial)),
        }
    }

    fn since_v3(&self) -> Option<&SinceV3> {
        (self.charter.rules >= RulesVersion::V3).then_some(&self.state.since_v3)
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
        self.state.history.layout_changed_at
    }

    pub fn serving_members(&self) -> u64 {
        self.layout.members as u64
    }

    pub fn range_count(&self) -> usize {
        self.ranges.routes().len()
    }

    /// Every range, in the order of its keys.
    pub fn ranges(&self) -> impl Iterator<Item = RangeId> {
        self.ranges.routes().ids()
    }

    /// Every range's id is below this. Abandoned splits, rebuilds and merges leave gaps.
    pub fn next_range_id(&self) -> RangeId {
        RangeId(self.ranges.slots().len() as u32)
    }

    pub fn route(&self, route: Route<'_>) -> RangeId {
        self.ranges.route(route)
    }

    pub fn span(&self, id: RangeId) -> Option<Span> {
        self.ranges.span(id)
    }

    /// The range as of its last receipt. `None` if it does not exist yet, or has been replaced.
    pub fn shape(&self, id: RangeId) -> Option<Shape> {
        let (version, span) = (self.version(id)?, self.span(id)?);
        Some(Shape { range: id, version, span, voters: self.voters(id), ..Shape::default() })
    }

    pub fn voters(&self, id: RangeId) -> Voters {
        self.ranges.get(id).map_or_else(Voters::new, |range| Voters::from_slice(&range.voters))
    }

    pub fn has_changed_since(&self, id: RangeId, height: Height) -> bool {
        self.ranges.get(id).is_some_and(|range| range.changed_at > height)
    }

    pub fn version(&self, id: RangeId) -> Option<Version> {
        self.ranges.get(id).map(|range| range.version)
    }

    /// Whether a rebuild or a merge has replaced the range. A child whose split has no receipt yet is unknown too, but
    /// is not replaced.
    pub fn is_replaced(&self, id: RangeId) -> bool {
        self.ranges.slot(id).is_some_and(|slot| !slot.exists() && *slot != Range::default())
    }

    /// Whether the map knows the id as that of a range with another first key. Only a discarded branch of the log can
    /// leave such a namesake, and nothing that the map says of the id is about it.
    pub fn is_namesake(&self, id: RangeId, start: &[u8]) -> bool {
        self.ranges.slot(id).is_some_and(|slot| slot.began_elsewhere(start))
    }

    /// The ranges that have any of these keys, in order.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = RangeId> {
        self.onward_from(&span.start).take_while(|(_, start)| span.ends_after(start)).map(|(id, _)| id)
    }

    /// The range that holds this key and all later ones, with their first keys. It searches only once.
    pub fn onward_from(&self, key: &[u8]) -> impl Iterator<Item = (RangeId, &[u8])> + use<'_> {
        self.ranges.onward_from(key)
    }

    /// The order that the range has yet to give a receipt for.
    pub fn order(&self, id: RangeId) -> Option<&Order> {
        self.ranges.get(id)?.order()
    }

    /// Why the range's open split was ordered.
    pub fn split_reason(&self, id: RangeId) -> SplitReason {
        let activity = self.ranges.get(id).and_then(|range| range.activity.as_ref());
        activity.map_or(SplitReason::Wish, |activity| activity.reason)
    }

    /// The other part of a merge, while that is open too.
    pub fn partner_of(&self, order: &Order) -> Option<&Order> {
        self.order(order.partner()?.range).filter(|other| other.is_paired_with(order))
    }

    /// Every open order, by range.
    pub fn orders(&self) -> impl ExactSizeIterator<Item = &Order> {
        self.ordered().map(|id| self.order(id).expect("the index lists ranges with an order"))
    }

    /// Their ranges. This reads no range, so it is far quicker for whoever wants only a few of a rack's repairs.
    pub fn ordered(&self) -> impl ExactSizeIterator<Item = RangeId> {
        self.ranges.index().ordered.iter().copied()
    }

    /// The voters, without a pair that is leaving. Those may have lost their votes, or have gone, before the map says so.
    pub fn lasting_voters(&self, id: RangeId) -> Voters {
        match self.order(id).map(|order| &order.task) {
            Some(task @ Task::Resize { grows: false, .. }) => task.outcome(&self.voters(id)),
            _ => self.voters(id),
        }
    }

    /// Whether the nodes that `counts` names are most of the voters, and most of the [lasting](Self::lasting_voters) ones.
    pub fn is_majority(&self, id: RangeId, counts: impl Fn(ProcessId) -> bool) -> bool {
        let is_most =
            |voters: Voters| 2 * voters.iter().filter(|seat| counts(seat.node)).count() > voters.len();
        is_most(self.voters(id)) && is_most(self.lasting_voters(id))
    }

    /// The copies that the range's open order adds. They may vote before the map says so.
    pub fn arriving(&self, id: RangeId) -> &[Seat] {
        self.order(id).map_or(&[], |order| order.task.arriving())
    }

    /// The nodes that the range may place copies on, best first.
    pub fn window(&self, id: RangeId) -> Nodes {
        self.ranges.get(id).map_or_else(Nodes::new, |range| range.window(&self.layout))
    }

    /// The cell that the range's seed picks, if the cluster has cells.
    pub fn home(&self, id: RangeId) -> Option<&Cell> {
        self.charter.cells().get(self.layout.cell_for(self.ranges.get(id)?.seed))
    }

    /// Whether two of the range's voters stand in one rack. A retired one stands nowhere.
    pub fn shares_a_rack(&self, id: RangeId) -> bool {
        let voters = self.ranges.get(id).map_or(&[][..], |range| &range.voters);
        let mut pairs =
            voters.iter().enumerate().flat_map(|(at, a)| voters[..at].iter().map(move |b| (a, b)));
        let is_sited = |node| self.layout.condition(node) != Condition::Absent;
        pairs.any(|(a, b)| self.layout.same_rack(a.node, b.node) && is_sited(a.node) && is_sited(b.node))
    }

    /// Whether the loss of one site would leave the range without a majority.
    pub fn depends_on_a_site(&self, id: RangeId) -> bool {
        let nodes: Nodes = self.ranges.get(id).iter().flat_map(|range| range.nodes()).collect();
        nodes.iter().any(|&node| 2 * self.layout.in_site_of(node, &nodes) >= nodes.len())
    }

    /// The ranges in which the node votes or is the destination of an open move. This scans all ranges.
    pub fn ranges_on(&self, node: ProcessId) -> Vec<RangeId> {
        let all = (0..).map(RangeId).zip(self.ranges.slots());
        all.filter(|(_, range)| range.holders().any(|holder| holder == node)).map(|(id, _)| id).collect()
    }

    /// The ranges with a voter that is dead, retired or attested to be stalled.
    pub fn degraded(&self) -> impl ExactSizeIterator<Item = RangeId> {
        self.ranges.index().degraded.iter().copied()
    }

    /// Whether most of the range's voters have lately said that they cannot work with this node.
    pub fn is_stalled(&self, id: RangeId, node: ProcessId) -> bool {
        self.ranges.get(id).is_some_and(|range| range.skips(node))
    }

    /// For a range that a rebuild made and that is still at version 0: the range that it replaces, and the
    /// node whose copy of that range it starts from.
    pub fn rebuilt_from(&self, id: RangeId) -> Option<(RangeId, ProcessId)> {
        if let Tie::RebuiltFrom(old, node) = self.ranges.get(id)?.tie() { Some((*old, *node)) } else { None }
    }

    /// Whether the range's first key is a boundary that no merge may remove, since operators chose it.
    pub fn is_pinned(&self, id: RangeId) -> bool {
        self.ranges.get(id).is_some_and(|range| !range.is_loose)
    }

    /// The range that this one is to merge into, and whose nodes it moves to first.
    pub fn joining(&self, id: RangeId) -> Option<RangeId> {
        if let Tie::Joining(lower, _) = self.ranges.get(id)?.tie() { Some(*lower) } else { None }
    }

    /// Whether the range has merged into the one below it.
    pub fn is_merged(&self, id: RangeId) -> bool {
        self.ranges.slot(id).is_some_and(Range::is_merged)
    }

    /// Whether this copy is gone for good. A map from before it was added does not show that.
    pub fn has_removed(&self, id: RangeId, copy: countersign_types::CopyId) -> bool {
        let is_known = self.version(id).is_some_and(|it| countersign_types::CopyId::added_at(it) > copy);
        (is_known && self.voters(id).iter().all(|seat| seat.copy != copy))
            || self.is_merged(id)
            || self.is_replaced(id)
    }

    pub fn merges_open(&self) -> usize {
        self.ranges.index().joining.len()
    }

    /// Since genesis.
    pub fn merges_done(&self) -> u64 {
        self.ranges.index().merged
    }

    pub fn load(&self, node: ProcessId) -> Load {
        self.ranges.index().load(node)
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
        self.state.liveness.is_dead(node)
    }

    pub fn incarnation(&self, node: ProcessId) -> Incarnation {
        self.state.liveness.incarnation(node)
    }

    /// The active coordinator.
    pub fn coordinator(&self) -> ProcessId {
        self.state.coordinators.active()
    }

    /// How often the active coordinator has changed.
    pub fn term(&self) -> u32 {
        self.state.coordinators.term()
    }

    /// The number of this coordinator's last logged batch, or 0.
    pub fn last_batch(&self, coordinator: ProcessId) -> u64 {
        self.state.coordinators.last_batch(coordinator)
    }

    /// The number of this node's last logged record, or 0.
    pub fn last_record(&self, node: ProcessId) -> u32 {
        self.state.since_v3.recorded.get(usize::from(node.0)).copied().unwrap_or(0)
    }

    /// The nodes that the drift warning names. Empty unless the warning stands.
    pub fn drifting(&self) -> &[ProcessId] {
        self.state.drift.named()
    }

    /// The round of the beacon that children of splits are waiting for.
    pub fn draw_due(&self) -> Option<u64> {
        self.state.draw
    }

    /// The lowest head that a message may still name.
    pub fn oldest_recent_head(&self) -> Height {
        self.height() - self.state.history.head_count() as Height
    }

    /// The block that brought the charter in force.
    pub fn amended_at(&self) -> Height {
        self.state.history.amended_at
    }

    /// The number of the charter in force, or one less while that is so new that messages may be from before it.
    pub fn recent_charter(&self) -> u32 {
        self.charter.number.saturating_sub((self.amended_at() > self.oldest_recent_head()).into())
    }

    /// Whether the log has lately begun an epoch, so that ranges may still be ending orders of a void branch.
    pub fn is_adopting(&self) -> bool {
        self.state.time_ms < self.state.adopting_until_ms
    }

    /// Whether an epoch may have left it wrong about a range's keys or voters. Before the fourth rules that can last, and
    /// the amendment that brings them does not mend it at once.
    pub fn may_be_mistaken(&self) -> bool {
        let is_mended = self.takes_outlines() && self.recent_charter() == self.charter.number;
        self.is_adopting() || (self.state.adopting_until_ms > 0 && !is_mended)
    }

    /// Whether it is a node, present or former, that has had so many deaths and revivals.
    pub fn has_reached(&self, life: Incarnation) -> bool {
        self.charter.member(life.node).is_some_and(|member| member.role == Role::Node)
            && life.epoch <= self.incarnation(life.node).epoch
    }

    /// Whether nodes' [outlines](countersign_types::order::Outline) count: an epoch has been, however long ago.
    pub fn takes_outlines(&self) -> bool {
        self.state.adopting_until_ms > 0 && self.charter.rules >= RulesVersion::V4
    }

    /// Whether some node says that the range's keys are further on than the map shows.
    pub fn is_outlined(&self, id: RangeId) -> bool {
        self.ranges.index().outlined.contains(&id)
    }

    /// Whether the range may be unable to decide anything without these nodes. The destination of an open move
    /// may be a voter already, and the map would not know.
    pub fn may_lack_majority(&self, id: RangeId, is_lost: impl Fn(ProcessId) -> bool) -> bool {
        let is_half_lost =
            |nodes: Nodes| 2 * nodes.iter().filter(|&&node| is_lost(node)).count() >= nodes.len();
        self.ranges.get(id).is_some_and(|range| {
            !self.is_majority(id, |node| !is_lost(node)) || is_half_lost(range.holders().collect())
        })
    }

    pub fn shares(&self) -> Shares<'_> {
        Shares { layout: &self.layout, ranges: &self.ranges }
    }

    pub(crate) fn check_signer<T: Signable>(&self, signed: &Signed<T>, role: Role) -> Result<(), Refusal> {
        if self.charter.role(signed.signer) != Some(role) {
            return Err(Refusal::WrongSigner);
        }
        require(signed.is_authentic(&self.state.cluster, &self.charter), Refusal::BadSignature)
    }

    /// R1 to R8.
    pub fn check_move(&self, request: &Move) -> Result<Approval, Refusal> {
        let (placement, leans) = Placement::check_move(self.shares(), request, self.time_ms())?;
        let (range, cause) = (placement.range, request.cause);
        if cause == Cause::Balance {
            require(placement.needs().is_empty(), Refusal::StrayFirst)?;
            require(range.rests_until <= seconds(self.state.time_ms), Refusal::Resting)?;
            require(range.partner().is_none(), Refusal::Merging)?;
            self.balance_moves_left()?;
        }
        require(cause != Cause::Stray || !self.holds_back(&placement), Refusal::AheadOfDial)?;
        let (add, remove) = (request.add.first().copied(), request.remove.first().copied());
        require(
            !remove.zip(add).is_some_and(|(from, to)| self.leaves_lost_site(from, to)),
            Refusal::SiteDown,
        )?;
        let mut relies_on: SmallVec<_> = remove.filter(|&node| self.is_dead(node)).into_iter().collect();
        let second = placement.second_copy(add, remove, self.time_ms())?;
        for to in add.iter().flat_map(|&first| [Some(first), second]).flatten() {
            let dead =
                Nodes::from_iter(self.layout.dead_above(range.seed, to).filter(|it| !relies_on.contains(it)));
            relies_on.extend(dead);
        }
        let new_seat =
            |node, later| Seat { node, copy: CopyId::added_at(range.version.saturating_add(later)) };
        let (add, remove) = (add.map(|node| new_seat(node, 0)), remove.and_then(|node| range.seat_of(node)));
        let task = match add.or(remove).zip(second) {
            Some((first, node)) => {
                let pair = [first, range.seat_of(node).unwrap_or(new_seat(node, 1))];
                Task::Resize { pair, grows: add.is_some(), relies_on }
            }
            None => Task::Move { add, remove, cause, relies_on },
        };
        Ok(Approval { order: Order { range: request.range, version: range.version, task }, leans })
    }

    /// R8, as far as it concerns the cluster: how many balance moves may be made now.
    pub fn balance_moves_left(&self) -> Result<u64, Refusal> {
        require(self.drifting().is_empty(), Refusal::Drifting)?;
        let left = self.state.balance.left(self.state.time_ms, self.charter.limits.balance_moves_per_minute);
        require(left > 0, Refusal::OverBudget)?;
        require(!self.is_repair_due(), Refusal::RepairFirst)?;
        Ok(left)
    }

    pub(crate) fn is_repair_due(&self) -> bool {
        self.ranges.index().repairable.iter().any(|&id| matches!(self.due(id), Some(Ok(_))))
    }

    /// The range's most urgent move. `None` if it needs none, has an open order, or waits for the dial.
    pub fn due(&self, id: RangeId) -> Option<Result<Due, Obstacle>> {
        let range = self.ranges.get(id)?;
        if range.healthy(&self.layout).count() < range.majority() {
            return Some(Err(Obstacle::NoMajority));
        }
        let placement = range.order().is_none().then(|| Placement::new(self.shares(), range))?;
        let mut needs = placement.needs();
        needs.retain(|&(cause, _)| cause != Cause::Stray || !self.holds_back(&placement));
        placement.due(&needs, self.time_ms(), |from, to| self.leaves_lost_site(from, to))
    }

    /// R9: whether the move takes a copy out of a site whose nodes wait for operators' leave to die.
    fn leaves_lost_site(&self, from: ProcessId, to: ProcessId) -> bool {
        let waits = |&node: &ProcessId| self.check_death(self.incarnation(node)) == Err(Refusal::SiteDown);
        self.charter.rules >= RulesVersion::V6
            && self.layout.in_site_of(from, &[to]) == 0
            && self.charter.member(from).is_some_and(|it| it.standing == Standing::Active)
            && self.layout.site_of(from).iter().any(waits)
    }

    /// R5: whether the range's open order may remove this voter, which has failed, in place of the one that it names.
    pub fn may_leave_instead(&self, id: RangeId, node: ProcessId) -> bool {
        let voters: Nodes = self.voters(id).iter().map(|seat| seat.node).collect();
        match self.arriving(id) {
            _ if !self.layout.has_sites() => true,
            [to] => self.layout.has_room_in_site(to.node, &voters, Some(node)),
            _ => !self.layout.is_needed_in_site(node, &voters),
        }
    }

    /// How many of a range's copies the node's site should hold. Any number without sites.
    pub fn share_of_site(&self, node: ProcessId) -> RangeInclusive<usize> {
        self.layout.share_of_site(node)
    }

    /// Where this voter's copy could go at once if its fellows called it stalled. Nowhere while another has failed.
    pub fn replacements(&self, id: RangeId, node: ProcessId) -> Nodes {
        let is_whole = |range: &&Range| range.healthy(&self.layout).count() == range.voters.len();
        let Some(mut range) = self.ranges.get(id).filter(is_whole).cloned() else { return Nodes::new() };
        range.activity_mut().tie = Tie::None;
        range.skip(node, (None, Millis::MAX), usize::MAX);
        let placement = Placement::new(self.shares(), &range);
        let due = placement.due(&placement.needs(), self.time_ms(), |_, _| false).and_then(Result::ok);
        due.filter(|_| range.order().is_none()).map_or_else(Nodes::new, |due| due.destinations)
    }

    /// Where the range's open repair could go at once if its destination stalled.
    pub fn other_destinations(&self, id: RangeId) -> Nodes {
        let Some(mut range) = self.ranges.get(id).cloned() else { return Nodes::new() };
        let Some(Task::Move { add: Some(to), cause: Cause::Repair, .. }) =
            range.activity_mut().order.take().map(|order| order.task)
        else {
            return Nodes::new();
        };
        range.skip(to.node, (Some(Millis::MAX), Millis::MAX), MAX_SKIPS);
        let placement = Placement::new(self.shares(), &range);
        let due = placement.due(&placement.needs(), self.time_ms(), |_, _| false);
        due.and_then(Result::ok).map_or_else(Nodes::new, |due| due.destinations)
    }

    /// When a range that moves now may make a balance move, or use a node that stalls now.
    pub(crate) fn rested_ms(&self) -> Millis {
        self.state.time_ms.saturating_add(REST_FACTOR * self.charter.limits.dead_after_ms)
    }

    /// R9.
    pub fn check_death(&self, named: Incarnation) -> Result<(), Refusal> {
        let liveness = &self.state.liveness;
        liveness.check_death(&self.charter, self.state.time_ms, named)?;
        let counted = self.layout.dead.iter().filter(|&&node| !self.is_written_off(node)).count();
        let is_exempt = liveness.record(named.node).waived || self.would_die_empty(named.node);
        let is_site_down = || self.layout.has_sites() && self.is_site_down(named.node, liveness.lost());
        require(is_exempt || !is_site_down(), Refusal::SiteDown)?;
        require(counted < self.death_limit() || is_exempt, Refusal::TooManyDeaths)
    }

    /// R9: whether this node's site has lost all its nodes, or more with copies than may be dead. Their copies could
    /// go only to nodes that are down as well, or to other sites.
    pub fn is_site_down(&self, node: ProcessId, is_lost: impl Fn(ProcessId) -> bool) -> bool {
        let nodes = self.layout.site_of(node);
        let lost = || nodes.iter().copied().filter(|&node| is_lost(node));
        let holders = lost().filter(|&node| self.copies_on(node) > 0).count();
        holders > 0 && (lost().count() == nodes.len() || holders > self.death_limit())
    }

    /// Such a death moves no copy, as when operators have admitted a node that has not started.
    pub(crate) fn would_die_empty(&self, node: ProcessId) -> bool {
        self.charter.rules >= RulesVersion::V5 && self.copies_on(node) == 0
    }

    /// How many nodes may be dead at once without operators' leave, apart from those that are written off.
    pub fn death_limit(&self) -> usize {
        self.layout.death_limit(|node| self.is_written_off(node))
    }

    /// Whether a dead node died empty, or operators have drained it. A site that they have given up must not keep the
    /// other sites' nodes from being repaired.
    fn is_written_off(&self, node: ProcessId) -> bool {
        let is_draining = || self.charter.member(node).is_some_and(|it| it.standing == Standing::Draining);
        self.state.liveness.has_died_empty(node) || (self.would_die_empty(node) && is_draining())
    }

    /// Whether three approvers testify that this live node is silent.
    pub fn is_silent(&self, node: ProcessId) -> bool {
        self.state.liveness.is_silent(&self.charter, node)
    }

    pub fn silent_nodes(&self) -> impl Iterator<Item = Incarnation> {
        self.state.liveness.silent(&self.charter)
    }

    /// Whether an approver's present view is worth an entry: it differs from what the log has from that
    /// approver, or it is not empty and would soon lapse.
    pub fn is_news(&self, approver: ProcessId, testimony: &Testimony) -> bool {
        self.state.liveness.is_news(approver, testimony)
    }
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let first = (&self.charter, &self.state, self.ranges.slots());
        match self.since_v3() {
            Some(more) if self.charter.has(Feature::SeventhSettings) => {
                (first, more, self.state.dial).serialize(to)
            }
            Some(more) => (first, more).serialize(to),
            None => first.serialize(to),
        }
    }
}

/// A checkpoint is decoded before its digest can be checked, so it may be any lie.
impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Map;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Map, A::Error> {
        let cut_short = || A::Error::custom("the map is cut short");
        let (charter, mut state, mut ranges): (Arc<Charter>, State, Vec<Range>) =
            parts.next_element()?.ok_or_else(cut_short)?;
        check_charter(&charter).map_err(A::Error::custom)?;
        if charter.rules >= RulesVersion::V3 {
            state.since_v3 = parts.next_element()?.ok_or_else(cut_short)?;
        }
        if charter.has(Feature::SeventhSettings) {
            state.dial = parts.next_element()?.ok_or_else(cut_short)?;
        }
        let is_sound = |range: &Range| {
            range.voters.len() <= MAX_VOTERS
                && range.holders().all(|node| charter.member(node).is_some())
                && (range.exists() || range.activity.is_none())
        };
        if !ranges.iter().all(is_sound) {
            return Err(A::Error::custom("a range has impossible members"));
        }
        if !ranges.iter().any(|range| range.exists() && range.start.is_empty()) {
            return Err(A::Error::custom("no range holds the first key"));
        }
        ranges.shrink_to_fit();
        Ok(Map::assemble(charter, state, ranges))
    }
}
