//! The deposits that this node has made, until approvers hold them. [`super::depositing`] sends them.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::Lsn;
use countersign_types::wire::history::{Deposit, Parcel, ParcelId};
use countersign_types::{Millis, ProcessId, RangeId, Signed};

use crate::limits::MOST_DEPOSIT_WAIT_MS;

pub(super) struct Sent {
    pub(super) parcel: Signed<Parcel>,
    /// Each with whether its disk has the parcel.
    pub(super) holders: BTreeMap<ProcessId, bool>,
    pub(super) packed_ms: Millis,
    pub(super) due_ms: Millis,
    /// How far this node's own log must be synced before it leaves, and before it counts as held.
    pub(super) leaves_at: Lsn,
    pub(super) logged_at: Lsn,
}

/// What there is for one peer.
#[derive(Default)]
pub(super) struct Lane {
    /// Each with whether its entries were on this node's disk when it was made.
    pub(super) latest: BTreeMap<RangeId, (Deposit, bool)>,
    /// The ranges whose latest deposits are in no parcel yet, and the last one that was packed.
    pub(super) unpacked: BTreeSet<RangeId>,
    pub(super) packed: RangeId,
    /// How many of its parcels have been sent and are not held yet.
    pub(super) in_flight: usize,
}

/// Lets deposits gather for as long as they would otherwise queue, at a disk or at the approvers.
///
/// So nothing waits while there is room, and messages get fewer and larger by themselves when there is not.
#[derive(Default)]
pub(super) struct Pace {
    pub(super) packed_ms: Millis,
    /// From packing a parcel to its last receipt: the least, and eight times a moving average.
    least_ms: Option<Millis>,
    eightfold_ms: Millis,
}

impl Pace {
    pub(super) fn note_held(&mut self, took_ms: Millis) {
        self.eightfold_ms = self.least_ms.map_or(7 * took_ms, |_| self.eightfold_ms * 7 / 8) + took_ms;
        self.least_ms = Some(self.least_ms.map_or(took_ms, |least_ms| least_ms.min(took_ms)));
    }

    /// Repeats must not swell a queue.
    pub(super) fn patience_ms(&self) -> Millis {
        2 * self.usual_ms().min(MOST_DEPOSIT_WAIT_MS)
    }

    fn usual_ms(&self) -> Millis {
        self.eightfold_ms / 8
    }

    /// For how long after the last parcels no others are packed, unless those are held sooner.
    pub(super) fn gap_ms(&self) -> Millis {
        self.usual_ms().saturating_sub(self.least_ms.unwrap_or(0)).min(MOST_DEPOSIT_WAIT_MS)
    }
}

#[derive(Default)]
pub struct Depositor {
    pub(super) lanes: BTreeMap<ProcessId, Lane>,
    /// Until enough approvers hold them.
    pub(super) sent: BTreeMap<ParcelId, Sent>,
    pub(super) serial: u64,
    pub(super) pace: Pace,
}

impl Depositor {
    pub fn add(&mut self, peer: ProcessId, deposit: Deposit, is_saved: bool) {
        let lane = self.lanes.entry(peer).or_default();
        lane.latest.insert(deposit.range, (deposit, is_saved));
        lane.unpacked.insert(deposit.range);
    }

    /// The peer of each parcel that waits, and since when it does.
    pub fn unheld(&self) -> impl Iterator<Item = (ProcessId, Millis)> {
        self.sent.values().map(|it| (it.parcel.value.peer, it.packed_ms))
    }

    pub fn note_receipts(&mut self, approver: ProcessId, ids: &[ParcelId], is_synced: bool) {
        for &id in ids {
            self.sent.entry(id).and_modify(|it| *it.holders.entry(approver).or_default() |= is_synced);
        }
    }
}
