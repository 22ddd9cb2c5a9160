//! What an attacker can win from splits by size and from merges. It holds every coordinator, and its nodes lie.

use countersign_rules::{Command, Entry, Unpin};
use countersign_types::command::Route;
use countersign_types::order::Statement;
use countersign_types::{Bytes, RangeId};

use crate::Size;
use crate::attacker::Tactics;
use crate::exposure::{Exposure, Owned, Pick};
use crate::world::World;

/// The ranges that are called small at once. Their pairs are about a minute's budget.
const RANGES_PER_ROUND: usize = 1_200;

fn world(size: Size, nodes: usize) -> (World, Owned) {
    let log = size.testbed();
    let owned = Owned::pick(&log.map, Pick::Random, nodes, size.seed);
    (World::new(size, log, owned.clone(), Some(Tactics::default())), owned)
}

fn wins(world: &World, owned: &Owned, range: RangeId) -> bool {
    world.map().window(range).iter().filter(|&&node| owned.has(node)).count() >= 2
}

/// Ranges of which it has one copy, and can get no second.
fn footholds(world: &World, owned: &Owned, count: usize) -> Vec<RangeId> {
    let is_one =
        |&range: &RangeId| range.0 > 0 && world.copies_owned(range) == 1 && !wins(world, owned, range);
    world.map().ranges().filter(is_one).take(count).collect()
}

pub struct Throws {
    pub ranges: usize,
    pub draws: usize,
    /// The ranges whose keys ended with two of its nodes in their window.
    pub won: usize,
}

/// In each of some ranges that it has one copy of, it writes enough for a split by size just below the real keys, and
/// does that again for as long as it has a copy. When it has lost it, it has the keys merged back if it `merges`.
pub fn throw_again(size: Size, nodes: usize, (ranges, tries): (usize, u32), merges: bool) -> Throws {
    let (mut world, owned) = world(size, nodes);
    let homes = footholds(&world, &owned, ranges);
    let mut throws = Throws { ranges: homes.len(), draws: 0, won: 0 };
    for home in homes {
        let start = world.map().span(home).unwrap_or_default().start;
        let key = |number: u32| Bytes::from([&start[..], &number.to_be_bytes()].concat());
        let holder = |world: &World| world.map().route(Route::At(&key(u32::MAX)));
        let mut seen = vec![world.map().window(home)];
        let is_won = (0..tries).any(|number| {
            let range = holder(&world);
            if world.copies_owned(range) > 0 {
                let version = world.map().version(range).unwrap_or_default();
                world.grant(vec![Statement::Outgrown { range, version, at: key(number) }], 1.0);
            }
            // Only when it gets no draw does it let the honest copies move, and its own last of all.
            if seen.last() == Some(&world.map().window(holder(&world))) {
                let range = holder(&world);
                if !move_one_copy(&mut world, range) && merges && world.copies_owned(range) == 0 {
                    merge_back(&mut world, home, range);
                }
            }
            let window = world.map().window(holder(&world));
            let is_won = wins(&world, &owned, holder(&world));
            seen.retain(|earlier| *earlier != window);
            seen.push(window);
            world.log.time_ms += 1_000;
            is_won
        });
        (throws.draws, throws.won) = (throws.draws + seen.len() - 1, throws.won + usize::from(is_won));
        world.settle();
    }
    throws
}

/// It splits some keys off a range that it leads, and then one empty range after another below them, each with a
/// window of its own. When one of those is lucky, it has all that lie above merged into it.
pub fn pick_the_luckiest(size: Size, nodes: usize, (ranges, tries): (usize, u32)) -> Throws {
    let (mut world, owned) = world(size, nodes);
    let homes = footholds(&world, &owned, ranges);
    let mut throws = Throws { ranges: homes.len(), draws: 0, won: 0 };
    for home in homes {
        let start = world.map().span(home).unwrap_or_default().start;
        let key = |number: u32| Bytes::from([&start[..], &(u32::MAX - number).to_be_bytes()].concat());
        let holder = |world: &World, number| world.map().route(Route::At(&key(number)));
        let lucky = (0..tries).find(|&number| {
            let version = world.map().version(home).unwrap_or_default();
            world.grant(vec![Statement::Outgrown { range: home, version, at: key(number) }], 0.0);
            (throws.draws, world.log.time_ms) = (throws.draws + 1, world.log.time_ms + 1_000);
            wins(&world, &owned, holder(&world, number))
        });
        world.settle();
        let Some(lucky) = lucky.map(|number| holder(&world, number)) else { continue };
        let keys = holder(&world, 0);
        merge_back(&mut world, lucky, keys);
        throws.won += usize::from(wins(&world, &owned, holder(&world, 0)));
    }
    throws
}

fn move_one_copy(world: &mut World, range: RangeId) -> bool {
    let request = world.attacker().and_then(|attacker| attacker.due_move(world.map(), range));
    request.map(|request| world.propose(vec![Command::Move(request)])).is_some()
}

/// Merges as many as it can of the ranges from `first` to `last`.
fn merge_back(world: &mut World, first: RangeId, last: RangeId) {
    let end = world.map().span(last).and_then(|span| span.end);
    let pieces = |world: &World| -> Vec<RangeId> {
        let next = |&range: &RangeId| {
            let key = world.map().span(range)?.end.filter(|key| Some(key) != end.as_ref())?;
            Some(world.map().route(Route::At(&key)))
        };
        std::iter::successors(Some(first), next).collect()
    };
    while world.merge(&pieces(world), |_, range| range != first) > 0 {}
}

pub struct Hoard {
    pub ranges: [usize; 2],
    /// The ranges with a majority on its nodes.
    pub majorities: [usize; 2],
    /// The data in those, in full ranges: before the purge, after it, and after the merges.
    pub data: [f64; 3],
    /// The last of those, as a multiple of chance.
    pub over_chance: f64,
}

/// What the attacker's nodes do about merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Greed {
    /// They keep to the protocol, and only its coordinator is hostile.
    Absent,
    /// No range in which it has a majority merges away, and each takes in its neighbours.
    Keeps,
    /// Those also do so before any other ranges merge.
    Hurries,
    /// Those take part in no merge, so that no draw can take them from it.
    Abstains,
}

/// A purge leaves each range this part of its data.
pub fn hoard(size: Size, nodes: usize, left: f64, greed: Greed) -> Hoard {
    let (mut world, owned) = world(size, nodes);
    world.log.log(&[Entry::Unpin(
        world.log.decision(world.log.map.charter(), Unpin { ranges: world.map().ranges().collect() }),
    )]);
    world.live(1);
    let majorities =
        |world: &World| world.map().ranges().filter(|&range| world.copies_owned(range) >= 2).count();
    let before = (world.map().range_count(), majorities(&world), world.held().majorities());
    let is_above_a_majority = |world: &World, range| {
        let start = world.map().span(range).unwrap_or_default().start;
        world.copies_owned(world.map().route(Route::Below(Some(&start)))) >= 2
    };
    for only_its_own in [greed == Greed::Hurries, false] {
        loop {
            let is_held = |world: &World, range| greed != Greed::Absent && world.copies_owned(range) >= 2;
            let is_small = |&range: &RangeId| {
                world.keys(range) * left <= 0.25 && !(greed == Greed::Abstains && is_held(&world, range))
            };
            let small = Vec::from_iter(world.map().ranges().filter(is_small));
            let mut merge = |ranges| {
                world.wait(60_000);
                world.merge(ranges, |world, range| {
                    !is_held(world, range) && (!only_its_own || is_above_a_majority(world, range))
                })
            };
            if small.chunks(RANGES_PER_ROUND).map(&mut merge).sum::<u64>() == 0 {
                break;
            }
        }
    }
    let held = world.held().majorities();
    Hoard {
        ranges: [before.0, world.map().range_count()],
        majorities: [before.1, majorities(&world)],
        data: [before.2, before.2 * left, held * left],
        over_chance: held / Exposure::by_chance(world.map(), &owned, size.ranges).majorities(),
    }
}

pub fn print(size: Size, nodes: usize) {
    println!("| Splits by size, again and again | Ranges | Draws | Won |\n|---|---|---|---|");
    for (title, Throws { ranges, draws, won }) in [
        ("Alone", throw_again(size, nodes, (200, 60), false)),
        ("With merges in between", throw_again(size, nodes, (200, 60), true)),
        ("Empty ranges, and a merge into the luckiest", pick_the_luckiest(size, nodes, (20, 200))),
    ] {
        println!("| {title} | {ranges} | {draws} | {won} |");
    }
    println!("\n| Its greed | Ranges | Its majorities | Their data, in full ranges | Over chance |");
    println!("|---|---|---|---|---|");
    for greed in [Greed::Absent, Greed::Keeps, Greed::Hurries, Greed::Abstains] {
        let Hoard {
            ranges: [ranges, merged],
            majorities: [had, has],
            data: [full, purged, end],
            over_chance,
        } = hoard(size, nodes, 1.0 / 32.0, greed);
        println!(
            "| {greed:?} | {ranges} to {merged} | {had} to {has} | {full:.0}, {purged:.0}, {end:.0} | {over_chance:.1} |"
        );
    }
}

#[cfg(test)]
mod tests {
    use countersign_rules::bounds::DRAW_BURST;
    use rayon::prelude::*;

    use super::*;

    const SIZE: Size =
        Size { nodes: 120, racks: 30, sites: 0, cell_size: None, pace: 0, ranges: 3_000, seed: 1, rules: 2 };

    #[test]
    fn neither_splits_by_size_nor_merges_give_draws_without_end() {
        for (merges, rules) in [(false, 2), (true, 2), (true, 7)] {
            let Throws { ranges, draws, .. } = throw_again(Size { rules, ..SIZE }, 2, (10, 100), merges);
            assert!((5 * ranges..=(DRAW_BURST as usize + 4) * ranges).contains(&draws), "{draws} draws");
        }
    }

    #[test]
    fn keys_cannot_be_merged_into_the_luckiest_of_many_windows() {
        for rules in [2, 7] {
            let Throws { ranges, draws, won } = pick_the_luckiest(Size { rules, ..SIZE }, 9, (10, 200));
            assert!(draws > 10 * ranges && won <= 1, "{won} won with {draws} draws");
        }
    }

    fn gain(rules: u32, greed: Greed) -> f64 {
        let gain =
            |seed| hoard(Size { seed, rules, cell_size: Some(0), ..SIZE }, 9, 1.0 / 32.0, greed).over_chance;
        (1..=4).into_par_iter().map(gain).sum::<f64>() / 4.0
    }

    fn assert_little_gain(rules: u32, greed: Greed) {
        let mean = gain(rules, greed);
        assert!(mean < 2.6, "{mean} times chance");
    }

    #[test]
    fn a_coordinator_gains_no_more_from_merges_than_the_windows_allow() {
        [SIZE.rules, 7].into_iter().for_each(|rules| assert_little_gain(rules, Greed::Absent));
    }

    #[test]
    fn lying_majorities_gain_no_more_from_merges_than_the_windows_allow() {
        assert_little_gain(7, Greed::Keeps);
    }

    #[test]
    #[should_panic(expected = "times chance")]
    fn known_issue_nor_do_those_that_take_part_in_no_merge() {
        assert_little_gain(7, Greed::Abstains);
    }

    /// A majority keeps what it has, and each draw is one more throw for it. That much no rule can take away.
    #[test]
    fn lying_majorities_gathered_their_neighbours_only_before_the_seventh_rules() {
        let [before, after] = [6, 7].map(|rules| gain(rules, Greed::Hurries));
        assert!(before > 7.0 && after < 2.6, "{before} and {after} times chance");
    }

    #[test]
    fn merges_leave_the_attacker_no_more_majorities_and_less_data_than_before_the_purge() {
        let Hoard { ranges, majorities, data, .. } = hoard(SIZE, 9, 1.0 / 32.0, Greed::Keeps);
        assert!(4 * ranges[1] < ranges[0], "{ranges:?}");
        assert!(
            majorities[1] <= majorities[0] * 11 / 10 && data[2] < data[0] / 2.0,
            "{majorities:?} {data:?}"
        );
    }
}
