//! A repair takes one transfer, however busy its range is, unless something fails meanwhile.

use std::collections::BTreeMap;

use countersign_types::wire::raft::Index;
use countersign_types::{CopyId, ProcessId, RangeId, Span};

use crate::Verdict;
use crate::world::World;

#[derive(Default)]
pub struct Transfers {
    /// The copies that have just been given the first piece of an image, each with the index of its image before.
    offered: Vec<(ProcessId, RangeId, Index)>,
    /// The copies that have begun an image in a calm, and do not yet vote with all of the log. Each has its keys, and
    /// the starts of all processes by then.
    open: BTreeMap<(ProcessId, RangeId), (CopyId, Span, u32)>,
}

impl World<'_> {
    pub fn note_first_piece(&mut self, node: ProcessId, range: RangeId) {
        self.soundness.note_snapshot(node, range);
        let copy = self.process(node).node().and_then(|it| it.copy(range));
        let offered = copy.map(|copy| (node, range, copy.imaged_at));
        self.transfers.offered.extend(offered);
    }

    pub fn check_transfers(&mut self, node: ProcessId) -> Verdict {
        let (Transfers { offered, open }, processes) = (&mut self.transfers, &self.processes);
        let offered = Vec::from_iter(offered.extract_if(.., |(at, ..)| *at == node));
        if self.harm.storming || self.soundness.is_open() || self.scenario.lying_node.is_some() {
            open.clear();
            return Ok(());
        }
        let copy = |range| processes[usize::from(node.0)].node()?.copy(range);
        for (_, range, before) in offered {
            let Some(copy) = copy(range).filter(|copy| copy.imaged_at > before) else { continue };
            let begun = (copy.copy, copy.shape.span.clone(), processes.iter().map(|it| it.life).sum());
            self.tally.add("images begun in a calm", 1);
            let is_first = open.insert((node, range), begun.clone()) != Some(begun);
            ensure!(is_first, "node {} takes a second image for one repair of range {range}", node.0);
        }
        open.retain(|&(at, range), _| {
            let is_repaired = |it: countersign_node::CopyView| {
                it.ready && it.shape.has_voter(node) && it.last >= self.ranges.applied(range)
            };
            at != node || copy(range).is_some_and(|it| !is_repaired(it))
        });
        Ok(())
    }
}
