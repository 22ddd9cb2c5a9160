//! While a snapshot arrives, its source is compared with another voter over the pieces that it has sent.
//!
//! If each stretch agrees after it was read, and that voter has matched every result since the first, then the source
//! handed on no fault. The receiver is then no kin of it, and needs no pass of its own.

use std::collections::VecDeque;

use countersign_raft::{Environment, Index};
use countersign_types::Millis;
use countersign_types::order::Seat;
use countersign_types::wire::replica::{Audited, Body, Cursor};

use crate::action::Actions;
use crate::env::Env;
use crate::limits::*;

pub struct Audit {
    source: Seat,
    /// The first piece's entry.
    began: Index,
    /// All before this has agreed.
    from: Cursor,
    /// Where each later piece ends, and the entry at which it was read.
    pieces: VecDeque<(Option<Cursor>, Index)>,
    ask_at: Millis,
    unanswered: u32,
    /// The entry at which the last stretch agreed.
    pub ended_at: Option<Index>,
}

impl Audit {
    pub fn new(source: Seat, began: Index) -> Self {
        let (from, pieces) = (Cursor::START, VecDeque::new());
        Self { source, began, from, pieces, ask_at: 0, unanswered: 0, ended_at: None }
    }

    pub fn note_piece(&mut self, end: Option<Cursor>, read_at: Index, env: &Env, out: &mut Actions) {
        self.pieces.push_back((end, read_at));
        self.ask(env, out);
    }

    /// Returns whether it is still worth waiting for.
    pub fn ask(&mut self, env: &Env, out: &mut Actions) -> bool {
        if self.ended_at.is_none() && !self.pieces.is_empty() && env.now() >= self.ask_at {
            (self.ask_at, self.unanswered) = (env.now() + RECHECK_MS, self.unanswered + 1);
            out.send(self.source, Body::Audit { from: self.from.clone() });
        }
        self.unanswered <= 2
    }

    pub fn handle(&mut self, from: Seat, audited: Audited, env: &Env, out: &mut Actions) {
        let Audited { index, from: start, next, matched_after } = audited;
        if from != self.source || start != self.from || matched_after > self.began {
            return;
        }
        (self.ask_at, self.unanswered) = (0, 0);
        let reaches = |end: &Option<Cursor>| end.is_none() || (next.is_some() && *end >= next);
        // The stretch may run on into a piece that is still to come.
        let Some(&(_, read_at)) = self.pieces.iter().find(|(end, _)| reaches(end)) else { return };
        if read_at < index {
            let Some(next) = next else { return self.ended_at = Some(index) };
            self.pieces.retain(|(end, _)| end.as_ref().is_none_or(|end| *end > next));
            self.from = next;
        }
        self.ask(env, out);
    }
}
