//! Where each copy that is in a merge stands, for the other range's copy on this node to see.
//!
//! The two ranges of a merge never send each other a message. They are on the same nodes, and each copy goes by its
//! own partner. A copy renews its stand after every call, so what is here is never out of date.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use countersign_types::clock::RangeClock;
use countersign_types::order::Order;
use countersign_types::wire::replica::Summary;
use countersign_types::{Bytes, Millis, RangeId};

#[derive(Clone)]
pub enum Stand {
    /// The lower copy could absorb.
    Ready,
    /// The lower range has committed that it will not.
    GaveUp,
    /// The upper range may be frozen, but its copy here cannot be absorbed yet.
    Freezing,
    /// The upper copy holds its range's final state, and this is what the store lacks of it. It is not saved if it
    /// came in an image that a restart would lose.
    Frozen {
        summary: Arc<Summary>,
        is_saved: bool,
        is_accused: bool,
        clock_seen: Option<(RangeClock, Millis)>,
    },
}

#[derive(Default)]
pub struct Partners {
    stands: RefCell<BTreeMap<RangeId, (Order, Stand)>>,
    /// Copies that are still here, although the map has replaced their ranges.
    pub replaced: RefCell<BTreeSet<RangeId>>,
    /// When each of those that were merged may next ask what became of its entries.
    pub ask_at: BTreeMap<RangeId, Millis>,
    /// Of every copy on this node.
    pub first_keys: BTreeMap<RangeId, Bytes>,
}

impl Partners {
    pub fn set(&self, range: RangeId, stand: Option<(Order, Stand)>) {
        match stand {
            Some(stand) => self.stands.borrow_mut().insert(range, stand),
            None => self.stands.borrow_mut().remove(&range),
        };
    }

    /// Where the other range of this very merge stands.
    pub fn of(&self, order: &Order) -> Option<Stand> {
        let stands = self.stands.borrow();
        let (other, stand) = stands.get(&order.partner()?.range)?;
        other.is_paired_with(order).then(|| stand.clone())
    }

    /// The order under which this range's copy is frozen.
    pub fn freeze_of(&self, range: RangeId) -> Option<Order> {
        let stands = self.stands.borrow();
        stands
            .get(&range)
            .filter(|(_, stand)| matches!(stand, Stand::Frozen { .. }))
            .map(|(order, _)| order.clone())
    }
}
