//! Works out a job from a copy's own data. The leader and its followers run this same code.

use countersign_kv::{self as kv, Clock};
use countersign_types::command::{Command, Effect, Mark, Op, Reply};
use countersign_types::disk::{DiskError, Rows, Space, Store};
use countersign_types::restore::RestoreStep;
use countersign_types::transaction::{Ask, Told};
use countersign_types::wire::replica::Summary;
use countersign_types::{Bytes, Span};

use super::ahead::{Ahead, Newest};
use crate::env::Env;
use crate::work::budget::{Blocked, Class, Metered};

/// Evaluates a write, a `WATCH` or a read of single keys.
pub fn command(
    command: &Command,
    (bounds, summary): (&Span, &Summary),
    clock: Clock,
    rows: &mut Newest,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let unless_locked = |reply, rows: &mut Newest| {
        Ok(kv::locks::conflict(command, bounds, rows)?.map_or(reply, |lock| Reply::Locked(lock.into())))
    };
    // The leader alone judges the marks of earlier releases, and only in a command of one tag.
    let is_judged = |mark: Mark| mark.is_kept() || matches!(command, Command::Across(_));
    if let Command::Restore(step) = command
        && let Some(reply) = kv::restore::decide(step, &summary.closed, bounds)
    {
        let reply = unless_locked(reply, rows)?;
        rows.tape()
            .into_iter()
            .for_each(|it| kv::restore::note_unfinished(&summary.closed, &reply, bounds, it));
        Ok(reply)
    } else if let Command::Restore(step) = command
        && let RestoreStep::Replay(replay) = &**step
    {
        kv::restore::replay(replay, &summary.closed, bounds, rows, effects)
    } else if let Command::Restore(step) = command
        && let RestoreStep::Fill(fill) = &**step
    {
        kv::restore::fill(fill, &summary.closed, bounds, effects)
    } else if let Command::Watch { keys } = command {
        // Its mark would fall with the `Finish` of a transaction that its client may already have seen commit.
        unless_locked(Reply::Mark(rows.0.marks.next(keys)), rows)
    } else if let Command::Point { .. } = command {
        unless_locked(Reply::Mark(Mark { range: summary.shape.range, index: rows.0.through.index }), rows)
    } else if command.watches().iter().any(|(key, mark)| is_judged(*mark) && !rows.0.marks.holds(key, *mark))
    {
        Ok(Reply::Aborted)
    } else if let Command::Across(step) = command
        && let Some(told) = step.decisions().iter().find_map(|it| rows.0.too_late(it.name, &summary.resolved))
    {
        Ok(Reply::Across(if let Ask::Decide(_) = step.ask { told } else { Told::Apart }.into()))
    } else if command.writes() {
        kv::write(command, bounds, clock, rows, effects)
    } else {
        kv::read(command, bounds, 0, rows)
    }
}

/// Whether [`command`] can evaluate this read.
pub fn reads_single_keys(command: &Command) -> bool {
    matches!(
        command,
        Command::One(_) | Command::Atomic { .. } | Command::Watch { .. } | Command::Point { .. }
    )
}

/// Runs `read` against the newest state, on the event loop, unless it would have to wait or do more than `work_max`.
pub fn on_newest<T>(
    ahead: &Ahead,
    store: &mut dyn Store,
    (class, work_max, is_fetched): (Class, usize, bool),
    env: &Env,
    read: impl FnOnce(&mut Newest) -> Result<T, DiskError>,
) -> Result<Result<T, Blocked>, DiskError> {
    let mut rows = Metered::new(store, work_max, is_fetched);
    let result = read(&mut Newest(ahead, &mut rows, None));
    env.budgets.charge(class, rows.work);
    rows.blocked.map_or_else(|| result.map(Ok), |blocked| Ok(Err(blocked)))
}

/// Runs a command and throws the result away. That leaves its rows in the caches, where the loop then finds them
/// as they are by then.
pub fn rehearse(it: &Command, bounds: &Span, rows: &mut dyn Rows) -> Result<(), DiskError> {
    let (clock, effects) = (
        Clock { now_ms: 0, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: false },
        &mut Vec::new(),
    );
    // A command that stops early now may go further then, as when its id has expired or a lock has gone.
    let mut read_bytes = 0;
    for (space, key) in named_rows(it) {
        read_bytes += rows.get(space, &key)?.map_or(0, |value| value.len());
        if read_bytes > kv::MAX_READ_BYTES {
            break;
        }
    }
    if let Command::Across(step) = it
        && let Ask::Finish(finish) = &step.ask
    {
        kv::snapshot::late::rehearse(&finish.changes, bounds, rows)?;
    }
    match it {
        Command::Watch { .. } => Ok(()),
        _ if it.writes() => kv::write(it, bounds, clock, rows, effects).map(drop),
        _ => kv::read(it, bounds, 0, rows).map(drop),
    }
}

/// The rows that a command names and may read.
fn named_rows(command: &Command) -> Vec<(Space, Bytes)> {
    match command {
        // It reads an id too if it is late, and the snapshot that makes it so may have yet to open here.
        Command::Across(step) if let Ask::Finish(finish) = &step.ask => finish
            .changes
            .iter()
            .filter(|it| matches!(it.space, Space::Data | Space::Once))
            .map(|it| (it.space, it.key.clone()))
            .collect(),
        Command::Across(_) => {
            kv::locks::wanted_by(command).iter().map(|it| (it.space, it.key.clone())).collect()
        }
        _ => {
            let reading = command.ops().iter().filter(|op| !matches!(op, Op::Set { .. }));
            let ids = command.ops().iter().filter_map(kv::once::key_of).map(|id| (Space::Once, id));
            ids.chain(reading.flat_map(Op::keys).map(|key| (Space::Data, key.clone()))).collect()
        }
    }
}
