//! What a set of nodes could read or harm, were they an attacker's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use countersign_rules::Map;
use countersign_types::{Member, ProcessId, RangeId, Role};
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
    /// What placement by weight alone, on distinct racks of each range's cell and within sites' shares, would give them on average.
    by_chance: Reach,
    /// The most that legal moves could give them while the windows stay as they are.
    within_windows: Reach,
    /// Ranges that have had a copy there, or been sent there, at any time.
    ever_held: usize,
    /// The same for each cell that has one of the nodes.
    cells: Vec<InCell>,
}

/// Of the ranges whose seeds pick one cell, or of all ranges in a cluster without cells.
#[derive(Debug, Default, Serialize)]
struct InCell {
    cell: Option<u16>,
    nodes: Vec<String>,
    ranges: usize,
    now: Reach,
    by_chance: Reach,
    within_windows: Reach,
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

    fn and(self, other: &Self) -> Self {
        let Self { copies, any, majority, all } = *other;
        Self {
            copies: self.copies + copies,
            any: self.any + any,
            majority: self.majority + majority,
            all: self.all + all,
        }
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
        let (copies, mut cells) = (usize::from(charter.limits.copies), BTreeMap::<_, InCell>::new());
        for range in map.ranges() {
            let (cell, voters) =
                (cells.entry(map.home(range).map(|it| it.number)).or_default(), map.voters(range));
            cell.ranges += 1;
            cell.now.add(1, voters.iter().filter(|seat| suspects.contains(&seat.node)).count(), voters.len());
            cell.within_windows.add(1, most_within_window(map, range, &suspects), copies);
        }
        for (&number, cell) in &mut cells {
            let is_inside = |node| charter.cell_of(node).map(|it| it.number) == number;
            let inside = suspects.iter().filter(|&&node| is_inside(node));
            (cell.cell, cell.nodes) = (number, inside.map(|&node| charter.name(node).to_owned()).collect());
            for (held, chance) in chances(&sites(map, is_inside, &suspects), copies).into_iter().enumerate() {
                cell.by_chance.add((chance * cell.ranges as f64).round() as u64, held, copies);
            }
        }
        let sum = |of: fn(&InCell) -> &Reach| cells.values().map(of).fold(Reach::default(), Reach::and);
        Ok(Exposure {
            nodes: self.names,
            ranges: map.range_count(),
            now: sum(|cell| &cell.now),
            by_chance: sum(|cell| &cell.by_chance),
            within_windows: sum(|cell| &cell.within_windows),
            ever_held: self.ever.len(),
            cells: cells.into_values().filter(|it| it.cell.is_some() && !it.nodes.is_empty()).collect(),
        })
    }
}

/// A site, or without sites a rack, keeps the copies that it has, and takes no more than its share.
fn most_within_window(map: &Map, range: RangeId, suspects: &BTreeSet<ProcessId>) -> usize {
    let (charter, voters) = (map.charter(), Vec::from_iter(map.voters(range).iter().map(|seat| seat.node)));
    let mut places = BTreeMap::<_, BTreeSet<_>>::new();
    for node in voters.iter().copied().chain(map.window(range)) {
        places
            .entry(charter.site(node).or(charter.member(node).map(|it| &it.rack[..])))
            .or_default()
            .insert(node);
    }
    let room = |each: usize| places.values().map(|nodes| nodes.len().min(each)).sum::<usize>();
    let copies = usize::from(charter.limits.copies);
    let each = (1..copies).find(|&each| room(each) >= copies).unwrap_or(copies);
    let most = |nodes: &BTreeSet<ProcessId>| {
        let held = voters.iter().filter(|node| nodes.contains(node)).count();
        nodes.intersection(suspects).count().min(each.max(held))
    };
    places.values().map(most).sum()
}

/// How many of a range's copies a site holds, and the live weight of each of its racks, as [the others', the suspects'].
type Site = (RangeInclusive<usize>, Vec<[f64; 2]>);

/// A cluster without sites is one. Short of racks, each node counts as one.
fn sites(map: &Map, is_inside: impl Fn(ProcessId) -> bool, suspects: &BTreeSet<ProcessId>) -> Vec<Site> {
    let (charter, mut sites) = (map.charter(), BTreeMap::<_, Vec<_>>::new());
    for (id, node) in
        charter.serving().filter(|&(id, m)| m.role == Role::Node && !map.is_dead(id) && is_inside(id))
    {
        sites.entry(charter.site(id)).or_default().push((id, node));
    }
    let site = |nodes: Vec<(ProcessId, &Member)>| {
        let group_by = |name: fn(&Member) -> &str| {
            let mut groups = BTreeMap::<&str, [f64; 2]>::new();
            for (id, node) in &nodes {
                groups.entry(name(node)).or_default()[usize::from(suspects.contains(id))] +=
                    f64::from(node.weight);
            }
            groups.into_values().collect::<Vec<_>>()
        };
        let (share, racks) = (map.share_of_site(nodes[0].0), group_by(|node| &node.rack));
        let racks = if racks.len() >= *share.end() { racks } else { group_by(|node| &node.name) };
        (racks.len().min(*share.start())..=*share.end(), racks)
    };
    sites.into_values().map(site).collect()
}

/// For each count, the chance that so many of a range's copies fall on suspects, if every set of nodes on
/// distinct racks that gives each site its share is as likely as the product of its weights.
fn chances(sites: &[Site], copies: usize) -> Vec<f64> {
    // ways[chosen][held] sums the weights of the sets of `chosen` nodes with `held` suspects among them.
    let none = vec![vec![0.0; copies + 1]; copies + 1];
    let mut empty_set = none.clone();
    empty_set[0][0] = 1.0;
    let join = |ways: &[Vec<f64>], more: &[(usize, usize, f64)]| {
        let mut joined = none.clone();
        for &(added, suspects, weight) in more {
            for chosen in added..=copies {
                for held in suspects..=copies {
                    joined[chosen][held] += ways[chosen - added][held - suspects] * weight;
                }
            }
        }
        joined
    };
    let ways = sites.iter().fold(empty_set.clone(), |ways, (share, racks)| {
        let own = racks.iter().fold(empty_set.clone(), |own, &[others, suspects]| {
            join(&own, &[(0, 0, 1.0), (1, 0, others), (1, 1, suspects)])
        });
        let counts = share.clone().flat_map(|chosen| (0..=chosen).map(move |held| (chosen, held)));
        join(&ways, &Vec::from_iter(counts.map(|(chosen, held)| (chosen, held, own[chosen][held]))))
    });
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
        if !self.cells.is_empty() {
            let row = |InCell { cell, nodes, ranges, now, by_chance, within_windows }: &InCell| {
                let [now, chance, most] = [now, by_chance, within_windows].map(|it| it.majority.to_string());
                [cell.unwrap_or_default().to_string(), ranges.to_string(), now, chance, most, nodes.join(" ")]
            };
            let titles = ["CELL", "RANGES", "WITH A MAJORITY", "BY CHANCE", "AT MOST", "NAMED NODES"];
            say_table(titles, self.cells.iter().map(row));
            say("");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chances_match_counting_by_hand() {
        // Two suspects among six racks: of the 20 sets of three, 4 have neither, 12 one and 4 both.
        let (honest, suspect) = ([1.0, 0.0], [0.0, 1.0]);
        assert_eq!(
            chances(&[(0..=3, vec![suspect, suspect, honest, honest, honest, honest])], 3),
            [0.2, 0.6, 0.2, 0.0]
        );
        // Suspects on one rack never share a range.
        assert_eq!(chances(&[(0..=3, vec![[2.0, 2.0], honest, honest])], 3), [0.5, 0.5, 0.0, 0.0]);
    }

    #[test]
    fn chance_is_counted_within_each_cell() {
        let mut genesis = countersign_testbed::genesis(30, 15, 7_000);
        genesis.charter.deal_cells(15);
        let (map, charter) = (Map::genesis(&genesis).unwrap(), &genesis.charter);
        let measure = |nodes: [(usize, usize); 2]| {
            let name = |(cell, at): (usize, usize)| {
                charter.name(*charter.cells()[cell].nodes.iter().nth(at).unwrap())
            };
            Watch::new(nodes.map(|it| name(it).into()).into(), &map).measure(&map).unwrap()
        };
        let (together, apart) = (measure([(1, 0), (1, 1)]), measure([(0, 0), (1, 1)]));
        let [cell] = &together.cells[..] else { panic!("{together:?}") };
        assert_eq!((cell.cell, cell.nodes.len()), (Some(2), 2));
        assert!(together.by_chance.majority.abs_diff(cell.ranges as u64 / 35) <= 1, "{together:?}");
        assert!(together.now.majority.abs_diff(together.by_chance.majority) < 30, "{together:?}");
        assert_eq!((apart.cells.len(), apart.by_chance.majority, apart.within_windows.majority), (2, 0, 0));
    }

    #[test]
    fn one_site_has_one_copy_by_chance_and_by_legal_moves() {
        let mut genesis = countersign_testbed::genesis(9, 9, 64);
        countersign_testbed::give_sites(&mut genesis.charter, 3);
        let (map, charter) = (Map::genesis(&genesis).unwrap(), &genesis.charter);
        let measure = |nodes: Vec<ProcessId>| {
            Watch::new(nodes.iter().map(|&id| charter.name(id).into()).collect(), &map).measure(&map).unwrap()
        };
        let site = measure(charter.sites["s1"].iter().copied().collect());
        let one_each = Reach { copies: 64, any: 64, majority: 0, all: 0 };
        assert_eq!([&site.now, &site.by_chance, &site.within_windows], [&one_each; 3]);
        let firsts = measure(charter.sites.values().filter_map(|site| site.first().copied()).collect());
        assert_eq!(firsts.by_chance.all, 64 / 27);
    }
}
