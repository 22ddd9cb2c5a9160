//! R9: deaths and revivals, on approvers' testimony.
//!
//! Each approver's testimony is an entry of its own, and the map counts them. So the evidence for a death is
//! in the log before the death is, and whether a coordinator had any is a matter of record.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::block::QUORUM;
use countersign_types::{Charter, Height, Millis, ProcessId, Role};
use serde::{Deserialize, Serialize};

use crate::bounds::TESTIMONY_REFRESH_MS;
use crate::entry::{Incarnation, Testimony};
use crate::refusal::{Refusal, require};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Liveness {
    /// Only for nodes that have ever been found silent, or that operators have signed a waiver for.
    records: BTreeMap<ProcessId, Record>,
    /// Each approver's latest testimony, until it expires.
    testimony: BTreeMap<ProcessId, Testimony>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Odd while the node is dead.
    epoch: u32,
    /// The last block after which three approvers' testimony found it silent.
    pub silent_at: Option<Height>,
    /// While it lives, whether operators let it die in this epoch, however many others are dead. While it is dead, whether
    /// it died with no copy, and so does not count toward that limit.
    pub waived: bool,
}

impl Liveness {
    pub fn record(&self, node: ProcessId) -> Record {
        self.records.get(&node).copied().unwrap_or_default()
    }

    pub fn is_dead(&self, node: ProcessId) -> bool {
        self.record(node).epoch % 2 == 1
    }

    pub fn incarnation(&self, node: ProcessId) -> Incarnation {
        Incarnation { node, epoch: self.record(node).epoch }
    }

    pub fn check_alive(&self, charter: &Charter, named: Incarnation) -> Result<(), Refusal> {
        require(charter.role(named.node) == Some(Role::Node), Refusal::UnknownNode)?;
        require(named == self.incarnation(named.node) && !self.is_dead(named.node), Refusal::WrongLife)
    }

    /// All but the limit on deaths.
    pub fn check_death(&self, charter: &Charter, time_ms: Millis, named: Incarnation) -> Result<(), Refusal> {
        self.check_alive(charter, named)?;
        require(self.is_silent(charter, named.node), Refusal::NoEvidence)?;
        let held_until_ms = charter.member(named.node).map_or(0, |member| member.maintenance_until_ms);
        require(held_until_ms <= time_ms, Refusal::InMaintenance)
    }

    pub fn has_died_empty(&self, node: ProcessId) -> bool {
        self.is_dead(node) && self.record(node).waived
    }

    pub fn is_attested(&self, says: impl Fn(&Testimony) -> bool) -> bool {
        self.testimony.values().filter(|testimony| says(testimony)).count() >= QUORUM
    }

    pub fn is_silent(&self, charter: &Charter, node: ProcessId) -> bool {
        let current = self.incarnation(node);
        self.check_alive(charter, current).is_ok()
            && self.is_attested(|testimony| testimony.silent.contains(&current))
    }

    pub fn silent(&self, charter: &Charter) -> impl Iterator<Item = Incarnation> {
        let named = self.testimony.values().flat_map(|testimony| &testimony.silent);
        let nodes: BTreeSet<ProcessId> = named.map(|named| named.node).collect();
        nodes.into_iter().filter(|&node| self.is_silent(charter, node)).map(|node| self.incarnation(node))
    }

    /// Says of any node whether it is dead or silent. That is quicker than [`Self::is_silent`] for many nodes.
    pub fn lost(&self) -> impl Fn(ProcessId) -> bool {
        let lists: Vec<BTreeSet<_>> = self.testimony.values().map(|it| it.silent.iter().collect()).collect();
        move |node| {
            let current = self.incarnation(node);
            self.is_dead(node) || lists.iter().filter(|list| list.contains(&current)).count() >= QUORUM
        }
    }

    pub fn is_news(&self, approver: ProcessId, testimony: &Testimony) -> bool {
        let nothing = Testimony::default();
        let logged = self.testimony.get(&approver).unwrap_or(&nothing);
        let same =
            |a: &Testimony, b: &Testimony| (&a.silent, &a.heard, a.idle) == (&b.silent, &b.heard, b.idle);
        let aged = testimony.time_ms.saturating_sub(logged.time_ms) >= TESTIMONY_REFRESH_MS;
        testimony.time_ms > logged.time_ms
            && (!same(testimony, logged) || (aged && !same(testimony, &nothing)))
    }

    /// Takes an approver's testimony in place of its last, and returns those of the `dead` that it revives.
    pub fn hear(&mut self, approver: ProcessId, testimony: Testimony, dead: &[ProcessId]) -> Vec<ProcessId> {
        self.testimony.insert(approver, testimony);
        let is_heard = |&node: &ProcessId| {
            self.is_attested(|testimony| testimony.heard.contains(&self.incarnation(node)))
        };
        dead.iter().copied().filter(is_heard).collect()
    }

    pub fn keep_testimony(&mut self, counts: impl Fn(ProcessId, &Testimony) -> bool) {
        self.testimony.retain(|&approver, testimony| counts(approver, testimony));
    }

    /// Declares a live node dead, or a dead one alive.
    pub fn flip(&mut self, node: ProcessId) {
        let record = self.records.entry(node).or_default();
        (record.epoch, record.waived) = (record.epoch.wrapping_add(1), false);
    }

    pub fn waive(&mut self, node: ProcessId) {
        self.records.entry(node).or_default().waived = true;
    }

    /// Records whose death a coordinator that plans on this block would have evidence for.
    pub fn end_block(&mut self, charter: &Charter, height: Height) {
        for silent in self.silent(charter).collect::<Vec<_>>() {
            self.records.entry(silent.node).or_default().silent_at = Some(height);
        }
    }
}
