//! The upkeep of a range's snapshots: a split shares them, and the leader deletes the old values that none needs.
//!
//! The leader also drops each one whose time is up, and when disks run short all but those of running backups.

use countersign_kv::snapshot::{List, epoch_of, list_key};
use countersign_kv::{self as kv, Clock};
use countersign_raft::{Environment, Index};
use countersign_types::block::Warrant;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Queue, Rows, Space, Store};
use countersign_types::dispute::Dispute;
use countersign_types::snapshot::Listed;
use countersign_types::wire::replica::{Cursor, Summary};
use countersign_types::{Bytes, Millis, RulesVersion, Span};

use super::state::State;
use crate::action::{Action, Actions};
use crate::env::Env;
use crate::limits::*;
use crate::storage::walk::{self, Size};
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK};
use crate::work::scheduler::Duty;

/// Gives the upper half of a split the same snapshots. The old values are in its span already.
pub fn copy_list(lower: &Span, upper: &Span, store: &mut dyn Store) -> Result<(), DiskError> {
    if let Some(list) = store.get(Space::Past, &list_key(lower))? {
        store.write(Space::Past, &list_key(upper), Some(&list));
    }
    Ok(())
}

/// The step with this warrant has made the list of snapshots in `made` from that of `from`. If that was in dispute, the copies
/// differ in the new one too, and one with no version of it could side with a wrong one.
pub fn pass_on_dispute(from: &Summary, made: &mut Summary, warrant: &Warrant, env: &Env, out: &mut Actions) {
    let list =
        |of: &Summary| Cursor { space: Space::Past, key: Bytes::copy_from_slice(&list_key(&of.shape.span)) };
    let (old, row) = (list(from), list(made));
    let Some(dispute) = from.disputes.iter().find(|it| it.row == old) else { return };
    // A step that an earlier release logged must still give what it gave there.
    let is_new = env.chain.ledger().lineage().as_of(warrant.header.charter).rules >= RulesVersion::V4;
    if is_new && made.disputes.iter().all(|it| it.row != row) {
        let passed = Dispute { row, since: dispute.since };
        if env.local.versions.has(dispute) {
            out.push(Action::MarkVersion(Box::new((passed.clone(), made.shape.span.clone()))));
        }
        made.disputes.push(passed);
    }
}

/// What a copy's own list allows of the effects that a leader's sweep has found.
pub fn confirm(
    found: &[Effect],
    bounds: &Span,
    clock: Clock,
    rows: &mut dyn Rows,
) -> Result<Vec<Effect>, DiskError> {
    let (list, key) = (List::load(bounds, rows)?, list_key(bounds));
    if let Some(claimed) = found.iter().find(|effect| *effect.key == *key) {
        let fewer = [list.closed(), list.relieved(clock)].map(|it| it.effect(bounds));
        let allowed = fewer.into_iter().find(|effect| effect == claimed);
        return Ok(vec![allowed.unwrap_or_else(|| list.unexpired(clock).effect(bounds))]);
    }
    let is_unneeded = |effect: &&Effect| epoch_of(&effect.key).is_some_and(|epoch| epoch < list.horizon());
    let delete = |effect: &Effect| Effect { space: Space::Past, key: effect.key.clone(), value: None };
    Ok(found.iter().filter(is_unneeded).map(delete).collect())
}

#[derive(Clone, Default)]
struct Progress {
    /// Every old value of an epoch before this is gone.
    horizon: u64,
    /// The horizon of the pass that is under way, and where it goes on.
    pass: Option<(u64, Cursor)>,
    /// Nothing is open or kept, so there is nothing to do before the next snapshot.
    is_idle: bool,
}

#[derive(Default)]
pub struct Sweeper {
    /// The open snapshots when it last looked, for operators.
    pub open: Vec<Listed>,
    progress: Progress,
    is_busy: bool,
    due_ms: Millis,
    /// The last entry that may have opened a snapshot. A list that was read before it must not be written back.
    stepped_at: Index,
}

/// What came of one piece.
pub struct Swept {
    effects: Vec<Effect>,
    open: Vec<Listed>,
    progress: Progress,
    /// The effect is the list's, with some snapshots dropped.
    closes: bool,
    stepped_at: Index,
    bytes: usize,
}

impl Sweeper {
    /// Takes note that the last entry is a step of a snapshot.
    pub fn note_step(&mut self, copy: &State) {
        (self.stepped_at, self.progress.is_idle) = (copy.raft.log().last().index, false);
    }

    /// What it has passed over may have to go after all.
    pub fn start_over(&mut self) {
        self.progress = Progress::default();
    }

    pub fn begin_if_due(&mut self, env: &Env, out: &mut Actions) {
        if !self.progress.is_idle && !self.is_busy && env.now() >= self.due_ms {
            out.need(Duty::SweepPast);
        }
    }

    pub fn read(
        &mut self,
        copy: &State,
        clock: Clock,
        store: &dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Task<Swept>> {
        let is_quiet = copy.applied() >= self.stepped_at && copy.summary.disputes.is_empty();
        if self.is_busy || !copy.may_log_upkeep(env) || !is_quiet {
            out.push(Action::Refund(Duty::SweepPast, WALK_BYTES as u64));
            if !self.is_busy && is_quiet && env.now() < self.due_ms {
                out.need(Duty::SweepPast);
            }
            return None;
        }
        (self.is_busy, self.due_ms) = (true, env.now() + PAST_SPACING_MS);
        let usage = store.usage();
        let is_short = env.local.disk_full
            || !copy.has_room(env)
            || usage.free_bytes < usage.stored_bytes / SNAPSHOT_FREE_SHARE;
        // The disk's reserve is being used. Even then, a snapshot of a range that has not changed takes no space.
        let is_spent = usage.free_bytes == 0 && !copy.ahead.is_still;
        let (bounds, rows_max) = (copy.shape().span.clone(), env.budgets.step_rows());
        let (progress, stepped_at) = (self.progress.clone(), self.stepped_at);
        Some(Task::new(Queue::Walk, move |rows| {
            let list = List::load(&bounds, rows)?;
            let kept = match is_short {
                true if is_spent => list.closed(),
                true => list.relieved(clock),
                false => list.unexpired(clock),
            };
            let (closes, open) = (kept != list, kept.listed(clock));
            let mut swept = Swept { effects: Vec::new(), open, progress, closes, stepped_at, bytes: 0 };
            let Swept { effects, progress, .. } = &mut swept;
            let start = || (list.horizon(), Cursor { space: Space::Past, key: Bytes::new() });
            if closes {
                effects.push(kept.effect(&bounds));
            } else if let Some((horizon, from)) =
                progress.pass.take().or_else(|| (list.horizon() > progress.horizon).then(start))
            {
                let walked = walk::piece(rows, &bounds, &from, Size::Stored(WALK_BYTES), |space, key, _| {
                    if epoch_of(key).is_some_and(|epoch| epoch < horizon) {
                        effects.push(Effect { space, key: Bytes::copy_from_slice(key), value: None });
                    }
                    effects.len() < rows_max
                })?;
                match walked.next {
                    Some(next) => progress.pass = Some((horizon, next)),
                    None => progress.horizon = horizon,
                }
                swept.bytes = walked.bytes;
            }
            swept.progress.is_idle = !list.has_open() && swept.progress.horizon == list.horizon();
            Ok(swept)
        }))
    }

    /// Returns what to log as the next entry, if anything.
    pub fn finish(
        &mut self,
        copy: &State,
        mut swept: Swept,
        env: &Env,
        out: &mut Actions,
    ) -> Option<Vec<Effect>> {
        out.push(Action::Refund(Duty::SweepPast, WALK_BYTES.saturating_sub(swept.bytes) as u64));
        (self.is_busy, self.open) = (false, swept.open);
        let is_current = swept.stepped_at == self.stepped_at;
        if !copy.may_log_upkeep(env) || (swept.closes && !is_current) {
            // A tick that is not yet applied stops it. Ticks begin when sweeps do, so the next could stop it again.
            out.need(Duty::SweepPast);
            return None;
        }
        self.progress = Progress { is_idle: swept.progress.is_idle && is_current, ..swept.progress };
        if self.progress.pass.is_some() {
            out.need(Duty::SweepPast);
        }
        swept.effects.retain(|effect| kv::owns(&copy.shape().span, effect));
        env.budgets.charge(Class::Upkeep, swept.effects.len() * WRITE_WORK);
        Some(swept.effects).filter(|effects| !effects.is_empty())
    }
}
