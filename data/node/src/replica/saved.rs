//! How a copy comes to be: new, from a checkpoint, or from the write-ahead log.

use std::borrow::Cow;

use countersign_chain::VerifiedStep;
use countersign_raft::{Data, Entry, Unwritten};
use countersign_types::disk::DiskError;
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Action, Summary};
use countersign_types::{Bytes, CopyId};

use super::copy::Replica;
use crate::env::Env;
use crate::range::payload::Payload;
use crate::range::state::{State, Verified};
use crate::storage::record::{LiveCopy, SavedCopy};

/// With no data, the summary's shape only tells the copy whom to ask.
pub fn create(copy: CopyId, summary: Summary, data: Data, env: &Env) -> Replica {
    Replica::new(State::new(Seat { node: env.me, copy }, summary, data, env))
}

pub fn save(replica: &Replica) -> SavedCopy<'_> {
    let State { raft, summary, consistent_at, .. } = &replica.state;
    let stored =
        |Entry { term, payload, seal }| Entry { term, payload: Bytes::copy_from_slice(payload), seal };
    let live = LiveCopy {
        copy: raft.me().copy,
        term: raft.term(),
        data: raft.data(),
        is_fenced: false,
        fenced_through: 0,
        consistent_at: *consistent_at,
        summary: Cow::Borrowed(summary),
        tail: raft.log().entries_after(summary.applied.index).map(stored).collect(),
    };
    SavedCopy::Live(
        live,
        Vec::from_iter((!replica.state.is_checked()).then_some(raft.me().copy)),
        summary.sessions.pages.clone(),
        replica.state.accused_at,
        replica.unlogged_doubt(),
    )
}

/// Also returns whether its entries were intact.
pub fn restore(
    saved: LiveCopy<Cow<'_, Summary>>,
    is_checked: bool,
    env: &Env,
) -> Result<(Replica, bool), DiskError> {
    let mut state =
        State::new(Seat { node: env.me, copy: saved.copy }, saved.summary.into_owned(), saved.data, env);
    state.consistent_at = saved.consistent_at;
    state.is_unchecked = !is_checked;
    let after = state.applied();
    let is_intact = replay(&mut state, (saved.term, 0, after), &saved.tail)?;
    Ok((Replica::new(state), is_intact))
}

/// Repeats a record of the copy's term, its commit index, and the entries that followed the index `after`.
/// Returns false if it has left the record's entries out, because one has been altered.
pub fn replay(
    copy: &mut State,
    (term, commit, after): (u64, u64, u64),
    stored: &[Entry],
) -> Result<bool, DiskError> {
    let is_intact = (after + 1..).zip(stored).all(|(index, entry)| entry.is_intact(index));
    // The commit index could fall on an older entry that this record was to replace.
    let (stored, commit) = if is_intact { (stored, commit) } else { (&[][..], 0) };
    let entries =
        stored.iter().map(|&Entry { term, ref payload, seal }| Entry { term, payload: &payload[..], seal });
    let mut result = Ok(is_intact);
    let change = |shape: &Shape, payload: &[u8]| {
        let Some(Payload::Other(action)) = Payload::of(payload) else { return None };
        let Action::Change(change) = *action else { return None };
        let damaged = |why| {
            DiskError::Damaged(format!("range {} has an impossible step in its log: {why}", shape.range))
        };
        VerifiedStep::from_own_log(shape, change).map_err(|why| result = Err(damaged(why))).ok().map(Verified)
    };
    copy.raft.replay(
        Unwritten { term, commit, after, through: after + stored.len() as u64 },
        entries,
        change,
    );
    result
}
