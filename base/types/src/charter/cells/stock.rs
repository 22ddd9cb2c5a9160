//! A charter's nodes as cells see them, and what each cell needs of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Cell;
use crate::{Charter, ProcessId, Role, Standing};

/// A window, which has one node more than a range has copies, must outlast the loss of two racks.
pub fn least_cell_size(copies: u8) -> usize {
    usize::from(copies) + 3
}

/// The fewest and the most of a range's copies that a site holds, given each site's active nodes.
pub fn site_shares(copies: usize, sites: &[usize]) -> (usize, usize) {
    let room = |each: usize| sites.iter().map(|&nodes| nodes.min(each)).sum::<usize>();
    let most = (1..copies).find(|&each| room(each) >= copies).unwrap_or(copies);
    (most.saturating_sub(usize::from(room(most) > copies)), most)
}

/// An active node, with its rack and site by their positions in the [`Stock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Node {
    pub id: ProcessId,
    pub site: usize,
    pub rack: usize,
    pub weight: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Stock {
    copies: u8,
    pub active: BTreeMap<ProcessId, Node>,
    pub draining: BTreeSet<ProcessId>,
    /// How many active nodes each has. A cluster without sites is one.
    racks: Vec<usize>,
    pub sites: Vec<usize>,
}

/// Counts one more node in a rack or a site, and returns its position.
fn count<K: Ord>(name: K, positions: &mut BTreeMap<K, usize>, sizes: &mut Vec<usize>) -> usize {
    let position = *positions.entry(name).or_insert(sizes.len());
    sizes.resize(sizes.len().max(position + 1), 0);
    sizes[position] += 1;
    position
}

impl Stock {
    pub fn of(charter: &Charter) -> Self {
        let (active, draining, racks, sites) = Default::default();
        let mut stock = Self { copies: charter.limits.copies, active, draining, racks, sites };
        let (mut racks, mut sites) = (BTreeMap::new(), BTreeMap::new());
        for (id, member) in charter.serving().filter(|(_, member)| member.role == Role::Node) {
            if member.standing == Standing::Draining {
                stock.draining.insert(id);
                continue;
            }
            let rack = count(&member.rack, &mut racks, &mut stock.racks);
            let site = count(charter.site(id), &mut sites, &mut stock.sites);
            stock.active.insert(id, Node { id, site, rack, weight: member.weight.into() });
        }
        stock
    }

    pub fn active_in(&self, cell: &Cell) -> Vec<Node> {
        cell.nodes.iter().filter_map(|id| self.active.get(id).copied()).collect()
    }

    pub fn rack_count(&self) -> usize {
        self.racks.len()
    }

    pub fn least_size(&self) -> usize {
        least_cell_size(self.copies)
    }

    /// The number of cells whose mean size is nearest, among those that the nodes [allow](Self::allows).
    pub fn cells_of_size(&self, size: u16) -> usize {
        let nearest = (self.active.len() + usize::from(size / 2)).checked_div(size.into()).unwrap_or(0);
        (2..=nearest).rev().find(|&cells| self.allows(cells, size)).unwrap_or(1)
    }

    /// Whether so many cells could each have what they need, and four fifths of this size.
    pub fn allows(&self, cells: usize, size: u16) -> bool {
        let (needs, nodes) = (self.needs(cells), self.active.len());
        5 * nodes >= 4 * usize::from(size) * cells
            && nodes >= needs.nodes * cells
            && each_gets(&self.racks, 1, cells) >= needs.racks
            && each_gets(&self.sites, needs.most_in_site, cells) >= needs.room_in_sites
            && self.sites.iter().zip(&needs.in_site).all(|(nodes, needed)| *nodes >= needed * cells)
    }

    /// What each of so many cells must have. It can always spread a range's copies as far as the whole cluster could. It has
    /// racks and nodes to spare as well, wherever the cluster has enough for every cell.
    pub fn needs(&self, cells: usize) -> Needs {
        if cells < 2 {
            return Needs::default();
        }
        let (copies, least) = (usize::from(self.copies), self.least_size());
        let (fewest, most) = site_shares(copies, &self.sites);
        Needs {
            nodes: least,
            racks: copies.min(self.racks.len()).max(least.min(each_gets(&self.racks, 1, cells))),
            in_site: self
                .sites
                .iter()
                .map(|&nodes| fewest.min(nodes).max((most + 1).min(nodes / cells)))
                .collect(),
            most_in_site: most,
            room_in_sites: copies,
        }
    }

    /// The weight that these nodes can carry, in hundredths. If every site holds every range, it goes by their weakest.
    pub fn capacity(&self) -> impl Fn(&[Node]) -> u64 {
        let weights = |nodes: &mut dyn Iterator<Item = &Node>| {
            let mut weights = vec![0_u128; self.sites.len()];
            nodes.for_each(|node| weights[node.site] += u128::from(node.weight));
            weights
        };
        let (all, (fewest, _)) =
            (weights(&mut self.active.values()), site_shares(self.copies.into(), &self.sites));
        move |nodes| {
            let (own, total) = (weights(&mut nodes.iter()), all.iter().sum::<u128>());
            let by_site = own.iter().zip(&all).map(|(own, all)| 100 * own * total / all.max(&1));
            let weight = by_site.min().filter(|_| fewest > 0).unwrap_or(100 * own.iter().sum::<u128>());
            u64::try_from(weight).unwrap_or(u64::MAX).max(1)
        }
    }
}

/// How many nodes each of so many cells can have, if it takes no more than `most` from any of these groups.
fn each_gets(groups: &[usize], most: usize, cells: usize) -> usize {
    groups.iter().map(|&nodes| nodes.min(most * cells)).sum::<usize>() / cells
}

#[derive(Debug, Default)]
pub(super) struct Needs {
    nodes: usize,
    racks: usize,
    in_site: Vec<usize>,
    most_in_site: usize,
    /// For copies, at no more than `most_in_site` in each.
    room_in_sites: usize,
}

/// By how much a cell falls short of its [`Needs`]. The order puts what is harder to mend first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lack {
    sites: usize,
    racks: usize,
    nodes: usize,
}

/// What a cell has too little of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Shortage {
    #[error("active nodes")]
    Nodes,
    #[error("racks")]
    Racks,
    #[error("active nodes in some site")]
    Sites,
}

impl Needs {
    pub fn lack(&self, nodes: &[Node]) -> Lack {
        let racks = BTreeSet::from_iter(nodes.iter().map(|node| node.rack)).len();
        let (mut missing, mut room) = (0, 0);
        for (site, needed) in self.in_site.iter().enumerate() {
            let has = nodes.iter().filter(|node| node.site == site).count();
            missing += needed.saturating_sub(has);
            room += has.min(self.most_in_site);
        }
        Lack {
            sites: missing + self.room_in_sites.saturating_sub(room),
            racks: self.racks.saturating_sub(racks),
            nodes: self.nodes.saturating_sub(nodes.len()),
        }
    }
}

impl Lack {
    pub fn worst(self) -> Option<Shortage> {
        let all =
            [(self.nodes, Shortage::Nodes), (self.sites, Shortage::Sites), (self.racks, Shortage::Racks)];
        all.into_iter().find_map(|(missing, shortage)| (missing > 0).then_some(shortage))
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            sites: self.sites + other.sites,
            racks: self.racks + other.racks,
            nodes: self.nodes + other.nodes,
        }
    }
}
