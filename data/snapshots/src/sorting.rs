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
    groups: BTreeMap<Option<ProcessId>, Vec<Span>>,
    due_ms: Millis,
}

impl Sorting {
    /// Takes the next piece if that is due. Returns the groups after the last.
    pub fn advance(&mut self, router: &mut Router, now_ms: Millis) -> Option<Vec<Vec<Span>>> {
        if now_ms < self.due_ms {
            return None;
        }
        self.due_ms = now_ms + SORT_EVERY_MS;
        for (leader, end) in router.leaders_from(&self.reached, SORTED_AT_ONCE) {
            let start = std::mem::take(&mut self.reached);
            self.groups.entry(leader).or_default().push(Span { start, end: end.clone() });
            let Some(end) = end else {
                let mut groups = Vec::from_iter(std::mem::take(&mut self.groups));
                // These take longest, and are the likeliest to lack a snapshot or to lose their leader before it is open.
                if is_large(router) {
                    groups.sort_by_key(|(leader, _)| leader.is_some_and(|node| !router.is_ailing(node)));
                }
                return Some(groups.into_iter().map(|(_, spans)| spans).collect());
            };
            self.reached = end;
        }
        None
    }
}
