//! Evaluates a read against all that is applied: at once if that is quick, and otherwise in the background.

use countersign_kv::{self as kv, Clock, Stored};
use countersign_types::Span;
use countersign_types::command::{Command, Mark, Op, Reply};
use countersign_types::disk::{DiskError, Queue, Rows, Store};
use countersign_types::snapshot;

use super::call::Call;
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

pub fn query(copy: &State, call: &Call, store: &mut dyn Store, env: &Env) -> Result<Query, DiskError> {
    if let Command::Watch { .. } = call.command {
        return Ok(Query::Done(Reply::Mark(Mark { range: copy.range(), index: copy.applied() })));
    }
    let (bounds, tombstones_max) = (&copy.shape().span, env.options.piece_bytes / ITEM_OVERHEAD_BYTES);
    let mut rows = Metered::new(store, env.budgets.step_work(Class::Light), call.is_fetched);
    let reply = kv::read(&call.command, bounds, tombstones_max, &mut rows);
    env.budgets.charge(call.class, rows.work);
    Ok(match rows.blocked {
        None => Query::Done(reply?),
        Some(Blocked::Cold) if matches!(call.command, Command::One(Op::Get { .. })) => Query::Cold,
        Some(_) => {
            let bounds = bounds.clone();
            let read = move |command: &Command, rows: &mut dyn Rows| {
                kv::read(command, &bounds, tombstones_max, rows)
            };
            Query::Slow(queue(&call.command), Box::new(read))
        }
    })
}

fn queue(command: &Command) -> Queue {
    match command {
        Command::Export(_) => Queue::Walk,
        Command::At(at) if matches!(at.read, snapshot::Read::Export(_)) => Queue::Walk,
        Command::At(at) if matches!(at.read, snapshot::Read::Page { .. }) => Queue::Listing,
        Command::Page { .. } => Queue::Listing,
        Command::One(Op::Get { .. }) => Queue::Lookup,
        _ if kv::command_bytes(command) < SHORT_COMMAND_BYTES => Queue::Lookup,
        _ => Queue::Listing,
    }
}

/// Runs a command and throws the result away. That leaves its rows in the caches, where the loop then finds them
/// for itself, so nothing that is read here can be stale.
pub fn rehearse(command: &Command, bounds: &Span, rows: &mut dyn Rows) -> Result<(), DiskError> {
    if !command.writes() {
        return kv::read(command, bounds, 0, rows).map(drop);
    }
    let mut effects = Vec::new();
    kv::write(command, bounds, Clock { now_ms: 0, once_ms: 0 }, &mut Stored(rows), &mut effects)?;
    // A snapshot that opens meanwhile will need what these rows held.
    effects.iter().try_for_each(|effect| rows.get(effect.space, &effect.key).map(drop))
}
