//! Makes sure that the voters which a read does not ask have backed no write behind the backs of those that it asks.
//!
//! A follower can check a lying leader only against what it has been told. The third copy tells it of every write before it
//! backs that, unless it has gone on without it. A node's *lease* lists the peers that it goes on without, and promises that it
//! will add none for a while. So the router keeps a lease from each node that its reads leave out.
//!
//! Under load a request for a lease shares a packet with the node's other requests, and no read waits for it. On a link
//! that has been idle, it goes out with the read.
//!
//! Leases keep a killed node's peers from going on without it. So when a node's link closes, the router *waives* them: it
//! takes every lease as if it listed that node, and tells the others so.

use std::ops::RangeInclusive;

use countersign_types::wire::client::Crew;
use countersign_types::wire::health::{HealthMessage, LEASE_MEMORY_MS, LEASE_MS, Lease, Listing, MAX_WAIVED};
use countersign_types::{Millis, Outbox, ProcessId};

use crate::limits::{LEASE_RENEWAL_MS, LESSOR_MS, WAIVER_MS};

/// One node's lease, by the router's clock.
#[derive(Default)]
struct Held {
    /// The first moment that the last request does not cover.
    asked_until_ms: Millis,
    /// It speaks of the reads that began in this time.
    span: Option<RangeInclusive<Millis>>,
    /// In the order of their ids, each with when it was so at the latest.
    listed: Vec<(ProcessId, Listing, Millis)>,
    /// The reads that wait for the next lease.
    waiting: Vec<u64>,
    /// Its link has closed since it last gave a lease.
    has_hung_up: bool,
    /// Other nodes' leases that were asked for before then count as listing this node.
    waived_until_ms: Millis,
    /// When it was asked for this lease.
    asked_ms: Millis,
    /// How long that took to come.
    took_ms: Millis,
}

impl Held {
    #[inline]
    fn covers(&self, begun_ms: Millis) -> bool {
        self.span.as_ref().is_some_and(|span| span.contains(&begun_ms))
    }

    /// What the node was to `peer` at a moment that the lease covers. `None` if it had told that peer of everything.
    fn listing(&self, peer: ProcessId, begun_ms: Millis) -> Option<Listing> {
        let at = self.listed.binary_search_by_key(&peer, |(node, ..)| *node).ok()?;
        let (_, listing, since_ms) = self.listed[at];
        if since_ms > begun_ms {
            Some(Listing::Unsettled)
        } else {
            Some(listing).filter(|it| *it != Listing::Told)
        }
    }
}

/// Whether a voter that has not answered a read stands in its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cover {
    Clear,
    /// Its lease has yet to come.
    Awaited,
    /// It may have backed writes that one of those who answered knows nothing of.
    Doubtful,
}

#[derive(Default)]
pub struct Leases {
    held: Vec<Held>,
    /// The nodes to ask at the end of this turn.
    due: Vec<ProcessId>,
    /// The latest of the nodes' `waived_until_ms`.
    waived_until_ms: Millis,
}

impl Leases {
    /// Makes room for every member of a charter.
    pub fn make_room(&mut self, members: usize) {
        self.held.resize_with(members.max(self.held.len()), Held::default);
    }

    /// Asks the node for a lease, unless one that it has been asked for covers a read that begins now.
    #[inline]
    pub fn need(&mut self, node: ProcessId, now_ms: Millis) {
        self.ask_if_ending(node, now_ms, now_ms);
    }

    /// The same, but early, since a packet is going to the node anyway.
    #[inline]
    pub fn renew(&mut self, node: ProcessId, now_ms: Millis) {
        self.ask_if_ending(node, now_ms, now_ms + LEASE_RENEWAL_MS);
    }

    #[inline]
    fn ask_if_ending(&mut self, node: ProcessId, now_ms: Millis, needed_ms: Millis) {
        let held = &mut self.held[usize::from(node.0)];
        if held.asked_until_ms <= needed_ms {
            held.asked_until_ms = now_ms + LEASE_MS;
            self.due.push(node);
        }
    }

    /// Repeats a request that is unanswered, and may have been lost.
    pub fn ask_again(&mut self, node: ProcessId, now_ms: Millis) {
        let held = &mut self.held[usize::from(node.0)];
        if held.asked_until_ms > now_ms.max(held.asked_ms + LEASE_MS) || !held.waiting.is_empty() {
            held.asked_until_ms = now_ms + LEASE_MS;
            self.due.push(node);
        }
    }

    pub fn note_closed_link(&mut self, node: ProcessId) {
        self.held[usize::from(node.0)].has_hung_up = true;
    }

    /// Waives all leases for `node`, and tells those who may have given one.
    pub fn waive(&mut self, node: ProcessId, is_in_use: impl Fn(ProcessId) -> bool, now_ms: Millis) {
        self.waived_until_ms = now_ms + WAIVER_MS;
        self.held[usize::from(node.0)].waived_until_ms = self.waived_until_ms;
        self.due.clear();
        for (other, held) in (0..).map(ProcessId).zip(&mut self.held).filter(|(other, _)| *other != node) {
            if is_in_use(other) || (held.asked_until_ms > 0 && now_ms < held.asked_until_ms + LEASE_MS) {
                held.asked_until_ms = now_ms + LEASE_MS;
                self.due.push(other);
            }
        }
    }

    pub fn send(&mut self, session: u64, now_ms: Millis, out: &mut Outbox) {
        let mut waived = Vec::new();
        if now_ms < self.waived_until_ms && !self.due.is_empty() {
            let nodes =
                (0..).map(ProcessId).zip(&self.held).filter(|(_, held)| now_ms < held.waived_until_ms);
            waived.extend(nodes.map(|(node, _)| node).take(MAX_WAIVED));
        }
        for node in self.due.drain(..) {
            out.send(node, HealthMessage::AskLease { session, asked_ms: now_ms, waived: waived.clone() });
        }
    }

    /// Takes a lease, and returns the reads that were waiting for it.
    pub fn take(
        &mut self,
        from: ProcessId,
        Lease { asked_ms, mut listed }: Lease,
        now_ms: Millis,
    ) -> Vec<u64> {
        listed.truncate(self.held.len());
        listed.sort_unstable_by_key(|(node, ..)| *node);
        let held = &mut self.held[usize::from(from.0)];
        let asked_ms = asked_ms.min(now_ms);
        let last_ms = asked_ms + LEASE_MS - 1;
        if held.span.as_ref().is_none_or(|span| *span.end() <= last_ms) {
            // The node's clock may run faster than this one by a third.
            let ago = |span_ms: Millis| now_ms.saturating_sub(span_ms / 4 * 3);
            (held.asked_ms, held.took_ms, held.has_hung_up) = (asked_ms, now_ms - asked_ms, false);
            held.span = Some(ago(LEASE_MEMORY_MS)..=last_ms);
            held.listed =
                listed.into_iter().map(|(node, listing, for_ms)| (node, listing, ago(for_ms))).collect();
        }
        std::mem::take(&mut held.waiting)
    }

    /// Judges one voter, for a read that first left the router at `begun_ms`.
    #[inline]
    pub fn cover(&self, voter: ProcessId, answerers: &Crew, begun_ms: Millis) -> Cover {
        let Some(held) = self.held.get(usize::from(voter.0)) else { return Cover::Doubtful };
        if held.listed.is_empty() && held.covers(begun_ms) && held.asked_ms >= self.waived_until_ms {
            return Cover::Clear;
        }
        self.cover_by_lists((voter, held), answerers, begun_ms)
    }

    #[inline(never)]
    fn cover_by_lists(&self, (voter, held): (ProcessId, &Held), answerers: &Crew, begun_ms: Millis) -> Cover {
        let is_without =
            |node| self.is_without([node, voter], begun_ms) && !self.have_parted([node, voter], begun_ms);
        let is_waived = |node: ProcessId| held.asked_ms < self.held[usize::from(node.0)].waived_until_ms;
        let is_told =
            |node| held.covers(begun_ms) && !is_waived(node) && held.listing(node, begun_ms).is_none();
        if answerers.nodes().all(|node| is_told(node) || is_without(node)) {
            Cover::Clear
        } else if held.span.as_ref().is_none_or(|span| *span.end() < begun_ms) {
            Cover::Awaited
        } else {
            Cover::Doubtful
        }
    }

    fn is_without(&self, [node, peer]: [ProcessId; 2], begun_ms: Millis) -> bool {
        let held = &self.held[usize::from(node.0)];
        held.covers(begun_ms) && matches!(held.listing(peer, begun_ms), Some(Listing::Out | Listing::Behind))
    }

    /// Whether the `answerer` goes on without a `voter` that has itself backed writes without the answerer. No answer of its
    /// counts then, even through the log, unless the voter gives the same.
    pub fn have_parted(&self, [answerer, voter]: [ProcessId; 2], now_ms: Millis) -> bool {
        let last_word = |node: ProcessId, peer| {
            self.held
                .get(usize::from(node.0))?
                .listing(peer, Millis::MAX)
                .filter(|_| self.is_giving(node, now_ms))
        };
        last_word(voter, answerer) == Some(Listing::Behind)
            && matches!(last_word(answerer, voter), Some(Listing::Out | Listing::Behind))
    }

    /// Whether a lease that would cover the moment has been asked for, and has not come.
    pub fn is_coming(&self, node: ProcessId, begun_ms: Millis) -> bool {
        let held = &self.held[usize::from(node.0)];
        held.asked_until_ms > begun_ms && held.span.as_ref().is_none_or(|span| *span.end() < begun_ms)
    }

    /// Whether the node has lately given a lease. One whose disk has stalled is down, and still does.
    pub fn is_giving(&self, node: ProcessId, now_ms: Millis) -> bool {
        let held = &self.held[usize::from(node.0)];
        !held.has_hung_up && held.span.as_ref().is_some_and(|span| now_ms < *span.end() + LESSOR_MS)
    }

    /// The round trip to a node, as of its last lease. A follower's other answers are not timed.
    pub fn round_trip_ms(&self, node: ProcessId) -> Millis {
        self.held[usize::from(node.0)].took_ms
    }

    pub fn wait(&mut self, node: ProcessId, number: u64) {
        self.held[usize::from(node.0)].waiting.push(number);
    }

    /// Forgets the waiting reads that are below `floor`, and so settled. A node that never answers would keep them all.
    pub fn forget_settled(&mut self, floor: u64) {
        self.held.iter_mut().for_each(|held| held.waiting.retain(|&number| number >= floor));
    }
}
