//! What replaying a block brings about.

use countersign_types::order::{Ending, Order};
use countersign_types::{Hash, ProcessId, RangeId};
use serde::{Deserialize, Serialize};

use crate::Refusal;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The orders that the block certifies, in the order in which they arose.
    pub orders: Vec<Order>,
    /// Ranges whose shape, order or window changed, in ascending order. Deaths, revivals and amendments
    /// shift windows too, and are not listed here.
    pub touched: Vec<RangeId>,
    /// One for each batch.
    pub verdicts: Vec<Verdict>,
    pub events: Vec<Event>,
    /// The map's digest after the block.
    pub digest: Hash,
}

/// What became of a batch. Its legal commands take effect whatever the others were.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub coordinator: ProcessId,
    pub number: u64,
    pub approved: u32,
    /// Commands that may have been legal when they were planned, and lost a race.
    pub stale: u32,
    /// Commands that were illegal at the head that the batch names.
    pub guilty: u32,
    /// The first few of each.
    pub refused: Vec<Refused>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    /// The command's index in its batch.
    pub position: u32,
    pub refusal: Refusal,
    pub guilty: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Died(ProcessId),
    Revived(ProcessId),
    /// The charter of this number came into force.
    Amended(u32),
    /// A majority's receipt closed the range's order. One that added or removed two copies gives one for each.
    Finished {
        range: RangeId,
        ending: Ending,
        /// A voter that failed meanwhile may have gone in place of the one that the order names.
        removed: Option<ProcessId>,
        added: Option<ProcessId>,
    },
    /// The range's voters gave up on this node, which leaves the range's window for a time.
    Stalled {
        range: RangeId,
        node: ProcessId,
    },
    /// After an epoch block, the map took over a membership that the other branch had certified.
    Adopted(RangeId),
    /// Possible data loss: `new` continues from the one copy of `old` that `survivor` held.
    Rebuilt {
        old: RangeId,
        new: RangeId,
        survivor: ProcessId,
    },
    Turned {
        from: ProcessId,
        to: ProcessId,
        why: Dismissal,
    },
    /// The coordinator has been steering copies toward these nodes. Balance moves stop.
    Drift {
        coordinator: ProcessId,
        nodes: Vec<ProcessId>,
    },
}

/// Why a coordinator lost its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dismissal {
    Guilty,
    Idle,
    Drift,
    Retired,
}
