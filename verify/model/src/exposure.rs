//! How much of the data a set of nodes can reach.

use std::collections::BTreeMap;

use countersign_rules::Map;
use countersign_types::{ProcessId, RangeId, Role, Standing};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

/// The range of the key that an attacker would most like to have.
pub const VALUABLE: RangeId = RangeId(0);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Pick {
    Random,
    /// The nodes that rank best for the valuable key, and so begin with its window.
    Window,
    /// One that holds the valuable key, and those that rank next after its window.
    Fringe,
}

/// The attacker's nodes, in order.
#[derive(Clone, Debug)]
pub struct Owned(Vec<ProcessId>);

impl Owned {
    /// These stand in as many racks as they can.
    pub fn first(count: u16) -> Self {
        Self((0..count).map(ProcessId).collect())
    }

    pub fn pick(map: &Map, pick: Pick, count: usize, seed: u64) -> Self {
        let all: Vec<ProcessId> = map.charter().with_role(Role::Node).collect();
        let mut nodes: Vec<ProcessId> = match pick {
            Pick::Random => {
                all.sample(&mut Xoshiro256PlusPlus::seed_from_u64(!seed), count).copied().collect()
            }
            Pick::Window => ranking(map).take(count).collect(),
            Pick::Fringe => {
                let beyond = ranking(map).skip(map.window(VALUABLE).len());
                [map.voters(VALUABLE)[0].node].into_iter().chain(beyond).take(count).collect()
            }
        };
        nodes.sort_unstable();
        Self(nodes)
    }

    pub fn has(&self, node: ProcessId) -> bool {
        self.0.binary_search(&node).is_ok()
    }

    pub fn nodes(&self) -> &[ProcessId] {
        &self.0
    }

    pub fn copies_of(&self, map: &Map, range: RangeId) -> usize {
        map.voters(range).iter().filter(|seat| self.has(seat.node)).count()
    }
}

/// The valuable key's window, then the one that it would have without those nodes, and so on.
fn ranking(map: &Map) -> impl Iterator<Item = ProcessId> {
    let (mut map, mut charter) = (map.clone(), (**map.charter()).clone());
    let next_window = move || {
        let mut dry_run = map.dry_run();
        dry_run.try_amendment(&charter, &[]).ok()?;
        let window = dry_run.window(VALUABLE);
        window.iter().for_each(|node| charter.members[usize::from(node.0)].standing = Standing::Draining);
        Some(window)
    };
    std::iter::from_fn(next_window).flatten()
}

/// Ranges with at least one, two and three copies on a set of nodes. A range that has split counts by the
/// part of its keys that each piece holds, so that splitting adds nothing by itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure(pub [f64; 3]);

impl Exposure {
    /// From each range's copies on the set, and its size.
    pub fn of(ranges: impl Iterator<Item = (usize, f64)>) -> Self {
        let mut counts = [0.0; 3];
        ranges.for_each(|(copies, size)| counts.iter_mut().take(copies).for_each(|count| *count += size));
        Self(counts)
    }

    /// The expectation if each range had three random racks and a random node in each.
    pub fn by_chance(map: &Map, owned: &Owned, ranges: usize) -> Self {
        let mut racks = BTreeMap::<&str, (f64, f64)>::new();
        for (node, member) in map.charter().serving().filter(|(_, member)| member.role == Role::Node) {
            let (hostile, all) = racks.entry(&member.rack).or_default();
            *hostile += f64::from(owned.has(node));
            *all += 1.0;
        }
        // `ways[r][h]` sums, over the choices of `r` racks, the probability of `h` hostile copies.
        let mut ways = [[0.0; 4]; 4];
        ways[0][0] = 1.0;
        for (hostile, all) in racks.into_values() {
            for chosen in (0..3).rev() {
                for hits in 0..=chosen {
                    ways[chosen + 1][hits] += ways[chosen][hits] * (1.0 - hostile / all);
                    ways[chosen + 1][hits + 1] += ways[chosen][hits] * hostile / all;
                }
            }
        }
        let at_least = |hits: usize| ways[3][hits..].iter().sum::<f64>();
        Self([1, 2, 3].map(|hits| ranges as f64 * at_least(hits) / at_least(0)))
    }

    /// The most that the windows allow, whatever the loads.
    pub fn within_windows(map: &Map, owned: &Owned) -> Self {
        let inside = |range| map.window(range).into_iter().filter(|&node| owned.has(node)).count();
        Self::of(map.ranges().map(|range| (inside(range), 1.0)))
    }

    pub fn majorities(self) -> f64 {
        self.0[1]
    }
}

/// The copies on a set of nodes, as a multiple of its fair share.
pub fn share(map: &Map, nodes: &[ProcessId]) -> f64 {
    let fair =
        (3 * map.range_count() * nodes.len()) as f64 / map.charter().with_role(Role::Node).count() as f64;
    nodes.iter().map(|&node| f64::from(map.copies_on(node))).sum::<f64>() / fair
}

#[cfg(test)]
mod tests {
    use countersign_testbed::Testbed;

    use super::*;

    #[test]
    fn chance_is_exact_where_it_can_be_counted() {
        // Of the 20 ways to choose 3 of 6 nodes, 19 have one of the first three, 10 have two and 1 has all.
        let Exposure(counts) = Exposure::by_chance(&Testbed::new(6, 6, 1).map, &Owned::first(3), 20);
        assert_eq!(counts.map(f64::round), [19.0, 10.0, 1.0]);
    }
}
