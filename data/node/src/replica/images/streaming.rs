//! What a copy does with a [stream](crate::transfer::stream) while it asks, and once that has been proved.

use countersign_raft::Environment;
use countersign_types::ProcessId;
use countersign_types::wire::image::Piece;
use countersign_types::wire::replica::Summary;

use super::{Images, Stage};
use crate::range::state::State;
use crate::range::tail::Tail;
use crate::replica::turn::{Finished, Turn};
use crate::transfer::sink::Sunk;
use crate::transfer::stream::Stream;
use crate::work::budget::{Class, bytes_work};

impl Images {
    pub(super) fn begin_stream(&mut self, copy: &State, turn: &mut Turn) {
        if let (Stage::Asking(round), false) = (&self.stage, self.has_streamed) {
            self.stream = Stream::begin(copy, round, turn.env, turn.out).map(Box::new);
        }
    }

    /// Returns whether the piece is taken.
    pub(super) fn handle_streamed(
        &mut self,
        copy: &mut State,
        from: ProcessId,
        piece: Piece,
        turn: &mut Turn,
    ) -> bool {
        let (Stage::Asking(round), Some(stream)) = (&mut self.stage, &mut self.stream) else { return false };
        let bytes = piece.items.len();
        turn.env.budgets.charge(Class::Upkeep, bytes_work(bytes));
        if !stream.receive(from, piece, round, turn.env, turn.out) {
            return false;
        }
        round.hold.pulled_bytes += bytes as u64;
        self.has_streamed = true;
        self.need.iter_mut().for_each(|need| need.moved_at = turn.env.now());
        self.stage_more(copy, turn);
        true
    }

    pub(super) fn note_staged(&mut self, copy: &mut State, sunk: Sunk, turn: &mut Turn) {
        if let (Stage::Asking(round), Some(stream)) = (&self.stage, &mut self.stream) {
            stream.note_sunk(sunk, round, turn.store, turn.env, turn.out);
            self.stage_more(copy, turn);
        }
    }

    fn stage_more(&mut self, copy: &mut State, turn: &mut Turn) {
        if let (Stage::Asking(round), Some(stream)) = (&self.stage, &mut self.stream) {
            let task = stream.sink(round, turn.env, turn.out);
            turn.spawn(task, Finished::Sunk);
            self.decide(copy, turn);
        }
    }

    /// `summary` is what [`Self::pull`] has just given. `is_blocked` says that another copy here still owns some of its keys.
    pub fn begin_streamed(
        &mut self,
        (copy, tail): (&mut State, &mut Tail),
        summary: Summary,
        is_blocked: bool,
        turn: &mut Turn,
    ) {
        let is_proved = matches!(&self.stage, Stage::Pulling(_, it) if it.proved_summary().is_some());
        if is_proved
            && self.take_on((copy, tail), summary, !is_blocked, turn)
            && let Stage::Pulling(_, receiver) = &mut self.stage
        {
            let next = receiver.next_proved();
            self.receive(copy, next, turn);
        }
    }
}
