//! Deletes the data of copies that are gone, once their grace time is over. Versions of disputed rows stay.

use std::collections::VecDeque;

use countersign_raft::Environment;
use countersign_types::disk::Store;
use countersign_types::dispute::Dispute;
use countersign_types::wire::replica::Cursor;
use countersign_types::{Millis, Span, keys};

use super::walk;
use crate::env::Env;

#[derive(Default)]
pub struct Trash {
    /// Each span with the time at which it was thrown away, oldest first. A restart renews the grace time.
    spans: VecDeque<(Span, Millis)>,
}

impl Trash {
    pub fn add(&mut self, span: Span, now: Millis) {
        // The new data gets its whole grace time, even where an older entry covers it.
        if self.spans.iter().any(|(old, _)| old.overlaps(&span)) {
            self.spans = self.spans.iter().flat_map(|(old, at)| old.minus(&span).map(|s| (s, *at))).collect();
        }
        self.spans.push_back((span, now));
    }

    pub fn spans(&self) -> Vec<Span> {
        self.spans.iter().map(|(span, _)| span.clone()).collect()
    }

    /// Deletes the oldest span, if it is due. `owned` gives the bounds of a copy that owns any of a span's keys.
    pub fn delete_next(&mut self, owned: impl Fn(&Span) -> Option<Span>, store: &mut dyn Store, env: &Env) {
        let is_due = |(_, at): &mut (Span, Millis)| env.now() - *at >= env.limits().delete_after_ms;
        let Some((span, at)) = self.spans.pop_front_if(is_due) else { return };
        match owned(&span) {
            // A copy that has since come here has replaced whatever lay in its bounds.
            Some(bounds) => span.minus(&bounds).for_each(|part| self.spans.push_front((part, at))),
            None => erase(&span, store, env),
        }
    }
}

/// Deletes what a range with these bounds stores, but for the node's versions of disputed rows.
pub fn erase(bounds: &Span, store: &mut dyn Store, env: &Env) {
    for (space, rows) in walk::spans(bounds, &Cursor::START, None) {
        let versions = env.local.versions.within(bounds).filter(|it| it.row.space == space);
        let parts = versions.fold(vec![rows], |parts, Dispute { row, .. }| {
            let hole = Span { start: row.key.clone(), end: Some(keys::successor(&row.key)) };
            parts.iter().flat_map(|part| part.minus(&hole)).collect()
        });
        parts.iter().for_each(|part| store.delete_span(space, part));
    }
}
