//! Which nodes can speak for which of a beat's records.

use std::collections::BTreeSet;

use countersign_rules::Map;
use countersign_types::command::Route;
use countersign_types::feed::Stamp;
use countersign_types::wire::feed::Stretch;
use countersign_types::{Height, ProcessId, Span};
use smallvec::SmallVec;

use crate::asking::{self, Nodes};
use crate::limits::MAX_LAYERS;

/// Keys whose records after `after` are in the beat. Each cell has the last of its stamps, and the nodes that have them all.
struct Part {
    span: Span,
    after: Stamp,
    cells: SmallVec<[(Stamp, Nodes); 1]>,
}

#[derive(Default)]
pub struct Coverage {
    pub majority: usize,
    /// In the order of their keys.
    parts: Vec<Part>,
    /// Each set of witnesses that is a majority.
    pub panels: BTreeSet<Nodes>,
    /// The keys that have a cell with fewer.
    pub lacking: Vec<Span>,
    /// The nodes that are no witnesses of some cell in their own ranges, by the map of this height.
    pub behind: BTreeSet<ProcessId>,
    pub height: Height,
}

impl Coverage {
    pub fn new<'a>(
        wanted: &[Stretch],
        kept: impl Iterator<Item = (ProcessId, &'a [Stretch])>,
        majority: usize,
        map: &Map,
    ) -> Self {
        let mut offers = vec![SmallVec::<[(ProcessId, &Stretch); 3]>::new(); wanted.len()];
        for (node, stretches) in kept {
            let places = |it| asking::overlapping(wanted, |it| &it.span, it);
            let pairs = stretches.iter().flat_map(|it| places(&it.span).map(move |at| (at, it)));
            for (at, it) in pairs.take(MAX_LAYERS * (wanted.len() + map.range_count())) {
                offers[at].extend(
                    (it.through > wanted[at].after && it.after < wanted[at].through).then_some((node, it)),
                );
            }
        }
        let mut coverage = Self { majority, height: map.height(), ..Self::default() };
        for (wanted, offers) in wanted.iter().zip(offers) {
            for span in asking::divide(&wanted.span, offers.iter().map(|(_, it)| &it.span)) {
                let here = offers.iter().copied().filter(|(_, it)| it.span.contains(&span.start));
                let here = SmallVec::<[_; 6]>::from_iter(here);
                coverage.add(Stretch { span, ..*wanted }, &here, map);
            }
        }
        coverage
    }

    fn add(
        &mut self,
        Stretch { span, after, through }: Stretch,
        offers: &[(ProcessId, &Stretch)],
        map: &Map,
    ) {
        let bounds = offers.iter().flat_map(|(_, it)| [it.after, it.through]);
        let mut ends = SmallVec::<[_; 4]>::from_iter(bounds.filter(|it| after < *it && *it < through));
        ends.push(through);
        ends.sort_unstable();
        ends.dedup();
        let (majority, members) = (self.majority, asking::members(map, map.route(Route::At(&span.start))));
        let cell = |end: Stamp| {
            let holding = offers.iter().filter(|(_, it)| it.after < end && end <= it.through);
            let mut nodes = Nodes::from_iter(holding.map(|(node, _)| *node));
            nodes.dedup();
            // Nodes that the range has left count only where its present copies cannot tell.
            if nodes.iter().filter(|it| members.contains(it)).count() >= majority {
                nodes.retain(|it| members.contains(it));
            }
            (end, nodes)
        };
        let cells = SmallVec::<[_; 1]>::from_iter(ends.into_iter().map(cell));
        self.panels.extend(cells.iter().map(|(_, nodes)| nodes.clone()).filter(|it| it.len() >= majority));
        self.lacking.extend(cells.iter().any(|(_, it)| it.len() < majority).then(|| span.clone()));
        self.behind.extend(members.iter().filter(|node| cells.iter().any(|(_, it)| !it.contains(node))));
        self.parts.push(Part { span, after, cells });
    }

    /// The nodes that would have a record in this place. `None` if the place is not in the beat.
    pub fn witnesses(&self, stamp: Stamp, home: &[u8]) -> Option<&Nodes> {
        let part = self.parts.get(self.parts.partition_point(|it| !it.span.ends_after(home)))?;
        let is_within = *part.span.start <= *home && part.after < stamp;
        part.cells.iter().find(|(end, _)| is_within && stamp <= *end).map(|(_, nodes)| nodes)
    }
}
