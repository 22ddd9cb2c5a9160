//! What nodes tell the log: receipts, stalled voters, and wishes to split or merge.
//!
//! A statement that is late, repeated or impossible is passed over, and the others of its entry still count.
//! No single node's word changes a range's members.
//!
//! Since version 3 an entry names its signer's head, and each must be dated later than the signer's last. So none
//! counts twice, and none that was kept back counts once the range may have changed.

use std::mem::discriminant;

use countersign_types::acts::{Act, ActKind};
use countersign_types::order::{DatedStatements, Ending, Seat, Statement, Statements, Task, Voters};
use countersign_types::{Millis, ProcessId, RangeId, Role, RulesVersion, Signed, Version};

use super::{adoption, merges, splits};
use crate::bounds::{MAX_SKIPS, MAX_STEPS, VOTE_LIFETIME_MS};
use crate::edit::Edit;
use crate::layout::Nodes;
use crate::ranges::{Range, SplitReason, Tie, Vote, seconds};
use crate::refusal::{Refusal, require};
use crate::{Event, Map};

/// How far beyond this map's ranges a split on another branch of the log may have numbered its child.
const MAX_ADOPTED_GAP: u32 = 4_096;

/// The fields of a [`Statement::Finished`].
struct Receipt<'a> {
    ordered: Version,
    version: Version,
    voters: &'a Voters,
    ending: &'a Ending,
}

fn range_of(map: &Map, statement: &Statement) -> RangeId {
    match statement {
        Statement::Finished { range, .. }
        | Statement::WantSplit { range, .. }
        | Statement::Outgrown { range, .. }
        | Statement::Small { range, .. }
        | Statement::WantMerge { range, .. }
        | Statement::Outlives { range, .. }
        | Statement::Refers { range, .. }
        | Statement::Stalled { range, .. } => *range,
        Statement::Knows(outline) => adoption::host(map, outline),
    }
}

fn receipt_of(statement: &Statement) -> Option<Receipt<'_>> {
    let Statement::Finished { ordered, version, voters, ending, .. } = statement else { return None };
    Some(Receipt { ordered: *ordered, version: *version, voters, ending })
}

pub fn admit(map: &Map, time_ms: Millis, signed: &Signed<Statements>) -> Result<(), Refusal> {
    if map.charter.rules >= RulesVersion::V3 {
        // They may have been on their way when operators raised the version.
        let since_amended = (map.height() - map.state.history.amended_at) as usize;
        let is_late = map.charter.number > 0 && map.state.history.is_recent(since_amended + 1, time_ms);
        return Err(if is_late { Refusal::NothingNew } else { Refusal::LapsedStatements });
    }
    // Most repeats end here, before the cost of a signature.
    if !signed.value.0.iter().any(|statement| counts(map, time_ms, signed.signer, statement)) {
        return Err(Refusal::NothingNew);
    }
    map.check_signer(signed, Role::Node)
}

pub fn admit_dated(map: &Map, time_ms: Millis, signed: &Signed<DatedStatements>) -> Result<(), Refusal> {
    let (DatedStatements { head, statements, record, .. }, history) = (&signed.value, &map.state.history);
    let depth = map.height().checked_sub(head.height).ok_or(Refusal::UnknownHead)? as usize;
    require(map.charter.rules >= RulesVersion::V3, Refusal::BeforeThirdRules)?;
    require(history.is_recent(depth, time_ms), Refusal::LapsedStatements)?;
    require(history.head(depth).is_none_or(|(hash, _)| hash == head.hash), Refusal::UnknownHead)?;
    let last = map.state.since_v3.stated.get(&signed.signer);
    require(last.is_none_or(|&last| last < signed.value.date()), Refusal::RepeatedStatements)?;
    let is_new = match record {
        // A thief of the key could otherwise use up its numbers for good.
        Some(record) => record.number == map.last_record(signed.signer).wrapping_add(1),
        None => statements.iter().any(|statement| counts(map, time_ms, signed.signer, statement)),
    };
    require(is_new, Refusal::NothingNew)?;
    // Whoever has users may add to the record, but has no say about any range.
    let role = map
        .charter
        .role(signed.signer)
        .filter(|_| statements.is_empty() && map.charter.records_users_of(signed.signer));
    map.check_signer(signed, role.unwrap_or(Role::Node))?;
    let mut acts = record.iter().flat_map(|record| &record.acts);
    let is_its_own = |act: &Act| match act.kind {
        ActKind::AskedPurge { .. } | ActKind::AskedPurges { .. } => role == Some(Role::Router),
        _ => act.kind.is_about_users() == role.is_some(),
    };
    require(acts.all(is_its_own), Refusal::WrongSigner)
}

/// Whether a vote that stands keeps this one out. A node that could take its word back at will could fill the log.
fn is_barred_by(map: &Map, standing: &Statement, new: &Statement) -> bool {
    match receipt_of(standing).zip(receipt_of(new)) {
        Some((standing, new)) if map.charter.rules >= RulesVersion::V3 => new.version <= standing.version,
        _ => standing == new,
    }
}

/// Whether logging this statement would change anything.
pub fn counts(map: &Map, time_ms: Millis, signer: ProcessId, statement: &Statement) -> bool {
    let id = range_of(map, statement);
    let Some(range) = map.ranges.get(id) else { return false };
    if range.votes().iter().any(|vote| vote.signer == signer && is_barred_by(map, &vote.statement, statement))
    {
        return false;
    }
    let from_voter = range.seat_of(signer).is_some();
    match statement {
        Statement::Outgrown { .. } if map.charter.rules == RulesVersion::V1 => false,
        Statement::WantSplit { version, at, .. } | Statement::Outgrown { version, at, .. } => {
            from_voter && splits::may_split(map, time_ms, id, *version, at)
        }
        // No range is loose under the first rules, so neither of these counts there.
        Statement::Small { version, is_small, .. } => {
            from_voter
                && *version == range.version
                && merges::needs_opinion(map, id, range, signer, *is_small)
        }
        Statement::WantMerge { version, .. } => {
            from_voter && *version == range.version && merges::lower_for(map, time_ms, id).is_some()
        }
        Statement::Stalled { version, seat, .. } => {
            let accusable =
                range.voters.contains(seat) && range.healthy(&map.layout).any(|node| node == seat.node);
            from_voter && *version == range.version && accusable
        }
        Statement::Knows(outline) => adoption::counts(map, range, signer, outline),
        Statement::Refers { to, .. } => map.takes_outlines() && adoption::are_possible(map, to),
        Statement::Outlives { version, ended, .. } => {
            from_voter && *version == range.version && adoption::is_outlined_in(map, range, *ended)
        }
        Statement::Finished { .. } => receipt_of(statement).is_some_and(|receipt| {
            receipt.voters.iter().any(|seat| seat.node == signer)
                && (order_allows(map, range, &receipt) || may_adopt(map, time_ms, id, range, &receipt))
        }),
    }
}

/// Whether the range's open order could have ended like this.
fn order_allows(map: &Map, range: &Range, receipt: &Receipt<'_>) -> bool {
    let Some(order) = range.order().filter(|order| order.version == receipt.ordered) else {
        return false;
    };
    let Some(steps) = receipt.version.checked_sub(order.version) else { return false };
    let most_steps = if map.charter.rules >= RulesVersion::V2 { MAX_STEPS } else { 3 };
    let unchanged = receipt.voters[..] == range.voters[..];
    match (&order.task, receipt.ending) {
        (Task::Split { at, child }, Ending::Split { at: done_at, child: done_child }) => {
            (at, child) == (done_at, done_child) && steps == 1 && unchanged
        }
        (Task::Move { add: Some(_), .. }, Ending::Abandoned { .. }) => {
            (1..=most_steps).contains(&steps) && unchanged
        }
        (Task::Resize { grows: true, .. }, Ending::Abandoned { .. }) => [2, 5].contains(&steps) && unchanged,
        (Task::Resize { grows, .. }, Ending::Moved) => {
            steps == if *grows { 5 } else { 3 } && order.task.outcome(&range.voters) == *receipt.voters
        }
        (Task::Absorb { upper, .. }, Ending::Merged { upper: absorbed }) => {
            upper.range == *absorbed && steps == 1 && unchanged && map.partner_of(order).is_some()
        }
        // Once it has frozen, the upper range must wait until the lower one has given up.
        (Task::Freeze { .. }, Ending::Abandoned { .. }) if steps == 2 => {
            unchanged && map.partner_of(order).is_none()
        }
        (_, Ending::Abandoned { .. }) => steps == 1 && unchanged,
        (Task::Move { add, remove, .. }, Ending::Moved) => {
            let leaves = |gone: Option<Seat>| {
                let stays = |seat: &Seat| Some(*seat) != gone;
                let mut voters: Voters = range.voters.iter().copied().filter(stays).chain(*add).collect();
                voters.sort_unstable();
                voters == *receipt.voters
            };
            // A voter that failed meanwhile may go in place of the one named. That was for the range to
            // judge, and the voter may have been revived since.
            let stand_ins = range.voters.iter().copied().filter(|_| remove.is_some());
            let fewest = 2 * Version::from(add.is_some()) + Version::from(remove.is_some());
            (steps == fewest || (fewest == 3 && (3..=most_steps).contains(&steps)))
                && stand_ins.map(Some).chain([*remove]).any(leaves)
        }
        _ => false,
    }
}

/// Whether these signers are a majority of the receipt's voters. While every voter is alive, the two ends of a
/// move count as one. They could otherwise claim between them to have removed a third voter.
fn is_majority(map: &Map, range: &Range, receipt: &Receipt<'_>, signers: &[ProcessId]) -> bool {
    let has_signed = |seats: &[Seat]| seats.iter().any(|seat| signers.contains(&seat.node));
    let (destination, source) = range.moving();
    let count_as_one = map.charter.rules >= RulesVersion::V2
        && has_signed(destination)
        && has_signed(source)
        && range.nodes().all(|node| map.layout.is_live(node));
    signers.len() - usize::from(count_as_one) > receipt.voters.len() / 2
}

/// Whether, soon after an epoch block, this could be what an order on the discarded branch led to. A receipt shows only
/// the last of several orders, so since version 4 of the rules [`adoption`] does this job.
fn may_adopt(map: &Map, time_ms: Millis, id: RangeId, range: &Range, receipt: &Receipt<'_>) -> bool {
    let child_fits = match receipt.ending {
        Ending::Split { at, child } => {
            let unused = map.ranges.slot(*child).is_none_or(|slot| *slot == Range::default());
            let promised = |task: &Task| matches!(task, Task::Split { child: other, .. } if other == child);
            unused
                && child.0 < map.next_range_id().0 + MAX_ADOPTED_GAP
                && splits::is_inner_boundary(map, id, at)
                && !map.orders().any(|order| order.range != id && promised(&order.task))
        }
        Ending::Merged { upper } => {
            let nodes = receipt.voters.iter().map(|seat| seat.node);
            map.ranges.neighbours(id)[1] == Some(*upper)
                && map.ranges.get(*upper).is_some_and(|upper| upper.is_loose && upper.nodes().eq(nodes))
        }
        _ => true,
    };
    time_ms < map.state.adopting_until_ms
        && map.charter.rules < RulesVersion::V4
        && receipt.version > range.version
        && adoption::are_possible(map, receipt.voters)
        && child_fits
}

pub fn tally_dated(edit: &mut Edit<'_>, Signed { signer, value, .. }: &Signed<DatedStatements>) {
    let (state, index) = (&mut edit.map.state.since_v3, usize::from(signer.0));
    state.stated.insert(*signer, value.date());
    if let Some(record) = &value.record {
        state.recorded.resize(state.recorded.len().max(index + 1), 0);
        state.recorded[index] = record.number;
    }
    tally(edit, *signer, &value.statements);
}

pub fn tally(edit: &mut Edit<'_>, signer: ProcessId, statements: &[Statement]) {
    let mut outlines = Vec::new();
    for statement in statements {
        if !counts(edit.map, edit.map.state.time_ms, signer, statement) {
            continue;
        }
        match statement {
            Statement::WantSplit { range, at, .. } => splits::order(edit, *range, at, SplitReason::Wish),
            Statement::Outgrown { range, at, .. } => splits::order(edit, *range, at, SplitReason::Size),
            Statement::WantMerge { range, .. } => merges::pair(edit, *range),
            Statement::Knows(outline) => outlines.push(&**outline),
            _ => vote(edit, signer, statement),
        }
    }
    adoption::note(edit, signer, outlines);
}

fn vote(edit: &mut Edit<'_>, signer: ProcessId, statement: &Statement) {
    let id = range_of(edit.map, statement);
    let Some(range) = edit.map.ranges.get(id) else { return };
    let agreeing = range.votes().iter().filter(|vote| vote.statement == *statement);
    let signers: Nodes = agreeing.map(|vote| vote.signer).chain([signer]).collect();
    let from_old_majority = range.nodes().filter(|node| signers.contains(node)).count() >= range.majority();

    match (statement, receipt_of(statement)) {
        (Statement::Stalled { seat, .. }, _) if from_old_majority => {
            edit.annotate(id, |range| range.activity_mut().votes.retain(|vote| vote.statement != *statement));
            return skip(edit, id, seat.node);
        }
        (_, Some(receipt)) if is_majority(edit.map, range, &receipt, &signers) => {
            if order_allows(edit.map, range, &receipt) {
                return close_order(edit, id, &receipt);
            }
            // With no order to vouch for the new voters, any two nodes could name themselves.
            if from_old_majority {
                edit.note(Event::Adopted(id));
                merges::part(edit, id);
                return take_membership(edit, id, &receipt);
            }
        }
        _ => {}
    }
    let until_ms = match statement {
        Statement::Small { is_small: true, .. } => Millis::MAX,
        Statement::Small { is_small: false, .. } => edit.map.rested_ms(),
        _ => edit.map.state.time_ms.saturating_add(VOTE_LIFETIME_MS),
    };
    // Under the third rules a voter's word against one fellow stands beside its word against another.
    let replaces = edit.map.charter.rules < RulesVersion::V3
        || !matches!(statement, Statement::Stalled { .. } | Statement::Refers { .. });
    let is_replaced = |vote: &Vote| {
        replaces && vote.signer == signer && discriminant(&vote.statement) == discriminant(statement)
    };
    edit.annotate(id, |range| {
        let votes = &mut range.activity_mut().votes;
        votes.retain(|vote| !is_replaced(vote));
        // Nearly always this is the only one, and every process holds thousands during a repair.
        votes.reserve_exact(1);
        votes.push(Vote { signer, statement: statement.clone(), until_ms });
    });
}

fn close_order(edit: &mut Edit<'_>, id: RangeId, receipt: &Receipt<'_>) {
    let Some(order) = edit.map.order(id) else { return };
    let (is_split, arriving) = (matches!(order.task, Task::Split { .. }), order.task.arriving());
    // Of two new copies, the second is the learner from the third step on.
    let destination =
        if receipt.version - order.version > 2 { arriving.last() } else { arriving.first() }.copied();
    let source = if let Task::Move { remove, .. } = order.task { remove } else { None };
    if matches!(receipt.ending, Ending::Abandoned { .. }) {
        merges::part(edit, id);
    }
    let before = edit.map.voters(id);
    let only_in = |these: &[Seat], those: &[Seat]| -> Nodes {
        these.iter().filter(|it| !those.contains(it)).map(|it| it.node).collect()
    };
    let (removed, added) = (only_in(&before, receipt.voters), only_in(receipt.voters, &before));
    take_membership(edit, id, receipt);
    let copies = removed.len().max(added.len()).max(1);
    for at in 0..copies {
        let (removed, added) = (removed.get(at).copied(), added.get(at).copied());
        edit.note(Event::Finished { range: id, ending: receipt.ending.clone(), removed, added });
    }
    match (receipt.ending, destination, source) {
        (Ending::Moved, ..) => edit.map.state.moves_done += copies as u64,
        (Ending::Abandoned { stalled: true }, Some(learner), _) => skip(edit, id, learner.node),
        // If the voters had called the source stalled, they have now taken that back.
        (Ending::Abandoned { stalled: false }, _, Some(source)) => {
            edit.change(id, |range| range.activity_mut().skips.retain(|skip| skip.0 != source.node));
        }
        (Ending::Abandoned { .. }, ..) if is_split => {
            let until = seconds(edit.map.rested_ms());
            edit.annotate(id, |range| range.whole_until = until);
        }
        _ => {}
    }
}

fn take_membership(edit: &mut Edit<'_>, id: RangeId, receipt: &Receipt<'_>) {
    let rests_until = seconds(edit.map.rested_ms());
    let mut reason = SplitReason::Wish;
    edit.change(id, |range| {
        (range.version, range.rests_until) = (receipt.version, rests_until);
        range.voters = receipt.voters.iter().copied().collect();
        let activity = range.activity_mut();
        activity.order = None;
        if let Tie::RebuiltFrom(..) = activity.tie {
            activity.tie = Tie::None;
        }
        activity.votes.clear();
        reason = std::mem::take(&mut activity.reason);
    });
    match receipt.ending {
        Ending::Split { at, child } => splits::create_child(edit, id, at, *child, reason),
        Ending::Merged { upper } => merges::absorb(edit, id, *upper),
        Ending::Moved => merges::order_if_together(edit, id),
        Ending::Abandoned { .. } => {}
    }
    splits::draw_if_home(edit, id);
}

/// Leaves a stalled node out of the range's window for a time.
fn skip(edit: &mut Edit<'_>, id: RangeId, node: ProcessId) {
    let until_ms = edit.map.rested_ms();
    let most = if edit.map.charter.rules >= RulesVersion::V2 { MAX_SKIPS } else { usize::MAX };
    let barred_ms = (edit.map.charter.rules >= RulesVersion::V4)
        .then(|| edit.map.state.time_ms.saturating_add(edit.map.charter.limits.dead_after_ms));
    merges::part(edit, id);
    edit.change(id, |range| range.skip(node, (barred_ms, until_ms), most));
    edit.note(Event::Stalled { range: id, node });
}
