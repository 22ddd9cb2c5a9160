//! Calls copies, and carries out what they return.

mod copies;
mod output;
mod trim;

use std::collections::VecDeque;

use countersign_raft::{Environment, Index, Output, RaftMessage};
use countersign_types::RangeId;
use countersign_types::disk::{DiskError, Store};
use countersign_types::order::Seat;
use countersign_types::wire::health::NodeStats;
use countersign_types::wire::replica::Note;

use crate::action::Actions;
use crate::env::Env;
use crate::outgoing::Outgoing;
use crate::range::call::Call;
use crate::replica::copy::Replica;
use crate::replica::prefetch::Use;
use crate::replica::turn::{Done, Spawned, Turn};
use crate::replicas::Replicas;
use crate::storage::checkpoints::Checkpoints;
use crate::storage::kept::Keep;
use crate::storage::missed::MissedLogs;
use crate::storage::pages::Pages;
use crate::storage::trash::Trash;
use crate::storage::wal::SharedWal;
use crate::transfer::intake::Intake;
use crate::trust::unborn::Unborn;
use crate::work::background::{Background, Task};
use crate::work::scheduler::{Duty, Scheduler};

/// What the copies' actions act on.
pub struct Services {
    pub store: Box<dyn Store>,
    pub wal: SharedWal,
    pub checkpoints: Checkpoints,
    pub trash: Trash,
    pub missed: MissedLogs,
    pub keep: Keep,
    pub pages: Pages,
    pub intake: Intake,
    pub scheduler: Scheduler,
    pub background: Background<Done>,
    pub outgoing: Outgoing,
}

pub struct Executor {
    pub env: Env,
    pub replicas: Replicas,
    pub services: Services,
    /// Requests that were waiting for a copy, and can now be tried again.
    pub released: Vec<(RangeId, Call)>,
    /// Copies that have been dropped since the last checkpoint.
    pub dropped: Vec<RangeId>,
    /// The ranges that wait for a rebuild to end. An old copy has put its entries between these two into the store.
    pub rebuilding: Vec<RangeId>,
    /// The first disk error. Nothing that the node produces after it is sent.
    pub fault: Option<DiskError>,
    pub actions: Actions,
    pub unborn: Unborn,
    spawned: Spawned,
    /// Notes from copies to themselves.
    own_notes: VecDeque<Note>,
    /// The copies whose logs hold entries, in the order in which they are trimmed. Each is with its last index at the
    /// time that it joined the line.
    retained: VecDeque<(RangeId, Index)>,
}

/// What a call of a copy may change without saying so.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Anything,
    Memory,
    Raft,
}

/// Whether every write leads to such an output.
#[inline]
fn is_usual(output: &Output) -> bool {
    matches!(
        output,
        Output::Sync(..) | Output::Send { message: RaftMessage::Appended(_) | RaftMessage::Promise(_), .. }
    )
}

#[inline]
fn recount(env: &mut Env, replica: &mut Replica) {
    let now = replica.footprint();
    env.local.memory.recount(env.me, &mut replica.books.counted, now);
}

impl Executor {
    pub fn new(env: Env, services: Services) -> Self {
        let (replicas, released, dropped, fault, actions, spawned, own_notes, retained) = Default::default();
        Self {
            rebuilding: Vec::new(),
            unborn: Unborn::default(),
            env,
            replicas,
            services,
            released,
            dropped,
            fault,
            actions,
            spawned,
            own_notes,
            retained,
        }
    }

    pub fn stats(&mut self) -> &mut NodeStats {
        &mut self.actions.stats
    }

    /// As [`Actions::work`], since the last call.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.actions.work)
    }

    /// Calls one copy, if it is here.
    pub fn call<T>(&mut self, range: RangeId, call: impl FnOnce(&mut Replica, &mut Turn) -> T) -> Option<T> {
        self.call_inner(range, Reach::Anything, call)
    }

    /// The same, for a request or a question, which usually changes nothing that the node need look at.
    pub fn ask<T>(&mut self, range: RangeId, call: impl FnOnce(&mut Replica, &mut Turn) -> T) -> Option<T> {
        self.call_inner(range, Reach::Memory, call)
    }

    /// The same, for the steps of a write that usually only bring Raft nearer to a commit.
    #[inline]
    pub fn nudge(&mut self, range: RangeId, call: impl FnOnce(&mut Replica, &mut Turn)) -> Option<()> {
        self.call_inner(range, Reach::Raft, |replica, turn| replica.call_lightly(turn, call))
    }

    #[inline]
    fn call_inner<T>(
        &mut self,
        range: RangeId,
        reach: Reach,
        call: impl FnOnce(&mut Replica, &mut Turn) -> T,
    ) -> Option<T> {
        let replica = self.replicas.get_mut(range)?;
        let (store, out, spawned) = (&mut *self.services.store, &mut self.actions, &mut self.spawned);
        let (background, owner) = (&mut self.services.background, (range, replica.state.raft.me().copy));
        let outgoing = &mut self.services.outgoing;
        let mut turn = Turn { env: &self.env, store, out, outgoing, spawned, background, owner };
        let passed = if reach == Reach::Raft { replica.state.raft.passed() } else { 0 };
        let result = call(replica, &mut turn);
        let out = &mut *turn.out;
        let is_quiet = if reach == Reach::Raft { out.raft.iter().all(is_usual) } else { out.raft.is_empty() };
        if std::mem::take(&mut out.has_news) || reach == Reach::Anything || !is_quiet || !out.list.is_empty()
        {
            replica.settle(&mut turn);
            recount(&mut self.env, replica);
            self.carry_out(range);
        } else if reach == Reach::Raft && (!out.raft.is_empty() || replica.may_speak(passed)) {
            self.carry_out(range);
        } else {
            let duties = std::mem::take(&mut out.duties);
            self.services.scheduler.request(range, duties, &mut replica.books.queued, self.env.now());
            if reach == Reach::Memory {
                recount(&mut self.env, replica);
            }
        }
        Some(result)
    }

    pub fn call_all(&mut self, mut call: impl FnMut(&mut Replica, &mut Turn)) {
        self.replicas.ranges().into_iter().for_each(|range| _ = self.call(range, &mut call));
    }

    pub fn deliver(&mut self, from: Seat, note: Note) {
        self.call(note.range, |replica, turn| {
            if replica.state.raft.me().copy == note.to {
                replica.handle(from, note.term, note.body, turn);
            }
        });
    }

    /// The next range whose duty is due, which leaves that queue.
    pub fn next(&mut self, duty: Duty) -> Option<RangeId> {
        let (scheduler, what) = (&mut self.services.scheduler, Use::of(duty));
        let range = scheduler.pop(duty)?;
        self.replicas.look_ahead(false, |places| Some((scheduler.peek(duty, places - 1)?, what)));
        self.replicas.get_mut(range).into_iter().for_each(|replica| replica.books.queued.remove(duty));
        Some(range)
    }

    /// Has the copies that are waiting for this duty do it, as far as its rate and `may_go_on` allow.
    pub fn run(&mut self, duty: Duty, may_go_on: impl Fn(&Env) -> bool) {
        for _ in 0..self.services.scheduler.waiting(duty) {
            let Some(range) = may_go_on(&self.env).then(|| self.next(duty)).flatten() else { break };
            if self.call(range, |replica, turn| replica.perform(duty, turn)) != Some(true) {
                self.services.scheduler.refund_step(duty);
            }
        }
        self.env.local.has_unapplied = self.services.scheduler.waiting(Duty::Apply) > 0;
    }

    /// Has the leaders write the entries of this turn, and send them to the followers that take them early.
    pub fn flush_entries(&mut self) {
        while let Some(range) = self.next(Duty::Flush) {
            self.nudge(range, |replica, turn| {
                replica.state.raft.flush(turn);
                replica.state.raft.send_early(turn.env, turn);
                // It must send them again if they are lost.
                turn.out.need(Duty::TickLater);
            });
        }
    }

    pub fn spawn(&mut self, task: Task<Done>) {
        self.services.background.spawn(&mut *self.services.store, task);
        self.env.local.background_reads = self.services.background.counts;
    }
}

/// Puts the copy in line to be trimmed, if its log holds entries.
#[inline]
fn retain(retained: &mut VecDeque<(RangeId, Index)>, Replica { state, books, .. }: &mut Replica) {
    let log = state.raft.log();
    if !books.is_retained && log.last().index > log.base().index {
        books.is_retained = true;
        retained.push_back((state.range(), log.last().index));
    }
}
