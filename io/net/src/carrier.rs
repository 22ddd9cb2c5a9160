//! A second loop, for the large pieces of images that nodes send each other.
//!
//! On a peer's one link, a write would wait in the sockets behind megabytes of an image, and the node's loop would spend a
//! quarter of its time on encrypting, copying and hashing them. So the *carrier* dials links of its own, as a guest. A node
//! hands a guest's link to its own carrier once that has brought a large piece, and takes nothing else from it afterwards.
//!
//! Pieces may be lost, as on any link. The carrier runs only while they flow, and a peer that it cannot dial gets them the
//! usual way.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{
    Charter, Feature, LinkEvent, Machine, Message, Millis, Now, Outbox, Peer, ProcessId,
};
use mio::Waker;

use crate::Network;
use crate::limits::*;
use crate::link::Link;
use crate::links::Links;

pub(crate) fn is_freight(message: &Message) -> bool {
    matches!(message, Message::Replica(ReplicaMessage::Piece(it)) if it.items.len() >= CARRIED_FROM_BYTES)
}

enum Errand {
    Send(Peer, Box<Message>),
    Adopt(Box<Link>),
}

enum News {
    Piece(Peer, Box<Message>),
    CannotDial(ProcessId),
}

/// The node's own loop has this end. The thread ends when it is dropped.
pub(crate) struct Carrier {
    errands: SyncSender<Errand>,
    news: Receiver<News>,
    charter: Arc<Mutex<Arc<Charter>>>,
    waker: Arc<Waker>,
    used_at: Millis,
    /// When it last failed to dial each.
    undialled: BTreeMap<ProcessId, Millis>,
}

impl Carrier {
    /// `owner` wakes the loop that has these links.
    pub fn start(links: &Links, owner: Arc<Waker>, now: Millis) -> io::Result<Self> {
        let (mut network, charter) = (Network::beside(links)?, links.charter().clone());
        let ((errands, to_do), (told, news)) = (sync_channel(CARRIER_ERRANDS), sync_channel(CARRIED_PIECES));
        let (newest, waker) = (Arc::new(Mutex::new(charter.clone())), network.waker());
        let (mut hold, shared) = (Hold { charter, told, owner, opened: BTreeSet::new() }, newest.clone());
        std::thread::Builder::new().name("carrier".into()).spawn(move || {
            loop {
                network.receive(&mut hold, Duration::MAX, &mut |_, _| {});
                hold.charter = shared.lock().unwrap_or_else(PoisonError::into_inner).clone();
                loop {
                    match to_do.try_recv() {
                        Ok(Errand::Send(to, piece)) => network.outbox().send(to, *piece),
                        Ok(Errand::Adopt(link)) => network.links.take_over(*link, &hold.charter),
                        Err(TryRecvError::Empty) => break,
                        Err(TryRecvError::Disconnected) => return,
                    }
                }
                if network.flush(&mut hold).is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { errands, news, charter: newest, waker, used_at: now, undialled: BTreeMap::new() })
    }

    /// Whether the message should go by a carrier, which may have yet to start.
    pub fn is_for(carrier: Option<&Self>, (to, message): (Peer, &Message), charter: &Charter) -> bool {
        is_freight(message)
            && to.guest == 0
            && charter.has(Feature::CarriedPieces)
            && carrier.is_none_or(|it| !it.undialled.contains_key(&to.id))
    }

    pub fn send(&mut self, to: Peer, piece: Message, now: Millis) {
        self.ask(Errand::Send(to, Box::new(piece)), now);
    }

    pub fn adopt(&mut self, link: Link, now: Millis) {
        self.ask(Errand::Adopt(Box::new(link)), now);
    }

    /// It is dropped if the thread is too far behind. A lost wake-up is made up for by the next tick.
    fn ask(&mut self, errand: Errand, now: Millis) {
        self.used_at = now;
        self.errands.try_send(errand).ok();
        self.waker.wake().ok();
    }

    pub fn follow(&self, charter: &Arc<Charter>) {
        *self.charter.lock().unwrap_or_else(PoisonError::into_inner) = charter.clone();
    }

    /// Passes on the pieces that have come. Returns whether it is still of use.
    pub fn collect(&mut self, now: Millis, mut deliver: impl FnMut(Peer, Message)) -> bool {
        self.undialled.retain(|_, at| now - *at < CARRIER_IDLE_MS);
        for news in self.news.try_iter().take(CARRIED_PIECES) {
            self.used_at = now;
            match news {
                News::Piece(from, piece) => deliver(from, *piece),
                News::CannotDial(peer) => _ = self.undialled.insert(peer, now),
            }
        }
        now - self.used_at < CARRIER_IDLE_MS
    }
}

/// What the carrier's loop runs.
struct Hold {
    charter: Arc<Charter>,
    told: SyncSender<News>,
    owner: Arc<Waker>,
    /// The peers whose dials have succeeded.
    opened: BTreeSet<ProcessId>,
}

impl Hold {
    /// It waits while the node is behind, and so TCP slows the senders.
    fn tell(&self, news: News) {
        self.told.send(news).ok();
        self.owner.wake().ok();
    }
}

impl Machine for Hold {
    fn handle_message(&mut self, _: Now, from: Peer, mut message: Message, _: &mut Outbox) {
        if let Message::Replica(ReplicaMessage::Piece(piece)) = &mut message {
            piece.hash_ahead();
            self.tell(News::Piece(from, Box::new(message)));
        }
    }

    fn handle_link_event(&mut self, _: Now, peer: Peer, event: LinkEvent) {
        self.opened.extend(matches!(event, LinkEvent::Opened(_)).then_some(peer.id));
    }

    fn handle_link_down(&mut self, _: Now, peer: Peer, _: &mut Outbox) {
        if peer.guest == 0 && !self.opened.remove(&peer.id) {
            self.tell(News::CannotDial(peer.id));
        }
    }

    fn handle_tick(&mut self, _: Now, _: &mut Outbox) {}

    fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }
}
