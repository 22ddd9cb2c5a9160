//! Keeps a node that has lost its disk from its peers, until they have collected what its earlier starts left for them.
//!
//! The node no longer knows what it backed without a peer. Were the two to meet first, they could go on with a liar that
//! denies those writes. Once the peer has the deposits, it reminds the node of them as of its own notes.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::wire::health::HealthMessage;
use countersign_types::{Millis, Outbox, ProcessId, Quorums};

use crate::limits::*;

#[derive(Default)]
pub struct Uncollected {
    /// The peers that each approver last named, and when. One that falls silent can no longer say that they have collected.
    named: BTreeMap<ProcessId, (Millis, BTreeSet<ProcessId>)>,
    /// The peers that have yet to collect, once enough approvers have answered.
    peers: Option<BTreeSet<ProcessId>>,
    ask_at: Millis,
}

impl Uncollected {
    pub fn bars(&self, peer: ProcessId) -> bool {
        self.peers.as_ref().is_none_or(|peers| peers.contains(&peer))
    }

    /// The peers whose reads may be old, if it knows them yet.
    pub fn peers(&self) -> Option<&BTreeSet<ProcessId>> {
        self.peers.as_ref()
    }

    pub fn note(&mut self, approver: ProcessId, peers: BTreeSet<ProcessId>, quorums: Quorums, now: Millis) {
        self.named.insert(approver, (now, peers));
        self.review(quorums);
    }

    /// One approver's word is not enough, since it could bar a peer for good.
    fn review(&mut self, quorums: Quorums) {
        let is_named = |peer: &ProcessId| {
            self.named.values().filter(|it| it.1.contains(peer)).count() >= ENOUGH_APPROVERS
        };
        if self.peers.is_none() && quorums.is_among(self.named.keys().copied()) {
            self.peers = Some(self.named.values().flat_map(|it| &it.1).copied().collect());
        }
        self.peers.iter_mut().for_each(|peers| peers.retain(is_named));
    }

    pub fn tick(
        &mut self,
        approvers: impl Iterator<Item = ProcessId>,
        quorums: Quorums,
        now: Millis,
        out: &mut Outbox,
    ) {
        self.named.retain(|_, (at, _)| now - *at < SUSPECTS_MS);
        self.review(quorums);
        if self.peers.as_ref().is_none_or(|peers| !peers.is_empty()) && now >= self.ask_at {
            self.ask_at = now + if self.peers.is_none() { PROBE_MS } else { 2 * PROBE_MS };
            approvers.for_each(|id| out.send(id, HealthMessage::AskUncollected));
        }
    }
}
