//! What a copy does for others that need an image, or the entries that they have missed.

use countersign_raft::{Data, Environment, Index, Slice, has_affidavits};
use countersign_types::Hash;
use countersign_types::disk::Queue;
use countersign_types::order::Seat;
use countersign_types::wire::image::{Hold, ImageNote, Offer, Piece};
use countersign_types::wire::replica::Body;

use super::{Images, Stage};
use crate::action::Action;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::replica::turn::{Finished, Turn};
use crate::storage::missed::MissedLogs;
use crate::transfer::catch_up::Asked;
use crate::transfer::source::{Hashed, Hashing};
use crate::transfer::{catch_up, first_copy};
use crate::work::budget::{Class, bytes_work};
use crate::work::scheduler::Duty;

impl Images {
    pub fn handle_hold(&mut self, copy: &mut State, asker: Seat, mut hold: Hold, turn: &mut Turn) {
        let held = self.source.renew(asker, hold.nonce, hold.is_check, turn.env);
        if hold.at.is_none() && copy.raft.leads() {
            hold.at = held.or(Some(copy.raft.log().last().index));
            let voters = copy.latest().voters.iter().filter(|&&seat| seat != asker && seat != copy.raft.me());
            voters
                .chain([&asker])
                .for_each(|seat| turn.out.send(*seat, Body::Image(ImageNote::HoldFor(asker, hold))));
        }
        self.hold(copy, asker, hold, turn);
        copy.raft.hear_commit(hold.committed, turn.env, &mut turn.out.raft);
        if hold.committed.index > copy.raft.log().last().index
            && copy.raft.is_ready()
            && self.gets_no_entries(copy, turn.env)
        {
            copy.raft.fall_behind(asker, &mut turn.out.raft);
        }
        let is_stuck =
            self.need.as_ref().is_some_and(|need| need.has_asked && need.commit == copy.raft.commit().index);
        // Its log may be long enough, and yet hold a deposed leader's entries in place of those that were committed.
        let commit = copy.raft.commit().index;
        let is_out_of_reach =
            |at| at > copy.raft.log().last().index || (commit < at && at <= hold.committed.index);
        let is_stranded = self.cannot_commit(copy, hold, turn.env);
        let no_data = if first_copy::is_unborn(copy, turn.env) { Offer::Unborn } else { Offer::NoData };
        let offer = match (self.source.offer(asker, hold.nonce), copy.raft.data()) {
            (offer @ (Offer::Hashing | Offer::Manifest(_)), _) => offer,
            _ if matches!(self.stage, Stage::Pulling(..)) => Offer::Refused,
            (_, Data::Partial) => no_data,
            (_, Data::OnlyLog) => Offer::OnlyLog,
            // Until it asks for an image itself, a split on its own node may be about to give it its data.
            (_, Data::Absent) if is_stuck => no_data,
            // On a full disk it does not go on asking, and no split fills a rebuilt range.
            (_, Data::Absent) if no_data == Offer::Unborn && turn.env.local.disk_full => no_data,
            (_, Data::Absent) => Offer::Refused,
            _ if hold.at.is_none() => Offer::Waiting,
            _ if is_stranded || (is_stuck && hold.at.is_some_and(is_out_of_reach)) => Offer::Behind,
            (offer, _) => offer,
        };
        copy.has_let_another_begin |= offer == Offer::Unborn && first_copy::is_fellow(copy, asker, turn.env);
        Self::offer(copy, (asker, hold.nonce), offer, turn);
    }

    /// Whether nothing else would tell it that it is behind. It may have no leader, or one that has removed it.
    fn gets_no_entries(&mut self, copy: &State, env: &Env) -> bool {
        let last = copy.raft.log().last().index;
        self.trailing.take_if(|(before, _)| *before != last);
        let (_, since) = *self.trailing.get_or_insert((last, env.now()));
        copy.leader(env).is_none()
            || (!copy.raft.leads() && env.now() - since >= env.peers.patience(REACH_MS))
    }

    /// Whether it leads, and has long been unable to commit an entry that a learner has. The voter that made the majority for
    /// that may have lost its disk since, and must not wait for this copy's image.
    fn cannot_commit(&mut self, copy: &State, hold: Hold, env: &Env) -> bool {
        let commit = copy.raft.commit().index;
        let reach = commit + 1..=hold.committed.index.min(copy.raft.log().last().index);
        self.uncommitted.take_if(|(before, _)| *before != commit);
        copy.raft.leads()
            && hold.at.is_some_and(|at| reach.contains(&at))
            && env.now() - self.uncommitted.get_or_insert((commit, env.now())).1
                >= env.peers.patience(HOLD_MS)
    }

    fn offer(copy: &State, (asker, nonce): (Seat, u64), offer: Offer, turn: &mut Turn) {
        // With a leader that lies, a copy of another history would outvote the one that has the acknowledged writes.
        let offer = if matches!(offer, Offer::Manifest(_)) && copy.raft.is_contradicted() {
            Offer::Hashing
        } else {
            offer
        };
        turn.out.send(asker, Body::Image(ImageNote::Offer { nonce, commit: copy.raft.commit(), offer }));
    }

    fn hold(&mut self, copy: &mut State, asker: Seat, hold: Hold, turn: &mut Turn) {
        self.source.hold(copy, asker, hold, turn.env);
        self.freeze(copy, turn);
        turn.out.need(Duty::TickLater);
    }

    /// The leader has chosen the index for a round, which may be this copy's own.
    pub fn handle_choice(&mut self, copy: &mut State, asker: Seat, hold: Hold, turn: &mut Turn) {
        match &mut self.stage {
            _ if asker != copy.raft.me() => self.hold(copy, asker, hold, turn),
            Stage::Asking(round) => round.note_choice(hold, turn.env, turn.out),
            _ => {}
        }
    }

    pub fn handle_release(
        &mut self,
        copy: &State,
        asker: (Seat, u64),
        replayed: Option<Index>,
        turn: &mut Turn,
    ) {
        self.source.release(asker.0, asker.1, replayed, turn.env);
        if replayed.is_some() {
            Self::offer(copy, asker, Offer::Refused, turn);
            turn.out.need(Duty::TickLater);
        }
    }

    /// To be called whenever the copy has applied entries.
    pub fn freeze(&mut self, copy: &mut State, turn: &mut Turn) {
        if self.source.next_stop() <= copy.applied() {
            self.source.freeze(copy, turn.store, turn.env);
            self.hash(turn);
            // The followers are waiting to apply the same entry.
            copy.raft.announce_commit(turn.env, &mut turn.out.raft);
        }
    }

    pub(super) fn hash(&mut self, turn: &mut Turn) {
        self.source.hash().into_iter().for_each(|task| turn.spawn(Some(task), Finished::HashedImage));
    }

    pub fn handle_stream(&mut self, asker: Seat, nonce: u64, wish: (u32, bool), turn: &mut Turn) {
        self.source.wish(asker, nonce, wish, turn.env);
        self.hash(turn);
        turn.out.need(Duty::TickLater);
    }

    pub fn note_hashed(&mut self, copy: &State, hashed: Hashed, turn: &mut Turn) {
        let Some(Hashing { asker, nonce, streamed, is_manifest_new }) = self.source.note_hashed(hashed)
        else {
            return;
        };
        streamed.into_iter().for_each(|piece| give(asker, piece, turn));
        if is_manifest_new {
            Self::offer(copy, (asker, nonce), self.source.offer(asker, nonce), turn);
        }
        self.hash(turn);
    }

    pub fn send_piece(&mut self, to: Seat, piece: Box<Piece>, turn: &mut Turn) {
        self.source.finish_reading(to, piece.nonce);
        give(to, piece, turn);
    }

    pub fn give_missed(&self, copy: &State, to: Seat, nonce: u64, asked: Asked, turn: &mut Turn) {
        if asked.commit >= copy.raft.log().base().index {
            self.send_missed(copy, to, nonce, asked, None, turn);
        } else if turn.env.has_room_to_read(Queue::Walk) {
            let max_bytes = catch_up::slice_bytes(self.source.holds_for(to), turn.env);
            let task = MissedLogs::read(copy.range(), asked.commit, max_bytes);
            turn.spawn(Some(task), move |stored| Finished::Missed { to, nonce, asked, stored });
        }
    }

    pub fn send_missed(
        &self,
        copy: &State,
        to: Seat,
        nonce: u64,
        asked: Asked,
        stored: Option<(Slice, Hash)>,
        turn: &mut Turn,
    ) {
        let max_bytes = catch_up::slice_bytes(self.source.holds_for(to), turn.env);
        let (slice, hash) = catch_up::answer(copy, asked, stored, max_bytes);
        turn.env.budgets.charge(Class::Upkeep, COMPRESSION_COST * bytes_work(slice.entries.bytes().len()));
        let send =
            if asked.is_preview && has_affidavits(&slice.view()) { Action::Promise } else { Action::Send };
        turn.out.push(send(to, Body::Missed { nonce, slice: slice.into(), hash }));
    }
}

fn give(to: Seat, piece: Box<Piece>, turn: &mut Turn) {
    turn.env.budgets.charge(Class::Upkeep, bytes_work(piece.items.len()));
    turn.out.push(Action::SendPiece(to.node, piece));
}
