//! A version of a disputed row that has outlasted its copy gets no settlement from any log here. So the node asks the
//! range that has the row now, and lets go once all its voters say that the dispute is over.
//!
//! The opening was committed, so an honest one among them has it in its log or has got past it.

use std::collections::{BTreeMap, BTreeSet};

use countersign_raft::Environment;
use countersign_rules::Map;
use countersign_types::command::Route;
use countersign_types::dispute::Dispute;
use countersign_types::order::Voters;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Peer, ProcessId, Span};

use crate::executor::Executor;
use crate::range::disputed::is_within;
use crate::range::state::State;

/// For each such version, the voters that have said so since they were last asked.
#[derive(Default)]
pub struct Strays(BTreeMap<Dispute, BTreeSet<ProcessId>>);

/// The voters of the range that has the row, which lies within `bounds`.
fn voters(map: &Map, bounds: &Span, dispute: &Dispute) -> Voters {
    let at = |key: &[u8]| map.shape(map.route(Route::At(key)));
    let mut shapes = std::iter::successors(at(&bounds.start), |shape| at(shape.span.end.as_ref()?));
    shapes.find(|shape| is_within(&shape.span, &dispute.row)).map(|shape| shape.voters).unwrap_or_default()
}

impl Strays {
    pub fn ask(&mut self, Executor { env, replicas, services, .. }: &mut Executor) {
        self.0.clear();
        for (dispute, bounds) in env.local.versions.with_bounds() {
            if replicas.overlapping(bounds).all(|copy| !copy.summary.disputes.contains(dispute)) {
                self.0.insert(dispute.clone(), BTreeSet::new());
                for seat in voters(env.chain.map(), bounds, dispute).iter().filter(|it| it.node != env.me) {
                    let question = HealthMessage::AskDispute(Box::new((dispute.clone(), bounds.clone())));
                    services.outgoing.out.send(Peer::from(seat.node), question);
                }
            }
        }
    }

    pub fn handle_end(&mut self, executor: &mut Executor, from: ProcessId, dispute: &Dispute) {
        let Executor { env, replicas, services, .. } = executor;
        let Some((said, bounds)) = self.0.get_mut(dispute).zip(env.local.versions.bounds(dispute)) else {
            return;
        };
        said.insert(from);
        let voters = voters(env.chain.map(), bounds, dispute);
        // An image that has spared the row since then makes it a copy's again.
        if !voters.is_empty()
            && voters.iter().all(|seat| said.contains(&seat.node))
            && replicas.overlapping(bounds).all(|copy| !copy.summary.disputes.contains(dispute))
            && let Some(bounds) = env.local.versions.unmark(dispute)
        {
            services.trash.add(bounds, env.now());
            services.checkpoints.request();
        }
    }
}

/// Says that the dispute is over, if a copy here is sure of that.
pub fn answer(executor: &mut Executor, to: Peer, dispute: Dispute, bounds: &Span) {
    let copy = executor.replicas.overlapping(bounds).find(|it| is_within(&it.shape().span, &dispute.row));
    let is_current = |copy: &&State| {
        copy.is_whole()
            && copy.raft.is_ready()
            && !copy.has_unchecked()
            && copy.applied() >= copy.ahead.barrier
    };
    if copy.filter(is_current).is_some_and(|copy| !copy.summary.disputes.contains(&dispute)) {
        executor.services.outgoing.out.send(to, HealthMessage::DisputeEnded(Box::new(dispute)));
    }
}
