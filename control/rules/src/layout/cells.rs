//! Cells: which one a range's seed picks, and what deaths do to that.
//!
//! A cell repairs its first deaths by itself. If it went on doing so, whoever can stop nodes could gather all its ranges on a
//! few survivors. So each further death lowers the cell's weight, and ranges leave for other cells.

use std::collections::BTreeMap;

use countersign_types::{Charter, ProcessId};

use super::shortlist::Shortlist;
use super::{Group, Layout, Rack, mix, negative_log};
use crate::bounds::DEATHS_WITHIN_CELL;

/// The nodes among which windows are drawn. A cluster without cells has one.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Cell {
    salt: u64,
    /// By the charter, and after deaths. Both are scaled up to keep the fraction.
    full_weight: u64,
    weight: u64,
    /// Only the racks that it has a node in.
    pub racks: Vec<Rack>,
    pub whole: Pool,
    /// By the number of the site. Empty without sites.
    pub sites: Vec<Pool>,
    /// `None` in a small cell, where ranking every node is as quick.
    pub shortlist: Option<Shortlist>,
}

/// The nodes of a cell, or of one site in it, that are not draining.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Pool {
    pub live: usize,
    pub dead: usize,
    pub weight: u64,
    pub dead_weight: u64,
}

/// Whether a cell's live nodes can hold a range.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Fit,
    /// Only with too many copies in one rack or site.
    Cramped,
    TooFewNodes,
}

impl Pool {
    fn add(&mut self, weight: u32, is_dead: bool) {
        let (count, sum) = if is_dead {
            (&mut self.dead, &mut self.dead_weight)
        } else {
            (&mut self.live, &mut self.weight)
        };
        *count += 1;
        *sum += u64::from(weight);
    }
}

impl Cell {
    /// The charter's cells, with no nodes yet, and the position of each listed node's.
    pub fn listed(charter: &Charter, sites: usize) -> (Vec<Self>, BTreeMap<ProcessId, u16>) {
        let cell = |number: u16, weight: u64| Self {
            salt: mix((u64::from(number) + 1) << 32),
            full_weight: weight << 16,
            weight: weight << 16,
            sites: vec![Pool::default(); sites],
            ..Self::default()
        };
        let mut cells = Vec::from_iter(charter.cells().iter().map(|it| cell(it.number, it.weight)));
        cells.extend(cells.is_empty().then(|| cell(0, 1)));
        let positions =
            (0..).zip(charter.cells()).flat_map(|(at, it)| it.nodes.iter().map(move |&node| (node, at)));
        (cells, positions.collect())
    }

    /// Counts a node that is not draining.
    pub fn add(&mut self, site: Option<u8>, weight: u32, is_dead: bool) {
        self.whole.add(weight, is_dead);
        site.into_iter().for_each(|site| self.sites[usize::from(site)].add(weight, is_dead));
    }

    /// How many deaths it repairs by itself: a few, or two racks' worth.
    fn deaths_within(&self) -> usize {
        let mut sizes = Vec::from_iter(self.racks.iter().map(|rack| rack.takers));
        sizes.sort_unstable();
        sizes.iter().rev().take(2).sum::<usize>().max(DEATHS_WITHIN_CELL)
    }

    /// Past the deaths that it repairs by itself, no two survivors come to share more ranges. If every site holds every range,
    /// the two that share most stand in the two sites that have lost most.
    fn weight_after_deaths(&self, needs_every_site: bool) -> u64 {
        let dead = self.whole.dead as u128;
        let within = dead.min(self.deaths_within() as u128);
        // Its live weight, as a part of what it had after those deaths.
        let left = |pool: &Pool| {
            let live = u128::from(pool.weight) * dead;
            let were_live = live + u128::from(pool.dead_weight) * (dead - within);
            (live << 32).checked_div(were_live).unwrap_or(1 << 32)
        };
        // The second node of a pair is one of the others.
        let one = self.whole.weight.checked_div(self.whole.live as u64).unwrap_or(0);
        let both = [self.whole, Pool { weight: self.whole.weight - one, ..self.whole }];
        let pools = if needs_every_site { &self.sites[..] } else { &both };
        let mut parts = Vec::from_iter(pools.iter().map(left));
        parts.sort_unstable();
        parts.iter().take(2).fold(self.full_weight, |weight, part| ((u128::from(weight) * part) >> 32) as u64)
    }

    /// R9 lets two racks die in every cell at once, so that alone never counts against one.
    fn fitness(&self, copies: usize, most_in_site: usize) -> Fitness {
        let racks = |is_meant: fn(&&Rack) -> bool| self.racks.iter().filter(is_meant).count();
        let needed_racks = (copies + 1).min(racks(|rack| rack.takers > 0).saturating_sub(2));
        let room: usize = self.sites.iter().map(|site| site.live.min(most_in_site)).sum();
        if self.whole.live < copies {
            Fitness::TooFewNodes
        } else if racks(|rack| rack.weight > 0) < needed_racks || (!self.sites.is_empty() && room < copies) {
            Fitness::Cramped
        } else {
            Fitness::Fit
        }
    }
}

/// A cell's claim to a seed. The lower cost `-log(u) / weight` wins. Costs are compared without dividing, so that only the
/// weights' proportions matter.
#[derive(Clone, Copy)]
struct Claim {
    hash: u64,
    weight: u64,
}

impl Claim {
    fn beats(self, other: Self) -> bool {
        let cost = |a: Self, b: Self| (u128::from(negative_log(!a.hash)) * u128::from(b.weight), a.hash);
        cost(self, other) < cost(other, self)
    }
}

impl Layout {
    /// Settles the cells' weights once they have their nodes. A cell that cannot hold a range has none. But if most are
    /// cramped the loss is the whole cluster's, and the few others could not take their ranges.
    pub(super) fn weigh_cells(&mut self) {
        let (fewest, most) = self.sites.shares();
        let fitness = Vec::from_iter(self.cells.iter().map(|cell| cell.fitness(self.copies, most)));
        let count = |worst| fitness.iter().filter(|&&it| it <= worst).count();
        let worst = match (count(Fitness::Fit), count(Fitness::Cramped)) {
            (fit, _) if 2 * fit >= fitness.len() => Fitness::Fit,
            (_, 1..) => Fitness::Cramped,
            _ => Fitness::TooFewNodes,
        };
        for (at, cell) in self.cells.iter_mut().enumerate() {
            cell.weight = if fitness[at] <= worst { cell.weight_after_deaths(fewest > 0).max(1) } else { 0 };
            if cell.weight > 0 {
                Group::add(&mut self.cell_groups, cell.weight, (cell.salt, at));
            }
        }
    }

    fn best_claim(&self, seed: u64) -> (Claim, usize) {
        let best_of = |group: &Group<u64, usize>| {
            let (hash, at) = group.members.iter().map(|&(salt, at)| (mix(seed ^ salt), at)).min()?;
            Some((Claim { hash, weight: group.weight }, at))
        };
        let claims = self.cell_groups.iter().filter_map(best_of);
        claims
            .reduce(|best, next| if next.0.beats(best.0) { next } else { best })
            .expect("some cell has weight")
    }

    /// The position of the cell that a range with this seed belongs in.
    pub fn cell_for(&self, seed: u64) -> usize {
        if self.cells.len() == 1 { 0 } else { self.best_claim(seed).1 }
    }

    /// The position of the node's cell, which is 0 in a cluster without cells. `None` if its cell has been dissolved.
    pub fn cell_of(&self, node: ProcessId) -> Option<usize> {
        if self.has_cells() { self.place(node).cell.map(usize::from) } else { Some(0) }
    }

    pub(super) fn cell(&self, node: ProcessId) -> &Cell {
        &self.cells[self.cell_of(node).unwrap_or(0)]
    }

    pub fn has_cells(&self) -> bool {
        self.has_cells
    }

    /// Whether a seed may pick another cell in that layout, or find other nodes listed in it.
    pub fn has_other_cells_than(&self, other: &Self) -> bool {
        let claims = |it: &Self| Vec::from_iter(it.cells.iter().map(|cell| (cell.salt, cell.weight)));
        let listed = |it: &Self| {
            Vec::from_iter(it.places.iter().enumerate().filter_map(|(node, place)| Some((node, place.cell?))))
        };
        self.cells.len().max(other.cells.len()) > 1
            && (claims(self) != claims(other) || listed(self) != listed(other))
    }

    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether deaths in this node's cell are what sends the seed to another.
    pub(super) fn is_turned_from_cell_of(&self, seed: u64, node: ProcessId) -> bool {
        let cell = self.cell(node);
        let whole = Claim { hash: mix(seed ^ cell.salt), weight: cell.full_weight };
        self.cell_of(node).is_some() && cell.weight < cell.full_weight && whole.beats(self.best_claim(seed).0)
    }
}
