//! Lets only one of two nodes go on without the other at a time.
//!
//! A node *claims* a peer at every approver before it puts that peer out, and until it has told the peer of all that
//! passed meanwhile. An approver *grants* the claim unless the peer is a *rival*, whose own claim came first, or has left
//! deposits that the node has yet to collect. It takes a [quorum](Quorums), and any two of those meet.
//!
//! If two claim at once, the one that [ranks](Rank) lower withdraws. It backs nothing in their ranges until the two hear each
//! other, or approvers lose the other node. No time ends that wait.
//!
//! A lost site can hold two approvers. The node does without those if both are *away*: they answer neither it nor a router.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::block::QUORUM;
use countersign_types::starts::StartId;
use countersign_types::wire::health::{self, GRANT_MS, HEARTBEAT_MS, HealthMessage, LEASE_MS, Need, Rivals};
use countersign_types::{Millis, Outbox, ProcessId, Quorums};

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
    /// What it last said: the serial of the claims that it had read, until when it keeps them, and what it made of them.
    read: (u64, Millis),
    rivals: BTreeMap<ProcessId, Need>,
    granted: BTreeSet<ProcessId>,
    life: Option<StartId>,
}

#[derive(Default)]
pub struct Claims {
    own: BTreeMap<ProcessId, Claim>,
    serial: u64,
    /// The last serial that it has sent, and when.
    sent: (u64, Millis),
    /// Those that it hears.
    approvers: BTreeMap<ProcessId, Approver>,
    /// When each approver was sent the first claims that it has yet to answer.
    asked_ms: BTreeMap<ProcessId, Millis>,
    /// The approvers that each router misses, and when it said so.
    unanswering: BTreeMap<ProcessId, (Millis, Vec<ProcessId>)>,
    away: BTreeSet<ProcessId>,
    /// By the charter, whoever is away.
    pub quorums: Quorums,
    /// An approver is new or back, and may lack this node's deposits.
    pub has_newcomer: bool,
    /// For its rivals, and for the peers that it has listed.
    pub needs: BTreeMap<ProcessId, Need>,
}

impl Claims {
    pub fn note_approver(&mut self, approver: ProcessId, now: Millis) {
        self.approvers.entry(approver).or_default().heard_ms = now;
    }

    pub fn note_closed_link(&mut self, approver: ProcessId) {
        self.approvers.remove(&approver);
    }

    pub fn note_rivals(&mut self, from: ProcessId, answer: Rivals, start: StartId, now: Millis) {
        let Rivals { life, read, rivals, granted } = answer;
        let read = read.filter(|it| it.0 == start).map_or((0, 0), |(_, serial, until_ms)| (serial, until_ms));
        let approver = self.approvers.entry(from).or_default();
        self.has_newcomer |= approver.life != Some(life);
        *approver = Approver { heard_ms: now, read, rivals, granted, life: Some(life) };
        self.asked_ms.remove(&from);
    }

    pub fn note_unanswering(&mut self, router: ProcessId, approvers: Vec<ProcessId>, now: Millis) {
        self.unanswering.insert(router, (now, approvers));
    }

    /// `is_outnumbered` says that it is on the smaller side of a cut, if there is one. The other may then hold those approvers.
    pub fn find_away(&mut self, patience_ms: Millis, is_outnumbered: impl Fn() -> bool, now: Millis) {
        self.unanswering.retain(|_, (at_ms, _)| now - *at_ms < SUSPECTS_MS);
        let is_silent = |id: &&ProcessId| {
            !self.approvers.contains_key(id)
                || self.asked_ms.get(id).is_some_and(|at| now - at >= patience_ms)
        };
        self.away = self.unanswering.values().flat_map(|(_, ids)| ids).filter(is_silent).copied().collect();
        if self.away.len() > 1 && is_outnumbered() {
            self.away.clear();
        }
    }

    /// The sets of approvers whose grant or receipt it takes now.
    pub fn usable(&self) -> Quorums {
        self.quorums.without(|id| self.away.contains(&id))
    }

    fn needed(&self) -> usize {
        self.usable().least()
    }

    /// Whether no honest approver may be left to say which nodes run.
    pub fn is_blind(&self) -> bool {
        self.away.len() >= QUORUM
    }

    /// Any that an approver names.
    pub fn rivals(&self) -> BTreeSet<ProcessId> {
        self.approvers.values().flat_map(|it| it.rivals.keys().copied()).collect()
    }

    pub fn need(&self, peer: ProcessId) -> Need {
        self.needs.get(&peer).copied().unwrap_or(Need::All)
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

    /// The answers to its present claim.
    fn answers(&self, peer: ProcessId) -> impl Iterator<Item = (ProcessId, &Approver)> + Clone {
        let serial = self.own.get(&peer).map_or(u64::MAX, |claim| claim.serial);
        self.approvers.iter().map(|(&id, it)| (id, it)).filter(move |(_, it)| it.read.0 >= serial)
    }

    /// Whether a quorum has granted the claim, and keeps it until then.
    fn is_granted_until(&self, peer: ProcessId, until_ms: Millis) -> bool {
        let granting =
            self.answers(peer).filter(|(_, it)| it.granted.contains(&peer) && until_ms <= it.read.1);
        self.usable().is_among(granting.map(|(id, _)| id))
    }

    pub fn is_granted(&self, peer: ProcessId) -> bool {
        self.is_granted_until(peer, 0)
    }

    /// Whether a claim must give way to a rival that so many approvers put first. One of those may lie, so it counts only
    /// if there is no grant without it.
    pub fn must_yield(&self, peer: ProcessId, outranked: usize) -> bool {
        outranked >= ENOUGH_APPROVERS
            || (outranked > 0 && self.approvers.len() - outranked < self.needed() && !self.is_granted(peer))
    }

    /// Whether the grant outlasts a lease that is given now.
    pub fn is_granted_for_a_lease(&self, peer: ProcessId, now: Millis) -> bool {
        self.is_granted_until(peer, now + LEASE_MS + 1)
    }

    /// Whether its grant has lapsed, and the peer has claimed it since. One refusal is enough if that leaves too few for a grant.
    pub fn is_displaced(&self, peer: ProcessId) -> bool {
        let refuses = |(_, it): &(_, &Approver)| it.rivals.contains_key(&peer) && !it.granted.contains(&peer);
        self.must_yield(peer, self.answers(peer).filter(refuses).count())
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

    /// What to tell the approvers now. News waits until `gap_ms` after the last.
    ///
    /// A claim blocks a rival. So it goes only to those that the node hears, and only if they are enough for a grant.
    pub fn poll(
        &mut self,
        approvers: impl Iterator<Item = ProcessId>,
        start: StartId,
        [gap_ms, slowness_ms]: [Millis; 2],
        now: Millis,
        out: &mut Outbox,
    ) {
        let is_hopeless = !self.own.is_empty() && self.approvers.len() < self.needed();
        let answered = self.approvers.values().filter(|it| it.read.0 == self.serial).count();
        let wait_ms = match self.own.is_empty() {
            _ if self.sent.0 != self.serial => gap_ms,
            true if self.approvers.values().all(|it| it.rivals.is_empty()) => return,
            false if answered < self.needed().min(self.approvers.len()) && !is_hopeless => PROBE_MS + gap_ms,
            _ => HEARTBEAT_MS / 2,
        };
        if now - self.sent.1 < wait_ms {
            return;
        }
        self.sent = (self.serial, now);
        let peers = self.own.iter().map(|(&peer, claim)| (peer, claim.need)).collect();
        let lasts_ms = GRANT_MS + 2 * slowness_ms;
        let claims = health::Claims { start, serial: self.serial, sent_ms: now, lasts_ms, peers };
        for id in approvers {
            if self.approvers.contains_key(&id) && !is_hopeless {
                self.asked_ms.entry(id).or_insert(now);
                out.send(id, HealthMessage::Claims(claims.clone()));
            } else if !self.own.is_empty() {
                out.send(id, HealthMessage::AskRivals);
            }
        }
    }
}
