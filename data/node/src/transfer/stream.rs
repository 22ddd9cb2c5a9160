//! The pieces that one holder sends as it hashes them, before any two have agreed. That spares it a second reading.
//!
//! They prove nothing yet, so they wait in memory or in staged tables, and the copy takes on nothing of them. They count only
//! if their hashes lead to the agreed manifest. A stream that is late, or lasts too long, just ends. The holders then hash the
//! rest, and the [receiver](super::receiver) pulls it. So a slow sender costs nothing that has come, and a liar one try.

use std::collections::BTreeMap;

use countersign_raft::Environment;
use countersign_types::disk::Store;
use countersign_types::order::Seat;
use countersign_types::wire::image::{ImageNote, Manifest, Offer, Piece};
use countersign_types::wire::replica::{Body, Cursor};
use countersign_types::{Feature, Millis, ProcessId};

use super::head::Head;
use super::receiver::{PULLED_AT_ONCE, Receiver};
use super::round::Round;
use super::sink::{Installed, Sink, Sunk};
use super::stager::FIRST_UNSTAGED;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;
use crate::work::background::Task;

/// Until the holders have hashed all, losing either ends the round. So they are kept to a stream's pace no longer than this.
pub const STREAM_MS: Millis = 20_000;
/// The other holders hash this many pieces ahead, and are told to go on when half of that is used.
const LEAD_PIECES: u32 = 16;

pub struct Stream {
    pub nonce: u64,
    pub sender: Seat,
    head: Option<Head>,
    /// Pieces that have come before their turn.
    early: BTreeMap<u32, Piece>,
    /// The sender may send the pieces before the first, and the others hash those before the second once that is set.
    allowed: u32,
    others_allowed: Option<u32>,
    began_at: Millis,
    /// When it last had a piece, or began to wait for one.
    moved_at: Millis,
    tell_at: Millis,
    has_ended: bool,
}

impl Stream {
    /// Only for a copy that may have nothing here, since any other's rows can be replaced only piece by piece.
    pub fn begin(copy: &State, round: &Round, env: &Env, out: &mut Actions) -> Option<Self> {
        // An emptied node's first copies are whole, and have no rows.
        let may_be_vacant = !copy.is_whole() || (copy.estimated_bytes() == 0 && !copy.raft.is_ready());
        if !may_be_vacant || env.local.disk_full || !env.chain.charter().has(Feature::StreamedImages) {
            return None;
        }
        // The leader has the most else to do, and a destination may have no data.
        let (leader, voters) = (copy.leader(env), super::round::voters(copy, env));
        let heard = round.asked().filter(|seat| env.hears(seat.node) && voters.contains(seat));
        let (sender, now) = (heard.max_by_key(|seat| Some(*seat) != leader)?, env.now());
        let mut stream = Self {
            nonce: round.hold.nonce,
            sender,
            head: None,
            early: BTreeMap::new(),
            allowed: 1,
            others_allowed: None,
            began_at: now,
            moved_at: now,
            tell_at: now,
            has_ended: false,
        };
        stream.tick(round, env, out);
        Some(stream)
    }

    fn received(&self) -> u32 {
        self.head.as_ref().map_or(0, Head::pieces)
    }

    fn has_head(&self) -> bool {
        self.head.is_some()
    }

    /// The image is agreed.
    pub fn hand_over(mut self, receiver: &mut Receiver, round: &Round, out: &mut Actions) {
        if self.is_overtaken(round) {
            return receiver.expect_first(self.moved_at);
        }
        self.end(round, out);
        self.head.into_iter().for_each(|head| receiver.go_on_from(head));
    }

    fn tell(&self, seat: Seat, out: &mut Actions) {
        let sends = seat == self.sender && !self.has_ended;
        let before = match self.others_allowed {
            _ if sends => self.allowed,
            _ if self.has_ended && (seat == self.sender || self.others_allowed.is_some()) => u32::MAX,
            Some(before) => before,
            None => return,
        };
        out.send(seat, Body::Image(ImageNote::Stream { nonce: self.nonce, before, sends }));
    }

    /// Repeats what it has told the holders if that is due, and ends a stream that is overdue.
    pub fn tick(&mut self, round: &Round, env: &Env, out: &mut Actions) {
        let now = env.now();
        let is_late =
            self.received() < self.allowed && now - self.moved_at >= env.peers.patience(PULL_AGAIN_MS);
        let cannot_send =
            !matches!(round.offer_of(self.sender), Offer::Waiting | Offer::Hashing | Offer::Manifest(_));
        if is_late || cannot_send || now - self.began_at >= STREAM_MS {
            self.end(round, out);
        } else if now >= self.tell_at && !self.has_ended {
            self.tell_at = now + env.peers.patience(ASK_HOLD_MS);
            round.asked().for_each(|seat| self.tell(seat, out));
        }
    }

    /// Lets the holders hash the rest. One that misses this does so when it has not been told anything for a while.
    fn end(&mut self, round: &Round, out: &mut Actions) {
        if !std::mem::replace(&mut self.has_ended, true) {
            let has_all = self.head.as_ref().is_some_and(|head| head.next.is_none());
            round
                .asked()
                .filter(|seat| *seat != self.sender || !has_all)
                .for_each(|seat| self.tell(seat, out));
        }
    }

    /// It has its turn at the node's intake.
    pub fn allow(&mut self, round: &Round, env: &Env, out: &mut Actions) {
        let (received, has_room) =
            (self.received(), self.head.as_ref().is_some_and(|it| it.sink.has_room(env)));
        // At a low rate of repair, several pieces at once would be followed by a long gap.
        let burst =
            env.limits().repair_bytes_per_s * IMAGE_BURST_MS / 1000 / u64::from(round.hold.piece_bytes);
        let allowed = received + burst.clamp(1, PULLED_AT_ONCE as u64) as u32;
        if !has_room || self.has_ended || env.local.disk_full || allowed <= self.allowed {
            return;
        }
        if received == self.allowed {
            self.moved_at = env.now();
        }
        self.allowed = allowed;
        if self.others_allowed.is_none_or(|before| before < allowed + LEAD_PIECES / 2) {
            self.others_allowed = Some(allowed + LEAD_PIECES);
            round.asked().for_each(|seat| self.tell(seat, out));
        } else {
            self.tell(self.sender, out);
        }
    }

    /// Returns whether it has asked for this piece. Any summary must be genuine.
    pub fn receive(
        &mut self,
        from: ProcessId,
        piece: Piece,
        round: &Round,
        env: &Env,
        out: &mut Actions,
    ) -> bool {
        let is_awaited = (from, piece.nonce) == (self.sender.node, self.nonce)
            && (self.received()..self.allowed).contains(&piece.number)
            && piece.items.len() <= MAX_PIECE_BYTES
            && !self.has_ended;
        self.early.extend(is_awaited.then_some((piece.number, piece)));
        while let Some(piece) = self.early.remove(&self.received()).filter(|_| !self.has_ended) {
            self.moved_at = env.now();
            if !self.keep(piece, env) {
                self.end(round, out);
            }
        }
        is_awaited
    }

    /// Returns whether more may follow. Locks and replies stay in memory, so it takes no more than a piece of those.
    fn keep(&mut self, piece: Piece, env: &Env) -> bool {
        let hash = piece.contents_hash();
        let Piece { summary, items, replies, next, .. } = piece;
        let head = match (&mut self.head, summary) {
            (Some(head), None) => head,
            (none @ None, Some(summary)) => {
                let (sink, next) = (Sink::new(summary.shape.span.clone()), Some(Cursor::START));
                none.insert(Head { summary, replies: Vec::new(), next, sink, hashes: Vec::new(), bytes: 0 })
            }
            _ => return false,
        };
        let most_bytes = env.limits().range_bytes.saturating_mul(TAG_LIMIT_RANGES);
        let is_forward = next > head.next;
        (head.bytes, head.replies, head.next) = (head.bytes + items.len() as u64, replies, next);
        head.hashes.push(hash);
        head.sink.add(items, head.next.clone());
        is_forward && head.replies.is_empty() && head.bytes < most_bytes && head.next < Some(FIRST_UNSTAGED)
    }

    /// Begins to stage what has come, once that is too much for a small image.
    pub fn sink(&mut self, round: &Round, env: &Env, out: &mut Actions) -> Option<Task<Sunk>> {
        let sink = &mut self.head.as_mut()?.sink;
        let task = sink.stage_unproved(env);
        if sink.is_installing() {
            self.end(round, out);
        }
        task
    }

    pub fn note_sunk(
        &mut self,
        sunk: Sunk,
        round: &Round,
        store: &mut dyn Store,
        env: &Env,
        out: &mut Actions,
    ) {
        let has_failed =
            |head: &mut Head| head.sink.finish(sunk, &[], store, (env, out)) == Installed::Failed;
        if self.head.take_if(has_failed).is_some() {
            self.end(round, out);
        }
    }

    /// Whether an image that is agreed should wait for it.
    pub fn is_flowing(&self) -> bool {
        !self.has_ended && self.has_head()
    }

    /// Whether the sender's manifest has overtaken the only piece, which is the same as one that is pulled.
    fn is_overtaken(&self, round: &Round) -> bool {
        let is_small = |it: Manifest| it.bytes < round.hold.piece_bytes.into();
        !self.has_ended && matches!(round.offer_of(self.sender), Offer::Manifest(it) if is_small(it))
    }

    /// Whether the round should wait for a holder that has fallen silent while it hashed, as long as that keeps its view.
    pub fn awaits_a_holder(&self, round: &Round, env: &Env) -> bool {
        self.has_head() && env.now() - self.moved_at < HOLD_MS && round.is_promised_more()
    }
}
