//! How links tell the [seats](crate::seats) of their diallers apart.
//!
//! The lowest bits of a peer's `guest` are the seat. That is the other end's on a guest's link, and this end's on a link that
//! several loops share. Routes go by the other bits.

use countersign_types::{LinkEvent, Peer, ProcessId, Role};

use super::{Input, Links, Slot};
use crate::LinkError;
use crate::limits::{SEATS, max_guests};

pub(crate) fn seat_of(peer: Peer) -> usize {
    peer.guest as usize % SEATS
}

pub(crate) fn without_seat(peer: Peer) -> Peer {
    Peer { guest: peer.guest - seat_of(peer) as u32, ..peer }
}

/// A link's peer at each seat but the first, of those that have their bits set.
pub(super) fn further_seats(peer: Peer, seats: u16) -> impl Iterator<Item = Peer> {
    let taken = (1..SEATS as u32).filter(move |seat| seats & 1 << seat != 0);
    taken.map(move |seat| Peer { guest: peer.guest + seat, ..peer })
}

impl Links {
    /// Lets several loops use these links.
    pub fn share(&mut self) {
        self.is_shared = true;
    }

    /// What the key has sent that lies in the mail of shared links.
    pub fn unclaimed_bytes(&mut self, id: ProcessId) -> &mut usize {
        &mut self.account(id).unclaimed_bytes
    }

    /// Names the sender of a message that has come with this seat. A new one is announced like a new link.
    pub(super) fn seated(
        &mut self,
        slot: Slot,
        (peer, seat): (Peer, u8),
        deliver: &mut impl FnMut(Peer, Input),
    ) -> Result<Peer, LinkError> {
        let (from, link) = (Peer { guest: peer.guest + u32::from(seat), ..peer }, &mut self.table[slot]);
        if seat == 0 || link.heard_seats & 1 << seat != 0 {
            return Ok(from);
        }
        if !self.is_shared {
            let account = self.accounts.get_mut(&peer.id).expect("an open link's key has an account");
            if peer.guest == 0 || self.charter.role(peer.id) != Some(Role::Router) {
                return Err(LinkError::Protocol("a seat on a link that no router has dialled"));
            } else if account.guests + account.further_seats >= max_guests(Role::Router) {
                return Err(LinkError::Protocol("more seats than one key may have"));
            }
            account.further_seats += 1;
        }
        link.heard_seats |= 1 << seat;
        link.build.into_iter().for_each(|build| deliver(from, Input::Event(LinkEvent::Opened(build))));
        Ok(from)
    }
}
