//! Sites: groups of racks that can be lost together.
//!
//! How many of a range's copies one site may hold follows from the charter alone. Deaths do not raise it, so no failure and
//! no coordinator can gather a range in fewer sites. Operators raise it by draining a site.

use std::ops::RangeInclusive;

use countersign_types::{Charter, ProcessId, Role, Standing};

use super::Layout;

#[derive(Clone, Debug, Default, PartialEq)]
struct Site {
    /// Those that are not retired, in order.
    nodes: Vec<ProcessId>,
    /// How many of them are not draining, dead or alive.
    takers: usize,
    /// Of the live ones and the dead ones among those.
    weight: u64,
    dead_weight: u64,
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
    pub fn new(charter: &Charter, is_dead: impl Fn(ProcessId) -> bool) -> Self {
        let mut all = Vec::new();
        for members in charter.sites.values() {
            let mut site = Site::default();
            for &node in members.iter().filter(|&&id| charter.role(id) == Some(Role::Node)) {
                site.nodes.push(node);
                if let Some(member) = charter.member(node).filter(|it| it.standing == Standing::Active) {
                    site.takers += 1;
                    let weight = if is_dead(node) { &mut site.dead_weight } else { &mut site.weight };
                    *weight += u64::from(member.weight);
                }
            }
            all.extend((!site.nodes.is_empty()).then_some(site));
        }
        if all.len() < 2 {
            return Self::default();
        }
        let copies = usize::from(charter.limits.copies);
        let room = |each: usize| all.iter().map(|site| site.takers.min(each)).sum::<usize>();
        let most = (1..copies).find(|&each| room(each) >= copies).unwrap_or(copies);
        Self { fewest: most - usize::from(room(most) > copies), most, all }
    }

    pub fn number_of(&self, node: ProcessId) -> Option<u8> {
        self.all.iter().position(|site| site.nodes.binary_search(&node).is_ok()).map(|number| number as u8)
    }

    /// How many have a node that a window can hold.
    pub fn usable(&self) -> usize {
        self.all.iter().filter(|site| site.weight > 0).count()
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

    /// The copies that the node's site should hold of so many ranges, and the weight of the nodes that share them. Without
    /// sites, those of the whole cluster.
    pub fn pool(&self, node: ProcessId, ranges: usize, with_dead: bool) -> (u64, u64) {
        let weigh = |live, dead| if with_dead { live + dead } else { live };
        let (copies, total) = ((ranges * self.copies) as u64, weigh(self.total_weight, self.dead_weight));
        let Some(site) = self.site(node) else { return (copies, total) };
        let weight: u64 = weigh(site.weight, site.dead_weight);
        let [fewest, most] =
            [self.sites.fewest, self.sites.most].map(|it| (ranges * it.min(site.takers)) as u64);
        ((copies * weight / total.max(1)).clamp(fewest, most), weight)
    }
}
