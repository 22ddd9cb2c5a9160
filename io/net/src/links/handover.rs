//! How a guest's link passes from a node's loop to its [carrier](crate::carrier).

use std::sync::Arc;

use countersign_types::{Charter, Identity, Peer, Role};
use mio::Token;

use super::Links;
use crate::LinkError;
use crate::link::Link;

impl Links {
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Peers then take both for one process, and not for two that share a key.
    pub fn speak_for(&mut self, main: &Self) {
        (self.stamp.boot, self.place) = (main.stamp.boot, main.place);
        self.max_held_bytes = *crate::limits::HELD_BYTES.start();
    }

    /// Takes the link out of this loop without closing it.
    pub fn give_up(&mut self, guest: Peer) -> Option<Link> {
        let slot = *self.routes.get(&guest)?;
        let mut link = self.remove(slot);
        self.registry.deregister(&mut link.connection.as_mut()?.stream.socket).ok()?;
        Some(link)
    }

    /// Each node has one such link, so its earlier one is closed. The link has proved its key under the `charter`, or one before.
    pub fn take_over(&mut self, mut link: Link, charter: &Arc<Charter>) {
        self.adopt(charter);
        let owner = link.stream().and_then(|it| charter.by_key(&it.proven_key()?));
        let is_node = |it: &Peer| Some(it.id) == owner && charter.role(it.id) == Some(Role::Node);
        let Some(peer) = link.peer.filter(is_node) else { return };
        let earlier = self.routes.iter().find(|(other, _)| other.id == peer.id && other.guest != 0);
        if let Some((_, &slot)) = earlier {
            self.close(slot, LinkError::Replaced);
        }
        let token = Token(self.table.vacant_key());
        if link.connection.as_mut().is_none_or(|it| it.stream.register(&self.registry, token).is_err()) {
            return;
        }
        (link.listed_to_read, link.listed_to_write, link.counted_bytes) = (false, false, 0);
        (link.spaced, link.congestion, link.behind_since, link.rival) = Default::default();
        link.hear(self.now);
        let slot = self.table.insert(link);
        self.route(peer, Role::Node, slot);
        self.list_to_read(slot);
        self.list_to_write(slot);
    }
}
