//! Rebuilds at random moments of splits, merges and moves.
//!
//! Each seed loses two holders of one range, after every write has reached all voters. So every key must come through,
//! in the present and in a new snapshot. `REBUILD_SEEDS` sets how many seeds run.

use std::collections::BTreeMap;

use countersign_rules::{Entry, OperatorSplit, Unpin, Waiver};
use countersign_types::command::{Command, Op, Route};
use countersign_types::order::Task;
use countersign_types::snapshot::{At, Read};
use countersign_types::{Message, ProcessId, RangeId, Role, Standing};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::open_snapshot;
use crate::cluster::{Cluster, bytes, found};

const KEYS: [&str; 8] = ["a", "d", "g", "k", "n", "r", "v", "z"];

struct Run {
    cluster: Cluster,
    random: Xoshiro256PlusPlus,
    values: BTreeMap<&'static str, String>,
}

impl Run {
    fn write_all(&mut self) {
        for key in KEYS {
            let value = self.random.random::<u32>().to_string();
            self.cluster.set(key, &value);
            self.values.insert(key, value);
        }
    }

    /// Asks for a split, merges or a drain, or loses a range's receipts.
    fn stir(&mut self, key: &str) {
        let Self { cluster, random, .. } = self;
        let range = cluster.map().route(Route::At(key.as_bytes()));
        match random.random_range(0..5) {
            0 | 1 => {
                let split =
                    OperatorSplit { range, version: cluster.map().version(range).unwrap(), at: bytes(key) };
                cluster.decide(&Entry::Split(cluster.keys.decision(cluster.map().charter(), split)));
            }
            2 => {
                let ranges = cluster.map().ranges().filter(|&it| cluster.map().is_pinned(it));
                let mut ranges: Vec<_> = ranges.collect();
                ranges.sort_unstable();
                cluster
                    .decide(&Entry::Unpin(cluster.keys.decision(cluster.map().charter(), Unpin { ranges })));
            }
            3 => cluster.drain(cluster.map().voters(range).choose(random).unwrap().node),
            _ => cluster.lost_receipts = Some(range),
        }
    }

    fn some_key(&mut self) -> &'static str {
        KEYS.choose(&mut self.random).unwrap()
    }

    fn range_of(&self, key: &str) -> RangeId {
        self.cluster.map().route(Route::At(key.as_bytes()))
    }

    fn holders(&self, range: RangeId) -> Vec<ProcessId> {
        let map = self.cluster.map();
        let arriving =
            map.order(range).and_then(|it| if let Task::Move { add, .. } = it.task { add } else { None });
        map.voters(range).into_iter().chain(arriving).map(|seat| seat.node).collect()
    }

    /// The node that has come furthest with whole copies of all the range's keys, as operators' program would find it.
    fn best(&self, range: RangeId) -> Option<ProcessId> {
        let span = self.cluster.map().span(range)?;
        let progress = |node| {
            let copies =
                self.cluster.node(node)?.copies().filter(|it| it.consistent && it.shape.span.overlaps(&span));
            let mut copies: Vec<_> = copies.collect();
            copies.sort_unstable_by_key(|it| &it.shape.span.start);
            let gaps = copies.iter().fold(vec![span.clone()], |gaps, it| {
                gaps.iter().flat_map(|gap| gap.minus(&it.shape.span)).collect()
            });
            gaps.is_empty()
                .then(|| Vec::from_iter(copies.iter().map(|it| (it.shape.range == range, it.last))))
        };
        self.holders(range).into_iter().filter_map(|node| Some((progress(node)?, node))).max().map(|it| it.1)
    }

    /// Loses two holders of the key's range, and rebuilds all that they stop.
    fn lose_and_rebuild(&mut self, key: &str, spared: Option<ProcessId>) {
        let mut holders = self.holders(self.range_of(key));
        holders.retain(|&node| Some(node) != spared);
        let lost: Vec<_> = holders.sample(&mut self.random, 2).copied().collect();
        let cluster = &mut self.cluster;
        lost.iter().for_each(|&node| cluster.crash(node));
        let nodes = lost.iter().map(|&node| cluster.map().incarnation(node)).collect();
        cluster.decide(&Entry::Waiver(cluster.keys.decision(cluster.map().charter(), Waiver { nodes })));
        cluster.run_until("they died", |it| lost.iter().all(|&node| it.map().is_dead(node)));
        cluster.lost_receipts.take_if(|_| self.random.random());
        cluster.amend(|charter| {
            for (id, member) in (0..).map(ProcessId).zip(&mut charter.members) {
                member.standing = if lost.contains(&id) { Standing::Retired } else { Standing::Active };
            }
        });
        cluster.run(5_000);

        let map = self.cluster.map();
        let lower = |range| {
            let partner = map.order(range).and_then(|order| map.partner_of(order)).map(|it| it.range);
            partner
                .filter(|&it| map.span(it).unwrap().start < map.span(range).unwrap().start)
                .unwrap_or(range)
        };
        let stopped = map.ranges().filter(|&range| map.may_lack_majority(range, |node| lost.contains(&node)));
        let mut ranges: Vec<_> =
            stopped.map(|range| (range, self.best(lower(range)).expect("a whole copy"))).collect();
        ranges.sort_unstable();
        let cluster = &mut self.cluster;
        cluster.order_rebuild(ranges.clone());
        cluster.run_until("the rebuild was logged", |it| {
            ranges.iter().all(|&(old, _)| it.map().is_replaced(old))
        });
        cluster.heal();
        if self.random.random() {
            cluster.run(self.random.random_range(0..200));
            let running = cluster.with_role(Role::Node).into_iter().filter(|node| !lost.contains(node));
            cluster.restart(*Vec::from_iter(running).choose(&mut self.random).unwrap());
        }
    }

    fn check(&mut self) {
        self.cluster.settle();
        for (key, value) in &self.values {
            assert_eq!(self.cluster.ask(0, Command::One(Op::Get { key: bytes(key) })), found(value), "{key}");
        }
        self.write_all();
        let snapshot = open_snapshot(&mut self.cluster);
        for (key, value) in &self.values {
            let at = At { snapshot, read: Read::One(Op::Get { key: bytes(key) }) };
            assert_eq!(self.cluster.ask(0, Command::At(at.into())), found(value), "{key}, in a snapshot");
        }
    }
}

fn run(seed: u64) {
    let random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut run = Run { cluster: Cluster::new(6, 2), random, values: BTreeMap::new() };
    for _ in 0..run.random.random_range(1..6) {
        run.write_all();
        run.cluster.heal();
        let key = run.some_key();
        run.stir(key);
        run.cluster.run(run.random.random_range(0..3_000));
    }
    run.cluster.heal();
    open_snapshot(&mut run.cluster);
    run.write_all();
    run.cluster.run(500);
    // The survivor may miss the last changes, though no write.
    let key = run.some_key();
    let voter = run.cluster.map().voters(run.range_of(key)).choose(&mut run.random).unwrap().node;
    let behind = run.random.random::<bool>().then_some(voter);
    if behind.is_some() {
        run.cluster.lose(move |sent| sent.to == voter && matches!(sent.message, Message::Replica(_)));
        run.stir(key);
        run.cluster.run(run.random.random_range(0..2_000));
    }
    run.stir(key);
    // Messages take no time, so most moments of a step lie between two of them.
    let sent = run.cluster.history.len() + run.random.random_range(0..60);
    let until_ms = run.cluster.now_ms() + 3_000;
    run.cluster.run_until("the moment came", |it| it.history.len() >= sent || it.now_ms() >= until_ms);
    run.lose_and_rebuild(key, behind);
    run.check();
}

#[test]
fn every_key_comes_through() {
    let seeds = std::env::var("REBUILD_SEEDS").map_or(24, |count| count.parse().unwrap());
    let failing: Vec<_> = (0..seeds)
        .filter(|&seed| {
            std::panic::catch_unwind(|| run(seed)).inspect_err(|_| eprintln!("in seed {seed}")).is_err()
        })
        .collect();
    assert_eq!(failing, [0; 0], "these seeds failed");
}
