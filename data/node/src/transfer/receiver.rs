//! Pulling an image that has been agreed on. Each piece is checked against the manifest before it is written.
//!
//! The old data is overwritten piece by piece, never wiped first, and the node keeps what is replaced for the grace time.

use std::collections::BTreeMap;
use std::ops::Range;

use countersign_raft::Environment;
use countersign_types::disk::{Queue, Store};
use countersign_types::order::Seat;
use countersign_types::sessions::{self, Replies};
use countersign_types::wire::image::{ImageNote, Manifest, Offer, Piece};
use countersign_types::wire::replica::{Body, Cursor};
use countersign_types::{Hash, Millis, ProcessId};

use super::install::{Difference, Install};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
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
    /// The rows that have come while earlier ones are installed, and where they begin.
    received: Option<(Cursor, Vec<u8>)>,
    /// What is left of those earlier ones, unless the task that this nonce names is comparing them with the store.
    rest: Option<Box<Install>>,
    comparing: Option<u64>,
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

/// How a stretch of a piece differs from the store. A malformed piece gives no differences.
pub struct Compared {
    task: u64,
    differences: Option<Vec<Difference>>,
    rest: Box<Install>,
}

#[derive(PartialEq, Eq)]
pub enum Installed {
    Part,
    Image,
    Malformed,
}

impl Receiver {
    pub fn new(nonce: u64, manifest: Manifest, sources: Vec<Seat>) -> Self {
        let (cursor, link) = (Some(Cursor::START), manifest.hash);
        let (cheats, spared, fetch, received, rest, comparing) = Default::default();
        Self {
            manifest,
            sources,
            cheats,
            spared,
            replies: Vec::new(),
            nonce,
            cursor,
            link,
            fetch,
            received,
            rest,
            comparing,
        }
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
        let has_room =
            self.received.as_ref().is_none_or(|(_, items)| items.len() < 2 * env.options.piece_bytes);
        while let Some(&source) = self.sources.last().filter(|_| has_room && self.cursor.is_some())
            && asked.len() < if *is_slow { PULLED_AT_ONCE } else { 1 }
        {
            out.send(source, Body::Image(ImageNote::Pull { nonce: self.nonce, number: asked.end }));
            (*since, asked.end) = (if asked.start == asked.end { env.now() } else { *since }, asked.end + 1);
        }
    }

    /// Begins to compare the next stretch of what has come with the store.
    pub fn compare(&mut self, copy: &State, env: &Env) -> Option<Task<Compared>> {
        let mut rest = self.rest.take().or_else(|| {
            let (from, items) = self.received.take_if(|_| self.comparing.is_none())?;
            Some(Box::new(Install::new(&copy.shape().span, &from, self.cursor.clone(), items)))
        })?;
        let (task, rows_max) = (*self.comparing.insert(env.random()), env.budgets.step_rows());
        Some(Task::new(Queue::Walk, move |rows| {
            Ok(Compared { task, differences: rest.next(rows, rows_max)?, rest })
        }))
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
            && self.sources.iter().any(|seat| seat.node == from);
        self.fetch.early.extend(is_awaited.then_some((piece.number, (from, piece))));
        is_awaited
    }

    /// The next piece, if it has come and fits the manifest. One that has sent a false piece is asked no more.
    pub fn next_proved(&mut self) -> Option<Piece> {
        let number = self.fetch.asked.start;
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
        let from = std::mem::replace(&mut self.cursor, next);
        self.replies.extend(replies);
        match &mut self.received {
            Some((_, earlier)) => earlier.extend(items),
            none => *none = from.zip(Some(items)),
        }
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

    pub fn install(
        &mut self,
        compared: Compared,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Installed {
        let Compared { task, differences, rest } = compared;
        // It may be of an earlier transfer.
        if self.comparing.take_if(|own| *own == task).is_none() {
            return Installed::Part;
        }
        let Some(differences) = differences else { return Installed::Malformed };
        differences
            .into_iter()
            .for_each(|difference| difference.write(&self.spared, store, &env.budgets, out));
        let is_last = rest.is_done() && rest.until.is_none();
        self.rest = Some(rest).filter(|rest| !rest.is_done());
        if is_last { Installed::Image } else { Installed::Part }
    }
}
