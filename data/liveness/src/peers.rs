//! Which other nodes this one can hear. Liveness is kept per pair of nodes, never per range.
//!
//! Routine pings share a fixed budget, so they are rare in a large cluster. Failover does not wait for
//! them: a closed link, a router, an approver, an election or an unanswered message each prompt a probe.

mod slow;
mod slow_answer;
mod tests;

use std::collections::BTreeSet;

use countersign_types::rate::{Bucket, Rate};
use countersign_types::starts::StartId;
use countersign_types::wire::health::{Isolation, MAX_CUT_OFF, PROBED_WITHIN_MS};
use countersign_types::{Millis, ProcessId};

use self::slow_answer::SlowAnswer;
use super::alone::Alone;
use crate::limits::*;
use crate::scale::Scale;

/// A node is in a loop of failures once it has started this often, and has never run for as long as a death takes.
const LOOP_RETURNS: u32 = 3;

#[derive(Default)]
struct State {
    wanted: bool,
    suspected: bool,
    /// For a partner, when it was last seen to share a range. The silence of any other node holds nothing up here.
    shared_at: Option<Millis>,
    /// The next ping is due soon, even if the node has long been silent.
    is_urgent: bool,
    pinged_at: Option<Millis>,
    unanswered_since: Option<Millis>,
    /// When an answer of its last counted toward the medians.
    sampled_at: Option<Millis>,
    silent_since: Option<Millis>,
    /// When it last answered as healthy, and since when it has done so without a break.
    heard_at: Option<Millis>,
    steady_since: Millis,
    /// When it last came back from a silence, and whether a link to it has closed since it last answered.
    returned_at: Option<Millis>,
    has_hung_up: bool,
    slow_answer: Option<SlowAnswer>,
    /// When it last answered, and its shortest round trip of late. A long way is no queue, so that figure creeps up.
    least_answer: (Millis, Millis),
    /// By its own account.
    cost_ms: Millis,
    /// How often it has started since it was last well, and how long its silences have been in all.
    relapses: (u32, Millis),
    start: Option<StartId>,
    /// The most that one silence counts towards that, and the life after which it is well.
    most_charged_ms: Millis,
    shunned_until: Millis,
    /// Since when approvers have heard it although this node does not.
    cut_off_since: Option<Millis>,
    full_since: Option<Millis>,
    /// Its last answer was that it is both full and unhealthy.
    has_no_room_to_log: bool,
    isolation: Isolation,
    pending_bytes: Option<u64>,
    /// By the map. Neither one's silence is a sign of congestion, and a retired node never answers again.
    is_dead: bool,
    is_retired: bool,
}

impl State {
    /// With the present silence, and the life before it.
    fn relapses_at(&self, now: Millis) -> (u32, Millis) {
        let Some(since) = self.silent_since else { return (0, 0) };
        let ((count, away_ms), life_ms) = (self.relapses, since.saturating_sub(self.steady_since));
        let silent_ms = self.most_charged_ms.min(now - since);
        if life_ms >= self.most_charged_ms { (0, silent_ms) } else { (count, away_ms + silent_ms) }
    }
}

#[derive(Default)]
pub struct Peers {
    /// It is never pinged, so it must never be waited for.
    me: ProcessId,
    states: Vec<State>,
    /// The nodes that share a range with this one, by when each was last pinged.
    partners: BTreeSet<(Option<Millis>, ProcessId)>,
    reviewed_at: Millis,
    /// The cluster's size, and the least that the node takes it for.
    members: u64,
    nodes: u64,
    least_nodes: u64,
    /// Includes every node that is wanted, awaited or silent, so that a tick need look at no others.
    watched: BTreeSet<ProcessId>,
    pub alone: Alone,
    /// The members of each site.
    pub sites: Vec<BTreeSet<ProcessId>>,
    /// As of the last tick.
    silent_count: u64,
    /// The copies that have asked for the next tick.
    pub busy_copies: u64,
    ticked_at: Option<Millis>,
    pings: Bucket,
    routine_pings: Bucket,
    /// Something has changed that any copy may have been waiting for.
    pub has_changed: bool,
    /// This node may have been retired. See `touch`.
    pub is_out_of_touch: bool,
    /// The nodes whose health has changed, which concerns only the copies that share a range with them.
    pub changed: BTreeSet<ProcessId>,
    /// Medians, so that a few slow peers do not move them.
    pub round_trip_ms: Millis,
    pub usual_cost_ms: Millis,
    /// Of the last few. If this node's own network is slow, so is every round trip.
    pub least_round_trip_ms: Millis,
    /// When the last of its partners fell silent that still are. Those that sit out do not count.
    failed_at: Option<Millis>,
    /// The last few round trips, each with when it ended.
    latest: [(Millis, Millis); QUEUE_SAMPLES],
    pub(crate) own_sync_ms: Millis,
}

/// Moves a running median one step toward a sample.
fn follow(median: &mut Millis, sample: Millis) {
    let step = 1 + *median / 16;
    *median = sample.clamp(median.saturating_sub(step), *median + step).min(MAX_ROUND_TRIP_MS);
}

impl Peers {
    pub fn new(me: ProcessId, least_nodes: u64) -> Self {
        Self { me, least_nodes, ..Self::default() }
    }

    pub fn note_size(&mut self, members: u64, nodes: u64) {
        (self.members, self.nodes) = (members, nodes);
    }

    pub fn scale(&self) -> Scale {
        let [members, nodes] = [self.members, self.nodes].map(|count| count.max(self.least_nodes));
        Scale { members, nodes: nodes.saturating_sub(1), partners: self.partners.len() as u64 }
    }

    fn get(&self, node: ProcessId) -> Option<&State> {
        self.states.get(usize::from(node.0))
    }

    fn entry(&mut self, node: ProcessId) -> &mut State {
        let at = usize::from(node.0);
        if at >= self.states.len() {
            self.states.resize_with(at + 1, State::default);
        }
        &mut self.states[at]
    }

    /// A node counts as heard until a probe says otherwise.
    pub fn hears(&self, node: ProcessId) -> bool {
        self.get(node).is_none_or(|state| state.silent_since.is_none())
    }

    pub fn silent_for(&self, node: ProcessId, now: Millis) -> Millis {
        self.get(node).and_then(|state| state.silent_since).map_or(0, |since| now - since)
    }

    /// The same for approvers, who ask how long it has not been heard.
    pub fn unheard_for(&self, node: ProcessId, now: Millis) -> Millis {
        let Some(State { silent_since: Some(since), heard_at, .. }) = self.get(node) else { return 0 };
        now - since.saturating_sub(PROBED_WITHIN_MS).max(heard_at.unwrap_or(0))
    }

    /// Whether the node has lately been silent and come back, or answered slowly, and so is likely to end its present silence
    /// too. One that has restarted or hung up does not count.
    pub fn is_fitful(&self, node: ProcessId, now: Millis) -> bool {
        self.get(node).and_then(|state| state.returned_at).is_some_and(|at| now - at < FITFUL_MS)
            || (node != self.me && self.slowness_ms(node, now) > 0)
    }

    /// The node has answered, and this start of it is on record. A silence that is long enough for a death and has led
    /// to none was an outage or a hold, so `most_charged_ms` is no more than that.
    pub fn note_start(&mut self, node: ProcessId, start: Option<StartId>, most_charged_ms: Millis) {
        let state = self.entry(node);
        state.relapses.0 += u32::from(std::mem::replace(&mut state.start, start) != start);
        state.most_charged_ms = most_charged_ms;
    }

    /// For a silent node that keeps coming back only to fail again: how long it has been away in all.
    pub fn looping_for(&self, node: ProcessId, now: Millis) -> Millis {
        let relapses = self.get(node).map(|state| state.relapses_at(now));
        relapses.filter(|(count, _)| *count >= LOOP_RETURNS).map_or(0, |(_, away_ms)| away_ms)
    }

    pub fn steady_for(&self, node: ProcessId, now: Millis) -> Millis {
        let state = self.get(node).filter(|state| state.silent_since.is_none());
        state.map_or(0, |state| now - state.steady_since)
    }

    /// Whether it has really answered lately, which [`Peers::hears`] only presumes.
    pub fn answered_within(&self, node: ProcessId, span: Millis, now: Millis) -> bool {
        self.hears(node) && self.get(node).and_then(|s| s.heard_at).is_some_and(|at| now - at <= span)
    }

    pub fn is_full(&self, node: ProcessId) -> bool {
        self.full_since(node).is_some()
    }

    pub fn has_no_room_to_log(&self, node: ProcessId) -> bool {
        self.get(node).is_some_and(|state| state.has_no_room_to_log)
    }

    pub fn full_since(&self, node: ProcessId) -> Option<Millis> {
        self.get(node)?.full_since
    }

    pub fn isolation(&self, node: ProcessId) -> Option<&Isolation> {
        self.get(node).map(|state| &state.isolation)
    }

    /// Takes an answer's round trip and cost, and returns whether it is recent enough to count as an answer.
    pub fn time_answer(
        &mut self,
        node: ProcessId,
        sent_ms: Option<Millis>,
        cost_ms: Millis,
        now: Millis,
    ) -> bool {
        let age_ms = sent_ms.map_or(0, |at| now.saturating_sub(at));
        if let Some(since) = self.entry(node).unanswered_since {
            self.sample(node, age_ms.max(now - since), cost_ms, now);
        }
        let creep_part = if self.failed_at.is_some() { NEEDED_CREEP_PART } else { CREEP_PART };
        let state = self.entry(node);
        let (at, least_ms) = state.least_answer;
        state.least_answer = (now, age_ms.min(least_ms + (now - at) / creep_part));
        (state.slow_answer, state.cost_ms) = (SlowAnswer::new(age_ms, now), cost_ms);
        age_ms < self.patience(STALE_ANSWER_MS)
    }

    fn sample(&mut self, node: ProcessId, took_ms: Millis, cost_ms: Millis, now: Millis) {
        // In a large cluster one peer in trouble is pinged as often as all the others together.
        let spacing_ms = self.routine_ms() * SAMPLE_SPACING_PERCENT / 100;
        let sampled_at = &mut self.entry(node).sampled_at;
        if sampled_at.is_none_or(|at| now - at >= spacing_ms) {
            *sampled_at = Some(now);
            self.least_round_trip_ms = took_ms.min(2 * self.least_round_trip_ms + 1).min(MAX_ROUND_TRIP_MS);
            self.latest.rotate_right(1);
            self.latest[0] = (now, took_ms);
            follow(&mut self.round_trip_ms, took_ms);
            follow(&mut self.usual_cost_ms, cost_ms);
        }
    }

    /// What a message loses on its way to this node. One quick peer usually shows that the node's own network is sound.
    /// But a network that is full delays some links and spares others.
    pub fn network_ms(&self) -> Millis {
        let is_full = self.partners.len() >= MEDIAN_PARTNERS && self.round_trip_ms >= FULL_NETWORK_MS;
        if is_full { self.round_trip_ms } else { self.least_round_trip_ms }
    }

    /// How long messages wait to reach this node, if that has become very long. The figure above is slow to rise.
    pub(crate) fn queue_ms(&self, now: Millis) -> Millis {
        let round_trips =
            self.latest.iter().map(|&(at, took_ms)| if now - at < STALE_ANSWER_MS { took_ms } else { 0 });
        round_trips.min().filter(|&ms| ms >= FULL_NETWORK_MS).unwrap_or(0)
    }

    fn routine_ms(&self) -> Millis {
        PROBE_MS.max(self.partners.len() as u64 * ROUTINE_PING_MS * self.scale().thinning())
    }

    /// Takes note of a node's memory for unapplied entries, and returns the least that any has.
    pub fn note_pending(&mut self, node: ProcessId, bytes: u64) -> u64 {
        self.entry(node).pending_bytes = Some(bytes);
        self.states.iter().filter(|it| !it.is_retired).filter_map(|it| it.pending_bytes).fold(bytes, u64::min)
    }

    pub fn note_isolation(&mut self, node: ProcessId, mut isolation: Isolation) {
        isolation.nodes.truncate(MAX_CUT_OFF);
        isolation.nodes.shrink_to_fit();
        isolation.lagging.truncate(MAX_CUT_OFF);
        isolation.lagging.shrink_to_fit();
        if self.entry(node).isolation != isolation {
            self.entry(node).isolation = isolation;
            self.changed.insert(node);
        }
    }

    /// The nodes that are silent here although `is_running` holds for them. To be called regularly.
    pub fn find_cut_off(&mut self, now: Millis, is_running: impl Fn(ProcessId) -> bool) -> Vec<ProcessId> {
        let mut cut_off = Vec::new();
        for (node, state) in (0..=u16::MAX).map(ProcessId).zip(&mut self.states) {
            if state.silent_since.is_none() || now < state.shunned_until || !is_running(node) {
                state.cut_off_since = None;
            } else {
                state.cut_off_since.get_or_insert(now);
                cut_off.push(node);
            }
        }
        cut_off.truncate(MAX_CUT_OFF);
        cut_off
    }

    /// To be called regularly.
    pub fn note_the_gone(
        &mut self,
        is_dead: impl Fn(ProcessId) -> bool,
        is_retired: impl Fn(ProcessId) -> bool,
    ) {
        for (node, state) in (0..=u16::MAX).map(ProcessId).zip(&mut self.states) {
            (state.is_dead, state.is_retired) = (is_dead(node), is_retired(node));
            if state.is_retired && state.silent_since.is_some() {
                self.partners.remove(&(state.pinged_at, node));
            }
        }
    }

    pub fn is_long_cut_off(&self, node: ProcessId, now: Millis) -> bool {
        let since = self.get(node).and_then(|state| state.cut_off_since);
        since.is_some_and(|since| now - since >= CUT_OFF_AFTER_MS * self.scale().thinning())
    }

    pub fn silent(&self) -> impl Iterator<Item = ProcessId> {
        self.watched.iter().copied().filter(|&node| !self.hears(node))
    }

    /// The nodes that are silent, or say that they have a bad sector.
    pub fn ailing(&self) -> impl Iterator<Item = ProcessId> {
        let states = (0..=u16::MAX).map(ProcessId).zip(&self.states);
        states
            .filter(|(_, it)| it.silent_since.is_some() || it.isolation.has_bad_sector)
            .map(|(node, _)| node)
    }

    /// A node that asks after this one may be back.
    pub fn note_ping(&mut self, node: ProcessId) {
        let state = self.entry(node);
        state.wanted |= state.silent_since.is_some();
    }

    pub fn add_partner(&mut self, node: ProcessId, now: Millis) {
        let state = self.entry(node);
        let pinged_at = state.pinged_at;
        if state.shared_at.replace(now).is_none() {
            self.partners.insert((pinged_at, node));
        }
    }

    pub fn is_partner(&self, node: ProcessId) -> bool {
        self.get(node).is_some_and(|state| state.shared_at.is_some())
    }

    /// Now and then, goes through the members of this node's ranges, and forgets the partners that are no longer among them.
    pub fn review_partners(&mut self, members: impl Iterator<Item = ProcessId>, now: Millis) {
        if now - self.reviewed_at < REVIEW_PARTNERS_MS {
            return;
        }
        self.reviewed_at = now;
        let me = self.me;
        members.filter(|&node| node != me).for_each(|node| self.add_partner(node, now));
        for (node, state) in (0..=u16::MAX).map(ProcessId).zip(&mut self.states) {
            if state.shared_at.take_if(|at| now - *at >= PARTNER_LAPSE_MS).is_some() {
                self.partners.remove(&(state.pinged_at, node));
            }
        }
    }

    pub fn probe(&mut self, node: ProcessId) {
        self.entry(node).wanted = node != self.me;
        self.watched.insert(node);
    }

    pub fn hurry(&mut self, node: ProcessId) {
        self.probe(node);
        self.entry(node).is_urgent = true;
    }

    /// The nodes that share a range with this one, or lately did.
    pub fn partners(&self) -> impl Iterator<Item = ProcessId> {
        self.partners.iter().map(|&(_, node)| node)
    }

    /// Someone else gets no answer from it.
    pub fn suspect(&mut self, node: ProcessId) {
        self.probe(node);
        self.entry(node).suspected = true;
    }

    /// The one rule by which timeouts stretch. When hundreds of nodes all lag, the elections and repeats that timeouts
    /// set off would keep them so. A large cluster therefore also allows for what its nodes' loops and disks cost.
    pub fn patience(&self, timeout: Millis) -> Millis {
        let crowd_ms = (self.scale().crowding() - 1) * (self.round_trip_ms + self.usual_cost_ms);
        self.short_patience(timeout) + MOST_CROWD_MS.min(ROUND_TRIPS_OF_PATIENCE * crowd_ms)
    }

    /// For a timeout that sets off only a question or a ping. Two of those come before a peer is even missed.
    pub fn short_patience(&self, timeout: Millis) -> Millis {
        timeout + ROUND_TRIPS_OF_PATIENCE * self.round_trip_ms + self.congestion_ms()
    }

    /// Stands in for the round trips that never end, and for the notes that queue behind thousands of others.
    pub fn congestion_ms(&self) -> Millis {
        let most_silent = MOST_SILENT_IN_CALM.max(self.partners.len() as u64 / SILENT_PART_IN_CALM);
        self.silent_count.saturating_sub(most_silent) * RETRY_MS_PER_SILENT
            + self.busy_copies.saturating_sub(MOST_BUSY_IN_CALM) / BUSY_COPIES_PER_MS
    }

    /// How many more of these nodes are in the worst site than in the next. Congestion is not confined to one site, and the
    /// nodes of a lost one are never declared dead, so they would stretch every timeout for as long as it is down.
    fn lost_with_a_site(&self, silent: &[ProcessId]) -> usize {
        let counts = self.sites.iter().map(|site| silent.iter().filter(|node| site.contains(node)).count());
        let (worst, next) =
            counts.fold((0, 0), |(worst, next), count| (count.max(worst), count.min(worst).max(next)));
        worst - next
    }

    pub fn note_closed_link(&mut self, node: ProcessId, now: Millis) {
        let state = self.entry(node);
        (state.returned_at, state.has_hung_up) = (None, true);
        self.lose(node, now);
    }

    /// Its link closed, or it says that it is unhealthy.
    fn lose(&mut self, node: ProcessId, now: Millis) {
        let state = self.entry(node);
        state.slow_answer = None;
        if state.silent_since.is_none() {
            state.silent_since = Some(now);
            self.changed.insert(node);
            self.watched.insert(node);
        }
    }

    pub fn shun(&mut self, node: ProcessId, now: Millis, span: Millis) {
        self.entry(node).shunned_until = now + span;
        self.lose(node, now);
    }

    pub fn hear(&mut self, node: ProcessId, healthy: bool, disk_full: bool, now: Millis) {
        self.entry(node).unanswered_since = None;
        // A disk that is too full for its log is unhealthy as well.
        self.changed.extend((self.is_full(node) != disk_full).then_some(node));
        let state = self.entry(node);
        state.has_no_room_to_log = disk_full && !healthy;
        state.full_since = disk_full.then(|| state.full_since.unwrap_or(now));
        state.suspected = false;
        if !healthy || now < state.shunned_until {
            return self.lose(node, now);
        }
        let returned = state.silent_since.is_some();
        if returned {
            (state.relapses, state.silent_since, state.steady_since) = (state.relapses_at(now), None, now);
        }
        if !std::mem::take(&mut state.has_hung_up) && returned {
            state.returned_at = Some(now);
        }
        state.heard_at = Some(now);
        self.changed.extend(returned.then_some(node));
    }

    /// Notices silences, and returns the nodes to ping.
    pub fn tick(&mut self, now: Millis) -> Vec<ProcessId> {
        let paused = self.ticked_at.replace(now).is_some_and(|at| now - at > OWN_PAUSE_MS);
        let (thinning, crowding) = (self.scale().thinning(), self.scale().crowding());
        let routine_ms = self.routine_ms();
        let patience =
            [self.patience(SILENT_AFTER_MS), self.patience(SUSPECT_SILENT_AFTER_MS) - self.haste_ms()];
        let mut due = Vec::new();
        self.watched.retain(|&node| {
            let state = &mut self.states[usize::from(node.0)];
            if let Some(since) = &mut state.unanswered_since {
                // A node that keeps pausing would otherwise never find a peer silent.
                if paused && !self.alone.is_out(node) {
                    *since = now;
                } else if now - *since >= patience[usize::from(state.suspected)]
                    && state.silent_since.is_none()
                {
                    state.silent_since = Some(*since);
                    self.changed.insert(node);
                }
            }
            let is_overdue = state.silent_since.is_some_and(|since| now - since >= NEEDED_VOTER_MS);
            if state.returned_at.take_if(|at| is_overdue || now - *at >= FITFUL_MS).is_some() {
                self.changed.insert(node);
            }
            if state.slow_answer.take_if(|it| it.has_lapsed(now)).is_some() && state.silent_since.is_some() {
                self.changed.insert(node);
            }
            // Only its partners wait for a node, but when approvers miss it, all ask after it.
            let thinning = if state.shared_at.is_some() { thinning } else { crowding };
            let interval = match state.silent_since {
                Some(_) if state.is_retired => return true,
                Some(_) if state.is_urgent => PROBE_MS,
                Some(since) if thinning > 1 || now - since > 4 * LONG_SILENT_PROBE_MS => {
                    LONG_SILENT_PROBE_MS * thinning
                }
                Some(_) => PROBE_MS,
                // The first ping is more likely queued than lost, and hundreds of partners would each add to that queue.
                None if thinning > 1 && state.unanswered_since.is_some() && !state.is_urgent => {
                    LONG_SILENT_PROBE_MS
                }
                None if state.wanted || state.unanswered_since.is_some() => PROBE_MS,
                None => return false,
            };
            if state.pinged_at.is_none_or(|at| now - at >= interval) {
                let is_first_probe = state.wanted && state.unanswered_since.or(state.silent_since).is_none();
                due.push((!is_first_probe, state.pinged_at, node));
            }
            true
        });
        // All partners are pinged together at a start, and would stay in step if each only kept its own interval.
        let pace = Rate { per_s: 1000 / (ROUTINE_PING_MS * thinning) + 1, burst: ROUTINE_PINGS_AT_ONCE };
        let overdue = self.partners.iter().take_while(|(at, _)| at.is_none_or(|at| now - at >= routine_ms));
        let routine = overdue.filter(|(_, node)| !self.watched.contains(node));
        let routine = routine.take_while(|(at, _)| at.is_none() || self.routine_pings.take(now, pace, 1));
        due.extend(routine.map(|&(at, node)| (true, at, node)));
        let is_expected = |node: &ProcessId| {
            self.get(*node).is_some_and(|it| it.shared_at.is_some() && !(it.is_dead || it.is_retired))
        };
        let silent = Vec::from_iter(self.silent().filter(is_expected));
        let failed = self.silent().filter(|&node| self.is_partner(node) && !self.alone.sits_out(node));
        self.failed_at = failed.filter_map(|node| self.get(node)?.silent_since).max();
        self.silent_count = (silent.len() - self.lost_with_a_site(&silent)) as u64;
        // A failover waits for a first probe. The rest take turns.
        due.sort_unstable_by_key(|&it @ (.., node)| (!self.is_partner(node), it));
        due.truncate(self.pings.available(now, PINGS) as usize);
        self.pings.charge(now, PINGS, due.len() as u64);
        for &(_, pinged_at, node) in &due {
            if self.partners.remove(&(pinged_at, node)) {
                self.partners.insert((Some(now), node));
            }
            self.watched.insert(node);
            let state = self.entry(node);
            (state.wanted, state.is_urgent, state.pinged_at) = (false, false, Some(now));
            state.unanswered_since.get_or_insert(now);
            self.alone.note_ping(node, now);
        }
        due.into_iter().map(|(.., node)| node).collect()
    }
}
