//! Giving blocks and snapshots to others. Nodes serve as approvers do, so a router can start, and a node can
//! catch up, while it reaches no approver.

use std::collections::BTreeMap;
use std::sync::Arc;

use countersign_types::block::{Head, SealedBlock};
use countersign_types::wire::chain::ChainMessage;
use countersign_types::{Bytes, Height, Millis, Now, Outbox, Peer, Role};

use super::{ChainClient, POLL_MS, history};

/// Outlasts one lost poll.
const SUBSCRIPTION_MS: Millis = 5 * POLL_MS / 2;
/// Clients may share a key, so the charter alone does not bound them.
const MAX_SUBSCRIBERS: usize = 8_192;
/// A reply ends after this much, which bounds the receiver's pause as well as the message.
const REPLY_BYTES: usize = 64 << 10;
pub(super) const PART_BYTES: usize = 4 << 20;
/// An encoded snapshot is shared by all who ask within this time of the last request...
const SNAPSHOT_IDLE_MS: Millis = 2_000;
/// ...but newcomers are not given one that is older than this.
const SNAPSHOT_AGE_MS: Millis = 10_000;

struct Offer {
    height: Height,
    bytes: Bytes,
    made_ms: Millis,
    asked_ms: Millis,
}

#[derive(Default)]
pub(super) struct Service {
    /// With the time at which each lapses.
    subscribers: BTreeMap<Peer, Millis>,
    offer: Option<Offer>,
}

impl Service {
    pub fn push(&self, block: &Arc<SealedBlock>, head: Head, out: &mut Outbox) {
        for &peer in self.subscribers.keys() {
            out.send(peer, ChainMessage::Blocks { blocks: vec![block.clone()], head });
        }
    }

    pub fn forget(&mut self, peer: Peer) {
        self.subscribers.remove(&peer);
    }

    pub fn withdraw_snapshot(&mut self) {
        self.offer = None;
    }

    pub fn expire(&mut self, now_ms: Millis) {
        self.subscribers.retain(|_, until_ms| now_ms < *until_ms);
        self.offer.take_if(|offer| now_ms >= offer.asked_ms + SNAPSHOT_IDLE_MS);
    }
}

impl ChainClient {
    pub(super) fn answer_poll(
        &mut self,
        now: Now,
        from: Peer,
        nonce: u64,
        subscribe: bool,
        out: &mut Outbox,
    ) {
        if self.role != Role::Approver {
            return;
        }
        self.service.forget(from);
        if subscribe && self.service.subscribers.len() < MAX_SUBSCRIBERS {
            self.service.subscribers.insert(from, now.steady_ms + SUBSCRIPTION_MS);
        }
        out.send(from, ChainMessage::Fresh { nonce, head: self.head() });
    }

    /// One reply's worth of the blocks above this height, or none if they are not held.
    pub fn blocks_after(&mut self, after: Height) -> Vec<Arc<SealedBlock>> {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for below in after..self.head().height {
            let Some(block) = self.history.block(&mut *self.files, below + 1) else { break };
            bytes += history::weight(&block);
            if bytes > REPLY_BYTES && !blocks.is_empty() {
                break;
            }
            blocks.push(block);
        }
        blocks
    }

    pub(super) fn serve_blocks(&mut self, to: Peer, after: Height, out: &mut Outbox) {
        out.send(to, ChainMessage::Blocks { blocks: self.blocks_after(after), head: self.head() });
    }

    pub(super) fn serve_snapshot(
        &mut self,
        now: Now,
        to: Peer,
        height: Height,
        offset: u64,
        out: &mut Outbox,
    ) {
        let (now_ms, own_height) = (now.steady_ms, self.head().height);
        let outdated = |offer: &mut Offer| {
            offset == 0 && offer.height != own_height && now_ms >= offer.made_ms + SNAPSHOT_AGE_MS
        };
        self.service.offer.take_if(outdated);
        if self.service.offer.is_none() {
            let offer = |bytes: Vec<u8>| Offer {
                height: own_height,
                bytes: bytes.into(),
                made_ms: now_ms,
                asked_ms: 0,
            };
            self.service.offer = self.ledger.snapshot().map(offer);
        }
        let Some(offer) = &mut self.service.offer else { return };
        offer.asked_ms = now_ms;
        let total = offer.bytes.len();
        let start = if height == offer.height { offset.min(total as u64) as usize } else { 0 };
        let part = offer.bytes.slice(start..total.min(start + PART_BYTES));
        let (height, total_bytes, offset) = (offer.height, total as u64, start as u64);
        out.send(to, ChainMessage::Snapshot { height, total_bytes, offset, part });
    }
}
