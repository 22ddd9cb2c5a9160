//! A repair takes one transfer, however busy its range is, unless something fails meanwhile.

use std::collections::BTreeMap;

use countersign_node::{CopyView, Options};
use countersign_types::wire::raft::Index;
use countersign_types::{CopyId, ProcessId, RangeId, Span};

use crate::Verdict;
use crate::world::World;

/// What a repair rests on. If any of it changes, a second image may be needed.
#[derive(Clone, PartialEq)]
struct Begun {
    copy: CopyId,
    keys: Span,
    /// The copy's node and the other voters, each with its life. A restart or a move takes a holder away.
    lives: BTreeMap<ProcessId, u32>,
    /// Only an image takes a copy past what was signed or sealed with a key that has since been replaced.
    replaced_keys: usize,
}

#[derive(Default)]
pub struct Transfers {
    /// Every process's life when each round's first piece was last sent. Its holders may restart before it arrives.
    sent: BTreeMap<u64, Vec<u32>>,
    /// Each holder's life when it first gave a round its manifest. It may restart even before that piece is sent.
    held: BTreeMap<(u64, ProcessId), u32>,
    /// The copies that have just been given that piece, each with the index of its image before, and the round.
    offered: Vec<(ProcessId, RangeId, Index, u64)>,
    /// The copies that have begun an image in a calm, and do not yet vote with all of the log.
    open: BTreeMap<(ProcessId, RangeId), Begun>,
}

impl Transfers {
    /// A node has failed outside a storm. It may have taken an image, or have been the last to hold what one needs.
    pub fn note_failure(&mut self) {
        self.open.clear();
    }
}

impl World<'_> {
    pub fn note_manifest(&mut self, holder: ProcessId, nonce: u64) {
        let life = self.process(holder).life;
        self.transfers.held.entry((nonce, holder)).or_insert(life);
    }

    pub fn note_first_piece_sent(&mut self, nonce: u64) {
        self.tally.add("images begun", 1);
        self.transfers.sent.insert(nonce, self.processes.iter().map(|process| process.life).collect());
    }

    pub fn note_first_piece(&mut self, node: ProcessId, range: RangeId, nonce: u64) {
        self.soundness.note_snapshot(node, range);
        let copy = self.process(node).node().and_then(|it| it.copy(range));
        let offered = copy.map(|copy| (node, range, copy.imaged_at, nonce));
        self.transfers.offered.extend(offered);
    }

    pub fn check_transfers(&mut self, node: ProcessId) -> Verdict {
        let (Transfers { sent, held, offered, open }, processes) = (&mut self.transfers, &self.processes);
        let offered = Vec::from_iter(offered.extract_if(.., |(at, ..)| *at == node));
        // Nodes that keep next to no missed entries, as no real one does, lose a copy again at its first late message.
        let keeps_entries = self.scenario.options.missed_bytes == Options::default().missed_bytes;
        if self.harm.storming || self.soundness.is_open() || !keeps_entries {
            open.clear();
            return Ok(());
        }
        let copy = |range| processes[usize::from(node.0)].node()?.copy(range);
        for (_, range, before, nonce) in offered {
            let Some(copy) = copy(range).filter(|copy| copy.imaged_at > before) else { continue };
            let voters = self.ranges.newest(range).unwrap_or(copy.shape).voters.iter().map(|seat| seat.node);
            let life = |at: usize| sent.get(&nonce).map_or(processes[at].life, |lives| lives[at]);
            let life = |id: ProcessId| held.get(&(nonce, id)).copied().unwrap_or(life(id.0.into()));
            let lives: BTreeMap<_, _> = voters.chain([node]).map(|id| (id, life(id))).collect();
            if self.scenario.lying_node.is_some_and(|liar| lives.contains_key(&liar)) {
                continue;
            }
            let replaced_keys = self.log.map.charter().members.iter().map(|it| it.former_keys.len()).sum();
            let begun = Begun { copy: copy.copy, keys: copy.shape.span.clone(), lives, replaced_keys };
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
