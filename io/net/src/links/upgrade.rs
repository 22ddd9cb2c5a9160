//! What links do about an upgrade: they keep new things from the release before, and announce them to this one.
//!
//! Processes learn at different moments that operators have signed. One that has yet to may be sent a new kind of entry, and
//! would store it in a folder that the release before still opens. So a word of the signing goes ahead of every such message.

use countersign_types::wire::Protocol;
use countersign_types::{Feature, LinkEvent, Message, Peer, Role};

use super::{Links, Slot};

impl Links {
    /// Whether the message may be queued on this link next.
    pub(super) fn clear_to_send(&mut self, slot: Slot, protocol: Protocol, message: &Message) -> bool {
        if protocol == Protocol::NEWEST {
            // It may pass on what it was sent.
            if self.has_heard_of_upgrade || self.charter.has(Feature::NewestProtocol) {
                self.table[slot].outgoing.announce_upgrade();
            }
            return true;
        }
        protocol.carries(message, &self.charter)
    }

    /// Only the roles whose messages are stored are believed. A liar among them closes the way back, as it could anyway by
    /// sending a new kind. Its word switches nothing on, and cuts no one off.
    pub(super) fn hear_of_upgrade(&mut self, from: Peer) -> Option<LinkEvent> {
        let is_news = !self.has_heard_of_upgrade
            && !self.charter.has(Feature::NewestProtocol)
            && matches!(self.charter.role(from.id), Some(Role::Node | Role::Router | Role::Approver));
        self.has_heard_of_upgrade |= is_news;
        is_news.then_some(LinkEvent::Upgraded)
    }
}
