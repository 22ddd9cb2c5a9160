//! The deposits that this node has made, until approvers hold them. [`super::depositing`] sends them.

use std::collections::{BTreeMap, BTreeSet};

use countersign_types::disk::Lsn;
use countersign_types::rate::Bucket;
use countersign_types::wire::history::{Deposit, Parcel, ParcelId};
use countersign_types::{Millis, ProcessId, RangeId, Signed};

pub(super) struct Sent {
    pub(super) parcel: Signed<Parcel>,
    pub(super) holders: BTreeSet<ProcessId>,
    pub(super) packed_ms: Millis,
    pub(super) due_ms: Millis,
    /// This node's own disk must have it first.
    pub(super) logged_at: Lsn,
}

/// What there is for one peer.
#[derive(Default)]
pub(super) struct Lane {
    pub(super) latest: BTreeMap<RangeId, Deposit>,
    /// The ranges whose latest deposits are in no parcel yet, and the last one that was packed.
    pub(super) unpacked: BTreeSet<RangeId>,
    pub(super) packed: RangeId,
    /// Until enough approvers hold them.
    pub(super) sent: BTreeMap<ParcelId, Sent>,
}

#[derive(Default)]
pub struct Depositor {
    pub(super) lanes: BTreeMap<ProcessId, Lane>,
    pub(super) serial: u64,
    pub(super) messages: Bucket,
}

impl Depositor {
    pub fn add(&mut self, peer: ProcessId, deposit: Deposit) {
        let lane = self.lanes.entry(peer).or_default();
        lane.latest.insert(deposit.range, deposit);
        lane.unpacked.insert(deposit.range);
    }

    /// Each peer for which a parcel waits, and since when.
    pub fn unheld(&self) -> impl Iterator<Item = (ProcessId, Millis)> {
        self.lanes.iter().filter_map(|(&peer, lane)| Some((peer, lane.sent.values().next()?.packed_ms)))
    }

    pub fn note_receipts(&mut self, approver: ProcessId, ids: &[ParcelId]) {
        for lane in self.lanes.values_mut() {
            ids.iter()
                .for_each(|&id| _ = lane.sent.entry(id).and_modify(|it| _ = it.holders.insert(approver)));
        }
    }
}
