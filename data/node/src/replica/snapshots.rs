//! A copy's part in snapshots, as their source and as their receiver, and in the catching up that spares one.

use countersign_raft::{Index, Slice};
use countersign_types::ProcessId;
use countersign_types::disk::{Pressure, Queue};
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Body, Cursor, Piece};

use super::turn::{Finished, Turn};
use crate::action::Action;
use crate::limits::*;
use crate::membership::verify;
use crate::range::state::State;
use crate::range::tail::Tail;
use crate::scrub::ancestry::Ancestry;
use crate::storage::missed::MissedLogs;
use crate::transfer::catch_up::{self, CatchUp, Progress};
use crate::transfer::receiver::{Compared, Installed, Receiver};
use crate::transfer::source::{Pull, Source};
use crate::work::budget::{Class, bytes_work};
use crate::work::scheduler::Duty;

#[derive(Default)]
pub struct Snapshots {
    pub source: Source,
    receiver: Option<Box<Receiver>>,
    catch_up: Option<Box<CatchUp>>,
}

impl Snapshots {
    pub fn give_piece(&mut self, copy: &State, ancestry: &Ancestry, to: Seat, pull: Pull, turn: &mut Turn) {
        let from: Cursor = pull.from.clone();
        let task = self.source.read(copy, pull, ancestry.ancestors(), turn.env);
        turn.spawn(task, move |piece| Finished::Piece { to, from, piece: Box::new(piece) });
    }

    pub fn is_pulling(&self) -> bool {
        self.receiver.is_some() || self.catch_up.is_some()
    }

    /// The copy whose snapshot is to replace this one's data.
    pub fn origin(&self) -> Option<Seat> {
        self.receiver.as_ref().map(|receiver| receiver.source)
    }

    pub fn fetch_from(&mut self, copy: &State, source: Seat) {
        if copy.is_whole() {
            self.catch_up = Some(Box::new(CatchUp::new(copy, source)));
        } else {
            self.receiver = Some(Box::new(Receiver::new(source)));
        }
    }

    pub fn give_missed(copy: &State, to: Seat, nonce: u64, asked: (Index, Index), turn: &mut Turn) {
        if asked.0 >= copy.raft.log().base().index {
            Self::send_missed(copy, to, nonce, asked, None, turn);
        } else if turn.env.has_room_to_read(Queue::Walk) {
            let task = MissedLogs::read(copy.range(), asked.0, catch_up::slice_bytes(turn.env));
            turn.spawn(Some(task), move |stored| Finished::Missed { to, nonce, asked, stored });
        }
    }

    pub fn send_missed(
        copy: &State,
        to: Seat,
        nonce: u64,
        asked: (Index, Index),
        stored: Option<Slice>,
        turn: &mut Turn,
    ) {
        let slice = catch_up::answer(copy, asked, stored, turn.env);
        turn.env.budgets.charge(Class::Upkeep, COMPRESSION_COST * bytes_work(slice.entries.bytes().len()));
        turn.out.send(to, Body::Missed { nonce, slice: slice.into() });
    }

    pub fn expects_missed(&self, from: Seat, nonce: u64) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| catch_up.expects(from, nonce))
    }

    /// Raft has been given a slice, when its commit index was `before`.
    pub fn note_missed(&mut self, copy: &mut State, before: Index, slice: &Slice, turn: &mut Turn) {
        turn.out.push(Action::CaughtUp(slice.entries.bytes().len()));
        let moved = (before, copy.raft.commit().index);
        let progress = self.catch_up.as_mut().map(|catch_up| catch_up.note_answer(moved, slice.commit));
        self.follow_catch_up(copy, progress, turn);
    }

    fn follow_catch_up(&mut self, copy: &mut State, progress: Option<Progress>, turn: &mut Turn) {
        match self.catch_up.take_if(|_| progress != Some(Progress::GoingOn)) {
            Some(_) if progress == Some(Progress::Over) => {
                copy.raft.end_catch_up(turn.env, &mut turn.out.raft)
            }
            Some(catch_up) => self.receiver = Some(Box::new(Receiver::new(catch_up.origin))),
            None => {}
        }
        if self.is_pulling() {
            turn.out.need(Duty::Tick);
        }
    }

    pub fn tick(&mut self, copy: &mut State, turn: &mut Turn) {
        let progress = self.catch_up.as_mut().map(|catch_up| catch_up.tick(copy, turn.env));
        self.follow_catch_up(copy, progress, turn);
        match self.receiver.as_mut().map(|receiver| receiver.tick(turn.env)) {
            Some(true) => turn.out.need(Duty::Tick),
            Some(false) => self.abandon(copy),
            None => {}
        }
    }

    pub fn pull(&mut self, copy: &State, turn: &mut Turn) {
        self.catch_up.iter_mut().for_each(|catch_up| catch_up.pull(copy, turn.env, turn.out));
        let task = self.receiver.as_mut().and_then(|receiver| receiver.pull(copy, turn.env, turn.out));
        turn.spawn(task, Finished::Compared);
    }

    pub fn expects_piece(&self, from: ProcessId, piece: &Piece) -> bool {
        self.receiver.as_ref().is_some_and(|receiver| receiver.expects(from, piece))
    }

    /// Returns whether the piece is taken. `is_blocked` says that another copy here still owns some of its keys.
    pub fn handle_piece(
        &mut self,
        (copy, ancestry, tail): (&mut State, &mut Ancestry, &mut Tail),
        (from, mut piece): (ProcessId, Piece),
        is_blocked: bool,
        turn: &mut Turn,
    ) -> bool {
        let Some(mut receiver) = self.receiver.take_if(|receiver| receiver.expects(from, &piece)) else {
            return false;
        };
        let (newest, ancestors) = (piece.newest, std::mem::take(&mut piece.ancestors));
        if receiver.is_at_start() {
            let Some(spared) = begin(copy, tail, (from, &mut piece), is_blocked, turn) else {
                self.abandon(copy);
                return false;
            };
            tracing::info!(range = copy.range().0, "snapshot begun");
            (receiver.spared, *ancestry) = (spared, Ancestry::default());
        }
        if !receiver.receive(copy, piece) {
            self.abandon(copy);
            return false;
        }
        ancestry.descend_from(&[receiver.source.copy]);
        ancestry.descend_from(&ancestors);
        copy.consistent_at = copy.consistent_at.max(newest);
        [Duty::Save, Duty::Recheck].into_iter().for_each(|duty| turn.out.need(duty));
        self.receiver = Some(receiver);
        self.pull(copy, turn);
        true
    }

    pub fn install(&mut self, copy: &mut State, compared: Compared, turn: &mut Turn) {
        match self
            .receiver
            .as_mut()
            .map(|receiver| receiver.install(compared, turn.store, turn.env, turn.out))
        {
            Some(Installed::Stretch) if turn.store.pressure() == Pressure::Low => self.pull(copy, turn),
            Some(Installed::Snapshot) => {
                self.receiver = None;
                tracing::info!(range = copy.range().0, "snapshot taken");
                copy.raft.finish_snapshot(&mut turn.out.raft);
            }
            Some(Installed::Malformed) => self.abandon(copy),
            _ => {}
        }
    }

    pub fn abandon(&mut self, copy: &mut State) {
        (self.receiver, self.catch_up) = (None, None);
        copy.raft.abandon_snapshot();
    }
}

/// Takes on the source's state from the first piece, if it is genuine and current. Returns the disputed rows of
/// which this copy has a version of its own, which the snapshot must spare.
fn begin(
    copy: &mut State,
    tail: &mut Tail,
    (from, piece): (ProcessId, &mut Piece),
    is_blocked: bool,
    Turn { env, out, .. }: &mut Turn,
) -> Option<Vec<Cursor>> {
    let summary = piece.summary.take().filter(|summary| summary.shape.range == copy.range())?;
    let is_current = (copy.raft.commit().index..MAX_INDEX).contains(&summary.applied.index);
    if !verify::is_genuine_snapshot(from, &summary, env, &mut out.list) || is_blocked || !is_current {
        return None;
    }
    if !tail.handle_history(copy, &summary.history, out) {
        return None;
    }
    if copy.owns_keys() && summary.shape.span != copy.shape().span {
        out.push(Action::Discard(copy.shape().span.clone()));
    }
    let own = summary.disputes.iter().filter(|it| copy.is_whole() && it.since.index <= copy.applied());
    let spared = own.map(|dispute| dispute.row.clone()).collect();
    copy.raft.begin_snapshot(summary.applied, summary.shape.clone(), *env, &mut out.raft);
    (copy.summary, copy.consistent_at) = (summary, 0);
    out.need(Duty::Save);
    Some(spared)
}
