//! What this node's copies hold. That shows no row.

use countersign_types::holding::Holding;
use countersign_types::restore::Closed;
use countersign_types::wire::health::HealthMessage;
use countersign_types::{Bytes, Span, codec};

use crate::limits::*;
use crate::range::state::State;
use crate::replicas::Replicas;

/// `None` if it has nothing. An empty disk gets a whole copy of each range of the genesis, with no entry.
pub fn of(copy: &State) -> Option<Holding> {
    let last = copy.raft.log().last();
    (copy.owns_keys() && last.index > 0).then(|| Holding {
        range: copy.range(),
        span: copy.shape().span.clone(),
        version: copy.shape().version,
        voters: copy.shape().voters.clone(),
        last,
        is_whole: copy.is_whole() && last.index >= copy.consistent_at,
        is_doubted: copy.is_accused() || !copy.is_checked(),
        is_closed: {
            let open = |open: Vec<Span>, closed: &Closed| {
                open.iter().flat_map(|it| it.minus(&closed.span)).collect()
            };
            copy.summary.closed.iter().fold(vec![copy.shape().span.clone()], open).is_empty()
        },
        follows: copy.follows_feed(),
        disputes: copy.summary.disputes.len() as u32,
    })
}

/// The last copies that begin below the key.
pub fn page(replicas: &Replicas, below: Option<Bytes>) -> HealthMessage {
    let (span, mut bytes) = (Span { start: Bytes::new(), end: below.clone() }, 0);
    let has_room = |holding: &Holding| {
        let before = bytes;
        bytes += size_of::<Holding>() + codec::size(holding);
        before < WALK_BYTES
    };
    let holdings = replicas.overlapping(&span).filter_map(of).take_while(has_room).collect();
    HealthMessage::Holdings { below, holdings }
}
