//! Time, the network, nodes and faults.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::Flaw;
use crate::attempt::Attempt;
use crate::range::{Ask, Change, Epoch, Key, Listed, Range, Seal, Told};
use crate::routers::{Command, Request, Router};

pub const KEYS: usize = 4;
pub const ROUTERS: usize = 4;
pub const RACKS: usize = 3;
pub const NODES: usize = 2 * RACKS;
/// A usual message takes about this long.
pub const HOP: Time = 100;
/// Clients send commands for this long.
pub const LOAD: Time = 120 * HOP;

pub type Time = u64;
pub type Node = usize;
type Event = Box<dyn FnOnce(&mut World)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Two nodes take twenty times as long as the others, and nothing else goes wrong.
    Starvation,
    Liar,
    Restarts,
}

/// Each seed draws its own, since one kind of traffic hides the mistakes that another shows.
pub struct Habits {
    /// The share of writes that are payments.
    pub payments: f64,
    /// The last router only reads.
    pub has_reader: bool,
    late_messages: f64,
}

pub struct Placed {
    pub range: Range,
    /// One in each rack. The first leads.
    voters: [Node; RACKS],
}

pub struct World {
    pub flaw: Option<Flaw>,
    faults: Faults,
    pub rng: Xoshiro256PlusPlus,
    pub habits: Habits,
    pub now: Time,
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    /// In the order of their keys.
    pub ranges: Vec<Placed>,
    entries: Change,
    /// The epochs for which each node is armed.
    pub armed: [BTreeSet<Epoch>; NODES],
    pub routers: [Router; ROUTERS],
    pub requests: Vec<Request>,
    pub commands: Vec<Command>,
    pub attempts: Vec<Attempt>,
}

impl World {
    pub fn run(seed: u64, faults: Faults, flaw: Option<Flaw>) -> Self {
        let (now, events, scheduled, ranges, armed, routers, requests, commands, attempts) =
            Default::default();
        let (mut rng, entries) = (Xoshiro256PlusPlus::seed_from_u64(seed), KEYS as Change);
        let habits = Habits {
            payments: if rng.random() { 0.0 } else { 0.4 },
            has_reader: rng.random(),
            late_messages: rng.random_range(0.0..0.3),
        };
        let mut world = Self {
            flaw,
            faults,
            rng,
            habits,
            now,
            events,
            scheduled,
            ranges,
            entries,
            armed,
            routers,
            requests,
            commands,
            attempts,
        };
        for key in 0..KEYS {
            let mut range = Range::default();
            range.rows.insert(key, Default::default());
            let voters = world.draw_voters();
            world.ranges.push(Placed { range, voters });
        }
        world.sometimes(30, LOAD, Self::begin_command);
        world.after(10 * HOP, Self::begin_attempt);
        if !world.is_calm() {
            world.sometimes(1, LOAD, Self::begin_attempt);
        }
        world.disturb(LOAD);
        while let Some(((at, _), event)) = world.events.pop_first() {
            assert!(at < 1_000 * LOAD, "seed {seed} never ends");
            world.now = at;
            event(&mut world);
        }
        world
    }

    pub fn is_calm(&self) -> bool {
        self.faults == Faults::Starvation
    }

    pub fn lies(&self, node: Node) -> bool {
        node == 0 && self.faults == Faults::Liar
    }

    pub fn after(&mut self, delay: Time, event: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), Box::new(event));
    }

    /// Most mistakes show only just around a snapshot's moment, so that gets more than its share of commands and faults.
    pub fn stir(&mut self) {
        let commands = self.rng.random_range(5..40);
        self.sometimes(commands, 10 * HOP, Self::begin_command);
        self.disturb(10 * HOP);
    }

    fn disturb(&mut self, within: Time) {
        let faults = [
            Self::move_copies,
            Self::split,
            Self::merge,
            Self::end_snapshots,
            Self::restart_router,
            Self::restart_nodes,
        ];
        for fault in faults {
            if !self.is_calm() && self.rng.random_bool(0.3) {
                self.sometimes(2, within, fault);
            }
        }
    }

    fn sometimes(&mut self, times: u32, within: Time, event: fn(&mut Self)) {
        for _ in 0..times {
            let delay = self.rng.random_range(0..within);
            self.after(delay, event);
        }
    }

    /// Sends a message between routers.
    pub fn post(&mut self, event: impl FnOnce(&mut Self) + 'static) {
        let most = if !self.is_calm() && self.rng.random_bool(0.04) { 25 * HOP } else { 2 * HOP };
        let delay = self.rng.random_range(1..most);
        self.after(delay, event);
    }

    /// Sends a message to or from a node. A liar sits on those that it likes.
    pub fn post_by(&mut self, node: Node, event: impl FnOnce(&mut Self) + 'static) {
        let is_slow = if self.is_calm() { node < 2 } else { self.rng.random_bool(self.habits.late_messages) };
        let delay = if is_slow {
            self.rng.random_range(0..if self.is_calm() || self.lies(node) { 40 * HOP } else { 10 * HOP })
        } else {
            0
        };
        self.after(delay, |world| world.post(event));
    }

    pub fn place_of(&self, key: Key) -> usize {
        self.ranges.iter().position(|it| it.range.rows.contains_key(&key)).expect("some range has the key")
    }

    pub fn leader_of(&self, key: Key) -> Node {
        self.ranges[self.place_of(key)].voters[0]
    }

    /// The epoch, if any, in whose attempt this node wants the sender to take part first.
    fn objection(&self, node: Node, range: &Range, seal: Seal) -> Option<Epoch> {
        let objects =
            |&epoch: &Epoch| range.epoch < epoch && seal != Seal::Marked(epoch) && seal != Seal::New(epoch);
        self.armed[node].iter().copied().find(objects).filter(|_| !self.lies(node))
    }

    /// A read needs the leader and one follower. Leaders also turn unmarked writes away, but only to save the attempt.
    pub fn serve(&mut self, key: Key, ask: &Ask, seal: Seal) -> Result<Option<Told>, Epoch> {
        let place = self.place_of(key);
        let Placed { range, voters } = &self.ranges[place];
        let [leader, first, second] = voters.map(|node| self.objection(node, range, seal));
        let objection = match (ask, self.flaw) {
            (Ask::Read(_), Some(Flaw::NodesAnswerUnmarkedReads)) | (Ask::Keep(..), _) => None,
            (Ask::Read(_), flaw) if flaw != Some(Flaw::OnlyLeadersRefuseReads) => {
                leader.or(first.and(second))
            }
            _ => leader,
        };
        self.entries += 1;
        objection
            .map_or_else(|| Ok(self.ranges[place].range.run(key, ask, seal, self.entries, self.flaw)), Err)
    }

    /// What a node lists as it is armed. A liar adds every change that it can name.
    pub fn list(&self, node: Node, epoch: Epoch) -> Vec<(Key, Listed)> {
        let known = self.entries + if self.flaw == Some(Flaw::ChangesCanBeForeseen) { 300 } else { 0 };
        let copies = self.ranges.iter().filter(|it| it.voters.contains(&node)).map(|it| &it.range);
        let listed = copies.flat_map(|range| {
            let last = range.last_unmarked_change(epoch);
            let changes = if self.lies(node) { 0..=known } else { last..=last };
            range.rows.keys().map(move |&key| (key, changes.clone()))
        });
        listed.collect()
    }

    fn draw_voters(&mut self) -> [Node; RACKS] {
        let first = self.rng.random_range(0..RACKS);
        std::array::from_fn(|index| (first + index) % RACKS + RACKS * self.rng.random_range(0..2))
    }

    fn move_copies(&mut self) {
        let place = self.rng.random_range(0..self.ranges.len());
        self.ranges[place].voters = self.draw_voters();
    }

    fn split(&mut self) {
        let key = self.rng.random_range(1..KEYS);
        let place = self.place_of(key);
        if self.place_of(key - 1) == place {
            let Placed { range, voters } = &mut self.ranges[place];
            let upper = Placed { range: range.split(key), voters: *voters };
            self.ranges.insert(place + 1, upper);
        }
    }

    /// An honest leader begins none while it is armed, but only to save the attempt.
    fn merge(&mut self) {
        let place = self.rng.random_range(0..self.ranges.len());
        let leader = self.ranges[place].voters[0];
        if place + 1 < self.ranges.len() && (self.armed[leader].is_empty() || self.rng.random_bool(0.5)) {
            let upper = self.ranges.remove(place + 1).range;
            self.entries += 1;
            self.ranges[place].range.absorb(upper, self.entries, self.flaw);
        }
    }

    fn end_snapshots(&mut self) {
        let place = self.rng.random_range(0..self.ranges.len());
        self.ranges[place].range.end_snapshots(self.flaw);
    }

    /// A node whose arming lapses is the same.
    fn restart_nodes(&mut self) {
        let share = if self.faults == Faults::Liar { 0.0 } else { self.rng.random_range(0.0..1.0) };
        for node in 0..NODES {
            if self.rng.random_bool(share) {
                self.armed[node].clear();
            }
        }
    }
}
