//! A router asks a voter itself about a forgotten write, if the range's log has brought it no disclaimer.
//!
//! A copy that is full, behind or empty cannot disclaim the write, since it has yet to forget the number. But its node
//! can say that the write has not run here, and *renounce* it: the node takes no entry that would run it.

use countersign_raft::Environment;
use countersign_types::command::Route;
use countersign_types::disk::Store;
use countersign_types::keys::MAX_KEY_BYTES;
use countersign_types::sessions::{Recall, Ticket};
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Millis, Peer, Role};

use crate::env::Env;
use crate::executor::Executor;
use crate::range::payload::Payload;
use crate::range::state::State;
use crate::replicas::Replicas;

pub fn renounce(executor: &mut Executor, router: Peer, (session, number): (u64, u64), key: &[u8]) {
    let Executor { env, replicas, services, .. } = executor;
    let (ticket, copy) = (Ticket { session, number, floor: 0 }, owner(replicas, key, env));
    let within_ms =
        copy.map_or(Some(Millis::MAX), |it| not_run_within(it, ticket, &mut *services.store, env));
    let sender = (router.id, env.role(router.id) == Some(Role::Router));
    let within_ms =
        within_ms.filter(|_| key.len() <= MAX_KEY_BYTES && env.local.renounced.add(sender, ticket, key));
    services.outgoing.out.send(router, ClientMessage::Renounced { session, number, within_ms });
}

pub fn review(Executor { env, replicas, .. }: &mut Executor) {
    let mut renounced = std::mem::take(&mut env.local.renounced);
    renounced.review(|ticket, key| match owner(replicas, key, env) {
        Some(copy) => copy.is_whole() && copy.summary.sessions.forgotten(ticket).is_some(),
        // A copy that comes later begins with an image that the voters agree on.
        None => {
            let map = env.chain.map();
            let range = map.route(Route::At(key));
            replicas.get(range).is_none() && map.voters(range).iter().all(|seat| seat.node != env.me)
        }
    });
    env.local.renounced = renounced;
}

fn owner<'a>(replicas: &'a Replicas, key: &[u8], env: &Env) -> Option<&'a State> {
    replicas.state(replicas.route(env.chain.map().route(Route::At(key)), Route::At(key))?)
}

/// For how long past the copy is sure that the write has neither run here nor entered its log.
fn not_run_within(copy: &State, ticket: Ticket, store: &mut dyn Store, env: &Env) -> Option<Millis> {
    let may_be_it = |payload: Option<Payload>| match payload {
        Some(Payload::Work(work)) => work.ticket.is_some_and(|it| it.is_same(ticket)),
        other => other.is_none(),
    };
    let worked_out = if copy.is_whole() { copy.ahead.through.index } else { copy.applied() };
    // A frozen range's keys may already have entries in another's log.
    if copy.latest().is_frozen
        || copy.ahead.recall(ticket).is_some()
        || copy.payloads_after(worked_out.max(copy.raft.log().base().index)).any(may_be_it)
    {
        return None;
    }
    // Its data will be that of other voters, who speak for themselves.
    if !copy.is_whole() {
        return Some(Millis::MAX);
    }
    match copy.summary.sessions.recall(ticket, store).ok()? {
        Recall::New => Some(Millis::MAX),
        Recall::Applied(_) => None,
        Recall::Forgotten(_) => copy.shed.absent_within(ticket, env.now()),
    }
}
