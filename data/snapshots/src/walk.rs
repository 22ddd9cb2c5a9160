//! Goes through all ranges, a piece of the map at a time. The router's clients wait while it takes one.

use std::collections::BTreeMap;

use countersign_router::Router;
use countersign_types::{Bytes, Span};

use crate::cut::is_large;
use crate::limits::SORTED_AT_ONCE;

/// It goes by keys, so its spans cover each key once, however the ranges split or merge between two pieces.
#[derive(Default)]
pub struct Walk {
    reached: Bytes,
    pub taken: usize,
}

impl Walk {
    /// The next ranges, grouped by the node that leads them, and what is left after those.
    pub fn take_piece(mut self, router: &mut Router) -> (Vec<Vec<Span>>, Option<Self>) {
        let (mut groups, mut has_more) = (BTreeMap::<_, Vec<_>>::new(), false);
        for (leader, end) in router.leaders_from(&self.reached, SORTED_AT_ONCE) {
            (has_more, self.taken) = (end.is_some(), self.taken + 1);
            let start = std::mem::replace(&mut self.reached, end.clone().unwrap_or_default());
            groups.entry(leader).or_default().push(Span { start, end });
        }
        let mut groups = Vec::from_iter(groups);
        // These take longest, and are the likeliest to lack a snapshot or to lose their leader before it is open.
        if is_large(router) {
            groups.sort_by_key(|(leader, _)| leader.is_some_and(|node| !router.is_ailing(node)));
        }
        (groups.into_iter().map(|(_, spans)| spans).collect(), has_more.then_some(self))
    }
}
