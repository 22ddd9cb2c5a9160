//! Paces the snapshots that this node takes in: a few at a time, the most endangered range first.

use std::collections::BTreeSet;

use countersign_types::disk::Pressure;
use countersign_types::wire::replica::Piece;
use countersign_types::{Millis, ProcessId, RangeId};

use crate::Node;
use crate::replica::Replica;

const CONCURRENT_SNAPSHOTS: usize = 4;
/// The most that unused allowance adds up to.
const BURST_MS: Millis = 50;

#[derive(Default)]
pub struct Intake {
    /// By the number of voters that the range can spare.
    pub queue: BTreeSet<(usize, RangeId)>,
    running: Vec<RangeId>,
    allowance_bytes: i64,
    refilled_at: Millis,
}

impl Node {
    pub(crate) fn pump_intake(&mut self) {
        let (host, copies) = (&mut self.host, &mut self.copies);
        if host.intake.running.is_empty() && host.intake.queue.is_empty() {
            return;
        }
        let (now, rate) = (host.time(), (host.limits().repair_bytes_per_s / 1000).clamp(1, 1 << 40));
        let intake = &mut host.intake;
        let earned = (now - std::mem::replace(&mut intake.refilled_at, now)).min(BURST_MS) * rate;
        intake.allowance_bytes = (intake.allowance_bytes + earned as i64).min((BURST_MS * rate) as i64);

        intake.running.retain(|&range| copies.get(range).is_some_and(Replica::is_pulling));
        while intake.running.len() < CONCURRENT_SNAPSHOTS
            && let Some((_, range)) = intake.queue.pop_first()
        {
            if !intake.running.contains(&range) {
                intake.running.push(range);
            }
        }
        // What is left of a filling buffer is for clients' writes.
        if intake.allowance_bytes > 0 && host.store.pressure() == Pressure::Low && !host.stats.disk_full {
            for range in intake.running.clone() {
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
        self.host.intake.allowance_bytes -= bytes as i64;
        self.host.stats.copied_bytes += bytes as u64;
        self.copies.index(range);
    }
}
