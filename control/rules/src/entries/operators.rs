//! R10: what only operators can decide. Even they cannot take a live copy away from a range.

use std::sync::Arc;

use countersign_types::block::Epoch;
use countersign_types::charter::{Change, Endorsed};
use countersign_types::order::{Order, Seat};
use countersign_types::{Charter, ProcessId, RangeId, Role, RulesVersion, Signable};
use smallvec::{SmallVec, smallvec};

use super::merges;
use crate::bounds::{ADOPTION_MS, IDS_SKIPPED_PER_NUMBER, MAX_IDS_SKIPPED, MIN_VOTERS};
use crate::edit::Edit;
use crate::layout::Condition;
use crate::placement::first_seats;
use crate::ranges::{Range, Tie};
use crate::refusal::{Refusal, require};
use crate::{Dismissal, Event, Map, Rebuild, Waiver, check_succession};

/// Admits a decision that has its signatures, and passes the check for its kind.
pub fn admit<T: Signable>(
    map: &Map,
    decision: &Endorsed<T>,
    check: impl Fn(&Map, &T) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    require_endorsed(decision.decides(map.state.cluster, &map.charter))?;
    check(map, &decision.value)
}

fn require_endorsed(is_endorsed: bool) -> Result<(), Refusal> {
    require(is_endorsed, Refusal::Unendorsed)
}

pub fn admit_amendment(map: &Map, amendment: &Endorsed<Charter>) -> Result<(), Refusal> {
    let expected = map.charter.number.saturating_add(1);
    require(amendment.value.number >= expected, Refusal::ReplayedAmendment { expected })?;
    let (next, too_early) = (&amendment.value, Refusal::AmendmentTooEarly { expected });
    // The signatures on a change can be checked only against the charter before it.
    require(next.number <= expected || !next.is_change(), too_early.clone())?;
    require_endorsed(amendment.amends(&map.state.cluster, &map.charter))?;
    require(next.number <= expected, too_early)?;
    check_amendment(map, next, &[])
}

/// Whether `next` could follow the present charter, once it is numbered and signed, and the `drained` nodes are empty.
pub fn check_amendment(map: &Map, next: &Charter, drained: &[ProcessId]) -> Result<(), Refusal> {
    check_succession(&map.charter, next).map_err(Refusal::BadCharter)?;
    let is_on_top = match next.is_change() {
        true => Change::between(&map.charter, next).is_some(),
        // One that leaves the field as it was names no predecessor.
        false => next.follows == map.charter.follows || next.follows == Some(map.charter.hash()),
    };
    require(is_on_top, Refusal::BadCharter(crate::CharterError::OtherPredecessor))?;
    for node in map
        .charter
        .with_role(Role::Node)
        .filter(|&node| next.role(node).is_none() && !drained.contains(&node))
    {
        let copies = map.load(node).held;
        let refusal = Refusal::StillHoldsCopies { node: map.charter.name(node).to_owned(), copies };
        // A change may have been signed to follow a drain, long before the node died.
        require(copies == 0 || (map.is_dead(node) && !next.is_change()), refusal)?;
    }
    Ok(())
}

/// The chain checks an epoch's parent and signatures, since the operators who sign it may be those of a
/// charter on the discarded branch.
pub fn admit_epoch(map: &Map, epoch: &Epoch) -> Result<(), Refusal> {
    let (charter, expected) = (&epoch.charter, map.charter.number.saturating_add(1));
    if charter.number < expected {
        return Err(Refusal::ReplayedAmendment { expected });
    }
    check_succession(&map.charter, charter).map_err(Refusal::BadCharter)
}

/// Whether a waiver would be accepted, once it is signed.
pub fn check_waiver(map: &Map, waiver: &Waiver) -> Result<(), Refusal> {
    let liveness = &map.state.liveness;
    waiver.nodes.iter().try_for_each(|&named| liveness.check_alive(&map.charter, named))?;
    let is_new = waiver.nodes.iter().any(|named| !liveness.record(named.node).waived);
    if is_new { Ok(()) } else { Err(Refusal::NothingNew) }
}

pub fn admit_rebuild(map: &Map, rebuild: &Endorsed<Rebuild>) -> Result<(), Refusal> {
    let scope = Rebuild::scope(map.state.cluster, &map.charter);
    let refusal =
        if scope == map.state.cluster { Refusal::Unendorsed } else { Refusal::RebuildOfOtherCharter };
    require(rebuild.is_endorsed(&scope, &map.charter), refusal)?;
    check_rebuild(map, &rebuild.value)
}

/// Whether a rebuild would be accepted, once it is signed.
pub fn check_rebuild(map: &Map, rebuild: &Rebuild) -> Result<(), Refusal> {
    require(!rebuild.ranges.is_empty(), Refusal::NothingNew)?;
    require(rebuild.ranges.is_sorted_by(|a, b| a.0 < b.0), Refusal::UnorderedRebuild)?;
    for &(id, survivor) in &rebuild.ranges {
        let range = map.ranges.get(id).ok_or(Refusal::UnknownRange(id))?;
        // Retired keys open nothing, so the old range cannot serve beside the new one if they return.
        let is_retired = |node| map.layout.condition(node) == Condition::Absent;
        require(map.may_lack_majority(id, is_retired), Refusal::RangeNotLost(id))?;
        // With no copy left, any node may begin the range again, empty.
        let is_gone = map.charter.rules >= RulesVersion::V4 && range.holders().all(is_retired);
        if !(is_gone || range.holders().any(|node| node == survivor)) || !map.layout.is_live(survivor) {
            return Err(Refusal::NoSurvivor(id));
        }
        // The survivor's copy of the lower range may hold the keys of both.
        let partner = range.order().and_then(|order| map.partner_of(order));
        let is_named = |partner: &Order| rebuild.ranges.binary_search(&(partner.range, survivor)).is_ok();
        require(partner.is_none_or(is_named), Refusal::HalfAMerge(id))?;
        require(rebuilt_seats(map, range, survivor).len() >= MIN_VOTERS, Refusal::NoRoomToRebuild(id))?;
    }
    Ok(())
}

fn rebuilt_seats(map: &Map, old: &Range, survivor: ProcessId) -> SmallVec<[Seat; 3]> {
    first_seats(&map.layout, old.seed, smallvec![survivor], |node| map.load(node).planned)
}

pub fn amend(edit: &mut Edit<'_>, next: &Charter) {
    let before = std::mem::replace(&mut edit.map.charter, Arc::new(next.clone()));
    let same_key =
        |id| next.role(id).is_some() && next.member(id).map(|m| m.key) == before.member(id).map(|m| m.key);
    let state = &mut edit.map.state;
    state.history.amended_at = state.height;
    state.liveness.keep_testimony(|approver, _| same_key(approver));
    state.coordinators.pardon_unless(same_key);
    state.drift.acknowledge();
    edit.change_layout();
    merges::part_the_disturbed(edit);
    if before.rules == RulesVersion::V1 && next.rules > before.rules {
        merges::unpin_earlier_splits(edit);
    }
    edit.note(Event::Amended(next.number));
    if next.role(edit.map.coordinator()).is_none() {
        edit.dismiss_coordinator(Dismissal::Retired);
    }
}

/// The first range id that the log would give out after an epoch with this charter. The discarded branch may have given
/// out those before it. Each further epoch on the same block has a higher number, and so passes the last one's ids too.
pub fn first_id_after_epoch(map: &Map, next: &Charter) -> RangeId {
    let numbers =
        if next.rules >= RulesVersion::V4 { next.number.saturating_sub(map.charter.number) } else { 0 };
    RangeId(map.next_range_id().0 + numbers.saturating_mul(IDS_SKIPPED_PER_NUMBER).min(MAX_IDS_SKIPPED))
}

pub fn begin_epoch(edit: &mut Edit<'_>, epoch: &Epoch) {
    edit.reserve_ids_below(first_id_after_epoch(edit.map, &epoch.charter));
    let state = &mut edit.map.state;
    state.liveness.keep_testimony(|_, _| false);
    state.adopting_until_ms = state.time_ms.saturating_add(ADOPTION_MS);
    amend(edit, &epoch.charter);
}

pub fn waive(edit: &mut Edit<'_>, waiver: &Waiver) {
    waiver.nodes.iter().for_each(|named| edit.map.state.liveness.waive(named.node));
}

pub fn rebuild(edit: &mut Edit<'_>, rebuild: &Rebuild) {
    for &(old, survivor) in &rebuild.ranges {
        let new = replace_range(edit, old, survivor);
        edit.note(Event::Rebuilt { old, new, survivor });
    }
}

fn replace_range(edit: &mut Edit<'_>, old: RangeId, survivor: ProcessId) -> RangeId {
    let mut lost = Range::default();
    edit.change(old, |range| {
        lost = range.clone();
        (range.voters, range.activity) = (SmallVec::new(), None);
    });
    let voters = rebuilt_seats(edit.map, &lost, survivor);
    let new = edit.reserve_range_id();
    edit.change(new, |range| {
        *range = Range { voters, version: 0, changed_at: range.changed_at, activity: None, ..lost };
        range.activity_mut().tie = Tie::RebuiltFrom(old, survivor);
    });
    new
}
