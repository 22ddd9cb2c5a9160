//! What the map knows about the cluster as a whole. It is small, and is hashed afresh for each block.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::{ClusterId, Hash, Height, Millis, ProcessId};
use serde::{Deserialize, Serialize};

use crate::Testimony;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub cluster: ClusterId,
    pub height: Height,
    pub time_ms: Millis,
    /// The heads before this one, oldest first, each with the time of the block that followed it.
    pub recent_heads: VecDeque<(Hash, Millis)>,

    /// The last block with a death, a revival or an amendment.
    pub layout_changed_at: Height,
    /// The last block with an amendment.
    pub amended_at: Height,
    /// Each death and revival since the oldest of the recent heads, with its block.
    pub recent_turns: VecDeque<(Height, ProcessId)>,
    /// The last block that changed the layout or any range.
    pub changed_at: Height,

    /// Only for nodes that have ever been found silent, or that operators have signed a waiver for.
    pub vitals: BTreeMap<ProcessId, Vitals>,
    /// Each approver's latest testimony, until it expires.
    pub testimony: BTreeMap<ProcessId, Testimony>,

    pub coordinator: ProcessId,
    /// Counts the changes of coordinator.
    pub term: u32,
    pub term_began_ms: Millis,
    pub records: BTreeMap<ProcessId, Record>,

    pub balance: Budget,
    pub splits: Budget,
    /// The destination of each leaning move since the last warning or amendment.
    pub leaning: Vec<ProcessId>,
    /// The nodes named by the drift warning, and when it lapses.
    pub drifting: Vec<ProcessId>,
    pub drifting_until_ms: Millis,

    /// The beacon's open round, which seeds the children whose receipts are at or below that height.
    pub draw: Option<Height>,
    pub adopting_until_ms: Millis,
    pub moves_done: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Vitals {
    /// Odd while the node is dead.
    pub epoch: u32,
    /// The last block after which three approvers' testimony found it silent.
    pub condemned_at: Option<Height>,
    /// Whether operators let it die in this epoch, however many others are dead.
    pub waived: bool,
}

/// A coordinator's record.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub last_batch: u64,
    /// Stays set until operators give it a new key.
    pub guilty: bool,
    /// When it will have earned back the log space that it has wasted.
    pub waste_repaid_ms: Millis,
}

/// Allows events at a rate per minute, and a minute's worth at once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Budget {
    repaid_ms: Millis,
}

impl Budget {
    const MINUTE_MS: Millis = 60_000;

    pub fn left(self, time_ms: Millis, per_minute: u32) -> u64 {
        let unspent_ms = Self::MINUTE_MS.saturating_sub(self.repaid_ms.saturating_sub(time_ms));
        if per_minute == 0 { 0 } else { unspent_ms / Self::cost_ms(per_minute) }
    }

    pub fn spend(&mut self, time_ms: Millis, per_minute: u32) {
        self.repaid_ms = self.repaid_ms.max(time_ms).saturating_add(Self::cost_ms(per_minute));
    }

    fn cost_ms(per_minute: u32) -> Millis {
        Self::MINUTE_MS.div_ceil(per_minute.max(1).into())
    }
}

impl State {
    pub fn vitals(&self, node: ProcessId) -> Vitals {
        self.vitals.get(&node).copied().unwrap_or_default()
    }

    pub fn is_dead(&self, node: ProcessId) -> bool {
        self.vitals(node).epoch % 2 == 1
    }

    /// For one of the recent heads.
    pub fn was_dead(&self, node: ProcessId, height: Height) -> bool {
        let turns = self.recent_turns.iter().filter(|&&(at, turned)| at > height && turned == node);
        self.is_dead(node) != (turns.count() % 2 == 1)
    }

    pub fn record(&self, coordinator: ProcessId) -> Record {
        self.records.get(&coordinator).copied().unwrap_or_default()
    }
}
