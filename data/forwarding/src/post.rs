//! Gathers a turn's envelopes into one message for each link.

use countersign_types::wire::Packed;
use countersign_types::wire::forward::{Envelope, ForwardMessage};
use countersign_types::{Outbox, Peer};
use foldhash::HashMap;

use crate::limits::FULL_BYTES;

#[derive(Default)]
pub struct Post {
    bags: Vec<(Peer, Packed<Envelope>)>,
    /// Each link's last bag.
    places: HashMap<Peer, usize>,
}

impl Post {
    #[inline]
    pub fn add(&mut self, link: Peer, end: Peer, body: &[u8]) {
        let place = self.places.entry(link).or_insert(usize::MAX);
        if self.bags.get(*place).is_none_or(|(_, bag)| bag.bytes().len() >= FULL_BYTES) {
            *place = self.bags.len();
            self.bags.push((link, Packed::reused()));
        }
        self.bags[*place].1.push_envelope(end, body);
    }

    pub fn links(&self) -> impl Iterator<Item = Peer> {
        self.bags.iter().map(|(link, _)| *link)
    }

    pub fn send(&mut self, message: fn(Packed<Envelope>) -> ForwardMessage, out: &mut Outbox) {
        self.places.clear();
        self.bags.drain(..).for_each(|(link, bag)| out.send(link, message(bag)));
    }
}
