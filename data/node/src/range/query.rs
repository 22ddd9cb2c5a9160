//! Evaluates a read against all that is applied: at once if that is quick, and otherwise in the background.

use countersign_kv::{self as kv, Clock};
use countersign_types::Span;
use countersign_types::command::{Command, Mark, Op, Reply};
use countersign_types::disk::{DiskError, Queue, Rows, Store};

use super::call::{Call, Committed};
use super::export::Stretch;
use super::state::State;
use crate::env::Env;
use crate::limits::*;
use crate::work::budget::{Blocked, Class, Metered};

pub type Read = Box<dyn FnOnce(&Command, &mut dyn Rows) -> Result<Reply, DiskError> + Send>;

pub enum Query {
    Done(Reply),
    /// Its row must be fetched first. Only the loop's own lookup puts a row in the cache.
    Cold,
    /// It must be evaluated in the background, against the store as it is now.
    Slow(Queue, Read),
}

/// What a read needs to know besides the rows.
#[derive(Clone, Copy)]
struct Moment {
    clock: Clock,
    mark: Mark,
    page_tombstones: usize,
}

pub fn query(
    copy: &State,
    call: &Call,
    clock: Clock,
    store: &mut dyn Store,
    env: &Env,
) -> Result<Query, DiskError> {
    if let Command::Export(export) = &call.command {
        env.budgets.charge(call.class, env.budgets.step_work(call.class));
        let stretch = Stretch::new(copy, export);
        return Ok(Query::Slow(Queue::Walk, Box::new(|_, rows| stretch.read(rows))));
    }
    let (mark, bounds) = (Mark { range: copy.range(), index: copy.applied() }, &copy.shape().span);
    let at = Moment { clock, mark, page_tombstones: env.options.piece_bytes / ITEM_OVERHEAD_BYTES };
    let mut rows = Metered::new(store, env.budgets.step_work(Class::Light), call.is_fetched);
    let reply = evaluate(&call.command, at, bounds, &mut rows);
    env.budgets.charge(call.class, rows.work);
    let is_get = matches!(call.command, Command::One(Op::Get { .. }));
    Ok(match rows.blocked {
        None => Query::Done(reply?),
        Some(Blocked::Cold) if is_get => Query::Cold,
        Some(_) => {
            let is_short = is_get || kv::command_bytes(&call.command) < SHORT_COMMAND_BYTES;
            let is_page = matches!(call.command, Command::Page { .. });
            let (queue, bounds) =
                (if is_short && !is_page { Queue::Lookup } else { Queue::Listing }, bounds.clone());
            Query::Slow(queue, Box::new(move |command, rows| evaluate(command, at, &bounds, rows)))
        }
    })
}

fn evaluate(command: &Command, at: Moment, bounds: &Span, rows: &mut dyn Rows) -> Result<Reply, DiskError> {
    match command {
        Command::One(op) => kv::execute(op, at.clock, &mut Committed(rows), &mut Vec::new()).map(Reply::One),
        Command::Atomic { ops, .. } => {
            kv::execute_all(ops, at.clock, &mut Committed(rows), &mut Vec::new()).map(Reply::Each)
        }
        Command::Watch { .. } => Ok(Reply::Mark(at.mark)),
        Command::Page { span, reverse, limit, values } => {
            kv::page(rows, bounds, span, *reverse, *limit, *values, at.page_tombstones)
        }
        Command::Export(_) | Command::Import { .. } => unreachable!("backups take other paths"),
    }
}

/// Runs a command and throws the result away. That leaves its rows in the caches, where the loop then finds them
/// for itself, so nothing that is read here can be stale.
pub fn rehearse(command: &Command, rows: &mut dyn Rows) -> Result<(), DiskError> {
    let (clock, source) = (Clock { now_ms: 0, once_ms: 0 }, &mut Committed(rows));
    match command {
        Command::One(op) => kv::execute(op, clock, source, &mut Vec::new()).map(drop),
        Command::Atomic { ops, .. } => kv::execute_all(ops, clock, source, &mut Vec::new()).map(drop),
        _ => Ok(()),
    }
}
