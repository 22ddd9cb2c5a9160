//! Appending entries to the log, and applying them once they are committed.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_rules::step;
use countersign_types::Span;
use countersign_types::command::Effect;
use countersign_types::order::{Change, Seat, Shape};
use countersign_types::wire::replica::{Action, Entry, Index, Position, Summary, Written};

use super::Replica;
use crate::host::Host;
use crate::record::Data;
use crate::walk;

/// Returns the bytes written. Effects outside `bounds` are dropped, so that no leader can reach another
/// range's keys through the store that they share.
pub fn store_effects(host: &mut Host, bounds: &Span, effects: &[Effect]) -> u64 {
    let mut bytes = 0;
    for Effect { space, key, value } in effects.iter().filter(|effect| kv::owns(bounds, effect)) {
        bytes += walk::item_bytes(key, value.as_deref().unwrap_or_default()) as u64;
        host.store.put(*space, key.clone(), value.clone());
    }
    bytes
}

impl Replica {
    /// Adds an entry to the log in memory. A membership entry has been checked by now.
    pub(super) fn append(&mut self, host: &mut Host, entry: Entry) {
        if let Action::Change(change) = &entry.action
            && let Ok(next) = step::advance(self.latest(), &change.warrant.order, change.step)
        {
            self.proposed.push((self.log.last().index + 1, next.shape));
            self.note_partners(host);
        }
        host.log_bytes += self.log.push(entry);
    }

    /// Drops the entries after `index`, none of which is committed.
    pub(super) fn truncate(&mut self, host: &mut Host, index: Index) {
        host.log_bytes -= self.log.truncate(index);
        self.proposed.retain(|(at, _)| *at <= index);
    }

    /// Applies the log through `index`.
    pub(super) fn commit(&mut self, host: &mut Host, index: Index) {
        while self.applied() < index
            && self.data == Data::Whole
            && let Some(Entry { term, action }) = self.log.get(self.applied() + 1).cloned()
        {
            self.summary.applied = Position { term, index: self.applied() + 1 };
            self.mark_unsaved(host);
            match action {
                Action::Open => {}
                Action::Write(written) => self.apply_write(host, &written),
                Action::Change(change) => self.apply_change(host, change),
                Action::Inspect(inspection) => self.apply_inspection(host, &inspection),
            }
        }
        host.log_bytes -= self.log.pack(self.applied());
    }

    fn apply_write(&mut self, host: &mut Host, written: &Written) {
        let summary = &mut self.summary;
        let bytes = store_effects(host, &summary.shape.span, &written.effects);
        summary.written_bytes = summary.written_bytes.saturating_add(bytes);
        summary.clock_ms = summary.clock_ms.max(written.clock_ms);
        if let Some((ticket, reply)) = &written.client {
            summary.sessions.record(*ticket, reply.clone());
        }
        self.finish_write(host, written);
    }

    fn apply_change(&mut self, host: &mut Host, change: Arc<Change>) {
        let applied = self.applied();
        self.proposed.retain(|(at, _)| *at > applied);
        let Ok(next) = step::advance(self.shape(), &change.warrant.order, change.step) else { return };
        if change.version == change.warrant.order.version {
            self.summary.steps.clear();
        }
        self.summary.steps.push(change);
        self.summary.shape = next.shape;
        self.summary.ending = next.ending;
        // A replay must reach this entry before any record of a child that it creates.
        self.record(host, 0, &[]);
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
