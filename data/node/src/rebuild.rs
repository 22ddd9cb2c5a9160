//! Makes new ranges out of this node's copies, where operators have named it the survivor.
//!
//! The old copies may hold writes that the lost ones had committed. So they first apply all of their logs, and until
//! then they stay.

use countersign_kv::restore;
use countersign_raft::{Data, Position};
use countersign_types::RangeId;
use countersign_types::clock::RangeClock;
use countersign_types::order::Shape;
use countersign_types::wire::replica::Summary;

use crate::executor::Executor;
use crate::range::past;
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::replica::turn::Turn;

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

    executor.rebuilding.clear();
    if sources.iter().filter(|&&source| executor.call(source, apply_tail) == Some(false)).count() > 0 {
        executor.rebuilding.extend(sources.into_iter().chain(due.iter().map(|(shape, _)| shape.range)));
        return Rebuilt::default();
    }
    let copies = due.into_iter().filter_map(|(shape, sources)| create(executor, shape, &sources)).collect();
    Rebuilt { copies, sources }
}

/// Takes some more of the copy's log for committed. Returns whether all of it that can be is applied.
fn apply_tail(Replica { state, .. }: &mut Replica, Turn { env, out, .. }: &mut Turn) -> bool {
    let last = state.raft.log().last().index;
    let index = last.min(state.applied() + env.budgets.step_rows() as u64);
    let term = state.raft.log().term_at(index).unwrap_or_default();
    state.raft.resign(*env, &mut out.raft);
    state.raft.learn_commit(Position { term, index }, *env, &mut out.raft);
    !state.is_whole() || state.applied() == last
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
