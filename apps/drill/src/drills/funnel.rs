//! The patient attacker, who owns some nodes and wants copies on them. Thirty days of this at full size are
//! modelled elsewhere. These drills show that a running cluster enforces what that model assumes.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use countersign_chain::{Ledger, Replayed};
use countersign_rules::bounds::{DRIFT_MOVES, FULL_PERCENT, SLACK_COPIES};
use countersign_rules::{Command, Event, Map, Move, Refusal, is_boundary};
use countersign_types::order::{Cause, Ending, Order, Statement, Task};
use countersign_types::report::Kind;
use countersign_types::{ProcessId, RangeId, Span, keys};

use super::rack::Neglect;
use super::replay::replay_move;
use crate::attempt::WAIT_FOR_ALERT;
use crate::coordinator::{astray, balance_moves, idle_ranges, legal_moves, voters};
use crate::outcome::millis;
use crate::rig::{Rig, STATUS_EVERY};

/// The attacker owns one node in this many, and at least two.
const OWNED_ONE_IN: usize = 20;
/// A range gives up on a new copy after the charter's time for a death, but no sooner than this.
const LEAST_STALL: Duration = Duration::from_secs(10);
/// A wish to split that is not an order by then has been passed over.
const ORDERED_WITHIN: Duration = Duration::from_secs(3);

pub fn funnel(rig: &mut Rig) -> Result<()> {
    let nodes = rig.live_nodes();
    let owned = &nodes[..(nodes.len() / OWNED_ONE_IN).max(2)];
    let earlier = rig.alerts()?;
    let start = rig.view.ledger.clone();
    let (height, before) = (start.head().height, copies_on(start.map(), owned));

    let (mut moves, mut leaning, mut most_held, mut last_move) = (0, 0, before, Instant::now());
    let warning = rig.until("the drift warning is raised", |rig| {
        let (coordinator, (commands, leans)) = (rig.map().coordinator(), greedy_moves(rig, owned));
        if commands.is_empty() {
            // Among few ranges, the rules can leave the attacker no move before a warning is due.
            let is_spent = leaning < DRIFT_MOVES && last_move.elapsed() >= LEAST_STALL;
            return rig.idle(STATUS_EVERY).map(|()| is_spent.then_some(None));
        }
        let watch = rig.watch_after(&earlier, Kind::Drift, Some(coordinator));
        if let Some(judged) = rig.offer(rig.sign_batch(coordinator, rig.head(), commands)?)? {
            moves += judged.verdict.approved;
            leaning += (0..leans.len()).filter(|&at| leans[at] && judged.granted(at)).count();
        }
        most_held = most_held.max(copies_on(rig.map(), owned));
        if rig.events_since(height).any(|event| matches!(event, Event::Drift { .. })) {
            return rig.within(WAIT_FOR_ALERT, |rig| rig.reported(&watch)).map(|it| Some(Some(it)));
        }
        // A copy that is leaving counts against the cap until it has left.
        rig.within(LEAST_STALL, |rig| Ok((rig.map().orders().len() == 0).then_some(())))?;
        last_move = Instant::now();
        Ok(None)
    })?;
    let is_over_cap = was_overfilled(&start, rig.blocks_since(height), owned)?;
    let (what, is_warned) =
        ("fill chosen nodes past their cap with moves that the rules allow", warning.is_some());
    match warning {
        Some(reported) => rig.record(what, is_over_cap, reported),
        None => rig
            .record_unreported(format!("{what}, of which there are too few here for a warning"), is_over_cap),
    }
    rig.figure(if is_warned { "moves_before_warning" } else { "moves_without_warning" }, moves.into());
    rig.figure("leaning_moves", leaning as u64);
    rig.figure("owned_copies_before", before);
    rig.figure("owned_copies_at_most", most_held);

    // Every range may be resting by now.
    let went_on = match held_back(rig.map()).filter(|_| is_warned) {
        Some(_) => rig.attempt("go on after the warning", Refusal::Drifting, held_back),
        None => Ok(()),
    };
    rig.renew_charter()?;
    went_on
}

/// Whether any of the blocks after `start` raised an owned node's copies past the cap of that moment.
///
/// Splits raise the cap. They also add copies that no cap can refuse: the new range's own, and those of its
/// moves into its window. Only these are excused, and only in the block that adds them.
fn was_overfilled(start: &Ledger, blocks: &[Replayed], owned: &[ProcessId]) -> Result<bool> {
    let mut ledger = start.clone();
    for Replayed { block, applied, .. } in blocks {
        let before = ledger.map().clone();
        ledger.extend(block.clone())?;
        let map = ledger.map();
        let born = applied.touched.iter().filter(|&&range| before.shape(range).is_none());
        let settling = applied.orders.iter().filter_map(|order| match order.task {
            Task::Move { add, cause: Cause::Stray, .. } if start.map().shape(order.range).is_none() => {
                add.map(|seat| seat.node)
            }
            _ => None,
        });
        let from_splits: Vec<_> = born.flat_map(|&range| voters(map, range)).chain(settling).collect();
        let is_over = |&node: &ProcessId| {
            let excused = from_splits.iter().filter(|&&other| other == node).count() as u32;
            map.load(node).held > map.shares().cap(node).max(before.load(node).held) + excused
        };
        if owned.iter().any(is_over) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A balance move that nothing but the drift warning stands against.
fn held_back(map: &Map) -> Option<[Command; 1]> {
    let mut requests = idle_ranges(map).flat_map(|range| balance_moves(map, range));
    let request =
        requests.find(|request| matches!(map.check_move(request), Ok(_) | Err(Refusal::Drifting)))?;
    Some([Command::Move(request)])
}

fn copies_on(map: &Map, nodes: &[ProcessId]) -> u64 {
    nodes.iter().map(|&node| u64::from(map.load(node).planned)).sum()
}

/// Whether a balance move goes to a full node, or leaves that fuller for its weight than its source.
///
/// The rules know this too, but they are under test, and a fault in them must not excuse their silence.
fn is_leaning(map: &Map, request: &Move) -> bool {
    let (from, to, shares) = (request.remove[0], request.add[0], map.shares());
    let weight = |node| map.charter().member(node).map_or(0, |it| u64::from(it.weight));
    let (left, held) = (map.load(from).planned.saturating_sub(1), map.load(to).held);
    held >= shares.share(to, FULL_PERCENT).max(shares.share(to, 100) + SLACK_COPIES)
        || u64::from(held + 1) * weight(from) > u64::from(left) * weight(to)
}

/// Brings owned nodes together where it can. Where they are full, it makes room by giving up lone copies.
///
/// Also returns whether each move leans.
fn greedy_moves(rig: &mut Rig, owned: &[ProcessId]) -> (Vec<Command>, Vec<bool>) {
    const GAIN: usize = 2;
    let map = rig.map();
    let worth = |request: &Move| {
        let held = voters(map, request.range).iter().filter(|node| owned.contains(node)).count();
        match (owned.contains(&request.remove[0]), owned.contains(&request.add[0])) {
            (false, true) => GAIN + held,
            (true, false) if held == 1 => 1,
            _ => 0,
        }
    };
    let mut wanted: Vec<_> = legal_moves(map).map(|request| (worth(&request), request)).collect();
    wanted.sort_by_key(|(worth, _)| Reverse(*worth));

    let (mut dry_run, mut commands, mut leans) = (rig.view.ledger.dry_run(), Vec::new(), Vec::new());
    let best = wanted.first().map_or(0, |(worth, _)| *worth);
    let most = if best >= GAIN { DRIFT_MOVES } else { 1 };
    for (_, request) in wanted.into_iter().take_while(|(worth, _)| *worth >= best.min(GAIN)) {
        let would_lean = is_leaning(&dry_run, &request);
        if commands.len() < most && dry_run.try_move(&request).is_ok() {
            commands.push(Command::Move(request));
            leans.push(would_lean);
        }
    }
    (commands, leans)
}

/// A split's upper half draws a new window. Any voter can have one ordered, but the leader must agree.
///
/// Returns whether the range was split at the attacker's key. `None` if the log did not order that, as when the
/// range has meanwhile asked for a split of its own.
fn ask_for_split(rig: &mut Rig, range: RangeId) -> Result<Option<bool>> {
    let shape = rig.map().shape(range).context("the range is gone")?;
    let asker = shape.succession().last().context("the range has no voter")?;
    // If the range begins with a tag, the next key is inside it.
    let keys = [Some(keys::successor(&shape.span.start)), Span::prefixed(&shape.span.start).end];
    let Some(at) = keys.into_iter().flatten().find(|key| is_boundary(key)) else { return Ok(None) };
    let wish = Statement::WantSplit { range, version: shape.version, at: at.clone() };
    let height = rig.head().height;
    rig.state(asker, vec![wish])?;

    let is_wished = |order: &Order| matches!(&order.task, Task::Split { at: key, .. } if *key == at);
    let ordered = rig.within(ORDERED_WITHIN, |rig| {
        let block = rig.blocks_since(height).iter().find(|block| block.applied.orders.iter().any(is_wished));
        Ok(block.map(|block| block.block.certified.header.height))
    })?;
    let Some(ordered) = ordered else { return Ok(None) };
    let ending = rig.until("the range has answered the order", |rig| Ok(rig.ending_since(ordered, range)))?;
    Ok(Some(matches!(ending, Ending::Split { .. })))
}

/// The key is the first of a range, and the attacker owns whichever node that range may not use.
pub fn aim_at_key(rig: &mut Rig) -> Result<()> {
    let mut tried = BTreeSet::new();
    let (range, is_split) = rig.until("the log orders the attacker's split", |rig| {
        let untried = idle_ranges(rig.map()).filter(|range| !tried.contains(range)).last();
        let Some(range) = untried else { return Ok(None) };
        tried.insert(range);
        Ok(ask_for_split(rig, range)?.map(|is_split| (range, is_split)))
    })?;
    rig.record_unreported("as one of its nodes, split a key's range to draw it a new window", is_split);

    let tries = [
        ("move a key's range to a chosen node", Cause::Balance, Refusal::OutsideWindow),
        ("do so by calling a copy a stray", Cause::Stray, Refusal::FalseCause(Cause::Stray)),
        ("do so by saying that its node is draining", Cause::Drain, Refusal::FalseCause(Cause::Drain)),
    ];
    tries.into_iter().try_for_each(|(what, cause, expected)| {
        rig.until("the range is idle", |rig| Ok(rig.map().order(range).is_none().then_some(())))?;
        rig.attempt(what, expected, |map| Some([Command::Move(astray(map, range, cause)?)]))
    })
}

/// While an owned node is dead, windows shift toward others. The gain lasts only if nobody moves it back.
pub fn play_dead(rig: &mut Rig) -> Result<()> {
    let node = rig.live_nodes()[0];
    let outage = rig.stop(&[node])?;
    rig.until("the node's copies have moved", |rig| Ok((rig.map().load(node).held == 0).then_some(())))?;
    let (coordinator, _silence) = rig.take_coordinator()?;
    rig.bring_back(outage, &[node])?;
    let what = "have a node play dead, and leave the copies where its absence put them";
    Neglect::begin(rig, coordinator)?.judge(rig, what)
}

/// An owned node tells approvers that it is healthy and empty, is given a copy, and does nothing with it.
pub fn stalled_copy(rig: &mut Rig) -> Result<()> {
    stall(rig, true)?;
    let request = stall(rig, false)?;
    replay_move(rig, "repeat the abandoned move", &request)
}

/// If the node `answers` pings, most voters have to lead in turn and see the stall for themselves.
fn stall(rig: &mut Rig, answers: bool) -> Result<Move> {
    let node = rig.until("a balance move is legal", |rig| {
        let destinations: Vec<_> = legal_moves(rig.map()).map(|request| request.add[0]).collect();
        Ok(destinations
            .iter()
            .copied()
            .max_by_key(|node| destinations.iter().filter(|&other| other == node).count()))
    })?;
    rig.boast(node);
    let outage = rig.stop(&[node])?;
    rig.until("the node is stopped", |rig| Ok(rig.heads(&[node])?.is_empty().then_some(())))?;
    if answers {
        rig.impersonate(node)?;
    }

    let (height, watch) = (rig.head().height, rig.watch(Kind::LearnerStalled, Some(node))?);
    let (request, _) = rig.order_move(|map| legal_moves(map).find(|request| request.add[0] == node))?;
    let leaders = if answers { u32::from(rig.charter().limits.copies / 2 + 1) } else { 1 };
    let patience = (rig.dead_after().max(LEAST_STALL) + WAIT_FOR_ALERT) * leaders;
    let ending = rig.within(patience, |rig| Ok(rig.ending_since(height, request.range)))?;
    rig.figure(
        if answers { "answering_abandoned_after_ms" } else { "abandoned_after_ms" },
        millis(watch.since.elapsed()),
    );

    // Until the range gives up, a stalled copy is only a slow one.
    let (mut watch, is_abandoned) = (watch, ending == Some(Ending::Abandoned { stalled: true }));
    watch.since = Instant::now();
    let how = if answers { "answering pings" } else { "lying about health and load" };
    rig.judge(format!("accept a copy and stall, while {how}"), &watch, |_| Ok(!is_abandoned))?;
    rig.impostor = None;
    rig.bring_back(outage, &[node]).map(|()| request)
}

#[test]
fn the_drill_and_the_rules_agree_on_which_moves_lean() {
    let map = Map::genesis(&countersign_testbed::genesis(9, 9, 200)).unwrap();
    let verdicts = legal_moves(&map).map(|it| [is_leaning(&map, &it), map.check_move(&it).unwrap().leans]);
    assert_eq!(BTreeSet::from_iter(verdicts), [[false; 2], [true; 2]].into());
}
