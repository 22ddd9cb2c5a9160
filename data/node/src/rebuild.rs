//! Makes new ranges out of this node's copies, where operators have named it the survivor.
//!
//! The old copies may hold writes that the lost ones had committed. Those go into the store first, as many in each turn
//! as it has room for, and until then the old copies stay. Each copy records how far it has come, so a restart
//! runs no write twice.

use std::collections::BTreeMap;

use countersign_kv::{self as kv, restore};
use countersign_raft::{Data, Index, Position};
use countersign_types::clock::RangeClock;
use countersign_types::command::Effect;
use countersign_types::disk::{DiskError, Space};
use countersign_types::order::Shape;
use countersign_types::wire::replica::Summary;
use countersign_types::{Bytes, RangeId};

use crate::action::Action;
use crate::executor::Executor;
use crate::range::ahead::{Ahead, Newest};
use crate::range::payload::Payload;
use crate::range::purge::{self, Listed};
use crate::range::state::State;
use crate::range::{check, past};
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::replica::turn::Turn;
use crate::work::budget::{Class, WRITE_WORK, bytes_work};
use crate::work::scheduler::Duty;

/// The new copies, and the old ones that they replace.
#[derive(Default)]
pub struct Rebuilt {
    pub copies: Vec<Replica>,
    pub sources: Vec<RangeId>,
}

/// Goes on with the rebuilds among `ranges`. Those that are not finished, and their old copies, are left in
/// [`Executor::rebuilding`] to be given again.
pub fn advance(executor: &mut Executor, ranges: &[RangeId]) -> Rebuilt {
    let (map, replicas, me) = (executor.env.chain.map(), &executor.replicas, executor.env.me);
    let is_due = |range: &&RangeId| {
        map.rebuilt_from(**range).is_some_and(|(_, survivor)| survivor == me)
            && !replicas.state(**range).is_some_and(|copy| copy.owns_keys())
    };
    let with_sources = |shape: Shape| {
        let sources = replicas.overlapping(&shape.span).filter(|copy| copy.applied() > 0);
        let sources: Vec<_> = sources.map(|copy| copy.range()).collect();
        (shape, sources)
    };
    let due: Vec<_> =
        ranges.iter().filter(is_due).filter_map(|&range| map.shape(range)).map(with_sources).collect();
    let sources: Vec<_> = due.iter().flat_map(|(_, sources)| sources).copied().collect();

    let earlier = std::mem::take(&mut executor.rebuilding);
    let mut progress = BTreeMap::new();
    let mut is_finished = true;
    for &source in &sources {
        let done =
            progress.entry(source).or_insert_with(|| earlier.get(&source).copied().unwrap_or_default());
        is_finished &= apply_more(executor, source, done);
    }
    if !is_finished {
        progress.extend(due.iter().map(|(shape, _)| (shape.range, Default::default())));
        executor.rebuilding = progress;
        return Rebuilt::default();
    }
    let copies = due.into_iter().filter_map(|(shape, sources)| create(executor, shape, &sources)).collect();
    Rebuilt { copies, sources }
}

/// `done` says which of its entries are in the store. Returns whether all of them now are.
fn apply_more(executor: &mut Executor, source: RangeId, done: &mut (Index, Index)) -> bool {
    let apply = executor.call(source, |Replica { state, .. }, turn| {
        // An entry that it has applied since may have overwritten a later one's rows.
        let (applied, last) = (state.applied(), state.raft.log().last().index);
        if state.is_whole() && applied < state.raft.commit().index {
            return false;
        }
        let after = if done.0 == applied { done.1.clamp(applied, last) } else { applied };
        *done = (applied, after);
        for payload in state.payloads_after(after).take_while(|_| turn.env.budgets.allows(Class::Upkeep)) {
            done.1 += 1;
            if let Some(Err(error)) = payload.map(|it| store_effects(state, (done.1, &it), turn)) {
                turn.out.push(Action::Halt(error));
            }
        }
        if done.1 > after {
            (state.consistent_at, state.ahead) =
                (state.consistent_at.max(done.1), Ahead::after(state.summary.applied));
            turn.out.need(Duty::Save);
        }
        done.1 == last
    });
    apply.unwrap_or(true)
}

/// A router's write is worked out against the store, once. It may wait for the disk, but the copy has read the same rows.
fn store_effects(
    copy: &State,
    (index, payload): (Index, &Payload),
    turn: &mut Turn,
) -> Result<(), DiskError> {
    let (bounds, mut effects, mut deleted) = (&copy.shape().span, Vec::new(), None);
    match (payload, payload.stated()) {
        (_, Some(stated)) => {
            effects.clone_from(&stated.effects);
            if let (Payload::Work(work), Some((_, reply))) = (payload, &stated.client) {
                deleted = purge::deleted(&work.job, bounds, Some(reply));
            }
        }
        (Payload::Work(work), _) if index > copy.consistent_at => {
            let listed =
                purge::piece_of(&work.job).map(|piece| Listed::of((copy.range(), bounds), piece, turn.store));
            let (listed, newest) = (listed.transpose()?, &mut Newest(&Ahead::default(), turn.store));
            let piece = listed.as_ref().and_then(|listed| listed.piece(copy.range()));
            check::work_out(&copy.summary, work, (bounds, piece), newest, &mut effects, &mut deleted)?;
        }
        _ => {}
    }
    kv::store(&effects, (bounds, &mut None), turn.store);
    deleted.iter().for_each(|span| turn.store.delete_span(Space::Data, span));
    let work = |effect: &Effect| WRITE_WORK + bytes_work(effect.value.as_ref().map_or(0, Bytes::len));
    turn.env.budgets.charge(Class::Upkeep, 1 + effects.iter().map(work).sum::<usize>());
    Ok(())
}

fn create(executor: &mut Executor, shape: Shape, sources: &[RangeId]) -> Option<Replica> {
    let Executor { env, replicas, services, fault, .. } = executor;
    let sources = sources.iter().filter_map(|&source| replicas.state(source));
    let closed = restore::within(&shape.span, sources.clone().flat_map(|it| &it.summary.closed));
    let clock = sources.clone().map(|it| it.summary.clock).reduce(RangeClock::joined)?;
    let index = sources.map(|it| it.raft.log().last().index).max()?;
    let seat = shape.seat_of(env.me)?;
    if let Err(error) = past::close(&shape.span, &mut *services.store) {
        fault.get_or_insert(error);
    }
    // Its log starts beyond the survivor's, so the other voters take an image, and do not serve before.
    let summary = Summary {
        applied: Position { term: 1, index: index + 1 },
        shape,
        clock,
        closed,
        ..Summary::default()
    };
    Some(saved::create(seat.copy, summary, Data::Whole, env))
}
