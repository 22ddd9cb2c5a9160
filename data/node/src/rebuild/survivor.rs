//! Makes new ranges out of this node's copies, where operators have named it the survivor.
//!
//! The old copies may hold writes that the lost ones had committed. So they first apply all of their logs, and until
//! then they stay. The new range inherits their disputes and doubts, and the replies that routers may ask for again.
//! Only a whole copy counts. Where there is none, the new range begins empty, and whatever rows lay there are kept.

use countersign_kv::snapshot::List;
use countersign_kv::{self as kv};
use countersign_raft::{Environment, Position, Trust};
use countersign_types::Feature;
use countersign_types::attempt::{epoch_at, epochs};
use countersign_types::disk::{DiskError, Space};
use countersign_types::holding::{self, Holding};
use countersign_types::order::Shape;
use countersign_types::wire::replica::Cursor;
use countersign_types::{RangeId, Span};

use super::leftovers::{self, Leftovers};
use super::{holdings, origins};
use crate::executor::Executor;
use crate::range::state::State;
use crate::range::{disputed, inherit};
use crate::replica::copy::Replica;
use crate::replicas::Replicas;
use crate::storage::walk;
use crate::transfer::first_copy::REBUILT_TERM;

/// The new copies, and the old ones that can go.
#[derive(Default)]
pub struct Rebuilt {
    pub copies: Vec<Replica>,
    pub sources: Vec<RangeId>,
}

pub fn advance(executor: &mut Executor, ranges: &[RangeId], leftovers: &mut Leftovers) -> Rebuilt {
    let mut due: Vec<_> = ranges.iter().filter_map(|&range| due_shape(executor, range)).collect();
    due.sort_unstable_by(|one, other| one.span.start.cmp(&other.span.start));
    due.dedup();
    // A log may end in a split or a merge, so no range's sources are known until every log is applied.
    let applied = Vec::from_iter(
        sources(&executor.replicas, &due).into_iter().map(|it| leftovers::apply_tail(executor, it)),
    );
    if applied.contains(&false) {
        let sources = sources(&executor.replicas, &due);
        executor.rebuilding.extend(sources.into_iter().chain(due.iter().map(|shape| shape.range)));
        return Rebuilt::default();
    }
    // A copy that has missed a split, or is ahead of the map in a merge, is the source of several ranges.
    let share_a_source = |lower: &Shape, upper: &Shape| {
        executor.replicas.owned(&lower.span).is_some_and(|span| span.overlaps(&upper.span))
    };
    let groups: Vec<_> = due.chunk_by(share_a_source).collect();

    let mut rebuilt = Rebuilt::default();
    for shapes in groups {
        let is_ready = prepare(executor, shapes, leftovers);
        let sources = sources(&executor.replicas, shapes);
        if !is_ready {
            executor.rebuilding.extend(sources.into_iter().chain(shapes.iter().map(|shape| shape.range)));
            continue;
        }
        for shape in shapes {
            match create(executor, shape.clone()) {
                Ok(copy) => rebuilt.copies.extend(copy),
                Err(error) => _ = executor.fault.get_or_insert(error),
            }
        }
        // A range that lives on must not count on what such a copy had promised.
        let living = sources.iter().filter(|&&source| executor.env.chain.map().version(source).is_some());
        living.for_each(|&source| executor.env.starts.fence(source));
        rebuilt.sources.extend(sources);
    }
    rebuilt
}

/// The range, if this node has yet to make it. One that has lost it since takes an image like any other voter.
fn due_shape(
    Executor { env, replicas, services, fault, .. }: &mut Executor,
    range: RangeId,
) -> Option<Shape> {
    let map = env.chain.map();
    let shape =
        map.rebuilt_from(range).filter(|&(_, survivor)| survivor == env.me).and_then(|_| map.shape(range))?;
    let origin =
        origins::load(range, &mut *services.store).map_err(|error| fault.get_or_insert(error)).ok()?;
    (origin.is_none() && replicas.overlapping(&shape.span).all(|copy| copy.range() < range)).then_some(shape)
}

fn sources(replicas: &Replicas, shapes: &[Shape]) -> Vec<RangeId> {
    let overlapping = shapes.iter().rev().flat_map(|shape| replicas.overlapping(&shape.span));
    let mut sources: Vec<_> = overlapping.map(State::range).collect();
    sources.dedup();
    sources
}

/// As far as they are applied.
fn whole_copies(replicas: &Replicas, span: &Span) -> Vec<Holding> {
    let applied = |copy: &State| Some(Holding { last: copy.summary.applied, ..holdings::of(copy)? });
    replicas.overlapping(span).filter_map(applied).filter(|it| it.is_whole).collect()
}

/// Returns whether the ranges can be made now.
fn prepare(executor: &mut Executor, shapes: &[Shape], leftovers: &mut Leftovers) -> bool {
    let mut is_ready = true;
    for shape @ Shape { range, span, .. } in shapes {
        for gap in holding::gaps(span, &whole_copies(&executor.replicas, span)) {
            is_ready &= may_begin_empty(executor, shape) && leftovers.keep(executor, *range, &gap);
        }
    }
    is_ready
}

/// The map names the survivor until the range next changes, and an earlier disk of this node may have made the range
/// long ago. So every other voter must say that it has none of it, and they must be enough to serve it. A silent one is
/// passed only on the proof with which a copy would recover without it.
fn may_begin_empty(Executor { env, services, .. }: &mut Executor, shape: &Shape) -> bool {
    let (mut answered, mut silent) = (Vec::new(), Vec::new());
    for &seat in shape.voters.iter().filter(|it| it.node != env.me && env.role(it.node).is_some()) {
        match origins::ask(shape.range, seat.node, env, services) {
            Some(holdings) if holdings.is_empty() => answered.push(seat),
            Some(_) => {
                origins::save(shape.range, &[], &mut *services.store);
                return false;
            }
            None => silent.push(seat),
        }
    }
    let is_proved = || {
        silent.iter().all(|seat| !env.hears(seat.node))
            && env.trust(shape.range, &silent, &answered) == Trust::Proved
    };
    (silent.is_empty() || is_proved())
        && shape.is_quorum(|node| node == env.me || answered.iter().any(|seat| seat.node == node))
}

fn create(executor: &mut Executor, shape: Shape) -> Result<Option<Replica>, DiskError> {
    let Executor { env, replicas, services, .. } = executor;
    let (store, span) = (&mut *services.store, shape.span.clone());
    let Some(seat) = shape.seat_of(env.me) else { return Ok(None) };
    let origin = whole_copies(replicas, &span);
    origins::save(shape.range, &origin, store);
    let gaps = holding::gaps(&span, &origin);
    for gap in &gaps {
        tracing::warn!(range = shape.range.0, "rebuilt with keys of which it has no whole copy");
        walk::spans(gap, &Cursor::START, None).for_each(|(space, span)| store.delete_span(space, &span));
    }
    // Snapshots end, since writes may be lost. Their old values go too, or a new snapshot could take them for its own.
    let mut epoch = epoch_at(env.chain.charter().number, env.clock.unix_ms).max(env.local.attempts.highest());
    for copy in replicas.overlapping(&span) {
        let own = List::load(&copy.shape().span, store)?.epoch();
        // The row may have been altered.
        epoch = if own < epochs(env.chain.charter().number).end { epoch.max(own) } else { epoch };
    }
    store.delete_span(Space::Past, &kv::span_in(Space::Past, &span));
    // Its transactions must not join the snapshots that other ranges still have.
    if env.chain.charter().has(Feature::SnapshotEpochs) {
        kv::store(&[List::after(epoch).effect(&span)], (&span, &mut None), store);
    }

    let deleted =
        env.local.versions.within(&span).filter(|it| {
            it.row.space == Space::Past || gaps.iter().any(|gap| disputed::is_within(gap, &it.row))
        });
    Vec::from_iter(deleted.cloned()).iter().for_each(|it| _ = env.local.versions.unmark(it));

    // Its log starts beyond the survivor's, so the other voters take an image, and do not serve before.
    let last = origin.iter().map(|it| it.last.index).max().unwrap_or(0);
    let (applied, old) =
        (Position { term: REBUILT_TERM, index: last + 1 }, Vec::from_iter(replicas.overlapping(&span)));
    Ok(Some(Replica::new(inherit::rebuild((seat, shape, applied), (&old, &origin), store, env)?)))
}
