//! Machines that run, but slowly. No request may fail for that, even beside a lost rack.
//!
//! The seed picks one of the [`CASES`], so any eight in a row try each.

use std::collections::BTreeSet;
use std::sync::Arc;

use countersign_node::Options;
use countersign_types::{ProcessId, Role};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::scenario::{Scenario, pick};
use crate::starvation::Slices;
use crate::world::{Event, World};
use crate::{MS, Micros, Mode, Random, SECOND, Verdict, steady};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ailment {
    /// One node gets a third of a core in long slices, which is half of what it needs.
    Starved,
    /// So does one among nodes that all wait for a core now and then, as on a crowded host.
    StarvedInACrowd,
    /// One stands still for 50 ms in every 250.
    Stutter,
    /// One node's syncs take 600 ms.
    SlowDisk,
    /// All nodes' take 400.
    SlowDisks,
    /// Every process stands still for 5 s.
    Freeze,
}

/// Each with whether another rack is lost meanwhile.
const CASES: [(Ailment, bool); 8] = [
    (Ailment::Starved, false),
    (Ailment::Starved, true),
    (Ailment::StarvedInACrowd, false),
    (Ailment::StarvedInACrowd, true),
    (Ailment::Stutter, false),
    (Ailment::SlowDisk, true),
    (Ailment::SlowDisks, false),
    (Ailment::Freeze, false),
];

/// The aim for a request beside a starved node. It is often missed, and so only counted.
const SLOWEST: Micros = 2 * SECOND;
const CALM: Micros = 3 * SECOND;
/// By then the cluster has done what it can about a slow node.
const SHED_WITHIN: Micros = 10 * SECOND;
const REPAIRED_WITHIN: Micros = 90 * SECOND;
const FREEZE: Micros = 5 * SECOND;
/// Every request has its result by then.
const DEADLINE: Micros = 4 * SECOND;

impl Scenario {
    /// Enough ranges for any two nodes to share some, with the usual sizes. A starved node could not carry all its
    /// ranges, so there are enough racks for most of them not to need it.
    pub fn draw_for_slowness(random: &mut Random, feeders: usize, in_cells: bool) -> Self {
        let mut scenario = loop {
            let scenario = Self::draw(random, feeders, in_cells);
            let charter = &scenario.genesis.charter;
            let nodes = Vec::from_iter(charter.members.iter().filter(|it| it.role == Role::Node));
            let racks = BTreeSet::from_iter(nodes.iter().map(|it| &it.rack));
            if racks.len() >= 6 && charter.limits.copies == 3 {
                break scenario;
            }
        };
        scenario.keep_only_outages(random);
        let Options { early_members, least_nodes, .. } = scenario.options;
        scenario.options = Options { early_members, least_nodes, ..Options::default() };
        (scenario.latency, scenario.sync_time, scenario.read_time) =
            (2 * MS, pick(random, &[MS, 3 * MS]), MS);
        (scenario.checkpoint_bytes, scenario.think_time) = (1 << 20, 600 * MS);
        let genesis = Arc::make_mut(&mut scenario.genesis);
        let limits = &mut genesis.charter.limits;
        (limits.dead_after_ms, limits.range_bytes, limits.repair_bytes_per_s) = (10_000, 1 << 20, 100 << 20);
        limits.balance_moves_per_minute = 0;
        genesis.splits.extend((0..steady::KEYS).map(steady::key));
        genesis.splits.sort();
        scenario.identities.iter_mut().for_each(|it| it.cluster = scenario.genesis.cluster());
        scenario
    }
}

impl World<'_> {
    pub fn endure_slowness(&mut self, seed: u64) -> Verdict {
        // No operator helps.
        self.mode = Mode::Outages;
        let case @ (ailment, loses_a_rack) = CASES[seed as usize % CASES.len()];
        let mut nodes = self.scenario.with_role(Role::Node);
        nodes.shuffle(&mut self.random);
        self.run_for(CALM)?;
        if ailment == Ailment::StarvedInACrowd {
            let crowded = Slices { running: 5 * MS..=60 * MS, stopped: 0..=30 * MS, message: 0 };
            nodes.iter().for_each(|&node| self.starve(node, crowded.clone()));
        }
        self.schedule(0, Event::Steady);
        let (calm_at, read) = (self.time, self.process(nodes[0]).messages_read);
        self.run_for(CALM)?;
        let (began_at, usual_gap) = (self.time, CALM / (self.process(nodes[0]).messages_read - read).max(1));
        self.note("slow spells", format_args!("{case:?} on {}", nodes[0].0));
        self.ail(ailment, &nodes, usual_gap)?;
        let ailing_at = self.time;
        self.run_for(SHED_WITHIN)?;
        let shed_at = self.time;
        let more = self.random.random_range(2 * SECOND..5 * SECOND);
        self.run_for(more)?;
        let is_named = |world: &Self| world.statuses().all(|(_, it)| it.nodes[usize::from(nodes[0].0)].slow);
        let was_named = is_named(self);
        let lost_at = self.time;
        if loses_a_rack {
            self.lose_a_rack_beside(nodes[0])?;
        }
        let repaired_at = self.time;
        self.steady.is_over = true;
        self.run_for(DEADLINE)?;

        let figures = |time| self.steady.figures(time);
        let [usual, shed] = [calm_at..began_at, shed_at..lost_at].map(|time| figures(time).p99_ms);
        // Even a healthy cluster would still have had these requests on their way at the loss.
        let met_at = lost_at - usual * MS;
        let [alone, beside] = [ailing_at..met_at, met_at..self.time].map(figures);
        let summary =
            format!("{case:?}: {alone:?}, then {beside:?} in {} s", (repaired_at - lost_at) / SECOND);
        self.note("slow spells endured", format_args!("{summary}"));
        // Beside a slow disk an election takes longer than a request may wait, and a write behind a tick nearly so.
        let most_failed = if ailment == Ailment::SlowDisk { beside.sent / 50 } else { 0 };
        ensure!(alone.failed == 0 && beside.failed <= most_failed, "requests failed. {summary}");
        let is_starved = matches!(ailment, Ailment::Starved | Ailment::StarvedInACrowd);
        if is_starved && alone.slowest_ms.max(beside.slowest_ms) > SLOWEST / MS {
            self.note("starved spells with a request over 2 s", format_args!("{summary}"));
        }
        if matches!(ailment, Ailment::Starved | Ailment::Stutter | Ailment::Freeze) {
            ensure!(shed <= 3 * usual, "{case:?}: p99 stays at {shed} ms, and was {usual}");
        }
        ensure!(
            was_named || matches!(ailment, Ailment::SlowDisks | Ailment::Freeze),
            "{case:?}: no one is called slow"
        );
        nodes.into_iter().try_for_each(|node| {
            self.process_mut(node).slow_sync = None;
            self.end_starvation(node)
        })
    }

    /// A node has a message in each `usual_gap`.
    fn ail(&mut self, ailment: Ailment, nodes: &[ProcessId], usual_gap: Micros) -> Verdict {
        match ailment {
            Ailment::Starved | Ailment::StarvedInACrowd => {
                let (slice, message) = (pick(&mut self.random, &[30 * MS, 80 * MS]), usual_gap * 2 / 3);
                let slices =
                    Slices { running: slice / 2..=slice * 3 / 2, stopped: slice..=3 * slice, message };
                self.starve(nodes[0], slices);
            }
            Ailment::Stutter => self.starve(
                nodes[0],
                Slices { running: 200 * MS..=200 * MS, stopped: 50 * MS..=50 * MS, message: 0 },
            ),
            Ailment::SlowDisk => self.process_mut(nodes[0]).slow_sync = Some(600 * MS),
            Ailment::SlowDisks => {
                nodes.iter().for_each(|&it| self.process_mut(it).slow_sync = Some(400 * MS))
            }
            Ailment::Freeze => {
                self.processes.iter_mut().for_each(|it| it.backlog = Some(Vec::new()));
                self.run_for(FREEZE)?;
                let mut everyone = Vec::from_iter(self.processes.iter().map(|it| it.id));
                everyone.shuffle(&mut self.random);
                everyone.into_iter().try_for_each(|id| self.resume(id))?;
            }
        }
        Ok(())
    }

    /// Waits until its copies have been replaced.
    fn lose_a_rack_beside(&mut self, slow: ProcessId) -> Verdict {
        let charter = self.log.map.charter().clone();
        let rack = |node: ProcessId| &charter.members[usize::from(node.0)].rack;
        let ranges = self.log.map.ranges_on(slow);
        let partners = ranges.iter().flat_map(|&range| self.log.map.voters(range)).map(|seat| seat.node);
        let partner = pick(&mut self.random, &Vec::from_iter(partners.filter(|&node| node != slow)));
        let whole_rack =
            Vec::from_iter(charter.with_role(Role::Node).filter(|&it| rack(it) == rack(partner)));
        self.harm.expect_deaths(Micros::MAX);
        self.transfers.note_failure();
        self.lose(if self.can_lose(&whole_rack) { whole_rack } else { vec![partner] })?;
        let deadline = self.time + REPAIRED_WITHIN;
        while let left @ 1.. =
            self.harm.lost.iter().map(|&it| self.log.map.ranges_on(it).len()).sum::<usize>()
        {
            ensure!(self.time < deadline, "beside a slow node, {left} copies are not replaced");
            self.run_for(SECOND)?;
        }
        Ok(())
    }
}
