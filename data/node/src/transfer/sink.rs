//! Takes the rows of an image's pieces to the store, one task at a time.
//!
//! A large image whose keys have no rows here is [staged](super::stager), and enters the store whole. Any other is
//! [installed](super::install) stretch by stretch: old data is never wiped first, and a small range gets no table of its own.

use std::mem;

use countersign_raft::Environment;
use countersign_types::Span;
use countersign_types::disk::{DiskError, Queue, Rows, Space, Store};
use countersign_types::wire::replica::Cursor;

use super::install::{Difference, Install};
use super::stager::{self, FIRST_UNSTAGED, Stager};
use crate::action::Actions;
use crate::env::Env;
use crate::work::background::Task;

/// No more pieces are asked for while the store is this many behind. An image that has no more than that is small.
pub const WAITING_PIECES: usize = 2;

pub struct Sink {
    bounds: Span,
    /// The items of the pieces that no task has taken, where those begin, and where the next piece does.
    waiting: Vec<Vec<u8>>,
    from: Cursor,
    until: Option<Cursor>,
    state: State,
}

enum State {
    Undecided,
    /// The task that this nonce names has the rest.
    Busy(u64),
    Staging(Box<Stager>),
    Sealed(Box<Stager>),
    /// With what is left of the pieces before those that wait.
    Installing(Option<Box<Install>>),
}

/// What a task has come to.
pub struct Sunk(u64, Outcome);

enum Outcome {
    Looked {
        is_vacant: bool,
    },
    Staged(Box<Stager>),
    /// With the spans that hold tombstones.
    Sealed(Box<Stager>, Vec<(Space, Span)>),
    Compared(Vec<Difference>, Box<Install>),
    /// A piece was malformed, or the staged tables have no room or no place.
    Failed,
}

#[derive(PartialEq, Eq)]
pub enum Installed {
    Part,
    Image,
    Failed,
}

impl Sink {
    pub fn new(bounds: Span) -> Self {
        let (from, until) = (Cursor::START, Some(Cursor::START));
        Self { bounds, waiting: Vec::new(), from, until, state: State::Undecided }
    }

    pub fn add(&mut self, items: Vec<u8>, until: Option<Cursor>) {
        self.waiting.push(items);
        self.until = until;
    }

    pub fn has_room(&self, env: &Env) -> bool {
        self.waiting.iter().map(Vec::len).sum::<usize>() < WAITING_PIECES * env.options.piece_bytes
    }

    /// The copy must own the image's keys. `is_large` says whether tables of its own are worth their cost.
    pub fn next(&mut self, is_large: bool, store: &mut dyn Store, env: &Env) -> Option<Task<Sunk>> {
        let has_all_to_stage = self.until.as_ref().is_none_or(|until| *until >= FIRST_UNSTAGED);
        match mem::replace(&mut self.state, State::Undecided) {
            State::Undecided if is_large && self.may_stage(env) => Some(self.look(env)),
            State::Undecided => self.compare(None, env),
            State::Staging(stager) => self.stage(stager, has_all_to_stage, env),
            State::Sealed(stager) => self.link(stager, store, env),
            State::Installing(rest) => self.compare(rest, env),
            busy @ State::Busy(_) => {
                self.state = busy;
                None
            }
        }
    }

    /// The same for pieces that have yet to be proved, and so must not reach the store. It waits until they are many.
    pub fn stage_unproved(&mut self, env: &Env) -> Option<Task<Sunk>> {
        // A disk may be full for only a moment.
        let is_large = !self.has_room(env) && self.until.is_some() && !env.local.disk_full;
        match mem::replace(&mut self.state, State::Undecided) {
            State::Undecided if is_large && self.may_stage(env) => return Some(self.look(env)),
            State::Undecided if is_large => self.state = State::Installing(None),
            State::Staging(stager) => return self.stage(stager, false, env),
            other => self.state = other,
        }
        None
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.state, State::Installing(_))
    }

    /// The node's own versions of disputed rows must stay, even where one says that its row is absent.
    fn has_versions(&self, env: &Env) -> bool {
        env.local.versions.within(&self.bounds).next().is_some()
    }

    fn may_stage(&self, env: &Env) -> bool {
        !env.local.disk_full && !self.has_versions(env)
    }

    fn spawn(
        &mut self,
        env: &Env,
        work: impl FnOnce(&mut dyn Rows) -> Result<Outcome, DiskError> + Send + 'static,
    ) -> Task<Sunk> {
        let task = env.random();
        self.state = State::Busy(task);
        Task::new(Queue::Walk, move |rows| Ok(Sunk(task, work(rows)?)))
    }

    fn look(&mut self, env: &Env) -> Task<Sunk> {
        let bounds = self.bounds.clone();
        self.spawn(env, move |rows| {
            Ok(Outcome::Looked { is_vacant: stager::litter(rows, &bounds)?.is_some() })
        })
    }

    fn stage(&mut self, mut stager: Box<Stager>, seals: bool, env: &Env) -> Option<Task<Sunk>> {
        if self.waiting.is_empty() && !seals {
            self.state = State::Staging(stager);
            return None;
        }
        let (pieces, until, bounds) = (mem::take(&mut self.waiting), self.until.clone(), self.bounds.clone());
        self.from = until.clone().unwrap_or(FIRST_UNSTAGED);
        let may_link = !self.has_versions(env);
        Some(self.spawn(env, move |rows| {
            for items in pieces {
                if !stager.add(&items, until.as_ref())? {
                    return Ok(Outcome::Failed);
                }
            }
            if !seals {
                return Ok(Outcome::Staged(stager));
            }
            Ok(match stager::litter(rows, &bounds)? {
                Some(littered) if may_link && stager.staged.seal()? => Outcome::Sealed(stager, littered),
                _ => Outcome::Failed,
            })
        }))
    }

    fn link(&mut self, mut stager: Box<Stager>, store: &mut dyn Store, env: &Env) -> Option<Task<Sunk>> {
        if let Err(staged) = store.link(stager.staged, &stager::spans(&self.bounds)) {
            stager.staged = staged;
            self.state = State::Sealed(stager);
            return None;
        }
        self.from = FIRST_UNSTAGED;
        self.waiting.insert(0, stager.locks);
        self.compare(None, env)
    }

    /// Begins to compare the next stretch of what has come with the store.
    fn compare(&mut self, rest: Option<Box<Install>>, env: &Env) -> Option<Task<Sunk>> {
        self.state = State::Installing(None);
        let mut rest = rest.or_else(|| {
            let pieces = Some(mem::take(&mut self.waiting)).filter(|it| !it.is_empty())?;
            let install = Install::new(&self.bounds, &self.from, self.until.clone(), pieces);
            self.until.iter().for_each(|until| self.from = until.clone());
            Some(Box::new(install))
        })?;
        let rows_max = env.budgets.step_rows();
        Some(self.spawn(env, move |rows| {
            Ok(rest.next(rows, rows_max)?.map_or(Outcome::Failed, |it| Outcome::Compared(it, rest)))
        }))
    }

    /// The `spared` rows stay as they are.
    pub fn finish(
        &mut self,
        Sunk(task, outcome): Sunk,
        spared: &[Cursor],
        store: &mut dyn Store,
        (env, out): (&Env, &mut Actions),
    ) -> Installed {
        // It may be of an earlier transfer.
        if !matches!(self.state, State::Busy(own) if own == task) {
            return Installed::Part;
        }
        self.state = match outcome {
            Outcome::Looked { is_vacant: true } => {
                State::Staging(Box::new(Stager::new(store.stage(), &self.bounds)))
            }
            Outcome::Looked { is_vacant: false } => State::Installing(None),
            Outcome::Staged(stager) => State::Staging(stager),
            Outcome::Sealed(stager, littered) => {
                littered.iter().for_each(|(space, span)| store.delete_span(*space, span));
                State::Sealed(stager)
            }
            Outcome::Compared(differences, rest) => {
                differences.into_iter().for_each(|it| it.write(spared, store, &env.budgets, out));
                if rest.is_done() && rest.until.is_none() {
                    return Installed::Image;
                }
                State::Installing(Some(rest).filter(|rest| !rest.is_done()))
            }
            Outcome::Failed => return Installed::Failed,
        };
        Installed::Part
    }
}
