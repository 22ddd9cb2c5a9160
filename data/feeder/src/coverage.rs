//! Which nodes can speak for which of a beat's records.

use std::collections::{BTreeSet, HashSet};

use countersign_rules::Map;
use countersign_types::feed::Stamp;
use countersign_types::wire::feed::Stretch;
use countersign_types::{Height, ProcessId, Span};
use foldhash::fast::FixedState;
use smallvec::SmallVec;

use crate::asking::{self, Nodes};
use crate::sweep::{self, Lists};

/// Keys whose records after `after` are in the beat. Each cell has the last of its stamps, and the nodes that have them all.
struct Part {
    span: Span,
    after: Stamp,
    cells: SmallVec<[(Stamp, Nodes); 1]>,
}

impl Part {
    fn is_lacking(&self, majority: usize) -> bool {
        self.cells.iter().any(|(_, nodes)| nodes.len() < majority)
    }
}

#[derive(Default)]
pub struct Coverage {
    pub majority: usize,
    /// In the order of their keys.
    parts: Vec<Part>,
    /// Each set of witnesses that is a majority.
    pub panels: HashSet<Nodes, FixedState>,
    /// The keys that have a cell with fewer.
    pub lacking: Vec<Span>,
    /// The nodes that are no witnesses of some cell in their own ranges, by the map of this height.
    pub behind: BTreeSet<ProcessId>,
    pub height: Height,
}

impl Coverage {
    pub fn new(
        wanted: impl Iterator<Item = Stretch>,
        mut kept: Lists<Stretch>,
        (majority, hears_outsiders): (usize, bool),
        map: &Map,
    ) -> Self {
        let mut coverage = Self { majority, height: map.height(), ..Self::default() };
        let (all, everyone) = (Span::default(), kept.nodes());
        let mut ranges = sweep::ranges(&all, map).peekable();
        for Stretch { span: wanted, after, through } in wanted {
            while let Some((range, bounds)) = ranges.peek() {
                let mut rest = Some(bounds.intersection(&wanted)).filter(|it| !it.is_empty());
                while let Some(span) = rest {
                    let members = asking::members(map, *range);
                    let mut part = Stretch { span: span.clone(), after, through };
                    let offers = kept.at(&mut part.span, &members);
                    let mut parts = coverage.divide(&part, &{ offers }, &members);
                    let are_heard =
                        || members.iter().filter(|it| everyone.binary_search(it).is_ok()).count() >= majority;
                    if hears_outsiders && parts.iter().any(|it| it.is_lacking(majority)) && are_heard() {
                        let offers = kept.at(&mut part.span, &everyone);
                        parts = coverage.divide(&part, &offers, &members);
                    }
                    parts.into_iter().for_each(|part| coverage.add(part, &members));
                    rest = sweep::rest(&span, &part.span);
                }
                if wanted.end.as_ref().is_some_and(|end| bounds.ends_after(end)) {
                    break;
                }
                ranges.next();
            }
        }
        coverage
    }

    /// Nodes that the range has left count only where its present members cannot tell.
    fn divide(
        &self,
        wanted: &Stretch,
        offers: &[(ProcessId, &Stretch)],
        members: &Nodes,
    ) -> SmallVec<[Part; 1]> {
        let &Stretch { after, through, .. } = wanted;
        let part = |span: Span| {
            let here =
                SmallVec::<[_; 6]>::from_iter(offers.iter().filter(|(_, it)| it.span.contains(&span.start)));
            let bounds = here.iter().flat_map(|(_, it)| [it.after, it.through]);
            let mut ends = SmallVec::<[_; 4]>::from_iter(bounds.filter(|it| after < *it && *it < through));
            ends.push(through);
            ends.sort_unstable();
            ends.dedup();
            let cell = |end: Stamp| {
                let holding = here.iter().filter(|(_, it)| it.after < end && end <= it.through);
                let mut nodes = Nodes::from_iter(holding.map(|(node, _)| *node));
                nodes.dedup();
                if nodes.iter().filter(|it| members.contains(it)).count() >= self.majority {
                    nodes.retain(|it| members.contains(it));
                }
                (end, nodes)
            };
            Part { cells: ends.into_iter().map(cell).collect(), after, span }
        };
        sweep::divide(&wanted.span, offers).into_iter().map(part).collect()
    }

    fn add(&mut self, part: Part, members: &Nodes) {
        let (Part { span, cells, .. }, majority) = (&part, self.majority);
        self.panels.extend(cells.iter().map(|(_, nodes)| nodes.clone()).filter(|it| it.len() >= majority));
        self.lacking.extend(part.is_lacking(majority).then(|| span.clone()));
        self.behind.extend(members.iter().filter(|node| cells.iter().any(|(_, it)| !it.contains(node))));
        self.parts.push(part);
    }

    /// The nodes that would have a record in this place. `None` if the place is not in the beat.
    pub fn witnesses(&self, stamp: Stamp, home: &[u8]) -> Option<&Nodes> {
        let part = self.parts.get(self.parts.partition_point(|it| !it.span.ends_after(home)))?;
        let is_within = *part.span.start <= *home && part.after < stamp;
        part.cells.iter().find(|(end, _)| is_within && stamp <= *end).map(|(_, nodes)| nodes)
    }
}
