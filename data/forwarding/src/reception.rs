//! A node's end. Its host gives it what forwarders send, and then all that the node says.
//!
//! Each origin is one guest of the node's, whichever forwarder it comes through. Answers take the newest way that it has used.

use std::collections::BTreeMap;

use countersign_types::wire::forward::ForwardMessage;
use countersign_types::{Charter, Identity, Millis, Now, Outbox, Peer, ProcessId};
use foldhash::HashMap;

use crate::Arrival;
use crate::envelope::{Due, Label, Order, Sealer};
use crate::limits::{FORGET_MS, ORIGINS_PER_KEY};
use crate::post::Post;

/// Links number their guests from 1 up.
const FIRST_GUEST: u32 = 1 << 31;

struct Origin {
    due: Due,
    heard_ms: Millis,
    /// The newest way's forwarder, and its name for the origin.
    via: Peer,
    end: Peer,
    /// For the next answer.
    label: Label,
}

pub struct Reception {
    sealer: Sealer,
    origins: BTreeMap<Peer, Origin>,
    /// By key and session.
    guests: HashMap<(ProcessId, u64), Peer>,
    last_guest: u32,
    post: Post,
}

impl Reception {
    pub fn new(identity: Identity) -> Self {
        let (origins, guests, post) = Default::default();
        Self { sealer: Sealer::new(identity, false), origins, guests, last_guest: 0, post }
    }

    pub fn open(
        &mut self,
        now: Now,
        via: Peer,
        message: ForwardMessage,
        charter: &Charter,
    ) -> Vec<(Peer, Arrival)> {
        match message {
            ForwardMessage::Passed(bag) => bag
                .envelopes()
                .filter_map(|(end, body)| self.open_one(now, [via, end], body, charter))
                .collect(),
            ForwardMessage::Hangup(end) => self.closed(|it| it.via == via && it.end == end.into()),
            _ => Vec::new(),
        }
    }

    #[inline]
    fn open_one(
        &mut self,
        now: Now,
        [via, end]: [Peer; 2],
        body: &[u8],
        charter: &Charter,
    ) -> Option<(Peer, Arrival)> {
        let opened = self.sealer.open(end.id, charter, body)?;
        let Label { session, way, .. } = opened.label;
        let label = Label { session, is_from_origin: false, way, serial: 0, has_missed: false };
        let guest = self.guests.get(&(end.id, session)).copied().or_else(|| self.admit(end.id, session))?;
        let new = || Origin { due: Due::default(), heard_ms: 0, via, end, label };
        let origin = self.origins.entry(guest).or_insert_with(new);
        let order = origin.due.take(&opened.label);
        if order == Order::Repeat {
            return None;
        }
        origin.heard_ms = now.steady_ms;
        if way > origin.label.way {
            origin.label = label;
        }
        if way == origin.label.way {
            (origin.via, origin.end) = (via, end);
            origin.label.has_missed |= order == Order::Leap;
        }
        Some((guest, opened.read()))
    }

    /// An origin that finds no room goes direct.
    #[cold]
    fn admit(&mut self, id: ProcessId, session: u64) -> Option<Peer> {
        let of_key = self.origins.range(Peer::from(id)..=Peer { id, guest: u32::MAX }).count();
        self.last_guest = (self.last_guest + 1) % FIRST_GUEST;
        let guest =
            Some(Peer { id, guest: FIRST_GUEST + self.last_guest }).filter(|_| of_key < ORIGINS_PER_KEY)?;
        self.guests.insert((id, session), guest);
        Some(guest)
    }

    /// A forwarder cannot tell of its own router's end. Other origins will come by another way.
    pub fn handle_link_down(&mut self, peer: Peer) -> Vec<(Peer, Arrival)> {
        self.closed(|it| it.via == peer && it.end.id == peer.id)
    }

    fn closed(&self, is_closed: impl Fn(&Origin) -> bool) -> Vec<(Peer, Arrival)> {
        self.origins
            .iter()
            .filter(|(_, it)| is_closed(it))
            .map(|(&guest, _)| (guest, Arrival::Closed))
            .collect()
    }

    /// Forgets the origins that have long been silent.
    pub fn handle_tick(&mut self, now: Now) -> Vec<(Peer, Arrival)> {
        let silent = self.origins.extract_if(.., |_, it| now.steady_ms >= it.heard_ms + FORGET_MS);
        let forget = |(guest, origin): (Peer, Origin)| {
            self.guests.remove(&(guest.id, origin.label.session));
            (guest, Arrival::Closed)
        };
        silent.map(forget).collect()
    }

    /// Puts the messages for its origins in envelopes.
    pub fn wrap(&mut self, charter: &Charter, out: &mut Outbox) {
        if self.origins.is_empty() {
            return;
        }
        out.messages.retain(|(to, message)| {
            let Some(origin) = (to.guest >= FIRST_GUEST).then(|| self.origins.get_mut(to)).flatten() else {
                return true;
            };
            self.sealer.seal(to.id, charter, origin.label, message, |body| {
                self.post.add(origin.via, origin.end, body)
            });
            origin.label.serial += 1;
            false
        });
        self.post.send(ForwardMessage::Pass, out);
    }
}
