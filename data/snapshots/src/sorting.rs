//! Sorts all ranges by the node that leads them, a piece of the map at a time.

use std::collections::BTreeMap;

use countersign_router::Router;
use countersign_types::{Bytes, Millis, ProcessId, Span};

use crate::cut::is_large;
use crate::limits::{SORT_EVERY_MS, SORTED_AT_ONCE};

#[derive(Default)]
pub struct Sorting {
    /// It goes by keys, so its spans cover each key once, however the ranges split or merge between two pieces.
    reached: Bytes,
    is_whole: bool,
    groups: BTreeMap<Option<ProcessId>, Vec<Span>>,
    due_ms: Millis,
}

impl Sorting {
    /// If one is left, and due.
    pub fn take_piece(&mut self, router: &mut Router, now_ms: Millis) {
        if self.is_whole || now_ms < self.due_ms {
            return;
        }
        self.due_ms = now_ms + SORT_EVERY_MS;
        for (leader, end) in router.leaders_from(&self.reached, SORTED_AT_ONCE) {
            self.is_whole = end.is_none();
            let start = std::mem::replace(&mut self.reached, end.clone().unwrap_or_default());
            self.groups.entry(leader).or_default().push(Span { start, end });
        }
    }

    /// Returns the groups after the last piece.
    pub fn advance(&mut self, router: &mut Router, now_ms: Millis) -> Option<Vec<Vec<Span>>> {
        self.take_piece(router, now_ms);
        let mut groups = Vec::from_iter(self.is_whole.then(|| std::mem::take(&mut self.groups))?);
        // These take longest, and are the likeliest to lack a snapshot or to lose their leader before it is open.
        if is_large(router) {
            groups.sort_by_key(|(leader, _)| leader.is_some_and(|node| !router.is_ailing(node)));
        }
        Some(groups.into_iter().map(|(_, spans)| spans).collect())
    }
}
