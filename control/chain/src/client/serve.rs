//! Giving new blocks and checkpoints to others. Nodes serve checkpoints as approvers do, so a router can start while
//! it reaches no approver.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::block::CertifiedBlock;
use countersign_types::rate::Bucket;
use countersign_types::wire::chain::{ChainMessage, CheckpointPart};
use countersign_types::{Bytes, Height, Millis, Outbox, Peer, ProcessId};

use super::store::Store;
use crate::Ledger;
use crate::limits::*;
use crate::volumes::{Volumes, weight};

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
    /// What each auditor has spent of [`AUDIT_BYTES`].
    audits: BTreeMap<ProcessId, Bucket>,
}

/// A part of the latest checkpoint below a height. One whose first part is damaged is passed over.
pub(super) fn checkpoint_part(store: &mut Store, below: Height, part: u64) -> Option<ChainMessage> {
    let heights = store.history.checkpoints().iter().rev().map(|it| it.head.height);
    heights.filter(|&height| height < below).take(2).find_map(|height| {
        let (bytes, parts) = Volumes::part(&mut *store.files, height, part).ok()?;
        let bytes = bytes.or((height == 0).then(Vec::new))?.into();
        Some(ChainMessage::Checkpoint(CheckpointPart { height, part, parts, bytes }))
    })
}

impl Server {
    pub fn subscribe(&mut self, now_ms: Millis, peer: Peer, is_wanted: bool) {
        self.subscribers.remove(&peer);
        if is_wanted && self.subscribers.len() < MAX_SUBSCRIBERS {
            self.subscribers.insert(peer, now_ms + SUBSCRIPTION_MS);
        }
    }

    pub fn push(&self, block: &Arc<CertifiedBlock>, out: &mut Outbox) {
        let head = block.certified.header.head();
        for &peer in self.subscribers.keys() {
            out.send(peer, ChainMessage::Blocks { blocks: vec![block.clone()], head });
        }
    }

    pub fn blocks_for_audit(
        &mut self,
        now_ms: Millis,
        from: ProcessId,
        after: Height,
        store: &mut Store,
    ) -> Vec<Arc<CertifiedBlock>> {
        let bucket = self.audits.entry(from).or_default();
        let blocks =
            store.blocks_after(after, REPLY_BYTES.max(bucket.available(now_ms, AUDIT_BYTES) as usize));
        let bytes = blocks.iter().map(|block| weight(block)).sum::<usize>();
        bucket.charge(now_ms, AUDIT_BYTES, bytes.saturating_sub(REPLY_BYTES) as u64);
        blocks
    }

    pub fn withdraw_checkpoint(&mut self) {
        self.offer = None;
    }

    pub fn expire(&mut self, now_ms: Millis) {
        self.subscribers.retain(|_, until_ms| now_ms < *until_ms);
        self.offer.take_if(|offer| now_ms >= offer.asked_ms + CHECKPOINT_IDLE_MS);
    }

    /// `None` at the genesis, of which there is no checkpoint.
    pub fn part(
        &mut self,
        now_ms: Millis,
        ledger: &Ledger,
        height: Height,
        offset: u64,
    ) -> Option<ChainMessage> {
        let own_height = ledger.head().height;
        self.offer.take_if(|offer| {
            offset == 0 && offer.height != own_height && now_ms >= offer.made_ms + CHECKPOINT_AGE_MS
        });
        let offer = match &mut self.offer {
            Some(offer) => offer,
            none => {
                let bytes = ledger.checkpoint()?.into();
                none.insert(Offer { height: own_height, bytes, made_ms: now_ms, asked_ms: now_ms })
            }
        };
        offer.asked_ms = now_ms;
        let total = offer.bytes.len();
        let start = if height == offer.height { offset.min(total as u64) as usize } else { 0 };
        let part = offer.bytes.slice(start..total.min(start + PART_BYTES));
        Some(ChainMessage::MapPart {
            height: offer.height,
            total_bytes: total as u64,
            offset: start as u64,
            part,
        })
    }
}
