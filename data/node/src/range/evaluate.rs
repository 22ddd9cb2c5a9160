//! Works out a job from a copy's own data. The leader and its followers run this same code.

use countersign_kv::{self as kv, Clock};
use countersign_types::Span;
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::{DiskError, Rows, Space, Store};
use countersign_types::restore::Closed;

use super::ahead::{Ahead, Newest};
use crate::env::Env;
use crate::work::budget::{Blocked, Class, Metered};

/// Evaluates a write, a `WATCH` or a read of single keys.
pub fn command(
    command: &Command,
    (bounds, closed): (&Span, &[Closed]),
    clock: Clock,
    rows: &mut Newest,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    if let Command::Restore(step) = command
        && let Some(reply) = kv::restore::decide(step, closed, bounds)
    {
        Ok(reply)
    } else if let Command::Watch { key } = command {
        Ok(Reply::Mark(rows.0.marks.next(key)))
    } else if let Command::Atomic { watches, .. } = command
        && watches.iter().any(|(key, mark)| mark.is_kept() && !rows.0.marks.holds(key, *mark))
    {
        Ok(Reply::Aborted)
    } else if command.writes() {
        kv::write(command, bounds, clock, rows, effects)
    } else {
        kv::read(command, bounds, 0, rows)
    }
}

/// Whether [`command`] can evaluate this read.
pub fn reads_single_keys(command: &Command) -> bool {
    matches!(command, Command::One(_) | Command::Atomic { .. } | Command::Watch { .. })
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
    let result = read(&mut Newest(ahead, &mut rows));
    env.budgets.charge(class, rows.work);
    rows.blocked.map_or_else(|| result.map(Ok), |blocked| Ok(Err(blocked)))
}

/// Runs a command and throws the result away. That leaves its rows in the caches, where the loop then finds them
/// as they are by then.
pub fn rehearse(it: &Command, bounds: &Span, rows: &mut dyn Rows) -> Result<(), DiskError> {
    let (clock, effects) = (Clock { now_ms: 0, once_ms: 0, slack_ms: 0 }, &mut Vec::new());
    let ops = match it {
        Command::One(op) => std::slice::from_ref(op),
        Command::Atomic { ops, .. } => ops,
        Command::Watch { .. } => return Ok(()),
        _ => &[],
    };
    // A command that stops early now may go further then, as when its id has expired.
    let mut read_bytes = 0;
    for key in ops.iter().filter(|op| !matches!(op, Op::Set { .. })).flat_map(|op| op.keys()) {
        read_bytes += rows.get(Space::Data, key)?.map_or(0, |value| value.len());
        if read_bytes > kv::MAX_READ_BYTES {
            break;
        }
    }
    match it.writes() {
        true => kv::write(it, bounds, clock, rows, effects).map(drop),
        false => kv::read(it, bounds, 0, rows).map(drop),
    }
}
