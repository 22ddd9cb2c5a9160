//! A repair takes one transfer, however busy its range is, unless something fails meanwhile.

use std::collections::BTreeMap;

use countersign_node::{CopyView, Options};
use countersign_types::wire::raft::Index;
use countersign_types::{CopyId, ProcessId, RangeId, Span, Version};

use crate::world::World;
use crate::{Micros, SECOND, Verdict};

/// A question from an earlier round, if a storm has held it up, ends the holding for the present one.
const LATE_MESSAGES: Micros = 2 * SECOND;

/// A copy and its keys, its range's version and the starts of all processes. A move may take a holder away.
type Begun = (CopyId, Span, Option<Version>, u32);

#[derive(Default)]
pub struct Transfers {
    /// The copies that have just been given the first piece of an image, each with the index of its image before.
    offered: Vec<(ProcessId, RangeId, Index)>,
    /// The copies that have begun an image in a calm, and do not yet vote with all of the log.
    open: BTreeMap<(ProcessId, RangeId), Begun>,
    stormed_at: Micros,
}

impl Transfers {
    /// A node has failed outside a storm. It may have taken an image, or have been the last to hold what one needs.
    pub fn note_failure(&mut self) {
        self.open.clear();
    }
}

impl World<'_> {
    pub fn note_first_piece(&mut self, node: ProcessId, range: RangeId) {
        self.soundness.note_snapshot(node, range);
        let copy = self.process(node).node().and_then(|it| it.copy(range));
        let offered = copy.map(|copy| (node, range, copy.imaged_at));
        self.transfers.offered.extend(offered);
    }

    pub fn check_transfers(&mut self, node: ProcessId) -> Verdict {
        let (Transfers { offered, open, stormed_at }, processes) = (&mut self.transfers, &self.processes);
        let offered = Vec::from_iter(offered.extract_if(.., |(at, ..)| *at == node));
        if self.harm.storming || self.soundness.is_open() {
            *stormed_at = self.time;
            open.clear();
        }
        // Nodes that keep next to no missed entries, as no real one does, lose a copy again at its first late message.
        let keeps_entries = self.scenario.options.missed_bytes == Options::default().missed_bytes;
        if self.time < *stormed_at + LATE_MESSAGES || self.scenario.lying_node.is_some() || !keeps_entries {
            return Ok(());
        }
        let copy = |range| processes[usize::from(node.0)].node()?.copy(range);
        for (_, range, before) in offered {
            let Some(copy) = copy(range).filter(|copy| copy.imaged_at > before) else { continue };
            // Only an image takes a copy past what was signed or sealed with a key that has since been replaced.
            if self.log.map.charter().members.iter().any(|member| !member.former_keys.is_empty()) {
                continue;
            }
            let version = self.ranges.newest(range).map(|shape| shape.version);
            let begun =
                (copy.copy, copy.shape.span.clone(), version, processes.iter().map(|it| it.life).sum());
            self.tally.add("images begun in a calm", 1);
            let is_first = open.insert((node, range), begun.clone()) != Some(begun);
            ensure!(is_first, "node {} takes a second image for one repair of range {range}", node.0);
        }
        open.retain(|&(at, range), _| {
            let is_repaired =
                |it: CopyView| it.ready && it.shape.has_voter(node) && it.last >= self.ranges.applied(range);
            at != node || copy(range).is_some_and(|it| !is_repaired(it))
        });
        Ok(())
    }
}
