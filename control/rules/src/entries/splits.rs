//! Splits, and the seeds that their children draw.
//!
//! A child starts with its parent's seed, and so in its parent's window. Only once the split's receipt is in
//! the log do approvers reveal their random outputs for a later round, from which the child's own seed
//! comes. Nobody who asks for a split can know where the child will go.
//!
//! Each draw is one more throw for an attacker who leads the range, so a lineage has a budget of them. A split by
//! size draws beyond that budget, but only once the child has moved into the window that it has. An attacker who
//! loses a throw therefore loses its copy too, and with it the means to ask for another. A merge could bring the
//! keys back to it, so a child that draws like that soon after a merge stays apart for a week.

use countersign_types::beacon::Share;
use countersign_types::block::QUORUM;
use countersign_types::order::{Order, Task};
use countersign_types::{Bytes, Hash, Height, Millis, RangeId, Role, RulesVersion, Version};

use super::merges;
use crate::bounds::{DRAW_INTERVAL_MS, SPLITS_PER_MINUTE};
use crate::edit::Edit;
use crate::layout::seed_from;
use crate::placement::Obstacle;
use crate::ranges::{Draw, Range, SplitReason, Tie, seconds};
use crate::refusal::{Refusal, require};
use crate::{Map, OperatorSplit, is_boundary};

pub fn is_inner_boundary(map: &Map, id: RangeId, at: &[u8]) -> bool {
    is_boundary(at) && map.span(id).is_some_and(|span| span.contains(at) && span.start != at)
}

/// A split excludes a move, so it must not take the place of a repair.
fn check_split<'a>(map: &'a Map, id: RangeId, version: Version, at: &[u8]) -> Result<&'a Range, Refusal> {
    let range = map.ranges.idle(id, version)?;
    require(is_inner_boundary(map, id, at), Refusal::BadBoundary)?;
    match map.due(id) {
        Some(Err(Obstacle::NoMajority)) => Err(Refusal::NoMajority),
        Some(Ok(_)) if map.ranges.index().degraded.contains(&id) => Err(Refusal::OtherCopyDown),
        _ => Ok(range),
    }
}

/// Whether a range's own wish to split can be granted.
pub fn may_split(map: &Map, time_ms: Millis, id: RangeId, version: Version, at: &[u8]) -> bool {
    map.state.splits.left(time_ms, SPLITS_PER_MINUTE) > 0
        && check_split(map, id, version, at).is_ok_and(|range| range.whole_until <= seconds(time_ms))
}

/// Whether a split would be accepted, once it is signed.
pub fn check_operator_split(map: &Map, split: &OperatorSplit) -> Result<(), Refusal> {
    check_split(map, split.range, split.version, &split.at).map(drop)
}

/// The random value that these shares give, if they settle the open round.
pub fn beacon(map: &Map, round: u64, shares: &[Share]) -> Result<Hash, Refusal> {
    require(map.state.draw == Some(round), Refusal::NothingNew)?;
    // Exactly three, in one order, so that a proposer has as few outcomes as possible to choose among.
    let mut shares: Vec<&Share> = shares.iter().collect();
    shares.sort_unstable_by_key(|share| share.signer);
    if shares.len() != QUORUM || !shares.is_sorted_by(|a, b| a.signer < b.signer) {
        return Err(Refusal::BadDraw);
    }
    let output = |share: &&Share| {
        map.charter.role(share.signer).filter(|&role| role == Role::Approver)?;
        share.output(&map.state.cluster, &map.charter, round)
    };
    let outputs: Option<Vec<Hash>> = shares.iter().map(output).collect();
    outputs.map(|outputs| Hash::of("beacon", &outputs)).ok_or(Refusal::BadDraw)
}

pub fn order(edit: &mut Edit<'_>, id: RangeId, at: &[u8], reason: SplitReason) {
    merges::part(edit, id);
    if reason != SplitReason::Operators {
        let state = &mut edit.map.state;
        state.splits.spend(state.time_ms, SPLITS_PER_MINUTE);
    }
    // The key is copied so that the map does not keep the whole message that it came in.
    let task = Task::Split { at: Bytes::copy_from_slice(at), child: edit.reserve_range_id() };
    edit.order(Order { range: id, version: edit.map.version(id).unwrap_or_default(), task });
    edit.annotate(id, |range| range.activity_mut().reason = reason);
}

/// Only the child's keys get a new window, so only the child's lineage pays for the draw.
pub fn create_child(edit: &mut Edit<'_>, parent: RangeId, at: &[u8], child: RangeId, reason: SplitReason) {
    let Some(parent) = edit.map.ranges.get(parent).cloned() else { return };
    edit.reserve_ids_below(RangeId(child.0 + 1));
    let (height, time_ms) = (edit.map.state.height, edit.map.state.time_ms);
    let repaid = parent.repaid_after_draw(time_ms);
    let is_loose = reason != SplitReason::Operators && edit.map.charter.rules >= RulesVersion::V2;
    let is_v3 = edit.map.charter.rules >= RulesVersion::V3;
    edit.change(child, |range| {
        *range = Range {
            start: at.into(),
            whole_until: 0,
            is_loose,
            eldest_absorbed: RangeId(0),
            merge_ordered_until: 0,
            ..parent
        };
        // It has not paid for the draws that its parent may yet pay for.
        if is_v3 && matches!(range.tie(), Tie::Guest(_)) {
            range.activity_mut().tie = Tie::None;
        }
        match (reason, repaid) {
            (SplitReason::Operators, _) => range.activity_mut().draw = Draw::Since(height),
            (_, Some(repaid)) => {
                (range.activity_mut().draw, range.draws_repaid) = (Draw::Since(height), repaid)
            }
            (SplitReason::Size, None) => {
                range.activity_mut().draw = Draw::WhenHome;
                if seconds(time_ms) < range.merged_until {
                    range.activity_mut().tie = Tie::Apart(time_ms.saturating_add(DRAW_INTERVAL_MS));
                }
            }
            (SplitReason::Wish, None) => {}
        }
    });
    draw_if_home(edit, child);
}

/// To be called when a range has new voters.
pub fn draw_if_home(edit: &mut Edit<'_>, id: RangeId) {
    let (Map { ranges, layout, .. }, height) = (&*edit.map, edit.map.state.height);
    let next = ranges.get(id).and_then(|range| match range.draw() {
        Draw::WhenHome => range.is_home(layout).then_some(Draw::Since(height)),
        Draw::Fresh => range.is_home(layout).then_some(Draw::NotOwed),
        Draw::NotOwed | Draw::Since(_) => None,
    });
    next.into_iter().for_each(|next| edit.change(id, |range| range.activity_mut().draw = next));
}

/// Gives each child that waits for this round its own seed.
pub fn draw(edit: &mut Edit<'_>, round: Height, shares: &[Share]) -> Result<(), Refusal> {
    let beacon = beacon(edit.map, round, shares)?;
    let is_covered = |id: &RangeId| edit.map.ranges.get(*id).and_then(Range::unseeded_since) <= Some(round);
    let children: Vec<RangeId> =
        edit.map.ranges.index().unseeded.iter().copied().filter(is_covered).collect();
    let (next_id, is_turning) = (edit.map.next_range_id(), edit.map.state.dial.is_some());
    for child in children {
        edit.change(child, |range| {
            // The first rules record nothing, and an attacker cannot have operators' splits made by the thousand.
            if range.is_loose || range.heirs_from > RangeId(0) {
                range.heirs_from = next_id;
            }
            range.seed = seed_from(Hash::of("child-seed", &(beacon, child)));
            range.activity_mut().draw = if is_turning { Draw::Fresh } else { Draw::NotOwed };
        });
        draw_if_home(edit, child);
    }
    edit.map.state.draw = None;
    Ok(())
}
