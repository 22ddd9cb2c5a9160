//! Keeps a copy that was removed while it was out from giving old values.
//!
//! Its peers list it for routers until a while after their maps have dropped its seat, and a router whose map is as old
//! then takes its word again. So a node answers reads only while it knows that no such time can have run out.

use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::{Millis, ProcessId};

use crate::limits::{PARTED_REVIEWS, RECENT_MS};

// A peer's clock may run faster by a third.
const _: () = assert!(RECENT_MS / 3 * 4 < PARTED_REVIEWS as Millis * HEARTBEAT_MS);

/// Until when the node's map is new enough: by approvers' word, and by that of each node for its own map.
#[derive(Default)]
pub struct Recency {
    until_ms: Millis,
    by_node: Vec<Millis>,
}

impl Recency {
    /// Approvers had no later block than this node has, at some time after `since_ms`.
    pub fn note_confirmed(&mut self, since_ms: Option<Millis>) {
        self.until_ms = since_ms.map_or(0, |since_ms| since_ms + RECENT_MS);
    }

    /// The same for another node.
    pub fn note_level(&mut self, node: ProcessId, since_ms: Millis) {
        let at = usize::from(node.0);
        self.by_node.resize(self.by_node.len().max(at + 1), 0);
        self.by_node[at] = self.by_node[at].max(since_ms + RECENT_MS);
    }

    #[inline]
    pub fn is_confirmed(&self, now: Millis) -> bool {
        now < self.until_ms
    }

    pub fn is_level_with(&self, node: ProcessId, now: Millis) -> bool {
        self.by_node.get(usize::from(node.0)).is_some_and(|&until_ms| now < until_ms)
    }
}
