//! Catching up from entries that the other copies have kept, where the leader's memory no longer reaches.
//!
//! The copy asks for a slice at a time, so it sets the pace, and it works each entry out for itself as it would have
//! at the time. So one source is enough. If no copy has the next entry, it takes an image after all.

use std::collections::VecDeque;

use countersign_raft::{Entry, Environment, Index, Slice};
use countersign_types::Millis;
use countersign_types::machine::TICK_MS;
use countersign_types::order::Seat;
use countersign_types::wire::MAX_BATCH_ITEMS;
use countersign_types::wire::replica::Body;

use super::round;
use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;
use crate::range::state::State;

pub struct CatchUp {
    /// The copy whose log it could not follow.
    origin: Seat,
    /// The first is the one that it asks.
    sources: VecDeque<Seat>,
    /// How many of those in a row have had nothing for it.
    refusals: usize,
    asked: Option<(u64, Millis)>,
    /// Questions in a row that the first has not answered.
    attempts: u8,
    /// Where the last slice began. The next is asked for once all before that is applied.
    working_after: Index,
    /// Since when it has been sent entries that it cannot take, and when it last was.
    declined: Option<(Millis, Millis)>,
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
        Self { origin, sources, refusals: 0, asked: None, attempts: 0, working_after: 0, declined: None }
    }

    pub fn pull(&mut self, copy: &State, env: &Env, out: &mut Actions) {
        let has_room =
            copy.applied() >= self.working_after && env.local.unsynced_bytes < CATCH_UP_UNSYNCED_BYTES;
        if self.asked.is_none() && has_room && self.declined.is_none_or(|(_, at)| env.now() >= at + TICK_MS) {
            let (nonce, commit, last) =
                (env.random(), copy.raft.commit().index, copy.raft.log().last().index);
            self.asked = Some((nonce, env.now()));
            out.send(self.sources[0], Body::AskMissed { nonce, commit, last });
        }
    }

    pub fn tick(&mut self, copy: &State, env: &Env) -> Progress {
        if !copy.is_whole() {
            return Progress::NeedsImage;
        }
        if !env.hears(self.origin.node) {
            return Progress::Over;
        }
        self.attempts += u8::from(self.asked.take_if(|(_, at)| env.now() - *at >= PULL_AGAIN_MS).is_some());
        if self.attempts >= PULL_ATTEMPTS || !env.hears(self.sources[0].node) {
            return self.turn_to_next();
        }
        Progress::GoingOn
    }

    pub fn expects(&self, from: Seat, nonce: u64) -> bool {
        self.sources[0] == from && self.asked.is_some_and(|(asked, _)| asked == nonce)
    }

    /// This slice has taken the copy's commit index from `before` to `after`.
    pub fn note_answer(&mut self, (before, after): (Index, Index), slice: &Slice, env: &Env) -> Progress {
        if after > before {
            (self.asked, self.attempts, self.refusals, self.working_after, self.declined) =
                (None, 0, 0, before, None);
            return if after >= slice.commit { Progress::Over } else { Progress::GoingOn };
        }
        // It may only lack the memory for them, or a block of the command log. That is no reason for an image.
        let since = self.declined.map_or(env.now(), |(since, _)| since);
        if slice.commit > after && !slice.entries.is_empty() && env.now() - since < 2 * PULL_AGAIN_MS {
            (self.asked, self.declined) = (None, Some((since, env.now())));
            self.sources.rotate_left(1);
            return Progress::GoingOn;
        }
        self.turn_to_next()
    }

    fn turn_to_next(&mut self) -> Progress {
        self.sources.rotate_left(1);
        (self.asked, self.attempts, self.refusals) = (None, 0, self.refusals + 1);
        if self.refusals < self.sources.len() { Progress::GoingOn } else { Progress::NeedsImage }
    }
}

/// A slice must hold many entries, or writers would outrun the round trips. It is compressed on the event loop, so it is
/// larger only for a copy that replays after an image, since writers may be waiting for that one.
pub fn slice_bytes(follows_image: bool, env: &Env) -> usize {
    (16 * env.options.piece_bytes).min(if follows_image { PIECE_BYTES } else { WALK_BYTES })
}

/// What to send a copy that has committed through `commit` and holds entries through `last`. `stored` is what the
/// store has after `commit`. The slice is empty if nothing here can join that copy's log.
pub fn answer(
    copy: &State,
    (commit, last): (Index, Index),
    stored: Option<Slice>,
    max_bytes: usize,
) -> Slice {
    let (log, own_commit) = (copy.raft.log(), copy.raft.known_commit());
    let mut slice = stored.unwrap_or_else(|| {
        let max_bytes = if log.base().index <= last { max_bytes } else { 0 };
        log.slice(commit, own_commit, max_bytes, own_commit).0
    });
    // The asker would refuse a message with more.
    let fitting = slice.entries.views::<Entry<&[u8]>>().take(MAX_BATCH_ITEMS).map(|(_, it)| it.len()).sum();
    slice.entries.bytes_mut().truncate(fitting);
    let is_intact = |(index, (entry, _)): (Index, (Entry<&[u8]>, _))| entry.is_intact(index);
    if slice.after.index > last || !(slice.after.index + 1..).zip(slice.entries.views()).all(is_intact) {
        slice.entries = Default::default();
    }
    Slice { commit: own_commit, ..slice }
}
