//! Applies a copy's committed entries, whose outcomes it has already worked out.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::{Environment, Index};
use countersign_types::attempt::{LastChange, Marking};
use countersign_types::clock::Elapsed;
use countersign_types::command::{Effect, Reply};
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::dispute::DisputeStep;
use countersign_types::feed::Overruling;
use countersign_types::order::Shape;
use countersign_types::prefetch;
use countersign_types::sessions::{Recall, Ticket};
use countersign_types::wire::raft::UNCHAINED;
use countersign_types::wire::replica::{LongRead, Summary, Written};

use super::ahead::Outcome;
use super::changes::{self, Change};
use super::shed::ShedWrites;
use super::stamps::{self, Fed};
use super::state::{State, Verified};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};

/// An entry that has just been applied, and that concerns other jobs.
pub enum Applied {
    /// With the range that it creates, if it is a split.
    Step(Option<Shape>),
    Query(Arc<LongRead>),
    Failed(DiskError),
    /// The caller must carry it out.
    Dispute(Arc<DisputeStep>),
    Tick {
        elapsed: Elapsed,
        is_leap: bool,
    },
    Purge,
    Doubt,
}

impl State {
    /// Applies committed entries through `stop`, until the turn has no more room or one concerns other jobs.
    pub fn apply(
        &mut self,
        stop: Index,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Applied> {
        let first = self.applied();
        while self.has_unapplied()
            && self.applied() < stop
            && (env.budgets.allows(Class::Apply) || env.local.is_replaying)
        {
            let due = (self.raft.commit().index - self.applied()) as usize;
            prefetch::rolling(self.applied() == first, 3, |places, depth| {
                (places < due).then(|| self.ahead.prefetch_outcome(places, depth));
            });
            let (summary, (position, outcome)) = (&mut self.summary, self.ahead.pop()?);
            assert_eq!(position.index, summary.applied.index + 1, "outcomes follow the applied entry");
            summary.chain =
                self.raft.log().hash_at(position.index).expect("an unapplied entry is in the log");
            if std::mem::replace(&mut summary.applied, position).term != position.term {
                let starts = &mut summary.history.starts;
                starts.drain(..(starts.len() + 1).saturating_sub(REMEMBERED_TERMS));
                starts.push(position);
            }
            env.budgets
                .charge(Class::Apply, if matches!(outcome, Outcome::Dispute(_)) { DISPUTE_WORK } else { 1 });
            self.ahead.pop_meaning(position.index).into_iter().for_each(|it| summary.raise_meaning(it));
            outcome.change_marks(&mut summary.marks);
            if outcome.is_change() {
                LastChange::note(&mut summary.changed, summary.chain, outcome.marking());
            }
            match outcome {
                Outcome::Nothing | Outcome::Watch(_) => {}
                Outcome::Write(written, fed) => {
                    let marking = fed.marking;
                    changes::note_plain_set(&written, &fed, store, env);
                    changes::note(fed, summary, store, env);
                    if let applied @ Some(_) = self.apply_write((written, marking), store, env, out) {
                        return applied;
                    }
                }
                Outcome::EndIds(before_ms) => {
                    changes::store(Change::EndIds(before_ms), summary, store);
                    // As after a purge, the range measures itself again if its size matters.
                    (summary.written_bytes, self.has_deleted) =
                        (summary.written_bytes.saturating_add(1), true);
                }
                Outcome::Inspect(inspection) => summary.clock.follow(inspection.clock_ms),
                Outcome::Query(query) => return Some(Applied::Query(query)),
                Outcome::Dispute(step) => return Some(Applied::Dispute(step)),
                Outcome::Doubt(since) => {
                    summary.history.doubt(since..position.term, REMEMBERED_TERMS);
                    // An earlier release may have applied it on another copy.
                    if summary.chain != UNCHAINED {
                        Overruling::Doubt(summary.chain).add_to(&mut summary.overruled);
                    }
                    return Some(Applied::Doubt);
                }
                Outcome::Tick { elapsed, is_leap } => return Some(Applied::Tick { elapsed, is_leap }),
                Outcome::Step => return Some(self.apply_step()),
            }
        }
        None
    }

    #[inline]
    fn apply_write(
        &mut self,
        (Written { client, clock_ms, effects }, marking): (Written, Option<Marking>),
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Applied> {
        let (purged, summary) = (self.ahead.pop_purge(self.applied()), &mut self.summary);
        changes::store(Change::Write { effects: &effects, purged: purged.as_ref() }, summary, store);
        if let Some(span) = &purged {
            changes::note(
                Fed { stamp: summary.stamp, records: Some(stamps::purge(span)), may_change: true, marking },
                summary,
                store,
                env,
            );
            summary.marks.note_purge(span);
            LastChange::note(&mut summary.changed, summary.chain, marking);
        }
        let bytes = stored_bytes(&effects);
        env.budgets.charge(Class::Apply, kv::bulk::row_count(&effects) * WRITE_WORK + bytes_work(bytes));
        // A purge counts as one byte, which is all that tells a survey to look again at a tag that was full.
        summary.written_bytes =
            summary.written_bytes.saturating_add(bytes as u64 + u64::from(purged.is_some()));
        self.has_deleted |=
            purged.is_some() || effects.iter().any(|it| it.space == Space::Data && it.value.is_none());
        if let Some((_, reply @ Reply::Across(_))) = &client {
            if kv::snapshot::late::is_late(&effects) {
                match kv::snapshot::late::correct(&effects, store) {
                    Ok(rows) => env.budgets.charge(Class::Apply, rows * WRITE_WORK),
                    Err(error) => return Some(Applied::Failed(error)),
                }
            }
            let counts_deletes = summary.meaning > kv::FIRST_MEANING;
            summary.has_transacted |=
                effects.iter().any(|it| it.space == Space::Data && (counts_deletes || it.value.is_some()));
            if let Some(name) = kv::locks::resolved_by(reply) {
                summary.resolved.insert(name);
                self.ahead.pop_resolved(summary.applied.index);
            }
        }
        out.spare.give(effects);
        summary.clock.follow(clock_ms);
        match client.map(|client| remember(client, summary, &mut self.shed, store, env)) {
            Some(Err(error)) => Some(Applied::Failed(error)),
            _ => purged.map(|_| Applied::Purge),
        }
    }

    fn apply_step(&mut self) -> Applied {
        let (index, Verified(step)) = self.raft.pop_change().expect("a membership entry was verified");
        assert_eq!(index, self.applied(), "membership entries are applied in order");
        let (summary, change, next) = (&mut self.summary, step.change(), step.next().clone());
        if change.version == change.warrant.order.version {
            summary.steps.clear();
        }
        summary.steps.push(change.clone());
        (summary.shape, summary.ending) = (next.shape, next.ending);
        if next.child.is_some() {
            // Where the bytes lie is unknown, so both halves measure themselves if they are large.
            summary.written_bytes += std::mem::take(&mut summary.surveyed_bytes);
        }
        Applied::Step(next.child)
    }
}

/// It reads the store only for a restore's repeated step, or for a range that remembers all that it may.
fn remember(
    (ticket, reply): (Ticket, Reply),
    summary: &mut Summary,
    shed: &mut ShedWrites,
    store: &mut dyn Store,
    env: &Env,
) -> Result<(), DiskError> {
    // A step that a leader has logged again only recalls its reply.
    if let Some(closed) = kv::restore::changed_by(&reply)
        && summary.sessions.recall(ticket, store)? == Recall::New
    {
        summary.has_transacted |= closed.iter().any(|it| it.stage.work().is_some_and(|it| it.has_transacted));
        summary.closed = kv::restore::within(&summary.shape.span, closed);
    }
    shed.note(ticket, summary.sessions.record_for(summary.shedding(), ticket, reply), env.now());
    shed.note(ticket, summary.sessions.fit(summary.shedding(), store)?, env.now());
    Ok(())
}

fn stored_bytes(effects: &[Effect]) -> usize {
    let bytes = effects.iter().map(|it| it.key.len() + it.value.as_deref().map_or(0, <[u8]>::len));
    bytes.sum::<usize>() + kv::bulk::row_count(effects) * ITEM_OVERHEAD_BYTES
}
