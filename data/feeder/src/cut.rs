//! Where a beat ends in every range.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::feed::{Beat, Overruling, Stamp};
use countersign_types::wire::feed::{Custody, Stretch};
use countersign_types::{Bytes, Millis, ProcessId, Span};
use serde::{Deserialize, Serialize};

use crate::fence::Fence;

/// Two cuts fix the records between them, so any feeder can gather a beat, again and alike. Archives store this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub beat: Beat,
    /// By the first feeder's date. Every write that was acknowledged before then lies within the cut.
    pub closed_ms: Millis,
    /// And every write within it was sent before this.
    pub fixed_ms: Millis,
    /// Every write that was acknowledged before the archive had this earlier beat lies within the cut. Its manifest stores it.
    #[serde(skip)]
    pub closed_after: Beat,
    /// Its manifest stores this too.
    #[serde(skip)]
    pub fence: Fence,
    /// The last stamp within the cut, for the homes from each key on. The first key is the empty one.
    pub(crate) frontier: Vec<(Bytes, Stamp)>,
    /// A majority of the range with the fewest voters. Ranges take a while to follow a change of the charter's `copies`.
    pub(crate) majority: usize,
    /// The nodes that were not heard, each with its [`Self::filed_through`].
    pub(crate) unheard: BTreeMap<ProcessId, Beat>,
    /// Those that the ranges remember. Each has had its gap.
    pub(crate) overrulings: BTreeSet<Overruling>,
    /// The keys whose history may have gone back since the cut before.
    pub(crate) overruled: Vec<Span>,
    /// The nodes that listed their copies for it, in time or not. Archives store these beside it, and older ones have none.
    #[serde(skip)]
    pub witnesses: BTreeSet<ProcessId>,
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

    /// Whether the node's disk has been emptied or put back since it had a part in this cut.
    pub(crate) fn is_forgotten(&self, node: ProcessId, custody: Custody) -> bool {
        !custody.remembers && self.witnesses.contains(&node)
    }

    /// Whether its beat is sure to have no record and no gap. Such a cut need be neither stored nor gathered.
    pub fn is_idle_since(&self, older: &Self) -> bool {
        self.frontier == older.frontier && self.overruled.is_empty()
    }

    /// All keys, in order, divided wherever either cut changes its stamp.
    pub(crate) fn since<'a>(&'a self, older: &'a Self) -> impl Iterator<Item = Stretch> {
        let (mut rests, mut stamps) = ([&older.frontier[..], &self.frontier], [Stamp::default(); 2]);
        let next_key =
            |rests: [&'a [(Bytes, Stamp)]; 2]| rests.into_iter().filter_map(|it| Some(&it.first()?.0)).min();
        std::iter::from_fn(move || {
            let start = next_key(rests)?;
            for (rest, stamp) in rests.iter_mut().zip(&mut stamps) {
                if let [(key, next), later @ ..] = *rest
                    && key == start
                {
                    (*rest, *stamp) = (later, *next);
                }
            }
            let span = Span { start: start.clone(), end: next_key(rests).cloned() };
            Some(Stretch { span, after: stamps[0], through: stamps[1] })
        })
    }

    /// Puts its frontier in order. Only a history that was overruled can go back from the `older` one.
    pub(crate) fn follow(&mut self, older: &Self) {
        self.frontier.sort();
        self.overruled.sort_by(|one, other| one.start.cmp(&other.start));
        let mut frontier = Vec::<(Bytes, Stamp)>::with_capacity(self.frontier.len());
        for Stretch { span, after, through } in self.since(older) {
            let at = self.overruled.partition_point(|it| !it.ends_after(&span.start));
            let may_go_back = self.overruled.get(at).is_some_and(|it| it.contains(&span.start));
            let stamp = if may_go_back { through } else { through.max(after) };
            frontier.extend(
                frontier.last().is_none_or(|(_, last)| *last != stamp).then_some((span.start, stamp)),
            );
        }
        self.frontier = frontier;
    }
}
