//! Keeps a copy that was removed while it was out from giving old values.
//!
//! Its peers list it for routers until a while after their maps have dropped its seat, and a router whose map is as old
//! then takes its word again. So a node answers reads only while it knows that no such time can have run out.

use countersign_types::order::Seat;
use countersign_types::wire::health::HEARTBEAT_MS;
use countersign_types::{Millis, ProcessId};

use crate::env::Env;
use crate::limits::{PARTED_REVIEWS, STANDING_MS};

// A peer's clock may run faster by a third.
const _: () = assert!(STANDING_MS / 3 * 4 < PARTED_REVIEWS as Millis * HEARTBEAT_MS);

/// Until when the node's map is new enough: by approvers' word, and by that of each node for its own map.
#[derive(Default)]
pub struct Standing {
    until_ms: Millis,
    by_node: Vec<Millis>,
}

impl Standing {
    /// The node had no later block than this one has, at some time after `since_ms`.
    pub fn note_level(&mut self, node: ProcessId, since_ms: Millis) {
        let at = usize::from(node.0);
        self.by_node.resize(self.by_node.len().max(at + 1), 0);
        self.by_node[at] = self.by_node[at].max(since_ms + STANDING_MS);
    }
}

pub fn tick(env: &mut Env) {
    let age_ms = env.chain.head_age_ms(env.clock);
    env.local.standing.until_ms = age_ms.map_or(0, |age_ms| env.clock.steady_ms - age_ms + STANDING_MS);
}

/// Whether each of these voters would still list this node, had it gone on without it.
#[inline]
pub fn is_known(voters: &[Seat], env: &Env) -> bool {
    env.clock.steady_ms < env.local.standing.until_ms || voters.iter().all(|it| is_known_with(it.node, env))
}

/// Approvers grant nothing to a node that has yet to collect the other's deposits. After a start, a copy has needed either
/// such a grant or the other's own word.
#[cold]
fn is_known_with(node: ProcessId, env: &Env) -> bool {
    let now = env.clock.steady_ms;
    node == env.me
        || now < env.local.started_at + STANDING_MS
        || env.local.standing.by_node.get(usize::from(node.0)).is_some_and(|&until_ms| now < until_ms)
        || env.peers.alone.claims.is_granted_for_a_lease(node, now)
        || env.is_retired(node)
}
