//! The two ways in. Each is a pure function of its arguments, and takes a command that has passed [`check`].
//!
//! [`check`]: crate::check

use countersign_types::Span;
use countersign_types::command::{Command, Effect, Fault, Reply, Value};
use countersign_types::disk::{DiskError, Rows};

use crate::snapshot::{self, View};
use crate::{Clock, Source, Stored, backup, execute, execute_all, page};

/// Runs a command that [writes](Command::writes) in a range with these `bounds`, and puts what it changed in
/// `effects`, which must be empty. The caller checks a transaction's watches.
pub fn write(
    command: &Command,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let reply = match command {
        Command::One(op) => Reply::One(execute(op, clock, source, effects)?),
        Command::Atomic { ops, .. } => Reply::Each(execute_all(ops, clock, source, effects)?),
        Command::Import { items } => Reply::One(backup::import(items, bounds, clock, source, effects)?),
        Command::Snapshot(step) => {
            return Ok(Reply::Snapshot(Box::new(snapshot::step(step, bounds, clock, source, effects)?)));
        }
        _ => unreachable!("no other command writes"),
    };
    snapshot::preserve(bounds, clock, source, effects)?;
    Ok(reply)
}

/// Runs any other command but a `WATCH`. A listing ends early once it has passed `tombstones_max` deleted keys.
pub fn read(
    command: &Command,
    bounds: &Span,
    tombstones_max: usize,
    rows: &mut dyn Rows,
) -> Result<Reply, DiskError> {
    // Only writes look at the time.
    let clock = Clock { now_ms: 0, once_ms: 0 };
    match command {
        Command::One(op) => execute(op, clock, &mut Stored(rows), &mut Vec::new()).map(Reply::One),
        Command::Atomic { ops, .. } => {
            execute_all(ops, clock, &mut Stored(rows), &mut Vec::new()).map(Reply::Each)
        }
        Command::Page { span, reverse, limit, values } => {
            page(rows, bounds, span, *reverse, *limit, *values, tombstones_max)
        }
        Command::Export(export) => {
            Ok(Reply::Piece(Box::new(backup::export(export, bounds, tombstones_max, rows)?)))
        }
        Command::At(at) => match View::open(at.snapshot, bounds, rows)? {
            Some(mut view) => read(&at.command(), bounds, tombstones_max, &mut view),
            None => Ok(Reply::One(Value::Fault(Fault::NoSnapshot))),
        },
        _ => unreachable!("no other command reads rows"),
    }
}
