//! Pulls the snapshots that this node takes in: a few at a time, the most endangered range first.

use std::collections::BTreeSet;

use countersign_types::disk::Pressure;
use countersign_types::wire::replica::Piece;
use countersign_types::{Millis, ProcessId, RangeId};

use crate::Node;
use crate::pace::Pace;
use crate::replica::Replica;

const CONCURRENT_SNAPSHOTS: usize = 4;
/// A range can lose a voter while it waits, and its repair cannot be ordered until this move has ended.
const RERANK_MS: Millis = 500;

#[derive(Default)]
pub struct Intake {
    /// By the number of voters that the range can spare.
    pub queue: BTreeSet<(usize, RangeId)>,
    rerank_at: Millis,
    /// The one that has waited longest for a piece comes first.
    running: Vec<RangeId>,
    pub pace: Pace,
}

impl Node {
    pub(crate) fn pump_intake(&mut self) {
        let (host, copies) = (&mut self.host, &mut self.copies);
        let (now, intake) = (host.time(), &mut host.intake);
        intake.pace.note_turn(now, host.stats.reads + host.stats.writes);
        if intake.running.is_empty() && intake.queue.is_empty() {
            return intake.pace.rest();
        }
        if now >= intake.rerank_at {
            intake.rerank_at = now + RERANK_MS;
            let rank =
                |&(_, range): &(usize, RangeId)| Some((copies.get(range)?.healthy_voters(host), range));
            host.intake.queue = host.intake.queue.iter().filter_map(rank).collect();
        }
        let intake = &mut host.intake;
        intake.running.retain(|&range| copies.get(range).is_some_and(Replica::is_pulling));
        while intake.running.len() < CONCURRENT_SNAPSHOTS
            && let Some((_, range)) = intake.queue.pop_first()
        {
            if !intake.running.contains(&range) {
                intake.running.push(range);
            }
        }
        let pulls =
            intake.pace.allowance_bytes(now, &host.chain.charter().limits).div_ceil(host.options.piece_bytes);
        // What is left of a filling buffer is for clients' writes.
        if host.store.pressure() == Pressure::Low && !host.stats.disk_full {
            for range in intake.running.clone().into_iter().take(pulls) {
                self.with(range, Replica::pull);
            }
        }
    }

    pub(crate) fn handle_piece(&mut self, source: ProcessId, piece: Piece) {
        let range = piece.range;
        // Until a neighbour here has caught up with a split, it still owns some of the snapshot's keys.
        let blocked = piece.summary.as_ref().is_some_and(|summary| {
            self.copies.overlapping(&summary.shape.span).any(|other| other.range() != range)
        });
        let Some(replica) = self.copies.get_mut(range) else { return };
        let bytes = replica.handle_piece(&mut self.host, source, piece, blocked);
        self.host.intake.pace.spend(bytes);
        self.host.intake.running.sort_by_key(|running| *running == range);
        self.host.stats.copied_bytes += bytes as u64;
        self.copies.index(range);
    }
}
