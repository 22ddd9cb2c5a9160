//! How the map catches up with what ranges did on a branch of the log that an epoch has discarded.
//!
//! A range may have split, merged and moved there many times, and no one keeps all those receipts. So nodes *outline*
//! the ranges that they know to be ahead of the map, and the map takes a row of outlines in one step, once it fits
//! exactly over a row of its own ranges. The map therefore never lists a range with keys that it did not have.
//!
//! ```text
//! the map:    |--------- 3 ---------|---- 4 ----|-- 5 --|
//! outlines:   |-- 3 --|-- 9 --|------- 8 -------|            3 has split twice, and 8 has absorbed 4
//! ```
//!
//! Any two nodes could name themselves a range's voters. So an outline needs the word of most voters of each range whose
//! keys it takes, as the map has them. Those that have left remember the discarded map. One that knows only an earlier
//! state passes its word on to the voters of that state, and to those of a move that was open then.
//! If too many of them are lost, the word of most nodes will do.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::command::Route;
use countersign_types::order::{Order, Outline, Partner, Seat, Statement, Task};
use countersign_types::{Bytes, ProcessId, RangeId, Role, RulesVersion};

use super::{merges, splits};
use crate::bounds::{MAX_IDS_SKIPPED, MAX_VOTERS, MIN_VOTERS, VOTE_LIFETIME_MS};
use crate::edit::Edit;
use crate::ranges::{Range, SplitReason, Tie, Vote, seconds};
use crate::{Event, Map, is_boundary};

/// The range among whose votes an outline waits.
pub fn host(map: &Map, outline: &Outline) -> RangeId {
    map.route(Route::At(&outline.span.start))
}

pub fn are_possible(map: &Map, voters: &[Seat]) -> bool {
    (MIN_VOTERS..=MAX_VOTERS).contains(&voters.len())
        && voters.is_sorted_by(|a, b| a.node < b.node)
        && voters.iter().all(|seat| is_node(map, seat))
}

fn is_node(map: &Map, seat: &Seat) -> bool {
    map.charter.member(seat.node).is_some_and(|member| member.role == Role::Node)
}

fn is_possible(map: &Map, Outline { range, version, span, voters, begun }: &Outline) -> bool {
    let can_be_partway = |order: &Order| match &order.task {
        Task::Move { add: Some(add), remove, .. } => {
            is_node(map, add)
                && voters.iter().all(|seat| seat.node != add.node)
                && remove.is_none_or(|seat| voters.contains(&seat))
        }
        Task::Resize { pair, grows, .. } => {
            let after = order.task.outcome(voters);
            let (three, five) = if *grows { (voters, &after) } else { (&after, voters) };
            (three.len(), five.len()) == (MIN_VOTERS, MIN_VOTERS + pair.len()) && are_possible(map, &after)
        }
        task => matches!(task, Task::Freeze { .. }),
    };
    range.0 < map.next_range_id().0 + MAX_IDS_SKIPPED
        && (span.start.is_empty() || is_boundary(&span.start))
        && span.end.as_ref().is_none_or(|end| is_boundary(end) && span.start < end)
        && are_possible(map, voters)
        && begun.as_ref().is_none_or(|it| (it.range, it.version) == (*range, *version) && can_be_partway(it))
}

pub fn is_news(map: &Map, outline: &Outline) -> bool {
    let (id, start) = (outline.range, &outline.span.start);
    match map.ranges.slot(id) {
        Some(range) if range.exists() => {
            let differs = || {
                map.span(id).as_ref() != Some(&outline.span)
                    || outline.begun.as_ref().is_some_and(|order| range.order() != Some(order))
            };
            *range.start == **start
                && (outline.version > range.version || (outline.version == range.version && differs()))
        }
        Some(range) if range.is_merged() => range.began_elsewhere(start),
        slot => slot.is_none_or(|range| *range == Range::default()),
    }
}

/// Whether it is a later state of the keys at which this range begins. Ids rise, and a range's first key never changes.
fn supersedes(map: &Map, id: RangeId, range: &Range, outline: &Outline) -> bool {
    *range.start == *outline.span.start && outline.range >= id && is_news(map, outline)
}

/// Whether logging the outline would change anything. `range` is its [`host`].
pub fn counts(map: &Map, range: &Range, signer: ProcessId, outline: &Outline) -> bool {
    let outranks = |(other, standing): (ProcessId, &Outline)| {
        other == signer && standing.span.start == outline.span.start && standing.rank() >= outline.rank()
    };
    map.takes_outlines()
        && is_possible(map, outline)
        && is_news(map, outline)
        && !range.outlines().any(outranks)
}

/// Keeps outlines that count. Each takes the place of its signer's earlier one from the same key.
pub fn note(edit: &mut Edit<'_>, signer: ProcessId, outlines: Vec<&Outline>) {
    let until_ms = edit.map.state.time_ms.saturating_add(VOTE_LIFETIME_MS);
    let mut by_host = BTreeMap::<RangeId, BTreeMap<&Bytes, &Outline>>::new();
    for outline in outlines {
        by_host.entry(host(edit.map, outline)).or_default().insert(&outline.span.start, outline);
    }
    for (id, new) in by_host {
        let is_replaced = |vote: &Vote| {
            vote.signer == signer
                && matches!(&vote.statement, Statement::Knows(old) if new.contains_key(&old.span.start))
        };
        let vote = |&outline: &&Outline| Vote {
            signer,
            statement: Statement::Knows(Box::new(outline.clone())),
            until_ms,
        };
        edit.annotate(id, |range| {
            let votes = &mut range.activity_mut().votes;
            votes.retain(|vote| !is_replaced(vote));
            votes.extend(new.values().map(vote));
        });
    }
}

/// Ends each block. A death can complete a majority as well as a statement can.
pub fn catch_up(edit: &mut Edit<'_>) {
    for id in Vec::from_iter(edit.map.ranges.index().outlined.iter().copied()) {
        if let Some(row) = find_row(edit.map, id) {
            adopt(edit, id, &row);
        } else if let Some((ended, start)) = find_outlived(edit.map, id) {
            end_outlived(edit, id, ended, &start);
        }
    }
}

/// Outlines with enough nodes' word, which lead from the range's first key to some boundary of the map.
fn find_row(map: &Map, first: RangeId) -> Option<Vec<Outline>> {
    let range = map.ranges.get(first)?;
    let mut open = vec![(0, backed_at(map, first, &range.start, |it| supersedes(map, first, range, it)))];
    let (mut row, mut tried) = (Vec::<&Outline>::new(), BTreeSet::new());
    while let Some((depth, choices)) = open.last_mut() {
        let Some(outline) = choices.pop() else {
            open.pop();
            continue;
        };
        row.truncate(*depth);
        if row.iter().any(|earlier| earlier.range == outline.range) {
            continue;
        }
        row.push(outline);
        match &outline.span.end {
            Some(end) if map.span(map.route(Route::At(end))).is_some_and(|span| span.start != end) => {
                let is_new = |it: &Outline| map.version(it.range).is_none() && is_news(map, it);
                if tried.insert(end) {
                    open.push((row.len(), backed_at(map, first, end, is_new)));
                }
            }
            _ if changes_anything(map, outline) => return Some(row.into_iter().cloned().collect()),
            _ => {}
        }
    }
    None
}

fn changes_anything(map: &Map, outline: &Outline) -> bool {
    map.version(outline.range) != Some(outline.version)
        || map.span(outline.range).as_ref() != Some(&outline.span)
        || outline.begun.as_ref().is_some_and(|order| can_reopen(map, order))
}

/// The outlines from this key that have enough nodes' word, the latest last.
fn backed_at<'a>(
    map: &'a Map,
    first: RangeId,
    start: &[u8],
    is_wanted: impl Fn(&Outline) -> bool,
) -> Vec<&'a Outline> {
    let said = map.ranges.get(map.route(Route::At(start))).into_iter().flat_map(Range::outlines);
    let mut found: Vec<_> =
        said.map(|(_, outline)| outline).filter(|it| it.span.start == start && is_wanted(it)).collect();
    found.sort_by_key(|outline| outline.rank());
    found.dedup();
    found.retain(|outline| !is_promised_elsewhere(map, outline) && is_backed(map, first, outline));
    found
}

/// After a fork, the branch that is kept may have given the id to another split's child.
fn is_promised_elsewhere(map: &Map, outline: &Outline) -> bool {
    let promises = |order: &Order| matches!(&order.task, Task::Split { at, child } if *child == outline.range && *at != outline.span.start);
    map.version(outline.range).is_none() && map.orders().any(promises)
}

/// `first` is the range at which the outline's row begins.
fn is_backed(map: &Map, first: RangeId, outline: &Outline) -> bool {
    let mut keys = map.span(first).unwrap_or_default();
    keys.end.clone_from(&outline.span.end);
    let (mut backers, mut referrals) = (BTreeSet::new(), Vec::new());
    for vote in map.overlapping(&keys).filter_map(|id| map.ranges.get(id)).flat_map(Range::votes) {
        match &vote.statement {
            Statement::Knows(known) if **known == *outline => _ = backers.insert(vote.signer),
            Statement::Knows(known) => referrals.push((vote.signer, &known.voters)),
            Statement::Refers { to, .. } => referrals.push((vote.signer, to)),
            _ => {}
        }
    }
    let has_majority = |voters: &[Seat], backers: &BTreeSet<_>| {
        2 * voters.iter().filter(|seat| backers.contains(&seat.node)).count() > voters.len()
    };
    let live = || map.charter.with_role(Role::Node).filter(|&node| map.layout.is_live(node));
    loop {
        if map.overlapping(&outline.span).all(|id| has_majority(&map.voters(id), &backers))
            || 2 * live().filter(|node| backers.contains(node)).count() > live().count()
        {
            return true;
        }
        // A range that was last seen with most of its voters retired has been rebuilt from the others, if at all.
        let speak_for = |voters: &[Seat]| {
            let left = || voters.iter().filter(|seat| map.charter.role(seat.node).is_some());
            let is_lost = (1..=voters.len() / 2).contains(&left().count());
            has_majority(voters, &backers) || (is_lost && left().all(|seat| backers.contains(&seat.node)))
        };
        let more: Vec<_> = referrals.extract_if(.., |it| speak_for(it.1)).map(|it| it.0).collect();
        if more.is_empty() {
            return false;
        }
        backers.extend(more);
    }
}

fn adopt(edit: &mut Edit<'_>, old: RangeId, row: &[Outline]) {
    let (first, mut keys) = (&row[0], row[0].span.clone());
    keys.end.clone_from(&row[row.len() - 1].span.end);
    merges::part(edit, old);
    for upper in Vec::from_iter(edit.map.overlapping(&keys).skip(1)) {
        merges::absorb(edit, old, upper);
    }
    let origin = match edit.map.rebuilt_from(old) {
        _ if first.version > 0 => None,
        origin if first.range == old => origin,
        _ => first
            .voters
            .iter()
            .find(|seat| edit.map.voters(old).iter().any(|it| it.node == seat.node))
            .map(|seat| (old, seat.node)),
    };
    let rests_until = seconds(edit.map.rested_ms());
    edit.change(old, |range| {
        range.rests_until = rests_until;
        let activity = range.activity_mut();
        (activity.order, activity.reason, activity.votes) = Default::default();
        if matches!(activity.tie, Tie::RebuiltFrom(..)) {
            activity.tie = Tie::None;
        }
    });
    if first.range != old {
        succeed(edit, old, first);
    }
    // The others have the first one's window until they draw, and pay for that as a split's child does.
    for Outline { range, span, .. } in &row[1..] {
        splits::create_child(edit, first.range, &span.start, *range, SplitReason::Wish);
        // An outline does not say who chose the boundary, and one that operators chose must stay.
        if edit.map.charter.rules >= RulesVersion::V5 {
            edit.change(*range, |range| range.is_loose = false);
        }
    }
    if let Some((source, survivor)) = origin {
        edit.change(first.range, |range| range.activity_mut().tie = Tie::RebuiltFrom(source, survivor));
    }
    for outline in row {
        edit.change(outline.range, |range| {
            (range.version, range.voters) = (outline.version, outline.voters.iter().copied().collect())
        });
        edit.note(Event::Adopted(outline.range));
    }
    row.iter().filter_map(|outline| outline.begun.as_ref()).for_each(|order| reopen(edit, order));
}

/// Gives a range's place to another that begins at the same key. That one comes of a rebuild if it is at version 0.
/// Otherwise the old one may also have merged away before its keys were split off again.
fn succeed(edit: &mut Edit<'_>, old: RangeId, new: &Outline) {
    let (mut was, rules) = (Range::default(), edit.map.charter.rules);
    edit.change(old, |range| {
        was = range.clone();
        if new.version == 0 {
            (range.voters, range.activity) = Default::default();
        } else {
            *range = Range::merged(range.changed_at, &range.start, rules);
        }
    });
    edit.reserve_ids_below(RangeId(new.range.0 + 1));
    edit.change(new.range, |range| *range = was);
}

/// A frozen range thaws once it has an order and its partner has none. So it gets its order back only together with the
/// range below, or when the map shows that one to have gone on without it.
fn can_reopen(map: &Map, order: &Order) -> bool {
    let Some(lower) = order.partner() else { return true };
    match map.version(lower.range) {
        Some(version) if version == lower.version => {
            map.ranges.neighbours(order.range)[0] == Some(lower.range)
                && map.order(lower.range).is_none_or(|other| other.is_paired_with(order))
        }
        Some(version) => version > lower.version,
        None => map.is_replaced(lower.range),
    }
}

/// Gives again an order that its range has begun, which the range then ends like any other.
fn reopen(edit: &mut Edit<'_>, order: &Order) {
    if !can_reopen(edit.map, order) {
        return;
    }
    edit.order(order.clone());
    if let Some(Partner { range, version }) = order.partner()
        && edit.map.version(range) == Some(version)
    {
        merges::part(edit, range);
        let upper = Partner { range: order.range, version: order.version };
        let end = edit.map.span(order.range).and_then(|span| span.end);
        edit.order(Order { range, version, task: Task::Absorb { upper, end } });
    }
}

/// See [`Map::unlisted`].
pub fn unlisted(map: &Map) -> impl Iterator<Item = (RangeId, RangeId)> {
    map.ranges.index().outlined.iter().filter_map(|&id| {
        let range = map.ranges.get(id)?;
        let others = range.outlines().map(|(_, outline)| outline.range);
        Some((id, others.filter(|&other| is_unused(map, range, other)).min()?))
    })
}

fn is_unused(map: &Map, host: &Range, id: RangeId) -> bool {
    let is_promised =
        host.order().is_some_and(|order| matches!(order.task, Task::Split { child, .. } if child == id));
    map.ranges.slot(id) == Some(&Range::default()) && !is_promised
}

pub fn is_outlined_in(map: &Map, range: &Range, id: RangeId) -> bool {
    is_unused(map, range, id) && range.outlines().any(|(_, outline)| outline.range == id)
}

/// A range that began and ended on the discarded branch, of which a node that was away still has a copy. If it lived, some
/// voter of the range that has its keys would be past the map. Each of those must say that it is not, or else hold such a
/// copy and be past nothing.
fn find_outlived(map: &Map, id: RangeId) -> Option<(RangeId, Bytes)> {
    let range = map.ranges.get(id)?;
    let is_past = |(signer, outline)| range.seat_of(signer).is_some() && supersedes(map, id, range, outline);
    let is_outlived = |ended: RangeId| {
        let statement = Statement::Outlives { range: id, version: range.version, ended };
        let has_said = |node| range.votes().iter().any(|it| it.signer == node && it.statement == statement);
        let holds = |node| range.outlines().any(|(signer, it)| (signer, it.range) == (node, ended));
        range.nodes().filter(|&node| has_said(node)).count() >= range.majority()
            && range.nodes().all(|node| has_said(node) || holds(node) || !map.layout.is_live(node))
            && is_unused(map, range, ended)
    };
    let named =
        |vote: &Vote| if let Statement::Outlives { ended, .. } = vote.statement { Some(ended) } else { None };
    let ended = range.votes().iter().filter_map(named).find(|&ended| is_outlived(ended))?;
    let (_, outline) =
        range.outlines().find(|(_, it)| it.range == ended && !is_promised_elsewhere(map, it))?;
    (!range.outlines().any(is_past)).then(|| (ended, outline.span.start.clone()))
}

fn end_outlived(edit: &mut Edit<'_>, host: RangeId, ended: RangeId, start: &[u8]) {
    let rules = edit.map.charter.rules;
    edit.change(ended, |range| *range = Range::merged(range.changed_at, start, rules));
    let is_about_it = |vote: &Vote| match &vote.statement {
        Statement::Knows(outline) => outline.range == ended,
        statement => matches!(statement, Statement::Outlives { .. }),
    };
    edit.annotate(host, |range| range.activity_mut().votes.retain(|vote| !is_about_it(vote)));
}
