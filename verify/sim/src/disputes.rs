//! The operator settles the rows that are in dispute, some time after they come to be.

use countersign_types::Role;
use countersign_types::dispute::{Inquiry, Settlement};
use countersign_types::wire::client::ClientMessage;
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
        let has_waited = self.workload.closing && self.random.random_ratio(1, 4);
        let rulings = disputes
            .into_iter()
            .filter_map(|it| Some((it.clone(), self.soundness.right_version(&it, has_waited)?)))
            .collect();
        let settlement = Settlement { charter: self.log.map.charter().number, rulings };
        self.note("operator: settlement", format_args!("{settlement:?}"));
        let (from, settlement) =
            (self.process(self.scenario.with_role(Role::Router)[0]).peer(), self.endorse(settlement));
        for node in nodes {
            let inquiry = Box::new(Inquiry::Settle(settlement.clone()));
            self.send(from, node.into(), ClientMessage::Inquiry { id: 0, inquiry }.into());
        }
    }
}
