//! Pulling an image that has been agreed on. Each piece is checked against the manifest before it is written.
//!
//! It may begin with the [head](Head) that a stream has brought. That is proved by the manifest if it is the whole image, and
//! otherwise with the first piece that follows it.

use std::collections::BTreeMap;
use std::ops::Range;

use countersign_raft::Environment;
use countersign_types::disk::Store;
use countersign_types::order::Seat;
use countersign_types::sessions::{self, Replies};
use countersign_types::wire::image::{ImageNote, Manifest, Offer, Piece};
use countersign_types::wire::replica::{Body, Cursor, Summary};
use countersign_types::{Hash, Millis, ProcessId, Span};

use super::head::Head;
use super::sink::{Installed, Sink, Sunk, WAITING_PIECES};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;

/// The pieces that one transfer has on their way. Each more would hide more of the holder's disk, and take its memory.
pub const PULLED_AT_ONCE: usize = 2;

/// A copy waits up to 16 s for a piece.
const MOST_DOUBLINGS: u32 = 4;

pub struct Receiver {
    pub manifest: Manifest,
    /// The holders that are left to try. It pulls from the last.
    pub sources: Vec<Seat>,
    /// Those that have sent a false piece.
    cheats: Vec<ProcessId>,
    /// Disputed rows, of which the copy keeps its own version.
    pub spared: Vec<Cursor>,
    /// The remembered replies that have come, for the copy to take.
    pub replies: Replies,
    nonce: u64,
    /// Where the next piece begins, if there is one, and its link.
    cursor: Option<Cursor>,
    link: Hash,
    fetch: Fetch,
    /// From the first piece on.
    sink: Option<Sink>,
    /// Until the copy takes it on, or it proves false. With whether it has been proved.
    head: Option<(Box<Head>, bool)>,
}

#[derive(Default)]
struct Fetch {
    /// The pieces that are on their way, and since when it has waited for the first.
    asked: Range<u32>,
    since: Millis,
    /// How long it has waited for that piece at other holders.
    waited_ms: Millis,
    /// How often it has doubled its wait. On a slow link, a piece that is asked for again queues behind the first.
    doublings: u32,
    /// The last piece took so long that the rate of repair would have allowed another, and yet was far from overdue.
    is_slow: bool,
    /// Pieces that have come before their turn.
    early: BTreeMap<u32, (ProcessId, Piece)>,
}

impl Receiver {
    pub fn new(nonce: u64, manifest: Manifest, sources: Vec<Seat>) -> Self {
        let (cursor, link) = (Some(Cursor::START), manifest.hash);
        let (cheats, spared, replies, fetch) = Default::default();
        Self {
            manifest,
            sources,
            cheats,
            spared,
            replies,
            nonce,
            cursor,
            link,
            fetch,
            sink: None,
            head: None,
        }
    }

    /// The first piece has been on its way since this time.
    pub fn expect_first(&mut self, since: Millis) {
        (self.fetch.asked, self.fetch.since) = (0..1, since);
    }

    /// To be called before any piece is asked for.
    pub fn go_on_from(&mut self, head: Head) {
        (self.cursor, self.fetch.asked) = (head.next.clone(), head.pieces()..head.pieces());
        self.head = Some((Box::new(head), false));
        if self.cursor.is_none() {
            self.prove_head(Hash::default());
        }
    }

    /// Starts afresh unless the head and this link make up the image. Either may be the false one, so no one is blamed.
    fn prove_head(&mut self, link: Hash) {
        if let Some((head, is_proved)) = &mut self.head
            && head.hash_before(link) == self.manifest.hash
        {
            (*is_proved, self.link) = (true, link);
        } else {
            tracing::info!("a streamed image is not the agreed one, and is pulled again");
            (self.head, self.cursor, self.fetch) = (None, Some(Cursor::START), Fetch::default());
        }
    }

    /// The summary of a head that is ready to be taken on.
    pub fn proved_summary(&self) -> Option<&Summary> {
        self.head.as_ref().filter(|(_, is_proved)| *is_proved).map(|(head, _)| &head.summary)
    }

    /// A holder that hashed more slowly than the first two can take over from them.
    pub fn note_offer(&mut self, from: Seat, offer: Offer) {
        let is_new = !self.sources.contains(&from) && !self.cheats.contains(&from.node);
        match offer {
            // One that has restarted may have gone past the index.
            Offer::Refused => self.sources.retain(|seat| *seat != from),
            Offer::Manifest(it) if it.hash == self.manifest.hash && is_new => self.sources.insert(0, from),
            _ => {}
        }
    }

    /// Keeps a piece on its way, or two if they are slow, unless the store is two behind.
    pub fn ask(&mut self, env: &Env, out: &mut Actions) {
        let Fetch { asked, since, is_slow, .. } = &mut self.fetch;
        let has_room = self.sink.as_ref().is_none_or(|sink| sink.has_room(env));
        while let Some(&source) = self.sources.last().filter(|_| has_room && self.cursor.is_some())
            && asked.len() < if *is_slow { PULLED_AT_ONCE } else { 1 }
        {
            out.send(source, Body::Image(ImageNote::Pull { nonce: self.nonce, number: asked.end }));
            (*since, asked.end) = (if asked.start == asked.end { env.now() } else { *since }, asked.end + 1);
        }
    }

    /// The copy has taken on the image's summary, which has these bounds.
    pub fn begin(&mut self, bounds: &Span) {
        self.sink = Some(match self.head.take() {
            Some((head, _)) => {
                self.replies = head.replies;
                head.sink
            }
            None => Sink::new(bounds.clone()),
        });
    }

    /// Begins to take the next of the rows that have come to the store.
    pub fn sink(&mut self, store: &mut dyn Store, env: &Env) -> Option<Task<Sunk>> {
        let is_large = self.manifest.bytes > (WAITING_PIECES * env.options.piece_bytes) as u64;
        self.sink.as_mut()?.next(is_large, store, env)
    }

    /// Turns to another holder if this one is slow or silent. Returns whether the transfer goes on.
    pub fn tick(&mut self, env: &Env) -> bool {
        let Some(source) = self.sources.last() else { return self.cursor.is_none() };
        let Fetch { asked, since, waited_ms, doublings, is_slow, .. } = &mut self.fetch;
        let is_heard = env.hears(source.node);
        let wait_ms = if is_heard { env.peers.patience(PULL_AGAIN_MS) << *doublings } else { ASK_HOLD_MS };
        if asked.start < asked.end && self.cursor.is_some() && env.now() - *since >= wait_ms {
            (asked.end, *waited_ms) = (asked.start, *waited_ms + wait_ms);
            (*doublings, *is_slow) = ((*doublings + u32::from(is_heard)).min(MOST_DOUBLINGS), false);
            self.sources.rotate_left(1);
        }
        *waited_ms < env.peers.patience(HOLD_MS).max(PULL_AGAIN_MS << *doublings)
    }

    /// Keeps a piece that it has asked for, and returns whether it is one.
    pub fn admit(&mut self, from: ProcessId, piece: Piece) -> bool {
        let is_awaited = piece.nonce == self.nonce
            && self.fetch.asked.contains(&piece.number)
            && self.cursor.is_some()
            && !piece.is_unlinked()
            && self.sources.iter().any(|seat| seat.node == from);
        self.fetch.early.extend(is_awaited.then_some((piece.number, (from, piece))));
        is_awaited
    }

    /// The next piece, if it has come and fits the manifest. One that has sent a false piece is asked no more.
    pub fn next_proved(&mut self) -> Option<Piece> {
        let number = self.fetch.asked.start;
        if let Some((_, is_proved)) = &self.head {
            let (_, piece) = self.fetch.early.get(&number).filter(|_| !is_proved)?;
            self.prove_head(Piece::link(piece.contents_hash(), piece.rest));
            return None;
        }
        let (from, piece) = self.fetch.early.remove(&number).filter(|_| self.cursor.is_some())?;
        let is_true = piece.items.len() <= MAX_PIECE_BYTES
            && piece.summary.is_some() == (number == 0)
            && (piece.next.is_none() || piece.next > self.cursor)
            && Piece::link(piece.contents_hash(), piece.rest) == self.link;
        if !is_true {
            self.sources.retain(|seat| seat.node != from);
            self.cheats.push(from);
            self.fetch.asked.end = number;
        }
        is_true.then_some(piece)
    }

    /// Keeps a piece that has been proved. Returns the size of that, and of the next if it has come already.
    pub fn receive(&mut self, Piece { items, replies, next, rest, .. }: Piece, env: &Env) -> usize {
        let bytes = items.len() + replies.iter().map(|(_, reply)| sessions::cost(reply)).sum::<usize>();
        self.cursor = next;
        self.replies.extend(replies);
        self.sink.as_mut().expect("the first piece has begun it").add(items, self.cursor.clone());
        let Fetch { asked, since, waited_ms, doublings, is_slow, .. } = &mut self.fetch;
        let took_ms = env.now() - *since + *waited_ms;
        *is_slow = took_ms.saturating_mul(env.limits().repair_bytes_per_s) > 1000 * bytes as u64
            && took_ms < env.peers.patience(PULL_AGAIN_MS) / 2;
        *doublings -= u32::from(*doublings > 0 && 8 * took_ms < PULL_AGAIN_MS << *doublings);
        (self.link, asked.start, *since, *waited_ms) = (rest, asked.start + 1, env.now(), 0);
        asked.end = asked.end.max(asked.start);
        let was_slow = *is_slow;
        let more = self.next_proved().map_or(0, |piece| self.receive(piece, env));
        self.fetch.is_slow = was_slow;
        bytes + more
    }

    pub fn install(&mut self, sunk: Sunk, store: &mut dyn Store, env: &Env, out: &mut Actions) -> Installed {
        let sink = self.sink.as_mut().or(self.head.as_mut().map(|(head, _)| &mut head.sink));
        sink.map_or(Installed::Part, |sink| sink.finish(sunk, &self.spared, store, (env, out)))
    }
}
