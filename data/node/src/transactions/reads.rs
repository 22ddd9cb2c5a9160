//! A copy's part in a read of several tags that takes no locks.
//!
//! The router [looks](Command::Look) at each range's keys, and asks whether they have changed since a point in its log. Each
//! copy lists its own latest writes, and the router takes either one's word for a change. So a liar can hide none. It can falsely
//! report one, which only makes the router try another way.

use countersign_kv as kv;
use countersign_raft::Index;
use countersign_types::command::{Command, Look, Mark, Op, Reply};
use countersign_types::disk::{DiskError, Store};
use countersign_types::keys;
use countersign_types::wire::client::{Basis, Outcome, Wanted};

use crate::action::Actions;
use crate::env::Env;
use crate::range::gate::Service;
use crate::range::owed;
use crate::range::query::{self, Query, Read};
use crate::range::state::State;
use crate::replica::copy::Replica;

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
        Command::Point { .. } => point(&mut replica.state, read, store, env),
        Command::Look(asked) => look(replica, (read, asked), store, env, out),
        _ => replica.read(read, store, env, out),
    }
}

fn point(copy: &mut State, read: &Read, store: &mut dyn Store, env: &Env) -> Result<Query, DiskError> {
    let is_claim = read.wanted == Wanted::Claim;
    let may_serve = is_claim == copy.raft.leads()
        && copy.may_serve(if is_claim { Service::Claim } else { Service::Opinion }, env);
    // A locked key is about to change, so a point is of use only after that.
    if !may_serve || (is_claim && kv::locks::conflict(read.command, &copy.shape().span, store)?.is_some()) {
        return Ok(Query::Unfit);
    }
    copy.ahead.list_writes();
    let basis = query::basis(copy, 0, env).map(|basis| Basis { point: owed::reached(copy), ..basis });
    Ok(basis.map_or(Query::Unfit, |basis| Query::Done(read.testify(Reply::Aborted, basis))))
}

fn look(
    replica: &mut Replica,
    (read, Look { since, ops }): (&Read, &Look),
    store: &mut dyn Store,
    env: &Env,
    out: &mut Actions,
) -> Result<Query, DiskError> {
    let keys = || ops.iter().flat_map(Op::keys).map(|key| &key[..]);
    let Some(news) = News::of(&mut replica.state, keys, *since) else { return Ok(Query::Unfit) };
    let command = Command::Atomic { watches: Vec::new(), ops: ops.clone() };
    Ok(match replica.read(&Read { command: &command, ..*read }, store, env, out)? {
        Query::Done(outcome) => Query::Done(news.add_to_all(outcome)),
        Query::Slow(queue, slow) => Query::Slow(
            queue,
            Box::new(
                move |read, rows| Ok(news.add_to_all(slow(&Read { command: &command, ..*read }, rows)?)),
            ),
        ),
        other => other,
    })
}

/// What a copy tells a `Look` beside the values.
#[derive(Clone, Copy)]
pub struct News {
    point: Index,
    /// The point that was named, unless the copy may have applied a write to the keys since.
    still_since: Option<Index>,
}

impl News {
    /// `None` if the copy may not read all these keys. It then answers as for any read, which goes by the first key.
    #[inline]
    pub fn of<'k, K: Iterator<Item = &'k [u8]>>(
        copy: &mut State,
        keys: impl Fn() -> K,
        since: Option<Mark>,
    ) -> Option<Self> {
        let is_open = |key: &[u8]| !copy.summary.closed.iter().any(|it| it.span.contains(keys::group(key)));
        keys().all(|key| copy.shape().span.contains(key) && is_open(key)).then_some(())?;
        copy.ahead.list_writes();
        let since = since.filter(|it| it.range == copy.range()).map(|it| it.index);
        let still_since = since.filter(|&since| copy.ahead.is_unwritten_since(since, keys()));
        Some(Self { point: owed::reached(copy), still_since })
    }

    /// A follower also vouches for versions that it has not applied.
    #[inline]
    pub fn add_to(self, basis: Basis) -> Basis {
        let is_still = self.still_since.is_some_and(|since| basis.rests_on <= since);
        Basis { point: self.point, has_changed: !is_still, ..basis }
    }

    fn add_to_all(self, mut outcome: Outcome) -> Outcome {
        match &mut outcome {
            Outcome::Claim(_, basis) => *basis = self.add_to(*basis),
            Outcome::Opinion(versions) => {
                versions.iter_mut().for_each(|(_, basis)| *basis = self.add_to(*basis))
            }
            _ => {}
        }
        outcome
    }
}
