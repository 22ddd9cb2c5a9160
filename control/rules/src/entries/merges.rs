//! Merges: which ranges may, how they come together, and what is left.
//!
//! ```text
//! every voter of both says Small ──> paired ──> upper moves to lower's nodes ──> Freeze and Absorb ──> receipt
//!                                      └──────────── any trouble: they part, and rest ────────┘
//! ```
//!
//! No coordinator takes part, except that it must propose the moves, whose destinations are fixed. The merged range
//! is the lower one, with its window. An *heir*, whose keys that window has had before, simply returns to it. For any
//! other upper range the lower one first draws anew, and both pay. So nobody can split off many ranges and merge keys
//! into the luckiest. The merged range owes for the draws of both, so a merge and a split win none back. See `splits`
//! for the draws that have no budget.
//!
//! But lying voters could keep a range, and have it take in heir after heir. So since the seventh rules an heir returns
//! like that only if it has no draw left. A majority must then give its range up to be given more keys.
//!
//! A range is known for an heir by its id, which is younger than the window. A range that takes in an older one is no
//! younger than that one from then on, or it could carry keys into a window that they have not paid for.

use countersign_types::order::{Order, Partner, Statement, Task};
use countersign_types::{Feature, Millis, ProcessId, RangeId, RulesVersion};

use crate::bounds::{ABSORBING_PERCENT, DRAW_INTERVAL_MS, SPLITS_PER_MINUTE};
use crate::edit::Edit;
use crate::layout::Condition;
use crate::placement::Placement;
use crate::ranges::{Draw, Range, Tie, seconds};
use crate::refusal::{Refusal, require};
use crate::{Map, OperatorMerge, Unpin};

/// What this voter has on record about the range's size.
fn opinion(range: &Range, voter: ProcessId) -> Option<bool> {
    range.votes().iter().filter(|vote| vote.signer == voter).find_map(|vote| match vote.statement {
        Statement::Small { is_small, .. } => Some(is_small),
        _ => None,
    })
}

/// It takes every voter, since two liars could otherwise have a large range take in its neighbours without end.
fn is_small(range: &Range) -> bool {
    range.nodes().all(|voter| opinion(range, voter) == Some(true))
}

/// Whether a voter's word on the range's size is worth logging. One that it has withdrawn stays so for a rest time.
pub fn needs_opinion(map: &Map, id: RangeId, range: &Range, voter: ProcessId, says_small: bool) -> bool {
    let is_wanted = || {
        let upper = map.ranges.neighbours(id)[1].and_then(|upper| map.ranges.get(upper));
        range.is_loose || upper.is_some_and(|upper| upper.is_loose && is_small(upper))
    };
    match opinion(range, voter) {
        None => says_small && range.order().is_none() && range.partner().is_none() && is_wanted(),
        Some(said_small) => said_small && !says_small,
    }
}

fn is_well(map: &Map, range: &Range) -> bool {
    range.voters.len() == map.layout.copies
        && range.skipped().is_empty()
        && range.nodes().all(|node| map.layout.condition(node) == Condition::Active)
}

/// Whether nothing but a merge is due for either range. Then no rule can move the lower one.
fn are_undisturbed(map: &Map, lower: &Range, upper: &Range) -> bool {
    is_well(map, lower) && is_well(map, upper) && Placement::new(map.shares(), lower).needs().is_empty()
}

/// R6. Ranges whose voters refuse to merge make up ever more of a shrinking cluster, and are given no more keys.
fn is_within_caps(map: &Map, lower: &Range, upper: &Range) -> bool {
    let shares = map.shares();
    let freed = |nodes: &[ProcessId]| u32::from(nodes.iter().all(|&node| upper.seat_of(node).is_some()));
    lower.nodes().all(|node| {
        let mut fellows = lower.nodes().filter(|&other| other < node);
        shares.load(node).held <= shares.cap(node) * ABSORBING_PERCENT / 100 + freed(&[node])
            && fellows.all(|other| {
                shares.in_common(node, other) <= shares.pair_cap(node, other) + freed(&[node, other])
            })
    })
}

fn is_guest(map: &Map, host: RangeId, id: RangeId) -> bool {
    map.ranges.get(id).is_some_and(|range| *range.tie() == Tie::Guest(host))
}

/// Whether the upper range may join the lower one's window as it is.
fn is_welcome(map: &Map, time_ms: Millis, lower: RangeId, upper: RangeId) -> bool {
    let eldest = map.ranges.get(upper).map_or(upper, |range| eldest(upper, range));
    let is_heir = map.ranges.get(lower).is_some_and(|lower| eldest >= lower.heirs_from);
    let must_draw = do_heirs_draw(map) && can_pay(map, time_ms, upper);
    (is_heir && !must_draw) || is_guest(map, lower, upper)
}

/// Not among so few nodes that a new window would be mostly the old one, and any two already share many ranges.
fn do_heirs_draw(map: &Map) -> bool {
    map.charter.has(Feature::MergesDraw) && map.layout.node_count() > 2 * (map.layout.copies + 1)
}

/// The lowest id among the range and those that it has taken in.
fn eldest(id: RangeId, range: &Range) -> RangeId {
    if range.eldest_absorbed == RangeId(0) { id } else { range.eldest_absorbed }
}

fn is_ordered(map: &Map, time_ms: Millis, id: RangeId) -> bool {
    map.ranges.get(id).is_some_and(|range| seconds(time_ms) < range.merge_ordered_until)
}

fn can_pay(map: &Map, time_ms: Millis, id: RangeId) -> bool {
    map.ranges.get(id).and_then(|range| range.repaid_after_draw(time_ms)).is_some()
}

/// Whether either has just paid for a draw with its other neighbour, and must merge with that one first.
fn has_paid_elsewhere(map: &Map, lower: RangeId, upper: RangeId) -> bool {
    map.ranges.neighbours(lower)[0].is_some_and(|below| is_guest(map, below, lower))
        || map.ranges.neighbours(upper)[1].is_some_and(|above| is_guest(map, upper, above))
}

fn draw_for_both(edit: &mut Edit<'_>, lower: RangeId, upper: RangeId) {
    let (height, time_ms) = (edit.map.state.height, edit.map.state.time_ms);
    let pay = |range: &mut Range| {
        range.draws_repaid = range.repaid_after_draw(time_ms).unwrap_or(range.draws_repaid)
    };
    edit.change(lower, |range| {
        pay(range);
        range.activity_mut().draw = Draw::Since(height);
    });
    edit.change(upper, |range| {
        pay(range);
        range.activity_mut().tie = Tie::Guest(lower);
    });
}

/// Why two ranges that are ready to merge may not, unless operators order it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hindrance {
    /// The merge needs a draw, and one of them has none left.
    NoDraw,
    OverCap,
}

/// The range below this one, if both are small and idle, with what still keeps them apart.
fn ready_lower(map: &Map, time_ms: Millis, id: RangeId) -> Option<(RangeId, Option<Hindrance>)> {
    let is_free = |range: &&Range| {
        is_small(range)
            && range.order().is_none()
            && matches!(range.tie(), Tie::None | Tie::RebuiltFrom(..) | Tie::Guest(_))
    };
    let upper = map.ranges.get(id).filter(|upper| upper.is_loose && is_free(upper))?;
    let lower_id = map.ranges.neighbours(id)[0]?;
    let lower = map.ranges.get(lower_id).filter(is_free)?;
    let needs_draw = !is_welcome(map, time_ms, lower_id, id);
    // The draw takes a range that waits for the dial off its nodes, so it does not matter which those are.
    let leaves = needs_draw
        && !is_ordered(map, time_ms, id)
        && is_well(map, lower)
        && is_well(map, upper)
        && map.waits_for_dial(lower_id);
    if !matches!(lower.draw(), Draw::NotOwed | Draw::Fresh) || !(leaves || are_undisturbed(map, lower, upper))
    {
        return None;
    }
    let hindrance = if is_ordered(map, time_ms, id) {
        None
    } else if needs_draw && !(can_pay(map, time_ms, lower_id) && can_pay(map, time_ms, id)) {
        Some(Hindrance::NoDraw)
    } else if needs_draw && has_paid_elsewhere(map, lower_id, id) {
        return None;
    } else {
        (!leaves && !is_within_caps(map, lower, upper)).then_some(Hindrance::OverCap)
    };
    Some((lower_id, hindrance))
}

pub fn hindrance(map: &Map, time_ms: Millis, id: RangeId) -> Option<Hindrance> {
    ready_lower(map, time_ms, id)?.1
}

/// The range that this one may begin to merge into.
pub fn lower_for(map: &Map, time_ms: Millis, id: RangeId) -> Option<RangeId> {
    let (lower, None) = ready_lower(map, time_ms, id)? else { return None };
    // Splits come first, so merges get only the half of their budget that they are not using.
    let has_budget = map.state.splits.left(time_ms, SPLITS_PER_MINUTE) > u64::from(SPLITS_PER_MINUTE / 2);
    (has_budget && !map.is_repair_due()).then_some(lower)
}

pub fn pair(edit: &mut Edit<'_>, upper: RangeId) {
    let Some(lower) = lower_for(edit.map, edit.map.state.time_ms, upper) else { return };
    let state = &mut edit.map.state;
    state.splits.spend(state.time_ms, SPLITS_PER_MINUTE);
    let time_ms = state.time_ms;
    if !is_welcome(edit.map, time_ms, lower, upper) && !is_ordered(edit.map, time_ms, upper) {
        return draw_for_both(edit, lower, upper);
    }
    let nodes = edit.map.voters(lower).iter().map(|seat| seat.node).collect();
    edit.change(upper, |range| range.activity_mut().tie = Tie::Joining(lower, nodes));
    edit.change(lower, |range| range.activity_mut().tie = Tie::Awaiting(upper));
    order_if_together(edit, upper);
}

/// To be called when a range has new voters.
pub fn order_if_together(edit: &mut Edit<'_>, id: RangeId) {
    let Some(range) = edit.map.ranges.get(id) else { return };
    let Tie::Joining(lower, nodes) = range.tie() else { return };
    if range.nodes().eq(nodes.iter().copied()) {
        let partner = |range| Partner { range, version: edit.map.version(range).unwrap_or_default() };
        let (lower, upper, end) = (partner(*lower), partner(id), edit.map.span(id).and_then(|span| span.end));
        edit.order(Order { range: upper.range, version: upper.version, task: Task::Freeze { lower } });
        edit.order(Order { range: lower.range, version: lower.version, task: Task::Absorb { upper, end } });
    }
}

/// Ends the pairing that the range is in, if any. Orders that have been given stay open until the ranges end them.
pub fn part(edit: &mut Edit<'_>, id: RangeId) {
    let Some(partner) = edit.map.ranges.get(id).and_then(Range::partner) else { return };
    let until_ms = edit.map.rested_ms();
    for range in [id, partner] {
        edit.change(range, |range| range.activity_mut().tie = Tie::Apart(until_ms));
    }
}

/// Must follow a change of layout.
pub fn part_the_disturbed(edit: &mut Edit<'_>) {
    let map = &*edit.map;
    let is_disturbed = |&id: &RangeId| {
        let pair = map.joining(id).and_then(|lower| map.ranges.get(lower)).zip(map.ranges.get(id));
        !pair.is_some_and(|(lower, upper)| are_undisturbed(map, lower, upper))
    };
    let disturbed: Vec<RangeId> = map.ranges.index().joining.iter().copied().filter(is_disturbed).collect();
    disturbed.into_iter().for_each(|id| part(edit, id));
}

/// Takes the upper range out of the map, which leaves its keys to the lower one.
pub fn absorb(edit: &mut Edit<'_>, lower: RangeId, upper: RangeId) {
    [lower, upper].into_iter().for_each(|id| part(edit, id));
    let (mut draws_repaid, merged_until) =
        (0, seconds(edit.map.state.time_ms.saturating_add(DRAW_INTERVAL_MS)));
    let older = edit.map.ranges.get(lower).zip(edit.map.ranges.get(upper)).and_then(|(below, above)| {
        let older = eldest(upper, above);
        (edit.map.charter.rules >= RulesVersion::V3 && older < eldest(lower, below)).then_some(older)
    });
    let rules = edit.map.charter.rules;
    edit.change(upper, |range| {
        draws_repaid = range.draws_repaid;
        *range = Range::merged(range.changed_at, &range.start, rules);
    });
    edit.change(lower, |range| {
        (range.draws_repaid, range.merged_until) = (range.draws_repaid.max(draws_repaid), merged_until);
        range.eldest_absorbed = older.unwrap_or(range.eldest_absorbed);
        range.activity_mut().tie = Tie::None;
    });
}

/// Whether it would be accepted, once it is signed.
pub fn check_unpin(map: &Map, unpin: &Unpin) -> Result<(), Refusal> {
    require(map.charter.rules >= RulesVersion::V2, Refusal::NoMergesYet)?;
    check_known(map, &unpin.ranges)?;
    require(unpin.ranges.iter().any(|&id| can_be_unpinned(map, id)), Refusal::NothingNew)
}

fn check_known(map: &Map, ranges: &[RangeId]) -> Result<(), Refusal> {
    let unknown = ranges.iter().find(|&&id| map.version(id).is_none() && !map.is_replaced(id));
    unknown.map_or(Ok(()), |&id| Err(Refusal::UnknownRange(id)))
}

/// Whether it would be accepted, once it is signed.
pub fn check_operator_merge(map: &Map, merge: &OperatorMerge) -> Result<(), Refusal> {
    require(map.charter.rules >= RulesVersion::V3, Refusal::BeforeThirdRules)?;
    check_known(map, &merge.ranges)?;
    let is_new =
        merge.until_ms > map.time_ms() && merge.ranges.iter().any(|&id| is_prolonged(map, id, merge));
    require(is_new, Refusal::NothingNew)
}

fn is_prolonged(map: &Map, id: RangeId, merge: &OperatorMerge) -> bool {
    let range = map.ranges.get(id).filter(|range| !range.start.is_empty());
    range.is_some_and(|range| range.merge_ordered_until < seconds(merge.until_ms))
}

pub fn order(edit: &mut Edit<'_>, merge: &OperatorMerge) {
    for &id in &merge.ranges {
        if is_prolonged(edit.map, id, merge) {
            edit.annotate(id, |range| {
                (range.is_loose, range.merge_ordered_until) = (true, seconds(merge.until_ms))
            });
        }
    }
}

fn can_be_unpinned(map: &Map, id: RangeId) -> bool {
    map.ranges.get(id).is_some_and(|range| !range.is_loose && !range.start.is_empty())
}

pub fn unpin(edit: &mut Edit<'_>, ranges: &[RangeId]) {
    for &id in ranges {
        if can_be_unpinned(edit.map, id) {
            edit.annotate(id, |range| range.is_loose = true);
        }
    }
}

/// The first rules did not record who chose a boundary. But only a lineage that has split by itself owes for a draw.
pub fn unpin_earlier_splits(edit: &mut Edit<'_>) {
    let has_drawn = |id: &RangeId| edit.map.ranges.get(*id).is_some_and(|range| range.draws_repaid > 0);
    let ranges: Vec<RangeId> = edit.map.ranges().filter(has_drawn).collect();
    unpin(edit, &ranges);
}
