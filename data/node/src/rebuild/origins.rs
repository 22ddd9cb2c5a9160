//! What a rebuilt range began with. Its survivor stores that, and nodes ask each other.

use countersign_raft::Environment;
use countersign_types::disk::{DiskError, Space, Store};
use countersign_types::holding::Holding;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Peer, ProcessId, RangeId, codec};

use super::holdings;
use crate::env::Env;
use crate::executor::{Executor, Services};
use crate::limits::*;
use crate::range::state::State;

/// Sets origins apart from the other series of [`Space::Kept`].
const ORIGIN_SERIES: u8 = 0xfd;

fn origin_key(range: RangeId) -> Vec<u8> {
    [&[ORIGIN_SERIES][..], &range.0.to_be_bytes()].concat()
}

/// The copies that this node made the range from. `None` unless it has.
pub fn load(range: RangeId, store: &mut dyn Store) -> Result<Option<Vec<Holding>>, DiskError> {
    Ok(store.get(Space::Kept, &origin_key(range))?.map(|row| codec::decode(&row).unwrap_or_default()))
}

/// It reaches the disk in the same checkpoint as the new copy.
pub fn save(range: RangeId, sources: &[Holding], store: &mut dyn Store) {
    store.write(Space::Kept, &origin_key(range), Some(&codec::encode(&sources)));
}

/// The node's answer, once it has come. Until then this repeats the question now and then.
pub fn ask(range: RangeId, node: ProcessId, env: &Env, services: &mut Services) -> Option<Vec<Holding>> {
    let (ask_at, answer) = services.keep.aside.origins.entry((range, node)).or_default();
    if answer.is_none() && env.now() >= *ask_at {
        *ask_at = env.now() + env.peers.patience(ASK_HOLD_MS);
        services.outgoing.out.send(node, HealthMessage::AskOrigin(range));
    }
    answer.clone()
}

/// The survivor itself is told what this node has of the new range. Anyone else is told the origin, which is empty if an
/// earlier release made the range.
pub fn tell(Executor { env, replicas, services, fault, .. }: &mut Executor, to: Peer, range: RangeId) {
    let map = env.chain.map();
    let Some(((_, survivor), span)) = map.rebuilt_from(range).zip(map.span(range)) else { return };
    let answer = if survivor == to.id {
        Some(replicas.overlapping(&span).filter(|it| it.range() >= range).filter_map(holdings::of).collect())
    } else {
        let origin = load(range, &mut *services.store).map_err(|error| fault.get_or_insert(error));
        origin.ok().flatten().or(replicas.state(range).is_some_and(State::owns_keys).then(Vec::new))
    };
    answer.into_iter().for_each(|it| services.outgoing.out.send(to, HealthMessage::Origin(range, it)));
}

pub fn handle(executor: &mut Executor, from: ProcessId, range: RangeId, told: Vec<Holding>) {
    if let Some((_, answer)) = executor.services.keep.aside.origins.get_mut(&(range, from)) {
        answer.get_or_insert(told);
    }
}
