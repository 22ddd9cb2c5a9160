//! Sites: groups of racks that can be lost together.
//!
//! How many of a range's copies one site may hold follows from the charter alone. Deaths do not raise it, so no failure and
//! no coordinator can gather a range in fewer sites. Operators raise it by draining a site.

use std::ops::RangeInclusive;

use countersign_types::charter::site_shares;
use countersign_types::{Charter, ProcessId, Role, Standing};

use super::Layout;
use super::cells::Pool;

#[derive(Clone, Debug, Default, PartialEq)]
struct Site {
    /// Those that are not retired, in order.
    nodes: Vec<ProcessId>,
    /// How many of them are not draining, dead or alive.
    takers: usize,
}

/// Empty unless the nodes stand in two sites or more.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Sites {
    all: Vec<Site>,
    /// The fewest and the most copies of one range in a site that has nodes for them.
    fewest: usize,
    most: usize,
}

impl Sites {
    pub fn new(charter: &Charter) -> Self {
        let mut all = Vec::new();
        for members in charter.sites.values() {
            let mut site = Site::default();
            for &node in members.iter().filter(|&&id| charter.role(id) == Some(Role::Node)) {
                site.nodes.push(node);
                site.takers +=
                    usize::from(charter.member(node).is_some_and(|it| it.standing == Standing::Active));
            }
            all.extend((!site.nodes.is_empty()).then_some(site));
        }
        if all.len() < 2 {
            return Self::default();
        }
        let takers = Vec::from_iter(all.iter().map(|site| site.takers));
        let (fewest, most) = site_shares(charter.limits.copies.into(), &takers);
        Self { all, fewest, most }
    }

    pub fn number_of(&self, node: ProcessId) -> Option<u8> {
        self.all.iter().position(|site| site.nodes.binary_search(&node).is_ok()).map(|number| number as u8)
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The fewest and the most.
    pub fn shares(&self) -> (usize, usize) {
        (self.fewest, self.most)
    }
}

impl Layout {
    pub fn has_sites(&self) -> bool {
        !self.sites.all.is_empty()
    }

    fn site(&self, node: ProcessId) -> Option<&Site> {
        self.sites.all.get(usize::from(self.place(node).site?))
    }

    /// The nodes of its site, itself included. None without sites.
    pub fn site_of(&self, node: ProcessId) -> &[ProcessId] {
        self.site(node).map_or(&[], |site| &site.nodes)
    }

    /// How many of `nodes` stand in the site of `node`. Zero without sites.
    pub fn in_site_of(&self, node: ProcessId, nodes: &[ProcessId]) -> usize {
        let count = |site| nodes.iter().filter(|&&other| self.place(other).site == Some(site)).count();
        self.place(node).site.map_or(0, count)
    }

    /// R5: whether the site of `node` may take a copy of a range with these voters. A copy may always move within its site.
    pub fn has_room_in_site(
        &self,
        node: ProcessId,
        voters: &[ProcessId],
        replaced: Option<ProcessId>,
    ) -> bool {
        self.in_site_of(node, replaced.as_slice()) > 0 || self.in_site_of(node, voters) < self.sites.most
    }

    /// How many of a range's copies the node's site should hold. Any number without sites.
    pub fn share_of_site(&self, node: ProcessId) -> RangeInclusive<usize> {
        let Sites { fewest, most, .. } = self.sites;
        self.site(node).map_or(0..=self.copies, |site| fewest.min(site.takers)..=most.min(site.takers))
    }

    /// R5: whether the node's site would have less than its share of these voters without it.
    pub fn is_needed_in_site(&self, node: ProcessId, voters: &[ProcessId]) -> bool {
        self.has_sites() && (1..=*self.share_of_site(node).start()).contains(&self.in_site_of(node, voters))
    }

    /// The copies that the node's site should hold of so many ranges in its cell, and the weight of the nodes that share them.
    /// Without sites, those of the whole cell.
    pub fn pool(&self, node: ProcessId, ranges: usize, with_dead: bool) -> (u64, u64) {
        let (cell, weigh) =
            (self.cell(node), |it: Pool| it.weight + if with_dead { it.dead_weight } else { 0 });
        let (copies, total) = ((ranges * self.copies) as u64, weigh(cell.whole));
        let Some(site) = self.place(node).site.map(|at| cell.sites[usize::from(at)]) else {
            return (copies, total);
        };
        let [fewest, most] =
            [self.sites.fewest, self.sites.most].map(|it| (ranges * it.min(site.live + site.dead)) as u64);
        ((copies * weigh(site) / total.max(1)).clamp(fewest, most), weigh(site))
    }
}
