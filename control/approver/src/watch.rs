//! What this approver has heard first-hand: nodes' heartbeats and disk marks, and any sign of life from the
//! other roles.

use std::collections::BTreeMap;

use countersign_chain::{Lineage, Saved};
use countersign_rules::Map;
use countersign_types::disk::{DiskError, Files};
use countersign_types::starts::StartId;
use countersign_types::wire::health::{
    DiskMark, HEARTBEAT_MS, Heartbeat, MAX_COPIES_LISTED, MAX_CUT_OFF, NodeStats, PROBED_WITHIN_MS,
};
use countersign_types::{Charter, Height, Millis, Now, Peer, ProcessId, Role, Signed};

use crate::limits::{DOWN_MS, HEARD_MS, MAX_HOT, SITE_FAILS_WITHIN_MS, SUSPECT_MS};
use crate::post::Marks;

#[derive(Default)]
pub struct NodeWatch {
    /// When it was last heard healthy, or else when this approver began to listen for it.
    listened_ms: Millis,
    heard_healthy: bool,
    /// Its link has closed since its last heartbeat, which may therefore be from before a restart.
    pub has_hung_up: bool,
    /// How long after its last healthy heartbeat it hung up, if it has.
    ran_on_ms: Option<Millis>,
    /// How long it has not heard each suspect, in the order of their ids.
    silences: Vec<(ProcessId, Millis)>,
    /// When its last heartbeat came, and since when it has been healthy without a break.
    pub heartbeat_ms: Option<Millis>,
    pub healthy_since_ms: Millis,
    pub cut_off: Vec<ProcessId>,
    pub stats: NodeStats,
    /// Its latest start that has asked for operators' word, and when it first did.
    unproved: Option<(StartId, Millis)>,
    /// When its maintenance hold ends by the charter, and by the steady clock as of when that was first seen.
    hold: (Millis, Millis),
}

impl NodeWatch {
    pub fn silent_ms(&self, now: Now) -> Millis {
        now.steady_ms.saturating_sub(self.listened_ms)
    }

    /// The same, less the time for which it may have run on before its next heartbeat was due.
    fn missing_ms(&self, now: Now) -> Millis {
        self.silent_ms(now).saturating_sub(self.ran_on_ms.map_or(HEARTBEAT_MS, |ms| ms.min(HEARTBEAT_MS)))
    }

    pub fn is_healthy(&self, now: Now) -> bool {
        self.heard_healthy && self.silent_ms(now) < SUSPECT_MS
    }

    pub fn unproved_ms(&self, now: Now) -> Millis {
        self.unproved.map_or(0, |(_, since_ms)| now.steady_ms.saturating_sub(since_ms))
    }

    fn has_missed(&self, id: ProcessId, time_ms: Millis) -> bool {
        let found = self.silences.binary_search_by_key(&id, |&(suspect, _)| suspect);
        found.is_ok_and(|position| self.silences[position].1 >= time_ms)
    }

    /// Whether operators may count on its copies. It is no evidence of a death.
    pub fn is_live(&self, now: Now) -> bool {
        self.is_healthy(now) && !self.has_hung_up
    }
}

pub struct Watch {
    me: ProcessId,
    nodes: BTreeMap<ProcessId, NodeWatch>,
    /// When each open link last brought anything. Clients may share a router's key, so a key may have several.
    heard_ms: BTreeMap<Peer, Millis>,
    heights: BTreeMap<ProcessId, Height>,
    suspects: Vec<ProcessId>,
    has_reviewed: bool,
    /// When its last pause ended.
    resumed_ms: Millis,
    marks: Saved<Marks>,
    /// When each running hold ends by the charter, and how much of it was left by the steady clock. A date may be wrong
    /// just after a start.
    holds: Saved<BTreeMap<ProcessId, (Millis, Millis)>>,
}

impl Watch {
    pub fn open(me: ProcessId, files: &mut dyn Files) -> Self {
        Self {
            me,
            nodes: BTreeMap::new(),
            heard_ms: BTreeMap::new(),
            heights: BTreeMap::new(),
            suspects: Vec::new(),
            has_reviewed: false,
            resumed_ms: 0,
            marks: Saved::open(files, "marks"),
            holds: Saved::open(files, "holds"),
        }
    }

    pub fn me(&self) -> ProcessId {
        self.me
    }

    pub fn note_message(&mut self, now: Now, from: Peer) {
        self.heard_ms.insert(from, now.steady_ms);
    }

    pub fn note_link_down(&mut self, now: Now, peer: Peer) {
        self.heard_ms.remove(&peer);
        if let Some(node) = self.nodes.get_mut(&peer.id).filter(|_| peer.guest == 0) {
            (node.has_hung_up, node.ran_on_ms) = (true, Some(node.silent_ms(now)));
        }
    }

    pub fn note_height(&mut self, from: ProcessId, height: Height) {
        self.heights.insert(from, height);
    }

    /// Time in which this approver did not run is no evidence of anyone's silence, nor against it.
    pub fn note_pause(&mut self, now: Now, pause_ms: Millis) {
        self.resumed_ms = now.steady_ms;
        for node in self.nodes.values_mut() {
            node.listened_ms = (node.listened_ms + pause_ms).min(now.steady_ms);
        }
    }

    /// Returns the greatest mark that the node has ever sent. The node checks its own signature on it.
    pub fn note_heartbeat(
        &mut self,
        now: Now,
        from: ProcessId,
        heartbeat: Heartbeat,
        lineage: &Lineage,
    ) -> Option<Signed<DiskMark>> {
        let charter = lineage.newest();
        let Heartbeat { healthy, mark, silences, cut_off, mut stats, .. } = heartbeat;
        let node = self
            .nodes
            .entry(from)
            .or_insert_with(|| NodeWatch { listened_ms: now.steady_ms, ..NodeWatch::default() });
        if !node.is_healthy(now) {
            node.healthy_since_ms = now.steady_ms;
        }
        (node.heartbeat_ms, node.has_hung_up) = (Some(now.steady_ms), false);
        node.cut_off = cut_off.iter().copied().take(MAX_CUT_OFF).collect();
        if healthy {
            (node.listened_ms, node.heard_healthy, node.ran_on_ms) = (now.steady_ms, true, None);
        }
        node.silences = silences.iter().copied().take(charter.members.len()).collect();
        node.silences.sort_unstable();
        stats.unready = stats.unready.iter().copied().take(MAX_COPIES_LISTED).collect();
        stats.behind = stats.behind.iter().copied().take(MAX_COPIES_LISTED).collect();
        stats.hot = stats.hot.iter().copied().take(MAX_HOT).collect();
        if let Some((start, _)) = stats.unproved {
            node.unproved = node.unproved.filter(|it| it.0 == start).or(Some((start, now.steady_ms)));
        }
        stats.follows = stats.follows.or(node.stats.follows);
        node.stats = stats;

        // Checking every mark would be costly, so one is checked only when the node may be behind it.
        let is_ahead = |kept: &Signed<DiskMark>| mark.as_ref().is_none_or(|mark| mark.value < kept.value);
        let is_genuine = |kept: &Signed<_>| {
            kept.signer == from
                && (kept.was_ever_authentic(&lineage.cluster(), charter) || lineage.was_signed(kept))
        };
        if self.marks.get(&from).is_some_and(|kept| is_ahead(kept) && !is_genuine(kept)) {
            tracing::warn!(
                node = charter.name(from),
                "dropping a disk mark that the node sent with a bad signature"
            );
            self.marks.change().remove(&from);
        }
        mark.into_iter().for_each(|mark| self.note_mark(from, mark));
        self.marks.get(&from).cloned()
    }

    pub fn note_mark(&mut self, from: ProcessId, mark: Signed<DiskMark>) {
        if self.marks.get(&from).is_none_or(|kept| kept.value < mark.value) {
            self.marks.change().insert(from, mark);
        }
    }

    /// Waits until these are durable.
    pub fn save_marks(&mut self, marks: Marks, files: &mut dyn Files) -> Result<(), DiskError> {
        if marks.is_empty() {
            return Ok(());
        }
        marks.into_iter().for_each(|(node, mark)| self.note_mark(node, mark));
        self.marks.save_now(files)
    }

    pub fn review(&mut self, now: Now, map: &Map) {
        let charter = map.charter();
        // A hold that is there at the start, and was not running at the last stop, has most likely ended.
        let is_first = !std::mem::replace(&mut self.has_reviewed, true);
        let date_ms = if is_first { now.unix_ms.max(map.time_ms()) } else { now.unix_ms };
        self.nodes.retain(|&id, _| charter.member(id).is_none() || charter.role(id).is_some());
        for id in charter.with_role(Role::Node) {
            let new = || NodeWatch { listened_ms: now.steady_ms, ..NodeWatch::default() };
            let hold = &mut self.nodes.entry(id).or_insert_with(new).hold;
            let until_ms = charter.member(id).map_or(0, |member| member.maintenance_until_ms);
            if hold.0 != until_ms {
                // Operators end a hold as they start the node, which then gets the usual time to be heard.
                let grace_ms = hold.1.min(now.steady_ms + charter.limits.dead_after_ms);
                let saved = self.holds.get(&id).filter(|saved| saved.0 == until_ms).map(|saved| saved.1);
                let left_ms = saved.unwrap_or(until_ms.saturating_sub(date_ms));
                *hold = (until_ms, now.steady_ms.saturating_add(left_ms).max(grace_ms));
            }
        }
        let running = self.nodes.iter().filter(|(_, node)| node.hold.0 > 0 && now.steady_ms < node.hold.1);
        let running = running.map(|(&id, node)| (id, (node.hold.0, node.hold.1 - now.steady_ms))).collect();
        if *self.holds != running {
            *self.holds.change() = running;
        }
        let suspects =
            self.nodes.iter().filter(|&(&id, node)| node.silent_ms(now) >= SUSPECT_MS || map.is_dead(id));
        self.suspects = suspects.map(|(&id, _)| id).collect();
    }

    pub fn save_if_due(&mut self, now: Now, files: &mut dyn Files) {
        self.marks.save_if_due(now.steady_ms, files);
        self.holds.save_if_due(now.steady_ms, files);
    }

    /// Nodes that have gone quiet, and dead ones, as of the last review.
    pub fn suspects(&self) -> &[ProcessId] {
        &self.suspects
    }

    pub fn node(&self, id: ProcessId) -> Option<&NodeWatch> {
        self.nodes.get(&id)
    }

    pub fn hears(&self, now: Now, id: ProcessId) -> bool {
        self.age_ms(now, id).is_some_and(|age_ms| age_ms < HEARD_MS)
    }

    /// The time since any of its open links brought anything.
    pub fn age_ms(&self, now: Now, id: ProcessId) -> Option<Millis> {
        let links = self.heard_ms.range(Peer { id, guest: 0 }..=Peer { id, guest: u32::MAX });
        if id == self.me { Some(0) } else { links.map(|(_, ms)| now.steady_ms - ms).min() }
    }

    pub fn height(&self, id: ProcessId) -> Height {
        self.heights.get(&id).copied().unwrap_or(0)
    }

    pub fn is_healthy(&self, now: Now, id: ProcessId) -> bool {
        self.node(id).is_some_and(|node| node.is_healthy(now))
    }

    /// Whether operators have put off the node's death. The rules go by block time, which a wrong date can push
    /// hours ahead for good. So an approver does not testify until its date and its steady clock both say that the
    /// hold is over.
    pub fn is_held(&self, now: Now, id: ProcessId) -> bool {
        self.node(id).is_some_and(|node| now.unix_ms < node.hold.0 || now.steady_ms < node.hold.1)
    }

    /// R9: neither this approver nor most of the nodes that it hears have heard the node for the charter's time.
    pub fn is_silent(&self, now: Now, id: ProcessId, charter: &Charter) -> bool {
        self.is_unheard_for(now, id, charter.limits.dead_after_ms)
    }

    /// Whether testimony against the node has waited long enough for the rest of its site, which may never fall silent.
    pub fn is_long_silent(&self, now: Now, id: ProcessId, charter: &Charter) -> bool {
        self.node(id)
            .is_some_and(|node| node.silent_ms(now) >= charter.limits.dead_after_ms + SITE_FAILS_WITHIN_MS)
    }

    /// The nodes that are down by the same test, though perhaps not for long enough to be dead.
    pub fn unreachable(&self, now: Now, map: &Map) -> Vec<ProcessId> {
        let is_down = |&id: &ProcessId| !map.is_dead(id) && self.is_unheard_for(now, id, DOWN_MS);
        self.suspects.iter().copied().filter(is_down).collect()
    }

    /// Whether this approver has heard the node for this long without a break, and no node that it hears misses it.
    pub fn is_heard_by_all(&self, now: Now, id: ProcessId, time_ms: Millis) -> bool {
        let since_ms = |node: &NodeWatch| node.healthy_since_ms.max(self.resumed_ms);
        self.node(id).is_some_and(|it| it.is_healthy(now) && now.steady_ms >= since_ms(it) + time_ms)
            && !self.nodes.values().any(|peer| peer.is_healthy(now) && peer.has_missed(id, SUSPECT_MS))
    }

    fn is_unheard_for(&self, now: Now, id: ProcessId, time_ms: Millis) -> bool {
        // A peer that has been out of touch was not asked to probe in time.
        let agrees = |peer: &&NodeWatch| {
            let was_asked = now.steady_ms >= peer.healthy_since_ms + time_ms;
            peer.has_missed(id, time_ms + if was_asked { 0 } else { PROBED_WITHIN_MS })
        };
        let asked = self.nodes.values().filter(|peer| peer.is_healthy(now));
        self.node(id).is_some_and(|node| node.missing_ms(now) >= time_ms)
            && 2 * asked.clone().filter(agrees).count() > asked.count()
    }
}

#[cfg(test)]
mod tests {
    use countersign_memory::MemoryDisk;
    use countersign_testbed::{self as testbed, Testbed};
    use countersign_types::block::Succession;

    use super::*;

    #[test]
    fn a_router_is_still_heard_when_a_client_with_its_key_leaves() {
        let mut watch = Watch::open(ProcessId(0), &mut MemoryDisk::new(0).files());
        let (now, id) = (Now { steady_ms: 0, unix_ms: 0 }, ProcessId(1));
        let [router, client] = [1, 2].map(|guest| Peer { id, guest });
        watch.note_message(now, router);
        watch.note_message(now, client);
        watch.note_link_down(now, client);
        assert!(watch.hears(now, id));
        watch.note_link_down(now, router);
        assert!(!watch.hears(now, id));
    }

    #[test]
    fn a_disks_mark_still_counts_when_charters_have_dropped_its_key() {
        let genesis = testbed::genesis(4, 4, 1);
        let (bed, mut lineage) = (Testbed::from_genesis(&genesis), Lineage::new(&genesis));
        let mut watch = Watch::open(ProcessId(0), &mut MemoryDisk::new(0).files());
        let (now, node) = (Now { steady_ms: 0, unix_ms: 0 }, ProcessId(0));
        let mark = Some(bed.identity(node).sign(DiskMark { epoch: 0, synced: 900 }));
        watch.note_heartbeat(now, node, Heartbeat { mark: mark.clone(), ..Heartbeat::default() }, &lineage);
        for is_listed in [true, false] {
            let mut next = lineage.newest().successor();
            next.members[0].former_keys = Vec::from_iter(is_listed.then_some(next.members[0].key));
            next.members[0].key = testbed::key(&is_listed.to_string()).public();
            lineage.admit(Succession::Amendment(bed.endorse(next))).unwrap();
        }
        assert_eq!(watch.note_heartbeat(now, node, Heartbeat::default(), &lineage), mark);
    }

    #[test]
    fn a_peer_that_was_out_of_touch_must_have_probed_for_the_whole_time() {
        let (now, lost) = (Now { steady_ms: 60_000, unix_ms: 0 }, ProcessId(1));
        let is_unheard = |healthy_since_ms, silence_ms| {
            let mut watch = Watch::open(ProcessId(0), &mut MemoryDisk::new(0).files());
            let (silences, listened_ms) = (vec![(lost, silence_ms)], now.steady_ms);
            let peer = NodeWatch {
                heard_healthy: true,
                listened_ms,
                healthy_since_ms,
                silences,
                ..NodeWatch::default()
            };
            watch.nodes.extend([(lost, NodeWatch::default()), (ProcessId(2), peer)]);
            watch.is_unheard_for(now, lost, 10_000)
        };
        assert!(is_unheard(0, 10_000) && is_unheard(59_000, 10_000 + PROBED_WITHIN_MS));
        assert!(!is_unheard(59_000, 10_000));
    }

    #[test]
    fn a_node_is_not_taken_to_have_been_heard_during_a_pause() {
        let mut watch = Watch::open(ProcessId(0), &mut MemoryDisk::new(0).files());
        let (at, id) = (|steady_ms| Now { steady_ms, unix_ms: 0 }, ProcessId(1));
        watch.nodes.insert(id, NodeWatch { heard_healthy: true, ..NodeWatch::default() });
        watch.note_pause(at(20_000), 20_000);
        assert!(watch.is_healthy(at(20_000), id));
        assert!(!watch.is_heard_by_all(at(20_000), id, 10_000));
    }
}
