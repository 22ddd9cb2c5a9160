//! The other nodes that copies here have gone on without, and have yet to tell what they passed meanwhile.
//!
//! Such a node could help a lying leader to give an old value, so routers must hear of it for as long as this lasts.

use std::collections::BTreeSet;

use countersign_types::{ProcessId, RangeId};

#[derive(Default)]
pub struct Untold {
    copies: BTreeSet<(ProcessId, RangeId)>,
    /// No copy here will tell these, since one of the two has left the range. A router with an old map still asks them.
    pub parted: BTreeSet<ProcessId>,
}

impl Untold {
    pub fn nodes(&self) -> impl Iterator<Item = ProcessId> {
        let next = |node: &ProcessId| self.first_from(ProcessId(node.0.checked_add(1)?));
        std::iter::successors(self.first_from(ProcessId(0)), next).chain(self.parted.iter().copied())
    }

    fn first_from(&self, node: ProcessId) -> Option<ProcessId> {
        self.copies.range((node, RangeId(0))..).next().map(|&(node, _)| node)
    }

    /// The range's copy has had the nodes `before` to tell, and has those `now`.
    pub fn replace(&mut self, range: RangeId, before: &[ProcessId], now: &[ProcessId]) {
        before.iter().for_each(|&node| _ = self.copies.remove(&(node, range)));
        self.copies.extend(now.iter().map(|&node| (node, range)));
    }
}
