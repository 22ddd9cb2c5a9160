//! The operator settles the rows that are in dispute, some time after they come to be.

use countersign_types::Role;
use countersign_types::dispute::{Dispute, Inquiry, MAX_DISPUTES, Settlement};
use countersign_types::wire::client::ClientMessage;
use rand::RngExt;

use crate::world::World;

impl World<'_> {
    pub fn settle_disputes(&mut self) {
        let nodes = self.scenario.with_role(Role::Node);
        let copies =
            nodes.iter().filter_map(|&node| self.process(node).node()).flat_map(|node| node.copies());
        let disputes = copies
            .filter(|copy| copy.leads)
            .flat_map(|copy| copy.disputes.iter().map(move |it| (copy.shape, it)));
        let rulings: Vec<_> = disputes
            .filter_map(|(shape, it)| Some((it.clone(), self.right_version(shape, it)?)))
            .take(MAX_DISPUTES)
            .collect();
        if rulings.is_empty() || !self.random.random_ratio(1, 4) {
            return;
        }
        self.operator.largest_settlement = self.operator.largest_settlement.max(rulings.len());
        self.tally.add("settlements of over 100 rows", (rulings.len() > 100).into());
        for (Dispute { row, .. }, value) in &rulings {
            self.archive.rulings.push((row.space, row.key.clone(), value.clone()));
            self.archive.checks.note_ruling(row.space, &row.key, value.as_deref());
        }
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
