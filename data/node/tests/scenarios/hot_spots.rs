//! Load that lies on a few neighbouring keys.

use countersign_types::command::{Command, Op, Route};
use countersign_types::machine::TICK_MS;
use countersign_types::{Millis, Span};

use crate::cluster::{Cluster, bytes};

const RANGE_OPS_PER_S: u64 = 2_000;

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_ops_per_s = RANGE_OPS_PER_S);
    cluster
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
        load(&mut cluster, (RANGE_OPS_PER_S / 2, 6_000), command);
        cluster.map().range_count() > 1
    };
    assert_eq!([splits(8, &lookup), splits(8, &page), splits(64 << 10, &lookup)], [false, true, true]);
}

#[test]
fn listings_that_start_at_a_ranges_end_do_not_keep_it_from_splitting_by_size() {
    let mut cluster = cluster();
    cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
    cluster.split("m");
    cluster.settle();
    load(&mut cluster, (2 * RANGE_OPS_PER_S, 7_000), |number| match number % 2 {
        0 => Command::One(Op::Get { key: bytes("a") }),
        _ => Command::Page {
            span: Span { start: bytes("a"), end: Some(bytes("m")) },
            reverse: true,
            limit: 10,
            values: true,
        },
    });
    (0..100).for_each(|number| cluster.set(&format!("b{number:03}"), &"x".repeat(20_000)));
    cluster.run_until("the range split", |cluster| cluster.map().range_count() > 2);
}

#[test]
fn a_range_that_one_tag_keeps_busy_sheds_the_keys_on_both_sides_of_it() {
    let mut cluster = cluster();
    let key = |number| match number % 40 {
        0 => "{alice}",
        1 => "{bank8}",
        _ => "{bank7}balance",
    };
    load(&mut cluster, (2 * RANGE_OPS_PER_S, 20_000), |number| {
        Command::One(Op::Get { key: bytes(key(number)) })
    });
    let range = |number| cluster.map().route(Route::At(key(number).as_bytes()));
    assert!(range(0) != range(2) && range(1) != range(2));
    assert_eq!(cluster.map().range_count(), 3);
}
