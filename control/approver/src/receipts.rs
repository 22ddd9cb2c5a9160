//! Tells nodes that their parcels are durable, with one message for each node and sync.
//!
//! While its disk is slow, an approver first says that it holds them in memory. A node needs only two of its three approvers to
//! have synced, so one slow disk holds up no write.

use std::collections::{BTreeMap, VecDeque};

use countersign_types::disk::Lsn;
use countersign_types::wire::health::{HealthMessage, MESSAGE_DEPOSITS};
use countersign_types::wire::history::ParcelId;
use countersign_types::{Millis, Outbox, Peer};

use crate::limits::{MAX_UNSYNCED_BYTES, SLOW_RECEIPT_MS};

struct Waiting {
    logged_at: Lsn,
    since_ms: Millis,
    node: Peer,
    ids: Vec<ParcelId>,
}

#[derive(Default)]
pub struct Receipts {
    waiting: VecDeque<Waiting>,
    /// The nodes have been told that so many of the first are held.
    told: usize,
    pub synced: Lsn,
    /// Whether the last that were synced had waited long.
    was_slow: bool,
}

impl Receipts {
    /// An approver whose disk hangs takes no more at last, as if it were down.
    pub fn has_room(&self, end: Lsn) -> bool {
        end.saturating_sub(self.synced) < MAX_UNSYNCED_BYTES
    }

    pub fn add(&mut self, logged_at: Lsn, node: Peer, ids: Vec<ParcelId>, since_ms: Millis) {
        self.waiting.extend((!ids.is_empty()).then_some(Waiting { logged_at, since_ms, node, ids }));
    }

    pub fn has_untold(&self) -> bool {
        self.told < self.waiting.len()
    }

    pub fn send(&mut self, synced: Lsn, now_ms: Millis, out: &mut Outbox) {
        let is_late = |it: &Waiting| now_ms >= it.since_ms + SLOW_RECEIPT_MS;
        let durable = self.waiting.partition_point(|it| it.logged_at <= synced);
        if durable > 0 {
            self.was_slow = is_late(&self.waiting[0]);
            tell(self.waiting.range(..durable), HealthMessage::Deposited, out);
            self.waiting.drain(..durable);
        }
        (self.synced, self.told) = (synced, self.told.saturating_sub(durable));
        if self.was_slow || self.waiting.front().is_some_and(is_late) {
            tell(self.waiting.range(self.told..), HealthMessage::Held, out);
            self.told = self.waiting.len();
        }
    }
}

fn tell<'a>(
    all: impl Iterator<Item = &'a Waiting>,
    say: fn(Vec<ParcelId>) -> HealthMessage,
    out: &mut Outbox,
) {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    all.for_each(|it| by_node.entry(it.node).or_default().extend_from_slice(&it.ids));
    for (node, ids) in by_node {
        ids.chunks(MESSAGE_DEPOSITS).for_each(|ids| out.send(node, say(ids.to_vec())));
    }
}
