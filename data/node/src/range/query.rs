//! Answers a read outside the log: at once if that is quick, and otherwise in the background.
//!
//! A leader answers from what it has applied, whatever writes are under way. A follower cannot know how far that is,
//! so it vouches for each version of the reply that it holds and that the leader may have stopped at. Both say which
//! write they [owe](super::owed).

use std::sync::Arc;

use countersign_kv as kv;
use countersign_raft::Index;
use countersign_types::command::{Command, Effect, Op, Reply};
use countersign_types::disk::{DiskError, Queue, Rows, Store};
use countersign_types::seal::{Key, Tag};
use countersign_types::wire::client::{Basis, Crew, Fingerprint, Opinion, Outcome, Wanted};
use countersign_types::wire::replica::LongRead;
use countersign_types::{Bytes, Hash, snapshot};

use super::ahead::Changes;
use super::call::{Call, needs_room};
use super::overlay::Changed;
use super::state::State;
use super::{check, owed};
use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;
use crate::work::budget::{Blocked, Class, Metered, bytes_work};

/// A listing of up to this many rows is not left to the threads that yield to all others.
const SHORT_PAGE_ROWS: u32 = 32;

/// A request for a claim or an opinion.
pub struct Read<'a> {
    pub command: &'a Command,
    pub wanted: Wanted,
    pub reply_room: u32,
    pub after: Index,
    /// The key that this node shares with its sender.
    pub key: &'a Key,
    /// A background task has read its rows.
    pub is_fetched: bool,
}

impl Call {
    pub fn as_read<'a>(&'a self, key: &'a Key) -> Read<'a> {
        let &Self { ref command, wanted, reply_room, after, is_fetched, .. } = self;
        Read { command, wanted, reply_room, after, key, is_fetched }
    }
}

pub type SlowRead = Box<dyn FnOnce(&Read, &mut dyn Rows) -> Result<Outcome, DiskError> + Send>;

pub enum Query {
    Done(Outcome),
    /// Its row must be fetched first.
    Cold,
    /// It must be evaluated in the background, against the store as it is now.
    Slow(Queue, SlowRead),
    /// The copy is in no position to answer it.
    Unfit,
}

impl Read<'_> {
    pub fn testify(&self, reply: Reply, basis: Basis) -> Outcome {
        match self.wanted {
            // The leader will refuse such a reply too, and the router will ask both again.
            Wanted::Opinion => {
                needs_room(&reply, self.reply_room.max(ALWAYS_HASHED_BYTES)).unwrap_or_else(|| {
                    Outcome::Opinion(Opinion::from_buf([(self.key.fingerprint(&reply), basis)]))
                })
            }
            _ => needs_room(&reply, self.reply_room).unwrap_or_else(|| Outcome::Claim(reply, basis)),
        }
    }
}

/// A leader's or a follower's, for a reply as of `index`. There is none without a leader.
#[inline(always)]
pub fn basis(copy: &State, index: Index, env: &Env) -> Option<Basis> {
    let (shape, me) = (copy.latest(), copy.raft.me().node);
    let own = if shape.has_voter(me) { shape.half_votes(me) } else { 0 };
    let votes = if copy.raft.leads() { shape.quorum() - own } else { own } as u8;
    let (term, leader) = (copy.raft.term(), copy.raft.known_leader()?.node);
    let voters = shape.voters.iter().map(|seat| seat.node);
    let crew = match copy.is_settled() {
        true => Crew::new(leader, voters),
        // A voter that an unapplied entry removes may still be backing answers.
        false => {
            let leaving =
                copy.shape().voters.iter().map(|seat| seat.node).filter(|&node| !shape.has_voter(node));
            Crew::new(leader, voters.chain(leaving))
        }
    }?;
    let pairs = env.starts.pairs(me, leader, &shape.voters);
    Some(Basis {
        range: shape.range,
        term,
        version: shape.version,
        index,
        rests_on: 0,
        owes: 0,
        point: 0,
        has_changed: false,
        crew,
        votes,
        pairs,
    })
}

/// A leader's. Its reply is as of `changed_at` and of every later entry that it has applied, the awaited one included.
#[inline(always)]
pub fn claim_basis<'a>(
    copy: &'a State,
    (changed_at, after): (Index, Index),
    unapplied: impl FnOnce() -> Option<(Changes<'a>, Index)>,
    env: &Env,
) -> Option<Basis> {
    let basis = basis(copy, changed_at.max(after.min(copy.applied())), env)?;
    if !owed::owes_unapplied(copy) {
        return Some(basis);
    }
    let (changes, searched) = unapplied()?;
    Some(Basis { owes: owed::last_owed(copy, &changes, searched), ..basis })
}

/// The unapplied effects on which a read depends, and the entry through which there are no others.
pub fn unapplied<'a>(copy: &'a State, command: &Command, env: &Env) -> (Changes<'a>, Index) {
    match copy.ahead.touches(command) {
        true => copy.ahead.changes(command, env.budgets.step_work(Class::Light), &env.budgets),
        false => (Changes::new(), copy.ahead.through.index),
    }
}

/// Evaluates a read against what is applied, with `changes` laid over that.
pub fn query(
    copy: &State,
    read: &Read,
    changes: &[(Index, &Effect)],
    basis: Basis,
    store: &mut dyn Store,
    env: &Env,
) -> Result<Query, DiskError> {
    let (bounds, tombstones_max) = (&copy.shape().span, env.options.piece_bytes / ITEM_OVERHEAD_BYTES);
    let mut rows = Metered::new(store, env.budgets.step_work(Class::Light), read.is_fetched);
    let rows_as_of: &mut dyn Rows =
        if changes.is_empty() { &mut rows } else { &mut Changed(changes, &mut rows) };
    let reply = kv::read(read.command, bounds, tombstones_max, rows_as_of);
    env.budgets.charge(Class::Light, rows.work);
    Ok(match rows.blocked {
        // No copy answers for a locked key. The leader has the read wait, and then takes it through the log.
        None if matches!(reply, Ok(Reply::Locked(_))) => Query::Unfit,
        None => Query::Done(read.testify(reply?, basis)),
        Some(Blocked::Cold) if matches!(read.command, Command::One(Op::Get { .. })) => Query::Cold,
        Some(_) if kv::locks::conflict(read.command, bounds, &mut Changed(changes, store))?.is_some() => {
            Query::Unfit
        }
        Some(_) => {
            let bounds = bounds.clone();
            let changes: Vec<_> = changes.iter().map(|&(index, effect)| (index, effect.clone())).collect();
            let slow = move |read: &Read, rows: &mut dyn Rows| {
                let changes: Changes = changes.iter().map(|(index, effect)| (*index, effect)).collect();
                let reply = kv::read(read.command, &bounds, tombstones_max, &mut Changed(&changes, rows))?;
                Ok(read.testify(reply, basis))
            };
            Query::Slow(queue(read.command), Box::new(slow))
        }
    })
}

/// The versions that a follower vouches for, newest first, each with the changes that go into it. `basis` is of the
/// entry through which there are no others.
///
/// The first is the newest that has passed, even if the router can use it only to learn what is owed. The rest include what
/// is owed, or else the entry that the router has asked the copies to wait for.
#[inline]
pub fn versions<'a, T>(
    copy: &'a State,
    changes: &'a [(Index, T)],
    (basis, after): (Basis, Index),
) -> impl Iterator<Item = (&'a [(Index, T)], Basis)> {
    let basis = Basis { owes: owed::last_owed(copy, changes, basis.index), ..basis };
    let least = if after > 0 { after } else { basis.owes };
    let passed = changes.partition_point(|(index, _)| *index <= owed::passed(copy));
    let (mut stops, mut next) = (copy.ahead.stops().chain([copy.applied()]), Some(passed));
    std::iter::from_fn(move || {
        let (taken, later) = changes.split_at(next?);
        let rests_on = taken.last().map_or(0, |(index, _)| *index);
        let stop = if rests_on > least { stops.find(|&stop| stop < rests_on) } else { None };
        next = stop.map(|stop| taken.partition_point(|(index, _)| *index <= stop));
        Some((
            taken,
            Basis { rests_on, index: later.first().map_or(basis.index, |(index, _)| index - 1), ..basis },
        ))
    })
}

/// A follower's replies. The newest is always among them, and older ones as far as they are quick.
pub fn opinion(copy: &State, read: &Read, store: &mut dyn Store, env: &Env) -> Result<Query, DiskError> {
    let (work_max, began) = (env.budgets.step_work(Class::Light), env.budgets.total());
    let (changes, through) = unapplied(copy, read.command, env);
    let Some(basis) = basis(copy, through, env) else { return Ok(Query::Unfit) };
    let mut versions = versions(copy, &changes, (basis, read.after)).map(|(taken, basis)| {
        let bytes = taken.last().map(|(_, effect)| effect.value.as_ref().map_or(0, Bytes::len));
        env.budgets.charge(Class::Light, bytes.map_or(0, |bytes| 1 + bytes_work(bytes)));
        query(copy, read, taken, basis, store, env)
    });
    let mut newest = versions.next().expect("the newest is among them")?;
    while let Query::Done(Outcome::Opinion(opinion)) = &mut newest
        && env.budgets.total() - began < work_max as u64
        && let Some(older) = versions.next()
    {
        if let Query::Done(Outcome::Opinion(older)) = older? {
            opinion.extend(older);
        }
    }
    Ok(newest)
}

fn queue(command: &Command) -> Queue {
    match command {
        Command::Export(_) => Queue::Walk,
        Command::At(at) if matches!(at.read, snapshot::Read::Export(_)) => Queue::Export,
        Command::At(at) if matches!(at.read, snapshot::Read::Page { .. }) => Queue::Listing,
        Command::Page { limit, .. } if *limit > SHORT_PAGE_ROWS => Queue::Listing,
        Command::One(Op::Get { .. }) => Queue::Lookup,
        _ if kv::command_bytes(command) < SHORT_COMMAND_BYTES => Queue::Lookup,
        _ => Queue::Listing,
    }
}

/// A logged read's index, and its reply with that reply's hash and confirmation.
pub type Queried = (Index, Reply, Hash, Option<Tag>);

/// Starts on the read that the entry just applied holds, if there is room. Copies differ in their tombstones, so
/// none may end the read.
pub fn query_logged(copy: &State, logged: Arc<LongRead>, env: &Env) -> Option<Task<Queried>> {
    let (index, bounds, queue) = (copy.applied(), copy.shape().span.clone(), queue(&logged.command));
    let may_confirm = copy.may_confirm((&logged.command, logged.ticket.floor), index, env);
    let key = env.key_with(logged.sender).filter(|_| may_confirm);
    if kv::restore::refuses(&copy.summary.closed, &logged.command) {
        return None;
    }
    let read = move |rows: &mut dyn Rows| {
        let reply = kv::read(&logged.command, &bounds, usize::MAX, rows)?;
        let hash = check::hash(Fingerprint::of(Some(&reply), &[]));
        let confirmation = key
            .filter(|_| !matches!(reply, Reply::Locked(_)))
            .map(|key| key.confirmation(logged.ticket, Some(&logged.command), &reply));
        Ok((index, reply, hash, confirmation))
    };
    env.has_room_to_read(queue).then(|| Task::new(queue, read))
}
