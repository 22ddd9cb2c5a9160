//! Appending entries to the log, and applying them once they are committed.

use std::sync::Arc;

use countersign_chain::VerifiedStep;
use countersign_kv as kv;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Use};
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Action, Entry, Index, Inspection, Position, Summary};
use countersign_types::{Span, codec};
use serde::Serialize;

use super::{Replica, Role};
use crate::host::Host;
use crate::record::Data;
use crate::walk;
use crate::work::{Class, WRITE_WORK, bytes_work};

/// Returns the bytes written. Effects outside `bounds` are dropped, so that no leader can reach another
/// range's keys through the store that they share.
pub fn store_effects(host: &mut Host, bounds: &Span, effects: &[Effect<&[u8]>], next_use: Use) -> u64 {
    let mut bytes = 0;
    for &Effect { space, key, value } in effects.iter().filter(|effect| kv::owns(bounds, effect)) {
        bytes += walk::item_bytes(key, value.unwrap_or_default()) as u64;
        host.store.write(space, key, value, next_use);
    }
    bytes
}

fn may_apply(host: &Host) -> bool {
    host.replaying || host.budgets.allows(Class::Apply)
}

/// An entry that has been counted as applied, and has yet to take effect.
enum Rare {
    Change,
    Inspect(Arc<Inspection>),
}

impl Replica {
    /// Adds an entry to the log in memory.
    pub(super) fn append(&mut self, host: &mut Host, entry: Entry<impl Serialize>) {
        host.scratch.clear();
        codec::encode_into(&entry, &mut host.scratch);
        host.log_bytes += self.log.push(entry.term, &host.scratch);
    }

    /// The same, for an entry that this copy's own log has held before.
    pub(super) fn append_again(&mut self, host: &mut Host, entry: Entry) {
        if let Action::Change(change) = &entry.action {
            let step = VerifiedStep::from_own_log(self.latest(), change.clone());
            let damaged = |why| {
                DiskError::Damaged(format!("range {} has an impossible step in its log: {why}", self.range()))
            };
            let Some(step) = host.checked(step.map_err(damaged)) else { return };
            self.expect_step(host, step);
        }
        self.append(host, entry);
    }

    /// Must come before the step's entry is appended. Nothing else changes a range's members.
    pub(super) fn expect_step(&mut self, host: &mut Host, step: VerifiedStep) {
        self.proposed.push((self.log.last().index + 1, step));
        self.note_partners(host);
    }

    /// Drops the entries after `index`, none of which is committed.
    pub(super) fn truncate(&mut self, host: &mut Host, index: Index) {
        host.log_bytes -= self.log.truncate(index);
        self.proposed.retain(|(at, _)| *at <= index);
        self.committed = self.committed.min(index);
    }

    /// Applies the log through `index`, over as many turns as that takes.
    pub(super) fn commit(&mut self, host: &mut Host, index: Index) {
        self.committed = self.committed.max(index.min(self.log.last().index));
        // Copies that have waited go first.
        if host.lists.unapplied.is_empty() {
            self.apply(host);
        }
        if self.has_unapplied() && !std::mem::replace(&mut self.listed.unapplied, true) {
            host.lists.unapplied.push_back(self.range());
        }
    }

    pub(super) fn has_unapplied(&self) -> bool {
        self.applied() < self.committed && self.data == Data::Whole
    }

    pub fn resume_applying(&mut self, host: &mut Host) {
        self.listed.unapplied = false;
        let before = (self.serves(), self.shape().version);
        self.apply(host);
        self.commit(host, self.committed);
        self.lead_applied(host, before);
    }

    fn apply(&mut self, host: &mut Host) {
        let index = self.committed;
        while self.has_unapplied() && may_apply(host) {
            self.mark_unsaved(host);
            match self.apply_writes(host, index) {
                Some(Rare::Change) => self.apply_change(host),
                Some(Rare::Inspect(inspection)) => self.apply_inspection(host, &inspection),
                None => return,
            }
        }
    }

    /// Applies entries where they lie in the log, through `index` or up to one that needs the whole copy.
    fn apply_writes(&mut self, host: &mut Host, index: Index) -> Option<Rare> {
        let Self { log, summary, role, .. } = self;
        let mut writes = if let Role::Leader(leader) = role { Some(&mut leader.writes) } else { None };
        // Only a leader serves reads, so its rows alone are worth their room in the cache.
        let next_use = if writes.is_some() { Use::Soon } else { Use::Later };
        let after = summary.applied.index;
        for (index, Entry { term, action }) in (after + 1..=index).zip(log.views_after(after)) {
            if !may_apply(host) {
                break;
            }
            summary.applied = Position { term, index };
            let written = match action {
                Action::Open => continue,
                Action::Write(written) => written,
                Action::Change(_) => return Some(Rare::Change),
                Action::Inspect(inspection) => return Some(Rare::Inspect(inspection)),
            };
            let bytes = store_effects(host, &summary.shape.span, &written.effects, next_use);
            host.budgets
                .charge(Class::Apply, 1 + written.effects.len() * WRITE_WORK + bytes_work(bytes as usize));
            summary.written_bytes = summary.written_bytes.saturating_add(bytes);
            summary.clock_ms = summary.clock_ms.max(written.clock_ms);
            if let Some(writes) = &mut writes {
                writes.finish(host, index, &written);
            }
            if let Some((ticket, reply)) = written.client {
                summary.sessions.record(ticket, reply);
            }
        }
        None
    }

    fn apply_change(&mut self, host: &mut Host) {
        let (index, step) = self.proposed.remove(0);
        assert_eq!(index, self.applied(), "every membership entry in the log has its verified step");
        let (change, next) = (step.change().clone(), step.next().clone());
        if change.version == change.warrant.order.version {
            self.summary.steps.clear();
        }
        self.summary.steps.push(change);
        self.summary.shape = next.shape;
        self.summary.ending = next.ending;
        // A replay must reach this entry before any record of a child that it creates.
        self.record(host);
        if let Some(child) = next.child {
            self.bear(host, child);
        }
        if self.summary.ending.is_some() {
            host.lists.telling.push(self.range());
        }
        if !host.replaying {
            announce(host, self.shape());
        }
        self.handle_map(host);
        self.lead_new_shape(host);
    }

    /// Creates the upper half of a split, which already has its data in the store.
    fn bear(&mut self, host: &mut Host, shape: Shape) {
        // Where the bytes lie is unknown, so both halves measure themselves if they are large.
        self.summary.written_bytes += std::mem::take(&mut self.summary.surveyed_bytes);
        if !host.replaying {
            announce(host, &shape);
        }
        self.forget_growth(host);
        let summary = Summary { shape, steps: Vec::new(), ending: None, ..self.summary.clone() };
        let mut child = Replica::new(host, self.copy, summary, Data::Whole);
        child.recovery = self.recovery.for_child_at(self.applied());
        child.doubted = self.doubted || self.applied() <= self.doubted_through;
        child.descend_from(host, self.ancestors());
        child.mark_unsaved(host);
        if !self.is_saved(host) {
            child.await_checkpoint(host);
        }
        if self.leader().is_some() {
            child.campaign_at = Some(host.time());
        }
        host.lists.born.push(child);
    }
}

/// Logs a committed membership, so that its history can be checked from outside.
fn announce(host: &Host, shape: &Shape) {
    let charter = host.chain.charter();
    let describe = |seat: &Seat| format!("{}:{}", charter.name(seat.node), seat.copy.0);
    let voters: Vec<_> = shape.voters.iter().map(describe).collect();
    let learner = shape.learner.as_ref().map(describe).unwrap_or_default();
    let (range, version) = (shape.range.0, shape.version);
    tracing::info!(range, version, voters = voters.join(","), learner, "membership committed");
}
