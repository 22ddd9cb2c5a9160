//! Noticing a patient attacker.
//!
//! The window leaves a coordinator little choice, but it can spend that choice on filling its own nodes and
//! on pairing them up. The counts themselves would not show it: among a hundred thousand pairs of nodes,
//! chance alone makes some look worse than any of the attacker's. The choices do. A move *leans* when it
//! makes a full node fuller or a close pair closer although it did not have to, and an honest planner never
//! makes one. So a few of them are enough for a warning, and no amount of bad luck raises it.

use std::collections::BTreeSet;

use countersign_types::ProcessId;
use countersign_types::order::Cause;

use crate::bounds::{CLOSE_PERCENT, DRIFT_MOVES, DRIFT_PAUSE_MS, FULL_PERCENT, SLACK_COPIES};
use crate::{Dismissal, Event, Map, Stage};

impl Map {
    /// The ranges that two nodes have in common. Both ends of an open move count, or else moves that are
    /// ordered and later abandoned could make room for others.
    pub fn in_common(&self, a: ProcessId, b: ProcessId) -> u32 {
        self.index.in_common(a, b)
    }

    /// Whether one more range in common would be well above what chance gives the two.
    fn are_close(&self, a: ProcessId, b: ProcessId) -> bool {
        // Each of a node's copies has its fellows spread over the other racks, by weight.
        let fellows = |node| u64::from(self.share(node, 100)) * (self.layout.copies as u64 - 1);
        let limit = |a, b| {
            fellows(a) * self.layout.weight(b) * CLOSE_PERCENT
                / (100 * self.layout.weight_elsewhere(a).max(1))
        };
        u64::from(self.in_common(a, b)) >= limit(a, b).max(limit(b, a)) + SLACK_COPIES
    }

    /// The voters that stay in the range, and are close to the destination already.
    fn close_partners(
        &self,
        healthy: &[ProcessId],
        from: Option<ProcessId>,
        to: ProcessId,
    ) -> impl Iterator<Item = ProcessId> {
        healthy.iter().copied().filter(move |&voter| Some(voter) != from && self.are_close(voter, to))
    }

    /// How unwelcome a destination is. Filling a node is worse than joining a pair, since it takes a balance
    /// move to undo.
    pub(crate) fn strain(
        &self,
        healthy: &[ProcessId],
        from: Option<ProcessId>,
        to: ProcessId,
    ) -> (bool, bool) {
        let full = self.load(to).held >= self.share_with_slack(to, FULL_PERCENT, self.layout.total_weight);
        (full, self.close_partners(healthy, from, to).next().is_some())
    }

    /// Whether moving a copy leaves `to` no fuller, for its weight, than `from`.
    pub fn is_downhill(&self, from: ProcessId, to: ProcessId) -> bool {
        let (source, destination) = (self.load(from).planned.saturating_sub(1), self.load(to).held + 1);
        u64::from(destination) * self.layout.weight(from) <= u64::from(source) * self.layout.weight(to)
    }

    pub(crate) fn leans(
        &self,
        healthy: &[ProcessId],
        from: Option<ProcessId>,
        to: ProcessId,
        cause: Cause,
        choices: &[ProcessId],
    ) -> bool {
        let strain @ (_, close) = self.strain(healthy, from, to);
        match (cause, from) {
            (Cause::Balance, Some(from)) => close || !self.is_downhill(from, to),
            _ => choices.iter().any(|&other| self.strain(healthy, from, other) < strain),
        }
    }

    /// The nodes that a leaning move favours.
    pub(crate) fn favoured(
        &self,
        voters: &[ProcessId],
        from: Option<ProcessId>,
        to: ProcessId,
    ) -> BTreeSet<ProcessId> {
        self.close_partners(voters, from, to).chain([to]).collect()
    }
}

impl Stage<'_> {
    /// Counts a leaning move by the active coordinator. Enough of them stop balance and end its turn.
    pub(crate) fn note_leaning(&mut self, favoured: BTreeSet<ProcessId>) {
        let state = &mut self.map.state;
        state.leaning.push(favoured);
        if state.leaning.len() < DRIFT_MOVES {
            return;
        }
        let nodes: BTreeSet<ProcessId> = state.leaning.drain(..).flatten().collect();
        state.drifting = nodes.into_iter().collect();
        state.drifting_until_ms = state.time_ms.saturating_add(DRIFT_PAUSE_MS);
        self.applied
            .events
            .push(Event::Drift { coordinator: state.coordinator, nodes: state.drifting.clone() });
        self.dismiss_coordinator(Dismissal::Drift);
    }
}
