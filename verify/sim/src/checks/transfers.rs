//! A repair takes one transfer, however busy its range is, unless something fails meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use countersign_node::{CopyView, Options};
use countersign_types::wire::image::Piece;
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
    /// The rounds in which a copy has been given that piece, by the index of the image. It begins a streamed one only later.
    offered: BTreeMap<(ProcessId, RangeId), BTreeMap<Index, u64>>,
    /// The copies that have begun an image in a calm, and do not yet vote with all of the log.
    open: BTreeMap<(ProcessId, RangeId), Begun>,
    /// The copies that have just been given a first piece, each with the round, and whether more are streamed after it.
    arrived: Vec<(ProcessId, RangeId, u64, bool)>,
    /// The same as `open`, for those that have been given the first piece of a stream, with its round.
    streams: BTreeMap<(ProcessId, RangeId), (u64, Begun)>,
    /// The rounds that a copy asked for in a storm, which may have cost them a holder before their first piece.
    stormy: BTreeSet<u64>,
}

impl Transfers {
    /// A node has failed outside a storm. It may have taken an image, or have been the last to hold what one needs.
    pub fn note_failure(&mut self) {
        self.open.clear();
        self.streams.clear();
    }
}

impl World<'_> {
    pub fn note_round(&mut self, nonce: u64) {
        self.transfers.stormy.extend(self.harm.storming.then_some(nonce));
    }

    pub fn note_manifest(&mut self, holder: ProcessId, nonce: u64) {
        let life = self.process(holder).life;
        self.transfers.held.entry((nonce, holder)).or_insert(life);
    }

    pub fn note_first_piece_sent(&mut self, nonce: u64) {
        self.tally.add("images begun", 1);
        self.transfers.sent.insert(nonce, self.processes.iter().map(|process| process.life).collect());
    }

    pub fn note_first_piece(&mut self, node: ProcessId, piece: &Piece, at: Index) {
        let Piece { range, nonce, .. } = *piece;
        self.soundness.note_snapshot(node, range);
        let copy = self.process(node).node().and_then(|it| it.copy(range));
        if copy.is_some_and(|copy| copy.imaged_at < at) {
            self.transfers.offered.entry((node, range)).or_default().insert(at, nonce);
            self.transfers.arrived.push((node, range, nonce, piece.is_unlinked()));
        }
    }

    pub fn check_transfers(&mut self, node: ProcessId) -> Verdict {
        let (Transfers { sent, held, offered, open, arrived, streams, stormy }, processes) =
            (&mut self.transfers, &self.processes);
        let arrived = Vec::from_iter(arrived.extract_if(.., |(at, ..)| *at == node));
        let copy = |range| processes[usize::from(node.0)].node()?.copy(range);
        let has_moved_on = |&(_, range): &(_, RangeId), rounds: &mut BTreeMap<Index, u64>| {
            copy(range).is_none_or(|copy| rounds.range(..=copy.imaged_at).next().is_some())
        };
        let begun = offered.extract_if((node, RangeId(0))..=(node, RangeId(!0)), has_moved_on);
        let offered = Vec::from_iter(begun.filter_map(|((_, range), rounds)| {
            copy(range).and_then(|copy| Some((range, *rounds.get(&copy.imaged_at)?, copy)))
        }));
        offered.iter().for_each(|(range, ..)| self.soundness.note_snapshot(node, *range));
        // Nodes that keep next to no missed entries, as no real one does, lose a copy again at its first late message.
        let keeps_entries = self.scenario.options.missed_bytes == Options::default().missed_bytes;
        if self.harm.storming || self.soundness.is_open() || !keeps_entries {
            open.clear();
            streams.clear();
            return Ok(());
        }
        let basis = |range, nonce, copy: CopyView| {
            let voters = self.ranges.newest(range).unwrap_or(copy.shape).voters.iter().map(|seat| seat.node);
            let life = |at: usize| sent.get(&nonce).map_or(processes[at].life, |lives| lives[at]);
            let life = |id: ProcessId| held.get(&(nonce, id)).copied().unwrap_or(life(id.0.into()));
            let lives: BTreeMap<_, _> = voters.chain([node]).map(|id| (id, life(id))).collect();
            if self.scenario.lying_node.is_some_and(|liar| lives.contains_key(&liar)) {
                return None;
            }
            let replaced_keys = self.log.map.charter().members.iter().map(|it| it.former_keys.len()).sum();
            Some(Begun { copy: copy.copy, keys: copy.shape.span.clone(), lives, replaced_keys })
        };
        for (_, range, nonce, is_streamed) in arrived {
            let Some(begun) = copy(range).and_then(|copy| basis(range, nonce, copy)) else { continue };
            let earlier = streams.remove(&(node, range));
            if earlier.is_some_and(|(round, earlier)| round != nonce && earlier == begun) {
                self.tally.add("streams thrown away in a calm", 1);
            }
            if is_streamed && !stormy.contains(&nonce) {
                self.tally.add("streams begun in a calm", 1);
                streams.insert((node, range), (nonce, begun));
            }
        }
        for (range, nonce, copy) in offered {
            let Some(begun) = basis(range, nonce, copy) else { continue };
            self.tally.add("images begun in a calm", 1);
            let is_first = open.insert((node, range), begun.clone()) != Some(begun);
            ensure!(is_first, "node {} takes a second image for one repair of range {range}", node.0);
        }
        let goes_on = |&(at, range): &(ProcessId, RangeId)| {
            let is_repaired =
                |it: CopyView| it.ready && it.shape.has_voter(node) && it.last >= self.ranges.applied(range);
            at != node || copy(range).is_some_and(|it| !is_repaired(it))
        };
        open.retain(|repair, _| goes_on(repair));
        streams.retain(|repair, _| goes_on(repair));
        Ok(())
    }
}
