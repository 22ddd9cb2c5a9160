//! From a wish to send, or an accepted socket, to an open link.
//!
//! After TLS the end that dialled says hello, and holds its messages until it is welcomed. Two listeners keep
//! one link between them. A hello replaces whatever link there was, since its sender has evidently lost that
//! one, with two exceptions:
//!
//! - Both have said hello and neither has been answered. The dial from the lower id wins.
//! - The hello is older than the greeting that opened the present link, so its sender has given it up.
//!
//! The losing connection is left for its dialler to close, so that it never looks like a failure, and
//! messages that waited for it move to the winner.

use std::net::SocketAddr;

use countersign_types::{Millis, Peer, ProcessId};
use mio::Token;
use mio::net::TcpStream;

use super::{Links, Slot};
use crate::connection::Connection;
use crate::greeting::{self, Greeting, Stamp};
use crate::link::{Link, Stage};
use crate::{LinkError, Refusal};

/// Covers the kernel's first repeat of a lost SYN. Its later repeats come too slowly to wait for.
const CONNECT_WITHIN_MS: Millis = 1_200;
/// For each answer that a dial waits for: the look-up's, TLS's and the welcome.
pub(super) const SET_UP_WITHIN_MS: Millis = 3_000;
/// Longer than a dialler waits, so that it is the one to give up.
const HELLO_WITHIN_MS: Millis = 3 * SET_UP_WITHIN_MS;
/// Enough for every node of a large cluster to dial at once. Beyond it the oldest stranger is dropped, so
/// that idle sockets cannot keep members out.
const MAX_STRANGERS: usize = 1024;
const MAX_GUESTS_PER_KEY: usize = 1024;

impl Links {
    /// Makes a link to hold messages for `to`, if it can be dialled.
    pub(super) fn plan_dial(&mut self, to: Peer) -> Option<Slot> {
        if to.guest != 0 || !greeting::listens(&self.charter, to.id) {
            return None;
        }
        let due = self.backoffs.get(&to).map_or(0, |backoff| backoff.until);
        let slot = self.table.insert(Link::new(Some(to), Stage::Waiting, due));
        self.routes.insert(to, slot);
        if due <= self.now {
            self.list_to_dial(slot);
        }
        Some(slot)
    }

    /// Lets a waiting link go ahead, unless it needs a redial and there is none. Each sweep asks again.
    pub(super) fn list_to_dial(&mut self, slot: Slot) {
        let link = &self.table[slot];
        let was_silent = link.peer.and_then(|peer| self.backoffs.get(&peer)).is_some_and(|b| b.was_silent);
        if !link.listed_to_read && (!was_silent || self.redials.take(self.now)) {
            self.list_to_read(slot);
        }
    }

    pub(super) fn dial(&mut self, slot: Slot, to: ProcessId) -> Result<(), LinkError> {
        let address = &self.charter.member(to).ok_or(LinkError::WrongKey)?.address;
        if let Ok(address) = address.parse() {
            return self.connect(slot, address);
        }
        self.resolver.ask(to, address);
        self.table[slot].enter(Stage::Resolving, self.now + SET_UP_WITHIN_MS);
        Ok(())
    }

    pub fn connect_resolved(&mut self) {
        while let Some((id, found)) = self.resolver.answer() {
            if let Some(&slot) = self.routes.get(&id.into())
                && self.table[slot].stage == Stage::Resolving
                && let Err(error) = found.map_err(LinkError::Io).and_then(|at| self.connect(slot, at))
            {
                self.close(slot, error);
            }
        }
    }

    fn connect(&mut self, slot: Slot, address: SocketAddr) -> Result<(), LinkError> {
        let (socket, session) = (TcpStream::connect(address)?, self.tls.dial(address.ip())?);
        let link = &mut self.table[slot];
        link.connection = Some(Box::new(Connection::new(socket, session, &self.registry, Token(slot))?));
        link.enter(Stage::Connecting, self.now + CONNECT_WITHIN_MS);
        Ok(())
    }

    pub fn accept(&mut self, socket: TcpStream) {
        if self.strangers.len() >= MAX_STRANGERS {
            self.close(self.strangers[0], LinkError::Replaced);
        }
        let token = Token(self.table.vacant_key());
        let session = self.tls.accept().map_err(LinkError::Tls);
        match session.and_then(|session| Connection::new(socket, session, &self.registry, token)) {
            Ok(connection) => {
                let mut link = Link::new(None, Stage::AwaitingHello, self.now + HELLO_WITHIN_MS);
                link.connection = Some(Box::new(connection));
                self.strangers.push_back(self.table.insert(link));
            }
            Err(error) => self.warn(None, &error),
        }
    }

    /// Says hello on a link that we dialled, once TLS has shown who answered.
    pub(super) fn say_hello(&mut self, slot: Slot) -> Result<(), LinkError> {
        let link = &mut self.table[slot];
        let Some(key) = link.connection.as_ref().and_then(|c| c.proven_key()) else { return Ok(()) };
        if self.charter.by_key(&key).map(Peer::from) != link.peer {
            return Err(LinkError::WrongKey);
        }
        self.stamp.serial += 1;
        link.enter(Stage::AwaitingWelcome, self.now + SET_UP_WITHIN_MS);
        let hello =
            Greeting::Hello { cluster: self.identity.cluster, listens: self.listens, stamp: self.stamp };
        link.greet(&hello, &mut self.buffers)
    }

    pub(super) fn handle_greeting(&mut self, slot: Slot, payload: &[u8]) -> Result<(), LinkError> {
        let link = &self.table[slot];
        match (link.stage, link.peer, Greeting::parse(payload)) {
            (Stage::AwaitingHello, _, Ok(Greeting::Hello { cluster, listens, stamp })) => {
                if cluster != self.identity.cluster {
                    return self.refuse(slot, Refusal::OtherCluster);
                }
                match self.identify(slot, listens) {
                    Ok(peer) => self.handle_hello(slot, peer, stamp),
                    Err(refusal) => self.refuse(slot, refusal),
                }
            }
            (Stage::AwaitingHello, _, Err(LinkError::Version(_))) => self.refuse(slot, Refusal::OtherVersion),
            (Stage::AwaitingWelcome, Some(peer), Ok(Greeting::Welcome { stamp })) => {
                self.open(slot, peer, stamp);
                Ok(())
            }
            (Stage::AwaitingWelcome, _, Ok(Greeting::Refused(refusal))) => Err(LinkError::Refused(refusal)),
            (_, _, Ok(_)) => Err(LinkError::Protocol("a greeting out of turn")),
            (_, _, Err(error)) => Err(error),
        }
    }

    /// Names the stranger on `slot` by the key that it proved.
    fn identify(&mut self, slot: Slot, listens: bool) -> Result<Peer, Refusal> {
        let key = self.table[slot].connection.as_ref().and_then(|c| c.proven_key());
        let id = greeting::admit(&self.charter, self.identity.id, &key.ok_or(Refusal::UnknownKey)?)?;
        if listens && id != self.identity.id && greeting::listens(&self.charter, id) {
            return Ok(id.into());
        }
        if self.routes.keys().filter(|peer| peer.id == id).count() >= MAX_GUESTS_PER_KEY {
            return Err(Refusal::TooManyGuests);
        }
        loop {
            self.last_guest = self.last_guest.checked_add(1).unwrap_or(1);
            let guest = Peer { id, guest: self.last_guest };
            if !self.routes.contains_key(&guest) {
                return Ok(guest);
            }
        }
    }

    fn handle_hello(&mut self, slot: Slot, peer: Peer, stamp: Stamp) -> Result<(), LinkError> {
        if let Some(&other) = self.routes.get(&peer) {
            let present = &self.table[other];
            let crossed = present.stage == Stage::AwaitingWelcome && self.identity.id < peer.id;
            if crossed || (present.is_open() && stamp.precedes(present.stamp)) {
                self.table[slot].stage = Stage::Parked;
                return Ok(());
            } else if present.is_open() {
                self.close(other, LinkError::Replaced);
            } else {
                self.table[slot].outgoing = self.table.remove(other).outgoing;
            }
        }
        self.strangers.retain(|&stranger| stranger != slot);
        self.routes.insert(peer, slot);
        self.open(slot, peer, stamp);
        self.stamp.serial += 1;
        self.table[slot].greet(&Greeting::Welcome { stamp: self.stamp }, &mut self.buffers)
    }

    fn open(&mut self, slot: Slot, peer: Peer, stamp: Stamp) {
        tracing::debug!(peer = self.charter.name(peer.id), guest = peer.guest, "link opened");
        if self.backoffs.remove(&peer).is_some_and(|backoff| backoff.was_silent) {
            self.redials.reward();
        }
        self.table[slot].open(peer, stamp, self.now);
    }

    fn refuse(&mut self, slot: Slot, refusal: Refusal) -> Result<(), LinkError> {
        self.warn(None, &LinkError::Refused(refusal));
        let link = &mut self.table[slot];
        link.stage = Stage::Parked;
        link.greet(&Greeting::Refused(refusal), &mut self.buffers)
    }
}
