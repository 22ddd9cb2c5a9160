//! Tells nodes which approvers are away.
//!
//! A node that goes on without a peer needs the approvers, unless they are down. It cannot tell that from being cut off from
//! them, and it cannot take another node's word for it.

use std::collections::BTreeMap;

use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Outbox, ProcessId, Role};

use crate::limits::{APPROVER_AWAY_TICKS, APPROVER_QUIET_TICKS, ASK_APPROVER_TICKS, REPORT_TICKS};

/// It counts ticks, so that its own pause is no evidence.
#[derive(Default)]
pub struct Approvers {
    silent_ticks: BTreeMap<ProcessId, u32>,
    /// What it last told the nodes, and how long ago.
    told: (Vec<ProcessId>, u32),
}

impl Approvers {
    #[inline]
    pub fn hear(&mut self, from: ProcessId) {
        self.silent_ticks.entry(from).and_modify(|ticks| *ticks = 0);
    }

    pub fn tick(&mut self, charter: &Charter, out: &mut Outbox) {
        let mut away = Vec::new();
        for approver in charter.with_role(Role::Approver) {
            let ticks = self.silent_ticks.entry(approver).or_default();
            *ticks = ticks.saturating_add(1);
            if *ticks >= APPROVER_AWAY_TICKS {
                away.push(approver);
            } else if *ticks >= APPROVER_QUIET_TICKS && ticks.is_multiple_of(ASK_APPROVER_TICKS) {
                out.send(approver, HealthMessage::AskKeyCount);
            }
        }
        self.told.1 = self.told.1.saturating_add(1);
        if away != self.told.0 || (!away.is_empty() && self.told.1 >= REPORT_TICKS) {
            charter
                .with_role(Role::Node)
                .for_each(|node| out.send(node, HealthMessage::Unanswering(away.clone())));
            self.told = (away, 0);
        }
    }
}
