//! A break between one router and nodes that are otherwise well.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use countersign_faults::{Fault, Rig};
use countersign_testkit::{Spec, spread_key};

use crate::service::await_problem;
use crate::start;

const RANGES: usize = 24;
const READERS: usize = 13;

fn six_nodes() -> Rig {
    start(Spec { nodes: 6, racks: 6, ranges: RANGES, dead_after: Duration::from_secs(60), ..Spec::default() })
}

/// Cuts the first router off from some copies of the busiest range, beginning with its leader.
fn cut_off(rig: &Rig, copies: usize) -> Vec<String> {
    let (router, leader) = (&rig.cluster.with_role("router")[..1], rig.busiest_leader());
    let mut nodes = rig.cluster.locate(&spread_key(0, 1, "load")).voters;
    nodes.sort_by_key(|node| !leader.contains(node));
    nodes.truncate(copies);
    rig.cut(router, &nodes);
    rig.cut(&nodes, router);
    nodes
}

#[test]
fn a_range_serves_a_router_that_reaches_one_of_its_copies_and_is_named_if_that_reaches_none() {
    let mut rig = six_nodes();
    cut_off(&rig, 2);
    rig.write_everywhere();
    let nodes = cut_off(&rig, 3);
    await_problem(&rig.cluster, "requests-failing", &rig.cluster.with_role("router")[0]);
    rig.heal(Fault::Isolate, &nodes);
    rig.finish();
}

/// Returns how many reads through the first router failed meanwhile, and the slowest's time.
fn read_during(rig: &mut Rig, meanwhile: impl FnOnce(&mut Rig)) -> (usize, Duration) {
    let (is_over, clients) = (AtomicBool::new(false), [(); READERS].map(|()| rig.cluster.client()));
    thread::scope(|scope| {
        let is_over = &is_over;
        let readers = clients.into_iter().zip(0..).map(|(mut client, first)| {
            scope.spawn(move || {
                let keys = (first..).map(|at| spread_key(at * 7 % RANGES, RANGES, "read"));
                keys.take_while(|_| !is_over.load(Ordering::Relaxed)).fold((0, Duration::ZERO), |sum, key| {
                    thread::sleep(Duration::from_millis(20));
                    let sent = Instant::now();
                    let has_failed = client.call(&["GET", &key]).unwrap().is_unavailable();
                    (sum.0 + usize::from(has_failed), sent.elapsed().max(sum.1))
                })
            })
        });
        let readers: Vec<_> = readers.collect();
        meanwhile(rig);
        is_over.store(true, Ordering::Relaxed);
        let results = readers.into_iter().map(|reader| reader.join().unwrap());
        results.fold((0, Duration::ZERO), |sum, (failed, slowest)| (sum.0 + failed, sum.1.max(slowest)))
    })
}

/// It also runs against older programs. See journal/decisions/unreachable-nodes.md.
#[test]
#[ignore = "a measurement"]
fn reads_that_fail_in_a_break() {
    for (copies, lasts_ms) in [(1, 3_000), (1, 3_700), (1, 5_000), (2, 3_700), (2, 5_000), (3, 12_000)] {
        let mut rig = six_nodes();
        let mut health = String::new();
        let (failed, slowest) = read_during(&mut rig, |rig| {
            let nodes = cut_off(rig, copies);
            thread::sleep(Duration::from_millis(lasts_ms));
            rig.heal(Fault::Isolate, &nodes);
            health = String::from_utf8_lossy(&rig.cluster.run(&["health"]).stdout).into_owned();
        });
        println!(
            "{copies} copies for {lasts_ms} ms: {failed} reads failed, the slowest took {slowest:.1?}; {health:?}"
        );
    }
}
