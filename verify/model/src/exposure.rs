//! How much of the data a set of nodes can reach.

use std::collections::BTreeMap;

use countersign_rules::{Map, chosen_nodes};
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
    /// Those that share most ranges, by a greedy search.
    Chosen,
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
            Pick::Chosen => {
                let voters = |range| map.voters(range).iter().map(|seat| seat.node).collect();
                chosen_nodes(&Vec::from_iter(map.ranges().map(voters)), count).0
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
        charter.follow_cells(map.charter());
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

    /// The expectation if each range had a cell by weight, and there three random nodes in different racks, or in different
    /// sites if there are three.
    pub fn by_chance(map: &Map, owned: &Owned, ranges: usize) -> Self {
        let cells = map.charter().cells();
        if cells.is_empty() {
            return Self::without_cells(map, owned, ranges);
        }
        let total: u64 = cells.iter().map(|cell| cell.weight).sum();
        let parts = Vec::from_iter(cells.iter().map(|cell| {
            let ranges = ranges as f64 * cell.weight as f64 / total as f64;
            chances(map, owned, cell.nodes.iter().copied()).map(|chance| ranges * chance)
        }));
        Self([0, 1, 2].map(|at| parts.iter().map(|part| part[at]).sum()))
    }

    /// The same over the whole cluster. That is also about the mean over all sets of so many nodes, with cells or without.
    pub fn without_cells(map: &Map, owned: &Owned, ranges: usize) -> Self {
        Self(chances(map, owned, map.charter().with_role(Role::Node)).map(|chance| ranges as f64 * chance))
    }

    pub fn majorities(self) -> f64 {
        self.0[1]
    }
}

/// That at least one, two and three copies among these nodes are the attacker's.
fn chances(map: &Map, owned: &Owned, nodes: impl Iterator<Item = ProcessId>) -> [f64; 3] {
    let (charter, mut domains) = (map.charter(), BTreeMap::<&str, [f64; 2]>::new());
    for node in nodes {
        let site = charter.site(node).filter(|_| charter.sites.len() >= 3);
        let domain = site.unwrap_or(&charter.members[usize::from(node.0)].rack);
        domains.entry(domain).or_default()[usize::from(owned.has(node))] += 1.0;
    }
    // `ways[d][h]` counts the sets of nodes from `d` domains that have `h` hostile ones.
    let mut ways = [[0.0; 4]; 4];
    ways[0][0] = 1.0;
    for [honest, hostile] in domains.into_values() {
        for chosen in (0..3).rev() {
            for hits in 0..=chosen {
                ways[chosen + 1][hits] += ways[chosen][hits] * honest;
                ways[chosen + 1][hits + 1] += ways[chosen][hits] * hostile;
            }
        }
    }
    let at_least = |hits: usize| ways[3][hits..].iter().sum::<f64>();
    [1, 2, 3].map(|hits| at_least(hits) / at_least(0))
}

/// The copies on a set of nodes, as a multiple of its fair share.
pub fn share(map: &Map, nodes: &[ProcessId]) -> f64 {
    let fair: f64 = nodes.iter().map(|&node| f64::from(map.shares().share(node, 10_000)) / 100.0).sum();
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
