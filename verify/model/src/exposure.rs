//! How much of the data a set of nodes can reach.

use std::collections::BTreeMap;

use countersign_rules::Map;
use countersign_types::{ProcessId, RangeId, Role};

/// The attacker's nodes: the first few, which stand in as many racks as they can. That suits it best, since
/// two copies of a range never share a rack.
#[derive(Clone, Copy, Debug)]
pub struct Owned(pub usize);

impl Owned {
    pub fn has(self, node: ProcessId) -> bool {
        usize::from(node.0) < self.0
    }

    pub fn nodes(self) -> Vec<ProcessId> {
        (0..self.0 as u16).map(ProcessId).collect()
    }

    pub fn copies_of(self, map: &Map, range: RangeId) -> usize {
        map.voters(range).iter().filter(|seat| self.has(seat.node)).count()
    }
}

/// Ranges with at least one, two and three copies on a set of nodes. A range that has split counts by the
/// part of its keys that each piece holds, so that splitting adds nothing by itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure(pub [f64; 3]);

impl Exposure {
    pub fn measure(map: &Map, owned: Owned, size_of: impl Fn(RangeId) -> f64) -> Self {
        let mut counts = [0.0; 3];
        for range in map.ranges() {
            counts.iter_mut().take(owned.copies_of(map, range)).for_each(|count| *count += size_of(range));
        }
        Self(counts)
    }

    /// The expectation if each range had three random racks and a random node in each.
    pub fn by_chance(map: &Map, owned: Owned, ranges: usize) -> Self {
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

    /// The most that a cap per node allows if any range may go anywhere: all the copies that fit, spent on
    /// single copies, on pairs or on triples.
    pub fn under_node_cap(map: &Map, owned: Owned) -> Self {
        let copies: u32 = owned.nodes().into_iter().map(|node| map.cap(node)).sum();
        Self([1, 2, 3].map(|each| f64::from(copies / each)))
    }

    /// The most that the windows allow, whatever the loads.
    pub fn within_windows(map: &Map, owned: Owned) -> Self {
        let mut counts = [0.0; 3];
        for range in map.ranges() {
            let inside = map.window(range).into_iter().filter(|&node| owned.has(node)).count();
            counts.iter_mut().take(inside).for_each(|count| *count += 1.0);
        }
        Self(counts)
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
    use countersign_rules::testbed::Testbed;

    use super::*;

    #[test]
    fn chance_is_exact_where_it_can_be_counted() {
        // Of the 20 ways to choose 3 of 6 nodes, 19 have one of the first three, 10 have two and 1 has all.
        let Exposure(counts) = Exposure::by_chance(&Testbed::new(6, 6, 1).map, Owned(3), 20);
        assert_eq!(counts.map(f64::round), [19.0, 10.0, 1.0]);
    }
}
