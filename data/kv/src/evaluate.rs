//! The two ways in. Each is a pure function of its arguments, and takes a command that has passed [`check`].
//!
//! Both reply [`Reply::Locked`] to a command that a transaction's lock stands in the way of.
//!
//! [`check`]: crate::check

use countersign_types::Span;
use countersign_types::command::{Command, Effect, Fault, Op, Reply, Value};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::snapshot::Read;

use crate::locks::{self, Listable};
use crate::snapshot::{self, View};
use crate::{Clock, backup, execute, execute_all, page, purge, restore};

/// Runs a command that [writes](Command::writes) in a range with these `bounds`, and puts what it changed in
/// `effects`, which must be empty. The caller checks a transaction's watches, and what [`restore`] has closed.
pub fn write(
    command: &Command,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Rows,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    if let Some(lock) = locks::conflict(command, bounds, source)? {
        return Ok(Reply::Locked(lock.into()));
    }
    match command {
        // The commonest write, which reads nothing.
        Command::One(Op::Set { key, value }) => {
            effects.push(Effect { space: Space::Data, key: key.clone(), value: Some(value.clone()) });
            Ok(Reply::One(Value::Ok))
        }
        Command::One(op) => execute(op, clock, source, effects).map(Reply::One),
        Command::Atomic { ops, .. } => execute_all(ops, clock, source, effects).map(Reply::Each),
        Command::Import { items } => backup::import(items, bounds, clock, source, effects).map(Reply::One),
        Command::Restore(step) => restore::run(step, bounds, clock, source, effects).map(Reply::One),
        Command::Snapshot(step) => snapshot::step(step, bounds, clock, source, effects),
        Command::Purge { span } => {
            let reply = purge::run(span, bounds, clock, None, source, effects)?;
            Ok(reply.unwrap_or_else(|| purge::unfinished(span)))
        }
        Command::Across(step) => Ok(Reply::Across(locks::run(step, bounds, clock, source, effects)?.into())),
        Command::Cancel { .. } => Ok(Reply::Cancelled),
        _ => unreachable!("no other command writes"),
    }
}

/// Runs any other command but a `WATCH`. A listing ends early once it has passed `tombstones_max` deleted keys.
pub fn read(
    command: &Command,
    bounds: &Span,
    tombstones_max: usize,
    rows: &mut dyn Rows,
) -> Result<Reply, DiskError> {
    // Only writes look at the time.
    let clock = Clock { now_ms: 0, once_ms: 0, slack_ms: 0, marks_steps: false, packs_locks: false };
    match command {
        Command::One(_) | Command::Atomic { .. }
            if let Some(lock) = locks::conflict(command, bounds, rows)? =>
        {
            Ok(Reply::Locked(lock.into()))
        }
        Command::One(op) => execute(op, clock, rows, &mut Vec::new()).map(Reply::One),
        Command::Atomic { ops, .. } => execute_all(ops, clock, rows, &mut Vec::new()).map(Reply::Each),
        Command::Page { span, reverse, limit, values } => {
            let listable = locks::listable(span, *reverse, bounds, rows)?;
            let bounds = match &listable {
                Listable::All => bounds,
                Listable::Within(free) => free,
                Listable::Locked(lock) => return Ok(Reply::Locked(lock.clone().into())),
            };
            page(rows, bounds, span, *reverse, *limit, *values, tombstones_max)
        }
        Command::Export(export) => {
            Ok(Reply::Piece(Box::new(backup::export(export, bounds, tombstones_max, rows)?)))
        }
        Command::At(at) => match View::open(at.snapshot, bounds, rows)? {
            Some(mut view) if let Read::Page { span, reverse, limit, values } = &at.read => {
                page::page_of((&mut view, true), bounds, span, *reverse, *limit, *values, tombstones_max)
            }
            Some(mut view) => read(&at.command(), bounds, tombstones_max, &mut view),
            None => Ok(Reply::One(Value::Fault(Fault::NoSnapshot))),
        },
        // These need the log. Copies keep different parts of that, so this is the one reply on which all agree.
        Command::Point { .. } | Command::Look(_) => Ok(Reply::Aborted),
        _ => unreachable!("no other command reads rows"),
    }
}
