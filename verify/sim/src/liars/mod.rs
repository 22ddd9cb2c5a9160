//! A coordinator, an approver and a storage node whose keys an attacker holds.
//!
//! Each runs the honest program, which keeps it well informed, and the attacker drops, rewrites and adds to
//! what that program sends.

mod approver;
mod attempts;
mod coordinator;
mod early;
mod elections;
mod feed;
mod garble;
mod node;
mod promises;
mod transactions;
mod twins;

use countersign_types::block::Block;
use countersign_types::report::Report;
use countersign_types::wire::control::Question;
use countersign_types::{Bytes, Message, Peer, ProcessId};

use crate::process::FIRST_UNIX_MS;
use crate::world::World;
use crate::{MS, Micros, SECOND, Verdict};

/// What the liars have seen, and may use again.
#[derive(Default)]
pub struct Lies {
    node: node::NodeLies,
    twins: Option<twins::Twins>,
    twins_begun: u32,
    /// What the lying node last told a snapshot's driver as it was armed.
    arming: Option<u64>,
    envelopes: elections::Envelopes,
    shown: promises::Shown,
    /// The lying node may have strayed from the history, so nothing that its program believes is evidence.
    has_strayed: bool,
    batches: Vec<Bytes>,
    proposals: Vec<std::sync::Arc<Block>>,
}

const REPORTED_WITHIN: Micros = 10 * SECOND;

impl World<'_> {
    pub fn has_strayed(&self, id: ProcessId) -> bool {
        self.lies.has_strayed && self.scenario.lying_node == Some(id)
    }

    /// Waits for an honest approver to show the operator such a report against the liar.
    fn expect_report(&mut self, what: &str, liar: ProcessId, is_it: impl Fn(&Report) -> bool) -> Verdict {
        let is_shown = |world: &Self| {
            let honest =
                world.operator.alerts.iter().filter(|(approver, _)| !world.scenario.lies(**approver));
            let mut reports = honest.flat_map(|(_, alerts)| alerts).map(|alert| &alert.evidence.value.report);
            reports.any(|report| report.culprit == Some(liar) && is_it(report))
        };
        let deadline = self.time + REPORTED_WITHIN;
        while !is_shown(self) {
            ensure!(self.time < deadline, "{what} was not reported within 10 s");
            self.ask_approvers(&Question::Alerts { date_ms: FIRST_UNIX_MS + self.time / MS });
            self.run_for(100 * MS)?;
        }
        self.note("lies reported in time", format_args!("{what}"));
        Ok(())
    }

    /// Returns what is sent in place of `message`, if anything.
    pub fn twist(&mut self, from: ProcessId, to: Peer, message: Message) -> Option<Message> {
        self.overhear(&message);
        self.overhear_as_node(from, to, &message);
        if self.scenario.lying_node == Some(from) {
            self.twist_as_node(from, to, message)
        } else if self.scenario.lying_approver == Some(from) {
            self.twist_as_approver(from, to, message)
        } else if self.scenario.lying_coordinator == Some(from) && self.harm.storming {
            self.twist_as_coordinator(from, message)
        } else {
            Some(message)
        }
    }
}
