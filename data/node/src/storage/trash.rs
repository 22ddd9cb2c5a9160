//! Deletes the data of copies that are gone, late and a little at a time.

use std::collections::VecDeque;

use countersign_raft::Environment;
use countersign_types::disk::{Queue, Space, Store, Use};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Bytes, Millis, Span};

use super::walk::{self, Size, Walked};
use crate::env::Env;
use crate::limits::*;
use crate::work::background::Task;
use crate::work::budget::{Class, WRITE_WORK};

#[derive(Default)]
pub struct Trash {
    /// Each span with the time at which it was thrown away, oldest first. A restart renews the grace time.
    spans: VecDeque<(Span, Millis)>,
    /// The part of the first span that is being swept, and how far that has come.
    sweep: Option<(Span, Cursor)>,
    is_listing: bool,
}

/// The keys of one piece.
pub struct Listed {
    keys: Vec<(Space, Bytes)>,
    pub walked: Walked,
}

impl Trash {
    pub fn add(&mut self, span: Span, now: Millis) {
        // The new data gets its whole grace time, even where an older entry covers it.
        if self.spans.iter().any(|(old, _)| old.overlaps(&span)) {
            self.spans =
                self.spans.iter().flat_map(|(old, at)| minus(old, &span).map(|s| (s, *at))).collect();
            self.sweep = None;
        }
        self.spans.push_back((span, now));
    }

    pub fn spans(&self) -> Vec<Span> {
        self.spans.iter().map(|(span, _)| span.clone()).collect()
    }

    pub fn is_due(&self, env: &Env) -> bool {
        !self.is_listing
            && self.spans.front().is_some_and(|(_, at)| env.now() - at >= env.limits().delete_after_ms)
    }

    /// Starts to list the next piece. `owned` gives the bounds of a copy that owns any of a span's keys.
    pub fn list(&mut self, owned: impl Fn(&Span) -> Option<Span>, env: &Env) -> Option<Task<Listed>> {
        let (span, at) = self.spans.front()?.clone();
        // A copy that has since come here has replaced whatever lay in its bounds.
        if let Some(bounds) = owned(&span) {
            self.spans.pop_front();
            minus(&span, &bounds).for_each(|part| self.spans.push_front((part, at)));
            return None;
        }
        let resumed = self.sweep.take().filter(|(swept, _)| *swept == span);
        let (from, rows_max) = (resumed.map_or(Cursor::START, |(_, cursor)| cursor), env.budgets.step_rows());
        (self.sweep, self.is_listing) = (Some((span.clone(), from.clone())), true);
        Some(Task::new(Queue::Walk, move |rows| {
            let mut keys = Vec::new();
            let walked = walk::piece(rows, &span, &from, Size::Stored(WALK_BYTES), |space, key, _| {
                keys.push((space, Bytes::copy_from_slice(key)));
                keys.len() < rows_max
            })?;
            Ok(Listed { keys, walked })
        }))
    }

    /// While the keys were listed, a copy may have come to own them. If it has left again, it ended the sweep.
    pub fn delete(
        &mut self,
        listed: Listed,
        owned: impl Fn(&Span) -> Option<Span>,
        store: &mut dyn Store,
        env: &Env,
    ) {
        self.is_listing = false;
        let Some((span, _)) = self.sweep.take().filter(|(span, _)| owned(span).is_none()) else { return };
        env.budgets.charge(Class::Upkeep, listed.keys.len() * WRITE_WORK);
        listed.keys.iter().for_each(|(space, key)| store.write(*space, key, None, Use::Later));
        match listed.walked.next {
            Some(next) => self.sweep = Some((span, next)),
            None => _ = self.spans.pop_front(),
        }
    }
}

/// The parts of `span` below and above `hole`.
fn minus(span: &Span, hole: &Span) -> impl Iterator<Item = Span> + use<> {
    let below = span.intersection(&Span { start: Bytes::new(), end: Some(hole.start.clone()) });
    let above = hole.end.clone().map(|start| span.intersection(&Span { start, end: None }));
    [Some(below), above].into_iter().flatten().filter(|part| !part.is_empty())
}
