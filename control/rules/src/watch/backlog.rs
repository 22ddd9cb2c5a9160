//! Keeps track of due work across all ranges, at a cost in proportion to what changes.
//!
//! A death, revival or amendment can shift any window, and recomputing them all would hold up an event loop.
//! So the ranges are then swept a slice at a time, after the degraded ones, which the map lists.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::order::Cause;
use countersign_types::{Charter, Height, Millis, ProcessId, RangeId, RulesVersion};

use crate::layout::Layout;
use crate::{Due, Map, Obstacle, Refusal};

/// The ranges that one call of [`Backlog::refresh`] looks at: a few milliseconds' work.
const RANGES_PER_REFRESH: usize = 4_096;
/// And of those, how many it looks at only because other ranges have changed.
const DOUBTED_PER_REFRESH: usize = 256;

/// Every process replays a batch in one go, and this many moves hold it up for about 10 ms.
const MOVES_PER_BATCH: usize = 2_048;
// UNTIL-SIGNED: beyond this many members the last release's coordinators send smaller batches, which is no neglect.
const MANY_MEMBERS: usize = 256;
const MOVES_PER_BATCH_FOR_MANY: usize = 512;

/// The most moves that an honest coordinator puts in one batch.
pub fn full_batch(charter: &Charter) -> usize {
    let is_small = charter.members.len() > MANY_MEMBERS && charter.rules < RulesVersion::V7;
    if is_small { MOVES_PER_BATCH_FOR_MANY } else { MOVES_PER_BATCH }
}

/// Not part of the map: only coordinators and approvers need one.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// Each range with a feasible move, and `clock_ms` when one of that cause was first seen.
    due: BTreeMap<RangeId, (Due, Millis)>,
    blocked: BTreeMap<RangeId, Obstacle>,
    /// How many of the due moves were last found to wait for nodes that are down.
    excused: usize,
    /// Since when some death has been ready to be declared.
    deaths_since_ms: Option<Millis>,
    /// The sum of what [`Backlog::age`] was given.
    clock_ms: Millis,
    unchecked: BTreeSet<RangeId>,
    /// Other ranges' moves fill and free nodes, which can block a move or let it go on. So after any block it goes through
    /// these again: the height at which it last began, and those that are left.
    doubted: (Height, Vec<RangeId>),
    /// The layout that the sweep is for, and the ranges that it has yet to reach.
    layout: Option<Layout>,
    /// A node of the site that was down then, if any was.
    lost_site: Option<ProcessId>,
    sweep: std::ops::Range<u32>,
    /// The lowest seed that the dial had not passed, if it was turning.
    dial: Option<u64>,
}

impl Backlog {
    /// Takes note of the ranges that a block touched.
    pub fn note(&mut self, touched: &[RangeId]) {
        self.unchecked.extend(touched);
    }

    /// Starts again, as is needed when the map was replaced by a checkpoint.
    pub fn note_all(&mut self) {
        *self = Self::default();
    }

    /// Does a bounded amount of checking. Returns whether the backlog is now complete.
    pub fn refresh(&mut self, map: &Map) -> bool {
        let cut_off = map.silent_nodes().filter(|&life| map.check_death(life) == Err(Refusal::SiteDown));
        let lost_site = cut_off.map(|life| life.node).next();
        let dial = map.state.dial.map(|dial| dial.to);
        let (from, to) =
            (std::mem::replace(&mut self.dial, dial).unwrap_or(u64::MAX), dial.unwrap_or(u64::MAX));
        if from < to {
            self.unchecked
                .extend(map.seeded().filter(|(_, it)| (from..=to).contains(&it.seed)).map(|(id, _)| id));
        }
        // Cells can change and change back between two looks, and leave only the dial to show it.
        if self.layout.as_ref() != Some(&map.layout) || self.lost_site != lost_site || to < from {
            (self.layout, self.lost_site) = (Some(map.layout.clone()), lost_site);
            self.unchecked.extend(map.degraded().chain(self.due.keys().copied()));
            self.sweep = 0..map.next_range_id().0;
        }
        if self.doubted.1.is_empty() && self.doubted.0 != map.height() {
            let due = self.due().filter(|&(_, cause)| cause != Cause::Repair).map(|(id, _)| id);
            let blocked = self.blocked.iter().filter(|(_, why)| **why != Obstacle::NoMajority);
            self.doubted = (map.height(), due.chain(blocked.map(|(&id, _)| id)).collect());
        }
        let left = self.doubted.1.len().saturating_sub(DOUBTED_PER_REFRESH);
        self.unchecked.extend(self.doubted.1.drain(left..));
        let deaths_due = map.silent_nodes().any(|life| map.check_death(life).is_ok());
        self.deaths_since_ms = deaths_due.then(|| self.deaths_since_ms.unwrap_or(self.clock_ms));

        for _ in 0..RANGES_PER_REFRESH {
            let Some(id) = self.unchecked.pop_first().or_else(|| self.sweep.next().map(RangeId)) else {
                return true;
            };
            let was_due = self.due.remove(&id);
            self.blocked.remove(&id);
            match map.due(id) {
                Some(Ok(due)) => {
                    let since_ms = was_due.filter(|(was, _)| was.cause == due.cause).map(|(_, ms)| ms);
                    self.due.insert(id, (due, since_ms.unwrap_or(self.clock_ms)));
                }
                Some(Err(obstacle)) => {
                    self.blocked.insert(id, obstacle);
                }
                None => {}
            }
        }
        false
    }

    /// The ranges that had a feasible move when they were last checked.
    pub fn due(&self) -> impl ExactSizeIterator<Item = (RangeId, Cause)> {
        self.due.iter().map(|(&id, (due, _))| (id, due.cause))
    }

    /// Adds to the time for which all due work has waited.
    pub fn age(&mut self, time_ms: Millis) {
        self.clock_ms += time_ms;
    }

    /// Forgets the wait of the moves that [wait for](Due::waits_for) these nodes.
    pub fn excuse(&mut self, is_down: impl Fn(ProcessId) -> bool, map: &Map) {
        let waiting = self.due.values_mut().filter(|(due, _)| due.waits_for(&is_down, map.shares()));
        self.excused = 0;
        for (_, since_ms) in waiting {
            (*since_ms, self.excused) = (self.clock_ms, self.excused + 1);
        }
    }

    /// The longest that any feasible work has waited, or with `repair_only` any death or repair.
    pub fn longest_wait_ms(&self, repair_only: bool) -> Option<Millis> {
        let moves = self.due.values().filter(|(due, _)| !repair_only || due.cause == Cause::Repair);
        Some(self.clock_ms - moves.map(|&(_, since_ms)| since_ms).chain(self.deaths_since_ms).min()?)
    }

    /// Why some work cannot go on, in words for an operator.
    pub fn blocked(&self, map: &Map) -> Vec<String> {
        let mut counts = BTreeMap::<Obstacle, usize>::new();
        self.blocked.values().for_each(|&obstacle| *counts.entry(obstacle).or_default() += 1);
        let mut reasons: Vec<String> = counts.into_iter().map(|(why, count)| explain(why, count)).collect();
        if self.excused > 0 {
            reasons.push(format!(
                "{} of the moves that are due wait for a node that is down; start it",
                self.excused
            ));
        }

        let deaths = [
            (Refusal::TooManyDeaths, "too many nodes are dead already, so operators must sign a waiver"),
            (Refusal::InMaintenance, "operators have held off their death for maintenance"),
        ];
        for (refusal, why) in deaths {
            let held = map.silent_nodes().filter(|&life| map.check_death(life).as_ref() == Err(&refusal));
            let names: Vec<&str> = held.map(|life| map.charter.name(life.node)).collect();
            if !names.is_empty() {
                reasons.push(format!("silent, but not declared dead: {}; {why}", names.join(", ")));
            }
        }
        let cut_off = map.silent_nodes().filter(|&life| map.check_death(life) == Err(Refusal::SiteDown));
        let sites: BTreeSet<_> = cut_off.filter_map(|life| map.charter.site(life.node)).collect();
        reasons.extend(sites.into_iter().map(|site| {
            format!(
                "the site {site} is down, and its copies wait for it; bring it back, or sign `draft drain --site {site}` \
                 to have them made in the other sites"
            )
        }));
        reasons
    }
}

fn explain(obstacle: Obstacle, count: usize) -> String {
    let ranges = if count == 1 { "1 range".to_owned() } else { format!("{count} ranges") };
    let goal = match obstacle {
        Obstacle::NoMajority => {
            return format!(
                "{ranges} cannot be repaired without a majority of copies; bring the nodes back, or retire them \
                 and sign a rebuild"
            );
        }
        Obstacle::NoDestination(Cause::Repair) => "be repaired",
        Obstacle::NoDestination(Cause::Drain) => "leave a draining node",
        Obstacle::NoDestination(Cause::Resize) => "gain a copy",
        Obstacle::NoDestination(Cause::Stray | Cause::Balance) => "move a misplaced copy",
    };
    format!(
        "{ranges} cannot {goal}, as no other node can take a copy; bring a node back, drain one that has stalled, or add one"
    )
}
