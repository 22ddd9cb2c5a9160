//! Records that are appended in time order to one range, and purged when they are old.

use countersign_types::command::Route;
use countersign_types::order::Statement;
use countersign_types::{Bytes, RangeId, Role};
use rayon::prelude::*;

use crate::Size;
use crate::exposure::{Owned, share};
use crate::world::{DAY_MS, World};

/// A range splits above this many records, and is small at a quarter of them.
const FULL: u64 = 1_000;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Plan {
    #[arg(long, default_value_t = 365)]
    pub days: u64,
    /// The days that records are kept for.
    #[arg(long, default_value_t = 30)]
    pub keep: u64,
    /// How many full ranges a day's records would make.
    #[arg(long, default_value_t = 1)]
    pub ranges_per_day: u64,
    /// One record in this many is never purged. 0 leaves none.
    #[arg(long, default_value_t = 0)]
    pub spare_one_in: u64,
    #[arg(long, default_value_t = 1)]
    pub seeds: u64,
}

pub struct Outcome {
    /// The live records, in full ranges.
    pub live: f64,
    pub ranges: usize,
    pub most_ranges: usize,
    pub merges: u64,
    pub moves: u64,
    /// The fullest node's copies, as a multiple of its share.
    pub fullest: f64,
}

fn key(record: u64) -> Bytes {
    format!("settlement/{record:012}").into()
}

fn record(key: &[u8]) -> u64 {
    let digits = key.strip_prefix(b"settlement/").and_then(|digits| str::from_utf8(digits).ok());
    digits.and_then(|digits| digits.parse().ok()).unwrap_or(0)
}

pub fn run(size: Size, plan: Plan) -> Outcome {
    let size = Size { ranges: 1, ..size };
    let mut world = World::new(size, size.testbed(), Owned::first(0), None);
    let (per_day, mut most_ranges) = (plan.ranges_per_day * FULL, 0);
    let live_in = |first: u64, end: u64, day: u64| {
        let purged = (day.saturating_sub(plan.keep) * per_day).clamp(first, end);
        end - purged + (purged - first).checked_div(plan.spare_one_in).unwrap_or(0)
    };
    for day in 1..=plan.days {
        let live = |world: &World, range: RangeId| {
            let span = world.map().span(range).unwrap_or_default();
            live_in(record(&span.start), span.end.map_or(day * per_day, |end| record(&end)), day)
        };
        loop {
            let range = world.map().route(Route::Below(None));
            let shape = world.map().shape(range).expect("the last range exists");
            if live(&world, range) <= FULL {
                break;
            }
            let at = key(record(&shape.span.start) + FULL / 2);
            world.grant(vec![Statement::Outgrown { range, version: shape.version, at }], 0.0);
            world.settle();
        }
        world.wait(DAY_MS / 24);
        loop {
            let small: Vec<_> =
                world.map().ranges().filter(|&range| live(&world, range) <= FULL / 4).collect();
            if world.merge(&small, |_, _| true) == 0 {
                break;
            }
        }
        world.wait(DAY_MS * 23 / 24);
        world.settle();
        most_ranges = most_ranges.max(world.map().range_count());
    }
    let map = world.map();
    Outcome {
        live: live_in(0, plan.days * per_day, plan.days) as f64 / FULL as f64,
        ranges: map.range_count(),
        most_ranges,
        merges: map.merges_done(),
        moves: map.moves_done(),
        fullest: map.charter().with_role(Role::Node).map(|node| share(map, &[node])).fold(0.0, f64::max),
    }
}

pub fn print(size: Size, plan: Plan) {
    let run = |offset| run(Size { seed: size.seed.wrapping_add(offset), ..size }, plan);
    println!("| Seed | Live data, in full ranges | Ranges | The most ever | Merges | Moves | Fullest node |");
    println!("|---|---|---|---|---|---|---|");
    for (seed, outcome) in (size.seed..).zip((0..plan.seeds).into_par_iter().map(run).collect::<Vec<_>>()) {
        let Outcome { live, ranges, most_ranges, merges, moves, fullest } = outcome;
        println!("| {seed} | {live:.0} | {ranges} | {most_ranges} | {merges} | {moves} | {fullest:.2} |");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Size =
        Size { nodes: 24, racks: 8, sites: 0, cell_size: None, pace: 0, ranges: 1, seed: 1, rules: 2 };
    const YEAR: Plan = Plan { days: 365, keep: 38, ranges_per_day: 1, spare_one_in: 0, seeds: 1 };

    #[test]
    fn ascending_keys_spread_over_all_the_nodes() {
        let growth = Plan { days: 38, ..YEAR };
        assert!((1..=5).all(|seed| run(Size { seed, ..SIZE }, growth).fullest <= 1.3));
    }

    #[test]
    fn after_a_year_the_count_of_ranges_follows_the_live_data() {
        for rules in [2, 7] {
            let Outcome { live, most_ranges, merges, .. } = run(Size { rules, ..SIZE }, YEAR);
            // Each split leaves half a full range behind.
            assert!(
                most_ranges as f64 <= 2.2 * live && merges > 600,
                "{most_ranges} ranges, {merges} merges"
            );
        }
    }
}
