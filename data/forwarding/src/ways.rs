//! An origin's end: which way its messages take to each node.
//!
//! A forwarder's own slowness shows in its [`Pace`]. What it does to one node's messages shows only at the ends: as a gap in
//! their numbers, or as silence. So a ping that follows an unanswered one also goes direct. Then no node stays down
//! on a forwarder's word, and if only the direct ping is answered, the forwarder is *shunned* for that node.
//!
//! When many nodes are late at once, the likely cause is a full network. So direct pings are rationed, and go to the nodes that
//! have been silent for longest.

use countersign_types::machine::TICK_MS;
use countersign_types::rate::Bucket;
use countersign_types::wire::forward::ForwardMessage;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Charter, Identity, Message, Millis, Now, Outbox, Peer, ProcessId};

use crate::Arrival;
use crate::dealing::{Pair, deal};
use crate::envelope::{Due, Label, Order, Sealer};
use crate::limits::*;
use crate::pace::{Pace, Usual};
use crate::post::Post;

/// To one node.
#[derive(Default)]
struct Way {
    pair: Pair,
    /// `None` if it is direct.
    via: Option<ProcessId>,
    number: u32,
    serial: u64,
    used_ms: Millis,
    due: Due,
    /// These count down, for each of the pair, and for the direct link as the way of large requests.
    shunned_ticks: [u32; 2],
    closed_ticks: u32,
    /// When the first ping was sent that has had no answer this way.
    pinged_ms: Option<Millis>,
    /// When it is due a direct ping.
    direct_ms: Millis,
    /// Counts down from the answer to a direct one.
    outrun_ticks: Option<u32>,
}

impl Way {
    fn choose(&self, paces: &[Pace], usual: Usual, now_ms: Millis) -> Option<ProcessId> {
        let usable = |at: usize| {
            let forwarder = *self.pair.get(at).filter(|_| self.shunned_ticks[at] == 0)?;
            let pace = Some(&paces[usize::from(forwarder.0)]).filter(|pace| !pace.is_down(now_ms, usual))?;
            Some((forwarder, pace.lag_ms(self.via == Some(forwarder), now_ms)))
        };
        match (usable(0), usable(1)) {
            (Some((first, first_ms)), Some((second, second_ms))) => {
                let (factor, more_ms) = if self.via == Some(second) { RETURN } else { LEAVE };
                Some(if first_ms <= factor * second_ms.max(usual.ms) + more_ms { first } else { second })
            }
            (first, second) => first.or(second).map(|(forwarder, _)| forwarder),
        }
    }

    fn shun(&mut self) {
        let at = self.pair.iter().position(|&it| Some(it) == self.via);
        at.into_iter().for_each(|at| self.shunned_ticks[at] = SHUN_TICKS);
    }

    fn begin(&mut self) {
        (self.number, self.serial, self.pinged_ms, self.outrun_ticks) = (self.number + 1, 0, None, None);
    }

    fn answers_ping(&self, sent_ms: Millis) -> bool {
        self.pinged_ms.is_some_and(|pinged_ms| sent_ms >= pinged_ms)
    }
}

pub struct Ways {
    sealer: Sealer,
    session: u64,
    /// The fewest forwarders that it uses, and the number of the charter from which it has dealt them.
    least: usize,
    dealt: Option<u32>,
    /// Both by [`ProcessId`], and empty until it first has forwarders.
    ways: Vec<Way>,
    paces: Vec<Pace>,
    usual: Usual,
    post: Post,
    probed: Vec<ProcessId>,
    broken: Vec<ProcessId>,
    ration: Bucket,
    /// The times that it has left a forwarder, counted for each node.
    pub changes: u64,
    /// The messages that it has sent in envelopes.
    pub sent: u64,
    pub direct_pings: u64,
}

impl Ways {
    /// All are direct until it is told to [use forwarders](Self::use_forwarders). No other may have this `session`.
    pub fn new(identity: Identity, session: u64) -> Self {
        let (ways, paces, post, probed, broken) = Default::default();
        let sealer = Sealer::new(identity, true);
        Self {
            sealer,
            session,
            least: usize::MAX,
            dealt: None,
            ways,
            paces,
            usual: Usual::default(),
            post,
            probed,
            broken,
            ration: Bucket::default(),
            changes: 0,
            sent: 0,
            direct_pings: 0,
        }
    }

    pub fn use_forwarders(&mut self, least: usize) {
        (self.least, self.dealt) = (least, None);
    }

    pub fn follow(&mut self, charter: &Charter, now: Now) {
        if self.dealt.replace(charter.number) == Some(charter.number) {
            return;
        }
        let pairs = deal(charter, self.sealer.identity.id, self.least);
        if !pairs.is_empty() {
            self.ways.resize_with(charter.members.len().max(self.ways.len()), Way::default);
            self.paces.resize_with(self.ways.len(), Pace::default);
        }
        self.ways.iter_mut().for_each(|way| way.pair.clear());
        self.paces.iter_mut().for_each(Pace::note_new_deal);
        for (cell, pair) in charter.cells().iter().zip(pairs) {
            cell.nodes.iter().for_each(|node| self.ways[usize::from(node.0)].pair = pair.clone());
        }
        self.review_all(now);
    }

    /// The forwarder that messages for the node take now.
    pub fn via(&self, node: ProcessId) -> Option<ProcessId> {
        self.ways.get(usize::from(node.0))?.via
    }

    /// Whether the node's forwarder is late itself, or later than a direct ping. Pinging the node would then only add packets,
    /// and it is not to blame.
    pub fn is_held_up(&self, node: ProcessId, now: Now) -> bool {
        self.via(node).is_some_and(|via| {
            self.ways[usize::from(node.0)].outrun_ticks.is_some()
                || self.paces[usize::from(via.0)].is_overdue(now.steady_ms, self.usual)
        })
    }

    /// How late the node's answers may be for its forwarder's sake, or the origin's own. They pass the forwarder's machine twice
    /// as often as a probe does.
    pub fn excuse_ms(&self, node: ProcessId) -> Millis {
        self.via(node).map_or(0, |via| 2 * self.paces[usize::from(via.0)].slowest_ms() as Millis)
    }

    /// The usual round trip to a forwarder, or 0 if it has never used one.
    pub fn round_trip_ms(&self) -> Millis {
        self.usual.ms as Millis
    }

    /// Whether large requests are to be kept from the node's forwarder, where a whole cell's small ones would wait behind them.
    #[inline]
    pub fn is_bypassed(&self, node: ProcessId) -> bool {
        self.ways.get(usize::from(node.0)).is_some_and(|way| way.via.is_some() && way.closed_ticks == 0)
    }

    /// The nodes whose messages may have been lost since the last call, in order. What awaits an answer is best sent again.
    pub fn take_broken(&mut self) -> Vec<ProcessId> {
        self.broken.sort_unstable();
        self.broken.dedup();
        std::mem::take(&mut self.broken)
    }

    fn review_all(&mut self, now: Now) {
        (0..=u16::MAX).take(self.ways.len()).for_each(|node| self.review(ProcessId(node), now));
    }

    fn review(&mut self, node: ProcessId, now: Now) {
        let way = &mut self.ways[usize::from(node.0)];
        let via = way.choose(&self.paces, self.usual, now.steady_ms);
        if via != way.via {
            way.begin();
            if std::mem::replace(&mut way.via, via).is_some() {
                self.broken.push(node);
                self.changes += 1;
            }
        }
    }

    fn shun(&mut self, node: ProcessId, now: Now) {
        self.ways[usize::from(node.0)].shun();
        self.review(node, now);
    }

    pub fn handle_tick(&mut self, now: Now) {
        self.paces.iter_mut().for_each(|pace| pace.tick(now.steady_ms, self.usual));
        self.usual.review(&self.paces);
        for way in &mut self.ways {
            let [first, second] = &mut way.shunned_ticks;
            for ticks in [first, second, &mut way.closed_ticks].into_iter().chain(&mut way.outrun_ticks) {
                *ticks = ticks.saturating_sub(1);
            }
            if way.outrun_ticks == Some(0) {
                way.shun();
            }
        }
        self.review_all(now);
    }

    /// Returns whether a node has lost the only way that it has. If it has a forwarder, that one will tell of its end.
    pub fn handle_link_down(&mut self, now: Now, peer: ProcessId) -> bool {
        let Some(way) = self.ways.get_mut(usize::from(peer.0)) else { return true };
        if way.via.is_some() {
            self.broken.extend((std::mem::replace(&mut way.closed_ticks, SHUN_TICKS) == 0).then_some(peer));
            return false;
        }
        if way.pair.is_empty() {
            self.paces[usize::from(peer.0)].note_hangup();
            self.review_all(now);
        }
        true
    }

    /// For every answer to a ping. One that came in an envelope has already settled the matter.
    pub fn note_pong(&mut self, now: Now, node: ProcessId, sent_ms: Millis) {
        if let Some(way) = self.ways.get_mut(usize::from(node.0)).filter(|way| way.answers_ping(sent_ms)) {
            let took_ticks = now.steady_ms.saturating_sub(sent_ms).min(DOWN_MS) / TICK_MS;
            way.outrun_ticks.get_or_insert(OUTRUN_TICKS + took_ticks as u32);
        }
    }

    pub fn open(
        &mut self,
        now: Now,
        from: ProcessId,
        message: ForwardMessage,
        charter: &Charter,
    ) -> Vec<(Peer, Arrival)> {
        match message {
            ForwardMessage::Passed(bag) => {
                return bag
                    .envelopes()
                    .filter_map(|(end, body)| self.open_one(now, end.id, body, charter))
                    .collect();
            }
            ForwardMessage::Hangup(end) if self.via(Peer::from(end).id) == Some(from) => {
                let node = Peer::from(end).id;
                self.shun(node, now);
                return vec![(node.into(), Arrival::Closed)];
            }
            ForwardMessage::Echo(sent_ms) => {
                let pace = self.paces.get_mut(usize::from(from.0));
                pace.into_iter().for_each(|pace| pace.note_echo(sent_ms, now.steady_ms, &mut self.usual));
            }
            _ => {}
        }
        Vec::new()
    }

    #[inline]
    fn open_one(
        &mut self,
        now: Now,
        node: ProcessId,
        body: &[u8],
        charter: &Charter,
    ) -> Option<(Peer, Arrival)> {
        let opened = self.sealer.open(node, charter, body).filter(|it| it.label.session == self.session)?;
        let (way, label) = (self.ways.get_mut(usize::from(node.0))?, opened.label);
        let order = way.due.take(&label);
        let arrival = (order != Order::Repeat).then(|| opened.read());
        if let Some(Arrival::Message(Message::Health(HealthMessage::Pong { sent_ms: Some(ms), .. }))) =
            arrival
            && way.answers_ping(ms)
        {
            (way.pinged_ms, way.outrun_ticks) = (None, None);
        }
        // A node that has restarted repeats its numbers, and says that it has missed some.
        if label.way == way.number && (label.has_missed || order == Order::Leap) {
            self.shun(node, now);
        }
        Some((node.into(), arrival?))
    }

    /// Puts the messages for nodes in envelopes, where they have forwarders.
    pub fn wrap(&mut self, now: Now, charter: &Charter, out: &mut Outbox) {
        if self.ways.is_empty() {
            return;
        }
        let (session, now_ms, mut repeats) = (self.session, now.steady_ms, Vec::new());
        out.messages.retain(|(to, message)| {
            let Some(way) = self.ways.get_mut(usize::from(to.id.0)) else { return true };
            let is_probed =
                |it: &ProcessId| self.paces[usize::from(it.0)].probes(way.via == Some(*it), now_ms);
            self.probed.extend(way.pair.iter().copied().filter(is_probed));
            let Some(via) = way.via else { return true };
            if now_ms >= std::mem::replace(&mut way.used_ms, now_ms) + IDLE_WAY_MS {
                way.begin();
            }
            let label = Label {
                session,
                is_from_origin: true,
                way: way.number,
                serial: way.serial,
                has_missed: false,
            };
            self.sealer.seal(to.id, charter, label, message, |body| self.post.add(via.into(), *to, body));
            (way.serial, self.sent) = (way.serial + 1, self.sent + 1);
            if let Message::Health(HealthMessage::Ping { sent_ms: Some(sent_ms), .. }) = *message {
                match way.pinged_ms {
                    Some(pinged_ms) if pinged_ms < sent_ms => {
                        repeats.push((way.direct_ms, to.id, message.clone()))
                    }
                    _ => {
                        (way.pinged_ms, way.direct_ms) =
                            (Some(sent_ms), sent_ms + self.usual.overdue_ms() as Millis)
                    }
                }
            }
            false
        });
        self.ping_direct(repeats, now_ms, out);
        self.post.send(ForwardMessage::Pass, out);
        self.probed.drain(..).for_each(|forwarder| out.send(forwarder, ForwardMessage::Probe(now_ms)));
    }

    fn ping_direct(
        &mut self,
        mut pings: Vec<(Millis, ProcessId, Message)>,
        now_ms: Millis,
        out: &mut Outbox,
    ) {
        pings.sort_by_key(|(due_ms, ..)| *due_ms);
        for (due_ms, node, ping) in pings {
            let kept = if due_ms > now_ms { DIRECT_PINGS.burst / 2 } else { 0 };
            if self.ration.available(now_ms, DIRECT_PINGS) > kept {
                self.ration.charge(now_ms, DIRECT_PINGS, 1);
                self.ways[usize::from(node.0)].direct_ms = now_ms + DIRECT_AGAIN_MS;
                self.direct_pings += 1;
                out.send(node, ping);
            }
        }
    }
}
