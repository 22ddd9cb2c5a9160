//! All of a process's links. This file routes messages to them and closes them; `opening` dials and
//! accepts, `traffic` reads and writes, and `accounts` holds each key to its share.
//!
//! A turn touches only the links on its work lists. The one pass over all links is [`Links::sweep`], a few
//! times a second.

mod accounts;
mod handover;
mod opening;
mod rivals;
mod seats;
mod spacing;
mod timing;
mod traffic;
mod upgrade;

use std::collections::VecDeque;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countersign_types::machine::TICK_MS;
use countersign_types::rate::Bucket;
use countersign_types::wire::{Lane, Protocol};
use countersign_types::{Charter, Identity, LinkEvent, Message, Millis, Peer, ProcessId, Role, codec};
use foldhash::HashMap;
use mio::{Registry, Waker};
use slab::Slab;

use self::accounts::{Account, Stopwatch};
use self::seats::further_seats;
pub(crate) use self::seats::{seat_of, without_seat};
pub(crate) use self::spacing::Spaced;
use self::spacing::Spacing;
pub(crate) use self::timing::Timing;
use crate::greeting::{self, Stamp};
use crate::limits::*;
use crate::link::{Link, Stage};
use crate::resolver::Resolver;
use crate::strangers::Strangers;
use crate::tls::Tls;
use crate::{LinkError, descriptors};

/// An index into the table of links, and the token of that link's socket. A work list may hold a stale one,
/// which at worst makes another link look for work and find none.
type Slot = usize;

/// What links have for the machine.
pub(crate) enum Input {
    Message(Message),
    Event(LinkEvent),
}

/// When a peer may be dialled again.
#[derive(Clone, Copy, Default)]
struct Retry {
    failures: u32,
    until: Millis,
    /// The last link went unanswered, so the next is one of the [`REDIALS`].
    was_silent: bool,
}

pub(crate) struct Links {
    identity: Identity,
    role: Role,
    charter: Arc<Charter>,
    has_heard_of_upgrade: bool,
    listens: bool,
    is_shared: bool,
    /// As of its start.
    place: countersign_types::Hash,
    tls: Tls,
    registry: Registry,
    pub resolver: Resolver,
    /// Of our latest greeting.
    stamp: Stamp,
    last_guest: u32,
    /// The time by which links judge their peers. See [`Links::advance`].
    now: Millis,
    /// The true time, by which keys earn their shares.
    steady_ms: Millis,
    /// How long before that the last turn began.
    turn_ms: Millis,
    /// The part of that which was no wait.
    worked_ms: Millis,
    warnings: Bucket,

    table: Slab<Link>,
    /// The one link that carries each peer's messages, open or not.
    routes: HashMap<Peer, Slot>,
    retries: HashMap<Peer, Retry>,
    redials: Bucket,
    strangers: Strangers<Slot>,

    accounts: HashMap<ProcessId, Account>,
    /// The keys that have been read in this turn.
    readers: Vec<ProcessId>,
    stopwatch: Stopwatch,
    /// What all links together may hold.
    pub max_held_bytes: usize,
    /// The members that refused this process when they last answered its dial, and why.
    pub refusals: std::collections::BTreeMap<ProcessId, crate::Refusal>,
    needed_descriptors: usize,
    /// For strangers, and for guests beyond the few that are kept for each key.
    spare_descriptors: usize,

    /// Links that are not open and have a step to take. Steps cost public-key work, so they are rationed.
    to_set_up: VecDeque<Slot>,
    to_dial: VecDeque<Slot>,
    to_read: VecDeque<Slot>,
    to_write: VecDeque<Slot>,
    pub spacing: Spacing,
    pub timing: Timing,
    /// This round's number, and the links that have been read in it.
    round: u32,
    heard_links: u32,
    /// Links with something to read, whose keys have spent their shares.
    deferred: Vec<Slot>,
    /// Links whose loss the machine has not yet been told of.
    pub lost: Vec<(Peer, LinkError)>,

    /// What the link that is being read has sent, decrypted.
    plain: Vec<u8>,
}

impl Links {
    pub fn new(
        identity: Identity,
        charter: Arc<Charter>,
        listens: bool,
        registry: Registry,
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        // A process that the charter does not list is refused by every other, whatever it takes itself for.
        let role = charter.member(identity.id).map_or(Role::Observer, |member| member.role);
        let needed_descriptors = descriptors::needed(&charter, role);
        descriptors::raise_limit(needed_descriptors);
        Ok(Self {
            place: greeting::place(&charter, identity.id),
            tls: Tls::new(&identity.key).map_err(io::Error::other)?,
            identity,
            role,
            charter,
            has_heard_of_upgrade: false,
            listens,
            is_shared: false,
            registry,
            resolver: Resolver::new(waker),
            stamp: Stamp { boot: getrandom::u64().map_err(io::Error::other)?, serial: 0 },
            last_guest: 0,
            now: 0,
            steady_ms: 0,
            turn_ms: 0,
            worked_ms: 0,
            warnings: Bucket::default(),
            table: Slab::new(),
            routes: HashMap::default(),
            retries: HashMap::default(),
            redials: Bucket::default(),
            strangers: Strangers::default(),
            accounts: HashMap::default(),
            readers: Vec::new(),
            stopwatch: Stopwatch::default(),
            max_held_bytes: *HELD_BYTES.end(),
            refusals: Default::default(),
            needed_descriptors,
            spare_descriptors: descriptors::spare_beyond(needed_descriptors),
            to_set_up: VecDeque::new(),
            to_dial: VecDeque::new(),
            to_read: VecDeque::new(),
            to_write: VecDeque::new(),
            spacing: Spacing::default(),
            timing: Timing::default(),
            round: 0,
            heard_links: 0,
            deferred: Vec::new(),
            lost: Vec::new(),
            plain: Vec::new(),
        })
    }

    /// Counts the time since the last turn, but never much more than a tick. A process that was paused or
    /// starved cannot tell that its peers were slow, and on a crowded machine, dropping handshakes that
    /// are merely late makes more work than finishing them.
    pub fn advance(&mut self, steady_ms: Millis) {
        let earlier_ms = std::mem::replace(&mut self.steady_ms, steady_ms);
        self.turn_ms = steady_ms.saturating_sub(earlier_ms);
        self.now += self.turn_ms.min(TICK_MS + TICK_MS / 4);
        // Reading the thread's clock is a system call, and turns within one millisecond are not worth one.
        let is_timed = steady_ms != earlier_ms && !self.is_shared;
        let work = if is_timed { self.stopwatch.start_turn() } else { Duration::ZERO };
        if work > LONG_TURN {
            tracing::warn!(work_ms = work.as_millis() as u64, "a turn of the event loop took long");
        }
    }

    /// Whether there is work that no event will announce.
    pub fn is_busy(&self) -> bool {
        let lists = [&self.to_set_up, &self.to_dial, &self.to_read, &self.to_write];
        !self.lost.is_empty() || lists.iter().any(|list| !list.is_empty())
    }

    /// Queues a message, and dials if need be. It is dropped if there is no room or the guest has left.
    pub fn send(&mut self, to: Peer, message: Message) {
        let (seat, to) = (seat_of(to) as u8, without_seat(to));
        let Some(slot) = self.routes.get(&to).copied().or_else(|| self.plan_dial(to)) else { return };
        let (link, account) = (&mut self.table[slot], &self.accounts[&to.id]);
        link.outgoing.used_seats |= 1 << seat;
        let is_crowded = account.held_bytes >= account.room_bytes(self.max_held_bytes)
            && link.counted_bytes >= IDLE_LINK_BYTES;
        match link.channel {
            None if !is_crowded => {
                link.early_bytes += size_of::<Message>() + codec::size(&message);
                link.early.push((seat, message));
            }
            Some(channel) if !is_crowded || message.lane() == Lane::Liveness => {
                self.encode(slot, channel.protocol, seat, &message);
            }
            _ => return,
        }
        self.count_memory(slot);
    }

    fn encode(&mut self, slot: Slot, protocol: Protocol, seat: u8, message: &Message) {
        // UNTIL-SIGNED: the release before knows no seats.
        if !self.clear_to_send(slot, protocol, message) || (seat != 0 && protocol != Protocol::NEWEST) {
            return;
        }
        let link = &mut self.table[slot];
        let Some(to) = link.peer.filter(|_| link.outgoing.has_room(message.lane())) else { return };
        link.outgoing.seat(message.lane(), seat);
        match link.outgoing.push(protocol, message) {
            Ok(bytes) => {
                link.spaced.note_queued(message);
                if self.charter.members.len() > MANY_MEMBERS {
                    link.congestion.note_queued(message);
                }
                let now = self.steady_ms;
                self.account(to.id).charge_for_sending(now, bytes);
                self.list_to_write(slot);
            }
            Err(breach) => self.warn(Some(to), format_args!("this process did not send {breach}")),
        }
    }

    fn account(&mut self, id: ProcessId) -> &mut Account {
        self.accounts.get_mut(&id).expect("a key that has had a route has an account")
    }

    /// Brings a link's account up to date. Half-received messages and answers that no one reads can take a key far
    /// past its room, if it has many links. Then the fullest is closed.
    fn count_memory(&mut self, slot: Slot) {
        let link = &mut self.table[slot];
        let Some((peer, account)) = link.peer.and_then(|peer| Some((peer, self.accounts.get_mut(&peer.id)?)))
        else {
            return;
        };
        let held_bytes = link.held_bytes();
        let counted_bytes = std::mem::replace(&mut link.counted_bytes, held_bytes);
        account.held_bytes = account.held_bytes + held_bytes - counted_bytes;
        let excess_bytes = account.held_bytes.saturating_sub(2 * account.room_bytes(self.max_held_bytes));
        if held_bytes > counted_bytes && excess_bytes > held_bytes {
            let of_key =
                self.table.iter().filter(|(_, link)| link.peer.is_some_and(|other| other.id == peer.id));
            // One link may hold a message of any legal size on top.
            if let Some((fullest, link)) = of_key.max_by_key(|(_, link)| link.counted_bytes)
                && excess_bytes > link.counted_bytes
            {
                self.close(fullest, LinkError::Crowded);
            }
        }
    }

    /// Closes the links of keys that a newer charter no longer admits, and of members that it moves. The old host may run on.
    pub fn adopt(&mut self, charter: &Arc<Charter>) {
        if Arc::ptr_eq(charter, &self.charter) {
            return;
        }
        let previous = std::mem::replace(&mut self.charter, charter.clone());
        self.needed_descriptors = descriptors::needed(charter, self.role);
        let revoked = |peer: &Peer| {
            let admitted = previous.member(peer.id).map(|m| greeting::admit(charter, self.role, &m.key));
            !matches!(admitted, Some(Ok((id, _))) if id == peer.id)
        };
        let slots: Vec<Slot> =
            self.routes.iter().filter(|(peer, _)| revoked(peer)).map(|(_, s)| *s).collect();
        for slot in slots {
            self.close(slot, LinkError::WrongKey);
        }
        let has_moved = |id| greeting::place(&previous, id) != greeting::place(charter, id);
        let moved = self.routes.iter().filter(|(peer, _)| peer.guest == 0 && has_moved(peer.id));
        for slot in moved.map(|(_, &slot)| slot).collect::<Vec<_>>() {
            self.close(slot, LinkError::Replaced);
        }
    }

    /// Acts on deadlines, and keeps the memory of all links within its bound.
    pub fn sweep(&mut self) {
        // A node's answers already come in the router's lots, and its links to other nodes are too cold to gather.
        self.spacing.sweep(if self.listens { 0 } else { self.routes.len() }, self.steady_ms);
        self.spare_descriptors = descriptors::spare_beyond(self.needed_descriptors);
        let now = self.now;
        let is_due = |link: &Link| link.deadline.map_or(link.is_idle_guest(now), |deadline| now >= deadline);
        let mut due: Vec<Slot> =
            self.table.iter().filter(|(_, link)| is_due(link)).map(|(slot, _)| slot).collect();
        // Redials go to those who have waited longest.
        due.sort_by_key(|&slot| self.table[slot].deadline);
        for slot in due {
            let link = &self.table[slot];
            match (link.stage, link.deadline) {
                (Stage::Waiting, _) => self.list_to_dial(slot),
                (_, None) => self.list_to_write(slot),
                // An answer may be among the bytes that this process has been too busy to read.
                (stage, _) if link.listed_to_read && stage != Stage::Parked => {}
                _ => self.fail(slot, LinkError::Silent),
            }
        }

        while self.table.iter().map(|(_, link)| link.held_bytes()).sum::<usize>() > self.max_held_bytes
            && let Some((fullest, _)) = self.table.iter().max_by_key(|(_, link)| self.crowding(link))
        {
            self.close(fullest, LinkError::Crowded);
        }
    }

    /// What the link's key holds, and then what the link does. A key with many links must not get another's one closed.
    fn crowding(&self, link: &Link) -> [usize; 2] {
        [link.peer.map_or(link.held_bytes(), |peer| self.accounts[&peer.id].held_bytes), link.held_bytes()]
    }

    /// Drops a link and what it had queued, and tells the machine.
    fn close(&mut self, slot: Slot, error: LinkError) {
        let link = self.remove(slot);
        let is_silent = matches!(error, LinkError::Silent);
        if let Some(stream) = link.stream().filter(|_| is_silent) {
            // The kernel would go on resending for minutes, into a network that may be silent only because it is
            // full. If this fails, the socket closes in the usual way.
            let _ = socket2::SockRef::from(&stream.socket).set_linger(Some(Duration::ZERO));
        }
        if error.is_routine() {
            tracing::debug!(peer = self.name(link.peer), %error, "link closed");
        } else {
            self.warn(link.peer, &error);
        }
        let Some(peer) = link.peer else { return };
        if peer.guest == 0 {
            let retry = self.retries.entry(peer).or_default();
            (retry.until, retry.was_silent) = (self.now, is_silent);
            // A link that worked is dialled again at once, so that the machine soon learns whether its peer died.
            if !(link.is_open() && error.is_routine()) {
                retry.until += DIAL_BACKOFF.wait_ms(retry.failures);
                retry.failures = retry.failures.saturating_add(1);
            }
        }
        self.lost.push((peer, error));
        let seats = further_seats(peer, link.heard_seats | link.outgoing.used_seats);
        self.lost.extend(seats.map(|peer| (peer, LinkError::Closed)));
    }

    /// Makes a link the one that carries a peer's messages.
    fn route(&mut self, peer: Peer, role: Role, slot: Slot) {
        let account = self.accounts.entry(peer.id).or_insert_with(|| Account::new(role, self.role));
        account.guests += usize::from(peer.guest != 0);
        self.routes.insert(peer, slot);
        self.table[slot].peer = Some(peer);
    }

    /// Takes a link out of the books. Its key's debt stays, or a new link would clear it.
    fn remove(&mut self, slot: Slot) -> Link {
        let link = self.table.remove(slot);
        if let Some(peer) = link.peer {
            let account = self.account(peer.id);
            account.held_bytes -= link.counted_bytes;
            account.guests -= usize::from(peer.guest != 0);
            account.further_seats -= if peer.guest == 0 { 0 } else { link.heard_seats.count_ones() as usize };
            self.routes.remove(&peer);
        } else if let Some(connection) = &link.connection {
            self.strangers.remove(connection.address.ip(), slot);
        }
        link
    }

    pub fn warn(&mut self, peer: Option<Peer>, error: impl Display) {
        if self.warnings.take(self.now, WARNINGS, 1) {
            tracing::warn!(peer = self.name(peer), %error, "trouble on a link");
        }
    }

    fn name(&self, peer: Option<Peer>) -> &str {
        peer.map_or("a stranger", |peer| self.charter.name(peer.id))
    }
}
