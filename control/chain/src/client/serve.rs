//! Giving new blocks and snapshots to others. Nodes serve snapshots as approvers do, so a router can start while
//! it reaches no approver.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::block::SealedBlock;
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, Height, Millis, Outbox, Peer};

use crate::Ledger;
use crate::limits::{MAX_SUBSCRIBERS, PART_BYTES, SNAPSHOT_AGE_MS, SNAPSHOT_IDLE_MS, SUBSCRIPTION_MS};

struct Offer {
    height: Height,
    bytes: Bytes,
    made_ms: Millis,
    asked_ms: Millis,
}

#[derive(Default)]
pub(super) struct Server {
    /// With the time at which each lapses.
    subscribers: BTreeMap<Peer, Millis>,
    offer: Option<Offer>,
}

impl Server {
    pub fn subscribe(&mut self, now_ms: Millis, peer: Peer, is_wanted: bool) {
        self.subscribers.remove(&peer);
        if is_wanted && self.subscribers.len() < MAX_SUBSCRIBERS {
            self.subscribers.insert(peer, now_ms + SUBSCRIPTION_MS);
        }
    }

    pub fn push(&self, block: &Arc<SealedBlock>, out: &mut Outbox) {
        let head = block.seal.header.head();
        for &peer in self.subscribers.keys() {
            out.send(peer, ChainMessage::Blocks { blocks: vec![block.clone()], head });
        }
    }

    pub fn withdraw_snapshot(&mut self) {
        self.offer = None;
    }

    pub fn expire(&mut self, now_ms: Millis) {
        self.subscribers.retain(|_, until_ms| now_ms < *until_ms);
        self.offer.take_if(|offer| now_ms >= offer.asked_ms + SNAPSHOT_IDLE_MS);
    }

    /// `None` at the genesis, of which there is no snapshot.
    pub fn part(
        &mut self,
        now_ms: Millis,
        ledger: &Ledger,
        height: Height,
        offset: u64,
    ) -> Option<ChainMessage> {
        let own_height = ledger.head().height;
        self.offer.take_if(|offer| {
            offset == 0 && offer.height != own_height && now_ms >= offer.made_ms + SNAPSHOT_AGE_MS
        });
        let offer = match &mut self.offer {
            Some(offer) => offer,
            none => {
                let bytes = ledger.snapshot()?.into();
                none.insert(Offer { height: own_height, bytes, made_ms: now_ms, asked_ms: now_ms })
            }
        };
        offer.asked_ms = now_ms;
        let total = offer.bytes.len();
        let start = if height == offer.height { offset.min(total as u64) as usize } else { 0 };
        let part = offer.bytes.slice(start..total.min(start + PART_BYTES));
        Some(ChainMessage::Snapshot {
            height: offer.height,
            total_bytes: total as u64,
            offset: start as u64,
            part,
        })
    }
}
