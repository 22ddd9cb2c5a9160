//! How a router with no clients learns whether it reaches the cluster.
//!
//! A load balancer sends it none until it is ready, and an idle link is presumed up. So it pings a few nodes, and all
//! of them if none of those answers.

use countersign_types::{Now, Role};

use crate::Router;
use crate::limits::SCOUTS;

impl Router {
    /// Returns whether the router could serve clients, by the pings of the last call, and has new ones sent.
    pub fn scout(&mut self, now: Now, was_ready: bool) -> bool {
        let (charter, map) = (self.chain.charter(), self.chain.map());
        let nodes = Vec::from_iter(charter.with_role(Role::Node).filter(|&node| !map.is_dead(node)));
        let mut scouts = Vec::from_iter(nodes.iter().copied().step_by(nodes.len().div_ceil(SCOUTS).max(1)));
        if scouts.iter().all(|&node| self.links[node].down) {
            scouts = nodes;
        }
        let mut reached = 0;
        for &node in &scouts {
            let link = &mut self.links[node];
            // Once it is ready, an answer that is merely late changes nothing.
            reached += usize::from(link.is_scouted && !link.down && (was_ready || !link.is_doubted));
            (link.is_scouted, link.is_doubted) = (true, !link.down);
        }
        // If it hears the approvers, the nodes that it misses are likelier down for every router.
        2 * reached > scouts.len() || (reached > 0 && self.chain().is_fresh(now))
    }
}
