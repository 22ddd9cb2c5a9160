//! Whose turn it is, and each coordinator's record.

use std::collections::BTreeMap;

use countersign_types::{Charter, Millis, ProcessId, Role};
use serde::{Deserialize, Serialize};

use crate::bounds::{WASTE_BURST_MS, WASTE_BYTES_PER_MS};
use crate::outcome::{Dismissal, Event, Verdict};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Coordinators {
    active: ProcessId,
    /// Counts the changes of coordinator.
    term: u32,
    term_began_ms: Millis,
    records: BTreeMap<ProcessId, Record>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Record {
    last_batch: u64,
    /// Stays set until operators give it a new key.
    guilty: bool,
    /// When it will have earned back the log space that it has wasted.
    waste_repaid_ms: Millis,
}

impl Coordinators {
    pub fn new(active: ProcessId) -> Self {
        Self { active, ..Self::default() }
    }

    pub fn active(&self) -> ProcessId {
        self.active
    }

    pub fn term(&self) -> u32 {
        self.term
    }

    fn record(&self, coordinator: ProcessId) -> Record {
        self.records.get(&coordinator).copied().unwrap_or_default()
    }

    pub fn last_batch(&self, coordinator: ProcessId) -> u64 {
        self.record(coordinator).last_batch
    }

    pub fn is_over_quota(&self, coordinator: ProcessId, time_ms: Millis) -> bool {
        self.record(coordinator).waste_repaid_ms.saturating_sub(time_ms) > WASTE_BURST_MS
    }

    pub fn note_verdict(&mut self, verdict: &Verdict, wasted_bytes: usize, time_ms: Millis) {
        let record = self.records.entry(verdict.coordinator).or_default();
        record.last_batch = record.last_batch.max(verdict.number);
        record.guilty |= verdict.guilty > 0;
        let waste_ms = wasted_bytes as u64 / WASTE_BYTES_PER_MS;
        record.waste_repaid_ms = record.waste_repaid_ms.max(time_ms).saturating_add(waste_ms);
    }

    pub fn pardon_unless(&mut self, has_same_key: impl Fn(ProcessId) -> bool) {
        self.records.iter_mut().for_each(|(&coordinator, record)| record.guilty &= has_same_key(coordinator));
    }

    /// Passes the turn to the next coordinator with a clean record, or failing that, simply to the next.
    pub fn dismiss(&mut self, charter: &Charter, time_ms: Millis, why: Dismissal) -> Event {
        let (from, candidates) = (self.active, charter.with_role(Role::Coordinator));
        let to =
            candidates.min_by_key(|&id| (id == from, self.record(id).guilty, id < from, id)).unwrap_or(from);
        (self.active, self.term, self.term_began_ms) = (to, self.term.wrapping_add(1), time_ms);
        Event::Turned { from, to, why }
    }
}
