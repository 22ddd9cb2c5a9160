//! Which nodes could not give a feeder which records, going by the faults that they have suffered and not by their word.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::{Bytes, Millis, ProcessId, Span};

use crate::Micros;
use crate::world::World;

/// A node, and the bounds of a copy.
type Place = (ProcessId, Bytes, Option<Bytes>);

#[derive(Default)]
pub struct Keepers {
    /// When each node last had a copy with these bounds, and when that was last taking an image.
    copies: BTreeMap<Place, (Micros, Option<Micros>)>,
    /// When each last had yet to recover from harm to its disk, and when it last may have had an altered row.
    wounded: BTreeMap<ProcessId, Micros>,
    altered: BTreeMap<ProcessId, Micros>,
    vouched: BTreeSet<ProcessId>,
    /// How far clocks had been put forward, by the last time at which that was so.
    skipped: BTreeMap<Millis, Micros>,
}

impl Keepers {
    /// The nodes that have had any of these keys since then, each with whether it has taken an image of some.
    fn holders(&self, span: &Span, since: Micros) -> impl Iterator<Item = (ProcessId, bool)> {
        self.copies.iter().filter_map(move |((node, start, end), &(held, imaged))| {
            let overlaps = span.overlaps(&Span { start: start.clone(), end: end.clone() });
            (overlaps && held >= since).then_some((*node, imaged >= Some(since)))
        })
    }
}

impl World<'_> {
    pub fn watch_keeper(&mut self, id: ProcessId) {
        let Some(node) = self.processes[usize::from(id.0)].node().filter(|_| self.has_feed()) else { return };
        let (keepers, now) = (&mut self.archive.keepers, self.time);
        // A node holds its copies while it is down too.
        let own = keepers.copies.iter_mut().filter(|((node, ..), _)| *node == id);
        own.for_each(|(_, (held, _))| *held = now.min(*held));
        for copy in node.copies() {
            let Span { start, end } = copy.shape.span.clone();
            let (held, imaged) = keepers.copies.entry((id, start, end)).or_default();
            (*held, *imaged) = (Micros::MAX, if copy.consistent { *imaged } else { Some(now) });
        }
        keepers.wounded.extend(self.harm.wounded().map(|it| (it, now)));
        keepers.altered.extend(self.soundness.origin().map(|it| (it, now)));
        keepers.vouched.extend(self.log.map.charter().vouched_starts.keys());
        keepers.skipped.insert(self.processes[usize::from(id.0)].skipped_ms, now);
    }

    /// Whether two of these keys' nodes have lost their records since then, or may not give them truly.
    pub(super) fn may_have_lost_records(&self, span: &Span, since: Micros) -> bool {
        let keepers @ Keepers { wounded, altered, skipped, .. } = &self.archive.keepers;
        let is_impaired = |&(node, has_imaged): &(ProcessId, bool)| {
            has_imaged
                || [wounded, altered].iter().any(|it| it.get(&node) >= Some(&since))
                || self.scenario.lying_node == Some(node)
                || self.harm.lost.contains(&node)
                || self.log.map.is_dead(node)
        };
        let skips = || skipped.iter().filter(|(_, at)| **at >= since).map(|(ms, _)| ms);
        let skipped_ms = skips().max().zip(skips().min()).map_or(0, |(last, first)| last - first);
        BTreeSet::from_iter(keepers.holders(span, since).filter(is_impaired).map(|(node, _)| node)).len() >= 2
            || skipped_ms + (self.time - since) / 1_000 >= self.log.map.charter().keep_feed_ms
    }

    /// Whether operators have vouched for one of these keys' nodes, or two of their disks have been harmed since then.
    pub(super) fn may_have_gone_back(&self, span: &Span, since: Micros) -> bool {
        let keepers = &self.archive.keepers;
        let holders = BTreeSet::from_iter(keepers.holders(span, since).map(|(node, _)| node));
        let is_liar = |node: &ProcessId| self.scenario.lying_node == Some(*node);
        // A liar's doubt counts once operators have vouched for anyone.
        holders.iter().any(|it| keepers.vouched.contains(it) || (is_liar(it) && !keepers.vouched.is_empty()))
            || holders.iter().filter(|it| is_liar(it) || keepers.wounded.get(it) >= Some(&since)).count() >= 2
    }
}
