//! Which nodes can speak for which of a beat's records.

use std::collections::{BTreeSet, HashSet};

use countersign_rules::Map;
use countersign_types::feed::{Overruling, Stamp};
use countersign_types::wire::feed::{Offer, Stretch};
use countersign_types::{Height, ProcessId, Span};
use foldhash::fast::FixedState;
use smallvec::SmallVec;

use crate::asking::{self, Nodes};
use crate::sweep::{self, Lists};

/// The nodes that have all of some records, and how many of them must agree on each.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Panel {
    pub witnesses: Nodes,
    pub majority: usize,
}

/// Keys whose records after `after` are in the beat. Each cell has the last of its stamps, and its witnesses.
struct Part {
    span: Span,
    after: Stamp,
    cells: SmallVec<[(Stamp, Panel); 1]>,
    /// A cell that is lacking will not be, once the copies that are behind have caught up.
    is_coming: bool,
    /// Its range may have gone back since the cut. Its copies would then pass over records that they once had.
    is_overruled: bool,
}

impl Panel {
    fn is_lacking(&self) -> bool {
        self.witnesses.len() < self.majority
    }
}

impl Part {
    fn is_lacking(&self) -> bool {
        self.cells.iter().any(|(_, panel)| panel.is_lacking())
    }
}

#[derive(Default)]
pub struct Coverage {
    majority: usize,
    /// In the order of their keys.
    parts: Vec<Part>,
    /// Each set of witnesses that is a majority.
    pub panels: HashSet<Panel, FixedState>,
    /// The keys that have a cell with fewer, for now or for good.
    pub coming: Vec<Span>,
    pub lacking: Vec<Span>,
    pub overruled: Vec<Span>,
    /// The nodes that are no witnesses of some cell in their own ranges, or have a range that lacks one, by the map of this height.
    pub behind: BTreeSet<ProcessId>,
    pub height: Height,
}

impl Coverage {
    pub fn new(
        wanted: impl Iterator<Item = Stretch>,
        mut kept: Lists<Offer>,
        (majority, hears_outsiders): (usize, bool),
        known: &BTreeSet<Overruling>,
        map: &Map,
    ) -> Self {
        let is_overruled =
            |it: &Offer| it.overruled.iter().any(|it| asking::counts(it, map) && !known.contains(it));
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
                    let mut parts = coverage.divide(&part, &{ offers }, &members, is_overruled);
                    let are_heard =
                        || members.iter().filter(|it| everyone.binary_search(it).is_ok()).count() >= majority;
                    if hears_outsiders && parts.iter().any(|it| it.is_lacking()) && are_heard() {
                        let offers = kept.at(&mut part.span, &everyone);
                        parts = coverage.divide(&part, &offers, &members, is_overruled);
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

    fn divide(
        &self,
        wanted: &Stretch,
        offers: &[(ProcessId, &Offer)],
        members: &Nodes,
        is_overruled: impl Fn(&Offer) -> bool,
    ) -> SmallVec<[Part; 1]> {
        let &Stretch { after, through, .. } = wanted;
        let part = |span: Span| {
            let here = offers.iter().filter(|(_, it)| it.stretch.span.contains(&span.start));
            let here = SmallVec::<[_; 6]>::from_iter(here);
            let nodes_with = |is_wanted: &dyn Fn(&Offer) -> bool| {
                let mut nodes =
                    Nodes::from_iter(here.iter().filter(|(_, it)| is_wanted(it)).map(|(node, _)| *node));
                nodes.dedup();
                nodes
            };
            let bounds = here.iter().flat_map(|(_, it)| [it.stretch.after, it.stretch.through]);
            let mut ends = SmallVec::<[_; 4]>::from_iter(bounds.filter(|it| after < *it && *it < through));
            ends.push(through);
            ends.sort_unstable();
            ends.dedup();
            let most_are_overruled = nodes_with(&is_overruled).len() >= self.majority;
            let mut is_coming = false;
            let cell = |end: Stamp| {
                let has_all = |it: &Offer| {
                    it.stretch.after < end
                        && end <= it.stretch.through
                        && (most_are_overruled || !is_overruled(it))
                };
                let panel = self.panel(nodes_with(&has_all), members);
                if panel.is_lacking() {
                    let mut behind = nodes_with(&|it| it.may_grow && it.stretch.after < end);
                    behind.retain(|it| members.contains(it) && !panel.witnesses.contains(it));
                    is_coming |= !most_are_overruled && panel.witnesses.len() + behind.len() >= self.majority;
                }
                (end, panel)
            };
            let cells = ends.into_iter().map(cell).collect();
            Part { span, after, cells, is_coming, is_overruled: most_are_overruled }
        };
        sweep::divide(&wanted.span, offers).into_iter().map(part).collect()
    }

    /// Nodes that the range has left count only where its present members cannot tell. Any node can claim to be one, so
    /// those that disagree with a record must then be fewer than a majority too.
    fn panel(&self, mut nodes: Nodes, members: &Nodes) -> Panel {
        let mut majority = self.majority;
        if nodes.iter().filter(|it| members.contains(it)).count() >= majority {
            nodes.retain(|it| members.contains(it));
        } else {
            majority = majority.max(nodes.len().saturating_sub(majority - 1));
        }
        Panel { witnesses: nodes, majority }
    }

    fn add(&mut self, part: Part, members: &Nodes) {
        let panels = || part.cells.iter().map(|(_, panel)| panel);
        self.panels.extend(panels().filter(|it| !it.is_lacking()).cloned());
        let lacking = if part.is_coming { &mut self.coming } else { &mut self.lacking };
        lacking.extend(part.is_lacking().then(|| part.span.clone()));
        self.overruled.extend(part.is_overruled.then(|| part.span.clone()));
        let is_behind =
            |node: &&ProcessId| panels().any(|it| it.is_lacking() || !it.witnesses.contains(node));
        self.behind.extend(members.iter().filter(is_behind));
        self.parts.push(part);
    }

    /// The nodes that would have a record in this place. `None` if they are too few, or the place is not in the beat.
    pub fn witnesses(&self, stamp: Stamp, home: &[u8]) -> Option<&Panel> {
        let part = self.parts.get(self.parts.partition_point(|it| !it.span.ends_after(home)))?;
        let is_within = *part.span.start <= *home && part.after < stamp;
        let (_, panel) = part.cells.iter().find(|(end, _)| is_within && stamp <= *end)?;
        (!panel.is_lacking()).then_some(panel)
    }
}
