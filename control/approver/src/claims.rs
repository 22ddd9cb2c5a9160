//! Tells each node which of its peers claim to go on without it, so that no two go on without each other.
//!
//! An approver judges nothing here. It only shows whichever of two claims reaches it second that there was a first.
//! Nodes repeat their claims with their heartbeats, so it keeps them in memory, and only while it hears their nodes.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::starts::StartId;
use countersign_types::wire::health::{Claims, HealthMessage};
use countersign_types::{Millis, ProcessId};

use crate::limits::SUSPECT_MS;

/// A late message of an earlier start must not take the place of the present one's.
const STARTS_PER_NODE: usize = 2;

pub struct Register {
    /// Each with when it came.
    held: BTreeMap<(ProcessId, StartId), (Millis, Claims)>,
    /// Until then it may not have heard of every claim.
    silent_until_ms: Millis,
    /// The nodes whose rivals have changed since they were told.
    untold: BTreeSet<ProcessId>,
}

impl Register {
    /// Also for an approver that has been paused.
    pub fn new(now_ms: Millis) -> Self {
        Self { held: BTreeMap::new(), silent_until_ms: now_ms + SUSPECT_MS, untold: BTreeSet::new() }
    }

    /// Returns the answer.
    pub fn note(&mut self, node: ProcessId, claims: Claims, now_ms: Millis) -> Option<HealthMessage> {
        let (key, none) = ((node, claims.start), Claims::default());
        let before = self.held.get(&key).map_or(&none, |(_, before)| before);
        if before.serial > claims.serial {
            return None;
        }
        let peers = before.peers.keys().chain(claims.peers.keys());
        self.untold.extend(peers.filter(|peer| before.peers.get(peer) != claims.peers.get(peer)));
        let read = Some((claims.start, claims.serial));
        self.held.insert(key, (now_ms, claims));
        if self.starts(node).count() > STARTS_PER_NODE {
            let others = self.starts(node).filter(|(_, it)| it.start != key.1);
            self.held.remove(&(node, others.min_by_key(|(at_ms, _)| at_ms)?.1.start));
        }
        (now_ms >= self.silent_until_ms).then(|| self.rivals(node, read))
    }

    fn starts(&self, node: ProcessId) -> impl Iterator<Item = &(Millis, Claims)> {
        self.held.range((node, 0)..=(node, StartId::MAX)).map(|(_, held)| held)
    }

    fn rivals(&self, node: ProcessId, read: Option<(StartId, u64)>) -> HealthMessage {
        let rivals =
            self.held.iter().filter_map(|((rival, _), (_, it))| Some((*rival, *it.peers.get(&node)?)));
        HealthMessage::Rivals { read, rivals: rivals.collect() }
    }

    /// Ends the claims of silent nodes. Returns what to tell those nodes, of the ones that it hears, whose rivals have changed.
    pub fn tick(
        &mut self,
        now_ms: Millis,
        hears: impl Fn(ProcessId) -> bool,
    ) -> Vec<(ProcessId, HealthMessage)> {
        let lapsed = self.held.extract_if(.., |_, (at_ms, _)| now_ms - *at_ms >= SUSPECT_MS);
        self.untold.extend(lapsed.flat_map(|(_, (_, claims))| claims.peers.into_keys()));
        let untold =
            if now_ms >= self.silent_until_ms { std::mem::take(&mut self.untold) } else { <_>::default() };
        let latest =
            |node| self.starts(node).max_by_key(|(at_ms, _)| at_ms).map(|(_, it)| (it.start, it.serial));
        untold
            .into_iter()
            .filter(|&node| hears(node))
            .map(|node| (node, self.rivals(node, latest(node))))
            .collect()
    }
}
