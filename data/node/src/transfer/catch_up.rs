//! Catching up from entries that the other copies have kept, where the leader's memory no longer reaches.
//!
//! The copy asks for a slice at a time, so it sets the pace, and it works each entry out for itself as it would have
//! at the time. So one source is enough. If no copy has the next entry, it takes an image after all.
//!
//! But a source could give genuine entries in another order, so Raft applies them only once the copy's creditors have shown
//! the same hash. Each slice shows its sender's, so the sources take turns. For a creditor that gives none there is a [`Preview`].

use std::collections::VecDeque;

use countersign_raft::{Entry, Environment, Index, Slice};
use countersign_types::machine::TICK_MS;
use countersign_types::order::Seat;
use countersign_types::wire::MAX_BATCH_ITEMS;
use countersign_types::wire::replica::Body;
use countersign_types::{Hash, Millis};

use super::preview::Preview;
use super::round;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

/// The longest that it waits for a slice before it asks again.
const LONGEST_WAIT_MS: Millis = 16 * PULL_AGAIN_MS;

pub struct CatchUp {
    /// The copy whose log it could not follow.
    origin: Seat,
    /// The first is the one that it asks.
    sources: VecDeque<Seat>,
    /// How many of those in a row have had nothing for it.
    refusals: usize,
    /// Those that have ever had nothing get no turn while another has more.
    spent: Vec<Seat>,
    preview: Option<Preview>,
    question: Option<Question>,
    /// On a slow link a repeat queues behind the answer, so each doubles this, and an answer sets it by its own time.
    wait_ms: Millis,
    /// Where the last slice began. The next is asked for once all before that is applied.
    working_after: Index,
    /// Since when it has had answers that may be better in a moment, and when it last had one.
    declined: Option<(Millis, Millis)>,
}

/// Repeats keep the nonce, so that a late answer counts.
struct Question {
    nonce: u64,
    since: Millis,
    is_repeated: bool,
    /// When it is repeated, unless that is due already.
    again_at: Option<Millis>,
}

#[derive(PartialEq, Eq)]
pub enum Progress {
    GoingOn,
    /// It has all that its source had committed, or has lost its origin. Raft says what comes next.
    Over,
    NeedsImage,
}

impl CatchUp {
    pub fn new(copy: &State, origin: Seat, env: &Env) -> Self {
        let others = round::voters(copy, env).into_iter().filter(|&it| it != origin && it.node != env.me);
        let sources = [origin].into_iter().chain(others).collect();
        let wait_ms = env.peers.patience(PULL_AGAIN_MS);
        Self {
            origin,
            sources,
            refusals: 0,
            spent: Vec::new(),
            preview: None,
            question: None,
            wait_ms,
            working_after: 0,
            declined: None,
        }
    }

    pub fn pull(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let has_room = copy.applied() >= self.working_after.min(copy.raft.commit().index)
            && env.local.unsynced_bytes < CATCH_UP_UNSYNCED_BYTES;
        let (now, is_due) = (env.now(), self.question.as_ref().is_none_or(|it| it.again_at.is_none()));
        if is_due && has_room && self.declined.is_none_or(|(_, at)| now >= at + TICK_MS) {
            let new = || Question { nonce: env.random(), since: now, is_repeated: false, again_at: None };
            let Question { nonce, again_at, .. } = self.question.get_or_insert_with(new);
            *again_at = Some(now + self.wait_ms);
            let previewed = self.preview.as_ref().and_then(Preview::wants_after);
            let own = (copy.raft.heard_commit(), copy.raft.log().last().index);
            let ((commit, last), is_preview) = (previewed.map_or(own, |it| (it, it)), previewed.is_some());
            out.send(self.sources[0], Body::AskMissed { nonce: *nonce, commit, last, is_preview });
        }
    }

    pub fn tick(&mut self, copy: &State, env: &Env) -> Progress {
        if !copy.is_whole() {
            return Progress::NeedsImage;
        }
        if !env.hears(self.origin.node) {
            return Progress::Over;
        }
        if !env.hears(self.sources[0].node) {
            return self.turn_to_next();
        }
        let Some(question) = &mut self.question else { return Progress::GoingOn };
        if question.again_at.take_if(|at| env.now() >= *at).is_none() {
            return Progress::GoingOn;
        }
        // With one source there is no one else to ask, and no image either.
        let has_choice = round::Round::heard(copy, env) > 1;
        let is_given_up = question.is_repeated && (has_choice || self.wait_ms >= LONGEST_WAIT_MS);
        (question.is_repeated, self.wait_ms) = (true, (2 * self.wait_ms).min(LONGEST_WAIT_MS));
        if is_given_up { self.turn_to_next() } else { Progress::GoingOn }
    }

    pub fn expects(&self, from: Seat, nonce: u64) -> bool {
        self.sources[0] == from && self.question.as_ref().is_some_and(|it| it.nonce == nonce)
    }

    pub fn is_previewing(&self) -> bool {
        self.preview.as_ref().is_some_and(|preview| preview.wants_after().is_some())
    }

    /// The slice came when the copy knew its log to be committed through `before`.
    pub fn note_answer(
        &mut self,
        copy: &mut State,
        before: Index,
        slice: &Slice,
        env: &Env,
        out: &mut Actions,
    ) -> Progress {
        let took_ms = self.question.take().map_or(0, |it| env.now() - it.since);
        self.wait_ms = (2 * took_ms).max(env.peers.patience(PULL_AGAIN_MS)).min(LONGEST_WAIT_MS);
        let (after, was_previewing) = (copy.raft.heard_commit(), self.is_previewing());
        let is_previewed =
            was_previewing && self.preview.as_mut().is_some_and(|it| it.hash(&slice.view(), env));
        self.preview.take_if(|preview| preview.show(&mut copy.raft, env, out));
        if was_previewing && !is_previewed {
            return self.turn_to_next();
        }
        if is_previewed || after > before {
            (self.refusals, self.working_after, self.declined) = (0, before, None);
            if self.preview.is_none() && copy.raft.commit().index < after {
                let is_fit = |seat: &Seat| env.hears(seat.node) && !self.spent.contains(seat);
                let next = self.sources.iter().skip(1).position(is_fit);
                self.sources.rotate_left(next.map_or(0, |skipped| skipped + 1));
            }
            return if after >= slice.commit && !is_previewed { Progress::Over } else { Progress::GoingOn };
        }
        // It may only lack the memory for them, or a block of the command log. That is no reason for an image.
        let is_untaken = slice.commit > after && !slice.entries.is_empty();
        // Nor is a follower that has yet to learn that the next entry is committed.
        let is_level = slice.commit == after && slice.after.index == after;
        let since = self.declined.map_or(env.now(), |(since, _)| since);
        if (is_untaken || is_level) && env.now() - since < 2 * PULL_AGAIN_MS {
            let gives = |seat| self.sources.contains(&seat) && !self.spent.contains(&seat);
            if self.preview.is_none()
                && copy.raft.awaits_witness()
                && !copy.has_unapplied()
                && copy.raft.lacked().any(|(seat, _)| !gives(seat) || env.now() - since >= PULL_AGAIN_MS)
            {
                self.preview = Preview::begin(&copy.raft, env);
            }
            (self.refusals, self.declined) = (0, Some((since, env.now())));
            self.sources.rotate_left(1);
            return Progress::GoingOn;
        }
        self.turn_to_next()
    }

    fn turn_to_next(&mut self) -> Progress {
        self.spent.retain(|&seat| seat != self.sources[0]);
        self.spent.push(self.sources[0]);
        self.sources.rotate_left(1);
        (self.question, self.refusals) = (None, self.refusals + 1);
        if self.refusals < self.sources.len() { Progress::GoingOn } else { Progress::NeedsImage }
    }
}

/// A slice must hold many entries, or writers would outrun the round trips. It is compressed on the event loop, so it is
/// larger only for a copy that replays after an image, since writers may be waiting for that one.
pub fn slice_bytes(follows_image: bool, env: &Env) -> usize {
    (16 * env.options.piece_bytes).min(if follows_image { PIECE_BYTES } else { WALK_BYTES })
}

/// What a copy asks for, as in [`Body::AskMissed`].
#[derive(Clone, Copy)]
pub struct Asked {
    pub commit: Index,
    pub last: Index,
    pub is_preview: bool,
}

/// What to send a copy that has committed through `commit` and holds entries through `last`. `stored` is what the
/// store has after `commit`. The slice is empty if nothing here can join that copy's log.
pub fn answer(
    copy: &State,
    Asked { commit, last, is_preview }: Asked,
    stored: Option<(Slice, Hash)>,
    max_bytes: usize,
) -> (Slice, Option<Hash>) {
    let (log, own_commit) = (copy.raft.log(), copy.raft.known_commit());
    let through = if is_preview { log.last().index } else { own_commit };
    let (mut slice, hash) = stored.unwrap_or_else(|| {
        let max_bytes = if log.base().index <= last { max_bytes } else { 0 };
        let (slice, _) = log.slice(commit, through, max_bytes, own_commit);
        let hash = log.hash_at(slice.after.index).expect("it lies in the log");
        (slice, hash)
    });
    let is_committed = through.max(slice.after.index) <= copy.raft.commit().index;
    // The asker would refuse a message with more.
    let fitting = slice.entries.views::<Entry<&[u8]>>().take(MAX_BATCH_ITEMS).map(|(_, it)| it.len()).sum();
    slice.entries.bytes_mut().truncate(fitting);
    let is_intact = |(index, (entry, _)): (Index, (Entry<&[u8]>, _))| entry.is_intact(index);
    if slice.after.index > last || !(slice.after.index + 1..).zip(slice.entries.views()).all(is_intact) {
        slice.entries = Default::default();
    }
    (Slice { commit: own_commit, ..slice }, is_committed.then_some(hash))
}
