//! Noticing a patient attacker.
//!
//! The window and the caps leave a coordinator little choice, but it can spend that on filling its own nodes.
//! A full node proves nothing, since failures and growth make those too. The choice that filled it does. A
//! move *leans* when it favours a fuller node although it did not have to, and an honest planner never makes
//! one. So a few of them are enough for a warning, and no amount of bad luck raises it.

use std::collections::BTreeSet;

use countersign_types::ProcessId;
use countersign_types::order::Cause;

use crate::bounds::{DRIFT_MOVES, DRIFT_PAUSE_MS, FULL_PERCENT};
use crate::{Dismissal, Event, Map, Stage};

impl Map {
    pub(crate) fn is_full(&self, node: ProcessId) -> bool {
        self.load(node).held >= self.share_with_slack(node, FULL_PERCENT, self.layout.total_weight)
    }

    /// Whether moving a copy leaves `to` no fuller, for its weight, than `from`.
    pub fn is_downhill(&self, from: ProcessId, to: ProcessId) -> bool {
        let (source, destination) = (self.load(from).planned.saturating_sub(1), self.load(to).held + 1);
        u64::from(destination) * self.layout.weight(from) <= u64::from(source) * self.layout.weight(to)
    }

    /// `choices` are all the destinations that the rules allow.
    pub(crate) fn leans(
        &self,
        from: Option<ProcessId>,
        to: ProcessId,
        cause: Cause,
        choices: &[ProcessId],
    ) -> bool {
        match (cause, from) {
            (Cause::Balance, Some(from)) => self.is_full(to) || !self.is_downhill(from, to),
            _ => {
                self.is_full(to)
                    && choices.iter().any(|&other| !self.is_full(other) || self.is_downhill(to, other))
            }
        }
    }
}

impl Stage<'_> {
    /// Counts a leaning move by the active coordinator. Enough of them stop balance and end its turn.
    pub(crate) fn note_leaning(&mut self, destination: &[ProcessId]) {
        let state = &mut self.map.state;
        state.leaning.extend(destination);
        if state.leaning.len() < DRIFT_MOVES {
            return;
        }
        let nodes: BTreeSet<ProcessId> = state.leaning.drain(..).collect();
        state.drifting = nodes.into_iter().collect();
        state.drifting_until_ms = state.time_ms.saturating_add(DRIFT_PAUSE_MS);
        self.applied
            .events
            .push(Event::Drift { coordinator: state.coordinator, nodes: state.drifting.clone() });
        self.dismiss_coordinator(Dismissal::Drift);
    }
}
