//! Taking a snapshot. The old data is overwritten piece by piece, and never wiped first. What is overwritten goes
//! on one copy's word, so the node keeps it for the grace time.
//!
//! On any doubt the transfer is dropped, and the copy starts another in due course.

use countersign_raft::{Environment, Index};
use countersign_types::disk::{Queue, Store};
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Cursor, Piece};
use countersign_types::{Millis, ProcessId};

use super::install::{Difference, Install};
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::background::Task;

pub struct Receiver {
    pub source: Seat,
    /// Disputed rows, of which the copy keeps its own version.
    pub spared: Vec<Cursor>,
    /// Where the piece that it is working on begins.
    cursor: Cursor,
    /// The entry at which the piece before was read.
    read_at: Index,
    stage: Stage,
    attempts: u8,
}

/// How far that piece has come.
enum Stage {
    Wanted,
    Asked {
        nonce: u64,
        at: Millis,
    },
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
    Snapshot,
    Malformed,
}

impl Receiver {
    pub fn new(source: Seat) -> Self {
        Self {
            source,
            spared: Vec::new(),
            cursor: Cursor::START,
            read_at: 0,
            stage: Stage::Wanted,
            attempts: 0,
        }
    }

    /// Goes on with the piece that is being installed, or asks for the next unless it is on its way.
    pub fn pull(&mut self, copy: &State, env: &Env, out: &mut Actions) -> Option<Task<Compared>> {
        match std::mem::replace(&mut self.stage, Stage::Wanted) {
            Stage::Wanted => {
                let (nonce, committed, from) = (env.random(), copy.raft.commit(), self.cursor.clone());
                self.stage = Stage::Asked { nonce, at: env.now() };
                out.send(self.source, Body::Pull { nonce, committed, from });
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

    /// Returns whether the transfer goes on.
    pub fn tick(&mut self, env: &Env) -> bool {
        if matches!(self.stage, Stage::Asked { at, .. } if env.now() - at >= PULL_AGAIN_MS) {
            (self.stage, self.attempts) = (Stage::Wanted, self.attempts + 1);
            return self.attempts < PULL_ATTEMPTS && !self.is_at_start();
        }
        env.hears(self.source.node)
    }

    pub fn is_at_start(&self) -> bool {
        self.cursor == Cursor::START
    }

    pub fn expects(&self, from: ProcessId, piece: &Piece) -> bool {
        self.source.node == from && matches!(self.stage, Stage::Asked { nonce, .. } if nonce == piece.nonce)
    }

    /// Keeps a piece that fits the snapshot that the copy has begun. Returns whether it does.
    pub fn receive(&mut self, copy: &State, piece: Piece) -> bool {
        let bounds = &copy.shape().span;
        let advances = piece.next.as_ref().is_none_or(|next| *next > self.cursor);
        // A source that has restarted may have gone back. The old values of open snapshots come last, and the replay
        // cannot supply those of rows that have come already.
        let fits = piece.end == bounds.end
            && piece.applied >= copy.applied().max(std::mem::replace(&mut self.read_at, piece.applied))
            && piece.items.len() <= MAX_PIECE_BYTES;
        self.stage = Stage::Received(Box::new(Install::new(bounds, &self.cursor, piece.next, piece.items)));
        self.attempts = 0;
        advances && fits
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
        let Some(next) = rest.until else { return Installed::Snapshot };
        (self.cursor, self.stage) = (next, Stage::Wanted);
        Installed::Piece
    }
}
