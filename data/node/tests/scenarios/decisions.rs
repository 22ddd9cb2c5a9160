//! Operators' decisions in a random order, amid the splits, merges and moves that they cause and nodes that fail. Every
//! read is checked, and in the end every key, and that the map lists the ranges as they are.
//!
//! `SEEDS=0..500 cargo test -p countersign-node --test scenarios decisions -- --nocapture` runs more of them.

use std::collections::BTreeMap;
use std::sync::Mutex;

use countersign_rules::{Entry, OperatorSplit, Rebuild, Unpin, check_rebuild};
use countersign_types::block::Head;
use countersign_types::command::{Op, Route};
use countersign_types::{Millis, ProcessId, RangeId, Role, Standing};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::cluster::{Cluster, DELETE_AFTER_MS, bytes, found};

const NODES: usize = 8;
const THREADS: usize = 6;
const STEPS: usize = 40;
/// A rest time passes several times over.
const SETTLE_MS: Millis = 200_000;

struct Run {
    cluster: Cluster,
    random: Xoshiro256PlusPlus,
    keys: Vec<String>,
    /// For each key, its last acknowledged value and those of later writes that got no answer.
    values: BTreeMap<String, Vec<String>>,
    /// The block of an epoch that operators have signed, and not yet submitted.
    drafted: Option<Head>,
    down: Option<ProcessId>,
    has_rebuilt: bool,
}

impl Cluster {
    pub fn order_rebuild(&mut self, ranges: Vec<(RangeId, ProcessId)>) {
        self.decide(&self.keys.rebuild(self.map().charter(), ranges));
    }

    pub fn order_split(&mut self, at: &str) {
        let range = self.map().route(Route::At(at.as_bytes()));
        let split = OperatorSplit { range, version: self.map().version(range).unwrap(), at: bytes(at) };
        self.decide(&Entry::Split(self.keys.decision(self.map().charter(), split)));
    }
}

impl Run {
    fn key(&mut self) -> String {
        self.keys.choose(&mut self.random).unwrap().clone()
    }

    fn member(&mut self) -> ProcessId {
        let members: Vec<_> = self.cluster.map().charter().with_role(Role::Node).collect();
        *members.choose(&mut self.random).unwrap()
    }

    fn write(&mut self, key: &str) {
        let value = self.cluster.now_ms().to_string();
        self.cluster.submit(0, Op::Set { key: bytes(key), value: bytes(&value) });
        let values = self.values.entry(key.into()).or_default();
        match self.cluster.await_result(0) {
            Ok(_) => *values = vec![value],
            Err(failure) if failure.is_transient() => {}
            Err(_) => values.push(value),
        }
    }

    /// Returns whether it got an answer.
    fn read(&mut self, key: &str) -> bool {
        self.cluster.submit(1, Op::Get { key: bytes(key) });
        let (result, values) = (self.cluster.await_result(1), &self.values[key]);
        assert!(
            result.is_err() || values.iter().any(|it| result == found(it)),
            "{key}: {result:?}, not {values:?}"
        );
        result.is_ok()
    }

    fn revive(&mut self) {
        self.down.take().into_iter().for_each(|node| self.cluster.start(node));
    }

    fn settle(&mut self) {
        self.revive();
        let deadline_ms = self.cluster.now_ms() + SETTLE_MS;
        let is_well = |it: &Cluster| it.is_as_mapped() && it.map().degraded().len() == 0;
        while !is_well(&self.cluster) && self.cluster.now_ms() < deadline_ms {
            self.cluster.run(100);
            self.cluster.history.clear();
        }
        assert!(is_well(&self.cluster), "the map never caught up:\n{}", self.cluster.describe());
    }

    /// Two voters of a range are lost at a moment when every copy is up to date, so the rebuild may lose nothing.
    fn rebuild(&mut self) {
        self.settle();
        self.cluster.run(500);
        if !self.cluster.is_as_mapped() {
            return;
        }
        let key = self.key();
        let voters = self.cluster.map().voters(self.cluster.map().route(Route::At(key.as_bytes())));
        let lost = [voters[0].node, voters[1].node];
        lost.into_iter().for_each(|node| self.cluster.lose_power(node));
        self.cluster.run_until("both died", |it| lost.iter().all(|&node| it.map().is_dead(node)));
        self.cluster.amend(|charter| {
            lost.iter().for_each(|node| charter.members[usize::from(node.0)].standing = Standing::Retired)
        });
        let map = self.cluster.map();
        let survivor =
            |range| Some((range, map.voters(range).iter().find(|it| !lost.contains(&it.node))?.node));
        let is_lost = |&range: &_| map.may_lack_majority(range, |node| lost.contains(&node));
        let mut rebuild = Rebuild { ranges: map.ranges().filter(is_lost).filter_map(survivor).collect() };
        rebuild.ranges.sort_unstable();
        check_rebuild(map, &rebuild).unwrap();
        let first = rebuild.ranges[0].0;
        self.cluster.order_rebuild(rebuild.ranges);
        self.cluster.run_until("the rebuild was logged", |it| it.map().is_replaced(first));
        self.has_rebuilt = true;
    }

    fn step(&mut self) -> &'static str {
        let (key, node) = (self.key(), self.member());
        match self.random.random_range(0..20) {
            0..5 => {
                self.cluster.order_split(&key);
                "split"
            }
            5..7 => {
                let ranges = self.cluster.map().ranges().collect();
                self.cluster.decide(&Entry::Unpin(
                    self.cluster.keys.decision(self.cluster.map().charter(), Unpin { ranges }),
                ));
                "merge"
            }
            7..10 => {
                self.cluster.amend(|charter| {
                    let draining = charter.members.iter_mut().filter(|it| it.standing == Standing::Draining);
                    draining.for_each(|member| member.standing = Standing::Active);
                    charter.members[usize::from(node.0)].standing = Standing::Draining;
                });
                "drain"
            }
            10..12 if self.down.is_none() => {
                self.cluster.crash(*self.down.insert(node));
                "crash"
            }
            10..13 => {
                self.revive();
                "revive"
            }
            13 => {
                self.revive();
                let nodes: Vec<_> = self.cluster.running_nodes().collect();
                nodes.iter().for_each(|&node| self.cluster.lose_power(node));
                nodes.iter().for_each(|&node| self.cluster.start(node));
                "power cut"
            }
            14 if !self.has_rebuilt => {
                self.rebuild();
                "rebuild"
            }
            14..17 if let Some(parent) = self.drafted.take() => {
                self.cluster.begin_epoch(parent);
                // Another epoch may go back to the same block.
                self.drafted = Some(parent).filter(|_| self.random.random_ratio(1, 4));
                "epoch"
            }
            _ => {
                let number = self.cluster.map().charter().number;
                let chains =
                    self.cluster.running_nodes().map(|node| self.cluster.node(node).unwrap().chain());
                let current =
                    chains.filter(|chain| chain.map().charter().number == number).map(|it| it.head());
                self.drafted = self.drafted.or(current.max_by_key(|head| head.height));
                "draft"
            }
        }
    }
}

fn run(seed: u64) {
    let keys = ["b", "d", "f", "h", "k000000001", "m", "p", "s", "v", "y"].map(String::from).to_vec();
    let (cluster, random) = (Cluster::new(NODES, 2), Xoshiro256PlusPlus::seed_from_u64(seed));
    let mut run = Run {
        cluster,
        random,
        keys: keys.clone(),
        values: BTreeMap::new(),
        drafted: None,
        down: None,
        has_rebuilt: false,
    };
    keys.iter().for_each(|key| run.write(key));
    for _ in 0..STEPS {
        let step = run.step();
        println!(
            "seed {seed}, {} ms: {step}, with {} ranges",
            run.cluster.now_ms(),
            run.cluster.map().range_count()
        );
        // Short pauses end in the middle of an order.
        let pause_ms = *[0, 20, 50, 200, 1_000, 4_000, 10_000].choose(&mut run.random).unwrap();
        run.cluster.run(pause_ms);
        if run.random.random_ratio(1, 2) {
            let [written, read] = [run.key(), run.key()];
            run.write(&written);
            run.read(&read);
        }
        run.cluster.history.clear();
    }
    // In every other run, a node is lost for good just before the last epoch.
    if seed % 2 == 1 && run.down.take().is_none() {
        let lost = run.member();
        run.cluster.lose_power(lost);
    }
    run.drafted.take().into_iter().for_each(|parent| run.cluster.begin_epoch(parent));
    run.settle();
    run.cluster.run(2 * DELETE_AFTER_MS);
    for key in &keys {
        assert!((0..3).any(|_| run.read(key)), "{key} is not served:\n{}", run.cluster.describe());
    }
    run.cluster.assert_no_accusation();
}

#[test]
fn no_order_of_decisions_loses_a_key_or_leaves_the_map_behind() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..500");
    let seeds = Mutex::new(first.parse().unwrap()..end.parse().unwrap());
    let next = || seeds.lock().unwrap().next();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let work = || std::iter::from_fn(next).filter(fails).collect::<Vec<_>>();
        let threads = [(); THREADS].map(|()| scope.spawn(work));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(failed, [0; 0], "these seeds failed");
}
