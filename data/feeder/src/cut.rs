//! Where a beat ends in every range.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::feed::{Beat, BySpan, Overruling, Stamp};
use countersign_types::wire::feed::Stretch;
use countersign_types::{Millis, ProcessId, Span};
use serde::{Deserialize, Serialize};

/// Two cuts fix the records between them, so any feeder can gather a beat, again and alike. Archives store this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub beat: Beat,
    /// By the first feeder's date. Every write that was acknowledged before then lies within the cut.
    pub closed_ms: Millis,
    /// And every write within it was sent before this.
    pub fixed_ms: Millis,
    /// For each home, the last stamp within the cut.
    pub(crate) frontier: BySpan<Stamp>,
    /// A majority of the range with the fewest voters. Ranges take a while to follow a change of the charter's `copies`.
    pub(crate) majority: usize,
    /// The nodes that were not heard, each with its [`Self::filed_through`].
    pub(crate) unheard: BTreeMap<ProcessId, Beat>,
    /// Those that the ranges remember. Each has had its gap.
    pub(crate) overrulings: BTreeSet<Overruling>,
    /// The keys whose history operators have overruled since the cut before.
    pub(crate) overruled: Vec<Span>,
}

impl Cut {
    /// The nodes whose word it lacks.
    pub fn unheard(&self) -> impl Iterator<Item = ProcessId> {
        self.unheard.keys().copied()
    }

    /// All that this node has filed through the beat returned lies within the cut.
    pub(crate) fn filed_through(&self, node: ProcessId) -> Beat {
        self.unheard.get(&node).copied().unwrap_or(self.beat)
    }

    /// Whether its beat is sure to have no record and no gap. Such a cut need be neither stored nor gathered.
    pub fn is_idle_since(&self, older: &Self) -> bool {
        self.frontier == older.frontier && self.overruled.is_empty()
    }

    /// In the order of their keys.
    pub(crate) fn changes(&self, older: &Self) -> Vec<Stretch> {
        let mut changes = Vec::new();
        for (span, through) in self.frontier.parts(&Span::default()) {
            let changed = older.frontier.parts(&span).filter(|(_, after)| *after != through);
            changes.extend(changed.map(|(span, after)| Stretch { span, after, through }));
        }
        changes
    }
}
