//! Notices a key that two processes use at once.
//!
//! A process that has restarted or moved opens a new link while its old one may still look open. But only a process
//! that runs is heard again afterwards. Each process names itself in its greeting by a number that it drew at its start.

use std::net::IpAddr;

use countersign_types::{LinkEvent, Peer, Role};

use super::{Links, Slot};
use crate::limits::*;
use crate::link::Link;

/// A process, by the number that it drew, and its host.
pub(super) type User = (u64, IpAddr);

fn user(link: &Link) -> Option<User> {
    Some((link.stamp.boot, link.connection.as_ref()?.address.ip().to_canonical()))
}

impl Links {
    /// To be called for a link that has just opened.
    pub(super) fn note_user(&mut self, slot: Slot, peer: Peer) -> Option<LinkEvent> {
        let (boot, host) = user(&self.table[slot])?;
        if peer.guest == 0 {
            // A node or an approver has one link, which two processes with its key would take from each other.
            let [before, last] = &mut self.account(peer.id).users;
            let rival = last.filter(|last| last.0 != boot);
            let has_returned = rival.is_some() && before.is_some_and(|before| before.0 == boot);
            (*before, *last) = (rival.or(*before), Some((boot, host)));
            return rival.filter(|_| has_returned).map(|(_, other)| LinkEvent::KeyShared([host, other]));
        }
        // Programs on one host may share a key, as embedded clients and operators' commands do.
        let may_share =
            matches!(self.charter.role(peer.id), Some(Role::Router | Role::Reader | Role::Observer));
        for (_, link) in &mut self.table {
            let is_rival =
                |(other_boot, other_host)| other_boot != boot && (other_host != host || !may_share);
            if link.is_open()
                && link.peer.is_some_and(|it| it.id == peer.id)
                && user(link).is_some_and(is_rival)
            {
                link.rival.get_or_insert((host, self.now));
            }
        }
        None
    }
}

impl Link {
    /// To be called when it has been heard.
    pub(super) fn take_rival(&mut self) -> Option<(Peer, LinkEvent)> {
        let (other, _) = self.rival.take_if(|(_, since)| self.heard_at >= *since + SUCCEEDED_WITHIN_MS)?;
        Some((self.peer?, LinkEvent::KeyShared([user(self)?.1, other])))
    }
}
