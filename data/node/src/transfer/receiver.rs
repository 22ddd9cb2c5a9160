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
    /// The piece that it is working on, where that begins, and its link.
    number: u32,
    cursor: Cursor,
    link: Hash,
    stage: Stage,
    /// How long it has asked for that piece in vain.
    waited_ms: Millis,
}

/// How far that piece has come.
enum Stage {
    Wanted,
    Asked(Millis),
    /// It waits for room in the store's buffer.
    Received(Box<Install>),
    /// The task that this nonce names compares it with the store.
    Comparing(u64),
}

/// How a stretch of a piece differs from the store. A malformed piece gives no differences.
pub struct Compared {
    task: u64,
    differences: Option<Vec<Difference>>,
    rest: Box<Install>,
}

#[derive(PartialEq, Eq)]
pub enum Installed {
    /// The result is of an earlier transfer.
    Nothing,
    Stretch,
    Piece,
    Image,
    Malformed,
}

impl Receiver {
    pub fn new(nonce: u64, manifest: Manifest, sources: Vec<Seat>) -> Self {
        let (spared, cursor, link, stage) = (Vec::new(), Cursor::START, manifest.hash, Stage::Wanted);
        Self { manifest, sources, spared, nonce, number: 0, cursor, link, stage, waited_ms: 0 }
    }

    /// Goes on with the piece that is being installed, or asks for the next unless it is on its way.
    pub fn pull(&mut self, env: &Env, out: &mut Actions) -> Option<Task<Compared>> {
        match std::mem::replace(&mut self.stage, Stage::Wanted) {
            Stage::Wanted => {
                let pull = ImageNote::Pull { nonce: self.nonce, number: self.number };
                out.send(*self.sources.last()?, Body::Image(pull));
                self.stage = Stage::Asked(env.now());
            }
            Stage::Received(mut rest) => {
                let (task, rows_max) = (env.random(), env.budgets.step_rows());
                self.stage = Stage::Comparing(task);
                return Some(Task::new(Queue::Walk, move |rows| {
                    Ok(Compared { task, differences: rest.next(rows, rows_max)?, rest })
                }));
            }
            waiting => self.stage = waiting,
        }
        None
    }

    /// Turns to another holder if this one is slow or silent. Returns whether the transfer goes on.
    pub fn tick(&mut self, env: &Env) -> bool {
        let is_silent = self.sources.last().is_some_and(|seat| !env.hears(seat.node));
        let wait_ms = if is_silent { ASK_HOLD_MS } else { env.peers.patience(PULL_AGAIN_MS) };
        if matches!(self.stage, Stage::Asked(at) if env.now() - at >= wait_ms) && !self.sources.is_empty() {
            (self.stage, self.waited_ms) = (Stage::Wanted, self.waited_ms + wait_ms);
            self.sources.rotate_left(1);
        }
        self.waited_ms < env.peers.patience(HOLD_MS)
            && !(self.sources.is_empty() && matches!(self.stage, Stage::Wanted | Stage::Asked(_)))
    }

    /// Whether this is the next piece of the agreed image. A holder that sends another is asked no more.
    pub fn admits(&mut self, from: ProcessId, piece: &Piece) -> bool {
        let is_awaited = (piece.nonce, piece.number) == (self.nonce, self.number)
            && matches!(self.stage, Stage::Wanted | Stage::Asked(_))
            && self.sources.iter().any(|seat| seat.node == from);
        let is_right = is_awaited
            && piece.items.len() <= MAX_PIECE_BYTES
            && piece.summary.is_some() == (self.number == 0)
            && piece.next.as_ref().is_none_or(|next| *next > self.cursor)
            && Piece::link(piece.contents_hash(), piece.rest) == self.link;
        if is_awaited && !is_right {
            self.sources.retain(|seat| seat.node != from);
            self.stage = Stage::Wanted;
        }
        is_right
    }

    /// Keeps a piece that it has admitted.
    pub fn receive(&mut self, copy: &State, Piece { items, next, rest, .. }: Piece) {
        self.stage = Stage::Received(Box::new(Install::new(&copy.shape().span, &self.cursor, next, items)));
        (self.link, self.waited_ms) = (rest, 0);
    }

    pub fn install(
        &mut self,
        compared: Compared,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) -> Installed {
        let Compared { task, differences, rest } = compared;
        if !matches!(self.stage, Stage::Comparing(nonce) if nonce == task) {
            return Installed::Nothing;
        }
        let Some(differences) = differences else { return Installed::Malformed };
        differences
            .into_iter()
            .for_each(|difference| difference.write(&self.spared, store, &env.budgets, out));
        if !rest.is_done() {
            self.stage = Stage::Received(rest);
            return Installed::Stretch;
        }
        let Some(next) = rest.until else { return Installed::Image };
        (self.number, self.cursor, self.stage) = (self.number + 1, next, Stage::Wanted);
        Installed::Piece
    }
}
