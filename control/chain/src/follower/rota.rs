//! Pushed blocks that wait for this node's turn in its [`Crowd`]. On a machine without one, none waits.

use std::collections::VecDeque;
use std::sync::Arc;

use countersign_types::block::{Head, SealedBlock};
use countersign_types::{Hash, Millis, Peer};

use super::history;
use crate::Crowd;

/// About what a crowded node takes to replay a byte of a block that gives orders, and of one that holds receipts.
const ORDERS_NS_PER_BYTE: u64 = 700;
const OTHER_NS_PER_BYTE: u64 = 350;
/// With the second between two polls, this is within the time for which a head is fresh.
pub(super) const MAX_WAIT_MS: Millis = 3_800;
const MAX_WAITING_BYTES: usize = 1 << 20;

/// A block as an approver pushed it.
pub(super) struct Push {
    pub from: Peer,
    pub block: Arc<SealedBlock>,
    pub head: Head,
}

#[derive(Default)]
pub(super) struct Rota {
    /// When the last block's stretch ends.
    free_ms: Millis,
    waiting: VecDeque<(Millis, Push)>,
    waiting_bytes: usize,
}

impl Rota {
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn add(&mut self, now_ms: Millis, crowd: Crowd, push: Push) {
        let bytes = history::weight(&push.block);
        let has_orders = push.block.seal.header.orders_root != Hash::default();
        let ns_per_byte = if has_orders { ORDERS_NS_PER_BYTE } else { OTHER_NS_PER_BYTE };
        let stretch_ms = crowd.stretch_ms(bytes as u64 * ns_per_byte / 1_000).min(MAX_WAIT_MS);
        let start_ms = self.free_ms.clamp(now_ms, now_ms + MAX_WAIT_MS - stretch_ms);
        self.free_ms = start_ms + stretch_ms;
        self.waiting_bytes += bytes;
        self.waiting.push_back((start_ms + crowd.turn_ms(stretch_ms), push));
    }

    /// The next block, if its turn has come.
    pub fn poll(&mut self, now_ms: Millis) -> Option<Push> {
        let is_full = self.waiting_bytes > MAX_WAITING_BYTES;
        let (_, push) = self.waiting.pop_front_if(|(due_ms, _)| *due_ms <= now_ms || is_full)?;
        self.waiting_bytes -= history::weight(&push.block);
        Some(push)
    }
}
