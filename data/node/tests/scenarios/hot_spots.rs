//! Load that lies on a few neighbouring keys.

use std::collections::BTreeSet;

use countersign_types::command::{Command, Op};
use countersign_types::machine::TICK_MS;
use countersign_types::{Millis, ProcessId, RangeId, Role, Span};

use crate::cluster::{Cluster, bytes};

const RANGE_OPS_PER_S: u64 = 2_000;
const KEYS: u64 = 997;

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_ops_per_s = RANGE_OPS_PER_S);
    cluster
}

fn get(prefix: &str, number: u64) -> Command {
    Command::One(Op::Get { key: bytes(&format!("{prefix}{:03}", number * 31 % KEYS)) })
}

fn load(cluster: &mut Cluster, (per_s, duration_ms): (u64, Millis), command: impl Fn(u64) -> Command) {
    let per_tick = per_s * TICK_MS / 1000;
    for tick in 0..duration_ms / TICK_MS {
        (0..per_tick).for_each(|number| cluster.submit_command(0, command(tick * per_tick + number)));
        cluster.run(TICK_MS);
        std::iter::from_fn(|| cluster.poll_result(0))
            .for_each(|result| assert!(result.is_ok(), "{result:?}"));
    }
}

fn leader(cluster: &Cluster, range: RangeId) -> Option<ProcessId> {
    let mut nodes = cluster.with_role(Role::Node).into_iter();
    nodes.find(|&node| cluster.copy(node, range).is_some_and(|copy| copy.leads))
}

fn leaders_of(cluster: &Cluster, prefix: &str) -> BTreeSet<Option<ProcessId>> {
    (0..KEYS).map(|number| leader(cluster, cluster.map().route(get(prefix, number).route()))).collect()
}

#[test]
fn a_hot_spot_is_spread_over_every_node_each_time_that_it_moves() {
    let mut cluster = cluster();
    for prefix in ["a", "m"] {
        assert_eq!(leaders_of(&cluster, prefix).len(), 1);
        load(&mut cluster, (6 * RANGE_OPS_PER_S, 2_000), |number| get(prefix, number));
        assert!(leaders_of(&cluster, prefix).len() >= 2);
        load(&mut cluster, (6 * RANGE_OPS_PER_S, 2_500), |number| get(prefix, number));
        assert_eq!(leaders_of(&cluster, prefix).len(), 3);
    }
}

#[test]
fn hot_ranges_of_one_leader_part_without_a_split_and_go_back_when_they_cool() {
    let mut cluster = cluster();
    for at in ["b", "c", "d", "e", "f", "g"] {
        cluster.split(at);
        cluster.run(2_000);
    }
    let hot = ["a", "d", "g"];
    let leaders =
        |cluster: &Cluster| hot.iter().flat_map(|it| leaders_of(cluster, it)).collect::<BTreeSet<_>>();
    let usual = leaders(&cluster);
    assert_eq!(usual.len(), 1);

    let command = |number| get(hot[number as usize % hot.len()], number);
    load(&mut cluster, (2 * RANGE_OPS_PER_S, 2_000), command);
    assert_eq!((leaders(&cluster).len(), cluster.map().range_count()), (3, 7));
    let terms = |cluster: &Cluster| {
        cluster.node(ProcessId(0)).unwrap().copies().map(|copy| copy.term).collect::<Vec<_>>()
    };
    let settled = terms(&cluster);
    load(&mut cluster, (2 * RANGE_OPS_PER_S, 8_000), command);
    assert_eq!(terms(&cluster), settled);

    cluster.run_until("the ranges went back", |cluster| leaders(cluster) == usual);
}

#[test]
fn scans_and_large_values_count_for_their_work() {
    let page = |number| Command::Page {
        span: Span { start: bytes(&format!("a{:03}", number * 31 % 100)), end: None },
        reverse: false,
        limit: 100,
        values: true,
    };
    let lookup = |number: u64| Command::One(Op::Get { key: bytes(&format!("a{:03}", number * 31 % 100)) });
    let splits = |value_bytes: usize, command: &dyn Fn(u64) -> Command| {
        let mut cluster = cluster();
        (0..200).for_each(|number| cluster.set(&format!("a{number:03}"), &"x".repeat(value_bytes)));
        load(&mut cluster, (RANGE_OPS_PER_S / 2, 2_000), command);
        cluster.map().range_count() > 1
    };
    assert_eq!([splits(8, &lookup), splits(8, &page), splits(64 << 10, &lookup)], [false, true, true]);
}
