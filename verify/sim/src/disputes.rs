//! The operator settles the rows that are in dispute, some time after they come to be.

use countersign_types::dispute::{Dispute, Inquiry, Settlement};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Bytes, ProcessId, Role};
use rand::RngExt;

use crate::world::World;

impl World<'_> {
    pub fn settle_disputes(&mut self) {
        let nodes = self.scenario.with_role(Role::Node);
        let copies =
            nodes.iter().filter_map(|&node| self.process(node).node()).flat_map(|node| node.copies());
        let disputes: Vec<_> =
            copies.filter(|copy| copy.leads).flat_map(|copy| copy.disputes.to_vec()).collect();
        if disputes.is_empty() || !self.random.random_ratio(1, 4) {
            return;
        }
        let rulings =
            disputes.into_iter().map(|dispute| (dispute.clone(), self.right_version(&dispute))).collect();
        let settlement = Settlement { charter: self.log.map.charter().number, rulings };
        self.note("operator: settlement", format_args!("{settlement:?}"));
        let (from, settlement) =
            (self.process(self.scenario.with_role(Role::Router)[0]).peer(), self.endorse(settlement));
        for node in nodes {
            let inquiry = Box::new(Inquiry::Settle(settlement.clone()));
            self.send(from, node.into(), ClientMessage::Inquiry { id: 0, inquiry }.into());
        }
    }

    /// What the operator's own records say that the row holds.
    fn right_version(&self, Dispute { row, .. }: &Dispute) -> Option<Bytes> {
        let held = |node: ProcessId| self.process(node).disk.contents(row.space).remove(&row.key);
        self.scenario
            .with_role(Role::Node)
            .into_iter()
            .filter_map(held)
            .find(|value| !value.ends_with(b"rot"))
    }
}
