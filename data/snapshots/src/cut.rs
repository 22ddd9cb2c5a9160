//! UNTIL-SIGNED: fixes a snapshot's moment, in three rounds with every node. Writes pause from the second to the third.
//!
//! A cluster that runs transactions across tags has one more after the first, in which those that have committed finish.
//! A large cluster has its slow nodes hold in a round of their own, so that only their few ranges wait for them.

use std::collections::{BTreeMap, BTreeSet};

use countersign_router::Router;
use countersign_types::moment::{Digest, Proof, Tree};
use countersign_types::snapshot::{
    self, CutReply, CutRequest, SnapshotId, long_drain_factor, pause_factor, slow_pause_factor,
};
use countersign_types::{Millis, ProcessId, Role};

use crate::limits::{
    DRAIN_ROUND_MS, EARLY_ROUNDS_MS, HOLD_ROUND_MS, NODES_SILENT_MS, PATIENT_FACTOR, RESEND_MS,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Prepare,
    Drain,
    HoldSlow,
    Hold,
    Resume,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ended {
    /// The moment of this snapshot has passed. A range that is led from a node that took no part will not open it.
    Resumed(SnapshotId),
    /// A node is resting from another driver's pause.
    TooSoon,
    /// Some nodes drained or held so late that others have let writes through.
    Lapsed,
    /// A node had given up its hold before its resume. Others may have opened this snapshot.
    Spoiled(SnapshotId),
}

pub struct Cut {
    /// The attempt's. The snapshot's is known only once the nodes have held.
    id: SnapshotId,
    snapshot: SnapshotId,
    round: Round,
    /// The nodes that owe a reply in this round, and what each was asked.
    awaited: BTreeMap<ProcessId, CutRequest>,
    /// Those that have replied, and what each will be asked in the next.
    replied: BTreeMap<ProcessId, CutRequest>,
    /// When the first round ended, and then when the hold began.
    held_ms: Millis,
    heard_ms: Millis,
    resend_ms: Millis,
    /// By then every node has rested from its last pause.
    rested_ms: Millis,
    /// How a node has ended the attempt.
    refused: Option<Ended>,
    has_transactions: bool,
    /// Whether those are likely to need a long drain, and when every node would grant one.
    is_drain_long: bool,
    all_rested_ms: Millis,
    members: u64,
}

pub fn is_large(router: &Router) -> bool {
    snapshot::is_large(router.log().map().serving_members())
}

pub fn live_nodes(router: &Router) -> Vec<ProcessId> {
    let map = router.log().map();
    map.charter().with_role(Role::Node).filter(|&node| !map.is_dead(node)).collect()
}

impl Cut {
    pub fn new(id: SnapshotId, router: &Router, now_ms: Millis) -> Self {
        Self {
            id,
            snapshot: id,
            round: Round::Prepare,
            awaited: live_nodes(router).into_iter().map(|node| (node, CutRequest::Prepare)).collect(),
            replied: BTreeMap::new(),
            held_ms: now_ms,
            heard_ms: now_ms,
            resend_ms: now_ms,
            rested_ms: now_ms,
            refused: None,
            has_transactions: false,
            is_drain_long: false,
            all_rested_ms: now_ms,
            members: router.log().map().serving_members(),
        }
    }

    /// A hold that is confirmed after its round is never resumed, since it may have begun after the moment.
    pub fn absorb(&mut self, node: ProcessId, reply: CutReply, now_ms: Millis) {
        let next = match (self.awaited.get(&node), reply) {
            (Some(CutRequest::Prepare), CutReply::Prepared { rest_ms, has_transactions, drains_slowly }) => {
                let can_be_longer = long_drain_factor(self.members) > slow_pause_factor(self.members);
                self.is_drain_long |= has_transactions && can_be_longer && drains_slowly;
                self.all_rested_ms = self.all_rested_ms.max(now_ms.saturating_add(rest_ms));
                self.has_transactions |= has_transactions;
                // No one node can put snapshots off for good.
                self.rested_ms =
                    self.rested_ms.max(now_ms + rest_ms.min(1_000 * slow_pause_factor(self.members)));
                CutRequest::Hold
            }
            (Some(CutRequest::Drain { .. }), CutReply::Drained) => CutRequest::Hold,
            (Some(CutRequest::Hold), CutReply::Held { root }) => {
                CutRequest::Resume { root, proof: Proof::default() }
            }
            (Some(CutRequest::Hold), CutReply::TooSoon) => {
                self.refused = Some(Ended::TooSoon);
                CutRequest::Forget
            }
            (Some(CutRequest::Resume { .. }), CutReply::Resumed) => CutRequest::Forget,
            (Some(CutRequest::Resume { .. }), CutReply::Lapsed) => {
                self.refused = Some(Ended::Spoiled(self.snapshot));
                CutRequest::Forget
            }
            _ => return,
        };
        self.awaited.remove(&node);
        self.replied.insert(node, next);
        self.heard_ms = now_ms;
    }

    /// Asking the ranges takes a large cluster seconds. So while it `has_time`, it wants every node, and wants them soon.
    /// A long drain that began once the command `is_ending` would end after it.
    pub fn advance(
        &mut self,
        router: &mut Router,
        (has_time, is_ending): (bool, bool),
        now_ms: Millis,
    ) -> Option<Ended> {
        if self.refused.is_some() {
            return self.refused;
        }
        let (factor, slow_factor) = (pause_factor(self.members), slow_pause_factor(self.members));
        let drain_factor = if self.is_drain_long { long_drain_factor(self.members) } else { slow_factor };
        let has_lasted = |round, limit_ms: Millis| self.round == round && now_ms >= self.held_ms + limit_ms;
        let are_slow_overdue = has_lasted(Round::HoldSlow, EARLY_ROUNDS_MS * slow_factor);
        let is_undrained =
            has_lasted(Round::Drain, DRAIN_ROUND_MS * drain_factor) && !self.awaited.is_empty();
        // A node on probation is slow, and has most likely handed its ranges over.
        let can_spare = || self.awaited.keys().all(|&node| router.is_ailing(node));
        let is_overdue = is_undrained || has_lasted(Round::Hold, HOLD_ROUND_MS * factor);
        let goes_without = is_overdue && !self.awaited.is_empty() && can_spare();
        if has_time && is_overdue && !goes_without {
            let nodes = self.awaited.len();
            tracing::info!(
                nodes,
                "nodes {} too late for a snapshot",
                if is_undrained { "drained" } else { "held" }
            );
            return Some(Ended::Lapsed);
        }
        let silent_ms = if has_time { NODES_SILENT_MS * PATIENT_FACTOR } else { NODES_SILENT_MS };
        if is_undrained || goes_without || are_slow_overdue || self.is_round_over(router, silent_ms, now_ms) {
            // A node that is late may yet drain before its hold arrives.
            if self.round == Round::Drain {
                self.replied.extend(self.awaited.keys().map(|&node| (node, CutRequest::Hold)));
            }
            let has_slow = is_large(router) && self.replied.keys().any(|&node| router.is_on_probation(node));
            self.round = match self.round {
                Round::Prepare if self.is_drain_long && !is_ending && now_ms < self.all_rested_ms => {
                    return None;
                }
                Round::Prepare if self.has_transactions => {
                    let is_long = self.is_drain_long && !is_ending;
                    (self.held_ms, self.is_drain_long) = (now_ms, is_long);
                    self.replied.values_mut().for_each(|next| *next = CutRequest::Drain { is_long });
                    Round::Drain
                }
                Round::Prepare if has_slow => {
                    self.held_ms = now_ms;
                    Round::HoldSlow
                }
                Round::Drain if has_slow => Round::HoldSlow,
                Round::Prepare | Round::Drain | Round::HoldSlow => {
                    self.held_ms = now_ms;
                    Round::Hold
                }
                Round::Hold => {
                    self.fix_moment(router);
                    Round::Resume
                }
                Round::Resume => {
                    let (nodes, at_most_ms) = (self.replied.len(), now_ms - self.held_ms);
                    tracing::info!(snapshot = %self.snapshot, nodes, at_most_ms, "writes were paused");
                    return Some(Ended::Resumed(self.snapshot));
                }
            };
            let is_asked = |node: &ProcessId, next: &mut CutRequest| match self.round {
                Round::HoldSlow => router.is_on_probation(*node),
                Round::Hold => *next == CutRequest::Hold,
                _ => true,
            };
            self.awaited = self.replied.extract_if(.., is_asked).collect();
            (self.heard_ms, self.resend_ms) = (now_ms, now_ms);
        }
        if now_ms >= self.resend_ms {
            self.resend_ms = now_ms + RESEND_MS;
            self.awaited.iter().for_each(|(&node, request)| router.send_cut(node, self.id, request.clone()));
        }
        None
    }

    /// Works out the snapshot's id, and each node's proof. No node can know the secret before its resume.
    fn fix_moment(&mut self, router: &Router) {
        let top =
            Proof { owner: self.id.owner(), path: vec![Digest::secret(router.log().identity(), self.id)] };
        let root = |request: &CutRequest| {
            if let CutRequest::Resume { root, .. } = request { Some(*root) } else { None }
        };
        let tree: Tree = self.replied.values().filter_map(root).collect();
        self.snapshot = top.id(tree.root());
        for request in self.replied.values_mut() {
            if let CutRequest::Resume { root, proof } = request {
                *proof = top.through(&tree, *root).expect("the tree has every node's root");
            }
        }
    }

    fn is_round_over(&self, router: &Router, silent_ms: Millis, now_ms: Millis) -> bool {
        let are_all_down = || {
            let down: BTreeSet<_> = router.nodes_down().collect();
            self.awaited.keys().all(|node| down.contains(node))
        };
        // These rounds have limits of their own.
        let is_timed = matches!(self.round, Round::Drain | Round::HoldSlow);
        let is_silent = !is_timed && now_ms >= self.heard_ms + silent_ms;
        // Routers keep giving up a large cluster's slow nodes. Those are waited for while no other node pauses its writes.
        let waits_for_down = is_large(router) && (is_timed || self.round == Round::Prepare);
        now_ms >= self.rested_ms
            && (self.awaited.is_empty() || is_silent || (!waits_for_down && are_all_down()))
    }
}

/// Ends any pause for the snapshot, and keeps new leaders from opening it after it has been dropped.
pub fn forget(id: SnapshotId, router: &mut Router) {
    live_nodes(router).into_iter().for_each(|node| router.send_cut(node, id, CutRequest::Forget));
}
