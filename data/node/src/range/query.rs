//! Evaluates a read against all that is applied: at once if that is quick, and otherwise in the background.

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::Index;
use countersign_types::command::{Command, Op, Reply};
use countersign_types::disk::{DiskError, Queue, Rows, Store};
use countersign_types::order::half_votes;
use countersign_types::seal::Tag;
use countersign_types::wire::client::{Basis, Fingerprint};
use countersign_types::wire::replica::LongRead;
use countersign_types::{Hash, snapshot};

use super::ahead::Newest;
use super::call::Call;
use super::state::State;
use super::{check, evaluate};
use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;
use crate::work::budget::{Blocked, Class, Metered};

pub type Read = Box<dyn FnOnce(&Command, &mut dyn Rows) -> Result<Reply, DiskError> + Send>;

pub enum Query {
    Done(Reply),
    /// Its row must be fetched first.
    Cold,
    /// It must be evaluated in the background, against the store as it is now.
    Slow(Queue, Read),
}

/// A leader's or a follower's, for a reply as of `index`.
pub fn basis(copy: &State, index: Index) -> Basis {
    let (shape, me) = (copy.latest(), copy.raft.me().node);
    let own = if shape.has_voter(me) { half_votes(shape.joint, me) } else { 0 };
    let votes = if copy.raft.leads() { shape.quorum() - own } else { own } as u8;
    Basis { range: shape.range, term: copy.raft.term(), version: shape.version, index, rests_on: 0, votes }
}

pub fn query(copy: &State, call: &Call, store: &mut dyn Store, env: &Env) -> Result<Query, DiskError> {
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

/// A follower's reply, as of the last entry that it has evaluated if it can.
pub fn opinion(
    copy: &State,
    call: &Call,
    store: &mut dyn Store,
    env: &Env,
) -> Result<(Query, Basis), DiskError> {
    let mut index = copy.ahead.through.index;
    if copy.ahead.touches(&call.command) {
        let limits = (call.class, env.budgets.step_work(Class::Light), call.is_fetched);
        let read = |newest: &mut Newest| kv::read(&call.command, &copy.shape().span, 0, newest);
        if evaluate::reads_single_keys(&call.command)
            && let Ok(reply) = evaluate::on_newest(&copy.ahead, store, limits, env, read)?
        {
            let rests_on = copy.ahead.written_at(&call.command);
            return Ok((Query::Done(reply), Basis { rests_on, ..basis(copy, index) }));
        }
        index = copy.applied();
    }
    Ok((query(copy, call, store, env)?, basis(copy, index)))
}

/// A logged read's index, and its reply with that reply's hash and receipt.
pub type Queried = (Index, Reply, Hash, Option<Tag>);

/// Starts on the read that the entry just applied holds, if there is room. Copies differ in their tombstones, so
/// none may end the read.
pub fn query_logged(copy: &State, logged: Arc<LongRead>, env: &Env) -> Option<Task<Queried>> {
    let (index, bounds, queue) = (copy.applied(), copy.shape().span.clone(), queue(&logged.command));
    let key = env.key_with(logged.sender);
    if kv::restore::refuses(&copy.summary.closed, &logged.command) {
        return None;
    }
    let read = move |rows: &mut dyn Rows| {
        let reply = kv::read(&logged.command, &bounds, usize::MAX, rows)?;
        let hash = check::hash(Fingerprint::of(Some(&reply), &[]));
        let receipt = key.map(|key| {
            key.receipt(logged.ticket.session, logged.ticket.number, Some(&logged.command), &reply)
        });
        Ok((index, reply, hash, receipt))
    };
    env.has_room_to_read(queue).then(|| Task::new(queue, read))
}
