//! All of a process's links. This file routes messages to them and closes them; `opening` dials and
//! accepts, and `traffic` reads and writes.
//!
//! A turn touches only the links on its work lists. The one pass over all links is [`Links::sweep`], a few
//! times a second.

mod opening;
mod redials;
mod traffic;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use countersign_types::machine::TICK_MS;
use countersign_types::wire::MAX_MESSAGE_BYTES;
use countersign_types::{Charter, Identity, Message, Millis, Peer, codec};
use foldhash::HashMap;
use mio::{Registry, Waker};
use slab::Slab;

use self::redials::Redials;
use crate::LinkError;
use crate::greeting::{self, Stamp};
use crate::link::{Buffers, Link, Stage};
use crate::resolver::Resolver;
use crate::tls::Tls;

/// When all links together hold more than this, the one that holds most is closed.
const MAX_HELD_BYTES: usize = 256 << 20;
/// The wait before a failed dial is repeated grows by this much each time, up to the maximum, which bounds
/// how long a peer that has come back goes unnoticed.
const BACKOFF_STEP_MS: Millis = 50;
const MAX_BACKOFF_MS: Millis = 500;
/// The least time between two warnings, so that a stranger cannot fill the log.
const WARN_EVERY_MS: Millis = 1_000;

/// An index into the table of links, and the token of that link's socket. A work list may hold a stale one,
/// which at worst makes another link look for work and find none.
type Slot = usize;

#[derive(Clone, Copy, Default)]
struct Backoff {
    wait_ms: Millis,
    until: Millis,
    /// The last link went unanswered, so the next comes out of the [`Redials`].
    was_silent: bool,
}

pub(crate) struct Links {
    identity: Identity,
    charter: Arc<Charter>,
    listens: bool,
    tls: Tls,
    registry: Registry,
    resolver: Resolver,
    /// Of our latest greeting.
    stamp: Stamp,
    last_guest: u32,
    /// The time by which links judge their peers. See [`Links::advance`].
    now: Millis,
    next_warning: Millis,

    table: Slab<Link>,
    /// The one link that carries each peer's messages, open or not.
    routes: HashMap<Peer, Slot>,
    backoffs: HashMap<Peer, Backoff>,
    redials: Redials,
    /// Accepted connections that are not open, oldest first.
    strangers: VecDeque<Slot>,

    /// Links that are not open and have a step to take. Steps cost public-key work, so they are rationed.
    to_set_up: VecDeque<Slot>,
    to_dial: VecDeque<Slot>,
    to_read: VecDeque<Slot>,
    to_write: VecDeque<Slot>,
    /// Links whose loss the machine has not yet been told of.
    pub lost: Vec<(Peer, LinkError)>,

    buffers: Buffers,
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
        Ok(Self {
            tls: Tls::new(&identity.key).map_err(io::Error::other)?,
            identity,
            charter,
            listens,
            registry,
            resolver: Resolver::start(waker)?,
            stamp: Stamp { boot: getrandom::u64().map_err(io::Error::other)?, serial: 0 },
            last_guest: 0,
            now: 0,
            next_warning: 0,
            table: Slab::new(),
            routes: HashMap::default(),
            backoffs: HashMap::default(),
            redials: Redials::default(),
            strangers: VecDeque::new(),
            to_set_up: VecDeque::new(),
            to_dial: VecDeque::new(),
            to_read: VecDeque::new(),
            to_write: VecDeque::new(),
            lost: Vec::new(),
            buffers: Buffers::default(),
            plain: Vec::new(),
        })
    }

    /// Counts the time since the last turn, but never much more than a tick. A process that was paused or
    /// starved cannot tell that its peers were slow, and on a crowded machine, dropping handshakes that
    /// are merely late makes more work than finishing them.
    pub fn advance(&mut self, elapsed_ms: Millis) {
        self.now += elapsed_ms.min(TICK_MS + TICK_MS / 4);
    }

    pub fn count(&self) -> usize {
        self.table.len()
    }

    /// Whether there is work that no event will announce.
    pub fn is_busy(&self) -> bool {
        let lists = [&self.to_set_up, &self.to_dial, &self.to_read, &self.to_write];
        !self.lost.is_empty() || lists.iter().any(|list| !list.is_empty())
    }

    /// Queues a message, and dials if need be. It is dropped if the lane is full or the guest has left.
    pub fn send(&mut self, to: Peer, message: &Message) {
        let Some(slot) = self.routes.get(&to).copied().or_else(|| self.plan_dial(to)) else { return };
        let (link, lane) = (&mut self.table[slot], message.lane());
        if !link.outgoing.has_room(lane) {
            return;
        }
        let bytes = codec::size(message);
        if bytes > MAX_MESSAGE_BYTES {
            return tracing::error!(bytes, "dropped a message that is too large for a link");
        }
        link.outgoing.push(lane, message, bytes);
        self.list_to_write(slot);
    }

    /// Closes the links of keys that a newer charter no longer admits.
    pub fn adopt(&mut self, charter: &Arc<Charter>) {
        if Arc::ptr_eq(charter, &self.charter) {
            return;
        }
        let previous = std::mem::replace(&mut self.charter, charter.clone());
        let revoked = |peer: &Peer| {
            let admitted =
                previous.member(peer.id).map(|m| greeting::admit(charter, self.identity.id, &m.key));
            admitted != Some(Ok(peer.id))
        };
        let slots: Vec<Slot> =
            self.routes.iter().filter(|(peer, _)| revoked(peer)).map(|(_, s)| *s).collect();
        for slot in slots {
            self.close(slot, LinkError::WrongKey);
        }
    }

    /// Acts on deadlines, and keeps the memory of all links within its bound.
    pub fn sweep(&mut self) {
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
                _ => self.close(slot, LinkError::Silent),
            }
        }

        while self.table.iter().map(|(_, link)| link.held_bytes()).sum::<usize>() > MAX_HELD_BYTES
            && let Some((fullest, _)) = self.table.iter().max_by_key(|(_, link)| link.held_bytes())
        {
            self.close(fullest, LinkError::Crowded);
        }
    }

    /// Drops a link and what it had queued, and tells the machine.
    fn close(&mut self, slot: Slot, error: LinkError) {
        let link = self.table.remove(slot);
        let is_silent = matches!(error, LinkError::Silent);
        if let Some(connection) = link.connection.as_ref().filter(|_| is_silent) {
            connection.abandon();
        }
        if error.is_routine() {
            tracing::debug!(peer = self.name(link.peer), %error, "link closed");
        } else {
            self.warn(link.peer, &error);
        }
        let Some(peer) = link.peer else { return self.strangers.retain(|&stranger| stranger != slot) };
        self.routes.remove(&peer);
        if peer.guest == 0 {
            let backoff = self.backoffs.entry(peer).or_default();
            // A link that worked is dialled again at once, so that the machine soon learns whether its peer died.
            if !(link.is_open() && error.is_routine()) {
                backoff.wait_ms = (backoff.wait_ms + BACKOFF_STEP_MS).min(MAX_BACKOFF_MS);
            }
            (backoff.until, backoff.was_silent) = (self.now + backoff.wait_ms, is_silent);
        }
        self.lost.push((peer, error));
    }

    pub fn warn(&mut self, peer: Option<Peer>, error: &LinkError) {
        if self.now >= self.next_warning {
            self.next_warning = self.now + WARN_EVERY_MS;
            tracing::warn!(peer = self.name(peer), %error, "link failed");
        }
    }

    fn name(&self, peer: Option<Peer>) -> &str {
        peer.map_or("a stranger", |peer| self.charter.name(peer.id))
    }
}
