//! How a copy comes to be: new, from a checkpoint, or from the write-ahead log.

use std::borrow::Cow;

use countersign_chain::VerifiedStep;
use countersign_raft::{Data, Entry, Fence, Raft, Saved, Unwritten};
use countersign_types::CopyId;
use countersign_types::disk::DiskError;
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::replica::{Action, Summary, WrittenView};

use super::copy::Replica;
use crate::env::Env;
use crate::range::state::{State, Verified};
use crate::storage::record::{LiveCopy, SavedCopy, StoredEntry};

fn state(me: Seat, summary: Summary, data: Data, fence: Fence) -> State {
    let raft = Raft::new(Saved { me, commit: summary.applied, shape: summary.shape.clone(), data, fence });
    State { raft, summary, consistent_at: 0 }
}

/// With no data, the summary's shape only tells the copy whom to ask.
pub fn create(copy: CopyId, summary: Summary, data: Data, env: &Env) -> Replica {
    let fence = Fence { is_up: env.local.disk_is_fenced, through: 0 };
    Replica::new(state(Seat { node: env.me, copy }, summary, data, fence), &[])
}

pub fn save(replica: &Replica) -> SavedCopy<'_> {
    let State { raft, summary, consistent_at } = &replica.state;
    let stored = |Entry { term, payload }| StoredEntry {
        term,
        action: Action::from_payload(payload).expect("it was checked before it was appended"),
    };
    let live = LiveCopy {
        copy: raft.me().copy,
        term: raft.term(),
        data: raft.data(),
        is_fenced: raft.fence().is_up,
        fenced_through: raft.fence().through,
        consistent_at: *consistent_at,
        summary: Cow::Borrowed(summary),
        tail: raft.log().entries_after(summary.applied.index).map(stored).collect(),
    };
    match replica.ancestry.ancestors() {
        [] => SavedCopy::Live(live),
        ancestors => SavedCopy::Unchecked(live, ancestors.to_vec()),
    }
}

pub fn restore(saved: LiveCopy<'_>, ancestors: &[CopyId], env: &Env) -> Result<Replica, DiskError> {
    let (me, fence) = (
        Seat { node: env.me, copy: saved.copy },
        Fence { is_up: saved.is_fenced, through: saved.fenced_through },
    );
    let mut state = state(me, saved.summary.into_owned(), saved.data, fence);
    state.consistent_at = saved.consistent_at;
    let after = state.applied();
    replay(&mut state, (saved.term, 0, after), &saved.tail)?;
    Ok(Replica::new(state, ancestors))
}

/// Repeats a record of the copy's term, its commit index, and the entries that followed the index `after`.
pub fn replay(
    copy: &mut State,
    (term, commit, after): (u64, u64, u64),
    stored: &[StoredEntry],
) -> Result<(), DiskError> {
    let payloads: Vec<_> = stored.iter().map(|entry| entry.action.to_payload()).collect();
    let entries = stored
        .iter()
        .zip(&payloads)
        .map(|(entry, payload)| Entry { term: entry.term, payload: &payload[..] });
    let mut result = Ok(());
    let change = |shape: &Shape, payload: &[u8]| {
        let Ok(Action::<WrittenView<'_>>::Change(change)) = Action::from_payload(payload) else {
            return None;
        };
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
