//! Lets at most one of two nodes go on without the other, for as long as approvers hear both.
//!
//! A node *claims* a peer at every approver before it puts that peer out, and until it has told the peer of all that
//! passed meanwhile. Each approver answers with the node's *rivals*: the peers that claim it. A claim is *granted* once three
//! approvers have read it and seen no rival. Any two such threes share an honest one, which has read one of the claims first.
//!
//! If two claim at once, the one that [ranks](Rank) lower withdraws. It backs nothing in their ranges until the two hear each
//! other, or approvers lose the other node. No time ends that wait.
//!
//! A lost site can hold two approvers, and failover must not need the approvers at all. So a node does with two answers
//! if the third is late, and with none from approvers that are as silent as the peer. Neither holds against an answer that names a rival.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::block::QUORUM;
use countersign_types::starts::StartId;
use countersign_types::wire::health::{self, HEARTBEAT_MS, Need};
use countersign_types::{Millis, ProcessId};

use crate::limits::*;

/// The least goes first. Sites come before ids, so that a cut between two sites stops only one of them.
pub type Rank<'a> = (Need, Option<&'a str>, ProcessId);

struct Claim {
    /// That of the first message to have it.
    serial: u64,
    since_ms: Millis,
    need: Need,
}

#[derive(Default)]
struct Approver {
    heard_ms: Millis,
    /// What it last said: the serial that it had read, and the rivals that it had then.
    read: u64,
    rivals: BTreeMap<ProcessId, Need>,
}

#[derive(Default)]
pub struct Claims {
    own: BTreeMap<ProcessId, Claim>,
    serial: u64,
    /// The last serial that it has sent, and when.
    sent: (u64, Millis),
    /// Those that it hears.
    approvers: BTreeMap<ProcessId, Approver>,
    /// The rivals without which it would have no quorum in any range.
    pub needless: BTreeSet<ProcessId>,
}

impl Claims {
    pub fn note_approver(&mut self, approver: ProcessId, now: Millis) {
        self.approvers.entry(approver).or_default().heard_ms = now;
    }

    pub fn note_closed_link(&mut self, approver: ProcessId) {
        self.approvers.remove(&approver);
    }

    pub fn note_rivals(
        &mut self,
        approver: ProcessId,
        read: u64,
        rivals: BTreeMap<ProcessId, Need>,
        now: Millis,
    ) {
        self.approvers.insert(approver, Approver { heard_ms: now, read, rivals });
    }

    /// Any that an approver names.
    pub fn rivals(&self) -> BTreeSet<ProcessId> {
        self.approvers.values().flat_map(|it| it.rivals.keys().copied()).collect()
    }

    fn need(&self, peer: ProcessId) -> Need {
        if self.needless.contains(&peer) { Need::None } else { Need::Some }
    }

    /// How many approvers name the peer as a rival, and how many as one that goes before this node.
    pub fn rivalry<'a>(
        &self,
        [me, peer]: [ProcessId; 2],
        site: &dyn Fn(ProcessId) -> Option<&'a str>,
    ) -> (usize, usize) {
        let rank = |need, node| -> Rank { (need, site(node), node) };
        let needs = self.approvers.values().filter_map(|it| it.rivals.get(&peer));
        (needs.clone().count(), needs.filter(|&&need| rank(need, peer) < rank(self.need(peer), me)).count())
    }

    pub fn is_granted(&self, peer: ProcessId, patience_ms: Millis, now: Millis) -> bool {
        let Some(claim) = self.own.get(&peer) else { return false };
        let unrivalled = || self.approvers.values().filter(|it| !it.rivals.contains_key(&peer));
        let (clear, heard) =
            (unrivalled().filter(|it| it.read >= claim.serial).count(), self.approvers.len());
        let are_others_away = !self.hears_approvers()
            || now - claim.since_ms >= patience_ms
            || clear == heard
            || (clear >= ENOUGH_APPROVERS && now - claim.since_ms >= LISTED_MS);
        clear >= QUORUM || (are_others_away && unrivalled().count() == heard)
    }

    pub fn hears_approvers(&self) -> bool {
        self.approvers.len() >= ENOUGH_APPROVERS
    }

    /// Whether the approvers have just fallen silent together with a peer.
    pub fn go_unanswered(&self, patience_ms: Millis, now: Millis) -> bool {
        self.hears_approvers()
            && self.own.values().any(|claim| {
                (patience_ms..patience_ms + HEARTBEAT_MS).contains(&(now - claim.since_ms))
                    && self.approvers.values().filter(|it| it.heard_ms >= claim.since_ms).count()
                        < ENOUGH_APPROVERS
            })
    }

    /// From now on it claims just these.
    pub fn set(&mut self, peers: &BTreeSet<ProcessId>, now: Millis) {
        self.approvers.retain(|_, it| now - it.heard_ms < APPROVER_SILENT_MS);
        let (serial, mut has_changed) = (self.serial + 1, !self.own.keys().eq(peers));
        self.own.retain(|peer, _| peers.contains(peer));
        for &peer in peers {
            let need = self.need(peer);
            let claim = self.own.entry(peer).or_insert(Claim { serial, since_ms: now, need });
            has_changed |= std::mem::replace(&mut claim.need, need) != need;
        }
        self.serial += u64::from(has_changed);
    }

    /// What to tell which approvers now. It tells only those that it hears, or it could block a rival and never learn of that.
    /// News waits until `gap_ms` after the last.
    pub fn poll(
        &mut self,
        start: StartId,
        gap_ms: Millis,
        now: Millis,
    ) -> Option<(Vec<ProcessId>, health::Claims)> {
        let answered = self.approvers.values().filter(|it| it.read == self.serial).count();
        let wait_ms = match self.own.is_empty() {
            _ if self.sent.0 != self.serial => gap_ms,
            true if self.approvers.values().all(|it| it.rivals.is_empty()) => return None,
            false if answered < QUORUM.min(self.approvers.len()) => HEARTBEAT_MS.min(PROBE_MS + 2 * gap_ms),
            _ => HEARTBEAT_MS,
        };
        (now - self.sent.1 >= wait_ms).then(|| {
            self.sent = (self.serial, now);
            let peers = self.own.iter().map(|(&peer, claim)| (peer, claim.need)).collect();
            (self.approvers.keys().copied().collect(), health::Claims { start, serial: self.serial, peers })
        })
    }
}
