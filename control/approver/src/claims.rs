//! Lets only one of two nodes go on without the other at a time.
//!
//! Whichever claim comes first is granted, once its node has collected what the peer has left for it. Nodes repeat their
//! claims, so an approver keeps them in memory, and only while it hears their nodes.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::Files;
use countersign_types::starts::StartId;
use countersign_types::wire::health::{Claims, GRANT_MS, HealthMessage, MOST_GRANT_MS, Rivals};
use countersign_types::{Millis, ProcessId};

use crate::depot::Depot;
use crate::post::Errand;

/// A late message of an earlier start must not take the place of the present one's.
const STARTS_PER_NODE: usize = 2;
/// It is not empty while a slow node may hold a long grant, and for this long after the last.
pub const LONG_FILE: &str = "long-grants";
const LONG_MARK_MS: Millis = 10_000;

#[derive(Default)]
struct Held {
    at_ms: Millis,
    until_ms: Millis,
    claims: Claims,
    granted: BTreeSet<ProcessId>,
}

pub struct Register {
    life: StartId,
    held: BTreeMap<(ProcessId, StartId), Held>,
    /// Until then a grant of its last start may hold.
    grants_from_ms: Millis,
    /// Until then [`LONG_FILE`] is to have its mark.
    long_until_ms: Option<Millis>,
    is_marked: bool,
    /// The nodes whose answers may have changed since they were told.
    pub untold: BTreeSet<ProcessId>,
}

impl Register {
    /// One that `is_new` has had no earlier start, or has lost its disk and so is the one approver that may fail.
    pub fn open(life: StartId, is_new: bool, files: &mut dyn Files, now_ms: Millis) -> Self {
        let is_marked = !matches!(files.read(LONG_FILE).as_ref().map(Option::as_deref), Ok(None | Some([])));
        let grants_from_ms =
            if is_new { 0 } else { now_ms + if is_marked { MOST_GRANT_MS } else { GRANT_MS } };
        let long_until_ms = is_marked.then_some(now_ms + MOST_GRANT_MS);
        Self {
            life,
            held: BTreeMap::new(),
            grants_from_ms,
            long_until_ms,
            is_marked,
            untold: BTreeSet::new(),
        }
    }

    /// How long it may keep claims that ask for this. It allows more than is usual only once its next start would wait that out.
    pub fn allow(&mut self, asked_ms: Millis, now_ms: Millis, errands: &mut Vec<Errand>) -> Millis {
        if asked_ms > GRANT_MS && self.long_until_ms.replace(now_ms + LONG_MARK_MS).is_none() {
            errands.push(Errand::MarkLongGrants(true));
        }
        asked_ms.clamp(GRANT_MS, if self.is_marked { MOST_GRANT_MS } else { GRANT_MS })
    }

    pub fn note_marked(&mut self) {
        self.is_marked = true;
    }

    pub fn review_mark(&mut self, now_ms: Millis, errands: &mut Vec<Errand>) {
        if self.long_until_ms.take_if(|until_ms| self.is_marked && now_ms >= *until_ms).is_some() {
            self.is_marked = false;
            errands.push(Errand::MarkLongGrants(false));
        }
    }

    /// Returns the answer.
    pub fn note(
        &mut self,
        node: ProcessId,
        claims: Claims,
        depot: &Depot,
        now_ms: Millis,
    ) -> Option<HealthMessage> {
        let start = claims.start;
        let held = self.held.entry((node, start)).or_default();
        let before = &held.claims;
        if (before.serial, before.sent_ms) > (claims.serial, claims.sent_ms) {
            return None;
        }
        let peers = before.peers.keys().chain(claims.peers.keys());
        self.untold.extend(peers.filter(|peer| before.peers.get(peer) != claims.peers.get(peer)));
        held.granted.retain(|peer| claims.peers.contains_key(peer));
        held.until_ms = held.until_ms.max(now_ms + claims.lasts_ms);
        (held.at_ms, held.claims) = (now_ms, claims);
        if self.starts(node).count() > STARTS_PER_NODE {
            let others = self.starts(node).filter(|it| it.claims.start != start);
            self.held.remove(&(node, others.min_by_key(|it| it.at_ms)?.claims.start));
        }
        Some(self.answer(node, Some(start), depot, now_ms))
    }

    fn starts(&self, node: ProcessId) -> impl Iterator<Item = &Held> {
        self.held.range((node, 0)..=(node, StartId::MAX)).map(|(_, held)| held)
    }

    pub fn is_claiming(&self, node: ProcessId, peer: ProcessId) -> bool {
        self.starts(node).any(|it| it.claims.peers.contains_key(&peer))
    }

    /// Whether the node may be answering reads without the peer.
    pub fn has_granted(&self, node: ProcessId, peer: ProcessId, now_ms: Millis) -> bool {
        now_ms < self.grants_from_ms || self.starts(node).any(|it| it.granted.contains(&peer))
    }

    fn answer(
        &mut self,
        node: ProcessId,
        start: Option<StartId>,
        depot: &Depot,
        now_ms: Millis,
    ) -> HealthMessage {
        let rivals =
            self.held.iter().filter_map(|((rival, _), it)| Some((*rival, *it.claims.peers.get(&node)?)));
        let mut answer = Rivals { life: self.life, rivals: rivals.collect(), ..Rivals::default() };
        if let Some(Held { claims, granted, .. }) = start.and_then(|start| self.held.get_mut(&(node, start)))
        {
            let is_free = |peer: &&ProcessId| !answer.rivals.contains_key(peer) && !depot.holds(**peer, node);
            granted.extend(claims.peers.keys().filter(is_free).filter(|_| now_ms >= self.grants_from_ms));
            (answer.read, answer.granted) = (
                Some((claims.start, claims.serial, claims.sent_ms.saturating_add(claims.lasts_ms * 3 / 4))),
                granted.clone(),
            );
        }
        HealthMessage::Rivals(answer.into())
    }

    /// It has heard no one for this long, which is no evidence against them.
    pub fn note_pause(&mut self, now_ms: Millis, gap_ms: Millis) {
        for it in self.held.values_mut() {
            it.until_ms = it.until_ms.max((it.until_ms + gap_ms).min(now_ms + it.claims.lasts_ms));
        }
    }

    /// Ends the claims of silent nodes. Returns what to tell those nodes, of the ones that it hears, whose answers have changed.
    pub fn poll(
        &mut self,
        depot: &Depot,
        now_ms: Millis,
        hears: impl Fn(ProcessId) -> bool,
    ) -> Vec<(ProcessId, HealthMessage)> {
        let lapsed = self.held.extract_if(.., |_, it| now_ms >= it.until_ms);
        self.untold.extend(lapsed.flat_map(|(_, it)| it.claims.peers.into_keys()));
        let untold = std::mem::take(&mut self.untold).into_iter().filter(|&node| hears(node));
        untold.map(|node| (node, self.tell(node, depot, now_ms))).collect()
    }

    /// The answer to the last claims that the node has sent.
    pub fn tell(&mut self, node: ProcessId, depot: &Depot, now_ms: Millis) -> HealthMessage {
        let latest = self.starts(node).max_by_key(|it| it.at_ms).map(|it| it.claims.start);
        self.answer(node, latest, depot, now_ms)
    }
}
