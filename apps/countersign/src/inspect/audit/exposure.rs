//! What a set of nodes could read or harm, were they an attacker's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use countersign_rules::Map;
use countersign_types::{Charter, ProcessId, RangeId, Role};
use serde::Serialize;

use super::member_named;
use crate::output::{say, say_table};

/// Follows the log, and remembers each range that was ever placed on one of the named nodes.
pub struct Watch {
    /// Names and not ids, since a node may join the charter late in the log.
    names: BTreeSet<String>,
    ever: BTreeSet<RangeId>,
}

#[derive(Debug, Serialize)]
pub struct Exposure {
    nodes: BTreeSet<String>,
    ranges: usize,
    /// The voting copies that the nodes hold.
    now: Reach,
    /// What placement by weight alone, on distinct racks, would give them on average.
    by_chance: Reach,
    /// The most that legal moves could give them while the windows stay as they are.
    within_windows: Reach,
    /// Ranges that have had a copy there, or been sent there, at any time.
    ever_held: usize,
}

/// Copies, and ranges by how many of their copies.
#[derive(Debug, Default, PartialEq, Serialize)]
struct Reach {
    copies: u64,
    any: u64,
    majority: u64,
    all: u64,
}

impl Reach {
    /// Counts `ranges` ranges that have `held` of their `copies` on the nodes.
    fn add(&mut self, ranges: u64, held: usize, copies: usize) {
        self.copies += ranges * held.min(copies) as u64;
        self.any += ranges * u64::from(held > 0);
        self.majority += ranges * u64::from(held > copies / 2);
        self.all += ranges * u64::from(held >= copies);
    }
}

impl Watch {
    pub fn new(names: Vec<String>, genesis: &Map) -> Self {
        let mut watch = Self { names: names.into_iter().collect(), ever: BTreeSet::new() };
        watch.follow(genesis, genesis.ranges());
        watch
    }

    pub fn follow(&mut self, map: &Map, changed: impl Iterator<Item = RangeId>) {
        for range in changed {
            let mut seats = map.voters(range).into_iter().chain(map.arriving(range).iter().copied());
            if seats.any(|seat| self.names.contains(map.charter().name(seat.node))) {
                self.ever.insert(range);
            }
        }
    }

    pub fn measure(self, map: &Map) -> Result<Exposure> {
        let (charter, mut suspects) = (map.charter(), BTreeSet::new());
        for name in &self.names {
            let id = member_named(charter, name)?;
            ensure!(charter.member(id).is_some_and(|m| m.role == Role::Node), "{name} is not a storage node");
            suspects.insert(id);
        }
        let (copies, ranges) = (usize::from(charter.limits.copies), map.range_count());
        let [mut now, mut by_chance, mut within_windows] = std::array::from_fn(|_| Reach::default());
        for range in map.ranges() {
            let voters = map.voters(range);
            now.add(1, voters.iter().filter(|seat| suspects.contains(&seat.node)).count(), voters.len());
            let reachable: BTreeSet<_> =
                voters.iter().map(|seat| seat.node).chain(map.window(range)).collect();
            within_windows.add(1, reachable.intersection(&suspects).count(), copies);
        }
        for (held, chance) in chances(&racks(charter, map, &suspects), copies).into_iter().enumerate() {
            by_chance.add((chance * ranges as f64).round() as u64, held, copies);
        }
        Ok(Exposure { nodes: self.names, ranges, now, by_chance, within_windows, ever_held: self.ever.len() })
    }
}

/// The live weight of each rack, as [the others', the suspects']. Short of racks, each node counts as one.
fn racks(charter: &Charter, map: &Map, suspects: &BTreeSet<ProcessId>) -> Vec<[f64; 2]> {
    let group_by = |name: fn(&countersign_types::Member) -> &str| {
        let mut groups = BTreeMap::<&str, [f64; 2]>::new();
        for (id, node) in charter.serving().filter(|&(id, m)| m.role == Role::Node && !map.is_dead(id)) {
            groups.entry(name(node)).or_default()[usize::from(suspects.contains(&id))] +=
                f64::from(node.weight);
        }
        groups.into_values().collect::<Vec<_>>()
    };
    let racks = group_by(|node| &node.rack);
    if racks.len() >= charter.limits.copies.into() { racks } else { group_by(|node| &node.name) }
}

/// For each count, the chance that so many of a range's copies fall on suspects, if every set of nodes on
/// distinct racks is as likely as the product of its weights.
fn chances(racks: &[[f64; 2]], copies: usize) -> Vec<f64> {
    // ways[chosen][held] sums the weights of the sets of `chosen` nodes with `held` suspects among them.
    let mut ways = vec![vec![0.0; copies + 1]; copies + 1];
    ways[0][0] = 1.0;
    for [others, suspects] in racks {
        for chosen in (0..copies).rev() {
            for held in 0..=chosen {
                let before = ways[chosen][held];
                ways[chosen + 1][held] += before * others;
                ways[chosen + 1][held + 1] += before * suspects;
            }
        }
    }
    let total = ways[copies].iter().sum::<f64>().max(1.0);
    ways[copies].iter().map(|weight| weight / total).collect()
}

impl Exposure {
    pub fn show(&self) {
        let Self { nodes, ranges, ever_held, .. } = self;
        say(format_args!(
            "{} named nodes have ever been given {ever_held} ranges; there are {ranges} now",
            nodes.len()
        ));
        let rows = [
            ("now", &self.now),
            ("by chance", &self.by_chance),
            ("at most, by legal moves", &self.within_windows),
        ];
        let rows = rows.map(|(label, Reach { copies, any, majority, all })| {
            [label.to_owned(), copies.to_string(), any.to_string(), majority.to_string(), all.to_string()]
        });
        say_table(["", "COPIES", "RANGES WITH ANY", "WITH A MAJORITY", "WITH ALL"], rows);
        say("");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chances_match_counting_by_hand() {
        // Two suspects among six racks: of the 20 sets of three, 4 have neither, 12 one and 4 both.
        let (honest, suspect) = ([1.0, 0.0], [0.0, 1.0]);
        assert_eq!(chances(&[suspect, suspect, honest, honest, honest, honest], 3), [0.2, 0.6, 0.2, 0.0]);
        // Suspects on one rack never share a range.
        assert_eq!(chances(&[[2.0, 2.0], honest, honest], 3), [0.5, 0.5, 0.0, 0.0]);
    }
}
