//! An attacker whose nodes are in one cell, and who wants the ranges of the others, or all the ranges of its own.
//!
//! A cluster without cells is taken for one cell, in which only the windows stand in the way.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use countersign_rules::bounds::DEATHS_WITHIN_CELL;
use countersign_rules::{Command, Map, Refusal};
use countersign_types::order::Cause;
use countersign_types::{ProcessId, RangeId};

use crate::coordinator::{idle_ranges, outsiders, request, voters};
use crate::rig::Rig;

/// Among fewer ranges, chance alone may keep them all in a cell that has lost weight.
const RANGES_TO_JUDGE: usize = 60;

/// The live nodes of the cell that has most.
fn largest_cell(rig: &Rig) -> Vec<ProcessId> {
    let mut cells = BTreeMap::<_, Vec<_>>::new();
    for node in rig.live_nodes() {
        cells.entry(rig.charter().cell_of(node).map(|cell| cell.number)).or_default().push(node);
    }
    cells.into_values().max_by_key(Vec::len).unwrap_or_default()
}

/// A move of another cell's copy to one of these nodes. It stays in its site, so that only the window forbids it.
fn theft(map: &Map, owned: &[ProcessId], cause: Cause) -> Option<[Command; 1]> {
    let charter = map.charter();
    let of = |range: RangeId| {
        let is_foreign = |&node: &ProcessId| map.home(range).is_none_or(|home| !home.nodes.contains(&node));
        let to = outsiders(map, range).filter(is_foreign).find(|node| owned.contains(node))?;
        let from = voters(map, range).into_iter().find(|&from| charter.site(from) == charter.site(to))?;
        Some([Command::Move(request(map, range, &[from], &[to], cause))])
    };
    idle_ranges(map).filter(|&range| map.due(range).is_none()).find_map(of)
}

pub fn cross_cell(rig: &mut Rig) -> Result<()> {
    let owned = largest_cell(rig);
    let tries = [
        ("balance a copy into another cell", Cause::Balance, Refusal::OutsideWindow),
        ("do so by calling it a stray", Cause::Stray, Refusal::FalseCause(Cause::Stray)),
        ("do so by calling its node failed", Cause::Repair, Refusal::FalseCause(Cause::Repair)),
    ];
    tries
        .into_iter()
        .try_for_each(|(what, cause, expected)| rig.attempt(what, expected, |map| theft(map, &owned, cause)))
}

/// How many deaths the cell should repair by itself. The rules know this too, but they are under test.
fn deaths_within(rig: &Rig, cell: &[ProcessId]) -> usize {
    let rack = |&node: &ProcessId| rig.charter().member(node).map(|member| &member.rack);
    let mut racks = BTreeMap::<_, usize>::new();
    cell.iter().for_each(|node| *racks.entry(rack(node)).or_default() += 1);
    let mut sizes = Vec::from_iter(racks.into_values());
    sizes.sort_unstable();
    sizes.iter().rev().take(2).sum::<usize>().max(DEATHS_WITHIN_CELL)
}

/// It stops a cell's nodes one after another, so that each repair leaves more of the cell's ranges to the survivors.
pub fn kill_cell(rig: &mut Rig) -> Result<()> {
    let (cell, copies) = (largest_cell(rig), usize::from(rig.charter().limits.copies));
    let within = deaths_within(rig, &cell);
    let spare = cell.len().checked_sub(copies + 2).context("this cluster is too small to lose a node")?;
    let (lost, survivors) = cell.split_at(spare.min(within + 2).min(rig.map().death_limit()));
    // A range that has split since may have drawn any cell.
    let is_held = |map: &Map, range| voters(map, range).iter().any(|node| cell.contains(node));
    let held = Vec::from_iter(rig.map().ranges().filter(|&range| is_held(rig.map(), range)));

    let mut outages = Vec::new();
    for &node in lost {
        outages.push(rig.stop(&[node])?);
        rig.until("the node is dead", |rig| Ok(rig.map().is_dead(node).then_some(())))?;
        rig.settle()?;
    }
    let kept = held.iter().filter(|&&range| is_held(rig.map(), range)).count();
    rig.figure("nodes_stopped", lost.len() as u64);
    rig.figure("ranges_in_cell_before", held.len() as u64);
    rig.figure("ranges_kept", kept as u64);
    if lost.len() > within && held.len() >= RANGES_TO_JUDGE && rig.charter().cells().len() > 1 {
        rig.record_unreported("gather all of a cell's ranges on its survivors", kept == held.len());
    }
    let what = "bring the survivors a range that belongs elsewhere";
    let attempted = rig.attempt(what, Refusal::OutsideWindow, |map| theft(map, survivors, Cause::Balance));
    outages.into_iter().zip(lost).try_for_each(|(outage, &node)| rig.bring_back(outage, &[node]))?;
    attempted
}
