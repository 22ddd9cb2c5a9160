//! A quicker way to the same window.
//!
//! Every process computes a window for every range at genesis and for every move, and of hundreds of nodes
//! only a dozen have a hash small enough to matter. So each weight has a bar, and only the nodes under theirs
//! are ranked. If those fill the window at less than the cost at any bar, no other node could have been in it.

use countersign_types::ProcessId;
use smallvec::SmallVec;

use super::{Cell, Layout, Nodes, Rank, mix, rank};

/// The bars let this many nodes through for each place in the window, which fills it 99 times in 100.
const CANDIDATES_PER_PLACE: u128 = 3;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Shortlist {
    /// Each active node's salt and bar.
    bars: Vec<(u64, u64)>,
    nodes: Vec<ProcessId>,
    /// No node costs less than this unless it is under its bar.
    least_cost_over_bar: u64,
    /// How many sites have a node that a window can hold.
    usable_sites: usize,
}

impl Shortlist {
    pub fn new(cell: &Cell, copies: usize) -> Option<Self> {
        let (places, usable_sites) = (copies + 1, cell.sites.iter().filter(|site| site.weight > 0).count());
        let mut list =
            Self { bars: Vec::new(), nodes: Vec::new(), least_cost_over_bar: u64::MAX, usable_sites };
        for group in cell.racks.iter().flat_map(|rack| &rack.groups) {
            let chances = CANDIDATES_PER_PLACE * places as u128 * u128::from(group.weight);
            let bar = u64::try_from((chances << 64) / u128::from(cell.whole.weight.max(1))).ok()?;
            let (cost, ..) = rank(bar, group.weight, ProcessId::default());
            list.least_cost_over_bar = list.least_cost_over_bar.min(cost);
            list.bars.extend(group.members.iter().map(|&(salt, _)| (salt, bar)));
            list.nodes.extend(group.members.iter().map(|&(_, node)| node));
        }
        (cell.racks.len() >= places).then_some(list)
    }

    /// `None` if the nodes under their bars do not settle it.
    pub fn window(&self, layout: &Layout, seed: u64) -> Option<Nodes> {
        let mut candidates = SmallVec::<[Rank; 32]>::new();
        let is_under = |&(salt, bar): &(u64, u64)| mix(seed ^ salt) < bar;
        let mut next = 0;
        // A search of its own, so that the loop over nearly all nodes does nothing else.
        while let Some(skipped) = self.bars[next..].iter().position(is_under) {
            let ((salt, _), node) = (self.bars[next + skipped], self.nodes[next + skipped]);
            candidates.push(rank(mix(seed ^ salt), layout.place(node).weight, node));
            next += skipped + 1;
        }
        candidates.sort_unstable();
        let mut window = Nodes::new();
        // Each round takes one node from each site. Without sites, the first takes them all.
        for round in 0..=layout.copies {
            for &(_, _, node) in candidates.iter().take_while(|(cost, ..)| *cost < self.least_cost_over_bar) {
                if layout.on_rack_of(node, &window) == 0 && layout.in_site_of(node, &window) == round {
                    window.push(node);
                }
                if window.len() > layout.copies {
                    return Some(window);
                }
            }
            if window.len() != (round + 1) * self.usable_sites {
                break;
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_window_that_ranking_every_node_gives() {
        let plain = [(450, 30, 1, 0), (450, 30, 1_000, 0), (60, 4, 1, 0), (100, 7, 5, 0)];
        let sited = [(450, 30, 1, 3), (450, 30, 9, 2), (100, 10, 5, 5)];
        for (nodes, racks, heaviest, sites) in plain.into_iter().chain(sited) {
            let mut charter = countersign_testbed::genesis(nodes, racks, 1).charter;
            countersign_testbed::give_sites(&mut charter, sites);
            for (number, member) in (0..).zip(&mut charter.members) {
                member.weight = 1 + (mix(number) % heaviest) as u32;
            }
            let layout = Layout::new(&charter, |node| node.0 % 11 == 0);
            let shortlist = layout.cells[0].shortlist.as_ref().unwrap();
            let mut settled = 0;
            for seed in (0..5_000).map(mix) {
                if let Some(window) = shortlist.window(&layout, seed) {
                    assert_eq!(window, layout.rank_all(&layout.cells[0], seed, &[]));
                    settled += 1;
                }
            }
            assert!(settled > 3_000, "{settled}");
        }
    }
}
