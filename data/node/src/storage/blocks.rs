//! The blocks of the command log that concern this node's copies, until its saved map has them too.
//!
//! The map is saved late, and a range can get far with an order meanwhile. One that has frozen serves nothing without
//! that order, and routers follow no leader that their map does not allow. So the blocks go into the write-ahead log, ahead of any step that follows from them.

use std::sync::Arc;

use countersign_chain::ChainClient;
use countersign_rules::Map;
use countersign_types::block::{CertifiedBlock, Head};
use countersign_types::disk::{Space, Store};
use countersign_types::order::Task;
use countersign_types::{Bytes, Height, Now, RangeId, codec};

use super::record::{BLOCKS_KEY, Record};
use super::wal::SharedWal;

/// Whether the range could fail to serve by an earlier map. A split changes no voters, and needs no order once it has begun.
pub fn is_needed_for(range: RangeId, map: &Map) -> bool {
    map.order(range)
        .map_or(map.rebuilt_from(range).is_some(), |order| !matches!(order.task, Task::Split { .. }))
}

#[derive(Default)]
pub struct LoggedBlocks {
    /// The last block that a restart would find.
    head: Head,
    /// The store has the blocks between these heights.
    stored: (Height, Height),
}

impl LoggedBlocks {
    /// Takes up what the store and the write-ahead log have, in that order.
    pub fn resume<'a>(lists: impl Iterator<Item = &'a Bytes>, chain: &mut ChainClient, now: Now) -> Self {
        let decode = |list: &Bytes| codec::decode::<Vec<Arc<CertifiedBlock>>>(list).unwrap_or_default();
        chain.resume(now, lists.flat_map(decode));
        Self { head: chain.head(), ..Self::default() }
    }

    /// Whether a restart would find the block of this height, once the write-ahead log is synced.
    pub fn reach(&self, height: Height) -> bool {
        height <= self.head.height
    }

    /// Logs every block up to the head, unless the oldest of them have left memory.
    pub fn log(&mut self, chain: &mut ChainClient, wal: &mut SharedWal) {
        let logged = if chain.has_replayed(self.head) { self.head.height } else { 0 };
        match chain.unsaved_blocks(logged) {
            Some(blocks) => {
                if !blocks.is_empty() {
                    wal.append(&Record::Blocks(codec::encode(&blocks).into()));
                }
                self.head = chain.head();
            }
            None => self.head = Head::default(),
        }
    }

    /// For a checkpoint, after which the records are not replayed.
    pub fn save(&mut self, chain: &mut ChainClient, store: &mut dyn Store) {
        let mut blocks = chain.unsaved_blocks(0).unwrap_or_default();
        blocks.retain(|block| self.reach(block.certified.header.height));
        let [first, last] =
            [blocks.first(), blocks.last()].map(|it| it.map_or(0, |it| it.certified.header.height));
        if std::mem::replace(&mut self.stored, (first, last)) != (first, last) {
            store.write(Space::Meta, BLOCKS_KEY, Some(&codec::encode(&blocks)));
        }
    }
}
