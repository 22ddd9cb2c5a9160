//! Makes new ranges out of this node's copies, where operators have named it the survivor.
//!
//! The old copies may hold writes that the lost ones had committed. Those go into the store first, as many in each turn
//! as it has room for, and until then the old copies stay. A restart begins again, which only repeats some of them.

use std::collections::BTreeMap;

use countersign_kv::restore;
use countersign_raft::{Data, Index, Position};
use countersign_types::RangeId;
use countersign_types::order::Shape;
use countersign_types::wire::replica::Summary;

use crate::executor::Executor;
use crate::range::past;
use crate::replica::copy::Replica;
use crate::replica::saved;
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
        let after = if done.0 == applied { done.1.clamp(applied, last) } else { applied };
        *done = (applied, state.apply_uncommitted(after, turn.store, turn.env));
        if done.1 > applied {
            state.consistent_at = state.consistent_at.max(done.1);
            turn.out.need(Duty::Save);
        }
        done.1 == last
    });
    apply.unwrap_or(true)
}

fn create(executor: &mut Executor, shape: Shape, sources: &[RangeId]) -> Option<Replica> {
    let Executor { env, replicas, services, fault, .. } = executor;
    let sources = sources.iter().filter_map(|&source| replicas.state(source));
    let closed = restore::within(&shape.span, sources.clone().flat_map(|it| &it.summary.closed));
    let (index, clock_ms) = sources.map(|it| (it.raft.log().last().index, it.summary.clock_ms)).max()?;
    let seat = shape.seat_of(env.me)?;
    if let Err(error) = past::close(&shape.span, &mut *services.store) {
        fault.get_or_insert(error);
    }
    // Its log starts beyond the survivor's, so the other voters take an image, and do not serve before.
    let summary = Summary {
        applied: Position { term: 1, index: index + 1 },
        shape,
        clock_ms,
        closed,
        ..Summary::default()
    };
    Some(saved::create(seat.copy, summary, Data::Whole, env))
}
