//! When this node may go on without another. It is decided once for each pair of nodes, and all their ranges follow it.
//!
//! A copy backs no answer until the range's other voters have promised it the same history, or are *out*. A lying leader
//! can therefore fork a range only if its two honest followers are out at each other. So a node puts a peer out only on
//! what it has seen for itself, and never on the word of a leader or a router:
//!
//! - The peer leaves pings unanswered, or its link has closed and a new one has failed too.
//! - The peer *sits out*: it answers that it is stopping or slow, or that the two cannot record each other's starts.
//! - The peer answers pings, but not what a copy here asks of it.
//!
//! The peer may still be answering reads. So the node first *lists* it in the leases that it gives routers, until every
//! earlier lease has run out or been waived. It stays listed until it is back, and has been told of all that passed without it.
//!
//! Meanwhile it [claims](super::claims) the peer at the approvers, which let only one of the two go on.
//! A node that has itself just failed is likely to be out at its peer, and so waits for approvers to miss that peer too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use countersign_types::machine::TICK_MS;
use countersign_types::wire::health::{Fitness, LEASE_MEMORY_MS, Listing, Need, Word};
use countersign_types::{Millis, ProcessId};

use super::claims::Claims;
use super::lessees::Lessees;
use crate::limits::*;

/// What there is to know about a peer that is anything but present and fit.
#[derive(Default)]
struct Pair {
    /// When this node sent the first ping that got no answer, or only [`Fitness::Unfit`], and how long it has run since.
    missed: Option<(Millis, Millis)>,
    /// How many links to the peer have closed or failed to open since its last answer.
    closed_links: u8,
    word: Word,
    /// Since when each of its answers has said that it is slow.
    slow_since: Option<Millis>,
    /// Approvers have named it as a rival since it last answered.
    was_rival: bool,
    /// Until when it counts as ignoring a copy's questions.
    ignores_until: Option<Millis>,
    /// Since when it has been listed because it is out or about to be.
    listed_since: Option<Millis>,
    /// How many answers this node had had by then.
    listed_after: u64,
    /// Another node has answered since.
    has_company: bool,
    is_out: bool,
    /// Some copy may have passed entries without it, and have yet to tell it.
    is_owed_news: bool,
    /// Some copy has.
    is_behind: bool,
    /// Until then a router may hold a lease that calls it out.
    leased_out_until: Millis,
    /// When it was last put out, or told all that.
    changed_at: Option<Millis>,
}

impl Pair {
    fn listing(&self, now: Millis) -> Option<(Listing, Millis)> {
        let for_ms = self.changed_at.map_or(Millis::MAX, |at| now - at);
        match self.is_out {
            true => Some((if self.is_behind { Listing::Behind } else { Listing::Out }, for_ms)),
            false if self.listed_since.is_some() || self.is_owed_news => Some((Listing::Unsettled, 0)),
            false => (for_ms < LEASE_MEMORY_MS).then_some((Listing::Told, for_ms)),
        }
    }

    fn is_usual(&self, now: Millis) -> bool {
        self.listing(now).is_none()
            && self.ignores_until.is_none()
            && self.missed.is_none()
            && self.closed_links == 0
            && self.word == Word::default()
    }
}

/// What a tick needs to know of the rest of the node.
pub struct Outlook<'a> {
    pub me: ProcessId,
    pub now: Millis,
    /// It is unfit while it is unhealthy in any way.
    pub own: Fitness,
    /// How long a ping may go unanswered.
    pub patience_ms: Millis,
    /// How much sooner a peer is silent if approvers miss it too.
    pub haste_ms: Millis,
    pub approvers_miss: &'a dyn Fn(ProcessId) -> bool,
    pub approvers_hear: &'a dyn Fn(ProcessId) -> bool,
    /// No range waits for any other node, so there is no need to go on without one.
    pub is_partner: &'a dyn Fn(ProcessId) -> bool,
    pub site: &'a dyn Fn(ProcessId) -> Option<&'a str>,
}

#[derive(Default)]
pub struct Alone {
    pairs: BTreeMap<ProcessId, Pair>,
    /// By node, since every write looks here.
    out: Vec<bool>,
    /// When this node last started, or was paused, cut off from all, or sitting out.
    failed_at: Millis,
    /// The peers that have answered since then.
    met: BTreeSet<ProcessId>,
    /// How often any node or approver has answered.
    answers: u64,
    /// The last few peers to have done so.
    answerers: VecDeque<ProcessId>,
    /// When the last one did.
    company_at: Millis,
    ticked_at: Option<Millis>,
    /// Until then it has only just woken from a pause.
    paused_until: Millis,
    /// The peers that have been put out or let back, until the caller has told them and their ranges.
    pub changed: BTreeSet<ProcessId>,
    pub lessees: Lessees,
    pub claims: Claims,
}

impl Alone {
    #[inline]
    pub fn is_out(&self, node: ProcessId) -> bool {
        self.out.get(usize::from(node.0)) == Some(&true)
    }

    #[inline]
    pub fn is_any_out(&self) -> bool {
        !self.out.is_empty()
    }

    /// The peers that are out, or about to be.
    pub fn leaving(&self) -> impl Iterator<Item = ProcessId> {
        self.pairs.iter().filter(|(_, it)| it.listed_since.is_some()).map(|(&node, _)| node)
    }

    /// Whether the peer has said that it goes on without this node.
    pub fn is_left_out_by(&self, node: ProcessId) -> bool {
        self.pairs.get(&node).is_some_and(|pair| pair.word.has_left_you_out)
    }

    /// Whether the peer last said that it is slow.
    pub fn sits_out(&self, node: ProcessId) -> bool {
        self.pairs.get(&node).is_some_and(|pair| pair.word.fitness == Fitness::Slow)
    }

    /// What to tell the peer.
    pub fn word_for(&self, node: ProcessId, fitness: Fitness) -> Word {
        let is_leaving_you = self.pairs.get(&node).is_some_and(|pair| pair.listed_since.is_some());
        Word { fitness, is_leaving_you, has_left_you_out: self.is_out(node) }
    }

    /// For a router's lease.
    pub fn listed(&self, now: Millis) -> Vec<(ProcessId, Listing, Millis)> {
        let listed = self.pairs.iter().filter_map(|(&node, pair)| Some((node, pair.listing(now)?)));
        // It has failed if no node or approver answers it, and must not stop the reads of a router that still hears it.
        let has_failed = !self.claims.hears_approvers() && now - self.company_at >= APPROVER_SILENT_MS;
        let told = |listing| if has_failed && listing == Listing::Behind { Listing::Out } else { listing };
        let tell = |(node, (listing, for_ms))| match self.is_out(node) {
            // The peer may be writing without this node.
            true if !self.claims.is_granted_for_a_lease(node, now) => (node, Listing::Unsettled, 0),
            _ => (node, told(listing), for_ms),
        };
        listed.map(tell).collect()
    }

    /// What it has answered while a grant had lapsed may have been old. To be called before anything can renew one.
    pub fn note_lapses(&mut self, now: Millis) {
        for (&node, pair) in self.pairs.iter_mut().filter(|(_, it)| it.is_out) {
            if !self.claims.is_granted_for_a_lease(node, now) {
                pair.changed_at = Some(now);
            }
        }
    }

    /// The peers to ping soon. One lost ping must not put a peer out, so these are the ones that are about to be. A few
    /// others are with them, whose answers show that it is not this node that is cut off.
    pub fn to_ping(&self) -> Vec<ProcessId> {
        let leaving = self.pairs.iter().filter(|(_, it)| it.listed_since.is_some() && !it.is_out);
        let is_unsure = self.unheard_since().is_some() || leaving.clone().any(|(_, it)| !it.has_company);
        let others = self.answerers.iter().filter(|_| is_unsure);
        leaving.map(|(node, _)| node).chain(others).copied().collect()
    }

    /// When it first listed a peer, after the last answer that it had from anyone.
    fn unheard_since(&self) -> Option<Millis> {
        self.pairs
            .values()
            .filter(|pair| pair.listed_after == self.answers)
            .filter_map(|pair| pair.listed_since)
            .min()
    }

    /// Keeps a peer listed for as long as any copy has something to tell it.
    pub fn follow(&mut self, untold: impl Iterator<Item = ProcessId>, now: Millis) {
        self.pairs.values_mut().for_each(|pair| pair.is_behind = false);
        for node in untold {
            let pair = self.pairs.entry(node).or_default();
            (pair.is_owed_news, pair.is_behind) = (true, true);
        }
        for pair in self.pairs.values_mut() {
            if pair.is_owed_news && !pair.is_out && !pair.is_behind {
                (pair.is_owed_news, pair.changed_at) = (false, Some(now));
            }
        }
    }

    pub fn note_ping(&mut self, node: ProcessId, now: Millis) {
        self.pairs.entry(node).or_default().missed.get_or_insert((now, 0));
    }

    /// Returns whether that is the first sign of a failure.
    pub fn note_closed_link(&mut self, node: ProcessId) -> bool {
        let pair = self.pairs.entry(node).or_default();
        pair.closed_links = pair.closed_links.saturating_add(1);
        pair.closed_links == 1 && !pair.is_out
    }

    /// A copy has long had no answer from the peer. It says so again for as long as that lasts.
    pub fn note_unanswered(&mut self, node: ProcessId, now: Millis) {
        self.pairs.entry(node).or_default().ignores_until = Some(now + IGNORING_MS);
    }

    pub fn note_approver(&mut self) {
        self.answers += 1;
    }

    pub fn note_answer(&mut self, node: ProcessId, word: Word, now: Millis) {
        self.answers += 1;
        self.pairs.values_mut().for_each(|pair| pair.has_company = true);
        self.company_at = now;
        self.met.insert(node);
        self.answerers.retain(|&other| other != node);
        self.answerers.push_front(node);
        self.answerers.truncate(CONTROL_PINGS);
        let pair = self.pairs.entry(node).or_default();
        (pair.word, pair.closed_links, pair.was_rival) = (word, 0, false);
        pair.missed = (word.fitness == Fitness::Unfit).then(|| pair.missed.unwrap_or((now, 0)));
        pair.slow_since = (word.fitness == Fitness::Slow).then(|| pair.slow_since.unwrap_or(now));
        if word.fitness == Fitness::Fit && pair.ignores_until.is_none() {
            self.let_back(node);
        }
    }

    /// For how long the node has said that it is slow, if it does.
    pub fn slow_for(&self, node: ProcessId, now: Millis) -> Option<Millis> {
        Some(now - self.pairs.get(&node)?.slow_since?)
    }

    /// The peer says so unasked, since a ping would wait in the very queue that makes it slow. That is no sign of life.
    pub fn note_sitting_out(&mut self, node: ProcessId, now: Millis) {
        let pair = self.pairs.entry(node).or_default();
        (pair.word.fitness, pair.slow_since) = (Fitness::Slow, pair.slow_since.or(Some(now)));
    }

    /// Forgets the nodes that have been retired. Each copy takes those for out.
    pub fn forget(&mut self, is_retired: impl Fn(ProcessId) -> bool) {
        self.pairs.retain(|&node, _| !is_retired(node));
    }

    pub fn tick(
        &mut self,
        Outlook { me, now, own, patience_ms, haste_ms, approvers_miss, approvers_hear, is_partner, site }: Outlook,
    ) {
        let gap_ms = self.ticked_at.replace(now).map_or(Millis::MAX, |at| now - at);
        self.paused_until = if gap_ms > OWN_PAUSE_MS { now + OWN_PAUSE_MS } else { self.paused_until };
        let has_paused = now < self.paused_until;
        let is_cut_off = self.unheard_since().is_some_and(|at| now - at > patience_ms / 2);
        let is_deaf = self.claims.go_unanswered(patience_ms, now) && self.misses_many(LISTED_MS, now);
        if gap_ms > OWN_PAUSE_MS || is_cut_off || is_deaf || own != Fitness::Fit {
            self.failed_at = now;
            self.met.clear();
        }
        let longest_wait_ms = if own == Fitness::Slow { SITTING_OUT_WAIT_MS } else { OWN_FAILURE_MS };
        // Time in which this node could hear no one is no evidence against a peer.
        let ran_ms = if is_cut_off { 0 } else { gap_ms.min(OWN_PAUSE_MS) };
        self.lessees.forget_ended(now);
        let (mut back, mut due, mut claimed) = (Vec::new(), Vec::new(), BTreeSet::new());
        self.pairs.retain(|_, pair| !pair.is_usual(now));
        for (&node, pair) in &mut self.pairs {
            let patience_ms = patience_ms - if haste_ms > 0 && approvers_miss(node) { haste_ms } else { 0 };
            pair.missed = pair.missed.map(|(since, ms)| (since, ms + ran_ms));
            let (missed_ms, waited_ms) = pair.missed.map_or((0, 0), |(since, ms)| (now - since, ms));
            let (rivalled, outranked) = self.claims.rivalry([me, node], site);
            pair.was_rival |= rivalled >= ENOUGH_APPROVERS;
            // Its claim has ended, so it has let this node back or approvers have lost it.
            let has_let_go = pair.was_rival && rivalled == 0 && self.claims.hears_approvers();
            let may_be_out_there = !has_let_go
                && (pair.word.has_left_you_out
                    || (now - self.failed_at < OWN_FAILURE_MS && !self.met.contains(&node)));
            // A liar may have made each of the two ignore the other. Only one of them goes on then.
            pair.ignores_until.take_if(|until| now >= *until);
            let ignores =
                pair.ignores_until.is_some() && (pair.is_out || me < node || !pair.word.is_leaving_you);
            // Of two nodes that are both slow, each waits for the other.
            let sits_out = (pair.word.fitness == Fitness::Slow || ignores) && !may_be_out_there;
            // A node that keeps pausing has few moments in which to act, so it lists a peer ahead of need.
            let is_late = pair.closed_links > 0
                || missed_ms + LISTED_MS >= patience_ms
                || (missed_ms > 0 && has_paused);
            let is_outranked = self.claims.must_yield(node, outranked);
            pair.leased_out_until =
                if pair.is_out { now + TICK_MS + LISTED_MS } else { pair.leased_out_until };
            if now < pair.leased_out_until {
                claimed.insert(node);
            }
            // The peer goes on in its place, unless that would first have to catch up while this node serves.
            let serves = pair.is_behind && self.claims.need(node) != Need::None;
            if pair.is_out && ((is_outranked && !serves) || self.claims.is_displaced(node)) {
                back.push(node);
                continue;
            }
            let is_confirmed = approvers_miss(node) || !may_be_out_there || waited_ms >= longest_wait_ms;
            // The peer has noticed a cut first, which must not decide who goes on.
            if (rivalled > 0 || pair.was_rival)
                && outranked == 0
                && is_confirmed
                && missed_ms > TICK_MS
                && now - self.company_at < missed_ms
                && own == Fitness::Fit
            {
                claimed.insert(node);
            }
            // It cannot record a peer's start, so that peer seems unfit through no fault of its own.
            if own == Fitness::Unfit && !pair.is_out {
                (pair.listed_since, pair.missed) = (None, pair.missed.map(|_| (now, 0)));
                continue;
            }
            let is_stranger = !is_partner(node) && pair.listed_since.is_none();
            if is_stranger || (!sits_out && !is_late) {
                back.extend((pair.listed_since.is_some() && pair.missed.is_none()).then_some(node));
                continue;
            }
            let listed_since = *pair.listed_since.get_or_insert_with(|| {
                (pair.listed_after, pair.has_company) = (self.answers, false);
                now
            });
            let is_silent = missed_ms >= patience_ms || (pair.closed_links > 1 && pair.missed.is_some());
            // If only approvers answer, it is this node that the others must go on without.
            let may_go_on = pair.has_company || (self.answers > pair.listed_after && approvers_miss(node));
            if pair.is_out || !may_go_on || !(sits_out || is_confirmed) || is_outranked {
                continue;
            }
            claimed.insert(node);
            let is_waived = self.lessees.have_waived(node, now);
            if (sits_out || is_silent) && (is_waived || now - listed_since >= LISTED_MS) {
                due.push(node);
            }
        }
        // It has failed, though approvers hear it, and must not hold up its ranges.
        if now - self.company_at >= APPROVER_SILENT_MS && self.misses_many(APPROVER_SILENT_MS, now) {
            back.extend(
                claimed.extract_if(.., |&node| approvers_hear(node)).filter(|&node| self.is_out(node)),
            );
        }
        back.into_iter().for_each(|node| self.let_back(node));
        self.claims.set(&claimed, now);
        for node in due {
            if self.claims.is_granted(node) {
                let pair = self.pairs.entry(node).or_default();
                (pair.is_out, pair.is_owed_news, pair.changed_at) = (true, true, Some(now));
                pair.leased_out_until = now + TICK_MS + LISTED_MS;
                self.publish(node, true);
            }
        }
    }

    /// Whether more peers have been silent for this long than one liar and one cut link would explain.
    fn misses_many(&self, span_ms: Millis, now: Millis) -> bool {
        self.pairs.values().filter(|it| it.missed.is_some_and(|(since, _)| now - since >= span_ms)).count()
            > 2
    }

    fn let_back(&mut self, node: ProcessId) {
        let pair = self.pairs.entry(node).or_default();
        pair.listed_since = None;
        if std::mem::take(&mut pair.is_out) {
            self.publish(node, false);
        }
    }

    fn publish(&mut self, node: ProcessId, is_out: bool) {
        let at = usize::from(node.0);
        self.out.resize(self.out.len().max(at + 1), false);
        self.out[at] = is_out;
        while self.out.pop_if(|it| !*it).is_some() {}
        self.changed.insert(node);
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::wire::health::Rivals;

    use super::*;

    #[test]
    fn of_two_nodes_that_ignore_each_others_copies_only_one_goes_on_alone() {
        for lead_ms in (-400..=400).step_by(20) {
            let mut nodes = [Alone::default(), Alone::default()];
            for now in (0..4_000).step_by(20) {
                for (at, from_ms) in [(0, 1_000), (1, Millis::wrapping_add_signed(1_000, lead_ms))] {
                    let [me, peer] = [at, 1 - at].map(|it| ProcessId(it as u16));
                    if now % PROBE_MS == 0 {
                        let word = nodes[1 - at].word_for(me, Fitness::Fit);
                        nodes[at].note_answer(peer, word, now);
                    }
                    (now >= from_ms).then(|| nodes[at].note_unanswered(peer, now));
                    // Approvers leave the choice to them.
                    let read = Some((0, u64::MAX, Millis::MAX));
                    let answer = Rivals { read, granted: [peer].into(), ..Rivals::default() };
                    (2..5).for_each(|id| nodes[at].claims.note_rivals(ProcessId(id), answer.clone(), 0, now));
                    let (own, patience_ms, approvers_miss) = (Fitness::Fit, SILENT_AFTER_MS, &|_| false);
                    nodes[at].tick(Outlook {
                        me,
                        now,
                        own,
                        patience_ms,
                        haste_ms: 0,
                        approvers_miss,
                        approvers_hear: &|_| false,
                        is_partner: &|_| true,
                        site: &|_| None,
                    });
                    let outs = [nodes[0].is_out(ProcessId(1)), nodes[1].is_out(ProcessId(0))];
                    assert!(outs != [true; 2] && (now < 2_000 || outs != [false; 2]), "{lead_ms} at {now}");
                }
            }
        }
    }
}
