//! Runs random commands through the real driver and the real `kv` code, under every fault that a router can meet.
//!
//! A run has four tags, three drivers and ten commands. Requests are delayed, refused, and left in doubt to run later.
//! Drivers die, any transaction may be resolved at any moment, hints lie, and ranges split and merge. A calm follows, in
//! which all must end and leave nothing behind. The `judge` then looks for one order of the commands that respects real
//! time, and explains every reply, every snapshot and the final rows. It knows nothing of locks.
//!
//! A range is one atomic step here. The node's scenarios cover its log, its copies and its queue of waiting commands.
//! `RUNS=1000000 cargo test --test one_order` makes a longer search.

mod judge;
mod table;
mod workload;
mod world;

use world::{Seen, World};

/// For every so many runs there is one more, whose transfers are wide enough to take turns.
const WIDE_RUNS_PART: u64 = 50;

#[test]
fn one_real_time_order_explains_every_run() {
    let runs = std::env::var("RUNS").map_or(20_000, |runs| runs.parse().expect("RUNS is a number"));
    let mut seen = Seen::default();
    for seed in 0..runs + runs / WIDE_RUNS_PART {
        if let Err(why) = World::new(seed, seed >= runs, &mut seen).run() {
            panic!("seed {seed}: {why}");
        }
    }
    println!("{seen:#?}");
    for (what, times) in &seen {
        assert!(*times >= runs / 1_000, "the runs seldom had {what}");
    }
    assert_eq!(seen.len(), 21, "the runs never had something");
}
