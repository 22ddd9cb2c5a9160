//! Which nodes can take copies, and each range's window among them.
//!
//! Weighted rendezvous hashing gives every (range, node) pair a cost, `-log(u) / weight` for a hash `u`. The
//! cheapest node of each of the `copies + 1` cheapest racks forms the range's *window*. Nobody chooses it,
//! asking again gives the same answer, and a node that joins or leaves changes only windows that it is in.
//!
//! If the charter lists [cells](cells), the seed first picks one in the same way, and the window lies within it.
//!
//! If nodes have [sites](sites), the window takes its racks from one site after another, so that it is spread evenly over them.
//!
//! All arithmetic is on integers, since every process must reach the same window on any machine.

mod cells;
mod shortlist;
mod sites;

use std::collections::BTreeMap;

use countersign_types::{Charter, Hash, Millis, ProcessId, Role, RulesVersion, Standing};
use smallvec::SmallVec;

use self::cells::Cell;
use self::shortlist::Shortlist;
use self::sites::Sites;
use crate::bounds::DEAD_PERCENT;

/// A few nodes: a window, or a range's voters.
pub type Nodes = SmallVec<[ProcessId; 8]>;

/// Orders the nodes for one range, cheapest first. The hash breaks ties in the rounded cost.
type Rank = (u64, u64, ProcessId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Condition {
    Active,
    Draining,
    Dead,
    /// Retired, or never a node.
    #[default]
    Absent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Place {
    condition: Condition,
    rack: u16,
    /// Its cell's position, and its rack's within that.
    cell: Option<u16>,
    rack_in_cell: u16,
    site: Option<u8>,
    weight: u32,
    held_until_ms: Millis,
}

/// Active nodes of one rack and one weight, or cells of one weight, each with its salt. The smallest hash among them has the
/// smallest cost, so a window takes one logarithm per group instead of one per node.
#[derive(Clone, Debug, PartialEq)]
struct Group<W, T> {
    weight: W,
    members: Vec<(u64, T)>,
}

impl<W: PartialEq, T> Group<W, T> {
    fn add(groups: &mut Vec<Self>, weight: W, member: (u64, T)) {
        match groups.iter_mut().find(|group| group.weight == weight) {
            Some(group) => group.members.push(member),
            None => groups.push(Self { weight, members: vec![member] }),
        }
    }
}

/// The part of a rack that is in one cell.
#[derive(Clone, Debug, Default, PartialEq)]
struct Rack {
    groups: Vec<Group<u32, ProcessId>>,
    /// Of its active nodes.
    weight: u64,
    /// Its nodes that are not draining, dead or alive.
    takers: usize,
}

/// A function of the charter and of who is dead.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Layout {
    pub rules: RulesVersion,
    pub copies: usize,
    /// Of all roles, apart from retired ones.
    pub members: usize,
    pub dead: Vec<ProcessId>,
    places: Vec<Place>,
    /// Each rack's nodes that are not retired.
    rack_sizes: Vec<usize>,
    sites: Sites,
    has_cells: bool,
    cells: Vec<Cell>,
    /// The positions of those that have weight.
    cell_groups: Vec<Group<u64, usize>>,
}

impl Layout {
    pub fn new(charter: &Charter, is_dead: impl Fn(ProcessId) -> bool) -> Self {
        let sites = Sites::new(charter);
        let (cells, positions) = Cell::listed(charter, sites.count());
        let mut layout = Self {
            rules: charter.rules,
            members: charter.serving().count(),
            copies: usize::from(charter.limits.copies),
            dead: Vec::new(),
            places: vec![Place::default(); charter.members.len()],
            rack_sizes: Vec::new(),
            sites,
            has_cells: !charter.cells().is_empty(),
            cells,
            cell_groups: Vec::new(),
        };
        // A retired node's copies count in its cell until they are repaired.
        positions.iter().for_each(|(node, &at)| layout.places[usize::from(node.0)].cell = Some(at));
        let (mut rack_numbers, mut numbers_in_cells) = (BTreeMap::new(), BTreeMap::new());
        for (node, member) in charter.serving().filter(|(_, member)| member.role == Role::Node) {
            let number = *rack_numbers.entry(&member.rack).or_insert_with(|| {
                layout.rack_sizes.push(0);
                layout.rack_sizes.len() - 1
            });
            layout.rack_sizes[number] += 1;
            let at = layout.cell_of(node).unwrap_or(0);
            let (cell, site, weight) = (&mut layout.cells[at], layout.sites.number_of(node), member.weight);
            let in_cell = *numbers_in_cells.entry((at, number)).or_insert_with(|| {
                cell.racks.push(Rack::default());
                cell.racks.len() - 1
            });
            let condition = match member.standing {
                _ if is_dead(node) => Condition::Dead,
                Standing::Draining => Condition::Draining,
                _ => Condition::Active,
            };
            layout.dead.extend((condition == Condition::Dead).then_some(node));
            if member.standing == Standing::Active {
                cell.add(site, weight, condition == Condition::Dead);
                cell.racks[in_cell].takers += 1;
            }
            if condition == Condition::Active {
                Group::add(&mut cell.racks[in_cell].groups, weight, (salt(node), node));
                cell.racks[in_cell].weight += u64::from(weight);
            }
            layout.places[usize::from(node.0)] = Place {
                condition,
                site,
                rack: number as u16,
                cell: positions.get(&node).copied(),
                rack_in_cell: in_cell as u16,
                weight,
                held_until_ms: member.maintenance_until_ms,
            };
        }
        layout.cells.iter_mut().for_each(|cell| cell.shortlist = Shortlist::new(cell, layout.copies));
        layout.weigh_cells();
        layout
    }

    fn place(&self, node: ProcessId) -> Place {
        self.places.get(usize::from(node.0)).copied().unwrap_or_default()
    }

    pub fn condition(&self, node: ProcessId) -> Condition {
        self.place(node).condition
    }

    pub fn is_live(&self, node: ProcessId) -> bool {
        matches!(self.condition(node), Condition::Active | Condition::Draining)
    }

    pub fn is_held(&self, node: ProcessId, time_ms: Millis) -> bool {
        self.place(node).held_until_ms > time_ms
    }

    /// Zero unless the node is active.
    pub fn weight(&self, node: ProcessId) -> u64 {
        let place = self.place(node);
        if place.condition == Condition::Active { place.weight.into() } else { 0 }
    }

    pub fn same_rack(&self, a: ProcessId, b: ProcessId) -> bool {
        self.place(a).rack == self.place(b).rack
    }

    /// How many of `nodes` stand in the rack of `node`.
    pub fn on_rack_of(&self, node: ProcessId, nodes: &[ProcessId]) -> usize {
        nodes.iter().filter(|&&other| self.same_rack(node, other)).count()
    }

    /// The weight of the active nodes of this node's cell in other racks than its own.
    pub fn weight_elsewhere(&self, node: ProcessId) -> u64 {
        let (cell, rack) = (self.cell(node), usize::from(self.place(node).rack_in_cell));
        cell.whole.weight - cell.racks.get(rack).map_or(0, |rack| rack.weight)
    }

    /// Those that are not retired.
    pub fn node_count(&self) -> usize {
        self.rack_sizes.iter().sum()
    }

    /// R9: two racks' worth of nodes, or a part of all, whichever is more, without the dead that `is_left_out` names.
    pub fn death_limit(&self, is_left_out: impl Fn(ProcessId) -> bool) -> usize {
        let mut sizes = self.rack_sizes.clone();
        for &node in self.dead.iter().filter(|&&node| is_left_out(node)) {
            sizes[usize::from(self.place(node).rack)] -= 1;
        }
        sizes.sort_unstable();
        sizes.iter().rev().take(2).sum::<usize>().max(sizes.iter().sum::<usize>() * DEAD_PERCENT / 100)
    }

    /// The window of a range with this seed, best node first, leaving out the `skipped` nodes.
    pub fn window(&self, seed: u64, skipped: &[ProcessId]) -> Nodes {
        let cell = &self.cells[self.cell_for(seed)];
        let shortlist = cell.shortlist.as_ref().filter(|_| skipped.is_empty());
        shortlist
            .and_then(|list| list.window(self, seed))
            .unwrap_or_else(|| self.rank_all(cell, seed, skipped))
    }

    fn rank_all(&self, cell: &Cell, seed: u64, skipped: &[ProcessId]) -> Nodes {
        let size = self.copies + 1;
        let mut best = SmallVec::<[Rank; 8]>::new();
        let racks = if self.has_sites() { &[] } else { &cell.racks[..] };
        for rank in racks.iter().filter_map(|rack| rack.best(seed, skipped)) {
            if best.len() < size || rank < best[size - 1] {
                best.insert(best.partition_point(|better| *better < rank), rank);
                best.truncate(size);
            }
        }
        let mut window: Nodes = best.iter().map(|&(_, _, node)| node).collect();
        // With sites, each node is chosen in view of those before it.
        // Short of racks, it goes round them again. The first rules take the best nodes left, wherever they stand.
        while window.len() < size {
            let taken: Nodes = window.iter().chain(skipped).copied().collect();
            let round =
                |node| if self.rules >= RulesVersion::V2 { self.on_rack_of(node, &window) } else { 0 };
            let candidates = cell.racks.iter().filter_map(|rack| rack.best(seed, &taken));
            let Some((_, _, next)) =
                candidates.min_by_key(|&rank| (self.in_site_of(rank.2, &window), round(rank.2), rank))
            else {
                break;
            };
            window.push(next);
        }
        window
    }

    /// The dead nodes that may be what lets `node` into the window: those that rank above it, and those of a better cell.
    pub fn dead_above(&self, seed: u64, node: ProcessId) -> impl Iterator<Item = ProcessId> {
        let rank_of = move |node| rank(mix(seed ^ salt(node)), self.place(node).weight, node);
        let own = rank_of(node);
        self.dead.iter().copied().filter(move |&dead| match self.cell_of(dead) == self.cell_of(node) {
            true => rank_of(dead) < own,
            false => self.is_turned_from_cell_of(seed, dead),
        })
    }
}

impl Rack {
    fn best(&self, seed: u64, except: &[ProcessId]) -> Option<Rank> {
        let best_of = |group: &Group<u32, ProcessId>| {
            let nodes = group.members.iter().filter(|(_, node)| !except.contains(node));
            let (hash, node) = nodes.map(|&(salt, node)| (mix(seed ^ salt), node)).min()?;
            Some(rank(hash, group.weight, node))
        };
        self.groups.iter().filter_map(best_of).min()
    }
}

fn rank(hash: u64, weight: u32, node: ProcessId) -> Rank {
    ((negative_log(!hash) << 16) / u64::from(weight.max(1)), hash, node)
}

fn salt(node: ProcessId) -> u64 {
    mix((u64::from(node.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub(crate) fn seed_from(hash: Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|i| hash.0[i]))
}

/// SplitMix64's finaliser. It need not be cryptographic: nobody chooses a seed or a node's id freely.
pub(crate) fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// `log2(1 + i / 1024)` with 32 binary places, found one bit at a time by repeated squaring.
static LOGARITHMS: [u64; 1025] = {
    let mut table = [1 << 32; 1025];
    let mut i = 0;
    while i < 1024 {
        let (mut value, mut logarithm, mut bit) = ((1024 + i as u128) << 50, 0, 0);
        while bit < 32 {
            value = (value * value) >> 60;
            let carry = (value >> 61) as u64;
            value >>= carry;
            logarithm = logarithm << 1 | carry;
            bit += 1;
        }
        table[i] = logarithm;
        i += 1;
    }
    table
};

/// `-log2(fraction / 2^64)` with 32 binary places. It never rises as `fraction` does.
fn negative_log(fraction: u64) -> u64 {
    let zeros = (fraction | 1).leading_zeros();
    let mantissa = (fraction | 1) << zeros << 1;
    let (index, between) = ((mantissa >> 54) as usize, (mantissa >> 30) & 0xff_ffff);
    let (below, above) = (LOGARITHMS[index], LOGARITHMS[index + 1]);
    (u64::from(zeros + 1) << 32) - (below + (((above - below) * between) >> 24))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_integer_logarithm_is_accurate_and_never_rises() {
        let mut fractions: Vec<u64> = (1..20_000).map(|i| mix(i) >> (i % 40)).chain([u64::MAX]).collect();
        fractions.sort_unstable();
        assert!(fractions.is_sorted_by(|&a, &b| negative_log(a) >= negative_log(b)));
        for fraction in fractions {
            let exact = 64.0 - ((fraction | 1) as f64).log2();
            assert!((negative_log(fraction) as f64 / 2f64.powi(32) - exact).abs() < 1e-6, "{fraction}");
        }
    }
}
