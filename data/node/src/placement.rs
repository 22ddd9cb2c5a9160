//! Keeps the node's set of copies in step with the certified map.
//!
//! The map can make a copy appear, empty, and can make one ask whether it has been removed. Only the range's
//! own members can make one disappear. The map names a range by its id, so it is believed only of a copy that also has
//! the same first key.

use countersign_raft::{Data, Environment};
use countersign_types::charter::RulesVersion;
use countersign_types::order::{Seat, Shape};
use countersign_types::wire::raft::CHAIN_START;
use countersign_types::wire::replica::Summary;
use countersign_types::{CopyId, Millis, RangeId};

use crate::executor::Executor;
use crate::merged;
use crate::range::state::State;
use crate::rebuild::{self, Rebuilt};
use crate::replica::copy::Replica;
use crate::replica::saved;
use crate::storage::record::Tombstone;

/// Time for a first copy to begin to catch up from the log, which takes only one other voter's entries.
const FIRST_COPY_WAITS_MS: Millis = 5000;

/// The ranges that this node holds, or should.
pub fn all_ranges(executor: &Executor) -> Vec<RangeId> {
    let mut ranges = executor.env.chain.map().ranges_on(executor.env.me);
    ranges.extend(executor.replicas.ranges());
    ranges.sort_unstable();
    ranges.dedup();
    ranges
}

/// Takes note of what the map says about these ranges.
pub fn reconcile(executor: &mut Executor, ranges: &[RangeId]) {
    let waiting = executor.rebuilding.iter().filter(|range| !ranges.contains(range));
    let ranges: Vec<_> = ranges.iter().chain(waiting).copied().collect();
    ranges.iter().for_each(|&range| set_namesake_apart(executor, range));
    take_up_rebuilds(executor, &ranges);
    for range in ranges {
        if executor.rebuilding.contains(&range) {
            continue;
        }
        let is_replaced = executor.env.map_for(range).is_some_and(|map| map.is_replaced(range));
        if is_replaced && !merged::is_awaited(executor, range) {
            if merged::ask_heir(executor, range) {
                continue;
            }
            drop_copy(executor, range);
            // No map that knows this could bring the copy back.
            executor.dropped.extend(executor.replicas.gone.remove(&range).map(|_| range));
        } else if executor.call(range, Replica::follow_map).is_none() {
            create_if_voter(executor, range);
        }
    }
}

/// Where the map has given an id to another range, only a copy with data is worth keeping under it.
fn set_namesake_apart(executor: &mut Executor, range: RangeId) {
    let Executor { env, replicas, dropped, .. } = executor;
    if replicas.gone.get(&range).is_some_and(|it| env.chain.map().is_namesake(range, &it.shape.span.start)) {
        dropped.extend(replicas.gone.remove(&range).map(|_| range));
    }
    if env.map_for(range).is_none() && replicas.state(range).is_some_and(|copy| !copy.owns_keys()) {
        drop_copy(executor, range);
    }
}

/// A range of the genesis begins empty, so its first copies need no image. If this disk was in fact
/// wiped, they are copies that are far behind, and recover like any other.
pub fn create_first_copies(executor: &mut Executor, genesis_ranges: usize) {
    for range in executor.env.chain.map().ranges_on(executor.env.me) {
        let is_first = |shape: &Shape| (range.0 as usize) < genesis_ranges && shape.version == 0;
        let Some(shape) = executor.env.chain.map().shape(range).filter(is_first) else { continue };
        if let Some(seat) = shape.seat_of(executor.env.me) {
            let mut summary = Summary { shape, ..Summary::default() };
            // No leader's word ever moves its clock. An older cluster's log may rest on that word.
            let first_rules = executor.env.chain.ledger().lineage().first().rules;
            if first_rules >= RulesVersion::V4 {
                summary.clock.advance(0);
            }
            // In an older cluster, an earlier release may have made the other copies.
            if first_rules >= RulesVersion::V5 {
                summary.chain = CHAIN_START;
            }
            executor.insert(saved::create(seat.copy, summary, Data::Whole, &executor.env), true);
        }
    }
}

/// On an emptied disk, a first copy claims all the keys that its range had at the genesis, and cannot recover while one
/// of its voters is silent. If it still has nothing after some seconds, it gives way to a range that has some of those keys
/// by now.
pub fn make_way_for(executor: &mut Executor, range: RangeId) {
    let Executor { env, replicas, .. } = &*executor;
    let Some(empty) = replicas.state(range).filter(|copy| !copy.owns_keys()) else { return };
    let is_late = env.now() - env.local.started_at >= FIRST_COPY_WAITS_MS;
    let is_hollow =
        |copy: &&State| is_late && copy.raft.log().last().index == 0 && env.starts.is_fenced(copy.range());
    let hollow = replicas.overlapping(&empty.shape().span).filter(is_hollow);
    for first in hollow.map(State::range).collect::<Vec<_>>() {
        drop_copy(executor, first);
        create_if_voter(executor, first);
    }
}

fn create_if_voter(executor: &mut Executor, range: RangeId) {
    let (_, voters) = executor.env.recorded_voters(range).unwrap_or_default();
    if let Some(seat) = voters.iter().find(|seat| seat.node == executor.env.me) {
        create_if_seated(executor, range, seat.copy);
    }
}

/// Creates a copy with no data, if the map says that it belongs here.
pub fn create_if_seated(executor: &mut Executor, range: RangeId, copy: CopyId) {
    let env = &executor.env;
    let is_buried = executor.replicas.gone.get(&range).is_some_and(|tombstone| tombstone.copy >= copy);
    if !is_buried
        && env.map_seats(range, Seat { node: env.me, copy })
        && let Some(shape) = env.chain.map().shape(range)
    {
        executor
            .insert(saved::create(copy, Summary { shape, ..Summary::default() }, Data::Absent, env), false);
    }
}

/// Buries a copy whose range has confirmed its removal.
pub fn retire(executor: &mut Executor, range: RangeId) {
    if let (Some(copy), Some(shape)) = (drop_copy(executor, range), executor.env.chain.map().shape(range)) {
        executor.replicas.gone.insert(range, Tombstone { copy, shape });
        create_if_voter(executor, range);
    }
}

fn drop_copy(executor: &mut Executor, range: RangeId) -> Option<CopyId> {
    let replica = executor.remove(range)?;
    executor.services.checkpoints.request();
    Some(replica.state.raft.me().copy)
}

fn take_up_rebuilds(executor: &mut Executor, ranges: &[RangeId]) {
    let Rebuilt { copies, sources } = rebuild::advance(executor, ranges);
    for source in sources {
        drop_copy(executor, source);
        create_if_voter(executor, source);
    }
    for replica in copies {
        executor.remove(replica.state.range());
        executor.insert(replica, true);
    }
}
