//! Pulling an image that has been agreed on. Each piece is checked against the manifest before it is written. The old
//! data is overwritten piece by piece, never wiped first, and the node keeps what is replaced for the grace time.

use countersign_raft::Environment;
use countersign_types::disk::{Queue, Store};
use countersign_types::order::Seat;
use countersign_types::wire::image::{ImageNote, Manifest, Piece};
use countersign_types::wire::replica::{Body, Cursor};
use countersign_types::{Hash, Millis, ProcessId};

use super::install::{Difference, Install};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::background::Task;

pub struct Receiver {
    pub manifest: Manifest,
    /// The holders that are left to try. It pulls from the last.
    pub sources: Vec<Seat>,
    /// Disputed rows, of which the copy keeps its own version.
    pub spared: Vec<Cursor>,
    nonce: u64,
    /// The next piece to fetch, where that begins if there is one, and its link.
    number: u32,
    cursor: Option<Cursor>,
    link: Hash,
    asked_at: Option<Millis>,
    /// How long it has asked for that piece in vain.
    waited_ms: Millis,
    /// The rows that have come while earlier ones are installed, and where they begin.
    received: Option<(Cursor, Vec<u8>)>,
    /// What is left of those earlier ones, unless the task that this nonce names is comparing them with the store.
    rest: Option<Box<Install>>,
    comparing: Option<u64>,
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
        let (spared, number, asked_at, waited_ms, received, rest, comparing) = Default::default();
        Self {
            manifest,
            sources,
            spared,
            nonce,
            number,
            cursor,
            link,
            asked_at,
            waited_ms,
            received,
            rest,
            comparing,
        }
    }

    /// Asks for the next piece, unless that is on its way or the store is two pieces behind.
    pub fn ask(&mut self, env: &Env, out: &mut Actions) {
        let has_room =
            self.received.as_ref().is_none_or(|(_, items)| items.len() < 2 * env.options.piece_bytes);
        if let Some(&source) = self.sources.last().filter(|_| has_room && self.cursor.is_some())
            && self.asked_at.is_none()
        {
            out.send(source, Body::Image(ImageNote::Pull { nonce: self.nonce, number: self.number }));
            self.asked_at = Some(env.now());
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
        let wait_ms = if env.hears(source.node) { env.peers.patience(PULL_AGAIN_MS) } else { ASK_HOLD_MS };
        if self.asked_at.take_if(|at| env.now() - *at >= wait_ms).is_some() {
            self.waited_ms += wait_ms;
            self.sources.rotate_left(1);
        }
        self.waited_ms < env.peers.patience(HOLD_MS)
    }

    /// Whether this is the next piece of the agreed image. A holder that sends another is asked no more.
    pub fn admits(&mut self, from: ProcessId, piece: &Piece) -> bool {
        let is_awaited = (piece.nonce, piece.number) == (self.nonce, self.number)
            && (self.asked_at.is_some() || (self.received.is_none() && self.cursor.is_some()))
            && self.sources.iter().any(|seat| seat.node == from);
        let is_right = is_awaited
            && piece.items.len() <= MAX_PIECE_BYTES
            && piece.summary.is_some() == (self.number == 0)
            && (piece.next.is_none() || piece.next > self.cursor)
            && Piece::link(piece.contents_hash(), piece.rest) == self.link;
        if is_awaited && !is_right {
            self.sources.retain(|seat| seat.node != from);
            self.asked_at = None;
        }
        is_right
    }

    /// Keeps a piece that it has admitted.
    pub fn receive(&mut self, Piece { items, next, rest, .. }: Piece) {
        let from = std::mem::replace(&mut self.cursor, next);
        match &mut self.received {
            Some((_, earlier)) => earlier.extend(items),
            none => *none = from.zip(Some(items)),
        }
        (self.number, self.link, self.asked_at, self.waited_ms) = (self.number + 1, rest, None, 0);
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
