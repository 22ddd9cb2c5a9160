//! Keeps the writes to each link two round trips apart, in a router that is busy with hundreds of links.
//!
//! Each message would otherwise have a packet to itself, which costs both ends and the network far more than the message
//! does. The round trip grows when any of those is full, and so the gap grows just when fewer packets help. An idle link is
//! never held up. `journal/decisions/cold-links.md` has the figures.
//!
//! Links to and from forwarders are few, but each has something to send in every turn. They keep one round trip apart,
//! up to a bound that holds a loop to the same packets however many of them it has.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use countersign_types::wire::client::ClientMessage;
use countersign_types::{Message, Millis};

use super::Slot;
use crate::limits::*;
use crate::link::Link;

/// What one link keeps for it, by the steady clock.
#[derive(Default)]
pub(crate) struct Spaced {
    written_ms: Millis,
    is_waiting: bool,
    timed_since_ms: Option<Millis>,
    has_envelopes: bool,
}

impl Spaced {
    /// The whole cluster's writes wait while a snapshot's moment is fixed, so those messages do not.
    #[inline]
    pub fn note_queued(&mut self, message: &Message) {
        match message {
            Message::Client(
                ClientMessage::CutRequest(..)
                | ClientMessage::AttemptToNode(_)
                | ClientMessage::AttemptToDriver(_)
                | ClientMessage::AttemptToSession(_),
            ) => self.written_ms = 0,
            Message::Forward(_) => self.has_envelopes = true,
            _ => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct Spacing {
    /// A running median, so that a few slow peers do not move it.
    round_trip_ms: Millis,
    is_timed_lately: bool,
    most_gap_ms: Millis,
    /// When it last swept, and the links with envelopes that have written since, and that had by then: to routers, and others.
    swept_ms: Millis,
    busy_links: [[u64; 2]; 2],
    writes: u32,
    waiting: BinaryHeap<Reverse<(Millis, Slot)>>,
}

impl Spacing {
    /// A process that writes too little to time a round trip between two sweeps has nothing to save.
    pub fn sweep(&mut self, links: usize, now_ms: Millis) {
        (self.swept_ms, self.busy_links) = (now_ms, self.busy_links.map(|[since, _]| [0, since]));
        self.most_gap_ms = MOST_GAP_MS.min((links.saturating_sub(FEW_LINKS) / LINKS_PER_GAP_MS) as Millis);
        if !std::mem::take(&mut self.is_timed_lately) {
            self.round_trip_ms /= 2;
        }
    }

    /// Whether the link may write now. If not, [`Self::pop_due`] gives its slot later.
    pub fn admits(&mut self, slot: Slot, link: &mut Link, now_ms: Millis) -> bool {
        let kind = link.channel.filter(|_| link.spaced.has_envelopes).map(|it| usize::from(it.from != it.to));
        let (most_gap_ms, round_trips) = match kind {
            Some(kind) => (self.envelopes_gap_ms(kind), 1),
            None => (self.most_gap_ms, GAP_ROUND_TRIPS),
        };
        if most_gap_ms == 0 || !link.is_open() {
            return true;
        }
        let due_ms = link.spaced.written_ms + most_gap_ms.min(round_trips * self.round_trip_ms);
        if now_ms < due_ms && (1..GATHERED_BYTES).contains(&link.outgoing.held_bytes()) {
            if !std::mem::replace(&mut link.spaced.is_waiting, true) {
                self.waiting.push(Reverse((due_ms, slot)));
            }
            return false;
        }
        if let Some(kind) = kind.filter(|_| link.spaced.written_ms < self.swept_ms) {
            self.busy_links[kind][0] += 1;
        }
        (link.spaced.written_ms, link.spaced.is_waiting) = (now_ms, false);
        self.writes = self.writes.wrapping_add(1);
        if self.writes.is_multiple_of(WRITES_PER_TIMING)
            && link.deadline.is_none()
            && !link.congestion.is_timing()
        {
            link.wants_probe = true;
            link.spaced.timed_since_ms.get_or_insert(now_ms);
        }
        true
    }

    fn envelopes_gap_ms(&self, kind: usize) -> Millis {
        let Gap { most_ms, links } = [ROUTERS_GAP, CELL_GAP][kind];
        let growth = self.busy_links[kind][1].max(links) * self.round_trip_ms.max(QUEUED_ROUND_TRIP_MS);
        MOST_GAP_MS.min(most_ms * growth / (links * QUEUED_ROUND_TRIP_MS))
    }

    pub fn note_answer(&mut self, link: &mut Link, now_ms: Millis) {
        if let Some(since_ms) = link.spaced.timed_since_ms.take() {
            let (usual_ms, step_ms) = (self.round_trip_ms, 1 + self.round_trip_ms / 16);
            self.round_trip_ms =
                (now_ms - since_ms).clamp(usual_ms.saturating_sub(step_ms), usual_ms + step_ms);
            self.is_timed_lately = true;
        }
    }

    pub fn next_due_ms(&self) -> Millis {
        self.waiting.peek().map_or(Millis::MAX, |&Reverse((due_ms, _))| due_ms)
    }

    pub fn pop_due(&mut self, links: &mut slab::Slab<Link>, now_ms: Millis) -> Option<Slot> {
        while self.next_due_ms() <= now_ms {
            let Reverse((_, slot)) = self.waiting.pop()?;
            if links.get_mut(slot).is_some_and(|link| std::mem::take(&mut link.spaced.is_waiting)) {
                return Some(slot);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use countersign_types::Role;
    use countersign_types::wire::Protocol;
    use countersign_types::wire::chain::ChainMessage;
    use countersign_types::wire::forward::ForwardMessage;
    use countersign_types::wire::policy::Channel;

    use super::*;
    use crate::link::Stage;

    /// The longest wait and the packets in the last of ten seconds, for 100 links that each get a message this often.
    fn outcome(links: usize, round_trip_ms: Millis, every_ms: Millis) -> (Millis, u64) {
        let mut table: slab::Slab<_> = (0..100).map(|slot| (slot, Link::new(Stage::Open, 0))).collect();
        let (mut spacing, mut queued, mut last) = (Spacing::default(), [None; 100], (0, 0));
        for now_ms in 0..10_000 {
            (now_ms % SWEEP_EVERY_MS == 0).then(|| spacing.sweep(links, now_ms));
            let mut due = Vec::from_iter(std::iter::from_fn(|| spacing.pop_due(&mut table, now_ms)));
            for (slot, link) in &mut table {
                link.hear(now_ms);
                if link.spaced.timed_since_ms.is_some_and(|ms| now_ms >= ms + round_trip_ms) {
                    spacing.note_answer(link, now_ms);
                }
                if now_ms % every_ms == 0 {
                    link.outgoing.push(Protocol::NEWEST, &ChainMessage::Fetch { after: 0 }.into()).unwrap();
                    queued[slot].get_or_insert(now_ms);
                    due.push(slot);
                }
            }
            for slot in due {
                if let Some(since_ms) =
                    queued[slot].take_if(|_| spacing.admits(slot, &mut table[slot], now_ms))
                {
                    table[slot].outgoing = Default::default();
                    last = if now_ms < 9_000 { (0, 0) } else { (last.0.max(now_ms - since_ms), last.1 + 1) };
                }
            }
        }
        last
    }

    fn busy_link(from: Role) -> Link {
        let (mut link, message) = (Link::new(Stage::Open, 0), ForwardMessage::Probe(0).into());
        link.channel = Some(Channel { from, to: Role::Router, protocol: Protocol::NEWEST });
        link.outgoing.push(Protocol::NEWEST, &message).unwrap();
        link.spaced.note_queued(&message);
        link
    }

    #[test]
    fn envelopes_keep_a_round_trip_apart_however_few_the_links_are() {
        let next_write_ms = |from, round_trip_ms| {
            let (mut spacing, mut link) = (Spacing { round_trip_ms, ..Spacing::default() }, busy_link(from));
            (0..).find(|&now_ms| spacing.admits(0, &mut link, now_ms)).unwrap()
        };
        assert_eq!([0, 2, 40].map(|it| next_write_ms(Role::Router, it)), [0, 2, ROUTERS_GAP.most_ms]);
        assert_eq!(next_write_ms(Role::Node, 40), CELL_GAP.most_ms);
    }

    #[test]
    fn envelopes_take_no_more_packets_on_more_links_and_fewer_on_a_full_network() {
        // A second, once it has settled, with an envelope for each link at every moment.
        let packets = |(from, links, round_trip_ms)| {
            let mut table = Vec::from_iter((0..links).map(|_| busy_link(from)));
            let mut spacing = Spacing::default();
            let mut turn = |now_ms| {
                (now_ms % SWEEP_EVERY_MS == 0).then(|| spacing.sweep(0, now_ms));
                spacing.round_trip_ms = round_trip_ms;
                (0..links).filter(|&slot| spacing.admits(slot, &mut table[slot], now_ms)).count()
            };
            [0..1_200, 1_200..2_400].map(|span| span.map(&mut turn).sum::<usize>())[1] * 10 / 12
        };
        let to_routers = [(30, 20), (60, 20), (60, 80), (60, 1)].map(|(links, ms)| (Role::Router, links, ms));
        assert_eq!(to_routers.map(packets), [3_750, 3_750, 1_850, 60_000]);
        let to_nodes = [(15, 20), (45, 20), (15, 160)].map(|(links, ms)| (Role::Node, links, ms));
        assert_eq!(to_nodes.map(packets), [5_000, 5_625, 1_250]);
    }

    #[test]
    fn messages_share_packets_only_among_many_busy_links() {
        assert!(matches!(outcome(450, 5, 2), (..10, 10_000)));
        assert!(matches!(outcome(450, 500, 2), (..40, 2_500)));
        assert_eq!(outcome(450, 5, 10), (0, 10_000), "links that are seldom used");
        assert_eq!(outcome(450, 0, 2), (0, 50_000), "a quick network");
        assert_eq!(outcome(30, 10, 2), (0, 50_000), "a small cluster");
    }
}
