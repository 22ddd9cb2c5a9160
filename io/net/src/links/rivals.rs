//! Notices a key that two processes use at once, and keeps the link for the one at the member's address.
//!
//! A process that has restarted or moved opens a new link while its old one may still look open. But only a process
//! that runs answers a probe afterwards. Each process names itself in its greeting by a number that it drew at its start.
//!
//! A hello is taken at its word unless its sender started with another address than the charter now gives it, or two
//! hosts have used the key. Then it is refused, and a dial finds out who is at the address. If no one is, any may come.

use std::net::IpAddr;

use countersign_types::{Hash, LinkEvent, Peer, Role};

use super::{Links, Slot};
use crate::limits::*;
use crate::link::Link;
use crate::{LinkError, greeting};

/// A process, by the number that it drew, and its host.
pub(super) type User = (u64, IpAddr);

fn user(link: &Link) -> Option<User> {
    Some((link.stamp.boot, link.connection.as_ref()?.address.ip().to_canonical()))
}

impl Links {
    fn is_in_doubt(&self, peer: Peer, place: Hash) -> bool {
        place != greeting::place(&self.charter, peer.id)
            || self.accounts.get(&peer.id).is_some_and(|account| account.is_contested)
    }

    /// Whether a listener's hello may open its link. If not, this sets about finding the process that may.
    pub(super) fn may_move_in(&mut self, peer: Peer, (boot, place): (u64, Hash)) -> bool {
        let resident = self.accounts.get(&peer.id).and_then(|account| account.resident);
        let resident = resident.filter(|it| it.1 == greeting::place(&self.charter, peer.id)).map(|it| it.0);
        if !self.is_in_doubt(peer, place) || resident == Some(boot) {
            return true;
        }
        let present = self.routes.get(&peer).copied().filter(|&slot| self.table[slot].is_open());
        match present.map(|slot| (slot, self.table[slot].stamp.boot)) {
            Some((_, present)) if present == boot => return true,
            Some((slot, present)) if resident == Some(present) => {
                self.table[slot].wants_probe = true;
                self.list_to_write(slot);
            }
            Some((slot, _)) => self.close(slot, LinkError::Replaced),
            None if self.retries.get(&peer).is_some_and(|retry| retry.failures > 0) => return true,
            None => {}
        }
        if !self.routes.contains_key(&peer) {
            self.plan_dial(peer);
        }
        false
    }

    /// To be called for a hello that has been accepted.
    pub(super) fn believe(&mut self, peer: Peer, (boot, place): (u64, Hash)) {
        if peer.guest == 0 && !self.is_in_doubt(peer, place) {
            self.account(peer.id).resident = Some((boot, place));
        }
    }

    /// To be called for a link that has just opened.
    pub(super) fn note_user(&mut self, slot: Slot, peer: Peer) -> Option<LinkEvent> {
        let (boot, host) = user(&self.table[slot])?;
        if peer.guest == 0 {
            // A node or an approver has one link, which two processes with its key would take from each other.
            let account = self.account(peer.id);
            let [before, last] = &mut account.users;
            let rival = last.filter(|last| last.0 != boot);
            let has_returned = rival.is_some() && before.is_some_and(|before| before.0 == boot);
            (*before, *last) = (rival.or(*before), Some((boot, host)));
            let (_, other) = rival.filter(|_| has_returned)?;
            if other != host && !std::mem::replace(&mut account.is_contested, true) {
                account.resident = None;
            }
            return Some(LinkEvent::KeyShared([host, other]));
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
    /// To be called when it has been heard. That proves nothing, since a kernel goes on sending a dead process's last bytes.
    pub(super) fn suspect_rival(&mut self) {
        if let Some((other, _)) =
            self.rival.take_if(|(_, since)| self.heard_at >= *since + SUCCEEDED_WITHIN_MS)
        {
            (self.likely_rival, self.wants_probe) = (Some(other), true);
        }
    }

    /// To be called when it has answered a probe.
    pub(super) fn take_rival(&mut self) -> Option<(Peer, LinkEvent)> {
        let other = self.likely_rival.take_if(|_| !self.wants_probe)?;
        Some((self.peer?, LinkEvent::KeyShared([user(self)?.1, other])))
    }
}
