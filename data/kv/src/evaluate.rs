//! The two ways in. Each is a pure function of its arguments, and takes a command that has passed [`check`].
//!
//! [`check`]: crate::check

use countersign_types::command::{Command, Effect, Fault, Op, Reply, Value};
use countersign_types::disk::{DiskError, Rows, Space};
use countersign_types::{Bytes, Span};

use crate::limits::MAX_READ_BYTES;
use crate::snapshot::{self, View};
use crate::{Clock, Source, Stored, backup, execute, execute_all, page, purge, restore};

/// Runs a command that [writes](Command::writes) in a range with these `bounds`, and puts what it changed in
/// `effects`, which must be empty. The caller checks a transaction's watches, and what [`restore`] has closed.
pub fn write(
    command: &Command,
    bounds: &Span,
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    match command {
        // The commonest write, which reads nothing.
        Command::One(Op::Set { key, value }) => {
            effects.push(Effect { space: Space::Data, key: key.clone(), value: Some(value.clone()) });
            Ok(Reply::One(Value::Ok))
        }
        Command::One(op) => one(op, clock, source, effects),
        Command::Atomic { ops, .. } => each(ops, clock, source, effects),
        Command::Import { items } => backup::import(items, bounds, clock, source, effects).map(Reply::One),
        Command::Restore(step) => restore::run(step, bounds, clock, source, effects).map(Reply::One),
        Command::Snapshot(step) => {
            Ok(Reply::Snapshot(Box::new(snapshot::step(step, bounds, clock, source, effects)?)))
        }
        Command::Purge { span } => {
            let reply = purge::run(span, bounds, clock, None, source, effects)?;
            Ok(reply.unwrap_or_else(|| purge::unfinished(span)))
        }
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
    let clock = Clock { now_ms: 0, once_ms: 0, slack_ms: 0 };
    match command {
        // The commonest command, which can pass no bound.
        Command::One(Op::Get { key }) => Ok(Reply::One(rows.get(Space::Data, key)?.into())),
        Command::One(op) => one(op, clock, &mut Stored(rows), &mut Vec::new()),
        Command::Atomic { ops, .. } => each(ops, clock, &mut Stored(rows), &mut Vec::new()),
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

fn one(
    op: &Op,
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let mut source = Bounded { source, bytes: 0 };
    let value = execute(op, clock, &mut source, effects).inspect_err(|_| effects.clear())?;
    Ok(Reply::One(source.abort_if_spent(effects).unwrap_or(value)))
}

fn each(
    ops: &[Op],
    clock: Clock,
    source: &mut dyn Source,
    effects: &mut Vec<Effect>,
) -> Result<Reply, DiskError> {
    let mut source = Bounded { source, bytes: 0 };
    let values = execute_all(ops, clock, &mut source, effects).inspect_err(|_| effects.clear())?;
    Ok(Reply::Each(source.abort_if_spent(effects).map_or(values, |fault| vec![fault; ops.len()])))
}

/// Stops reading past [`MAX_READ_BYTES`]. Every key then seems absent, so the result must be thrown away.
struct Bounded<'a> {
    source: &'a mut dyn Source,
    bytes: usize,
}

impl Bounded<'_> {
    fn abort_if_spent(self, effects: &mut Vec<Effect>) -> Option<Value> {
        (self.bytes > MAX_READ_BYTES).then(|| {
            effects.clear();
            Value::Fault(Fault::ReadsTooMuch)
        })
    }
}

impl Source for Bounded<'_> {
    fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = if self.bytes > MAX_READ_BYTES { None } else { self.source.get(space, key)? };
        self.bytes += value.as_ref().map_or(0, Bytes::len);
        Ok(value)
    }
}
