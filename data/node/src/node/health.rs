//! The node's part in liveness: heartbeats, the witnesses of its starts, and the test of its disk's age.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::wire::health::{HealthMessage, Need};
use countersign_types::{Peer, Role};

use super::{Node, Rivalry};
use crate::env::Env;
use crate::executor::Executor;
use crate::liveness::heartbeats::Heard;
use crate::replicas::Replicas;
use crate::restart;
use crate::storage::record::Record;
use crate::trust::keeping;

impl Node {
    pub(super) fn handle_health(&mut self, from: Peer, message: HealthMessage) {
        let Executor { env, services, .. } = &mut self.executor;
        let is_witness = matches!(env.role(from.id), Some(Role::Node | Role::Approver));
        if is_witness && let Some(finding) = env.starts.handle(from.id, &message, env.chain.charter()) {
            return restart::heed(&mut self.executor, from.id, finding);
        }
        if is_witness && matches!(message, HealthMessage::NewStart(_) | HealthMessage::Witnessed(_)) {
            return;
        }
        let Some(Heard { head, remembered }) =
            self.heartbeats.handle(from, message, env, &mut services.outgoing.out)
        else {
            return self.refuse_role(from, "a liveness message");
        };
        if remembered.is_some_and(|mark| self.age.compare(from.id, mark, services.wal.synced, env)) {
            // The proofs must be gone from the disk before it says that its test is over.
            env.starts.disown();
            services.wal.append(&Record::Starts(env.starts.saved.clone()));
            self.age.log(&mut services.wal);
            // This very process may have been put back, with its machine's memory.
            restart::recover_all_anew(&mut self.executor);
        }
        head.into_iter().for_each(|head| self.note_head(from, head));
    }

    pub(super) fn tick_health(&mut self) {
        let now = self.executor.env.now();
        let env = &mut self.executor.env;
        env.local.recency.note_confirmed(env.chain.head_age_ms(env.clock).map(|age_ms| now - age_ms));
        self.pardons.tick(&self.executor.env);
        let stats = self.heartbeats.is_due(now).then(|| self.stats());
        if stats.is_some() {
            keeping::review(&mut self.executor);
        }
        keeping::tick(&mut self.executor);
        restart::note_recoveries(&mut self.executor, stats.is_some());
        restart::shut_out_the_silent(&mut self.executor, self.heartbeats.suspects.answered_at());
        let Executor { env, replicas, services, .. } = &mut self.executor;
        let shapes =
            replicas.all().flat_map(|it| it.state.raft.members().current().chain([it.state.shape()]));
        env.peers.review_partners(shapes.flat_map(|shape| shape.members().map(|seat| seat.node)), now);
        if stats.is_some() {
            env.local.isolation.lagging = self.lags.review(|range| replicas.state(range), env);
        }
        self.age.tick(&mut services.wal, env);
        review_rivals(replicas, stats.is_some(), &mut self.rivalry, env);
        self.heartbeats.tick(env, &mut services.outgoing.out);
        env.peers.alone.follow(env.local.untold.nodes(), now);
        if let Some(stats) = stats {
            self.heartbeats.beat(
                self.age.mark(services.wal.synced, env),
                &stats,
                env,
                &mut services.outgoing.out,
            );
        }
        env.local.disk_has_passed = self.age.has_passed();
        env.local.presence.follow(&env.chain, env.clock);
    }
}

/// Asks after the peers that claim this node, and finds what it would gain by leaving each out.
///
/// That takes a pass over all copies, and a node that is claimed is often one with no time to spare. So between two
/// heartbeats it looks again only if its rivals or the `last` rivalry have changed.
fn review_rivals(replicas: &Replicas, is_due: bool, last: &mut Rivalry, env: &mut Env) {
    let mut rivals = env.peers.alone.claims.rivals();
    rivals.iter().for_each(|&rival| env.peers.probe(rival));
    let is_able = env.hears(env.me) && !env.local.disk_full;
    let before =
        std::mem::replace(last, (!rivals.is_empty()).then(|| (is_able, env.peers.silent().collect())));
    let is_due = is_due || (last.is_some() && *last != before);
    rivals.extend(env.peers.alone.leaving());
    if !is_due && env.peers.alone.claims.needs.keys().eq(&rivals) {
        return;
    }
    let mut needs = BTreeMap::new();
    for shape in replicas.all().map(|it| it.state.latest()).take_while(|_| !rivals.is_empty()) {
        for peer in shape.voters.iter().map(|seat| seat.node).filter(|peer| rivals.contains(peer)) {
            let has_quorum = is_able && shape.is_quorum(|node| !rivals.contains(&node) && env.hears(node));
            let need = if has_quorum { Need::All } else { Need::None };
            needs
                .entry(peer)
                .and_modify(|it| *it = if *it == need { need } else { Need::Some })
                .or_insert(need);
        }
    }
    env.peers.alone.claims.needs =
        rivals.into_iter().map(|peer| (peer, needs.get(&peer).copied().unwrap_or(Need::None))).collect();
}
