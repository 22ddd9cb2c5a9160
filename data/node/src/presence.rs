//! Since when this process has run without being declared dead, as the command log tells time.

use countersign_chain::ChainClient;
use countersign_types::{Now, RangeId};

#[derive(Default)]
pub struct Presence {
    /// The id that the next range was to get then, and the epoch of this node's life in the map.
    since: Option<(RangeId, u32)>,
}

fn life(chain: &ChainClient) -> Option<u32> {
    let (map, me) = (chain.map(), chain.identity().id);
    (!map.is_dead(me)).then(|| map.incarnation(me).epoch)
}

impl Presence {
    /// A map that approvers have not confirmed may lack ranges that an earlier start knew.
    pub fn follow(&mut self, chain: &ChainClient, now: Now) {
        if chain.is_fresh(now) && self.since.map(|(_, epoch)| epoch) != life(chain) {
            self.since = life(chain).map(|epoch| (chain.map().next_range_id(), epoch));
        }
    }

    /// Whether that has been so ever since the range was made.
    pub fn covers(&self, range: RangeId, chain: &ChainClient) -> bool {
        self.since.is_some_and(|(first, epoch)| range >= first && Some(epoch) == life(chain))
    }
}
