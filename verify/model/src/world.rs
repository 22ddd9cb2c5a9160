//! A cluster's life, a day at a time: failures, growth, and a coordinator that answers them.

use std::collections::{BTreeMap, BTreeSet};

use countersign_coordinator::{Outlook, Planner};
use countersign_rules::bounds::REST_FACTOR;
use countersign_rules::{Applied, Command, Entry, Event, Map, Overfill, Pairing, Unpin};
use countersign_testbed::{Testbed, member};
use countersign_types::order::{Ending, Order, Statement, Task};
use countersign_types::{Millis, ProcessId, RangeId, Role};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Size;
use crate::attacker::{Attacker, Tactics};
use crate::exposure::{Exposure, Owned};

const MINUTE_MS: Millis = 60_000;
pub const DAY_MS: Millis = 24 * 60 * MINUTE_MS;
/// One node fails every day, and a whole rack on these days. Each returns after this long.
const RACK_LOSS_DAYS: [u32; 2] = [8, 22];
const OUTAGE_MS: Millis = 240 * MINUTE_MS;
/// In a cluster with cells, one of them loses half its nodes on these days, one after another.
const CELL_LOSS_DAYS: [u32; 2] = [11, 26];
const NEW_RACK_DAY: u32 = 15;
/// One range in this many splits each day, so the ranges grow by a tenth in a month.
const RANGES_PER_DAILY_SPLIT: usize = 300;
/// So that a move into cells lasts for days, and meets their failures.
const STEPS_BETWEEN_EVENTS: usize = 8;
/// The planner scans about this many ranges at a time.
const RANGES_PER_PLAN: usize = 8_000;

enum Coordinator {
    Honest(Planner),
    Hostile(Attacker),
}

pub struct World {
    pub log: Testbed,
    /// How long after the start the first warning came, of leaning or of a node left full.
    pub warned_ms: Option<Millis>,
    /// When it was first reported that nodes were being paired up.
    pub paired_ms: Option<Millis>,
    /// Whether the cell that loses nodes is the one in which the attacker has most, and not a random one.
    pub stops_nodes: bool,
    /// On this day operators sign cells of this size.
    pub migration: Option<(u32, u16)>,
    pairing: Pairing,
    owned: Owned,
    overfill: Overfill,
    size: Size,
    start_ms: Millis,
    coordinator: Coordinator,
    random: Xoshiro256PlusPlus,
    /// The keys in each range, where a range at genesis has 1.
    keys: Vec<f64>,
    /// The most copies of those keys that the owned nodes have had at once.
    most_copies: Vec<usize>,
}

impl World {
    pub fn new(size: Size, log: Testbed, owned: Owned, attack: Option<Tactics>) -> Self {
        Self {
            coordinator: attack.map_or_else(
                || Coordinator::Honest(Planner::default()),
                |tactics| Coordinator::Hostile(Attacker::new(owned.clone(), tactics, size.ranges)),
            ),
            most_copies: log.map.ranges().map(|range| owned.copies_of(&log.map, range)).collect(),
            owned,
            random: Xoshiro256PlusPlus::seed_from_u64(size.seed),
            keys: vec![1.0; size.ranges],
            warned_ms: None,
            paired_ms: None,
            stops_nodes: false,
            migration: None,
            pairing: Pairing::default(),
            overfill: Overfill::default(),
            start_ms: log.time_ms,
            size,
            log,
        }
    }

    pub fn map(&self) -> &Map {
        &self.log.map
    }

    pub fn held(&self) -> Exposure {
        let held = |range: RangeId| (self.owned.copies_of(self.map(), range), self.keys[range.0 as usize]);
        Exposure::of(self.map().ranges().map(held))
    }

    pub fn ever_held(&self) -> Exposure {
        Exposure::of(self.most_copies.iter().copied().zip(self.keys.iter().copied()))
    }

    pub fn most_copies_of(&self, range: RangeId) -> usize {
        self.most_copies[range.0 as usize]
    }

    pub fn attacker(&self) -> Option<&Attacker> {
        match &self.coordinator {
            Coordinator::Honest(_) => None,
            Coordinator::Hostile(attacker) => Some(attacker),
        }
    }

    /// Days count from 1. Each ends with every node alive and no work due.
    pub fn live(&mut self, day: u32) {
        if let Some((_, size)) = self.migration.filter(|it| it.0 == day) {
            self.log.amend(|charter| charter.seventh.cells.size = size);
        }
        self.play_dead(day);
        self.split_at_will();
        let failing = self.failing_nodes(day);
        self.outage(&failing, OUTAGE_MS);
        if CELL_LOSS_DAYS.contains(&day) {
            self.lose_half_a_cell();
        }
        if day == NEW_RACK_DAY {
            let count = self.size.nodes / self.size.racks;
            self.log.amend(|charter| {
                let site = charter.site(ProcessId(0)).map(str::to_owned);
                for i in 0..count {
                    charter.set_site(ProcessId(charter.members.len() as u16), site.as_deref());
                    charter.members.push(member(format!("new{i}"), Role::Node, "new".into()));
                }
            });
        }
        let ids = self.map().next_range_id().0;
        let grown = (0..self.size.ranges / RANGES_PER_DAILY_SPLIT).map(|_| self.random.random_range(0..ids));
        let grown: Vec<RangeId> = grown.map(RangeId).collect();
        self.split(&grown, 0.5);
        self.settle();
        self.balance_the_rested();
        self.wait((self.start_ms + u64::from(day) * DAY_MS).saturating_sub(self.log.time_ms));
    }

    /// An honest coordinator goes on once the ranges that have just moved may move again.
    fn balance_the_rested(&mut self) {
        let mut moves = None;
        while self.attacker().is_none()
            && moves.replace(self.map().moves_done()) != Some(self.map().moves_done())
        {
            self.wait(REST_FACTOR * self.map().charter().limits.dead_after_ms);
            self.settle();
        }
    }

    /// Drawn alike in every scenario, so that they can be compared.
    fn failing_nodes(&mut self, day: u32) -> Vec<ProcessId> {
        let Size { nodes, racks, .. } = self.size;
        let first = self.random.random_range(0..nodes);
        let step = if RACK_LOSS_DAYS.contains(&day) { racks } else { nodes };
        (first % step..nodes).step_by(step).map(|node| ProcessId(node as u16)).collect()
    }

    /// The attacker's own nodes are among the survivors.
    fn lose_half_a_cell(&mut self) {
        let (charter, owned) = (self.map().charter().clone(), &self.owned);
        let cell = match self.stops_nodes {
            true => charter
                .cells()
                .iter()
                .max_by_key(|it| it.nodes.iter().filter(|&&node| owned.has(node)).count()),
            false => charter.cells().choose(&mut self.random),
        };
        let Some(cell) = cell else { return };
        let mut lost = Vec::from_iter(cell.nodes.iter().copied().filter(|&node| !owned.has(node)));
        lost.shuffle(&mut self.random);
        lost.truncate(cell.nodes.len().div_ceil(2).min(self.map().death_limit()));
        for &node in &lost {
            self.log.kill(&[node]);
            self.settle();
        }
        self.wait(OUTAGE_MS);
        self.log.revive(&lost);
        self.settle();
    }

    fn outage(&mut self, nodes: &[ProcessId], duration_ms: Millis) {
        self.log.kill(nodes);
        self.settle();
        self.wait(duration_ms);
        self.log.revive(nodes);
        self.settle();
    }

    fn play_dead(&mut self, day: u32) {
        let Coordinator::Hostile(attacker) = &mut self.coordinator else { return };
        let mut nodes = attacker.begin_day(day);
        nodes.truncate(self.log.map.death_limit());
        if !nodes.is_empty() {
            self.outage(&nodes, 15 * MINUTE_MS);
        }
    }

    /// Owned voters split ranges just after their first key, so that all the data draws a new window.
    fn split_at_will(&mut self) {
        let Some(attacker) = self.attacker() else { return };
        let ranges = attacker.ranges_to_split(self.map(), |range| self.keys[range.0 as usize] > 0.0);
        self.split(&ranges, 1.0);
        self.settle();
    }

    /// Each child takes this part of its parent's keys.
    fn split(&mut self, ranges: &[RangeId], part: f64) {
        let wish = |&range: &RangeId| {
            let shape = self.map().shape(range)?;
            // Each later split of a range lands below the one before it.
            let at = [&shape.span.start[..], &(u32::MAX - shape.version).to_be_bytes()].concat();
            let at = if shape.span.start.is_empty() { [&[0], &at[..]].concat() } else { at };
            let wish = Statement::WantSplit { range, version: shape.version, at: at.into() };
            Some(wish)
        };
        self.grant(ranges.iter().filter_map(wish).collect(), part);
    }

    /// Logs each wish to split as its range's first voter's, and carries out those that are granted.
    pub fn grant(&mut self, wishes: Vec<Statement>, part: f64) {
        let sign = |wish: Statement| {
            let (Statement::WantSplit { range, .. } | Statement::Outgrown { range, .. }) = wish else {
                unreachable!("it is a wish to split")
            };
            self.log.statements(self.map().voters(range)[0].node, vec![wish])
        };
        let mut wishes: Vec<Entry> = wishes.into_iter().map(sign).collect();
        wishes.retain(|wish| self.log.map.admit(self.log.time_ms, wish).is_ok());
        let orders = self.log.log(&wishes).orders;
        self.keys.resize(self.map().next_range_id().0 as usize, 0.0);
        self.most_copies.resize(self.keys.len(), 0);
        for order in &orders {
            if let Task::Split { child, .. } = order.task {
                self.most_copies[child.0 as usize] = self.most_copies_of(order.range);
                self.keys[child.0 as usize] = self.keys[order.range.0 as usize] * part;
                self.keys[order.range.0 as usize] *= 1.0 - part;
            }
        }
        self.carry_out(&orders);
    }

    /// Operators let some neighbours merge, which have shrunk. Lying nodes stop each merge that would cost them copies.
    pub fn shrink(&mut self, one_in: usize) {
        let ranges: Vec<RangeId> = self.map().ranges().collect();
        let mut pick = |_| self.random.random_range(1..ranges.len());
        let picked: BTreeSet<usize> = (0..self.size.ranges / one_in).map(&mut pick).collect();
        let lowers: BTreeMap<RangeId, RangeId> =
            picked.iter().map(|&at| (ranges[at], ranges[at - 1])).collect();
        let unpin = Entry::Unpin(
            self.log.decision(self.log.map.charter(), Unpin { ranges: lowers.keys().copied().collect() }),
        );
        self.log.log(&[unpin]);
        let small: BTreeSet<RangeId> = lowers.iter().flat_map(|(&upper, &lower)| [lower, upper]).collect();
        let lies = self.attacker().is_some_and(Attacker::lies_inside_ranges);
        self.merge(&Vec::from_iter(small), |world, upper| {
            lowers
                .get(&upper)
                .is_some_and(|&lower| !lies || world.copies_owned(upper) <= world.copies_owned(lower))
        });
    }

    /// Has these ranges call themselves small, and merges those that `may_join` the one below, if the rules allow.
    /// Returns how many merged, or drew a window in order to.
    pub fn merge(&mut self, small: &[RangeId], may_join: impl Fn(&Self, RangeId) -> bool) -> u64 {
        let joining: Vec<RangeId> = small.iter().copied().filter(|&range| may_join(self, range)).collect();
        let before = self.map().merges_done();
        let applied = self.log.offer_to_merge(small, &joining);
        let has_drawn = self.map().draw_due().is_some();
        self.note(&applied);
        self.carry_out(&applied.orders);
        self.settle();
        (self.map().merges_done() - before).max(has_drawn.into())
    }

    pub fn keys(&self, range: RangeId) -> f64 {
        self.keys[range.0 as usize]
    }

    pub fn copies_owned(&self, range: RangeId) -> usize {
        self.owned.copies_of(self.map(), range)
    }

    /// Runs the coordinator until it has nothing more to propose, and lets the dial take some steps.
    pub fn settle(&mut self) {
        self.work_off();
        let mut steps = 0;
        while self.map().dial().is_some_and(|dial| dial.pause.is_none()) && steps < STEPS_BETWEEN_EVENTS {
            let moves = self.map().moves_done();
            self.wait(self.map().charter().limits.dead_after_ms);
            self.work_off();
            steps += usize::from(self.map().moves_done() > moves);
        }
    }

    fn work_off(&mut self) {
        loop {
            let commands = self.plan();
            if commands.is_empty() {
                return;
            }
            self.propose(commands);
            if self.map().balance_moves_left() == Err(countersign_rules::Refusal::OverBudget) {
                self.wait(MINUTE_MS);
            }
        }
    }

    /// Logs a batch, and carries out its orders.
    pub fn propose(&mut self, commands: Vec<Command>) {
        let applied = self.log.propose(commands);
        assert_eq!(applied.verdicts[0].guilty, 0, "only legal moves are modelled: {:?}", applied.verdicts);
        self.note(&applied);
        self.carry_out(&applied.orders);
    }

    fn plan(&mut self) -> Vec<Command> {
        let map = &mut self.log.map;
        match &mut self.coordinator {
            Coordinator::Hostile(attacker) => attacker.plan(map.dry_run()),
            Coordinator::Honest(planner) => {
                while !planner.backlog.refresh(map) {}
                let outlook = Outlook { balance: true, ..Outlook::default() };
                let mut plans =
                    (0..=map.range_count() / RANGES_PER_PLAN).map(|_| planner.plan(map.dry_run(), &outlook));
                plans.find(|commands| !commands.is_empty()).unwrap_or_default()
            }
        }
    }

    fn carry_out(&mut self, orders: &[Order]) {
        let receipt = |order: &Order| match &mut self.coordinator {
            Coordinator::Hostile(attacker) => attacker.receipt(&self.log, order),
            Coordinator::Honest(_) => Some(self.log.done(order)),
        };
        let receipts: Vec<Statement> = orders.iter().filter_map(receipt).collect();
        let applied = self.log.close(receipts);
        self.note(&applied);
        // The last move of a merge brings its orders, and one that brings a child home may bring its draw.
        if !applied.orders.is_empty() {
            self.carry_out(&applied.orders);
        }
        if self.map().draw_due().is_some() {
            let drawn = self.log.draw();
            self.note(&drawn);
        }
    }

    pub fn wait(&mut self, duration_ms: Millis) {
        let until_ms = self.log.time_ms + duration_ms;
        while self.log.time_ms < until_ms {
            let applied = self.log.wait((until_ms - self.log.time_ms).min(10 * MINUTE_MS));
            self.note(&applied);
        }
    }

    fn note(&mut self, applied: &Applied) {
        match &mut self.coordinator {
            Coordinator::Honest(planner) => planner.backlog.note(&applied.touched),
            Coordinator::Hostile(attacker) => attacker.backlog.note(&applied.touched),
        }
        for &range in &applied.touched {
            let most = &mut self.most_copies[range.0 as usize];
            *most = self.owned.copies_of(&self.log.map, range).max(*most);
        }
        for event in &applied.events {
            if let Event::Finished { range, ending: Ending::Merged { upper }, .. } = event {
                self.keys[range.0 as usize] += std::mem::take(&mut self.keys[upper.0 as usize]);
            }
        }
        let has_drifted = applied.events.iter().any(|event| matches!(event, Event::Drift { .. }));
        if self.warned_ms.is_none() && (has_drifted || self.overfill.poll(&self.log.map).is_some()) {
            self.warned_ms = Some(self.log.time_ms - self.start_ms);
        }
        if self.paired_ms.is_none() && self.pairing.note(&self.log.map, &applied.orders).is_some() {
            self.paired_ms = Some(self.log.time_ms - self.start_ms);
        }
        if has_drifted && self.attacker().is_some_and(|attacker| attacker.tactics.warnings_dismissed) {
            self.log.amend(|_| {});
        }
    }
}
