//! From a wish to send, or an accepted socket, to an open link.
//!
//! After TLS the end that dialled says hello, and holds its messages until it is welcomed. Two listeners keep
//! one link between them. A hello replaces whatever link there was, since its sender has evidently lost that
//! one, with two exceptions:
//!
//! - Both have said hello and neither has been answered. The dial from the lower id wins.
//! - The hello is older than the greeting that opened the present link, so its sender has given it up.
//!
//! Nor does a hello displace the process at the member's address. See `rivals`.
//!
//! The losing connection is left for its dialler to close, so that it never looks like a failure, and
//! messages that waited for it move to the winner.

use std::net::SocketAddr;

use countersign_types::wire::Protocol;
use countersign_types::wire::policy::Channel;
use countersign_types::{Build, ClusterId, LinkEvent, Peer, ProcessId, Role};
use mio::Token;
use mio::net::TcpStream;

use super::{Links, Slot};
use crate::greeting::{self, Greeting, Stamp};
use crate::limits::*;
use crate::link::{Connection, Link, Stage};
use crate::{LinkError, Refusal, Stream};

impl Links {
    /// Makes a link to hold messages for `to`, if it can be dialled.
    pub(super) fn plan_dial(&mut self, to: Peer) -> Option<Slot> {
        let is_forwarder = || self.charter.member(to.id).is_some_and(|member| !member.address.is_empty());
        let may_dial =
            |role| greeting::listens(role) || ([role, self.role] == [Role::Router; 2] && is_forwarder());
        let role = self.charter.role(to.id).filter(|&role| to.guest == 0 && may_dial(role))?;
        let due = self.retries.get(&to).map_or(0, |retry| retry.until);
        let slot = self.table.insert(Link::new(Stage::Waiting, due));
        self.route(to, role, slot);
        if due <= self.now {
            self.list_to_dial(slot);
        }
        Some(slot)
    }

    /// Lets a waiting link go ahead, unless it needs a redial and there is none. Each sweep asks again.
    pub(super) fn list_to_dial(&mut self, slot: Slot) {
        let link = &self.table[slot];
        let was_silent =
            link.peer.and_then(|peer| self.retries.get(&peer)).is_some_and(|retry| retry.was_silent);
        if !link.listed_to_read && (!was_silent || self.redials.take(self.now, REDIALS, 1)) {
            self.list_to_read(slot);
        }
    }

    pub(super) fn dial(&mut self, slot: Slot, to: ProcessId) -> Result<(), LinkError> {
        let name = &self.charter.member(to).ok_or(LinkError::WrongKey)?.address;
        let addresses = self.resolver.addresses(name, self.now)?;
        self.table[slot].enter(Stage::Resolving, self.now + SET_UP_WITHIN_MS);
        if addresses.is_empty() { Ok(()) } else { self.connect_to_any(slot, addresses) }
    }

    pub fn connect_resolved(&mut self) {
        let names = self.charter.serving().map(|(_, member)| member.address.as_str());
        self.resolver.learn(names.filter(|name| !name.is_empty()), self.now);
        while let Some((name, found)) = self.resolver.answer() {
            let named = self.charter.serving().filter(|(_, member)| member.address == name);
            let mut slots = named.filter_map(|(id, _)| self.routes.get(&id.into()).copied());
            let waiting = slots.find(|&slot| self.table[slot].stage == Stage::Resolving);
            drop(slots);
            if let Some(slot) = waiting
                && let Err(error) =
                    found.map_err(LinkError::Io).and_then(|found| self.connect_to_any(slot, found))
            {
                self.close(slot, error);
            }
        }
    }

    fn connect_to_any(&mut self, slot: Slot, mut addresses: Vec<SocketAddr>) -> Result<(), LinkError> {
        addresses.reverse();
        self.table[slot].untried = addresses;
        self.connect_to_next(slot, LinkError::Closed)
    }

    /// Returns the last error if no address is left.
    fn connect_to_next(&mut self, slot: Slot, mut error: LinkError) -> Result<(), LinkError> {
        while let Some(address) = self.table[slot].untried.pop() {
            match self.connect(slot, address) {
                Ok(()) => return Ok(()),
                Err(failure) => error = failure,
            }
        }
        Err(error)
    }

    fn connect(&mut self, slot: Slot, address: SocketAddr) -> Result<(), LinkError> {
        let stream = Stream::dialled(TcpStream::connect(address)?, self.tls.dial(address.ip())?)?;
        let connection = self.register(stream, address, slot)?;
        let link = &mut self.table[slot];
        (link.connection, link.incoming) = (Some(connection), Default::default());
        link.enter(Stage::Connecting, self.now + CONNECT_WITHIN_MS);
        Ok(())
    }

    fn register(&self, mut stream: Stream, address: SocketAddr, slot: Slot) -> Result<Connection, LinkError> {
        stream.socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream.socket).set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
        stream.register(&self.registry, Token(slot))?;
        Ok(Connection { stream, address })
    }

    /// Closes a link whose connection has failed, unless it is a dial with another address to try.
    pub(super) fn fail(&mut self, slot: Slot, error: LinkError) {
        if let Err(error) = self.connect_to_next(slot, error) {
            self.close(slot, error);
        }
    }

    pub fn max_strangers(&self) -> usize {
        (self.spare_descriptors / 2).clamp(2, MAX_STRANGERS)
    }

    pub fn accept(&mut self, socket: TcpStream, address: SocketAddr) {
        let is_mute = |link: &Link| link.stream().is_some_and(|it| it.traffic_bytes == 0) && !link.can_read();
        while self.strangers.count() >= self.max_strangers()
            && let Some(slot) = self.strangers.least_wanted(|slot| is_mute(&self.table[slot]))
        {
            self.warn(None, "more connections wait to prove a key than there is room for");
            self.close(slot, LinkError::Replaced);
        }
        let stream = Stream::accepted(socket, Some(self.tls.server.clone()));
        match stream.and_then(|stream| self.register(stream, address, self.table.vacant_key())) {
            Ok(connection) => {
                let mut link = Link::new(Stage::AwaitingHello, self.now + HELLO_WITHIN_MS);
                link.connection = Some(connection);
                self.strangers.add(address.ip(), self.table.insert(link));
            }
            Err(error) => self.warn(None, &error),
        }
    }

    /// Says hello on a link that we dialled, once TLS has shown who answered.
    pub(super) fn say_hello(&mut self, slot: Slot) -> Result<(), LinkError> {
        let link = &mut self.table[slot];
        let Some(key) = link.stream().and_then(Stream::proven_key) else { return Ok(()) };
        if self.charter.by_key(&key).map(Peer::from) != link.peer {
            return Err(LinkError::WrongKey);
        }
        self.stamp.serial += 1;
        link.enter(Stage::AwaitingWelcome, self.now + SET_UP_WITHIN_MS);
        let (cluster, listens, stamp) = (self.identity.cluster, self.listens, self.stamp);
        link.greet(&Greeting::Hello { cluster, listens, stamp, build: Build::THIS, place: self.place })
    }

    /// Returns who is at the other end, if the greeting opens the link or comes under a key that has been replaced.
    pub(super) fn handle_greeting(
        &mut self,
        slot: Slot,
        payload: &[u8],
    ) -> Result<Option<(Peer, LinkEvent)>, LinkError> {
        let link = &self.table[slot];
        match (link.stage, link.peer, Greeting::parse(payload)) {
            (
                Stage::AwaitingHello,
                _,
                Ok((Greeting::Hello { cluster, listens, stamp, build, place }, protocol)),
            ) => {
                let (peer, role) = match self.identify(slot, cluster, listens) {
                    Ok(identified) => identified,
                    Err(refusal) => {
                        let is_former = matches!(refusal, Refusal::RetiredKey | Refusal::ReplacedKey);
                        let key =
                            self.table[slot].stream().and_then(Stream::proven_key).filter(|_| is_former);
                        let owner = key.and_then(|key| greeting::former_owner(&self.charter, &key));
                        return self
                            .refuse(slot, refusal)
                            .map(|()| owner.map(|id| (id.into(), LinkEvent::ReplacedKey)));
                    }
                };
                if peer.guest == 0 && !self.may_move_in(peer, (stamp.boot, place)) {
                    return self.refuse(slot, Refusal::Elsewhere).map(|()| None);
                }
                if !self.take_route(slot, peer, role, stamp) {
                    self.table[slot].stage = Stage::Parked;
                    return Ok(None);
                }
                self.believe(peer, (stamp.boot, place));
                self.stamp.serial += 1;
                let welcome = Greeting::Welcome { stamp: self.stamp, build: Build::THIS };
                self.table[slot].greet(&welcome)?;
                self.open(slot, peer, (stamp, build), protocol)
            }
            (Stage::AwaitingHello, _, Err(LinkError::Version(_))) => {
                self.refuse(slot, Refusal::OtherVersion).map(|()| None)
            }
            (Stage::AwaitingWelcome, Some(peer), Ok((Greeting::Welcome { stamp, build }, protocol))) => {
                if let Some((member, connection)) = self.charter.member(peer.id).zip(link.connection.as_ref())
                {
                    self.resolver.prefer(&member.address, connection.address);
                }
                self.refusals.remove(&peer.id);
                self.account(peer.id).resident = Some((stamp.boot, greeting::place(&self.charter, peer.id)));
                self.open(slot, peer, (stamp, build), protocol)
            }
            (Stage::AwaitingWelcome, peer, Ok((Greeting::Refused(refusal), _))) => {
                self.refusals.extend(peer.map(|peer| (peer.id, refusal)));
                Err(LinkError::Refused(refusal))
            }
            (_, _, Ok(_)) => Err(LinkError::Protocol("a greeting out of turn")),
            (_, _, Err(error)) => Err(error),
        }
    }

    /// Names the stranger on `slot` by the key that it proved.
    fn identify(&mut self, slot: Slot, cluster: ClusterId, listens: bool) -> Result<(Peer, Role), Refusal> {
        if cluster != self.identity.cluster {
            return Err(Refusal::OtherCluster);
        }
        let key = self.table[slot].stream().and_then(Stream::proven_key);
        let (id, role) = greeting::admit(&self.charter, self.role, &key.ok_or(Refusal::UnknownKey)?)?;
        if listens && id != self.identity.id && greeting::listens(role) {
            return Ok((id.into(), role));
        }
        if !self.has_room_for_guest(id, role) {
            return Err(Refusal::TooManyGuests);
        }
        loop {
            self.last_guest = self.last_guest.checked_add(SEATS as u32).unwrap_or(SEATS as u32);
            let guest = Peer { id, guest: self.last_guest };
            if !self.routes.contains_key(&guest) {
                return Ok((guest, role));
            }
        }
    }

    /// A few descriptors are kept for each key. Further guests share those that strangers leave, and no key gets
    /// more than half.
    fn has_room_for_guest(&self, id: ProcessId, role: Role) -> bool {
        let guests = self.accounts.get(&id).map_or(0, |account| account.guests);
        let shared = self.spare_descriptors.saturating_sub(self.max_strangers());
        let further =
            self.accounts.values().map(|account| account.guests.saturating_sub(DESCRIPTORS_PER_MEMBER));
        guests < DESCRIPTORS_PER_MEMBER
            || (guests < max_guests(role).min(shared / 2) && further.sum::<usize>() < shared)
    }

    /// Makes the stranger on `slot` the peer's link, unless the present one wins.
    fn take_route(&mut self, slot: Slot, peer: Peer, role: Role, stamp: Stamp) -> bool {
        if let Some(&other) = self.routes.get(&peer) {
            let present = &self.table[other];
            let crossed = present.stage == Stage::AwaitingWelcome && self.identity.id < peer.id;
            if crossed || (present.is_open() && stamp.precedes(present.stamp)) {
                return false;
            } else if present.is_open() {
                self.close(other, LinkError::Replaced);
            } else {
                self.table[slot].early = self.remove(other).early;
            }
        }
        if let Some(connection) = &self.table[slot].connection {
            self.strangers.remove(connection.address.ip(), slot);
        }
        self.route(peer, role, slot);
        true
    }

    fn open(
        &mut self,
        slot: Slot,
        peer: Peer,
        (stamp, build): (Stamp, Build),
        protocol: Protocol,
    ) -> Result<Option<(Peer, LinkEvent)>, LinkError> {
        tracing::debug!(peer = self.charter.name(peer.id), guest = peer.guest, %protocol, "link opened");
        if self.retries.remove(&peer).is_some_and(|retry| retry.was_silent) {
            self.redials.refund(REDIALS_PER_OPENED_LINK);
        }
        let from = self.charter.role(peer.id).ok_or(LinkError::WrongKey)?;
        let link = &mut self.table[slot];
        link.open(stamp, Channel { from, to: self.role, protocol }, self.now);
        (link.untried, link.early_bytes, link.build) = (Vec::new(), 0, Some(build));
        for (seat, message) in std::mem::take(&mut link.early) {
            self.table[slot].outgoing.used_seats |= 1 << seat;
            self.encode(slot, protocol, seat, &message);
        }
        Ok(Some((peer, LinkEvent::Opened(build))))
    }

    fn refuse(&mut self, slot: Slot, refusal: Refusal) -> Result<(), LinkError> {
        self.warn(None, LinkError::Refused(refusal));
        let link = &mut self.table[slot];
        link.stage = Stage::Parked;
        link.greet(&Greeting::Refused(refusal))
    }
}
