//! A copy's part in a read of several tags that takes no locks.
//!
//! The router first gets a [point](Command::Point) in each range's log, and then reads the keys if they are
//! [unchanged](Command::Unchanged) since. Each copy searches its own log, and a follower vouches only for what it has found
//! itself. So a leader can hide no change. It can falsely report one, which only makes the router try another way.

use countersign_kv as kv;
use countersign_raft::Index;
use countersign_types::command::{Command, Mark, Op, Reply, Unchanged};
use countersign_types::disk::{DiskError, Store};
use countersign_types::wire::client::{Basis, Outcome, Wanted};
use countersign_types::{Bytes, keys};

use crate::action::Actions;
use crate::env::Env;
use crate::range::gate::Service;
use crate::range::owed;
use crate::range::query::{self, Query, Read};
use crate::range::state::State;
use crate::range::watch::{self, Watched};
use crate::replica::copy::Replica;
use crate::work::budget::Class;

/// As [`Replica::read`], for those two commands as well.
#[inline]
pub fn answer(
    replica: &mut Replica,
    read: &Read,
    store: &mut dyn Store,
    env: &Env,
    out: &mut Actions,
) -> Result<Query, DiskError> {
    match read.command {
        Command::Point { .. } => point(&replica.state, read, store, env),
        Command::Unchanged(asked) => unchanged(replica, (read, asked), store, env, out),
        _ => replica.read(read, store, env, out),
    }
}

/// The point is the index in the leader's claim. A follower backs it only if it would show that entry to a reader itself.
/// Otherwise a liar could name a point ahead, and the writes up to there would go unnoticed.
fn point(copy: &State, read: &Read, store: &mut dyn Store, env: &Env) -> Result<Query, DiskError> {
    let is_claim = read.wanted == Wanted::Claim;
    let may_serve = is_claim == copy.raft.leads()
        && copy.may_serve(if is_claim { Service::Claim } else { Service::Opinion }, env);
    // A locked key is about to change, so a point is of use only after that.
    if !may_serve || (is_claim && kv::locks::conflict(read.command, &copy.shape().span, store)?.is_some()) {
        return Ok(Query::Unfit);
    }
    let basis = query::basis(copy, owed::reached(copy), env);
    Ok(basis.map_or(Query::Unfit, |basis| Query::Done(read.testify(Reply::Aborted, basis))))
}

fn unchanged(
    replica: &mut Replica,
    (read, Unchanged { since, ops }): (&Read, &Unchanged),
    store: &mut dyn Store,
    env: &Env,
    out: &mut Actions,
) -> Result<Query, DiskError> {
    if !may_read(&mut replica.state, || ops.iter().flat_map(Op::keys).map(|key| &key[..]), *since, env) {
        return Ok(Query::Unfit);
    }
    let (command, since) =
        (&Command::Atomic { watches: Vec::new(), ops: ops.clone() }, since.map_or(Index::MAX, |it| it.index));
    Ok(match replica.read(&Read { command, ..*read }, store, env, out)? {
        Query::Done(outcome) => Query::Done(as_of(since, outcome)),
        Query::Slow(queue, slow) => {
            let command = command.clone();
            Query::Slow(
                queue,
                Box::new(move |read, rows| {
                    Ok(as_of(since, slow(&Read { command: &command, ..*read }, rows)?))
                }),
            )
        }
        other => other,
    })
}

/// What a copy must check of an `Unchanged` before it answers as for any read, which goes by the first key.
#[inline]
pub fn may_read<'k, K: Iterator<Item = &'k [u8]>>(
    copy: &mut State,
    keys: impl Fn() -> K,
    since: Option<Mark>,
    env: &Env,
) -> bool {
    let is_open = |key: &[u8]| !copy.summary.closed.iter().any(|it| it.span.contains(keys::group(key)));
    let is_here = keys().all(|key| copy.shape().span.contains(key) && is_open(key));
    is_here && since.is_none_or(|since| is_still(copy, keys, since, env))
}

/// Whether the copy is sure that no entry which it has applied since the point has changed these keys.
fn is_still<'k, K: Iterator<Item = &'k [u8]>>(
    copy: &mut State,
    keys: impl Fn() -> K,
    since: Mark,
    env: &Env,
) -> bool {
    if since.range == copy.range()
        && let Some(has_written) = copy.ahead.has_written(since.index, keys())
    {
        return !has_written;
    }
    let mut watches = Vec::from_iter(keys().map(|key| (Bytes::copy_from_slice(key), since)));
    let watched = watch::check(copy, (&mut watches, copy.applied()), |_| false, &env.budgets, Class::Heavy);
    matches!(watched, Watched::Unchanged)
}

/// A follower also vouches for versions that it has not applied. Those from after the point must go.
#[inline]
pub fn is_as_of(since: Index, basis: &Basis) -> bool {
    basis.rests_on <= since
}

fn as_of(since: Index, mut outcome: Outcome) -> Outcome {
    if let Outcome::Opinion(versions) = &mut outcome {
        versions.retain(|(_, basis)| is_as_of(since, basis));
    }
    outcome
}
